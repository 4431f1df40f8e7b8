//! The Merkle tree behind a block's state root.

/// How the state root is computed. `docs/reference/state.md` specifies both trees.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Commitment {
    /// A tree over the hashes of the keys, with one entry in each leaf.
    Hashed,
    /// A tree over the keys themselves, with up to 1 KiB of adjacent entries in each leaf.
    Ordered,
}
