//! The state that a block's transactions so far have left.

use ahash::RandomState;
use bytes::Bytes;
use indexmap::IndexMap;
use meterchain_platform::WorkerPool;
use meterchain_state::{State, StateReader, WriteSet};
use meterchain_types::LocalFault;
use parking_lot::{Mutex, RwLock, RwLockWriteGuard};
use smallvec::SmallVec;

use crate::scan_index::ScanIndex;

/// The parent's state with the block's writes. One thread writes, and speculating workers read.
///
/// A worker can be descheduled while it reads, so the writing thread does not wait for the lock.
pub(crate) struct BlockState {
    parent: State,
    writes: RwLock<Writes>,
    /// The latest writes, if a worker held the lock. Only the writing thread sees them.
    deferred: Mutex<IndexMap<Bytes, Entry, RandomState>>,
}

/// Usual keys and values are stored inline, because each pointer would cost a cache miss.
struct Writes {
    /// This hash map iterates in insertion order, not in hash order.
    entries: IndexMap<SmallVec<[u8; 40]>, Entry, RandomState>,
    /// Most blocks have no scan, so the first scan builds this index.
    scan_index: Option<ScanIndex>,
}

struct Entry {
    value: Option<SmallVec<[u8; 88]>>,
    /// 0 for a copy of the parent's value.
    version: usize,
}

impl Entry {
    fn new(value: Option<Bytes>, version: usize) -> Self {
        Self {
            value: value.as_deref().map(SmallVec::from_slice),
            version,
        }
    }

    fn copy_value(&self) -> Option<Bytes> {
        self.value.as_deref().map(Bytes::copy_from_slice)
    }
}

impl Writes {
    fn insert_entries(&mut self, entries: impl IntoIterator<Item = (Bytes, Entry)>) {
        for (key, entry) in entries {
            if let Some(index) = &mut self.scan_index {
                index.record_write(&key, entry.value.is_some());
            }
            self.entries.insert(SmallVec::from_slice(&key), entry);
        }
    }

    fn iter_after(&self, version: usize) -> impl Iterator<Item = (&[u8], Option<&[u8]>)> {
        self.entries
            .iter()
            .filter(move |(_, entry)| entry.version > version)
            .map(|(key, entry)| (key.as_slice(), entry.value.as_deref()))
    }
}

impl BlockState {
    pub fn new(parent: State, expected_key_count: usize) -> Self {
        Self {
            parent,
            deferred: Mutex::default(),
            writes: RwLock::new(Writes {
                entries: IndexMap::with_capacity_and_hasher(expected_key_count, RandomState::new()),
                scan_index: None,
            }),
        }
    }

    /// Applies `new_writes` under `version`, which must exceed 0 and every earlier version.
    pub fn add_writes(&self, new_writes: WriteSet, version: usize) {
        let entries = new_writes
            .into_iter()
            .map(|(key, value)| (key, Entry::new(value, version)));
        let mut deferred = self.deferred.lock();
        match self.writes.try_write() {
            Some(mut writes) => {
                if !deferred.is_empty() {
                    writes.insert_entries(deferred.drain(..));
                }
                writes.insert_entries(entries);
            }
            None => deferred.extend(entries),
        }
    }

