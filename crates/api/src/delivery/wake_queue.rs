//! Orders the inboxes that blocks wake, so that no number of subscribers delays a player's receipt.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::task::yield_now;

use super::Inbox;
use crate::limits::WakeModerator;

/// New requests and new blocks are served between batches of this size.
const BATCH_SIZE: usize = 32;
/// Each batch waits for all ready tasks, so under load batches are too rare to keep up with the
/// blocks. After this time, the remaining personal inboxes are woken together.
const MAX_PACING_DURATION: Duration = Duration::from_millis(100);
/// An id or a key with at most this many inboxes is one player's own.
const MAX_PERSONAL_AUDIENCE: usize = 8;

/// The inboxes of one block. None is woken before it has all of its notices, so each socket writes once.
#[derive(Default)]
pub struct Wakeups {
    personal: Vec<Arc<Inbox>>,
    broadcast: Vec<Arc<Inbox>>,
}

impl Wakeups {
    /// Adds `inbox`, which is one of `audience` that get the same notice.
    pub fn add_inbox(&mut self, inbox: &Arc<Inbox>, audience: usize) {
        let inboxes = match audience > MAX_PERSONAL_AUDIENCE {
            true => &mut self.broadcast,
            false => &mut self.personal,
        };
        if !(inboxes.last()).is_some_and(|last| Arc::ptr_eq(last, inbox)) {
            inboxes.push(inbox.clone());
        }
    }
}

#[derive(Default)]
pub struct WakeQueue {
    state: Mutex<QueueState>,
    signal: Notify,
}

#[derive(Default)]
struct QueueState {
    personal: VecDeque<Arc<Inbox>>,
    /// Present while `personal` is being woken.
    pacing_end_time: Option<Instant>,
    /// It can fall behind the blocks, so it holds each inbox only once.
    broadcast: VecDeque<Arc<Inbox>>,
}

impl WakeQueue {
    pub fn push_wakeups(&self, mut wakeups: Wakeups) {
        (wakeups.broadcast).retain(|inbox| !inbox.awaits_broadcast.swap(true, Ordering::AcqRel));
        if wakeups.personal.is_empty() && wakeups.broadcast.is_empty() {
            return;
        }
        let mut state = self.state.lock();
        state.personal.extend(wakeups.personal);
        state.broadcast.extend(wakeups.broadcast);
        drop(state);
        self.signal.notify_waiters();
    }

    /// Wakes the queued inboxes, and never returns. Each I/O thread needs a task that calls it: with
    /// one for all, the other threads fall asleep after each batch.
    pub async fn wake_inboxes(&self, moderator: &WakeModerator) {
        loop {
            let push = self.signal.notified();
            if self.wake_batch(Instant::now()) == 0 {
                push.await;
                continue;
            }
            moderator.end_pause();
            yield_now().await;
        }
    }

    /// Returns the number of inboxes that it has woken.
    fn wake_batch(&self, now: Instant) -> usize {
        let mut state = self.state.lock();
        let end_time = (state.pacing_end_time.take()).unwrap_or(now + MAX_PACING_DURATION);
        let is_broadcast = state.personal.is_empty();
        let queue = match is_broadcast {
            true => &mut state.broadcast,
            false => &mut state.personal,
        };
        let count = match now < end_time {
            true => queue.len().min(BATCH_SIZE),
            false => queue.len(),
        };
        let batch = Vec::from_iter(queue.drain(..count));
        state.pacing_end_time = (!state.personal.is_empty()).then_some(end_time);
        drop(state);
        for inbox in batch {
            if is_broadcast {
                // The swap makes the notices of a push that has skipped this inbox visible.
                inbox.awaits_broadcast.swap(false, Ordering::AcqRel);
            }
            inbox.signal.notify_one();
        }
        count
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    fn create_inboxes(count: usize) -> Vec<Arc<Inbox>> {
        Vec::from_iter((0..count).map(|_| Arc::default()))
    }

    fn push_block(queue: &WakeQueue, players: &[Arc<Inbox>], audience: &[Arc<Inbox>]) {
        let mut wakeups = Wakeups::default();
        (audience.iter()).for_each(|inbox| wakeups.add_inbox(inbox, audience.len()));
        (players.iter()).for_each(|inbox| wakeups.add_inbox(inbox, 1));
        queue.push_wakeups(wakeups);
    }

    #[test]
    fn player_is_woken_ahead_of_a_backlog_that_does_not_grow() {
        let (queue, now) = (WakeQueue::default(), Instant::now());
        let (players, audience) = (create_inboxes(1), create_inboxes(1_000));
        let is_woken = |inbox: &Arc<Inbox>| inbox.signal.notified().now_or_never().is_some();
        for _ in 0..3 {
            push_block(&queue, &players, &audience);
            assert!(queue.wake_batch(now) == 1 && is_woken(&players[0]));
            assert_eq!(queue.state.lock().broadcast.len(), audience.len());
        }
        while queue.wake_batch(now) > 0 {}
        assert!(audience.iter().all(is_woken));
    }

    #[test]
    fn only_players_are_woken_together_once_batches_are_rare() {
        let (queue, mut now) = (WakeQueue::default(), Instant::now());
        for _ in 0..2 {
            push_block(&queue, &create_inboxes(1_000), &create_inboxes(1_000));
            let counts = [(); 4].map(|()| {
                now += MAX_PACING_DURATION;
                queue.wake_batch(now)
            });
            let expected = [BATCH_SIZE, 1_000 - BATCH_SIZE, BATCH_SIZE, BATCH_SIZE];
            assert_eq!(counts, expected);
        }
    }
}
