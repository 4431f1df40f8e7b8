//! Decides when this producer votes to nullify the current view.
//!
//! The transactions of a lost view draw again, and a draw's outcome can decide how long its block
//! takes to build, send and replay. Short of [`VIEW_TIMEOUT`], no reason to end a view therefore
//! depends on that time. [`TurnMonitor::find_expiry`] lists them all.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use meterchain_crypto::get_quorum;
use meterchain_types::timing::{
    BUILD_START_TIMEOUT, COSTLY_VIEW_DURATION, LATE_VOTE_DELAY, LOCAL_LATE_VOTE_DELAY,
    MAX_EXCESS_BUSY_TIME, SLOT, STATUS_INTERVAL, TICK, VIEW_TIMEOUT,
};
use meterchain_types::{EpochConfig, Hash, LeaderSchedule, MissedTurns, Name, Producer};

use super::lag::LagDetector;
use super::liveness::{Availability, Liveness};
use super::load::Loads;
use super::reputation::{MissingVote, ProducerReport, Reputation, SkipReason};

/// Messages are kept for this many views on either side of the current one.
const VIEW_WINDOW: u64 = 16;
/// A leader is told this many views ahead that it will be skipped. Its draft begins one view ahead.
const SKIP_NOTICE_VIEW_COUNT: u64 = 3;

/// What is known about one view. Producers are named by their index in the epoch.
#[derive(Default)]
struct ViewRecord {
    /// The leader that the engine has elected.
    leader: Option<usize>,
    nullify_times: BTreeMap<usize, SystemTime>,
    /// When each producer has voted, and for which block.
    notarize_times: BTreeMap<usize, (SystemTime, Hash)>,
    notarized_id: Option<Hash>,
    /// When the replay of each producer that has voted before its end has ended, if it has.
    replay_times: BTreeMap<usize, Option<SystemTime>>,
    notarization_time: Option<SystemTime>,
    are_votes_rated: bool,
    /// The producers that have told this one, the leader, that they will skip the view.
    skipping_voters: BTreeSet<usize>,
    has_proposal: bool,
    has_block: bool,
    /// Whether the leader has announced its block, which it does before it executes anything.
    has_build: bool,
    /// [`TurnMonitor::is_returning`] at that announcement.
    was_returning: Option<bool>,
    /// Whether the leader has begun to send a beacon at each tick.
    has_beacon: bool,
    /// Whether this producer makes no block for the view, or has refused the leader's.
    is_refused: bool,
    /// The producers that have declined the view while they were to lead it. A substitute can follow one.
    declining_indexes: BTreeSet<usize>,
    /// Whether the leader has streamed a body that its header does not commit to.
    has_wrong_body: bool,
    /// Whether this producer leads, and its build has stalled while its disk has not.
    is_build_stuck: bool,
}

impl ViewRecord {
    /// Returns when the producer `index` had both voted for the block and replayed it. A vote for another
    /// block than the notarized one is none.
    fn get_completion_time(&self, index: usize) -> Option<SystemTime> {
        let (vote_time, _) = *(self.notarize_times.get(&index))
            .filter(|(_, block_id)| self.notarized_id.is_none_or(|id| id == *block_id))?;
        match self.replay_times.get(&index) {
            Some(replay_time) => replay_time.map(|time| time.max(vote_time)),
            None => Some(vote_time),
        }
    }

    /// Returns when the block was notarized and `quorum` producers had replayed it.
    fn get_quorum_time(&self, quorum: usize) -> Option<SystemTime> {
        let notarization_time = self.notarization_time?;
        let indexes = self.notarize_times.keys();
        let mut times =
            Vec::from_iter(indexes.filter_map(|index| self.get_completion_time(*index)));
        times.sort_unstable();
        match times.get(quorum - 1) {
            _ if self.replay_times.is_empty() => Some(notarization_time),
            time => time.map(|time| notarization_time.max(*time)),
        }
    }
}

struct Turn {
    view: u64,
    leader: usize,
    entry_time: SystemTime,
    /// It counts ticks, so a pause of this process does not add to it.
    age: Duration,
    /// The part of `age` that counts toward [`VIEW_TIMEOUT`].
    counted_age: Duration,
    /// Set if the leader's reputation ends the view at once.
    skip_reason: Option<SkipReason>,
    /// Whether no quorum was reachable at some tick, so that the turn says nothing about its leader.
    has_lost_quorum: bool,
    /// Whether every quorum had a stalled producer at some tick. The turn's length is then that of its disk.
    has_awaited_stall: bool,
    /// Why and when this producer gave the view up.
    expiry: Option<(SkipReason, SystemTime)>,
}

