//! Runs contracts with wasmi, which starts any valid module in time linear in its size.
//!
//! It runs the same instrumented module as native code does, so fuel and results are equal. wasmi
//! translates a function at its first call. Its own fuel, which also counts that translation, only
//! decides when the host is asked whether to abandon the run.

use std::ptr::NonNull;

use meterchain_types::{ErrorCode, LocalFault, Rules};
use parking_lot::Mutex;
use wasmi::{
    Caller, CompilationMode, Config, CustomFuelCosts, Engine, Error, Extern, Func, Global, Memory,
    Module, Store, TrapCode, TypedResumableCall, Val,
};

use crate::compile_trigger::CompileTrigger;
use crate::contract::PreparedModule;
use crate::frame::{Frame, GuestMemory};
use crate::imports::{flatten_results, list_host_functions};
use crate::instance::Instance;
use crate::instrument::MEMORY_EXPORT;
use crate::{Halt, to_fault};

/// More than the stack limit admits, because each frame but the last takes 65 units or more.
const MAX_RECURSION_DEPTH: usize = 10_000;
const MAX_STACK_BYTES: usize = 64 << 20;
/// wasmi's fuel between two checks for an interruption: about 0.1 ms.
const INTERRUPTION_CHECK_FUEL: u64 = 50_000;
const TRANSLATION_FUEL_PER_BYTE: u32 = 16;
const FUEL_COSTS: CustomFuelCosts = CustomFuelCosts {
    bytes_copied_per_fuel: 16,
    fuel_per_bytes_translated: TRANSLATION_FUEL_PER_BYTE,
    fuel_per_bytes_validated: 0,
};
/// An estimate of wasmi's memory per instrumented byte, and for an empty module.
const CODE_SIZE_FACTOR: usize = 4;
const EMPTY_CODE_BYTES: usize = 16 << 10;

pub(crate) struct InterpretedCode {
    /// Owns the translated functions, so each module has its own.
    engine: Engine,
    module: Module,
    pub size_bytes: usize,
    pub trigger: Mutex<CompileTrigger>,
}

struct StoreData {
    /// Set only inside an action. The store outlives the frame, so its lifetimes are erased.
    frame: Option<NonNull<Frame<'static, 'static>>>,
    memory: Option<Memory>,
    maximum_pages: u64,
}

type Context<'a> = Caller<'a, StoreData>;

impl StoreData {
    /// Runs `function` with the frame of the action in progress.
    fn access_frame<R>(
        &mut self,
        function: impl FnOnce(&mut Frame<'_, '_>) -> Result<R, Halt>,
    ) -> Result<R, Halt> {
        let mut frame = (self.frame).ok_or_else(|| to_fault("no action is in progress"))?;
        #[expect(unsafe_code, reason = "the data of a reused store cannot borrow")]
        // SAFETY: The pointer derives from an exclusive borrow that is not used until the action has
        // returned. An instance is never re-entered, so only one function holds the reference.
        // `function` is generic over the lifetimes and cannot retain it.
        function(unsafe { frame.as_mut() })
    }
}

impl wasmi::errors::HostError for Halt {}

impl InterpretedCode {
    pub fn new(module: &PreparedModule) -> Result<Self, LocalFault> {
        let engine = Engine::new(
            Config::default()
                // The source has been validated, so an invalid function would be a local fault.
                .compilation_mode(CompilationMode::Lazy)
                .consume_fuel(true)
                .fuel_cost(FUEL_COSTS)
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
            trigger: Mutex::new(CompileTrigger::new(byte_count)),
        })
    }
}

pub(crate) struct InterpretedInstance {
    store: Store<StoreData>,
    exports: wasmi::Instance,
    memory: Memory,
    /// Every mutable global, in order, with its initial value.
    globals: Vec<(Global, Val)>,
    /// Covers the translation of the action's own function, before which wasmi cannot resume.
    initial_fuel: u64,
}

impl InterpretedInstance {
    pub fn new(code: &InterpretedCode, module: &PreparedModule) -> Result<Self, LocalFault> {
        let data = StoreData {
            frame: None,
            memory: None,
            maximum_pages: module.maximum_pages,
        };
        let mut store = Store::new(&code.engine, data);
        let imports = (code.module.imports())
            .map(|import| create_import(&mut store, import.name()).map(Extern::Func))
            .collect::<Result<Vec<_>, _>>()?;
        let exports = wasmi::Instance::new(&mut store, &code.module, &imports).map_err(to_fault)?;
        let memory = (exports.get_memory(&store, MEMORY_EXPORT))
            .ok_or_else(|| to_fault("instrumented module exports no memory"))?;
        store.data_mut().memory = Some(memory);
        let globals = (module.global_exports.iter())
            .map(|name| {
                let global = exports.get_global(&store, name)?;
                Some((global, global.get(&store)))
            })
            .collect::<Option<_>>()
            .ok_or_else(|| to_fault("instrumented module lacks the export of a global"))?;
        Ok(Self {
            store,
            exports,
            memory,
            globals,
            initial_fuel: (u64::try_from(module.max_function_bytes).map_err(to_fault)?)
                .saturating_mul(TRANSLATION_FUEL_PER_BYTE.into())
                .saturating_add(INTERRUPTION_CHECK_FUEL),
        })
    }

