//! Corrects this producer's wall clock to the median of all producers' clocks.
//!
//! Producers exchange their uncorrected clocks, so no correction feeds back into another.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering};

use meterchain_crypto::get_quorum;
use meterchain_platform::WallClock;

/// Of this many recent round trips to a peer, the shortest gives its offset.
const SAMPLE_COUNT: usize = 4;
/// A smaller correction is within the error of the measurement.
const MIN_CORRECTION_US: i64 = 10_000;

/// The recent readings of one peer's wall clock.
#[derive(Default)]
pub(crate) struct PeerClock {
    /// Each round-trip time, with the peer's wall clock minus the local monotonic clock.
    samples: VecDeque<(u64, i64)>,
}

impl PeerClock {
    /// Records a reply with the peer's `wall_time_us`. The other times are of the monotonic clock.
    pub fn record_reply(&mut self, request_time_us: u64, wall_time_us: u64, now_us: u64) {
        let Some(round_trip_us) = now_us.checked_sub(request_time_us) else {
            return;
        };
        if self.samples.len() == SAMPLE_COUNT {
            self.samples.pop_front();
        }
        let offset_us = wall_time_us.wrapping_sub(request_time_us + round_trip_us / 2);
        self.samples
            .push_back((round_trip_us, offset_us.cast_signed()));
    }

    /// Returns the peer's wall clock minus the local monotonic clock.
    pub fn get_offset_us(&self) -> Option<i64> {
        self.samples.iter().min().map(|&(_, offset_us)| offset_us)
    }
}

/// Returns what to add to the local wall clock, given each answering peer's clock minus it.
///
/// With a quorum of clocks the median lies between two correct ones. With fewer nothing is corrected.
pub(crate) fn compute_correction_us(mut differences_us: Vec<i64>, producer_count: usize) -> i64 {
    differences_us.push(0);
    differences_us.sort_unstable();
    let count = differences_us.len();
    if count < get_quorum(producer_count) {
        return 0;
    }
    // Of an even count, every value between the two middle ones is a median.
    let correction_us = 0.clamp(differences_us[(count - 1) / 2], differences_us[count / 2]);
    if correction_us.saturating_abs() < MIN_CORRECTION_US {
        0
    } else {
        correction_us
    }
}

/// The local wall clock plus the current correction.
pub(crate) struct CorrectedClock {
    pub local: Arc<dyn WallClock>,
    pub correction_us: AtomicI64,
}

impl WallClock for CorrectedClock {
    fn now_us(&self) -> u64 {
        (self.local.now_us()).saturating_add_signed(self.correction_us.load(Ordering::Relaxed))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn offset_comes_from_the_shortest_recent_round_trip() {
        let mut clock = PeerClock::default();
        clock.record_reply(1_000, 5_100, 1_200);
        clock.record_reply(2_000, 6_100, 900_000);
        assert_eq!(clock.get_offset_us(), Some(4_000));
        (0..3).for_each(|_| clock.record_reply(3_000, 9_500, 4_000));
        assert_eq!(clock.get_offset_us(), Some(6_000));
    }

    #[test]
    fn six_wrong_clocks_of_21_move_no_correct_one() {
        for wrong_us in [i64::MIN, i64::MAX] {
            let differences_us = [vec![wrong_us; 6], vec![3_000; 8]].concat();
            assert_eq!(compute_correction_us(differences_us, 21), 0);
        }
    }

    #[test]
    fn wrong_clock_follows_the_median_of_a_quorum() {
        assert_eq!(compute_correction_us(vec![-2_000_000; 14], 21), -2_000_000);
        assert_eq!(compute_correction_us(vec![-2_000_000; 13], 21), 0);
        assert_eq!(compute_correction_us(vec![-2_000_000], 2), 0);
    }
}
