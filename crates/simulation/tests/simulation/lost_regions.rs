//! The loss and return of a region whose producers lead one after another.

use meterchain_simulation::{Fault, Scenario, Topology};
use rayon::prelude::*;

use crate::{assert_reached, run_checked};

const CUT_OFF_MS: u64 = 5_000;
const RETURN_MS: u64 = 27_000;

/// Region 0 has `f` of the producers, so exactly a quorum remains.
#[test]
fn lost_region_costs_one_pause_and_its_return_none() {
    let mut scenario = Scenario {
        topology: Topology::create_four_regions(),
        transfers_per_second: 20,
        ..Scenario::new(1, 13, 48_000)
    };
    assert_eq!(scenario.list_region_machines(0), [0, 1, 2, 3]);
    scenario.cut_off_region(CUT_OFF_MS, RETURN_MS - CUT_OFF_MS, 0);
    let report = run_checked(&scenario);
    let pauses_ms = (report.producers.windows(2))
        .filter(|pair| pair[0].0 >= CUT_OFF_MS)
        .map(|pair| pair[1].0 - pair[0].0)
        .filter(|gap_ms| *gap_ms > 750);
    let pauses_ms = Vec::from_iter(pauses_ms);
    assert!(matches!(pauses_ms[..], [] | [..=1_500]), "{pauses_ms:?}");
    // Each of the 9 others has skipped each of the 4 leaders once.
    assert_reached(&report, "skipped_turn.unreachable", 9 * 3);
    assert!(
        report.get_count("skipped_turn.unreachable") <= 9 * 4,
        "{:?}",
        report.counters
    );
    let latency_ms = report.get_window_latency_ms(CUT_OFF_MS + 8_000..48_000, 99);
    assert!(latency_ms <= 1_000, "p99 of {latency_ms} ms");
    let blocks = report
        .producers
        .iter()
        .filter(|(time_ms, _)| *time_ms > RETURN_MS);
    assert!(
        blocks
            .into_iter()
            .any(|(_, producer)| producer.as_str() == "p0"),
        "{:?}",
        report.producers
    );
}

/// The farthest region loses the end of the last block of region 0, and every later vote needs it.
#[test]
fn voters_fetch_the_last_block_of_a_lost_region_from_the_nearest_one_that_has_it() {
    let mut scenario = Scenario {
        topology: Topology::create_four_regions(),
        transfers_per_second: 20,
        ..Scenario::new(1, 13, 13_000)
    };
    let mut blocks = run_checked(&scenario).producers.into_iter();
    let (final_ms, _) = blocks
        .find(|(time_ms, producer)| *time_ms > 4_000 && producer.as_str() == "p3")
        .unwrap();
    let seal_ms = final_ms / 500 * 500;
    let machine_indexes = scenario.list_region_machines(3);
    scenario.add_fault(
        seal_ms,
        125,
        machine_indexes,
        Fault::MessageLoss { percent: 100 },
    );
    scenario.cut_off_region(seal_ms + 20, 4_000, 0);
    let report = run_checked(&scenario);
    assert_reached(&report, "node.block_requests", 3);
    let pairs = report
        .producers
        .windows(2)
        .filter(|pair| pair[1].0 > seal_ms);
    let gap_ms = pairs.map(|pair| pair[1].0 - pair[0].0).max();
    assert!(
        gap_ms <= Some(1_500),
        "{gap_ms:?} in {:?}",
        report.producers
    );
}

/// The slowest voters need 80% of their time for the load. With all regions, the 99th percentile is 889 ms.
#[test]
fn bare_quorum_carries_a_load_that_its_slowest_voters_can_replay() {
    let mut scenario = Scenario {
        topology: Topology::create_four_regions(),
        transfers_per_second: 100,
        transaction_time_us: 2_000,
        ..Scenario::new(1, 7, 24_000)
    };
    scenario.add_fault(0, 24_000, [3, 6], Fault::SlowCpu { factor: 4 });
    scenario.cut_off_region(CUT_OFF_MS, 24_000 - CUT_OFF_MS, 0);
    let latency_ms = run_checked(&scenario).get_window_latency_ms(12_000..22_000, 99);
    assert!(latency_ms <= 1_200, "p99 of {latency_ms} ms");
}

/// Cuts a region off for 19 s beside three slow hosts, of which the slowest has 40% of its time.
fn check_region_loss_beside_slow_hosts(region_index: usize, transaction_time_us: u64) {
    let (return_ms, duration_ms) = (24_000, 32_000);
    let mut scenario = Scenario {
        topology: Topology::create_four_regions(),
        transfers_per_second: 400,
        transfer_bytes: 300,
        transaction_time_us,
        ..Scenario::new(1, 13, duration_ms)
    };
    for (machine_index, available_percent) in [(3, 65), (9, 65), (12, 40)] {
        scenario.add_stalls(machine_index, available_percent);
    }
    scenario.cut_off_region(CUT_OFF_MS, return_ms - CUT_OFF_MS, region_index);
    let report = run_checked(&scenario);
    let latencies_ms = (CUT_OFF_MS..duration_ms)
        .step_by(1_000)
        .map(|start_ms| report.get_window_latency_ms(start_ms..start_ms + 1_000, 99));
    let latencies_ms = Vec::from_iter(latencies_ms);
    let (transition_ms, settled_ms) = latencies_ms.split_at(15);
    assert!(
        transition_ms.iter().all(|latency_ms| *latency_ms <= 5_000)
            && settled_ms.iter().all(|latency_ms| *latency_ms <= 2_000),
        "the backlog of region {region_index} lasts: p99 by second is {latencies_ms:?}"
    );
    let gaps_ms = (report.producers.windows(2)).map(|pair| pair[1].0 - pair[0].0);
    assert!(gaps_ms.max() <= Some(3_000), "{:?}", report.producers);
    // The load lasts for 29 s. A refused or expired call has no latency.
    assert_eq!(report.latencies_ms.len(), 29 * 400);
}

/// Region 0 has `f` producers, so the quorum needs the slowest host. Region 1 has one fewer. The slowest
/// voter of the quorum needs 88% and 80% of its time for the load.
#[test]
fn slow_hosts_carry_the_load_through_the_loss_and_the_return_of_a_region() {
    [(0, 880), (1, 1_300)]
        .into_par_iter()
        .for_each(|(region_index, time_us)| {
            check_region_loss_beside_slow_hosts(region_index, time_us)
        });
}

/// The slowest voter needs 94% of its time, and is idle after each skipped turn.
#[test]
#[should_panic(expected = "the backlog of region 0 lasts")]
fn known_issue_skipped_turns_cost_the_slowest_voter_of_a_bare_quorum_no_replay_time() {
    check_region_loss_beside_slow_hosts(0, 940);
}
