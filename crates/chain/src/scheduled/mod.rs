//! The queues of scheduled calls in state, and the order in which a block runs them.

mod due_calls;
mod queue;

pub use self::due_calls::DueCalls;
pub use self::queue::{
    WaitReason, find_wait_reason, list_first_calls, list_scheduled_calls, read_scheduled_call,
};
