//! Reads the entries of the ordered tree in either direction.

use std::{borrow::Cow, cmp::Ordering};

use bytes::Bytes;
use meterchain_types::{Commitment, LocalFault};
use smallvec::SmallVec;

use crate::{
    Record, State,
    key_bits::{find_first_difference, is_bit_set},
    node::{Bucket, Node},
    tree::Tree,
};

/// The direction of a scan.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ScanOrder {
    /// From the least key to the greatest.
    Ascending,
    /// From the greatest key to the least.
    Descending,
}

impl ScanOrder {
    /// Returns `Less` if a scan in this order reaches `left` before `right`.
    pub fn compare_keys(self, left: &[u8], right: &[u8]) -> Ordering {
        match self {
            Self::Ascending => left.cmp(right),
            Self::Descending => right.cmp(left),
        }
    }

    /// Returns the least key above all keys that start with `prefix`, if there is one.
    pub fn get_prefix_end(prefix: &[u8]) -> Option<Vec<u8>> {
        let index = prefix.iter().rposition(|byte| *byte < u8::MAX)?;
        Some([&prefix[..index], &[prefix[index].saturating_add(1)]].concat())
    }
}

/// The keys that one scan visits.
pub(crate) struct KeyRange<'a> {
    pub order: ScanOrder,
    pub prefix: &'a [u8],
    /// The key at which the scan starts, or `None` for the greatest key.
    start: Option<Cow<'a, [u8]>>,
    includes_start: bool,
}

impl<'a> KeyRange<'a> {
    pub fn new(order: ScanOrder, prefix: &'a [u8], cursor: Option<&'a [u8]>) -> Self {
        let (start, includes_start) = match (order, cursor) {
            (ScanOrder::Ascending, Some(after)) if after >= prefix => (Some(after.into()), false),
            (ScanOrder::Ascending, _) => (Some(prefix.into()), true),
            (ScanOrder::Descending, Some(before))
                if before < prefix || before.starts_with(prefix) =>
            {
                (Some(before.into()), false)
            }
            (ScanOrder::Descending, _) => (ScanOrder::get_prefix_end(prefix).map(Cow::from), false),
        };
        Self {
            order,
            prefix,
            start,
            includes_start,
        }
    }

    /// Tells whether `key` is at or past the start, in the order of the scan.
    pub fn has_reached(&self, key: &[u8]) -> bool {
        self.start.as_ref().is_none_or(|start| {
            let ordering = self.order.compare_keys(key, start);
            ordering.is_gt() || (ordering.is_eq() && self.includes_start)
        })
    }
}

pub(crate) struct RangeIterator<'a> {
    tree: Tree<'a>,
    range: &'a KeyRange<'a>,
    /// The subtrees that are still to be visited, with the next one last.
    subtrees: Vec<Node>,
    /// The current bucket, and the offsets of its remaining records with the next one last.
    bucket: Option<(Bucket, SmallVec<[usize; 32]>)>,
}

impl State {
    pub(crate) fn iter_range<'a>(
        &'a self,
        range: &'a KeyRange<'a>,
    ) -> Result<RangeIterator<'a>, LocalFault> {
        let mut iterator = RangeIterator {
            tree: self.get_tree(Commitment::Ordered),
            range,
            subtrees: Vec::with_capacity(32),
            bucket: None,
        };
        match (&self.trees.ordered, &range.start) {
            (Some(root), Some(start)) => iterator.seek_key(root, start)?,
            (root, _) => iterator.subtrees.extend(root.clone()),
        }
        Ok(iterator)
    }
}

impl RangeIterator<'_> {
    /// Lists the subtrees from the key `start` on. Only a first bucket can hold earlier keys.
    fn seek_key(&mut self, root: &Node, start: &[u8]) -> Result<(), LocalFault> {
        let bucket = self.tree.find_nearest_bucket(root, start)?;
        let first_difference = find_first_difference(bucket.get_first_sort_key(), start);
        let first_side = self.range.order == ScanOrder::Descending;
        let (mut node, mut loaded) = (root, None);
        loop {
            node = match node {
                Node::Page(page) => {
                    let top = self.tree.load_page(page)?;
                    loaded.insert(top)
                }
                Node::Inner(inner) if inner.bit_index < first_difference => {
                    let side = is_bit_set(start, inner.bit_index);
                    if side == first_side {
                        self.subtrees
                            .push(inner.children[usize::from(!side)].clone());
                    }
                    &inner.children[usize::from(side)]
                }
                Node::Inner(_) if is_bit_set(start, first_difference) != first_side => {
                    return Ok(());
                }
                _ => {
                    self.subtrees.push(node.clone());
                    return Ok(());
                }
            };
        }
    }

    fn enter_bucket(&mut self, bucket: Bucket) {
        let (mut offsets, mut offset) = (SmallVec::new(), 0_usize);
        for record in Record::iter(bucket.get_records()) {
            if self.bucket.is_some() || self.range.has_reached(record.key) {
                offsets.push(offset);
            }
            offset = offset.saturating_add(record.encoded.len());
        }
        if self.range.order == ScanOrder::Ascending {
            offsets.reverse();
        }
        self.bucket = Some((bucket, offsets));
    }
}

impl Iterator for RangeIterator<'_> {
    type Item = Result<(Bytes, Bytes), LocalFault>;

    fn next(&mut self) -> Option<Self::Item> {
        loop {
            if let Some((bucket, offsets)) = &mut self.bucket
                && let Some(offset) = offsets.pop()
            {
                let Record { key, value, .. } = Record::read(&mut &bucket.get_records()[offset..])?;
                return (key.starts_with(self.range.prefix))
                    .then(|| Ok((Bytes::copy_from_slice(key), Bytes::copy_from_slice(value))));
            }
            match self.subtrees.pop()? {
                Node::Bucket(bucket) => self.enter_bucket(bucket),
                Node::Inner(inner) => {
                    let mut children = inner.children.clone();
                    if self.range.order == ScanOrder::Ascending {
                        children.reverse();
                    }
                    self.subtrees.extend(children);
                }
                Node::Page(page) => match self.tree.load_page(&page) {
                    Ok(top) => self.subtrees.push(top),
                    Err(fault) => return Some(Err(fault)),
                },
            }
        }
    }
}
