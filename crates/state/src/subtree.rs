//! Splits a state into subtrees that can be transferred, verified and compared separately.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use meterchain_types::LocalFault;

use crate::{
    Changes, Path, State, Summary, branch::Branch, bucket::LeafList, checkpoint::collect_pages,
    decode_records, node::Node, overlay::Overlay,
};

/// The entries whose key hashes start with one path.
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
pub struct Subtree {
    /// The common start of the key hashes.
    pub path: Path,
    /// The hash and size of the entries.
    pub summary: Summary,
}

/// Why transferred subtrees were refused.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "the messages describe the variants")]
pub enum InvalidSubtree {
    #[error("the last record is truncated")]
    MalformedRecords,
    #[error("an entry is out of order or outside of subtree {path}")]
    MisplacedEntry { path: Path },
    #[error("the records have {actual:?}, expected {expected:?}")]
    SummaryMismatch {
        actual: Box<Summary>,
        expected: Box<Subtree>,
    },
    #[error("the subtrees below {path} overlap, are out of order or are split too finely")]
    InvalidPartition { path: Path },
}

impl State {
    /// Partitions the state, in path order, into subtrees of at most `max_bytes`. A bucket is
    /// never split, so a subtree that is one bucket can be larger.
    pub fn list_subtrees(&self, max_bytes: usize) -> Result<Vec<Subtree>, LocalFault> {
        let mut subtrees = Vec::new();
        let mut stack = vec![Subtree {
            path: Path::ROOT,
            summary: self.get_summary(),
        }];
        while let Some(subtree @ Subtree { path, summary }) = stack.pop() {
            if summary.byte_count > max_bytes
                && let Some(Node::Branch(branch)) = self.find_node(path)?
            {
                let children = (0..16).zip(branch.summaries).rev();
                stack.extend(children.map(|(nibble, summary)| Subtree {
                    path: path.join(nibble),
                    summary,
                }));
            } else if !summary.is_empty() {
                subtrees.push(subtree);
            }
        }
        Ok(subtrees)
    }

    /// Encodes the entries of a subtree from [`State::list_subtrees`], in the order of their key
    /// hashes. Pages that it has to load do not stay in memory.
    pub fn read_records(&self, subtree: &Subtree) -> Result<Bytes, LocalFault> {
        let node = self
            .find_node(subtree.path)?
            .filter(|node| node.get_summary() == subtree.summary);
        let node =
            node.ok_or_else(|| LocalFault::Storage(format!("{subtree:?} is not in {self:?}")))?;
        let mut records = Vec::with_capacity(subtree.summary.byte_count);
        // One range read costs much less than a point read for each page.
        let base = self.overlay.base.as_ref();
        let pages = base
            .map(|base| base.reader.read_subtree_pages(&subtree.path))
            .transpose()?;
        append_records(
            &node,
            &self.overlay,
            &pages.unwrap_or_default(),
            &mut records,
        )?;
        Ok(records.into())
    }

    fn find_node(&self, path: Path) -> Result<Option<Node>, LocalFault> {
        path.iter_nibbles()
            .try_fold(self.root_node.clone(), |node, nibble| match node {
                Some(Node::Branch(branch)) => branch.peek_child(nibble, &self.overlay),
                _ => Ok(None),
            })
    }
}

/// Pages that are neither resident nor current in `stored_pages` are read one by one.
pub(crate) fn append_records(
    node: &Node,
    overlay: &Overlay,
    stored_pages: &BTreeMap<Path, Bytes>,
    records: &mut Vec<u8>,
) -> Result<(), LocalFault> {
    match node {
        Node::Bucket(bucket) => records.extend_from_slice(bucket.get_contents().1),
        Node::Branch(branch) => {
            let resident = branch.resident.read().clone();
            for ((nibble, summary), child) in (0..16).zip(&branch.summaries).zip(resident) {
                let path = branch.path.join(nibble);
                let child = match child
                    .or_else(|| Node::decode(stored_pages.get(&path)?.clone(), path, summary))
                {
                    None => overlay.read_node(path, summary)?,
                    child => child,
                };
                if let Some(child) = child {
                    append_records(&child, overlay, stored_pages, records)?;
                }
            }
        }
    }
    Ok(())
}

impl Subtree {
    /// Checks that untrusted `records` are exactly this subtree, and returns its pages, in path
    /// order, and its keys.
    pub fn verify_records(&self, records: &Bytes) -> Result<Changes, InvalidSubtree> {
        let node = LeafList::decode(records.to_vec(), self.path)?.build_node(self.path, 1);
        let actual = Summary::from_node(node.as_ref());
        let Some(node) = node.filter(|_| actual == self.summary) else {
            return Err(InvalidSubtree::SummaryMismatch {
                actual: actual.into(),
                expected: Box::new(*self),
            });
        };
        let mut pages = Vec::new();
        collect_pages(&node, self.path, 0, &mut pages);
        let keys = decode_records(records)?
            .into_iter()
            .map(|(key, _)| (key, true))
            .collect();
        Ok(Changes { pages, keys })
    }
}

/// Combines an untrusted partition into the summary of the whole state, and the pages above the
/// subtrees. The caller compares the summary's hash with a trusted root.
pub fn build_upper_pages(subtrees: &[Subtree]) -> Result<(Summary, Changes), InvalidSubtree> {
    if !subtrees
        .is_sorted_by(|left, right| left.path < right.path && !left.path.contains(&right.path))
    {
        return Err(InvalidSubtree::InvalidPartition { path: Path::ROOT });
    }
    let mut changes = Changes::default();
    let summary = combine_subtrees(Path::ROOT, subtrees, &mut changes)?;
    Ok((summary, changes))
}

fn combine_subtrees(
    path: Path,
    mut subtrees: &[Subtree],
    changes: &mut Changes,
) -> Result<Summary, InvalidSubtree> {
    match subtrees {
        [] => return Ok(Summary::EMPTY),
        [only] if only.path == path => return Ok(only.summary),
        _ => {}
    }
    let mut summaries = [Summary::EMPTY; 16];
    for (nibble, summary) in (0..16).zip(&mut summaries) {
        let child_path = path.join(nibble);
        let (inside, rest) = subtrees
            .split_at(subtrees.partition_point(|subtree| child_path.contains(&subtree.path)));
        *summary = combine_subtrees(child_path, inside, changes)?;
        subtrees = rest;
    }
    let branch = Branch::from_summaries(path, summaries);
    if branch.get_summary().fits_bucket() {
        return Err(InvalidSubtree::InvalidPartition { path });
    }
    changes.pages.push((path, Some(branch.encode())));
    Ok(branch.get_summary())
}
