//! What follows final blocks: subscriptions, and transactions until they are final.

pub(crate) mod history_lookup;
mod min_heights;
pub(crate) mod remote_feed;
pub(crate) mod remote_lookup;
pub(crate) mod submission;
pub(crate) mod subscription;
pub(crate) mod subscription_wait;
pub(crate) mod transaction_filter;
pub(crate) mod transaction_tracker;
