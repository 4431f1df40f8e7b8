//! A lower bound for this producer's clock: a time that a final block has proven, plus the time since.
//!
//! Block time cannot go back, so clocks that are behind it would otherwise stop voting.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicI64, AtomicU64};

/// While at most `f` clocks have reached the bound, it loses one part in this many of the elapsed time,
/// so that block time returns to the clocks.
const SLEW_DIVISOR: i64 = 50;
/// How far the bound may exceed a newly proven time. Producers that started at different times would
/// otherwise stay apart, and a leader that is ahead would pick slots for which no quorum votes.
const MAX_LEAD_US: u64 = 500_000;

/// Each offset is a time minus the monotonic clock.
pub(crate) struct ClockFloor {
    proven_time_us: AtomicU64,
    /// The bound at the full rate.
    full_offset_us: AtomicI64,
    /// The bound at the reduced rate, relative to the monotonic clock at that rate.
    slewed_offset_us: AtomicI64,
    /// The latest time that more than `f` clocks have reached.
    supported_offset_us: AtomicI64,
}

impl Default for ClockFloor {
    fn default() -> Self {
        Self {
            proven_time_us: 0.into(),
            full_offset_us: i64::MIN.into(),
            slewed_offset_us: i64::MIN.into(),
            supported_offset_us: i64::MIN.into(),
        }
    }
}

fn slew_time(monotonic_us: i64) -> i64 {
    monotonic_us - monotonic_us / SLEW_DIVISOR
}

impl ClockFloor {
    pub fn get_time_us(&self, monotonic_us: u64) -> u64 {
        let monotonic_us = monotonic_us.cast_signed();
        let offset_us =
            (self.full_offset_us.load(Relaxed)).min(self.supported_offset_us.load(Relaxed));
        let slewed_us = slew_time(monotonic_us).saturating_add(self.slewed_offset_us.load(Relaxed));
        (monotonic_us.saturating_add(offset_us).max(slewed_us).max(0)).cast_unsigned()
    }

    /// Continues the bound from its current value, moved to within [`MAX_LEAD_US`] after a new `proven_time_us`.
    pub fn record_proven_time(&self, proven_time_us: u64, monotonic_us: u64) {
        if self.proven_time_us.fetch_max(proven_time_us, Relaxed) >= proven_time_us {
            return;
        }
        let max_time_us = proven_time_us.saturating_add(MAX_LEAD_US);
        let time_us = (self
            .get_time_us(monotonic_us)
            .clamp(proven_time_us, max_time_us))
        .cast_signed();
        let monotonic_us = monotonic_us.cast_signed();
        (self.full_offset_us).store(time_us.saturating_sub(monotonic_us), Relaxed);
        (self.slewed_offset_us).store(time_us.saturating_sub(slew_time(monotonic_us)), Relaxed);
    }

    /// `offsets_us` has each known wall clock minus the monotonic clock.
    pub fn record_clocks(&self, mut offsets_us: Vec<i64>, max_faulty_count: usize) {
        offsets_us.sort_unstable();
        let supported_offset_us = offsets_us.into_iter().nth_back(max_faulty_count);
        (self.supported_offset_us).store(supported_offset_us.unwrap_or(i64::MIN), Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_new_block_lowers_a_bound_that_is_far_ahead_of_it() {
        let floor = ClockFloor::default();
        let times_us = [(1, 0), (1, 20_000_000), (2, 20_000_000)].map(|(proven_us, now_us)| {
            floor.record_proven_time(proven_us, now_us);
            floor.get_time_us(now_us)
        });
        assert_eq!(times_us, [1, 19_600_001, 2 + MAX_LEAD_US]);
    }

    #[test]
    fn bound_runs_at_the_full_rate_only_behind_more_than_f_clocks_and_never_faster() {
        for (offsets_us, expected_us) in [
            (vec![], 6_960),
            (vec![0, 0, 0, i64::MAX], 6_960),
            (vec![0, 0, 4_980, i64::MAX], 6_980),
            (vec![0, 0, i64::MAX, i64::MAX], 7_000),
        ] {
            let floor = ClockFloor::default();
            floor.record_clocks(offsets_us, 1);
            assert_eq!(floor.get_time_us(0), 0);
            floor.record_proven_time(5_000, 0);
            floor.record_proven_time(5_500, 1_000);
            assert_eq!(floor.get_time_us(2_000), expected_us);
        }
    }
}
