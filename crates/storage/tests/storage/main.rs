//! Integration tests of the storage crate.

mod history;
