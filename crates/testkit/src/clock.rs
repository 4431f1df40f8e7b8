//! Clocks that return chosen values.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use meterchain_platform::{Clocks, CpuClock, WallClock};

/// Returns a function of the number of earlier reads.
struct CountingClock<F>(AtomicU64, F);

impl<F: Fn(u64) -> u64 + Send + Sync> WallClock for CountingClock<F> {
    fn now_us(&self) -> u64 {
        self.1(self.0.fetch_add(1, Ordering::Relaxed))
    }
}

impl<F: Fn(u64) -> u64 + Send + Sync> CpuClock for CountingClock<F> {
    fn thread_cpu_ns(&self) -> u64 {
        self.now_us()
    }
}

/// Returns clocks that cycle through `wall_times_us` and `cpu_times_ns`, one value per read.
pub fn create_scripted_clocks(wall_times_us: Vec<u64>, cpu_times_ns: Vec<u64>) -> Clocks {
    let create_clock = |values: Vec<u64>| {
        Arc::new(CountingClock(0.into(), move |index| {
            values[index as usize % values.len()]
        }))
    };
    Clocks {
        wall: create_clock(wall_times_us),
        cpu: create_clock(cpu_times_ns),
    }
}

/// Returns a wall clock that stands at `time_us` and a CPU clock that gains `cpu_step_ns` per read.
pub fn create_steady_clocks(time_us: u64, cpu_step_ns: u64) -> Clocks {
    Clocks {
        wall: Arc::new(CountingClock(0.into(), move |_| time_us)),
        cpu: Arc::new(CountingClock(0.into(), move |index| index * cpu_step_ns)),
    }
}
