//! The link between a gateway and a follower: its messages, and the follower's side of it.
//!
//! A link is a WebSocket on the follower's admin address, whose binary messages are Borsh-encoded.
//! `docs/internals/gateways.md` explains it.

mod block_proofs;
mod messages;
mod output;
mod queries;
mod retained_states;
mod session;

pub use self::messages::*;
pub use self::output::ByteBudget;
pub(crate) use self::output::Output;
pub(crate) use self::retained_states::{RetainedStates, StateWindow};
pub(crate) use self::session::open_link;
