//! What follows final blocks: subscriptions, and transactions until they are final.

pub(crate) mod block_loader;
pub(crate) mod delivery;
pub(crate) mod submission;
pub(crate) mod subscription;
pub(crate) mod subscription_wait;
pub(crate) mod transaction_filter;
pub(crate) mod transaction_tracker;
