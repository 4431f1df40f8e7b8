//! Recursion ends at a depth that no native stack size affects.

use meterchain_types::ErrorCode;
use meterchain_vm::Execution;
use meterchain_vm::limits::{FRAME_BASE_UNITS, MAX_CALL_DEPTH, MAX_STACK_UNITS};

use crate::support::*;

/// Stores one row for each level reached.
const RECORD_DEPTH: &str = "
    (i32.store (i32.const 64) (i32.add (i32.load (i32.const 64)) (i32.const 1)))
    (call $set_row (i32.const 64) (i32.const 4) (i32.const 0) (i32.const 0))";

/// Runs `run` on threads with very different stacks; returns the execution and the depth reached.
fn run_on_threads(create_host: impl Fn() -> TestHost) -> (Execution, usize) {
    let [small, large] = [64 << 10, 64 << 20].map(|stack_bytes| {
        let mut host = create_host();
        let thread = std::thread::Builder::new()
            .stack_size(stack_bytes)
            .spawn(move || {
                let execution = host.run_action("run");
                (execution, host.rows.values().map(|rows| rows.len()).sum())
            });
        thread.unwrap().join().unwrap()
    });
    assert_eq!(small, large);
    small
}

fn build_recursion(body: &str) -> Vec<u8> {
    build_module(&format!(
        r#"(table funcref (elem $run))
           (func $produce (result f64 f64 f64 f64) (f64.const 1) (f64.const 2) (f64.const 3) (f64.const 4))
           (func $run (export "run") {body})"#
    ))
}

#[test]
fn direct_recursion_stops_at_the_specified_depth() {
    let code = build_recursion(&format!("{RECORD_DEPTH} (call $run)"));
    let (execution, depth) = run_on_threads(|| TestHost::new(code.clone()));
    assert_eq!(execution.result, Err(ErrorCode::StackOverflow));
    let instruction_count = 13;
    assert_eq!(
        depth,
        MAX_STACK_UNITS as usize / (FRAME_BASE_UNITS + instruction_count)
    );
}

#[test]
fn large_native_frames_overflow_the_instrumented_stack_first() {
    let repeat = |count: usize, template: &str| -> String {
        (0..count)
            .map(|index| template.replace('#', &index.to_string()))
            .collect()
    };
    let live_locals = format!(
        "(local {}) {} (call $run) {}",
        "f64 ".repeat(512),
        repeat(512, "(local.set # (f64.load (i32.const #)))"),
        repeat(512, "(f64.store (i32.const #) (local.get #))"),
    );
    // Value numbering keeps all 3,000 products alive across the call, with one local.
    let products = repeat(
        3_000,
        "(i64.store (i32.const #) (i64.mul (local.get 0) (i64.const 1#1)))",
    );
    let common_subexpressions =
        format!("(local i64) (local.set 0 (call $get_slot)) {products} (call $run) {products}");
    let live_operands = repeat(64, "(call $produce)")
        + "(call $run)"
        + &repeat(255, "(f64.add)")
        + "(call $return (i64.reinterpret_f64))";
    for body in [
        &live_locals,
        &common_subexpressions,
        &live_operands,
        "(call_indirect (i32.const 0))",
    ] {
        let (execution, _) = run_on_threads(|| TestHost::new(build_recursion(body)));
        assert_eq!(execution.result, Err(ErrorCode::StackOverflow));
    }
}

#[test]
fn every_kind_of_return_releases_the_stack_units() {
    for exit in [
        "",
        "(return)",
        "(br 0)",
        "(block (br_table 1 1 (i32.const 0)))",
    ] {
        let fields = format!("(func $leaf) (func $callee (call $leaf) {exit})");
        let execution = run_action(&fields, "(loop (call $callee) (br 0))");
        assert_eq!(execution.result, Err(CPU_EXCEEDED), "{exit}");
    }
}

/// Deploys `game`, `c1`, `c2`, …, each calling the next; the last one is `last_code`.
fn deploy_chain(length: usize, last_code: &[u8]) -> TestHost {
    let build_link = |next_index: usize| {
        let data = format!(r#"(data (i32.const 0) "c{next_index}run")"#);
        build_action(
            &data,
            &(format_call("call_contract", &[0, 2, 2, 3, 0, 0]) + "(drop)"),
        )
    };
    let mut host = TestHost::new(build_link(1));
    for index in 1..length - 1 {
        host.deploy_contract(&format!("c{index}"), build_link(index + 1));
    }
    host.deploy_contract(&format!("c{}", length - 1), last_code.to_vec());
    host
}

#[test]
fn call_depth_limit_is_exact() {
    let run = |length| {
        run_on_threads(|| deploy_chain(length, &build_action("", "")))
            .0
            .result
    };
    assert_eq!(run(MAX_CALL_DEPTH), Ok(vec![]));
    assert_eq!(run(MAX_CALL_DEPTH + 1), Err(ErrorCode::CallDepthExceeded));
}

#[test]
fn nested_contracts_share_the_stack_limit() {
    let code = build_recursion(&format!("{RECORD_DEPTH} (call $run)"));
    let (_, shallow_depth) = run_on_threads(|| deploy_chain(2, &code));
    let (execution, deep_depth) = run_on_threads(|| deploy_chain(MAX_CALL_DEPTH, &code));
    assert_eq!(execution.result, Err(ErrorCode::StackOverflow));
    assert!(deep_depth < shallow_depth);
}
