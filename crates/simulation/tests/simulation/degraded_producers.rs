//! The latency of other players beside degraded producers, in simulated time.
//!
//! The load is a hundredth of 4,000 a second, so links and processors are a hundred times slower.

use std::ops::Range;

use meterchain_simulation::{DiskFault, Fault, Report, Scenario, Topology, VotingStyle};
use rayon::prelude::*;

use crate::{assert_reached, run_checked};

/// The producers have connected and have each led once or twice.
const FAULT_START_MS: u64 = 2_500;

/// A fault, which lasts for the first of two durations in every period of the second, if it has them.
type Degradation = (Fault, Option<(u64, u64)>);

const DEGRADATIONS: [Degradation; 7] = [
    (Fault::ClockJump { offset_ms: 2_000 }, None),
    (Fault::ClockJump { offset_ms: -2_000 }, None),
    (Fault::FixedDelay { delay_ms: 400 }, None),
    (Fault::SlowCpu { factor: 13 }, None),
    (Fault::Pause, Some((1_500, 3_000))),
    (Fault::SlowDisk { sync_ms: 400 }, None),
    (
        Fault::SlowLink {
            kbit_per_second: 400,
        },
        None,
    ),
];

fn create_loaded_network(producer_count: usize, duration_ms: u64) -> Scenario {
    Scenario {
        transfers_per_second: 40,
        transaction_time_us: 2_000,
        ..Scenario::new(1, producer_count, duration_ms)
    }
}

fn degrade_machines(
    scenario: &mut Scenario,
    machine_count: usize,
    end_ms: u64,
    (fault, cycle): Degradation,
) {
    let (duration_ms, period_ms) = cycle.unwrap_or((end_ms - FAULT_START_MS, end_ms));
    for index in 0..machine_count {
        let first_start_ms = FAULT_START_MS + cycle.map_or(0, |_| index as u64 * 470 + 110);
        for start_ms in (first_start_ms..end_ms).step_by(period_ms as usize) {
            scenario.add_fault(start_ms, duration_ms, [index], fault);
        }
    }
}

fn count_blocks(report: &Report, name: &str, start_ms: u64) -> usize {
    let blocks = report
        .producers
        .iter()
        .filter(|(time_ms, _)| *time_ms >= start_ms);
    blocks
        .filter(|(_, producer)| producer.as_str() == name)
        .count()
}

/// Returns the 99th percentile of the latency under each degradation, from `start_ms` on.
fn measure_degradations(
    (producer_count, degraded_count): (usize, usize),
    Range {
        start: start_ms,
        end: duration_ms,
    }: Range<u64>,
    degradations: &[Degradation],
) -> Vec<(Fault, u64)> {
    let measure = |degradation: Degradation| {
        let mut scenario = create_loaded_network(producer_count, duration_ms);
        degrade_machines(&mut scenario, degraded_count, duration_ms, degradation);
        let report = run_checked(&scenario);
        let gaps_ms = (report.producers.windows(2))
            .filter(|pair| pair[1].0 >= start_ms)
            .map(|pair| pair[1].0 - pair[0].0);
        assert!(
            gaps_ms.max() <= Some(2_000),
            "{degradation:?}: {:?}",
            report.producers
        );
        let skips: Vec<_> = report
            .counters
            .iter()
            .filter(|(name, _)| name.starts_with("skipped_turn"))
            .collect();
        let [p50, p99, max] =
            [50, 99, 100].map(|percent| report.get_window_latency_ms(start_ms..u64::MAX, percent));
        println!(
            "{degraded_count} of {producer_count}, {:?}: p50 {p50}, p99 {p99}, max {max} ms, {skips:?}",
            degradation.0
        );
        (degradation.0, p99)
    };
    degradations.par_iter().copied().map(measure).collect()
}

#[test]
fn two_degraded_producers_of_seven_keep_the_99th_percentile_within_750_ms() {
    let results = measure_degradations((7, 2), 0..45_000, &DEGRADATIONS[..6]);
    assert!(results.iter().all(|(_, p99)| *p99 <= 750), "{results:?}");
}

