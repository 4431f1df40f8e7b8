//! Disk losses across epochs and beyond the fault bound. The checker fails a run that replaces a
//! final block.

use meterchain_simulation::{DiskFault, Fault, Scenario};
use rayon::prelude::*;

use crate::{assert_reached, run_checked};

const KILL: Fault = Fault::Crash(DiskFault::Kill);
const WIPE: Fault = Fault::Crash(DiskFault::Wipe);
/// A volume snapshot from the first epoch, which the node cannot tell from its current disk.
const ROLLBACK: Fault = Fault::Crash(DiskFault::RollbackTo { time_ms: 2_500 });

/// Returns a network of `machine_count` key holders whose producers are `first_count` at genesis
/// and `last_set` from 5 s on.
fn create_changed_network(first_count: usize, last_set: std::ops::Range<usize>) -> Scenario {
    let mut scenario = Scenario {
        standby_count: last_set.end - first_count,
        ..Scenario::new(1, first_count, 22_000)
    };
    scenario.add_fault(4_000, 1, last_set, Fault::ProducerChange);
    scenario
}

/// The first producers, the last producers, and the machines that lose their disks. Each loss is
/// a quorum of the first set and at most `f` of the last.
fn list_histories() -> [(usize, std::ops::Range<usize>, std::ops::Range<usize>); 3] {
    [(4, 0..10, 0..3), (1, 0..4, 0..1), (4, 3..7, 0..4)]
}

#[test]
fn emptied_quorum_of_a_past_epoch_that_starts_first_creates_no_chain() {
    list_histories()
        .into_par_iter()
        .for_each(|(first_count, last_set, lost)| {
            let mut scenario = create_changed_network(first_count, last_set.clone());
            scenario.add_fault(9_000, 9_000, lost.end..last_set.end, KILL);
            scenario.add_fault(9_000, 1_000, lost, WIPE);
            assert_reached(&run_checked(&scenario), "chain.epoch_changes", 1);
        });
}

#[test]
fn emptied_quorum_of_a_past_epoch_in_a_partition_creates_no_chain() {
    list_histories()
        .into_par_iter()
        .for_each(|(first_count, last_set, lost)| {
            let mut scenario = create_changed_network(first_count, last_set);
            scenario.add_fault(9_000, 10_000, lost.clone(), Fault::Partition);
            scenario.add_fault(9_000, 1_000, lost, WIPE);
            assert_reached(&run_checked(&scenario), "chain.epoch_changes", 1);
        });
}

#[test]
fn quorum_of_a_past_epoch_that_lost_only_its_blocks_creates_no_chain() {
    let mut scenario = create_changed_network(4, 0..10);
    for start_ms in [6_000, 8_000] {
        scenario.add_fault(start_ms, 1, 0..10, Fault::ProducerChange);
    }
    scenario.add_fault(11_000, 9_000, 0..3, Fault::Partition);
    scenario.add_fault(11_000, 1_000, 0..3, Fault::Crash(DiskFault::LostBlocks));
    assert_reached(&run_checked(&scenario), "chain.epoch_changes", 3);
}

/// The follower stops in the first epoch, and is the only node that the emptied ones reach.
#[test]
fn emptied_quorum_does_not_continue_from_a_stale_follower() {
    let mut scenario = Scenario {
        follower_count: 1,
        ..create_changed_network(4, 0..10)
    };
    scenario.add_fault(3_000, 7_000, [10], KILL);
    scenario.add_fault(9_000, 11_000, [0, 1, 2, 10], Fault::Partition);
    scenario.add_fault(9_000, 1_000, 0..3, WIPE);
    run_checked(&scenario);
}

