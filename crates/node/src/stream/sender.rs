//! Signs a leader's entries as chunks and sends them, directly or through relays.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use meterchain_consensus::Channel;
use meterchain_crypto::get_quorum;
use meterchain_network::Network;
use meterchain_platform::{NodeEvent, emit_event};
use meterchain_types::{BlockEntry, Name, SignedHeader};
use tracing::debug;

use super::StreamFeedback;
use super::flow_control::{compute_sent_bytes, compute_step_cost};
use crate::peers::Mesh;
use crate::wire::{
    BlockMessage, Chunk, ChunkSigner, FlowMessage, Round, encode_message, split_by_size,
};

/// A chunk ends before the entry that would take it past this size.
const CHUNK_BYTES: usize = 256 * 1024;
/// Sending a larger chunk to every peer costs the leader more time than a relay's extra hop.
const MIN_RELAYED_CHUNK_BYTES: usize = 40 * 1024;
/// Each relay sends the chunk to everyone, so one may fail.
const RELAY_COUNT: usize = 2;

/// What one build step may use.
#[derive(Clone, Copy)]
pub(crate) struct StepAllowance {
    pub time: Duration,
    pub byte_count: u64,
}

/// One block's outgoing stream. Nothing is sent before [`Self::release_chunks`].
pub(crate) struct StreamSender {
    round: Round,
    signer: ChunkSigner,
    mesh: Mesh,
    peers: Vec<Name>,
    network: Network,
    feedback: StreamFeedback,
    /// Each encoded chunk with its recipients.
    withheld_chunks: Option<Vec<(Bytes, Vec<Name>)>>,
    /// The bytes of the current step, counting every copy.
    step_bytes: u64,
    recorded_chunk_count: u32,
}

impl StreamSender {
    pub fn new(
        round: Round,
        signer: ChunkSigner,
        mesh: Mesh,
        peers: Vec<Name>,
        network: Network,
        feedback: StreamFeedback,
    ) -> Self {
        let mut voters = peers.clone();
        voters.retain(|peer| mesh.status.is_peer_active(peer));
        let required_count = get_quorum(peers.len() + 1) - 1;
        (feedback.flow.lock()).begin_stream(round, voters, required_count);
        Self {
            round,
            signer,
            mesh,
            peers,
            network,
            feedback,
            withheld_chunks: Some(Vec::new()),
            step_bytes: 0,
            recorded_chunk_count: 0,
        }
    }

    pub fn release_chunks(&mut self) {
        (self.feedback.flow.lock()).publish_stream(self.feedback.timers.get_uptime());
        let probe = BlockMessage::Flow(self.round, FlowMessage::Probe);
        self.mesh.send_message(Channel::Blocks, &self.peers, &probe);
        let chunks = self.withheld_chunks.take().unwrap_or_default();
        for (index, (message, recipients)) in (0..).zip(chunks) {
            self.send_chunk(index, message, &recipients);
        }
    }

    /// Returns `None` while the quorum has too much left to replay.
    pub fn get_step_allowance(&self) -> Option<StepAllowance> {
        let time = self.feedback.flow.lock().get_step_allowance();
        let copy_count = match self.peers.len() {
            peer_count if self.can_relay() => peer_count.min(RELAY_COUNT),
            peer_count => peer_count.max(1),
        };
        (!time.is_zero()).then(|| StepAllowance {
            time,
            byte_count: compute_sent_bytes(time) / copy_count as u64,
        })
    }

    /// Charges the chunks since the last call, which took `elapsed` to build, to the window.
    pub fn finish_step(&mut self, elapsed: Duration) {
        let chunk_count = self.signer.chunk_count();
        if std::mem::replace(&mut self.recorded_chunk_count, chunk_count) != chunk_count {
            self.record_step(chunk_count, elapsed);
        }
    }

    fn record_step(&mut self, chunk_count: u32, elapsed: Duration) {
        let cost = compute_step_cost(elapsed, std::mem::take(&mut self.step_bytes));
        let now = self.feedback.timers.get_uptime();
        (self.feedback.flow.lock()).record_step(chunk_count, cost, now);
    }

    pub fn get_window(&self) -> Duration {
        self.feedback.flow.lock().get_window()
    }

    pub fn send_entries(&mut self, entries: &[BlockEntry]) {
        split_by_size(entries, CHUNK_BYTES).for_each(|entries| self.append_chunk(entries));
    }

    /// Sends an empty chunk, which tells the voters to compute the state root while the leader does.
    pub fn announce_root(&mut self) {
        if self.signer.chunk_count() > 0 {
            self.append_chunk(&[]);
        }
    }

    /// `elapsed` is the time that computing `header` took.
    pub fn send_seal(mut self, header: Arc<SignedHeader>, elapsed: Duration) {
        let chunk_count = self.signer.chunk_count();
        self.record_step(FlowMessage::WHOLE_BLOCK, elapsed);
        let seal = BlockMessage::Seal {
            header,
            chunk_count,
        };
        self.publish_message(&self.peers, encode_message(&seal));
    }

    fn append_chunk(&mut self, entries: &[BlockEntry]) {
        let chunk = self
            .signer
            .sign_chunk(entries, self.mesh.keys.signing_key());
        let (index, relays) = (chunk.index, self.select_relays(&chunk));
        let (message, recipients) = if relays.is_empty() {
            (BlockMessage::Chunk(chunk), self.peers.clone())
        } else {
            (BlockMessage::RelayChunk(chunk), relays)
        };
        let message = encode_message(&message);
        self.step_bytes += (message.len() * recipients.len()) as u64;
        match &mut self.withheld_chunks {
            Some(chunks) => chunks.push((message, recipients)),
            None => self.send_chunk(index, message, &recipients),
        }
    }

    fn send_chunk(&self, index: u32, message: Bytes, recipients: &[Name]) {
        let (Round { epoch, view }, byte_count) = (self.round, message.len());
        debug!(epoch, view, index, byte_count, "sent a chunk");
        if index == 0 {
            emit_event(NodeEvent::StreamStarted { epoch, view });
        }
        self.feedback.retain_chunk(self.round, message.clone());
        self.publish_message(recipients, message);
    }

    fn can_relay(&self) -> bool {
        self.peers.len() > 2 * RELAY_COUNT
    }

    /// Returns the peers that relay `chunk`, in rotation, or none if the leader sends it to all.
    fn select_relays(&self, chunk: &Chunk) -> Vec<Name> {
        let byte_count = chunk.entries.len();
        // On a slow link the window is small, and the copies for all peers must fit in a step.
        let is_small = byte_count < MIN_RELAYED_CHUNK_BYTES
            && (byte_count * self.peers.len()) as u64 <= compute_sent_bytes(self.get_window() / 3);
        if is_small || !self.can_relay() {
            return Vec::new();
        }
        self.mesh
            .list_prompt_peers(&self.peers)
            .into_iter()
            .cycle()
            .skip(chunk.index as usize * RELAY_COUNT)
            .take(RELAY_COUNT)
            .collect()
    }

    /// Sends `message` to `recipients` and to this node's direct followers.
    fn publish_message(&self, recipients: &[Name], bytes: Bytes) {
        self.mesh
            .sender
            .send(Channel::Blocks, recipients, bytes.clone());
        self.network.publish_stream(bytes);
    }
}
