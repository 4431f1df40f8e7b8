//! The behaviour and limits in `docs/reference/host-interface.md`.

use meterchain_types::{ErrorCode, Event, LocalFault};
use meterchain_vm::limits::*;

use crate::support::*;

const RESERVE: &str = "(call $reserve_fuel (i64.const 1000))";
const DRAW: &str = "(call $draw_random (i32.const 100) (i32.const 8))";
const NAMES: &str = r#"(data (i32.const 0) "shoprungame")"#;

/// Makes the output of a host function the return value.
fn format_output(function: &str, leading_arguments: &[i32]) -> String {
    let call = format_call(function, &[leading_arguments, &[100, 100]].concat());
    format!("(call $set_return_value (i32.const 100) {call})")
}

fn format_result(function: &str, arguments: &[i32]) -> String {
    format!(
        "(call $return (i64.extend_i32_s {}))",
        format_call(function, arguments)
    )
}

/// Calls `shop.run("game")`.
fn format_nested_call() -> String {
    format_call("call_contract", &[0, 4, 4, 3, 7, 4]) + "(drop)"
}

fn deploy_pair(game_body: &str, shop_body: &str) -> TestHost {
    let mut host = TestHost::new(build_action(NAMES, game_body));
    host.deploy_contract("shop", build_action(NAMES, shop_body));
    host
}

#[test]
fn context_functions_describe_the_running_contract() {
    for (function, expected_top_level, expected_nested) in [
        ("read_args", "input", "game"),
        ("get_sender", "alice", "alice"),
        ("get_contract", "game", "shop"),
        ("read_call_result", "", ""),
    ] {
        let body = format_output(function, &[]);
        let execution = deploy_pair(&body, "").call_action("run", b"input").unwrap();
        assert_eq!(execution.result, Ok(expected_top_level.into()));
        let forward = format_nested_call() + &format_output("read_call_result", &[]);
        assert_eq!(
            deploy_pair(&forward, &body).run_action("run").result,
            Ok(expected_nested.into())
        );
    }
    for (function, expected) in [
        ("get_height", HEIGHT),
        ("get_slot", SLOT),
        ("get_time_us", TIME_US),
    ] {
        let execution = run_action("", &format!("(call $return (call ${function}))"));
        assert_eq!(decode_integer(&execution), expected as i64);
    }
}

#[test]
fn caller_is_absent_only_at_the_top_level() {
    assert_eq!(
        decode_integer(&run_action("", &format_result("get_caller", &[0, 32]))),
        -1
    );
    let forward = format_nested_call() + &format_output("read_call_result", &[]);
    let mut host = deploy_pair(&forward, &format_output("get_caller", &[]));
    assert_eq!(host.run_action("run").result, Ok("game".into()));
}

#[test]
fn account_lookup_is_priced_and_accepts_invalid_names() {
    let find_account = |name_len| {
        run_action(
            r#"(data (i32.const 0) "alice!")"#,
            &format_result("has_account", &[0, name_len]),
        )
    };
    for (name_len, expected) in [(5, 1), (4, 0), (6, 0), (0, 0)] {
        let execution = find_account(name_len);
        assert_eq!(decode_integer(&execution), expected, "name_len {name_len}");
        assert!(execution.fuel > V1_PRICES.read_account);
    }
    assert_eq!(find_account(33).result, Err(ErrorCode::DataLimitExceeded));
}

#[test]
fn short_buffer_receives_a_prefix_and_the_full_length() {
    let body = format_result("get_sender", &[0, 2]);
    assert_eq!(decode_integer(&run_action("", &body)), 5);
    let execution = run_action("", &(body + &format_call("set_return_value", &[0, 3])));
    assert_eq!(execution.result, Ok("al\0".into()));
}

#[test]
fn rows_are_written_read_scanned_and_removed() {
    let data = r#"(data (i32.const 0) "a1a2a3b1")"#;
    let setup = [6, 4, 2, 0]
        .map(|key| format_call("set_row", &[key, 2, 0, key]))
        .concat()
        + &format_call("remove_row", &[2, 2]);
    let run = |body: String| run_action(data, &format!("{setup} {body}"));
    assert_eq!(
        run(format_output("get_row", &[4, 2])).result,
        Ok("a1a2".into())
    );
    assert_eq!(run(format_output("get_row", &[0, 2])).result, Ok(vec![]));
    assert_eq!(
        decode_integer(&run(format_result("get_row", &[2, 2, 100, 8]))),
        -1
    );
    assert_eq!(
        run(format_output("get_next_key", &[0, 1, 0, -1])).result,
        Ok("a1".into())
    );
    assert_eq!(
        run(format_output("get_next_key", &[0, 1, 0, 2])).result,
        Ok("a3".into())
    );
    assert_eq!(
        decode_integer(&run(format_result("get_next_key", &[0, 1, 4, 2, 100, 8]))),
        -1
    );
}

