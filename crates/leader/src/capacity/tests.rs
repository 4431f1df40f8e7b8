use std::collections::VecDeque;

use meterchain_types::timing::SLOT;

use super::*;

const TICK: Duration = Duration::from_micros(250);
const BUILD_TIME: Duration = Duration::from_millis(450);
/// One entry takes the leader 20 µs.
const ENTRY_TIME: Duration = Duration::from_micros(20);
const ENTRY_BYTES: u64 = 250;
const ENTRY_BILL_US: u64 = 15;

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
    thread_count: usize,
    /// What the leader has measured to each voter.
    round_trip: Option<Duration>,
    /// What each voter has measured in each earlier turn. The leader has the first voter's measurements.
    meters: Vec<Vec<StreamMeter>>,
}

enum Event {
    /// The entries so far, and the new ones.
    Arrival(u64, u64),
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
            thread_count: 2,
            round_trip: None,
            meters: Vec::new(),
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

    /// Lets all nodes receive and replay a full block without any delay.
    fn receive_other_block(&mut self) {
        let get_delay_ms = std::mem::replace(&mut self.get_delay_ms, |_| 1);
        self.run_turn();
        self.capacity.voters.clear();
        self.get_delay_ms = get_delay_ms;
    }

    fn measure_throughput(&self, voter_index: usize) -> Throughput {
        Throughput::measure(
            self.meters.iter().rev().map(|meters| &meters[voter_index]),
            self.thread_count,
        )
    }

    fn get_delay(&self, time: Uptime) -> Duration {
        Duration::from_millis((self.get_delay_ms)(time.as_millis()))
    }

    /// Builds under an endless backlog.
    fn run_turn(&mut self) -> Outcome {
        let names: Vec<_> = self.voters.iter().map(|voter| voter.name).collect();
        let throughput = self.measure_throughput(0);
        (self.capacity).begin_stream(&names, 14, Uptime::ZERO, throughput);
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
                StepDecision::Execute {
                    time, byte_count, ..
                } => {
                    let entry_count = byte_count.div_ceil(ENTRY_BYTES).min(1_000_000) as u32;
                    (time.min(ENTRY_TIME * entry_count)).min(BUILD_TIME.saturating_sub(now))
                }
                StepDecision::Wait(..) => Duration::ZERO,
            };
            now += cost.max(TICK);
            if !cost.is_zero() {
                let entry_count = cost.div_duration_f64(ENTRY_TIME).ceil() as u64;
                step.entry_count += entry_count;
                step.billed_us += entry_count * ENTRY_BILL_US;
                (step.byte_count, step.cost, step.end_time) =
                    (step.entry_count * ENTRY_BYTES, step.cost + cost, now);
                self.capacity.record_step(step);
                let link_us = entry_count * ENTRY_BYTES * 1_000 / self.link_bytes_per_ms;
                arrival_time =
                    arrival_time.max(now + self.get_delay(now)) + Duration::from_micros(link_us);
                for (index, voter) in self.voters.iter().enumerate() {
                    idle_times[index] = idle_times[index].max(arrival_time) + cost * voter.slowdown;
                    let count = step.entry_count;
                    events.insert(
                        (arrival_time, index, 2 * count),
                        Event::Arrival(count, entry_count),
                    );
                    events.insert(
                        (idle_times[index], index, 2 * count + 1),
                        Event::Replay(count),
                    );
                }
            }
            while let Some(entry) = events.first_entry().filter(|entry| entry.key().0 <= now) {
                let ((time, index, _), event) = entry.remove_entry();
                let progress = match event {
                    Event::Arrival(count, new_count) => meters[index].record_arrival(
                        count,
                        new_count * ENTRY_BYTES,
                        new_count * ENTRY_BILL_US,
                        time,
                    ),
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
                    if progress == StreamProgress::default() {
                        (self.capacity).record_throughput(name, self.measure_throughput(index));
                    }
                    self.capacity.record_report(name, report, now);
                }
            }
        }
        self.meters.push(meters);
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