    /// Returns the counter with which the action returns.
    fn run_to_end(&mut self, action_index: usize, counter: i64) -> Result<i64, Error> {
        let store = &mut self.store;
        let action =
            (self.exports).get_typed_func::<i64, i64>(&*store, &action_index.to_string())?;
        store.set_fuel(self.initial_fuel)?;
        let mut call = action.call_resumable(&mut *store, counter)?;
        loop {
            call = match call {
                TypedResumableCall::Finished(counter) => return Ok(counter),
                TypedResumableCall::HostTrap(call) => {
                    let halt = call.host_error().downcast_ref::<Halt>().cloned();
                    return Err(Error::host(
                        halt.unwrap_or_else(|| to_fault(call.host_error()).into()),
                    ));
                }
                TypedResumableCall::OutOfFuel(call) => {
                    (store.data_mut())
                        .access_frame(|frame| frame.session.host.check_interruption())
                        .map_err(Error::host)?;
                    store.set_fuel(call.required_fuel().saturating_add(INTERRUPTION_CHECK_FUEL))?;
                    call.resume(&mut *store)?
                }
            };
        }
    }
}

impl Instance for InterpretedInstance {
    fn get_memory(&mut self) -> &mut [u8] {
        self.memory.data_mut(&mut self.store)
    }

    fn reset_globals(&mut self) -> Result<(), LocalFault> {
        (self.globals.iter())
            .try_for_each(|(global, value)| global.set(&mut self.store, value.clone()))
            .map_err(to_fault)
    }

    fn get_first_global(&mut self) -> Option<i32> {
        self.globals.first()?.0.get(&self.store).i32()
    }

    fn call_action(&mut self, action_index: usize, frame: &mut Frame<'_, '_>) -> Result<(), Halt> {
        let counter = frame.session.get_counter()?;
        self.store.data_mut().frame = Some(NonNull::from(&mut *frame).cast());
        let result = self.run_to_end(action_index, counter);
        self.store.data_mut().frame = None;
        match result {
            Ok(counter) => Ok(frame.session.set_counter(counter)?),
            Err(error) => Err(match error.downcast_ref::<Halt>() {
                Some(halt) => halt.clone(),
                None => {
                    frame.session.round_up_fuel();
                    classify_trap(&error, frame.session.call.rules)?.into()
                }
            }),
        }
    }
}

/// Maps the traps that WebAssembly defines to error codes. Anything else is a local fault.
fn classify_trap(error: &Error, rules: &Rules) -> Result<ErrorCode, LocalFault> {
    use TrapCode::*;
    match error.as_trap_code() {
        Some(UnreachableCodeReached) => Ok(ErrorCode::Unreachable),
        Some(MemoryOutOfBounds) => Ok(ErrorCode::MemoryOutOfBounds),
        Some(IntegerOverflow) if rules.rejects_every_overflow => Ok(ErrorCode::ArithmeticOverflow),
        Some(IntegerDivisionByZero | IntegerOverflow | BadConversionToInteger) => {
            Ok(ErrorCode::InvalidArithmetic)
        }
        Some(TableOutOfBounds | IndirectCallToNull | BadSignature) => {
            Ok(ErrorCode::InvalidIndirectCall)
        }
        _ => Err(to_fault(error)),
    }
}

fn get_memory(caller: &Context<'_>) -> Result<Memory, Error> {
    (caller.data().memory).ok_or_else(|| Error::new("instrumented module exports no memory"))
}

fn call_host<R>(
    name: &'static str,
    mut caller: Context<'_>,
    counter: i64,
    function: impl FnOnce(&mut Frame<'_, '_>, GuestMemory<'_>) -> Result<R, Halt>,
) -> Result<(R, i64), Error> {
    let (bytes, data) = get_memory(&caller)?.data_and_store_mut(&mut caller);
    data.access_frame(|frame| frame.call_host(name, GuestMemory(bytes), counter, function))
        .map_err(Error::host)
}

fn check_counter(mut caller: Context<'_>, counter_bits: f64) -> Result<i64, Error> {
    (caller.data_mut())
        .access_frame(|frame| frame.session.check_counter(counter_bits))
        .map_err(Error::host)
}

fn grow_memory(
    mut caller: Context<'_>,
    page_count: u32,
    counter: i64,
) -> Result<(i32, i64), Error> {
    let memory = get_memory(&caller)?;
    let (previous_pages, data) = (memory.size(&caller), caller.data_mut());
    let maximum_pages = data.maximum_pages;
    let (result, counter) = data
        .access_frame(|frame| {
            (frame.session).charge_growth(previous_pages, maximum_pages, page_count, counter)
        })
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
            store: &mut Store<StoreData>,
            name: &str,
        ) -> Result<Func, LocalFault> {
            Ok(match name {
                "check_counter" => Func::wrap(store, check_counter),
                "grow_memory" => Func::wrap(store, grow_memory),
                $(stringify!($name) => Func::wrap(
                    store,
                    |caller: Context<'_>, $($parameter: $type,)* counter: i64| {
                        call_host(stringify!($name), caller, counter, |frame, memory| frame.$name(memory, $($parameter),*))
                            .map(flatten_results!($($result)?))
                    },
                ),)*
                _ => return Err(to_fault(format!("no host function is named {name}"))),
            })
        }
    };
}

list_host_functions!(define_create_import);
