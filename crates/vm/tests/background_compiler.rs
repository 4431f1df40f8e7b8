//! Compilation in child processes. These tests have their own `main`, which a child needs.

#[expect(dead_code, reason = "these tests use a part of the helpers")]
#[path = "vm/support.rs"]
mod support;

use std::time::Duration;

use libtest_mimic::{Arguments, Trial};
use meterchain_platform::ProcessUsage;
use meterchain_types::{Hash, Rules};
use meterchain_vm::{Compilation, CompilerProcess, DEFAULT_CACHE_BYTES, Engine};

use crate::support::*;

const LOOP: &str = "(local.set 0 (i32.const 300000))
    (loop (br_if 0 (local.tee 0 (i32.sub (local.get 0) (i32.const 1)))))
    (call $return (i64.const 7))";

fn create_host(code: Vec<u8>, process: CompilerProcess) -> TestHost {
    let mut host = TestHost::new(code);
    host.engine = Engine::new(Compilation::Background(process), DEFAULT_CACHE_BYTES);
    host
}

fn wait_until_idle(engine: &Engine) {
    while engine.is_compiling() {
        std::thread::sleep(Duration::from_millis(5));
    }
}

fn is_compiled(host: &TestHost) -> bool {
    wait_until_idle(&host.engine);
    let (code_hash, _) = &host.contracts[&parse_name("game")];
    host.engine.is_compiled(host.rules, code_hash)
}

fn hot_contract_is_interpreted_unbilled_and_then_compiled() {
    let code = build_action(r#"(func (export "idle"))"#, &format!("(local i32) {LOOP}"));
    let mut host = create_host(code, CompilerProcess::from_current_executable());
    host.run_action("idle");
    assert!(!is_compiled(&host));
    let interpreted = host.run_action("run");
    assert_eq!(host.billed_checkpoint_count, 0);
    assert!(is_compiled(&host));
    assert_eq!(host.run_action("run"), interpreted);
    assert_eq!(host.billed_checkpoint_count, host.checkpoints.len());
}

/// The compiler needs gigabytes for this module, which is valid under version 1.
fn module_that_exhausts_the_compiler_runs_in_the_interpreter() {
    let code = build_nested_merges(3_900, 509, &format!("(local i32) {LOOP}"));
    let mut host = create_host(code, CompilerProcess::from_current_executable());
    let expected = host.run_action("run");
    assert_eq!(decode_integer(&expected), 7);
    while host.billed_checkpoint_count == 0 {
        assert_eq!(host.run_action("run"), expected);
        assert!(!is_compiled(&host));
    }
    host.run_action("run");
    assert!(!host.engine.is_compiling(), "a failure is not retried");
    assert!(ProcessUsage::measure().resident_bytes < 300 << 20);
}

fn missing_or_failing_compiler_changes_no_result() {
    for executable in ["/nonexistent/compiler", "false", "true"] {
        let code = build_action("", &format!("(local i32) {LOOP} ;; {executable}\n"));
        let code = [&code[..], &[0, 2, 1, executable.as_bytes()[0]]].concat();
        let mut host = create_host(code, CompilerProcess::new(executable.into()));
        for _ in 0..2 {
            assert_eq!(decode_integer(&host.run_action("run")), 7);
            assert!(!is_compiled(&host));
        }
    }
}

fn only_the_latest_deployments_are_compiled_without_a_call() {
    let host = create_host(Vec::new(), CompilerProcess::from_current_executable());
    let modules = Vec::from_iter((0..500).map(|index| {
        let code = build_action("", &format!("(call $return (i64.const {index}))"));
        (Hash::of_bytes(&code), code)
    }));
    for (code_hash, code) in &modules {
        (host.engine).prefetch_code(Rules::V1, *code_hash, code.clone().into());
    }
    wait_until_idle(&host.engine);
    let is_compiled = |(code_hash, _): &&(Hash, _)| host.engine.is_compiled(Rules::V1, code_hash);
    assert_eq!(modules.iter().rfind(is_compiled), modules.last());
    assert!(modules.iter().filter(is_compiled).count() < modules.len());
}

macro_rules! list_trials {
    ($($test:ident),*) => {
        vec![$(Trial::test(stringify!($test), || {
            $test();
            Ok(())
        })),*]
    };
}

fn main() {
    Engine::isolate_compiler();
    let trials = list_trials![
        hot_contract_is_interpreted_unbilled_and_then_compiled,
        module_that_exhausts_the_compiler_runs_in_the_interpreter,
        missing_or_failing_compiler_changes_no_result,
        only_the_latest_deployments_are_compiled_without_a_call
    ];
    libtest_mimic::run(&Arguments::from_args(), trials).exit();
}
