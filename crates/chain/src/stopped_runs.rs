//! Lets a call that is too long for the interpreter run on native code that no block has shared.
//!
//! Such a call reaches no block, so it cannot make its contract hot there. But it is forwarded to
//! each leader in turn, and each compiles the contract after its own trial. Once every producer has
//! led since this node's trial, the voters therefore have the native code.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use meterchain_types::{SignedTransaction, TransactionId};
use parking_lot::Mutex;

struct StoppedRun {
    slot: u64,
    expiry_slot: u64,
}

/// The first runs that this node abandoned as too slow for any block. Each took half a slot or
/// more, or waits for a contract that is being compiled, which bounds their number.
#[derive(Clone, Default)]
pub(crate) struct StoppedRuns(Arc<Mutex<BTreeMap<TransactionId, StoppedRun>>>);

impl StoppedRuns {
    pub fn record_run(&self, transaction: &SignedTransaction, slot: u64) {
        let expiry_slot = transaction.expiry_slot;
        (self.0.lock().entry(transaction.id())).or_insert(StoppedRun { slot, expiry_slot });
    }

    /// Returns the unexpired transactions that were stopped `rotation_slots` or more before `slot`.
    pub fn list_circulated(&self, slot: u64, rotation_slots: u64) -> BTreeSet<TransactionId> {
        let mut runs = self.0.lock();
        runs.retain(|_, run| run.expiry_slot >= slot);
        (runs.iter())
            .filter(|(_, run)| slot >= run.slot.saturating_add(rotation_slots))
            .map(|(id, _)| *id)
            .collect()
    }
}