pub(crate) struct TurnMonitor {
    schedule: LeaderSchedule,
    producer_count: usize,
    fault_bound: usize,
    pub liveness: Liveness,
    pub lag: LagDetector,
    /// What one [`TICK`] counts toward [`VIEW_TIMEOUT`]. It is less while the quorum is slow.
    pub counted_tick: Duration,
    /// Whether this producer's last status was [`Availability::Stalled`], which `liveness` knows only of peers.
    pub is_stalled: bool,
    pub loads: Loads,
    reputation: Reputation,
    /// The round trip within which this producer reaches a quorum.
    quorum_round_trip: Duration,
    views: BTreeMap<u64, ViewRecord>,
    turn: Option<Turn>,
    /// The views that were nullified since the last finalization.
    lost_view_count: usize,
    /// Every view up to this one ends at once.
    last_skipped_view: u64,
}

impl TurnMonitor {
    pub fn new(epoch: Arc<EpochConfig>, own_index: usize) -> Self {
        let producer_count = epoch.producers.len();
        let fault_bound = producer_count - get_quorum(producer_count);
        Self {
            liveness: Liveness::new(producer_count, own_index),
            lag: LagDetector::default(),
            counted_tick: TICK,
            is_stalled: false,
            loads: Loads::new(producer_count, own_index),
            reputation: Reputation::new(producer_count, fault_bound),
            quorum_round_trip: Duration::ZERO,
            views: BTreeMap::new(),
            turn: None,
            lost_view_count: 0,
            last_skipped_view: 0,
            schedule: LeaderSchedule::new(epoch, MissedTurns::new()),
            producer_count,
            fault_bound,
        }
    }

    /// Replaces the schedule, unless `schedule` is of another epoch.
    pub fn set_schedule(&mut self, schedule: LeaderSchedule) {
        if schedule.get_epoch().epoch == self.schedule.get_epoch().epoch {
            self.schedule = schedule;
        }
    }

    /// Returns the leader of `view`, which no later schedule changes.
    pub fn elect_leader(&mut self, view: u64) -> usize {
        let leader = self.get_leader(view);
        self.update_record(view, |record| record.leader = Some(leader));
        leader
    }

    fn get_leader(&self, view: u64) -> usize {
        let elected_leader = self.views.get(&view).and_then(|record| record.leader);
        elected_leader.unwrap_or_else(|| self.get_index(self.schedule.get_leader(view)))
    }

    /// Returns the regular leader of `view`, if a substitute leads it.
    fn find_replaced_leader(&self, view: u64) -> Option<usize> {
        let index = self.get_index(self.schedule.get_epoch().get_regular_leader(view));
        (index != self.get_leader(view)).then_some(index)
    }

    fn get_index(&self, leader: Option<&Producer>) -> usize {
        let leader = leader.expect("an epoch with an engine has a producer");
        self.schedule.get_epoch().get_voter_index(leader)
    }

