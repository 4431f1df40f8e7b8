//! The latest final block and the state after it.

use std::sync::Arc;
use std::time::{Duration, Instant};

use meterchain_chain::ChainState;
use meterchain_models::Freshness;
use meterchain_types::Refusal;

use crate::indexed_block::IndexedBlock;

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

impl FinalHead {
    pub fn get_freshness(&self) -> Freshness {
        let age = self.due_time.elapsed();
        Freshness {
            height: self.chain_state.header.height,
            stale: !self.has_caught_up || age > self.max_age,
            age_ms: age.as_millis() as u64,
        }
    }

    /// Returns whether later final blocks may exist, so that nothing may be refused from this state.
    ///
    /// A lag of a few blocks is not staleness: clients that leave a node during a burst resend all
    /// that they wait for, and so make the next node lag.
    pub fn may_be_outdated(&self) -> bool {
        self.is_lagging || self.get_freshness().stale
    }

    pub fn check_caught_up(&self) -> Result<(), Refusal> {
        self.has_caught_up.then_some(()).ok_or(Refusal::NotReady {})
    }
}
