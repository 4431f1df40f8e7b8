//! One-shot timers on the runtime's monotonic clock.

use std::time::Duration;

use commonware_runtime::Clock;
use futures::FutureExt;
use futures::future::{self, BoxFuture};

/// Starts timers without making its owner generic over the runtime.
pub(crate) struct TimerSource(Box<dyn Fn(Duration) -> BoxFuture<'static, ()> + Send>);

impl TimerSource {
    pub fn new(clock: impl Clock) -> Self {
        Self(Box::new(move |duration| clock.sleep(duration).boxed()))
    }

    pub fn start(&self, duration: Duration) -> Timer {
        // The runtime rounds every sleep up to its next millisecond tick.
        Timer(Some(if duration.is_zero() {
            future::ready(()).boxed()
        } else {
            self.0(duration)
        }))
    }
}

/// The default timer, and one that has fired, never fires.
#[derive(Default)]
pub(crate) struct Timer(Option<BoxFuture<'static, ()>>);

impl Timer {
    pub fn is_running(&self) -> bool {
        self.0.is_some()
    }

    /// Cancelling the wait leaves the timer running.
    pub async fn wait(&mut self) {
        match &mut self.0 {
            Some(sleep) => sleep.await,
            None => future::pending().await,
        }
        self.0 = None;
    }
}