    /// Returns why this producer gives the current view up now, if it does and has not yet.
    pub fn find_expiry(&self) -> Option<SkipReason> {
        let turn = self.turn.as_ref().filter(|turn| turn.expiry.is_none())?;
        let record = &self.views[&turn.view];
        // A network that is slow as a whole raises this, so its views get the time that they need.
        let usual_duration = self.reputation.get_usual_duration();
        let long_duration = 2 * usual_duration;
        let is_long = turn.age >= long_duration;
        // Such a stream can draw early votes although nobody holds the block. A fetch gets a short time.
        if turn.view <= self.last_skipped_view || record.has_wrong_body && is_long {
            return Some(SkipReason::Declined);
        }
        if turn.counted_age >= VIEW_TIMEOUT && is_long {
            return Some(SkipReason::Timeout);
        }
        let is_awaiting_leader = !(record.has_proposal && record.has_block);
        let is_refused = self.is_refused(turn.view);
        if !is_awaiting_leader && record.notarization_time.is_some() && !is_refused {
            return None;
        }
        if self.is_rotation_lost() && turn.age < SLOT {
            return None;
        }
        let can_blame_peers = is_long || !self.is_rotation_lost();
        // Otherwise no nullification can form, or the block itself fills this producer's link.
        let is_silence_decisive = can_blame_peers && self.is_quorum_reachable();
        let is_silence_a_fault =
            |index| is_silence_decisive && !self.liveness.is_paused_by_throttle(index);
        let is_silent = |index| is_silence_a_fault(index) && self.liveness.is_silent(index);
        let is_leader_silent = is_silent(turn.leader)
            || is_silence_a_fault(turn.leader)
                && record.has_beacon
                && self.liveness.is_silent_at(turn.leader, TICK);
        let start_timeout =
            BUILD_START_TIMEOUT + self.quorum_round_trip + (usual_duration - SLOT) / 2;
        // A throttle can stop a leader between its first draw and the departure of its announcement.
        let start_timeout = start_timeout.max(self.liveness.get_throttle_pause(turn.leader));
        let may_have_started =
            record.has_build || record.has_proposal || self.liveness.has_backlog(turn.leader);
        let is_start_overdue = can_blame_peers && !may_have_started && turn.age >= start_timeout;
        let has_availability =
            |index, expected| self.liveness.get_availability(index) == Some(expected);
        let is_stalled = |index| is_long && has_availability(index, Availability::Stalled);
        let is_abstaining = |index| has_availability(index, Availability::NotVoting);
        let has_nullified = |index| record.nullify_times.contains_key(&index);
        // A leader of release 0.4.0 cannot report a hung disk.
        let may_be_stalled = is_long && self.liveness.get_availability(turn.leader).is_none();
        // With more than `f`, which no faulty producers can claim, a nullification waits for one too.
        let stalled_indexes = (0..self.producer_count).filter(|&index| is_stalled(index));
        let are_stalls_few = stalled_indexes.count() <= self.fault_bound;
        // Only an earlier block counts, so no draw of this view can make a voter lag.
        let is_lagging = |index| self.liveness.lacks_block_before(index, turn.view);
        let delayed_indexes = (0..self.producer_count).filter(|&index| {
            !has_nullified(index) && (is_silent(index) || is_stalled(index) || is_lagging(index))
        });
        let is_lag_decisive = delayed_indexes.count() <= self.fault_bound;
        // A disk that the quorum needs has synced a vote in the last view, so it is only slow.
        let is_hung = |index| {
            is_stalled(index) && (is_lag_decisive || self.liveness.has_lasting_stall(index))
        };
        // One that abstains or lags can vote later, so it counts only against a view that is in doubt.
        let is_unready = |index| is_abstaining(index) || is_lagging(index) && is_lag_decisive;
        let absent_indexes = (0..self.producer_count).filter(|&index| {
            is_silent(index)
                || has_nullified(index)
                || is_hung(index) && are_stalls_few
                || is_unready(index) && !record.nullify_times.is_empty()
        });
        if is_awaiting_leader && (is_leader_silent || is_start_overdue) {
            Some(match turn.age.is_zero() {
                true => SkipReason::Unreachable,
                false => SkipReason::Silent,
            })
        } else if turn.skip_reason.is_some() {
            turn.skip_reason
        } else if is_refused
            || is_awaiting_leader
                && (is_hung(turn.leader)
                    || is_long && record.is_build_stuck
                    || may_be_stalled
                    || is_abstaining(turn.leader)
                    || has_nullified(turn.leader))
        {
            Some(SkipReason::Declined)
        } else {
            (absent_indexes.count() > self.fault_bound).then_some(SkipReason::PeerVotes)
        }
    }

    /// Returns whether the leader of `view` has declined it, or this producer has refused its block.
    fn is_refused(&self, view: u64) -> bool {
        (self.views.get(&view)).is_some_and(|record| {
            record.is_refused || record.declining_indexes.contains(&self.get_leader(view))
        })
    }

    /// It applies the leader's timeout, so that a fault of this producer's link ends no view.
    fn is_quorum_reachable(&self) -> bool {
        let indexes = 0..self.producer_count;
        indexes
            .filter(|index| self.liveness.is_silent_at(*index, TICK))
            .count()
            <= self.fault_bound
    }

    /// Returns whether every producer has led a view since the last finalization. The leaders are
    /// then not to blame: none is skipped, views last a slot, and only long ones end for silence.
    fn is_rotation_lost(&self) -> bool {
        self.lost_view_count >= self.producer_count
    }

