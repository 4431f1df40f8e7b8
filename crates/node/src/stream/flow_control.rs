//! Keeps a leader from streaming faster than a quorum replays.
//!
//! Voters acknowledge each chunk that they have replayed. The leader limits the cost that a quorum
//! has not acknowledged to a window, and sizes the window so that the acknowledgments take a target
//! time. One mechanism thus covers slow voters, slow transactions and the leader's own link.
//! `journal/block-sizing.md` has the measurements.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use meterchain_types::Name;

use crate::storage_budget::StorageBudget;
use crate::timer::Uptime;
use crate::wire::Round;

/// How long a chunk may wait and be replayed at the quorum, besides its time in transit.
const TARGET_REPLAY_DELAY: Duration = Duration::from_millis(90);
/// The window of a leader that knows nothing, as a fraction of the target delay. A quorum that is
/// 16 times slower than the leader still finishes within a slot.
const INITIAL_WINDOW_DIVISOR: u32 = 4;
const MIN_WINDOW: Duration = Duration::from_micros(250);
/// Sending one byte costs this much of the window, which is its time on a gigabit link.
const NS_PER_SENT_BYTE: u64 = 8;
/// The least of this many probes is a peer's round-trip time.
const PROBE_HISTORY_LENGTH: usize = 4;
/// Bounds the target delay, whatever faulty peers pretend.
const MAX_ROUND_TRIP: Duration = Duration::from_millis(200);

/// Returns the cost of a step that took `elapsed` and sent `sent_bytes`, counting every copy.
pub(crate) fn compute_step_cost(elapsed: Duration, sent_bytes: u64) -> Duration {
    elapsed.max(Duration::from_nanos(sent_bytes * NS_PER_SENT_BYTE))
}

/// Returns how many sent bytes have `cost`.
pub(crate) fn compute_sent_bytes(cost: Duration) -> u64 {
    u64::try_from(cost.as_nanos()).unwrap_or(u64::MAX) / NS_PER_SENT_BYTE
}

/// A producer that has answered a probe.
#[derive(Default)]
struct Peer {
    round_trips: VecDeque<Duration>,
    storage: StorageBudget,
    acknowledged_count: u32,
}

/// The chunks of one build step, while a quorum has not acknowledged them.
struct Step {
    /// The length of the stream after this step.
    chunk_count: u32,
    cost: Duration,
    /// The unacknowledged cost when it was sent, its own included.
    outstanding_cost: Duration,
    send_time: Uptime,
}

/// This node's latest stream, and what its earlier ones have shown about the quorum.
#[derive(Default)]
pub(crate) struct FlowControl {
    peers: BTreeMap<Name, Peer>,
    /// `None` until the first stream.
    window: Option<Duration>,
    target_delay: Duration,
    round: Round,
    /// The active producers besides this one.
    voters: Vec<Name>,
    /// How many of them complete a quorum.
    required_count: usize,
    /// `None` while the stream is a draft.
    publish_time: Option<Uptime>,
    steps: VecDeque<Step>,
    max_outstanding_cost: Duration,
}

impl FlowControl {
    /// Starts an unpublished stream, whose block needs the votes of `required_count` of `voters`.
    pub fn begin_stream(&mut self, round: Round, voters: Vec<Name>, required_count: usize) {
        (self.round, self.voters, self.required_count) = (round, voters, required_count);
        self.update_target_delay();
        let initial = self.target_delay / INITIAL_WINDOW_DIVISOR;
        self.window = Some(match self.window {
            None => initial,
            Some(window) if self.publish_time.is_none() => window,
            Some(window) if !self.steps.is_empty() => (window / 2).max(MIN_WINDOW),
            // A window that the last stream did not test is moved halfway back to the initial one.
            Some(window) if self.max_outstanding_cost < window / 2 || window < initial / 4 => {
                Duration::from_secs_f64((window.as_secs_f64() * initial.as_secs_f64()).sqrt())
            }
            Some(window) => window,
        });
        (self.publish_time, self.max_outstanding_cost) = (None, Duration::ZERO);
        self.steps.clear();
        for peer in self.peers.values_mut() {
            peer.acknowledged_count = 0;
        }
    }

    /// Notes that the probe and the steps so far leave the node.
    pub fn publish_stream(&mut self, now: Uptime) {
        self.publish_time = Some(now);
        self.steps.iter_mut().for_each(|step| step.send_time = now);
    }

    /// Records a step after which the stream has `chunk_count` chunks.
    pub fn record_step(&mut self, chunk_count: u32, cost: Duration, now: Uptime) {
        let outstanding_cost = self.get_outstanding_cost() + cost;
        self.max_outstanding_cost = self.max_outstanding_cost.max(outstanding_cost);
        self.steps.push_back(Step {
            chunk_count,
            cost,
            outstanding_cost,
            send_time: now,
        });
        self.remove_acknowledged_steps(now);
    }

