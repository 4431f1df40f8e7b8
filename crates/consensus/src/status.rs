//! The current epoch's peers and what is known about them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use commonware_cryptography::ed25519::PublicKey;
use commonware_runtime::Clock;
use meterchain_crypto::get_quorum;
use meterchain_platform::{PeerFilter, WallClock};
use meterchain_types::{EpochConfig, Name};
use parking_lot::Mutex;

use crate::clock_offset::{
    AgreedTime, CorrectedClock, PeerClock, are_offsets_split, read_monotonic_us,
};
use crate::turns::{TurnMonitor, Turns};
use crate::{BuildTracker, ConsensusConfig, ProducerReport};

/// The interval between heartbeats. Silence is counted in these ticks and not by a clock, so a
/// process that was paused does not conclude that all of its peers are dead.
pub(crate) const HEARTBEAT_MS: u64 = 500;
/// The silent ticks after which a connection is closed and dialled again. After an outage, TCP's
/// retransmission backoff would otherwise delay recovery by up to the length of the outage.
const RECONNECT_TICKS: u64 = 6;
/// The ticks for which a peer counts as not voting after it has shown that.
const ABSTENTION_TICKS: u64 = 2;
/// A peer that has been silent for longer than this has missed a heartbeat.
const MAX_HEARTBEAT_GAP_US: u64 = (HEARTBEAT_MS + 150) * 1_000;

/// How far the rejoin gate has progressed in the current epoch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum GateState {
    /// The epoch does not list this node's key, or another node votes with it.
    NotProducer,
    /// Waiting for the peers' replies.
    #[default]
    Polling,
    /// Following the views in which this producer may already have voted.
    Observing,
    /// Voting without restriction.
    Voting,
}

struct Peer {
    name: Name,
    /// The tick of the last message on the connection, even if the peer filter dropped it. For a new
    /// connection it is the tick from which a message can arrive.
    received_tick: Option<u64>,
    /// The tick of the last message that passed the peer filter.
    accepted_tick: Option<u64>,
    /// The monotonic time of that message.
    accepted_time_us: Option<u64>,
    /// The tick of the last heartbeat of this epoch or a later one.
    heartbeat_tick: Option<u64>,
    /// The tick at which the peer last showed that it does not vote.
    abstention_tick: Option<u64>,
    clock: PeerClock,
    clock_reply_tick: u64,
}

#[derive(Default)]
struct State {
    peers: BTreeMap<PublicKey, Peer>,
    tick: u64,
    clock_skew_us: Option<i64>,
    agreed_time: AgreedTime,
    gate: GateState,
    is_behind: bool,
    turns: Option<(Arc<EpochConfig>, Turns)>,
}

/// A live view of the mesh and the gate.
#[derive(Clone)]
pub struct ConsensusStatus {
    state: Arc<Mutex<State>>,
    peer_filter: Arc<dyn PeerFilter>,
    active_ticks: u64,
    clock: Arc<CorrectedClock>,
}

impl std::fmt::Debug for ConsensusStatus {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter
            .debug_struct("ConsensusStatus")
            .finish_non_exhaustive()
    }
}

impl ConsensusStatus {
    pub(crate) fn new(monotonic_clock: impl Clock, config: &ConsensusConfig) -> Self {
        Self {
            state: Arc::default(),
            peer_filter: config.peer_filter.clone(),
            active_ticks: config.timeouts.skip_ms.div_ceil(HEARTBEAT_MS).max(2),
            clock: Arc::new(CorrectedClock::new(config.clocks.wall.clone(), move || {
                read_monotonic_us(&monotonic_clock)
            })),
        }
    }

    /// Returns false if `name` is another producer that has been silent for the skip timeout.
    pub fn is_peer_active(&self, name: &Name) -> bool {
        let state = self.state.lock();
        let peer = state.peers.values().find(|peer| peer.name == *name);
        peer.is_none_or(|peer| self.is_recent(peer, state.tick))
    }

    /// Returns the shorter of the last two round trips to `name`, unless it has not answered lately.
    pub fn get_round_trip(&self, name: &Name) -> Option<Duration> {
        let state = self.state.lock();
        let peer = state.peers.values().find(|peer| peer.name == *name)?;
        peer.clock.get_round_trip()
    }

