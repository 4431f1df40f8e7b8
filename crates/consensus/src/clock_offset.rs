//! Corrects this producer's wall clock to a time on which a quorum of all producers agrees.
//!
//! Producers exchange their uncorrected clocks, so no correction feeds back into another.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicI64, AtomicU64};
use std::time::{Duration, UNIX_EPOCH};

use commonware_runtime::Clock;
use meterchain_crypto::get_quorum;
use meterchain_platform::WallClock;
use meterchain_types::timing::VIEW_TIMEOUT;

use crate::clock_floor::ClockFloor;

/// Of this many recent round trips to a peer, the shortest gives its offset.
const SAMPLE_COUNT: usize = 4;
/// A later reply counts as none. A peer can choose any shorter round trip, by delaying its reply.
const MAX_ROUND_TRIP_US: u64 = VIEW_TIMEOUT.as_micros() as u64;
/// A smaller correction is within the error of the measurement.
const MIN_CORRECTION_US: i64 = 4_000;
/// Clocks that differ by at most this agree.
const AGREEMENT_US: u64 = 50_000;
/// A larger change of a wall clock against the monotonic clock is a step.
const MAX_DRIFT_US: u64 = 500_000;
/// How long up to `f` clocks that have not stepped can keep the agreed time against all others.
const MAX_HOLD_US: u64 = 600_000_000;
/// A step of the local clock takes effect by itself if no peer has answered for this long.
const READING_LIFETIME_US: u64 = 3_000_000;

pub(crate) fn read_monotonic_us(clock: &impl Clock) -> u64 {
    let elapsed = clock.current().duration_since(UNIX_EPOCH);
    elapsed.unwrap_or_default().as_micros() as u64
}

/// The recent readings of one peer's wall clock.
#[derive(Default)]
pub(crate) struct PeerClock {
    /// Each round-trip time, with the peer's wall clock minus the local monotonic clock.
    samples: VecDeque<(u64, i64)>,
}

impl PeerClock {
    /// Records a reply with the peer's `wall_time_us`. The other times are of the monotonic clock.
    /// Returns false if no recent request can have had `request_time_us`.
    pub fn record_reply(&mut self, request_time_us: u64, wall_time_us: u64, now_us: u64) -> bool {
        let Some(round_trip_us @ ..=MAX_ROUND_TRIP_US) = now_us.checked_sub(request_time_us) else {
            return false;
        };
        if self.samples.len() == SAMPLE_COUNT {
            self.samples.pop_front();
        }
        let offset_us = wall_time_us.wrapping_sub(request_time_us + round_trip_us / 2);
        let offset_us = offset_us.cast_signed();
        // A reading outside the error of both measurements was taken before the clock was stepped.
        self.samples.retain(|&(old_round_trip_us, old_offset_us)| {
            let error_us = old_round_trip_us.midpoint(round_trip_us);
            old_offset_us.abs_diff(offset_us) <= error_us + MIN_CORRECTION_US.unsigned_abs()
        });
        self.samples.push_back((round_trip_us, offset_us));
        true
    }

    /// Returns the peer's wall clock minus the local monotonic clock.
    pub fn get_offset_us(&self) -> Option<i64> {
        self.samples.iter().min().map(|&(_, offset_us)| offset_us)
    }

    pub fn get_round_trip(&self) -> Option<Duration> {
        let &(round_trip_us, _) = self.samples.iter().rev().take(2).min()?;
        Some(Duration::from_micros(round_trip_us))
    }
}