    /// Gives the current view up if [`Self::find_expiry`] has a reason. Returns whether it did.
    pub fn poll_expiry(&mut self, now: SystemTime) -> bool {
        let Some((reason, turn)) = self.find_expiry().zip(self.turn.as_mut()) else {
            return false;
        };
        tracing::debug!(view = turn.view, %reason, "ending the view early");
        turn.expiry = Some((reason, now));
        true
    }

    /// Counts one [`TICK`].
    pub fn advance_tick(&mut self) {
        self.liveness.advance_tick();
        let is_quorum_reachable = self.is_quorum_reachable();
        let delayed_indexes = (0..self.producer_count).filter(|&index| {
            self.liveness.is_silent(index)
                || self.liveness.get_availability(index) == Some(Availability::Stalled)
        });
        let is_awaiting_stall =
            delayed_indexes.count() + usize::from(self.is_stalled) > self.fault_bound;
        if let Some(turn) = &mut self.turn {
            turn.has_lost_quorum |= !is_quorum_reachable;
            turn.has_awaited_stall |= is_awaiting_stall;
            turn.age += TICK;
            turn.counted_age += self.counted_tick;
        }
    }

    /// Returns the current view and its age.
    pub fn get_view(&self) -> Option<(u64, Duration)> {
        self.turn.as_ref().map(|turn| (turn.view, turn.age))
    }

    /// Like [`Self::get_view`], if this producer leads that view and has not given it up.
    pub fn get_own_view(&self) -> Option<(u64, Duration)> {
        let turn = self.turn.as_ref()?;
        (turn.leader == self.liveness.own_index && turn.expiry.is_none())
            .then_some((turn.view, turn.age))
    }

    /// Returns whether this producer has yet to seal the block of the current view.
    pub fn is_building(&self) -> bool {
        (self.get_own_view()).is_some_and(|(view, _)| !self.views[&view].has_proposal)
    }

    /// Ends every view up to `view` at once, whoever leads it.
    pub fn skip_through(&mut self, view: u64) {
        self.last_skipped_view = view;
    }

    pub fn set_quorum_round_trip(&mut self, round_trip: Duration) {
        self.quorum_round_trip = round_trip;
    }

    pub fn enter_view(&mut self, view: u64, now: SystemTime) {
        let leader = self.get_leader(view);
        let skip_reason = self.find_skip_reason(view, now);
        if let Some(turn) = self.turn.take().filter(|turn| !turn.has_lost_quorum) {
            self.rate_turn(&turn, now);
        }
        self.liveness.record_view_entry();
        self.views.retain(|&other, _| other + VIEW_WINDOW >= view);
        self.views.entry(view).or_default().leader = Some(leader);
        self.turn = Some(Turn {
            view,
            leader,
            entry_time: now,
            age: Duration::ZERO,
            counted_age: Duration::ZERO,
            skip_reason,
            has_lost_quorum: false,
            has_awaited_stall: false,
            expiry: None,
        });
    }

    /// Returns why the leader of `view` is skipped without a wait. Its draft runs from the view of the
    /// last block on, so this uses no vote for that one, and the leader can ask before it starts.
    pub fn find_skip_reason(&mut self, view: u64, now: SystemTime) -> Option<SkipReason> {
        let parent = (self.views.range(..view)).rfind(|(_, record)| record.has_proposal);
        self.rate_votes(parent.map_or(0, |(parent_view, _)| *parent_view), now);
        self.predict_skip_reason(view)
    }

    fn predict_skip_reason(&self, view: u64) -> Option<SkipReason> {
        let is_declined = self.is_refused(view);
        let is_reachable = |index| !self.liveness.is_silent(index);
        (self.reputation)
            .find_skip_reason(self.get_leader(view), view, is_reachable)
            .or_else(|| self.is_returning(view).then_some(SkipReason::Returning))
            .filter(|_| !self.is_rotation_lost())
            .or(is_declined.then_some(SkipReason::Declined))
    }

    /// Returns whether the substitute that leads `view` is skipped. Of several adjacent leaders, one returns
    /// in each rotation. The answer stands once the draft has begun, whose runs can change the busy times.
    fn is_returning(&self, view: u64) -> bool {
        (self
            .views
            .get(&view)
            .and_then(|record| record.was_returning))
        .unwrap_or_else(|| self.can_return(view) && !self.can_return(view.saturating_sub(1)))
    }

