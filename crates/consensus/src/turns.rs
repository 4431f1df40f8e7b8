//! Owns each view's deadline.
//!
//! [`deadline`] decides, from the [`liveness`] and the [`reputation`] of the producers. The decision
//! reaches the engine as the expiry of its own view timer, which is always safe, because Simplex makes
//! no assumption about when a timer fires. The engine's own timeouts are out of reach.

mod deadline;
mod lag;
mod liveness;
mod load;
mod reputation;
mod signals;
#[cfg(test)]
mod tests;

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::SystemTime;

use commonware_runtime::{Blob, BlobVersion, Clock, Error, Storage};
use futures::future::{BoxFuture, FutureExt};
use parking_lot::Mutex;
use tokio::sync::Notify;

pub(crate) use self::deadline::TurnMonitor;
pub use self::liveness::Availability;
pub use self::reputation::{ProducerReport, SkipReason};
pub(crate) use self::signals::{retransmit_votes, send_statuses};
use crate::layered_context::ContextLayer;

/// The monitor of the current epoch, with the clock on which it measures. Clones share it.
#[derive(Clone)]
pub(crate) struct Turns {
    monitor: Arc<Mutex<TurnMonitor>>,
    expiries: Arc<Notify>,
    /// Counts the starts and ends of the engine's waits for its timer. Between two waits it is even,
    /// and the engine syncs its journal.
    timer_event_count: Arc<AtomicU64>,
    read_clock: Arc<dyn Fn() -> SystemTime + Send + Sync>,
}

impl Turns {
    pub fn new(clock: impl Clock, monitor: TurnMonitor) -> Self {
        Self {
            monitor: Arc::new(Mutex::new(monitor)),
            expiries: Arc::default(),
            timer_event_count: Arc::default(),
            read_clock: Arc::new(move || clock.current()),
        }
    }

    /// Calls `action` with the monitor and the time, and wakes the view timer if it is due.
    pub fn update<T>(&self, action: impl FnOnce(&mut TurnMonitor, SystemTime) -> T) -> T {
        let mut monitor = self.monitor.lock();
        let result = action(&mut monitor, (self.read_clock)());
        if monitor.find_expiry().is_some() {
            self.expiries.notify_one();
        }
        result
    }

    /// Records bytes from the producer `index`. They never end a view.
    pub fn record_bytes(&self, index: usize) {
        self.monitor.lock().liveness.record_bytes(index);
    }

    /// Returns an id of what the engine is doing, or `None` while it waits for an input.
    fn get_engine_operation(&self) -> Option<u64> {
        Some(self.timer_event_count.load(Ordering::Relaxed)).filter(|count| count.is_multiple_of(2))
    }

    /// Returns once the monitor gives the current view up.
    async fn wait_for_expiry(self) {
        self.timer_event_count.fetch_add(1, Ordering::Relaxed);
        let _wait = TimerWait(&self.timer_event_count);
        while !self.monitor.lock().poll_expiry((self.read_clock)()) {
            self.expiries.notified().await;
        }
    }
}

/// Counts the end of a wait, which the engine usually cancels.
struct TimerWait<'a>(&'a AtomicU64);

impl Drop for TimerWait<'_> {
    fn drop(&mut self) {
        self.0.fetch_add(1, Ordering::Relaxed);
    }
}

/// Puts the engine's view timer under [`Turns`]. That timer is the one sleep of its `voter` task.
#[derive(Clone)]
pub(crate) struct ViewTimerLayer {
    pub turns: Turns,
    pub is_voter: bool,
}

impl ContextLayer for ViewTimerLayer {
    type Blob<B: Blob> = B;

    fn create_child(&self, label: &'static str) -> Self {
        Self {
            is_voter: label == "voter",
            ..self.clone()
        }
    }

    /// The engine's `deadline` is near only once it has voted to nullify, and repeats that vote.
    fn sleep_until(&self, inner: &impl Clock, deadline: SystemTime) -> BoxFuture<'static, ()> {
        let timer = inner.sleep_until(deadline).boxed();
        if !self.is_voter {
            return timer;
        }
        let expiry = self.turns.clone().wait_for_expiry().boxed();
        futures::future::select(expiry, timer).map(drop).boxed()
    }

    async fn open_blob<E: Storage>(
        &self,
        inner: &E,
        partition: &str,
        name: &[u8],
        versions: RangeInclusive<BlobVersion>,
    ) -> Result<(E::Blob, u64, BlobVersion), Error> {
        inner.open_versioned(partition, name, versions).await
    }
}
