//! The relation of a state to the checkpoint that it descends from.

use std::sync::Arc;

use bytes::Bytes;
use meterchain_types::{Hash, LocalFault};
use rpds::{ListSync, RedBlackTreeMapSync};

use crate::{
    Path, Summary, checkpoint::Generation, empty_ranges::EmptyRanges, node::Node, update::Effects,
};

#[derive(Clone, Copy)]
pub(crate) struct KeyChange {
    pub is_present: bool,
    version: u64,
}

#[derive(Clone, Default)]
pub(crate) struct Overlay {
    /// `None` for a state that exists only in memory.
    pub base: Option<Arc<Generation>>,
    /// The number of `apply` calls that led to this state since its store was opened.
    pub version: u64,
    /// See [`State::get_dirtied_bytes`](crate::State::get_dirtied_bytes).
    pub dirtied_bytes: usize,
    /// Keys inserted or removed since `base`.
    pub key_changes: RedBlackTreeMapSync<Bytes, KeyChange>,
    /// What scans of this state and its ancestors found empty.
    pub empty_ranges: EmptyRanges,
    /// Pages removed since `base`, with the version that removed them. They may exist again.
    pub removed_pages: RedBlackTreeMapSync<Path, u64>,
    /// The version and root of each state from `base` up to this one.
    ancestors: ListSync<(u64, Hash)>,
}

impl Overlay {
    pub fn new(base: Arc<Generation>) -> Self {
        let ancestors = ListSync::default().push_front((base.version, base.root));
        Self {
            base: Some(base),
            ancestors,
            ..Self::default()
        }
    }

    /// Records the outcome of the `apply` call that created this version.
    pub fn record_effects(&mut self, root: Hash, mut effects: Effects) {
        let version = self.version;
        self.dirtied_bytes = self.dirtied_bytes.saturating_add(effects.dirtied_bytes);
        effects.key_changes.sort_unstable();
        for (key, is_present) in effects.key_changes {
            if is_present {
                self.empty_ranges.record_insertion(&key);
            }
            if is_present || self.base.is_some() {
                self.key_changes.insert_mut(
                    key,
                    KeyChange {
                        is_present,
                        version,
                    },
                );
            } else {
                self.key_changes.remove_mut(&key);
            }
        }
        if self.base.is_some() {
            self.ancestors.push_front_mut((version, root));
            for path in effects.removed_pages {
                self.removed_pages.insert_mut(path, version);
            }
        }
    }

    /// Returns an equivalent overlay on the newest checkpoint, if that is an ancestor. This
    /// releases older checkpoints and the changes that have been stored since.
    pub fn rebase(&self) -> Self {
        let is_ancestor = |newest: &&Arc<Generation>| {
            self.ancestors
                .iter()
                .any(|ancestor| *ancestor == (newest.version, newest.root))
        };
        let Some(base) = self.iter_generations().skip(1).last().filter(is_ancestor) else {
            return self.clone();
        };
        let key_changes = self
            .key_changes
            .iter()
            .filter(|(_, change)| change.version > base.version);
        let removed_pages = self
            .removed_pages
            .iter()
            .filter(|(_, version)| **version > base.version);
        Self {
            base: Some(base.clone()),
            version: self.version,
            dirtied_bytes: self.dirtied_bytes,
            key_changes: key_changes
                .map(|(key, change)| (key.clone(), *change))
                .collect(),
            empty_ranges: self.empty_ranges.clone(),
            removed_pages: removed_pages
                .map(|(path, version)| (*path, *version))
                .collect(),
            ancestors: self
                .ancestors
                .iter()
                .copied()
                .filter(|(version, _)| *version >= base.version)
                .collect(),
        }
    }

    /// Reads the page of `path`, which must have the `expected` summary.
    ///
    /// A page that is newer than `base` can have been evicted after a later checkpoint stored it,
    /// so the later checkpoints are tried too.
    pub fn read_node(&self, path: Path, expected: &Summary) -> Result<Option<Node>, LocalFault> {
        if expected.is_empty() {
            return Ok(None);
        }
        for generation in self.iter_generations() {
            let page = generation.reader.read_page(&path)?;
            if let Some(node) = page.and_then(|page| Node::decode(page, path, expected)) {
                return Ok(Some(node));
            }
        }
        Err(LocalFault::Corruption(format!(
            "state page {path} is missing or does not have the expected hash {}",
            expected.hash
        )))
    }

    fn iter_generations(&self) -> impl Iterator<Item = &Arc<Generation>> {
        std::iter::successors(self.base.as_ref(), |generation| generation.next.get())
    }
}
