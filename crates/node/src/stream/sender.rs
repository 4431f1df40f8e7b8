//! Signs a leader's entries as chunks and sends them.

use std::sync::Arc;

use meterchain_consensus::Channel;
use meterchain_network::Network;
use meterchain_platform::{NodeEvent, emit_event};
use meterchain_transport::compress_bytes;
use meterchain_types::{
    BlockEntry, EpochConfig, Hash, Name, SignedHeader, encode, get_encoded_length,
};
use tracing::debug;

use super::StreamFeedback;
use super::dissemination::{
    MAX_UNFRAGMENTED_TRANSACTION_BYTES, broadcast_chunk, broadcast_fragments, has_coded_streams,
};
use crate::peers::Mesh;
use crate::wire::{BlockMessage, Chunk, ChunkSigner, Round, StreamPosition, encode_message};

/// Fewer entries have too little in common to save a packet.
const MIN_COMPRESSED_ENTRY_COUNT: usize = 16;
/// Ordinary entries shrink by a steady factor. Larger ones are not compressed, so that the bytes of
/// a block still predict its time on the links.
const MAX_COMPRESSED_ENTRY_BYTES: usize = 512;

/// The contents of one chunk.
pub(super) struct EncodedEntries {
    bytes: Vec<u8>,
    has_large_entry: bool,
    receipt_lengths: Vec<usize>,
}

impl EncodedEntries {
    pub fn new(entries: &[BlockEntry]) -> Self {
        let receipt_lengths = (entries.iter()).map(|entry| get_encoded_length(&entry.receipt));
        let receipt_lengths = Vec::from_iter(receipt_lengths);
        Self {
            bytes: encode(entries),
            has_large_entry: (entries
                .iter()
                .map(|entry| entry.transaction.as_bytes().len()))
            .chain(receipt_lengths.iter().copied())
            .any(|byte_count| byte_count > MAX_UNFRAGMENTED_TRANSACTION_BYTES),
            receipt_lengths,
        }
    }
}

struct OutgoingChunk {
    chunk: Chunk,
    has_large_entry: bool,
    receipt_lengths: Vec<usize>,
}

/// One block's outgoing stream. Nothing is sent before [`Self::release_chunks`].
pub(crate) struct StreamSender {
    chain_id: Hash,
    round: Round,
    height: u64,
    signer: ChunkSigner,
    mesh: Mesh,
    peers: Vec<Name>,
    is_coded: bool,
    has_sent_fragments: bool,
    network: Network,
    feedback: StreamFeedback,
    withheld_chunks: Option<Vec<OutgoingChunk>>,
}

impl StreamSender {
    pub fn new(
        chain_id: Hash,
        position: StreamPosition,
        mesh: Mesh,
        epoch: &EpochConfig,
        network: Network,
        feedback: StreamFeedback,
    ) -> Self {
        Self {
            chain_id,
            round: position.round(),
            height: position.height,
            signer: ChunkSigner::new(chain_id, position),
            peers: mesh.list_peers(epoch),
            is_coded: has_coded_streams(epoch),
            has_sent_fragments: false,
            mesh,
            network,
            feedback,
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
        // A burst can fill the uplink's queue, which then drops both datagrams of a seal.
        if self.has_sent_fragments {
            let regions = self.mesh.sender.get_links().get_regions();
            let mut distant_peers = self.peers.clone();
            distant_peers.retain(|peer| !regions.is_near(peer));
            (self.mesh.sender).send_in_order(Channel::Blocks, &distant_peers, message.clone());
        }
        self.network.publish_stream(message, Some(self.height));
    }

    pub(super) fn append_chunk(&mut self, entries: EncodedEntries) {
        let (mut bytes, entry_count) = (entries.bytes, entries.receipt_lengths.len());
        if self.is_coded
            && entry_count >= MIN_COMPRESSED_ENTRY_COUNT
            && bytes.len() <= entry_count * MAX_COMPRESSED_ENTRY_BYTES
        {
            bytes = std::cmp::min_by_key(compress_bytes(&bytes), bytes, Vec::len);
        }
        let chunk = OutgoingChunk {
            chunk: (self.signer).sign_encoded(bytes, self.mesh.keys.signing_key()),
            has_large_entry: entries.has_large_entry,
            receipt_lengths: entries.receipt_lengths,
        };
        match &mut self.withheld_chunks {
            Some(chunks) => chunks.push(chunk),
            None => self.send_chunk(chunk),
        }
    }

    fn send_chunk(&mut self, outgoing: OutgoingChunk) {
        let OutgoingChunk {
            chunk,
            has_large_entry,
            receipt_lengths,
        } = outgoing;
        let (Round { epoch, view }, index) = (self.round, chunk.index);
        let (mesh, peers) = (&self.mesh, &self.peers);
        let message = broadcast_fragments(
            mesh,
            peers,
            &self.chain_id,
            &chunk,
            has_large_entry,
            self.is_coded,
        )
        .inspect(|_| self.has_sent_fragments = true)
        .unwrap_or_else(|| broadcast_chunk(mesh, peers, chunk, self.has_sent_fragments));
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
        (self.feedback).retain_chunk(self.round, index, message.clone());
        self.network.publish_stream(message, Some(self.height));
    }
}
