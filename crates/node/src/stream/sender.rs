//! Signs a leader's entries as chunks and sends them.

use std::sync::Arc;

use meterchain_consensus::Channel;
use meterchain_network::Network;
use meterchain_platform::{NodeEvent, emit_event};
use meterchain_types::{BlockEntry, Name, SignedHeader, encode};
use tracing::debug;

use super::StreamFeedback;
use super::dissemination::broadcast_chunk;
use crate::peers::Mesh;
use crate::wire::{BlockMessage, Chunk, ChunkSigner, Round, encode_message};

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
        let message = encode_message(&seal);
        (self.mesh.sender).send(Channel::Blocks, &self.peers, message.clone());
        self.network.publish_stream(message);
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
        let message = broadcast_chunk(&self.mesh, &self.peers, chunk);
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
