//! The keys that a block has accessed, and the log of its writes.
//!
//! One thread writes values while speculating workers read them and add keys. A worker can be
//! descheduled at any time, so nothing here takes a lock: both tables only grow, and an atomic
//! index publishes each addition. `journal/decisions/execution/parallel-execution.md` has the measurements.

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

/// Usual values are stored inline, because each pointer would cost a cache miss.
pub(crate) const INLINE_VALUE_BYTES: usize = 88;
/// The limit on the copies of longer parent values. Further ones are read from the parent each time.
const MAX_CACHED_BYTES: usize = 8 << 20;

/// `None` stands for an absent key.
pub(crate) type Value = Option<SmallVec<[u8; INLINE_VALUE_BYTES]>>;

/// Identifies a key in one map. It depends on thread timing, so no result may depend on its order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct KeyId(u32);

/// The one-based index of a write in the log. The default, 0, stands for the parent's value.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct WriteVersion(u32);

/// A node of a binary hash trie. A link holds a one-based [`KeyId`], or 0 while it is unset.
#[repr(C)]
struct KeyNode {
    key: SmallVec<[u8; 40]>,
    child_links: [AtomicU32; 2],
    version: AtomicU32,
    parent_path: KeyPath,
    cached_parent_value: Option<Value>,
}

pub(crate) struct VersionedMap {
    hasher: RandomState,
    /// The length is a power of two. Colliding keys form a trie, so the table is never resized.
    root_links: Box<[AtomicU32]>,
    nodes: CachePadded<boxcar::Vec<KeyNode>>,
    write_log: CachePadded<boxcar::Vec<(KeyId, Value)>>,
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
            nodes: CachePadded::default(),
            write_log: CachePadded::default(),
            cached_bytes: CachePadded::default(),
        }
    }

    pub fn count_keys(&self) -> usize {
        self.nodes.count()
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
                prefetch_value(self.get_node(id));
            }
        }
        let (mut new_keys, mut links) = (
            Vec::with_capacity(keys.len()),
            Vec::with_capacity(keys.len()),
        );
        for (key, hash) in keys.iter().zip(hashes) {
            match self
                .search_hashed_key(key.as_ref(), hash)
                .map(|id| self.get_version(id))
            {
                Ok(WriteVersion(0)) => {}
                Ok(version) => prefetch_value(&self.write_log[to_zero_based(version.0)]),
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

    pub fn get_version(&self, id: KeyId) -> WriteVersion {
        WriteVersion(self.get_node(id).version.load(Acquire))
    }

    /// Returns the value that the key `id` had when [`Self::get_version`] returned `version`.
    pub fn read_value(
        &self,
        id: KeyId,
        version: WriteVersion,
        parent: &dyn StateReader,
    ) -> Result<Option<Cow<'_, [u8]>>, LocalFault> {
        if version != WriteVersion::default() {
            return Ok(borrow_value(&self.write_log[to_zero_based(version.0)].1));
        }
        let node = self.get_node(id);
        match &node.cached_parent_value {
            Some(value) => Ok(borrow_value(value)),
            None => Ok(parent.get(&node.key)?.map(|value| Cow::Owned(value.into()))),
        }
    }

    /// Only one thread may call this method and the three below.
    pub fn write_value(&self, id: KeyId, value: Value) {
        let version = to_one_based(self.write_log.push((id, value)));
        self.get_node(id).version.store(version, Release);
    }

    pub fn get_latest_version(&self) -> WriteVersion {
        WriteVersion(
            self.write_log
                .count()
                .checked_sub(1)
                .map_or(0, to_one_based),
        )
    }

    /// Yields the latest value of each key that has been written after `version`, in no fixed order.
    pub fn iter_writes_after(
        &self,
        version: WriteVersion,
    ) -> impl Iterator<Item = (&[u8], Option<&[u8]>)> {
        self.iter_versions_after(version)
            .map(|version| self.get_write(version))
    }

    /// Yields the versions of the writes that [`Self::iter_writes_after`] yields.
    pub fn iter_versions_after(&self, version: WriteVersion) -> impl Iterator<Item = WriteVersion> {
        (version.0.saturating_add(1)..=self.get_latest_version().0)
            .map(WriteVersion)
            .filter(|version| {
                self.get_version(self.write_log[to_zero_based(version.0)].0) == *version
            })
    }

    /// Returns the key and the value of one write. Any thread may call it.
    pub fn get_write(&self, version: WriteVersion) -> (&[u8], Option<&[u8]>) {
        let (id, value) = &self.write_log[to_zero_based(version.0)];
        (self.get_key(*id), value.as_deref())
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
    fn a_version_keeps_its_value_and_only_the_latest_write_is_listed() {
        let (map, parent) = (VersionedMap::new(1), State::empty());
        let [first, second] = [b"a", b"b"].map(|key| map.intern_key(key, &parent).unwrap());
        map.write_value(second, None);
        let checkpoint = map.get_latest_version();
        map.write_value(first, Some(b"old"[..].into()));
        let old_version = map.get_version(first);
        map.write_value(first, Some(b"new"[..].into()));

        assert_eq!(
            map.read_value(first, old_version, &parent),
            Ok(Some(b"old".into()))
        );
        let expected = [(&b"b"[..], None), (b"a", Some(&b"new"[..]))];
        assert!(map.iter_writes_after(WriteVersion::default()).eq(expected));
        assert!(map.iter_writes_after(checkpoint).eq([expected[1]]));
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
            assert!(map.read_value(id, map.get_version(id), &parent) == Ok(Some(value[..].into())));
        }
    }
}
