//! Typed tables over the contract's rows.

use alloc::vec::Vec;
use core::marker::PhantomData;

use crate::abi::{Declaration, IndexIdentity, has_string};
use crate::key::{decode_whole_key, encode_row_key, insert_digests};
use crate::scan::KeyScan;
use crate::store::{lock_row, read_value, remove_row, write_value};
use crate::{Data, Key, KeyPrefix, SdkError, abort};

/// A table that becomes usable as the value of a constant with the `#[table]` attribute.
///
/// The attribute puts its name in the ABI, where a second table of that name fails the build:
///
/// ```compile_fail,E0308
/// # use meterchain_sdk::prelude::*;
/// const SCORES: Table<Name, u64> = Table::new("scores");
/// ```
pub struct MissingTableAttribute<T>(pub(crate) T);

/// What `#[table]` knows about its constant.
#[doc(hidden)]
#[derive(Clone, Copy, Default)]
pub struct TableAttribute {
    /// Whether it is `#[table(ordered)]`.
    pub is_ordered: bool,
    /// The digest of an index's closure, if that only selects fields.
    pub identity: Option<&'static IndexIdentity>,
    /// Makes a module invalid that uses the table of another project, whose rows it does not have.
    pub foreign_guard: Option<fn()>,
}

/// A persistent map, ordered by key. Declare it as a constant with the `#[table]` attribute.
///
/// If `K` has a `String`, the table is hashed instead, so that no player's keys can make those of
/// another expensive. It then has no scans. `#[table(ordered)]` keeps the order, for scans and for
/// the rows that an SDK before 0.5.0 wrote.
///
/// Reading a row that does not decode as `V` aborts with [`SdkError::InvalidRow`]. An upgrade can
/// append a variant to an enum, or a field with `#[data(default)]` to the struct `V`. Any other
/// change of `V` needs a new table.
pub struct Table<K, V> {
    pub(crate) name: &'static str,
    is_ordered: bool,
    foreign_guard: Option<fn()>,
    row_type: PhantomData<fn() -> (K, V)>,
}

impl<K, V> Clone for Table<K, V> {
    fn clone(&self) -> Self {
        *self
    }
}

impl<K, V> Copy for Table<K, V> {}

impl<K: Key, V: Data> Table<K, V> {
    #[doc(hidden)]
    pub const IS_INDEXED: bool = false;
    const HAS_STRING_KEY: bool = has_string(K::PART_TYPES);

    /// Defines the table called `name`, which is an ASCII identifier.
    #[allow(clippy::new_ret_no_self, reason = "`#[table]` unwraps the result")]
    pub const fn new(name: &'static str) -> MissingTableAttribute<Self> {
        MissingTableAttribute(Self {
            name,
            is_ordered: false,
            foreign_guard: None,
            row_type: PhantomData,
        })
    }

    #[doc(hidden)]
    pub const fn declare(table: MissingTableAttribute<Self>, attribute: TableAttribute) -> Self {
        assert!(
            attribute.is_ordered || !Self::HAS_STRING_KEY || cfg!(not(meterchain_protocol_1)),
            "protocol version 1 cannot hash a `String` key; use `#[table(ordered)]`"
        );
        Self {
            is_ordered: attribute.is_ordered,
            foreign_guard: attribute.foreign_guard,
            ..table.0
        }
    }

    const fn is_hashed(&self) -> bool {
        Self::HAS_STRING_KEY && !self.is_ordered
    }

    #[doc(hidden)]
    pub const fn get_declaration(&self) -> Declaration {
        Declaration::Table(self.name, [K::PART_TYPES, &[]], V::TYPE, self.is_hashed())
    }

    #[doc(hidden)]
    pub const fn get_row_declaration(&self) -> Declaration {
        Declaration::Rows(self.name, V::TYPE, V::FIELD_DEFAULTS, self.is_hashed())
    }

    /// Returns the value stored at `key`.
    #[inline]
    pub fn get(&self, key: &K) -> Option<V> {
        read_value(&self.encode_row_key(key))
    }

    /// Creates or replaces the row at `key`.
    #[inline]
    pub fn set(&self, key: &K, value: &V) {
        write_value(&self.encode_row_key(key), value);
    }

    /// Applies `modify` to the row at `key`, or to `V::default()`, and stores the result.
    ///
    /// Within `modify`, reading that row returns its stored value, and writing it aborts with
    /// [`SdkError::RowInUse`].
    #[inline]
    pub fn update<R>(&self, key: &K, modify: impl FnOnce(&mut V) -> R) -> R
    where
        V: Default,
    {
        self.update_or_else(key, V::default, modify)
    }

