//! Carries the voters' reports and repair requests to the leader of a stream.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use meterchain_consensus::Channel;
use meterchain_crypto::get_quorum;
use meterchain_leader::capacity::{Capacity, StreamMeter, StreamProgress, Throughput, VoterReport};
use meterchain_platform::{NodeEvent, emit_event};
use meterchain_types::{BlockEntry, Name, get_encoded_length};
use parking_lot::Mutex;
use tracing::debug;

use super::dissemination::MIN_RELAYED_CHUNK_BYTES;
use super::repair::RetainedChunks;
use crate::peers::Mesh;
use crate::timer::{TimerSource, Uptime};
use crate::wire::{BlockMessage, FlowMessage, Round};

/// Clones share the state.
#[derive(Clone)]
pub(crate) struct StreamFeedback {
    pub timers: TimerSource,
    pub capacity: Arc<Mutex<Capacity>>,
    thread_count: usize,
    own_stream: Arc<Mutex<OwnStream>>,
    /// The latest stream on which each leader has requested reports.
    meters: Arc<Mutex<BTreeMap<Name, (Round, StreamMeter)>>>,
}

/// This node's latest stream.
#[derive(Default)]
struct OwnStream {
    round: Round,
    request_time: Uptime,
    chunks: RetainedChunks,
}

impl StreamFeedback {
    pub fn new(timers: TimerSource, thread_count: usize) -> Self {
        Self {
            thread_count,
            timers,
            capacity: Arc::default(),
            own_stream: Arc::default(),
            meters: Arc::default(),
        }
    }

    /// Starts or restarts this node's draft for `round`, and asks `peers` for reports.
    pub fn begin_stream(&self, mesh: &Mesh, round: Round, peers: &[Name]) {
        let mut stream = self.own_stream.lock();
        if stream.round != round {
            *stream = OwnStream {
                round,
                request_time: self.timers.get_uptime(),
                chunks: RetainedChunks::default(),
            };
            mesh.status.record_build(None, round.epoch, round.view);
            send_flow_message(mesh, peers, round, FlowMessage::ReportRequest);
        }
        let mut voters = peers.to_vec();
        voters.retain(|peer| mesh.status.is_peer_active(peer));
        let required_count = get_quorum(peers.len() + 1) - 1;
        let reports = mesh.status.list_producer_reports().into_iter();
        let late_counts = reports.map(|(name, report)| (report.late_vote_count, name));
        let fault_bound = peers.len() - required_count;
        remove_late_voters(
            &mut voters,
            late_counts.collect(),
            required_count,
            fault_bound,
        );
        let throughput = self.measure_throughput();
        let mut capacity = self.capacity.lock();
        capacity.begin_stream(&voters, required_count, stream.request_time, throughput);
        capacity.record_round_trips(|peer| mesh.status.get_round_trip(peer));
    }

    /// Returns what this node has received and replayed of other leaders' recent streams.
    pub fn measure_throughput(&self) -> Throughput {
        Throughput::measure(
            self.meters.lock().values().map(|(_, meter)| meter),
            self.thread_count,
        )
    }

    /// Returns the producer whose latest announced stream is that of `round`.
    pub fn find_streaming_leader(&self, round: Round) -> Option<Name> {
        let meters = self.meters.lock();
        (meters.iter()).find_map(|(leader, (other, _))| (*other == round).then_some(*leader))
    }

    /// Keeps a chunk for repairs.
    pub(super) fn retain_chunk(&self, round: Round, index: u32, message: Bytes) {
        let mut stream = self.own_stream.lock();
        if stream.round == round {
            let is_relayed = message.len() >= 2 * MIN_RELAYED_CHUNK_BYTES;
            stream.chunks.add_message(index, message, is_relayed);
        }
    }

    /// Records that `entries` have arrived after the first `offset` ones of another leader's stream.
    pub(super) fn record_arrival(
        &self,
        mesh: &Mesh,
        leader: Name,
        round: Round,
        offset: usize,
        entries: &[BlockEntry],
    ) {
        let (entry_count, byte_count) = (offset + entries.len(), get_encoded_length(entries));
        let billed_us = sum_bills_us(entries);
        self.update_meter(mesh, leader, round, |meter, now| {
            meter.record_arrival(entry_count as u64, byte_count as u64, billed_us, now)
        });
    }

    /// Records that this node has replayed `entry_count` entries of another leader's stream.
    pub fn record_replay(&self, mesh: &Mesh, leader: Name, round: Round, entry_count: usize) {
        self.record_parent_replay(round);
        self.update_meter(mesh, leader, round, |meter, now| {
            meter.record_replay(entry_count as u64, now)
        });
    }

    /// Records that the streams after `round` have waited for its block until now.
    pub fn record_parent_replay(&self, round: Round) {
        let now = self.timers.get_uptime();
        for (other_round, meter) in self.meters.lock().values_mut() {
            if *other_round > round {
                meter.record_parent_replay(now);
            }
        }
    }

