//! The nodes of a tree in memory.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use meterchain_types::{Commitment, Hash};
use triomphe::ThinArc;

use crate::{
    Record, SegmentIds,
    hashing::{EMPTY_HASH, hash_bucket, hash_inner, hash_leaf},
    pager::Page,
};

const CACHE_LINE_BYTES: usize = 64;
/// A subtree of the ordered tree with records of at most this length is one bucket. The limit is
/// part of the root's definition.
pub(crate) const MAX_BUCKET_BYTES: usize = 1024;

/// The reference counts and the unused end of an allocation.
const ALLOCATION_OVERHEAD_BYTES: usize = 24;
/// The same for a bucket, whose size class is coarser.
const BUCKET_OVERHEAD_BYTES: usize = 128;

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
    /// The summary of a tree without entries.
    pub const EMPTY: Self = Self {
        hash: EMPTY_HASH,
        entry_count: 0,
        byte_count: 0,
    };

    pub(crate) fn from_root(root: Option<&Node>) -> Self {
        root.map_or(Self::EMPTY, Node::get_summary)
    }

    /// Combines two subtrees whose sort keys first differ at `bit_index`.
    pub(crate) fn join(commitment: Commitment, bit_index: u16, left: &Self, right: &Self) -> Self {
        Self {
            hash: hash_inner(commitment, bit_index, &left.hash, &right.hash),
            entry_count: left.entry_count.saturating_add(right.entry_count),
            byte_count: left.byte_count.saturating_add(right.byte_count),
        }
    }
}

/// A record with the key by which its tree sorts it: the record's key, or the hash of that key.
#[derive(Clone, Copy)]
pub(crate) struct Entry<'a> {
    pub sort_key: &'a [u8],
    /// Empty in an update that removes the key.
    pub record: &'a [u8],
}

/// A subtree with at least one entry.
#[derive(Clone)]
pub(crate) enum Node {
    Bucket(Bucket),
    Inner(triomphe::Arc<Inner>),
    /// A stored subtree, which may not be in memory.
    Page(Arc<Page>),
}

/// A lookup reads only the first two fields, so they share a cache line with the reference count.
#[repr(C)]
pub(crate) struct Inner {
    /// The first bit at which the sort keys are not all equal. It selects the child.
    pub bit_index: u16,
    pub children: [Node; 2],
    pub summary: Summary,
    memory_bytes: usize,
    oldest_segments: SegmentIds,
    /// Fills the allocation to 128 bytes, which allocators align to cache lines.
    _padding: [u8; 16],
}

impl Node {
    /// Creates an inner node whose `summary` is known.
    pub fn new_inner(bit_index: u16, children: [Node; 2], summary: Summary) -> Self {
        let [left, right] = &children;
        Self::Inner(triomphe::Arc::new(Inner {
            memory_bytes: (left.get_memory_bytes())
                .saturating_add(right.get_memory_bytes())
                .saturating_add(const { size_of::<Inner>() + size_of::<usize>() }),
            oldest_segments: (left.get_oldest_segments()).select_older(right.get_oldest_segments()),
            _padding: [0; 16],
            bit_index,
            children,
            summary,
        }))
    }

    /// Creates and hashes an inner node.
    pub fn hash_children(commitment: Commitment, bit_index: u16, children: [Node; 2]) -> Self {
        let [left, right] = children.each_ref().map(Node::get_summary);
        let summary = Summary::join(commitment, bit_index, &left, &right);
        Self::new_inner(bit_index, children, summary)
    }

    pub fn get_summary(&self) -> Summary {
        match self {
            Self::Bucket(bucket) => bucket.0.header.header,
            Self::Inner(inner) => inner.summary,
            Self::Page(page) => page.reference.summary,
        }
    }

    /// Returns the value of `key`, if this node is a bucket that holds it.
    pub fn find_value(&self, key: &[u8]) -> Option<&[u8]> {
        match self {
            Self::Bucket(bucket) => bucket.find_value(key),
            _ => None,
        }
    }

