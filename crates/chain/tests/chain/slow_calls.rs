//! Under version 2, a call that is far slower than its fuel ends once, as `time_exceeded`.

use std::sync::Arc;

use meterchain_platform::{Clocks, CpuClock};
use meterchain_testkit::Step::{self, *};
use meterchain_testkit::{TestChain, create_steady_clocks};
use meterchain_types::{Block, ErrorCode, Outcome, Receipt, Rules, Transaction};

use crate::support::*;

const MAX_CPU_US: u64 = 200_000;
/// An iteration of [`Loop`] uses about this much fuel.
const ITERATION_FUEL: u64 = 10;

const fn spend(fuel: u64) -> Step {
    Loop(fuel / ITERATION_FUEL)
}

/// Returns a chain whose producers need `step_us` for each reading of the CPU clock.
fn create_chain(step_us: u64) -> TestChain {
    let mut chain = TestChain::with_rules(Rules::V2);
    chain.clocks = create_steady_clocks(0, step_us * 1_000);
    chain
}

fn build_checked_block(chain: &TestChain, script: &[Step]) -> Block {
    let block = build_script_block(chain, script, MAX_CPU_US);
    assert_eq!(get_verdict(chain, &block), Ok(()));
    block
}

fn run_script(chain: &TestChain, script: &[Step]) -> Receipt {
    build_checked_block(chain, script).entries[0]
        .receipt
        .clone()
        .into()
}

fn has_timed_out(receipt: &Receipt) -> bool {
    matches!(receipt.error_code, Some(ErrorCode::TimeExceeded { .. }))
}

#[test]
fn slow_call_is_final_and_charged_whatever_its_own_outcome_would_be() {
    // 2 ms per checkpoint is 20 ns per fuel, the speed of a chain of cache misses.
    let scripts: [&[Step]; 4] = [
        &[SetRow(1), spend(300_000_000)],
        &[spend(30_000_000), Overflow],
        &[CallNested(1), spend(300_000_000)],
        &[Reserve(100_000), Draw(1), spend(300_000_000)],
    ];
    for script in scripts {
        let mut chain = create_chain(2_000);
        let block = build_checked_block(&chain, script);
        let receipt = &block.entries[0].receipt;
        assert!(has_timed_out(receipt) && receipt.outcome() == Outcome::Failed);
        assert!((4_000_000..6_000_000).contains(&receipt.fuel));
        assert_eq!(
            receipt.cpu_us,
            get_band(&chain).compute_ceiling_us(receipt.fuel)
        );
        chain.apply_block(&block).unwrap();
        assert_eq!(get_usage(&chain, "player0").used_us, receipt.cpu_us);
    }
}

#[test]
fn honest_producer_stops_nothing_near_the_band() {
    // 190 us per checkpoint is almost four times the band's ceiling.
    assert_eq!(
        run_script(&create_chain(190), &[spend(100_000_000)]).error_code,
        None
    );
    // After a draw, the time within the reservation does not count.
    let game = [Reserve(64_000_000), Draw(1), spend(150_000_000)];
    assert_eq!(run_script(&create_chain(270), &game).error_code, None);
    assert!(has_timed_out(&run_script(&create_chain(2_000), &game)));
}

#[test]
fn slowest_producer_fails_no_ordinary_or_reserved_run() {
    let scripts: [&[Step]; 3] = [
        &[spend(3_500_000)],
        &[Reserve(60_000_000), Draw(1), spend(55_000_000), SetRow(1)],
        &[
            Reserve(5_000_000),
            Draw(1),
            CallNested(1),
            spend(300_000_000),
        ],
    ];
    for script in scripts {
        assert_eq!(
            run_script(&create_chain(1_000_000), script).error_code,
            None
        );
    }
}

/// Returns the verdict on `block` if its producer claims a stop at `checkpoint_index`.
fn check_claimed_stop(chain: &TestChain, block: &Block, checkpoint_index: u32) -> Verdict {
    check_rebuilt(chain, block, |entry| {
        entry.receipt.error_code = Some(ErrorCode::TimeExceeded { checkpoint_index });
        let fuel = u64::from(checkpoint_index + 1) * 100_000 + 1;
        entry.receipt.cpu_us = get_band(chain).compute_ceiling_us(fuel);
    })
}

#[test]
fn validators_accept_a_stop_exactly_where_the_run_is_unprotected() {
    let chain = create_chain(0);
    for (reserved_fuel, first_valid_index) in [(0, 39), (9_950_000, 99), (300_000_000, 639)] {
        let block = build_checked_block(&chain, &[Reserve(reserved_fuel), spend(70_000_000)]);
        assert_eq!(
            check_claimed_stop(&chain, &block, first_valid_index - 1),
            Err("R7")
        );
        assert_eq!(
            check_claimed_stop(&chain, &block, first_valid_index),
            Ok(())
        );
    }
    let chain = TestChain::with_rules(Rules::V1);
    let block = build_checked_block(&chain, &[spend(70_000_000)]);
    assert_eq!(check_claimed_stop(&chain, &block, 100), Err("R7"));
}

