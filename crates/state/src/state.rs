//! The immutable state and its point reads.

use std::{collections::BTreeMap, convert::Infallible, fmt, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use meterchain_platform::WorkerPool;
use meterchain_types::{Commitment, Hash, LocalFault};

use crate::{
    ChangeSet, KeyPath, Lease, Pager, ScanOrder, Summary,
    changes::{Change, ChangeLink},
    checkpoint::Generation,
    lookup::{count_shared_nodes, look_up_key},
    node::{Entry, Node},
    reclaim::release_tree,
    scan::KeyRange,
    tree::Tree,
    update::Updater,
};

/// New values by key. `None` removes the key.
pub type WriteSet = BTreeMap<Bytes, Option<Bytes>>;

/// Read access to key-value contents.
pub trait StateReader {
    /// Returns the value of `key`.
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>, LocalFault>;

    /// Returns the value of `key` and its path. A view of uncommitted writes gives the path in the
    /// state below them, and a reader without a tree gives the default.
    fn get_with_path(&self, key: &[u8]) -> Result<(Option<Bytes>, KeyPath), LocalFault> {
        Ok((self.get(key)?, KeyPath::default()))
    }

    /// Returns the path of `key` that follows zeros from the key's end to a leaf.
    fn find_leaf_path(&self, key: &[u8]) -> Result<KeyPath, LocalFault> {
        Ok(self.get_with_path(key)?.1)
    }

    /// Returns the number of inner nodes that are on the paths of both `keys`, up to `max_count`.
    fn count_shared_nodes(&self, _keys: [&[u8]; 2], _max_count: u16) -> Result<u16, LocalFault> {
        Ok(0)
    }

    /// Calls `visit` with the value of `key`, which an implementation need not copy.
    fn visit_value<T>(
        &self,
        key: &[u8],
        visit: impl FnOnce(Option<&[u8]>) -> T,
    ) -> Result<T, LocalFault>
    where
        Self: Sized,
    {
        Ok(visit(self.get(key)?.as_deref()))
    }

    /// Returns, in `order`, the first `limit` entries whose keys start with `prefix` and follow
    /// `cursor`, which is a whole key, in that order.
    fn scan_in_order(
        &self,
        order: ScanOrder,
        prefix: &[u8],
        cursor: Option<&[u8]>,
        limit: usize,
    ) -> Result<Vec<(Bytes, Bytes)>, LocalFault>;

    /// Returns the start of [`Self::scan_in_order`], with at least one entry if there is any. A reader
    /// whose entries can need the disk ends at the first key for which `is_last` holds.
    fn scan_until(
        &self,
        order: ScanOrder,
        prefix: &[u8],
        cursor: Option<&[u8]>,
        limit: usize,
        _is_last: &dyn Fn(&[u8]) -> bool,
    ) -> Result<Vec<(Bytes, Bytes)>, LocalFault> {
        self.scan_in_order(order, prefix, cursor, limit)
    }

    /// [`Self::scan_in_order`] for ascending keys that are greater than `after`.
    fn scan(
        &self,
        prefix: &[u8],
        after: Option<&[u8]>,
        limit: usize,
    ) -> Result<Vec<(Bytes, Bytes)>, LocalFault> {
        self.scan_in_order(ScanOrder::Ascending, prefix, after, limit)
    }

    /// [`Self::scan_in_order`] for descending keys that are less than `before`.
    fn scan_reverse(
        &self,
        prefix: &[u8],
        before: Option<&[u8]>,
        limit: usize,
    ) -> Result<Vec<(Bytes, Bytes)>, LocalFault> {
        self.scan_in_order(ScanOrder::Descending, prefix, before, limit)
    }
}

/// The roots of a state's trees. The root of a tree without entries is `None`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Trees<T> {
    pub ordered: Option<T>,
    /// Present only under [`Commitment::Hashed`].
    pub hashed: Option<Option<T>>,
}

