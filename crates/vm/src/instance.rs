//! Runs one action in a wasmtime instance and connects host functions to its [`Frame`].

use std::ptr::NonNull;

use meterchain_types::{ErrorCode, LocalFault};
use wasmtime::{Caller, Extern, Global, Memory, ModuleExport, Store, Trap};

use crate::compiler::CompiledContract;
use crate::frame::{Frame, GuestMemory};
use crate::{Halt, fuel, to_fault, to_usize};

/// What host functions reach through their `Caller`.
#[derive(Default)]
pub(crate) struct StoreData {
    /// Set only while [`run_instance`] is inside the action.
    active_call: Option<ActiveCall>,
}

#[derive(Clone, Copy)]
struct ActiveCall {
    /// Store data must be `'static`, so the frame's lifetimes are erased.
    frame: NonNull<Frame<'static, 'static>>,
    memory: Memory,
    maximum_pages: u64,
    fuel_global: Global,
    stack_global: Global,
}

/// Runs `action` in a fresh instance of `contract`.
pub(crate) fn run_instance(
    contract: &CompiledContract,
    action: &ModuleExport,
    frame: &mut Frame<'_, '_>,
    stack_units: i32,
) -> Result<(), Halt> {
    let mut store = Store::new(
        contract.linked_module.module().engine(),
        StoreData::default(),
    );
    let instance = contract
        .linked_module
        .instantiate(&mut store)
        .map_err(to_fault)?;
    let [
        Some(Extern::Func(function)),
        Some(Extern::Memory(memory)),
        Some(Extern::Global(fuel_global)),
        Some(Extern::Global(stack_global)),
    ] = [
        action,
        &contract.memory,
        &contract.fuel_global,
        &contract.stack_global,
    ]
    .map(|export| instance.get_module_export(&mut store, export))
    else {
        return Err(to_fault("instance lacks an export of its module").into());
    };
    let function = function.typed::<(), ()>(&store).map_err(to_fault)?;
    fuel_global
        .set(&mut store, frame.session.get_remaining_fuel()?.into())
        .map_err(to_fault)?;
    stack_global
        .set(&mut store, stack_units.into())
        .map_err(to_fault)?;

    store.data_mut().active_call = Some(ActiveCall {
        frame: NonNull::from(&mut *frame).cast(),
        memory,
        maximum_pages: contract.maximum_pages,
        fuel_global,
        stack_global,
    });
    let result = function.call(&mut store, ());
    store.data_mut().active_call = None;

    match result.map_err(wasmtime::Error::downcast::<Halt>) {
        Ok(()) => Ok(frame
            .session
            .set_remaining_fuel(fuel_global.get(&mut store).unwrap_i64())?),
        Err(Ok(halt)) => Err(halt),
        Err(Err(error)) => {
            let has_overflowed = stack_global.get(&mut store).unwrap_i32() < 0;
            frame.session.round_up_fuel();
            Err(classify_trap(&error, has_overflowed)?.into())
        }
    }
}

/// Maps the traps that WebAssembly defines to error codes. Anything else, such as exhaustion of
/// the native stack, depends on this machine and is a local fault.
fn classify_trap(error: &wasmtime::Error, has_overflowed: bool) -> Result<ErrorCode, LocalFault> {
    match error.downcast_ref::<Trap>() {
        Some(Trap::UnreachableCodeReached) if has_overflowed => Ok(ErrorCode::StackOverflow),
        Some(Trap::UnreachableCodeReached) => Ok(ErrorCode::Unreachable),
        Some(Trap::MemoryOutOfBounds) => Ok(ErrorCode::MemoryOutOfBounds),
        Some(
            Trap::IntegerOverflow | Trap::IntegerDivisionByZero | Trap::BadConversionToInteger,
        ) => Ok(ErrorCode::InvalidArithmetic),
        Some(Trap::TableOutOfBounds | Trap::IndirectCallToNull | Trap::BadSignature) => {
            Ok(ErrorCode::InvalidIndirectCall)
        }
        _ => Err(to_fault(error)),
    }
}

/// Runs `function` with the active frame, whose fuel total is current during the call.
fn enter_host<R>(
    caller: &mut Caller<'_, StoreData>,
    function: impl FnOnce(
        &mut Caller<'_, StoreData>,
        &ActiveCall,
        &mut Frame<'_, '_>,
    ) -> Result<R, Halt>,
) -> Result<R, Halt> {
    let mut call = caller
        .data()
        .active_call
        .ok_or_else(|| to_fault("host function called outside an action"))?;
    #[expect(unsafe_code, reason = "wasmtime store data cannot borrow")]
    // SAFETY: `run_instance` derives the pointer from an exclusive borrow that it does not use
    // until the action has returned. An instance is never re-entered, so only one host function
    // holds the reference. `function` is generic over the lifetimes and cannot retain it.
    let frame = unsafe { call.frame.as_mut() };
    frame
        .session
        .set_remaining_fuel(call.fuel_global.get(&mut *caller).unwrap_i64())?;
    frame.stack_units = call.stack_global.get(&mut *caller).unwrap_i32();
    let result = function(caller, &call, frame)?;
    call.fuel_global
        .set(caller, frame.session.get_remaining_fuel()?.into())
        .map_err(to_fault)?;
    Ok(result)
}

/// Runs a function of the host interface.
pub(crate) fn call_host<R>(
    mut caller: Caller<'_, StoreData>,
    function: impl FnOnce(&mut Frame<'_, '_>, GuestMemory<'_>) -> Result<R, Halt>,
) -> wasmtime::Result<R> {
    Ok(enter_host(&mut caller, |caller, call, frame| {
        frame.session.charge_fuel(fuel::HOST_CALL)?;
        function(frame, GuestMemory(call.memory.data_mut(caller)))
    })?)
}

/// Called by instrumented code whose counter is negative.
pub(crate) fn check_fuel(mut caller: Caller<'_, StoreData>) -> wasmtime::Result<()> {
    Ok(enter_host(&mut caller, |_, _, frame| {
        frame.session.charge_fuel(0)
    })?)
}

/// Replaces `memory.grow`, which would report a failed allocation to the contract as -1.
pub(crate) fn grow_memory(
    mut caller: Caller<'_, StoreData>,
    page_count: u32,
) -> wasmtime::Result<i32> {
    Ok(enter_host(&mut caller, |caller, call, frame| {
        let previous_pages = call.memory.size(&*caller);
        if previous_pages.saturating_add(page_count.into()) > call.maximum_pages {
            return Ok(-1);
        }
        if page_count > 0 {
            frame
                .session
                .charge_fuel(fuel::GROW_MEMORY.compute_fuel(to_usize(page_count)))?;
            call.memory
                .grow(caller, page_count.into())
                .map_err(to_fault)?;
        }
        Ok(i32::try_from(previous_pages).map_err(to_fault)?)
    })?)
}
