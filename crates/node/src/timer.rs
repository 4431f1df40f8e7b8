//! One-shot timers on the runtime's monotonic clock.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use commonware_runtime::Clock;
use futures::FutureExt;
use futures::future::{self, BoxFuture};
pub(crate) use meterchain_types::timing::Uptime;

trait DynamicClock: Send + Sync {
    fn read_time(&self) -> SystemTime;
    fn start_sleep(&self, duration: Duration) -> BoxFuture<'static, ()>;
}

impl<C: Clock> DynamicClock for C {
    fn read_time(&self) -> SystemTime {
        self.current()
    }

    fn start_sleep(&self, duration: Duration) -> BoxFuture<'static, ()> {
        self.sleep(duration).boxed()
    }
}

/// Reads the clock and starts timers without making its owner generic over the runtime.
#[derive(Clone)]
pub(crate) struct TimerSource {
    clock: Arc<dyn DynamicClock>,
    origin: SystemTime,
}

impl TimerSource {
    pub fn new(clock: impl Clock) -> Self {
        Self {
            origin: clock.current(),
            clock: Arc::new(clock),
        }
    }

    pub fn get_uptime(&self) -> Uptime {
        let elapsed = self.clock.read_time().duration_since(self.origin);
        elapsed.unwrap_or_default()
    }

    pub fn start(&self, duration: Duration) -> Timer {
        // The runtime rounds every sleep up to its next millisecond tick.
        let sleep = if duration.is_zero() {
            future::ready(()).boxed()
        } else {
            self.clock.start_sleep(duration)
        };
        Timer(Some((self.get_uptime() + duration, sleep)))
    }

    /// Makes `timer` fire at `deadline`, or never. A timer with that deadline keeps running.
    pub fn set_deadline(&self, timer: &mut Timer, deadline: Option<Uptime>) {
        if timer.0.as_ref().map(|(deadline, _)| *deadline) != deadline {
            timer.0 = deadline.and_then(|deadline| {
                let (_, sleep) = self.start(deadline.saturating_sub(self.get_uptime())).0?;
                Some((deadline, sleep))
            });
        }
    }
}

/// The default timer, and one that has fired, never fires.
#[derive(Default)]
pub(crate) struct Timer(Option<(Uptime, BoxFuture<'static, ()>)>);

impl Timer {
    pub fn is_running(&self) -> bool {
        self.0.is_some()
    }

    /// Cancelling the wait leaves the timer running.
    pub async fn wait(&mut self) {
        match &mut self.0 {
            Some((_, sleep)) => sleep.await,
            None => future::pending().await,
        }
        self.0 = None;
    }
}
