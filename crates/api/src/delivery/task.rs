//! The task that hands out the notices of each block, in the order of heights.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use meterchain_types::{Block, Name};
use tokio::time::timeout;

use super::socket_retention::SocketRetention;
use super::wake_queue::Wakeups;
use super::{Delivery, Interest, MAX_UNAPPLIED_BLOCK_COUNT, Subscriber, Subscribers};
use crate::limits::ConnectionTable;
use crate::queries::indexed_block::IndexedBlock;
use crate::queries::postings::FilterField;
use crate::queries::state_source::StateSource;

/// Delivers each block when it is certified or applied, whichever comes first. It never returns.
pub async fn deliver_blocks(
    source: &StateSource,
    delivery: &Delivery,
    connections: &ConnectionTable,
) {
    let (mut applied_height, mut status) = (delivery.get_height(), None);
    let mut retention = SocketRetention::default();
    loop {
        let (head, mut wakeups) = (source.get_head(), Wakeups::default());
        let header = &head.chain_state.header;
        let previous_heights = (applied_height, delivery.get_height());
        if header.height > applied_height {
            let heights = applied_height + 1..header.height + 1;
            deliver_applied_blocks(source, delivery, heights, header.slot, &mut wakeups);
            applied_height = header.height;
            (delivery.applied_height).store(applied_height, Ordering::Release);
        }
        while delivery.get_height() < applied_height + MAX_UNAPPLIED_BLOCK_COUNT
            && let Some(block) = take_certified_block(source, delivery)
        {
            deliver_block(source, delivery, &block, false, &mut wakeups);
        }
        if previous_heights != (applied_height, delivery.get_height()) {
            source.progress.send_replace(());
        }
        let retention_time = retention.compute_remaining_time(source, &head, delivery.get_height());
        let (health, dismisses_sockets) = (head.get_health(), retention_time.is_zero());
        (delivery.dismisses_sockets).store(dismisses_sockets, Ordering::Release);
        let new_status = (
            health.is_stale,
            dismisses_sockets,
            health.may_be_abandoned,
            head.chain_state.epoch.protocol_version,
        );
        if status.replace(new_status) != Some(new_status) {
            connections.notify_status_change();
        }
        let staleness_time = match health.is_stale {
            false => Some(head.max_age.saturating_sub(health.age)),
            true => (!dismisses_sockets).then_some(retention_time),
        };
        drop(head);
        delivery.wake_queue.push_wakeups(wakeups);
        match staleness_time {
            Some(duration) => drop(timeout(duration, delivery.signal.notified()).await),
            None => delivery.signal.notified().await,
        }
    }
}

fn deliver_applied_blocks(
    source: &StateSource,
    delivery: &Delivery,
    heights: Range<u64>,
    slot: u64,
    wakeups: &mut Wakeups,
) {
    let blocks: Option<Vec<_>> = (heights.clone())
        .map(|height| source.recent_blocks.get_block(height))
        .collect();
    for block in blocks.iter().flatten() {
        deliver_block(source, delivery, block, true, wakeups);
    }
    let has_gap = blocks.is_none();
    // After a snapshot, or when blocks have left the cache, everyone searches for themselves.
    if has_gap {
        let subscribers = delivery.subscribers.lock();
        subscribers.mark_all_subscribers(&heights, wakeups);
        (delivery.height).fetch_max(heights.end - 1, Ordering::Release);
    }
    (delivery.watchers).request_searches(|id| has_gap || id.expiry_slot() < slot, wakeups);
}

/// Returns the block after the delivered height, if it is certified. A block with a deployment is
/// delivered only once it is applied, because later receipts need its ABI.
fn take_certified_block(source: &StateSource, delivery: &Delivery) -> Option<Arc<IndexedBlock>> {
    let height = delivery.get_height() + 1;
    let block = {
        let mut blocks = delivery.certified_blocks.lock();
        blocks.retain(|queued_height, _| *queued_height >= height);
        blocks.remove(&height)?
    };
    // The relay verifies only the certificate, and a recovery can have abandoned this node's branch.
    let head = source.get_head();
    if head.get_health().has_diverged
        || source.find_block_reference(&head, height - 1)?.id != block.block.header.parent_id
        || list_system_actions(&block.block).any(|action| action.as_str() == "deploy")
    {
        return None;
    }
    if block.has_system_call() {
        (delivery.system_call_height).store(height, Ordering::Release);
    }
    Some(source.recent_blocks.insert_block(block))
}

fn list_system_actions(block: &Block) -> impl Iterator<Item = Name> {
    (block.entries.iter())
        .filter(|entry| entry.transaction.contract == Name::SYSTEM)
        .map(|entry| entry.transaction.action)
}

fn deliver_block(
    source: &StateSource,
    delivery: &Delivery,
    block: &IndexedBlock,
    is_applied: bool,
    wakeups: &mut Wakeups,
) {
    let height = block.block.header.height;
    if height > delivery.get_height() {
        // Indexing can take milliseconds, so it is done before the lock. A failure recurs below.
        let counts = delivery.subscribers.lock().subscriber_counts;
        list_subscribed_fields(counts).for_each(|field| drop(source.get_postings(block, field)));
        let subscribers = delivery.subscribers.lock();
        subscribers.mark_subscribers(source, block, wakeups);
        delivery.height.store(height, Ordering::Release);
    }
    let watcher_count = delivery.watchers.count_ids();
    if watcher_count > 0 {
        (delivery.watchers).notify_entries(&block.block, is_applied, wakeups);
    }
    (delivery.watcher_count).store(watcher_count, Ordering::Relaxed);
}

fn list_subscribed_fields(
    subscriber_counts: [usize; FilterField::ALL.len()],
) -> impl Iterator<Item = FilterField> {
    (FilterField::ALL.into_iter()).filter(move |field| subscriber_counts[*field as usize] > 0)
}

impl Subscribers {
    fn mark_subscribers(&self, source: &StateSource, block: &IndexedBlock, wakeups: &mut Wakeups) {
        let height = block.block.header.height;
        let heights = height..height + 1;
        let mark_members = |interest: Interest, wakeups: &mut Wakeups| {
            mark_heights(self.by_interest.get_members(&interest), &heights, wakeups);
        };
        for field in list_subscribed_fields(self.subscriber_counts) {
            match source.get_postings(block, field) {
                Ok(postings) => {
                    (postings.iter_keys()).for_each(|key| mark_members(Interest::Key(key), wakeups))
                }
                // Each subscriber then meets the fault itself, instead of missing an event.
                Err(_) => self.mark_all_subscribers(&heights, wakeups),
            }
        }
        mark_members(Interest::Height(height), wakeups);
        mark_members(Interest::EveryBlock, wakeups);
    }

    fn mark_all_subscribers(&self, heights: &Range<u64>, wakeups: &mut Wakeups) {
        for (_, subscribers) in self.by_interest.iter_entries() {
            mark_heights(subscribers, heights, wakeups);
        }
    }
}

fn mark_heights(subscribers: &[Arc<Subscriber>], heights: &Range<u64>, wakeups: &mut Wakeups) {
    for subscriber in subscribers {
        let mut marked_heights = subscriber.marked_heights.lock();
        let marked = marked_heights.get_or_insert(heights.clone());
        marked.end = marked.end.max(heights.end);
        (subscriber.inbox.marked_height).fetch_max(marked.end - 1, Ordering::Relaxed);
        wakeups.add_inbox(&subscriber.inbox, subscribers.len());
    }
}
