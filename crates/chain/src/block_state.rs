//! The state that a block's transactions so far have left.

use std::collections::BTreeSet;
use std::ops::Bound;
use std::sync::OnceLock;

use bytes::Bytes;
use indexmap::IndexMap;
use meterchain_platform::WorkerPool;
use meterchain_state::{State, StateReader, WriteSet};
use meterchain_types::LocalFault;

use crate::overlay::scan_through_writes;

/// The parent's state with the block's writes.
pub(crate) struct BlockState {
    parent: State,
    /// A hash map that iterates in insertion order, so no hash order can reach a result.
    writes: IndexMap<Bytes, Option<Bytes>>,
    /// The keys of `writes`. Most blocks have no scan, so the first scan builds this index.
    sorted_keys: OnceLock<BTreeSet<Bytes>>,
}

impl BlockState {
    pub fn new(parent: State) -> Self {
        Self {
            parent,
            writes: IndexMap::new(),
            sorted_keys: OnceLock::new(),
        }
    }

    pub fn add_writes(&mut self, writes: WriteSet) {
        if let Some(sorted_keys) = self.sorted_keys.get_mut() {
            sorted_keys.extend(writes.keys().cloned());
        }
        self.writes.extend(writes);
    }

    pub fn to_write_set(&self) -> WriteSet {
        self.writes.clone().into_iter().collect()
    }

    /// Computes the Merkle tree of the state after the block.
    pub fn into_state(self, workers: &WorkerPool) -> Result<State, LocalFault> {
        self.parent
            .apply(self.writes.into_iter().collect(), workers)
    }
}

impl StateReader for BlockState {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>, LocalFault> {
        self.writes
            .get(key)
            .map_or_else(|| self.parent.get(key), |value| Ok(value.clone()))
    }

    fn scan(
        &self,
        prefix: &[u8],
        after: Option<&[u8]>,
        limit: usize,
    ) -> Result<Vec<(Bytes, Bytes)>, LocalFault> {
        let sorted_keys = self
            .sorted_keys
            .get_or_init(|| self.writes.keys().cloned().collect());
        scan_through_writes(&self.parent, prefix, after, limit, |start| {
            sorted_keys
                .range::<[u8], _>((start, Bound::Unbounded))
                .map(|key| (key, &self.writes[key]))
        })
    }
}
