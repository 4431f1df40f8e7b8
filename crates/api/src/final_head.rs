//! The latest final block and the state after it.

use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use ahash::HashMap;
use meterchain_chain::ChainState;
use meterchain_types::{Block, BlockEntry, Refusal, TransactionId};
use serde::Serialize;

/// What the API answers from.
#[derive(Clone)]
pub struct FinalHead {
    pub chain_state: ChainState,
    /// `None` until the node publishes its first block.
    pub block: Option<Arc<IndexedBlock>>,
    /// Whether the node has caught up since its start, and still applies blocks.
    pub has_caught_up: bool,
    /// Whether peers are several final blocks ahead.
    pub is_lagging: bool,
    /// When a node without delay would have received the block.
    pub due_time: Instant,
    /// The age beyond which the head is stale.
    pub max_age: Duration,
}

/// How current a head is.
#[derive(Clone, Copy, Serialize)]
pub struct Freshness {
    pub height: u64,
    pub stale: bool,
    pub age_ms: u64,
}

impl FinalHead {
    pub fn get_freshness(&self) -> Freshness {
        let age = self.due_time.elapsed();
        Freshness {
            height: self.chain_state.header.height,
            stale: !self.has_caught_up || self.is_lagging || age > self.max_age,
            age_ms: age.as_millis() as u64,
        }
    }

    pub fn check_caught_up(&self) -> Result<(), Refusal> {
        self.has_caught_up.then_some(()).ok_or(Refusal::NotReady {})
    }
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
