//! Tests of the mempool against real blocks.

mod admission;
mod authorization;
mod cold_reads;
mod finalization;
mod fixture;
mod idempotency;
mod overload;
mod passkeys;
mod scheduling;
mod selection;
mod slow_draws;
mod starvation;
mod throttle;
