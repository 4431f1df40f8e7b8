//! Addresses of subtrees.

use std::{fmt, io, str::FromStr};

use borsh::{BorshDeserialize, BorshSerialize};
use meterchain_types::Commitment;

use crate::{
    MAX_KEY_BYTES,
    key_bits::{BITS_PER_BYTE, find_first_difference},
};

/// The bits with which all sort keys of a subtree start. Paths sort in preorder.
///
/// The text form of the root is `/`. In the hashed tree, the slash is followed by hexadecimal
/// digits of the key hashes, as in `/3f`. In the ordered tree, it is followed by the bytes of a
/// key and the number of its bits that count, as in `/0460:14`.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, serde::Serialize, serde::Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct Path {
    /// The least sort key that starts with the bits.
    prefix: Vec<u8>,
    bit_count: u16,
    is_hashed: bool,
}

/// Text that is not a [`Path`].
#[derive(Debug, thiserror::Error)]
#[error("invalid tree path {0:?}: expected a slash, hexadecimal digits and an optional bit count")]
pub struct InvalidPath(String);

/// The number of bits up to the end of a byte's first hexadecimal digit.
const HALF_BYTE_BITS: u16 = 5;

impl Path {
    /// The path of the whole tree.
    pub const ROOT: Self = Self {
        prefix: Vec::new(),
        bit_count: 0,
        is_hashed: true,
    };

    /// Returns the path of the first `bit_count` bits of `sort_key`.
    #[expect(clippy::arithmetic_side_effects, reason = "the shift is below 9")]
    pub(crate) fn new(commitment: Commitment, sort_key: &[u8], bit_count: u16) -> Self {
        let byte_count = usize::from(bit_count.div_ceil(BITS_PER_BYTE));
        let mut prefix = sort_key[..byte_count.min(sort_key.len())].to_vec();
        if let Some(byte) = prefix.get_mut(usize::from(bit_count / BITS_PER_BYTE)) {
            *byte &= !(u8::MAX >> (bit_count % BITS_PER_BYTE - 1));
        }
        Self {
            prefix,
            bit_count,
            is_hashed: commitment == Commitment::Hashed || bit_count == 0,
        }
    }

    /// Returns the least bit count of a path that includes `bit_index`. The paths of the hashed
    /// tree consist of whole digits.
    #[expect(clippy::arithmetic_side_effects, reason = "bit indexes are below 2^12")]
    pub(crate) fn count_bits_through(commitment: Commitment, bit_index: u16) -> u16 {
        let (byte_start, offset) = (
            bit_index - bit_index % BITS_PER_BYTE,
            bit_index % BITS_PER_BYTE,
        );
        match commitment {
            Commitment::Ordered => bit_index + 1,
            Commitment::Hashed if offset < HALF_BYTE_BITS => byte_start + HALF_BYTE_BITS,
            Commitment::Hashed => byte_start + BITS_PER_BYTE,
        }
    }

    pub(crate) fn get_prefix(&self) -> &[u8] {
        &self.prefix
    }

    pub(crate) fn get_bit_count(&self) -> u16 {
        self.bit_count
    }

    pub(crate) fn contains_key(&self, sort_key: &[u8]) -> bool {
        find_first_difference(&self.prefix, sort_key) >= self.bit_count
    }

    /// Tells whether `other` is this path or lies below it.
    pub fn contains(&self, other: &Self) -> bool {
        self.bit_count <= other.bit_count && self.contains_key(&other.prefix)
    }

    #[expect(
        clippy::arithmetic_side_effects,
        reason = "there are at most 64 digits"
    )]
    fn parse(text: &str) -> Option<Self> {
        let text = text.strip_prefix('/')?;
        if let Some((digits, bit_count)) = text.split_once(':') {
            let key = hex::decode(digits)
                .ok()
                .filter(|key| key.len() <= MAX_KEY_BYTES)?;
            return Some(Self::new(
                Commitment::Ordered,
                &key,
                bit_count.parse().ok()?,
            ));
        }
        let digit_count = u16::try_from(text.len())
            .ok()
            .filter(|count| *count <= 64)?;
        let bit_count = digit_count / 2 * BITS_PER_BYTE + digit_count % 2 * HALF_BYTE_BITS;
        let key_hash = hex::decode(format!("{text:0<64}")).ok()?;
        Some(Self::new(Commitment::Hashed, &key_hash, bit_count))
    }
}

impl fmt::Display for Path {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut digits = hex::encode(&self.prefix);
        if !self.is_hashed {
            return write!(formatter, "/{digits}:{}", self.bit_count);
        }
        if self.bit_count % BITS_PER_BYTE == HALF_BYTE_BITS {
            digits.pop();
        }
        write!(formatter, "/{digits}")
    }
}

impl fmt::Debug for Path {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

impl FromStr for Path {
    type Err = InvalidPath;

    fn from_str(text: &str) -> Result<Self, InvalidPath> {
        Self::parse(text).ok_or_else(|| InvalidPath(text.chars().take(80).collect()))
    }
}

impl From<Path> for String {
    fn from(path: Path) -> Self {
        path.to_string()
    }
}

impl TryFrom<String> for Path {
    type Error = InvalidPath;

    fn try_from(text: String) -> Result<Self, InvalidPath> {
        text.parse()
    }
}

impl BorshSerialize for Path {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.to_string().serialize(writer)
    }
}

impl BorshDeserialize for Path {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        String::deserialize_reader(reader)?
            .parse()
            .map_err(io::Error::other)
    }
}
