//! When each transaction is due, and which transactions share a request.

use std::ops::Range;
use std::time::Duration;

use crate::workload::Burst;

#[derive(Clone, Copy, Debug)]
pub(crate) struct Schedule {
    /// Transactions per second, averaged over a burst period.
    pub rate: f64,
    pub duration: Duration,
    pub burst: Option<Burst>,
    pub max_batch_size: usize,
    /// The longest that a transaction waits for the others in its request.
    pub batch_window: Duration,
}

impl Schedule {
    /// Returns the time from the start of the run at which transaction `index` is due.
    pub fn get_due_time(&self, index: u64) -> Duration {
        let uniform_seconds = index as f64 / self.rate;
        let Some(Burst {
            period_seconds,
            duration_seconds,
            multiplier,
        }) = self.burst
        else {
            return Duration::from_secs_f64(uniform_seconds);
        };
        // Work is measured in seconds at the base rate.
        let burst_work = duration_seconds * multiplier;
        let periods = uniform_seconds / period_seconds;
        let work = periods.fract() * (burst_work + period_seconds - duration_seconds);
        let offset_seconds = if work < burst_work {
            work / multiplier
        } else {
            duration_seconds + work - burst_work
        };
        Duration::from_secs_f64(periods.trunc() * period_seconds + offset_seconds)
    }

    /// Returns the transaction indexes of each request. A request is sent when its last transaction is due.
    pub fn list_batches(self) -> impl Iterator<Item = Range<u64>> {
        let mut next_index = 0;
        std::iter::from_fn(move || {
            let first_index = next_index;
            let latest_time = self.get_due_time(first_index) + self.batch_window;
            let due_times = (first_index..)
                .take(self.max_batch_size)
                .map(|index| self.get_due_time(index));
            next_index += due_times
                .take_while(|time| *time <= latest_time && *time < self.duration)
                .count() as u64;
            (next_index > first_index).then_some(first_index..next_index)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const STEADY: Schedule = Schedule {
        rate: 1_400.0,
        duration: Duration::from_secs(20),
        burst: None,
        max_batch_size: 1_000,
        batch_window: Duration::from_millis(2),
    };

    #[test]
    fn batches_cover_rate_times_duration_within_both_limits() {
        for (rate, max_batch_size) in [(1, 1_000), (333, 1), (4_000, 1_000), (100_000, 50)] {
            let schedule = Schedule {
                rate: rate as f64,
                max_batch_size,
                ..STEADY
            };
            assert!(schedule.list_batches().flatten().eq(0..rate * 20));
            for batch in schedule.list_batches() {
                assert!(
                    schedule.get_due_time(batch.end - 1) - schedule.get_due_time(batch.start)
                        <= schedule.batch_window
                );
                assert!(batch.count() <= max_batch_size);
            }
        }
    }

    #[test]
    fn bursts_keep_the_average_rate() {
        let schedule = Schedule {
            burst: Some(Burst {
                period_seconds: 10.0,
                duration_seconds: 1.0,
                multiplier: 5.0,
            }),
            ..STEADY
        };
        let mut counts = [0u64; 20];
        schedule
            .list_batches()
            .flatten()
            .for_each(|index| counts[schedule.get_due_time(index).as_secs() as usize] += 1);
        assert_eq!(counts.iter().sum::<u64>(), 28_000);
        for (second, count) in counts.into_iter().enumerate() {
            assert!(
                count.abs_diff(if second % 10 == 0 { 5_000 } else { 1_000 }) <= 1,
                "second {second}: {count}"
            );
        }
    }
}
