//! Applies updates to a tree by copying the nodes that change.

use meterchain_platform::WorkerPool;
use meterchain_types::LocalFault;
use smallvec::SmallVec;

use crate::{
    batch_lookup::prefetch_update_paths,
    key_bits::{find_first_difference, is_bit_set},
    node::{Bucket, Entry, Inner, Node, are_keys_equal},
    tree::{Tree, join_tasks, split_entries},
};

/// The paths of this many updates fit in the CPU cache.
const MAX_PREFETCHED_UPDATES: usize = 128;

type UpdateResult = Result<Option<Node>, LocalFault>;

#[derive(Clone, Copy)]
pub(crate) struct Updater<'a> {
    tree: Tree<'a>,
    workers: &'a WorkerPool,
    /// Whether the paths of the updates are in the CPU cache.
    is_prefetched: bool,
}

impl<'a> Updater<'a> {
    pub fn new(tree: Tree<'a>, workers: &'a WorkerPool) -> Self {
        Self {
            tree,
            workers,
            is_prefetched: false,
        }
    }

    /// Returns the tree after `updates`, whose sort keys strictly ascend.
    pub fn update_root(&self, root: Option<&Node>, updates: &[Entry<'_>]) -> UpdateResult {
        match root {
            Some(root) => self.update_node(root, updates, None),
            None => Ok(self.merge_updates(None, updates)),
        }
    }

    /// Nodes do not store the prefix that their keys share. `sample`, any sort key of the subtree,
    /// stands for it.
    fn update_node(
        &self,
        node: &Node,
        updates: &[Entry<'_>],
        sample: Option<&[u8]>,
    ) -> UpdateResult {
        let Some(first) = updates.first() else {
            return Ok(Some(node.clone()));
        };
        if !self.is_prefetched && updates.len() <= MAX_PREFETCHED_UPDATES {
            prefetch_update_paths(self.tree, node, updates);
            let updater = Self {
                is_prefetched: true,
                ..*self
            };
            return updater.update_node(node, updates, sample);
        }
        match (node, sample) {
            (Node::Bucket(bucket), _) => Ok(self.merge_updates(Some(bucket), updates)),
            (Node::Page(page), _) => self.update_node(&self.tree.load_page(page)?, updates, sample),
            (Node::Inner(inner), Some(sample)) => self.update_inner(node, inner, updates, sample),
            (Node::Inner(inner), None) => {
                let bucket = self.tree.find_nearest_bucket(node, first.sort_key)?;
                self.update_inner(node, inner, updates, bucket.get_first_sort_key())
            }
        }
    }

    fn update_inner(
        &self,
        node: &Node,
        inner: &Inner,
        updates: &[Entry<'_>],
        sample: &[u8],
    ) -> UpdateResult {
        let outer_updates = updates.iter().take(1).chain(updates[1..].last());
        let bit_index = outer_updates.fold(inner.bit_index, |bit_index, update| {
            bit_index.min(find_first_difference(sample, update.sort_key))
        });
        let (left, right) = split_entries(updates, bit_index);
        let sample_side = is_bit_set(sample, bit_index);
        let update_side = |side: bool, updates| {
            let sample = (side == sample_side).then_some(sample);
            match sample {
                _ if bit_index == inner.bit_index => {
                    self.update_node(&inner.children[usize::from(side)], updates, sample)
                }
                // Some updates leave the prefix of the subtree, so a new node goes above it.
                Some(_) => self.update_node(node, updates, sample),
                None => Ok(self.merge_updates(None, updates)),
            }
        };
        let (left, right) = join_tasks(
            self.workers,
            [left, right],
            || update_side(false, left),
            || update_side(true, right),
        );
        self.tree.join_nodes(bit_index, left?, right?)
    }

    /// Its buffer stays out of the recursion's frames.
    #[inline(never)]
    fn merge_updates(&self, bucket: Option<&Bucket>, updates: &[Entry<'_>]) -> Option<Node> {
        let mut merged = SmallVec::<[Entry<'_>; 64]>::new();
        let (mut entries, mut index) = (SmallVec::<[Entry<'_>; 64]>::new(), 0);
        if let Some(bucket) = bucket {
            bucket.prefetch();
            entries.extend(bucket.iter_entries());
        }
        for update in updates {
            let rest = &entries[index..];
            let end = rest.partition_point(|entry| entry.sort_key < update.sort_key);
            merged.extend_from_slice(&rest[..end]);
            let is_replaced = (rest.get(end))
                .is_some_and(|entry| are_keys_equal(entry.sort_key, update.sort_key));
            index = index.saturating_add(end).saturating_add(is_replaced.into());
            if !update.record.is_empty() {
                merged.push(*update);
            }
        }
        merged.extend_from_slice(&entries[index..]);
        self.tree.build_node(&merged, self.workers)
    }
}
