//! Carries the voters' reports and repair requests to the leader of a stream.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use meterchain_consensus::Channel;
use meterchain_crypto::get_quorum;
use meterchain_leader::capacity::{Capacity, StreamMeter, StreamProgress, VoterReport};
use meterchain_platform::{NodeEvent, emit_event};
use meterchain_types::{BlockEntry, Name, SignedTransaction};
use parking_lot::Mutex;
use tracing::debug;

use crate::peers::Mesh;
use crate::timer::{TimerSource, Uptime};
use crate::wire::{BlockMessage, FlowMessage, Round};

/// A relayed chunk is relayed again by each voter that gets it, so two repairs reach everyone.
const MAX_REPAIR_COUNT: u8 = 2;

/// Clones share the state.
#[derive(Clone)]
pub(crate) struct StreamFeedback {
    pub timers: TimerSource,
    pub capacity: Arc<Mutex<Capacity>>,
    own_stream: Arc<Mutex<OwnStream>>,
    /// The latest stream on which each leader has requested reports.
    meters: Arc<Mutex<BTreeMap<Name, (Round, StreamMeter)>>>,
}

/// This node's latest stream.
#[derive(Default)]
struct OwnStream {
    round: Round,
    request_time: Uptime,
    chunks: Vec<SentChunk>,
}

struct SentChunk {
    message: Bytes,
    repair_count: u8,
}

impl StreamFeedback {
    pub fn new(timers: TimerSource) -> Self {
        Self {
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
                chunks: Vec::new(),
            };
            mesh.status.record_build(None, round.epoch, round.view);
            send_flow_message(mesh, peers, round, FlowMessage::ReportRequest);
        }
        let mut voters = peers.to_vec();
        voters.retain(|peer| mesh.status.is_peer_active(peer));
        let required_count = get_quorum(peers.len() + 1) - 1;
        // Quorums form without a late voter, whatever it reports. `f` leaders can delay `f` of its votes.
        for (name, report) in mesh.status.list_producer_reports() {
            if report.late_vote_count > peers.len() - required_count
                && voters.len() > required_count
            {
                voters.retain(|peer| *peer != name);
            }
        }
        let mut capacity = self.capacity.lock();
        capacity.begin_stream(&voters, required_count, stream.request_time);
        capacity.record_round_trips(|peer| mesh.status.get_round_trip(peer));
    }

    /// Records that this node has sent or received `transactions` on the mesh.
    pub fn record_transfer<'a>(&self, transactions: impl Iterator<Item = &'a SignedTransaction>) {
        if let Some(byte_count) = transactions
            .map(|transaction| transaction.as_bytes().len())
            .max()
        {
            (self.capacity.lock().shared_link.large_entries).record_transfer(byte_count as u64);
        }
    }

    /// Keeps a chunk for repairs.
    pub(super) fn retain_chunk(&self, round: Round, message: Bytes) {
        let mut stream = self.own_stream.lock();
        if stream.round == round {
            stream.chunks.push(SentChunk {
                message,
                repair_count: 0,
            });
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
        let transactions = entries.iter().map(|entry| &entry.transaction);
        self.record_transfer(transactions.clone());
        let byte_count: usize = transactions
            .map(|transaction| transaction.as_bytes().len())
            .sum();
        self.update_meter(mesh, leader, round, |meter, now| {
            meter.add_received_bytes(byte_count as u64);
            meter.record_arrival((offset + entries.len()) as u64, now)
        });
    }

    /// Records that this node has replayed `entry_count` entries of another leader's stream.
    pub fn record_replay(&self, mesh: &Mesh, leader: Name, round: Round, entry_count: usize) {
        self.update_meter(mesh, leader, round, |meter, now| {
            meter.record_replay(entry_count as u64, now)
        });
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
                self.meters
                    .lock()
                    .insert(peer, (round, StreamMeter::new(now)));
                self.update_meter(mesh, peer, round, |_, _| Some(StreamProgress::default()));
            }
            _ if round != stream.round => {}
            FlowMessage::Report(report) => self.capacity.lock().record_report(peer, report),
            FlowMessage::Repair { indexes } => {
                for index in indexes {
                    if let Some(chunk) = stream.chunks.get_mut(index as usize)
                        && chunk.repair_count < MAX_REPAIR_COUNT
                    {
                        debug!(view = round.view, index, %peer, "repaired a chunk");
                        emit_event(NodeEvent::ChunkRepaired);
                        chunk.repair_count += 1;
                        mesh.sender
                            .send(Channel::Blocks, &[peer], chunk.message.clone());
                    }
                }
            }
        }
    }
}

fn send_flow_message(mesh: &Mesh, recipients: &[Name], round: Round, message: FlowMessage) {
    mesh.send_message(
        Channel::Blocks,
        recipients,
        &BlockMessage::Flow(round, message),
    );
}