impl<T> Trees<T> {
    pub const EMPTY: Self = Self {
        ordered: None,
        hashed: Some(None),
    };

    /// Returns the root of the tree that block headers commit to.
    pub fn get_committed_root(&self) -> Option<&T> {
        self.hashed.as_ref().unwrap_or(&self.ordered).as_ref()
    }

    pub fn iter_roots(&self) -> impl Iterator<Item = &T> {
        self.ordered.iter().chain(self.hashed.iter().flatten())
    }

    pub fn try_map_roots<R, E>(
        &self,
        mut convert: impl FnMut(Commitment, &T) -> Result<R, E>,
    ) -> Result<Trees<R>, E> {
        let mut convert_root = |commitment, root: &Option<T>| {
            root.as_ref()
                .map(|root| convert(commitment, root))
                .transpose()
        };
        Ok(Trees {
            ordered: convert_root(Commitment::Ordered, &self.ordered)?,
            hashed: (self.hashed.as_ref())
                .map(|root| convert_root(Commitment::Hashed, root))
                .transpose()?,
        })
    }

    pub fn map_roots<R>(&self, mut convert: impl FnMut(Commitment, &T) -> R) -> Trees<R> {
        let Ok(trees) =
            self.try_map_roots(|commitment, root| Ok::<_, Infallible>(convert(commitment, root)));
        trees
    }
}

/// The relation of a state to its store.
#[derive(Clone)]
pub(crate) struct Backing {
    pager: Arc<Pager>,
    /// Keeps all segments that the state's pages are in.
    pub lease: Lease,
    /// The newest checkpoint whose pages the state has adopted. `None` if it is only for reading.
    pub generation: Option<Arc<Generation>>,
    latest_changes: Option<Arc<ChangeLink>>,
    dirtied_bytes: usize,
}

impl Backing {
    pub fn new(pager: Arc<Pager>, lease: Lease, generation: Option<Arc<Generation>>) -> Self {
        Self {
            pager,
            lease,
            generation,
            latest_changes: None,
            dirtied_bytes: 0,
        }
    }
}

/// Immutable key-value contents with a Merkle root. Cloning is cheap.
///
/// A state stays readable for as long as it is held. Until it is dropped, its store cannot release
/// the disk space of later writes. Hold [`Self::to_reader`] instead if that is for minutes.
#[derive(Clone)]
pub struct State {
    pub(crate) trees: Trees<Node>,
    /// `None` for a state that exists only in memory.
    pub(crate) backing: Option<Backing>,
    /// The pool of the latest `apply`, which also does the work of storing the state.
    pub(crate) workers: WorkerPool,
}

impl Drop for State {
    fn drop(&mut self) {
        let Trees { ordered, hashed } = std::mem::replace(&mut self.trees, Trees::EMPTY);
        for root in ordered.into_iter().chain(hashed.flatten()) {
            release_tree(root, &self.workers);
        }
    }
}

impl State {
    /// Returns a state without entries, under [`Commitment::Hashed`]. It and its descendants stay
    /// in memory.
    pub fn empty() -> Self {
        Self::from_trees(Trees::EMPTY, None)
    }

    pub(crate) fn from_trees(trees: Trees<Node>, backing: Option<Backing>) -> Self {
        Self {
            trees,
            backing,
            workers: WorkerPool::inline(),
        }
    }

