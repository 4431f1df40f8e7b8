//! Prints the validation and compile times of the largest valid modules of several shapes.

mod common;

use common::support::{build_module, build_nested_merges};
use common::{ARCADE, measure_us};
use meterchain_types::{Hash, Rules};
use meterchain_vm::{Compilation, DEFAULT_CACHE_BYTES, Engine, validate_module};

/// Each statement is repeated with `#` replaced by a local's index.
const SHAPES: [(&str, u32, &str); 11] = [
    ("loops", 1, "(loop (br_if 0 (local.get #)))"),
    (
        "loops, 500 locals",
        500,
        "(loop (br_if 0 (local.tee # (i32.load (local.get #)))))",
    ),
    (
        "ifs",
        1,
        "(if (local.get #) (then (local.set # (i32.load (local.get #)))))",
    ),
    (
        "ifs, 500 locals",
        500,
        "(if (local.get #) (then (local.set # (i32.load (local.get #)))))",
    ),
    ("exits", 1, "(br_if 0 (local.get #))"),
    ("calls", 1, "(call $abort_overflow)"),
    ("indirect calls", 1, "(call_indirect (local.get #))"),
    (
        "bulk memory",
        1,
        "(memory.copy (local.get #) (local.get #) (local.get #))",
    ),
    (
        "loads, 500 locals",
        500,
        "(local.set # (i32.load (local.get #)))",
    ),
    (
        "divisions",
        1,
        "(local.set # (i32.rem_s (local.get #) (local.get #)))",
    ),
    (
        "floats",
        1,
        "(local.set # (i32.trunc_f32_u (f32.sqrt (f32.sqrt (f32.convert_i32_u (local.get #))))))",
    ),
];

/// Returns the largest count for which `build` gives a valid module.
fn find_largest_count(limit: u32, build: impl Fn(u32) -> Vec<u8>) -> u32 {
    let counts: Vec<_> = (1..=limit).collect();
    counts.partition_point(|&count| validate_module(Rules::LATEST, &build(count)).is_ok()) as u32
}

fn print_times(label: &str, code: &[u8]) {
    let validate_ms = measure_us(3, || drop(validate_module(Rules::LATEST, code))) / 1e3;
    let compile_ms = measure_us(1, || {
        Engine::default().prefetch_code(Rules::V1, Hash::of_bytes(code), code.to_vec().into())
    }) / 1e3;
    let prepare_ms = measure_us(3, || {
        let engine = Engine::new(Compilation::Disabled, DEFAULT_CACHE_BYTES);
        engine.prefetch_code(Rules::V1, Hash::of_bytes(code), code.to_vec().into())
    }) / 1e3;
    println!(
        "{label:<18} {:>6} bytes, validate {validate_ms:>5.2} ms, prepare to interpret {prepare_ms:>5.1} ms, compile {compile_ms:>5.0} ms, interval {} slots",
        code.len(),
        validate_module(Rules::LATEST, code)
            .unwrap()
            .deployment_interval_slots
    );
}

fn main() {
    print_times("arcade", ARCADE);
    for local_count in [30, 120, 509] {
        let build = |if_count: u32| build_nested_merges(if_count as usize, local_count, "");
        let label = format!("merges, {local_count} locals");
        print_times(&label, &build(find_largest_count(4_000, build)));
    }
    for (label, local_count, statement) in SHAPES {
        let build = |statement_count: u32, function_count: u32| {
            let body: String = (0..statement_count)
                .map(|index| statement.replace('#', &(index % local_count).to_string()))
                .collect();
            let locals = "i32 ".repeat(local_count as usize - 1);
            let function = format!(
                "(func (param i32) (local {locals}) (loop {body} (br_if 0 (local.get 0))))"
            );
            build_module(&format!(
                "(table 1 funcref) {}",
                function.repeat(function_count as usize)
            ))
        };
        let statement_count = find_largest_count(32_768, |count| build(count, 1));
        let function_count = find_largest_count(32, |count| build(statement_count, count));
        print_times(label, &build(statement_count, function_count));
    }
}
