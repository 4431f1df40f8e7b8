use std::collections::VecDeque;

use meterchain_types::timing::SLOT;

use super::*;

const TICK: Duration = Duration::from_micros(250);
const BUILD_TIME: Duration = Duration::from_millis(450);
/// One entry takes the leader 20 µs.
const ENTRY_TIME: Duration = Duration::from_micros(20);
const ENTRY_BYTES: u64 = 250;

/// A voter behind a link that delivers in order.
struct ModelVoter {
    name: Name,
    /// Its replay time for each unit of the leader's. With 0 it never answers.
    slowdown: u32,
    replay_rate: ReplayRate,
}

struct Network {
    capacity: Capacity,
    voters: Vec<ModelVoter>,
    /// Returns the one-way delay of a message that is sent at the given time of a turn.
    get_delay_ms: fn(u128) -> u64,
    link_bytes_per_ms: u64,
    /// What the leader has measured to each voter.
    round_trip: Option<Duration>,
}

enum Event {
    Arrival(u64),
    Replay(u64),
}

/// A block's execution time, and the time from its seal until a quorum has replayed it, without
/// the delay of the seal.
#[derive(Debug)]
struct Outcome {
    cost_ms: u128,
    lag_ms: u128,
}

impl Network {
    fn new(groups: &[(usize, u32)], get_delay_ms: fn(u128) -> u64) -> Self {
        let slowdowns = (groups.iter()).flat_map(|(count, slowdown)| vec![*slowdown; *count]);
        let voters = slowdowns.enumerate().map(|(index, slowdown)| ModelVoter {
            name: format!("p{index}").parse().unwrap(),
            slowdown,
            replay_rate: ReplayRate::default(),
        });
        Self {
            capacity: Capacity::default(),
            voters: voters.collect(),
            get_delay_ms,
            link_bytes_per_ms: u64::MAX,
            round_trip: None,
        }
    }

    /// Lets all nodes replay a block of another leader, which bills three times too much.
    fn replay_other_block(&mut self) {
        let cost = Duration::from_millis(40);
        self.capacity.replay_rate.record_replay(cost, 120_000);
        for voter in &mut self.voters {
            voter
                .replay_rate
                .record_replay(cost * voter.slowdown, 120_000);
        }
    }

    fn get_delay(&self, time: Uptime) -> Duration {
        Duration::from_millis((self.get_delay_ms)(time.as_millis()))
    }

