//! The receiving side of the block stream.

mod assembly;
mod receiver;

pub(crate) use receiver::{StreamEvent, StreamReceiver};
