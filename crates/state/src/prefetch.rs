//! Brings pages into the CPU cache before they are copied.
//!
//! Hashing and atomic operations take their cache misses one at a time. The misses of the plain
//! reads here overlap (`journal/state-tree.md`).

use std::{
    hint::black_box,
    sync::{Arc, atomic::Ordering},
};

use crate::{branch::split_by_nibble, node::Node, update::Update};

/// The pages of this many updates fit a second-level cache.
pub(crate) const MAX_PREFETCHED_UPDATES: usize = 100;
const CACHE_LINE_BYTES: usize = 64;

/// Reads `updates`, and the resident pages below `node` that they change.
pub(crate) fn prefetch_updates(node: &Node, updates: &[Update<'_>]) {
    for update in updates {
        black_box((
            update.key.last().copied(),
            update.value.and_then(|value| value.last().copied()),
        ));
    }
    prefetch_level(&[(node, updates)]);
}

fn prefetch_level(level: &[(&Node, &[Update<'_>])]) {
    let mut branches = Vec::with_capacity(level.len());
    for &(node, updates) in level {
        match node {
            Node::Bucket(bucket) => {
                let (leaves, records) = bucket.get_contents();
                read_lines(bytemuck::cast_slice::<_, u8>(leaves), |byte| *byte);
                read_lines(records, |byte| *byte);
            }
            Node::Branch(branch) => {
                read_lines(&branch.summaries, |summary| summary.entry_count);
                read_lines(&branch.inner_hashes, |hash| hash.0[0]);
                read_lines(&branch.last_used, |version| version.load(Ordering::Relaxed));
                black_box((branch.version, branch.resident.is_locked()));
                branches.push((branch, updates));
            }
        }
    }
    let locked: Vec<_> = (branches.into_iter())
        .filter_map(|(branch, updates)| Some((branch.resident.try_read()?, branch.path, updates)))
        .collect();
    let mut next_level = Vec::new();
    for (children, path, updates) in &locked {
        prefetch_reference_counts(children);
        for (nibble, range) in split_by_nibble(updates, *path, |update| &update.key_hash) {
            let child = children[usize::from(nibble)].as_ref();
            next_level.extend(child.map(|child| (child, &updates[range])));
        }
    }
    if !next_level.is_empty() {
        prefetch_level(&next_level);
    }
}

/// Precedes cloning or dropping `children`.
pub(crate) fn prefetch_reference_counts(children: &[Option<Node>; 16]) {
    for child in children.iter().flatten() {
        black_box(match child {
            Node::Bucket(bucket) => bucket.count_references(),
            Node::Branch(branch) => Arc::strong_count(branch),
        });
    }
}

fn read_lines<T, Field>(items: &[T], read_field: impl Fn(&T) -> Field) {
    for item in items
        .iter()
        .step_by(const { CACHE_LINE_BYTES / size_of::<T>() })
    {
        black_box(read_field(item));
    }
}