    pub fn record_probe_reply(
        &mut self,
        name: Name,
        round: Round,
        storage: StorageBudget,
        now: Uptime,
    ) {
        if let Some(publish_time) = self.publish_time.filter(|_| round == self.round) {
            let peer = self.peers.entry(name).or_default();
            peer.storage = storage;
            peer.round_trips.truncate(PROBE_HISTORY_LENGTH - 1);
            peer.round_trips
                .push_front(now.saturating_sub(publish_time));
            let previous_delay = self.target_delay;
            self.update_target_delay();
            // A first stream starts without knowing the time in transit, which needs a window of its own.
            let added_delay = self.target_delay.saturating_sub(previous_delay);
            self.window = Some(self.get_window() + added_delay / INITIAL_WINDOW_DIVISOR);
        }
    }

    pub fn record_acknowledgment(&mut self, name: Name, round: Round, count: u32, now: Uptime) {
        if let Some(peer) = self.peers.get_mut(&name).filter(|_| round == self.round) {
            peer.acknowledged_count = peer.acknowledged_count.max(count);
            self.remove_acknowledged_steps(now);
        }
    }

    pub fn get_window(&self) -> Duration {
        self.window.unwrap_or_default()
    }

    /// Returns the cost that the next step may have. It is zero while the leader must wait.
    pub fn get_step_allowance(&self) -> Duration {
        // With steps of a third, one can be built while one is in transit and one is replayed.
        let (window, outstanding) = (self.get_window(), self.get_outstanding_cost());
        match window.saturating_sub(outstanding) {
            _ if self.required_count == 0 => Duration::MAX,
            free if free < window / 8 => Duration::ZERO,
            free => free.min(window / 3),
        }
    }

    /// Returns what the disks of a quorum can take from one block.
    pub fn get_storage_budget(&self) -> StorageBudget {
        let select = |get_limit: fn(&StorageBudget) -> u64| {
            u64::MAX - self.select_quorum_value(0, |peer| u64::MAX - get_limit(&peer.storage))
        };
        StorageBudget {
            byte_count: select(|storage| storage.byte_count),
            key_count: select(|storage| storage.key_count),
        }
    }

    /// Returns how long a chunk and its acknowledgment are in transit to and from a quorum.
    pub fn get_transit_time(&self) -> Duration {
        self.target_delay.saturating_sub(TARGET_REPLAY_DELAY)
    }

    fn update_target_delay(&mut self) {
        let round_trip = self.select_quorum_value(Duration::ZERO, |peer| {
            peer.round_trips.iter().copied().min().unwrap_or_default()
        });
        // A relayed chunk and its acknowledgment cross three links.
        self.target_delay = TARGET_REPLAY_DELAY + round_trip.min(MAX_ROUND_TRIP) * 3 / 2;
    }

    fn get_outstanding_cost(&self) -> Duration {
        self.steps.iter().map(|step| step.cost).sum()
    }

    /// Returns the least value that enough voters for a quorum do not exceed. A voter that has never
    /// answered a probe has the value `best`, because an earlier release sends no reports.
    fn select_quorum_value<T: Ord + Copy>(&self, best: T, get_value: impl Fn(&Peer) -> T) -> T {
        let mut values: Vec<T> = (self.voters.iter())
            .map(|name| self.peers.get(name).map_or(best, &get_value))
            .collect();
        values.sort_unstable();
        values.truncate(self.required_count);
        values.pop().unwrap_or(best)
    }

    fn remove_acknowledged_steps(&mut self, now: Uptime) {
        let count =
            u32::MAX - self.select_quorum_value(0, |peer| u32::MAX - peer.acknowledged_count);
        let step_count = (self.steps).partition_point(|step| step.chunk_count <= count);
        let Some(step) = self.steps.drain(..step_count).next_back() else {
            return;
        };
        // By Little's law, this much outstanding cost would have been acknowledged at the target.
        let delay = now
            .saturating_sub(step.send_time)
            .max(self.target_delay / 2);
        let ideal = (step.outstanding_cost).mul_f64(self.target_delay.div_duration_f64(delay));
        let window = self.get_window();
        self.window = Some(if delay <= self.target_delay {
            window.max(ideal).min(2 * self.target_delay)
        } else {
            ideal.clamp(window / 2, window).max(MIN_WINDOW)
        });
    }
}

#[cfg(test)]
mod tests {
    use meterchain_testkit::parse_name;

    use super::*;

    const TICK: Duration = Duration::from_micros(50);
    const BUILD_TIME: Duration = Duration::from_millis(450);

    /// Voters that replay a step in the given multiple of its cost, or never if that is 0.
    struct Network {
        flow: FlowControl,
        slowdowns: Vec<u32>,
        round_trip: Duration,
        view: u64,
    }

