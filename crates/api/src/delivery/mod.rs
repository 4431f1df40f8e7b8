//! Tells sockets, streams and waiting requests which final blocks concern them.
//!
//! They are indexed by transaction id and by filter key, so a block costs only what it delivers.
//! No receiver holds a block while it is slow: a watcher gets a copy of its entry, and a subscriber
//! reads the block itself.

mod registry;
mod socket_retention;
mod task;
mod wake_queue;
mod watchers;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering};

use meterchain_models::TransactionResult;
use meterchain_types::TransactionId;
use parking_lot::Mutex;
use tokio::sync::Notify;

use self::registry::Registry;
pub use self::task::deliver_blocks;
pub use self::wake_queue::{WakeQueue, Wakeups};
pub use self::watchers::Notice;
use self::watchers::Watchers;
use crate::limits::Lease;
use crate::queries::indexed_block::IndexedBlock;
use crate::queries::postings::{FilterField, FilterKey};

/// The most certified blocks that are delivered beyond the applied height.
const MAX_UNAPPLIED_BLOCK_COUNT: u64 = 16;
/// The most that are queued beyond it.
const MAX_QUEUED_BLOCK_COUNT: u64 = 2 * MAX_UNAPPLIED_BLOCK_COUNT;

/// Where one socket, stream or request gets its notices.
#[derive(Default)]
pub struct Inbox {
    /// Whether it reports certified blocks that the node has not applied yet.
    pub accepts_unapplied: bool,
    /// The watched transactions that a block may have decided.
    pub notices: Mutex<Vec<Notice>>,
    /// The refusals of a socket's submissions.
    pub refusals: Mutex<Vec<(TransactionResult, Lease)>>,
    /// The latest height that any of its subscribers has marked.
    pub marked_height: AtomicU64,
    pub signal: Notify,
    awaits_broadcast: AtomicBool,
}

impl Inbox {
    pub fn for_socket() -> Self {
        Self {
            accepts_unapplied: true,
            ..Self::default()
        }
    }
}

/// The shared part of a subscription.
pub struct Subscriber {
    pub inbox: Arc<Inbox>,
    /// Covers every delivered block with one of its keys, since the range was last taken.
    pub marked_heights: Mutex<Option<Range<u64>>>,
}

/// The blocks that a subscriber is told of.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Interest {
    Key(FilterKey),
    Height(u64),
    EveryBlock,
}

#[derive(Default)]
struct Subscribers {
    by_interest: Registry<Interest, Subscriber>,
    /// A block is indexed only by the fields that have subscribers.
    subscriber_counts: [usize; FilterField::ALL.len()],
}

pub struct Delivery {
    pub wake_queue: WakeQueue,
    watchers: Watchers,
    subscribers: Mutex<Subscribers>,
    /// The latest delivered block. It changes only under the lock of `subscribers`.
    height: AtomicU64,
    /// The latest block that was delivered after it was applied.
    applied_height: AtomicU64,
    system_call_height: AtomicU64,
    watcher_count: AtomicUsize,
    dismisses_sockets: AtomicBool,
    certified_blocks: Mutex<BTreeMap<u64, IndexedBlock>>,
    signal: Notify,
}

impl Delivery {
    pub fn new(height: u64) -> Self {
        Self {
            wake_queue: WakeQueue::default(),
            watchers: Watchers::default(),
            subscribers: Mutex::default(),
            applied_height: height.into(),
            height: height.into(),
            system_call_height: 0.into(),
            watcher_count: 0.into(),
            dismisses_sockets: false.into(),
            certified_blocks: Mutex::default(),
            signal: Notify::new(),
        }
    }

    /// Returns the height of the latest delivered block, which can be above the applied height. A
    /// head that is read afterwards has the ABIs of every block up to it.
    pub fn get_height(&self) -> u64 {
        self.height.load(Ordering::Acquire)
    }

    /// Returns the lowest height whose block is still needed for notices.
    pub fn get_first_needed_height(&self) -> u64 {
        self.applied_height.load(Ordering::Acquire) + 1
    }

    /// Returns the height of the latest block with a system call that was delivered before it was
    /// applied. Only such a call can change keys, bans and allowances.
    pub fn get_system_call_height(&self) -> u64 {
        self.system_call_height.load(Ordering::Acquire)
    }

    /// Returns how many transactions were watched when the latest block arrived.
    pub fn get_watcher_count(&self) -> usize {
        self.watcher_count.load(Ordering::Relaxed)
    }

    /// Returns whether the delivered blocks are too old for the open sockets to stay.
    pub fn dismisses_sockets(&self) -> bool {
        self.dismisses_sockets.load(Ordering::Acquire)
    }

    /// Takes a certified block. One that is too far ahead is delivered once it has been applied.
    pub fn queue_certified_block(&self, block: IndexedBlock, applied_height: u64) {
        let height = block.block.header.height;
        if height > self.get_height() && height <= applied_height + MAX_QUEUED_BLOCK_COUNT {
            self.certified_blocks.lock().insert(height, block);
            self.signal.notify_one();
        }
    }

    /// Makes the delivery task read the head again.
    pub fn notify_head_change(&self) {
        self.signal.notify_one();
    }

    /// Only blocks that are delivered or applied after this call give a notice.
    pub fn add_watcher(&self, id: TransactionId, inbox: &Arc<Inbox>) {
        self.watchers.add_watcher(id, inbox);
    }

    pub fn remove_watcher(&self, id: TransactionId, inbox: &Arc<Inbox>) {
        self.watchers.remove_watcher(id, inbox);
    }

    pub fn is_watched(&self, id: &TransactionId) -> bool {
        self.watchers.has_watcher(id)
    }

    /// Gives the watchers of `id` a [`Notice::Lookup`].
    pub fn request_lookup(&self, id: TransactionId) {
        self.watchers.request_lookup(id);
    }

    /// Returns the first height that is marked if it has one of `interests`.
    pub fn add_subscriber(&self, interests: &[Interest], subscriber: &Arc<Subscriber>) -> u64 {
        let mut subscribers = self.subscribers.lock();
        for interest in interests {
            subscribers.by_interest.add_member(*interest, subscriber);
            if let Interest::Key(key) = interest {
                subscribers.subscriber_counts[key.field as usize] += 1;
            }
        }
        self.get_height() + 1
    }

    pub fn remove_subscriber(&self, interests: &[Interest], subscriber: &Arc<Subscriber>) {
        let mut subscribers = self.subscribers.lock();
        for interest in interests {
            subscribers.by_interest.remove_member(*interest, subscriber);
            if let Interest::Key(key) = interest {
                subscribers.subscriber_counts[key.field as usize] -= 1;
            }
        }
    }
}
