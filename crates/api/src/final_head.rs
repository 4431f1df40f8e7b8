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

    pub fn find_entry(&self, id: &TransactionId) -> Option<&BlockEntry> {
        let entries = &self.block.entries;
        let indexes_by_id = self.indexes_by_id.get_or_init(|| {
            entries
                .iter()
                .map(|entry| entry.transaction.id())
                .zip(0..)
                .collect()
        });
        Some(&entries[*indexes_by_id.get(id)?])
    }
}
