//! Prints the time per fuel of programs that are written to be slow, compiled and interpreted.

mod common;

use common::measure_us;
use common::support::*;
use meterchain_types::Rules;
use meterchain_vm::{Compilation, DEFAULT_CACHE_BYTES, Engine};

const MAX_FUEL: u64 = 40_000_000;
const NEXT_RANDOM: &str =
    "(local.set $x (i32.add (i32.mul (local.get $x) (i32.const 1664525)) (i32.const 1013904223)))";
const SUBNORMAL: &str = "(local.set $f (f64.reinterpret_i64 (i64.const 0x1234567)))
    (local.set $g (f64.add (f64.const 1.0000000001) (f64.load (i32.const 512))))";

/// Returns a host whose action runs `setup` and then repeats `body` until its fuel is used up.
fn create_host(fields: &str, setup: &str, body: &str) -> TestHost {
    let locals = "(local $x i32) (local $w i64) (local $f f64) (local $g f64)";
    let keep_values =
        "(i32.store (i32.const 8) (local.get $x)) (i64.store (i32.const 16) (local.get $w))
        (f64.store (i32.const 24) (local.get $f))";
    create_version_2_host(
        fields,
        &format!("{locals} {setup} (loop {body} {keep_values} (br 0))"),
    )
}

/// Follows a permutation of the cache lines of `page_count` pages.
fn create_pointer_chase(page_count: u32) -> TestHost {
    let line_count = page_count << 10;
    let setup = format!(
        "(drop (memory.grow (i32.const {})))
         (loop
           (i32.store (i32.shl (local.get $x) (i32.const 6)) (i32.shl (i32.rem_u
             (i32.add (i32.mul (local.get $x) (i32.const 20077)) (i32.const 12345))
             (i32.const {line_count})) (i32.const 6)))
           (br_if 0 (i32.ne (local.tee $x (i32.add (local.get $x) (i32.const 1))) (i32.const {line_count}))))
         (local.set $x (i32.const 0))",
        page_count - 1
    );
    create_host(
        "",
        &setup,
        &format!("local.get $x {} local.set $x", "i32.load ".repeat(256)),
    )
}

/// Calls `contract_count` contracts in turn, each with `page_count` pages and the given action.
fn create_rotation(contract_count: i32, page_count: u32, action_body: &str) -> TestHost {
    let names = Vec::from_iter((0..contract_count).map(|index| format!("c{index:02}")));
    let calls = (1..=contract_count)
        .map(|index| format_call("call_contract", &[100 + 3 * index, 3, 100, 3, 0, 0]));
    let data = format!(r#"(data (i32.const 100) "run{}")"#, names.concat());
    let mut host = create_host(
        &data,
        "",
        &String::from_iter(calls.map(|call| format!("(drop {call})"))),
    );
    let globals = "(global (mut i64) (i64.const 1))".repeat(128);
    for name in &names {
        let text = format!(
            r#"(module (memory {page_count}) (data (i32.const 0) "{name}") {globals} (func (export "run") {action_body}))"#
        );
        host.deploy_contract(name, wat::parse_str(text).unwrap());
    }
    host
}

fn list_programs() -> Vec<(&'static str, TestHost)> {
    let repeat_float = |name: &str| {
        format!(
            "local.get $f {} local.set $f",
            format!("local.get $g f64.{name} ").repeat(32)
        )
    };
    let repeat_call = |name, arguments: &[i32]| {
        create_host(
            "",
            "",
            &format!("(block {} (br 0))", format_call(name, arguments)),
        )
    };
    let functions = String::from_iter(
        (0..2_048).map(|index| format!("(func $f{index} (result i32) (i32.const {index}))")),
    );
    let elements = String::from_iter((0..2_048).map(|index| format!("$f{index} ")));
    let table = format!("{functions} (table 2048 funcref) (elem (i32.const 0) {elements})");
    let branches = String::from_iter((20..31).map(|bit| {
        format!("(if (i32.and (local.get $x) (i32.const {})) (then (i32.store (i32.const 512) (local.get $x))))", 1 << bit)
    }));
    let divide = "(local.set $w (i64.div_u (i64.xor (local.get $w) (i64.const -1)) (i64.extend_i32_u (i32.or (local.get $x) (i32.const 3)))))";
    let indirect = "(drop (call_indirect (result i32) (i32.shr_u (local.get $x) (i32.const 21))))";
    let grow = "(drop (memory.grow (i32.const 31)))";
    let touch = format!("{grow} (memory.fill (i32.const 0) (i32.const 1) (i32.const 2097152))");
    vec![
        ("arithmetic", create_host("", "", &NEXT_RANDOM.repeat(8))),
        ("divisions", create_host("", NEXT_RANDOM, &divide.repeat(8))),
        (
            "subnormal products",
            create_host("", SUBNORMAL, &repeat_float("mul")),
        ),
        (
            "subnormal quotients",
            create_host("", SUBNORMAL, &repeat_float("div")),
        ),
        (
            "mispredicted branches",
            create_host("", "", &format!("{NEXT_RANDOM} {branches}")),
        ),
        (
            "mispredicted calls",
            create_host(&table, "", &format!("{NEXT_RANDOM} {indirect}")),
        ),
        ("pointer chase, 1 page", create_pointer_chase(1)),
        ("pointer chase, 8 pages", create_pointer_chase(8)),
        ("pointer chase, 32 pages", create_pointer_chase(32)),
        (
            "overlapping copies",
            create_host(
                "",
                grow,
                "(memory.copy (i32.const 1) (i32.const 0) (i32.const 2097151))",
            ),
        ),
        ("get_height", repeat_call("get_height", &[])),
        (
            "compute_sha256, empty",
            repeat_call("compute_sha256", &[0, 0, 0]),
        ),
        (
            "compute_sha256, 64 KiB",
            repeat_call("compute_sha256", &[0, 65_536, 0]),
        ),
        (
            "verify_ed25519",
            repeat_call("verify_ed25519", &[64, 64, 0, 0]),
        ),
        ("calls to 1 contract", create_rotation(1, 1, "")),
        ("calls to 52 contracts", create_rotation(52, 1, "")),
        ("calls to 7 large contracts", create_rotation(7, 32, "")),
        ("calls to 8 large contracts", create_rotation(8, 32, "")),
        (
            "calls that grow 1 page",
            create_rotation(1, 1, "(drop (memory.grow (i32.const 1)))"),
        ),
        ("calls that fill 32 pages", create_rotation(1, 1, &touch)),
    ]
}

fn main() {
    println!("{:<28} ns per fuel: version 1, version 2, interpreted", "");
    for (label, mut host) in list_programs() {
        host.max_fuel = MAX_FUEL;
        print!("{label:<28}");
        for (rules, compilation) in [
            (Rules::V1, Compilation::Inline),
            (Rules::V2, Compilation::Inline),
            (Rules::V2, Compilation::Disabled),
        ] {
            (host.rules, host.engine) = (rules, Engine::new(compilation, DEFAULT_CACHE_BYTES));
            let execution = host.call_engine("run", b"").unwrap();
            assert_eq!(execution.result, Err(CPU_EXCEEDED), "{label}");
            let time_us = measure_us(3, || drop(host.call_engine("run", b"")));
            print!(" {:>8.2}", time_us * 1e3 / execution.fuel as f64);
        }
        println!();
    }
}
