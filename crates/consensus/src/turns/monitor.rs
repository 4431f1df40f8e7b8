//! Decides when this producer stops waiting for the leader of the current view.
//!
//! A leader sends beacons while it builds. Each names the time since its turn began, so the age of
//! the latest one exposes a late start, a slow link and a stopped process alike. So does a
//! network that has just become slower, so a voter first measures a fresh round trip to a quorum.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use meterchain_crypto::get_quorum;
use meterchain_platform::DelayKind;
use meterchain_types::timing::{
    BEACON_AGE_MARGIN, CERTIFICATION_TIMEOUT, COSTLY_VIEW_DURATION, EXTENSION_TIME,
    LATE_VOTE_DELAY, LEADER_TIMEOUT, MAX_EXTENDED_VIEW_TIME, SLOT,
};
use meterchain_types::{EpochConfig, Name};

use super::extension::BuildDelay;
use super::reputation::{ProducerReport, Reputation, SkipReason};

/// Messages are kept for this many views on either side of the current one.
const VIEW_WINDOW: u64 = 16;
/// The time for each byte of an announced chunk: that of four copies at 2 Mbit/s.
const TRANSFER_TIME_PER_BYTE: Duration = Duration::from_micros(16);
/// The copies that can follow this producer's own on the leader's link.
const REMAINING_COPY_COUNT: u32 = 3;

/// When and why the current view ends, unless the leader makes progress first. Without a reason,
/// a probe is due instead.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Expiry {
    pub time: SystemTime,
    pub reason: Option<SkipReason>,
}

/// What has arrived for one view. Producers are named by their index in the epoch.
#[derive(Default)]
struct ViewRecord {
    nullify_voters: BTreeSet<usize>,
    notarize_times: BTreeMap<usize, SystemTime>,
    notarization_time: Option<SystemTime>,
    are_votes_rated: bool,
    /// Whether the block is this producer's own, and too small.
    is_block_small: bool,
    /// The leader's latest request for more time, which can precede the view.
    request_time: Option<SystemTime>,
    transfer: Option<Transfer>,
}

/// The chunks that the leader has announced since all earlier announced ones had arrived.
#[derive(Clone, Copy)]
struct Transfer {
    start_time: SystemTime,
    /// When every voter should have them.
    end_time: SystemTime,
    /// When this producer had them all.
    arrival_time: Option<SystemTime>,
}

/// A request to all peers, made while the leader was overdue.
struct Probe {
    start_time: SystemTime,
    /// The peers that have answered.
    peers: BTreeSet<usize>,
}

struct Turn {
    view: u64,
    leader: usize,
    entry_time: SystemTime,
    /// Whether this producer may end the view before the engine's timeouts.
    may_expire: bool,
    /// Set if the leader's reputation ends the view at once.
    skip_reason: Option<SkipReason>,
    /// The moment that the latest beacon describes. `None` if no more beacons are expected.
    beacon_time: Option<SystemTime>,
    beacon_age_limit: Duration,
    max_beacon_age: Duration,
    probe: Option<Probe>,
    expiry_reason: Option<SkipReason>,
    has_proposal: bool,
    /// Whether this producer leads the view and has declined it.
    has_declined: bool,
    /// Set once one of the engine's timeouts has fired, to whether the leader was still awaited.
    was_leader_awaited: Option<bool>,
    /// The latest request for more time.
    extension_time: Option<SystemTime>,
    /// The end of the view's [`Transfer`].
    transfer_time: Option<SystemTime>,
    /// When this producer's own work last kept it from voting, after [`LEADER_TIMEOUT`].
    work_time: Option<SystemTime>,
}

pub(crate) struct TurnMonitor {
    epoch: Arc<EpochConfig>,
    own_index: usize,
    fault_bound: usize,
    reputation: Reputation,
    is_reachable: Vec<bool>,
    /// Whether votes may wait for clocks, which a longer view timeout would only prolong.
    are_clocks_split: bool,
    views: BTreeMap<u64, ViewRecord>,
    turn: Option<Turn>,
    /// The views that this producer has ended early since the last finalization.
    expiry_count: usize,
    /// Every view up to this one ends at once.
    last_skipped_view: u64,
    /// The start of the first extended view since the last finalization.
    extension_start_time: Option<SystemTime>,
    is_replaying: bool,
    build_delay: Option<BuildDelay>,
}