    pub(crate) fn get_tree(&self, commitment: Commitment) -> Tree<'_> {
        let pager = self.backing.as_ref().map(|backing| &*backing.pager);
        Tree { commitment, pager }
    }

    /// Returns the kind of tree that [`Self::root`] belongs to.
    pub fn get_commitment(&self) -> Commitment {
        match self.trees.hashed {
            Some(_) => Commitment::Hashed,
            None => Commitment::Ordered,
        }
    }

    /// Returns the same contents under `commitment`, in constant time. A state with entries cannot
    /// return to [`Commitment::Hashed`].
    pub fn with_commitment(&self, commitment: Commitment) -> Result<Self, LocalFault> {
        let mut state = self.clone();
        match (commitment, &self.trees.hashed, &self.trees.ordered) {
            (Commitment::Ordered, ..) => state.trees.hashed = None,
            (Commitment::Hashed, Some(_), _) => {}
            (Commitment::Hashed, None, None) => state.trees = Trees::EMPTY,
            (Commitment::Hashed, None, Some(_)) => {
                return Err(LocalFault::Storage(format!(
                    "state {} no longer has the tree of protocol version 1",
                    self.root()
                )));
            }
        }
        Ok(state)
    }

    /// Returns the Merkle root, a function of the contents and the commitment alone.
    pub fn root(&self) -> Hash {
        self.get_summary().hash
    }

    /// Returns the root and the size of the contents.
    pub fn get_summary(&self) -> Summary {
        Summary::from_root(self.trees.get_committed_root())
    }

    /// Returns the pool that computed this state, or the inline pool.
    pub fn get_workers(&self) -> &WorkerPool {
        &self.workers
    }

    /// Returns a running total over this state's ancestors. Its growth since a checkpoint estimates
    /// the memory of the changes, which cannot be evicted before the next checkpoint.
    pub fn get_dirtied_bytes(&self) -> usize {
        (self.backing.as_ref()).map_or(0, |backing| backing.dirtied_bytes)
    }

    /// Returns an equal state that cannot be checkpointed, and whose memory does not grow while
    /// it is held.
    pub fn to_reader(&self) -> Self {
        let mut state = self.adopt_stored_pages();
        if let Some(backing) = &mut state.backing {
            (backing.generation, backing.latest_changes) = (None, None);
        }
        state
    }

    /// Returns the writes that led from `ancestor`, a state of the same store, to this state,
    /// oldest first. They can be taken once. Returns `None` if they are not known.
    pub fn take_changes_since(&self, ancestor: &Self) -> Option<Vec<Arc<ChangeSet>>> {
        let [start, end] = [ancestor, self].map(|state| state.backing.as_ref());
        ChangeLink::take_range(start?.latest_changes.as_ref(), end?.latest_changes.as_ref())
    }

    /// Returns the state that results from `writes`.
    pub fn apply(&self, writes: WriteSet, workers: &WorkerPool) -> Result<Self, LocalFault> {
        let writes = writes.iter();
        self.apply_entries(
            writes.map(|(key, value)| (&key[..], value.as_deref())),
            workers,
        )
    }

    /// [`Self::apply`] for `writes` in any order. Their keys must be distinct.
    pub fn apply_entries<'a>(
        &self,
        writes: impl IntoIterator<Item = (&'a [u8], Option<&'a [u8]>)>,
        workers: &WorkerPool,
    ) -> Result<Self, LocalFault> {
        let changes = ChangeSet::from_writes(writes)?;
        let adopted = self.adopt_stored_pages();
        let previous_bytes = adopted.get_memory_bytes();
        let update_ordered_tree = || adopted.update_ordered_tree(&changes, workers);
        let (ordered, hashed) = match &adopted.trees.hashed {
            None => (update_ordered_tree(), None),
            Some(root) => workers.join(update_ordered_tree, || {
                Some(adopted.update_hashed_tree(root.as_ref(), &changes, workers))
            }),
        };
        let mut state = Self {
            trees: Trees {
                ordered: ordered?,
                hashed: hashed.transpose()?,
            },
            backing: adopted.backing.clone(),
            workers: workers.clone(),
        };
        let added_bytes = (state.get_memory_bytes().saturating_sub(previous_bytes))
            .saturating_add(changes.as_bytes().len());
        if let Some(backing) = &mut state.backing {
            backing.dirtied_bytes = backing.dirtied_bytes.saturating_add(added_bytes);
            if backing.generation.is_some() && !changes.as_bytes().is_empty() {
                let previous = backing.latest_changes.take();
                backing.latest_changes = Some(ChangeLink::new(changes, previous));
            }
        }
        Ok(state)
    }

    /// Returns the memory of the nodes that are in no stored page, and so cannot be evicted.
    pub fn get_memory_bytes(&self) -> usize {
        self.trees.iter_roots().map(Node::get_memory_bytes).sum()
    }

    fn update_ordered_tree(
        &self,
        changes: &ChangeSet,
        workers: &WorkerPool,
    ) -> Result<Option<Node>, LocalFault> {
        let updates = Vec::from_iter(
            changes
                .iter()
                .map(|change| to_update(change, change.record.key)),
        );
        let tree = self.get_tree(Commitment::Ordered);
        Updater::new(tree, workers).update_root(self.trees.ordered.as_ref(), &updates)
    }

    fn update_hashed_tree(
        &self,
        root: Option<&Node>,
        changes: &ChangeSet,
        workers: &WorkerPool,
    ) -> Result<Option<Node>, LocalFault> {
        let hash_key = |change: Change<'_>| Hash::of_bytes(change.record.key);
        let key_hashes = Vec::from_iter(changes.iter().map(hash_key));
        let updates = changes.iter().zip(&key_hashes);
        let mut updates = Vec::from_iter(updates.map(|(change, hash)| to_update(change, &hash.0)));
        // The integer decides nearly every comparison, without a call to `memcmp`.
        updates.sort_unstable_by_key(|update| {
            let start = update.sort_key.first_chunk().copied();
            (start.map(u64::from_be_bytes), update.sort_key)
        });
        let tree = self.get_tree(Commitment::Hashed);
        Updater::new(tree, workers).update_root(root, &updates)
    }
}