    /// Returns whether a substitute leads `view`, whose regular leader is fit for its next turn.
    fn can_return(&self, view: u64) -> bool {
        self.find_replaced_leader(view).is_some_and(|index| {
            !self.is_absent(index)
                && (self.reputation).has_recovered(index, view + self.producer_count as u64)
                && !(self.list_busy_producers().iter().take(self.fault_bound))
                    .any(|other| *other == index)
        })
    }

    fn list_excess_times(&self) -> Vec<(usize, Duration)> {
        (self.loads).list_excess_times(self.fault_bound, |index| !self.liveness.is_silent(index))
    }

    /// Returns how much more of a slot this producer is busy than the median one.
    pub fn get_excess_busy_time(&self) -> Duration {
        let mut times = self.list_excess_times().into_iter();
        (times.find(|(index, _)| *index == self.liveness.own_index))
            .map_or(Duration::ZERO, |(_, time)| time)
    }

    /// Returns the producers that would lead badly, the busiest first.
    fn list_busy_producers(&self) -> Vec<usize> {
        let times = self.list_excess_times().into_iter();
        (times.filter_map(|(index, time)| (time > MAX_EXCESS_BUSY_TIME).then_some(index))).collect()
    }

    /// Returns whether this producer is busy, and fewer than `f` others lose their turn in `view` for their
    /// reputation or are busier.
    fn is_too_busy_to_lead(&self, view: u64) -> bool {
        let (own_index, busy_indexes) = (self.liveness.own_index, self.list_busy_producers());
        let Some(rank) = busy_indexes.iter().position(|index| *index == own_index) else {
            return false;
        };
        let is_reachable = |index| !self.liveness.is_silent(index);
        let skipped_indexes = (0..self.producer_count).filter(|&index| {
            busy_indexes[..rank].contains(&index)
                || (self.reputation.find_skip_reason(index, view, is_reachable)).is_some()
        });
        skipped_indexes.count() < self.fault_bound && !self.is_rotation_lost()
    }

    fn is_absent(&self, index: usize) -> bool {
        self.liveness.is_silent(index)
            || self.liveness.get_availability(index) == Some(Availability::NotVoting)
    }

    /// Returns whether `view` will have no block, because its leader has declined it or is absent.
    pub fn is_turn_vacant(&self, view: u64) -> bool {
        let (leader, record) = (self.get_leader(view), self.views.get(&view));
        let is_declined = record.is_some_and(|record| record.declining_indexes.contains(&leader));
        record.is_none_or(|record| !record.has_proposal)
            && (is_declined || self.is_absent(leader) && self.is_quorum_reachable())
    }

    /// Returns up to `count` views with their leaders, from the current one on, that are expected to make a block.
    pub fn list_upcoming_leaders(&self, count: usize) -> Vec<(u64, usize)> {
        let Some(turn) = &self.turn else {
            return Vec::new();
        };
        let is_open = turn.expiry.is_none() && self.find_expiry().is_none();
        let later_turns = (turn.view + 1..)
            .take(count + self.producer_count)
            .map(|view| (view, self.get_leader(view)))
            .filter(|(view, leader)| {
                !self.is_absent(*leader) && self.predict_skip_reason(*view).is_none()
            });
        (is_open.then_some((turn.view, turn.leader)).into_iter())
            .chain(later_turns)
            .take(count)
            .collect()
    }

    /// Returns the leader of `view` and those that have replayed its block, unless their last status is overdue.
    pub fn list_block_holders(&self, view: u64) -> BTreeSet<usize> {
        let voters = self.views.get(&view).into_iter().flat_map(|record| {
            (0..self.producer_count).filter(|index| record.get_completion_time(*index).is_some())
        });
        (voters.chain([self.get_leader(view)]))
            .filter(|index| !self.liveness.is_overdue(*index))
            .collect()
    }

    /// Returns whether `view` is current, and its leader is skipped without a wait.
    pub fn is_skipped(&self, view: u64) -> bool {
        (self.turn.as_ref()).is_some_and(|turn| turn.view == view && turn.skip_reason.is_some())
    }

    /// Returns the next views that this producer will skip although their leaders, which it also
    /// returns, have not declined them.
    pub fn list_skip_notices(&self) -> Vec<(u64, usize)> {
        let views =
            (self.turn.iter()).flat_map(|turn| turn.view + 1..=turn.view + SKIP_NOTICE_VIEW_COUNT);
        views
            .filter(|view| !self.is_refused(*view))
            .filter(|view| self.predict_skip_reason(*view).is_some())
            .map(|view| (view, self.get_leader(view)))
            .collect()
    }