impl TurnMonitor {
    pub fn new(epoch: Arc<EpochConfig>, own_index: usize) -> Self {
        let producer_count = epoch.producers.len();
        let fault_bound = producer_count - get_quorum(producer_count);
        Self {
            reputation: Reputation::new(producer_count, fault_bound),
            is_reachable: vec![true; producer_count],
            are_clocks_split: false,
            views: BTreeMap::new(),
            turn: None,
            expiry_count: 0,
            last_skipped_view: 0,
            extension_start_time: None,
            is_replaying: false,
            build_delay: None,
            epoch,
            own_index,
            fault_bound,
        }
    }

    /// Ends every view up to `view` at once, whoever leads it.
    pub fn skip_through(&mut self, view: u64) {
        self.last_skipped_view = view;
    }

    pub fn set_reachable(&mut self, index: usize, is_reachable: bool) {
        self.is_reachable[index] = is_reachable;
    }

    pub fn set_clocks_split(&mut self, are_clocks_split: bool) {
        self.are_clocks_split = are_clocks_split;
    }

    pub fn enter_view(&mut self, view: u64, now: SystemTime) {
        let Some(leader) = self.epoch.get_leader_index(view) else {
            return;
        };
        self.views.retain(|&other, _| other + VIEW_WINDOW >= view);
        self.rate_votes(now);
        if let Some(turn) = self.turn.take() {
            self.rate_duration(&turn, now);
            self.update_view_timeout(&turn, now);
        }
        // After `f` attempts the engine's timeouts apply, so a network that is slow as a whole advances.
        let may_expire = self.expiry_count < self.fault_bound;
        let is_reachable = |index: usize| self.is_reachable[index];
        self.turn = Some(Turn {
            view,
            leader,
            entry_time: now,
            may_expire,
            skip_reason: self
                .reputation
                .get_skip_reason(leader, view, is_reachable)
                .filter(|_| may_expire),
            beacon_time: (leader != self.own_index).then_some(now),
            beacon_age_limit: BEACON_AGE_MARGIN + 2 * self.reputation.get_typical_beacon_age(),
            max_beacon_age: Duration::ZERO,
            probe: None,
            expiry_reason: None,
            has_proposal: false,
            has_declined: false,
            was_leader_awaited: None,
            extension_time: None,
            transfer_time: None,
            work_time: None,
        });
        // A CPU limit or a thin link can keep the leader from repeating the request of its draft.
        let request_time = self.views.get(&view).and_then(|record| record.request_time);
        if let Some(time) = request_time.filter(|time| now < *time + EXTENSION_TIME) {
            self.extend_turn(time);
        }
        self.apply_transfer(view, now);
    }

    /// Returns whether this producer should decline `view` because its peers skip it.
    pub fn is_skipped(&self, view: u64) -> bool {
        (self.turn.as_ref()).is_some_and(|turn| turn.view == view && turn.skip_reason.is_some())
    }

    pub fn has_left_view(&self, view: u64) -> bool {
        self.turn.as_ref().is_some_and(|turn| turn.view > view)
    }

    pub fn record_beacon(&mut self, sender: usize, view: u64, elapsed: Duration, now: SystemTime) {
        if self.epoch.get_leader_index(view) != Some(sender) {
            return;
        }
        let Some(turn) = self.turn.as_mut().filter(|turn| turn.view == view) else {
            return;
        };
        let time = now.min(turn.entry_time + elapsed);
        if turn.beacon_time.is_some() {
            turn.measure_beacon_age(now);
            turn.beacon_time = turn.beacon_time.max(Some(time));
        } else if let Some(transfer) = self.views.get(&view).and_then(|record| record.transfer)
            && (transfer.arrival_time).is_some_and(|arrival_time| arrival_time <= time)
            && now <= time + turn.beacon_age_limit / 2
            && turn.extension_time.is_none()
            && !turn.has_proposal
        {
            // This beacon has followed the announced chunks without a delay, so the link is free again.
            turn.beacon_time = Some(time);
        }
    }

    /// Records a request of `sender` for more time in `view`. A voter's request matters because a
    /// producer that has skipped the leader counts only towards a nullification.
    pub fn record_extension(&mut self, sender: usize, view: u64, now: SystemTime) {
        if self.epoch.get_leader_index(view) == Some(sender) {
            self.record_request(view, now);
        } else if let Some(turn) = &self.turn
            && turn.view == view
            && turn.is_overdue(now)
            && (turn.has_proposal || turn.leader == self.own_index)
        {
            self.extend_turn(now);
        }
    }