fn to_update<'a>(change: Change<'a>, sort_key: &'a [u8]) -> Entry<'a> {
    let record = if change.is_present {
        change.record.encoded
    } else {
        &[]
    };
    Entry { sort_key, record }
}

impl StateReader for State {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>, LocalFault> {
        Ok(self.get_with_path(key)?.0)
    }

    fn get_with_path(&self, key: &[u8]) -> Result<(Option<Bytes>, KeyPath), LocalFault> {
        let Some(root) = &self.trees.ordered else {
            return Ok((None, KeyPath::default()));
        };
        look_up_key(self.get_tree(Commitment::Ordered), root, key)
    }

    fn find_leaf_path(&self, key: &[u8]) -> Result<KeyPath, LocalFault> {
        let Some(root) = &self.trees.ordered else {
            return Ok(KeyPath::default());
        };
        let end = (self.get_tree(Commitment::Ordered)).follow_path(root, key, u16::MAX)?;
        Ok(KeyPath::new(&end.node, end.depth))
    }

    fn count_shared_nodes(&self, keys: [&[u8]; 2], max_count: u16) -> Result<u16, LocalFault> {
        let tree = self.get_tree(Commitment::Ordered);
        (self.trees.ordered.as_ref()).map_or(Ok(0), |root| {
            count_shared_nodes(tree, root, keys, max_count)
        })
    }

    fn scan_in_order(
        &self,
        order: ScanOrder,
        prefix: &[u8],
        cursor: Option<&[u8]>,
        limit: usize,
    ) -> Result<Vec<(Bytes, Bytes)>, LocalFault> {
        self.scan_until(order, prefix, cursor, limit, &|_| false)
    }

    fn scan_until(
        &self,
        order: ScanOrder,
        prefix: &[u8],
        cursor: Option<&[u8]>,
        limit: usize,
        is_last: &dyn Fn(&[u8]) -> bool,
    ) -> Result<Vec<(Bytes, Bytes)>, LocalFault> {
        let (range, mut entries) = (KeyRange::new(order, prefix, cursor), Vec::new());
        for entry in self.iter_range(&range)?.take(limit) {
            let has_room = entries.len().saturating_add(1) < limit;
            let (key, _) = entries.push_mut(entry?);
            if has_room && is_last(key) {
                break;
            }
        }
        Ok(entries)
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
