//! Pages that cover four levels of inner nodes.

use std::{
    array,
    ops::Range,
    sync::atomic::{AtomicU64, Ordering},
};

use bytes::Bytes;
use meterchain_types::{Hash, LocalFault};
use parking_lot::RwLock;

use crate::{
    Path, ProofStep, Summary,
    hashing::{EMPTY_HASH, get_nibble, hash_inner, is_bit_set},
    node::Node,
    overlay::Overlay,
    prefetch::prefetch_reference_counts,
};

/// The 16 subtrees below one path. The contents never change; `resident` and `last_used` are a
/// cache that all states with this page share.
pub(crate) struct Branch {
    pub path: Path,
    pub version: u64,
    pub summaries: [Summary; 16],
    /// The children that are in memory.
    pub resident: RwLock<[Option<Node>; 16]>,
    /// For each child, the highest version of a state that used it.
    pub last_used: [AtomicU64; 16],
    /// A binary heap: the top is at index 1, the children of `i` are at `2i` and `2i + 1`, and
    /// indexes from 16 stand for `summaries`.
    pub inner_hashes: [Hash; 16],
}

impl Branch {
    /// Creates a branch without resident children.
    pub fn from_summaries(path: Path, summaries: [Summary; 16]) -> Self {
        let mut branch = Self {
            path,
            version: 0,
            summaries,
            resident: RwLock::default(),
            last_used: Default::default(),
            inner_hashes: [EMPTY_HASH; 16],
        };
        branch.rehash(u16::MAX);
        branch
    }

    /// Returns a copy in which `children`, given by nibble, are replaced.
    pub fn replace_children(
        &self,
        children: impl IntoIterator<Item = (u8, Option<Node>)>,
        version: u64,
    ) -> Self {
        let mut branch = Self {
            version,
            resident: RwLock::new(self.resident.read().clone()),
            last_used: array::from_fn(|index| self.last_used[index].load(Ordering::Relaxed).into()),
            ..*self
        };
        let mut changed_mask = 0;
        for (nibble, child) in children {
            let index = usize::from(nibble);
            branch.summaries[index] = Summary::from_node(child.as_ref());
            branch.resident.get_mut()[index] = child;
            branch.last_used[index] = version.into();
            changed_mask |= 1 << nibble;
        }
        branch.rehash(changed_mask);
        branch
    }

    pub fn encode(&self) -> Bytes {
        borsh::to_vec(&self.summaries)
            .expect("writing to a vector cannot fail")
            .into()
    }

    pub fn get_summary(&self) -> Summary {
        let mut total = Summary {
            hash: self.inner_hashes[1],
            ..Summary::EMPTY
        };
        for child in &self.summaries {
            total.entry_count = total.entry_count.saturating_add(child.entry_count);
            total.byte_count = total.byte_count.saturating_add(child.byte_count);
        }
        total
    }

    pub fn mark_used(&self, nibble: u8, version: u64) {
        let last_used = &self.last_used[usize::from(nibble)];
        if last_used.load(Ordering::Relaxed) < version {
            last_used.store(version, Ordering::Relaxed);
        }
    }

    /// Returns a child, and keeps it in memory if it had to be loaded.
    pub fn load_child(&self, nibble: u8, overlay: &Overlay) -> Result<Option<Node>, LocalFault> {
        let index = usize::from(nibble);
        self.mark_used(nibble, overlay.version);
        if let Some(child) = &self.resident.read()[index] {
            return Ok(Some(child.clone()));
        }
        let child = overlay.read_node(self.path.join(nibble), &self.summaries[index])?;
        Ok(child.map(|child| self.resident.write()[index].get_or_insert(child).clone()))
    }

    /// Returns a child without adding it to the cache.
    pub fn peek_child(&self, nibble: u8, overlay: &Overlay) -> Result<Option<Node>, LocalFault> {
        let index = usize::from(nibble);
        if let Some(child) = &self.resident.read()[index] {
            return Ok(Some(child.clone()));
        }
        overlay.read_node(self.path.join(nibble), &self.summaries[index])
    }

    fn get_hash(&self, heap_index: u8) -> &Hash {
        match heap_index.checked_sub(16) {
            Some(nibble) => &self.summaries[usize::from(nibble)].hash,
            None => &self.inner_hashes[usize::from(heap_index)],
        }
    }

    /// Hashes the inner nodes above the children whose bits are set in `changed_mask`.
    #[expect(clippy::arithmetic_side_effects, reason = "heap indexes are below 32")]
    fn rehash(&mut self, changed_mask: u16) {
        let mut dirty_mask = u32::from(changed_mask) << 16;
        for level in (0..4).rev() {
            let bit_index = self.path.get_start_bit() | level;
            for index in (1u8 << level)..(2 << level) {
                if dirty_mask & (0b11 << (2 * index)) != 0 {
                    dirty_mask |= 1 << index;
                    self.inner_hashes[usize::from(index)] = hash_inner(
                        bit_index,
                        self.get_hash(2 * index),
                        self.get_hash(2 * index + 1),
                    );
                }
            }
        }
    }

    /// Follows `key_hash` through the inner nodes of this page, appends their `steps`, and
    /// returns the nibble of the non-empty child that it reaches.
    #[expect(clippy::arithmetic_side_effects, reason = "heap indexes are below 32")]
    pub fn append_proof_steps(&self, key_hash: &Hash, steps: &mut Vec<ProofStep>) -> u8 {
        let mut index = 1;
        for level in 0..4 {
            let bit_index = self.path.get_start_bit() | level;
            index = 2 * index + u8::from(is_bit_set(key_hash, bit_index));
            let sibling = *self.get_hash(index ^ 1);
            if *self.get_hash(index) == EMPTY_HASH {
                index ^= 1;
            } else if sibling != EMPTY_HASH {
                steps.push(ProofStep { bit_index, sibling });
            }
        }
        index - 16
    }
}

impl Drop for Branch {
    fn drop(&mut self) {
        prefetch_reference_counts(self.resident.get_mut());
    }
}

/// Groups `items`, which are sorted by key hash, by the child of `path` that they belong to.
pub(crate) fn split_by_nibble<T>(
    items: &[T],
    path: Path,
    get_key_hash: impl Fn(&T) -> &Hash,
) -> impl Iterator<Item = (u8, Range<usize>)> {
    let mut end = 0;
    std::iter::from_fn(move || {
        let start = end;
        let nibble = get_nibble(get_key_hash(items.get(start)?), path.depth());
        end = items.partition_point(|item| get_nibble(get_key_hash(item), path.depth()) <= nibble);
        Some((nibble, start..end))
    })
}
