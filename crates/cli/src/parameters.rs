//! The options that set chain parameters.

use anyhow::ensure;
use meterchain_types::Parameters;
use serde_json::json;

#[derive(clap::Args)]
pub struct ParameterOptions {
    /// Sizes the block budget, in arcade transactions per second
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u64).range(1..))]
    capacity: Option<u64>,
    /// Sets one parameter, such as min_fuel_per_us=500; repeat it for several
    #[arg(long = "set", value_name = "NAME=VALUE", value_parser = crate::options::parse_assignment::<String, u64>)]
    assignments: Vec<(String, u64)>,
}

impl ParameterOptions {
    pub fn apply_changes(&self, mut parameters: Parameters) -> anyhow::Result<Parameters> {
        if let Some(sized) = self.capacity.map(Parameters::for_capacity) {
            (parameters.fuel_per_slot, parameters.max_block_bytes) =
                (sized.fuel_per_slot, sized.max_block_bytes);
            // The largest transaction must fit in one slot's budget.
            parameters.max_transaction_cpu_us = parameters
                .max_transaction_cpu_us
                .min(sized.fuel_per_slot / parameters.min_fuel_per_us.max(1));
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
