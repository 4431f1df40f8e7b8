//! Typed tables over the contract's rows.

use alloc::string::String;
use alloc::vec::Vec;
use core::marker::PhantomData;

use crate::abi::{Declaration, Type};
use crate::data::INITIAL_BUFFER_BYTES;
use crate::view_guard::refuse_in_view;
use crate::{Data, Name, SdkError, abort, host};

/// One part of a key: an integer, a `bool`, a [`Name`], a `String` or a byte array.
///
/// The byte order of the encodings equals the order of the values.
pub trait KeyPart: Data {
    /// Appends the order-preserving encoding to `output`.
    fn encode_part(&self, output: &mut Vec<u8>) {
        self.encode(output);
    }

    /// Decodes a part from the start of `input` and advances `input` past it.
    fn decode_part(input: &mut &[u8]) -> Option<Self> {
        Self::decode(input)
    }
}

impl KeyPart for bool {}

impl<const LENGTH: usize> KeyPart for [u8; LENGTH] {}

macro_rules! implement_integers {
    ($($integer:ty)*) => {$(
        // XOR with `MIN` inverts the sign bit of a signed integer and leaves an unsigned one as is.
        impl KeyPart for $integer {
            #[inline]
            fn encode_part(&self, output: &mut Vec<u8>) {
                output.extend_from_slice(&(self ^ Self::MIN).to_be_bytes());
            }

            #[inline]
            fn decode_part(input: &mut &[u8]) -> Option<Self> {
                Some(Self::decode(input)?.swap_bytes() ^ Self::MIN)
            }
        }
    )*};
}

implement_integers!(u8 u16 u32 u64 u128 i8 i16 i32 i64 i128);

impl KeyPart for Name {
    #[inline]
    fn encode_part(&self, output: &mut Vec<u8>) {
        output.extend_from_slice(self.as_str().as_bytes());
        output.push(0);
    }

    fn decode_part(input: &mut &[u8]) -> Option<Self> {
        let length = input.iter().position(|byte| *byte == 0)?;
        Self::parse(&input.split_off(..=length)?[..length])
    }
}

/// The bytes 0 and 1 become `1, 1` and `1, 2`, so that a zero byte can end the part.
impl KeyPart for String {
    fn encode_part(&self, output: &mut Vec<u8>) {
        for byte in self.bytes() {
            match byte {
                0 | 1 => output.extend_from_slice(&[1, byte + 1]),
                _ => output.push(byte),
            }
        }
        output.push(0);
    }

    fn decode_part(input: &mut &[u8]) -> Option<Self> {
        let mut bytes = Vec::new();
        loop {
            bytes.push(match u8::decode(input)? {
                0 => return Self::from_utf8(bytes).ok(),
                1 => u8::decode(input).filter(|byte| matches!(byte, 1 | 2))? - 1,
                byte => byte,
            });
        }
    }
}

/// The key of a table: a [`KeyPart`], a tuple of two to four parts, or `()` for a single row.
pub trait Key: Sized {
    /// The types of the parts.
    const PART_TYPES: &'static [Type];

    /// Appends the encodings of the parts to `output`.
    fn encode_key(&self, output: &mut Vec<u8>);

    /// Decodes the parts from the start of `input` and advances `input` past them.
    fn decode_key(input: &mut &[u8]) -> Option<Self>;
}

impl<A: KeyPart> Key for A {
    const PART_TYPES: &'static [Type] = &[A::TYPE];

    #[inline]
    fn encode_key(&self, output: &mut Vec<u8>) {
        self.encode_part(output);
    }

    fn decode_key(input: &mut &[u8]) -> Option<Self> {
        Self::decode_part(input)
    }
}

