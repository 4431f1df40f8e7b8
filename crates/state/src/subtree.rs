//! Splits a state into subtrees that can be transferred, verified and compared separately.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use meterchain_platform::WorkerPool;
use meterchain_types::{Commitment, LocalFault};

use crate::{
    Path, State, Summary,
    key_bits::{find_first_difference, is_bit_set},
    node::Node,
    tree::Tree,
};

/// The entries whose sort keys start with one path, in the tree that the state root belongs to.
#[derive(
    Clone,
    Debug,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    serde::Serialize,
    serde::Deserialize,
)]
pub struct Subtree {
    /// The common start of the sort keys.
    pub path: Path,
    /// The hash and size of the entries.
    pub summary: Summary,
}

/// Why transferred subtrees were refused.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "the messages describe the variants")]
pub enum InvalidSubtree {
    #[error("a record is truncated or has too long a key")]
    MalformedRecords,
    #[error("the records are out of order")]
    UnsortedRecords,
    #[error("an entry is outside of subtree {path}")]
    MisplacedEntry { path: Path },
    #[error("the records have {actual:?}, expected {expected:?}")]
    SummaryMismatch {
        actual: Box<Summary>,
        expected: Box<Subtree>,
    },
    #[error("subtree {path} is empty, overlaps its predecessor or is out of order")]
    InvalidPartition { path: Path },
}

impl State {
    /// Partitions the state, in path order, into subtrees of at most `max_bytes`. A bucket is
    /// never split, so a subtree that is one bucket can be larger.
    pub fn list_subtrees(&self, max_bytes: usize) -> Result<Vec<Subtree>, LocalFault> {
        let commitment = self.get_commitment();
        let (tree, mut subtrees) = (self.get_tree(commitment), Vec::new());
        let mut stack = Vec::from_iter(
            self.trees
                .get_committed_root()
                .map(|root| (root.clone(), 0)),
        );
        while let Some((node, bit_count)) = stack.pop() {
            let summary = node.get_summary();
            match &node {
                Node::Page(page) => stack.push((tree.load_page(page)?, bit_count)),
                Node::Inner(inner)
                    if summary.byte_count > max_bytes || inner.bit_index < bit_count =>
                {
                    let bit_count = Path::count_bits_through(commitment, inner.bit_index);
                    stack.extend(
                        inner
                            .children
                            .iter()
                            .rev()
                            .map(|child| (child.clone(), bit_count)),
                    );
                }
                _ => {
                    let bucket = tree.find_nearest_bucket(&node, &[])?;
                    let path = Path::new(commitment, bucket.get_first_sort_key(), bit_count);
                    subtrees.push(Subtree { path, summary });
                }
            }
        }
        Ok(subtrees)
    }

    /// Encodes the entries of a subtree from [`State::list_subtrees`], in tree order. The pages of
    /// the subtree do not stay in memory.
    pub fn read_records(&self, subtree: &Subtree) -> Result<Bytes, LocalFault> {
        let tree = self.get_tree(self.get_commitment());
        let mut node = self.trees.get_committed_root().cloned();
        while let Some(current) = node {
            if current.get_summary() == subtree.summary {
                let mut records = Vec::with_capacity(subtree.summary.byte_count);
                tree.append_records(&current, &mut records)?;
                return Ok(records.into());
            }
            node = match &current {
                Node::Bucket(_) => None,
                Node::Page(page) => Some(tree.load_page(page)?),
                Node::Inner(inner) => {
                    let side = is_bit_set(subtree.path.get_prefix(), inner.bit_index);
                    Some(inner.children[usize::from(side)].clone())
                }
            };
        }
        Err(LocalFault::Storage(format!(
            "{subtree:?} is not in {self:?}"
        )))
    }
}

impl Subtree {
    /// Checks that untrusted `records` are exactly this subtree of the tree of `commitment`.
    pub fn verify_records(
        &self,
        commitment: Commitment,
        records: &[u8],
    ) -> Result<(), InvalidSubtree> {
        let pager = None;
        let tree = Tree { commitment, pager };
        let actual = tree.parse_entries(records, |entries| {
            let mut outer_entries = entries.first().into_iter().chain(entries.last());
            (outer_entries.all(|entry| self.path.contains_key(entry.sort_key))).then(|| {
                Summary::from_root(tree.build_node(entries, &WorkerPool::inline()).as_ref())
            })
        })?;
        let path = self.path.clone();
        let actual = actual.ok_or(InvalidSubtree::MisplacedEntry { path })?;
        if actual != self.summary {
            return Err(InvalidSubtree::SummaryMismatch {
                actual: actual.into(),
                expected: self.clone().into(),
            });
        }
        Ok(())
    }
}

/// Combines an untrusted partition into the summary of the whole state. The caller compares the
/// summary's hash with a trusted root.
pub fn combine_subtrees(
    commitment: Commitment,
    subtrees: &[Subtree],
) -> Result<Summary, InvalidSubtree> {
    // The finished subtrees on the left, each with the bit that separates it from the next one.
    let mut stack = Vec::<(Summary, u16)>::new();
    for (index, subtree) in subtrees.iter().enumerate() {
        let create_error = |path: &Path| InvalidSubtree::InvalidPartition { path: path.clone() };
        if subtree.summary.entry_count == 0 {
            return Err(create_error(&subtree.path));
        }
        let next_bit_index = match subtrees.get(index.saturating_add(1)) {
            None => None,
            Some(Subtree { path, .. }) => {
                let bit_index = find_first_difference(subtree.path.get_prefix(), path.get_prefix());
                let is_disjoint =
                    bit_index < subtree.path.get_bit_count().min(path.get_bit_count());
                if !is_disjoint || subtree.path > *path {
                    return Err(create_error(path));
                }
                Some(bit_index)
            }
        };
        let mut summary = subtree.summary;
        while let Some((left, bit_index)) =
            stack.pop_if(|(_, bit_index)| Some(*bit_index) > next_bit_index)
        {
            summary = Summary::join(commitment, bit_index, &left, &summary);
        }
        stack.push((summary, next_bit_index.unwrap_or_default()));
    }
    Ok(stack.pop().map_or(Summary::EMPTY, |(summary, _)| summary))
}
