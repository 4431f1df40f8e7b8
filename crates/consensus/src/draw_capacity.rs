//! Relates the measured speed of the producers to a view's timeout, and to the draws that may start.
//!
//! A producer's *capacity* is the most fuel after a draw whose slowest use fits in its part of an
//! unextended timeout. A slow quorum extends the timeout instead of holding draws back, so a draw stands
//! even if the slowdown is measured only after it.

use std::time::Duration;

use meterchain_types::EpochConfig;

/// The most by which the timeout is extended. It is the ratio of the largest reservation to the default draw limit.
const MAX_SLOWDOWN: u64 = 16;

/// The largest valid reservation of an epoch, with which capacities are compared.
#[derive(Clone, Copy)]
pub(crate) struct LargestReservation(u64);

impl LargestReservation {
    pub fn from_epoch(epoch: &EpochConfig) -> Self {
        let parameters = &epoch.parameters;
        let fuel = (parameters.max_transaction_cpu_us).saturating_mul(parameters.min_fuel_per_us);
        let ceiling = (epoch.get_rules().ok()).and_then(|rules| rules.engine.draw_limits?.ceiling);
        Self(
            ceiling
                .map_or(fuel, |ceiling| ceiling.fuel)
                .max(MAX_SLOWDOWN),
        )
    }

    /// Returns whether a producer with `capacity` needs an extension for this reservation.
    pub fn exceeds_capacity(self, capacity: u64) -> bool {
        capacity < self.0
    }

    /// Returns whether the longest extension does not suffice for a producer with `capacity`.
    pub fn is_throttled(self, capacity: u64) -> bool {
        capacity < self.0 / MAX_SLOWDOWN
    }

    /// Returns the part of `duration` that counts toward the timeout.
    pub fn scale_duration(self, duration: Duration, quorum_capacity: u64) -> Duration {
        let capacity = quorum_capacity.clamp(self.0 / MAX_SLOWDOWN, self.0);
        duration.mul_f64(capacity as f64 / self.0 as f64)
    }

    /// Returns the most fuel that a leader with `own_capacity` may reserve for a draw. A throttled quorum
    /// plans without the extension, since such a draw would stop the chain for minutes.
    pub fn compute_admitted_fuel(self, own_capacity: u64, quorum_capacity: u64) -> u64 {
        if self.is_throttled(quorum_capacity) {
            return own_capacity.min(quorum_capacity);
        }
        let fuel =
            u128::from(own_capacity) * u128::from(self.0) / u128::from(quorum_capacity.min(self.0));
        u64::try_from(fuel).unwrap_or(u64::MAX)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LARGEST: LargestReservation = LargestReservation(256);

    #[test]
    fn timeout_grows_with_the_slowdown_of_the_quorum_up_to_a_bound() {
        let scale_ms = |capacity| LARGEST.scale_duration(Duration::from_secs(4), capacity);
        let durations_ms = [u64::MAX, 256, 64, 16, 0].map(|fuel| scale_ms(fuel).as_millis());
        assert_eq!(durations_ms, [4_000, 4_000, 1_000, 250, 250]);
    }

    #[test]
    fn draws_wait_only_at_a_leader_that_is_slower_than_the_quorum_or_in_a_throttled_one() {
        let fuels = [(64, 64), (16, 16), (32, 64), (64, u64::MAX), (u64::MAX, 15)]
            .map(|(own, quorum)| LARGEST.compute_admitted_fuel(own, quorum));
        assert_eq!(fuels, [256, 256, 128, 64, 15]);
    }
}