#[test]
fn rows_and_events_belong_to_the_contract_that_wrote_them() {
    let emit = format_call("emit_event", &[4, 3, 0, 2]);
    let shop_body = emit.clone() + &format_call("set_row", &[0, 1, 0, 1]);
    let mut host = deploy_pair(&(format_nested_call() + &emit), &shop_body);
    let expected = ["shop", "game"].map(|contract| Event {
        contract: parse_name(contract),
        name: parse_name("run"),
        data: "sh".into(),
    });
    assert_eq!(host.run_action("run").events, expected);
    assert_eq!(host.get_rows(&parse_name("shop")).len(), 1);
    assert_eq!(host.get_rows(&parse_name("game")).len(), 0);
    assert_eq!(run_action(NAMES, &(emit + "(unreachable)")).events, []);
}

#[test]
fn length_limits_are_exact() {
    use ErrorCode::*;
    const LENGTH: i32 = i32::MIN;
    let data = format!(r#"(data (i32.const 0) "shoprun{}")"#, "a".repeat(40));
    let cases: [(&str, &[i32], usize, ErrorCode); 11] = [
        (
            "get_row",
            &[0, LENGTH, 0, 0],
            MAX_ROW_KEY_BYTES,
            RowLimitExceeded,
        ),
        (
            "set_row",
            &[0, LENGTH, 0, 0],
            MAX_ROW_KEY_BYTES,
            RowLimitExceeded,
        ),
        (
            "set_row",
            &[0, 1, 0, LENGTH],
            MAX_ROW_VALUE_BYTES,
            RowLimitExceeded,
        ),
        (
            "remove_row",
            &[0, LENGTH],
            MAX_ROW_KEY_BYTES,
            RowLimitExceeded,
        ),
        (
            "get_next_key",
            &[0, LENGTH, 0, 0, 0, 0],
            MAX_ROW_KEY_BYTES,
            RowLimitExceeded,
        ),
        (
            "get_next_key",
            &[0, 0, 0, LENGTH, 0, 0],
            MAX_ROW_KEY_BYTES,
            RowLimitExceeded,
        ),
        (
            "set_return_value",
            &[0, LENGTH],
            MAX_DATA_BYTES,
            DataLimitExceeded,
        ),
        (
            "call_contract",
            &[0, 4, 4, 3, 0, LENGTH],
            MAX_DATA_BYTES,
            DataLimitExceeded,
        ),
        ("emit_event", &[0, LENGTH, 0, 0], 32, EventLimitExceeded),
        (
            "emit_event",
            &[0, 1, 0, LENGTH],
            MAX_EVENT_DATA_BYTES,
            EventLimitExceeded,
        ),
        (
            "draw_random",
            &[0, LENGTH],
            MAX_DRAW_BYTES,
            InputLimitExceeded,
        ),
    ];
    for (function, arguments, limit, code) in cases {
        for (length, expected) in [
            (limit as i32, None),
            (limit as i32 + 1, Some(code)),
            (-2, Some(code)),
        ] {
            let arguments: Vec<_> = arguments
                .iter()
                .map(|&value| if value == LENGTH { length } else { value })
                .collect();
            let body = format!("{RESERVE} {} (return)", format_call(function, &arguments));
            let mut host = TestHost::new(build_action(&data, &body));
            host.deploy_contract("shop", build_action("", ""));
            assert_eq!(
                host.run_action("run").result.err(),
                expected,
                "{function}{arguments:?}"
            );
        }
    }
}

#[test]
fn count_limits_span_nested_calls() {
    for (statement, limit, code) in [
        (
            format_call("emit_event", &[0, 1, 0, 0]).as_str(),
            meterchain_types::Rules::V1.engine.max_events,
            ErrorCode::EventLimitExceeded,
        ),
        (
            "(drop (call $get_time_us))",
            MAX_INPUTS,
            ErrorCode::InputLimitExceeded,
        ),
        (
            "(drop (call $get_cpu_us))",
            MAX_INPUTS,
            ErrorCode::InputLimitExceeded,
        ),
    ] {
        for (count, expected) in [(limit - 1, None), (limit, Some(code))] {
            let mut host = deploy_pair(
                &(statement.repeat(count) + &format_nested_call()),
                statement,
            );
            assert_eq!(host.run_action("run").result.err(), expected, "{statement}");
        }
    }
}

#[test]
fn ranges_outside_memory_fail() {
    for pointer in [65_534, -1] {
        for call in [
            format_call("get_sender", &[pointer, 3]),
            format_call("set_row", &[0, 1, pointer, 3]),
            format_call("draw_random", &[pointer, 3]),
            format_call("call_contract", &[pointer, 3, 0, 0, 0, 0]),
            format!("(call $get_block_seed (i64.const 1) (i32.const {pointer}))"),
        ] {
            let execution = run_action("", &format!("{RESERVE} {call} (return)"));
            assert_eq!(
                execution.result,
                Err(ErrorCode::MemoryOutOfBounds),
                "{call}"
            );
        }
    }
    assert_eq!(
        run_action("", &format_call("set_return_value", &[65_534, 2])).result,
        Ok(vec![0, 0])
    );
}

#[test]
fn draw_after_a_reservation_returns_the_host_bytes() {
    let body = format!(
        "{RESERVE} {DRAW} {}",
        format_call("set_return_value", &[100, 8])
    );
    let execution = run_action("", &body);
    assert_eq!(execution.result, Ok(vec![0x5a; 8]));
    assert!(execution.has_drawn);
    assert!(
        execution.reserved_fuel.unwrap() < execution.fuel,
        "a draw costs more than 1,000 fuel"
    );
}

#[test]
fn block_seed_is_copied() {
    let body = "(call $get_block_seed (i64.const 7) (i32.const 0))".to_owned()
        + &format_call("set_return_value", &[0, 32]);
    assert_eq!(run_action("", &body).result, Ok(vec![7; 32]));
}

#[test]
fn each_misuse_has_its_own_error_code() {
    use ErrorCode::*;
    let nested = format_nested_call();
    let format_target = |contract: [i32; 2], action: [i32; 2]| {
        format_call("call_contract", &[contract, action, [0, 0]].concat()) + "(drop)"
    };
    let aborted = Aborted {
        contract: parse_name("shop"),
        code: 7,
    };
    for (game_body, shop_body, expected) in [
        (DRAW, "", DrawWithoutReservation),
        (&format!("{RESERVE} {nested}"), DRAW, NestedDraw),
        (&format!("{nested} {DRAW}"), RESERVE, DrawWithoutReservation),
        (&format!("{RESERVE} {DRAW} {nested}"), "", CallAfterDraw),
        (
            "(call $reserve_fuel (i64.const 100000000))",
            "",
            ReservationExceeded,
        ),
        (
            "(call $reserve_fuel (i64.const -1))",
            "",
            ReservationExceeded,
        ),
        (
            "(call $get_block_seed (i64.const 70) (i32.const 0))",
            "",
            SeedUnavailable,
        ),
        (&nested, "(call $abort (i32.const 7))", aborted),
        (&nested, "(call $abort_overflow)", ArithmeticOverflow),
        (&nested, &format_target([7, 4], [4, 3]), ReentrantCall),
        (&format_target([7, 4], [4, 3]), "", ReentrantCall),
        (&format_target([0, 3], [4, 3]), "", UnknownContract),
        (&format_target([0, 40], [4, 3]), "", UnknownContract),
        (&format_target([0, 4], [4, 2]), "", UnknownAction),
    ] {
        assert_eq!(
            deploy_pair(game_body, shop_body).run_action("run").result,
            Err(expected),
            "{game_body}"
        );
    }
}

#[test]
fn exports_added_by_instrumentation_are_not_actions() {
    let mut host = TestHost::new(build_module(r#"(func (export "fuel"))"#));
    assert_eq!(host.run_action("fuel").result, Ok(vec![]));
    for action in ["0", "stack", "memory"] {
        assert_eq!(
            host.run_action(action).result,
            Err(ErrorCode::UnknownAction)
        );
    }
}

#[test]
fn local_faults_never_become_outcomes() {
    let mut host = deploy_pair(
        &format_nested_call(),
        &format_result("get_row", &[0, 1, 0, 0]),
    );
    host.has_storage_fault = true;
    assert_eq!(
        host.call_action("run", b""),
        Err(LocalFault::Storage("injected".to_owned()))
    );
    host.has_storage_fault = false;
    assert_eq!(host.run_action("run").result, Ok(vec![]));
    host.deploy_contract("shop", b"corrupt code".to_vec());
    assert!(matches!(
        host.call_action("run", b""),
        Err(LocalFault::Engine(_))
    ));
}
