//! Fuel counts, checkpoints, traps and floating point results.

use meterchain_types::ErrorCode;
use meterchain_vm::fuel::CHECKPOINT_INTERVAL;
use wasmparser::Operator;

use crate::support::*;

fn measure_fuel(body: &str) -> u64 {
    run_action("", body).fuel - run_action("", "").fuel
}

#[test]
fn only_executed_instructions_are_charged() {
    let branch_fuel = u64::from(meterchain_vm::fuel::get_instruction_fuel(
        &V1_PRICES.instructions,
        &Operator::BrIf { relative_depth: 0 },
    ));
    let work = "(drop (i32.const 0))";
    assert_eq!(
        run_action("", "").fuel,
        V1_PRICES.instantiate.compute_fuel(1)
    );
    assert_eq!(measure_fuel(work), 2);
    assert_eq!(measure_fuel("(local i32 i64 f64)"), 3);
    assert_eq!(measure_fuel(&format!("(return) {work}")), 1);
    assert_eq!(
        measure_fuel(&format!("(br_if 0 (i32.const 1)) {work}")),
        1 + branch_fuel
    );
    assert_eq!(
        measure_fuel(&format!("(br_if 0 (i32.const 0)) {work}")),
        3 + branch_fuel
    );
    let measure_loop = |count: u32| {
        measure_fuel(&format!(
            "(local i32) (local.set 0 (i32.const {count}))
             (loop (br_if 0 (local.tee 0 (i32.sub (local.get 0) (i32.const 1)))))"
        ))
    };
    assert_eq!(
        measure_loop(1_000_001) - measure_loop(1),
        1_000_000 * (4 + branch_fuel)
    );
}

/// Charges are deferred across a branch whose target ends in `unreachable`, but not in `return`.
#[test]
fn deferred_charges_give_the_same_fuel() {
    for taken_index in 0..5 {
        let [first, second, third, fourth] = [0, 1, 2, 3].map(|index| {
            format!(
                "(br_if $panic (i32.const {}))",
                u8::from(index == taken_index)
            )
        });
        let [deferred, immediate] = ["unreachable", "return"].map(|terminator| {
            let body = format!(
                "(block $panic
                   {first} {second} (call $return (call $get_cpu_us)) {third} (block {fourth}) (return))
                 (call $abort (i32.const 1)) ({terminator})"
            );
            run_action("", &body)
        });
        assert_eq!(deferred, immediate, "branch {taken_index}");
        assert_eq!(deferred.result.is_ok(), taken_index == 4);
    }
}

#[test]
fn endless_work_reaches_a_checkpoint_in_every_interval() {
    let call_tree: String = (0..40)
        .map(|depth| format!("(func $f{depth} (call $f{0}) (call $f{0}))", depth + 1))
        .collect();
    for (fields, body) in [
        ("", "(loop (br 0))"),
        ("", "(loop (br_table 0 0 (i32.const 1)))"),
        ("", "(loop (drop (call $get_height)) (br 0))"),
        (
            "",
            "(loop (memory.fill (i32.const 0) (i32.const 1) (i32.const 4000)) (br 0))",
        ),
        (&(call_tree + "(func $f40)"), "(call $f0)"),
    ] {
        let mut host = TestHost::new(build_action(fields, body));
        host.max_fuel = 20 * CHECKPOINT_INTERVAL;
        let execution = host.run_action("run");
        assert_eq!(execution.result, Err(CPU_EXCEEDED));
        assert_eq!(host.checkpoints.len(), 20, "{body}");
        assert_eq!(host.checkpoints[19], execution.fuel);
        for (fuel, interval_index) in host.checkpoints.iter().zip(1..) {
            assert!(
                (1..2_000).contains(&(fuel - interval_index * CHECKPOINT_INTERVAL)),
                "{body}"
            );
        }
    }
}

