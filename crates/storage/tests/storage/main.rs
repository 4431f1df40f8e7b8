//! Integration tests of the storage crate.

mod history;
mod key_value;
mod snapshot;
mod state_header;
mod state_store;
