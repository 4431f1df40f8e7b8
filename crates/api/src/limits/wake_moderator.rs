//! Limits how often the I/O threads wake.

use std::cell::Cell;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};

/// Under load, a thread wakes at most once in this time. A wake-up costs more than a request, so each
/// then handles several, like a network card with interrupt moderation.
const MIN_WAKE_INTERVAL: Duration = Duration::from_millis(4);

/// Lets a new block end the pause of the I/O threads, so that only input is delayed.
#[derive(Default)]
pub struct WakeModerator {
    has_block: Mutex<bool>,
    signal: Condvar,
}

impl WakeModerator {
    pub fn end_pause(&self) {
        *self.has_block.lock() = true;
        self.signal.notify_all();
    }

    /// Runs when a thread has no more work.
    pub fn pause_thread(&self) {
        thread_local! {
            static NEXT_WAKE_TIME: Cell<Instant> = Cell::new(Instant::now());
        }
        let mut has_block = self.has_block.lock();
        if !*has_block {
            self.signal.wait_until(&mut has_block, NEXT_WAKE_TIME.get());
        }
        *has_block = false;
        NEXT_WAKE_TIME.set(Instant::now() + MIN_WAKE_INTERVAL);
    }
}
