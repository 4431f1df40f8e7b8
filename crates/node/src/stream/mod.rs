//! The block stream: sending, flow control, repair and reassembly.

mod assembly;
mod feedback;
mod flow_control;
mod receiver;
mod sender;

pub(crate) use feedback::StreamFeedback;
pub(crate) use receiver::{StreamEvent, StreamReceiver};
pub(crate) use sender::{StepAllowance, StreamSender};
