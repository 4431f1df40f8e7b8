//! Makes the schedule independent of the order in which tasks are woken.
//!
//! Tokio's `watch` channel wakes its receivers in an order drawn from an unseeded generator, and
//! that order would reach the runtime's ready queue.

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::task::{Poll, Wake, Waker};

use futures::task::AtomicWaker;
use parking_lot::Mutex;

/// Collects the wake-ups of tasks on a deterministic runtime, and passes them on in a fixed order.
#[derive(Default)]
pub struct WakeQueue {
    task_count: AtomicU64,
    woken_tasks: Mutex<BTreeMap<u64, Waker>>,
    dispatcher: AtomicWaker,
}

struct QueuedWaker {
    queue: Arc<WakeQueue>,
    task_id: u64,
    waker: Waker,
}

impl Wake for QueuedWaker {
    fn wake(self: Arc<Self>) {
        self.queue
            .woken_tasks
            .lock()
            .insert(self.task_id, self.waker.clone());
        self.queue.dispatcher.wake();
    }
}

impl WakeQueue {
    /// Returns a waker that queues `waker`. A task calls this once, at its first poll.
    pub fn wrap_waker(self: &Arc<Self>, waker: &Waker) -> Waker {
        let task_id = self.task_count.fetch_add(1, Ordering::Relaxed);
        Arc::new(QueuedWaker {
            queue: self.clone(),
            task_id,
            waker: waker.clone(),
        })
        .into()
    }

    /// Wakes the queued tasks in the order of their first polls. Never returns.
    pub async fn dispatch_wakes(self: Arc<Self>) {
        poll_fn(|context| {
            self.dispatcher.register(context.waker());
            std::mem::take(&mut *self.woken_tasks.lock())
                .into_values()
                .for_each(Waker::wake);
            Poll::Pending
        })
        .await
    }
}
