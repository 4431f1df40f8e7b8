//! Measures how slowly this process can run code and read pages, before a contract does so.
//!
//! Real time counts here, since a throttled process is as late as one on a slow processor.

use std::collections::VecDeque;
use std::hint::black_box;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Mutex, MutexGuard, Once, PoisonError};
use std::time::{Duration, Instant};

/// The loads visit each 64-byte line of 2 MiB, which is the largest memory of a contract.
const LINE_COUNT: usize = 1 << 15;
const WORDS_PER_LINE: usize = 16;
/// The rounds of a probe over that memory. They take longer than a throttle lets a process run at once.
const ROUND_COUNT: u32 = 32;
const MAX_PROBE_TIME: Duration = Duration::from_secs(2);
const PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// The pause is at least this many times the probe's CPU time.
const PAUSE_FACTOR: u32 = 50;
/// The median of this many reads is the disk's time, unless the oldest is older than the lifetime.
const READ_COUNT: usize = 16;
const READ_LIFETIME: Duration = Duration::from_secs(60);

static LOAD_TIME_NS: AtomicU64 = AtomicU64::new(0);
/// The end and the duration of each recent read.
static READS: Mutex<VecDeque<(Instant, Duration)>> = Mutex::new(VecDeque::new());

/// The recent real time of the slowest operations. Zero means that nothing is known.
#[derive(Clone, Copy, Debug, Default)]
pub struct OperationTimes {
    /// One load in a chain of dependent ones.
    pub load_time: Duration,
    /// One read of a page from the disk.
    pub read_time: Duration,
}

/// The first call starts the thread that measures loads.
pub(crate) fn get_operation_times() -> OperationTimes {
    static START: Once = Once::new();
    START.call_once(|| {
        let builder = std::thread::Builder::new().name("speed-probe".to_owned());
        builder.spawn(run_probes).expect("cannot start a thread");
    });
    OperationTimes {
        load_time: Duration::from_nanos(LOAD_TIME_NS.load(Ordering::Relaxed)),
        read_time: compute_read_time(&lock_reads(), Instant::now()),
    }
}

fn lock_reads() -> MutexGuard<'static, VecDeque<(Instant, Duration)>> {
    READS.lock().unwrap_or_else(PoisonError::into_inner)
}

/// Records a read that has blocked its thread since `start_time`.
pub(crate) fn record_read(start_time: Instant) {
    let (now, mut reads) = (Instant::now(), lock_reads());
    reads.truncate(READ_COUNT - 1);
    reads.push_front((now, now - start_time));
}

fn compute_read_time(reads: &VecDeque<(Instant, Duration)>, now: Instant) -> Duration {
    let recent_reads = (reads.iter()).filter(|(time, _)| now < *time + READ_LIFETIME);
    let mut durations = Vec::from_iter(recent_reads.map(|(_, duration)| *duration));
    durations.sort_unstable_by(|left, right| right.cmp(left));
    durations.get(READ_COUNT / 2).copied().unwrap_or_default()
}

fn run_probes() {
    // A linear congruential generator with a full period links the lines in one cycle.
    let get_next = |word: usize| (word / WORDS_PER_LINE * 20_077 + 12_345) % LINE_COUNT;
    let words = 0..LINE_COUNT * WORDS_PER_LINE;
    let memory = Vec::from_iter(words.map(|word| (get_next(word) * WORDS_PER_LINE) as u32));
    let mut due_time = Instant::now();
    loop {
        let (mut start_time, start_cpu_ns) = (due_time, read_cpu_ns());
        let previous_ns = LOAD_TIME_NS.load(Ordering::Relaxed);
        let run_round = || {
            black_box((0..LINE_COUNT).fold(0, |word, _| memory[word as usize]));
            let now = Instant::now();
            now.saturating_duration_since(std::mem::replace(&mut start_time, now))
        };
        let (round_time, round_count) = measure_rounds(run_round, |min_round_time| {
            LOAD_TIME_NS.fetch_max(compute_load_ns(min_round_time), Ordering::Relaxed);
        });
        let cpu_time = Duration::from_nanos(read_cpu_ns() - start_cpu_ns);
        // A probe can fit in the quota of one period.
        let quota_time = (cpu_time / round_count).div_f64(read_cpu_quota().unwrap_or(1.0));
        let load_ns = compute_load_ns(round_time.max(quota_time));
        // A short probe can fall between two stops, so a slow result fades instead of ending.
        LOAD_TIME_NS.store(load_ns.max(previous_ns / 2), Ordering::Relaxed);
        tracing::debug!(load_ns, round_count, "measured dependent loads");
        let pause = PROBE_INTERVAL.max(cpu_time * PAUSE_FACTOR);
        due_time = Instant::now() + pause;
        std::thread::sleep(pause);
    }
}