    /// Sends the report that `update` returns, if `leader` has requested reports.
    fn update_meter(
        &self,
        mesh: &Mesh,
        leader: Name,
        round: Round,
        update: impl FnOnce(&mut StreamMeter, Uptime) -> Option<StreamProgress>,
    ) {
        let progress = match self.meters.lock().get_mut(&leader) {
            Some((requested_round, meter)) if *requested_round == round => {
                update(meter, self.timers.get_uptime())
            }
            _ => None,
        };
        if let Some(progress) = progress {
            let capacity = self.capacity.lock();
            let report = VoterReport {
                progress,
                replay_rate: capacity.replay_rate,
                storage: capacity.storage,
            };
            drop(capacity);
            send_flow_message(mesh, &[leader], round, FlowMessage::Report(report));
        }
    }

    pub(super) fn handle_message(
        &self,
        mesh: &Mesh,
        peer: Name,
        round: Round,
        message: FlowMessage,
    ) {
        let now = self.timers.get_uptime();
        let mut stream = self.own_stream.lock();
        match message {
            FlowMessage::ReportRequest => {
                mesh.status
                    .record_build(Some(peer), round.epoch, round.view);
                let throughput = FlowMessage::Throughput(self.measure_throughput());
                send_flow_message(mesh, &[peer], round, throughput);
                self.meters
                    .lock()
                    .insert(peer, (round, StreamMeter::new(now)));
                self.update_meter(mesh, peer, round, |_, _| Some(StreamProgress::default()));
            }
            FlowMessage::EarlyVote { is_replayed } => {
                (mesh.status).record_early_vote(Some(peer), round.epoch, round.view, is_replayed);
            }
            _ if round != stream.round => {}
            FlowMessage::Report(report) => self.capacity.lock().record_report(peer, report, now),
            FlowMessage::Throughput(throughput) => {
                self.capacity.lock().record_throughput(peer, throughput)
            }
            FlowMessage::Repair { indexes } => {
                send_repairs(mesh, peer, round, &indexes, &mut stream.chunks);
            }
        }
    }
}

/// Quorums form without a late voter, whatever it reports. `fault_bound` leaders can delay that many of its votes.
/// The latest go first, so that the quorum keeps a slow voter rather than one that is catching up.
fn remove_late_voters(
    voters: &mut Vec<Name>,
    mut late_counts: Vec<(usize, Name)>,
    required_count: usize,
    fault_bound: usize,
) {
    late_counts.sort_unstable();
    for (late_count, name) in late_counts.into_iter().rev() {
        if late_count > fault_bound && voters.len() > required_count {
            voters.retain(|voter| *voter != name);
        }
    }
}

/// Sends `peer` those of the chunks `indexes` that it may get again.
pub(super) fn send_repairs(
    mesh: &Mesh,
    peer: Name,
    round: Round,
    indexes: &[u32],
    chunks: &mut RetainedChunks,
) {
    for &index in indexes {
        if let Some(message) = chunks.take_repair(index, peer) {
            debug!(view = round.view, index, %peer, "repaired a chunk");
            emit_event(NodeEvent::ChunkRepaired);
            mesh.sender.send(Channel::Blocks, &[peer], message);
        }
    }
}

/// Tells this node's monitor and `peers` about its early vote in `round`, which hides how slow it is.
pub(crate) fn report_early_vote(mesh: &Mesh, peers: &[Name], round: Round, is_replayed: bool) {
    (mesh.status).record_early_vote(None, round.epoch, round.view, is_replayed);
    send_flow_message(mesh, peers, round, FlowMessage::EarlyVote { is_replayed });
}

/// Returns the sum of the bills of `entries`, which need not be valid.
pub(crate) fn sum_bills_us(entries: &[BlockEntry]) -> u64 {
    let bills_us = entries.iter().map(|entry| entry.receipt.cpu_us);
    bills_us.fold(0, u64::saturating_add)
}

fn send_flow_message(mesh: &Mesh, recipients: &[Name], round: Round, message: FlowMessage) {
    mesh.send_message(
        Channel::Blocks,
        recipients,
        &BlockMessage::Flow(round, message),
    );
}

#[cfg(test)]
mod tests {
    use meterchain_testkit::parse_name;

    use super::*;

    #[test]
    fn quorum_keeps_a_slow_voter_rather_than_one_of_a_returning_region() {
        let names = ["p1", "p2", "p3", "p4", "p5", "p6"].map(parse_name);
        for (late_counts, expected) in [([3, 5, 5, 0, 0, 0], 0), ([5, 5, 3, 0, 0, 0], 2)] {
            let mut voters = names.to_vec();
            remove_late_voters(
                &mut voters,
                late_counts.into_iter().zip(names).collect(),
                4,
                2,
            );
            assert_eq!(voters, [names[expected], names[3], names[4], names[5]]);
        }
    }
}
