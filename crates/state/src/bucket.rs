//! Pages that hold entries.

use std::{ops::Range, sync::Arc};

use bytemuck::{Pod, Zeroable, cast_slice};
use bytes::Bytes;
use meterchain_types::Hash;
use triomphe::ThinArc;

use crate::{
    InvalidSubtree, Path, Summary,
    branch::{Branch, split_by_nibble},
    hashing::{EMPTY_HASH, find_first_difference, hash_inner, hash_leaf, is_bit_set},
    node::Node,
    record::Record,
    update::Update,
};

/// The cached hashes of one entry.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, packed)]
pub(crate) struct Leaf {
    pub key_hash: Hash,
    leaf_hash: Hash,
    /// The hash of the inner node that separates this leaf from the next one. Each inner node of
    /// a bucket separates exactly one pair of adjacent leaves.
    separator_hash: Hash,
    record_offset: usize,
    /// 1 if the inner nodes above this leaf have to be hashed again.
    dirty_flag: u8,
}

impl Leaf {
    fn new(key_hash: Hash, value: &[u8], record_offset: usize) -> Self {
        Self {
            key_hash,
            leaf_hash: hash_leaf(&key_hash, &Hash::of_bytes(value)),
            separator_hash: EMPTY_HASH,
            record_offset,
            dirty_flag: 1,
        }
    }
}

/// All entries of a small subtree, in the order of their key hashes. One allocation holds the
/// header, the leaves and the records, because cache misses dominate the cost of a bucket.
#[derive(Clone)]
pub(crate) struct Bucket(ThinArc<BucketHeader, u8>);

pub(crate) struct BucketHeader {
    pub summary: Summary,
    pub version: u64,
}

impl Bucket {
    pub fn header(&self) -> &BucketHeader {
        &self.0.header.header
    }

    /// Returns the leaves and the records.
    pub fn get_contents(&self) -> (&[Leaf], &[u8]) {
        let leaf_bytes = self
            .header()
            .summary
            .entry_count
            .saturating_mul(size_of::<Leaf>());
        let (leaves, records) = self.0.slice.split_at(leaf_bytes);
        (cast_slice(leaves), records)
    }

    pub fn get(&self, key_hash: &Hash) -> Option<Bytes> {
        let leaf = self
            .get_contents()
            .0
            .iter()
            .find(|leaf| leaf.key_hash == *key_hash)?;
        Some(Bytes::copy_from_slice(self.get_value(leaf)))
    }

    pub fn get_value(&self, leaf: &Leaf) -> &[u8] {
        let record = Record::read(&mut &self.get_contents().1[leaf.record_offset..]);
        record.expect("a leaf points to a complete record").value
    }

    pub fn count_references(&self) -> usize {
        ThinArc::strong_count(&self.0)
    }
}

/// Sorted entries of any number, from which pages are built.
#[derive(Default)]
pub(crate) struct LeafList {
    records: Vec<u8>,
    leaves: Vec<Leaf>,
    /// Reused for assembling each bucket.
    contents: Vec<u8>,
}

impl LeafList {
    /// Hashes `records`, which must be in strictly ascending order of key hash and below `path`.
    pub fn decode(records: Vec<u8>, path: Path) -> Result<Self, InvalidSubtree> {
        let mut input = &records[..];
        let entry_count = std::iter::from_fn(|| Record::read(&mut input)).count();
        let mut leaves = Vec::with_capacity(entry_count);
        input = &records[..];
        while !input.is_empty() {
            let offset = records.len().saturating_sub(input.len());
            let record = Record::read(&mut input).ok_or(InvalidSubtree::MalformedRecords)?;
            leaves.push(Leaf::new(Hash::of_bytes(record.key), record.value, offset));
        }
        let is_sorted = leaves.is_sorted_by(|left, right| left.key_hash < right.key_hash);
        let mut outer_leaves = leaves.first().into_iter().chain(leaves.last());
        if !is_sorted || !outer_leaves.all(|leaf| path.contains_hash(&leaf.key_hash)) {
            return Err(InvalidSubtree::MisplacedEntry { path });
        }
        Ok(Self {
            records,
            leaves,
            contents: Vec::new(),
        })
    }

