//! Code shared by the benchmarks.

#![allow(dead_code, reason = "each benchmark uses a subset")]

use meterchain_platform::{CpuClock, SystemClock};

#[path = "../../tests/vm/support.rs"]
pub mod support;

pub const ARCADE: &[u8] = include_bytes!("../../../../contracts/arcade/arcade.wasm");

/// Returns the thread CPU time of one call of `function`, averaged over `repeat_count` calls.
pub fn measure_us(repeat_count: u32, mut function: impl FnMut()) -> f64 {
    let start_ns = SystemClock.thread_cpu_ns();
    (0..repeat_count).for_each(|_| function());
    (SystemClock.thread_cpu_ns() - start_ns) as f64 / 1e3 / f64::from(repeat_count)
}

pub fn compute_median(samples: impl Iterator<Item = f64>) -> f64 {
    let mut samples: Vec<_> = samples.collect();
    samples.sort_by(f64::total_cmp);
    samples[samples.len() / 2]
}
