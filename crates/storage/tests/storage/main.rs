//! Integration tests of the storage crate.

mod history;
mod lineage;
mod snapshot;
mod state_header;
mod state_migration;
mod state_store;
