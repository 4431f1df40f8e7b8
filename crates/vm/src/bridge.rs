//! Transitions between the host and WebAssembly: into an action, and out to its [`Frame`].

use std::ptr::NonNull;

use meterchain_types::{ErrorCode, LocalFault};
use wasmtime::{Caller, Memory, Store, Trap, TypedFunc};

use crate::counter::STACK_OVERFLOW_BIT;
use crate::frame::{Frame, GuestMemory};
use crate::{Halt, fuel, to_fault, to_usize};

/// What host functions reach through their `Caller`.
#[derive(Default)]
pub(crate) struct StoreData {
    /// Set only while [`call_action`] is inside the action.
    active_call: Option<ActiveCall>,
}

#[derive(Clone, Copy)]
struct ActiveCall {
    /// Store data must be `'static`, so the frame's lifetimes are erased.
    frame: NonNull<Frame<'static, 'static>>,
    memory: Memory,
    maximum_pages: u64,
}

/// Calls `function`, whose host calls go to `frame`.
pub(crate) fn call_action(
    store: &mut Store<StoreData>,
    function: &TypedFunc<i64, i64>,
    memory: Memory,
    maximum_pages: u64,
    frame: &mut Frame<'_, '_>,
) -> Result<(), Halt> {
    let counter = frame.session.get_counter()?;

    store.data_mut().active_call = Some(ActiveCall {
        frame: NonNull::from(&mut *frame).cast(),
        memory,
        maximum_pages,
    });
    let result = function.call(&mut *store, counter);
    store.data_mut().active_call = None;

    match result.map_err(wasmtime::Error::downcast::<Halt>) {
        Ok(counter) => Ok(frame.session.set_counter(counter)?),
        Err(Ok(halt)) => Err(halt),
        Err(Err(error)) => {
            frame.session.round_up_fuel();
            Err(classify_trap(&error)?.into())
        }
    }
}

/// Maps the traps that WebAssembly defines to error codes. Anything else, such as exhaustion of
/// the native stack, depends on this machine and is a local fault.
fn classify_trap(error: &wasmtime::Error) -> Result<ErrorCode, LocalFault> {
    match error.downcast_ref::<Trap>() {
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

/// Runs `function` with the frame of the action in progress.
#[inline]
fn access_frame<R>(
    mut caller: Caller<'_, StoreData>,
    function: impl FnOnce(
        &mut Caller<'_, StoreData>,
        &ActiveCall,
        &mut Frame<'_, '_>,
    ) -> Result<R, Halt>,
) -> wasmtime::Result<R> {
    let Some(mut call) = caller.data().active_call else {
        wasmtime::bail!("host function called outside an action");
    };
    #[expect(unsafe_code, reason = "wasmtime store data cannot borrow")]
    // SAFETY: the pointer derives from an exclusive borrow that is not used until the action has
    // returned. An instance is never re-entered, so only one host function holds the reference.
    // `function` is generic over the lifetimes and cannot retain it.
    let frame = unsafe { call.frame.as_mut() };
    Ok(function(&mut caller, &call, frame)?)
}

/// Runs a function of the host interface; returns its result and the updated counter.
#[inline]
pub(crate) fn call_host<R>(
    caller: Caller<'_, StoreData>,
    counter: i64,
    function: impl FnOnce(&mut Frame<'_, '_>, GuestMemory<'_>) -> Result<R, Halt>,
) -> wasmtime::Result<(R, i64)> {
    access_frame(caller, |caller, call, frame| {
        frame.session.set_counter(counter)?;
        frame.session.charge_fuel(fuel::HOST_CALL)?;
        let result = function(frame, GuestMemory(call.memory.data_mut(caller)))?;
        Ok((result, frame.session.get_counter()?))
    })
}

/// Called by instrumented code whose counter is negative or exceeds the stack limit, which is
/// charged like a trap. `counter_bits` is not a number but the counter's bit pattern.
pub(crate) fn check_counter(
    caller: Caller<'_, StoreData>,
    counter_bits: f64,
) -> wasmtime::Result<i64> {
    let counter = counter_bits.to_bits().cast_signed();
    access_frame(caller, |_, _, frame| {
        if counter & STACK_OVERFLOW_BIT != 0 {
            frame.session.round_up_fuel();
            return Err(ErrorCode::StackOverflow.into());
        }
        frame.session.set_counter(counter)?;
        frame.session.charge_fuel(0)?;
        Ok(frame.session.get_counter()?)
    })
}

/// Replaces `memory.grow`, which would report a failed allocation to the contract as -1.
pub(crate) fn grow_memory(
    caller: Caller<'_, StoreData>,
    page_count: u32,
    counter: i64,
) -> wasmtime::Result<(i32, i64)> {
    access_frame(caller, |caller, call, frame| {
        let previous_pages = call.memory.size(&*caller);
        if previous_pages.saturating_add(page_count.into()) > call.maximum_pages {
            return Ok((-1, counter));
        }
        frame.session.set_counter(counter)?;
        if page_count > 0 {
            frame
                .session
                .charge_fuel(fuel::GROW_MEMORY.compute_fuel(to_usize(page_count)))?;
            call.memory
                .grow(caller, page_count.into())
                .map_err(to_fault)?;
        }
        let previous_pages = i32::try_from(previous_pages).map_err(to_fault)?;
        Ok((previous_pages, frame.session.get_counter()?))
    })
}