    /// Builds under an endless backlog.
    fn run_turn(&mut self) -> Outcome {
        let names: Vec<_> = self.voters.iter().map(|voter| voter.name).collect();
        self.capacity.begin_stream(&names, 14, Uptime::ZERO);
        self.capacity.record_round_trips(|_| self.round_trip);
        self.capacity.publish_stream(Uptime::ZERO);
        let request_time = self.get_delay(Uptime::ZERO);
        let mut meters: Vec<_> = names
            .iter()
            .map(|_| StreamMeter::new(request_time))
            .collect();
        let mut events = BTreeMap::<_, Event>::new();
        let mut reports: VecDeque<_> = (0..names.len())
            .map(|index| (2 * request_time, index, StreamProgress::default()))
            .collect();
        let (mut step, mut now, mut arrival_time) = (Step::default(), Uptime::ZERO, Uptime::ZERO);
        let mut idle_times = vec![Uptime::ZERO; names.len()];
        while now < BUILD_TIME || !events.is_empty() || !reports.is_empty() {
            let cost = match self
                .capacity
                .get_allowance(now, BUILD_TIME.saturating_sub(now))
            {
                _ if step.byte_count >= self.capacity.get_link_bytes() => Duration::ZERO,
                StepDecision::Execute(time) => time.min(BUILD_TIME.saturating_sub(now)),
                StepDecision::Wait(_) => Duration::ZERO,
            };
            now += cost.max(TICK);
            if !cost.is_zero() {
                let entry_count = cost.div_duration_f64(ENTRY_TIME).ceil() as u64;
                step.entry_count += entry_count;
                (step.byte_count, step.cost, step.end_time) =
                    (step.entry_count * ENTRY_BYTES, step.cost + cost, now);
                self.capacity.record_step(step);
                let link_us = entry_count * ENTRY_BYTES * 1_000 / self.link_bytes_per_ms;
                arrival_time =
                    arrival_time.max(now + self.get_delay(now)) + Duration::from_micros(link_us);
                for (index, voter) in self.voters.iter().enumerate() {
                    idle_times[index] = idle_times[index].max(arrival_time) + cost * voter.slowdown;
                    let count = step.entry_count;
                    events.insert((arrival_time, index, 2 * count), Event::Arrival(count));
                    events.insert(
                        (idle_times[index], index, 2 * count + 1),
                        Event::Replay(count),
                    );
                }
            }
            while let Some(entry) = events.first_entry().filter(|entry| entry.key().0 <= now) {
                let ((time, index, _), event) = entry.remove_entry();
                let progress = match event {
                    Event::Arrival(count) => meters[index].record_arrival(count, time),
                    Event::Replay(count) => meters[index].record_replay(count, time),
                };
                reports.extend(
                    progress.map(|progress| (time + self.get_delay(time), index, progress)),
                );
            }
            while let Some((_, index, progress)) = reports.pop_front_if(|report| report.0 <= now) {
                let ModelVoter {
                    name,
                    slowdown,
                    replay_rate,
                } = self.voters[index];
                let report = VoterReport {
                    progress,
                    replay_rate,
                    ..VoterReport::default()
                };
                if slowdown > 0 {
                    self.capacity.record_report(name, report);
                }
            }
        }
        let answering =
            (self.voters.iter().zip(idle_times)).filter(|(voter, _)| voter.slowdown > 0);
        let mut idle_times: Vec<_> = answering.map(|(_, time)| time).collect();
        idle_times.sort_unstable();
        let lag = idle_times[13].saturating_sub(BUILD_TIME + self.get_delay(BUILD_TIME));
        Outcome {
            cost_ms: step.cost.as_millis(),
            lag_ms: lag.as_millis(),
        }
    }
}

#[test]
fn fast_quorum_keeps_the_leader_busy_whatever_the_others_do() {
    for other_slowdown in [0, 1, 50] {
        let outcome = Network::new(&[(14, 1), (6, other_slowdown)], |_| 1).run_turn();
        assert!(outcome.cost_ms >= 449, "{outcome:?}");
    }
}

#[test]
fn slow_quorum_gets_small_blocks_and_stays_busy_from_the_first_turn() {
    for slowdown in [2, 5, 16] {
        let mut network = Network::new(&[(13, 1), (7, slowdown)], |_| 1);
        for _ in 0..3 {
            let outcome = network.run_turn();
            let replay_ms = outcome.cost_ms * u128::from(slowdown);
            assert!(
                replay_ms >= 400 && outcome.lag_ms <= 130,
                "{slowdown}: {outcome:?}"
            );
        }
    }
}

#[test]
fn distant_slow_quorum_is_known_from_other_leaders_blocks() {
    for slowdown in [2, 5, 16] {
        let mut network = Network::new(&[(13, 1), (7, slowdown)], |_| 80);
        network.replay_other_block();
        network.run_turn();
        let outcome = network.run_turn();
        let replay_ms = outcome.cost_ms * u128::from(slowdown);
        assert!(
            replay_ms >= 400 && outcome.lag_ms <= 130,
            "{slowdown}: {outcome:?}"
        );
        let estimate = network.capacity.get_quorum_slowdown();
        assert!(
            (estimate / f64::from(slowdown) - 1.0).abs() < 0.1,
            "{estimate}"
        );
    }
}