    /// Replaces the entries with those of `bucket` after the sorted `updates`. Appends each key that
    /// is inserted (`true`) or removed (`false`) to `key_changes`.
    pub fn merge(
        &mut self,
        bucket: Option<&Bucket>,
        updates: &[Update<'_>],
        key_changes: &mut Vec<(Bytes, bool)>,
    ) -> &mut Self {
        let (leaves, records) = bucket.map(Bucket::get_contents).unwrap_or_default();
        self.records.clear();
        self.leaves.clear();
        let mut has_removal = false;
        let mut start = 0;
        for update in updates {
            let end = leaves.partition_point(|leaf| leaf.key_hash < update.key_hash);
            self.extend(records, leaves, start..end);
            let was_present = leaves
                .get(end)
                .is_some_and(|leaf| leaf.key_hash == update.key_hash);
            start = end.saturating_add(was_present.into());
            if let Some(record) = update.to_record() {
                self.leaves
                    .push(Leaf::new(update.key_hash, record.value, self.records.len()));
                record.write(&mut self.records);
            }
            if was_present != update.value.is_some() {
                key_changes.push((Bytes::copy_from_slice(update.key), !was_present));
                has_removal |= was_present;
            }
        }
        self.extend(records, leaves, start..leaves.len());
        if has_removal {
            self.leaves.iter_mut().for_each(|leaf| leaf.dirty_flag = 1);
        }
        self
    }

    /// Appends `leaves[range]` and their records.
    #[expect(
        clippy::arithmetic_side_effects,
        reason = "offsets ascend within one allocation"
    )]
    fn extend(&mut self, records: &[u8], leaves: &[Leaf], range: Range<usize>) {
        let get_offset = |index| {
            leaves
                .get(index)
                .map_or(records.len(), |leaf: &Leaf| leaf.record_offset)
        };
        let (source_offset, target_offset) = (get_offset(range.start), self.records.len());
        self.records
            .extend_from_slice(&records[source_offset..get_offset(range.end)]);
        self.leaves.extend(leaves[range].iter().map(|leaf| Leaf {
            record_offset: leaf.record_offset - source_offset + target_offset,
            ..*leaf
        }));
    }

    /// Builds the pages of the subtree at `path`. Returns `None` if there are no entries.
    pub fn build_node(&mut self, path: Path, version: u64) -> Option<Node> {
        let (entry_count, byte_count) = (self.leaves.len(), self.records.len());
        if entry_count == 0 {
            return None;
        }
        let mut summary = Summary {
            entry_count,
            byte_count,
            ..Summary::EMPTY
        };
        if summary.fits_bucket() {
            summary.hash = rehash_leaves(&mut self.leaves, path.get_start_bit());
            let leaves = cast_slice(&self.leaves);
            self.contents.clear();
            self.contents
                .reserve(leaves.len().saturating_add(byte_count));
            self.contents.extend_from_slice(leaves);
            self.contents.extend_from_slice(&self.records);
            return Some(Node::Bucket(Bucket(ThinArc::from_header_and_slice(
                BucketHeader { summary, version },
                &self.contents,
            ))));
        }
        let mut child = Self::default();
        let children =
            split_by_nibble(&self.leaves, path, |leaf| &leaf.key_hash).map(|(nibble, range)| {
                child.records.clear();
                child.leaves.clear();
                child.extend(&self.records, &self.leaves, range);
                (nibble, child.build_node(path.join(nibble), version))
            });
        let empty = Branch::from_summaries(path, [Summary::EMPTY; 16]);
        Some(Node::Branch(Arc::new(
            empty.replace_children(children, version),
        )))
    }
}

/// Finds the top inner node over `leaves`: its bit index, and the number of leaves on its left.
/// Returns `None` for a single leaf.
pub(crate) fn find_split(leaves: &[Leaf], start_bit: u8) -> Option<(u8, usize)> {
    let [first, .., last] = leaves else {
        return None;
    };
    let bit_index = find_first_difference(&first.key_hash, &last.key_hash, start_bit)?;
    Some((
        bit_index,
        leaves.partition_point(|leaf| !is_bit_set(&leaf.key_hash, bit_index)),
    ))
}

/// Returns the cached hash of the subtree that consists of `leaves`, none of which is dirty.
pub(crate) fn get_cached_hash(leaves: &[Leaf], start_bit: u8) -> Hash {
    match find_split(leaves, start_bit) {
        Some((_, left_count)) => leaves[left_count.saturating_sub(1)].separator_hash,
        None => leaves[0].leaf_hash,
    }
}

/// Hashes the inner nodes above dirty leaves, and returns the hash of the subtree.
fn rehash_leaves(leaves: &mut [Leaf], start_bit: u8) -> Hash {
    if leaves.iter().all(|leaf| leaf.dirty_flag == 0) {
        return get_cached_hash(leaves, start_bit);
    }
    let Some((bit_index, left_count)) = find_split(leaves, start_bit) else {
        leaves[0].dirty_flag = 0;
        return leaves[0].leaf_hash;
    };
    let (left, right) = leaves.split_at_mut(left_count);
    let hash = hash_inner(
        bit_index,
        &rehash_leaves(left, bit_index),
        &rehash_leaves(right, bit_index),
    );
    left[left_count.saturating_sub(1)].separator_hash = hash;
    hash
}
