//! Signs a leader's entries as chunks and sends them.

use std::sync::Arc;

use meterchain_consensus::Channel;
use meterchain_network::Network;
use meterchain_platform::{NodeEvent, emit_event};
use meterchain_types::{BlockEntry, Name, SignedHeader, encode};
use tracing::debug;

use super::StreamFeedback;
use super::dissemination::{
    MAX_UNFRAGMENTED_TRANSACTION_BYTES, broadcast_chunk, broadcast_fragments,
};
use crate::peers::Mesh;
use crate::wire::{BlockMessage, Chunk, ChunkSigner, Round, encode_message};

/// The contents of one chunk.
pub(super) struct EncodedEntries {
    bytes: Vec<u8>,
    count: usize,
    has_large_transaction: bool,
}

impl EncodedEntries {
    pub fn new(entries: &[BlockEntry]) -> Self {
        Self {
            bytes: encode(entries),
            count: entries.len(),
            has_large_transaction: (entries.iter()).any(|entry| {
                entry.transaction.as_bytes().len() > MAX_UNFRAGMENTED_TRANSACTION_BYTES
            }),
        }
    }
}

struct OutgoingChunk {
    chunk: Chunk,
    /// The entries of the stream through this chunk.
    entry_count: usize,
    has_large_transaction: bool,
}

/// One block's outgoing stream. Nothing is sent before [`Self::release_chunks`].
pub(crate) struct StreamSender {
    round: Round,
    signer: ChunkSigner,
    mesh: Mesh,
    peers: Vec<Name>,
    network: Network,
    feedback: StreamFeedback,
    entry_count: usize,
    withheld_chunks: Option<Vec<OutgoingChunk>>,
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
        for chunk in self.withheld_chunks.take().unwrap_or_default() {
            self.send_chunk(chunk);
        }
    }

    /// Sends an empty chunk, which tells the voters to compute the state root while the leader does.
    pub fn announce_root(&mut self) {
        if self.signer.chunk_count() > 0 {
            self.append_chunk(EncodedEntries::new(&[]));
        }
    }

    pub fn send_seal(&self, header: Arc<SignedHeader>) {
        let chunk_count = self.signer.chunk_count();
        let seal = BlockMessage::Seal {
            header,
            chunk_count,
        };
        let message = encode_message(&seal);
        (self.mesh.sender).send(Channel::Blocks, &self.peers, message.clone());
        self.network.publish_stream(message);
    }

    pub(super) fn append_chunk(&mut self, entries: EncodedEntries) {
        self.entry_count += entries.count;
        let chunk = OutgoingChunk {
            chunk: (self.signer).sign_encoded(entries.bytes, self.mesh.keys.signing_key()),
            entry_count: self.entry_count,
            has_large_transaction: entries.has_large_transaction,
        };
        match &mut self.withheld_chunks {
            Some(chunks) => chunks.push(chunk),
            None => self.send_chunk(chunk),
        }
    }

    fn send_chunk(&self, outgoing: OutgoingChunk) {
        let OutgoingChunk {
            chunk,
            entry_count,
            has_large_transaction,
        } = outgoing;
        let (Round { epoch, view }, index) = (self.round, chunk.index);
        let (mesh, peers) = (&self.mesh, &self.peers);
        let message = (has_large_transaction && self.feedback.can_send_fragments(mesh, peers))
            .then(|| broadcast_fragments(mesh, peers, &self.signer, &chunk))
            .flatten()
            .unwrap_or_else(|| broadcast_chunk(mesh, peers, chunk));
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
        self.network.publish_stream(message);
    }
}
