//! Lets a call that is too long for the interpreter run on native code that no block has shared.
//!
//! Such a call reaches no block, so it cannot make its contract hot there. Its leader therefore
//! asks the other producers to compile the call's modules. If that request has no effect, each leader
//! in turn compiles them after its own trial, and the voters have the native code a rotation later.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use meterchain_types::{Hash, SignedTransaction, TransactionId};
use meterchain_vm::CodeUse;
use parking_lot::Mutex;

/// A leader can request this many modules with each block.
pub(crate) const MAX_REQUESTED_MODULE_COUNT: usize = 8;

struct StoppedRun {
    slot: u64,
    expiry_slot: u64,
}

/// The first runs that this node abandoned as too slow for any block. Each took half a slot or
/// more, or waits for a contract that is being compiled, which bounds their number.
#[derive(Clone, Default)]
pub(crate) struct StoppedRuns {
    runs: Arc<Mutex<BTreeMap<TransactionId, StoppedRun>>>,
    /// The unshared modules of those since the latest request.
    code_hashes: Arc<Mutex<BTreeSet<Hash>>>,
}

impl StoppedRuns {
    pub fn record_run(&self, transaction: &SignedTransaction, slot: u64) {
        let expiry_slot = transaction.expiry_slot;
        (self.runs.lock().entry(transaction.id())).or_insert(StoppedRun { slot, expiry_slot });
    }

    pub fn record_modules(&self, code_uses: &[CodeUse]) {
        let mut code_hashes = self.code_hashes.lock();
        for CodeUse::Call { code_hash, .. } | CodeUse::Prefetch { code_hash, .. } in code_uses {
            if code_hashes.len() < MAX_REQUESTED_MODULE_COUNT {
                code_hashes.insert(*code_hash);
            }
        }
    }

    pub fn take_modules(&self) -> Vec<Hash> {
        Vec::from_iter(std::mem::take(&mut *self.code_hashes.lock()))
    }

    /// Returns the unexpired transactions that were stopped `rotation_slots` or more before `slot`.
    pub fn list_circulated(&self, slot: u64, rotation_slots: u64) -> BTreeSet<TransactionId> {
        let mut runs = self.runs.lock();
        runs.retain(|_, run| run.expiry_slot >= slot);
        (runs.iter())
            .filter(|(_, run)| slot >= run.slot.saturating_add(rotation_slots))
            .map(|(id, _)| *id)
            .collect()
    }
}
