//! Pins the fuel prices and limits of protocol version 1, which stored blocks depend on.
//!
//! Every number is a literal, so that changing a constant fails here. Never update one.

use meterchain_types::{ErrorCode, Rules};
use meterchain_vm::fuel::*;
use meterchain_vm::limits::*;
use meterchain_vm::validate_module;

use crate::support::*;

/// The fuel of `body` in an action with five locals, above that of an empty one.
fn measure_fuel(body: &str) -> u64 {
    let fields = r#"(table 1 funcref) (elem (i32.const 0) $empty) (func $empty)
        (global (mut i32) (i32.const 0)) (data (i32.const 0) "alice") (data (i32.const 8) "otherrun")"#;
    let mut host = TestHost::new(build_action(
        fields,
        &format!("(local i32 i64 f32 f64 i32) {body}"),
    ));
    host.deploy_contract("other", build_action("", ""));
    host.get_rows(&parse_name("game"))
        .insert("alice".into(), "1234567".into());
    let execution = host.call_action("run", b"123").unwrap();
    assert_eq!(execution.result.err(), None, "{body}");
    execution.fuel - 16_005
}

#[test]
fn numeric_instructions_keep_their_prices() {
    let cases: [(u64, &str, &str, &str); 20] = [
        (
            1,
            "i32 i64",
            "T T",
            "add sub and or xor shl shr_s shr_u rotl rotr",
        ),
        (
            1,
            "i32 i64",
            "T T",
            "eq ne lt_s lt_u gt_s gt_u le_s le_u ge_s ge_u",
        ),
        (1, "i32 i64", "T", "eqz clz ctz popcnt extend8_s extend16_s"),
        (2, "i32 i64", "T T", "mul"),
        (24, "i32 i64", "T T", "div_s div_u rem_s rem_u"),
        (1, "f32 f64", "T T", "eq ne lt gt le ge copysign"),
        (1, "f32 f64", "T", "abs neg"),
        (12, "f32 f64", "T T", "add sub mul min max"),
        (12, "f32 f64", "T", "ceil floor trunc nearest"),
        (24, "f32 f64", "T T", "div"),
        (24, "f32 f64", "T", "sqrt"),
        (12, "f32 f64", "i32", "convert_i32_s convert_i32_u"),
        (12, "f32 f64", "i64", "convert_i64_s convert_i64_u"),
        (
            12,
            "i32 i64",
            "f32",
            "trunc_f32_s trunc_f32_u trunc_sat_f32_s trunc_sat_f32_u",
        ),
        (
            12,
            "i32 i64",
            "f64",
            "trunc_f64_s trunc_f64_u trunc_sat_f64_s trunc_sat_f64_u",
        ),
        (12, "f32", "f64", "demote_f64"),
        (12, "f64", "f32", "promote_f32"),
        (1, "i32 i64 f32 f64", "i32", "load"),
        (1, "i32 i64", "i32", "load8_s load8_u load16_s load16_u"),
        (
            1,
            "i64",
            "i32",
            "load32_s load32_u extend_i32_s extend_i32_u",
        ),
    ];
    for (price, types, operands, names) in cases {
        // Each operand and the `drop` cost 1.
        let overhead = operands.split(' ').count() as u64 + 1;
        let (mut body, mut expected) = (String::new(), 0);
        for value_type in types.split(' ') {
            let operands = operands.replace('T', value_type);
            let operands =
                String::from_iter(operands.split(' ').map(|name| format!("{name}.const 1 ")));
            for name in names.split(' ') {
                body += &format!("{operands} {value_type}.{name} drop ");
                expected += price + overhead;
            }
        }
        assert_eq!(measure_fuel(&body), expected, "{names}");
    }
}

#[test]
fn other_instructions_keep_their_prices() {
    for (expected, body) in [
        (0, "block nop end"),
        (3, "loop end"),
        (4, "i32.const 1 if else end"),
        (1, "block br 0 end"),
        (4, "block i32.const 0 br_if 0 end"),
        (21, "block i32.const 0 br_table 0 0 end"),
        (1, "return"),
        (20, "call $empty"),
        (41, "i32.const 0 call_indirect"),
        (3, "local.get 0 local.tee 4 local.set 0"),
        (2, "global.get 0 global.set 0"),
        (5, "i32.const 0 i32.const 0 i32.const 0 select drop"),
        (3, "i32.const 0 i64.const 0 i64.store8"),
        (
            5,
            "i64.const 0 i64.extend32_s i32.wrap_i64 f32.reinterpret_i32 drop",
        ),
        (2, "memory.size drop"),
        (202, "i32.const 0 memory.grow drop"),
        (202, "i32.const 32 memory.grow drop"),
        (1_000_202, "i32.const 3 memory.grow drop"),
        (333, "i32.const 0 i32.const 0 i32.const 1003 memory.fill"),
        (333, "i32.const 0 i32.const 0 i32.const 1003 memory.copy"),
    ] {
        assert_eq!(measure_fuel(body), expected, "{body}");
    }
}

