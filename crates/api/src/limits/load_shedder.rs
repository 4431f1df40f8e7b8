//! Refuses new work while a gateway's threads have a standing queue, so that it can finish what it
//! has accepted (`journal/decisions/api/gateway-overload.md`).

use std::sync::atomic::{AtomicU8, AtomicU64, Ordering};
use std::time::Duration;

use crate::error::{ApiError, ApiResult};

/// A probe that waits this long is late.
pub const MAX_QUEUE_DELAY: Duration = Duration::from_millis(100);

/// The kinds of new work. The value is the level from which a kind is refused. One late probe, as
/// after a pause or a large block, refuses nothing.
#[derive(Clone, Copy, Debug)]
pub enum Work {
    Socket = 2,
    Read = 3,
    Submission = 4,
}

#[derive(Default)]
pub struct LoadShedder {
    /// Each late probe raises it by one, and each other probe lowers it by one.
    level: AtomicU8,
    refusal_count: AtomicU64,
}

impl LoadShedder {
    pub fn record_queue_delay(&self, delay: Duration) {
        let level = match delay >= MAX_QUEUE_DELAY {
            true => (self.get_level() + 1).min(Work::Submission as u8),
            false => self.get_level().saturating_sub(1),
        };
        self.level.store(level, Ordering::Relaxed);
    }

    pub fn get_level(&self) -> u8 {
        self.level.load(Ordering::Relaxed)
    }

    pub fn get_refusal_count(&self) -> u64 {
        self.refusal_count.load(Ordering::Relaxed)
    }

    /// Fails with `overloaded` if `work` must not start now.
    pub fn admit_work(&self, work: Work) -> ApiResult<()> {
        if self.get_level() < work as u8 {
            return Ok(());
        }
        self.refusal_count.fetch_add(1, Ordering::Relaxed);
        Err(ApiError::overloaded(
            "this gateway is short of CPU; retry later or at another node",
        ))
    }
}
