//! The receiving side of the block stream.

mod assembly;
mod receiver;
mod sender;

pub(crate) use receiver::{StreamEvent, StreamReceiver};
pub(crate) use sender::StreamSender;