macro_rules! implement_tuple {
    ($($part:ident $index:tt),*) => {
        #[allow(unused_variables, reason = "the empty tuple has no parts")]
        impl<$($part: KeyPart),*> Key for ($($part,)*) {
            const PART_TYPES: &'static [Type] = &[$($part::TYPE),*];

            #[inline]
            fn encode_key(&self, output: &mut Vec<u8>) {
                $(self.$index.encode_part(output);)*
            }

            fn decode_key(input: &mut &[u8]) -> Option<Self> {
                Some(($($part::decode_part(input)?,)*))
            }
        }
    };
}

implement_tuple!();
implement_tuple!(A 0, B 1);
implement_tuple!(A 0, B 1, C 2);
implement_tuple!(A 0, B 1, C 2, D 3);

/// The leading parts of the key `K`.
pub trait KeyPrefix<K>: Key {}

impl<A: KeyPart, B> KeyPrefix<(A, B)> for A {}
impl<A: KeyPart, B, C> KeyPrefix<(A, B, C)> for A {}
impl<A: KeyPart, B, C, D> KeyPrefix<(A, B, C, D)> for A {}
impl<A: KeyPart, B: KeyPart, C> KeyPrefix<(A, B, C)> for (A, B) {}
impl<A: KeyPart, B: KeyPart, C, D> KeyPrefix<(A, B, C, D)> for (A, B) {}
impl<A: KeyPart, B: KeyPart, C: KeyPart, D> KeyPrefix<(A, B, C, D)> for (A, B, C) {}

/// A persistent map, ordered by key. Declare it as a constant with the `#[table]` attribute.
///
/// Reading a row that does not decode as `V` aborts with [`SdkError::InvalidRow`], so an upgrade
/// that changes `V` needs a new table, unless it appends a variant to an enum.
pub struct Table<K, V> {
    pub(crate) name: &'static str,
    row_type: PhantomData<fn() -> (K, V)>,
}

impl<K: Key, V: Data> Table<K, V> {
    /// Creates a handle to the table called `name`, which is an ASCII identifier.
    pub const fn new(name: &'static str) -> Self {
        Self {
            name,
            row_type: PhantomData,
        }
    }

    #[doc(hidden)]
    pub const fn get_declaration(&self) -> Declaration {
        Declaration::Table(self.name, [K::PART_TYPES, &[]], V::TYPE)
    }

    #[doc(hidden)]
    pub const fn is_indexed(&self) -> bool {
        false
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
        let mut value = read_value(&row_key).unwrap_or_else(create_value);
        let result = modify(&mut value);
        write_value(&row_key, &value);
        result
    }

    /// Removes the row at `key`, if there is one.
    #[inline]
    pub fn remove(&self, key: &K) {
        remove_value(&self.encode_row_key(key));
    }

    /// Iterates over all rows in key order. Each row costs fuel, so bound the iteration.
    pub fn iter(&self) -> Rows<K, V> {
        self.scan_rows(self.encode_row_key(&()))
    }

    /// Iterates in key order over the rows whose leading key parts equal `prefix`.
    pub fn iter_prefix(&self, prefix: &impl KeyPrefix<K>) -> Rows<K, V> {
        self.scan_rows(self.encode_row_key(prefix))
    }

    pub(crate) fn scan_rows(&self, prefix: Vec<u8>) -> Rows<K, V> {
        Rows {
            table: Self::new(self.name),
            prefix,
            lower_bound: None,
            upper_bound: None,
        }
    }

    #[inline]
    pub(crate) fn encode_row_key(&self, key: &impl Key) -> Vec<u8> {
        let mut row_key = Vec::with_capacity(INITIAL_BUFFER_BYTES);
        row_key.extend_from_slice(self.name.as_bytes());
        row_key.push(0);
        key.encode_key(&mut row_key);
        row_key
    }
}

fn read_value<V: Data>(row_key: &[u8]) -> Option<V> {
    // SAFETY: the key is a live slice, and `get_row` follows the `output, capacity` convention.
    let value = unsafe {
        host::read_result(
            |output, capacity| host::get_row(row_key.as_ptr(), row_key.len(), output, capacity),
            V::from_bytes,
        )
    }?;
    Some(value.unwrap_or_else(|| abort(SdkError::InvalidRow)))
}