    /// Waits for the lock and adds the deferred writes. Only a scan and the state root need it.
    fn lock_all_writes(&self) -> RwLockWriteGuard<'_, Writes> {
        let mut writes = self.writes.write();
        writes.insert_entries(self.deferred.lock().drain(..));
        writes
    }

    /// Saves later reads of `key` the lookup in the parent's tree. It changes no value or version.
    pub fn cache_value(&self, key: &[u8]) {
        let is_present = self.writes.read().entries.contains_key(key);
        // A read that needs the value meets the same fault and reports it.
        if !is_present
            && let Ok(value) = self.parent.get(key)
            && let Some(mut writes) = self.writes.try_write()
        {
            writes.insert_entries([(Bytes::copy_from_slice(key), Entry::new(value, 0))]);
        }
    }

    /// Returns the value of `key` and its version, which is 0 if the block has not written it.
    /// Both may be out of date, which [`Self::has_versions`] detects.
    pub fn read_versioned(&self, key: &[u8]) -> Result<(Option<Bytes>, usize), LocalFault> {
        if let Some(entry) = self.writes.read().entries.get(key) {
            return Ok((entry.copy_value(), entry.version));
        }
        Ok((self.parent.get(key)?, 0))
    }

    /// Returns whether each key of `reads` still has its version.
    pub fn has_versions(&self, reads: &[(Box<[u8]>, usize)]) -> bool {
        let (deferred, writes) = (self.deferred.lock(), self.writes.read());
        reads.iter().all(|(key, version)| {
            let entry = deferred.get(&**key).or_else(|| writes.entries.get(&**key));
            entry.map_or(0, |entry| entry.version) == *version
        })
    }

    /// Returns the latest value of each written key.
    pub fn collect_writes(&self) -> WriteSet {
        self.lock_all_writes()
            .iter_after(0)
            .map(|(key, value)| {
                (
                    Bytes::copy_from_slice(key),
                    value.map(Bytes::copy_from_slice),
                )
            })
            .collect()
    }

    /// Returns `base` with the latest value of each key whose version is above `version`.
    pub fn apply_writes_after(
        &self,
        version: usize,
        base: &State,
        workers: &WorkerPool,
    ) -> Result<State, LocalFault> {
        // A late speculating worker must not block, because the pool has to run this update.
        let writes = RwLockWriteGuard::downgrade(self.lock_all_writes());
        base.apply_entries(writes.iter_after(version), workers)
    }
}

impl StateReader for BlockState {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>, LocalFault> {
        if let Some(entry) = self.deferred.lock().get(key) {
            return Ok(entry.copy_value());
        }
        Ok(self.read_versioned(key)?.0)
    }

    fn scan(
        &self,
        prefix: &[u8],
        after: Option<&[u8]>,
        limit: usize,
    ) -> Result<Vec<(Bytes, Bytes)>, LocalFault> {
        let Writes {
            entries,
            scan_index,
        } = &mut *self.lock_all_writes();
        let index = scan_index.get_or_insert_with(|| {
            let mut index = ScanIndex::default();
            for (key, entry) in &*entries {
                index.record_write(&Bytes::copy_from_slice(key), entry.value.is_some());
            }
            index
        });
        let is_written = |key: &[u8]| entries.contains_key(key);
        let (mut rows, mut cursor) = (Vec::new(), after.map(Bytes::copy_from_slice));
        while rows.len() < limit
            && let Some(key) =
                index.find_next_key(&self.parent, is_written, prefix, cursor.as_deref())?
        {
            let value = match entries.get(&key[..]) {
                Some(entry) => entry.copy_value(),
                None => self.parent.get(&key)?,
            };
            rows.extend(value.map(|value| (key.clone(), value)));
            cursor = Some(key);
        }
        Ok(rows)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn writes_take_effect_in_order_while_a_worker_holds_the_lock() {
        let state = BlockState::new(State::empty(), 0);
        let create_writes =
            |value: &'static str| WriteSet::from([("key".into(), Some(value.into()))]);
        let has_version = |version| state.has_versions(&[(b"key"[..].into(), version)]);
        state.add_writes(create_writes("first"), 1);

        let worker_guard = state.writes.read();
        state.add_writes(create_writes("second"), 2);
        assert_eq!(state.get(b"key").unwrap().unwrap(), "second");
        assert_eq!([1, 2].map(has_version), [false, true]);
        drop(worker_guard);
        state.add_writes(create_writes("third"), 3);
        assert_eq!(state.get(b"key").unwrap().unwrap(), "third");

        let defer_write = |value, version| {
            let _worker_guard = state.writes.read();
            state.add_writes(create_writes(value), version);
        };
        defer_write("fourth", 4);
        assert_eq!(
            state.scan(b"k", None, 2).unwrap(),
            [("key".into(), "fourth".into())]
        );
        defer_write("fifth", 5);
        assert_eq!(state.collect_writes(), create_writes("fifth"));
        defer_write("sixth", 6);
        let folded = state.apply_writes_after(5, &State::empty(), &WorkerPool::inline());
        assert_eq!(folded.unwrap().get(b"key").unwrap().unwrap(), "sixth");
    }
}
