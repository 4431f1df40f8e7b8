//! No earlier call, concurrent call or cache state affects a call.

use meterchain_vm::{Compilation, Engine};

use crate::support::*;

/// `inspect` returns a checksum of the memory size, the globals and every word of memory.
const STATEFUL_CONTRACT: &str = r#"
    (data (i32.const 100) "initial") (data (i32.const 103) "overlap") (data (i32.const 65535) "z")
    (global $i32 (mut i32) (i32.const 1)) (global $i64 (mut i64) (i64.const 2))
    (global $f32 (mut f32) (f32.const -nan:0x3)) (global $f64 (mut f64) (f64.const 4))
    (func (export "inspect") (local $address i32) (local $sum i64)
      (local.set $sum (i64.add
        (i64.add (global.get $i64) (i64.reinterpret_f64 (global.get $f64)))
        (i64.extend_i32_u (i32.add (global.get $i32) (i32.reinterpret_f32 (global.get $f32))))))
      (loop
        (local.set $sum (i64.add (i64.mul (local.get $sum) (i64.const 31)) (i64.load (local.get $address))))
        (local.set $address (i32.add (local.get $address) (i32.const 8)))
        (br_if 0 (i32.lt_u (local.get $address) (i32.shl (memory.size) (i32.const 16)))))
      (call $return (local.get $sum)))
    (func (export "read_second_page") (drop (i32.load (i32.const 65536))))
    (func (export "grow_and_read")
      (drop (memory.grow (i32.const 1))) (call $return (i64.load (i32.const 70000))))
    (func $modify (export "modify")
      (memory.fill (i32.const 0) (i32.const 255) (i32.shl (memory.size) (i32.const 16)))
      (global.set $i32 (i32.const 9)) (global.set $i64 (i64.const 9))
      (global.set $f32 (f32.const 9)) (global.set $f64 (f64.const 9)))
    (func (export "grow") (drop (memory.grow (i32.const 2))) (call $modify))
    (func (export "trap") (call $modify) (unreachable))
    (func (export "abort") (call $modify) (call $abort (i32.const 1)))
    (func (export "spin") (call $modify) (loop (br 0)))
    (func $recurse (export "recurse") (call $modify) (call $recurse))"#;

const ACTIONS: [&str; 9] = [
    "inspect",
    "read_second_page",
    "grow_and_read",
    "modify",
    "grow",
    "trap",
    "abort",
    "spin",
    "recurse",
];

#[test]
fn every_call_sees_a_fresh_instance_on_every_thread() {
    let code = build_module(STATEFUL_CONTRACT);
    let expected = ACTIONS.map(|action| {
        let mut host = TestHost::new(code.clone());
        std::thread::spawn(move || host.run_action(action))
            .join()
            .unwrap()
    });
    let engine = Engine::default();
    std::thread::scope(|scope| {
        for _ in 0..4 {
            scope.spawn(|| {
                let mut host = TestHost::new(code.clone());
                host.engine = engine.clone();
                for previous_action in ACTIONS {
                    for (action, expected) in ACTIONS.iter().zip(&expected) {
                        host.run_action(previous_action);
                        assert_eq!(
                            &host.run_action(action),
                            expected,
                            "{action} after {previous_action}"
                        );
                    }
                }
            });
        }
    });
}

#[test]
fn prepared_code_is_not_loaded_again() {
    let mut host = TestHost::new(build_action("", "(call $return (i64.const -77))"));
    let (code_hash, code) = host.contracts[&parse_name("game")].clone();
    assert!(!host.engine.is_compiled(host.rules, &code_hash));
    host.engine.prefetch_code(host.rules, code_hash, code);
    assert!(host.engine.is_compiled(host.rules, &code_hash));
    assert_eq!(decode_integer(&host.run_action("run")), -77);
    assert_eq!(host.load_count, 0);
}

#[test]
fn redeployment_and_eviction_do_not_change_results() {
    for (engine, expected_load_count) in [
        (Engine::default(), 80),
        (Engine::new(Compilation::Inline, 0), 160),
    ] {
        let mut host = TestHost::new(Vec::new());
        host.engine = engine;
        // There are more versions than a thread keeps instances of.
        for version in (0..80).chain(0..80) {
            host.deploy_contract(
                "game",
                build_action("", &format!("(call $return (i64.const {version}))")),
            );
            assert_eq!(decode_integer(&host.run_action("run")), version);
        }
        assert_eq!(host.load_count, expected_load_count);
    }
}

#[test]
fn scattered_and_overlapping_segments_are_restored() {
    let segments = r#"(data (i32.const 9000) "abcd") (data (i32.const 8) "ef") (data (i32.const 9002) "XYZ")
        (data (i32.const 65535) "g") (data (i32.const 200) "") (data (i32.const 8999) "12")"#;
    let body = "(call $set_return_value (i32.const 0) (i32.const 10000))
        (memory.fill (i32.const 0) (i32.const 1) (i32.const 65536))";
    let mut host = TestHost::new(build_action(segments, body));
    let first = host.run_action("run");
    assert_eq!(&first.result.as_ref().unwrap()[8998..9006], b"\x0012bXYZ\0");
    assert_eq!(host.run_action("run"), first);
}

#[test]
fn expensive_module_is_never_compiled_in_this_process() {
    let mut host = TestHost::new(build_nested_merges(
        3_900,
        509,
        "(call $return (i64.const 7))",
    ));
    assert_eq!(decode_integer(&host.run_action("run")), 7);
    let (code_hash, _) = host.contracts[&parse_name("game")];
    assert!(!host.engine.is_compiled(host.rules, &code_hash));
}