    /// Records that the leader of `view` starts to send `byte_count` bytes, which delays its beacons and
    /// requests, or with 0 that all of those have arrived. `sender` is `None` for this producer.
    pub fn record_transfer(
        &mut self,
        sender: Option<Name>,
        view: u64,
        byte_count: u32,
        now: SystemTime,
    ) {
        let leader = self.epoch.get_leader(view).map(|leader| leader.name);
        if (sender.is_none() || sender == leader)
            && let Some(record) = self.get_view_record(view)
        {
            let previous = record.transfer;
            let start_time = (previous.filter(|transfer| transfer.arrival_time.is_none()))
                .map_or(now, |transfer| transfer.start_time);
            let end_time = previous.map_or(now, |transfer| transfer.end_time.max(now))
                + TRANSFER_TIME_PER_BYTE * byte_count;
            let max_duration = match byte_count {
                0 => REMAINING_COPY_COUNT * now.duration_since(start_time).unwrap_or_default(),
                _ => MAX_EXTENDED_VIEW_TIME,
            };
            record.transfer = Some(Transfer {
                start_time,
                end_time: end_time.min(now + max_duration),
                arrival_time: (byte_count == 0).then_some(now),
            });
            self.apply_transfer(view, now);
        }
    }

    /// Returns the end of the current view's transfer, which the arrival of its chunks moves back.
    pub fn get_transfer_time(&self) -> Option<SystemTime> {
        self.turn.as_ref()?.transfer_time
    }

    /// Extends `view` for its transfer and suspends its beacons' age limit, if it is the current view.
    fn apply_transfer(&mut self, view: u64, now: SystemTime) {
        if let Some(turn) = self.turn.as_mut().filter(|turn| turn.view == view)
            && let Some(transfer) = self.views.get(&view).and_then(|record| record.transfer)
            && now < transfer.end_time + EXTENSION_TIME
        {
            turn.transfer_time = Some(transfer.end_time);
            turn.beacon_time = None;
            self.extension_start_time.get_or_insert(turn.entry_time);
        }
    }

    fn record_request(&mut self, view: u64, now: SystemTime) {
        let Some(record) = self.get_view_record(view) else {
            return;
        };
        record.request_time = Some(now);
        if self.turn.as_ref().is_some_and(|turn| turn.view == view) {
            self.extend_turn(now);
        }
    }

    /// Makes the current view last for [`EXTENSION_TIME`] after `time`.
    fn extend_turn(&mut self, time: SystemTime) {
        if let Some(turn) = &mut self.turn {
            turn.extension_time = turn.extension_time.max(Some(time));
            self.extension_start_time.get_or_insert(turn.entry_time);
            // The requests replace the beacons, whose short limit would end long turns more often.
            turn.beacon_time = None;
        }
    }

    /// Records that this producer's block for `view` is delayed.
    pub(super) fn record_disk_wait(&mut self, view: u64, kind: DelayKind, now: SystemTime) {
        self.build_delay.take_if(|delay| delay.view != view);
        (self.build_delay.get_or_insert(BuildDelay::new(view, now))).record_wait(kind, now);
    }

    pub(super) fn get_build_delay(&mut self, view: u64) -> Option<&mut BuildDelay> {
        self.build_delay.as_mut().filter(|delay| delay.view == view)
    }

    /// Returns the views for which this producer requests more time `now`, or `None` if no request
    /// is due before another disk wait or replay.
    pub(super) fn poll_extension(&mut self, now: SystemTime) -> Option<BTreeSet<u64>> {
        let request = (self.build_delay.as_mut())
            .and_then(|delay| Some(delay.poll_request(now)?.then_some(delay.view)));
        let mut views = BTreeSet::new();
        if let Some(Some(view)) = request {
            self.record_extension(self.own_index, view, now);
            views.insert(view);
        }
        // A draft keeps this producer from voting for its parent.
        if self.is_replaying || !views.is_empty() {
            views.extend(self.record_work(now));
        }
        (request.is_some() || self.is_replaying).then_some(views)
    }

    pub fn set_replaying(&mut self, is_replaying: bool, now: SystemTime) {
        self.is_replaying = is_replaying;
        self.record_work(now);
    }

    /// Returns the current view if work at `now` delays this producer's vote in it.
    fn record_work(&mut self, now: SystemTime) -> Option<u64> {
        let turn = (self.turn.as_mut()).filter(|turn| turn.has_proposal && turn.is_overdue(now))?;
        turn.work_time = Some(now);
        self.extension_start_time.get_or_insert(turn.entry_time);
        Some(turn.view)
    }

