//! Scheduled calls on a network. Each run checks that every call runs once, and none before its slot.

use meterchain_simulation::{Attack, Scenario, TicketLoad, VotingStyle};
use rayon::prelude::*;

use crate::{assert_reached, run_checked};

/// Each block has about four times its mandatory share due, which takes several steps, beside
/// transactions and settlements.
#[test]
fn honest_leaders_run_every_call_in_the_first_block_of_its_slot() {
    let report = run_checked(&Scenario {
        has_timers: true,
        tickets: Some(TicketLoad::Observed),
        transaction_time_us: 300,
        ..Scenario::new(1, 4, 15_000)
    });
    assert_reached(&report, "timers.calls", 2_000);
    assert_reached(&report, "tickets.settlements", 80);
    assert_eq!(report.get_count("timers.late_calls"), 0);
}

/// Byzantine leaders run only the mandatory share.
#[test]
fn faulty_leaders_only_delay_calls() {
    let report = run_checked(&Scenario {
        has_timers: true,
        byzantine_styles: vec![VotingStyle::Echo; 2],
        attacks: vec![Attack::MismatchedChunks],
        ..Scenario::new(1, 7, 15_000)
    });
    assert_reached(&report, "timers.calls", 2_000);
    assert_reached(&report, "timers.late_calls", 100);
}

#[test]
fn generated_faults_lose_and_repeat_no_call() {
    (1..=4).into_par_iter().for_each(|seed| {
        let report = run_checked(&Scenario {
            has_timers: true,
            ..Scenario::generate(seed)
        });
        assert_reached(&report, "timers.calls", 250);
    });
}