#[test]
#[should_panic(expected = "SlowLink")]
fn known_issue_two_thin_uplinks_of_seven_keep_the_99th_percentile_within_750_ms() {
    let results = measure_degradations((7, 2), 0..45_000, &DEGRADATIONS[6..]);
    assert!(results[0].1 <= 750, "{results:?}");
}

/// Their hosts withhold a third of their time. Without that, the 99th percentile is 714 ms.
#[test]
fn two_busy_hosts_of_seven_keep_the_99th_percentile_of_four_regions_within_850_ms() {
    let mut scenario = Scenario {
        topology: Topology::create_four_regions(),
        transfers_per_second: 80,
        ..create_loaded_network(7, 24_000)
    };
    for start_ms in (3_000..24_000).step_by(1_700) {
        scenario.add_fault(start_ms, 550, [6], Fault::Pause);
        scenario.add_fault(start_ms + 70, 550, [3], Fault::Pause);
    }
    let latency_ms = run_checked(&scenario).get_window_latency_ms(8_000..22_000, 99);
    assert!(latency_ms <= 850, "p99 of {latency_ms} ms");
}

/// Neither is late enough to fail a turn.
#[test]
fn stalled_and_slow_producers_give_up_their_turns_and_get_them_back() {
    let mut scenario = Scenario {
        transfers_per_second: 100,
        ..create_loaded_network(7, 44_000)
    };
    for start_ms in (0..20_000).step_by(160) {
        scenario.add_fault(start_ms, 60, [2], Fault::Stall);
    }
    scenario.add_fault(0, 20_000, [5], Fault::SlowCpu { factor: 3 });
    let report = run_checked(&scenario);
    for name in ["p2", "p5"] {
        let [busy_count, later_count] =
            [8_000, 20_000].map(|start_ms| count_blocks(&report, name, start_ms));
        assert!(
            busy_count == later_count && later_count >= 3,
            "{name}: {:?}",
            report.producers
        );
    }
}

#[test]
fn two_thin_uplinks_of_seven_keep_the_99th_percentile_within_750_ms_after_their_first_turns() {
    let results = measure_degradations((7, 2), FAULT_START_MS + 7_000..45_000, &DEGRADATIONS[6..]);
    assert!(results[0].1 <= 750, "{results:?}");
}

#[test]
#[ignore = "takes several minutes"]
fn one_or_six_degraded_producers_of_21_keep_the_99th_percentile_within_650_or_750_ms() {
    let cases = [(1, 650), (6, 750)];
    cases.into_par_iter().for_each(|(count, limit_ms)| {
        let results = measure_degradations((21, count), 0..90_000, &DEGRADATIONS);
        assert!(
            results.iter().all(|(_, p99)| *p99 <= limit_ms),
            "{results:?}"
        );
    });
}

#[test]
fn slow_disks_in_every_quorum_keep_the_99th_percentile_within_850_ms() {
    [3, 7].into_par_iter().for_each(|slow_count| {
        let mut scenario = create_loaded_network(7, 20_000);
        // The last machine stays fast, as the follower through which players submit.
        scenario.follower_count = 1;
        degrade_machines(
            &mut scenario,
            slow_count,
            20_000,
            (Fault::SlowDisk { sync_ms: 100 }, None),
        );
        let report = run_checked(&scenario);
        let latency_ms = report.get_latency_ms(99);
        assert!(
            latency_ms <= 850,
            "{latency_ms} ms with {slow_count} slow disks: {:?}",
            report.producers
        );
    });
}

#[test]
fn two_producers_with_syncs_of_100_ms_keep_the_99th_percentile_within_600_ms() {
    let mut scenario = create_loaded_network(7, 45_000);
    degrade_machines(
        &mut scenario,
        2,
        45_000,
        (Fault::SlowDisk { sync_ms: 100 }, None),
    );
    let report = run_checked(&scenario);
    let latency_ms = report.get_latency_ms(99);
    assert!(latency_ms <= 600, "{latency_ms} ms: {:?}", report.producers);
}

