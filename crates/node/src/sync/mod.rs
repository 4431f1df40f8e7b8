//! How a node reaches the end of the chain, and when it counts as being there.

mod applier;
mod health;
mod status;

pub use self::applier::FinalBlockApplier;
pub(crate) use self::status::{StatusPublisher, create_local_status, find_epoch_start};
