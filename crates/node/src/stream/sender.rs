//! Signs a leader's entries as chunks and sends them, directly or through relays.

use std::sync::Arc;

use meterchain_consensus::Channel;
use meterchain_network::Network;
use meterchain_types::{BlockEntry, Name, SignedHeader};
use tracing::debug;

use crate::peers::Mesh;
use crate::wire::{BlockMessage, Chunk, ChunkSigner, encode_message, split_by_size};

/// A chunk ends before the entry that would take it past this size.
const CHUNK_BYTES: usize = 256 * 1024;
/// Sending a larger chunk to every peer costs the leader more time than a relay's extra hop.
const MIN_RELAYED_CHUNK_BYTES: usize = 40 * 1024;
/// Each relay sends the chunk to everyone, so one may fail.
const RELAY_COUNT: usize = 2;

/// One block's outgoing stream. Nothing is sent before [`Self::release_chunks`].
pub(crate) struct StreamSender {
    signer: ChunkSigner,
    mesh: Mesh,
    peers: Vec<Name>,
    network: Network,
    withheld_chunks: Option<Vec<Chunk>>,
}

impl StreamSender {
    pub fn new(signer: ChunkSigner, mesh: Mesh, peers: Vec<Name>, network: Network) -> Self {
        Self {
            signer,
            mesh,
            peers,
            network,
            withheld_chunks: Some(Vec::new()),
        }
    }

    pub fn release_chunks(&mut self) {
        for chunk in self.withheld_chunks.take().unwrap_or_default() {
            self.send_chunk(chunk);
        }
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

    pub fn send_seal(self, header: Arc<SignedHeader>) {
        let chunk_count = self.signer.chunk_count();
        self.publish_message(
            &self.peers,
            &BlockMessage::Seal {
                header,
                chunk_count,
            },
        );
    }

    fn append_chunk(&mut self, entries: &[BlockEntry]) {
        let chunk = self
            .signer
            .sign_chunk(entries, self.mesh.keys.signing_key());
        match &mut self.withheld_chunks {
            Some(chunks) => chunks.push(chunk),
            None => self.send_chunk(chunk),
        }
    }

    fn send_chunk(&self, chunk: Chunk) {
        debug!(
            epoch = chunk.position.context.epoch,
            view = chunk.position.context.view,
            index = chunk.index,
            byte_count = chunk.entries.len(),
            "sent a chunk"
        );
        let relays = self.select_relays(&chunk);
        if relays.is_empty() {
            self.publish_message(&self.peers, &BlockMessage::Chunk(chunk));
        } else {
            self.publish_message(&relays, &BlockMessage::RelayChunk(chunk));
        }
    }

    /// Returns the peers that relay `chunk`, in rotation, or none if the leader sends it to all.
    fn select_relays(&self, chunk: &Chunk) -> Vec<Name> {
        if chunk.entries.len() < MIN_RELAYED_CHUNK_BYTES || self.peers.len() <= 2 * RELAY_COUNT {
            return Vec::new();
        }
        let active_peers: Vec<Name> = self
            .peers
            .iter()
            .copied()
            .filter(|peer| self.mesh.status.is_peer_active(peer))
            .collect();
        active_peers
            .into_iter()
            .cycle()
            .skip(chunk.index as usize * RELAY_COUNT)
            .take(RELAY_COUNT)
            .collect()
    }

    /// Sends `message` to `recipients` and to this node's direct followers.
    fn publish_message(&self, recipients: &[Name], message: &BlockMessage) {
        let bytes = encode_message(message);
        self.mesh
            .sender
            .send(Channel::Blocks, recipients, bytes.clone());
        self.network.publish_stream(bytes);
    }
}
