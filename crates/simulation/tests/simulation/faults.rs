use meterchain_simulation::{Attack, DiskFault, Fault, Scenario, VotingStyle};
use rayon::prelude::*;

use crate::{assert_reached, run_checked};

fn add_repeated_partitions(scenario: &mut Scenario, partition_count: u64) {
    for index in 0..partition_count {
        scenario.add_fault(
            3_200 + index * 3_000,
            2_000,
            [0, 1 + index as usize % 3],
            Fault::Partition,
        );
        // Without a quorum nobody gives the view up, so the others must reconnect before its leader.
        scenario.add_fault(5_100 + index * 3_000, 300, [], Fault::IsolatedLeader);
    }
}

/// Each partition leaves a full block with half of the producers. It is abandoned, and its
/// transactions become final in another block.
#[test]
fn fork_switches_with_50000_pending_lose_nothing_and_charge_once() {
    let mut scenario = Scenario {
        backlog_count: 65_000,
        capacity_per_second: 2_000,
        ..Scenario::new(1, 4, 20_000)
    };
    add_repeated_partitions(&mut scenario, 5);
    let report = run_checked(&scenario);
    assert_reached(&report, "receipt.executed", 65_000);
    assert_reached(&report, "fork_switch.with_50000_pending", 8);
    assert_reached(&report, "fork_switch.overlapping_blocks", 3);
}

/// Leaders choose different parts of a large backlog, and the same transactions of a light sender.
#[test]
fn competing_blocks_of_one_height_share_transactions_with_50000_pending() {
    let mut scenario = Scenario {
        backlog_count: 65_000,
        capacity_per_second: 2_000,
        ..Scenario::new(1, 4, 65_000)
    };
    add_repeated_partitions(&mut scenario, 20);
    let report = run_checked(&scenario);
    assert_reached(&report, "fork_switch.with_50000_pending", 32);
    assert_reached(&report, "fork_switch.overlapping_at_one_height", 3);
}

/// Leaders choose different parts of a large backlog. Each takes all of a small one, so a
/// final block repeats transactions of an abandoned sibling that is still in the tree.
#[test]
fn competing_blocks_of_one_height_share_transactions_that_are_charged_once() {
    let mut scenario = Scenario {
        backlog_count: 500,
        capacity_per_second: 2_000,
        ..Scenario::new(1, 4, 20_000)
    };
    add_repeated_partitions(&mut scenario, 5);
    let report = run_checked(&scenario);
    assert_reached(&report, "fork_switch.overlapping_at_one_height", 3);
}

#[test]
fn lost_chunks_are_repaired_without_fetching_their_blocks() {
    let mut scenario = Scenario {
        transfers_per_second: 200,
        ..Scenario::new(1, 4, 20_000)
    };
    scenario.add_fault(2_500, 17_000, [0], Fault::MessageLoss { percent: 5 });
    let report = run_checked(&scenario);
    // A lost seal still needs the whole block.
    let request_count = report.get_count("node.block_requests");
    assert_reached(&report, "node.repaired_chunks", 8.max(2 * request_count));
}

#[test]
fn healthy_producers_with_150_ms_of_clock_skew_fill_every_slot() {
    (1..9_u64).into_par_iter().for_each(|seed| {
        let report = run_checked(&Scenario {
            clock_skew_ms: 150,
            ..Scenario::new(seed, 7, 10_000)
        });
        assert_eq!(report.get_count("chain.missed_slots"), 0, "seed {seed}");
    });
}

#[test]
fn epoch_change_costs_no_slot() {
    (1..9_u64).into_par_iter().for_each(|seed| {
        let mut scenario = Scenario {
            standby_count: (seed > 4).into(),
            ..Scenario::new(seed, 7, 12_000)
        };
        scenario.add_fault(3_000, 1, [], Fault::EpochChange);
        let report = run_checked(&scenario);
        assert_reached(&report, "chain.epoch_changes", 1);
        assert_eq!(report.get_count("chain.missed_slots"), 0, "seed {seed}");
    });
}

#[test]
fn leaders_known_to_be_dead_cost_no_slot() {
    let report = run_checked(&Scenario {
        permanent_failures: [(0, 0), (1, 0)].into(),
        ..Scenario::new(1, 7, 15_000)
    });
    assert_eq!(report.get_count("chain.missed_slots"), 0);
}