fn read_cpu_ns() -> u64 {
    crate::CpuClock::thread_cpu_ns(&crate::SystemClock)
}

fn compute_load_ns(round_time: Duration) -> u64 {
    round_time.as_nanos() as u64 / LINE_COUNT as u64
}

/// Calls `run_round`, which returns its time, and returns the mean time and the number of calls. The
/// longest does not count in the mean, since one pause of the process says nothing about its speed.
/// After each call, `report_min_time` gets the least that the mean can still be.
fn measure_rounds(
    mut run_round: impl FnMut() -> Duration,
    mut report_min_time: impl FnMut(Duration),
) -> (Duration, u32) {
    let (mut total_time, mut longest_time, mut count) = (Duration::ZERO, Duration::ZERO, 0);
    while count < ROUND_COUNT && total_time - longest_time < MAX_PROBE_TIME {
        let time = run_round();
        (total_time, longest_time, count) = (total_time + time, longest_time.max(time), count + 1);
        report_min_time((total_time - longest_time) / (ROUND_COUNT - 1));
    }
    ((total_time - longest_time) / (count - 1), count)
}

/// Returns the share of a core that the cgroups of this process allow, if it is less than one.
fn read_cpu_quota() -> Option<f64> {
    let groups = std::fs::read_to_string("/proc/self/cgroup").ok()?;
    let group = groups.lines().find_map(|line| line.strip_prefix("0::/"))?;
    let read_quota = |group: &Path| {
        let path = Path::new("/sys/fs/cgroup").join(group).join("cpu.max");
        parse_cpu_quota(&std::fs::read_to_string(path).ok()?)
    };
    (Path::new(group).ancestors().filter_map(read_quota)).min_by(f64::total_cmp)
}

/// Parses the contents of `cpu.max`, which are a quota or `max`, and a period.
fn parse_cpu_quota(text: &str) -> Option<f64> {
    let (quota, period) = text.trim().split_once(' ')?;
    let share = quota.parse::<f64>().ok()? / period.parse::<f64>().ok()?;
    (share > 0.0 && share < 1.0).then_some(share)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the mean and each reported minimum in microseconds, for rounds of 200 µs with a stop before some.
    fn measure_with_stops(get_stop_ms: impl Fn(u32) -> u64) -> (u128, Vec<u128>) {
        let (mut indexes, mut min_times_us) = (0.., Vec::new());
        let (time, _) = measure_rounds(
            || Duration::from_micros(200 + 1_000 * get_stop_ms(indexes.next().unwrap())),
            |time| min_times_us.push(time.as_micros()),
        );
        (time.as_micros(), min_times_us)
    }

    #[test]
    fn repeated_stops_count_and_one_pause_does_not() {
        assert_eq!(measure_with_stops(|_| 0).0, 200);
        let (time_us, _) = measure_with_stops(|index| u64::from(index == 0) * 60_000);
        assert_eq!(time_us, 200);
        let (time_us, _) = measure_with_stops(|index| u64::from(index % 8 == 0) * 93);
        assert_eq!(time_us, 9_200);
    }

    #[test]
    fn stops_count_after_a_burst_of_fast_rounds_and_before_the_probe_ends() {
        let (time_us, min_times_us) = measure_with_stops(|index| u64::from(index >= 8) * 31);
        assert_eq!((time_us, min_times_us[16]), (23_200, 8_103));
    }

    #[test]
    fn read_time_is_that_of_most_recent_reads() {
        let (now, slow_time) = (Instant::now(), Duration::from_millis(50));
        let compute_time = |slow_count, age| {
            let mut reads = VecDeque::from(vec![(now, slow_time); slow_count]);
            reads.resize(READ_COUNT, (now, Duration::ZERO));
            compute_read_time(&reads, now + age)
        };
        assert_eq!(compute_time(9, Duration::ZERO), slow_time);
        assert_eq!(compute_time(8, Duration::ZERO), Duration::ZERO);
        assert_eq!(compute_time(16, READ_LIFETIME), Duration::ZERO);
    }

    #[test]
    fn only_a_quota_below_one_core_counts() {
        let quotas = ["10000 100000\n", "200000 100000\n", "max 100000\n"].map(parse_cpu_quota);
        assert_eq!(quotas, [Some(0.1), None, None]);
    }
}
