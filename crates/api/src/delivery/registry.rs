//! A multimap whose values are compared by address.

use std::collections::hash_map::Entry;
use std::hash::Hash;
use std::sync::Arc;

use ahash::HashMap;
use smallvec::SmallVec;

/// The members of a key are sorted by address, since one key can have any number of them.
pub struct Registry<K, T>(HashMap<K, SmallVec<[Arc<T>; 1]>>);

impl<K, T> Default for Registry<K, T> {
    fn default() -> Self {
        Self(HashMap::default())
    }
}

impl<K: Hash + Eq, T> Registry<K, T> {
    pub fn get_key_count(&self) -> usize {
        self.0.len()
    }

    pub fn add_member(&mut self, key: K, member: &Arc<T>) {
        let members = self.0.entry(key).or_default();
        let index = members.partition_point(|other| Arc::as_ptr(other) < Arc::as_ptr(member));
        members.insert(index, member.clone());
    }

    pub fn remove_member(&mut self, key: K, member: &Arc<T>) {
        let Entry::Occupied(mut entry) = self.0.entry(key) else {
            return;
        };
        let members = entry.get_mut();
        if let Ok(index) = members.binary_search_by_key(&Arc::as_ptr(member), Arc::as_ptr) {
            members.remove(index);
        }
        if members.is_empty() {
            entry.remove();
        }
    }

    pub fn get_members(&self, key: &K) -> &[Arc<T>] {
        self.0.get(key).map_or(&[], |members| members)
    }

    pub fn iter_entries(&self) -> impl Iterator<Item = (&K, &[Arc<T>])> {
        self.0.iter().map(|(key, members)| (key, &members[..]))
    }
}