/// In one of the runs of each phase, the machine that stops is the leader.
fn check_stopped_leaders(get_limit_ms: impl Fn(u64) -> u64 + Sync) {
    let cases = (0..4_usize)
        .flat_map(|index| [1, 150, 300, 400, 470, 499].map(|phase_ms| (index, phase_ms)));
    let run_case = |(index, phase_ms): (usize, u64)| {
        let mut scenario = create_loaded_network(4, 7_000);
        let fault = [Fault::Pause, Fault::Crash(DiskFault::PowerLoss)][phase_ms as usize / 100 % 2];
        scenario.add_fault(5_000 + phase_ms, 3_000, [index], fault);
        let report = run_checked(&scenario);
        let latency_ms = report.get_latency_ms(100);
        assert!(
            latency_ms <= get_limit_ms(phase_ms),
            "{latency_ms} ms with machine {index} stopped at {phase_ms} ms"
        );
        report.get_count("skipped_turn.silent")
    };
    assert!(cases.par_bridge().map(run_case).sum::<u64>() >= 18);
}

#[test]
#[should_panic(expected = "stopped at")]
fn known_issue_leader_that_stops_in_any_phase_of_its_slot_delays_no_transaction_beyond_900_ms() {
    check_stopped_leaders(|_| 900);
}

#[test]
fn leader_that_stops_delays_no_transaction_beyond_900_ms_or_near_its_seal_1_s() {
    check_stopped_leaders(|phase_ms| {
        if (150..=400).contains(&phase_ms) {
            900
        } else {
            1_000
        }
    });
}

/// Each transaction takes 5 s, in which the leader's loop makes no step and no run makes progress.
#[test]
fn leader_whose_build_is_stuck_delays_no_block_beyond_2500_ms() {
    (0..4_usize).into_par_iter().for_each(|index| {
        let mut scenario = create_loaded_network(4, 10_000);
        scenario.add_fault(5_200, 200, [index], Fault::SlowCpu { factor: 2_500 });
        let blocks = run_checked(&scenario).producers;
        let gap_ms = blocks.windows(2).map(|pair| pair[1].0 - pair[0].0).max();
        assert!(gap_ms <= Some(2_500), "gap_ms={gap_ms:?}, index={index}");
    });
}

#[test]
fn producer_that_recovers_gets_its_turns_back() {
    DEGRADATIONS.into_par_iter().for_each(|degradation| {
        let mut scenario = create_loaded_network(4, 40_000);
        degrade_machines(&mut scenario, 1, 12_000, degradation);
        let block_count = count_blocks(&run_checked(&scenario), "p0", 30_000);
        assert!(
            block_count >= 5,
            "{block_count} blocks after {degradation:?}"
        );
    });
}

#[test]
fn byzantine_producers_take_no_turn_from_an_honest_one() {
    let styles = [
        VotingStyle::Echo,
        VotingStyle::SelectiveEcho,
        VotingStyle::Hostile,
    ];
    styles.into_par_iter().for_each(|style| {
        let report = run_checked(&Scenario {
            byzantine_styles: vec![style; 2],
            attacks: vec![meterchain_simulation::Attack::WithheldBlock],
            ..Scenario::new(1, 7, 30_000)
        });
        for index in 2..7 {
            let block_count = count_blocks(&report, &format!("p{index}"), 0);
            assert!(
                block_count >= 5,
                "p{index} made {block_count} blocks beside {style:?}"
            );
        }
    });
}

#[test]
fn network_that_is_slow_as_a_whole_keeps_finalizing() {
    [
        Fault::FixedDelay { delay_ms: 200 },
        Fault::SlowDisk { sync_ms: 100 },
    ]
    .into_par_iter()
    .for_each(|fault| {
        let mut scenario = Scenario::new(1, 7, 30_000);
        scenario.add_fault(5_000, 25_000, 0..7, fault);
        let report = run_checked(&scenario);
        assert_reached(&report, "chain.final_blocks", 40);
    });
}

