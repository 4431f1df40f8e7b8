//! Estimates how old a final block is from the monotonic clock, so that a wrong wall clock has no
//! effect on whether the node counts as stale.
//!
//! The time since the last block arrived is not enough: a node that receives old blocks, after a
//! pause or over a slow link, would look current. Slots are 500 ms apart, so each block predicts when
//! the next one is due, and a block that arrives later than that is older by the difference.

use std::time::{Duration, Instant};

use meterchain_types::SLOT_DURATION_US;

/// Allows the monotonic clock to run faster than the producers' clocks by one part in this many.
const CLOCK_DRIFT_DIVISOR: u32 = 1_000;
/// A delay that stays constant for this long, while no peer is ahead, comes from a step of the
/// producers' clocks.
const STEADY_DURATION: Duration = Duration::from_secs(30);
const STEADY_TOLERANCE: Duration = Duration::from_secs(1);

pub struct ArrivalEstimator {
    /// The slot and the due time of the previous block.
    previous: Option<(u64, Instant)>,
    steady_since: Instant,
    steady_delay: Duration,
}

impl ArrivalEstimator {
    pub fn new(now: Instant) -> Self {
        Self {
            previous: None,
            steady_since: now,
            steady_delay: Duration::ZERO,
        }
    }

    /// Returns when a node without delay would have received the block of `slot`.
    pub fn estimate_due_time(&mut self, slot: u64, is_lagging: bool, now: Instant) -> Instant {
        let predicted_time = self.previous.and_then(|(previous_slot, due_time)| {
            let slot_count = slot.saturating_sub(previous_slot);
            let interval = Duration::from_micros(slot_count.checked_mul(SLOT_DURATION_US)?);
            due_time.checked_add(interval + interval / CLOCK_DRIFT_DIVISOR)
        });
        let mut due_time = predicted_time.map_or(now, |time| time.min(now));
        let delay = now - due_time;
        if is_lagging || delay.abs_diff(self.steady_delay) > STEADY_TOLERANCE {
            (self.steady_since, self.steady_delay) = (now, delay);
        } else if delay > STEADY_TOLERANCE && now - self.steady_since >= STEADY_DURATION {
            due_time = now;
        }
        self.previous = Some((slot, due_time));
        due_time
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the estimated age in ms of the last of `arrivals`, which are a slot and a time in ms.
    fn estimate_age_ms(arrivals: impl IntoIterator<Item = (u64, u64)>, is_lagging: bool) -> u128 {
        let start = Instant::now();
        let mut estimator = ArrivalEstimator::new(start);
        let ages = arrivals.into_iter().map(|(slot, time_ms)| {
            let now = start + Duration::from_millis(time_ms);
            now - estimator.estimate_due_time(slot, is_lagging, now)
        });
        ages.last().unwrap().as_millis()
    }

    #[test]
    fn old_blocks_after_a_pause_are_old_until_the_node_has_caught_up() {
        let catch_up = |last_slot| [(0, 0), (1, 70_000), (last_slot, 70_100)];
        assert!(estimate_age_ms(catch_up(2), false) > 69_000);
        assert!(estimate_age_ms(catch_up(140), false) < 100);
    }

    #[test]
    fn blocks_that_arrive_at_half_speed_grow_older() {
        let arrivals = (0..=200).map(|slot| (slot, slot * 1_000));
        assert!(estimate_age_ms(arrivals, false) > 99_000);
    }

    #[test]
    fn clock_drift_does_not_accumulate() {
        let arrivals = (0..=200_000).map(|slot| (slot, slot * 500 + slot / 10));
        assert!(estimate_age_ms(arrivals, true) <= 1);
    }

    #[test]
    fn constant_delay_is_a_clock_step_unless_a_peer_is_ahead() {
        let arrivals = || (0..100).map(|slot| (slot, slot * 500 + slot.min(1) * 3_600_000));
        assert_eq!(estimate_age_ms(arrivals(), false), 0);
        assert!(estimate_age_ms(arrivals(), true) > 3_599_000);
    }
}
