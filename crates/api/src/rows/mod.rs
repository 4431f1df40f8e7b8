//! Row subscriptions: a query's rows at one height, and then each final block's changes to them.
//!
//! All subscriptions with one query share a [`Feed`], so a change is computed and encoded once. The
//! feeds are kept current from the writes of each block, whichever call has made them.

mod catch_up;
mod feed;
mod prefix_join;
mod query;
mod subscription;
mod updater;
mod window;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use ahash::HashMap;
use parking_lot::Mutex;

pub use self::feed::Update;
use self::feed::{Feed, Member};
use self::query::RowQuery;
pub use self::subscription::{RowMessage, RowSubscription};
use self::updater::Updater;
pub use self::updater::update_feeds;
use crate::delivery::{Inbox, WakeQueue};

/// The feeds of one node.
#[derive(Default)]
pub struct RowHub {
    feeds: Mutex<HashMap<Arc<RowQuery>, Arc<Feed>>>,
    progress: Arc<Progress>,
    updater: Updater,
}

impl RowHub {
    pub fn count_feeds(&self) -> usize {
        self.feeds.lock().len()
    }

    /// Returns the feed of `query` and the index of `member` in it.
    fn join_feed(&self, query: RowQuery, member: Member) -> (Arc<Feed>, usize) {
        let mut feeds = self.feeds.lock();
        if let Some(feed) = feeds.get(&query).filter(|feed| !feed.has_failed()) {
            return (feed.clone(), feed.add_member(member));
        }
        let feed = Arc::new(Feed::new(query.into(), self.progress.clone()));
        let index = feed.add_member(member);
        feeds.insert(feed.query.clone(), feed.clone());
        drop(feeds);
        catch_up::start_catch_up(feed.clone(), None);
        (feed, index)
    }

    fn leave_feed(&self, feed: &Arc<Feed>, index: usize) {
        let mut feeds = self.feeds.lock();
        if !feed.remove_member(index) {
            return;
        }
        if (feeds.get(&feed.query)).is_some_and(|listed| Arc::ptr_eq(listed, feed)) {
            feeds.remove(&feed.query);
        }
        drop(feeds);
        self.updater.close_feed(feed.clone());
    }
}

/// The height up to which every current feed is complete, so that a block need not visit the feeds
/// that it does not change.
#[derive(Default)]
struct Progress {
    height: AtomicU64,
    waiting_inboxes: Mutex<HashMap<usize, Arc<Inbox>>>,
}

impl Progress {
    fn get_height(&self) -> u64 {
        self.height.load(Ordering::Acquire)
    }

    fn set_height(&self, height: u64, wakeups: &mut WakeQueue) {
        let mut inboxes = self.waiting_inboxes.lock();
        self.height.store(height, Ordering::Release);
        for inbox in std::mem::take(&mut *inboxes).values() {
            wakeups.add_inbox(inbox, usize::MAX);
        }
    }

    /// Signals `inbox` at the next block, which can have followed `seen_height` already.
    fn signal_after(&self, seen_height: u64, inbox: &Arc<Inbox>) {
        let mut inboxes = self.waiting_inboxes.lock();
        match self.get_height() > seen_height {
            true => inbox.signal.notify_one(),
            false => drop(inboxes.insert(Arc::as_ptr(inbox).addr(), inbox.clone())),
        }
    }
}
