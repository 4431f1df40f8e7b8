//! Decides when an interpreted contract is sent to the compiler, at first and after a failure.

use std::time::Duration;

use meterchain_platform::{CpuClock, SystemClock};

use crate::compiler_process::CompilerFailure;

/// A contract is compiled once it has been interpreted for this much work per instrumented byte.
/// Compile time is then proportional to interpreted work, however many contracts take turns in the
/// cache. A unit of work is a unit of fuel or a nanosecond, which is what the interpreter needs for it.
const HOT_WORK_PER_BYTE: u64 = 100;
/// The cost of starting a compiler. Less CPU time than this is no reason to compile.
const COMPILER_START_NS: u64 = 5_000_000;
const MAX_RETRY_DELAY: Duration = Duration::from_secs(300);

#[derive(Default)]
pub(crate) struct CompileTrigger {
    hot_work: u64,
    fuel: u64,
    cpu_ns: u64,
    retry_delay: Duration,
    /// The monotonic time before which the contract is not compiled again.
    retry_time_ns: u64,
    is_uncompilable: bool,
}

/// Returns the work after which a module of `instrumented_bytes` is compiled.
pub(crate) fn compute_hot_work(instrumented_bytes: usize) -> u64 {
    HOT_WORK_PER_BYTE.saturating_mul(instrumented_bytes.try_into().unwrap_or(u64::MAX))
}

impl CompileTrigger {
    pub fn new(instrumented_bytes: usize) -> Self {
        Self {
            hot_work: compute_hot_work(instrumented_bytes),
            ..Self::default()
        }
    }

    /// Counts one call. `cpu_ns` includes instantiation and translation, which use no fuel.
    pub fn record_call(&mut self, fuel: u64, cpu_ns: u64) {
        self.fuel = self.fuel.saturating_add(fuel);
        self.cpu_ns = self.cpu_ns.saturating_add(cpu_ns);
    }

    pub fn mark_hot(&mut self) {
        self.fuel = self.fuel.max(self.hot_work);
    }

    /// Returns the interpreted work as a multiple of the threshold, or `None` unless compilation is due.
    pub fn get_priority(&self) -> Option<u64> {
        let work = (self.fuel).max(self.cpu_ns.saturating_sub(COMPILER_START_NS));
        let is_due = work >= self.hot_work
            && !self.is_uncompilable
            && SystemClock.monotonic_ns() >= self.retry_time_ns;
        work.checked_div(self.hot_work).filter(|_| is_due)
    }

    /// Returns whether the module itself, and not this node, is why it has no native code.
    pub fn is_uncompilable(&self) -> bool {
        self.is_uncompilable
    }

    /// Schedules the next attempt: after `first_delay`, which doubles with each further failure.
    pub fn record_failure(&mut self, failure: &CompilerFailure, first_delay: Duration) {
        self.is_uncompilable = matches!(failure, CompilerFailure::Module(_));
        self.retry_delay = (self.retry_delay.saturating_mul(2))
            .max(first_delay)
            .min(MAX_RETRY_DELAY);
        let delay_ns = self.retry_delay.as_nanos().try_into().unwrap_or(u64::MAX);
        self.retry_time_ns = SystemClock.monotonic_ns().saturating_add(delay_ns);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fuel_or_cpu_time_alone_makes_a_contract_hot() {
        for (fuel, cpu_ns, expected) in [
            (99_999, 5_099_999, None),
            (100_000, 0, Some(1)),
            (0, 5_300_000, Some(3)),
        ] {
            let mut trigger = CompileTrigger::new(1_000);
            trigger.record_call(fuel, cpu_ns);
            assert_eq!(trigger.get_priority(), expected);
        }
    }

    #[test]
    fn retry_delay_doubles_up_to_its_limit() {
        let mut trigger = CompileTrigger::new(1);
        trigger.record_call(1_000, 0);
        let delays_s = [(); 5].map(|()| {
            let failure = CompilerFailure::Process("killed".into());
            trigger.record_failure(&failure, Duration::from_secs(60));
            assert_eq!(trigger.get_priority(), None);
            trigger.retry_delay.as_secs()
        });
        assert_eq!(delays_s, [60, 120, 240, 300, 300]);
        assert!(!trigger.is_uncompilable());
    }
}
