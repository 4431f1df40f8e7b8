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

    /// Returns the `max_cpu_us` that a reservation of `fuel` needs: the ceiling, except that the
    /// first `discounted_fuel` count at the geometric mean of the two rates.
    pub fn compute_reservation_us(&self, fuel: u64, discounted_fuel: u64) -> u64 {
        let mean_rate = (self.min_fuel_per_us.saturating_mul(self.max_fuel_per_us)).isqrt();
        let discounted_us = fuel.min(discounted_fuel).div_ceil(mean_rate.get());
        (fuel.saturating_sub(discounted_fuel))
            .div_ceil(self.min_fuel_per_us.get())
            .saturating_add(discounted_us)
            .min(self.compute_ceiling_us(fuel))
    }
}