    /// Returns [`Self::get_expiry`] and the engine's `deadline`, as extensions and the view timeout
    /// of a slow network postpone them.
    ///
    /// This producer's own work outweighs its peers' votes to nullify, so a view survives for as
    /// long as more than `f` voters still replay its block.
    pub fn extend_timeouts(
        &mut self,
        deadline: SystemTime,
        now: SystemTime,
    ) -> (Option<Expiry>, SystemTime) {
        if self.is_replaying {
            self.record_work(now);
        }
        let Some(turn) = &self.turn else {
            return (None, deadline);
        };
        let deadline = (self.get_raised_deadline()).map_or(deadline, |time| time.max(deadline));
        let end_time =
            self.extension_start_time.unwrap_or(turn.entry_time) + MAX_EXTENDED_VIEW_TIME;
        let extend = |time: SystemTime, cause_time: Option<SystemTime>| {
            cause_time.map_or(time, |cause_time| {
                time.max(end_time.min(cause_time + EXTENSION_TIME))
            })
        };
        let expiry = self.get_expiry().map(|expiry| Expiry {
            time: extend(expiry.time, turn.work_time),
            ..expiry
        });
        (expiry, extend(deadline, turn.get_delay_time()))
    }

    /// Returns the end of a slow network's view timeout, while the current view can still become final.
    pub fn get_raised_deadline(&self) -> Option<SystemTime> {
        let (turn, timeout) = (self.turn.as_ref()?, self.reputation.get_view_timeout()?);
        let record = self.views.get(&turn.view);
        let absent_indexes = (0..self.is_reachable.len()).filter(|index| {
            !self.is_reachable[*index]
                || record.is_some_and(|record| record.nullify_voters.contains(index))
        });
        // After the first timeout, the engine's timer only times the retransmissions of the vote.
        (turn.was_leader_awaited.is_none()
            && self.is_leader_awaited(turn)
            && absent_indexes.count() <= self.fault_bound)
            .then(|| turn.entry_time + timeout)
    }

    /// Returns whether the leader of `turn` is reachable, neither producer has abandoned the view, and
    /// the clocks do not explain a delay.
    fn is_leader_awaited(&self, turn: &Turn) -> bool {
        let record = self.views.get(&turn.view);
        self.is_reachable[turn.leader]
            && !self.are_clocks_split
            && !turn.has_declined
            && turn.expiry_reason.is_none()
            && record.is_none_or(|record| !record.nullify_voters.contains(&turn.leader))
    }

    /// Records that this producer makes no block for `view`.
    pub fn record_decline(&mut self, view: u64) {
        if let Some(turn) = self.turn.as_mut().filter(|turn| turn.view == view) {
            turn.has_declined = true;
        }
    }

    /// Records that the engine's timer fires now, at the deadline of [`Self::extend_timeouts`].
    pub fn record_timeout(&mut self) {
        let is_awaited = (self.turn.as_ref()).is_some_and(|turn| self.is_leader_awaited(turn));
        if let Some(turn) = &mut self.turn {
            turn.was_leader_awaited.get_or_insert(is_awaited);
        }
    }

    /// Tells the reputation whether `turn`, which ends `now`, had too little time or how much it used.
    fn update_view_timeout(&mut self, turn: &Turn, now: SystemTime) {
        let duration = now.duration_since(turn.entry_time).unwrap_or_default();
        let is_notarized =
            (self.views.get(&turn.view)).is_some_and(|record| record.notarization_time.is_some());
        match turn.was_leader_awaited {
            Some(true) if duration > COSTLY_VIEW_DURATION => {
                self.reputation.record_timeout(turn.leader);
            }
            None if is_notarized => self.reputation.record_view_duration(turn.leader, duration),
            _ => {}
        }
    }

    /// Skips the leader of `turn` for one rotation per slot of its extension, so that `f` leaders
    /// that prolong their views take only a part of the time.
    fn rate_duration(&mut self, turn: &Turn, now: SystemTime) {
        if let Some(end_time) = turn.get_delay_time()
            && let Ok(delay) = (end_time.min(now).min(turn.get_latest_end()))
                .duration_since(turn.entry_time + CERTIFICATION_TIMEOUT)
        {
            let rotation_count = delay.div_duration_f64(SLOT) as u64;
            (self.reputation).record_delay(turn.leader, turn.view, rotation_count);
        }
    }

