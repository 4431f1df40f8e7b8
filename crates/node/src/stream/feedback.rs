//! Carries the voters' reports and repair requests to the leader of a stream.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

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
    reporting_voters: BTreeSet<Name>,
    /// The voters that have accepted fragments for this stream, and for the previous one.
    fragment_voters: [BTreeSet<Name>; 2],
    /// The round-trip times of the voters that have answered a probe.
    round_trips: BTreeMap<Name, Duration>,
}

struct SentChunk {
    message: Bytes,
    /// The entries of the stream through this chunk.
    entry_count: usize,
    repair_count: u8,
}

/// A voter's position in a stream after it has replayed a chunk.
pub(crate) struct ReplayedChunk {
    pub chunk_count: u32,
    pub entry_count: usize,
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
            let mut silent_peers = peers.to_vec();
            silent_peers.retain(|peer| !stream.reporting_voters.contains(peer));
            *stream = OwnStream {
                round,
                request_time: self.timers.get_uptime(),
                fragment_voters: [
                    BTreeSet::new(),
                    std::mem::take(&mut stream.fragment_voters[0]),
                ],
                ..OwnStream::default()
            };
            send_flow_message(mesh, peers, round, FlowMessage::ReportRequest);
            send_flow_message(mesh, &silent_peers, round, FlowMessage::Probe);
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

    /// Returns whether all active ones among `peers` accept fragments.
    pub(super) fn can_send_fragments(&self, mesh: &Mesh, peers: &[Name]) -> bool {
        let [current, previous] = &self.own_stream.lock().fragment_voters;
        peers.iter().all(|peer| {
            current.contains(peer) || previous.contains(peer) || !mesh.status.is_peer_active(peer)
        })
    }

    /// Keeps a chunk for repairs. The stream has `entry_count` entries after it.
    pub(super) fn retain_chunk(&self, round: Round, message: Bytes, entry_count: usize) {
        let mut stream = self.own_stream.lock();
        if stream.round == round {
            stream.chunks.push(SentChunk {
                message,
                entry_count,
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

    /// Records this node's progress in another leader's stream.
    pub fn record_replay(&self, mesh: &Mesh, leader: Name, round: Round, chunk: ReplayedChunk) {
        let ReplayedChunk {
            chunk_count,
            entry_count,
        } = chunk;
        if !self.update_meter(mesh, leader, round, |meter, now| {
            meter.record_replay(entry_count as u64, now)
        }) {
            send_flow_message(
                mesh,
                &[leader],
                round,
                FlowMessage::Replayed { chunk_count },
            );
        }
    }

    /// Sends the report that `update` returns. Returns false if `leader` has not requested any.
    fn update_meter(
        &self,
        mesh: &Mesh,
        leader: Name,
        round: Round,
        update: impl FnOnce(&mut StreamMeter, Uptime) -> Option<StreamProgress>,
    ) -> bool {
        let progress = match self.meters.lock().get_mut(&leader) {
            Some((requested_round, meter)) if *requested_round == round => {
                update(meter, self.timers.get_uptime())
            }
            _ => return false,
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
        true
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
                self.meters
                    .lock()
                    .insert(peer, (round, StreamMeter::new(now)));
                self.update_meter(mesh, peer, round, |_, _| Some(StreamProgress::default()));
                send_flow_message(mesh, &[peer], round, FlowMessage::AcceptsFragments);
            }
            FlowMessage::Probe => {
                let reply = FlowMessage::ProbeReply(self.capacity.lock().storage);
                send_flow_message(mesh, &[peer], round, reply);
            }
            FlowMessage::LargeChunk { byte_count, .. } => {
                (mesh.status).record_transfer(Some(peer), (round.epoch, round.view), byte_count);
            }
            _ if round != stream.round => {}
            FlowMessage::Report(report) => {
                stream.reporting_voters.insert(peer);
                self.capacity.lock().record_report(peer, report);
            }
            FlowMessage::AcceptsFragments => {
                stream.fragment_voters[0].insert(peer);
            }
            FlowMessage::ProbeReply(storage) => {
                let round_trip = now.saturating_sub(stream.request_time);
                stream.round_trips.insert(peer, round_trip);
                self.capacity.lock().record_storage(peer, storage);
            }
            FlowMessage::Replayed { chunk_count } => {
                if let Some(round_trip) = stream.round_trips.get(&peer)
                    && let Some(chunk) = stream.chunks.iter().take(chunk_count as usize).next_back()
                {
                    let time = now.saturating_sub(*round_trip);
                    (self.capacity.lock()).record_acknowledgment(
                        peer,
                        chunk.entry_count as u64,
                        time,
                    );
                }
            }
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

pub(super) fn send_flow_message(
    mesh: &Mesh,
    recipients: &[Name],
    round: Round,
    message: FlowMessage,
) {
    mesh.send_message(
        Channel::Blocks,
        recipients,
        &BlockMessage::Flow(round, message),
    );
}