    /// Like [`update`](Self::update), with `create_value` called only if the row is absent.
    #[inline]
    pub fn update_or_else<R>(
        &self,
        key: &K,
        create_value: impl FnOnce() -> V,
        modify: impl FnOnce(&mut V) -> R,
    ) -> R {
        let row_key = self.encode_row_key(key);
        let (value, result) = compute_update(&row_key, create_value, modify);
        write_value(&row_key, &value);
        result
    }

    /// Removes the row at `key`, if there is one.
    #[inline]
    pub fn remove(&self, key: &K) {
        remove_row(&self.encode_row_key(key));
    }

    /// Iterates over all rows in key order. Each row costs fuel, so bound the iteration.
    pub fn iter(&self) -> Rows<K, V> {
        self.scan_rows(&())
    }

    /// Iterates in key order over the rows whose leading key parts equal `prefix`.
    pub fn iter_prefix(&self, prefix: &impl KeyPrefix<K>) -> Rows<K, V> {
        self.scan_rows(prefix)
    }

    fn scan_rows(&self, prefix: &impl Key) -> Rows<K, V> {
        assert!(
            !self.is_hashed(),
            "a scan of `{}`, whose key has a `String`, needs `#[table(ordered)]`",
            self.name
        );
        Rows {
            table: *self,
            keys: KeyScan::new(self.encode_row_key(prefix)),
        }
    }

    #[inline]
    pub(crate) fn encode_row_key(&self, key: &impl Key) -> Vec<u8> {
        self.foreign_guard.inspect(|guard| guard());
        let row_key = encode_row_key(self.name, key);
        match cfg!(not(meterchain_protocol_1)) && self.is_hashed() {
            true => insert_digests(&row_key, K::PART_TYPES),
            false => row_key,
        }
    }

    /// Returns the row whose stored key is `row_key`.
    pub(crate) fn read_row(&self, row_key: &[u8]) -> Option<(K, V)> {
        let key = decode_whole_key(&row_key[self.name.len() + 1..]);
        Some((
            key.unwrap_or_else(|| abort(SdkError::InvalidRow)),
            read_value(row_key)?,
        ))
    }
}

/// Returns the new value of the row at `row_key`, and the result of `modify`.
#[inline]
pub(crate) fn compute_update<V: Data, R>(
    row_key: &[u8],
    create_value: impl FnOnce() -> V,
    modify: impl FnOnce(&mut V) -> R,
) -> (V, R) {
    lock_row(row_key, || {
        let mut value = read_value(row_key).unwrap_or_else(create_value);
        let result = modify(&mut value);
        (value, result)
    })
}

/// An iterator over the rows that existed when it was created.
///
/// The table may be changed during the iteration. Each row is visited once, with the value that it
/// has then, unless it has been removed. `rev` iterates from the last row, which needs protocol
/// version 2.
pub struct Rows<K, V> {
    table: Table<K, V>,
    keys: KeyScan,
}

impl<K: Key, V: Data> Rows<K, V> {
    /// Skips the rows up to and including `key` without reading them.
    #[must_use]
    pub fn start_after(mut self, key: &K) -> Self {
        self.keys.start_after(self.table.encode_row_key(key));
        self
    }

    /// Skips the rows from `key` on without reading them.
    #[must_use]
    pub fn end_before(mut self, key: &K) -> Self {
        self.keys.end_before(self.table.encode_row_key(key));
        self
    }
}

impl<K: Key, V: Data> Iterator for Rows<K, V> {
    type Item = (K, V);

    fn next(&mut self) -> Option<(K, V)> {
        self.keys.find_map(|row_key| self.table.read_row(&row_key))
    }
}

impl<K: Key, V: Data> DoubleEndedIterator for Rows<K, V> {
    fn next_back(&mut self) -> Option<(K, V)> {
        (self.keys.by_ref().rev()).find_map(|row_key| self.table.read_row(&row_key))
    }
}

/// A [`Table`] or an [`IndexedTable`](crate::IndexedTable).
pub trait AnyTable<K, V> {
    /// Returns the name of the table.
    fn get_name(&self) -> &'static str;
}

impl<K, V> AnyTable<K, V> for Table<K, V> {
    fn get_name(&self) -> &'static str {
        self.name
    }
}

/// Lets a test write a row with the types of another version.
impl<K, V> AnyTable<K, V> for MissingTableAttribute<Table<K, V>> {
    fn get_name(&self) -> &'static str {
        self.0.name
    }
}
