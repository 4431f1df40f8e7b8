//! Secondary indexes.

use alloc::string::String;
use alloc::vec::Vec;

use crate::abi::Declaration;
use crate::table::{AnyTable, Rows, remove_value, write_value};
use crate::{Data, Key, KeyPrefix, Table, decode_argument, read_arguments, return_output};

/// Tells `contract deploy` that the module exports the functions of all its indexes.
#[cfg(target_arch = "wasm32")]
#[unsafe(link_section = "meterchain.indexes")]
#[allow(dead_code)]
static INDEX_EXPORTS_VERSION: [u8; 1] = [1];

/// Orders the rows of an [`IndexedTable<K, V>`] by a key `I` that is computed from each row.
///
/// It is stored as a table without values, whose key is `I` followed by `K`. With the `#[table]`
/// attribute, clients can list it. An upgrade that changes the function needs a new name.
pub struct Index<K, V, I> {
    name: &'static str,
    compute_key: fn(&K, &V) -> I,
}

impl<K: Key, V: Data, I: Key> Index<K, V, I> {
    /// Creates the index called `name`, which no other table or index of the contract has.
    pub const fn new(name: &'static str, compute_key: fn(&K, &V) -> I) -> Self {
        Self { name, compute_key }
    }

    #[doc(hidden)]
    pub const fn get_declaration(&self) -> Declaration {
        Declaration::Table(self.name, [I::PART_TYPES, K::PART_TYPES], <()>::TYPE)
    }

    #[doc(hidden)]
    pub const fn is_indexed(&self) -> bool {
        false
    }

    fn get_entries(&self) -> Table<EntryKey<I, K>, ()> {
        Table::new(self.name)
    }
}

/// An [`Index`] with any type of key.
pub trait AnyIndex<K, V> {
    /// Returns the name of the index.
    fn get_name(&self) -> &'static str;

    /// Returns the row key of the entry for a row.
    fn encode_entry(&self, key: &K, value: &V) -> Vec<u8>;
}

impl<K: Key, V: Data, I: Key> AnyIndex<K, V> for Index<K, V, I> {
    fn get_name(&self) -> &'static str {
        self.name
    }

    fn encode_entry(&self, key: &K, value: &V) -> Vec<u8> {
        let mut row_key = self
            .get_entries()
            .encode_row_key(&(self.compute_key)(key, value));
        key.encode_key(&mut row_key);
        row_key
    }
}

struct EntryKey<I, K>(I, K);

impl<I: Key, K: Key> Key for EntryKey<I, K> {
    // The ABI gets the parts from `Index::get_declaration`.
    const PART_TYPES: &'static [crate::abi::Type] = &[];

    fn encode_key(&self, output: &mut Vec<u8>) {
        self.0.encode_key(output);
        self.1.encode_key(output);
    }

    fn decode_key(input: &mut &[u8]) -> Option<Self> {
        Some(Self(I::decode_key(input)?, K::decode_key(input)?))
    }
}

/// A [`Table`] whose writes keep its indexes current.
///
/// ```no_run
/// # use meterchain_sdk::prelude::*;
/// #[table]
/// const SCORES: IndexedTable<Name, u64> = IndexedTable::new("scores", &[&BY_SCORE]);
/// #[table]
/// const BY_SCORE: Index<Name, u64, u64> = Index::new("by_score", |_, score| *score);
///
/// let leaders: Vec<(Name, u64)> = SCORES.iter_by(&BY_SCORE).rev().take(10).collect();
/// ```
///
/// A row that is older than an index enters it when the row is next written, so `contract deploy`
/// refuses an upgrade under which an index would lack rows.
///
/// It does not convert to a [`Table`], whose writes would bypass the indexes:
///
/// ```compile_fail,E0308
/// # use meterchain_sdk::prelude::*;
/// fn convert_table(table: &IndexedTable<Name, u64>) -> &Table<Name, u64> {
///     table
/// }
/// ```
pub struct IndexedTable<K: 'static, V: 'static> {
    table: Table<K, V>,
    indexes: &'static [&'static dyn AnyIndex<K, V>],
}

impl<K, V> AnyTable<K, V> for IndexedTable<K, V> {
    fn get_name(&self) -> &'static str {
        self.table.name
    }
}

