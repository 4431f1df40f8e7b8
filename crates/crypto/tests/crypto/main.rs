//! Integration tests of the crypto crate.

mod seed_proof;
mod signatures;
mod threshold;
