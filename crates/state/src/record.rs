//! The encoding of entries in buckets, pages and snapshot parts: key length (`u16`), value length
//! (`u32`), key, value. Lengths are little-endian.

use bytes::Bytes;
use meterchain_types::LocalFault;

use crate::InvalidSubtree;

/// The length limit of a key. It bounds the depth of the tree, at 9 levels per byte.
pub const MAX_KEY_BYTES: usize = 320;
const MAX_VALUE_BYTES: usize = 1 << 30;

/// One encoded entry.
#[derive(Clone, Copy)]
pub struct Record<'a> {
    /// The key.
    pub key: &'a [u8],
    /// The value.
    pub value: &'a [u8],
    /// The whole record.
    pub encoded: &'a [u8],
}

impl<'a> Record<'a> {
    /// Removes one record from the start of `input`. Returns `None` if it is truncated or its key
    /// exceeds [`MAX_KEY_BYTES`].
    #[inline]
    pub fn read(input: &mut &'a [u8]) -> Option<Self> {
        let (key_length, rest) = input.split_first_chunk()?;
        let (value_length, rest) = rest.split_first_chunk()?;
        let key_length = usize::from(u16::from_le_bytes(*key_length));
        let value_length = usize::try_from(u32::from_le_bytes(*value_length)).ok()?;
        let (key, rest) = rest
            .split_at_checked(key_length)
            .filter(|_| key_length <= MAX_KEY_BYTES)?;
        let (value, rest) = rest.split_at_checked(value_length)?;
        let encoded = &input[..input.len().saturating_sub(rest.len())];
        *input = rest;
        Some(Self {
            key,
            value,
            encoded,
        })
    }

    /// Iterates over `records`, up to the end or the first malformed one.
    #[inline]
    pub fn iter(mut records: &'a [u8]) -> impl Iterator<Item = Self> {
        std::iter::from_fn(move || Self::read(&mut records))
    }

    pub(crate) fn compute_length(key: &[u8], value: &[u8]) -> usize {
        (key.len().saturating_add(value.len()))
            .saturating_add(size_of::<u16>().saturating_add(size_of::<u32>()))
    }

    /// Appends the record of `key` and `value` to `output`.
    pub fn write(key: &[u8], value: &[u8], output: &mut Vec<u8>) -> Result<(), LocalFault> {
        let (key_bytes, value_bytes) = (key.len(), value.len());
        let (Ok(key_length), Ok(value_length), true) = (
            u16::try_from(key_bytes),
            u32::try_from(value_bytes),
            key_bytes <= MAX_KEY_BYTES && value_bytes <= MAX_VALUE_BYTES,
        ) else {
            return Err(LocalFault::Storage(format!(
                "state entry has a {key_bytes}-byte key and a {value_bytes}-byte value; \
                 the limits are {MAX_KEY_BYTES} and {MAX_VALUE_BYTES}"
            )));
        };
        output.extend_from_slice(&key_length.to_le_bytes());
        output.extend_from_slice(&value_length.to_le_bytes());
        output.extend_from_slice(key);
        output.extend_from_slice(value);
        Ok(())
    }
}

/// Splits the result of [`State::read_records`](crate::State::read_records) into keys and values.
pub fn decode_records(records: &Bytes) -> Result<Vec<(Bytes, Bytes)>, InvalidSubtree> {
    let mut input = &records[..];
    let mut entries = Vec::new();
    while !input.is_empty() {
        let record = Record::read(&mut input).ok_or(InvalidSubtree::MalformedRecords)?;
        entries.push((
            records.slice_ref(record.key),
            records.slice_ref(record.value),
        ));
    }
    Ok(entries)
}
