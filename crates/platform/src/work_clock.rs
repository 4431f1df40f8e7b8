//! The time that a thread's work takes: its CPU time and its declared waits, but no preemption.
//!
//! Wall time would blame a transaction for the scheduler of the operating system, and CPU time
//! would hide its disk reads.

use std::cell::Cell;

use crate::{CpuClock, SystemClock};

/// An interval of up to this length counts in full, which saves a system call.
const MAX_EXTRAPOLATED_NS: u64 = 200_000;
/// Limits the preemption that extrapolated intervals can hide from a later long one.
const SYNCHRONIZATION_INTERVAL_NS: u64 = 2_000_000;

thread_local! {
    static CLOCK: Cell<WorkClock> = const { Cell::new(WorkClock::ZERO) };
    static WAITED_NS: Cell<u64> = const { Cell::new(0) };
    static DISK_POLICY: Cell<DiskPolicy> = const { Cell::new(DiskPolicy::Wait) };
}

#[derive(Clone, Copy)]
struct WorkClock {
    work_ns: u64,
    monotonic_ns: u64,
    /// The CPU time and waits at the last synchronization.
    exact_ns: u64,
    /// The sum of the intervals since then.
    extrapolated_ns: u64,
}

impl WorkClock {
    const ZERO: Self = Self {
        work_ns: 0,
        monotonic_ns: 0,
        exact_ns: 0,
        extrapolated_ns: 0,
    };

    fn advance_to(mut self, monotonic_ns: u64, read_exact_ns: impl FnOnce() -> u64) -> Self {
        let interval_ns = monotonic_ns.saturating_sub(self.monotonic_ns);
        self.monotonic_ns = monotonic_ns;
        if interval_ns <= MAX_EXTRAPOLATED_NS && self.extrapolated_ns < SYNCHRONIZATION_INTERVAL_NS
        {
            self.extrapolated_ns += interval_ns;
            self.work_ns += interval_ns;
        } else {
            let exact_ns = read_exact_ns();
            let uncounted_ns = exact_ns.saturating_sub(self.exact_ns + self.extrapolated_ns);
            self.work_ns += uncounted_ns.min(interval_ns);
            (self.exact_ns, self.extrapolated_ns) = (exact_ns, 0);
        }
        self
    }
}

pub(crate) fn read_work_ns() -> u64 {
    let read_exact_ns = || SystemClock.thread_cpu_ns() + WAITED_NS.get();
    let clock = (CLOCK.get()).advance_to(SystemClock.monotonic_ns(), read_exact_ns);
    CLOCK.set(clock);
    clock.work_ns
}

pub(crate) fn read_waited_ns() -> u64 {
    WAITED_NS.get()
}

/// Calls `wait`, which blocks on the disk or on another thread, and counts its duration in
/// [`CpuClock::work_ns`].
pub fn measure_wait<T>(wait: impl FnOnce() -> T) -> T {
    let start_ns = SystemClock.monotonic_ns();
    let result = wait();
    WAITED_NS.set(WAITED_NS.get() + SystemClock.monotonic_ns().saturating_sub(start_ns));
    result
}

/// What a read of the calling thread does if it needs the disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DiskPolicy {
    /// It waits. This is the initial policy of every thread.
    Wait,
    /// It only starts the disk read and fails, which changes the policy to [`Self::Missed`].
    Fail,
    /// Like [`Self::Fail`], after such a failure.
    Missed,
}

/// Sets the calling thread's policy and returns the previous one.
pub fn replace_disk_policy(policy: DiskPolicy) -> DiskPolicy {
    DISK_POLICY.replace(policy)
}

/// Calls `read` within [`measure_wait`], or returns `None` if the [`DiskPolicy`] forbids waiting.
pub fn wait_for_disk<T>(read: impl FnOnce() -> T) -> Option<T> {
    if DISK_POLICY.get() == DiskPolicy::Wait {
        let start_time = std::time::Instant::now();
        let result = measure_wait(read);
        crate::speed_probe::record_read(start_time);
        return Some(result);
    }
    DISK_POLICY.set(DiskPolicy::Missed);
    None
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn long_interval_counts_only_the_cpu_time_and_waits_within_it() {
        let mut clock = WorkClock::ZERO;
        for index in 1..=10 {
            clock = clock.advance_to(index * 100_000, || unreachable!());
        }
        assert_eq!(clock.work_ns, 1_000_000);
        clock = clock.advance_to(90_000_000, || 1_300_000);
        assert_eq!(clock.work_ns, 1_300_000);
        clock = clock.advance_to(99_000_000, || 10_300_000);
        assert_eq!(clock.work_ns, 10_300_000);
    }

    #[test]
    fn sleep_counts_only_if_it_is_a_declared_wait() {
        let sleep = || std::thread::sleep(Duration::from_millis(50));
        let start_ns = read_work_ns();
        sleep();
        assert!(read_work_ns() - start_ns < 25_000_000);
        measure_wait(sleep);
        assert!(read_work_ns() - start_ns >= 49_000_000);
    }

    #[test]
    fn forbidden_disk_wait_is_not_called_and_is_reported() {
        replace_disk_policy(DiskPolicy::Fail);
        assert_eq!(wait_for_disk(|| unreachable!()), None::<()>);
        assert_eq!(replace_disk_policy(DiskPolicy::Wait), DiskPolicy::Missed);
        assert_eq!(wait_for_disk(|| 7), Some(7));
    }
}
