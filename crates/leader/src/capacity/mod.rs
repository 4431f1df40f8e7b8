//! Keeps a leader from building more than a quorum can replay, receive and store.
//!
//! The leader models each voter as a queue that receives every step when it is sent and replays it
//! at that voter's speed. The voter's reports correct the speed and the length of the queue. The
//! leader never waits for a report, so time in transit delays corrections but lowers no estimate.
//! `journal/decisions/node/capacity-estimate.md` has the measurements.

mod large_entries;
mod link;
mod pacing;
mod report;
mod storage;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::time::Duration;

use meterchain_types::Name;
use meterchain_types::timing::{LATE_VOTE_DELAY, MAX_LAG, SEAL_LAG, STEP_TIME, Uptime};

pub use self::large_entries::LargeEntryLimit;
use self::link::LinkLimit;
pub use self::link::SharedLinkLimit;
use self::pacing::LinkPace;
pub use self::pacing::Pacing;
pub use self::report::{ReplayRate, StreamMeter, StreamProgress, VoterReport};
pub use self::storage::StorageBudget;

/// What the leader may do next.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StepDecision {
    /// Execute for at most this long.
    Execute(Duration),
    /// Ask again after this long, when the quorum is expected to have caught up.
    Wait(Duration),
}

/// A stream after one of its steps.
#[derive(Clone, Copy, Debug, Default)]
pub struct Step {
    /// The entries so far.
    pub entry_count: u64,
    /// Their encoded size.
    pub byte_count: u64,
    /// The time that the leader took to execute them.
    pub cost: Duration,
    /// When the step ended.
    pub end_time: Uptime,
}

#[derive(Default)]
struct Voter {
    report: VoterReport,
    link: LinkLimit,
    pace: LinkPace,
    /// What distance adds to its allowed lag.
    slack: Duration,
}

/// This node's latest stream, and what it knows of its own capacity and that of each voter.
#[derive(Default)]
pub struct Capacity {
    /// This node's speed on other leaders' blocks.
    pub replay_rate: ReplayRate,
    /// What this node's disk can take.
    pub storage: StorageBudget,
    /// What recent views have shown about all links.
    pub shared_link: SharedLinkLimit,
    /// What the links have recently delivered.
    pub pacing: Pacing,
    voters: BTreeMap<Name, Voter>,
    /// How many voters complete a quorum.
    required_count: usize,
    request_time: Uptime,
    /// `None` while the stream is a draft.
    publish_time: Option<Uptime>,
    steps: Vec<Step>,
    /// The first step that alone exceeded the lag that is allowed at the seal, with its own cost.
    long_step: Option<Step>,
}

impl Capacity {
    /// Starts a draft whose block needs `required_count` of `voters`, and which asks them for
    /// reports at `request_time`. A voter that has never reported counts as equal to this node.
    pub fn begin_stream(&mut self, voters: &[Name], required_count: usize, request_time: Uptime) {
        let mut previous = std::mem::take(&mut self.voters);
        for name in voters {
            let mut voter = previous.remove(name).unwrap_or_else(|| {
                let mut voter = Voter::default();
                voter.report.replay_rate = self.replay_rate;
                voter
            });
            voter.link.begin_stream();
            voter.pace = LinkPace::default();
            voter.report.progress = StreamProgress::default();
            self.voters.insert(*name, voter);
        }
        (self.required_count, self.request_time) = (required_count, request_time);
        (self.publish_time, self.long_step) = (None, None);
        self.steps.clear();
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
        if let Some(round_trip) = known_times.last() {
            self.pacing.record_round_trip(*round_trip);
        }
        let quorum_time = known_times.pop().unwrap_or_default().min(LATE_VOTE_DELAY);
        for (voter, round_trip) in self.voters.values_mut().zip(round_trips) {
            let round_trip = round_trip.unwrap_or(quorum_time);
            voter.slack = quorum_time / 2 + quorum_time.saturating_sub(round_trip);
        }
    }

    /// Notes that the steps so far leave the node, and that later ones do when they end.
    pub fn publish_stream(&mut self, now: Uptime) {
        self.publish_time = Some(now);
    }

    /// Records a step that added entries.
    pub fn record_step(&mut self, step: Step) {
        let cost = step.cost.saturating_sub(self.get_totals(usize::MAX).cost);
        if cost > SEAL_LAG {
            self.long_step.get_or_insert(Step { cost, ..step });
        }
        self.steps.push(step);
    }