fn begin_stream(voters: &[Name], required_count: usize) -> Capacity {
    let mut capacity = Capacity::default();
    capacity.begin_stream(voters, required_count, Uptime::ZERO, Throughput::default());
    capacity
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
        network.receive_other_block();
        for _ in 0..3 {
            // After a drop in the delay the voters do have a queue, which the seal's limit cuts.
            let outcome = network.run_turn();
            assert!(outcome.cost_ms >= 400, "{outcome:?}");
        }
        // A leader that has seen no stream assumes minimum hardware, but only for one turn.
        let mut network = Network::new(&[(20, 1)], get_delay_ms);
        network.round_trip = Some(2 * network.get_delay(Uptime::ZERO));
        let [_, costs_ms @ ..] = [(); 3].map(|()| network.run_turn().cost_ms);
        assert!(costs_ms.iter().all(|cost| *cost >= 400), "{costs_ms:?}");
    }
}

#[test]
fn idle_distant_links_carry_large_blocks_from_the_first_turn() {
    let mut network = Network::new(&[(20, 1)], |_| 110);
    network.round_trip = Some(Duration::from_millis(220));
    let costs_ms = [(); 3].map(|()| network.run_turn().cost_ms);
    assert!(costs_ms[0] >= 330 && costs_ms[1] >= 449, "{costs_ms:?}");
}

#[test]
fn first_block_of_large_machines_is_full_and_overfills_a_slow_link_only_once() {
    let run_turns = |link_bytes_per_ms| {
        let mut network = Network::new(&[(20, 1)], |_| 110);
        network.round_trip = Some(Duration::from_millis(220));
        (network.thread_count, network.link_bytes_per_ms) = (8, link_bytes_per_ms);
        [(); 3].map(|()| network.run_turn())
    };
    let outcomes = run_turns(u64::MAX);
    assert!(outcomes[0].cost_ms >= 449, "{outcomes:?}");
    let [first, later @ ..] = run_turns(4_000);
    assert!(
        first.lag_ms <= 1_000 && later.iter().all(|outcome| outcome.lag_ms <= 300),
        "{first:?} {later:?}"
    );
}

#[test]
fn slow_link_is_filled_without_a_long_queue_from_the_second_turn() {
    let delays: [fn(u128) -> u64; 2] = [|_| 1, |_| 110];
    for (get_delay_ms, max_lag_ms) in delays.into_iter().zip([130, 300]) {
        for link_bytes_per_ms in [1_000, 3_000, 8_000] {
            let mut network = Network::new(&[(20, 1)], get_delay_ms);
            network.round_trip = Some(2 * network.get_delay(Uptime::ZERO));
            network.link_bytes_per_ms = link_bytes_per_ms;
            let outcomes = [(); 8].map(|()| network.run_turn());
            let link_ms = outcomes[7].cost_ms as u64 * 50 * ENTRY_BYTES / link_bytes_per_ms;
            assert!(
                link_ms >= 450
                    && outcomes[1..]
                        .iter()
                        .all(|outcome| outcome.lag_ms <= max_lag_ms),
                "{link_bytes_per_ms}: {outcomes:?}"
            );
        }
    }
}

#[test]
fn link_that_becomes_slow_limits_blocks_only_while_it_is() {
    let mut network = Network::new(&[(20, 1)], |_| 1);
    network.receive_other_block();
    network.link_bytes_per_ms = 3_000;
    let lags_ms = [(); 8].map(|()| network.run_turn().lag_ms);
    assert!(lags_ms.iter().all(|lag_ms| *lag_ms <= 300), "{lags_ms:?}");
    network.link_bytes_per_ms = u64::MAX;
    let outcome = network.run_turn();
    assert!(outcome.cost_ms >= 449, "{outcome:?}");
}

#[test]
fn stall_in_one_turn_does_not_shrink_the_next_block() {
    let mut network = Network::new(&[(20, 1)], |_| 110);
    network.round_trip = Some(Duration::from_millis(220));
    network.receive_other_block();
    network.get_delay_ms = |time_ms| if time_ms == 0 { 110 } else { 3_000 };
    network.run_turn();
    network.get_delay_ms = |_| 110;
    let outcome = network.run_turn();
    assert!(outcome.cost_ms >= 449, "{outcome:?}");
}

/// All nodes replay equally fast, but leading is five times faster, and no report arrives in time.
#[test]
fn fast_leader_knows_the_replay_time_from_other_leaders_blocks() {
    let mut network = Network::new(&[(20, 5)], |_| 400);
    network.receive_other_block();
    let outcome = network.run_turn();
    assert!(
        outcome.cost_ms >= 80 && outcome.lag_ms <= 130,
        "{outcome:?}"
    );
}