#[test]
fn all_21_producers_lose_power_and_6_return_with_old_or_empty_disks() {
    let mut scenario = Scenario::new(1, 21, 7_000);
    scenario.add_fault(5_008, 1_000, 0..21, Fault::Crash(DiskFault::PowerLoss));
    scenario.add_fault(5_500, 1, 0..3, Fault::Crash(DiskFault::Wipe));
    scenario.add_fault(5_500, 1, 3..6, Fault::Crash(DiskFault::Rollback));
    assert_reached(&run_checked(&scenario), "gate.opened", 42);
}

/// Moves the power loss across the votes of one view, a millisecond at a time.
#[test]
fn all_producers_restart_from_every_phase_of_a_view_with_one_empty_disk() {
    let run_phase = |phase_ms: u64| {
        let mut scenario = Scenario::new(phase_ms, 4, 3_500);
        scenario.add_fault(
            3_000 + phase_ms,
            300,
            0..4,
            Fault::Crash(DiskFault::PowerLoss),
        );
        scenario.add_fault(
            3_100,
            1,
            [phase_ms as usize % 4],
            Fault::Crash(DiskFault::Wipe),
        );
        run_checked(&scenario).get_count("gate.released_votes")
    };
    assert!(
        (0..24_u64).into_par_iter().map(run_phase).sum::<u64>() > 0,
        "no phase needed a released nullify vote"
    );
}

#[test]
fn chain_halts_after_every_consensus_journal_is_lost_until_the_operator_resumes_it() {
    let mut scenario = Scenario::new(1, 4, 22_000);
    scenario.add_fault(4_250, 100, 0..4, Fault::Crash(DiskFault::CorruptJournal));
    scenario.add_fault(4_300, 14_000, [], Fault::ExpectedHalt);
    scenario.add_fault(18_500, 100, 0..4, Fault::OperatorResume);
    assert_reached(&run_checked(&scenario), "gate.repaired_records", 4);
}

#[test]
fn nodes_survive_crashes_during_writes_and_recovery_and_a_full_disk() {
    let mut scenario = Scenario {
        follower_count: 1,
        ..Scenario::new(1, 4, 30_000)
    };
    for operation_count in 0..5 {
        scenario.add_fault(
            2_000 + operation_count * 5_000,
            1_000,
            0..5,
            Fault::InterruptedWrite { operation_count },
        );
        scenario.add_fault(
            4_000 + operation_count * 5_000,
            100,
            0..5,
            Fault::InterruptedRecovery { operation_count },
        );
    }
    scenario.add_fault(27_000, 1, [0], Fault::Crash(DiskFault::CorruptJournal));
    scenario.add_fault(
        29_000,
        2_000,
        0..5,
        Fault::FullDisk {
            available_bytes: 100,
        },
    );
    let report = run_checked(&scenario);
    assert_reached(&report, "node.stops_on_disk_error", 10);
    assert_reached(&report, "node.crashes_during_recovery", 5);
    assert_reached(&report, "gate.repaired_records", 1);
}

/// The checker fails the run if any node rejects a block that was not forged.
#[test]
fn slow_frozen_and_misdated_validators_reject_nothing() {
    let mut scenario = Scenario {
        follower_count: 1,
        ..Scenario::new(1, 7, 20_000)
    };
    scenario.add_fault(2_000, 18_000, [0], Fault::SlowHardware { latency_ms: 500 });
    scenario.add_fault(3_250, 6_000, [1, 7], Fault::Pause);
    scenario.add_fault(
        11_000,
        4_000,
        [1, 7],
        Fault::ClockJump {
            offset_ms: 86_400_000,
        },
    );
    scenario.add_fault(
        15_001,
        4_000,
        [1, 7],
        Fault::ClockJump {
            offset_ms: -86_400_000,
        },
    );
    assert_reached(&run_checked(&scenario), "chain.final_blocks", 20);
}

/// Leaders rotate, so in one of the runs the frozen producer is the one whose turn begins.
#[test]
fn next_leader_frozen_at_the_handover_costs_no_slot() {
    let count_skipped_turns = |index: usize| {
        let mut scenario = Scenario::new(1, 4, 6_000);
        scenario.add_fault(2_999, 1_000, [index], Fault::Pause);
        let report = run_checked(&scenario);
        assert_eq!(report.get_count("chain.missed_slots"), 0, "machine {index}");
        report.get_count("skipped_turn.silent")
    };
    // Without a skipped turn, no pause has hit a leader.
    assert!((0..4).map(count_skipped_turns).max() > Some(0));
}

