//! The clock for ages.

use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};

/// Returns the time since the machine's start. Unlike `Instant`, it advances while the machine is
/// suspended, and unlike the time of day, it cannot be set.
pub fn read_boot_time() -> Duration {
    #[cfg(target_os = "linux")]
    let clock = ClockId::Boottime;
    // On macOS this clock includes suspensions.
    #[cfg(not(target_os = "linux"))]
    let clock = ClockId::Monotonic;
    Duration::try_from(clock_gettime(clock)).unwrap_or_default()
}