#[test]
fn rolled_back_quorum_of_a_past_epoch_yields_to_any_reachable_node() {
    list_histories()
        .into_par_iter()
        .for_each(|(first_count, last_set, lost)| {
            let follower_index = last_set.end;
            let mut scenario = Scenario {
                follower_count: 1,
                ..create_changed_network(first_count, last_set)
            };
            scenario.add_fault(9_000, 9_000, lost.end..follower_index, KILL);
            scenario.add_fault(9_000, 1_000, lost, ROLLBACK);
            assert_reached(&run_checked(&scenario), "chain.epoch_changes", 1);
        });
}

/// The outage varies, so that the producers start in different phases of the follower's backoff.
#[test]
fn all_producers_rolled_back_continue_from_the_blocks_of_a_follower() {
    (0..6_u64).into_par_iter().for_each(|seed| {
        let mut scenario = Scenario {
            follower_count: 1,
            ..Scenario::new(seed, 4, 16_000)
        };
        scenario.add_fault(6_250, 500 + seed * 1_700, 0..4, ROLLBACK);
        run_checked(&scenario);
    });
}

#[test]
fn all_producers_emptied_halt_until_the_operator_resumes_the_chain() {
    let mut scenario = Scenario {
        follower_count: 1,
        ..Scenario::new(1, 4, 24_000)
    };
    scenario.add_fault(6_250, 1_000, 0..4, WIPE);
    scenario.add_fault(6_300, 14_000, [], Fault::ExpectedHalt);
    scenario.add_fault(20_500, 100, 0..4, Fault::OperatorResume);
    run_checked(&scenario);
}

#[test]
fn emptied_producers_poll_each_other_only_at_the_retry_interval() {
    let mut scenario = Scenario {
        follower_count: 1,
        ..Scenario::new(1, 4, 12_000)
    };
    scenario.add_fault(3_250, 1_000, 0..4, WIPE);
    scenario.add_fault(3_300, 5_000, [], Fault::ExpectedHalt);
    scenario.add_fault(8_500, 100, 0..4, Fault::OperatorResume);
    let request_count = run_checked(&scenario).get_count("gate.poll_requests");
    // Each of 4 producers asks 3 peers every 50 ms, for less than half of the scenario.
    let max_count = 4 * 3 * 6_000 / 50;
    assert!(
        (1..=max_count).contains(&request_count),
        "{request_count} poll requests, expected at most {max_count}"
    );
}

/// Two lost disks and two dead producers leave the three witnesses that seven producers need.
#[test]
fn emptied_producers_restore_a_quorum_with_the_fewest_witnesses() {
    let mut scenario = Scenario {
        permanent_failures: [(0, 4_000), (1, 4_000)].into(),
        ..Scenario::new(1, 7, 8_000)
    };
    scenario.add_fault(5_250, 1_000, 2..4, WIPE);
    run_checked(&scenario);
}

/// The standbys have empty disks, and have proven them new only by following the running chain.
#[test]
fn producers_that_were_installed_after_the_launch_can_take_over() {
    let mut scenario = create_changed_network(1, 1..5);
    scenario.add_fault(0, 500, 1..5, WIPE);
    assert_reached(&run_checked(&scenario), "chain.epoch_changes", 1);
}

/// Pending calls expire once such halts add up to their lifetime.
#[test]
fn halt_for_an_emptied_producer_does_not_grow_with_the_chain() {
    let count_missed_slots = |wipe_time_ms: u64| {
        let mut scenario = Scenario {
            transfers_per_second: 100,
            transaction_time_us: 2_000,
            ..Scenario::new(1, 4, wipe_time_ms + 15_000)
        };
        scenario.add_fault(wipe_time_ms - 1_000, 14_000, [0], KILL);
        scenario.add_fault(wipe_time_ms, 500, [1], WIPE);
        run_checked(&scenario).get_count("chain.missed_slots")
    };
    let (early_count, late_count) =
        rayon::join(|| count_missed_slots(4_250), || count_missed_slots(34_250));
    assert!(
        late_count <= early_count + 4,
        "the halt for an emptied producer grows with the chain: from {early_count} to {late_count} slots"
    );
}
