//! Runs contracts with wasmi, which starts any valid module in time linear in its size.
//!
//! It runs the same instrumented module as native code does, so fuel and results are equal.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};

use meterchain_types::{ErrorCode, LocalFault};
use wasmi::{
    Caller, Config, Engine, Error, Extern, Func, Instance, Memory, Module, Store, TrapCode,
};

use crate::contract::{PreparedModule, STACK_POINTER_EXPORT, classify_failure};
use crate::frame::{Frame, GuestMemory};
use crate::imports::{flatten_results, list_host_functions};
use crate::instrument::MEMORY_EXPORT;
use crate::{Halt, to_fault};

/// More than the stack limit admits, because each frame but the last takes 65 units or more.
const MAX_RECURSION_DEPTH: usize = 10_000;
const MAX_STACK_BYTES: usize = 64 << 20;
/// A contract is compiled once it has been interpreted for this much fuel per instrumented byte.
/// Compile time is then proportional to paid work, however many contracts take turns in the cache.
const HOT_FUEL_PER_BYTE: u64 = 100;
/// An estimate of wasmi's memory per instrumented byte, and for an empty module.
const CODE_SIZE_FACTOR: usize = 8;
const EMPTY_CODE_BYTES: usize = 16 << 10;

pub(crate) struct InterpretedCode {
    /// Owns the translated functions, so each module has its own.
    engine: Engine,
    module: Module,
    pub size_bytes: usize,
    hot_fuel: u64,
    total_fuel: AtomicU64,
    has_compiler_failed: AtomicBool,
}

struct StoreData<'frame, 'a, 'session> {
    frame: &'frame mut Frame<'a, 'session>,
    memory: Option<Memory>,
    maximum_pages: u64,
}

type Context<'caller, 'frame, 'a, 'session> = Caller<'caller, StoreData<'frame, 'a, 'session>>;

impl wasmi::errors::HostError for Halt {}

impl InterpretedCode {
    pub fn new(module: &PreparedModule) -> Result<Self, LocalFault> {
        let engine = Engine::new(
            Config::default()
                .set_max_recursion_depth(MAX_RECURSION_DEPTH)
                .set_max_stack_height(MAX_STACK_BYTES)
                .set_max_cached_stacks(0)
                .ignore_custom_sections(true),
        );
        let byte_count = module.instrumented.len();
        Ok(Self {
            module: Module::new(&engine, &module.instrumented).map_err(to_fault)?,
            engine,
            size_bytes: (byte_count.saturating_mul(CODE_SIZE_FACTOR))
                .saturating_add(EMPTY_CODE_BYTES),
            hot_fuel: HOT_FUEL_PER_BYTE.saturating_mul(byte_count.try_into().map_err(to_fault)?),
            total_fuel: AtomicU64::new(0),
            has_compiler_failed: AtomicBool::new(false),
        })
    }

    pub fn get_total_fuel(&self) -> u64 {
        self.total_fuel.load(Relaxed)
    }

    /// Counts the `fuel` of a call, and returns whether the contract should now be compiled.
    pub fn record_fuel(&self, fuel: u64) -> bool {
        let total_fuel = self
            .total_fuel
            .fetch_add(fuel, Relaxed)
            .saturating_add(fuel);
        total_fuel >= self.hot_fuel && self.is_awaiting_compiler()
    }

    pub fn is_awaiting_compiler(&self) -> bool {
        !self.has_compiler_failed.load(Relaxed)
    }

    pub fn record_compiler_failure(&self) {
        self.has_compiler_failed.store(true, Relaxed);
    }

