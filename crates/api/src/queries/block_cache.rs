//! Keeps recently published or read blocks in memory.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::sync::Arc;

use meterchain_types::{Block, TransactionId};
use parking_lot::RwLock;

use crate::queries::indexed_block::IndexedBlock;

/// 16 s of blocks, which covers a client's resends and a stream's reconnection.
const MAX_BLOCK_COUNT: usize = 32;

/// The most recently inserted blocks. The newest is kept whatever its size.
pub struct BlockCache {
    max_bytes: usize,
    blocks: RwLock<VecDeque<CachedBlock>>,
}

struct CachedBlock {
    height: u64,
    byte_count: usize,
    block: Arc<IndexedBlock>,
}

impl BlockCache {
    pub fn new(max_bytes: usize) -> Self {
        Self {
            max_bytes,
            blocks: RwLock::default(),
        }
    }

    /// Returns the cached form of `block`, which keeps its indexes if it was inserted before.
    pub fn insert_block(&self, block: &Block) -> Arc<IndexedBlock> {
        let block = Arc::new(IndexedBlock::new(block.clone()));
        let (height, byte_count) = (block.block.header.height, block.estimate_bytes());
        let mut blocks = self.blocks.write();
        if let Some(cached) = blocks.iter().find(|cached| cached.height == height)
            && cached.block.block.header == block.block.header
        {
            return cached.block.clone();
        }
        let mut total_bytes = byte_count;
        let kept_count = (blocks.iter().take(MAX_BLOCK_COUNT - 1))
            .take_while(|cached| {
                total_bytes += cached.byte_count;
                total_bytes <= self.max_bytes
            })
            .count();
        let evicted = blocks.split_off(kept_count);
        blocks.push_front(CachedBlock {
            height,
            byte_count,
            block: block.clone(),
        });
        // Freeing a block can take milliseconds.
        drop(blocks);
        drop(evicted);
        block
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
