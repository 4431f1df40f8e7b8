//! A voter's measurements of its own replay. All are on its own clock, so none includes transit.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use meterchain_types::timing::{MAX_PAUSE, STEP_TIME, Uptime};

use super::StorageBudget;

/// A rate of arrival is taken over at least this long, since chunks arrive whole and in groups.
const MIN_RATE_WINDOW_US: u64 = MAX_PAUSE.as_micros() as u64;

/// What a voter tells the leader about its stream. Times count from the leader's request.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct StreamProgress {
    /// When this was measured.
    pub time_us: u64,
    /// The entries that have arrived in order.
    pub received_count: u64,
    /// When the last of them arrived.
    pub arrival_us: u64,
    /// The entries that have been replayed.
    pub replayed_count: u64,
    /// The time during which some of those were waiting or being replayed.
    pub busy_us: u64,
    /// When the voter could start on the next unreplayed entry.
    pub start_us: u64,
}

/// A voter's progress and its capacity.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct VoterReport {
    /// Its progress in the leader's stream.
    pub progress: StreamProgress,
    /// Its speed on recent blocks of all leaders.
    pub replay_rate: ReplayRate,
    /// What its disk can take.
    pub storage: StorageBudget,
}

/// The time in which a node has recently replayed a billed amount of work. Producers replay the
/// same blocks, so the ratio of two rates depends neither on the contracts nor on the bills.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ReplayRate {
    pub(super) elapsed_us: u64,
    pub(super) billed_us: u64,
}

impl Default for ReplayRate {
    fn default() -> Self {
        let step_us = STEP_TIME.as_micros() as u64;
        Self {
            elapsed_us: step_us,
            billed_us: step_us,
        }
    }
}

impl ReplayRate {
    /// Adds a replay. Earlier ones fade with later work and not with time, so an idle network
    /// keeps what it has measured.
    pub fn record_replay(&mut self, elapsed: Duration, billed_us: u64) {
        let memory_us = MAX_PAUSE.as_micros() as f64;
        let weight = memory_us / (memory_us + billed_us as f64);
        let add = |sum: u64, value: u64| ((sum as f64 * weight) as u64).saturating_add(value);
        self.elapsed_us = add(self.elapsed_us, elapsed.as_micros() as u64);
        self.billed_us = add(self.billed_us, billed_us);
    }

    /// Returns the replay time for each unit of billed time. It is positive and finite.
    pub(super) fn get_time_ratio(self) -> f64 {
        self.elapsed_us.max(1) as f64 / self.billed_us.max(1) as f64
    }
}

/// A stream after the arrival of one of its chunks.
#[derive(Clone, Copy, Default)]
struct Arrival {
    time_us: u64,
    entry_count: u64,
    byte_count: u64,
    billed_us: u64,
}

/// Measures a voter's progress in one stream.
pub struct StreamMeter {
    pub(super) request_time: Uptime,
    progress: StreamProgress,
    /// It starts with the empty stream.
    arrivals: Vec<Arrival>,
    peak_bytes_per_second: u64,
    /// The time and the busy time of the last report.
    reported_us: (u64, u64),
    reported_arrival: Arrival,
}

impl StreamMeter {
    /// Starts when the leader's request arrives.
    pub fn new(request_time: Uptime) -> Self {
        Self {
            request_time,
            progress: StreamProgress::default(),
            arrivals: vec![Arrival::default()],
            peak_bytes_per_second: 0,
            reported_us: (0, 0),
            reported_arrival: Arrival::default(),
        }
    }

    /// Records the arrival of entries of `byte_count` bytes that bill `billed_us`, after which the stream
    /// has `entry_count`. Returns a report if one is due.
    pub fn record_arrival(
        &mut self,
        entry_count: u64,
        byte_count: u64,
        billed_us: u64,
        now: Uptime,
    ) -> Option<StreamProgress> {
        let previous = self.get_latest_arrival();
        let progress = self.advance_time(now);
        if entry_count > progress.received_count {
            let time_us = progress.time_us;
            if progress.replayed_count >= progress.received_count {
                progress.start_us = time_us;
            }
            (progress.received_count, progress.arrival_us) = (entry_count, time_us);
            self.add_arrival(Arrival {
                time_us,
                entry_count,
                byte_count: previous.byte_count + byte_count,
                billed_us: previous.billed_us.saturating_add(billed_us),
            });
        }
        self.poll_report()
    }

