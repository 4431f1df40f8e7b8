//! The options that set chain parameters.

use anyhow::ensure;
use meterchain_types::Parameters;
use serde_json::json;

#[derive(clap::Args)]
pub struct ParameterOptions {
    /// Caps blocks at this many arcade transactions per second; leaders adapt below it
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u64).range(1..))]
    capacity: Option<u64>,
    /// Sets one parameter, such as min_fuel_per_us=500; repeat it for several
    #[arg(long = "set", value_name = "NAME=VALUE", value_parser = crate::options::parse_assignment::<String, u64>)]
    assignments: Vec<(String, u64)>,
}

impl ParameterOptions {
    pub fn apply_changes(&self, mut parameters: Parameters) -> anyhow::Result<Parameters> {
        if let Some(sized) = self.capacity.map(Parameters::for_capacity) {
            // The largest transaction must fit in one slot's budget.
            let [old_bound_us, new_bound_us] = [parameters.fuel_per_slot, sized.fuel_per_slot]
                .map(|fuel| fuel / parameters.min_fuel_per_us.max(1));
            let old_limit_us = parameters.max_transaction_cpu_us;
            let new_limit_us = new_bound_us.min(match old_limit_us == old_bound_us {
                true => old_limit_us.max(sized.max_transaction_cpu_us),
                false => old_limit_us,
            });
            if new_limit_us != old_limit_us {
                tracing::warn!(
                    "--capacity changes max_transaction_cpu_us from {old_limit_us} to {new_limit_us}"
                );
            }
            parameters.max_transaction_cpu_us = new_limit_us;
            (parameters.fuel_per_slot, parameters.max_block_bytes) =
                (sized.fuel_per_slot, sized.max_block_bytes);
        }
        let mut values = json!(parameters);
        for (name, value) in &self.assignments {
            ensure!(
                values.get(name).is_some(),
                "unknown parameter {name}; the parameters are {values}"
            );
            values[name] = json!(value);
        }
        let parameters: Parameters = serde_json::from_value(values)?;
        parameters.validate()?;
        Ok(parameters)
    }
}

/// What the smallest `--capacity` gives a transaction.
const MIN_USABLE_TRANSACTION_FUEL: u64 = 10_000_000;
/// What a fast core executes in one slot.
const MAX_USABLE_TRANSACTION_FUEL: u64 = 4_000_000_000;
/// The `max_cpu_us` with which ordinary clients send a light action.
const ORDINARY_MAX_CPU_US: u64 = 5_000;
/// The fuel of a light action.
const ORDINARY_ACTION_FUEL: u64 = 500_000;
/// Five times the highest rate that any producer is designed for.
const MAX_USABLE_CAPACITY: u64 = 500_000;

/// Fails if `parameters` are valid but make the chain unusable in a way that `previous` do not.
pub fn check_usability(parameters: &Parameters, previous: &Parameters) -> anyhow::Result<()> {
    let problems = list_problems(parameters)
        .into_iter()
        .zip(list_problems(previous));
    for ((is_present, problem), (was_present, _)) in problems {
        ensure!(
            !is_present || was_present,
            "{problem}; use --force if that is intended"
        );
    }
    Ok(())
}

fn list_problems(parameters: &Parameters) -> [(bool, String); 6] {
    let Parameters {
        min_fuel_per_us,
        min_transaction_cpu_us,
        max_transaction_cpu_us,
        fuel_per_slot,
        ..
    } = *parameters;
    let transaction_fuel = max_transaction_cpu_us.saturating_mul(min_fuel_per_us);
    let describe_transaction_fuel = format!(
        "max_transaction_cpu_us {max_transaction_cpu_us} at min_fuel_per_us {min_fuel_per_us} gives a transaction {transaction_fuel} fuel"
    );
    [
        (
            transaction_fuel < MIN_USABLE_TRANSACTION_FUEL,
            format!("{describe_transaction_fuel}, so ordinary actions and deployments would fail"),
        ),
        (
            transaction_fuel > MAX_USABLE_TRANSACTION_FUEL,
            format!("{describe_transaction_fuel}, so one transaction could outlast a slot"),
        ),
        (
            min_transaction_cpu_us > ORDINARY_MAX_CPU_US,
            format!(
                "min_transaction_cpu_us {min_transaction_cpu_us} would refuse ordinary transactions"
            ),
        ),
        (
            max_transaction_cpu_us < ORDINARY_MAX_CPU_US,
            format!(
                "max_transaction_cpu_us {max_transaction_cpu_us} would refuse ordinary transactions"
            ),
        ),
        (
            min_fuel_per_us < ORDINARY_ACTION_FUEL / ORDINARY_MAX_CPU_US,
            format!(
                "min_fuel_per_us {min_fuel_per_us} would make light actions exceed a max_cpu_us of {ORDINARY_MAX_CPU_US}"
            ),
        ),
        (
            fuel_per_slot > Parameters::for_capacity(MAX_USABLE_CAPACITY).fuel_per_slot,
            format!("fuel_per_slot {fuel_per_slot} is more than any producer can replay in a slot"),
        ),
    ]
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn larger_capacity_restores_the_cpu_limit_unless_the_operator_set_it() {
        let apply_capacity = |capacity, parameters| {
            let options = ParameterOptions {
                capacity: Some(capacity),
                assignments: Vec::new(),
            };
            options.apply_changes(parameters).unwrap()
        };
        let large = Parameters::for_capacity(150_000);
        for max_transaction_cpu_us in [large.max_transaction_cpu_us, 20_000] {
            let expected = Parameters {
                max_transaction_cpu_us,
                ..large
            };
            let small = apply_capacity(2_000, expected.clone());
            assert_eq!(apply_capacity(150_000, small), expected);
        }
    }

    #[test]
    fn only_new_usability_problems_are_refused() {
        let defaults = Parameters::for_capacity(6_000);
        for capacity in [1, 100, 12_000, 100_000] {
            check_usability(&Parameters::for_capacity(capacity), &defaults).unwrap();
        }
        for parameters in [
            Parameters {
                max_transaction_cpu_us: 1_000,
                ..defaults
            },
            Parameters {
                min_fuel_per_us: 200_000,
                ..defaults
            },
            Parameters {
                min_fuel_per_us: 60,
                ..defaults
            },
            Parameters {
                min_transaction_cpu_us: 100_000,
                ..defaults
            },
            Parameters {
                min_fuel_per_us: 1_000_000,
                max_transaction_cpu_us: 10,
                ..defaults
            },
            Parameters::for_capacity(12_000_000),
        ] {
            assert!(
                check_usability(&parameters, &defaults).is_err(),
                "{parameters:?}"
            );
            check_usability(&parameters, &parameters).unwrap();
        }
    }
}