/// Returns what to add to the local wall clock, given each answering peer's clock minus it.
///
/// It takes the median if a quorum agrees with that, so that all slots are equally long. Otherwise
/// the clock moves forward only to a time that a quorum of the whole producer set has reached, and
/// back only to one that a quorum has not passed. An absent producer supports neither.
pub(crate) fn compute_correction_us(mut differences_us: Vec<i64>, producer_count: usize) -> i64 {
    differences_us.push(0);
    differences_us.sort_unstable();
    let quorum = get_quorum(producer_count);
    let Some(spare_count) = differences_us.len().checked_sub(quorum) else {
        return 0;
    };
    let median_us = differences_us[differences_us.len() / 2];
    let agrees = |difference_us: &&i64| difference_us.abs_diff(median_us) <= AGREEMENT_US;
    let correction_us = match differences_us.iter().filter(agrees).count() >= quorum {
        true => median_us,
        false => 0.clamp(differences_us[spare_count], differences_us[quorum - 1]),
    };
    if correction_us.saturating_abs() < MIN_CORRECTION_US {
        0
    } else {
        correction_us
    }
}

/// The time on which a quorum last agreed, continued by the monotonic clock.
#[derive(Default)]
pub(crate) struct AgreedTime {
    /// That time minus the monotonic clock.
    offset_us: Option<i64>,
    /// When more than `f` clocks last showed it, by the monotonic clock.
    confirmation_time_us: u64,
}

impl AgreedTime {
    /// Lets the next correction follow a quorum's step.
    pub fn end_hold(&mut self) {
        self.confirmation_time_us = 0;
    }

    /// Like [`compute_correction_us`], but it follows a step only once no clock shows the agreed time,
    /// or once at most `f` have shown it for [`MAX_HOLD_US`]. Block time cannot go back, so a step
    /// forward that is later undone would halt the chain.
    ///
    /// `own_offset_us` is the local wall clock minus the monotonic clock `now_us`.
    pub fn select_correction_us(
        &mut self,
        mut differences_us: Vec<i64>,
        producer_count: usize,
        own_offset_us: i64,
        now_us: u64,
    ) -> i64 {
        let quorum = get_quorum(producer_count);
        let mut correction_us = compute_correction_us(differences_us.clone(), producer_count);
        differences_us.push(0);
        differences_us.sort_unstable();
        let list_near_differences = |center_us: i64| {
            let differences_us = differences_us.iter().copied();
            Vec::from_iter(differences_us.filter(|value| value.abs_diff(center_us) <= MAX_DRIFT_US))
        };
        let mut is_confirmed = list_near_differences(correction_us).len() >= quorum;
        if let Some(held_us) =
            (self.offset_us).map(|offset_us| offset_us.saturating_sub(own_offset_us))
            && held_us.abs_diff(correction_us) > 2 * MAX_DRIFT_US
        {
            let near_us = list_near_differences(held_us);
            if near_us.len() > producer_count - quorum {
                (correction_us, is_confirmed) = (near_us[near_us.len() / 2], true);
            } else if !near_us.is_empty()
                && now_us.saturating_sub(self.confirmation_time_us) < MAX_HOLD_US
            {
                return held_us;
            }
        }
        if is_confirmed {
            self.offset_us = Some(own_offset_us.saturating_add(correction_us));
            self.confirmation_time_us = now_us;
        }
        correction_us
    }
}

/// The local wall clock plus the current correction, or `floor` if that is later.
pub(crate) struct CorrectedClock {
    pub local: Arc<dyn WallClock>,
    pub floor: ClockFloor,
    pub read_monotonic_us: Box<dyn Fn() -> u64 + Send + Sync>,
    correction_us: AtomicI64,
    /// The corrected time minus the monotonic clock, at the last correction.
    offset_us: AtomicI64,
    /// The monotonic time until which `offset_us` overrides a step of the local clock.
    expiry_time_us: AtomicU64,
}

impl CorrectedClock {
    pub fn new(
        local: Arc<dyn WallClock>,
        read_monotonic_us: impl Fn() -> u64 + Send + Sync + 'static,
    ) -> Self {
        Self {
            local,
            floor: ClockFloor::default(),
            read_monotonic_us: Box::new(read_monotonic_us),
            correction_us: 0.into(),
            offset_us: 0.into(),
            expiry_time_us: 0.into(),
        }
    }

    pub fn record_proven_time(&self, time_us: u64) {
        (self.floor).record_proven_time(time_us, (self.read_monotonic_us)());
    }