#[test]
fn chain_slows_down_when_the_syncs_of_every_quorum_take_seconds() {
    let cases = [(4, 4, 600, 10), (7, 7, 1_000, 6), (4, 2, 2_000, 3)];
    cases
        .into_par_iter()
        .for_each(|(producer_count, slow_count, sync_ms, min_block_count)| {
            let mut scenario = Scenario::new(1, producer_count, 90_000);
            scenario.add_fault(5_000, 85_000, 0..slow_count, Fault::SlowDisk { sync_ms });
            let blocks = run_checked(&scenario).producers.into_iter();
            let block_count = blocks
                .filter(|(time_ms, _)| (55_000..90_000).contains(time_ms))
                .count();
            assert!(
                block_count >= min_block_count,
                "{block_count} blocks with {slow_count} of {producer_count} disks at {sync_ms} ms"
            );
        });
}

#[test]
fn chain_slows_down_with_slow_syncs_while_f_producers_are_down() {
    let cases = [(4, 600, 10), (7, 1_000, 6), (4, 2_000, 3)];
    cases
        .into_par_iter()
        .for_each(|(producer_count, sync_ms, min_block_count)| {
            let mut scenario = Scenario::new(1, producer_count, 120_000);
            let crash = Fault::Crash(DiskFault::Kill);
            scenario.add_fault(3_000, 117_000, 0..producer_count / 3, crash);
            scenario.add_fault(
                5_000,
                115_000,
                0..producer_count,
                Fault::SlowDisk { sync_ms },
            );
            let blocks = run_checked(&scenario).producers.into_iter();
            let block_count = blocks
                .filter(|(time_ms, _)| (70_000..120_000).contains(time_ms))
                .count();
            assert!(
                block_count >= min_block_count,
                "block_count={block_count}, producer_count={producer_count}, sync_ms={sync_ms}"
            );
        });
}

/// The leader stops either while the view timeout is still raised, or after it has been reset.
#[test]
fn leader_that_stops_after_slow_syncs_have_ended_delays_no_block_beyond_1_s() {
    let cases = [26_500, 34_000]
        .into_iter()
        .flat_map(|stop_ms| (0..4).map(move |index| (index, stop_ms)));
    cases.par_bridge().for_each(|(index, stop_ms)| {
        let mut scenario = Scenario::new(1, 4, 42_000);
        scenario.add_fault(5_000, 20_000, 0..4, Fault::SlowDisk { sync_ms: 600 });
        scenario.add_fault(stop_ms, 42_000 - stop_ms, [index], Fault::Pause);
        let blocks = run_checked(&scenario).producers;
        let gaps_ms = (blocks.windows(2))
            .filter(|pair| pair[1].0 > stop_ms && pair[0].0 < 42_000)
            .map(|pair| pair[1].0 - pair[0].0);
        let gap_ms = gaps_ms.max().unwrap();
        assert!(
            gap_ms <= 1_000,
            "gap_ms={gap_ms}, index={index}, stop_ms={stop_ms}"
        );
    });
}

#[test]
fn chain_continues_with_syncs_of_8_s() {
    let mut scenario = Scenario::new(1, 4, 400_000);
    scenario.add_fault(5_000, 395_000, 0..4, Fault::SlowDisk { sync_ms: 8_000 });
    let mut blocks = run_checked(&scenario).producers.into_iter();
    assert!(
        blocks.any(|(time_ms, _)| (60_000..400_000).contains(&time_ms)),
        "syncs of 8 s halt the chain"
    );
}

#[test]
fn chain_continues_with_slow_syncs_and_split_clocks() {
    let mut scenario = Scenario::new(1, 4, 90_000);
    scenario.add_fault(3_000, 87_000, 0..2, Fault::ClockJump { offset_ms: -5_000 });
    scenario.add_fault(10_000, 80_000, 0..4, Fault::SlowDisk { sync_ms: 1_000 });
    let mut blocks = run_checked(&scenario).producers.into_iter();
    assert!(
        blocks.any(|(time_ms, _)| (30_000..90_000).contains(&time_ms)),
        "slow syncs halt a chain with split clocks"
    );
}
