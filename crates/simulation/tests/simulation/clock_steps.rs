//! Steps of more clocks than the fault bound covers. The checker fails a block from the future.

use std::ops::Range;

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

/// Returns the blocks of the last 40 slots. Of four producers, `restarted_indexes` start again after 15 s,
/// with clocks that are wrong by `offset_ms`. If that is only one, another stays down.
fn count_blocks_after_an_outage(restarted_indexes: Range<usize>, offset_ms: i64) -> usize {
    let mut scenario = Scenario::new(1, 4, 50_000);
    if restarted_indexes.len() == 1 {
        scenario.add_fault(3_000, 47_000, [3], Fault::Crash(DiskFault::Kill));
    }
    scenario.add_fault(
        5_000,
        15_000,
        restarted_indexes.clone(),
        Fault::Crash(DiskFault::Kill),
    );
    scenario.add_fault(
        6_000,
        44_000,
        restarted_indexes,
        Fault::ClockJump { offset_ms },
    );
    let blocks = run_checked(&scenario).producers.into_iter();
    blocks
        .filter(|(time_ms, _)| (30_000..50_000).contains(time_ms))
        .count()
}

#[test]
fn clocks_that_are_behind_at_a_restart_do_not_raise_the_view_timeout() {
    for (restarted_indexes, offset_ms) in [(0..1, -10_000), (0..1, -3_600_000), (0..2, -10_000)] {
        let block_count = count_blocks_after_an_outage(restarted_indexes.clone(), offset_ms);
        assert!(
            block_count >= 5,
            "block_count={block_count}, restarted_indexes={restarted_indexes:?}, offset_ms={offset_ms}"
        );
    }
}

/// The checker fails a block from the future.
#[test]
fn restarted_producer_with_a_correct_clock_ignores_clocks_that_are_ahead() {
    let mut scenario = Scenario::new(1, 4, 30_000);
    scenario.add_fault(3_000, 27_000, [3], Fault::Crash(DiskFault::Kill));
    scenario.add_fault(5_000, 5_000, 0..3, Fault::Crash(DiskFault::Kill));
    let offset_ms = 3_600_000;
    scenario.add_fault(6_000, 24_000, 1..3, Fault::ClockJump { offset_ms });
    run_checked(&scenario);
}

/// The step back leaves every clock behind the last block. The checker fails a block from the future.
#[test]
fn restart_after_a_step_back_ignores_clocks_that_are_ahead() {
    let mut scenario = Scenario::new(1, 4, 30_000);
    let step_back = Fault::ClockJump { offset_ms: -3_000 };
    scenario.add_fault(3_200, 26_800, 0..2, step_back);
    scenario.add_fault(3_200, 7_000, 2..4, step_back);
    scenario.add_fault(10_000, 1_000, 0..4, Fault::Crash(DiskFault::Kill));
    let offset_ms = 86_400_000;
    scenario.add_fault(10_500, 19_500, 2..4, Fault::ClockJump { offset_ms });
    run_checked(&scenario);
}