    /// Records a report on the current stream, unless a later one has overtaken it.
    pub fn record_report(&mut self, name: Name, report: VoterReport) {
        if let Some(voter) = self.voters.get_mut(&name)
            && report.progress.time_us >= voter.report.progress.time_us
        {
            voter.report = report;
            // The arrival, less the time in transit that the request had.
            let arrival = Duration::from_micros(report.progress.arrival_us);
            self.record_delivery(
                name,
                report.progress.received_count,
                self.request_time.saturating_add(arrival),
            );
        }
    }

    fn record_delivery(&mut self, name: Name, entry_count: u64, arrival_time: Uptime) {
        let step_count = self.count_steps(entry_count);
        let step = self.get_totals(step_count);
        if let Some((voter, publish_time)) = self.voters.get_mut(&name).zip(self.publish_time)
            && entry_count > 0
        {
            if step_count > 0 {
                (voter.pace).record_delivery(step_count, step, publish_time, arrival_time);
            }
            let transit_growth = arrival_time.saturating_sub(step.end_time.max(publish_time));
            voter.link.record_delivery(
                step.byte_count,
                arrival_time.saturating_sub(publish_time),
                transit_growth,
            );
        }
    }

    /// Returns how long the next step may execute, if the seal is `time_until_seal` away.
    ///
    /// One long transaction can exceed it, and must not keep the slot's light ones out of the block.
    pub fn get_allowance(&self, now: Uptime, time_until_seal: Duration) -> StepDecision {
        let max_lag = compute_max_lag(time_until_seal).as_secs_f64();
        let step_time = STEP_TIME.as_secs_f64();
        // A negative value is the time until that voter has room for a step of its own time.
        let allowance = self.select_quorum_value(f64::INFINITY, |voter| {
            let slowdown = self.estimate_slowdown(voter);
            let long_step_lag = self.long_step.map_or(0.0, |step| {
                let idle_time = self.get_send_time(&step, now).as_secs_f64()
                    + slowdown * step.cost.as_secs_f64();
                idle_time + SEAL_LAG.as_secs_f64() - now.as_secs_f64()
            });
            let free_time = (max_lag + voter.slack.as_secs_f64()).max(long_step_lag)
                - self.predict_lag(voter, now);
            match free_time < step_time {
                true => free_time - step_time,
                false => free_time / slowdown,
            }
        });
        // The first steps are short, so that little is at stake before the first report.
        let max_time = STEP_TIME.min(STEP_TIME / 4 + self.get_totals(usize::MAX).cost / 2);
        match allowance {
            0.0.. => StepDecision::Execute(Duration::from_secs_f64(
                allowance.min(max_time.as_secs_f64()),
            )),
            _ => StepDecision::Wait(Duration::from_secs_f64((-allowance).min(step_time))),
        }
    }

    /// Returns the time in which a quorum replays what this node executes in one unit of time.
    pub fn get_quorum_slowdown(&self) -> f64 {
        -self.select_quorum_value(-1.0, |voter| -self.estimate_slowdown(voter))
    }

    /// Returns whether a quorum has replayed recent blocks more than twice as fast as this node.
    /// The slowdown cannot tell, since leading costs more than replaying on any machine.
    pub fn is_node_slow(&self) -> bool {
        let own_ratio = self.replay_rate.get_time_ratio();
        self.select_quorum_value(1.0, |voter| {
            own_ratio / voter.report.replay_rate.get_time_ratio()
        }) > 2.0
    }

    /// Returns what the disks of this node and of a quorum can take from one block.
    pub fn get_storage_budget(&self) -> StorageBudget {
        self.storage.intersect(StorageBudget {
            byte_count: self.select_quorum_count(|voter| voter.report.storage.byte_count),
            key_count: self.select_quorum_count(|voter| voter.report.storage.key_count),
        })
    }

    /// Returns the block size that the links to a quorum carry in one slot.
    pub fn get_link_bytes(&self) -> u64 {
        self.select_quorum_count(|voter| voter.link.get_byte_count(&self.shared_link))
    }

