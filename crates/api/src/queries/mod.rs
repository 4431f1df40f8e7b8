//! Reads of final blocks and state, and their caches and indexes.

pub(crate) mod abi_cache;
pub(crate) mod block_cache;
pub(crate) mod block_loader;
pub(crate) mod branch_check;
pub(crate) mod event_topics;
pub(crate) mod final_head;
pub(crate) mod head_state;
pub(crate) mod indexed_block;
pub(crate) mod indexes;
mod limit_text;
pub(crate) mod postings;
pub(crate) mod receipts;
pub(crate) mod state_source;
pub(crate) mod topic_coverage;
pub(crate) mod topic_source;