    /// Runs an action in a new instance.
    pub fn run_action(
        &self,
        action_index: usize,
        module: &PreparedModule,
        frame: &mut Frame<'_, '_>,
    ) -> Result<(), Halt> {
        let counter = frame.session.get_counter()?;
        let data = StoreData {
            frame,
            memory: None,
            maximum_pages: module.maximum_pages,
        };
        let mut store = Store::new(&self.engine, data);
        let imports = (self.module.imports())
            .map(|import| create_import(&mut store, import.name()).map(Extern::Func))
            .collect::<Result<Vec<_>, _>>()?;
        let instance = Instance::new(&mut store, &self.module, &imports).map_err(to_fault)?;
        store.data_mut().memory = instance.get_memory(&store, MEMORY_EXPORT);
        let action = instance
            .get_typed_func::<i64, i64>(&store, &action_index.to_string())
            .map_err(to_fault)?;
        let result = action.call(&mut store, counter);
        let stack_pointer = (instance.get_global(&store, STACK_POINTER_EXPORT))
            .filter(|_| module.has_stack_pointer)
            .and_then(|global| global.get(&store).i32());
        let session = &mut *store.into_data().frame.session;
        let result = match result {
            Ok(counter) => Ok(session.set_counter(counter)?),
            Err(error) if error.downcast_ref::<Halt>().is_some() => Err(error
                .downcast()
                .unwrap_or_else(|| to_fault("lost a host error").into())),
            Err(error) => {
                session.round_up_fuel();
                Err(classify_trap(&error)?.into())
            }
        };
        result.map_err(|halt| classify_failure(halt, stack_pointer))
    }
}

/// Maps the traps that WebAssembly defines to error codes. Anything else is a local fault.
fn classify_trap(error: &Error) -> Result<ErrorCode, LocalFault> {
    use TrapCode::*;
    match error.as_trap_code() {
        Some(UnreachableCodeReached) => Ok(ErrorCode::Unreachable),
        Some(MemoryOutOfBounds) => Ok(ErrorCode::MemoryOutOfBounds),
        Some(IntegerDivisionByZero | IntegerOverflow | BadConversionToInteger) => {
            Ok(ErrorCode::InvalidArithmetic)
        }
        Some(TableOutOfBounds | IndirectCallToNull | BadSignature) => {
            Ok(ErrorCode::InvalidIndirectCall)
        }
        _ => Err(to_fault(error)),
    }
}

fn get_memory(caller: &Context<'_, '_, '_, '_>) -> Result<Memory, Error> {
    (caller.data().memory).ok_or_else(|| Error::new("instrumented module exports no memory"))
}

fn call_host<R>(
    mut caller: Context<'_, '_, '_, '_>,
    counter: i64,
    function: impl FnOnce(&mut Frame<'_, '_>, GuestMemory<'_>) -> Result<R, Halt>,
) -> Result<(R, i64), Error> {
    let (bytes, data) = get_memory(&caller)?.data_and_store_mut(&mut caller);
    (data.frame.call_host(GuestMemory(bytes), counter, function)).map_err(Error::host)
}

fn check_counter(mut caller: Context<'_, '_, '_, '_>, counter_bits: f64) -> Result<i64, Error> {
    (caller.data_mut().frame.session.check_counter(counter_bits)).map_err(Error::host)
}

fn grow_memory(
    mut caller: Context<'_, '_, '_, '_>,
    page_count: u32,
    counter: i64,
) -> Result<(i32, i64), Error> {
    let memory = get_memory(&caller)?;
    let (previous_pages, data) = (memory.size(&caller), caller.data_mut());
    let (result, counter) = (data.frame.session)
        .charge_growth(previous_pages, data.maximum_pages, page_count, counter)
        .map_err(Error::host)?;
    if result >= 0 {
        let growth = memory.grow(&mut caller, page_count.into());
        growth.map_err(|error| Error::host(Halt::from(to_fault(error))))?;
    }
    Ok((result, counter))
}

macro_rules! define_create_import {
    ($($name:ident($($parameter:ident: $type:ty),*) $(-> $result:ty)?;)*) => {
        fn create_import(
            store: &mut Store<StoreData<'_, '_, '_>>,
            name: &str,
        ) -> Result<Func, LocalFault> {
            Ok(match name {
                "check_counter" => Func::wrap(store, check_counter),
                "grow_memory" => Func::wrap(store, grow_memory),
                $(stringify!($name) => Func::wrap(
                    store,
                    |caller: Context<'_, '_, '_, '_>, $($parameter: $type,)* counter: i64| {
                        call_host(caller, counter, |frame, memory| frame.$name(memory, $($parameter),*))
                            .map(flatten_results!($($result)?))
                    },
                ),)*
                _ => return Err(to_fault(format!("no host function is named {name}"))),
            })
        }
    };
}

list_host_functions!(define_create_import);
