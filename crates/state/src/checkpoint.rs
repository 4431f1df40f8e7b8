//! The interface between states and the store that keeps their pages.

use std::{
    collections::BTreeMap,
    ops::Bound,
    sync::{Arc, OnceLock},
};

use bytes::Bytes;
use meterchain_types::{Hash, LocalFault};

use crate::{Path, State, Summary, eviction::evict_pages, node::Node, overlay::Overlay};

/// An immutable view of one stored state.
pub trait CheckpointReader: Send + Sync {
    /// Reads the page stored for `path`.
    fn read_page(&self, path: &Path) -> Result<Option<Bytes>, LocalFault>;

    /// Reads the pages of `path` and of all paths below it.
    fn read_subtree_pages(&self, path: &Path) -> Result<BTreeMap<Path, Bytes>, LocalFault>;

    /// Returns the first `limit` keys of `range`, in ascending order.
    fn scan_keys(
        &self,
        range: (Bound<&[u8]>, Bound<&[u8]>),
        limit: usize,
    ) -> Result<Vec<Bytes>, LocalFault>;
}

/// The writes that turn one stored state into another. No path or key occurs twice.
#[derive(Debug, Default)]
pub struct Changes {
    /// Pages to write, or to delete (`None`).
    pub pages: Vec<(Path, Option<Bytes>)>,
    /// Keys to add to the key index (`true`) or to delete from it (`false`).
    pub keys: Vec<(Bytes, bool)>,
}

/// One stored state, linked to the one stored after it.
pub(crate) struct Generation {
    pub reader: Box<dyn CheckpointReader>,
    pub version: u64,
    pub root: Hash,
    pub next: OnceLock<Arc<Generation>>,
}

impl Drop for Generation {
    /// Unlinks iteratively, because a state that was held for long releases a long list.
    fn drop(&mut self) {
        let mut next = self.next.take();
        while let Some(mut generation) = next.and_then(Arc::into_inner) {
            next = generation.next.take();
        }
    }
}

/// A store's handle on its newest stored state.
pub struct Checkpoint(Arc<Generation>);

impl Checkpoint {
    /// Opens the stored state that has `summary`. Only its top page is read.
    pub fn open(
        reader: Box<dyn CheckpointReader>,
        summary: &Summary,
    ) -> Result<(Self, State), LocalFault> {
        let generation = Arc::new(Generation {
            reader,
            version: 0,
            root: summary.hash,
            next: OnceLock::new(),
        });
        let overlay = Overlay::new(generation.clone());
        let root = overlay.read_node(Path::ROOT, summary)?;
        Ok((Self(generation), State::new(root, overlay)))
    }

    /// Lists the writes that store `state`, which must descend from this checkpoint.
    pub fn collect_changes(&self, state: &State) -> Result<Changes, LocalFault> {
        let overlay = self.rebase_descendant(state)?;
        let mut pages = Vec::new();
        if let Some(root) = &state.root_node {
            collect_pages(root, Path::ROOT, self.0.version, &mut pages);
        }
        let removed_pages: Vec<_> = (overlay.removed_pages.keys())
            .filter(|removed| {
                pages
                    .binary_search_by_key(removed, |(path, _)| path)
                    .is_err()
            })
            .map(|path| (*path, None))
            .collect();
        pages.extend(removed_pages);
        let keys = overlay
            .key_changes
            .iter()
            .map(|(key, change)| (key.clone(), change.is_present));
        Ok(Changes {
            pages,
            keys: keys.collect(),
        })
    }

    /// Records that the changes of `state` were written, and that `reader` shows the result.
    pub fn advance(&mut self, state: &State, reader: Box<dyn CheckpointReader>) {
        let (version, root) = (state.overlay.version, state.root());
        let generation = Generation {
            reader,
            version,
            root,
            next: OnceLock::new(),
        };
        self.0 = self.0.next.get_or_init(|| Arc::new(generation)).clone();
    }

    /// Evicts the least recently used stored pages of `state`, a descendant of this checkpoint,
    /// if its pages take more than `budget_bytes`. Returns the bytes that stay in memory.
    pub fn evict_pages(&self, state: &State, budget_bytes: usize) -> Result<usize, LocalFault> {
        self.rebase_descendant(state)?;
        Ok(match &state.root_node {
            Some(Node::Branch(root)) => evict_pages(root, self.0.version, budget_bytes),
            _ => 0,
        })
    }

    fn rebase_descendant(&self, state: &State) -> Result<Overlay, LocalFault> {
        let overlay = state.overlay.rebase();
        if overlay
            .base
            .as_ref()
            .is_some_and(|base| Arc::ptr_eq(base, &self.0))
        {
            return Ok(overlay);
        }
        Err(LocalFault::Storage(format!(
            "state {} does not descend from this store's checkpoint {}",
            state.root(),
            self.0.root
        )))
    }
}

/// Appends, in preorder, the pages created after `stored_version`. Those are never evicted.
pub(crate) fn collect_pages(
    node: &Node,
    path: Path,
    stored_version: u64,
    pages: &mut Vec<(Path, Option<Bytes>)>,
) {
    if node.get_version() <= stored_version {
        return;
    }
    pages.push((path, Some(node.encode())));
    if let Node::Branch(branch) = node {
        let children = branch.resident.read().clone();
        for (nibble, child) in (0..16).zip(&children) {
            if let Some(child) = child {
                collect_pages(child, path.join(nibble), stored_version, pages);
            }
        }
    }
}
