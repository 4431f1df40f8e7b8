//! The stored form of a tree. A *leaf page* is the records of a small subtree. An *index page* is
//! a connected group of inner nodes in preorder, with a [`PageReference`] for each page below it.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::Summary;

/// One of the two logs that pages are appended to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Stream {
    /// Index pages, and leaf pages that changed recently.
    Young,
    /// Leaf pages that outlived their segment, or were imported.
    Old,
}

impl Stream {
    /// Both streams.
    pub const ALL: [Self; 2] = [Self::Young, Self::Old];
}

/// Where a page is stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Location {
    /// The log.
    pub stream: Stream,
    /// The file of that log. Later files have higher ids.
    pub segment_id: u32,
    /// The start in that file.
    pub offset: u32,
    /// The stored length.
    pub length: u32,
}

/// One segment id for each [`Stream`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SegmentIds {
    /// The id in [`Stream::Young`].
    pub young: u32,
    /// The id in [`Stream::Old`].
    pub old: u32,
}

impl SegmentIds {
    /// The oldest segments of a subtree without pages.
    pub const NONE: Self = Self {
        young: u32::MAX,
        old: u32::MAX,
    };

    /// Returns the id in `stream`.
    pub fn get(self, stream: Stream) -> u32 {
        match stream {
            Stream::Young => self.young,
            Stream::Old => self.old,
        }
    }

    /// Returns the lower id of each stream.
    #[must_use]
    pub fn select_older(self, other: Self) -> Self {
        Self {
            young: self.young.min(other.young),
            old: self.old.min(other.old),
        }
    }

    /// Tells whether the id of either stream is below that of `other`.
    pub(crate) fn precedes(self, other: Self) -> bool {
        self.young < other.young || self.old < other.old
    }

    pub(crate) fn from_location(location: &Location) -> Self {
        let mut ids = Self::NONE;
        match location.stream {
            Stream::Young => ids.young = location.segment_id,
            Stream::Old => ids.old = location.segment_id,
        }
        ids
    }
}

/// The stored length of a subtree's pages.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct StoredBytes {
    /// The total of the leaf pages.
    pub leaf_bytes: u64,
    /// The total of the index pages.
    pub index_bytes: u64,
}

impl StoredBytes {
    pub(crate) fn combine(self, other: Self) -> Self {
        Self {
            leaf_bytes: self.leaf_bytes.saturating_add(other.leaf_bytes),
            index_bytes: self.index_bytes.saturating_add(other.index_bytes),
        }
    }
}

/// What a parent knows about a page and the pages below it. Garbage collection needs no other
/// accounting, because the root's reference covers the whole tree.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct PageReference {
    pub summary: Summary,
    /// 0 for a leaf page. An index page is higher than all pages below it.
    pub height: u8,
    pub location: Location,
    pub oldest_segments: SegmentIds,
    pub stored_bytes: StoredBytes,
}

impl PageReference {
    pub fn is_leaf(&self) -> bool {
        self.height == 0
    }
}