    /// Records that the proposal of `view` has arrived, after which its leader is not needed.
    pub fn record_proposal(&mut self, view: u64, now: SystemTime) {
        if let Some(turn) = self.turn.as_mut().filter(|turn| turn.view == view) {
            turn.has_proposal = true;
            turn.measure_beacon_age(now);
            if turn.beacon_time.take().is_some() {
                self.reputation
                    .record_beacon_age(turn.leader, turn.max_beacon_age);
            }
        }
    }

    pub fn record_notarize_vote(&mut self, signer: usize, view: u64, now: SystemTime) {
        if let Some(record) = self.get_view_record(view) {
            record.notarize_times.entry(signer).or_insert(now);
        }
    }

    pub fn record_nullify_vote(&mut self, signer: usize, view: u64) {
        if let Some(record) = self.get_view_record(view) {
            record.nullify_voters.insert(signer);
        }
    }

    pub fn record_notarization(&mut self, view: u64, now: SystemTime) {
        self.record_proposal(view, now);
        let Some(record) = self.get_view_record(view) else {
            return;
        };
        record.notarization_time.get_or_insert(now);
        if !record.is_block_small
            && let Some(leader) = self.epoch.get_leader_index(view)
        {
            self.reputation.record_success(leader);
        }
    }

    /// Counts this producer's own turn in `view` as failed, although it made a block.
    pub fn record_small_block(&mut self, view: u64) {
        self.views.entry(view).or_default().is_block_small = true;
        self.reputation.record_failure(self.own_index, view);
    }

    pub fn record_finalization(&mut self) {
        self.expiry_count = 0;
        self.extension_start_time = None;
    }

    /// Returns the leader of `view` and why it was skipped, if that is the current view.
    pub fn record_nullification(
        &mut self,
        view: u64,
        now: SystemTime,
    ) -> Option<(usize, SkipReason)> {
        let turn = self.turn.take_if(|turn| turn.view == view)?;
        let record = self.views.entry(view).or_default();
        let duration = now.duration_since(turn.entry_time).unwrap_or_default();
        let is_costly = duration > COSTLY_VIEW_DURATION;
        let reason = match turn
            .expiry_reason
            .filter(|reason| *reason != SkipReason::PeerVotes)
        {
            _ if !self.is_reachable[turn.leader] => SkipReason::Unreachable,
            Some(reason) => reason,
            None if turn.skip_reason.is_some() => turn.skip_reason?,
            None if turn.expiry_reason.is_some()
                && !record.nullify_voters.contains(&turn.leader) =>
            {
                SkipReason::PeerVotes
            }
            None if is_costly => SkipReason::Timeout,
            None => SkipReason::Declined,
        };
        if is_costly && turn.may_expire && record.notarization_time.is_none() {
            self.reputation.record_failure(turn.leader, view);
        }
        self.rate_duration(&turn, now);
        self.update_view_timeout(&turn, now);
        Some((turn.leader, reason))
    }

    /// Returns when the current view ends early if nothing more arrives.
    pub fn get_expiry(&self) -> Option<Expiry> {
        let turn = self
            .turn
            .as_ref()
            .filter(|turn| turn.expiry_reason.is_none())?;
        let expire_now = |reason| {
            Some(Expiry {
                time: turn.entry_time,
                reason: Some(reason),
            })
        };
        if turn.view <= self.last_skipped_view {
            return expire_now(SkipReason::Declined);
        }
        if self.is_quorum_lost(turn) {
            return expire_now(SkipReason::PeerVotes);
        }
        if let Some(reason) = turn.skip_reason {
            return expire_now(reason);
        }
        let beacon_time = turn.beacon_time.filter(|_| turn.may_expire)?;
        match &turn.probe {
            Some(probe) if probe.peers.len() + 1 < get_quorum(self.is_reachable.len()) => None,
            Some(probe) if probe.start_time > beacon_time + BEACON_AGE_MARGIN => Some(Expiry {
                time: beacon_time + turn.beacon_age_limit,
                reason: Some(SkipReason::Silent),
            }),
            // The answers of an unchanged network arrive about when the limit is reached.
            _ => Some(Expiry {
                time: beacon_time + (BEACON_AGE_MARGIN + turn.beacon_age_limit) / 2,
                reason: None,
            }),
        }
    }

    /// Records that a probe is sent `now`.
    pub fn start_probe(&mut self, now: SystemTime) {
        if let Some(turn) = &mut self.turn {
            turn.probe = Some(Probe {
                start_time: now,
                peers: BTreeSet::new(),
            });
        }
    }