#[test]
fn host_functions_keep_their_prices() {
    let cases: [(u64, &str, &[i32]); 16] = [
        (3, "read_args", &[100, 9]),
        (300 + 20 * 7, "set_return_value", &[0, 7]),
        (5, "get_sender", &[100, 32]),
        (0, "get_caller", &[100, 32]),
        (4, "get_contract", &[100, 32]),
        (6_500, "has_account", &[0, 5]),
        (0, "get_height", &[]),
        (0, "get_slot", &[]),
        (1_000, "get_time_us", &[]),
        (5_000, "get_cpu_us", &[]),
        (6_000 + 2 * 12 + 6, "get_row", &[0, 5, 100, 6]),
        (10_000 + 40 * 203, "set_row", &[0, 200, 0, 3]),
        (10_000 + 40 * 5, "remove_row", &[0, 5]),
        (30_000 + 5, "get_next_key", &[0, 0, 0, -1, 100, 32]),
        (2_000 + 20 * 16, "emit_event", &[0, 5, 0, 11]),
        (8_000 + 10 + 16_000, "call_contract", &[8, 5, 13, 3, 0, 2]),
    ];
    for (price, name, arguments) in cases {
        // The call costs 20 + 200, and each argument and the `br` cost 1.
        let body = format!("(block {} (br 0))", format_call(name, arguments));
        assert_eq!(
            measure_fuel(&body),
            price + 221 + arguments.len() as u64,
            "{name}"
        );
    }
    let reserve = "(call $reserve_fuel (i64.const 0))";
    assert_eq!(measure_fuel(reserve), 221);
    let draw = format_call("draw_random", &[100, 9]);
    assert_eq!(
        measure_fuel(&format!("{reserve} {draw}")),
        221 + 222 + 2_000 + 50 * 9
    );
    let read_seed = "(call $get_block_seed (i64.const 1) (i32.const 100))";
    assert_eq!(measure_fuel(read_seed), 222 + 2_000 + 32);
    assert_eq!(
        measure_fuel("(drop (call $read_call_result (i32.const 0) (i32.const 0)))"),
        223
    );
}

#[test]
fn entry_and_traps_keep_their_prices() {
    let globals = "(global (mut i32) (i32.const -1))".repeat(100);
    let text = format!(r#"(module (memory 7) {globals} (func (export "run")))"#);
    assert_eq!(
        TestHost::new(wat::parse_str(text).unwrap())
            .run_action("run")
            .fuel,
        64_000
    );
    let overflow = "(global.set 0 (i32.const -16)) (drop (i32.load (global.get 0)))";
    let trap = run_action("(global (mut i32) (i32.const 1024))", overflow);
    assert_eq!(
        (trap.result, trap.fuel),
        (Err(ErrorCode::MemoryOutOfBounds), 100_000)
    );
}

#[test]
fn transactions_and_deployments_keep_their_prices() {
    assert_eq!(V1_PRICES.transaction.compute_fuel(100), 10_000);
    assert_eq!(V1_PRICES.deploy.compute_fuel(100), 210_000);
    assert_eq!(
        (V1_PRICES.system_action, CHECKPOINT_INTERVAL),
        (40_000, 100_000)
    );
    let code = build_nested_merges(3_900, 509, "");
    assert_eq!(
        validate_module(Rules::V1, &code)
            .unwrap()
            .deployment_interval_slots,
        87
    );
}

/// Other tests show that each constant is enforced exactly.
#[test]
fn limits_keep_their_values() {
    let module = [
        MAX_MODULE_BYTES,
        MAX_TYPES,
        MAX_IMPORTS,
        MAX_FUNCTIONS,
        MAX_GLOBALS,
        MAX_EXPORTS,
        MAX_SEGMENTS,
        MAX_TABLE_ELEMENTS,
    ];
    assert_eq!(module, [524_288, 512, 64, 4_096, 128, 256, 1_024, 4_096]);
    let function = [
        MAX_PARAMETERS,
        MAX_RESULTS,
        MAX_LOCALS,
        MAX_FUNCTION_INSTRUCTIONS,
        MAX_BLOCK_DEPTH,
        MAX_OPERAND_STACK_HEIGHT,
        MAX_COMPLEXITY,
    ];
    assert_eq!(function, [32, 4, 512, 32_768, 512, 256, 4_000_000]);
    let stack = (
        MAX_MEMORY_PAGES,
        MAX_STACK_UNITS,
        FRAME_BASE_UNITS,
        MAX_CALL_DEPTH,
    );
    assert_eq!(stack, (32, 262_143, 64, 8));
    let data = [
        MAX_ROW_KEY_BYTES,
        MAX_ROW_VALUE_BYTES,
        MAX_DATA_BYTES,
        Rules::V1.engine.max_events,
        MAX_EVENT_DATA_BYTES,
        MAX_INPUTS,
        MAX_DRAW_BYTES,
    ];
    assert_eq!(data, [256, 16_384, 16_384, 64, 4_096, 256, 256]);
}
