//! The keys that a block has accessed, and every version of their values.
//!
//! All threads read and write it. A thread can be descheduled at any time, so nothing here takes a
//! lock: both tables only grow, and an atomic index publishes each addition. A key's versions form a
//! list, newest first, and a [`Reader`] takes the first one that it may see.

use std::borrow::Cow;
use std::sync::atomic::Ordering::{AcqRel, Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicU32, AtomicUsize};

use ahash::RandomState;
use bytes::Bytes;
use crossbeam_utils::CachePadded;
use meterchain_platform::prefetch_value;
use meterchain_state::{KeyPath, State, StateReader};
use meterchain_types::LocalFault;
use smallvec::SmallVec;

use crate::arena::Arena;

/// Usual values are stored inline, because each pointer would cost a cache miss.
pub(crate) const INLINE_VALUE_BYTES: usize = 88;
/// The limit on the copies of longer parent values. Further ones are read from the parent each time.
const MAX_CACHED_BYTES: usize = 8 << 20;

/// `None` stands for an absent key.
pub(crate) type Value = Option<SmallVec<[u8; INLINE_VALUE_BYTES]>>;

/// Identifies a key in one map. It depends on thread timing, so no result may depend on its order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct KeyId(u32);

impl KeyId {
    /// Returns a number that is at most [`VersionedMap::count_keys`].
    pub fn to_index(self) -> usize {
        to_zero_based(self.0)
    }
}

/// The one-based index of a write in the log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct WriteVersion(u32);

impl WriteVersion {
    /// Stands for the parent's value.
    pub const PARENT: Self = Self(0);
    /// Equals the version of no write.
    pub const UNKNOWN: Self = Self(u32::MAX);
}

/// Orders the transactions that have been offered to a block, whether it includes them or not.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Position(u32);

impl Position {
    /// Precedes every transaction.
    const START: Self = Self(0);
    pub const FIRST: Self = Self(1);
    /// Follows every transaction.
    pub const END: Self = Self(u32::MAX - 1);
    /// That of a discarded write, which no reader sees.
    const DISCARDED: Self = Self(u32::MAX);

    pub fn add_offset(self, offset: usize) -> Self {
        let sum = u32::try_from(offset)
            .ok()
            .and_then(|offset| self.0.checked_add(offset));
        (sum.map(Self).filter(|sum| *sum < Self::END)).expect("a block has less than 2^32 runs")
    }
}

/// Selects the writes that a run sees.
///
/// At a transaction's turn, every earlier write is committed or discarded. A write is committed only
/// if its run has read the key's previous committed one, so the first that is visible is the latest.
#[derive(Clone, Copy)]
pub(crate) struct Reader {
    pub position: Position,
    /// It sees every write before this position.
    pub committed_position: Position,
    /// Between the two positions, it sees those of the calls to this contract.
    pub contract_index: Option<u16>,
}

impl Reader {
    /// Returns the reader that sees every write before `position`.
    pub fn at(position: Position) -> Self {
        Self {
            position,
            committed_position: position,
            contract_index: None,
        }
    }

    fn can_see(&self, write: &Write) -> bool {
        let position = write.get_position();
        position < self.committed_position
            || position < self.position && Some(write.contract_index) == self.contract_index
    }
}

#[repr(C)]
struct Write {
    key_id: KeyId,
    position: AtomicU32,
    /// The version below this one in its key's list.
    previous: AtomicU32,
    /// For a flushed sum, the key's latest write that is not one. Otherwise [`WriteVersion::UNKNOWN`].
    origin: WriteVersion,
    contract_index: u16,
    value: Value,
}

impl Write {
    fn get_position(&self) -> Position {
        Position(self.position.load(Acquire))
    }
}

/// A node of a binary hash trie. A link holds a one-based [`KeyId`], or 0 while it is unset.
#[repr(C)]
struct KeyNode {
    key: SmallVec<[u8; 40]>,
    child_links: [AtomicU32; 2],
    /// The start of the list of its versions.
    version: AtomicU32,
    parent_path: KeyPath,
    cached_parent_value: Option<Value>,
}

pub(crate) struct VersionedMap {
    hasher: RandomState,
    /// The length is a power of two. Colliding keys form a trie, so the table is never resized.
    root_links: Box<[AtomicU32]>,
    nodes: Arena<KeyNode>,
    write_log: Arena<Write>,
    cached_bytes: CachePadded<AtomicUsize>,
}

