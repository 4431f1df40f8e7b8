//! While a quorum is healthy, the chain advances, whatever up to `f` other producers do.

use meterchain_simulation::{DiskFault, Fault, Scenario};
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;

use crate::{assert_reached, run_checked};

const FAULT_START_MS: u64 = 3_000;
/// The impaired producers have shown by then what they can do.
const SPLIT_START_MS: u64 = 9_000;
const DURATION_MS: u64 = 32_000;
const MAX_GAP_MS: u64 = 3_000;

const IMPAIRMENTS: [Fault; 5] = [
    Fault::SlowCpu { factor: 100 },
    Fault::SlowCpu { factor: 400 },
    Fault::SlowBlockLog { sync_ms: 5_000 },
    Fault::Crash(DiskFault::Kill),
    Fault::Pause,
];

/// Returns a run in which `f` producers are impaired. Every second or two, the packets from one healthy
/// producer to another are held for just long enough that a view can be split.
fn generate_scenario(seed: u64) -> Scenario {
    let rng = &mut ChaCha8Rng::seed_from_u64(seed);
    let producer_count = *[4, 7].choose(rng).unwrap();
    let healthy_indexes = Vec::from_iter((producer_count - 1) / 3..producer_count);
    let mut scenario = Scenario {
        transfers_per_second: 40,
        transaction_time_us: 2_000,
        ..Scenario::new(seed, producer_count, DURATION_MS)
    };
    for index in 0..healthy_indexes[0] {
        // The first one is always alive, and cannot keep up.
        let impairments = &IMPAIRMENTS[..if index == 0 { 3 } else { IMPAIRMENTS.len() }];
        let fault = *impairments.choose(rng).unwrap();
        scenario.add_fault(FAULT_START_MS, DURATION_MS - FAULT_START_MS, [index], fault);
    }
    let mut start_ms = SPLIT_START_MS;
    while start_ms < DURATION_MS {
        let indexes = Vec::from_iter(healthy_indexes.sample(rng, 2).copied());
        let fault = Fault::BlockedLink {
            destination_index: indexes[1],
        };
        scenario.add_fault(start_ms, rng.random_range(400..700), [indexes[0]], fault);
        start_ms += rng.random_range(1_200..2_000);
    }
    scenario
}

fn check_gap_in_finality(seed: u64) {
    let scenario = generate_scenario(seed);
    let report = run_checked(&scenario);
    let gaps_ms = (report.producers.windows(2))
        .filter(|pair| pair[1].0 > SPLIT_START_MS && pair[0].0 < DURATION_MS)
        .map(|pair| (pair[1].0 - pair[0].0, pair[0].0));
    let (gap_ms, start_ms) = gaps_ms.max().unwrap();
    assert!(
        gap_ms <= MAX_GAP_MS,
        "seed {seed}: no final block for {gap_ms} ms from {start_ms} ms on, with {:?}",
        &scenario.faults[..2]
    );
    assert_reached(&report, "chain.final_blocks", 40);
}

#[test]
fn split_view_waits_for_no_impaired_producer() {
    (1..=12).into_par_iter().for_each(check_gap_in_finality);
}

#[test]
#[ignore = "takes a minute"]
fn split_view_waits_for_no_impaired_producer_in_further_seeds() {
    (13..=48).into_par_iter().for_each(check_gap_in_finality);
}

#[test]
fn restarted_producer_whose_port_drops_connections_completes_the_quorum() {
    check_unreachable_producer(Fault::UnansweredDials);
}

#[test]
fn restarted_producer_whose_address_has_a_proxy_without_a_backend_completes_the_quorum() {
    for close_ms in [400, 3_000] {
        check_unreachable_producer(Fault::ProxiedDials { close_ms });
    }
}

fn check_unreachable_producer(fault: Fault) {
    (1..4_usize).into_par_iter().for_each(|index| {
        let mut scenario = Scenario::new(1, 4, 30_000);
        scenario.add_fault(3_000, 27_000, [0], Fault::Crash(DiskFault::Kill));
        scenario.add_fault(4_000, 26_000, [index], fault);
        scenario.add_fault(5_000, 2_000, [index], Fault::Crash(DiskFault::Kill));
        let blocks = run_checked(&scenario).producers;
        let is_resumed = (blocks.iter()).any(|(time_ms, _)| (7_000..20_000).contains(time_ms));
        assert!(is_resumed, "index={index}: {blocks:?}");
    });
}

#[test]
fn slow_disk_beside_f_dead_producers_pauses_finality_for_no_timeout() {
    [1_200, 3_000].into_par_iter().for_each(|sync_ms| {
        let mut scenario = Scenario::new(1, 13, 100_000);
        scenario.add_fault(3_000, 97_000, 9..13, Fault::Crash(DiskFault::Kill));
        scenario.add_fault(15_000, 85_000, [8], Fault::SlowDisk { sync_ms });
        let blocks = run_checked(&scenario).producers;
        let gap_ms = blocks.windows(2).map(|pair| pair[1].0 - pair[0].0).max();
        assert!(
            gap_ms <= Some(10 * sync_ms + 8_000),
            "gap_ms={gap_ms:?}, sync_ms={sync_ms}"
        );
    });
}

/// A block takes two syncs of the slow disk, and a skip one. Only a dead leader may be skipped between two blocks.
#[test]
fn slow_disk_in_a_bare_quorum_costs_no_healthy_leader_its_turn() {
    let cases = [(4, 2..3, 3_000), (7, 3..5, 2_000), (7, 4..5, 1_500)];
    (cases.into_par_iter()).for_each(|(producer_count, slow_indexes, sync_ms)| {
        let mut scenario = Scenario::new(1, producer_count, 135_000);
        let dead_indexes = slow_indexes.end..producer_count;
        scenario.add_fault(3_000, 132_000, dead_indexes, Fault::Crash(DiskFault::Kill));
        scenario.add_fault(15_000, 120_000, slow_indexes, Fault::SlowDisk { sync_ms });
        let report = run_checked(&scenario);
        let pairs =
            (report.producers.windows(2)).filter(|pair| pair[1].0 > 15_000 && pair[1].0 < 135_000);
        let gaps_ms = Vec::from_iter(pairs.map(|pair| pair[1].0 - pair[0].0));
        let is_bounded = gaps_ms.iter().all(|gap_ms| *gap_ms <= 3 * sync_ms + 500);
        assert!(is_bounded, "gaps_ms={gaps_ms:?}, sync_ms={sync_ms}");
    });
}

/// In one of the runs, the sync of 8 s falls in the machine's own turn.
#[test]
fn producer_leads_the_turns_that_are_returned_to_it_after_one_long_sync() {
    (0..4_usize).into_par_iter().for_each(|index| {
        let mut scenario = Scenario::new(1, 4, 60_000);
        scenario.add_fault(5_100, 450, [index], Fault::SlowDisk { sync_ms: 8_000 });
        // Each of the three other producers counts a return.
        let count = run_checked(&scenario).get_count("skipped_turn.returning");
        assert!(count <= 8, "index={index}, count={count}");
    });
}
