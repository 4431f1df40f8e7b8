//! Orders the inboxes that a block wakes, so that no number of subscribers delays a player's receipt.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use super::Inbox;

/// New requests and new blocks are served between batches of this size.
const BATCH_SIZE: usize = 32;
/// Each batch waits for all ready tasks, so under load batches are too rare to keep up with the
/// blocks. After this time, the remaining personal inboxes are woken together.
const MAX_PACING_DURATION: Duration = Duration::from_millis(100);
/// An id or a key with at most this many inboxes is one player's own.
const MAX_PERSONAL_AUDIENCE: usize = 8;

#[derive(Default)]
pub struct WakeQueue {
    personal: VecDeque<Arc<Inbox>>,
    /// Present while `personal` is being woken.
    pacing_end_time: Option<Instant>,
    /// It can fall behind the blocks, so it holds each inbox only once.
    broadcast: VecDeque<Arc<Inbox>>,
}

impl WakeQueue {
    /// Queues `inbox`, which is one of `audience` that get the same notice.
    pub fn add_inbox(&mut self, inbox: &Arc<Inbox>, audience: usize) {
        if audience > MAX_PERSONAL_AUDIENCE {
            if !inbox.awaits_broadcast.swap(true, Ordering::Relaxed) {
                self.broadcast.push_back(inbox.clone());
            }
        } else if !(self.personal.back()).is_some_and(|last| Arc::ptr_eq(last, inbox)) {
            self.personal.push_back(inbox.clone());
        }
    }

    /// Wakes the next batch, and returns whether there was one.
    pub fn wake_batch(&mut self) -> bool {
        let is_broadcast = self.personal.is_empty();
        let queue = match is_broadcast {
            true => &mut self.broadcast,
            false => &mut self.personal,
        };
        let now = Instant::now();
        let end_time = (self.pacing_end_time.take()).unwrap_or(now + MAX_PACING_DURATION);
        let count = match now < end_time {
            true => queue.len().min(BATCH_SIZE),
            false => queue.len(),
        };
        for inbox in queue.drain(..count) {
            if is_broadcast {
                inbox.awaits_broadcast.store(false, Ordering::Relaxed);
            }
            inbox.signal.notify_one();
        }
        self.pacing_end_time = (!self.personal.is_empty()).then_some(end_time);
        count > 0
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn player_is_woken_ahead_of_a_backlog_that_does_not_grow() {
        let (mut queue, player) = (WakeQueue::default(), Arc::default());
        let audience = Vec::from_iter((0..1_000).map(|_| Arc::<Inbox>::default()));
        let is_woken = |inbox: &Arc<Inbox>| inbox.signal.notified().now_or_never().is_some();
        for _ in 0..3 {
            (audience.iter()).for_each(|inbox| queue.add_inbox(inbox, audience.len()));
            queue.add_inbox(&player, 1);
            assert!(queue.wake_batch() && is_woken(&player));
            assert_eq!(queue.broadcast.len(), audience.len());
        }
        while queue.wake_batch() {}
        assert!(audience.iter().all(is_woken));
    }

    #[test]
    fn players_are_woken_together_once_batches_are_rare() {
        let (mut queue, spectator) = (WakeQueue::default(), Arc::default());
        for _ in 0..2 {
            (0..1_000).for_each(|_| queue.add_inbox(&Arc::default(), 1));
            queue.add_inbox(&spectator, 1_000);
            assert!(queue.wake_batch());
            assert_eq!(queue.personal.len(), 1_000 - BATCH_SIZE);
            queue.pacing_end_time = (queue.pacing_end_time).map(|time| time - MAX_PACING_DURATION);
            assert!(queue.wake_batch());
            assert_eq!((queue.personal.len(), queue.broadcast.len()), (0, 1));
        }
    }
}
