//! What recent views have shown about each producer, and whose turns are skipped for it.
//!
//! Every threshold is relative to the quorum, and no `f` producers can move it. All evidence
//! expires, and a skipped producer keeps voting, so one that recovers gets its turns back.

use std::collections::VecDeque;
use std::time::Duration;

use meterchain_types::timing::{CERTIFICATION_TIMEOUT, LEADER_TIMEOUT};

/// Assumed until enough leaders have been observed.
const INITIAL_BEACON_AGE: Duration = Duration::from_millis(100);
/// Each consecutive failed turn doubles the rotations until the next attempt, up to this many.
const MAX_BACKOFF_ROTATIONS: u64 = 8;
/// A late voter still gets one turn in this many rotations, whoever has made its votes late.
const GUARANTEED_TURN_ROTATIONS: u64 = 16;
/// The view timeout of a slow network doubles up to this.
const MAX_VIEW_TIMEOUT: Duration = Duration::from_secs(12);

/// Why a producer's turn made no block.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, strum::Display, strum::IntoStaticStr,
)]
#[strum(serialize_all = "snake_case")]
pub enum SkipReason {
    /// It had sent nothing for `skip_ms`.
    Unreachable,
    /// Its votes for more than `f` blocks of the last rotation were late or missing.
    LateVotes,
    /// It is waiting out the backoff after a turn that failed late, took seconds or made too small a block.
    FailedTurns,
    /// Its beacons stopped or were delayed during the turn.
    Silent,
    /// Other producers had stopped waiting for it.
    PeerVotes,
    /// It declined, or its block was invalid.
    Declined,
    /// One of the engine's timeouts ended the view.
    Timeout,
}

/// One producer, as this one sees it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ProducerReport {
    /// Why its next turn will be skipped, unless that is its guaranteed one.
    pub skip_reason: Option<SkipReason>,
    /// The blocks of the last rotation for which its vote was late or missing.
    pub late_vote_count: usize,
}

#[derive(Clone, Default)]
struct Record {
    /// The views of the last rotation in which its vote was late.
    late_views: VecDeque<u64>,
    /// The highest age of its beacons in its last turn.
    beacon_age: Option<Duration>,
    /// The time that its next turn needs, if the engine's timeouts have been too short for it.
    view_timeout: Option<Duration>,
    failure_count: u32,
    /// Its turns before this view are skipped.
    retry_view: u64,
}

pub(super) struct Reputation {
    records: Vec<Record>,
    fault_bound: usize,
}

impl Reputation {
    pub fn new(producer_count: usize, fault_bound: usize) -> Self {
        Self {
            records: vec![Record::default(); producer_count],
            fault_bound,
        }
    }

    fn get_rotation_length(&self) -> u64 {
        self.records.len() as u64
    }

    /// A rotation has one view of each leader, so `f` leaders can make at most `f` votes late.
    pub fn record_votes(&mut self, view: u64, is_late: impl Fn(usize) -> bool) {
        let rotation_length = self.get_rotation_length();
        for (index, record) in self.records.iter_mut().enumerate() {
            record
                .late_views
                .retain(|late_view| late_view + rotation_length > view);
            record.late_views.extend(is_late(index).then_some(view));
        }
    }

    pub fn record_beacon_age(&mut self, leader: usize, age: Duration) {
        self.records[leader].beacon_age = Some(age);
    }

    pub fn record_success(&mut self, leader: usize) {
        let record = &mut self.records[leader];
        (record.failure_count, record.retry_view) = (0, 0);
    }

    pub fn record_failure(&mut self, leader: usize, view: u64) {
        let rotation_length = self.get_rotation_length();
        let record = &mut self.records[leader];
        record.failure_count += 1;
        let rotation_count = 2_u64
            .saturating_pow(record.failure_count)
            .min(MAX_BACKOFF_ROTATIONS);
        record.retry_view = view + rotation_count * rotation_length;
    }

    /// Skips the turns of `leader` for `rotation_count` rotations after `view`, which it has prolonged.
    pub fn record_delay(&mut self, leader: usize, view: u64, rotation_count: u64) {
        let retry_view = view + rotation_count * self.get_rotation_length();
        let record = &mut self.records[leader];
        record.retry_view = record.retry_view.max(retry_view);
    }

    /// Returns the highest beacon age of any leader but the worst `f`.
    pub fn get_typical_beacon_age(&self) -> Duration {
        let mut ages: Vec<_> = self
            .records
            .iter()
            .filter_map(|record| record.beacon_age)
            .collect();
        ages.sort_unstable();
        let typical_age = ages.iter().rev().nth(self.fault_bound);
        typical_age.copied().unwrap_or(INITIAL_BEACON_AGE)
    }