    /// Returns how many bytes the links to a quorum can take from the next step of the block in `slot`.
    pub fn count_free_link_bytes(&self, slot: u64, now: Uptime, time_until_seal: Duration) -> u64 {
        let Some(recent_rate) = self.pacing.compute_rate(slot, now) else {
            return u64::MAX;
        };
        let max_lag = compute_max_lag(time_until_seal);
        self.select_quorum_count(|Voter { pace, .. }| {
            let later_steps = self.steps[pace.step_count..].iter();
            let later_steps = later_steps.map(|step| (self.get_send_time(step, now), *step));
            pace.count_free_bytes(recent_rate, later_steps, now, max_lag)
        })
    }

    /// Returns the time in which `voter` replays what this node executes in one unit of time. The
    /// rates on recent blocks count as a fraction of a step.
    fn estimate_slowdown(&self, voter: &Voter) -> f64 {
        let VoterReport {
            progress,
            replay_rate,
            ..
        } = voter.report;
        let prior_time = STEP_TIME.as_secs_f64() / 4.0;
        let prior_cost =
            prior_time * self.replay_rate.get_time_ratio() / replay_rate.get_time_ratio();
        let divide = |busy_us: u64, step_count: usize| {
            let cost = self.get_totals(step_count).cost.as_secs_f64();
            (busy_us as f64 / 1e6 + prior_time) / (cost + prior_cost)
        };
        let step_count = self.count_steps(progress.replayed_count);
        // An unfinished step is taken to be half done, which exposes a very slow voter early.
        let unfinished_us =
            (progress.busy_us).saturating_add(progress.get_current_us().saturating_mul(2));
        divide(progress.busy_us, step_count).max(divide(unfinished_us, step_count + 1))
    }

    /// Returns the seconds that `voter` will still need when a step that is sent `now` reaches it.
    fn predict_lag(&self, voter: &Voter, now: Uptime) -> f64 {
        let (progress, slowdown) = (&voter.report.progress, self.estimate_slowdown(voter));
        let received_count = self.count_steps(progress.received_count);
        let mut previous = self.get_totals(received_count);
        let replayed = self.get_totals(self.count_steps(progress.replayed_count));
        let unreplayed = previous.cost.saturating_sub(replayed.cost).as_secs_f64();
        let report_age = progress.time_us.saturating_sub(progress.arrival_us) as f64 / 1e6;
        let mut idle_time = match received_count {
            0 => 0.0,
            _ => {
                self.get_send_time(&previous, now).as_secs_f64()
                    + report_age
                    + (slowdown * unreplayed - progress.get_current_us() as f64 / 1e6).max(0.0)
            }
        };
        for step in &self.steps[received_count..] {
            idle_time = idle_time.max(self.get_send_time(step, now).as_secs_f64())
                + slowdown * step.cost.saturating_sub(previous.cost).as_secs_f64();
            previous = *step;
        }
        (idle_time - now.as_secs_f64()).max(0.0)
    }

    /// Returns how many steps lie within the first `entry_count` entries.
    fn count_steps(&self, entry_count: u64) -> usize {
        (self.steps).partition_point(|step| step.entry_count <= entry_count)
    }

    /// Returns the stream after `step_count` steps, or after all if it has fewer.
    fn get_totals(&self, step_count: usize) -> Step {
        let steps = &self.steps[..step_count.min(self.steps.len())];
        steps.last().copied().unwrap_or_default()
    }

    fn get_send_time(&self, step: &Step, now: Uptime) -> Uptime {
        step.end_time.max(self.publish_time.unwrap_or(now))
    }

    /// Returns the highest value that enough voters for a quorum reach, or `default` without voters.
    fn select_quorum_value(&self, default: f64, get_value: impl Fn(&Voter) -> f64) -> f64 {
        let mut values: Vec<f64> = self.voters.values().map(get_value).collect();
        values.sort_unstable_by(|left, right| right.total_cmp(left));
        values.truncate(self.required_count);
        values.pop().unwrap_or(default)
    }

    fn select_quorum_count(&self, get_count: impl Fn(&Voter) -> u64) -> u64 {
        self.select_quorum_value(f64::INFINITY, |voter| get_count(voter) as f64) as u64
    }
}

/// The allowed lag shrinks toward the seal, because what remains then delays the next leader.
fn compute_max_lag(time_until_seal: Duration) -> Duration {
    MAX_LAG.min(SEAL_LAG + time_until_seal / 2)
}