pub(crate) fn write_value(row_key: &[u8], value: &impl Data) {
    refuse_in_view("write a row");
    let bytes = value.to_bytes();
    // SAFETY: both ranges are live slices.
    unsafe { host::set_row(row_key.as_ptr(), row_key.len(), bytes.as_ptr(), bytes.len()) }
}

#[inline]
pub(crate) fn remove_value(row_key: &[u8]) {
    refuse_in_view("remove a row");
    // SAFETY: the range is a live slice.
    unsafe { host::remove_row(row_key.as_ptr(), row_key.len()) }
}

/// An iterator over rows. The table may be changed during the iteration.
///
/// `rev` iterates from the last row, which needs protocol version 2.
pub struct Rows<K, V> {
    table: Table<K, V>,
    prefix: Vec<u8>,
    /// The remaining rows lie strictly between these keys.
    lower_bound: Option<Vec<u8>>,
    upper_bound: Option<Vec<u8>>,
}

impl<K: Key, V: Data> Rows<K, V> {
    /// Skips the rows up to and including `key` without reading them.
    #[must_use]
    pub fn start_after(mut self, key: &K) -> Self {
        self.lower_bound = Some(self.table.encode_row_key(key));
        self
    }

    /// Skips the rows from `key` on without reading them.
    #[must_use]
    pub fn end_before(mut self, key: &K) -> Self {
        self.upper_bound = Some(self.table.encode_row_key(key));
        self
    }

    /// Returns the first remaining key, or with `IS_REVERSE` the last.
    fn find_key<const IS_REVERSE: bool>(&self) -> Option<Vec<u8>> {
        let bound = if IS_REVERSE {
            &self.upper_bound
        } else {
            &self.lower_bound
        };
        let (cursor, cursor_len) = match bound {
            Some(key) => (key.as_ptr(), key.len().cast_signed()),
            None => (core::ptr::null(), -1),
        };
        let (prefix, prefix_len) = (self.prefix.as_ptr(), self.prefix.len());
        // SAFETY: the ranges are live slices, and both functions follow the `output, capacity`
        // convention.
        let row_key = unsafe {
            host::read_result(
                |output, capacity| {
                    if IS_REVERSE {
                        host::get_previous_key(
                            prefix, prefix_len, cursor, cursor_len, output, capacity,
                        )
                    } else {
                        host::get_next_key(prefix, prefix_len, cursor, cursor_len, output, capacity)
                    }
                },
                <[u8]>::to_vec,
            )
        };
        row_key.filter(|key| match IS_REVERSE {
            true => self.lower_bound.as_ref().is_none_or(|bound| key > bound),
            false => self.upper_bound.as_ref().is_none_or(|bound| key < bound),
        })
    }

    fn read_row(&self, row_key: &[u8]) -> Option<(K, V)> {
        let mut parts = &row_key[self.table.name.len() + 1..];
        let key = K::decode_key(&mut parts).filter(|_| parts.is_empty());
        Some((
            key.unwrap_or_else(|| abort(SdkError::InvalidRow)),
            read_value(row_key)?,
        ))
    }
}

impl<K: Key, V: Data> Iterator for Rows<K, V> {
    type Item = (K, V);

    fn next(&mut self) -> Option<(K, V)> {
        let row_key = self.find_key::<false>()?;
        let row = self.read_row(&row_key);
        self.lower_bound = Some(row_key);
        row
    }
}

impl<K: Key, V: Data> DoubleEndedIterator for Rows<K, V> {
    fn next_back(&mut self) -> Option<(K, V)> {
        let row_key = self.find_key::<true>()?;
        let row = self.read_row(&row_key);
        self.upper_bound = Some(row_key);
        row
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
