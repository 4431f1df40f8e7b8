//! The range of bills that an amount of fuel permits.

use std::num::NonZeroU64;

use meterchain_types::Parameters;

/// Converts deterministic fuel into bounds on measured CPU time.
#[derive(Clone, Copy, Debug)]
pub struct FuelBand {
    min_fuel_per_us: NonZeroU64,
    max_fuel_per_us: NonZeroU64,
}

impl FuelBand {
    /// Returns the band of `parameters`.
    ///
    /// # Panics
    /// If a rate is 0, which [`Parameters::validate`] refuses.
    pub fn new(parameters: &Parameters) -> Self {
        let to_rate = |rate| NonZeroU64::new(rate).expect("validated fuel rates are positive");
        Self {
            min_fuel_per_us: to_rate(parameters.min_fuel_per_us),
            max_fuel_per_us: to_rate(parameters.max_fuel_per_us),
        }
    }

    /// Returns the lowest meter value for `fuel`.
    pub fn compute_floor_us(&self, fuel: u64) -> u64 {
        (fuel / self.max_fuel_per_us).max(1)
    }

    /// Returns the highest meter value for `fuel`.
    pub fn compute_ceiling_us(&self, fuel: u64) -> u64 {
        fuel.div_ceil(self.min_fuel_per_us.get()).max(1)
    }
}