    /// Returns the number of active producers other than this one.
    pub fn get_active_peer_count(&self) -> usize {
        let state = self.state.lock();
        let is_active = |peer: &&Peer| self.is_recent(peer, state.tick);
        state.peers.values().filter(is_active).count()
    }

    /// Returns whether this node is a producer, and those that have missed a heartbeat are too few to
    /// finalize blocks among themselves.
    pub fn is_connected(&self) -> bool {
        let min_time_us = (self.clock.read_monotonic_us)().saturating_sub(MAX_HEARTBEAT_GAP_US);
        let state = self.state.lock();
        let is_silent = |peer: &&Peer| peer.accepted_time_us < Some(min_time_us);
        state.gate != GateState::NotProducer
            && state.peers.values().filter(is_silent).count() < get_quorum(state.peers.len() + 1)
    }

    /// Returns how many more producers can fail before finality stops. Negative without a quorum.
    pub fn get_quorum_margin(&self) -> i64 {
        let own_count = usize::from(self.can_vote());
        let state = self.state.lock();
        let voters = state.peers.values().filter(|peer| {
            (peer.heartbeat_tick).is_some_and(|tick| state.tick - tick <= self.active_ticks)
                && (peer.abstention_tick).is_none_or(|tick| state.tick - tick > ABSTENTION_TICKS)
        });
        (voters.count() + own_count) as i64 - get_quorum(state.peers.len() + 1) as i64
    }

    /// Records whether the node has caught up and applies blocks, without which it cannot vote for any.
    pub fn set_caught_up(&self, has_caught_up: bool) {
        self.state.lock().is_behind = !has_caught_up;
    }

    /// A producer that has just started knows no agreed time, and follows the quorum's clocks. The
    /// others must not hold another time.
    pub(crate) fn record_peer_start(&self) {
        self.state.lock().agreed_time.end_hold();
    }

    pub(crate) fn record_heartbeat(&self, key: &PublicKey) {
        self.record_tick(key, |peer| &mut peer.heartbeat_tick);
    }

    pub(crate) fn record_abstention(&self, key: &PublicKey) {
        self.record_tick(key, |peer| &mut peer.abstention_tick);
    }

    fn record_tick(&self, key: &PublicKey, select_field: fn(&mut Peer) -> &mut Option<u64>) {
        let mut state = self.state.lock();
        let tick = Some(state.tick);
        if let Some(peer) = state.peers.get_mut(key) {
            *select_field(peer) = tick;
        }
    }

    pub(crate) fn can_vote(&self) -> bool {
        let state = self.state.lock();
        !state.is_behind && matches!(state.gate, GateState::Observing | GateState::Voting)
    }

    /// Returns the state of the rejoin gate.
    pub fn get_gate_state(&self) -> GateState {
        self.state.lock().gate
    }

    /// Returns the median of the local clock minus a peer's clock, or `None` if no peer has answered.
    pub fn get_clock_skew_us(&self) -> Option<i64> {
        self.state.lock().clock_skew_us
    }

    /// Keeps the corrected clock at or after `time_us`, which the voters of a final block had reached.
    pub fn record_proven_time(&self, time_us: u64) {
        self.clock.record_proven_time(time_us);
    }

    /// Returns the wall clock as a quorum of producers corrects it, which selects slots and times votes.
    pub fn get_corrected_clock(&self) -> Arc<dyn WallClock> {
        self.clock.clone()
    }

    /// Returns what this producer has observed about each producer of the epoch, itself included.
    pub fn list_producer_reports(&self) -> Vec<(Name, ProducerReport)> {
        self.inspect_producers(|monitor, index| monitor.create_report(index))
    }

    /// Returns the producers whose recent votes or turns were late.
    pub fn list_slow_producers(&self) -> Vec<Name> {
        let producers = self.inspect_producers(|monitor, index| monitor.is_prompt(index));
        producers
            .into_iter()
            .filter_map(|(name, is_prompt)| (!is_prompt).then_some(name))
            .collect()
    }

