//! Steps of more clocks than the fault bound covers. The checker fails a block from the future.

use meterchain_simulation::{DiskFault, Fault, Scenario};

use crate::{assert_reached, run_checked};

/// Returns 32 slots of seven producers, of which `wrong_count` have a wrong clock from `start_ms` on.
fn create_scenario(start_ms: u64, wrong_count: usize, offset_ms: i64) -> Scenario {
    let mut scenario = Scenario::new(1, 7, 16_000);
    let fault = Fault::ClockJump { offset_ms };
    scenario.add_fault(start_ms, 16_000 - start_ms, 0..wrong_count, fault);
    scenario
}

#[test]
fn clocks_that_step_cost_no_slot_while_others_keep_the_agreed_time() {
    for (wrong_count, offset_ms) in [(3, -3_600_000), (5, 40_000), (6, -3_600_000)] {
        let report = run_checked(&create_scenario(3_200, wrong_count, offset_ms));
        assert_reached(&report, "chain.final_blocks", 24);
        assert_eq!(
            report.get_count("chain.missed_slots"),
            0,
            "{wrong_count} clocks"
        );
    }
}

#[test]
#[should_panic(expected = "known issue: clocks that are wrong from the start stall the chain")]
fn known_issue_clocks_that_never_agreed_stall_the_chain() {
    let report = run_checked(&create_scenario(0, 3, -3_600_000));
    assert!(
        report.get_count("chain.final_blocks") >= 24,
        "known issue: clocks that are wrong from the start stall the chain"
    );
}

#[test]
fn restart_after_a_correction_of_most_clocks_leaves_one_time() {
    let mut scenario = Scenario::new(1, 4, 24_000);
    let slow_clock = Fault::ClockJump { offset_ms: -4_000 };
    scenario.add_fault(0, 7_000, 0..3, slow_clock);
    scenario.add_fault(0, 24_000, [3], slow_clock);
    for (index, start_ms) in [(0, 8_200), (1, 10_200)] {
        scenario.add_fault(start_ms, 1, [index], Fault::Crash(DiskFault::Kill));
    }
    assert_reached(&run_checked(&scenario), "chain.final_blocks", 40);
}

#[test]
fn step_of_all_clocks_behind_the_last_block_does_not_halt_the_chain() {
    let report = run_checked(&create_scenario(3_200, 7, -3_600_000));
    assert_reached(&report, "chain.final_blocks", 28);
}

#[test]
fn producers_that_restart_with_clocks_behind_the_last_block_still_vote() {
    let mut scenario = create_scenario(3_200, 3, -3_600_000);
    scenario.add_fault(4_200, 1, 0..3, Fault::Crash(DiskFault::Kill));
    assert_reached(&run_checked(&scenario), "chain.final_blocks", 22);
}

#[test]
fn producers_that_start_apart_agree_again_while_block_time_is_ahead() {
    let mut scenario = Scenario::new(1, 7, 60_000);
    let offset_ms = -3_600_000;
    scenario.add_fault(3_200, 56_800, 0..7, Fault::ClockJump { offset_ms });
    for index in 0..7 {
        scenario.add_fault(
            5_200,
            1 + 3_000 * index as u64,
            [index],
            Fault::Crash(DiskFault::Kill),
        );
    }
    assert_reached(&run_checked(&scenario), "chain.final_blocks", 76);
}
