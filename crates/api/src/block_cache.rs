//! Keeps recently published or read blocks in memory.

use std::collections::VecDeque;
use std::sync::Arc;

use parking_lot::RwLock;

use crate::indexed_block::IndexedBlock;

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

    pub fn insert_block(&self, block: Arc<IndexedBlock>) {
        let (height, byte_count) = (block.block.header.height, block.estimate_bytes());
        let mut blocks = self.blocks.write();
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
            block,
        });
        // Freeing a block can take milliseconds.
        drop(blocks);
        drop(evicted);
    }

    pub fn remove_through(&self, height: u64) {
        self.blocks.write().retain(|cached| cached.height > height);
    }

    pub fn get_block(&self, height: u64) -> Option<Arc<IndexedBlock>> {
        let blocks = self.blocks.read();
        let cached = blocks.iter().find(|cached| cached.height == height)?;
        Some(cached.block.clone())
    }

    /// Returns the blocks, newest first.
    pub fn list_blocks(&self) -> Vec<Arc<IndexedBlock>> {
        self.blocks
            .read()
            .iter()
            .map(|cached| cached.block.clone())
            .collect()
    }
}
