//! Signs a leader's entries as chunks and sends them.

use std::sync::Arc;
use std::time::Duration;

use meterchain_consensus::Channel;
use meterchain_network::Network;
use meterchain_platform::{NodeEvent, emit_event};
use meterchain_types::{BlockEntry, Input, Name, SignedHeader, encode, get_encoded_length};
use tracing::debug;

use super::StreamFeedback;
use super::dissemination::{
    MAX_UNFRAGMENTED_TRANSACTION_BYTES, broadcast_chunk, broadcast_fragments,
};
use super::feedback::send_flow_message;
use crate::peers::Mesh;
use crate::wire::{BlockMessage, Chunk, ChunkSigner, FlowMessage, Round, encode_message};

/// The copies of a smaller receipt do not delay a beacon beyond its age limit at 10 Mbit/s.
const MIN_ANNOUNCED_RECEIPT_BYTES: usize = 16 << 10;
/// The time in which every connection writes an announcement. Without it, the copy of the chunk for one
/// peer precedes the announcement for another on this node's link.
const ANNOUNCEMENT_TIME: Duration = Duration::from_millis(10);

/// The contents of one chunk.
pub(super) struct EncodedEntries {
    bytes: Vec<u8>,
    count: usize,
    has_large_transaction: bool,
    has_draw: bool,
    max_receipt_bytes: usize,
}

impl EncodedEntries {
    pub fn new(entries: &[BlockEntry]) -> Self {
        Self {
            bytes: encode(entries),
            count: entries.len(),
            has_large_transaction: (entries.iter()).any(|entry| {
                entry.transaction.as_bytes().len() > MAX_UNFRAGMENTED_TRANSACTION_BYTES
            }),
            has_draw: (entries.iter().flat_map(|entry| &entry.receipt.inputs))
                .any(|input| matches!(input, Input::Random(_))),
            max_receipt_bytes: (entries
                .iter()
                .map(|entry| get_encoded_length(&entry.receipt)))
            .max()
            .unwrap_or(0),
        }
    }
}

struct OutgoingChunk {
    chunk: Chunk,
    /// The entries of the stream through this chunk.
    entry_count: usize,
    has_large_entry: bool,
    /// Whether the size of a receipt can depend on a draw, so that the chunk must not cost the view.
    needs_announcement: bool,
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
    has_draw: bool,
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
            has_draw: false,
            withheld_chunks: Some(Vec::new()),
        }
    }

    pub async fn release_chunks(&mut self) {
        for chunk in self.withheld_chunks.take().unwrap_or_default() {
            self.send_chunk(chunk).await;
        }
    }

    /// Sends an empty chunk, which tells the voters to compute the state root while the leader does.
    pub async fn announce_root(&mut self) {
        if self.signer.chunk_count() > 0 {
            self.append_chunk(EncodedEntries::new(&[])).await;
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

    pub(super) async fn append_chunk(&mut self, entries: EncodedEntries) {
        self.entry_count += entries.count;
        self.has_draw |= entries.has_draw;
        let chunk = OutgoingChunk {
            chunk: (self.signer).sign_encoded(entries.bytes, self.mesh.keys.signing_key()),
            entry_count: self.entry_count,
            has_large_entry: entries.has_large_transaction
                || entries.max_receipt_bytes > MAX_UNFRAGMENTED_TRANSACTION_BYTES,
            needs_announcement: self.has_draw
                && entries.max_receipt_bytes >= MIN_ANNOUNCED_RECEIPT_BYTES,
        };
        match &mut self.withheld_chunks {
            Some(chunks) => chunks.push(chunk),
            None => self.send_chunk(chunk).await,
        }
    }

    async fn send_chunk(&self, outgoing: OutgoingChunk) {
        let OutgoingChunk {
            chunk,
            entry_count,
            has_large_entry,
            needs_announcement,
        } = outgoing;
        let (Round { epoch, view }, index) = (self.round, chunk.index);
        let (mesh, peers) = (&self.mesh, &self.peers);
        if needs_announcement {
            let byte_count = chunk.entries.len().try_into().unwrap_or(u32::MAX);
            send_flow_message(
                mesh,
                peers,
                self.round,
                FlowMessage::LargeChunk { byte_count },
            );
            mesh.status.record_transfer(None, (epoch, view), byte_count);
            emit_event(NodeEvent::ChunkAnnounced);
            self.feedback.timers.start(ANNOUNCEMENT_TIME).wait().await;
        }
        let message = (has_large_entry && self.feedback.can_send_fragments(mesh, peers))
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
