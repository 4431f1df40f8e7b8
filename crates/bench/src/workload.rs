//! The description of a traffic mix.

use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroUsize;

use anyhow::{Context, bail, ensure};
use meterchain_types::{MAX_TRANSACTION_BYTES, Name};
use serde::Deserialize;
use serde_json::Value;

/// A weighted mix of actions, read from TOML.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Workload {
    /// The skew of senders and counterparties; 0 is uniform.
    #[serde(default = "get_one")]
    pub(crate) zipf_exponent: f64,
    pub(crate) burst: Option<Burst>,
    pub(crate) actions: Vec<ActionTemplate>,
}

/// Each period starts with `duration_seconds` at `multiplier` times the rate of its remainder.
#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Burst {
    pub period_seconds: f64,
    pub duration_seconds: f64,
    pub multiplier: f64,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct ActionTemplate {
    #[serde(default = "get_arcade_name")]
    pub contract: Name,
    pub action: Name,
    #[serde(default = "get_one")]
    pub weight: f64,
    /// By default it is derived from a simulation with the largest arguments.
    pub max_cpu_us: Option<u64>,
    /// The report has separate counts and latencies for each group.
    pub group: Option<Name>,
    /// Sends uniformly from this many of the least active accounts.
    pub sender_count: Option<NonZeroUsize>,
    /// Zeros after the encoded arguments.
    #[serde(default)]
    pub padding_bytes: usize,
    #[serde(default)]
    pub args: BTreeMap<String, Argument>,
}

#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(try_from = "Value")]
pub(crate) enum Argument {
    /// `{ random = "account" }`
    Account,
    /// `{ min = 1, max = 6 }`, uniform and inclusive.
    Range(u64, u64),
    /// `{ min = 1, max = 6, pareto_shape = 1.0 }`, a Pareto distribution that is cut off at `max`.
    Pareto { min: u64, max: u64, shape: f64 },
    /// Any other value. `{ value = ... }` wraps a table that looks like one of the above.
    Constant(Value),
}

impl TryFrom<Value> for Argument {
    type Error = anyhow::Error;

    fn try_from(value: Value) -> anyhow::Result<Self> {
        let keys: BTreeSet<_> = value
            .as_object()
            .into_iter()
            .flat_map(|object| object.keys().map(String::as_str))
            .collect();
        Ok(match Vec::from_iter(keys)[..] {
            ["random"] if value["random"] == "account" => Self::Account,
            ["random"] => bail!("expected random = \"account\", got {}", value["random"]),
            ["max", "min"] | ["max" | "min"] => {
                match (value["min"].as_u64(), value["max"].as_u64()) {
                    (Some(min), Some(max)) if min <= max => Self::Range(min, max),
                    _ => bail!("expected integers with 0 <= min <= max, got {value}"),
                }
            }
            ["max", "min", "pareto_shape"] => {
                let shape = value["pareto_shape"].as_f64();
                match (value["min"].as_u64(), value["max"].as_u64(), shape) {
                    (Some(min @ 1..), Some(max), Some(shape)) if min <= max && shape > 0.0 => {
                        Self::Pareto { min, max, shape }
                    }
                    _ => bail!(
                        "expected integers with 1 <= min <= max and a positive pareto_shape, got {value}"
                    ),
                }
            }
            ["value"] => Self::Constant(value["value"].clone()),
            _ => Self::Constant(value.clone()),
        })
    }
}

fn get_one() -> f64 {
    1.0
}

pub(crate) fn get_arcade_name() -> Name {
    "arcade".parse().expect("`arcade` is a valid name")
}

impl Workload {
    /// Returns the built-in workload `arcade`, `transfer` or `greedy`, or else reads the file `source`.
    pub fn load(source: &str) -> anyhow::Result<Self> {
        let text = match source {
            "arcade" => include_str!("../workloads/arcade.toml").to_owned(),
            "transfer" => include_str!("../workloads/transfer.toml").to_owned(),
            "greedy" => include_str!("../workloads/greedy.toml").to_owned(),
            path => std::fs::read_to_string(path).with_context(|| {
                format!("cannot read workload {path}; expected `arcade`, `transfer`, `greedy` or a TOML file")
            })?,
        };
        Self::parse(&text).with_context(|| format!("invalid workload {source}"))
    }

    fn parse(text: &str) -> anyhow::Result<Self> {
        let workload: Self = toml::from_str(text)?;
        ensure!(
            (0.0..=10.0).contains(&workload.zipf_exponent),
            "expected zipf_exponent from 0 to 10, got {}",
            workload.zipf_exponent
        );
        for ActionTemplate {
            action,
            weight,
            padding_bytes,
            ..
        } in &workload.actions
        {
            ensure!(
                *padding_bytes < MAX_TRANSACTION_BYTES,
                "expected padding_bytes below {MAX_TRANSACTION_BYTES} for action {action}, got {padding_bytes}"
            );
            ensure!(
                (0.0..=1e12).contains(weight),
                "expected a weight from 0 to 1e12 for action {action}, got {weight}"
            );
        }
        ensure!(
            workload.actions.iter().any(|action| action.weight > 0.0),
            "expected an action with a positive weight"
        );
        if let Some(Burst {
            period_seconds,
            duration_seconds,
            multiplier,
        }) = workload.burst
        {
            ensure!(
                0.0 < duration_seconds
                    && duration_seconds < period_seconds
                    && period_seconds.is_finite(),
                "expected 0 < burst.duration_seconds < burst.period_seconds, got {duration_seconds} and {period_seconds}"
            );
            ensure!(
                (1.0..=1e6).contains(&multiplier),
                "expected burst.multiplier from 1 to 1e6, got {multiplier}"
            );
        }
        Ok(workload)
    }

    pub(crate) fn has_groups(&self) -> bool {
        self.actions.iter().any(|action| action.group.is_some())
    }

    /// Returns the contracts that the workload calls.
    pub fn list_contracts(&self) -> BTreeSet<Name> {
        self.actions.iter().map(|action| action.contract).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn arcade_has_the_documented_shares() {
        let workload = Workload::load("arcade").unwrap();
        let shares: Vec<_> = workload
            .actions
            .iter()
            .map(|action| (action.action.as_str(), action.weight))
            .collect();
        assert_eq!(
            shares,
            [
                ("roll", 60.0),
                ("transfer", 15.0),
                ("raid", 12.0),
                ("battle", 10.0),
                ("open_pack", 3.0)
            ]
        );
        assert_eq!(workload.actions[3].args["rounds"], Argument::Range(20, 200));
        assert_eq!(workload.actions[3].args["opponent"], Argument::Account);
    }

    #[test]
    fn errors_name_the_invalid_setting() {
        for (line, expected) in [
            ("weight = -1", "weight"),
            ("weight = 0", "positive weight"),
            ("wieght = 1", "wieght"),
            ("args = { boss = { min = 3, max = 1 } }", "min <= max"),
            ("args = { boss = { min = 3 } }", "min <= max"),
            (
                "args = { boss = { min = 0, max = 1, pareto_shape = 1 } }",
                "1 <= min",
            ),
            ("padding_bytes = 600000", "padding_bytes"),
            ("args = { to = { random = \"player\" } }", "\"account\""),
            (
                "[burst]\nperiod_seconds = 1\nduration_seconds = 2\nmultiplier = 2",
                "duration_seconds",
            ),
        ] {
            let error = Workload::parse(&format!("[[actions]]\naction = \"raid\"\n{line}"))
                .unwrap_err()
                .to_string();
            assert!(error.contains(expected), "{line}: {error}");
        }
    }
}
