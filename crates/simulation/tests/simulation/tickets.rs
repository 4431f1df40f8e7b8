//! Deferred draws against an adversary that holds `f` keys, sees every share and fails views. Each
//! run checks that every seed which it can compute becomes final, and that every ticket is settled.

use meterchain_simulation::{
    Attack, DiskFault, Fault, Report, Scenario, TicketLoad, Topology, VotingStyle,
};
use rayon::prelude::*;

use crate::{assert_reached, run_checked};

fn create_scenario(seed: u64, producer_count: usize, duration_ms: u64) -> Scenario {
    Scenario {
        tickets: Some(TicketLoad::Observed),
        attacks: vec![Attack::MismatchedChunks],
        ..Scenario::new(seed, producer_count, duration_ms)
    }
}

fn count_settlements(report: &Report, delay_blocks: u64) -> u64 {
    report.get_count(&format!("tickets.settled_after_{delay_blocks}_blocks"))
}

#[test]
fn tickets_are_settled_in_the_next_block() {
    for topology in [Topology::default(), Topology::new(3, &[80, 120, 160], 0)] {
        let report = run_checked(&Scenario {
            topology,
            ..create_scenario(1, 7, 15_000)
        });
        assert_reached(&report, "tickets.seeds_computed_before_finality", 15);
        assert_reached(&report, "tickets.settlements", 80);
        assert_reached(&report, "tickets.retries", 20);
        // Only a seed from before the mesh has its routes can be later.
        let share = count_settlements(&report, 1) * 100 / report.get_count("tickets.settlements");
        assert!(share >= 90, "{:#?}", report.counters);
    }
}

/// Byzantine leaders record no seed, and Byzantine voters answer each share with an invalid one.
#[test]
fn faulty_leaders_and_invalid_shares_only_delay_settlements() {
    let report = run_checked(&Scenario {
        byzantine_styles: vec![VotingStyle::Echo; 2],
        ..create_scenario(1, 7, 20_000)
    });
    assert_reached(&report, "tickets.invalid_shares", 20);
    assert_reached(&report, "tickets.settlements", 100);
    assert!(count_settlements(&report, 3) > 0 && count_settlements(&report, 5) == 0);
}

/// While one honest producer is down, views are both notarized and nullified, and a Byzantine leader
/// abandons their blocks.
#[test]
fn no_seed_of_an_abandoned_block_can_be_computed() {
    let styles = [VotingStyle::LateEcho, VotingStyle::DelayedLateEcho];
    let reports = Vec::from_par_iter(styles.into_par_iter().map(|style| {
        let mut scenario = Scenario {
            byzantine_styles: vec![style; 2],
            ..create_scenario(1, 7, 30_000)
        };
        scenario.add_fault(2_000, 26_000, [6], Fault::Pause);
        run_checked(&scenario)
    }));
    let count_switches = |depth| reports[1].get_count(&format!("fork_switch.depth_{depth}"));
    assert!(
        (1..8).map(count_switches).sum::<u64>() > 0,
        "{:#?}",
        reports[1].counters
    );
    assert_reached(&reports[1], "tickets.settlements", 100);
}

/// All honest producers lose power at the instant at which the adversary knows a seed.
#[test]
fn power_loss_after_a_known_seed_draws_nothing_again() {
    (1..=3).into_par_iter().for_each(|seed| {
        let mut scenario = Scenario {
            byzantine_styles: vec![VotingStyle::NoFinalize],
            tickets: Some(TicketLoad::Attacked),
            ..create_scenario(seed, 4, 30_000)
        };
        scenario.add_fault(0, 30_000, 1..4, Fault::SlowDisk { sync_ms: 20 });
        let report = run_checked(&scenario);
        assert_reached(&report, "tickets.power_losses", 4);
        assert_reached(&report, "tickets.settlements", 100);
    });
}

#[test]
fn tickets_survive_changes_of_producers() {
    (1..=3).into_par_iter().for_each(|seed| {
        let mut scenario = Scenario {
            byzantine_styles: vec![VotingStyle::Echo],
            standby_count: 1,
            network_latency_ms: 80,
            ..create_scenario(seed, 4, 40_000)
        };
        for start_ms in (3_000..38_000).step_by(5_300) {
            scenario.add_fault(start_ms, 1, [], Fault::EpochChange);
        }
        let report = run_checked(&scenario);
        assert_reached(&report, "tickets.epoch_changes_with_pending_tickets", 5);
        assert_reached(&report, "tickets.settlements", 200);
    });
}

/// Each remaining share is needed, also that of the producer which lost its disk.
#[test]
fn share_survives_a_lost_disk() {
    let mut scenario = create_scenario(1, 4, 30_000);
    scenario.add_fault(3_000, 1_000, [1], Fault::Crash(DiskFault::Wipe));
    scenario.permanent_failures.insert(3, 15_000);
    assert_reached(&run_checked(&scenario), "tickets.settlements", 170);
}

/// The generated scenarios, with tickets in their traffic.
#[test]
fn generated_faults_draw_no_ticket_again() {
    (1..=12).into_par_iter().for_each(|seed| {
        let report = run_checked(&Scenario {
            tickets: Some(TicketLoad::Observed),
            ..Scenario::generate(seed)
        });
        assert_reached(&report, "tickets.settlements", 10);
    });
}
