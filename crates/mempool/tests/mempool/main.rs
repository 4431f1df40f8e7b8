//! Tests of the mempool against real blocks.

mod admission;
mod finalization;
mod fixture;
mod overload;
mod scheduling;
mod selection;
