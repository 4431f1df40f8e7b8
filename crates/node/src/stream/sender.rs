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

/// The bytes of a receipt beyond this size are its excess. A game's usual events must have none,
/// because a leader that fails around an announcement is skipped seconds later.
const ORDINARY_RECEIPT_BYTES: usize = 2 << 10;
/// The copies of a smaller excess do not delay a beacon beyond its age limit at 10 Mbit/s.
const MIN_ANNOUNCED_EXCESS_BYTES: usize = (16 << 10) - ORDINARY_RECEIPT_BYTES;
/// Entries after a draw are a *burst* beyond this multiple of the usual block's size.
const BURST_FACTOR: u64 = 2;
/// The copies of a smaller burst do not delay a beacon beyond its age limit at 50 Mbit/s.
const MIN_ANNOUNCED_BURST_BYTES: u64 = 96 << 10;
/// The time in which every connection writes an announcement. Without it, the copy of the chunk for one
/// peer precedes the announcement for another on this node's link.
const ANNOUNCEMENT_TIME: Duration = Duration::from_millis(10);

/// The contents of one chunk.
pub(super) struct EncodedEntries {
    bytes: Vec<u8>,
    count: usize,
    has_large_transaction: bool,
    has_draw: bool,
    receipt_lengths: Vec<usize>,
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
            receipt_lengths: (entries.iter())
                .map(|entry| get_encoded_length(&entry.receipt))
                .collect(),
        }
    }
}

struct OutgoingChunk {
    chunk: Chunk,
    /// The entries of the stream through this chunk.
    entry_count: usize,
    has_large_entry: bool,
    /// The excess of its receipts if that can depend on a draw, so that it must not cost the view.
    excess_bytes: usize,
    /// Whether its entries can depend on a draw, and complete [`MIN_ANNOUNCED_BURST_BYTES`] of a burst.
    is_burst: bool,
    receipt_lengths: Vec<usize>,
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
    /// The sum of [`OutgoingChunk::excess_bytes`] since the last announcement.
    unannounced_bytes: usize,
    /// The bytes of entries after a draw that remain until the next [`OutgoingChunk::is_burst`].
    remaining_burst_bytes: u64,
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
        let usual_bytes = (feedback.capacity.lock().pacing).compute_usual_block_bytes();
        Self {
            round,
            signer,
            mesh,
            peers,
            network,
            feedback,
            entry_count: 0,
            has_draw: false,
            unannounced_bytes: 0,
            remaining_burst_bytes: BURST_FACTOR * usual_bytes + MIN_ANNOUNCED_BURST_BYTES,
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
        let lengths = entries.receipt_lengths.iter();
        let max_receipt_bytes = lengths.max().copied().unwrap_or(0);
        let excess_bytes = match self.has_draw {
            true => sum_excess_bytes(&entries.receipt_lengths),
            false => 0,
        };
        let is_burst = self.has_draw && self.count_burst_bytes(entries.bytes.len() as u64);
        let chunk = OutgoingChunk {
            chunk: (self.signer).sign_encoded(entries.bytes, self.mesh.keys.signing_key()),
            entry_count: self.entry_count,
            has_large_entry: entries.has_large_transaction
                || max_receipt_bytes.max(excess_bytes) > MAX_UNFRAGMENTED_TRANSACTION_BYTES,
            excess_bytes,
            is_burst,
            receipt_lengths: entries.receipt_lengths,
        };
        match &mut self.withheld_chunks {
            Some(chunks) => chunks.push(chunk),
            None => self.send_chunk(chunk).await,
        }
    }

    /// Counts a chunk that follows a draw, and returns its [`OutgoingChunk::is_burst`]. Transactions
    /// count too, because the draw can decide whether they are rejected and left out of the block.
    fn count_burst_bytes(&mut self, byte_count: u64) -> bool {
        let remaining_bytes = self.remaining_burst_bytes.checked_sub(byte_count);
        self.remaining_burst_bytes = remaining_bytes.unwrap_or(MIN_ANNOUNCED_BURST_BYTES);
        remaining_bytes.is_none()
    }

    async fn send_chunk(&mut self, outgoing: OutgoingChunk) {
        let OutgoingChunk {
            chunk,
            entry_count,
            has_large_entry,
            excess_bytes,
            is_burst,
            receipt_lengths,
        } = outgoing;
        let (Round { epoch, view }, index) = (self.round, chunk.index);
        let (mesh, peers) = (&self.mesh, &self.peers);
        if !is_burst && self.unannounced_bytes + excess_bytes < MIN_ANNOUNCED_EXCESS_BYTES {
            self.unannounced_bytes += excess_bytes;
        } else {
            let byte_count = std::mem::take(&mut self.unannounced_bytes) + chunk.entries.len();
            let byte_count = byte_count.try_into().unwrap_or(u32::MAX);
            send_flow_message(
                mesh,
                peers,
                self.round,
                FlowMessage::LargeChunk { index, byte_count },
            );
            mesh.status.record_transfer(None, (epoch, view), byte_count);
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
        for byte_count in receipt_lengths {
            emit_event(NodeEvent::ReceiptStreamed { byte_count });
        }
        if index == 0 {
            emit_event(NodeEvent::StreamStarted { epoch, view });
        }
        (self.feedback).retain_chunk(self.round, message.clone(), entry_count);
        self.network.publish_stream(message);
    }
}

fn sum_excess_bytes(receipt_lengths: &[usize]) -> usize {
    (receipt_lengths.iter())
        .map(|length| length.saturating_sub(ORDINARY_RECEIPT_BYTES))
        .sum()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// An announcement suspends the check of the beacons, so a game's usual load must cause none.
    #[test]
    fn only_large_receipts_cause_an_announcement() {
        assert_eq!(sum_excess_bytes(&[800; 2_000]), 0);
        for lengths in [&[16 << 10][..], &[4_000; 8]] {
            assert!(sum_excess_bytes(lengths) >= MIN_ANNOUNCED_EXCESS_BYTES);
        }
    }
}
