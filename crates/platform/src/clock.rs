//! Wall and CPU clocks.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use rustix::time::{ClockId, clock_gettime};

use crate::OperationTimes;
use crate::cpu_meter::CpuMeter;

/// The time of day. It may be wrong and may jump in either direction.
pub trait WallClock: Send + Sync {
    /// Returns microseconds since the Unix epoch.
    fn now_us(&self) -> u64;
}

/// Measures how long work takes.
pub trait CpuClock: Send + Sync {
    /// Returns the nanoseconds of CPU time that the calling thread has used.
    fn thread_cpu_ns(&self) -> u64;

    /// Returns real time, waiting included, in nanoseconds since an arbitrary start. It stands
    /// still by default, for clocks that model no waiting.
    fn monotonic_ns(&self) -> u64 {
        0
    }

    /// Returns the calling thread's CPU time plus its [declared waits](crate::measure_wait), in
    /// nanoseconds since an arbitrary start. By default it is the real time.
    fn work_ns(&self) -> u64 {
        self.monotonic_ns()
    }

    /// Returns the part of [`Self::work_ns`] that is declared waits. By default there are none.
    fn waited_ns(&self) -> u64 {
        0
    }

    /// Returns how slow this machine has lately been, without blocking. By default nothing is known.
    fn get_operation_times(&self) -> OperationTimes {
        OperationTimes::default()
    }
}

/// The clocks of one node.
#[derive(Clone)]
pub struct Clocks {
    /// The time of day.
    pub wall: Arc<dyn WallClock>,
    /// The CPU meter.
    pub cpu: Arc<dyn CpuClock>,
}

impl Clocks {
    /// Returns the operating system's clocks.
    pub fn system() -> Self {
        Self {
            wall: Arc::new(SystemClock),
            cpu: Arc::new(CpuMeter),
        }
    }
}

/// The operating system's wall clock and thread CPU clock.
#[derive(Clone, Copy, Debug)]
pub struct SystemClock;

impl WallClock for SystemClock {
    fn now_us(&self) -> u64 {
        SystemTime::UNIX_EPOCH
            .elapsed()
            .unwrap_or_default()
            .as_micros() as u64
    }
}

impl CpuClock for SystemClock {
    fn thread_cpu_ns(&self) -> u64 {
        read_clock_ns(ClockId::ThreadCPUTime)
    }

    fn monotonic_ns(&self) -> u64 {
        read_clock_ns(ClockId::Monotonic)
    }
}

fn read_clock_ns(clock: ClockId) -> u64 {
    Duration::try_from(clock_gettime(clock))
        .unwrap_or_default()
        .as_nanos() as u64
}