#[test]
fn large_transaction_leaves_a_bounded_time_for_light_ones_only() {
    let mut capacity = begin_stream(&["p1".parse().unwrap()], 1);
    capacity.publish_stream(Uptime::ZERO);
    let mut step = Step {
        entry_count: 1,
        byte_count: 500_000,
        ..Step::default()
    };
    capacity.record_step(step);
    let decision = loop {
        match capacity.get_allowance(Uptime::ZERO, SLOT) {
            StepDecision::Execute {
                byte_count,
                deliverable_bytes,
                ..
            } => {
                assert_eq!(deliverable_bytes, byte_count);
                step.byte_count += byte_count;
            }
            decision => break decision,
        }
        step.entry_count += 1;
        capacity.record_step(step);
    };
    assert!(matches!(decision, StepDecision::Wait(_, BlockLimit::Link)));
    assert!((520_000..=525_000).contains(&step.byte_count), "{step:?}");
}

#[test]
fn long_transaction_leaves_a_bounded_time_for_light_ones() {
    let mut capacity = begin_stream(&["p1".parse().unwrap()], 1);
    capacity.publish_stream(Uptime::ZERO);
    let long_cost = Duration::from_millis(280);
    let mut step = Step {
        entry_count: 1,
        byte_count: 0,
        billed_us: 0,
        cost: long_cost,
        end_time: Duration::from_millis(380),
    };
    capacity.record_step(step);
    while let StepDecision::Execute { time, .. } =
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
    let mut capacity = begin_stream(&["p1".parse().unwrap()], 1);
    let mut step = Step::default();
    while let StepDecision::Execute { time, .. } = capacity.get_allowance(step.end_time, SLOT) {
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
        ([Some(0), Some(9_000), Some(9_000)], 0, 400),
    ] {
        let mut capacity = begin_stream(&names, 2);
        capacity.record_round_trips(|name| {
            let index = names.iter().position(|other| other == name)?;
            round_trips_ms[index].map(Duration::from_millis)
        });
        for (index, slowdown) in [(slow_index, 4), (2, 100)] {
            let mut report = VoterReport::default();
            let elapsed = SLOT * 1_000 * slowdown;
            (report.replay_rate).record_replay(elapsed, 1_000 * SLOT.as_micros() as u64);
            capacity.record_report(names[index], report, Uptime::ZERO);
        }
        let mut step = Step::default();
        while let StepDecision::Execute { time, .. } = capacity.get_allowance(step.end_time, SLOT) {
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

/// Returns a published stream whose only voter is `round_trip_ms` away, and replays as fast as this node executes.
fn begin_distant_stream(round_trip_ms: u64) -> (Capacity, Name) {
    let name = "p1".parse().unwrap();
    let mut capacity = begin_stream(&[name], 1);
    capacity.record_round_trips(|_| Some(Duration::from_millis(round_trip_ms)));
    capacity.publish_stream(Uptime::ZERO);
    (capacity, name)
}

#[test]
fn short_turn_gets_three_round_trips_for_the_replay_and_none_for_the_links() {
    // The step's cost in ms and its bytes, which take the assumed 4 MB/s. Either queue grows by 2 ms.
    let (costly_step, large_step) = ((2, 0), (0, 8_000));
    for (round_trip_ms, (cost_ms, byte_count), expected_limit, expected_queue_ms) in [
        (0, costly_step, BlockLimit::Replay, 50),
        (200, costly_step, BlockLimit::Replay, 50 + 100 + 600),
        (200, large_step, BlockLimit::Link, 50 + 100),
    ] {
        let (mut capacity, name) = begin_distant_stream(round_trip_ms);
        capacity.throughput = Throughput::measure([].iter(), 2);
        capacity.record_throughput(name, capacity.throughput);
        let mut step = Step::default();
        let limit = loop {
            if let StepDecision::Wait(_, limit) =
                capacity.get_allowance(Uptime::ZERO, Duration::ZERO)
            {
                break limit;
            }
            step.entry_count += 1;
            step.cost += Duration::from_millis(cost_ms);
            step.byte_count += byte_count;
            capacity.record_step(step);
        };
        let missing_ms = expected_queue_ms - 2 * step.entry_count as i64;
        assert!(
            limit == expected_limit && (0..=8).contains(&missing_ms),
            "{round_trip_ms} ms: {limit:?} at {step:?}"
        );
    }
}

#[test]
fn distant_quorum_may_store_a_block_for_a_round_trip_longer_unless_its_budget_is_the_minimum() {
    for (round_trip_ms, reported_mib, expected_mib) in [(0, 4, 4), (120, 4, 7), (120, 1, 1)] {
        let (mut capacity, name) = begin_distant_stream(round_trip_ms);
        let mut report = VoterReport::default();
        report.storage.byte_count = reported_mib << 20;
        capacity.record_report(name, report, Uptime::ZERO);
        assert_eq!(capacity.get_storage_budget().byte_count, expected_mib << 20);
    }
}

#[test]
fn stall_at_the_start_of_a_stream_does_not_outweigh_a_distant_voters_earlier_streams() {
    let (mut capacity, name) = begin_distant_stream(200);
    let replay_rate = Some(ReplayRate {
        elapsed_us: 400_000,
        billed_us: 400_000,
    });
    let throughput = Throughput {
        replay_rate,
        ..Throughput::default()
    };
    capacity.record_throughput(name, throughput);
    capacity.record_step(Step {
        entry_count: 1,
        billed_us: STEP_TIME.as_micros() as u64,
        cost: STEP_TIME,
        ..Step::default()
    });
    let progress = StreamProgress {
        time_us: 100_000,
        received_count: 1,
        ..StreamProgress::default()
    };
    let report = VoterReport {
        progress,
        ..VoterReport::default()
    };
    capacity.record_report(name, report, Duration::from_millis(300));
    let slowdown = capacity.get_quorum_slowdown();
    assert!((1.0..1.5).contains(&slowdown), "{slowdown}");
}

#[test]
fn only_a_quorum_of_extreme_reports_limits_the_block() {
    let names = ["p1", "p2", "p3"].map(|name| name.parse().unwrap());
    let mut capacity = begin_stream(&names, 2);
    capacity.publish_stream(Uptime::ZERO);
    capacity.record_step(Step {
        entry_count: 1,
        byte_count: 1,
        billed_us: 1,
        cost: TICK,
        end_time: TICK,
    });
    let mut report: VoterReport = borsh::from_slice(&[0xff; 80]).unwrap();
    report.storage.byte_count = 0;
    report.progress.replayed_count = 0;
    let throughput: Throughput =
        borsh::from_slice(&[&[0; 8][..], &[1], &[0xff; 8], &[0; 8]].concat()).unwrap();
    let limits = [names[0], names[1]].map(|name| {
        capacity.record_throughput(name, throughput);
        capacity.record_report(name, report, TICK);
        let decision = capacity.get_allowance(TICK, SLOT);
        (
            !matches!(
                decision,
                StepDecision::Execute {
                    byte_count: 1..,
                    ..
                }
            ),
            capacity.get_storage_budget().byte_count,
            capacity.get_quorum_link_rate() > 0,
        )
    });
    assert_eq!(
        limits,
        [
            (false, u64::MAX, true),
            (true, storage::MIN_BYTE_COUNT, false)
        ]
    );
}

#[test]
fn extreme_reports_of_any_number_of_voters_give_a_bounded_step() {
    use meterchain_testkit::{generate_extreme_value, parse_name};
    use rand::{RngExt, SeedableRng};

    let rng = &mut rand::rngs::StdRng::seed_from_u64(1);
    let (names, numbers) = (["p1", "p2", "p3"].map(parse_name), [3, 100, 20_000]);
    let mut capacity = Capacity::default();
    for _ in 0..2_000 {
        capacity.begin_stream(&names, 2, Uptime::ZERO, Throughput::default());
        capacity.publish_stream(Uptime::ZERO);
        for count in 1..=4 {
            let now = STEP_TIME * count;
            capacity.record_step(Step {
                entry_count: 50 * u64::from(count),
                byte_count: 50 * ENTRY_BYTES * u64::from(count),
                billed_us: 50 * ENTRY_BILL_US * u64::from(count),
                cost: 50 * ENTRY_TIME * count,
                end_time: now,
            });
            let name = names[rng.random_range(0..names.len())];
            capacity.record_throughput(name, generate_extreme_value(rng, &numbers));
            capacity.record_report(name, generate_extreme_value(rng, &numbers), now);
            let (StepDecision::Execute { time, .. } | StepDecision::Wait(time, _)) =
                capacity.get_allowance(now, BUILD_TIME - now);
            assert!(time <= STEP_TIME, "time={time:?}");
            assert!(capacity.get_quorum_slowdown() > 0.0);
        }
    }
}
