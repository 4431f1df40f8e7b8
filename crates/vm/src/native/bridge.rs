//! Transitions between the host and WebAssembly: into an action, and out to its [`Frame`].

use std::ptr::NonNull;

use meterchain_types::{ErrorCode, LocalFault, Rules};
use wasmtime::{Caller, Linker, Memory, Store, Trap, TypedFunc};

use crate::frame::{Frame, GuestMemory};
use crate::imports::{HOST_MODULE, METER_MODULE, flatten_results, list_host_functions};
use crate::{Halt, to_fault};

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
            Err(classify_trap(&error, frame.session.call.rules)?.into())
        }
    }
}

/// Maps the traps that WebAssembly defines to error codes. Anything else, such as exhaustion of
/// the native stack, depends on this machine and is a local fault.
fn classify_trap(error: &wasmtime::Error, rules: &Rules) -> Result<ErrorCode, LocalFault> {
    match error.downcast_ref::<Trap>() {
        Some(Trap::UnreachableCodeReached) => Ok(ErrorCode::Unreachable),
        Some(Trap::MemoryOutOfBounds) => Ok(ErrorCode::MemoryOutOfBounds),
        Some(Trap::IntegerOverflow) if rules.rejects_every_overflow => {
            Ok(ErrorCode::ArithmeticOverflow)
        }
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

#[inline]
fn call_host<R>(
    name: &'static str,
    caller: Caller<'_, StoreData>,
    counter: i64,
    function: impl FnOnce(&mut Frame<'_, '_>, GuestMemory<'_>) -> Result<R, Halt>,
) -> wasmtime::Result<(R, i64)> {
    access_frame(caller, |caller, call, frame| {
        frame.call_host(
            name,
            GuestMemory(call.memory.data_mut(caller)),
            counter,
            function,
        )
    })
}

fn check_counter(caller: Caller<'_, StoreData>, counter_bits: f64) -> wasmtime::Result<i64> {
    access_frame(caller, |_, _, frame| {
        frame.session.check_counter(counter_bits)
    })
}

fn grow_memory(
    caller: Caller<'_, StoreData>,
    page_count: u32,
    counter: i64,
) -> wasmtime::Result<(i32, i64)> {
    access_frame(caller, |caller, call, frame| {
        let previous_pages = call.memory.size(&*caller);
        let (result, counter) = (frame.session).charge_growth(
            previous_pages,
            call.maximum_pages,
            page_count,
            counter,
        )?;
        if result >= 0 {
            (call.memory.grow(caller, page_count.into())).map_err(to_fault)?;
        }
        Ok((result, counter))
    })
}

macro_rules! define_create_linker {
    ($($name:ident($($parameter:ident: $type:ty),*) $(-> $result:ty)?;)*) => {
        pub(super) fn create_linker(engine: &wasmtime::Engine) -> wasmtime::Result<Linker<StoreData>> {
            let mut linker = Linker::new(engine);
            linker.func_wrap(METER_MODULE, "check_counter", check_counter)?;
            linker.func_wrap(METER_MODULE, "grow_memory", grow_memory)?;
            $(linker.func_wrap(
                HOST_MODULE,
                stringify!($name),
                |caller: Caller<'_, StoreData>, $($parameter: $type,)* counter: i64| {
                    call_host(stringify!($name), caller, counter, |frame, memory| frame.$name(memory, $($parameter),*))
                        .map(flatten_results!($($result)?))
                },
            )?;)*
            Ok(linker)
        }
    };
}

list_host_functions!(define_create_linker);
