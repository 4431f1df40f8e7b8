//! Pages in memory, and the rule that decides which kind of page a subtree has.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use meterchain_types::Hash;

use crate::{
    Path,
    branch::Branch,
    bucket::{Bucket, LeafList},
    hashing::EMPTY_HASH,
};

// These limits are part of the stored layout. They have no effect on the root.
const MAX_BUCKET_ENTRIES: usize = 24;
const MAX_BUCKET_BYTES: usize = 4096;

/// The hash and size of a subtree.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    serde::Serialize,
    serde::Deserialize,
)]
pub struct Summary {
    /// The Merkle hash.
    pub hash: Hash,
    /// The number of entries.
    pub entry_count: usize,
    /// The encoded length of the entries.
    pub byte_count: usize,
}

impl Summary {
    /// The summary of a subtree without entries.
    pub const EMPTY: Self = Self {
        hash: EMPTY_HASH,
        entry_count: 0,
        byte_count: 0,
    };

    pub(crate) fn from_node(node: Option<&Node>) -> Self {
        node.map_or(Self::EMPTY, Node::get_summary)
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.hash == EMPTY_HASH
    }

    /// The layout depends on the contents alone, so equal subtrees have equal pages in every
    /// checkpoint.
    pub(crate) fn fits_bucket(&self) -> bool {
        self.entry_count <= 1
            || (self.entry_count <= MAX_BUCKET_ENTRIES && self.byte_count <= MAX_BUCKET_BYTES)
    }
}

/// The top page of a subtree that has at least one entry.
#[derive(Clone)]
pub(crate) enum Node {
    Bucket(Bucket),
    Branch(Arc<Branch>),
}

impl Node {
    /// Decodes the stored page of `path`. Returns `None` unless it has the `expected` summary.
    pub fn decode(page: Bytes, path: Path, expected: &Summary) -> Option<Self> {
        let node = if expected.fits_bucket() {
            LeafList::decode(page.into(), path)
                .ok()?
                .build_node(path, 0)?
        } else {
            let summaries = borsh::from_slice(&page).ok()?;
            Self::Branch(Arc::new(Branch::from_summaries(path, summaries)))
        };
        (node.get_summary() == *expected).then_some(node)
    }

    pub fn encode(&self) -> Bytes {
        match self {
            Self::Bucket(bucket) => Bytes::copy_from_slice(bucket.get_contents().1),
            Self::Branch(branch) => branch.encode(),
        }
    }

    pub fn get_summary(&self) -> Summary {
        match self {
            Self::Bucket(bucket) => bucket.header().summary,
            Self::Branch(branch) => branch.get_summary(),
        }
    }

    /// Returns the version of the state that created the page, or 0 for a loaded page.
    pub fn get_version(&self) -> u64 {
        match self {
            Self::Bucket(bucket) => bucket.header().version,
            Self::Branch(branch) => branch.version,
        }
    }
}
