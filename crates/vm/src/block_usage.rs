//! Tracks which native code the other producers have too. See `journal/decisions/execution/shared-native-code.md`.
//!
//! A simulation or an abandoned run makes only this node compile. A leader that timed a run on such
//! code would propose a block that its voters, which interpret it, cannot replay in time.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use meterchain_types::{Hash, SLOT_DURATION_US};

/// Covers the propagation of a block and the start of a compiler.
const MIN_SHARING_DELAY_SLOTS: u64 = 2;
/// Another producer's compiler may take this many times as long as this node's.
const COMPILE_TIME_FACTOR: u64 = 3;

/// Work on a module that every node sees, if its transaction is in a sealed block.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum CodeUse {
    /// A call of a module that is not yet shared.
    Call {
        /// The module.
        code_hash: Hash,
        /// The fuel of the call, including that of its callees.
        fuel: u64,
    },
    /// A reason to compile a module ahead of its calls, such as its deployment.
    Prefetch {
        /// The module.
        code_hash: Hash,
        /// Its deployed bytes.
        code: Bytes,
    },
}

/// The part of a module's work that was in sealed blocks.
pub(crate) struct BlockUsage {
    fuel: AtomicU64,
    /// The slot of the block that made every node compile the module, or `u64::MAX`.
    hot_slot: AtomicU64,
}

impl BlockUsage {
    pub fn new() -> Self {
        Self {
            fuel: 0.into(),
            hot_slot: u64::MAX.into(),
        }
    }

    /// Adds `fuel` and returns the total.
    pub fn add_fuel(&self, fuel: u64) -> u64 {
        self.fuel.fetch_add(fuel, Relaxed).saturating_add(fuel)
    }

    pub fn mark_hot(&self, slot: u64) {
        self.hot_slot.fetch_min(slot, Relaxed);
    }

    pub fn is_hot(&self) -> bool {
        self.hot_slot.load(Relaxed) != u64::MAX
    }

    /// Returns whether the other producers have had the time for a compilation that took
    /// `compile_us` on this node.
    pub fn is_shared(&self, slot: u64, compile_us: u64) -> bool {
        let compile_slots = compile_us.saturating_mul(COMPILE_TIME_FACTOR) / SLOT_DURATION_US;
        let delay_slots = MIN_SHARING_DELAY_SLOTS.saturating_add(compile_slots);
        slot >= self.hot_slot.load(Relaxed).saturating_add(delay_slots)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sharing_delay_grows_with_the_compile_time() {
        let usage = BlockUsage::new();
        assert!(!usage.is_shared(1_000, 0));
        usage.mark_hot(100);
        usage.mark_hot(200);
        for (compile_us, expected_slot) in [(20_000, 102), (2_000_000, 114)] {
            assert!(!usage.is_shared(expected_slot - 1, compile_us));
            assert!(usage.is_shared(expected_slot, compile_us));
        }
    }
}