#[test]
fn time_in_transit_does_not_shrink_blocks() {
    let delays: [fn(u128) -> u64; 4] = [
        |_| 80,
        |_| 2_000,
        |time_ms| if time_ms < 150 { 1 } else { 80 },
        |time_ms| if time_ms < 150 { 80 } else { 1 },
    ];
    for get_delay_ms in delays {
        let mut network = Network::new(&[(20, 1)], get_delay_ms);
        for _ in 0..3 {
            // After a drop in the delay the voters do have a queue, which the seal's limit cuts.
            let outcome = network.run_turn();
            assert!(outcome.cost_ms >= 400, "{outcome:?}");
        }
        assert_eq!(network.capacity.get_link_bytes(), u64::MAX);
    }
}

#[test]
fn slow_link_is_learned_and_then_forgotten() {
    let mut network = Network::new(&[(20, 1)], |_| 1);
    network.link_bytes_per_ms = 3_000;
    let lags_ms = [(); 8].map(|()| network.run_turn().lag_ms);
    assert!(
        lags_ms[1..].iter().all(|lag_ms| *lag_ms <= 300),
        "{lags_ms:?}"
    );
    network.link_bytes_per_ms = u64::MAX;
    let costs_ms = [(); 8].map(|()| network.run_turn().cost_ms);
    assert!(costs_ms[7] >= 449, "{costs_ms:?}");
}

#[test]
fn node_is_slow_only_if_a_quorum_replays_twice_as_fast() {
    for (fast_count, expected) in [(13, false), (14, true)] {
        let mut network = Network::new(&[(fast_count, 1), (20 - fast_count, 3)], |_| 1);
        (0..5).for_each(|_| network.replay_other_block());
        network.capacity.replay_rate = network.voters[19].replay_rate;
        network.run_turn();
        assert_eq!(network.capacity.is_node_slow(), expected);
    }
}

#[test]
fn limit_after_lost_views_lifts_within_one_turn_unless_the_links_are_slow() {
    for (link_bytes_per_ms, min_cost_ms) in [(u64::MAX, 430), (300, 0)] {
        let mut network = Network::new(&[(20, 1)], |_| 1);
        network.link_bytes_per_ms = link_bytes_per_ms;
        (0..9).for_each(|_| network.capacity.shared_link.record_lost_view());
        let outcome = network.run_turn();
        assert!(
            outcome.cost_ms >= min_cost_ms && outcome.lag_ms <= 300,
            "{outcome:?}"
        );
    }
}

#[test]
fn certified_block_lifts_the_limit_of_a_producer_that_was_cut_off() {
    let mut capacity = Capacity::default();
    capacity.begin_stream(&["p1".parse().unwrap()], 1, Uptime::ZERO);
    (0..9).for_each(|_| capacity.shared_link.record_lost_view());
    assert_eq!(capacity.get_link_bytes(), link::MIN_LINK_BYTES);
    capacity.shared_link.record_certified_block(|| 500_000);
    capacity.shared_link.record_certified_block(|| 1_000);
    assert_eq!(capacity.get_link_bytes(), 500_000);
}

#[test]
fn long_transaction_leaves_a_bounded_time_for_light_ones() {
    let (mut capacity, name) = (Capacity::default(), "p1".parse().unwrap());
    capacity.begin_stream(&[name], 1, Uptime::ZERO);
    capacity.publish_stream(Uptime::ZERO);
    let long_cost = Duration::from_millis(280);
    let mut step = Step {
        entry_count: 1,
        byte_count: 0,
        cost: long_cost,
        end_time: Duration::from_millis(380),
    };
    capacity.record_step(step);
    while let StepDecision::Execute(time) =
        capacity.get_allowance(step.end_time, SLOT - step.end_time)
    {
        step.entry_count += 1;
        (step.cost, step.end_time) = (step.cost + time, step.end_time + time);
        capacity.record_step(step);
    }
    assert!((SEAL_LAG - STEP_TIME..=SEAL_LAG).contains(&(step.cost - long_cost)));
}

