//! Ends the turns of degraded leaders early, so that the next leader can still fill the slot.
//!
//! [`monitor`] decides. The decision reaches the engine as an early expiry of its own view timer,
//! which is always safe, because Simplex makes no assumption about when a timer fires. For the
//! same reason, an [`extension`] can postpone that timer.

mod beacon;
mod extension;
mod monitor;
mod reputation;
#[cfg(test)]
mod tests;

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::{SystemTime, UNIX_EPOCH};

use commonware_p2p::Recipients;
use commonware_runtime::{Blob, BlobVersion, Clock, Error, Storage};
use futures::future::{BoxFuture, FutureExt};
use parking_lot::Mutex;
use tokio::sync::Notify;

pub(crate) use self::beacon::BeaconSender;
pub use self::extension::BuildTracker;
pub(crate) use self::extension::request_extensions;
pub(crate) use self::monitor::{Expiry, TurnMonitor};
pub use self::reputation::{ProducerReport, SkipReason};
use crate::control::{Body, ControlSender};
use crate::layered_context::ContextLayer;

/// The monitor of the current epoch, with the clock on which it measures. Clones share it.
#[derive(Clone)]
pub(crate) struct Turns {
    monitor: Arc<Mutex<TurnMonitor>>,
    expiry_changes: Arc<Notify>,
    /// Wakes [`request_extensions`].
    pub work_starts: Arc<Notify>,
    read_clock: Arc<dyn Fn() -> SystemTime + Send + Sync>,
    sleep_until: Arc<dyn Fn(SystemTime) -> BoxFuture<'static, ()> + Send + Sync>,
}

impl Turns {
    pub fn new(clock: impl Clock, monitor: TurnMonitor) -> Self {
        let clock = Arc::new(clock);
        let sleeping_clock = clock.clone();
        Self {
            monitor: Arc::new(Mutex::new(monitor)),
            expiry_changes: Arc::default(),
            work_starts: Arc::default(),
            read_clock: Arc::new(move || clock.current()),
            sleep_until: Arc::new(move |time| sleeping_clock.sleep_until(time).boxed()),
        }
    }

    /// Calls `action` with the monitor and the time, and wakes the view timer if it is due earlier.
    pub fn update<T>(&self, action: impl FnOnce(&mut TurnMonitor, SystemTime) -> T) -> T {
        let (mut monitor, now) = (self.monitor.lock(), (self.read_clock)());
        let previous_time = monitor.get_expiry().map(|expiry| expiry.time);
        let previous_deadline = monitor.get_raised_deadline();
        let previous_transfer_time = monitor.get_transfer_time();
        let result = action(&mut monitor, now);
        if monitor
            .get_expiry()
            .is_some_and(|expiry| previous_time.is_none_or(|time| expiry.time < time))
            || monitor.get_raised_deadline() < previous_deadline
            || monitor.get_transfer_time() < previous_transfer_time
        {
            self.expiry_changes.notify_one();
        }
        result
    }

    /// Returns at `deadline`, unless the monitor ends the current view earlier or extends it.
    async fn wait_for_timeout(self, control: ControlSender, deadline: SystemTime) {
        loop {
            let now = (self.read_clock)();
            let (expiry, deadline) = self.monitor.lock().extend_timeouts(deadline, now);
            match expiry {
                Some(Expiry {
                    time,
                    reason: Some(reason),
                }) if time <= now => {
                    return self.monitor.lock().expire(reason);
                }
                Some(Expiry { time, reason: None }) if time <= now => {
                    self.monitor.lock().start_probe(now);
                    let elapsed = now.duration_since(UNIX_EPOCH).unwrap_or_default();
                    let request_time_us = elapsed.as_nanos().div_ceil(1_000) as u64;
                    control.send(&Recipients::All, Body::ClockRequest { request_time_us });
                    continue;
                }
                _ if deadline <= now => return self.monitor.lock().record_timeout(),
                _ => {}
            }
            let wake_time = expiry.map_or(deadline, |expiry| expiry.time.min(deadline));
            tokio::select! {
                biased;
                () = self.expiry_changes.notified() => {}
                () = (self.sleep_until)(wake_time) => {}
            }
        }
    }
}

/// Puts the engine's view timer under [`Turns`]. That timer is the one sleep of its `voter` task.
#[derive(Clone)]
pub(crate) struct ViewTimerLayer {
    pub turns: Turns,
    pub control: ControlSender,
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

    fn sleep_until(&self, inner: &impl Clock, deadline: SystemTime) -> BoxFuture<'static, ()> {
        if self.is_voter {
            self.turns
                .clone()
                .wait_for_timeout(self.control.clone(), deadline)
                .boxed()
        } else {
            inner.sleep_until(deadline).boxed()
        }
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
