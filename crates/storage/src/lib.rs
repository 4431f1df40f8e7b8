//! Final blocks, durable state, indexes and snapshots.

pub mod key_value;
mod state_store;

pub use key_value::{FjallStore, KeyValueStore, MemoryStore};
pub use state_store::StateStore;
