//! Tables with secondary indexes.

use crate::abi::{Declaration, IndexDeclaration, MODULE_IDENTITY_PLACEHOLDER};
use crate::key::encode_row_key;
use crate::scan::KeyScan;
use crate::store::{read_value, refuse_locked_row, remove_row, write_bytes, write_value};
use crate::table::compute_update;
use crate::{
    AnyIndex, AnyTable, Data, Index, Key, KeyPrefix, MissingTableAttribute, Rows, SdkError, Table,
    TableAttribute, abort,
};

/// The host's limit, beyond which it fails any access.
const MAX_ROW_KEY_BYTES: usize = 256;

/// An ordered [`Table`] whose writes keep its indexes current.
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
    indexes: &'static [&'static AnyIndex<K, V>],
}

impl<K, V> AnyTable<K, V> for IndexedTable<K, V> {
    fn get_name(&self) -> &'static str {
        self.table.name
    }
}

impl<K: Key, V: Data> IndexedTable<K, V> {
    #[doc(hidden)]
    pub const IS_INDEXED: bool = true;

    /// Defines the table called `name`.
    #[allow(clippy::new_ret_no_self, reason = "`#[table]` unwraps the result")]
    pub const fn new(
        name: &'static str,
        indexes: &'static [&'static AnyIndex<K, V>],
    ) -> MissingTableAttribute<Self> {
        let table = Table::new(name).0;
        MissingTableAttribute(Self { table, indexes })
    }

    #[doc(hidden)]
    pub const fn declare(table: MissingTableAttribute<Self>, attribute: TableAttribute) -> Self {
        Self {
            table: Table::declare(
                MissingTableAttribute(table.0.table),
                TableAttribute {
                    is_ordered: true,
                    ..attribute
                },
            ),
            indexes: table.0.indexes,
        }
    }

    #[doc(hidden)]
    pub const fn get_declaration(&self) -> Declaration {
        self.table.get_declaration()
    }

    #[doc(hidden)]
    pub const fn get_row_declaration(&self) -> Declaration {
        self.table.get_row_declaration()
    }

    #[doc(hidden)]
    pub const fn get_table_name(&self) -> &'static str {
        self.table.name
    }

    #[doc(hidden)]
    pub const fn count_indexes(&self) -> usize {
        self.indexes.len()
    }

    #[doc(hidden)]
    pub const fn list_index_declarations<const COUNT: usize>(&self) -> [IndexDeclaration; COUNT] {
        let mut declarations = [IndexDeclaration {
            name: "",
            identity: MODULE_IDENTITY_PLACEHOLDER,
            is_listed: false,
        }; COUNT];
        let mut position = 0;
        while position < COUNT {
            declarations[position] = self.indexes[position].declaration;
            position += 1;
        }
        declarations
    }

    /// Serves `contract build-indexes`: visits at most `step_count` entries and rows, and returns
    /// whether every index is complete.
    #[doc(hidden)]
    pub fn build_indexes(&self, mut step_count: u32) -> bool {
        for index in self.indexes {
            index.build(&self.table, &mut step_count);
        }
        (self.indexes.iter()).all(|index| index.is_complete(&self.table))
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
        let row_key = self.table.encode_row_key(key);
        let previous = read_value::<V>(&row_key);
        for index in self.indexes {
            let is_complete = index.prepare_write(&self.table);
            let entry = index.encode_entry(key, value);
            match previous
                .as_ref()
                .map(|value| index.encode_entry(key, value))
            {
                Some(previous_entry) if previous_entry != entry => remove_entry(&previous_entry),
                Some(_) if is_complete => continue,
                _ => {}
            }
            write_bytes(&entry, &[]);
        }
        write_value(&row_key, value);
    }

    /// See [`Table::update`].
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
        let (value, result) = compute_update(&self.table.encode_row_key(key), create_value, modify);
        self.set(key, &value);
        result
    }

    /// Removes the row at `key`, if there is one.
    pub fn remove(&self, key: &K) {
        let row_key = self.table.encode_row_key(key);
        refuse_locked_row(&row_key);
        if let Some(value) = read_value::<V>(&row_key) {
            for index in self.indexes {
                index.prepare_write(&self.table);
                remove_entry(&index.encode_entry(key, &value));
            }
            remove_row(&row_key);
        }
    }

    /// Iterates over all rows in the order of `index`, and in key order where that is equal.
    ///
    /// The table may be changed during the iteration. The rows and their order are those at its
    /// start. Each is visited once, with the value that it has then, unless it has been removed.
    ///
    /// Aborts with [`SdkError::IndexIncomplete`] while the index is being built.
    pub fn iter_by<I: Key>(
        &self,
        index: &Index<K, V, I>,
    ) -> impl DoubleEndedIterator<Item = (K, V)> + use<K, V, I> {
        self.scan_index(index, encode_row_key(index.declaration.name, &()))
    }

    /// Like [`iter_by`](Self::iter_by), for the rows whose key in `index` is `index_key`, both at
    /// the start and when they are visited.
    pub fn find_by<I: Key>(
        &self,
        index: &Index<K, V, I>,
        index_key: &I,
    ) -> impl DoubleEndedIterator<Item = (K, V)> + use<K, V, I> {
        self.scan_index(index, encode_row_key(index.declaration.name, index_key))
    }

    /// Like [`find_by`](Self::find_by), for the rows whose key in `index` starts with `prefix`.
    pub fn iter_prefix_by<I: Key, P: KeyPrefix<I>>(
        &self,
        index: &Index<K, V, I>,
        prefix: &P,
    ) -> impl DoubleEndedIterator<Item = (K, V)> + use<K, V, I, P> {
        self.scan_index(index, encode_row_key(index.declaration.name, prefix))
    }

    fn scan_index<I: Key>(
        &self,
        index: &Index<K, V, I>,
        prefix: alloc::vec::Vec<u8>,
    ) -> impl DoubleEndedIterator<Item = (K, V)> + use<K, V, I> {
        let (table, name) = (self.table, index.declaration.name);
        let Some(&index) = self.indexes.iter().find(|own| {
            own.declaration.name == name && own.source_location == index.source_location
        }) else {
            panic!("the index `{name}` was not passed to `IndexedTable::new`");
        };
        if !index.is_complete(&table) {
            abort(SdkError::IndexIncomplete);
        }
        KeyScan::new(prefix.clone()).filter_map(move |entry| {
            (index.read_row(&table, &entry))
                .filter(|(key, value)| index.encode_entry(key, value).starts_with(&prefix))
        })
    }
}

/// A row that is older than an index can have an entry that is too long to exist. That row stops the
/// build, so it must be possible to replace or remove it.
fn remove_entry(entry: &[u8]) {
    if entry.len() <= MAX_ROW_KEY_BYTES {
        remove_row(entry);
    }
}
