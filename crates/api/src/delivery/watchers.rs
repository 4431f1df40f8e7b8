//! The inboxes that wait for each transaction, and the notices that a block gives them.

use std::sync::Arc;

use meterchain_storage::StoredTransaction;
use meterchain_types::{Block, TransactionId};
use parking_lot::Mutex;

use super::Inbox;
use super::registry::Registry;
use super::wake_queue::Wakeups;
use crate::queries::indexed_block::estimate_entry_bytes;

/// The I/O threads add and remove watchers while a block is matched.
const SHARD_COUNT: usize = 32;
/// A notice has no lease, so a larger entry is not copied.
const MAX_COPIED_ENTRY_BYTES: usize = 2 << 10;

/// Tells an inbox that a watched transaction may be decided.
#[derive(Clone)]
pub enum Notice {
    /// Its entry, so that a watcher that is late needs neither the block nor the disk.
    Final(Arc<StoredTransaction>),
    /// The watcher has to search for it.
    Search(TransactionId),
    /// Like `Search`, but a gateway asks its follower, because its own blocks can lack the entry.
    Lookup(TransactionId),
}

impl Notice {
    pub fn get_id(&self) -> TransactionId {
        match self {
            Self::Final(stored) => stored.entry.transaction.id(),
            Self::Search(id) | Self::Lookup(id) => *id,
        }
    }
}

#[derive(Default)]
pub struct Watchers([Mutex<Registry<TransactionId, Inbox>>; SHARD_COUNT]);

impl Watchers {
    fn get_shard(&self, id: &TransactionId) -> &Mutex<Registry<TransactionId, Inbox>> {
        let [.., last_byte] = id.0;
        &self.0[usize::from(last_byte) % SHARD_COUNT]
    }

    pub fn add_watcher(&self, id: TransactionId, inbox: &Arc<Inbox>) {
        self.get_shard(&id).lock().add_member(id, inbox);
    }

    pub fn remove_watcher(&self, id: TransactionId, inbox: &Arc<Inbox>) {
        self.get_shard(&id).lock().remove_member(id, inbox);
    }

    pub fn has_watcher(&self, id: &TransactionId) -> bool {
        !self.get_shard(id).lock().get_members(id).is_empty()
    }

    pub fn request_lookup(&self, id: TransactionId) {
        for inbox in self.get_shard(&id).lock().get_members(&id) {
            inbox.notices.lock().push(Notice::Lookup(id));
            inbox.signal.notify_one();
        }
    }

    pub fn count_ids(&self) -> usize {
        (self.0.iter().map(|shard| shard.lock().get_key_count())).sum()
    }

    /// Gives each entry of `block` to its watchers. Only sockets get one unless it `is_applied`.
    pub fn notify_entries(&self, block: &Block, is_applied: bool, wakeups: &mut Wakeups) {
        // The cache misses of a loop without locks overlap.
        let ids = Vec::from_iter(block.entries.iter().map(|entry| entry.transaction.id()));
        for (id, entry) in ids.into_iter().zip(block.entries.iter()) {
            let create_notice = || match estimate_entry_bytes(entry) > MAX_COPIED_ENTRY_BYTES {
                true => Notice::Search(id),
                false => Notice::Final(Arc::new(StoredTransaction {
                    height: block.header.height,
                    slot: block.header.slot,
                    entry: entry.clone(),
                })),
            };
            let (shard, mut notice) = (self.get_shard(&id).lock(), None);
            let inboxes = shard.get_members(&id);
            for inbox in (inboxes.iter()).filter(|inbox| is_applied || inbox.accepts_unapplied) {
                let notice = notice.get_or_insert_with(create_notice);
                inbox.notices.lock().push(notice.clone());
                wakeups.add_inbox(inbox, inboxes.len());
            }
        }
    }

    /// Makes the watchers of each id for which `is_due` holds search for it.
    pub fn request_searches(&self, is_due: impl Fn(&TransactionId) -> bool, wakeups: &mut Wakeups) {
        for shard in &self.0 {
            for (id, inboxes) in shard.lock().iter_entries().filter(|(id, _)| is_due(id)) {
                for inbox in inboxes {
                    inbox.notices.lock().push(Notice::Lookup(*id));
                    wakeups.add_inbox(inbox, inboxes.len());
                }
            }
        }
    }
}
