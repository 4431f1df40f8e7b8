//! Builds and reads the nodes of one tree.

use std::sync::Arc;

use meterchain_platform::WorkerPool;
use meterchain_types::{Commitment, Hash, LocalFault};
use smallvec::SmallVec;

use crate::{
    InvalidSubtree, Pager, Record, Summary,
    key_bits::{find_first_difference, get_end_bit_index, is_bit_set},
    node::{Bucket, Entry, MAX_BUCKET_BYTES, Node},
    pager::Page,
};

/// Below this number of entries, sharing the work with another thread costs more than it saves.
const MIN_PARALLEL_ENTRIES: usize = 96;
/// The same for the smaller of two tasks. It also keeps the pool's frames off a long path.
const MIN_TASK_ENTRIES: usize = 8;

/// The end of a path.
pub(crate) struct PathEnd {
    /// A bucket, or the inner node at which the walk stopped.
    pub node: Node,
    /// The number of inner nodes before it.
    pub depth: u16,
    /// The highest bit that was tested, or 0. It is that of `node` if the walk stopped early.
    pub last_bit_index: u16,
}

/// What the operations on a tree's nodes need.
#[derive(Clone, Copy)]
pub(crate) struct Tree<'a> {
    pub commitment: Commitment,
    /// `None` for a tree without pages.
    pub pager: Option<&'a Pager>,
}

