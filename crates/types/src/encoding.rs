//! The canonical binary encoding: Borsh, with a version tag at the start of each format.

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use smallvec::SmallVec;

/// Bytes that are not the canonical encoding of the expected type.
#[derive(Debug, thiserror::Error)]
#[error(transparent)]
pub struct DecodeError(#[from] io::Error);

const INFALLIBLE: &str = "Borsh encodes every collection of fewer than 2^32 items into memory";

/// Returns the canonical encoding of `value`.
pub fn encode(value: &(impl BorshSerialize + ?Sized)) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(get_encoded_length(value));
    encode_into(value, &mut bytes);
    bytes
}

/// Appends the canonical encoding of `value` to `bytes`.
pub fn encode_into(value: &(impl BorshSerialize + ?Sized), bytes: &mut Vec<u8>) {
    value.serialize(bytes).expect(INFALLIBLE);
}

/// Returns the canonical encoding of `value`, without an allocation if it has at most `N` bytes.
pub(crate) fn encode_inline<const N: usize>(value: &impl BorshSerialize) -> SmallVec<[u8; N]> {
    let mut buffer = [0; N];
    let mut unused = &mut buffer[..];
    match value.serialize(&mut unused) {
        Ok(()) => {
            let byte_count = N.saturating_sub(unused.len());
            SmallVec::from_buf_and_len(buffer, byte_count)
        }
        Err(_) => encode(value).into(),
    }
}

/// Returns the length of the canonical encoding of `value`.
pub fn get_encoded_length(value: &(impl BorshSerialize + ?Sized)) -> usize {
    borsh::object_length(value).expect(INFALLIBLE)
}

/// Decodes a value that occupies all of `bytes`.
pub fn decode<T: BorshDeserialize>(bytes: &[u8]) -> Result<T, DecodeError> {
    Ok(borsh::from_slice(bytes)?)
}

/// Reads a vector of at most `MAX_LENGTH` items, for those that take much more memory than bytes.
pub fn read_bounded_vec<T: BorshDeserialize, R: Read, const MAX_LENGTH: usize>(
    reader: &mut R,
) -> io::Result<Vec<T>> {
    let length = u32::deserialize_reader(reader)?;
    if usize::try_from(length).is_ok_and(|length| length <= MAX_LENGTH) {
        return (0..length).map(|_| T::deserialize_reader(reader)).collect();
    }
    Err(create_decode_error(format!(
        "a list has {length} items, expected at most {MAX_LENGTH}"
    )))
}

pub(crate) fn create_decode_error(message: impl ToString) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, message.to_string())
}

/// Writes format 1, which is `fields`, or format 2, which appends an `extension` that differs from
/// its default. A value that uses nothing new therefore keeps its bytes and its hash.
pub fn write_extended<E: BorshSerialize + Default + PartialEq>(
    fields: &impl BorshSerialize,
    extension: &E,
    writer: &mut impl Write,
) -> io::Result<()> {
    if *extension == E::default() {
        (Version::<1>, fields).serialize(writer)
    } else {
        (Version::<2>, fields, extension).serialize(writer)
    }
}

/// Reads what [`write_extended`] wrote after its first byte, `version`.
pub fn read_extended<F: BorshDeserialize, E: BorshDeserialize + Default + PartialEq>(
    version: u8,
    reader: &mut impl Read,
) -> io::Result<(F, E)> {
    match version {
        1 => Ok((F::deserialize_reader(reader)?, E::default())),
        2 => Ok((F::deserialize_reader(reader)?, read_extension(reader)?)),
        actual => Err(create_decode_error(format!(
            "unsupported format version {actual}, expected 1 or 2"
        ))),
    }
}

/// Refuses the default, so that each value has one encoding.
pub(crate) fn read_extension<E: BorshDeserialize + Default + PartialEq>(
    reader: &mut impl Read,
) -> io::Result<E> {
    Some(E::deserialize_reader(reader)?)
        .filter(|extension| *extension != E::default())
        .ok_or_else(|| {
            create_decode_error("format version 2 sets none of its fields; use version 1")
        })
}

/// A one-byte format version. Decoding fails for any value but `N`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
#[serde(try_from = "u8", into = "u8")]
pub struct Version<const N: u8>;

impl<const N: u8> TryFrom<u8> for Version<N> {
    type Error = io::Error;

    fn try_from(actual: u8) -> io::Result<Self> {
        if actual == N {
            Ok(Self)
        } else {
            Err(create_decode_error(format!(
                "unsupported format version {actual}, expected {N}"
            )))
        }
    }
}

impl<const N: u8> From<Version<N>> for u8 {
    fn from(_: Version<N>) -> Self {
        N
    }
}

impl<const N: u8> BorshSerialize for Version<N> {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        writer.write_all(&[N])
    }
}

impl<const N: u8> BorshDeserialize for Version<N> {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        u8::deserialize_reader(reader)?.try_into()
    }
}
