//! What protocol version 2 adds to the engine.

use meterchain_types::{ErrorCode, Rules};
use meterchain_vm::{ValidationError, validate_module};

use crate::support::*;

fn format_data(offset: u32, hex: &str) -> String {
    let escapes = String::from_iter(
        hex.as_bytes()
            .chunks(2)
            .flat_map(|pair| ['\\', char::from(pair[0]), char::from(pair[1])]),
    );
    format!(r#"(data (i32.const {offset}) "{escapes}")"#)
}

fn get_error(fields: &str, body: &str) -> Option<ErrorCode> {
    create_version_2_host(fields, body)
        .run_action("run")
        .result
        .err()
}

#[test]
fn each_version_has_its_own_imports_and_complexity_bound() {
    let (_, code) = create_version_2_host("", "").contracts[&parse_name("game")].clone();
    assert!(validate_module(Rules::V2, &code).is_ok());
    let error = validate_module(Rules::V1, &code).unwrap_err();
    assert!(matches!(error, ValidationError::UnavailableImport { .. }));

    let code = build_nested_merges(487, 509, "(call $return (i64.const 7))");
    assert!(validate_module(Rules::V1, &code).is_ok());
    let error = validate_module(Rules::V2, &code).unwrap_err();
    assert!(matches!(error, ValidationError::LimitExceeded { .. }));
    // A chain can have stored it before its upgrade.
    let mut host = TestHost::new(code);
    host.rules = Rules::V2;
    assert_eq!(decode_integer(&host.run_action("run")), 7);
}

#[test]
fn warm_caches_never_serve_another_versions_code() {
    let mut engine = Rules::V2.engine;
    engine.fuel.instructions.multiply = 9;
    let future_rules = Box::leak(Box::new(Rules {
        version: 1_000,
        engine,
        resources: None,
        ..*Rules::V2
    }));
    let mut host = TestHost::new(build_action(
        "",
        "(drop (i32.mul (i32.const 1) (i32.const 1)))",
    ));
    for (rules, expected) in [(Rules::V1, 16_005), (future_rules, 16_012)].repeat(2) {
        host.rules = rules;
        assert_eq!(host.run_action("run").fuel, expected);
    }
}

#[test]
fn sha256_matches_the_standard_vector() {
    let body =
        format_call("compute_sha256", &[0, 3, 1]) + &format_call("set_return_value", &[1, 32]);
    let execution = create_version_2_host(r#"(data (i32.const 0) "abc")"#, &body).run_action("run");
    assert_eq!(
        String::from_iter(
            execution
                .result
                .unwrap()
                .iter()
                .map(|byte| format!("{byte:02x}"))
        ),
        "ba7816bf8f01cfea414140de5dae2223b00361a396177a9cb410ff61f20015ad"
    );
    for arguments in [[1, 65_536, 0], [0, -1, 0], [0, 3, 65_505]] {
        let body = format_call("compute_sha256", &arguments);
        assert_eq!(get_error("", &body), Some(ErrorCode::MemoryOutOfBounds));
    }
}

#[test]
fn ed25519_accepts_test_2_of_rfc_8032_and_nothing_near_it() {
    let fields = format_data(
        0,
        "3d4017c3e843895a92b70aa74d1b7ebc9c982ccf2ec4968cc0cd55f12af4660c",
    ) + &format_data(
        32,
        "92a009a9f0d4cab8720e820b5f642540a2b27b5416503f8fb3762223ebdb69da",
    ) + &format_data(
        64,
        "085ac1e43e15996e458f3613d0f11d8c387b2eaeb4302aeeb00d291612bb0c0072",
    );
    let verify = |arguments: [i32; 4]| {
        let call = format_call("verify_ed25519", &arguments);
        let body = format!("(call $return (i64.extend_i32_u {call}))");
        create_version_2_host(&fields, &body).run_action("run")
    };
    assert_eq!(decode_integer(&verify([0, 32, 96, 1])), 1);
    for arguments in [
        [1, 32, 96, 1],
        [0, 33, 96, 1],
        [0, 32, 95, 1],
        [0, 32, 96, 2],
    ] {
        assert_eq!(decode_integer(&verify(arguments)), 0);
    }
    assert_eq!(
        verify([0, 65_473, 96, 1]).result,
        Err(ErrorCode::MemoryOutOfBounds)
    );
}

#[test]
fn messages_survive_a_panic_and_have_no_other_effect() {
    let fields = r#"(data (i32.const 0) "hello\ffboom")"#;
    let run_with = |length| {
        let body = format_call("debug_log", &[0, length]) + &format_call("abort_panic", &[6, 4]);
        create_version_2_host(fields, &body).run_action("run")
    };
    let execution = run_with(6);
    let logs = Vec::from_iter(
        execution
            .logs
            .iter()
            .map(|entry| (&*entry.message, entry.is_panic)),
    );
    assert_eq!(logs, [("hello\u{fffd}", false), ("boom", true)]);
    for other in [run_with(60_000), run_with(-1)] {
        assert_eq!(
            (other.result, other.fuel),
            (Err(ErrorCode::Unreachable), execution.fuel)
        );
        assert!(other.logs[0].message.len() < 1_100);
    }
}

#[test]
fn exhausting_the_stack_in_memory_is_a_stack_overflow() {
    let fields = "(global (mut i32) (i32.const 32768))
        (func $recurse
          (global.set 0 (i32.sub (global.get 0) (i32.const 1024)))
          (i32.store (global.get 0) (i32.const 1))
          (call $recurse))";
    assert_eq!(
        get_error(fields, "(call $recurse)"),
        Some(ErrorCode::StackOverflow)
    );
    let wild_store = "(i32.store (i32.const -8) (i32.const 1))";
    assert_eq!(
        get_error(fields, wild_store),
        Some(ErrorCode::MemoryOutOfBounds)
    );
}

#[test]
fn events_are_limited_in_number_and_in_total_size() {
    let fields = r#"(data (i32.const 0) "paid")"#;
    for (max_count, length) in [(512, 8), (64, 4_096)] {
        let emit = format_call("emit_event", &[0, 4, 0, length]);
        assert_eq!(get_error(fields, &emit.repeat(max_count)), None);
        let error = get_error(fields, &emit.repeat(max_count + 1));
        assert_eq!(error, Some(ErrorCode::EventLimitExceeded));
    }
}

#[test]
fn large_memory_caps_the_reservation() {
    for (added_pages, fuel, expected) in [
        (7, 90_000_000, None),
        (8, 2_900_000, None),
        (8, 3_000_000, Some(ErrorCode::ReservationExceeded)),
    ] {
        let body = format!(
            "(drop (memory.grow (i32.const {added_pages}))) (call $reserve_fuel (i64.const {fuel}))"
        );
        assert_eq!(get_error("", &body), expected);
    }
}

#[test]
fn rotating_through_many_contracts_pays_for_new_instances() {
    let measure_fuel = |rules, callee_count: i32| {
        let calls = (0..16)
            .map(|index| format_call("call_contract", &[3 + index % callee_count, 1, 0, 3, 0, 0]));
        let body = String::from_iter(calls.map(|call| format!("(drop {call})")));
        let mut host = TestHost::new(build_action(r#"(data (i32.const 0) "runabcdefgh")"#, &body));
        host.rules = rules;
        for name in "abcdefgh".matches(|_| true) {
            host.deploy_contract(name, build_action("", ""));
        }
        host.run_action("run").fuel
    };
    let base_fuel = measure_fuel(Rules::V1, 8);
    assert_eq!(measure_fuel(Rules::V2, 7), base_fuel);
    assert_eq!(measure_fuel(Rules::V2, 8), base_fuel + 9 * 600_000);
}
