//! Limits that a devnet puts on this process's disk and link. By default there are none.

use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

/// Its unit is one sync.
pub static SYNC_LIMIT: RateLimit = RateLimit::new();
/// Its unit is one byte sent to another node.
pub static UPLINK_LIMIT: RateLimit = RateLimit::new();
/// Its unit is one byte received from another node.
pub static DOWNLINK_LIMIT: RateLimit = RateLimit::new();
/// The milliseconds by which everything that is sent to another node is delayed.
pub static SEND_DELAY_MS: AtomicU64 = AtomicU64::new(0);
/// Of a million packets that are sent to other nodes, how many are lost.
pub static LOSS_PPM: AtomicU64 = AtomicU64::new(0);

/// A device that does one unit of work at a time.
pub struct RateLimit {
    unit_time_ns: AtomicU64,
    idle_time: Mutex<Option<Instant>>,
}

impl RateLimit {
    const fn new() -> Self {
        Self {
            unit_time_ns: AtomicU64::new(0),
            idle_time: Mutex::new(None),
        }
    }

    /// Sets the time that one unit takes. Zero removes the limit.
    pub fn set_unit_time_ns(&self, unit_time_ns: u64) {
        self.unit_time_ns.store(unit_time_ns, Ordering::Relaxed);
    }

    /// Queues `unit_count` units and returns the time until they are done, if there is a limit.
    pub fn reserve(&self, unit_count: usize) -> Option<Duration> {
        let unit_time_ns = self.unit_time_ns.load(Ordering::Relaxed);
        if unit_time_ns == 0 {
            return None;
        }
        let (mut idle_time, now) = (self.idle_time.lock().ok()?, Instant::now());
        let duration = Duration::from_nanos(unit_time_ns.saturating_mul(unit_count as u64));
        let end_time = idle_time.unwrap_or(now).max(now) + duration;
        *idle_time = Some(end_time);
        Some(end_time - now)
    }
}
