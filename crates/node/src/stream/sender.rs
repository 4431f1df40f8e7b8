//! Signs a leader's entries as chunks and sends them, directly or through relays.

use std::sync::Arc;

use bytes::Bytes;
use meterchain_consensus::Channel;
use meterchain_network::Network;
use meterchain_platform::{NodeEvent, emit_event};
use meterchain_types::{BlockEntry, Name, SignedHeader, encode};
use tracing::debug;

use super::StreamFeedback;
use crate::peers::Mesh;
use crate::wire::{BlockMessage, Chunk, ChunkSigner, Round, encode_message};

/// Sending a larger chunk to every peer costs the leader more time than a relay's extra hop.
const MIN_RELAYED_CHUNK_BYTES: usize = 40 * 1024;
/// Each relay sends the chunk to everyone, so one may fail.
const RELAY_COUNT: usize = 2;

/// One block's outgoing stream. Nothing is sent before [`Self::release_chunks`].
pub(crate) struct StreamSender {
    round: Round,
    signer: ChunkSigner,
    mesh: Mesh,
    peers: Vec<Name>,
    network: Network,
    feedback: StreamFeedback,
    entry_count: usize,
    /// Each chunk with the number of entries through it.
    withheld_chunks: Option<Vec<(Chunk, usize)>>,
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
        Self {
            round,
            signer,
            mesh,
            peers,
            network,
            feedback,
            entry_count: 0,
            withheld_chunks: Some(Vec::new()),
        }
    }

    pub fn release_chunks(&mut self) {
        for (chunk, entry_count) in self.withheld_chunks.take().unwrap_or_default() {
            self.send_chunk(chunk, entry_count);
        }
    }

    /// Sends an empty chunk, which tells the voters to compute the state root while the leader does.
    pub fn announce_root(&mut self) {
        if self.signer.chunk_count() > 0 {
            self.append_chunk(encode(&Vec::<BlockEntry>::new()), 0);
        }
    }

    pub fn send_seal(&self, header: Arc<SignedHeader>) {
        let chunk_count = self.signer.chunk_count();
        let seal = BlockMessage::Seal {
            header,
            chunk_count,
        };
        self.publish_message(&self.peers, encode_message(&seal));
    }

    /// Appends `entries`, the encoding of `entry_count` entries.
    pub fn append_chunk(&mut self, entries: Vec<u8>, entry_count: usize) {
        let chunk = (self.signer).sign_encoded(entries, self.mesh.keys.signing_key());
        self.entry_count += entry_count;
        match &mut self.withheld_chunks {
            Some(chunks) => chunks.push((chunk, self.entry_count)),
            None => self.send_chunk(chunk, self.entry_count),
        }
    }

    /// Sends `chunk`, after which the stream has `entry_count` entries.
    fn send_chunk(&self, chunk: Chunk, entry_count: usize) {
        let (Round { epoch, view }, index) = (self.round, chunk.index);
        let relays = self.select_relays(&chunk);
        let (message, recipients) = match relays.is_empty() {
            true => (BlockMessage::Chunk(chunk), &self.peers),
            false => (BlockMessage::RelayChunk(chunk), &relays),
        };
        let message = encode_message(&message);
        debug!(
            epoch,
            view,
            index,
            byte_count = message.len(),
            "sent a chunk"
        );
        if index == 0 {
            emit_event(NodeEvent::StreamStarted { epoch, view });
        }
        (self.feedback).retain_chunk(self.round, message.clone(), entry_count);
        self.publish_message(recipients, message);
    }

    /// Returns the peers that relay `chunk`, in rotation, or none if the leader sends it to all.
    fn select_relays(&self, chunk: &Chunk) -> Vec<Name> {
        if chunk.entries.len() < MIN_RELAYED_CHUNK_BYTES || self.peers.len() <= 2 * RELAY_COUNT {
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