/// The silent producer makes every vote necessary. Machine 3 leaves the set at the boundary, and
/// in some phases its finalize vote is lost, so it alone has the certificate.
#[test]
fn producers_fetch_the_boundary_certificate_from_a_removed_producer() {
    let run_phase = |phase_index: u64| {
        let mut scenario = Scenario {
            byzantine_styles: vec![VotingStyle::Silent],
            attacks: vec![Attack::MismatchedChunks],
            standby_count: 1,
            ..Scenario::new(1, 4, 8_000)
        };
        scenario.add_fault(3_100, 1, [], Fault::EpochChange);
        let start_ms = 3_500 + phase_index / 6 * 500 + phase_index % 6 * 2;
        scenario.add_fault(start_ms, 5_000, [3], Fault::OneWayPartition);
        run_checked(&scenario)
    };
    (0..30_u64)
        .into_par_iter()
        .map(run_phase)
        .for_each(|report| assert_reached(&report, "chain.epoch_changes", 1));
}

#[test]
fn follower_restarts_after_installing_a_snapshot() {
    let mut scenario = Scenario {
        follower_count: 1,
        ..Scenario::new(1, 4, 12_000)
    };
    scenario.add_fault(5_000, 1_000, [4], Fault::Crash(DiskFault::Wipe));
    scenario.add_fault(11_000, 100, [4], Fault::Crash(DiskFault::PowerLoss));
    assert_reached(&run_checked(&scenario), "node.installed_snapshots", 1);
}

#[test]
fn producer_with_an_empty_disk_rejoins_across_epoch_changes() {
    let mut scenario = Scenario {
        standby_count: 1,
        follower_count: 1,
        ..Scenario::new(1, 4, 20_000)
    };
    for start_ms in [2_000, 6_000, 11_000] {
        scenario.add_fault(start_ms, 1, [], Fault::EpochChange);
    }
    scenario.add_fault(4_000, 12_000, [0], Fault::Crash(DiskFault::Wipe));
    // From then on, the quorum needs the vote of machine 0.
    scenario.permanent_failures.insert(1, 16_000);
    assert_reached(&run_checked(&scenario), "chain.epoch_changes", 3);
}

/// One machine loses every message of a slot until just after the seal, and then sees the block's
/// certificate. In a quarter of the runs it leads next, with a parent that it lacks.
#[test]
fn leader_without_its_parent_declines() {
    let count_declined_turns = |run_index: u64| {
        let mut scenario = Scenario::new(1, 4, 5_000);
        let (machine_index, duration_ms) = (run_index as usize % 4, 402 + run_index / 4);
        scenario.add_fault(
            3_100,
            duration_ms,
            [machine_index],
            Fault::MessageLoss { percent: 100 },
        );
        run_checked(&scenario).get_count("node.declined_turns")
    };
    let declined_count: u64 = (0..40_u64).into_par_iter().map(count_declined_turns).sum();
    assert!(declined_count >= 3, "{declined_count} declined turns");
}

/// Returns how many turns machine 0 of 4 declines while it loses 15% of its messages. Each of the
/// other three counts such a turn, and it may count one itself.
fn count_turns_declined_under_loss(seed: u64, duration_ms: u64) -> u64 {
    let mut scenario = Scenario::new(seed, 4, duration_ms);
    scenario.add_fault(
        2_000,
        duration_ms - 2_000,
        [0],
        Fault::MessageLoss { percent: 15 },
    );
    let report = run_checked(&scenario);
    assert_reached(&report, "chain.final_blocks", 10);
    report.get_count("skipped_turn.declined") / 4
}

#[test]
fn producer_that_loses_15_percent_of_its_messages_declines_turns() {
    let count_declined_turns = |seed| count_turns_declined_under_loss(seed, 60_000);
    let declined_count: u64 = (1..=4_u64).into_par_iter().map(count_declined_turns).sum();
    assert!(declined_count >= 4 * 3, "{declined_count} declined turns");
}

/// Any change of a timer changes which messages a seed loses.
#[test]
fn message_loss_of_28_s_makes_a_producer_decline_turns() {
    let count_declined_turns = |seed| count_turns_declined_under_loss(seed, 30_000);
    let counts = Vec::from_par_iter((1..=40_u64).into_par_iter().map(count_declined_turns));
    let seed_count = counts.iter().filter(|count| **count >= 3).count();
    assert!(seed_count >= 12, "{counts:?}");
}

/// One machine loses a block and the votes for it, but not its finalization. That machine leads next
/// in exactly one of the four runs.
#[test]
fn leader_that_gets_only_the_finalization_of_its_parent_declines() {
    (1..=6_u64).into_par_iter().for_each(|seed| {
        let mut declined_counts = [0, 1, 2, 3].map(|index| {
            let mut scenario = Scenario::new(seed, 4, 5_000);
            scenario.add_fault(0, 5_000, 0..4, Fault::FixedDelay { delay_ms: 40 });
            scenario.add_fault(3_300, 265, [index], Fault::MessageLoss { percent: 100 });
            run_checked(&scenario).get_count("node.declined_turns")
        });
        declined_counts.sort_unstable();
        assert_eq!(declined_counts, [0, 0, 0, 1], "seed {seed}");
    });
}