    /// Records a peer's answer to a request that was sent at `request_time`. Each answer up to a
    /// quorum raises the limit of a beacon's age by what that round trip explains.
    pub fn record_reply(&mut self, peer: usize, request_time: SystemTime, now: SystemTime) {
        if let Some(turn) = &mut self.turn
            && let Some(probe) = &mut turn.probe
            && probe.peers.len() + 1 < get_quorum(self.is_reachable.len())
            && request_time >= probe.start_time
            && probe.peers.insert(peer)
        {
            let round_trip = now.duration_since(probe.start_time).unwrap_or_default();
            turn.beacon_age_limit = (turn.beacon_age_limit).max(BEACON_AGE_MARGIN + 2 * round_trip);
        }
    }

    /// Records that the engine's timer fires now, for the `reason` of [`Self::get_expiry`].
    pub fn expire(&mut self, reason: SkipReason) {
        let Some(turn) = &mut self.turn else { return };
        tracing::debug!(view = turn.view, %reason, "ending the view early");
        turn.expiry_reason = Some(reason);
        self.expiry_count += 1;
        if reason == SkipReason::Silent {
            // If more than `f` leaders reach the limit, it becomes typical and the next one is higher.
            self.reputation
                .record_beacon_age(turn.leader, turn.beacon_age_limit);
        }
    }

    /// Returns whether `index` votes and leads in time, which makes it fit to relay a block.
    pub fn is_prompt(&self, index: usize) -> bool {
        self.reputation.is_prompt(index)
    }

    pub fn create_report(&self, index: usize) -> ProducerReport {
        let view = self.turn.as_ref().map_or(0, |turn| turn.view);
        self.reputation
            .create_report(index, view, |index| self.is_reachable[index])
    }

    /// Returns whether so many producers have voted to nullify that the view cannot become final in
    /// time. Without this, voters that disagree about a leader would wait for the last timeout.
    fn is_quorum_lost(&self, turn: &Turn) -> bool {
        let Some(record) = self.views.get(&turn.view) else {
            return false;
        };
        let voters = &record.nullify_voters;
        let is_absent =
            |index: usize| !self.is_reachable[index] || self.reputation.is_late_voter(index);
        let absent_count = (0..self.is_reachable.len())
            .filter(|index| is_absent(*index) || voters.contains(index));
        voters.len() > self.fault_bound
            || (turn.may_expire
                && record.notarization_time.is_none()
                && voters.iter().any(|&index| !is_absent(index))
                && absent_count.count() > self.fault_bound)
    }

    fn get_view_record(&mut self, view: u64) -> Option<&mut ViewRecord> {
        let current_view = self.turn.as_ref().map_or(view, |turn| turn.view);
        (view.abs_diff(current_view) <= VIEW_WINDOW).then(|| self.views.entry(view).or_default())
    }

    /// Tells the reputation who voted in time for each block whose votes are all due.
    fn rate_votes(&mut self, now: SystemTime) {
        // On a local network, a producer whose vote waits 100 ms for its disk delays its own blocks as much.
        let delay = LATE_VOTE_DELAY.min(3 * self.reputation.get_typical_beacon_age());
        for (view, record) in &mut self.views {
            if let Some(due_time) = record.notarization_time.map(|time| time + delay)
                && due_time <= now
                && !std::mem::replace(&mut record.are_votes_rated, true)
            {
                let is_late = |index| {
                    record
                        .notarize_times
                        .get(&index)
                        .is_none_or(|time| *time > due_time)
                };
                self.reputation.record_votes(*view, is_late);
            }
        }
    }
}

impl Turn {
    /// Returns whether a vote at `now` is late, and the view can still be extended.
    fn is_overdue(&self, now: SystemTime) -> bool {
        (self.entry_time + LEADER_TIMEOUT..self.get_latest_end()).contains(&now)
    }

    /// Returns the latest of the times that extend the view.
    fn get_delay_time(&self) -> Option<SystemTime> {
        (self.work_time.max(self.extension_time)).max(self.transfer_time)
    }

    fn get_latest_end(&self) -> SystemTime {
        self.entry_time + MAX_EXTENDED_VIEW_TIME
    }

    fn measure_beacon_age(&mut self, now: SystemTime) {
        let age = self
            .beacon_time
            .and_then(|time| now.duration_since(time).ok());
        self.max_beacon_age = self.max_beacon_age.max(age.unwrap_or_default());
    }
}
