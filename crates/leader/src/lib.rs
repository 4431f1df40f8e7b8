//! The decisions that the validity rules leave to a leader. This crate does no I/O and reads no
//! clock: callers pass in the time. Nothing here affects the validity of a block.

pub mod capacity;
pub mod cost;
pub mod fair_queue;
pub mod scheduler;
pub mod turn;
