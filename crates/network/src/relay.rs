//! The relay tree: final blocks travel from the producers down, and transactions travel up.

mod child;
mod join;
mod parent;
mod queue;
mod recent;
mod tree;

pub(crate) use child::serve_child;
pub(crate) use join::is_eligible_parent;
pub(crate) use parent::follow_parents;
pub(crate) use recent::Segment;
pub(crate) use tree::{MAX_RELAYING_LAG, ParentCommand, Tree};

/// The most transaction bytes in one message. It exceeds the size of the largest transaction.
pub(crate) const MAX_TRANSACTION_BATCH_BYTES: usize = 1 << 20;
const _: () = assert!(MAX_TRANSACTION_BATCH_BYTES >= meterchain_types::MAX_TRANSACTION_BYTES);
