//! The current epoch's peers and what is known about them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use commonware_cryptography::ed25519::PublicKey;
use commonware_runtime::Clock;
use meterchain_crypto::get_quorum;
use meterchain_platform::{PeerFilter, WallClock};
use meterchain_types::timing::TICK;
use meterchain_types::{EpochConfig, LeaderSchedule, Name};
use parking_lot::Mutex;

use crate::clock_offset::{AgreedTime, CorrectedClock, PeerClock, read_monotonic_us};
use crate::control::StatusPosition;
use crate::draw_capacity::LargestReservation;
use crate::mesh::Connection;
use crate::turns::{TurnMonitor, Turns};
use crate::{ConsensusConfig, ProducerReport};

/// The interval between heartbeats. Silence is counted in these ticks and not by a clock, so a
/// process that was paused does not conclude that all of its peers are dead.
pub(crate) const HEARTBEAT_MS: u64 = 500;
/// The silent ticks after which a connection is closed and dialled again. After an outage, TCP's
/// retransmission backoff would otherwise delay recovery by up to the length of the outage.
pub(crate) const RECONNECT_TICKS: u64 = 6;
/// The ticks without a message after which a peer is inactive, and no longer chosen for any job.
const ACTIVE_TICKS: u64 = 4;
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
    /// Its index among the epoch's voters.
    index: usize,
    /// The connection from which the last byte was read.
    connection: Connection,
    /// The tick of the last byte on the connection, even if the peer filter drops it. For a new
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
    /// The position of its latest status, and the tick at which that arrived.
    latest_status: Option<(StatusPosition, u64)>,
    /// The most fuel after a draw that it has reported being fast enough for, and the tick of that report.
    max_draw_fuel: Option<(u64, u64)>,
    clock: PeerClock,
    clock_reply_tick: u64,
}

impl Peer {
    fn is_active(&self, current_tick: u64) -> bool {
        (self.accepted_tick).is_some_and(|tick| current_tick - tick <= ACTIVE_TICKS)
    }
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
    /// The leaders after the node's last final block.
    schedule: Option<LeaderSchedule>,
    /// The epoch and view of the last block that the node has replayed.
    head_round: (u64, u64),
    /// The position of this producer's last status.
    status_position: StatusPosition,
}

impl State {
    fn share_schedule(&self) {
        if let Some(((_, turns), schedule)) = self.turns.as_ref().zip(self.schedule.clone()) {
            turns.update(|monitor, _| monitor.set_schedule(schedule));
        }
    }

    fn share_head_round(&self) {
        let (epoch, view) = self.head_round;
        if let Some((_, turns)) = (self.turns.as_ref()).filter(|(config, _)| config.epoch == epoch)
        {
            turns.update(|monitor, _| monitor.lag.record_replay(view));
        }
    }
}

