//! Keeps recently published or read blocks in memory.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::sync::Arc;

use meterchain_types::TransactionId;
use parking_lot::RwLock;

use crate::queries::indexed_block::IndexedBlock;

/// 16 s of blocks, which covers a client's resends and a stream's reconnection.
const MAX_BLOCK_COUNT: usize = 32;

/// The most recently inserted blocks, newest first.
pub struct BlockCache {
    max_bytes: usize,
    blocks: RwLock<VecDeque<CachedBlock>>,
}

#[derive(Clone)]
struct CachedBlock {
    height: u64,
    block: Arc<IndexedBlock>,
}

impl BlockCache {
    pub fn new(max_bytes: usize) -> Self {
        Self {
            max_bytes,
            blocks: RwLock::default(),
        }
    }

    /// Returns the cached form of `block`, which keeps its indexes if it was inserted before. Only
    /// [`Self::evict_blocks`] keeps the limit of bytes.
    pub fn insert_block(&self, block: IndexedBlock) -> Arc<IndexedBlock> {
        let height = block.block.header.height;
        let mut blocks = self.blocks.write();
        if let Some(cached) = blocks.iter().find(|cached| cached.height == height)
            && cached.block.block.header == block.block.header
        {
            cached.block.merge_certificate(&block);
            return cached.block.clone();
        }
        let block = Arc::new(block);
        let evicted = (blocks.len() == MAX_BLOCK_COUNT).then(|| blocks.pop_back());
        blocks.push_front(CachedBlock {
            height,
            block: block.clone(),
        });
        drop((blocks, evicted));
        block
    }

    /// Frees the blocks beyond the limit of bytes, which takes milliseconds. It keeps the newest, and
    /// all from `first_needed_height` on.
    pub fn evict_blocks(&self, first_needed_height: u64) {
        let (blocks, mut total_bytes) = (self.blocks.read().clone(), 0);
        for (index, cached) in blocks.iter().enumerate() {
            total_bytes += cached.block.estimate_bytes();
            if index > 0 && total_bytes > self.max_bytes && cached.height < first_needed_height {
                (self.blocks.write()).retain(|other| !Arc::ptr_eq(&other.block, &cached.block));
            }
        }
    }

    pub fn clear_blocks(&self) {
        let _blocks = std::mem::take(&mut *self.blocks.write());
    }

    pub fn get_block(&self, height: u64) -> Option<Arc<IndexedBlock>> {
        let blocks = self.blocks.read();
        let cached = blocks.iter().find(|cached| cached.height == height)?;
        Some(cached.block.clone())
    }

    /// Returns the block within `heights` that has the transaction `id`.
    pub fn find_transaction_block(
        &self,
        id: &TransactionId,
        heights: RangeInclusive<u64>,
    ) -> Option<Arc<IndexedBlock>> {
        if heights.is_empty() {
            return None;
        }
        (self.blocks.read().iter())
            .find(|cached| {
                heights.contains(&cached.height) && cached.block.find_entry(id).is_some()
            })
            .map(|cached| cached.block.clone())
    }
}
