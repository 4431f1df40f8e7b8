//! Immutable key-value states with a Merkle root and proofs.
//!
//! A state is a crit-bit tree in key order, whose leaves are *buckets* of adjacent entries.
//! `docs/reference/state.md` specifies its root. While a chain runs protocol version 1, each state
//! also has a tree in the order of the key hashes, which the same code maintains.
//!
//! [`State::apply`] copies the nodes that it changes and shares the others, so a speculative state
//! costs only its changes. A [`Checkpoint`] cuts the changed nodes into *pages* and stores them.
//! Pages are loaded on demand, checked against the hash in their parent, and evicted by the [`Pager`].

#![cfg_attr(
    not(test),
    deny(
        clippy::disallowed_methods,
        clippy::disallowed_types,
        clippy::arithmetic_side_effects,
        clippy::as_conversions
    )
)]

mod batch_lookup;
mod bulk_load;
mod changes;
mod checkpoint;
mod hashing;
mod key_bits;
mod lookup;
mod multiproof;
mod node;
mod page;
mod page_builder;
mod page_encoding;
mod pager;
mod past_state;
mod path;
mod prefetch;
mod proof;
mod reclaim;
mod record;
mod scan;
mod state;
mod subtree;
mod tree;
mod update;

pub use bulk_load::StateBuilder;
pub use changes::ChangeSet;
pub use checkpoint::{Checkpoint, PendingCheckpoint, StoredState};
pub use lookup::KeyPath;
pub use multiproof::{MultiProof, PartialState, StateRead};
pub use node::Summary;
pub use page::{Location, SegmentIds, StoredBytes, Stream};
pub use page_builder::PageWriter;
pub use pager::{Lease, PageReader, Pager, get_disk_wait_count};
pub use past_state::PastState;
pub use path::{InvalidPath, Path};
pub use prefetch::PrefetchingReader;
pub use proof::{Proof, ProofEnd, ProofEntry, ProofLeaf, ProofStep};
pub use record::{MAX_KEY_BYTES, Record, decode_records};
pub use scan::ScanOrder;
pub use state::{State, StateReader, WriteSet};
pub use subtree::{InvalidSubtree, Subtree, combine_subtrees};