    impl Network {
        fn new(groups: &[(usize, u32)], round_trip_ms: u64) -> Self {
            let slowdowns = groups
                .iter()
                .flat_map(|(count, slowdown)| vec![*slowdown; *count]);
            Self {
                flow: FlowControl::default(),
                slowdowns: slowdowns.collect(),
                round_trip: Duration::from_millis(round_trip_ms),
                view: 0,
            }
        }

        /// Builds under an endless backlog. Returns the block's cost and the time from its seal until
        /// a quorum has acknowledged it, in milliseconds.
        fn run_turn(&mut self) -> (u128, u128) {
            self.view += 1;
            let (round, flow) = (Round::default().add_views(self.view), &mut self.flow);
            let names: Vec<_> = (0..20)
                .map(|index| parse_name(&format!("p{index}")))
                .collect();
            flow.begin_stream(round, names.clone(), 14);
            flow.publish_stream(Uptime::ZERO);
            for name in &names {
                flow.record_probe_reply(*name, round, StorageBudget::default(), self.round_trip);
            }
            let (mut now, mut total, mut count) = (Uptime::ZERO, Duration::ZERO, 0);
            let (mut idle_times, mut replies) = ([Uptime::ZERO; 20], BTreeMap::new());
            while now < BUILD_TIME || !flow.steps.is_empty() {
                let cost = flow
                    .get_step_allowance()
                    .min(BUILD_TIME.saturating_sub(now))
                    .min(Duration::from_millis(25));
                now += cost.max(TICK);
                while let Some(entry) = replies.first_entry()
                    && let (time, index, count) = *entry.key()
                    && time <= now
                {
                    entry.remove();
                    flow.record_acknowledgment(names[index], round, count, time);
                }
                if !cost.is_zero() {
                    (total, count) = (total + cost, count + 1);
                    flow.record_step(count, cost, now);
                    for (index, slowdown) in self.slowdowns.iter().enumerate() {
                        idle_times[index] = idle_times[index].max(now) + cost * *slowdown;
                        if *slowdown > 0 {
                            replies.insert((idle_times[index] + self.round_trip, index, count), ());
                        }
                    }
                }
            }
            (total.as_millis(), (now - BUILD_TIME).as_millis())
        }
    }

    #[test]
    fn a_fast_quorum_keeps_the_leader_busy_whatever_the_others_do() {
        for other_slowdown in [0, 1, 50] {
            let mut network = Network::new(&[(14, 1), (6, other_slowdown)], 2);
            let costs = [(); 3].map(|()| network.run_turn().0);
            assert!(costs[0] >= 430 && costs[2] >= 445, "{costs:?}");
        }
    }

    #[test]
    fn a_slow_quorum_gets_small_blocks_and_stays_busy() {
        for slowdown in [2, 5, 16] {
            let mut network = Network::new(&[(13, 1), (7, slowdown)], 2);
            for _ in 0..3 {
                let (cost_ms, lag_ms) = network.run_turn();
                let replay_ms = cost_ms * u128::from(slowdown);
                assert!(
                    replay_ms >= 400 && lag_ms <= 130,
                    "{slowdown}: {cost_ms} {lag_ms}"
                );
            }
        }
    }

    #[test]
    fn a_very_slow_link_is_learned_and_then_forgotten() {
        let mut network = Network::new(&[(20, 50)], 2);
        let lags_ms = [(); 4].map(|()| network.run_turn().1);
        assert!(
            lags_ms[1..].iter().all(|lag_ms| *lag_ms <= 130),
            "{lags_ms:?}"
        );
        network.slowdowns = vec![1; 20];
        assert!(network.run_turn().0 >= 400);
    }

    #[test]
    fn distance_alone_does_not_shrink_blocks() {
        let mut network = Network::new(&[(20, 1)], 160);
        let costs = [(); 5].map(|()| network.run_turn().0);
        assert!(costs[0] >= 200 && costs[4] >= 440, "{costs:?}");
    }

    #[test]
    fn voters_that_send_no_reports_do_not_hold_the_leader_back() {
        let mut flow = FlowControl::default();
        flow.begin_stream(
            Round::default(),
            ["p1", "p2", "p3"].map(parse_name).into(),
            2,
        );
        flow.publish_stream(Uptime::ZERO);
        flow.record_step(1, BUILD_TIME, BUILD_TIME);
        assert!(!flow.get_step_allowance().is_zero());
    }

    #[test]
    fn only_a_quorum_of_slow_disks_limits_the_block() {
        let (mut flow, names) = (FlowControl::default(), ["p1", "p2", "p3"].map(parse_name));
        flow.begin_stream(Round::default(), names.into(), 2);
        flow.publish_stream(Uptime::ZERO);
        let limits = [(names[0], 1), (names[1], 5)].map(|(name, byte_count)| {
            let storage = StorageBudget {
                byte_count,
                ..StorageBudget::default()
            };
            flow.record_probe_reply(name, Round::default(), storage, Uptime::ZERO);
            flow.get_storage_budget().byte_count
        });
        assert_eq!(limits, [u64::MAX, 5]);
    }
}
