//! Deterministic, metered execution of WebAssembly contracts.
//!
//! A module is validated against fixed limits, rewritten to count its own fuel and stack use, and
//! then interpreted with wasmi or compiled with wasmtime. No result depends on either one's limits
//! or messages, so results are equal across builds and machines.
//! `docs/reference/contract-engine.md` is the specification.

#![cfg_attr(
    not(test),
    deny(
        clippy::disallowed_methods,
        clippy::disallowed_types,
        clippy::arithmetic_side_effects,
        clippy::as_conversions
    )
)]

mod block_usage;
mod code_cache;
mod compile_queue;
mod compile_trigger;
mod compiler_process;
mod contract;
mod counter;
pub mod debug_log;
mod deferred_call;
mod draw;
mod engine;
mod frame;
pub mod fuel;
mod host;
mod imports;
mod instance;
pub mod instrument;
mod interpreter;
mod leading_calls;
pub mod limits;
mod memory_image;
mod native;
mod native_stack;
mod path_budget;
mod session;
mod ticket;
mod validate;

pub use block_usage::CodeUse;
pub use compile_queue::{MAX_PREFETCH_BYTES, MAX_PREFETCH_COUNT};
pub use compiler_process::CompilerProcess;
pub use contract::ModuleSize;
pub use debug_log::LogEntry;
pub use engine::{Compilation, DEFAULT_CACHE_BYTES, Engine};
pub use host::{Call, Execution, FuelScope, Halt, Host, ResourceCharge, RowValue, ScanDirection};
pub use validate::{ModuleSummary, ValidationError, validate_module};

/// Converts a failure of wasmtime, wasmi or the operating system into a local fault.
fn to_fault(error: impl std::fmt::Display) -> meterchain_types::LocalFault {
    meterchain_types::LocalFault::Engine(format!("{error:#}"))
}

/// Converts a count or an index. A value out of range fails every later limit or bounds check.
fn to_usize(value: impl TryInto<usize>) -> usize {
    value.try_into().unwrap_or(usize::MAX)
}
