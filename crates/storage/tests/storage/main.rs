//! Integration tests of the storage crate.

mod archive_stores;
mod history;
mod snapshot;
mod state_header;
mod state_migration;
mod state_store;
