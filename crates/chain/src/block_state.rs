//! The state that a block's transactions so far have left.

use std::borrow::Cow;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use crossbeam_utils::CachePadded;
use meterchain_state::{KeyPath, ScanOrder, StateReader, WriteSet};
use meterchain_types::LocalFault;
use parking_lot::Mutex;

use crate::commit_log::CommitLog;
use crate::scan_index::{ScanIndex, ScanQuery};
use crate::versioned_map::{KeyId, Position, Reader, VersionedMap, WriteVersion, to_bytes};

/// What a block adds to its parent's state.
pub(crate) struct BlockWrites {
    pub map: VersionedMap,
    pub log: CachePadded<Mutex<CommitLog>>,
    /// The earliest slot for which any run has scheduled a call, even one whose writes were dropped.
    pub min_due_slot: AtomicU64,
    /// The index and the length of `log` that it covers. Most blocks have no scan, so only a scan updates it.
    scan_index: Mutex<(ScanIndex, usize)>,
}

impl BlockWrites {
    pub fn new(expected_key_count: usize) -> Self {
        Self {
            map: VersionedMap::new(expected_key_count),
            log: CachePadded::default(),
            min_due_slot: u64::MAX.into(),
            scan_index: Mutex::default(),
        }
    }

    /// Lowers [`Self::min_due_slot`]. Most calls only read it, so they share its cache line.
    pub fn record_due_slot(&self, due_slot: u64) {
        if due_slot < self.min_due_slot.load(Relaxed) {
            self.min_due_slot.fetch_min(due_slot, Relaxed);
        }
    }

    /// See [`CommitLog::flush_sums`].
    pub fn flush_sums(&self) {
        self.log.lock().flush_sums(&self.map);
    }

    /// Returns the latest value of each written key.
    pub fn to_write_set(&self) -> WriteSet {
        (self.log.lock().iter_latest_writes(0))
            .map(|version| self.map.get_write(version))
            .map(|(key, value)| {
                (
                    Bytes::copy_from_slice(key),
                    value.map(Bytes::copy_from_slice),
                )
            })
            .collect()
    }
}

/// The parent's state with the block's writes. Only a run at its turn may scan it.
#[derive(Clone, Copy)]
pub(crate) struct BlockState<'a> {
    pub parent: &'a dyn StateReader,
    pub writes: &'a BlockWrites,
    pub reader: Reader,
}

impl<'a> BlockState<'a> {
    /// Returns the state after all of `writes`.
    pub fn new(parent: &'a dyn StateReader, writes: &'a BlockWrites) -> Self {
        Self {
            parent,
            writes,
            reader: Reader::at(Position::END),
        }
    }

    pub fn find_version(&self, id: KeyId) -> WriteVersion {
        self.writes.map.find_version(id, self.reader)
    }

    pub fn read_by_id(&self, id: KeyId) -> Result<Option<Cow<'a, [u8]>>, LocalFault> {
        (self.writes.map).read_value(id, self.find_version(id), self.parent)
    }

    /// Returns the path of the key `id` in the parent's tree. It ends with the key, unless it
    /// `reaches_leaf`; see [`Rules::charges_paths_to_leaves`](meterchain_types::Rules).
    pub fn get_path(&self, id: KeyId, reaches_leaf: bool) -> Result<KeyPath, LocalFault> {
        match self.writes.map.get_parent_path(id) {
            path if path.is_truncated && reaches_leaf => {
                self.find_leaf_path(self.writes.map.get_key(id))
            }
            path => Ok(path),
        }
    }

    /// Counts the inner nodes of the parent's tree that are on the path of the key `id`, but neither
    /// among its first `free_count` nor on the path of `previous`.
    pub fn count_new_nodes(
        &self,
        id: KeyId,
        previous: Option<KeyId>,
        free_count: u64,
        reaches_leaf: bool,
    ) -> Result<u64, LocalFault> {
        let depth = self.get_path(id, reaches_leaf)?.depth;
        let shared_count = match previous.filter(|_| u64::from(depth) > free_count) {
            Some(previous) => self.count_shared_nodes(
                [previous, id].map(|id| self.writes.map.get_key(id)),
                depth.min(self.get_path(previous, reaches_leaf)?.depth),
            )?,
            None => 0,
        };
        Ok(u64::from(depth).saturating_sub(free_count.max(shared_count.into())))
    }
}

impl StateReader for BlockState<'_> {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>, LocalFault> {
        match self.writes.map.find_key(key) {
            Some(id) => Ok(self.read_by_id(id)?.map(to_bytes)),
            None => self.parent.get(key),
        }
    }

    fn get_with_path(&self, key: &[u8]) -> Result<(Option<Bytes>, KeyPath), LocalFault> {
        Ok((self.get(key)?, self.parent.get_with_path(key)?.1))
    }

    fn find_leaf_path(&self, key: &[u8]) -> Result<KeyPath, LocalFault> {
        self.parent.find_leaf_path(key)
    }

    fn count_shared_nodes(&self, keys: [&[u8]; 2], max_count: u16) -> Result<u16, LocalFault> {
        self.parent.count_shared_nodes(keys, max_count)
    }

    /// Each row takes its own search anyway, so one is returned.
    fn scan_until(
        &self,
        order: ScanOrder,
        prefix: &[u8],
        cursor: Option<&[u8]>,
        limit: usize,
        _: &dyn Fn(&[u8]) -> bool,
    ) -> Result<Vec<(Bytes, Bytes)>, LocalFault> {
        self.scan_in_order(order, prefix, cursor, limit.min(1))
    }

    fn scan_in_order(
        &self,
        order: ScanOrder,
        prefix: &[u8],
        cursor: Option<&[u8]>,
        limit: usize,
    ) -> Result<Vec<(Bytes, Bytes)>, LocalFault> {
        let map = &self.writes.map;
        let (index, indexed_length) = &mut *self.writes.scan_index.lock();
        let log = self.writes.log.lock();
        for version in log.iter_latest_writes(std::mem::replace(indexed_length, log.len())) {
            let (key, value) = map.get_write(version);
            index.record_write(&Bytes::copy_from_slice(key), value.is_some());
        }
        let is_written = |key: &[u8]| {
            (map.find_key(key)).is_some_and(|id| self.find_version(id) != WriteVersion::PARENT)
        };
        index.scan_rows(
            self.parent,
            self,
            is_written,
            ScanQuery {
                order,
                prefix,
                cursor,
            },
            limit,
        )
    }
}
