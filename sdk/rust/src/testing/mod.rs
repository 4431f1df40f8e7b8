//! Tests a built contract on the node's own engine, with scripted time, randomness and CPU
//! readings. Run the tests with `meterchain contract test`.
//!
//! The engine runs in a `meterchain` child process, so a test needs no other dependency.

mod bill;
mod calls;
mod chain;
mod projects;
#[doc(hidden)]
pub mod protocol;
mod receipt;
mod scheduled_call;

pub use bill::{Bill, BillItem, BillPart, ResourceUse};
pub use calls::{CallList, SigningKey};
pub use chain::TestChain;
pub use receipt::{EmittedEvent, FailedCall, Outcome, Receipt, STACK_OVERFLOW_HINT};
pub use scheduled_call::ScheduledAttempt;