    /// Makes this producer decline its next turns, because its block of `view` was far smaller than
    /// other leaders' although transactions were waiting.
    pub fn report_small_block(&self, view: u64) {
        if let Some(turns) = self.get_turns() {
            turns.update(|monitor, _| monitor.record_small_block(view));
        }
    }

    /// Returns the tracker that extends `view` while this producer's block waits for the disk.
    pub fn track_build(&self, view: u64) -> BuildTracker {
        let turns = self.get_turns();
        BuildTracker { turns, view }
    }

    /// Extends `view` for a chunk of `byte_count` bytes, if `sender` leads it. `None` is this producer.
    /// A `byte_count` of 0 reports that the announced chunks have arrived.
    pub fn record_transfer(
        &self,
        sender: Option<Name>,
        (epoch, view): (u64, u64),
        byte_count: u32,
    ) {
        let turns = self.state.lock().turns.clone();
        if let Some((_, turns)) = turns.filter(|(config, _)| config.epoch == epoch) {
            turns.update(|monitor, now| monitor.record_transfer(sender, view, byte_count, now));
        }
    }

    /// Runs `replay`. A view that has a proposal is extended meanwhile.
    pub fn track_replay<T>(&self, replay: impl FnOnce() -> T) -> T {
        let Some(turns) = self.get_turns() else {
            return replay();
        };
        turns.update(|monitor, now| monitor.set_replaying(true, now));
        turns.work_starts.notify_one();
        let result = replay();
        turns.update(|monitor, now| monitor.set_replaying(false, now));
        result
    }

    fn get_turns(&self) -> Option<Turns> {
        Some(self.state.lock().turns.as_ref()?.1.clone())
    }

    fn inspect_producers<T>(&self, inspect: impl Fn(&TurnMonitor, usize) -> T) -> Vec<(Name, T)> {
        let Some((epoch, turns)) = self.state.lock().turns.clone() else {
            return Vec::new();
        };
        let producers = epoch.list_voters().into_iter().enumerate();
        turns.update(|monitor, _| {
            producers
                .map(|(index, producer)| (producer.name, inspect(monitor, index)))
                .collect()
        })
    }

    pub(crate) fn set_turns(&self, turns: Option<(Arc<EpochConfig>, Turns)>) {
        self.state.lock().turns = turns;
    }

    /// Returns whether the peer with `key` is active, or `None` if there is no such peer.
    pub(crate) fn is_key_active(&self, key: &PublicKey) -> Option<bool> {
        let state = self.state.lock();
        Some(self.is_recent(state.peers.get(key)?, state.tick))
    }

    /// Records a peer's answer to a clock request. The other two times are of the monotonic clock.
    pub(crate) fn record_clock_reply(
        &self,
        key: &PublicKey,
        request_time_us: u64,
        wall_time_us: u64,
        now_us: u64,
    ) {
        let mut state = self.state.lock();
        let tick = state.tick;
        if let Some(peer) = state.peers.get_mut(key) {
            peer.clock
                .record_reply(request_time_us, wall_time_us, now_us);
            peer.clock_reply_tick = tick;
        }
        let own_offset_us = self.clock.local.now_us().wrapping_sub(now_us).cast_signed();
        let offsets_us = state
            .peers
            .values()
            .filter_map(|peer| peer.clock.get_offset_us());
        let differences_us = offsets_us.map(|offset_us| offset_us.saturating_sub(own_offset_us));
        let mut differences_us = Vec::from_iter(differences_us);
        differences_us.sort_unstable();
        let median_us = differences_us.get(differences_us.len() / 2);
        state.clock_skew_us = median_us.map(|median_us| median_us.saturating_neg());
        let producer_count = state.peers.len() + 1;
        let offsets_us = (differences_us.iter().chain([&0]))
            .map(|difference_us| difference_us.saturating_add(own_offset_us));
        let max_faulty_count = producer_count - meterchain_crypto::get_quorum(producer_count);
        (self.clock.floor).record_clocks(offsets_us.collect(), max_faulty_count);
        let correction_us = (state.agreed_time).select_correction_us(
            differences_us,
            producer_count,
            own_offset_us,
            now_us,
        );
        self.clock
            .set_correction(correction_us, own_offset_us, now_us);
    }

