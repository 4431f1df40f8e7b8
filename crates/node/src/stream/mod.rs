//! The block stream: sending, feedback, repair and reassembly.

mod assembly;
mod dissemination;
mod feedback;
mod fragments;
mod publisher;
mod receiver;
mod repair;
mod sender;

pub(crate) use feedback::{StreamFeedback, report_early_vote, sum_bills_us};
pub(crate) use publisher::StreamPublisher;
pub(crate) use receiver::{StreamEvent, StreamReceiver};
pub(crate) use sender::StreamSender;