fn to_one_based(index: usize) -> u32 {
    u32::try_from(index.saturating_add(1)).expect("2^32 entries exceed the memory of a node")
}

fn to_zero_based(number: u32) -> usize {
    usize::try_from(number.wrapping_sub(1)).expect("usize has at least 32 bits")
}

pub(crate) fn borrow_value(value: &Value) -> Option<Cow<'_, [u8]>> {
    value.as_deref().map(Cow::Borrowed)
}

/// Copies a value that a read has returned.
pub(crate) fn to_bytes(value: Cow<'_, [u8]>) -> Bytes {
    value.into_owned().into()
}

impl VersionedMap {
    pub fn new(expected_key_count: usize) -> Self {
        let root_count = expected_key_count.saturating_mul(2).next_power_of_two();
        Self {
            hasher: RandomState::new(),
            root_links: (0..root_count).map(|_| AtomicU32::new(0)).collect(),
            nodes: Arena::new(),
            write_log: Arena::new(),
            cached_bytes: CachePadded::default(),
        }
    }

    /// Returns a close bound on the number of keys.
    pub fn count_keys(&self) -> usize {
        self.nodes.count_slots()
    }

    fn get_node(&self, id: KeyId) -> &KeyNode {
        &self.nodes[to_zero_based(id.0)]
    }

    /// Returns the id of `key`, or else the unset link at which it belongs.
    fn search_key(&self, key: &[u8]) -> Result<KeyId, &AtomicU32> {
        self.search_hashed_key(key, self.hash_key(key))
    }

    fn hash_key(&self, key: &[u8]) -> usize {
        usize::try_from(self.hasher.hash_one(key)).expect("usize has 64 bits")
    }

    fn get_root_link(&self, hash: usize) -> &AtomicU32 {
        &self.root_links[hash & self.root_links.len().saturating_sub(1)]
    }

    fn search_hashed_key(&self, key: &[u8], mut hash: usize) -> Result<KeyId, &AtomicU32> {
        let mut link = self.get_root_link(hash);
        while let id @ KeyId(1..) = KeyId(link.load(Acquire)) {
            let node = self.get_node(id);
            if *node.key == *key {
                return Ok(id);
            }
            hash = hash.rotate_left(1);
            link = &node.child_links[hash & 1];
        }
        Err(link)
    }

    pub fn find_key(&self, key: &[u8]) -> Option<KeyId> {
        self.search_key(key).ok()
    }

    /// Returns the id of `key`. A new key is added with its value in `parent`.
    pub fn intern_key(&self, key: &[u8], parent: &dyn StateReader) -> Result<KeyId, LocalFault> {
        match self.search_key(key) {
            Ok(id) => Ok(id),
            Err(link) => {
                let (value, path) = parent.get_with_path(key)?;
                Ok(self.insert_key(link, key, value.as_deref(), path))
            }
        }
    }

    /// Adds those of `keys` that need no disk read, and brings the others' entries into the CPU
    /// cache. Each step is a loop of independent loads, so that their misses overlap.
    pub fn preload_keys(&self, keys: &[impl AsRef<[u8]>], parent: &State) {
        let hashes = Vec::from_iter(keys.iter().map(|key| self.hash_key(key.as_ref())));
        for hash in &hashes {
            prefetch_value(self.get_root_link(*hash));
        }
        for hash in &hashes {
            if let id @ KeyId(1..) = KeyId(self.get_root_link(*hash).load(Acquire)) {
                self.nodes.prefetch_item(id.to_index());
            }
        }
        let (mut new_keys, mut links) = (
            Vec::with_capacity(keys.len()),
            Vec::with_capacity(keys.len()),
        );
        for (key, hash) in keys.iter().zip(hashes) {
            match self
                .search_hashed_key(key.as_ref(), hash)
                .map(|id| self.get_newest_version(id))
            {
                Ok(WriteVersion::PARENT) => {}
                Ok(version) => self.write_log.prefetch_item(to_zero_based(version.0)),
                Err(link) => {
                    new_keys.push(key.as_ref());
                    links.push(link);
                }
            }
        }
        parent.visit_resident_values(&new_keys, |index, value, path| {
            self.insert_key(links[index], new_keys[index], value, path);
        });
    }