impl<'a> Tree<'a> {
    pub fn get_pager(self) -> &'a Pager {
        self.pager.expect("a tree with pages has a pager")
    }

    /// Returns the top node of `page`, and keeps it in memory.
    pub fn load_page(self, page: &Arc<Page>) -> Result<Node, LocalFault> {
        page.mark_used();
        if let Some(node) = page.get_resident_node() {
            return Ok(node);
        }
        let node = self.read_page(&page.reference)?;
        self.get_pager().cache_page(page, node.clone());
        Ok(node)
    }

    /// Like [`Self::load_page`]. If that would wait for a disk, it only starts the read.
    pub fn try_load_page(self, page: &Arc<Page>) -> Result<Option<Node>, LocalFault> {
        if let Some(node) = page.get_resident_node() {
            return Ok(Some(node));
        }
        let Some(bytes) = self.get_pager().try_read_bytes(&page.reference.location)? else {
            return Ok(None);
        };
        let node = self.decode_page(&page.reference, &bytes)?;
        self.get_pager().cache_page(page, node.clone());
        Ok(Some(node))
    }

    /// Returns the top node of `page`, without affecting the cache.
    pub fn peek_page(self, page: &Page) -> Result<Node, LocalFault> {
        (page.get_resident_node()).map_or_else(|| self.read_page(&page.reference), Ok)
    }

    /// Follows the bits of `sort_key` up to `max_bit_index`.
    pub fn follow_path(
        self,
        node: &Node,
        sort_key: &[u8],
        max_bit_index: u16,
    ) -> Result<PathEnd, LocalFault> {
        let (mut node, mut loaded, mut depth, mut last_bit_index) = (node, None, 0_u16, 0);
        loop {
            node = match node {
                Node::Bucket(_) => break,
                Node::Inner(inner) => {
                    last_bit_index = inner.bit_index;
                    if last_bit_index > max_bit_index {
                        break;
                    }
                    depth = depth.saturating_add(1);
                    &inner.children[usize::from(is_bit_set(sort_key, inner.bit_index))]
                }
                Node::Page(page) => {
                    let top = self.load_page(page)?;
                    loaded.insert(top)
                }
            };
        }
        Ok(PathEnd {
            node: node.clone(),
            depth,
            last_bit_index,
        })
    }

    /// Returns the bucket that holds `sort_key`, or else one that shares the longest prefix with it.
    ///
    /// After the key's end any bucket will do. Each further step halves the number of entries, so
    /// longer keys cannot make the walk long.
    pub fn find_nearest_bucket(self, node: &Node, sort_key: &[u8]) -> Result<Bucket, LocalFault> {
        let mut node = (self.follow_path(node, sort_key, get_end_bit_index(sort_key))?).node;
        loop {
            node = match node {
                Node::Bucket(bucket) => return Ok(bucket),
                Node::Inner(inner) => {
                    let [left, right] = &inner.children;
                    std::cmp::min_by_key(left, right, |child| child.get_summary().entry_count)
                        .clone()
                }
                Node::Page(page) => self.load_page(&page)?,
            };
        }
    }

    /// Appends the records of a subtree in tree order. Pages that it reads do not stay in memory,
    /// and leaf pages are checked only by their checksums.
    pub fn append_records(self, node: &Node, records: &mut Vec<u8>) -> Result<(), LocalFault> {
        let mut stack = vec![node.clone()];
        while let Some(node) = stack.pop() {
            match &node {
                Node::Bucket(bucket) => records.extend_from_slice(bucket.get_records()),
                Node::Inner(inner) => stack.extend(inner.children.iter().rev().cloned()),
                Node::Page(page) => match page.get_resident_node() {
                    Some(top) => stack.push(top),
                    None if page.reference.is_leaf() => {
                        records.extend(self.get_pager().read_bytes(&page.reference.location)?)
                    }
                    None => stack.push(self.read_page(&page.reference)?),
                },
            }
        }
        Ok(())
    }

    /// Tells whether a subtree of two or more entries with `byte_count` is one bucket.
    pub fn fits_bucket(self, byte_count: usize) -> bool {
        self.commitment == Commitment::Ordered && byte_count <= MAX_BUCKET_BYTES
    }

    /// Builds the subtree of `entries`, whose sort keys strictly ascend.
    pub fn build_node(self, entries: &[Entry<'_>], workers: &WorkerPool) -> Option<Node> {
        let (first, last) = (entries.first()?, entries.last()?);
        if let Some(bucket) = self.build_bucket(entries) {
            return Some(Node::Bucket(bucket));
        }
        let bit_index = find_first_difference(first.sort_key, last.sort_key);
        let (left, right) = split_entries(entries, bit_index);
        let (left, right) = join_tasks(
            workers,
            [left, right],
            || self.build_node(left, workers),
            || self.build_node(right, workers),
        );
        let children = [left?, right?];
        Some(Node::hash_children(self.commitment, bit_index, children))
    }

    /// Returns `None` if `entries` exceed a bucket. Its buffer stays out of the recursion's frames.
    #[inline(never)]
    fn build_bucket(self, entries: &[Entry<'_>]) -> Option<Bucket> {
        match (entries, self.commitment) {
            ([entry], Commitment::Hashed) => return Some(Bucket::from_hashed_entry(entry)),
            ([entry], Commitment::Ordered) => return Some(Bucket::from_records(entry.record, 1)),
            _ => {}
        }
        entries.iter().try_fold(0_usize, |byte_count, entry| {
            Some(byte_count.saturating_add(entry.record.len()))
                .filter(|byte_count| self.fits_bucket(*byte_count))
        })?;
        let mut records = SmallVec::<[u8; MAX_BUCKET_BYTES]>::new();
        for entry in entries {
            records.extend_from_slice(entry.record);
        }
        Some(Bucket::from_records(&records, entries.len()))
    }

    /// Calls `visit` with the entries of untrusted `records`, which must be in tree order.
    pub fn parse_entries<T>(
        self,
        records: &[u8],
        visit: impl FnOnce(&[Entry<'_>]) -> T,
    ) -> Result<T, InvalidSubtree> {
        let key_hashes = match self.commitment {
            Commitment::Hashed => Record::iter(records)
                .map(|record| Hash::of_bytes(record.key))
                .collect(),
            Commitment::Ordered => Vec::new(),
        };
        let mut entries = Vec::with_capacity(records.len() / 32);
        let mut input = records;
        while !input.is_empty() {
            let record = Record::read(&mut input).ok_or(InvalidSubtree::MalformedRecords)?;
            entries.push(Entry {
                sort_key: (key_hashes.get(entries.len())).map_or(record.key, |hash| &hash.0),
                record: record.encoded,
            });
        }
        if !entries.is_sorted_by(|left, right| left.sort_key < right.sort_key) {
            return Err(InvalidSubtree::UnsortedRecords);
        }
        Ok(visit(&entries))
    }

    /// Combines the subtrees on both sides of `bit_index`.
    pub fn join_nodes(
        self,
        bit_index: u16,
        left: Option<Node>,
        right: Option<Node>,
    ) -> Result<Option<Node>, LocalFault> {
        let children = match (left, right) {
            (Some(left), Some(right)) => [left, right],
            (left, right) => return Ok(left.or(right)),
        };
        let [left, right]: [Summary; 2] = children.each_ref().map(Node::get_summary);
        if !self.fits_bucket(left.byte_count.saturating_add(right.byte_count)) {
            let summary = Summary::join(self.commitment, bit_index, &left, &right);
            return Ok(Some(Node::new_inner(bit_index, children, summary)));
        }
        let mut records = Vec::with_capacity(MAX_BUCKET_BYTES);
        for child in &children {
            records.extend_from_slice(self.find_nearest_bucket(child, &[])?.get_records());
        }
        let entry_count = left.entry_count.saturating_add(right.entry_count);
        let bucket = Bucket::from_records(&records, entry_count);
        Ok(Some(Node::Bucket(bucket)))
    }
}

/// Splits sorted `entries`, which are equal before `bit_index`, by that bit.
pub(crate) fn split_entries<'a, 'b>(
    entries: &'a [Entry<'b>],
    bit_index: u16,
) -> (&'a [Entry<'b>], &'a [Entry<'b>]) {
    entries.split_at(entries.partition_point(|entry| !is_bit_set(entry.sort_key, bit_index)))
}

/// Runs one task for each of `inputs`, in parallel if both are large.
#[inline]
pub(crate) fn join_tasks<T: Send>(
    workers: &WorkerPool,
    inputs: [&[Entry<'_>]; 2],
    left: impl FnOnce() -> T + Send,
    right: impl FnOnce() -> T + Send,
) -> (T, T) {
    let [left_count, right_count] = inputs.map(<[_]>::len);
    if left_count.min(right_count) >= MIN_TASK_ENTRIES
        && left_count.saturating_add(right_count) >= MIN_PARALLEL_ENTRIES
    {
        join_on_workers(workers, left, right)
    } else {
        (left(), right())
    }
}

/// The jobs stay out of the frames of a deep, serial recursion.
#[inline(never)]
pub(crate) fn join_on_workers<T: Send>(
    workers: &WorkerPool,
    left: impl FnOnce() -> T + Send,
    right: impl FnOnce() -> T + Send,
) -> (T, T) {
    workers.join(left, right)
}