#[test]
fn nested_calls_share_one_fuel_counter() {
    let body = format_call("call_contract", &[0, 4, 4, 3, 0, 0])
        + "(drop) (call $return (call $get_cpu_us))";
    let mut host = TestHost::new(build_action(r#"(data (i32.const 0) "shoprun")"#, &body));
    let [idle, busy] = [0, 500].map(|count| {
        host.deploy_contract(
            "shop",
            build_action("", &"(drop (i32.const 0))".repeat(count)),
        );
        host.run_action("run")
    });
    assert_eq!(busy.fuel - idle.fuel, 1_000);
    assert_eq!(decode_integer(&busy) - decode_integer(&idle), 1_000);
}

#[test]
fn bulk_memory_is_charged_by_length_up_to_the_memory_limit() {
    for instruction in ["memory.copy", "memory.fill"] {
        let measure = |length: i32| {
            measure_fuel(&format!(
                "({instruction} (i32.const 0) (i32.const 0) (i32.const {length}))"
            ))
        };
        assert_eq!(measure(40_000) - measure(0), 10_000);
        assert_eq!(measure(-1), measure(2 << 20));
    }
}

#[test]
fn memory_grows_up_to_the_limit_and_is_charged() {
    let grow = |page_count: i32| {
        run_action(
            "",
            &format!("(call $return (i64.extend_i32_s (memory.grow (i32.const {page_count}))))"),
        )
    };
    assert_eq!(
        [0, 31, 32, -1].map(|count| decode_integer(&grow(count))),
        [1, 1, -1, -1]
    );
    assert_eq!(
        grow(31).fuel - grow(0).fuel,
        V1_PRICES.grow_memory.compute_fuel(31)
    );
}

/// An outcome is a code and a fuel count, so no diagnostic text can differ between nodes.
#[test]
fn traps_have_fixed_codes_and_pay_for_the_preceding_work() {
    use ErrorCode::*;
    let fields = "(table 2 funcref) (elem (i32.const 0) $return)";
    let work = "(local i32)
        (loop (br_if 0 (i32.ne (local.tee 0 (i32.add (local.get 0) (i32.const 1))) (i32.const 80000))))";
    let work_fuel = run_action(fields, work).fuel;
    for (trap, expected) in [
        ("(unreachable)", Unreachable),
        ("(drop (i32.load (i32.const 65533)))", MemoryOutOfBounds),
        (
            "(i64.store offset=4294967295 (i32.const -1) (i64.const 0))",
            MemoryOutOfBounds,
        ),
        (
            "(memory.fill (i32.const 65536) (i32.const 0) (i32.const 1))",
            MemoryOutOfBounds,
        ),
        (
            "(drop (i32.div_u (i32.const 1) (i32.const 0)))",
            InvalidArithmetic,
        ),
        (
            "(drop (i32.div_s (i32.const 0x80000000) (i32.const -1)))",
            InvalidArithmetic,
        ),
        (
            "(drop (i32.trunc_f32_s (f32.const nan)))",
            InvalidArithmetic,
        ),
        ("(call_indirect (i32.const 0))", InvalidIndirectCall),
        ("(call_indirect (i32.const 1))", InvalidIndirectCall),
        ("(call_indirect (i32.const 2))", InvalidIndirectCall),
    ] {
        let execution = run_action(fields, &format!("{work} {trap}"));
        assert_eq!(execution.result, Err(expected), "{trap}");
        assert_eq!(
            execution.fuel,
            work_fuel.next_multiple_of(CHECKPOINT_INTERVAL),
            "{trap}"
        );
    }
}

#[test]
fn nan_results_are_canonical() {
    for (width, expected) in [(32, 0x7fc0_0000), (64, 0x7ff8_0000_0000_0000)] {
        let fields = format!(
            "(global $zero (mut f{width}) (f{width}.const 0))
             (global $nan (mut f{width}) (f{width}.const -nan:0x1234))"
        );
        // Constant operands exercise the compiler's folding, globals the processor.
        for (zero, nan) in [
            ("(global.get $zero)", "(global.get $nan)"),
            ("(F.const 0)", "(F.const -nan:0x1234)"),
        ] {
            for expression in [
                format!("(F.div {zero} {zero})"),
                format!("(F.min {nan} {zero})"),
                format!("(F.max {zero} {nan})"),
                format!("(F.add {nan} {zero})"),
                format!("(F.floor {nan})"),
                format!("(F.sqrt (F.sub {zero} (F.const 1)))"),
            ] {
                let body = format!(
                    "(F.store (i32.const 0) {expression}) (call $return (i64.load (i32.const 0)))"
                );
                let execution = run_action(&fields, &body.replace('F', &format!("f{width}")));
                assert_eq!(
                    decode_integer(&execution),
                    expected,
                    "f{width} {expression}"
                );
            }
        }
    }
}
