//! Estimates how old a final block is from the boot clock, so that a wrong wall clock has no
//! effect on whether the node counts as stale.
//!
//! The time since the last block arrived is not enough: a node that receives old blocks, after a
//! pause or over a slow link, would look current. Slots are 500 ms apart, so each block predicts when
//! the next one is due, and a block that arrives later than that is older by the difference.
//!
//! Blocks also arrive later when the producers' clocks go back. Only the part of a delay that the
//! node's round trips and lag cannot explain is attributed to that.

use std::time::Duration;

use meterchain_types::SLOT_DURATION_US;

/// Allows the boot clock to run faster than the producers' clocks by one part in this many.
const CLOCK_DRIFT_DIVISOR: u32 = 1_000;
/// A block whose delay exceeds the previous one's by more than this can follow a step of the clocks.
const STEADY_TOLERANCE: Duration = Duration::from_secs(1);
/// Such a step is accepted once the delay has stayed steady for this long.
const STEP_DURATION: Duration = Duration::from_secs(3);
/// So is a delay that has grown by at most this in that time, as while block time runs slow.
const MAX_SLEW_GROWTH: Duration = Duration::from_millis(500);
/// A delay that varies too much for either is accepted after this long.
const STEADY_DURATION: Duration = Duration::from_secs(30);
/// A delay that varies more than this within that time does not come from a clock.
const MAX_SLEW_SPREAD: Duration = Duration::from_secs(5);

/// The time since the machine's start, suspensions included.
pub type BootTime = Duration;

#[derive(Default)]
pub struct ArrivalEstimator {
    /// See [`super::SyncReport::max_delay`].
    pub max_delay: Option<Duration>,
    /// The slot and the due time of the previous block.
    previous: Option<(u64, BootTime)>,
    previous_delay: Duration,
    /// The part of that delay that has appeared in steps.
    step_delay: Duration,
    step_window: Option<DelayWindow>,
    slew_window: Option<DelayWindow>,
}

/// The extremes of the unexplained delays since `start_time`.
struct DelayWindow {
    start_time: BootTime,
    min_delay: Duration,
    max_delay: Duration,
}

impl DelayWindow {
    /// Adds `delay` to `window`, and takes the window once it covers `duration`.
    fn record_delay(
        window: &mut Option<Self>,
        delay: Duration,
        now: BootTime,
        duration: Duration,
    ) -> Option<Self> {
        let current = window.get_or_insert(Self {
            start_time: now,
            min_delay: delay,
            max_delay: delay,
        });
        current.min_delay = current.min_delay.min(delay);
        current.max_delay = current.max_delay.max(delay);
        window.take_if(|window| now - window.start_time >= duration)
    }
}

impl ArrivalEstimator {
    /// Returns when a node without delay would have received the block of `slot`.
    pub fn estimate_due_time(&mut self, slot: u64, now: BootTime) -> BootTime {
        let predicted_time = self.previous.and_then(|(previous_slot, due_time)| {
            let slot_count = slot.saturating_sub(previous_slot);
            let interval = Duration::from_micros(slot_count.checked_mul(SLOT_DURATION_US)?);
            due_time.checked_add(interval + interval / CLOCK_DRIFT_DIVISOR)
        });
        let delay = predicted_time.map_or(Duration::ZERO, |time| now.saturating_sub(time));
        self.previous_delay = delay - self.estimate_clock_change(delay, now);
        let due_time = now - self.previous_delay;
        self.previous = Some((slot, due_time));
        due_time
    }

    /// Returns the latest block's due time, for a node that has just caught up. All of its blocks
    /// so far can have been late, so it assumes `max_delay` until blocks or round trips disprove it.
    pub fn assume_max_delay(&mut self, now: BootTime) -> BootTime {
        let Some((_, due_time)) = &mut self.previous else {
            return now;
        };
        let step = (self.max_delay.unwrap_or_default()).saturating_sub(self.previous_delay);
        *due_time = due_time.saturating_sub(step);
        self.previous_delay += step;
        self.step_delay += step;
        *due_time
    }