/// A live view of the mesh and the gate.
#[derive(Clone)]
pub struct ConsensusStatus {
    state: Arc<Mutex<State>>,
    peer_filter: Arc<dyn PeerFilter>,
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
        let status_position = StatusPosition {
            process_id: read_monotonic_us(&monotonic_clock) as u32,
            index: 0,
        };
        Self {
            state: Arc::new(Mutex::new(State {
                status_position,
                ..State::default()
            })),
            peer_filter: config.peer_filter.clone(),
            clock: Arc::new(CorrectedClock::new(config.clocks.wall.clone(), move || {
                read_monotonic_us(&monotonic_clock)
            })),
        }
    }

    /// Returns false if `name` is another producer that has been silent for seconds.
    pub fn is_peer_active(&self, name: &Name) -> bool {
        let state = self.state.lock();
        let peer = state.peers.values().find(|peer| peer.name == *name);
        peer.is_none_or(|peer| peer.is_active(state.tick))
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
        let is_active = |peer: &&Peer| peer.is_active(state.tick);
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
            (peer.heartbeat_tick).is_some_and(|tick| state.tick - tick <= ACTIVE_TICKS)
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

    /// Returns the position of this producer's next status.
    pub(crate) fn advance_status_position(&self) -> StatusPosition {
        let position = &mut self.state.lock().status_position;
        position.index = position.index.wrapping_add(1);
        *position
    }

    /// Returns whether the status of `key` at `position` is its latest so far.
    pub(crate) fn record_status_position(&self, key: &PublicKey, position: StatusPosition) -> bool {
        let State { peers, tick, .. } = &mut *self.state.lock();
        let Some(peer) = peers.get_mut(key) else {
            return false;
        };
        let is_latest = peer.latest_status.is_none_or(|(latest, _)| {
            latest.process_id != position.process_id
                || position.index.wrapping_sub(latest.index).cast_signed() > 0
        });
        if is_latest {
            peer.latest_status = Some((position, *tick));
        }
        is_latest
    }

    /// Returns whether `key` has lately sent a status with a position, which release 0.5.0 does not.
    pub(crate) fn has_ordered_statuses(&self, key: &PublicKey) -> bool {
        let state = self.state.lock();
        (state.peers.get(key).and_then(|peer| peer.latest_status))
            .is_some_and(|(_, tick)| state.tick - tick <= ACTIVE_TICKS)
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

    /// Records that the node has spent `elapsed` on another leader's block.
    pub fn record_replay_time(&self, elapsed: Duration) {
        if let Some(turns) = self.get_turns() {
            turns.update(|monitor, _| monitor.loads.record_busy_period(elapsed));
        }
    }

    /// Returns how much more of a slot this producer is busy than the median one.
    pub fn get_excess_busy_time(&self) -> Duration {
        (self.get_turns()).map_or(Duration::ZERO, |turns| {
            turns.update(|monitor, _| monitor.get_excess_busy_time())
        })
    }

    /// Takes the `schedule` after the node's last final block, from which it elects the leaders.
    pub fn set_schedule(&self, schedule: LeaderSchedule) {
        let mut state = self.state.lock();
        state.schedule = Some(schedule);
        state.share_schedule();
    }

    /// Records that the node has replayed the block of `view`.
    pub fn set_head_round(&self, epoch: u64, view: u64) {
        let mut state = self.state.lock();
        state.head_round = (epoch, view);
        state.share_head_round();
    }

    /// Takes the most fuel after a draw that this producer is fast enough for, and updates the timeouts.
    /// Returns the largest reservation that it may admit as leader.
    pub fn share_draw_fuel(&self, own_fuel: u64) -> u64 {
        let state = self.state.lock();
        let Some((epoch, turns)) = &state.turns else {
            return own_fuel;
        };
        let largest = LargestReservation::from_epoch(epoch);
        let get_fuel = |peer: &Peer| {
            let report =
                (peer.max_draw_fuel).filter(|(_, tick)| state.tick - tick <= RECONNECT_TICKS);
            report.map_or(u64::MAX, |(fuel, _)| fuel)
        };
        let peers = (state.peers.values()).filter(|peer| peer.is_active(state.tick));
        let mut fuels = Vec::from_iter(peers.map(get_fuel).chain([own_fuel]));
        fuels.sort_unstable_by(|left, right| right.cmp(left));
        fuels.truncate(get_quorum(state.peers.len() + 1));
        let quorum_fuel = fuels.into_iter().fold(u64::MAX, u64::min);
        turns.update(|monitor, _| {
            monitor.counted_tick = largest.scale_duration(TICK, quorum_fuel);
            for peer in state.peers.values() {
                (monitor.liveness).set_throttled(peer.index, largest.is_throttled(get_fuel(peer)));
            }
        });
        largest.compute_admitted_fuel(own_fuel, quorum_fuel)
    }

    /// Returns whether some valid reservation exceeds `own_fuel`, which the peers must then know.
    pub(crate) fn is_draw_fuel_limited(&self, own_fuel: u64) -> bool {
        (self.state.lock().turns.as_ref()).is_some_and(|(epoch, _)| {
            LargestReservation::from_epoch(epoch).exceeds_capacity(own_fuel)
        })
    }

    pub(crate) fn record_draw_fuel(&self, key: &PublicKey, fuel: u64) {
        let State { peers, tick, .. } = &mut *self.state.lock();
        if let Some(peer) = peers.get_mut(key) {
            peer.max_draw_fuel = Some((fuel, *tick));
        }
    }

    /// Returns the epoch, view and leader of up to `count` views that are expected to make a block,
    /// from the engine's current one on. It is empty while no engine runs.
    pub fn list_upcoming_leaders(&self, count: usize) -> Vec<(u64, u64, Name)> {
        let Some((epoch, turns)) = self.state.lock().turns.clone() else {
            return Vec::new();
        };
        let (leaders, voters) = (
            turns.update(|monitor, _| monitor.list_upcoming_leaders(count)),
            epoch.list_voters(),
        );
        (leaders.into_iter())
            .map(|(view, index)| (epoch.epoch, view, voters[index].name))
            .collect()
    }

    /// Returns the leader of `view` and those that have voted for its block, unless their last status is overdue.
    pub fn list_block_holders(&self, epoch: u64, view: u64) -> Vec<Name> {
        let Some((config, turns)) = self
            .state
            .lock()
            .turns
            .clone()
            .filter(|(config, _)| config.epoch == epoch)
        else {
            return Vec::new();
        };
        let (indexes, voters) = (
            turns.update(|monitor, _| monitor.list_block_holders(view)),
            config.list_voters(),
        );
        indexes
            .into_iter()
            .map(|index| voters[index].name)
            .collect()
    }

    /// Returns whether the leader of `view`, which is the next one, will be skipped.
    pub fn is_turn_skipped(&self, view: u64) -> bool {
        (self.get_turns()).is_some_and(|turns| {
            turns.update(|monitor, now| monitor.find_skip_reason(view, now).is_some())
        })
    }

    /// Returns whether `view` will have no block, because its leader has declined it or is absent.
    pub fn is_turn_vacant(&self, view: u64) -> bool {
        (self.get_turns())
            .is_some_and(|turns| turns.update(|monitor, _| monitor.is_turn_vacant(view)))
    }

    /// Records that `producer`, or else this one, is about to execute a block for `view`.
    pub fn record_build(&self, producer: Option<Name>, epoch: u64, view: u64) {
        self.update_monitor(epoch, |monitor| monitor.record_build(producer, view));
    }

    /// Records that the complete block of `view` has arrived, so that its leader may fall silent.
    pub fn record_block(&self, epoch: u64, view: u64) {
        self.update_monitor(epoch, |monitor| monitor.record_block(view));
    }

    /// Records that the leader of `view` has streamed a body that its header does not commit to.
    pub fn record_wrong_body(&self, epoch: u64, view: u64) {
        self.update_monitor(epoch, |monitor| monitor.record_wrong_body(view));
    }

    /// Records that `producer`, or else this one, votes in `view` before its replay ends, or that it has ended.
    pub fn record_early_vote(
        &self,
        producer: Option<Name>,
        epoch: u64,
        view: u64,
        is_replayed: bool,
    ) {
        let turns = self.state.lock().turns.clone();
        if let Some((config, turns)) = turns.filter(|(config, _)| config.epoch == epoch) {
            turns.update(|monitor, now| {
                let index = producer.map_or(Some(monitor.liveness.own_index), |name| {
                    (config.list_voters().iter()).position(|voter| voter.name == name)
                });
                if let Some(index) = index {
                    monitor.record_early_vote(index, view, is_replayed.then_some(now));
                }
            });
        }
    }

    fn update_monitor(&self, epoch: u64, update: impl FnOnce(&mut TurnMonitor)) {
        let turns = self.state.lock().turns.clone();
        if let Some((_, turns)) = turns.filter(|(config, _)| config.epoch == epoch) {
            turns.update(|monitor, _| update(monitor));
        }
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
        let mut state = self.state.lock();
        state.turns = turns;
        state.share_schedule();
        state.share_head_round();
    }

    /// Returns the round trip within which a quorum has answered, or zero if none has.
    pub(crate) fn get_quorum_round_trip(&self) -> Duration {
        let state = self.state.lock();
        let round_trips = (state.peers.values()).filter_map(|peer| peer.clock.get_round_trip());
        let mut round_trips = Vec::from_iter(round_trips);
        round_trips.sort_unstable();
        round_trips.truncate(get_quorum(state.peers.len() + 1) - 1);
        round_trips.pop().unwrap_or_default()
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
        if let Some(peer) = state.peers.get_mut(key)
            && (peer.clock).record_reply(request_time_us, wall_time_us, now_us)
        {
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

    pub(crate) fn set_gate_state(&self, gate: GateState) {
        self.state.lock().gate = gate;
    }

    /// Replaces the peer set, keeping the activity of the peers that remain.
    pub(crate) fn set_peers(&self, peers: &[(PublicKey, Name)], local_key: &PublicKey) {
        let mut state = self.state.lock();
        let mut previous = std::mem::take(&mut state.peers);
        for &(ref key, name) in peers {
            let keys = peers.iter().map(|(other, _)| other).chain([local_key]);
            let index = keys.filter(|other| *other < key).count();
            let new_peer = Peer {
                name,
                index,
                connection: Connection::default(),
                received_tick: None,
                accepted_tick: None,
                accepted_time_us: None,
                heartbeat_tick: None,
                abstention_tick: None,
                latest_status: None,
                max_draw_fuel: None,
                clock: PeerClock::default(),
                clock_reply_tick: 0,
            };
            let peer = previous.remove(key).map_or(new_peer, |peer| Peer {
                name,
                index,
                ..peer
            });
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

    /// Records bytes on the TCP `connection`.
    pub(crate) fn record_connection_bytes(&self, connection: &Connection) {
        let State {
            peers, tick, turns, ..
        } = &mut *self.state.lock();
        if let Some(peer) = connection.get().and_then(|key| peers.get_mut(key)) {
            (peer.connection, peer.received_tick) = (connection.clone(), Some(*tick));
            self.record_bytes(peer, turns.as_ref().map(|(_, turns)| turns));
        }
    }

    /// Records a datagram from `key`. It does not show that the TCP connection works, but shards that
    /// arrive while heartbeats do not show a queue on the path, in which the TCP segments wait too.
    pub(crate) fn record_datagram(&self, key: &PublicKey) {
        let State {
            peers, tick, turns, ..
        } = &mut *self.state.lock();
        if let Some(peer) = peers.get_mut(key) {
            if peer
                .heartbeat_tick
                .is_some_and(|last_tick| *tick - last_tick > 1)
            {
                peer.received_tick = Some(*tick);
            }
            self.record_bytes(peer, turns.as_ref().map(|(_, turns)| turns));
        }
    }

    fn record_bytes(&self, peer: &Peer, turns: Option<&Turns>) {
        if let Some(turns) = turns
            && self.peer_filter.is_reachable(peer.name.as_str())
        {
            turns.record_bytes(peer.index);
        }
    }

    /// Records the end of `connection`, unless it was refused or has been replaced.
    pub(crate) fn record_closed_connection(&self, connection: &Connection) {
        let state = self.state.lock();
        if let Some(peer) = connection.get().and_then(|key| state.peers.get(key))
            && Arc::ptr_eq(&peer.connection, connection)
            && let Some((_, turns)) = &state.turns
        {
            turns.update(|monitor, _| monitor.liveness.record_closed_connection(peer.index));
        }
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

#[cfg(test)]
mod tests {
    use commonware_cryptography::Signer;
    use commonware_cryptography::ed25519::PrivateKey;
    use commonware_runtime::{Runner, deterministic};
    use meterchain_crypto::ProducerKeys;
    use meterchain_platform::Clocks;
    use meterchain_transport::NetworkKeys;
    use meterchain_types::Hash;

    use super::*;

    struct AllPeers;

    impl PeerFilter for AllPeers {
        fn is_reachable(&self, _name: &str) -> bool {
            true
        }
    }

    #[test]
    fn overtaken_status_is_dropped_unless_its_sender_has_restarted_or_was_downgraded() {
        deterministic::Runner::seeded(1).start(|context| async move {
            let config = ConsensusConfig {
                chain_id: Hash::ZERO,
                lineage: Default::default(),
                keys: ProducerKeys::from_seed([0; 32]),
                network_keys: NetworkKeys::new(&[[7; 32]]),
                listen_address: ([127, 0, 0, 1], 0).into(),
                datagram_socket: None,
                peer_addresses: BTreeMap::new(),
                peer_filter: Arc::new(AllPeers),
                clocks: Clocks::system(),
            };
            let status = ConsensusStatus::new(context, &config);
            let [local_key, key] = [0, 1].map(|seed| PrivateKey::from_seed(seed).public_key());
            status.set_peers(&[(key.clone(), "p1".parse().unwrap())], &local_key);
            assert!(!status.has_ordered_statuses(&key));
            let results = [(9, 2), (9, 1), (9, 2), (9, 3), (5, 1)].map(|(process_id, index)| {
                let position = StatusPosition { process_id, index };
                status.record_status_position(&key, position)
            });
            assert_eq!(results, [true, false, false, true, true]);
            assert!(status.has_ordered_statuses(&key));
            (0..=ACTIVE_TICKS).for_each(|_| drop(status.advance_tick()));
            assert!(!status.has_ordered_statuses(&key));
        });
    }
}
