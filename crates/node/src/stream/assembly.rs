//! Puts one view's authenticated chunks in order and joins them with the seal.

use std::collections::BTreeMap;
use std::sync::Arc;

use meterchain_transport::{decompress_bytes, is_compressed};
use meterchain_types::{
    Block, BlockEntry, BodyHasher, Hash, HashedEntries, Rules, SignedHeader, decode,
};

use super::StreamEvent;
use super::fragments::Fragments;
use super::repair::RetainedChunks;
use crate::wire::{Chunk, StreamPosition};

/// Bounds the memory that a leader can occupy with chunks that hold no entries.
const MAX_CHUNK_COUNT: u32 = 4096;

/// The state of one view's stream. An inconsistent stream never completes, and the block is fetched.
pub(super) struct Assembly {
    position: StreamPosition,
    early_chunks: BTreeMap<u32, (Hash, Chunk)>,
    next_index: u32,
    previous_digest: Hash,
    remaining_bytes: u64,
    entries: Vec<BlockEntry>,
    seal: Option<(Arc<SignedHeader>, u32)>,
    block: Option<Block>,
    /// See [`Self::with_verification`].
    hasher: Option<BodyHasher>,
    pub fragments: Fragments,
    /// What a producer keeps for the repairs of other voters.
    pub retained_chunks: RetainedChunks,
}

impl Assembly {
    pub fn new(position: StreamPosition, max_block_bytes: u64) -> Self {
        let length_prefix_bytes = u64::from(MAX_CHUNK_COUNT) * 4;
        Self {
            position,
            early_chunks: BTreeMap::new(),
            next_index: 0,
            previous_digest: Hash::ZERO,
            remaining_bytes: max_block_bytes + length_prefix_bytes,
            entries: Vec::new(),
            seal: None,
            block: None,
            hasher: None,
            fragments: Fragments::new(max_block_bytes),
            retained_chunks: RetainedChunks::default(),
        }
    }

    /// Hashes each chunk on arrival, so that [`Self::get_verified_block`] has no work left when the
    /// seal arrives.
    pub fn with_verification(mut self, rules: &Rules) -> Self {
        self.hasher = Some(BodyHasher::new(rules));
        self
    }

    /// Returns the joined block if its body is known to match its header.
    pub fn get_verified_block(&self) -> Option<&Block> {
        let (block, hasher) = self.block.as_ref().zip(self.hasher.clone())?;
        (hasher.finish() == block.header.commitments).then_some(block)
    }

    pub fn get_position(&self) -> &StreamPosition {
        &self.position
    }

    /// Returns the joined block. Its body has not been compared with its header.
    #[cfg(test)]
    pub fn block(&self) -> Option<&Block> {
        self.block.as_ref()
    }

    pub fn needs_chunk(&self, chunk: &Chunk) -> bool {
        self.block.is_none()
            && chunk.position == self.position
            && (self.next_index..MAX_CHUNK_COUNT).contains(&chunk.index)
            && !self.early_chunks.contains_key(&chunk.index)
            && chunk.entries.len() as u64 <= self.remaining_bytes
    }

    pub fn needs_seal(&self) -> bool {
        self.seal.is_none()
    }

    /// Returns the absent chunks that precede a received chunk or the seal.
    pub fn list_missing_indexes(&self) -> impl Iterator<Item = u32> {
        let last_index = self.early_chunks.keys().next_back().copied();
        let chunk_count = self.seal.as_ref().map(|(_, chunk_count)| *chunk_count);
        let end_index = chunk_count.or(last_index).unwrap_or(0).min(MAX_CHUNK_COUNT);
        (self.next_index..end_index).filter(|index| !self.early_chunks.contains_key(index))
    }

    pub fn add_chunk(&mut self, digest: Hash, chunk: Chunk) {
        if self.needs_chunk(&chunk) {
            self.remaining_bytes -= chunk.entries.len() as u64;
            self.early_chunks.insert(chunk.index, (digest, chunk));
        }
    }

    pub fn add_seal(&mut self, header: Arc<SignedHeader>, chunk_count: u32) {
        self.seal = Some((header, chunk_count));
    }

    /// Returns the next chunk in order, and after the last one the sealed block.
    pub fn poll_event(&mut self) -> Option<StreamEvent<HashedEntries>> {
        if self.block.is_some() {
            return None;
        }
        if let Some((header, chunk_count)) = &self.seal
            && *chunk_count == self.next_index
        {
            let block = Block {
                header: header.clone(),
                entries: Arc::new(std::mem::take(&mut self.entries)),
            };
            self.block = Some(block.clone());
            return Some(StreamEvent::Sealed {
                block,
                has_matching_body: self.get_verified_block().is_some(),
            });
        }
        let (digest, chunk) = self.early_chunks.remove(&self.next_index)?;
        if chunk.previous_digest != self.previous_digest {
            return None;
        }
        let mut bytes = chunk.entries;
        // As a count of entries, the start of a compressed frame exceeds every block.
        if is_compressed(&bytes) {
            let max_bytes = self.remaining_bytes + bytes.len() as u64;
            bytes = decompress_bytes(&bytes, max_bytes)?;
            self.remaining_bytes = max_bytes - bytes.len() as u64;
        }
        let entries: Vec<BlockEntry> = decode(&bytes).ok()?;
        let offset = self.entries.len();
        self.entries.extend_from_slice(&entries);
        let entries = match &mut self.hasher {
            Some(hasher) => hasher.add_entries(Arc::new(entries)),
            None => Arc::new(entries).into(),
        };
        self.previous_digest = digest;
        self.next_index += 1;
        Some(StreamEvent::Entries {
            position: self.position,
            offset,
            entries,
        })
    }
}