#[test]
fn stop_cannot_change_the_bill_or_lie_beyond_the_exit() {
    let chain = create_chain(2_000);
    let block = build_checked_block(&chain, &[spend(30_000_000)]);
    let verdict = check_edited(&chain, &block, |_, entries| entries[0].receipt.cpu_us += 1);
    assert_eq!(verdict, Err("R10"));
    let block = build_checked_block(&chain, &[SetRow(1)]);
    for checkpoint_index in [0, 1] {
        let verdict = check_edited(&chain, &block, |_, entries| {
            entries[0].receipt.error_code = Some(ErrorCode::TimeExceeded { checkpoint_index });
        });
        assert_eq!(verdict, Err("R7"));
    }
}

#[test]
fn large_memory_shortens_the_protection_of_a_reservation() {
    let mut chain = create_chain(0);
    let text = r#"(module (memory 32) (func (export "run") (loop (br 0))))"#;
    deploy_module(&mut chain, "callee", text);
    chain.clocks = create_steady_clocks(0, 1_000_000_000);
    let receipt = run_script(&chain, &[Reserve(60_000_000), CallNested(0)]);
    assert!(has_timed_out(&receipt) && (5_000_000..5_200_000).contains(&receipt.fuel));
    // After a draw, the same callee can neither stop the transaction nor run for longer.
    let receipt = run_script(&chain, &[Reserve(300_000_000), Draw(1), CallNested(0)]);
    assert_eq!((receipt.error_code, receipt.failed_calls.len()), (None, 1));
    assert!(receipt.fuel < 2_200_000);
}

#[test]
fn reservation_does_not_prolong_a_slow_callee_and_that_callee_cancels_no_draw() {
    let mut chain = create_chain(0);
    let text = r#"(module (memory 32) (func (export "run")))"#;
    deploy_module(&mut chain, "callee", text);
    chain.clocks = create_steady_clocks(0, 15_000_000);
    let prefix = [Reserve(60_000_000), CallNested(0), ReadCpu, ReadCpu];
    let receipt = run_script(&chain, &[&prefix[..], &[spend(50_000_000)]].concat());
    assert!(has_timed_out(&receipt) && receipt.fuel < 5_200_000);
    let receipt = run_script(
        &chain,
        &[&prefix[..], &[Draw(1), spend(50_000_000)]].concat(),
    );
    assert_eq!(receipt.error_code, None);
}

/// A machine that waits, but uses no CPU time.
struct WaitingClock(Clocks);

impl CpuClock for WaitingClock {
    fn thread_cpu_ns(&self) -> u64 {
        0
    }

    fn monotonic_ns(&self) -> u64 {
        self.0.cpu.thread_cpu_ns()
    }
}

#[test]
fn waiting_for_the_disk_ends_only_a_run_with_many_cold_keys() {
    let mut chain = create_chain(0);
    let text = r#"(module
        (import "meterchain" "read_args" (func $read_args (param i32 i32) (result i32)))
        (import "meterchain" "get_row" (func $get_row (param i32 i32 i32 i32) (result i32)))
        (memory 1)
        (func (export "run")
          (drop (call $read_args (i32.const 0) (i32.const 4)))
          (loop
            (drop (call $get_row (i32.const 0) (i32.const 4) (i32.const 8) (i32.const 0)))
            (i32.store (i32.const 0) (i32.sub (i32.load (i32.const 0)) (i32.const 1)))
            (br_if 0 (i32.load (i32.const 0))))))"#;
    deploy_module(&mut chain, "probe", text);
    chain.clocks.cpu = Arc::new(WaitingClock(create_steady_clocks(0, 330_000)));
    for (row_count, expected) in [(500_u32, false), (5_000, true)] {
        let args = row_count.to_le_bytes().into();
        let receipt = chain.run_transaction(Transaction {
            max_cpu_us: MAX_CPU_US,
            ..chain.create_transaction("player0", "probe", "run", args)
        });
        assert_eq!(
            has_timed_out(&receipt),
            expected,
            "{:?}",
            receipt.error_code
        );
    }
}

#[test]
fn one_action_can_pay_100_winners_after_its_draw() {
    let mut chain = create_chain(0);
    let payment = [CallNested(3), GetRow(1), SetRow(1), EmitEvent];
    let script = [
        &[Reserve(12_000_000), Draw(1)][..],
        &[&payment[..], &[EmitEvent]].concat().repeat(100),
    ]
    .concat();
    chain.clocks = create_steady_clocks(0, 1_000_000_000);
    let receipt = run_script(&chain, &script);
    assert_eq!(
        (
            receipt.error_code,
            receipt.failed_calls.len(),
            receipt.events.len()
        ),
        (None, 0, 200)
    );
}