    /// Records that the producer `index` will skip `view`.
    pub fn record_skip_notice(&mut self, index: usize, view: u64) {
        self.update_record(view, |record| record.skipping_voters.extend([index]));
    }

    /// Declines this producer's next turn if its last one failed, it is busy or more than `f` voters will skip it,
    /// and returns that view. It then makes no draft in vain, and the other voters need not wait a
    /// round of votes to learn of the skip.
    pub fn decline_next_turn(&mut self) -> Option<u64> {
        let own_index = self.liveness.own_index;
        let current_view = self.turn.as_ref()?.view;
        let view = (current_view + 1..=current_view + VIEW_WINDOW)
            .find(|view| self.get_leader(*view) == own_index)?;
        let record = self.views.get(&view);
        let is_skipped = self.predict_skip_reason(view) == Some(SkipReason::FailedTurns)
            || view <= current_view + SKIP_NOTICE_VIEW_COUNT && self.is_too_busy_to_lead(view)
            || record.is_some_and(|record| record.skipping_voters.len() > self.fault_bound);
        (is_skipped && record.is_none_or(|record| !record.has_build)).then(|| {
            self.record_decline(own_index, view);
            view
        })
    }

    /// Records that the producer `index` makes no block for `view`, if it leads that one.
    pub fn record_decline(&mut self, index: usize, view: u64) {
        if self.get_leader(view) == index {
            self.update_record(view, |record| record.declining_indexes.extend([index]));
        }
    }

    /// Records a beacon of the producer `index`, if it leads `view`.
    pub fn record_beacon(&mut self, index: usize, view: u64) {
        if self.get_leader(view) == index {
            self.update_record(view, |record| record.has_beacon = true);
        }
    }

    /// Records that `producer`, or else this one, is about to execute a block for `view`.
    pub fn record_build(&mut self, producer: Option<Name>, view: u64) {
        let leader = self.schedule.get_epoch().list_voters()[self.get_leader(view)].name;
        if producer.is_none_or(|producer| producer == leader) {
            let is_returning = self.is_returning(view);
            self.update_record(view, |record| {
                (record.has_build, record.was_returning) = (true, Some(is_returning));
            });
        }
    }

    /// Records that this producer has a valid block for `view`, or else makes none or refuses the leader's.
    pub fn record_verdict(&mut self, view: u64, is_valid: bool) {
        self.update_record(view, |record| match is_valid {
            true => record.has_block = true,
            false => record.is_refused = true,
        });
    }

    /// Records that the leader's vote for its block has arrived.
    pub fn record_proposal(&mut self, view: u64) {
        self.update_record(view, |record| record.has_proposal = true);
    }

    /// Records that the complete block of `view` has arrived.
    pub fn record_block(&mut self, view: u64) {
        self.update_record(view, |record| record.has_block = true);
    }

    /// Records whether this producer's build for `view` has stalled. It can then vote to nullify.
    pub fn set_build_stuck(&mut self, view: u64, is_stuck: bool) {
        self.update_record(view, |record| record.is_build_stuck = is_stuck);
    }

    pub fn record_wrong_body(&mut self, view: u64) {
        self.update_record(view, |record| record.has_wrong_body = true);
    }

    pub fn record_notarize_vote(
        &mut self,
        signer: usize,
        view: u64,
        block_id: Hash,
        now: SystemTime,
    ) {
        self.update_record(view, |record| {
            record
                .notarize_times
                .entry(signer)
                .or_insert((now, block_id));
        });
    }

    /// Records that the vote of the producer `index` precedes the end of its replay, which is `replay_time`.
    pub fn record_early_vote(&mut self, index: usize, view: u64, replay_time: Option<SystemTime>) {
        self.update_record(view, |record| {
            let known_time = record.replay_times.entry(index).or_default();
            *known_time = known_time.or(replay_time);
        });
    }

    pub fn record_nullify_vote(&mut self, signer: usize, view: u64, now: SystemTime) {
        self.update_record(view, |record| {
            record.nullify_times.entry(signer).or_insert(now);
        });
    }

    pub fn record_notarization(&mut self, view: u64, block_id: Hash, now: SystemTime) {
        self.lag.record_notarization(view);
        self.update_record(view, |record| {
            record.has_proposal = true;
            record.notarized_id = Some(block_id);
            record.notarization_time.get_or_insert(now);
        });
    }

