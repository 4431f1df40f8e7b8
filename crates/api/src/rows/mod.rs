//! Row subscriptions: a query's rows at one height, and then each final block's changes to them.
//!
//! All subscriptions with one query share a [`Feed`], so a change is computed and encoded once. The
//! feeds are kept current from the writes of each block, whichever call has made them.

mod catch_up;
mod feed;
mod link_watches;
mod prefix_join;
mod query;
mod remote_feeds;
mod subscription;
mod updater;
mod window;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use ahash::HashMap;
use parking_lot::Mutex;

pub use self::feed::Update;
use self::feed::{Feed, Member};
pub use self::link_watches::{WatchCommand, serve_watches};
pub use self::query::RowQuery;
use self::remote_feeds::RemoteFeeds;
pub use self::remote_feeds::{RowsRefusal, accept_rows};
pub use self::subscription::{RowMessage, RowSubscription};
use self::updater::Updater;
use crate::context::Context;
use crate::delivery::{Inbox, Wakeups};

/// The feeds of one node.
#[derive(Default)]
pub struct RowHub {
    feeds: Mutex<HashMap<Arc<RowQuery>, Arc<Feed>>>,
    progress: Arc<Progress>,
    next_feed_number: AtomicU64,
    /// Idle on a gateway.
    updater: Updater,
    /// Idle on any other node.
    remote_feeds: RemoteFeeds,
}

/// Keeps the feeds current. It never returns.
pub async fn update_feeds(context: Arc<Context>) {
    match context.gateway {
        Some(_) => remote_feeds::update_remote_feeds(context).await,
        None => updater::update_local_feeds(context).await,
    }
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
        let upstream = member
            .caller
            .context
            .gateway
            .as_ref()
            .map(|gateway| gateway.upstream.clone());
        let number = self.next_feed_number.fetch_add(1, Ordering::Relaxed);
        let feed = Arc::new(Feed::new(number, query.into(), self.progress.clone()));
        let index = feed.add_member(member);
        feeds.insert(feed.query.clone(), feed.clone());
        drop(feeds);
        match upstream {
            Some(upstream) => {
                self.remote_feeds.insert_feed(feed.clone());
                upstream.watch_rows(number, feed.query.clone());
            }
            None => catch_up::start_catch_up(feed.clone(), None),
        }
        (feed, index)
    }

    fn leave_feed(&self, context: &Context, feed: &Arc<Feed>, index: usize) {
        let mut feeds = self.feeds.lock();
        if !feed.remove_member(index) {
            return;
        }
        if (feeds.get(&feed.query)).is_some_and(|listed| Arc::ptr_eq(listed, feed)) {
            feeds.remove(&feed.query);
        }
        drop(feeds);
        match &context.gateway {
            Some(gateway) => {
                gateway.upstream.unwatch_rows(feed.number);
                self.remote_feeds.remove_feed(feed);
            }
            None => self.updater.close_feed(feed.clone()),
        }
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

    fn set_height(&self, height: u64, wakeups: &mut Wakeups) {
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