/// Two producers stop just before a seal. If the others are the leader and the next one, that one
/// drafts on a block whose view is then nullified.
#[test]
fn draft_for_another_parent_is_never_streamed() {
    (1..=6_u64).into_par_iter().for_each(|seed| {
        let discarded_counts = (0..4).map(|index| {
            let mut scenario = Scenario::new(seed, 4, 7_000);
            scenario.add_fault(
                3_490,
                1_000,
                [index, (index + 1) % 4],
                Fault::Crash(DiskFault::Kill),
            );
            run_checked(&scenario).get_count("node.discarded_drafts")
        });
        assert!(discarded_counts.sum::<u64>() >= 1, "seed {seed}");
    });
}

#[test]
fn follower_that_starts_in_a_minority_partition_is_not_ready_at_its_stale_height() {
    for disk_fault in [DiskFault::Kill, DiskFault::Wipe] {
        let mut scenario = Scenario {
            follower_count: 2,
            ..Scenario::new(1, 4, 24_000)
        };
        scenario.add_fault(4_000, 16_000, [0, 4, 5], Fault::Partition);
        scenario.add_fault(9_000, 1_000, [5], Fault::Crash(disk_fault));
        run_checked(&scenario);
    }
}

/// Machines 0 and 4 are cut off first, so machine 5 restarts with more blocks than they have.
#[test]
fn follower_that_is_ahead_of_its_stale_peers_is_not_ready_at_its_stored_height() {
    let mut scenario = Scenario {
        follower_count: 2,
        ..Scenario::new(1, 4, 20_000)
    };
    scenario.add_fault(4_000, 3_000, [0, 4], Fault::Partition);
    scenario.add_fault(6_990, 12_000, [0, 4, 5], Fault::Partition);
    scenario.add_fault(6_900, 3_000, [5], Fault::Crash(DiskFault::Kill));
    run_checked(&scenario);
}

/// While the last block of an epoch is being stored as final, the next leader proposes it again.
/// The checker compares each answer to the engine with the block log.
#[test]
fn a_certified_block_gets_no_finalize_vote_before_it_is_on_disk() {
    let mut scenario = Scenario::new(1, 4, 8_000);
    scenario.add_fault(2_000, 6_000, 0..4, Fault::SlowBlockLog { sync_ms: 100 });
    scenario.add_fault(3_000, 1, [], Fault::EpochChange);
    assert_reached(
        &run_checked(&scenario),
        "node.certifications_awaiting_a_final_block",
        1,
    );
}

/// The other three producers finalize each block before machine 0 has stored it as a candidate.
#[test]
fn a_producer_with_a_slow_block_log_certifies_no_block_before_it_is_on_disk() {
    let mut scenario = Scenario::new(1, 4, 12_000);
    scenario.add_fault(2_000, 10_000, [0], Fault::SlowBlockLog { sync_ms: 100 });
    assert_reached(
        &run_checked(&scenario),
        "node.certifications_awaiting_a_final_block",
        10,
    );
}

/// Without the two absent producers, the three wrong clocks are a majority of those that answer.
#[test]
fn minority_of_wrong_clocks_leaves_block_time_alone_while_others_are_absent() {
    let mut scenario = Scenario::new(1, 7, 14_000);
    let offset_ms = 3_600_000;
    scenario.add_fault(2_000, 10_000, [0, 1, 2], Fault::ClockJump { offset_ms });
    scenario.add_fault(4_000, 7_000, [5, 6], Fault::Pause);
    // After a block at the wrong time, the chain would not advance for an hour.
    assert_reached(&run_checked(&scenario), "chain.final_blocks", 10);
}

/// Late blocks make leaders decline and discard drafts. `run_checked` checks the promises.
#[test]
fn lasting_delays_keep_the_promises() {
    let cases = [(350, 60), (500, 6)].into_par_iter();
    let cases = cases.flat_map(|(latency_ms, seed_count)| {
        (1..=seed_count)
            .into_par_iter()
            .map(move |seed: u64| (latency_ms, seed))
    });
    cases.for_each(|(latency_ms, seed)| {
        let mut scenario = Scenario::new(seed, 4, 15_000);
        scenario.add_fault(2_000, 13_000, 0..4, Fault::Delay { latency_ms });
        assert_reached(&run_checked(&scenario), "chain.final_blocks", 10);
    });
}