    pub fn record_finalization(&mut self) {
        self.lost_view_count = 0;
    }

    /// Returns whose turn was skipped in `view` and why, if that is the current view.
    pub fn record_nullification(&mut self, view: u64) -> Option<(usize, SkipReason)> {
        self.lost_view_count += 1;
        self.lag.record_nullification(view);
        let turn = self.turn.as_ref().filter(|turn| turn.view == view)?;
        let reason = (turn.expiry.map(|(reason, _)| reason)).or_else(|| self.find_expiry());
        let replaced_leader =
            (self.find_replaced_leader(view)).filter(|_| reason == Some(SkipReason::Returning));
        Some((
            replaced_leader.unwrap_or(turn.leader),
            reason.unwrap_or(SkipReason::PeerVotes),
        ))
    }

    /// Returns whether `index` votes and leads in time, which makes it fit to relay a block.
    pub fn is_prompt(&self, index: usize) -> bool {
        self.reputation.is_prompt(index) && !self.list_busy_producers().contains(&index)
    }

    pub fn create_report(&self, index: usize) -> ProducerReport {
        let view = self.turn.as_ref().map_or(0, |turn| turn.view);
        (self.reputation).create_report(index, view, |index| !self.liveness.is_silent(index))
    }

    fn update_record(&mut self, view: u64, update: impl FnOnce(&mut ViewRecord)) {
        let current_view = self.turn.as_ref().map_or(0, |turn| turn.view);
        if view.abs_diff(current_view) <= VIEW_WINDOW {
            update(self.views.entry(view).or_default());
        }
    }

    /// Tells the reputation how `turn` went, which ends `now`.
    fn rate_turn(&mut self, turn: &Turn, now: SystemTime) {
        let record = &self.views[&turn.view];
        let end_time = turn.expiry.map_or(now, |(_, time)| time);
        let elapsed = end_time.duration_since(turn.entry_time).unwrap_or_default();
        let duration = elapsed.min(turn.age + STATUS_INTERVAL);
        let is_notarized = record.notarization_time.is_some();
        // Under a backlog, a leader builds for longer if the quorum is distant.
        let expected_duration =
            self.reputation.get_usual_duration() + self.quorum_round_trip.min(LATE_VOTE_DELAY);
        let delay = match is_notarized {
            true => duration.saturating_sub(expected_duration),
            false => duration,
        };
        let is_excused = is_notarized && turn.has_awaited_stall;
        if delay > COSTLY_VIEW_DURATION && !is_excused {
            // The voters stop counting when they give the view up, which a stalled leader does not see.
            // Its own backoff must not outlast theirs, or it declines the turns that they return to it.
            let delay = match turn.leader == self.liveness.own_index {
                true => delay.min(SLOT),
                false => delay,
            };
            (self.reputation).record_failure(turn.leader, turn.view, delay, is_notarized);
        } else if is_notarized {
            self.reputation.record_success(turn.leader);
        }
        // A skip says nothing about how long a turn takes. Counting it would make the next ones late too.
        if turn.skip_reason.is_none() {
            self.reputation.record_duration(turn.leader, duration);
        }
        if let Some(index) = self.find_replaced_leader(turn.view) {
            self.reputation.record_duration(index, Duration::ZERO);
        }
    }

    /// Tells the reputation who voted in time for each block before `end_view` whose votes are all due.
    fn rate_votes(&mut self, end_view: u64, now: SystemTime) {
        let delay = LATE_VOTE_DELAY.min(LOCAL_LATE_VOTE_DELAY + 2 * self.quorum_round_trip);
        let quorum = self.producer_count - self.fault_bound;
        for (view, record) in self.views.range_mut(..end_view) {
            if !record.are_votes_rated
                && let Some(due_time) = record.get_quorum_time(quorum).map(|time| time + delay)
                && due_time <= now
                && let Some(leader) = record.leader
            {
                record.are_votes_rated = true;
                let is_timely = |time: Option<_>| time.is_some_and(|time| time <= due_time);
                self.reputation.record_votes(*view, leader, |index| {
                    match is_timely(record.get_completion_time(index)) {
                        true => None,
                        false if is_timely(record.nullify_times.get(&index).copied()) => {
                            Some(MissingVote::Withheld)
                        }
                        false => Some(MissingVote::Late),
                    }
                });
            }
        }
    }
}