    fn add_arrival(&mut self, latest: Arrival) {
        let older_count = (self.arrivals)
            .partition_point(|arrival| arrival.time_us + MIN_RATE_WINDOW_US < latest.time_us);
        // The window starts at an arrival, just before or just after the shortest one would.
        for start in self.arrivals[older_count.saturating_sub(1)..]
            .iter()
            .take(2)
        {
            let duration_us = MIN_RATE_WINDOW_US.max(latest.time_us - start.time_us);
            let rate = (latest.byte_count - start.byte_count) * 1_000_000 / duration_us;
            self.peak_bytes_per_second = self.peak_bytes_per_second.max(rate);
        }
        self.arrivals.push(latest);
    }

    fn get_latest_arrival(&self) -> Arrival {
        self.arrivals.last().copied().unwrap_or_default()
    }

    /// Returns the most bytes per second that have arrived. The links carry at least that.
    pub(super) fn get_peak_rate(&self) -> u64 {
        self.peak_bytes_per_second
    }

    /// Returns the time from the first entry's arrival to the last one's.
    pub(super) fn get_arrival_span(&self) -> Duration {
        let first_time_us = self.arrivals.get(1).map_or(0, |arrival| arrival.time_us);
        Duration::from_micros(self.progress.arrival_us - first_time_us)
    }

    /// Returns the time for which the replayed entries have kept this node busy, and their bills.
    pub(super) fn get_replay_rate(&self) -> ReplayRate {
        let is_replayed = |arrival: &&Arrival| arrival.entry_count <= self.progress.replayed_count;
        let replayed = self.arrivals.iter().rfind(is_replayed);
        ReplayRate {
            elapsed_us: self.progress.busy_us,
            billed_us: replayed.map_or(0, |arrival| arrival.billed_us),
        }
    }

    /// Records that the first `entry_count` entries are replayed. Returns a report if one is due.
    pub fn record_replay(&mut self, entry_count: u64, now: Uptime) -> Option<StreamProgress> {
        let progress = self.advance_time(now);
        let entry_count = entry_count.min(progress.received_count);
        if entry_count > progress.replayed_count {
            progress.busy_us += progress.time_us - progress.start_us;
            (progress.replayed_count, progress.start_us) = (entry_count, progress.time_us);
        }
        self.poll_report()
    }

    /// Records that an earlier block has occupied this node until `now`, which says nothing about its speed.
    pub fn record_parent_replay(&mut self, now: Uptime) {
        let progress = self.advance_time(now);
        progress.start_us = progress.time_us;
    }

    fn advance_time(&mut self, now: Uptime) -> &mut StreamProgress {
        let time_us = now.saturating_sub(self.request_time).as_micros() as u64;
        self.progress.time_us = self.progress.time_us.max(time_us);
        &mut self.progress
    }

    /// Reports follow the work, so that a lightly loaded voter sends few. One is also due whenever
    /// the entries have doubled or their bytes have grown by half, which corrects the rate of the links.
    fn poll_report(&mut self) -> Option<StreamProgress> {
        let progress = self.progress;
        let busy_us = progress.busy_us + progress.get_current_us();
        let (reported_time_us, reported_busy_us) = self.reported_us;
        let (latest, reported) = (self.get_latest_arrival(), self.reported_arrival);
        let is_due = busy_us >= reported_busy_us + STEP_TIME.as_micros() as u64
            || latest.byte_count > reported.byte_count + reported.byte_count / 2
            || progress.time_us >= reported_time_us + 2 * MAX_PAUSE.as_micros() as u64;
        (is_due || progress.received_count > 2 * reported.entry_count).then(|| {
            self.reported_arrival = latest;
            self.reported_us = (progress.time_us, busy_us);
            progress
        })
    }
}

impl StreamProgress {
    /// Returns the time spent so far on entries that are not replayed yet.
    pub(super) fn get_current_us(&self) -> u64 {
        match self.received_count > self.replayed_count {
            true => self.time_us.saturating_sub(self.start_us),
            false => 0,
        }
    }
}
