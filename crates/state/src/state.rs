//! The immutable state and its point reads.

use std::{collections::BTreeMap, fmt, sync::Arc};

use bytes::Bytes;
use meterchain_platform::WorkerPool;
use meterchain_types::{Hash, LocalFault};

use crate::{
    Summary,
    hashing::get_nibble,
    node::Node,
    overlay::Overlay,
    scan::scan_keys,
    update::{Updater, borrow_writes},
};

/// New values by key. `None` removes the key.
pub type WriteSet = BTreeMap<Bytes, Option<Bytes>>;

/// Read access to key-value contents.
pub trait StateReader {
    /// Returns the value of `key`.
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>, LocalFault>;

    /// Returns, in key order, the first `limit` entries whose keys start with `prefix` and are
    /// greater than `after`, which is a whole key.
    fn scan(
        &self,
        prefix: &[u8],
        after: Option<&[u8]>,
        limit: usize,
    ) -> Result<Vec<(Bytes, Bytes)>, LocalFault>;
}

/// Immutable key-value contents with a Merkle root. Cloning is cheap.
///
/// A state stays readable for as long as it is held. Until it is dropped, its store cannot
/// release the memory and disk space of later writes, so do not hold one for minutes.
#[derive(Clone)]
pub struct State {
    pub(crate) root_node: Option<Node>,
    pub(crate) overlay: Arc<Overlay>,
}

impl State {
    /// Returns a state without entries. It and its descendants stay in memory.
    pub fn empty() -> Self {
        Self::new(None, Overlay::default())
    }

    pub(crate) fn new(root_node: Option<Node>, overlay: Overlay) -> Self {
        Self {
            root_node,
            overlay: Arc::new(overlay),
        }
    }

    /// Returns the Merkle root, a function of the contents alone.
    pub fn root(&self) -> Hash {
        self.get_summary().hash
    }

    /// Returns the root and the size of the contents.
    pub fn get_summary(&self) -> Summary {
        Summary::from_node(self.root_node.as_ref())
    }

    /// Returns a running total over this state's ancestors. Its growth since a checkpoint estimates
    /// the memory of the changed buckets, which cannot be evicted before the next checkpoint.
    pub fn get_dirtied_bytes(&self) -> usize {
        self.overlay.dirtied_bytes
    }

    /// Returns the state that results from `writes`.
    pub fn apply(&self, writes: WriteSet, workers: &WorkerPool) -> Result<Self, LocalFault> {
        self.apply_entries(borrow_writes(&writes), workers)
    }

    /// [`Self::apply`] for `writes` in any order. Their keys must be distinct.
    pub fn apply_entries<'a>(
        &self,
        writes: impl IntoIterator<Item = (&'a [u8], Option<&'a [u8]>)>,
        workers: &WorkerPool,
    ) -> Result<Self, LocalFault> {
        let mut overlay = self.overlay.rebase();
        overlay.version = overlay.version.saturating_add(1);
        let updater = Updater {
            overlay: &overlay,
            workers,
        };
        let (root_node, effects) = updater.apply(self.root_node.as_ref(), writes)?;
        overlay.record_effects(Summary::from_node(root_node.as_ref()).hash, effects);
        Ok(Self::new(root_node, overlay))
    }

    /// Looks `key_hash` up in resident pages, without touching reference counts. Returns `None`
    /// if a page has to be loaded.
    fn get_resident(&self, node: &Node, depth: u8, key_hash: &Hash) -> Option<Option<Bytes>> {
        let branch = match node {
            Node::Bucket(bucket) => return Some(bucket.get(key_hash)),
            Node::Branch(branch) => branch,
        };
        let nibble = get_nibble(key_hash, depth);
        branch.mark_used(nibble, self.overlay.version);
        match &branch.resident.read()[usize::from(nibble)] {
            Some(child) => self.get_resident(child, depth.saturating_add(1), key_hash),
            None => branch.summaries[usize::from(nibble)]
                .is_empty()
                .then_some(None),
        }
    }
}

impl StateReader for State {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>, LocalFault> {
        let key_hash = Hash::of_bytes(key);
        if let Some(value) = self
            .root_node
            .as_ref()
            .and_then(|root| self.get_resident(root, 0, &key_hash))
        {
            return Ok(value);
        }
        let mut node = self.root_node.clone();
        loop {
            node = match node {
                None => return Ok(None),
                Some(Node::Bucket(bucket)) => return Ok(bucket.get(&key_hash)),
                Some(Node::Branch(branch)) => {
                    branch.load_child(get_nibble(&key_hash, branch.path.depth()), &self.overlay)?
                }
            };
        }
    }

    fn scan(
        &self,
        prefix: &[u8],
        after: Option<&[u8]>,
        limit: usize,
    ) -> Result<Vec<(Bytes, Bytes)>, LocalFault> {
        let read_entry = |key: Bytes| match self.get(&key)? {
            Some(value) => Ok((key, value)),
            None => Err(LocalFault::Corruption(format!(
                "the state's key index lists key {key:x}, which is not in the tree"
            ))),
        };
        scan_keys(&self.overlay, prefix, after, limit)?
            .into_iter()
            .map(read_entry)
            .collect()
    }
}

impl fmt::Debug for State {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter
            .debug_tuple("State")
            .field(&self.get_summary())
            .finish()
    }
}
