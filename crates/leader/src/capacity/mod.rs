//! Keeps a leader from building more than a quorum can receive, replay and store.
//!
//! The leader predicts when each voter will have replayed its steps so far, and adds another while a
//! quorum's lag is small enough. The rates come from other leaders' recent streams, and the voters'
//! reports on the current one correct them. The leader never waits for a report, so time in transit
//! delays corrections but lowers no estimate. Lost views and missed slots are no input.
//! `journal/decisions/node/block-size-controller.md` has the measurements.

mod report;
mod steps;
mod storage;
#[cfg(test)]
mod tests;
mod throughput;
mod voter;

use std::collections::BTreeMap;
use std::time::Duration;

use meterchain_types::Name;
use meterchain_types::timing::{
    LATE_VOTE_DELAY, MAX_LAG, SEAL_LAG, STEP_LINK_TIME, STEP_TIME, Uptime,
};

pub use self::report::{ReplayRate, StreamMeter, StreamProgress, VoterReport};
pub use self::steps::Step;
use self::steps::Steps;
pub use self::storage::StorageBudget;
pub use self::throughput::Throughput;
use self::voter::{Baseline, Forecast, Voter};
use crate::turn::BlockLimit;

/// A late leader builds for two round trips under a backlog, and the next one starts a third later.
const BLOCK_ROUND_TRIP_COUNT: u32 = 3;

/// What the leader may do next.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StepDecision {
    /// Execute until either limit is reached.
    Execute {
        /// The longest time.
        time: Duration,
        /// The encoded size of the step's entries.
        byte_count: u64,
        /// What the links deliver by the seal, which bounds a large entry. Without a queue on them there is
        /// no bound, since only an attempt shows what they can carry.
        deliverable_bytes: u64,
    },
    /// Ask again after this long, when the quorum is expected to have caught up.
    Wait(Duration, BlockLimit),
}

/// This node's latest stream, and what it knows of its own capacity and that of each voter.
#[derive(Default)]
pub struct Capacity {
    /// This node's speed on other leaders' blocks.
    pub replay_rate: ReplayRate,
    /// What this node's disk can take.
    pub storage: StorageBudget,
    /// What this node had measured when its stream began.
    throughput: Throughput,
    voters: BTreeMap<Name, Voter>,
    /// How many voters complete a quorum.
    required_count: usize,
    round_trip: Duration,
    steps: Steps,
}

impl Capacity {
    /// Starts a draft whose block needs `required_count` of `voters`, and which asks them for
    /// reports at `request_time`. A voter that has never reported has this node's `throughput`.
    pub fn begin_stream(
        &mut self,
        voters: &[Name],
        required_count: usize,
        request_time: Uptime,
        throughput: Throughput,
    ) {
        (self.required_count, self.throughput) = (required_count, throughput);
        let (mut previous, own) = (std::mem::take(&mut self.voters), self.get_baseline());
        for name in voters {
            let mut voter = previous.remove(name).unwrap_or_else(|| Voter::new(&own));
            voter.begin_stream();
            self.voters.insert(*name, voter);
        }
        self.steps = Steps {
            request_time,
            ..Steps::default()
        };
    }

    /// Sets each voter's slack from its round-trip time. An unknown time counts as the quorum's.
    ///
    /// A voter may lag by the difference between the quorum's round trip and its own without
    /// delaying the block. All may lag by another half of the quorum's: its reports are that old on
    /// arrival and cover the slow start of the stream, so the predicted lag exceeds the real one.
    pub fn record_round_trips(&mut self, get_round_trip: impl Fn(&Name) -> Option<Duration>) {
        let round_trips = Vec::from_iter(self.voters.keys().map(get_round_trip));
        let mut known_times = Vec::from_iter(round_trips.iter().flatten().copied());
        known_times.sort_unstable();
        known_times.truncate(self.required_count);
        self.round_trip = known_times.pop().unwrap_or_default();
        let quorum_time = self.round_trip.min(LATE_VOTE_DELAY);
        for (voter, round_trip) in self.voters.values_mut().zip(round_trips) {
            let round_trip = round_trip.unwrap_or(quorum_time);
            voter.slack = quorum_time / 2 + quorum_time.saturating_sub(round_trip);
        }
    }

    /// Returns the time in which a quorum answers.
    pub fn get_round_trip(&self) -> Duration {
        self.round_trip
    }

    /// Notes that the steps so far leave the node, and that later ones do when they end.
    pub fn publish_stream(&mut self, now: Uptime) {
        self.steps.publish_time = Some(now);
    }

    /// Records a step that added entries.
    pub fn record_step(&mut self, step: Step) {
        self.steps.items.push(step);
    }

    /// Records what a voter has measured on the streams before the current one.
    pub fn record_throughput(&mut self, name: Name, throughput: Throughput) {
        let own = self.get_baseline();
        if let Some(voter) = self.voters.get_mut(&name) {
            voter.record_throughput(throughput, &own);
        }
    }

    /// Records a report on the current stream, unless a later one has overtaken it.
    pub fn record_report(&mut self, name: Name, report: VoterReport, now: Uptime) {
        if let Some(voter) = self.voters.get_mut(&name)
            && report.progress.time_us >= voter.report.progress.time_us
        {
            let elapsed = now.saturating_sub(self.steps.request_time);
            voter.record_report(report, elapsed, &self.steps);
        }
    }

    /// Returns the replay lag that a short turn adds, if its seal is `time_until_seal` away.
    ///
    /// A voter's queue must last until the next stream arrives, which is a round trip after its vote.
    /// Every block may therefore hold the work of three round trips, however late it began. The queue
    /// on the links gets no such slack, because it delays that vote.
    pub fn get_replay_slack(&self, now: Uptime, time_until_seal: Duration) -> Duration {
        let elapsed = now.saturating_sub(self.steps.publish_time.unwrap_or(now));
        self.get_block_replay_time()
            .saturating_sub(elapsed + time_until_seal)
    }

