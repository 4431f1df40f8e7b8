//! Compilation in child processes. These tests have their own `main`, which a child needs.

#[expect(dead_code, reason = "these tests use a part of the helpers")]
#[path = "vm/support.rs"]
mod support;

use std::os::unix::fs::PermissionsExt;
use std::time::Duration;

use libtest_mimic::{Arguments, Trial};
use meterchain_platform::{CpuClock, ProcessUsage, SystemClock};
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
    let mut host = create_host(code.clone(), CompilerProcess::from_current_executable());
    let interpreted = host.run_action("run");
    assert_eq!(host.billed_checkpoint_count, 0);
    assert!(is_compiled(&host));
    assert_eq!(host.run_action("run"), interpreted);
    assert_eq!(host.billed_checkpoint_count, host.checkpoints.len());

    // Any call that takes over 5 ms of CPU time makes its contract hot, as on a stalled machine.
    let mut host = create_host(code, CompilerProcess::from_current_executable());
    let start_ns = SystemClock.thread_cpu_ns();
    host.run_action("idle");
    let cpu_ns = SystemClock.thread_cpu_ns() - start_ns;
    assert!(!is_compiled(&host) || cpu_ns > 5_000_000);
    host.run_action("run");
    assert!(is_compiled(&host));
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

/// Returns a compiler whose first child runs the shell command `fault`. Later children compile.
fn create_faulty_compiler(directory: &tempfile::TempDir, fault: &str) -> CompilerProcess {
    let (path, executable) = (
        directory.path().join("compiler"),
        std::env::current_exe().unwrap(),
    );
    let script = format!(
        "#!/bin/sh\nif mkdir \"$0.failed\" 2>/dev/null; then {fault}; fi\nexec {executable:?} \"$@\"\n"
    );
    std::fs::write(path.with_extension("text"), script).unwrap();
    // A file that this process has opened for writing can be busy in a concurrent test's child.
    let mut copy = std::process::Command::new("cp");
    assert!(
        copy.arg(path.with_extension("text"))
            .arg(&path)
            .status()
            .unwrap()
            .success()
    );
    std::fs::set_permissions(&path, PermissionsExt::from_mode(0o700)).unwrap();
    CompilerProcess::new(path)
}

fn killed_or_hung_compiler_is_retried_and_the_sender_does_not_pay() {
    for fault in ["kill -KILL $$", "kill -STOP $$"] {
        let directory = tempfile::tempdir().unwrap();
        let mut process = create_faulty_compiler(&directory, fault);
        (process.timeout, process.retry_delay) =
            (Duration::from_secs(2), Duration::from_millis(50));
        let mut host = create_host(build_action("", &format!("(local i32) {LOOP}")), process);
        let expected = host.run_action("run");
        assert!(!is_compiled(&host));
        while !is_compiled(&host) {
            assert_eq!(host.run_action("run"), expected);
            assert_eq!(host.billed_checkpoint_count, 0);
        }
    }
}

fn failed_compiler_is_not_restarted_before_the_retry_delay() {
    let directory = tempfile::tempdir().unwrap();
    let mut process = create_faulty_compiler(&directory, "kill -KILL $$");
    process.retry_delay = Duration::from_secs(300);
    let mut host = create_host(build_action("", &format!("(local i32) {LOOP}")), process);
    for _ in 0..3 {
        host.run_action("run");
        assert!(!is_compiled(&host));
    }
}

/// By itself, a child with a limited address space would select explicit bounds checks.
fn compiler_uses_the_memory_layout_of_its_parent() {
    let directory = tempfile::tempdir().unwrap();
    let process = create_faulty_compiler(&directory, "ulimit -v 8000000");
    let mut host = create_host(build_action("", &format!("(local i32) {LOOP}")), process);
    host.run_action("run");
    assert!(is_compiled(&host));
}

/// The host's CPU time stands for any work that uses no fuel, such as instantiation.
fn contract_that_is_slow_without_using_fuel_is_compiled() {
    let code = build_action("", "(drop (call $get_time_us))");
    let mut host = create_host(code, CompilerProcess::from_current_executable());
    host.clock_cpu_ns = 10_000_000;
    assert!(host.run_action("run").fuel < 20_000);
    assert!(is_compiled(&host));
}

fn only_the_latest_deployments_are_compiled_without_a_call() {
    let host = create_host(Vec::new(), CompilerProcess::from_current_executable());
    let modules = Vec::from_iter((0..200).map(|index| {
        let mut code = build_action("", &format!("(call $return (i64.const {index}))"));
        // A custom section with an empty name, with which the modules exceed the queue's bytes.
        code.extend([0, 0x80, 0x80, 0x1f]);
        code.resize(code.len() + (0x1f << 14), 0);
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
        killed_or_hung_compiler_is_retried_and_the_sender_does_not_pay,
        failed_compiler_is_not_restarted_before_the_retry_delay,
        compiler_uses_the_memory_layout_of_its_parent,
        contract_that_is_slow_without_using_fuel_is_compiled,
        only_the_latest_deployments_are_compiled_without_a_call
    ];
    libtest_mimic::run(&Arguments::from_args(), trials).exit();
}