impl<K: Key, V: Data> IndexedTable<K, V> {
    /// Creates a handle to the table called `name`.
    pub const fn new(name: &'static str, indexes: &'static [&'static dyn AnyIndex<K, V>]) -> Self {
        Self {
            table: Table::new(name),
            indexes,
        }
    }

    #[doc(hidden)]
    pub const fn get_declaration(&self) -> Declaration {
        self.table.get_declaration()
    }

    #[doc(hidden)]
    pub const fn is_indexed(&self) -> bool {
        true
    }

    /// Serves `contract deploy`. The argument is an optional stored row. The result is the table's
    /// name, and each index's name with the key of that row's entry.
    #[doc(hidden)]
    pub fn describe_entries(&self) {
        read_arguments(|mut input| {
            let row: Option<(Vec<u8>, Vec<u8>)> = decode_argument(&mut input);
            let row = row.and_then(|(row_key, value)| {
                let key = K::decode_key(&mut row_key.get(self.table.name.len() + 1..)?)?;
                Some((key, V::from_bytes(&value)?))
            });
            let entries = Vec::from_iter(self.indexes.iter().map(|index| {
                let entry = row
                    .as_ref()
                    .map(|(key, value)| index.encode_entry(key, value));
                (String::from(index.get_name()), entry)
            }));
            return_output((String::from(self.table.name), entries));
        });
    }

    /// Returns the value stored at `key`.
    #[inline]
    pub fn get(&self, key: &K) -> Option<V> {
        self.table.get(key)
    }

    /// See [`Table::iter`].
    pub fn iter(&self) -> Rows<K, V> {
        self.table.iter()
    }

    /// See [`Table::iter_prefix`].
    pub fn iter_prefix(&self, prefix: &impl KeyPrefix<K>) -> Rows<K, V> {
        self.table.iter_prefix(prefix)
    }

    /// Creates or replaces the row at `key`.
    pub fn set(&self, key: &K, value: &V) {
        let previous = self.table.get(key);
        for index in self.indexes {
            let entry = index.encode_entry(key, value);
            let previous_entry = previous
                .as_ref()
                .map(|value| index.encode_entry(key, value));
            if let Some(previous_entry) = previous_entry.filter(|previous| *previous != entry) {
                remove_value(&previous_entry);
            }
            // An unchanged entry is written too, because the row can be older than the index.
            write_value(&entry, &());
        }
        self.table.set(key, value);
    }

    /// Applies `modify` to the row at `key`, or to `V::default()`, and stores the result.
    pub fn update<R>(&self, key: &K, modify: impl FnOnce(&mut V) -> R) -> R
    where
        V: Default,
    {
        self.update_or_else(key, V::default, modify)
    }

    /// Like [`update`](Self::update), with `create_value` called only if the row is absent.
    pub fn update_or_else<R>(
        &self,
        key: &K,
        create_value: impl FnOnce() -> V,
        modify: impl FnOnce(&mut V) -> R,
    ) -> R {
        let mut value = self.table.get(key).unwrap_or_else(create_value);
        let result = modify(&mut value);
        self.set(key, &value);
        result
    }

    /// Removes the row at `key`, if there is one.
    pub fn remove(&self, key: &K) {
        if let Some(value) = self.table.get(key) {
            for index in self.indexes {
                remove_value(&index.encode_entry(key, &value));
            }
            self.table.remove(key);
        }
    }

    /// Iterates over all rows in the order of `index`, and in key order where that is equal.
    pub fn iter_by<I: Key>(
        &self,
        index: &Index<K, V, I>,
    ) -> impl DoubleEndedIterator<Item = (K, V)> + use<K, V, I> {
        self.scan_index(index, self.encode_prefix(index, &()))
    }

    /// Iterates in key order over the rows whose key in `index` is `index_key`.
    pub fn find_by<I: Key>(
        &self,
        index: &Index<K, V, I>,
        index_key: &I,
    ) -> impl DoubleEndedIterator<Item = (K, V)> + use<K, V, I> {
        self.scan_index(index, self.encode_prefix(index, index_key))
    }

    /// Like [`iter_by`](Self::iter_by), for the rows whose key in `index` starts with `prefix`.
    pub fn iter_prefix_by<I: Key, P: KeyPrefix<I>>(
        &self,
        index: &Index<K, V, I>,
        prefix: &P,
    ) -> impl DoubleEndedIterator<Item = (K, V)> + use<K, V, I, P> {
        self.scan_index(index, self.encode_prefix(index, prefix))
    }

    fn encode_prefix<I: Key>(&self, index: &Index<K, V, I>, prefix: &impl Key) -> Vec<u8> {
        assert!(
            self.indexes
                .iter()
                .any(|other| other.get_name() == index.name),
            "the index `{}` was not passed to `IndexedTable::new`",
            index.name
        );
        index.get_entries().encode_row_key(prefix)
    }

    /// Skips the entries that do not match their rows, which code without this index left behind.
    fn scan_index<I: Key>(
        &self,
        index: &Index<K, V, I>,
        prefix: Vec<u8>,
    ) -> impl DoubleEndedIterator<Item = (K, V)> + use<K, V, I> {
        let table = Table::<K, V>::new(self.table.name);
        let compute_key = index.compute_key;
        index
            .get_entries()
            .scan_rows(prefix)
            .filter_map(move |(EntryKey(index_key, key), ())| {
                let value = table.get(&key)?;
                let [stored, current] = [index_key, compute_key(&key, &value)].map(|index_key| {
                    let mut bytes = Vec::new();
                    index_key.encode_key(&mut bytes);
                    bytes
                });
                (stored == current).then_some((key, value))
            })
    }
}