    /// Returns [`are_offsets_split`] for the local clock and those of the answering peers.
    pub(crate) fn are_clocks_split(&self) -> bool {
        let now_us = (self.clock.read_monotonic_us)();
        let own_offset_us = self.clock.local.now_us().wrapping_sub(now_us).cast_signed();
        let state = self.state.lock();
        let offsets_us = (state.peers.values()).filter_map(|peer| peer.clock.get_offset_us());
        are_offsets_split(
            offsets_us.chain([own_offset_us]).collect(),
            state.peers.len() + 1,
        )
    }

    fn is_recent(&self, peer: &Peer, current_tick: u64) -> bool {
        peer.accepted_tick
            .is_some_and(|tick| current_tick - tick <= self.active_ticks)
    }

    pub(crate) fn set_gate_state(&self, gate: GateState) {
        self.state.lock().gate = gate;
    }

    /// Replaces the peer set, keeping the activity of the peers that remain.
    pub(crate) fn set_peers(&self, peers: &[(PublicKey, Name)]) {
        let mut state = self.state.lock();
        let mut previous = std::mem::take(&mut state.peers);
        for &(ref key, name) in peers {
            let new_peer = Peer {
                name,
                received_tick: None,
                accepted_tick: None,
                accepted_time_us: None,
                heartbeat_tick: None,
                abstention_tick: None,
                clock: PeerClock::default(),
                clock_reply_tick: 0,
            };
            let peer = previous
                .remove(key)
                .map_or(new_peer, |peer| Peer { name, ..peer });
            state.peers.insert(key.clone(), peer);
        }
    }

    /// Returns the keys of the peers that satisfy `is_selected` and pass the peer filter.
    pub(crate) fn select_reachable(
        &self,
        is_selected: impl Fn(&PublicKey, &Name) -> bool,
    ) -> Vec<PublicKey> {
        let state = self.state.lock();
        let peers = state.peers.iter().filter(|(key, peer)| {
            is_selected(key, &peer.name) && self.peer_filter.is_reachable(peer.name.as_str())
        });
        peers.map(|(key, _)| key.clone()).collect()
    }

    /// Records that the TCP connection to `key` works. Datagrams do not show that.
    pub(crate) fn record_connection_activity(&self, key: &PublicKey) {
        self.record_tick(key, |peer| &mut peer.received_tick);
    }

    /// Records a handshake with `key` that took `duration`. The new connection's silence counts from one
    /// such round trip later.
    pub(crate) fn record_handshake(&self, key: &PublicKey, duration: Duration) {
        let mut state = self.state.lock();
        let tick = state.tick + duration.as_millis() as u64 / HEARTBEAT_MS;
        if let Some(peer) = state.peers.get_mut(key) {
            peer.received_tick = Some(tick);
        }
    }

    pub(crate) fn get_key_round_trip(&self, key: &PublicKey) -> Option<Duration> {
        self.state.lock().peers.get(key)?.clock.get_round_trip()
    }

    /// Records a message from `key`. Returns the sender's name unless the message must be dropped.
    pub(crate) fn accept_message(&self, key: &PublicKey) -> Option<Name> {
        let mut state = self.state.lock();
        let tick = Some(state.tick);
        let peer = state.peers.get_mut(key)?;
        self.peer_filter.is_reachable(peer.name.as_str()).then(|| {
            peer.accepted_tick = tick;
            peer.accepted_time_us = Some((self.clock.read_monotonic_us)());
            peer.name
        })
    }

    /// Counts one heartbeat interval. Returns the peers whose connections must be replaced.
    pub(crate) fn advance_tick(&self) -> Vec<PublicKey> {
        let mut state = self.state.lock();
        state.tick += 1;
        let tick = state.tick;
        for peer in state.peers.values_mut() {
            if tick - peer.clock_reply_tick > RECONNECT_TICKS {
                peer.clock = PeerClock::default();
            }
        }
        let silent_peers = state.peers.iter().filter(|(_, peer)| {
            let silent_ticks = tick.saturating_sub(peer.received_tick.unwrap_or(0));
            silent_ticks > 0 && silent_ticks.is_multiple_of(RECONNECT_TICKS)
        });
        silent_peers.map(|(key, _)| key.clone()).collect()
    }
}