    /// Estimates the memory of the nodes down to, but not inside, the pages.
    pub fn get_memory_bytes(&self) -> usize {
        match self {
            Self::Bucket(bucket) => bucket.0.slice.len().saturating_add(BUCKET_OVERHEAD_BYTES),
            Self::Inner(inner) => inner.memory_bytes,
            Self::Page(_) => const { size_of::<Page>() + ALLOCATION_OVERHEAD_BYTES },
        }
    }

    /// Returns the oldest segments that hold a page of this subtree.
    pub fn get_oldest_segments(&self) -> SegmentIds {
        match self {
            Self::Bucket(_) => SegmentIds::NONE,
            Self::Inner(inner) => inner.oldest_segments,
            Self::Page(page) => page.reference.oldest_segments,
        }
    }
}

/// A leaf, in one allocation. In the ordered tree it holds records in key order. In the hashed
/// tree it holds a key hash, followed by one record.
#[derive(Clone)]
pub(crate) struct Bucket(ThinArc<Summary, u8>);

impl Bucket {
    /// Returns where the bucket is, without reading it.
    pub fn get_address(&self) -> *const u8 {
        self.0.heap_ptr().cast()
    }

    /// Creates a leaf of the ordered tree.
    pub fn from_records(records: &[u8], entry_count: usize) -> Self {
        let summary = Summary {
            hash: hash_bucket(records),
            entry_count,
            byte_count: records.len(),
        };
        Self(ThinArc::from_header_and_slice(summary, records))
    }

    /// Creates a leaf of the hashed tree.
    pub fn from_hashed_entry(entry: &Entry<'_>) -> Self {
        let key_hash = Hash(entry.sort_key.try_into().expect("the sort key is a hash"));
        let record = Record::read(&mut { entry.record }).expect("the record is complete");
        let summary = Summary {
            hash: hash_leaf(&key_hash, &Hash::of_bytes(record.value)),
            entry_count: 1,
            byte_count: entry.record.len(),
        };
        let mut contents = smallvec::SmallVec::<[u8; 256]>::from_slice(entry.sort_key);
        contents.extend_from_slice(entry.record);
        Self(ThinArc::from_header_and_slice(summary, &contents))
    }

    /// Returns the key hash, which is empty in the ordered tree, and the records.
    fn split_contents(&self) -> (&[u8], &[u8]) {
        let contents = &self.0.slice;
        contents.split_at((contents.len()).saturating_sub(self.0.header.header.byte_count))
    }

    pub fn get_records(&self) -> &[u8] {
        self.split_contents().1
    }

    pub fn iter_entries(&self) -> impl Iterator<Item = Entry<'_>> {
        let (key_hash, records) = self.split_contents();
        Record::iter(records).map(move |record| Entry {
            sort_key: if key_hash.is_empty() {
                record.key
            } else {
                key_hash
            },
            record: record.encoded,
        })
    }

    pub fn get_first_sort_key(&self) -> &[u8] {
        let entry = self.iter_entries().next();
        entry.expect("a bucket has an entry").sort_key
    }

    pub fn find_value(&self, key: &[u8]) -> Option<&[u8]> {
        self.prefetch();
        Record::iter(self.get_records())
            .find(|record| are_keys_equal(record.key, key))
            .map(|record| record.value)
    }

    /// Loads the bucket's cache lines in parallel. Parsing would miss them one after another.
    pub fn prefetch(&self) {
        let line_starts = self
            .0
            .slice
            .iter()
            .take(MAX_BUCKET_BYTES)
            .step_by(CACHE_LINE_BYTES);
        std::hint::black_box(line_starts.fold(0, |bits, byte| bits | byte));
    }
}

/// Adjacent keys differ near their ends, so comparing those first saves most calls to `memcmp`.
#[inline]
pub(crate) fn are_keys_equal(left: &[u8], right: &[u8]) -> bool {
    left.last_chunk::<8>() == right.last_chunk() && left == right
}
