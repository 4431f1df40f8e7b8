//! The relay tree: final blocks travel from the producers down, and transactions travel up.

mod child;
mod join;
mod parent;
mod queue;
mod recent;
mod route;
mod shortcut;
mod tree;
mod uplink;

pub(crate) use child::serve_child;
pub(crate) use join::is_usable_subtree;
pub(crate) use parent::follow_parents;
pub(crate) use recent::Segment;
pub(crate) use route::{Route, is_clearly_longer};
pub(crate) use shortcut::maintain_shortcut;
pub(crate) use tree::{ParentCommand, Tree};

/// The largest heartbeat, pong or acknowledgement.
const MAX_CONTROL_FRAME_BYTES: usize = 1 << 10;
/// The most transaction bytes in one message. It exceeds the size of the largest transaction.
pub(crate) const MAX_TRANSACTION_BATCH_BYTES: usize = 1 << 20;
const _: () = assert!(MAX_TRANSACTION_BATCH_BYTES >= meterchain_types::MAX_TRANSACTION_BYTES);
