//! Runs contracts on a dedicated stack, so that the calling thread's stack size is irrelevant.

use std::cell::Cell;

use corosensei::stack::DefaultStack;
use meterchain_types::LocalFault;

use crate::to_fault;

/// Native stack that wasmtime lets one contract use: 128 bytes for each of the
/// [`crate::limits::MAX_STACK_UNITS`]. Reaching it would be a local fault.
pub(crate) const WASM_STACK_BYTES: usize = 32 << 20;

/// Address space of the dedicated stack; only pages that were used are resident. It covers the
/// calling contracts, the innermost contract and the host's frames.
const STACK_BYTES: usize = 2 * WASM_STACK_BYTES + (8 << 20);

thread_local! {
    static STACK: Cell<Option<DefaultStack>> = const { Cell::new(None) };
}

/// Calls `function` on this thread's dedicated stack.
pub(crate) fn run_on_stack<R>(function: impl FnOnce() -> R) -> Result<R, LocalFault> {
    let mut stack = match STACK.take() {
        Some(stack) => stack,
        None => DefaultStack::new(STACK_BYTES).map_err(to_fault)?,
    };
    let result = corosensei::on_stack(&mut stack, function);
    STACK.set(Some(stack));
    Ok(result)
}