    /// Returns the part of `delay` that is proven to come from the producers' clocks.
    fn estimate_clock_change(&mut self, delay: Duration, now: BootTime) -> Duration {
        if delay > self.previous_delay + STEADY_TOLERANCE {
            self.step_delay += delay - self.previous_delay;
            self.step_window = None;
        }
        self.step_delay = self.step_delay.min(delay);
        let unexplained_delay = delay.saturating_sub(self.max_delay.unwrap_or(Duration::MAX));
        let record_delay =
            |window, duration| DelayWindow::record_delay(window, unexplained_delay, now, duration);
        let step = record_delay(&mut self.step_window, STEP_DURATION)
            .filter(|window| window.max_delay - window.min_delay <= STEADY_TOLERANCE)
            .map(
                |window| match unexplained_delay - window.min_delay <= MAX_SLEW_GROWTH {
                    true => window.min_delay,
                    false => window.min_delay.min(self.step_delay),
                },
            );
        let slew = record_delay(&mut self.slew_window, STEADY_DURATION)
            .filter(|window| window.max_delay - window.min_delay <= MAX_SLEW_SPREAD)
            .map(|window| window.min_delay)
            .filter(|delay| *delay > STEADY_TOLERANCE);
        let change = step.max(slew).unwrap_or_default();
        if !change.is_zero() {
            self.step_delay = self.step_delay.saturating_sub(change);
            (self.step_window, self.slew_window) = (None, None);
        }
        change
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the estimated age in ms of the last of `arrivals`, which are a slot and a time in ms.
    /// `get_max_delay_ms` takes a slot.
    fn estimate_age_ms(
        arrivals: impl IntoIterator<Item = (u64, u64)>,
        get_max_delay_ms: impl Fn(u64) -> Option<u64>,
    ) -> u128 {
        let mut estimator = ArrivalEstimator::default();
        let ages = arrivals.into_iter().map(|(slot, time_ms)| {
            let now = Duration::from_millis(time_ms);
            estimator.max_delay = get_max_delay_ms(slot).map(Duration::from_millis);
            now - estimator.estimate_due_time(slot, now)
        });
        ages.last().unwrap().as_millis()
    }

    fn iter_arrivals(
        last_slot: u64,
        get_delay_ms: impl Fn(u64) -> u64,
    ) -> impl Iterator<Item = (u64, u64)> {
        (0..=last_slot).map(move |slot| (slot, slot * 500 + get_delay_ms(slot)))
    }

    #[test]
    fn old_blocks_after_a_pause_are_old_until_the_node_has_caught_up() {
        let catch_up = |last_slot| [(0, 0), (1, 70_000), (last_slot, 70_100)];
        assert!(estimate_age_ms(catch_up(2), |_| Some(0)) > 69_000);
        assert!(estimate_age_ms(catch_up(140), |_| Some(0)) < 100);
        let slow_catch_up = (0..=60).map(|slot| (slot, slot.min(1) * 70_000 + slot * 250));
        assert!(estimate_age_ms(slow_catch_up, |_| Some(0)) > 54_000);
    }

    #[test]
    fn blocks_that_arrive_at_half_speed_grow_older() {
        let get_delay_ms = |slot| slot * 500;
        let arrivals = iter_arrivals(200, get_delay_ms);
        assert!(estimate_age_ms(arrivals, |_| Some(0)) > 99_000);
    }

    #[test]
    fn clock_drift_does_not_accumulate() {
        assert!(estimate_age_ms(iter_arrivals(200_000, |slot| slot / 10), |_| None) <= 1);
    }

    #[test]
    fn constant_delay_is_a_clock_step_unless_a_peer_is_ahead() {
        let arrivals = |last_slot| iter_arrivals(last_slot, |slot| slot.min(1) * 3_600_000);
        assert_eq!(estimate_age_ms(arrivals(7), |_| Some(0)), 0);
        assert!(estimate_age_ms(arrivals(99), |_| None) > 3_599_000);
    }

    #[test]
    fn clock_step_is_accepted_despite_repeated_pauses() {
        let get_delay_ms =
            |slot: u64| slot.min(1) * (7_000 + 2_000_u64.saturating_sub(slot % 40 * 500));
        for last_slot in 20..200 {
            assert!(estimate_age_ms(iter_arrivals(last_slot, get_delay_ms), |_| Some(0)) <= 2_000);
        }
    }

    #[test]
    fn slewed_clocks_are_accepted() {
        let arrivals = iter_arrivals(400, |slot| slot.min(200) * 40);
        assert!(estimate_age_ms(arrivals, |_| Some(0)) <= 1_000);
    }

    #[test]
    fn new_blocks_are_not_old_while_block_time_returns_to_the_clocks() {
        // Block time runs 2% slow. Every twelfth block is late, and costs it `loss_ms` more.
        for (loss_ms, max_age_ms) in [(0, 200), (400, 600)] {
            let is_late = |slot: u64| slot % 12 == 11;
            let get_delay_ms = |slot: u64| {
                slot * 10 + slot / 12 * loss_ms + u64::from(is_late(slot)) * 2 * loss_ms
            };
            for slot in (0..400).filter(|slot| !is_late(*slot)) {
                let age_ms = estimate_age_ms(iter_arrivals(slot, get_delay_ms), |_| Some(0));
                assert!(age_ms <= max_age_ms, "slot={slot} age_ms={age_ms}");
            }
        }
    }

    #[test]
    fn blocks_that_arrive_a_quarter_late_grow_older() {
        assert!(estimate_age_ms(iter_arrivals(200, |slot| slot * 125), |_| Some(0)) > 24_000);
    }

    #[test]
    fn delay_that_the_round_trip_explains_is_never_accepted() {
        let get_constant_ms: fn(u64) -> u64 = |slot| slot.min(1) * 8_000;
        let get_growing_ms: fn(u64) -> u64 = |slot| match slot {
            1..8 => 1_600 - slot * 200,
            _ => slot.saturating_sub(80) * 100,
        };
        for get_delay_ms in [get_constant_ms, get_growing_ms] {
            let age_ms = estimate_age_ms(iter_arrivals(300, get_delay_ms), |slot| {
                Some(get_delay_ms(slot))
            });
            assert!(age_ms.abs_diff(get_delay_ms(300).into()) < 200, "{age_ms}");
        }
    }
}
