//! A key-value store in memory, for simulations and tests.

use std::{collections::BTreeMap, ops::Bound, sync::Arc};

use bytes::Bytes;
use meterchain_types::LocalFault;
use parking_lot::Mutex;
use rpds::RedBlackTreeMapSync;

use super::{Column, KeyValueStore, KeyValueView, WriteBatch};

#[derive(Clone, Default)]
struct Contents(BTreeMap<Column, RedBlackTreeMapSync<Bytes, Bytes>>);

#[derive(Default)]
struct Versions {
    current: Contents,
    synced: Contents,
}

/// A store that can simulate a power loss. Clones share their contents.
#[derive(Clone, Default)]
pub struct MemoryStore(Arc<Mutex<Versions>>);

impl MemoryStore {
    /// Returns an independent store in which the current contents are synced, like a backup.
    pub fn create_copy(&self) -> Self {
        let current = self.0.lock().current.clone();
        let synced = current.clone();
        Self(Arc::new(Mutex::new(Versions { current, synced })))
    }

    /// Drops all changes since the last `sync`.
    pub fn crash(&self) {
        let mut versions = self.0.lock();
        versions.current = versions.synced.clone();
    }
}

impl KeyValueStore for MemoryStore {
    fn create_view(&self) -> Box<dyn KeyValueView> {
        Box::new(self.0.lock().current.clone())
    }

    fn write(&self, batch: WriteBatch) -> Result<(), LocalFault> {
        let mut versions = self.0.lock();
        for (column, key, value) in batch {
            let entries = versions.current.0.entry(column).or_default();
            match value {
                Some(value) => entries.insert_mut(key, value),
                None => _ = entries.remove_mut(&key),
            }
        }
        Ok(())
    }

    fn sync(&self) -> Result<(), LocalFault> {
        let mut versions = self.0.lock();
        versions.synced = versions.current.clone();
        Ok(())
    }

    fn ingest(
        &self,
        column: Column,
        entries: &mut dyn Iterator<Item = (&[u8], &[u8])>,
    ) -> Result<(), LocalFault> {
        let entries = Vec::from_iter(entries);
        assert!(
            entries.is_sorted_by(|left, right| left.0 < right.0),
            "keys must strictly ascend"
        );
        let copy = Bytes::copy_from_slice;
        self.write(
            entries
                .iter()
                .map(|(key, value)| (column, copy(key), Some(copy(value))))
                .collect(),
        )
    }

    fn clear(&self, column: Column) -> Result<(), LocalFault> {
        self.0.lock().current.0.remove(&column);
        Ok(())
    }
}

impl KeyValueView for Contents {
    fn get(&self, column: Column, key: &[u8]) -> Result<Option<Bytes>, LocalFault> {
        Ok(self
            .0
            .get(&column)
            .and_then(|entries| entries.get(key).cloned()))
    }

    fn scan(
        &self,
        column: Column,
        range: (Bound<&[u8]>, Bound<&[u8]>),
        limit: usize,
    ) -> Result<Vec<(Bytes, Bytes)>, LocalFault> {
        let entries = self
            .0
            .get(&column)
            .into_iter()
            .flat_map(|entries| entries.range::<[u8], _>(range));
        Ok(entries
            .take(limit)
            .map(|(key, value)| (key.clone(), value.clone()))
            .collect())
    }
}
