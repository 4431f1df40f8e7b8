//! Prints the time and fuel of the arcade actions and of single operations, on an in-memory host.

mod common;

use common::support::*;
use common::{ARCADE, compute_median, measure_us};
use meterchain_abi::Abi;
use serde_json::json;

/// Returns the median µs and the fuel of a call.
fn measure_call(host: &mut TestHost, action: &str, args: &[u8]) -> (f64, u64) {
    let fuel = host.call_engine(action, args).unwrap().fuel;
    let rows = host.rows.clone();
    let mut measure_batch = |repeat_count| {
        host.rows = rows.clone();
        measure_us(repeat_count, || {
            drop(host.call_engine(action, args).unwrap().result.unwrap())
        })
    };
    let repeat_count = (3_000.0 / measure_batch(3)).ceil() as u32;
    (
        compute_median((0..31).map(|_| measure_batch(repeat_count))),
        fuel,
    )
}

fn print_row(label: &str, (time_us, fuel): (f64, u64)) {
    println!(
        "{label:<22} {time_us:>8.2} us {fuel:>8} fuel {:>6.0} fuel/us",
        fuel as f64 / time_us
    );
}

fn main() {
    let abi = Abi::from_wasm(ARCADE).unwrap();
    let create_host = || {
        let mut host = TestHost::new(ARCADE.to_vec());
        let (key, value) = abi
            .encode_row("balances", &json!("alice"), &json!(1_000_000))
            .unwrap();
        host.get_rows(&parse_name("game"))
            .insert(key.into(), value.into());
        host
    };
    for (action, args) in [
        ("roll", json!({})),
        ("transfer", json!({"to": "bob", "amount": 1})),
        ("raid", json!({"boss": 1})),
        ("battle", json!({"opponent": "bob", "rounds": 110})),
        ("open_pack", json!({"count": 5})),
    ] {
        let args = abi.encode_args(action, &args).unwrap();
        print_row(action, measure_call(&mut create_host(), action, &args));
    }
    std::thread::scope(|scope| {
        let threads =
            [(); 8].map(|()| scope.spawn(|| measure_call(&mut create_host(), "roll", b"")));
        let results = threads.map(|thread| thread.join().unwrap());
        let time_us = compute_median(results.iter().map(|(time_us, _)| *time_us));
        print_row("roll on 8 threads", (time_us, results[0].1));
    });

    let repeat = |statement: &str| {
        format!(
            "(local i32) (loop {statement}
               (br_if 0 (i32.ne (local.tee 0 (i32.add (local.get 0) (i32.const 1))) (i32.const 1000))))"
        )
    };
    let grow_and_fill = |page_count: u32| {
        format!(
            "(drop (memory.grow (i32.const {page_count})))
             (memory.fill (i32.const 65536) (i32.const 1) (i32.const {}))",
            page_count << 16
        )
    };
    for (label, body) in [
        ("empty action", String::new()),
        ("1000 x get_height", repeat("(drop (call $get_height))")),
        (
            "1000 x get_sender",
            repeat("(drop (call $get_sender (i32.const 0) (i32.const 32)))"),
        ),
        (
            "1000 x memory.copy",
            repeat("(memory.copy (i32.const 4096) (i32.const 0) (local.get 0))"),
        ),
        ("grow and fill 1 page", grow_and_fill(1)),
        ("grow and fill 31 pages", grow_and_fill(31)),
    ] {
        print_row(
            label,
            measure_call(&mut TestHost::new(build_action("", &body)), "run", b""),
        );
    }
    let code = wat::parse_str(r#"(module (memory 32) (func (export "run")))"#).unwrap();
    print_row(
        "32 initial pages",
        measure_call(&mut TestHost::new(code), "run", b""),
    );
}
