//! One voter as two queues in series: the links to it, and its replay.
//!
//! Times are in seconds on the leader's clock, less the time in transit that its request for reports had.

use std::time::Duration;

use meterchain_types::timing::{SEAL_LAG, STEP_TIME};

use super::steps::Steps;
use super::{ReplayRate, Throughput, VoterReport};

/// A node that has measured nothing is taken to replay as fast as the leader executes. That counts
/// as much as a measurement of this length.
const ASSUMPTION_WEIGHT: Duration = STEP_TIME.checked_div(4).unwrap();

/// What the leader has measured on itself.
#[derive(Clone, Copy, Default)]
pub(super) struct Baseline {
    pub replay_rate: ReplayRate,
    pub throughput: Throughput,
    /// Other leaders' streams count as at most this much of the current one.
    pub history_weight: Duration,
}

pub(super) struct Voter {
    pub report: VoterReport,
    /// What distance adds to its allowed lag.
    pub slack: Duration,
    /// The rate of its links over that of this node's, at its last report of them.
    link_ratio: f64,
    stream: StreamEvidence,
}

/// What a voter has reported since the current stream began.
#[derive(Default)]
struct StreamEvidence {
    recent_replay_rate: Option<ReplayRate>,
    /// The transit of the request and of the fastest report. No time in transit is more wrong than this.
    round_trip: Option<Duration>,
    /// The highest rate that a delivery has needed.
    min_link_rate: f64,
    /// The highest rate that explains the latest delivery, if that has waited in a queue.
    max_link_rate: Option<f64>,
}

/// When a voter will have dealt with the steps so far, and how fast it will take further ones.
pub(super) struct Forecast {
    pub delivery_time: f64,
    pub replay_time: f64,
    /// When it would finish the first step that alone exceeds [`SEAL_LAG`], or 0.
    pub long_step_time: f64,
    pub bytes_per_second: f64,
    /// The time in which it replays what this node executes in one unit of time.
    pub slowdown: f64,
}

impl Voter {
    /// Returns a voter that is equal to this node.
    pub fn new(own: &Baseline) -> Self {
        Self {
            report: VoterReport {
                replay_rate: own.replay_rate,
                ..VoterReport::default()
            },
            slack: Duration::ZERO,
            link_ratio: 1.0,
            stream: StreamEvidence::default(),
        }
    }

    /// Forgets the previous stream, so that a stall in one turn limits no other.
    pub fn begin_stream(&mut self) {
        (self.report.progress, self.stream) = Default::default();
    }

    pub fn record_throughput(&mut self, throughput: Throughput, own: &Baseline) {
        self.link_ratio = throughput.get_link_rate() / own.throughput.get_link_rate();
        self.stream.recent_replay_rate = throughput.replay_rate;
    }

    /// Records a `report` that has arrived `elapsed` after the request.
    pub fn record_report(&mut self, report: VoterReport, elapsed: Duration, steps: &Steps) {
        let (progress, stream) = (report.progress, &mut self.stream);
        self.report = report;
        let round_trip = elapsed.saturating_sub(Duration::from_micros(progress.time_us));
        let round_trip = round_trip.min(stream.round_trip.unwrap_or(round_trip));
        stream.round_trip = Some(round_trip);
        let Some(last_index) = progress.received_count.checked_sub(1) else {
            return;
        };
        // A delivery can appear early because the request was late, and late because of a longer
        // route or a busy thread.
        let margin = (round_trip / 4).as_secs_f64();
        let arrival_time = steps.request_time.as_secs_f64() + progress.arrival_us as f64 / 1e6;
        let complete_count = steps.count_complete(progress.received_count);
        let needed_rate = steps.compute_link_rate(complete_count, |send_time| {
            (arrival_time - send_time).max(0.0) + margin.max(1e-3)
        });
        stream.min_link_rate = stream.min_link_rate.max(needed_rate.unwrap_or(0.0));
        let started_count = steps.count_complete(last_index) + 1;
        stream.max_link_rate = steps.compute_link_rate(started_count, |send_time| {
            arrival_time - send_time - margin - SEAL_LAG.as_secs_f64()
        });
    }

