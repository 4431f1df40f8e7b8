//! Runs contracts as machine code, which wasmtime compiles.

mod bridge;
pub(crate) mod compiler;
mod instance;

pub(crate) use compiler::NativeCode;
pub(crate) use instance::NativeInstance;
