//! The latest final block and the state after it.

use std::sync::{Arc, OnceLock};

use ahash::HashMap;
use meterchain_chain::ChainState;
use meterchain_types::{Block, BlockEntry, TransactionId};

/// What the API answers from.
pub struct FinalHead {
    pub chain_state: ChainState,
    /// `None` until the node publishes its first block.
    pub block: Option<Arc<IndexedBlock>>,
}

/// A final block in which waiting requests look up their transactions.
pub struct IndexedBlock {
    pub block: Block,
    /// Built by the first lookup, so that a node without waiting clients never builds it.
    indexes_by_id: OnceLock<HashMap<TransactionId, usize>>,
}

impl IndexedBlock {
    pub fn new(block: Block) -> Self {
        Self {
            block,
            indexes_by_id: OnceLock::new(),
        }
    }

    pub fn find_entry(&self, id: &TransactionId) -> Option<FinalEntry> {
        let Block { header, entries } = &self.block;
        let indexes_by_id = self.indexes_by_id.get_or_init(|| {
            entries
                .iter()
                .map(|entry| entry.transaction.id())
                .zip(0..)
                .collect()
        });
        let index = *indexes_by_id.get(id)?;
        Some(FinalEntry {
            height: header.height,
            slot: header.slot,
            entries: entries.clone(),
            index,
        })
    }
}

/// An entry of a final block. It shares the block's entries instead of copying one.
pub struct FinalEntry {
    pub height: u64,
    pub slot: u64,
    entries: Arc<Vec<BlockEntry>>,
    index: usize,
}

impl FinalEntry {
    pub fn new(height: u64, slot: u64, entry: BlockEntry) -> Self {
        Self {
            height,
            slot,
            entries: Arc::new(vec![entry]),
            index: 0,
        }
    }

    pub fn entry(&self) -> &BlockEntry {
        &self.entries[self.index]
    }

    /// Copies the entry, so that the rest of its block can be freed.
    pub fn release_block(&mut self) {
        if self.entries.len() > 1 {
            *self = Self::new(self.height, self.slot, self.entry().clone());
        }
    }
}