    /// Returns the time in which this voter replays what this node replays in one unit of time.
    pub fn get_replay_ratio(&self, own: &Baseline) -> f64 {
        self.report.replay_rate.get_time_ratio() / own.replay_rate.get_time_ratio()
    }

    pub fn compute_forecast(&self, own: &Baseline, steps: &Steps, now: f64) -> Forecast {
        let bytes_per_second = (self.link_ratio * own.throughput.get_link_rate())
            .max(self.stream.min_link_rate)
            .min(self.stream.max_link_rate.unwrap_or(f64::INFINITY));
        let (progress, slowdown) = (&self.report.progress, self.estimate_slowdown(own, steps));
        let received_count = steps.count_complete(progress.received_count);
        let replayed_count = steps.count_complete(progress.replayed_count);
        let (mut delivery_time, mut replay_time, mut long_step_time) = (0.0_f64, 0.0_f64, None);
        for (index, (send_time, byte_count, cost)) in steps.iter_loads(now).enumerate() {
            let link_time = byte_count / bytes_per_second;
            delivery_time = delivery_time.max(send_time) + link_time;
            if cost.max(link_time) > SEAL_LAG.as_secs_f64() {
                long_step_time.get_or_insert(send_time + link_time + slowdown * cost);
            }
            if index + 1 == received_count {
                let received_cost = steps.get_totals(received_count).cost;
                let unreplayed =
                    received_cost.saturating_sub(steps.get_totals(replayed_count).cost);
                let current_time = progress.get_current_us() as f64 / 1e6;
                let report_age = progress.time_us.saturating_sub(progress.arrival_us) as f64 / 1e6;
                replay_time = delivery_time
                    + report_age
                    + (slowdown * unreplayed.as_secs_f64() - current_time).max(0.0);
            } else if index >= received_count {
                replay_time = replay_time.max(delivery_time) + slowdown * cost;
            }
        }
        Forecast {
            delivery_time,
            replay_time,
            long_step_time: long_step_time.unwrap_or(0.0),
            bytes_per_second,
            slowdown,
        }
    }

    /// Divides the voter's time by this node's, each summed over the assumption, other leaders' streams
    /// and the current one. Both are wall times, so they include any parallelism and any disk.
    fn estimate_slowdown(&self, own: &Baseline, steps: &Steps) -> f64 {
        let replay_ratio = self.get_replay_ratio(own);
        let mut prior_time = ASSUMPTION_WEIGHT.as_secs_f64();
        let mut prior_cost = prior_time / replay_ratio;
        let totals = steps.get_totals(usize::MAX);
        let history = (self.stream.recent_replay_rate.map(|rate| (rate, 1.0)))
            .or(own.throughput.replay_rate.map(|rate| (rate, replay_ratio)));
        if let Some((rate, scale)) = history.filter(|_| totals.billed_us > 0) {
            let time = (scale * rate.elapsed_us as f64 / 1e6).min(own.history_weight.as_secs_f64());
            let cost_per_bill = totals.cost.as_secs_f64() * 1e6 / totals.billed_us as f64;
            prior_time += time;
            prior_cost += time / (scale * rate.get_time_ratio()) * cost_per_bill;
        }
        let divide = |busy_us: u64, step_count: usize| {
            let cost = steps.get_totals(step_count).cost.as_secs_f64();
            (busy_us as f64 / 1e6 + prior_time) / (cost + prior_cost)
        };
        let progress = self.report.progress;
        let step_count = steps.count_complete(progress.replayed_count);
        // An unfinished step is taken to be half done, which exposes a very slow voter early.
        let unfinished_us =
            (progress.busy_us).saturating_add(progress.get_current_us().saturating_mul(2));
        divide(progress.busy_us, step_count).max(divide(unfinished_us, step_count + 1))
    }
}