    /// `own_offset_us` is the local wall clock minus the monotonic clock `now_us`.
    pub fn set_correction(&self, correction_us: i64, own_offset_us: i64, now_us: u64) {
        (self.offset_us).store(own_offset_us.saturating_add(correction_us), Relaxed);
        self.correction_us.store(correction_us, Relaxed);
        (self.expiry_time_us).store(now_us.saturating_add(READING_LIFETIME_US), Release);
    }
}

impl WallClock for CorrectedClock {
    fn now_us(&self) -> u64 {
        let expiry_time_us = self.expiry_time_us.load(Acquire);
        let wall_us = (self.local.now_us()).saturating_add_signed(self.correction_us.load(Relaxed));
        let monotonic_us = (self.read_monotonic_us)();
        let continued_us = monotonic_us.saturating_add_signed(self.offset_us.load(Relaxed));
        // The next reading of a peer's clock decides whether a local step counts.
        let time_us =
            if monotonic_us < expiry_time_us && wall_us.abs_diff(continued_us) > MAX_DRIFT_US {
                continued_us
            } else {
                wall_us
            };
        time_us.max(self.floor.get_time_us(monotonic_us))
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
        assert!((0..3).all(|_| clock.record_reply(3_000, 9_500, 4_000)));
        assert_eq!(clock.get_offset_us(), Some(6_000));
        assert_eq!(clock.get_round_trip(), Some(Duration::from_millis(1)));
    }

    #[test]
    fn stepped_clock_replaces_the_earlier_readings_at_once() {
        let mut clock = PeerClock::default();
        clock.record_reply(1_000, 3_600_001_100, 1_200);
        clock.record_reply(2_000, 3_000, 4_000);
        assert_eq!(clock.get_offset_us(), Some(0));
    }

    #[test]
    fn wrong_clocks_short_of_a_quorum_move_no_correct_one_whoever_is_absent() {
        for producer_count in 1..=22 {
            for wrong_count in 0..get_quorum(producer_count) {
                for correct_count in 0..producer_count - wrong_count {
                    for wrong_us in [i64::MIN, -60_000, 3_600_000_000, i64::MAX] {
                        let differences_us =
                            [vec![wrong_us; wrong_count], vec![3_000; correct_count]];
                        assert_eq!(
                            compute_correction_us(differences_us.concat(), producer_count),
                            0
                        );
                    }
                }
            }
        }
    }

    #[test]
    fn slightly_different_clocks_meet_at_their_median() {
        for own_index in 0..21 {
            let others = (0..21).filter(|index| *index != own_index);
            let differences_us = others.map(|index| (index - own_index) * 5_000).collect();
            assert_eq!(
                compute_correction_us(differences_us, 21),
                (10 - own_index) * 5_000
            );
        }
    }

    #[test]
    fn step_is_followed_once_it_is_unanimous_or_has_lasted() {
        const STEP_US: i64 = 40_000_000;
        let (all_but_one, all) = (vec![-STEP_US, 0, 0], vec![0; 3]);
        for (last_differences_us, last_time_us) in [(&all, 2), (&all_but_one, MAX_HOLD_US)] {
            let mut time = AgreedTime::default();
            assert_eq!(time.select_correction_us(all.clone(), 4, 0, 0), 0);
            assert_eq!(
                time.select_correction_us(all_but_one.clone(), 4, STEP_US, 1),
                -STEP_US
            );
            assert_eq!(
                time.select_correction_us(last_differences_us.clone(), 4, STEP_US, last_time_us),
                0
            );
        }
    }

    #[test]
    fn wrong_clock_follows_a_quorum() {
        for difference_us in [-2_000_000, 2_000_000] {
            let differences_us = [vec![difference_us; 15], vec![0; 5]].concat();
            assert_eq!(compute_correction_us(differences_us, 21), difference_us);
            assert_eq!(compute_correction_us(vec![difference_us; 14], 21), 0);
            assert_eq!(compute_correction_us(vec![difference_us], 2), 0);
        }
    }
}
