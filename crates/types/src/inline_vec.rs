//! A vector that holds a few items without an allocation.

use std::io::{self, Read, Write};
use std::ops::{Deref, DerefMut};

use borsh::{BorshDeserialize, BorshSerialize};
use smallvec::SmallVec;

/// Stores up to `N` items inline, which saves a cache miss. It has the encoding of a `Vec`.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct InlineVec<T, const N: usize>(SmallVec<[T; N]>);

impl<T: Copy, const N: usize> From<Vec<T>> for InlineVec<T, N> {
    fn from(items: Vec<T>) -> Self {
        Self(SmallVec::from_slice(&items))
    }
}

impl<T, const N: usize> Deref for InlineVec<T, N> {
    type Target = SmallVec<[T; N]>;

    fn deref(&self) -> &Self::Target {
        &self.0
    }
}

impl<T, const N: usize> DerefMut for InlineVec<T, N> {
    fn deref_mut(&mut self) -> &mut Self::Target {
        &mut self.0
    }
}

impl<T: BorshSerialize, const N: usize> BorshSerialize for InlineVec<T, N> {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        self.0.as_slice().serialize(writer)
    }
}

impl<T: BorshDeserialize, const N: usize> BorshDeserialize for InlineVec<T, N> {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let length = u32::deserialize_reader(reader)?;
        if usize::try_from(length).is_ok_and(|length| length > N) {
            return Vec::deserialize_reader(&mut length.to_le_bytes().chain(reader))
                .map(|items| Self(items.into()));
        }
        (0..length)
            .map(|_| T::deserialize_reader(reader))
            .collect::<io::Result<_>>()
            .map(Self)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{decode, encode, with_encoding};

    #[test]
    fn encoding_equals_that_of_a_vec_and_truncation_fails() {
        for length in [0, 1, 4, 5, 252, 253, 255] {
            let items: Vec<u8> = (0..length).collect();
            let (bytes, inline) = (encode(&items), InlineVec::<u8, 4>::from(items));
            assert_eq!(with_encoding(&inline, <[u8]>::to_vec), bytes);
            assert_eq!(decode::<InlineVec<u8, 4>>(&bytes).unwrap(), inline);
            assert!(decode::<InlineVec<u8, 4>>(&bytes[..bytes.len() - 1]).is_err());
        }
    }
}
