//! A second implementation of the meter on wasmi, following `docs/reference/contract-engine.md`.

use meterchain_types::ErrorCode;
use meterchain_vm::fuel::CHECKPOINT_INTERVAL;
use meterchain_vm::instrument::{Counter, MEMORY_EXPORT, METER_MODULE};
use meterchain_vm::limits::{MAX_DATA_BYTES, MAX_MEMORY_PAGES, PAGE_BYTES};
use wasm_encoder::reencode::{self, Reencode};
use wasmi::{
    Caller, Config, Engine, Error, Linker, Module, Store, StoreLimits, StoreLimitsBuilder, TrapCode,
};

use crate::support::{CPU_EXCEEDED, V1_PRICES};

pub struct ReferenceRun {
    pub result: Result<Vec<u8>, ErrorCode>,
    pub fuel: u64,
    pub checkpoints: Vec<u64>,
    next_checkpoint: u64,
    stack_units: i64,
    max_fuel: u64,
    limits: StoreLimits,
}

impl ReferenceRun {
    fn halt_with(&mut self, code: ErrorCode) -> Error {
        self.result = Err(code);
        Error::new("halted")
    }

    fn charge_fuel(&mut self, fuel: u64) -> Result<(), Error> {
        self.fuel += fuel;
        if self.fuel > self.next_checkpoint {
            self.next_checkpoint = self.fuel.next_multiple_of(CHECKPOINT_INTERVAL);
            self.checkpoints.push(self.fuel);
            if self.fuel > self.max_fuel {
                return Err(self.halt_with(CPU_EXCEEDED));
            }
        }
        Ok(())
    }

    fn get_counter(&self) -> i64 {
        let counter = Counter {
            remaining_fuel: self.next_checkpoint as i64 - self.fuel as i64,
            stack_units: self.stack_units,
        };
        counter.to_bits().unwrap()
    }

    fn set_counter(&mut self, bits: i64) {
        let counter = Counter::from_bits(bits);
        self.fuel = (self.next_checkpoint as i64 - counter.remaining_fuel) as u64;
        self.stack_units = counter.stack_units;
    }
}

type Context<'a> = Caller<'a, ReferenceRun>;

fn get_memory(caller: &Context<'_>) -> wasmi::Memory {
    caller
        .get_export(MEMORY_EXPORT)
        .unwrap()
        .into_memory()
        .unwrap()
}

fn check_counter(mut caller: Context<'_>, counter_bits: f64) -> Result<i64, Error> {
    let (run, counter) = (caller.data_mut(), counter_bits.to_bits().cast_signed());
    if Counter::from_bits(counter).stack_units > meterchain_vm::limits::MAX_STACK_UNITS {
        run.fuel = run.next_checkpoint;
        return Err(run.halt_with(ErrorCode::StackOverflow));
    }
    run.set_counter(counter);
    run.charge_fuel(0)?;
    Ok(run.get_counter())
}

fn grow_memory(
    mut caller: Context<'_>,
    page_count: u32,
    counter: i64,
) -> Result<(i32, i64), Error> {
    let result = get_memory(&caller).grow(&mut caller, page_count.into());
    let run = caller.data_mut();
    run.set_counter(counter);
    if result.is_ok() && page_count > 0 {
        run.charge_fuel(V1_PRICES.grow_memory.compute_fuel(page_count as usize))?;
    }
    Ok((result.map_or(-1, |pages| pages as i32), run.get_counter()))
}

fn set_return_value(
    mut caller: Context<'_>,
    pointer: u32,
    length: u32,
    counter: i64,
) -> Result<i64, Error> {
    let (pointer, length) = (pointer as usize, length as usize);
    let (bytes, run) = get_memory(&caller).data_and_store_mut(&mut caller);
    run.set_counter(counter);
    run.charge_fuel(V1_PRICES.host_call)?;
    if length > MAX_DATA_BYTES {
        return Err(run.halt_with(ErrorCode::DataLimitExceeded));
    }
    let Some(value) = bytes.get(pointer..pointer + length) else {
        return Err(run.halt_with(ErrorCode::MemoryOutOfBounds));
    };
    run.result = Ok(value.to_vec());
    run.charge_fuel(V1_PRICES.return_value.compute_fuel(length))?;
    Ok(run.get_counter())
}

