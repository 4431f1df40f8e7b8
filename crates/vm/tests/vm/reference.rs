//! A second implementation of the meter on wasmi, following `docs/contract-engine.md`.

use meterchain_types::ErrorCode;
use meterchain_vm::fuel::{self, CHECKPOINT_INTERVAL};
use meterchain_vm::instrument::{FUEL_EXPORT, MEMORY_EXPORT, METER_MODULE, STACK_EXPORT};
use meterchain_vm::limits::{MAX_DATA_BYTES, MAX_MEMORY_PAGES, MAX_STACK_UNITS, PAGE_BYTES};
use wasm_encoder::reencode::{self, Reencode};
use wasmi::{
    Caller, Config, Engine, Error, Linker, Module, Store, StoreLimits, StoreLimitsBuilder,
    TrapCode, Val,
};

use crate::support::CPU_EXCEEDED;

pub struct ReferenceRun {
    pub result: Result<Vec<u8>, ErrorCode>,
    pub fuel: u64,
    pub checkpoints: Vec<u64>,
    next_checkpoint: u64,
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

    fn get_counter(&self) -> Val {
        Val::I64(self.next_checkpoint as i64 - self.fuel as i64)
    }

    fn set_counter(&mut self, counter: &Val) {
        self.fuel = (self.next_checkpoint as i64 - counter.i64().unwrap()) as u64;
    }
}

type Context<'a> = Caller<'a, ReferenceRun>;

/// Runs a host function, exchanging the fuel counter with the module if it is instrumented.
fn enter_host<R>(
    mut caller: Context<'_>,
    function: impl FnOnce(&mut Context<'_>, wasmi::Memory) -> Result<R, Error>,
) -> Result<R, Error> {
    let memory = caller
        .get_export(MEMORY_EXPORT)
        .unwrap()
        .into_memory()
        .unwrap();
    let Some(wasmi::Extern::Global(global)) = caller.get_export(FUEL_EXPORT) else {
        return function(&mut caller, memory);
    };
    let counter = global.get(&caller);
    caller.data_mut().set_counter(&counter);
    let result = function(&mut caller, memory)?;
    let counter = caller.data().get_counter();
    global.set(caller, counter).unwrap();
    Ok(result)
}

fn check_fuel(caller: Context<'_>) -> Result<(), Error> {
    enter_host(caller, |caller, _| caller.data_mut().charge_fuel(0))
}

fn grow_memory(caller: Context<'_>, page_count: u32) -> Result<i32, Error> {
    enter_host(caller, |caller, memory| {
        let result = memory.grow(&mut *caller, page_count.into());
        if result.is_ok() && page_count > 0 {
            caller
                .data_mut()
                .charge_fuel(fuel::GROW_MEMORY.compute_fuel(page_count as usize))?;
        }
        Ok(result.map_or(-1, |previous_pages| previous_pages as i32))
    })
}

fn set_return_value(caller: Context<'_>, pointer: u32, length: u32) -> Result<(), Error> {
    enter_host(caller, |caller, memory| {
        let (pointer, length) = (pointer as usize, length as usize);
        let (bytes, run) = memory.data_and_store_mut(caller);
        run.charge_fuel(fuel::HOST_CALL)?;
        if length > MAX_DATA_BYTES {
            return Err(run.halt_with(ErrorCode::DataLimitExceeded));
        }
        let value = bytes.get(pointer..pointer + length);
        run.result = Ok(value
            .ok_or_else(|| run.halt_with(ErrorCode::MemoryOutOfBounds))?
            .to_vec());
        run.charge_fuel(fuel::RETURN_VALUE.compute_fuel(length))
    })
}

fn instantiate_module(code: &[u8], max_fuel: u64) -> (Store<ReferenceRun>, wasmi::Instance) {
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
        max_fuel,
        limits: StoreLimitsBuilder::new()
            .memory_size(usize::from(MAX_MEMORY_PAGES) * PAGE_BYTES)
            .build(),
    };
    let mut store = Store::new(&engine, run);
    store.limiter(|run| &mut run.limits);
    let mut linker = Linker::new(&engine);
    linker
        .func_wrap(METER_MODULE, "check_fuel", check_fuel)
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
    let (mut store, instance) = instantiate_module(code, max_fuel);
    let [fuel_global, stack_global] =
        [FUEL_EXPORT, STACK_EXPORT].map(|name| instance.get_global(&store, name).unwrap());
    let page_count = instance
        .get_memory(&store, MEMORY_EXPORT)
        .unwrap()
        .size(&store);
    store
        .data_mut()
        .charge_fuel(fuel::INSTANTIATE.compute_fuel(page_count as usize))
        .unwrap();
    let counter = store.data().get_counter();
    fuel_global.set(&mut store, counter).unwrap();
    stack_global
        .set(&mut store, Val::I32(MAX_STACK_UNITS))
        .unwrap();

    let result = instance
        .get_typed_func::<(), ()>(&store, "0")
        .unwrap()
        .call(&mut store, ());
    let counter = fuel_global.get(&store);
    let has_overflowed = stack_global.get(&store).i32().unwrap() < 0;
    let mut run = store.into_data();
    match result.map_err(|error| error.as_trap_code()) {
        Ok(()) => run.set_counter(&counter),
        Err(None) => assert!(run.result.is_err()),
        Err(Some(trap)) => {
            run.fuel = run.next_checkpoint;
            run.result = Err(if has_overflowed {
                ErrorCode::StackOverflow
            } else {
                classify_trap(trap)
            });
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
    let (mut store, instance) = instantiate_module(&module.finish(), u64::MAX);
    let result = instance
        .get_typed_func::<(), ()>(&store, "run")
        .unwrap()
        .call(&mut store, ());
    match result.err().and_then(|error| error.as_trap_code()) {
        Some(trap) => Err(classify_trap(trap)),
        None => store.into_data().result,
    }
}
