//! Applies a write set to the tree by copying the pages that change.

use std::{collections::BTreeMap, ops::Range, sync::Arc};

use bytes::Bytes;
use meterchain_platform::WorkerPool;
use meterchain_types::{Hash, LocalFault};

use crate::{
    Path, Summary, WriteSet,
    branch::{Branch, split_by_nibble},
    bucket::{Bucket, LeafList},
    eviction::estimate_bucket_bytes,
    node::Node,
    overlay::Overlay,
    prefetch::{MAX_PREFETCHED_UPDATES, prefetch_updates},
    record::{MAX_KEY_BYTES, MAX_VALUE_BYTES, Record},
    subtree::append_records,
};

/// Below this number of updates, waking the workers costs more than it saves.
const MIN_PARALLEL_UPDATES: usize = 512;
const KEYS_PER_TASK: usize = 4096;

pub(crate) struct Update<'a> {
    pub key_hash: Hash,
    pub key: &'a [u8],
    pub value: Option<&'a [u8]>,
}

impl Update<'_> {
    /// Returns integers that sort like the key hash, and compare without a call to `memcmp`.
    fn to_sort_key(&self) -> [u128; 2] {
        bytemuck::cast::<_, [[u8; 16]; 2]>(self.key_hash).map(u128::from_be_bytes)
    }

    pub fn to_record(&self) -> Option<Record<'_>> {
        self.value.map(|value| Record {
            key: self.key,
            value,
        })
    }
}

/// A key and its new value. `None` removes the key.
type Write<'a> = (&'a [u8], Option<&'a [u8]>);

pub(crate) fn borrow_writes(writes: &WriteSet) -> impl Iterator<Item = Write<'_>> {
    writes
        .iter()
        .map(|(key, value)| (&key[..], value.as_deref()))
}

/// Checks the sizes of `writes`, and returns them in the order of their key hashes.
pub(crate) fn sort_updates<'a>(
    writes: impl IntoIterator<Item = Write<'a>>,
    workers: &WorkerPool,
) -> Result<Vec<Update<'a>>, LocalFault> {
    let mut updates = Vec::new();
    for (key, value) in writes {
        let (key_bytes, value_bytes) = (key.len(), value.map_or(0, <[u8]>::len));
        if key_bytes > MAX_KEY_BYTES || value_bytes > MAX_VALUE_BYTES {
            return Err(LocalFault::Storage(format!(
                "state entry has a {key_bytes}-byte key and a {value_bytes}-byte value; \
                     the limits are {MAX_KEY_BYTES} and {MAX_VALUE_BYTES}"
            )));
        }
        updates.push(Update {
            key_hash: Hash::ZERO,
            key,
            value,
        });
    }
    workers.map(updates.chunks_mut(KEYS_PER_TASK), |updates| {
        for update in &mut *updates {
            update.key_hash = Hash::of_bytes(update.key);
        }
        updates.sort_unstable_by_key(Update::to_sort_key);
    });
    // The stable sort only merges the sorted chunks.
    updates.sort_by_key(Update::to_sort_key);
    Ok(updates)
}

/// What a checkpoint needs to know beyond the new pages.
#[derive(Default)]
pub(crate) struct Effects {
    /// Keys that were inserted (`true`) or removed (`false`).
    pub key_changes: Vec<(Bytes, bool)>,
    pub removed_pages: Vec<Path>,
    /// The growth of the buckets that are newer than the checkpoint.
    pub dirtied_bytes: usize,
    /// Buffers that the updates of one task reuse.
    scratch: LeafList,
}

impl Effects {
    fn add_dirtied_bytes(&mut self, byte_count: usize) {
        self.dirtied_bytes = self.dirtied_bytes.saturating_add(byte_count);
    }
}

pub(crate) struct Updater<'a> {
    /// The overlay of the new state.
    pub overlay: &'a Overlay,
    pub workers: &'a WorkerPool,
}