    /// Adds `key` with the parent's `value`, starting at the `link` that a search returned.
    fn insert_key<'a>(
        &'a self,
        mut link: &'a AtomicU32,
        key: &[u8],
        value: Option<&[u8]>,
        parent_path: KeyPath,
    ) -> KeyId {
        let length = value.map_or(0, <[u8]>::len);
        let is_cached = length <= INLINE_VALUE_BYTES
            || self.cached_bytes.fetch_add(length, Relaxed) < MAX_CACHED_BYTES;
        let new_id = to_one_based(self.nodes.push(KeyNode {
            key: SmallVec::from_slice(key),
            child_links: Default::default(),
            version: AtomicU32::new(0),
            parent_path,
            cached_parent_value: is_cached.then(|| value.map(SmallVec::from_slice)),
        }));
        while link.compare_exchange(0, new_id, AcqRel, Acquire).is_err() {
            match self.search_key(key) {
                // The key has been added since, and the new node stays unreferenced.
                Ok(id) => return id,
                Err(next_link) => link = next_link,
            }
        }
        KeyId(new_id)
    }

    pub fn get_key(&self, id: KeyId) -> &[u8] {
        &self.get_node(id).key
    }

    /// Returns the path of the key in the parent's tree; see [`StateReader::get_with_path`].
    pub fn get_parent_path(&self, id: KeyId) -> KeyPath {
        self.get_node(id).parent_path
    }

    fn get_entry(&self, version: WriteVersion) -> &Write {
        &self.write_log[to_zero_based(version.0)]
    }

    fn get_newest_version(&self, id: KeyId) -> WriteVersion {
        WriteVersion(self.get_node(id).version.load(Acquire))
    }

    /// Returns the first version from `version` on that `reader` sees.
    fn skip_invisible(&self, mut version: WriteVersion, reader: Reader) -> WriteVersion {
        while version != WriteVersion::PARENT {
            let write = self.get_entry(version);
            if reader.can_see(write) {
                break;
            }
            version = WriteVersion(write.previous.load(Acquire));
        }
        version
    }

    pub fn find_version(&self, id: KeyId, reader: Reader) -> WriteVersion {
        self.skip_invisible(self.get_newest_version(id), reader)
    }

    /// Returns the version from which `version` differs only by sums.
    pub fn get_origin(&self, version: WriteVersion) -> WriteVersion {
        let origin = (version != WriteVersion::PARENT).then(|| self.get_entry(version).origin);
        (origin.filter(|origin| *origin != WriteVersion::UNKNOWN)).unwrap_or(version)
    }

    /// Returns the value of the key `id` in `version`.
    pub fn read_value(
        &self,
        id: KeyId,
        version: WriteVersion,
        parent: &dyn StateReader,
    ) -> Result<Option<Cow<'_, [u8]>>, LocalFault> {
        if version != WriteVersion::PARENT {
            return Ok(borrow_value(&self.get_entry(version).value));
        }
        let node = self.get_node(id);
        match &node.cached_parent_value {
            Some(value) => Ok(borrow_value(value)),
            None => Ok(parent.get(&node.key)?.map(|value| Cow::Owned(value.into()))),
        }
    }

    /// Adds the write of the transaction at `position`, which calls the contract `contract_index`.
    pub fn write_value(
        &self,
        key_id: KeyId,
        value: Value,
        position: Position,
        contract_index: u16,
    ) -> WriteVersion {
        self.push_write(Write {
            key_id,
            position: position.0.into(),
            previous: 0.into(),
            origin: WriteVersion::UNKNOWN,
            contract_index,
            value,
        })
    }

    /// Adds a value that differs from the version `origin` only by committed sums.
    pub fn write_sum(&self, key_id: KeyId, value: Value, origin: WriteVersion) -> WriteVersion {
        self.push_write(Write {
            key_id,
            position: Position::START.0.into(),
            previous: 0.into(),
            origin,
            contract_index: 0,
            value,
        })
    }

    fn push_write(&self, write: Write) -> WriteVersion {
        let node = self.get_node(write.key_id);
        let version = WriteVersion(to_one_based(self.write_log.push(write)));
        let _ = node.version.fetch_update(AcqRel, Acquire, |newest| {
            self.get_entry(version).previous.store(newest, Relaxed);
            Some(version.0)
        });
        version
    }

    /// Hides `version` from all readers. It is unlinked once no newer version of its key is left.
    pub fn discard_write(&self, version: WriteVersion) {
        let write = self.get_entry(version);
        write.position.store(Position::DISCARDED.0, Release);
        let _ = (self.get_node(write.key_id).version).fetch_update(AcqRel, Acquire, |newest| {
            Some((self.skip_invisible(WriteVersion(newest), Reader::at(Position::END))).0)
        });
    }

    /// [`Self::get_write`] for each of `versions`, whose cache misses overlap.
    pub fn get_writes(
        &self,
        versions: &[WriteVersion],
    ) -> impl Iterator<Item = (&[u8], Option<&[u8]>)> {
        for version in versions {
            self.write_log.prefetch_item(to_zero_based(version.0));
        }
        for version in versions {
            (self.nodes).prefetch_item(self.get_entry(*version).key_id.to_index());
        }
        versions.iter().map(|version| self.get_write(*version))
    }

    /// Returns the key and the value of one write.
    pub fn get_write(&self, version: WriteVersion) -> (&[u8], Option<&[u8]>) {
        let write = self.get_entry(version);
        (self.get_key(write.key_id), write.value.as_deref())
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Barrier;

    use meterchain_platform::WorkerPool;

    use super::*;

    #[test]
    fn concurrent_threads_get_one_id_for_each_key() {
        let (map, barrier) = (VersionedMap::new(0), Barrier::new(4));
        let keys: Vec<_> = (0..50_000_u32).map(u32::to_le_bytes).collect();
        let intern_keys = || -> Vec<_> {
            let parent = State::empty();
            barrier.wait();
            keys.iter()
                .map(|key| map.intern_key(key, &parent).unwrap())
                .collect()
        };
        let id_lists = std::thread::scope(|scope| {
            [(); 4]
                .map(|()| scope.spawn(intern_keys))
                .map(|thread| thread.join().unwrap())
        });
        assert!(id_lists.iter().all(|ids| *ids == id_lists[0]));
        assert!(id_lists[0].iter().map(|id| map.get_key(*id)).eq(&keys));
    }

    #[test]
    fn reader_sees_the_newest_earlier_version_that_is_not_discarded() {
        let (map, parent) = (VersionedMap::new(1), State::empty());
        let id = map.intern_key(b"a", &parent).unwrap();
        let versions = [2_u8, 4, 6].map(|position| {
            let value = Some([position][..].into());
            map.write_value(id, value, Position(position.into()), position.into())
        });
        let read_value = |reader| {
            let value = map.read_value(id, map.find_version(id, reader), &parent);
            value.unwrap().map_or(0, |value| value[0])
        };
        let read_values =
            || [2, 3, 5, 7].map(|position| read_value(Reader::at(Position(position))));
        assert_eq!(read_values(), [0, 2, 4, 6]);
        for (contract_index, expected) in [(None, 2), (Some(4), 4), (Some(6), 6)] {
            let reader = Reader {
                position: Position(7),
                committed_position: Position(3),
                contract_index,
            };
            assert_eq!(read_value(reader), expected);
        }
        map.discard_write(versions[1]);
        assert_eq!(read_values(), [0, 2, 2, 6]);
        map.discard_write(versions[2]);
        assert_eq!(map.get_newest_version(id), versions[0]);
        assert_eq!(map.get_write(versions[2]), (&b"a"[..], Some(&[6][..])));
    }

    #[test]
    fn parent_values_above_the_cache_limit_are_read_but_not_retained() {
        let value = Bytes::from(vec![7; MAX_CACHED_BYTES / 4]);
        let writes = (0..6).map(|key| (vec![key].into(), Some(value.clone())));
        let parent = State::empty()
            .apply(writes.collect(), &WorkerPool::inline())
            .unwrap();
        let map = VersionedMap::new(6);
        for key in 0..6 {
            let id = map.intern_key(&[key], &parent).unwrap();
            assert_eq!(map.get_node(id).cached_parent_value.is_some(), key < 4);
            assert!(
                map.read_value(id, WriteVersion::PARENT, &parent) == Ok(Some(value[..].into()))
            );
        }
    }
}
