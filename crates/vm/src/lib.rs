//! Deterministic, metered execution of WebAssembly contracts.
//!
//! A module is validated against fixed limits, rewritten to count its own fuel and stack use, and
//! compiled with wasmtime. No result depends on wasmtime's own limits or messages, so results are
//! equal across builds and machines. `docs/contract-engine.md` is the specification.

#![cfg_attr(
    not(test),
    deny(
        clippy::disallowed_methods,
        clippy::disallowed_types,
        clippy::arithmetic_side_effects,
        clippy::as_conversions
    )
)]

mod bridge;
mod compiler;
mod counter;
mod engine;
mod frame;
pub mod fuel;
mod host;
mod imports;
mod instance;
pub mod instrument;
pub mod limits;
mod memory_image;
mod native_stack;
mod session;
mod validate;

pub use engine::Engine;
pub use host::{Call, Execution, Halt, Host};
pub use validate::{ValidationError, compute_deployment_interval, validate_module};

/// Converts a failure of wasmtime or the operating system into a local fault.
fn to_fault(error: impl std::fmt::Display) -> meterchain_types::LocalFault {
    meterchain_types::LocalFault::Engine(format!("{error:#}"))
}

/// Converts a count or an index. A value out of range fails every later limit or bounds check.
fn to_usize(value: impl TryInto<usize>) -> usize {
    value.try_into().unwrap_or(usize::MAX)
}