impl Updater<'_> {
    pub fn apply<'a>(
        &self,
        root: Option<&Node>,
        writes: impl IntoIterator<Item = Write<'a>>,
    ) -> Result<(Option<Node>, Effects), LocalFault> {
        let updates = sort_updates(writes, self.workers)?;
        let mut effects = Effects::default();
        let root = self.update_node(root, Path::ROOT, &updates, &mut effects)?;
        Ok((root, effects))
    }

    fn update_node(
        &self,
        node: Option<&Node>,
        path: Path,
        updates: &[Update<'_>],
        effects: &mut Effects,
    ) -> Result<Option<Node>, LocalFault> {
        let updated = match node {
            _ if updates.is_empty() => node.cloned(),
            None => self.update_bucket(None, path, updates, effects),
            Some(Node::Bucket(bucket)) => self.update_bucket(Some(bucket), path, updates, effects),
            Some(Node::Branch(branch)) => self.update_branch(branch, updates, effects)?,
        };
        if node.is_some() && updated.is_none() {
            effects.removed_pages.push(path);
        }
        Ok(updated)
    }

    fn update_bucket(
        &self,
        bucket: Option<&Bucket>,
        path: Path,
        updates: &[Update<'_>],
        effects: &mut Effects,
    ) -> Option<Node> {
        let leaves = effects
            .scratch
            .merge(bucket, updates, &mut effects.key_changes);
        let updated = leaves.build_node(path, self.overlay.version);
        let stored_version = self.overlay.base.as_ref().map_or(0, |base| base.version);
        let old_dirty_bytes = (bucket.map(Bucket::header))
            .filter(|header| header.version > stored_version)
            .map_or(0, |header| estimate_bucket_bytes(&header.summary));
        let new_bytes = estimate_bucket_bytes(&Summary::from_node(updated.as_ref()));
        effects.add_dirtied_bytes(new_bytes.saturating_sub(old_dirty_bytes));
        updated
    }

    fn update_branch(
        &self,
        branch: &Branch,
        updates: &[Update<'_>],
        effects: &mut Effects,
    ) -> Result<Option<Node>, LocalFault> {
        let update_child = |nibble, range: Range<usize>, effects: &mut Effects| {
            let child = branch.peek_child(nibble, self.overlay)?;
            let is_prefetched =
                updates.len() <= MAX_PREFETCHED_UPDATES && branch.path != Path::ROOT;
            if !is_prefetched
                && range.len() <= MAX_PREFETCHED_UPDATES
                && let Some(child) = &child
            {
                prefetch_updates(child, &updates[range.clone()]);
            }
            self.update_node(
                child.as_ref(),
                branch.path.join(nibble),
                &updates[range],
                effects,
            )
        };
        let groups = split_by_nibble(updates, branch.path, |update| &update.key_hash);
        let mut children = Vec::with_capacity(16);
        if updates.len() < MIN_PARALLEL_UPDATES {
            for (nibble, range) in groups {
                children.push((nibble, update_child(nibble, range, effects)?));
            }
        } else {
            let groups: Vec<_> = groups.collect();
            let results = self.workers.map(&groups, |(nibble, range)| {
                let mut effects = Effects::default();
                (
                    *nibble,
                    update_child(*nibble, range.clone(), &mut effects),
                    effects,
                )
            });
            for (nibble, child, child_effects) in results {
                children.push((nibble, child?));
                effects.key_changes.extend(child_effects.key_changes);
                effects.removed_pages.extend(child_effects.removed_pages);
                effects.add_dirtied_bytes(child_effects.dirtied_bytes);
            }
        }
        let updated = Arc::new(branch.replace_children(children, self.overlay.version));
        if updated.get_summary().fits_bucket() {
            return self.collapse_branch(updated, effects);
        }
        Ok(Some(Node::Branch(updated)))
    }

    /// Replaces a branch that has become small with one bucket.
    fn collapse_branch(
        &self,
        branch: Arc<Branch>,
        effects: &mut Effects,
    ) -> Result<Option<Node>, LocalFault> {
        let path = branch.path;
        let children = (0..16)
            .zip(&branch.summaries)
            .filter(|(_, summary)| !summary.is_empty());
        effects
            .removed_pages
            .extend(children.map(|(nibble, _)| path.join(nibble)));
        let mut records = Vec::new();
        append_records(
            &Node::Branch(branch),
            self.overlay,
            &BTreeMap::new(),
            &mut records,
        )?;
        let mut leaves = LeafList::decode(records, path).expect("the children hold sorted records");
        Ok(leaves.build_node(path, self.overlay.version))
    }
}
