//! How a node reaches the end of the chain, and when it counts as being there.

mod applier;
mod status;
mod tracker;

pub use self::applier::FinalBlockApplier;
pub(crate) use self::status::{StatusPublisher, create_local_status, find_epoch_start};