#[cfg(test)]
mod tests {
    use meterchain_crypto::derive_devnet_key;
    use meterchain_testkit::TestChain;
    use meterchain_transport::compress_bytes;
    use meterchain_types::encode;

    use super::*;
    use crate::wire::ChunkSigner;

    fn build_block() -> Block {
        let chain = TestChain::default();
        chain
            .build_block(&["player0", "player1", "player2"].map(|name| chain.sign_roll(name)))
            .0
    }

    /// Returns chunk `index` of the stream that has one entry of `block` in each chunk.
    fn create_chunk(block: &Block, index: usize) -> Chunk {
        let mut signer = ChunkSigner::new(Hash::ZERO, StreamPosition::of_header(&block.header));
        let mut chunks: Vec<_> = block
            .entries
            .chunks(1)
            .map(|entries| signer.sign_chunk(entries, &derive_devnet_key("p0")))
            .collect();
        chunks.remove(index)
    }

    fn create_sealed_assembly(block: &Block) -> Assembly {
        let mut assembly = Assembly::new(StreamPosition::of_header(&block.header), 4096);
        assembly.add_seal(block.header.clone(), 3);
        assembly
    }

    /// Returns the offsets of the entries that `chunk` releases.
    fn deliver_chunk(assembly: &mut Assembly, chunk: Chunk) -> Vec<usize> {
        assembly.add_chunk(chunk.compute_digest(&Hash::ZERO), chunk);
        std::iter::from_fn(|| assembly.poll_event())
            .filter_map(|event| match event {
                StreamEvent::Entries { offset, .. } => Some(offset),
                StreamEvent::Sealed { .. } => None,
            })
            .collect()
    }

    #[test]
    fn reordered_and_repeated_chunks_give_the_block() {
        let block = build_block();
        let mut assembly = create_sealed_assembly(&block);
        let offsets = [2, 2, 0, 0, 1, 1]
            .map(|index| deliver_chunk(&mut assembly, create_chunk(&block, index)));
        assert_eq!(offsets.concat(), [0, 1, 2]);
        assert_eq!(assembly.block(), Some(&block));
    }

    #[test]
    fn compressed_chunks_count_with_their_full_size() {
        let block = build_block();
        let entries = encode(&vec![block.entries[0].clone(); 50]);
        let position = StreamPosition::of_header(&block.header);
        let (mut signer, key) = (
            ChunkSigner::new(Hash::ZERO, position),
            derive_devnet_key("p0"),
        );
        let mut assembly = Assembly::new(position, 0);
        assembly.remaining_bytes = 3 * entries.len() as u64 - 1;
        let offsets = [(); 3].map(|()| {
            let chunk = signer.sign_encoded(compress_bytes(&entries), &key);
            deliver_chunk(&mut assembly, chunk)
        });
        assert_eq!(offsets.concat(), [0, 50]);
    }

    #[test]
    fn only_the_body_that_the_header_commits_to_is_verified() {
        let block = build_block();
        let mut forged = block.clone();
        Arc::make_mut(&mut forged.entries)[1].receipt.cpu_us += 1;
        for (streamed, expected) in [(&block, Some(&block)), (&forged, None)] {
            let mut assembly = create_sealed_assembly(&block).with_verification(Rules::LATEST);
            for index in 0..3 {
                assert_eq!(assembly.get_verified_block(), None);
                deliver_chunk(&mut assembly, create_chunk(streamed, index));
            }
            assert_eq!(assembly.block(), Some(streamed));
            assert_eq!(assembly.get_verified_block(), expected);
        }
    }

    #[test]
    fn only_overtaken_chunks_are_missing() {
        let block = build_block();
        let mut assembly = Assembly::new(StreamPosition::of_header(&block.header), 4096);
        assert_eq!(assembly.list_missing_indexes().count(), 0);
        deliver_chunk(&mut assembly, create_chunk(&block, 1));
        assert!(assembly.list_missing_indexes().eq([0]));
        assembly.add_seal(block.header.clone(), 3);
        assert!(assembly.list_missing_indexes().eq([0, 2]));
        deliver_chunk(&mut assembly, create_chunk(&block, 0));
        assert!(assembly.list_missing_indexes().eq([2]));
    }

    #[test]
    fn inconsistent_chunk_does_not_complete_the_block() {
        let block = build_block();
        let edits: [fn(&mut Chunk); 3] = [
            |chunk| chunk.previous_digest = Hash::ZERO,
            |chunk| chunk.position.context.slot += 1,
            |chunk| chunk.entries.push(0),
        ];
        for edit in edits {
            let mut assembly = create_sealed_assembly(&block);
            let mut chunks = [0, 1, 2].map(|index| create_chunk(&block, index));
            edit(&mut chunks[1]);
            assert_eq!(
                chunks
                    .map(|chunk| deliver_chunk(&mut assembly, chunk))
                    .concat(),
                [0]
            );
            assert_eq!(assembly.block(), None);
        }
    }

    #[test]
    fn chunks_beyond_the_limits_are_not_buffered() {
        let block = build_block();
        let mut assembly = create_sealed_assembly(&block);
        for index in [MAX_CHUNK_COUNT, 1, 2, 3] {
            deliver_chunk(
                &mut assembly,
                Chunk {
                    index,
                    entries: vec![0; 10_000],
                    ..create_chunk(&block, 1)
                },
            );
        }
        assert_eq!(Vec::from_iter(assembly.early_chunks.into_keys()), [1, 2]);
    }
}
