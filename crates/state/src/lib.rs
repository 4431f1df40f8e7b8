//! Immutable key-value states with a Merkle root and proofs.
//!
//! The root is that of a binary Merkle tree over hashed keys, which `docs/state.md` specifies.
//! The tree is kept in pages: a *branch* covers four levels, and a *bucket* holds the entries of
//! a small subtree. [`State::apply`] copies the pages that it changes and shares the others, so a
//! speculative state costs only its changes. Pages that a [`Checkpoint`] holds can be evicted
//! from memory. They are loaded on demand and checked against the hash in their parent.

#![cfg_attr(
    not(test),
    deny(
        clippy::disallowed_methods,
        clippy::disallowed_types,
        clippy::arithmetic_side_effects,
        clippy::as_conversions
    )
)]

mod branch;
mod bucket;
mod bulk_load;
mod checkpoint;
mod empty_ranges;
mod eviction;
mod hashing;
mod node;
mod overlay;
mod path;
mod prefetch;
mod proof;
mod record;
mod scan;
mod state;
mod subtree;
mod update;

pub use bulk_load::build_pages;
pub use checkpoint::{Changes, Checkpoint, CheckpointReader};
pub use node::Summary;
pub use path::{InvalidPath, Path};
pub use proof::{Proof, ProofLeaf, ProofStep};
pub use record::{MAX_KEY_BYTES, decode_records};
pub use state::{State, StateReader, WriteSet};
pub use subtree::{InvalidSubtree, Subtree, build_upper_pages};
