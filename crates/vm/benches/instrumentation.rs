//! Prints the time of instrumented code relative to the same module on plain wasmtime.

mod common;

use common::support::TestHost;
use common::{ARCADE, compute_median, measure_us};
use meterchain_abi::Abi;
use serde_json::json;
use wasmtime::{Caller, Linker, Module, Store};

const KERNELS: &[u8] = include_bytes!("kernels/kernels.wasm");

fn write_memory(mut caller: Caller<'_, ()>, pointer: u32, bytes: &[u8]) {
    let memory = caller.get_export("memory").unwrap().into_memory().unwrap();
    memory.write(caller, pointer as usize, bytes).unwrap();
}

fn compare_times(code: &[u8], action: &str, args: &[u8]) -> wasmtime::Result<()> {
    let engine = wasmtime::Engine::default();
    let module = Module::from_binary(&engine, code)?;
    let mut store = Store::new(&engine, ());
    let mut linker = Linker::new(&engine);
    for (name, value) in [
        ("read_args", args.to_vec()),
        ("get_sender", b"alice".to_vec()),
    ] {
        linker.func_wrap(
            "meterchain",
            name,
            move |caller: Caller<'_, ()>, output: u32, capacity: u32| {
                write_memory(caller, output, &value[..value.len().min(capacity as usize)]);
                value.len() as u32
            },
        )?;
    }
    linker.func_wrap(
        "meterchain",
        "draw_random",
        |caller: Caller<'_, ()>, output: u32, length: u32| {
            write_memory(caller, output, &vec![0x5a; length as usize]);
        },
    )?;
    linker.func_wrap("meterchain", "get_row", |_: u32, _: u32, _: u32, _: u32| {
        -1_i32
    })?;
    linker.func_wrap("meterchain", "has_account", |_: u32, _: u32| 1_i32)?;
    linker.define_unknown_imports_as_default_values(&mut store, &module)?;

    let mut host = TestHost::new(code.to_vec());
    let fuel = host.call_engine(action, args)?.fuel;
    let samples = [(); 101].map(|()| {
        // A contract's allocator relies on a fresh instance, so one cannot serve every sample.
        let instance = linker.instantiate(&mut store, &module).unwrap();
        let plain = instance
            .get_typed_func::<(), ()>(&mut store, action)
            .unwrap();
        plain.call(&mut store, ()).unwrap();
        let plain_us = measure_us(10, || plain.call(&mut store, ()).unwrap());
        let metered_us = measure_us(10, || {
            drop(host.call_engine(action, args).unwrap().result.unwrap())
        });
        (plain_us, metered_us)
    });
    let metered_us = compute_median(samples.iter().map(|(_, metered_us)| *metered_us));
    let ratio = compute_median(
        samples
            .iter()
            .map(|(plain_us, metered_us)| metered_us / plain_us),
    );
    println!(
        "{action:<13} {metered_us:>7.1} us {:>6.0} fuel/us, overhead {:>3.0}%",
        fuel as f64 / metered_us,
        (ratio - 1.0) * 100.0
    );
    Ok(())
}

fn main() -> wasmtime::Result<()> {
    let args = Abi::from_wasm(ARCADE)?
        .encode_args("battle", &json!({"opponent": "bob", "rounds": 2000}))?;
    compare_times(ARCADE, "battle", &args)?;
    for action in ["find_path", "sort_scores", "count_primes", "search_moves"] {
        compare_times(KERNELS, action, b"")?;
    }
    Ok(())
}
