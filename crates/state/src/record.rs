//! The encoding of entries in buckets and snapshot parts: key length (`u16`), value length
//! (`u32`), key, value. Lengths are little-endian.

use bytes::Bytes;

use crate::InvalidSubtree;

/// The length limit of a key.
pub const MAX_KEY_BYTES: usize = 16 * 1024;
pub(crate) const MAX_VALUE_BYTES: usize = 1 << 30;

pub(crate) struct Record<'a> {
    pub key: &'a [u8],
    pub value: &'a [u8],
}

impl<'a> Record<'a> {
    /// Removes one record from the start of `input`. Returns `None` if it is truncated.
    pub fn read(input: &mut &'a [u8]) -> Option<Self> {
        let (key_length, rest) = input.split_first_chunk()?;
        let (value_length, rest) = rest.split_first_chunk()?;
        let value_length = usize::try_from(u32::from_le_bytes(*value_length)).ok()?;
        let (key, rest) = rest.split_at_checked(u16::from_le_bytes(*key_length).into())?;
        let (value, rest) = rest.split_at_checked(value_length)?;
        *input = rest;
        Some(Self { key, value })
    }

    pub fn write(&self, output: &mut Vec<u8>) {
        let key_length = u16::try_from(self.key.len()).expect("`apply` limits key lengths");
        let value_length = u32::try_from(self.value.len()).expect("`apply` limits value lengths");
        output.extend_from_slice(&key_length.to_le_bytes());
        output.extend_from_slice(&value_length.to_le_bytes());
        output.extend_from_slice(self.key);
        output.extend_from_slice(self.value);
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
