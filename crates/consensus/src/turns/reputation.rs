//! What recent views have shown about each producer, and whose turns are skipped for it.
//!
//! Every threshold is relative to the quorum, and no `f` producers can move it. All evidence
//! expires, and a skipped producer keeps voting, so one that recovers gets its turns back.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use meterchain_types::timing::{COSTLY_VIEW_DURATION, SLOT};

/// Each consecutive failed turn doubles the rotations until the next attempt, up to this many.
const MAX_BACKOFF_ROTATIONS: u64 = 32;

/// Why a producer's turn made no block.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, strum::Display, strum::IntoStaticStr,
)]
#[strum(serialize_all = "snake_case")]
pub enum SkipReason {
    /// It was silent when its turn began.
    Unreachable,
    /// Its votes for more than `f` blocks of the last rotation were late or missing.
    LateVotes,
    /// It is waiting out the backoff after a turn that failed late or took long.
    FailedTurns,
    /// It has recovered, so its substitute was skipped, which returns its turns to it.
    Returning,
    /// It did not begin its block in time, or fell silent before the block had arrived.
    Silent,
    /// No quorum was left for its block.
    PeerVotes,
    /// It declined, or its block was invalid or too early.
    Declined,
    /// The view reached its timeout.
    Timeout,
}

/// One producer, as this one sees it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ProducerReport {
    /// Why its next turn will be skipped.
    pub skip_reason: Option<SkipReason>,
    /// The blocks of the last rotation for which its vote was late or missing.
    pub late_vote_count: usize,
}

/// Why a block was notarized without a producer's vote.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum MissingVote {
    Late,
    /// It voted to nullify in time, as after a restart, so it is not slow.
    Withheld,
}

#[derive(Clone, Default)]
struct Record {
    /// Its late or withheld votes for [`Reputation::blocks`], by view.
    missing_votes: VecDeque<(u64, MissingVote)>,
    /// How long its last turn lasted, until it ended or this producer gave it up.
    duration: Duration,
    failure_count: u32,
    /// Whether its last failed turn made a whole block. Any leader of a large one is late.
    was_only_late: bool,
    /// Its turns before this view are skipped.
    retry_view: u64,
}

pub(super) struct Reputation {
    records: Vec<Record>,
    /// The view of each leader's latest block within the last rotation, by leader.
    blocks: BTreeMap<usize, u64>,
    fault_bound: usize,
    usual_duration: Duration,
}

impl Reputation {
    pub fn new(producer_count: usize, fault_bound: usize) -> Self {
        Self {
            records: vec![Record::default(); producer_count],
            blocks: BTreeMap::new(),
            fault_bound,
            usual_duration: SLOT,
        }
    }

    fn get_rotation_length(&self) -> u64 {
        self.records.len() as u64
    }

    /// Only one block of each leader counts, so `f` leaders can make at most `f` votes late.
    pub fn record_votes(
        &mut self,
        view: u64,
        leader: usize,
        find_missing: impl Fn(usize) -> Option<MissingVote>,
    ) {
        let rotation_length = self.get_rotation_length();
        self.blocks.insert(leader, view);
        (self.blocks).retain(|_, other_view| *other_view + rotation_length > view);
        let views = BTreeSet::from_iter(self.blocks.values());
        for (index, record) in self.records.iter_mut().enumerate() {
            let votes = &mut record.missing_votes;
            votes.retain(|(other_view, _)| views.contains(other_view));
            votes.extend(find_missing(index).map(|vote| (view, vote)));
        }
    }

    /// Returns whether `index` may lead `view`, and has shown by its votes that it has caught up.
    pub fn has_recovered(&self, index: usize, view: u64) -> bool {
        let record = &self.records[index];
        let missing_count = record.missing_votes.len();
        view >= record.retry_view
            && missing_count <= self.fault_bound
            && self.blocks.len() > missing_count + self.fault_bound
    }

    pub fn record_success(&mut self, leader: usize) {
        let record = &mut self.records[leader];
        (record.failure_count, record.retry_view) = (0, 0);
    }

    /// Records that the turn of `leader` in `view` failed, and cost `delay`. The backoff grows with each
    /// slot of that, so that `f` leaders that prolong their views take only a small part of the time.
    pub fn record_failure(
        &mut self,
        leader: usize,
        view: u64,
        delay: Duration,
        was_only_late: bool,
    ) {
        let rotation_length = self.get_rotation_length();
        let record = &mut self.records[leader];
        record.failure_count += 1;
        record.was_only_late = was_only_late;
        let backoff = (2_u64.saturating_pow(record.failure_count)).min(MAX_BACKOFF_ROTATIONS);
        let slot_count = delay.div_duration_f64(SLOT) as u64;
        record.retry_view = view + backoff * slot_count.max(1) * rotation_length;
    }

    pub fn record_duration(&mut self, leader: usize, duration: Duration) {
        self.records[leader].duration = duration;
        let mut durations = Vec::from_iter(self.records.iter().map(|record| record.duration));
        durations.sort_unstable();
        self.usual_duration = durations[durations.len() - 1 - self.fault_bound].max(SLOT);
    }

    /// Returns the longest last turn of any leader but the worst `f`, and at least a slot.
    pub fn get_usual_duration(&self) -> Duration {
        self.usual_duration
    }

    fn count_late_votes(&self, index: usize) -> usize {
        let votes = self.records[index].missing_votes.iter();
        votes.filter(|(_, vote)| *vote == MissingVote::Late).count()
    }

    fn is_late_voter(&self, index: usize) -> bool {
        self.count_late_votes(index) > self.fault_bound
    }

    pub fn is_prompt(&self, index: usize) -> bool {
        let record = &self.records[index];
        self.count_late_votes(index) == 0 && (record.failure_count == 0 || record.was_only_late)
    }

    pub fn create_report(
        &self,
        index: usize,
        view: u64,
        is_reachable: impl Fn(usize) -> bool,
    ) -> ProducerReport {
        ProducerReport {
            skip_reason: match is_reachable(index) {
                true => self.find_skip_reason(index, view, is_reachable),
                false => Some(SkipReason::Unreachable),
            },
            late_vote_count: self.records[index].missing_votes.len(),
        }
    }

    /// Returns why the producer `index` loses a turn in `view`. At most `f` reachable ones do, the worst first.
    pub fn find_skip_reason(
        &self,
        index: usize,
        view: u64,
        is_reachable: impl Fn(usize) -> bool,
    ) -> Option<SkipReason> {
        let find_reason = |index: usize| match &self.records[index] {
            _ if !is_reachable(index) => None,
            _ if self.is_late_voter(index) => Some(SkipReason::LateVotes),
            // Its turn was late only because the network as a whole had slowed down.
            record
                if record.was_only_late
                    && record.duration <= self.usual_duration + COSTLY_VIEW_DURATION =>
            {
                None
            }
            record => (view < record.retry_view).then_some(SkipReason::FailedTurns),
        };
        let get_severity = |index: usize| {
            let record = &self.records[index];
            (
                self.is_late_voter(index),
                record.failure_count,
                self.count_late_votes(index),
                index,
            )
        };
        let worse_producers = (0..self.records.len()).filter(|&other| {
            find_reason(other).is_some() && get_severity(other) > get_severity(index)
        });
        find_reason(index).filter(|_| worse_producers.count() < self.fault_bound)
    }
}
