//! A thread CPU clock that needs no system call for a short interval.
//!
//! Two system calls per transaction were a sixth of a leader's execution time
//! (`journal/decisions/node/leader-throughput.md`).

use std::cell::Cell;
use std::time::{Duration, Instant};

use crate::{CpuClock, OperationTimes, SystemClock};

/// An interval of up to this length counts as CPU time. It bounds the waiting that one can hide.
const MAX_EXTRAPOLATED_INTERVAL: Duration = Duration::from_micros(10);
/// The operating system's clock is read at least this often, so that errors do not accumulate.
const SYNCHRONIZATION_INTERVAL: Duration = Duration::from_micros(250);

#[derive(Clone, Copy)]
struct Reading {
    cpu_ns: u64,
    time: Instant,
    synchronization_time: Instant,
}

thread_local! {
    static LATEST_READING: Cell<Option<Reading>> = const { Cell::new(None) };
}

/// [`SystemClock`]'s CPU time, extrapolated with the monotonic clock over short intervals.
pub(crate) struct CpuMeter;

impl CpuClock for CpuMeter {
    fn thread_cpu_ns(&self) -> u64 {
        let previous = LATEST_READING.get();
        let reading = previous
            .and_then(|previous| previous.extrapolate_to(Instant::now()))
            .unwrap_or_else(|| {
                let min_cpu_ns = previous.map_or(0, |previous| previous.cpu_ns);
                let cpu_ns = SystemClock.thread_cpu_ns().max(min_cpu_ns);
                let time = Instant::now();
                Reading {
                    cpu_ns,
                    time,
                    synchronization_time: time,
                }
            });
        LATEST_READING.set(Some(reading));
        reading.cpu_ns
    }

    fn monotonic_ns(&self) -> u64 {
        SystemClock.monotonic_ns()
    }

    fn work_ns(&self) -> u64 {
        crate::work_clock::read_work_ns()
    }

    fn waited_ns(&self) -> u64 {
        crate::work_clock::read_waited_ns()
    }

    fn get_operation_times(&self) -> OperationTimes {
        crate::speed_probe::get_operation_times()
    }
}

impl Reading {
    fn extrapolate_to(self, time: Instant) -> Option<Self> {
        let interval = time - self.time;
        (interval <= MAX_EXTRAPOLATED_INTERVAL
            && time - self.synchronization_time <= SYNCHRONIZATION_INTERVAL)
            .then(|| Self {
                cpu_ns: self.cpu_ns + interval.as_nanos() as u64,
                time,
                ..self
            })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_short_intervals_after_a_recent_synchronization_are_extrapolated() {
        let time = Instant::now();
        let start = Reading {
            cpu_ns: 7,
            time,
            synchronization_time: time,
        };
        let extrapolate_repeatedly = |interval_us| {
            let interval = Duration::from_micros(interval_us);
            std::iter::successors(Some(start), |reading| {
                reading.extrapolate_to(reading.time + interval)
            })
            .last()
            .unwrap()
            .cpu_ns
        };
        assert_eq!(extrapolate_repeatedly(10), 250_007);
        assert_eq!(extrapolate_repeatedly(11), 7);
    }

    #[test]
    fn a_reading_after_a_sleep_comes_from_the_system_clock() {
        CpuMeter.thread_cpu_ns();
        std::thread::sleep(Duration::from_millis(5));
        let readings = [
            SystemClock.thread_cpu_ns(),
            CpuMeter.thread_cpu_ns(),
            SystemClock.thread_cpu_ns(),
        ];
        assert!(readings.is_sorted(), "{readings:?}");
    }

    #[test]
    fn readings_never_decrease() {
        assert!((0..100_000).map(|_| CpuMeter.thread_cpu_ns()).is_sorted());
    }
}
