//! The state that a block's transactions so far have left.

use ahash::RandomState;
use bytes::Bytes;
use indexmap::IndexMap;
use meterchain_platform::WorkerPool;
use meterchain_state::{State, StateReader, WriteSet};
use meterchain_types::LocalFault;
use parking_lot::RwLock;
use smallvec::SmallVec;

use crate::scan_index::ScanIndex;

/// The parent's state with the block's writes. One thread writes, and speculating workers read.
pub(crate) struct BlockState {
    parent: State,
    writes: RwLock<Writes>,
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
    fn insert_entry(&mut self, key: &Bytes, entry: Entry) {
        if let Some(index) = &mut self.scan_index {
            index.record_write(key, entry.value.is_some());
        }
        self.entries.insert(SmallVec::from_slice(key), entry);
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
            writes: RwLock::new(Writes {
                entries: IndexMap::with_capacity_and_hasher(expected_key_count, RandomState::new()),
                scan_index: None,
            }),
        }
    }

    /// Applies `new_writes` under `version`, which must exceed 0 and every earlier version.
    pub fn add_writes(&self, new_writes: WriteSet, version: usize) {
        let mut writes = self.writes.write();
        for (key, value) in new_writes {
            writes.insert_entry(&key, Entry::new(value, version));
        }
    }

    /// Saves later reads of `key` the lookup in the parent's tree. It changes no value or version.
    pub fn cache_value(&self, key: &[u8]) {
        let is_present = self.writes.read().entries.contains_key(key);
        // A read that needs the value meets the same fault and reports it.
        if !is_present && let Ok(value) = self.parent.get(key) {
            self.writes
                .write()
                .insert_entry(&Bytes::copy_from_slice(key), Entry::new(value, 0));
        }
    }

    /// Returns the value of `key` and its version, which is 0 if the block has not written it.
    pub fn read_versioned(&self, key: &[u8]) -> Result<(Option<Bytes>, usize), LocalFault> {
        if let Some(entry) = self.writes.read().entries.get(key) {
            return Ok((entry.copy_value(), entry.version));
        }
        Ok((self.parent.get(key)?, 0))
    }

    /// Returns whether each key of `reads` still has its version.
    pub fn has_versions(&self, reads: &[(Box<[u8]>, usize)]) -> bool {
        let writes = self.writes.read();
        reads.iter().all(|(key, version)| {
            writes.entries.get(&**key).map_or(0, |entry| entry.version) == *version
        })
    }

    /// Returns the latest value of each written key.
    pub fn collect_writes(&self) -> WriteSet {
        self.writes
            .read()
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
        base.apply_entries(self.writes.read().iter_after(version), workers)
    }
}

impl StateReader for BlockState {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>, LocalFault> {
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
        } = &mut *self.writes.write();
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
