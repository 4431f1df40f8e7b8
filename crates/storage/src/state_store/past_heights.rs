//! Keeps the contents of recent heights readable, as checkpoints and the writes between them.
//!
//! Both stay on disk: a held checkpoint only delays the deletion of its segments.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, Weak};

use meterchain_state::{ChangeSet, Location, PageReader, PastState, State};
use meterchain_types::LocalFault;
use parking_lot::Mutex;

/// The memory for the stored change sets that were read last.
const CACHE_BYTES: usize = 64 << 20;

/// The writes of one `apply` call of a final block.
pub(super) struct BlockChanges(Mutex<ChangeSetLocation>);

enum ChangeSetLocation {
    Unstored(Arc<ChangeSet>),
    Stored(Location, Weak<ChangeSet>),
}

impl BlockChanges {
    /// Moves the changes out of memory, to the readable `location`.
    pub fn mark_stored(&self, location: Location) {
        let mut residence = self.0.lock();
        if let ChangeSetLocation::Unstored(changes) = &*residence {
            *residence = ChangeSetLocation::Stored(location, Arc::downgrade(changes));
        }
    }

    /// Returns the bytes that [`Self::load`] reads unless they are cached.
    fn count_stored_bytes(&self) -> usize {
        match &*self.0.lock() {
            ChangeSetLocation::Unstored(_) => 0,
            ChangeSetLocation::Stored(location, _) => location.length as usize,
        }
    }

    fn load(
        &self,
        reader: &dyn PageReader,
        cache: &ChangeCache,
    ) -> Result<Arc<ChangeSet>, LocalFault> {
        match &mut *self.0.lock() {
            ChangeSetLocation::Unstored(changes) => Ok(changes.clone()),
            ChangeSetLocation::Stored(location, loaded) => loaded.upgrade().map_or_else(
                || {
                    let changes = Arc::new(ChangeSet::from_bytes(reader.read_page(location)?));
                    *loaded = Arc::downgrade(&changes);
                    cache.insert(changes.clone());
                    Ok(changes)
                },
                Ok,
            ),
        }
    }
}

/// Keeps loaded change sets alive between the requests of a scan.
#[derive(Default)]
pub(super) struct ChangeCache(Mutex<(VecDeque<Arc<ChangeSet>>, usize)>);

impl ChangeCache {
    fn insert(&self, changes: Arc<ChangeSet>) {
        let (queue, byte_count) = &mut *self.0.lock();
        *byte_count += changes.as_bytes().len();
        queue.push_back(changes);
        while *byte_count > CACHE_BYTES
            && let Some(evicted) = queue.pop_front()
        {
            *byte_count -= evicted.as_bytes().len();
        }
    }
}

/// What one past height consists of.
pub(super) struct PastHeight {
    base: State,
    changes: Vec<Arc<BlockChanges>>,
}

impl PastHeight {
    /// Returns whether the cache can hold its changes beside those of another reader.
    pub fn fits_cache(&self) -> bool {
        let sizes = (self.changes.iter()).map(|changes| changes.count_stored_bytes());
        sizes.sum::<usize>() <= CACHE_BYTES / 2
    }

    pub fn load_changes(
        &self,
        reader: &dyn PageReader,
        cache: &ChangeCache,
    ) -> Result<Vec<Arc<ChangeSet>>, LocalFault> {
        (self
            .changes
            .iter()
            .map(|changes| changes.load(reader, cache)))
        .collect()
    }

    pub fn load(
        self,
        reader: &dyn PageReader,
        cache: &ChangeCache,
    ) -> Result<PastState, LocalFault> {
        let change_sets = self.load_changes(reader, cache)?;
        Ok(PastState::new(self.base, change_sets))
    }
}

#[derive(Default)]
pub(super) struct PastHeights {
    /// The lease of each also keeps the stored changes that follow it.
    bases: BTreeMap<u64, State>,
    /// The changes of each block after the first base, oldest first.
    changes: BTreeMap<u64, Vec<Arc<BlockChanges>>>,
}

impl PastHeights {
    /// Starts at `state`, the state after block `height`.
    pub fn new(height: u64, state: State) -> Self {
        Self {
            bases: [(height, state)].into(),
            changes: BTreeMap::new(),
        }
    }

    pub fn get_first_height(&self) -> Option<u64> {
        self.bases.keys().next().copied()
    }

    /// Adds the block after the last one.
    pub fn add_block(&mut self, height: u64, change_sets: Vec<Arc<ChangeSet>>) {
        let convert = |changes| Arc::new(BlockChanges(ChangeSetLocation::Unstored(changes).into()));
        (self.changes).insert(height, change_sets.into_iter().map(convert).collect());
    }

    /// Lists the changes up to `height` that are only in memory.
    pub fn list_unstored(&self, height: u64) -> Vec<(Arc<BlockChanges>, Arc<ChangeSet>)> {
        let start = self.bases.keys().next_back().map_or(0, |base| base + 1);
        let blocks = self
            .changes
            .range(start..)
            .take_while(|(block, _)| **block <= height);
        let get_unstored = |changes: &Arc<BlockChanges>| match &*changes.0.lock() {
            ChangeSetLocation::Unstored(change_set) => Some((changes.clone(), change_set.clone())),
            ChangeSetLocation::Stored(..) => None,
        };
        blocks
            .flat_map(|(_, changes)| changes)
            .filter_map(get_unstored)
            .collect()
    }

    /// Adds a checkpoint, and forgets the heights that no read from `min_height` on needs.
    pub fn add_base(&mut self, height: u64, state: State, min_height: u64) {
        if self.get_first_height().is_some_and(|first| first <= height) {
            self.bases.insert(height, state);
        }
        if let Some((&first_height, _)) = self.bases.range(..=min_height).next_back() {
            self.bases = self.bases.split_off(&first_height);
            self.changes = self.changes.split_off(&(first_height + 1));
        }
    }

    /// Returns the base of `first_height` and the changes from there to `last_height`, which must not
    /// exceed the height of the last block.
    pub fn find_heights(&self, first_height: u64, last_height: u64) -> Option<PastHeight> {
        let (base_height, base) = self.bases.range(..=first_height).next_back()?;
        let blocks = self.changes.range(base_height + 1..last_height + 1);
        Some(PastHeight {
            base: base.clone(),
            changes: blocks.flat_map(|(_, changes)| changes).cloned().collect(),
        })
    }

    /// Returns only the changes of the block `height`, with the base whose lease keeps them.
    pub fn find_block(&self, height: u64) -> Option<PastHeight> {
        Some(PastHeight {
            base: self.bases.range(..height).next_back()?.1.clone(),
            changes: self.changes.get(&height)?.clone(),
        })
    }
}
