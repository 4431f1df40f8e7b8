//! Wakes the requests that wait for transactions, so that a block costs only those that it decides.

use std::collections::hash_map::Entry;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use ahash::HashMap;
use meterchain_types::{Block, TransactionId};
use parking_lot::Mutex;
use smallvec::SmallVec;
use tokio::sync::Notify;

use crate::context::Context;
use crate::wake_pacing::wake_in_batches;

#[derive(Default)]
pub struct Waiters {
    by_id: Mutex<HashMap<TransactionId, Signals>>,
    request_count: AtomicUsize,
}

/// Sorted by address, since any number of requests can wait for one id.
type Signals = SmallVec<[Arc<Notify>; 1]>;

/// A request's interest in some transactions, which ends when it is dropped.
pub struct Registration<'a> {
    waiters: &'a Waiters,
    ids: SmallVec<[TransactionId; 1]>,
    /// Notified when a block may have decided one of the transactions.
    pub signal: Arc<Notify>,
}

impl Waiters {
    pub fn get_request_count(&self) -> usize {
        self.request_count.load(Ordering::Relaxed)
    }

    /// Returns the signals of the requests that wait for a transaction of `block`.
    pub fn list_signals(&self, block: &Block) -> Vec<Arc<Notify>> {
        let waiters = self.by_id.lock();
        if waiters.is_empty() {
            return Vec::new();
        }
        let ids = block.entries.iter().map(|entry| entry.transaction.id());
        let signals = ids.filter_map(|id| waiters.get(&id)).flatten();
        let mut signals: Vec<_> = signals.cloned().collect();
        signals.dedup_by(|left, right| Arc::ptr_eq(left, right));
        signals
    }

    pub fn register_ids(&self, ids: impl Iterator<Item = TransactionId>) -> Registration<'_> {
        let mut ids: SmallVec<[_; 1]> = ids.collect();
        ids.sort_unstable();
        ids.dedup();
        self.request_count.fetch_add(1, Ordering::Relaxed);
        let (signal, mut waiters) = (Arc::new(Notify::new()), self.by_id.lock());
        for id in &ids {
            let signals = waiters.entry(*id).or_default();
            let index = signals.partition_point(|other| Arc::as_ptr(other) < Arc::as_ptr(&signal));
            signals.insert(index, signal.clone());
        }
        Registration {
            waiters: self,
            ids,
            signal,
        }
    }
}

impl Drop for Registration<'_> {
    fn drop(&mut self) {
        self.waiters.request_count.fetch_sub(1, Ordering::Relaxed);
        let mut waiters = self.waiters.by_id.lock();
        for id in &self.ids {
            if let Entry::Occupied(mut entry) = waiters.entry(*id) {
                let signals = entry.get_mut();
                if let Ok(index) =
                    signals.binary_search_by_key(&Arc::as_ptr(&self.signal), Arc::as_ptr)
                {
                    signals.remove(index);
                }
                if signals.is_empty() {
                    entry.remove();
                }
            }
        }
    }
}

/// Wakes the waiters of each final block's transactions, and of those that it has outlived.
pub async fn wake_waiters(context: Arc<Context>) {
    let mut height = context.get_head().chain_state.header.height;
    loop {
        context.wait_for_height(height + 1).await;
        let header = context.get_head().chain_state.header.clone();
        let blocks: Option<Vec<_>> = (height + 1..=header.height)
            .map(|height| context.recent_blocks.get_block(height))
            .collect();
        height = header.height;
        let mut signals: Vec<_> = (blocks.iter().flatten())
            .flat_map(|block| context.waiters.list_signals(&block.block))
            .collect();
        {
            let waiters = context.waiters.by_id.lock();
            // After a gap in the blocks, any transaction may be final.
            let others = (waiters.iter())
                .filter(|(id, _)| blocks.is_none() || id.expiry_slot() < header.slot);
            signals.extend(others.flat_map(|(_, signals)| signals).cloned());
        }
        drop(blocks);
        signals.dedup_by(|left, right| Arc::ptr_eq(left, right));
        wake_in_batches(signals).await;
    }
}
