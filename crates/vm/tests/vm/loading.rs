//! Loading and translating code, which use no fuel, can be interrupted and evict no native code.

use meterchain_types::{Hash, LocalFault, Rules};
use meterchain_vm::{Compilation, DEFAULT_CACHE_BYTES, Engine};

use crate::support::*;

const FUNCTION_COUNT: usize = 50;

/// The action `run` calls each large function, which returns at once.
fn create_interpreting_host() -> TestHost {
    let loops = "(loop)".repeat(200);
    let functions = String::from_iter((0..FUNCTION_COUNT).map(|index| {
        format!("(func $f{index} (local i32) (br_if 0 (i32.eqz (local.get 0))) {loops})")
    }));
    let calls = String::from_iter((0..FUNCTION_COUNT).map(|index| format!("(call $f{index})")));
    let mut host = TestHost::new(build_action(
        &format!(r#"{functions} (func (export "idle"))"#),
        &calls,
    ));
    host.engine = Engine::new(Compilation::Disabled, DEFAULT_CACHE_BYTES);
    host
}

fn count_interruption_checks(host: &mut TestHost, action: &str) -> usize {
    host.interruption_check_count = 0;
    assert!(host.call_engine(action, b"").unwrap().result.is_ok());
    assert!(host.checkpoints.is_empty());
    host.interruption_check_count
}

#[test]
fn instrumentation_and_translation_check_for_an_interruption_after_each_large_function() {
    let mut host = create_interpreting_host();
    assert!(count_interruption_checks(&mut host, "idle") >= FUNCTION_COUNT);
    assert!(count_interruption_checks(&mut host, "run") >= FUNCTION_COUNT - 2);
    assert_eq!(count_interruption_checks(&mut host, "run"), 0);
}

#[test]
fn interruption_at_any_check_leaves_the_next_call_unchanged() {
    let mut host = create_interpreting_host();
    let expected = host.call_engine("run", b"");
    for check_count in (0..host.interruption_check_count).step_by(7) {
        let mut host = create_interpreting_host();
        host.max_interruption_checks = check_count;
        let interruption = LocalFault::Engine("interrupted".to_owned());
        assert_eq!(host.call_engine("run", b""), Err(interruption));
        assert_eq!(host.interruption_check_count, check_count + 1);
        host.max_interruption_checks = usize::MAX;
        assert_eq!(host.call_engine("run", b""), expected);
    }
}

#[test]
fn interpreted_modules_do_not_evict_native_code() {
    let code = build_action("", "");
    let code_hash = Hash::of_bytes(&code);
    let mut host = TestHost::new(code);
    host.engine = Engine::new(Compilation::Inline, 256 << 10);
    host.run_action("run");
    for version in 0..10 {
        // An inline engine interprets this module.
        let body = format!("(call $return (i64.const {version}))");
        host.deploy_contract("game", build_nested_merges(487, 509, &body));
        assert_eq!(decode_integer(&host.run_action("run")), version);
    }
    assert!(host.engine.is_compiled(host.rules, &code_hash));
}

#[test]
fn call_that_pauses_for_a_translation_keeps_its_arguments() {
    let loops = "(loop)".repeat(200);
    let functions = String::from_iter((0..FUNCTION_COUNT).map(|index| {
        format!("(func $f{index} (type $step) {loops} (i64.add (i64.mul (local.get 0) (local.get 1)) (i64.const {index})))")
    }));
    let calls = String::from_iter((0..FUNCTION_COUNT).map(|index| match index % 2 {
        0 => format!("(call $f{index} (i64.const 3))"),
        _ => format!("(call_indirect (type $step) (i64.const 3) (i32.const {index}))"),
    }));
    let names = String::from_iter((0..FUNCTION_COUNT).map(|index| format!("$f{index} ")));
    let fields = format!(
        "(type $step (func (param i64 i64) (result i64))) (table funcref (elem {names})) {functions}"
    );
    let execution = run_action(&fields, &format!("(i64.const 1) {calls} (call $return)"));
    let steps = (0..).take(FUNCTION_COUNT);
    let expected = steps.fold(1_i64, |value, index| {
        value.wrapping_mul(3).wrapping_add(index)
    });
    assert_eq!(decode_integer(&execution), expected);
}

#[test]
fn upgrade_to_version_3_keeps_native_code() {
    let code = build_action("", "");
    let (engine, code_hash) = (Engine::default(), Hash::of_bytes(&code));
    engine.prefetch_code(Rules::V2, code_hash, code.into());
    assert!(engine.is_compiled(Rules::V3, &code_hash));
    assert!(!engine.is_compiled(Rules::V1, &code_hash));
}

#[test]
#[should_panic(expected = "known issue: every call loads its module again")]
fn known_issue_3000_contracts_that_take_turns_load_no_module_for_most_calls() {
    // A hundredth of the contracts and of the cache. Each module has about 20 KB, as a small game does.
    let padding = "(drop (i32.load (i32.const 100000)))".repeat(2_500);
    let modules = Vec::from_iter((0..30).map(|index| {
        let body = format!("(call $return (i64.const {index}))");
        build_action(&format!("(func {padding})"), &body)
    }));
    let mut host = TestHost::new(modules[0].clone());
    host.engine = Engine::new(Compilation::Disabled, DEFAULT_CACHE_BYTES / 100);
    for _ in 0..3 {
        host.load_count = 0;
        for module in &modules {
            host.deploy_contract("game", module.clone());
            assert!(host.call_engine("run", b"").unwrap().result.is_ok());
        }
    }
    assert!(
        host.load_count < modules.len() / 2,
        "known issue: every call loads its module again"
    );
}