    /// Records that the turn of `leader` timed out, so that it needs twice the time.
    pub fn record_timeout(&mut self, leader: usize) {
        let timeout = (self.get_view_timeout().unwrap_or_default()).max(CERTIFICATION_TIMEOUT);
        self.records[leader].view_timeout = Some(MAX_VIEW_TIMEOUT.min(2 * timeout));
    }

    /// Records that the block of `leader` was certified after `duration`. That never raises the view
    /// timeout.
    pub fn record_view_duration(&mut self, leader: usize, duration: Duration) {
        self.records[leader].view_timeout = (self.get_view_timeout())
            .filter(|_| duration > LEADER_TIMEOUT)
            .map(|timeout| timeout.min(2 * duration));
    }

    /// Returns the highest view timeout of any leader but the worst `f`, or `None` if the engine's
    /// timeouts suffice.
    pub fn get_view_timeout(&self) -> Option<Duration> {
        let timeouts = self.records.iter().filter_map(|record| record.view_timeout);
        let mut timeouts = Vec::from_iter(timeouts);
        timeouts.sort_unstable();
        timeouts.into_iter().nth_back(self.fault_bound)
    }

    pub fn is_late_voter(&self, index: usize) -> bool {
        self.records[index].late_views.len() > self.fault_bound
    }

    pub fn is_prompt(&self, index: usize) -> bool {
        let record = &self.records[index];
        record.late_views.is_empty() && record.failure_count == 0
    }

    /// Returns why `view` is skipped without waiting for its `leader`.
    pub fn get_skip_reason(
        &self,
        leader: usize,
        view: u64,
        is_reachable: impl Fn(usize) -> bool,
    ) -> Option<SkipReason> {
        let rotation = view / self.get_rotation_length();
        // The offset keeps the guaranteed turns of different producers in different rotations.
        let is_guaranteed = (rotation + leader as u64).is_multiple_of(GUARANTEED_TURN_ROTATIONS);
        self.judge_producer(leader, view, is_reachable)
            .filter(|_| !is_guaranteed)
    }

    pub fn create_report(
        &self,
        index: usize,
        view: u64,
        is_reachable: impl Fn(usize) -> bool,
    ) -> ProducerReport {
        ProducerReport {
            skip_reason: match is_reachable(index) {
                true => self.judge_producer(index, view, is_reachable),
                false => Some(SkipReason::Unreachable),
            },
            late_vote_count: self.records[index].late_views.len(),
        }
    }

    /// At most `f` reachable producers are skipped, the worst first. The engine skips the others.
    fn judge_producer(
        &self,
        index: usize,
        view: u64,
        is_reachable: impl Fn(usize) -> bool,
    ) -> Option<SkipReason> {
        let find_reason = |index: usize| match &self.records[index] {
            _ if !is_reachable(index) => None,
            _ if self.is_late_voter(index) => Some(SkipReason::LateVotes),
            record => (view < record.retry_view).then_some(SkipReason::FailedTurns),
        };
        let get_severity = |index: usize| {
            let record = &self.records[index];
            (
                self.is_late_voter(index),
                record.failure_count,
                record.late_views.len(),
                index,
            )
        };
        let worse_producers = (0..self.records.len()).filter(|&other| {
            find_reason(other).is_some() && get_severity(other) > get_severity(index)
        });
        find_reason(index).filter(|_| worse_producers.count() < self.fault_bound)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_timeouts_of_more_than_f_leaders_raise_the_view_timeout() {
        let mut reputation = Reputation::new(7, 2);
        (0..20).for_each(|index| reputation.record_timeout(index % 2));
        (2..7).for_each(|leader| reputation.record_view_duration(leader, MAX_VIEW_TIMEOUT));
        assert_eq!(reputation.get_view_timeout(), None);
        let timeouts_s = [2, 3, 4, 5, 6, 0, 1, 2, 3, 4].map(|leader| {
            reputation.record_timeout(leader);
            reputation.get_view_timeout().unwrap().as_secs()
        });
        assert_eq!(timeouts_s, [3, 3, 3, 6, 6, 6, 12, 12, 12, 12]);
    }

    #[test]
    fn view_timeout_follows_shorter_views_whatever_f_leaders_do() {
        let mut reputation = Reputation::new(7, 2);
        (0..21).for_each(|index| reputation.record_timeout(index % 7));
        for (duration_ms, expected_ms) in [(2_000, Some(4_000)), (500, None)] {
            let duration = Duration::from_millis(duration_ms);
            (0..2).for_each(|leader| reputation.record_timeout(leader));
            (2..7).for_each(|leader| reputation.record_view_duration(leader, duration));
            assert_eq!(
                reputation.get_view_timeout(),
                expected_ms.map(Duration::from_millis)
            );
        }
    }
}
