//! The state that a block's transactions so far have left.

use bytes::Bytes;
use indexmap::IndexMap;
use meterchain_state::{State, StateReader, WriteSet};
use meterchain_types::LocalFault;
use parking_lot::RwLock;

use crate::scan_index::ScanIndex;

/// The parent's state with the block's writes. One thread writes, and speculating workers read.
pub(crate) struct BlockState {
    parent: State,
    writes: RwLock<Writes>,
}

#[derive(Default)]
struct Writes {
    /// Values with their versions. This hash map iterates in insertion order, not in hash order.
    entries: IndexMap<Bytes, (Option<Bytes>, usize)>,
    /// Most blocks have no scan, so the first scan builds this index.
    scan_index: Option<ScanIndex>,
}

impl BlockState {
    pub fn new(parent: State) -> Self {
        Self {
            parent,
            writes: RwLock::default(),
        }
    }

    /// Applies `new_writes` under `version`, which must exceed 0 and every earlier version.
    pub fn add_writes(&self, new_writes: WriteSet, version: usize) {
        let mut writes = self.writes.write();
        if let Some(index) = &mut writes.scan_index {
            for (key, value) in &new_writes {
                index.record_write(key, value.is_some());
            }
        }
        writes.entries.extend(
            new_writes
                .into_iter()
                .map(|(key, value)| (key, (value, version))),
        );
    }

    /// Returns the value of `key` and its version, which is 0 if the block has not written it.
    pub fn read_versioned(&self, key: &[u8]) -> Result<(Option<Bytes>, usize), LocalFault> {
        let written = self.writes.read().entries.get(key).cloned();
        written.map_or_else(|| Ok((self.parent.get(key)?, 0)), Ok)
    }

    /// Returns whether each key of `reads` still has its version.
    pub fn has_versions(&self, reads: &[(Box<[u8]>, usize)]) -> bool {
        let writes = self.writes.read();
        reads.iter().all(|(key, version)| {
            writes
                .entries
                .get(&**key)
                .map_or(0, |(_, current)| *current)
                == *version
        })
    }

    /// Returns the latest value of each key whose version is above `version`.
    pub fn collect_writes_after(&self, version: usize) -> WriteSet {
        let writes = self.writes.read();
        let newer = writes
            .entries
            .iter()
            .filter(|(_, (_, written))| *written > version);
        newer
            .map(|(key, (value, _))| (key.clone(), value.clone()))
            .collect()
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
            ScanIndex::new(entries.iter().map(|(key, (value, _))| (key, value)))
        });
        let is_written = |key: &[u8]| entries.contains_key(key);
        let (mut rows, mut cursor) = (Vec::new(), after.map(Bytes::copy_from_slice));
        while rows.len() < limit
            && let Some(key) =
                index.find_next_key(&self.parent, is_written, prefix, cursor.as_deref())?
        {
            let value = match entries.get(&key) {
                Some((value, _)) => value.clone(),
                None => self.parent.get(&key)?,
            };
            rows.extend(value.map(|value| (key.clone(), value)));
            cursor = Some(key);
        }
        Ok(rows)
    }
}