    fn get_block_replay_time(&self) -> Duration {
        self.round_trip.min(LATE_VOTE_DELAY) * BLOCK_ROUND_TRIP_COUNT
    }

    /// Returns how much the next step may add, if the seal is `time_until_seal` away.
    ///
    /// One long or large transaction can exceed it, and must not keep the slot's light ones out of the block.
    pub fn get_allowance(&self, now: Uptime, time_until_seal: Duration) -> StepDecision {
        let replay_slack = self.get_replay_slack(now, time_until_seal).as_secs_f64();
        let (now, step_time) = (now.as_secs_f64(), STEP_TIME.as_secs_f64());
        // The allowed lag shrinks toward the seal, because what remains then delays the next leader.
        let max_lag = MAX_LAG.min(SEAL_LAG + time_until_seal / 2);
        // Each voter's forecast, with the time by which its lag may still grow.
        let forecasts = Vec::from_iter(self.voters.values().map(|voter| {
            let forecast = self.compute_forecast(voter, now);
            let deadline = (now + (max_lag + voter.slack).as_secs_f64())
                .max(forecast.long_step_time + SEAL_LAG.as_secs_f64());
            let queue_time = (forecast.replay_time - replay_slack).max(forecast.delivery_time);
            (deadline - queue_time.max(now), forecast)
        }));
        if let Some((free_time, forecast)) = self.select_quorum_item(&forecasts, |item| item.0)
            && *free_time < step_time
        {
            let replay_time = forecast.replay_time - replay_slack;
            let limit = match forecast.delivery_time > replay_time.midpoint(now) {
                true => BlockLimit::Link,
                false => BlockLimit::Replay,
            };
            let wait_time = (step_time - free_time).min(step_time);
            return StepDecision::Wait(Duration::from_secs_f64(wait_time), limit);
        }
        let select_limit = |get_limit: &dyn Fn(&(f64, Forecast)) -> f64| {
            (self.select_quorum_item(&forecasts, get_limit)).map_or(f64::INFINITY, get_limit)
        };
        let time = select_limit(&|(free_time, forecast)| free_time / forecast.slowdown);
        let byte_count = select_limit(&|(free_time, forecast)| {
            free_time.min(STEP_LINK_TIME.as_secs_f64()) * forecast.bytes_per_second
        });
        let deliverable_bytes = select_limit(&|(_, forecast)| {
            let excess_lag = forecast.delivery_time - now - SEAL_LAG.as_secs_f64();
            match excess_lag > 0.0 {
                true => (time_until_seal.as_secs_f64() - excess_lag) * forecast.bytes_per_second,
                false => f64::INFINITY,
            }
        });
        // The first steps are short, so that little is at stake before the first report.
        let max_time = STEP_TIME.min(STEP_TIME / 4 + self.steps.get_totals(usize::MAX).cost / 2);
        StepDecision::Execute {
            time: Duration::from_secs_f64(time.min(max_time.as_secs_f64())),
            byte_count: byte_count as u64,
            deliverable_bytes: deliverable_bytes.max(byte_count) as u64,
        }
    }

    /// Returns the time in which a quorum replays what this node executes in one unit of time.
    pub fn get_quorum_slowdown(&self) -> f64 {
        -self.select_quorum_value(-1.0, |voter| -self.compute_forecast(voter, 0.0).slowdown)
    }

    /// Returns the bytes per second that the links to a quorum are taken to carry.
    pub fn get_quorum_link_rate(&self) -> u64 {
        let get_rate = |voter: &Voter| self.compute_forecast(voter, 0.0).bytes_per_second;
        self.select_quorum_value(f64::INFINITY, get_rate) as u64
    }

    /// Returns what the disks of this node and of a quorum can take from one block. They store it while
    /// its votes travel, which takes a round trip.
    pub fn get_storage_budget(&self) -> StorageBudget {
        let select_count = |get_count: fn(&StorageBudget) -> u64| {
            let get_value = |voter: &Voter| get_count(&voter.report.storage) as f64;
            self.select_quorum_value(f64::INFINITY, get_value) as u64
        };
        let budget = self.storage.intersect(StorageBudget {
            byte_count: select_count(|storage| storage.byte_count),
            key_count: select_count(|storage| storage.key_count),
        });
        budget.add_slack(self.round_trip.min(LATE_VOTE_DELAY))
    }

    fn get_baseline(&self) -> Baseline {
        Baseline {
            replay_rate: self.replay_rate,
            throughput: self.throughput,
            // A distant quorum's reports cover only the start of a stream, which one stall can dominate.
            history_weight: SEAL_LAG.max(self.get_block_replay_time()),
        }
    }

    fn compute_forecast(&self, voter: &Voter, now: f64) -> Forecast {
        voter.compute_forecast(&self.get_baseline(), &self.steps, now)
    }

    /// Returns the highest value that enough voters for a quorum reach, or `default` without voters.
    fn select_quorum_value(&self, default: f64, get_value: impl Fn(&Voter) -> f64) -> f64 {
        let values = Vec::from_iter(self.voters.values().map(get_value));
        (self.select_quorum_item(&values, |value| *value)).map_or(default, |value| *value)
    }

    /// Returns the item with that value, of `items` that stand for the voters.
    fn select_quorum_item<'a, T>(
        &self,
        items: &'a [T],
        get_value: impl Fn(&T) -> f64,
    ) -> Option<&'a T> {
        let mut items = Vec::from_iter(items);
        items.sort_by(|left, right| get_value(right).total_cmp(&get_value(left)));
        items.truncate(self.required_count);
        items.pop()
    }
}
