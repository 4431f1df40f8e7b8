//! Wakes the open streams when a block becomes final, those that it has receipts for first.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use ahash::HashMap;
use parking_lot::Mutex;
use tokio::sync::{Notify, Semaphore};

use crate::context::Context;
use crate::indexed_block::TransactionFilter;
use crate::wake_pacing::wake_in_batches;

/// The number of streams that may be scheduled at once to send a backlog or a large block.
const MAX_BULK_STREAMS: usize = 4;

pub struct Subscriber {
    pub filter: TransactionFilter,
    /// Whether a block without a matching receipt gives no event.
    pub should_skip_empty: bool,
    /// The first block that has been neither sent nor skipped.
    pub next_height: AtomicU64,
    pub last_height: u64,
    pub connection_id: u64,
    pub signal: Arc<Notify>,
}

pub struct Subscribers {
    by_address: Mutex<HashMap<usize, Arc<Subscriber>>>,
    bulk_permits: Semaphore,
}

impl Default for Subscribers {
    fn default() -> Self {
        Self {
            by_address: Mutex::default(),
            bulk_permits: Semaphore::new(MAX_BULK_STREAMS),
        }
    }
}

impl Subscribers {
    pub fn add_subscriber(&self, subscriber: &Arc<Subscriber>) {
        self.by_address
            .lock()
            .insert(Arc::as_ptr(subscriber).addr(), subscriber.clone());
    }

    pub fn remove_subscriber(&self, subscriber: &Arc<Subscriber>) {
        self.by_address
            .lock()
            .remove(&Arc::as_ptr(subscriber).addr());
    }

    /// Waits until the I/O threads have served everything else, in turn with the other callers. Any
    /// number of streams with much to send therefore delay a request by only a few chunks.
    pub async fn wait_for_bulk_turn(&self) {
        let _permit = self.bulk_permits.acquire().await;
        tokio::task::yield_now().await;
    }
}

pub async fn wake_subscribers(context: Arc<Context>) {
    let mut height = context.get_head().chain_state.header.height;
    loop {
        context.wait_for_height(height + 1).await;
        let head = context.get_head();
        height = head.chain_state.header.height;
        let mut signals = Vec::new();
        for subscriber in context.subscribers.by_address.lock().values() {
            let has_match = (head.block.as_ref())
                .is_none_or(|block| block.find_match(&subscriber.filter, 0).is_some());
            let is_skipped = !has_match
                && subscriber.should_skip_empty
                && height < subscriber.last_height
                && (subscriber.next_height)
                    .compare_exchange(height, height + 1, Ordering::Relaxed, Ordering::Relaxed)
                    .is_ok();
            if !is_skipped {
                // One sender's receipts, other receipts, and no receipts.
                let priority = if has_match {
                    usize::from(subscriber.filter.sender.is_none())
                } else {
                    2
                };
                signals.push((
                    (priority, subscriber.connection_id),
                    subscriber.signal.clone(),
                ));
            }
        }
        drop(head);
        // The events of one HTTP/2 connection then share their writes.
        signals.sort_unstable_by_key(|(order, _)| *order);
        wake_in_batches(signals.into_iter().map(|(_, signal)| signal).collect()).await;
    }
}