fn instantiate_module<P, R>(
    code: &[u8],
    max_fuel: u64,
    set_return_value: impl wasmi::IntoFunc<ReferenceRun, P, R>,
) -> (Store<ReferenceRun>, wasmi::Instance) {
    let engine = Engine::new(
        Config::default()
            .set_max_recursion_depth(10_000)
            .set_max_stack_height(64 << 20),
    );
    let run = ReferenceRun {
        result: Ok(Vec::new()),
        fuel: 0,
        checkpoints: Vec::new(),
        next_checkpoint: CHECKPOINT_INTERVAL,
        stack_units: 0,
        max_fuel,
        limits: StoreLimitsBuilder::new()
            .memory_size(usize::from(MAX_MEMORY_PAGES) * PAGE_BYTES)
            .build(),
    };
    let mut store = Store::new(&engine, run);
    store.limiter(|run| &mut run.limits);
    let mut linker = Linker::new(&engine);
    linker
        .func_wrap(METER_MODULE, "check_counter", check_counter)
        .unwrap();
    linker
        .func_wrap(METER_MODULE, "grow_memory", grow_memory)
        .unwrap();
    linker
        .func_wrap("meterchain", "set_return_value", set_return_value)
        .unwrap();
    let instance = linker.instantiate_and_start(&mut store, &Module::new(&engine, code).unwrap());
    (store, instance.unwrap())
}

fn classify_trap(trap: TrapCode) -> ErrorCode {
    use TrapCode::*;
    match trap {
        UnreachableCodeReached => ErrorCode::Unreachable,
        MemoryOutOfBounds => ErrorCode::MemoryOutOfBounds,
        IntegerDivisionByZero | IntegerOverflow | BadConversionToInteger => {
            ErrorCode::InvalidArithmetic
        }
        TableOutOfBounds | IndirectCallToNull | BadSignature => ErrorCode::InvalidIndirectCall,
        other => panic!("unexpected wasmi trap {other:?}"),
    }
}

/// Runs the first action of an instrumented module.
pub fn run_instrumented(code: &[u8], max_fuel: u64) -> ReferenceRun {
    let (mut store, instance) = instantiate_module(code, max_fuel, set_return_value);
    let page_count = instance
        .get_memory(&store, MEMORY_EXPORT)
        .unwrap()
        .size(&store);
    store
        .data_mut()
        .charge_fuel(V1_PRICES.instantiate.compute_fuel(page_count as usize))
        .unwrap();
    let counter = store.data().get_counter();
    let action = instance.get_typed_func::<i64, i64>(&store, "0").unwrap();
    let result = action.call(&mut store, counter);
    let mut run = store.into_data();
    match result.map_err(|error| error.as_trap_code()) {
        Ok(counter) => run.set_counter(counter),
        Err(None) => assert!(run.result.is_err()),
        Err(Some(trap)) => {
            run.fuel = run.next_checkpoint;
            run.result = Err(classify_trap(trap));
        }
    }
    run
}

struct MemoryExporter;

impl Reencode for MemoryExporter {
    type Error = std::convert::Infallible;

    fn parse_export_section(
        &mut self,
        exports: &mut wasm_encoder::ExportSection,
        section: wasmparser::ExportSectionReader<'_>,
    ) -> Result<(), reencode::Error> {
        exports.export(MEMORY_EXPORT, wasm_encoder::ExportKind::Memory, 0);
        reencode::utils::parse_export_section(self, exports, section)
    }
}

/// Runs the action `run` of a module without instrumenting it. The action must terminate.
pub fn run_original(code: &[u8]) -> Result<Vec<u8>, ErrorCode> {
    let mut module = wasm_encoder::Module::new();
    MemoryExporter
        .parse_core_module(&mut module, wasmparser::Parser::new(0), code)
        .unwrap();
    let (mut store, instance) = instantiate_module(
        &module.finish(),
        u64::MAX,
        |caller: Context<'_>, pointer: u32, length: u32| {
            set_return_value(caller, pointer, length, 0).map(drop)
        },
    );
    let result = instance
        .get_typed_func::<(), ()>(&store, "run")
        .unwrap()
        .call(&mut store, ());
    match result.err().and_then(|error| error.as_trap_code()) {
        Some(trap) => Err(classify_trap(trap)),
        None => store.into_data().result,
    }
}