#[test]
fn draft_ends_at_the_allowed_lag() {
    let (mut capacity, name) = (Capacity::default(), "p1".parse().unwrap());
    capacity.begin_stream(&[name], 1, Uptime::ZERO);
    let mut step = Step::default();
    while let StepDecision::Execute(time) = capacity.get_allowance(step.end_time, SLOT) {
        (step.entry_count, step.cost) = (step.entry_count + 1, step.cost + time);
        step.end_time += 10 * time;
        capacity.record_step(step);
    }
    assert!((MAX_LAG - STEP_TIME..=MAX_LAG).contains(&step.cost));
}

#[test]
fn allowed_lag_grows_with_the_round_trip_of_the_quorum_only() {
    let names = ["p1", "p2", "p3"].map(|name| name.parse().unwrap());
    // `p1` and `p2` form the quorum, and the slower of the two bounds the draft.
    for (round_trips_ms, slow_index, expected_slack_ms) in [
        ([Some(0), Some(0), Some(160)], 1, 0),
        ([None, None, None], 0, 0),
        ([Some(0), Some(160), Some(160)], 0, 240),
        ([Some(0), Some(160), Some(160)], 1, 80),
        ([None, Some(160), Some(160)], 0, 80),
        ([Some(0), Some(9_000), Some(9_000)], 0, 300),
    ] {
        let mut capacity = Capacity::default();
        capacity.begin_stream(&names, 2, Uptime::ZERO);
        capacity.record_round_trips(|name| {
            let index = names.iter().position(|other| other == name)?;
            round_trips_ms[index].map(Duration::from_millis)
        });
        for (index, slowdown) in [(slow_index, 4), (2, 100)] {
            let mut report = VoterReport::default();
            let elapsed = SLOT * 1_000 * slowdown;
            (report.replay_rate).record_replay(elapsed, 1_000 * SLOT.as_micros() as u64);
            capacity.record_report(names[index], report);
        }
        let mut step = Step::default();
        while let StepDecision::Execute(time) = capacity.get_allowance(step.end_time, SLOT) {
            (step.entry_count, step.cost) = (step.entry_count + 1, step.cost + time);
            capacity.record_step(step);
        }
        let expected_lag = MAX_LAG + Duration::from_millis(expected_slack_ms);
        assert!(
            (4 * step.cost).abs_diff(expected_lag) <= STEP_TIME,
            "{round_trips_ms:?}: {step:?}"
        );
    }
}

#[test]
fn distant_slow_quorum_lags_by_at_most_its_slack() {
    for slowdown in [2, 5, 16] {
        let mut network = Network::new(&[(13, 1), (7, slowdown)], |_| 80);
        network.round_trip = Some(Duration::from_millis(160));
        network.replay_other_block();
        network.run_turn();
        let outcome = network.run_turn();
        let replay_ms = outcome.cost_ms * u128::from(slowdown);
        assert!(
            replay_ms >= 500 && outcome.lag_ms <= 130 + 80,
            "{slowdown}: {outcome:?}"
        );
    }
}

#[test]
fn only_a_quorum_of_extreme_reports_limits_the_block() {
    let names = ["p1", "p2", "p3"].map(|name| name.parse().unwrap());
    let mut capacity = Capacity::default();
    capacity.begin_stream(&names, 2, Uptime::ZERO);
    capacity.publish_stream(Uptime::ZERO);
    capacity.record_step(Step {
        entry_count: 1,
        byte_count: 1,
        cost: TICK,
        end_time: TICK,
    });
    let mut report: VoterReport = borsh::from_slice(&[0xff; 80]).unwrap();
    report.storage.byte_count = 0;
    report.progress.replayed_count = 0;
    let limits = [names[0], names[1]].map(|name| {
        capacity.record_report(name, report);
        let is_waiting = matches!(capacity.get_allowance(TICK, SLOT), StepDecision::Wait(_));
        (
            is_waiting,
            capacity.get_storage_budget().byte_count,
            capacity.get_link_bytes(),
        )
    });
    let (storage_bytes, link_bytes) = (storage::MIN_BYTE_COUNT, link::MIN_LINK_BYTES);
    assert_eq!(
        limits,
        [
            (false, u64::MAX, u64::MAX),
            (true, storage_bytes, link_bytes)
        ]
    );
}
