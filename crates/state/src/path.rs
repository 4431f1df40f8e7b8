//! Addresses of subtrees.

use std::{
    fmt::{self, Write},
    io,
    str::FromStr,
};

use borsh::{BorshDeserialize, BorshSerialize};
use meterchain_types::Hash;

use crate::hashing::get_nibble;

const MAX_DEPTH: u8 = 64;

/// The hexadecimal digits with which all key hashes of a subtree start. The text form is a slash
/// followed by the digits, such as `/3f`; the root is `/`. Paths sort in preorder.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, serde::Serialize, serde::Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct Path {
    /// The digits, padded with zeros.
    prefix: Hash,
    depth: u8,
}

/// Text that is not a [`Path`].
#[derive(Debug, thiserror::Error)]
#[error("invalid tree path {0:?}: expected a slash and at most {MAX_DEPTH} hexadecimal digits")]
pub struct InvalidPath(String);

impl Path {
    /// The path of the whole tree.
    pub const ROOT: Self = Self {
        prefix: Hash([0; 32]),
        depth: 0,
    };

    /// Returns the number of digits.
    pub(crate) fn depth(&self) -> u8 {
        self.depth
    }

    /// Returns the index of the first bit that the path does not fix.
    pub(crate) fn get_start_bit(&self) -> u8 {
        self.depth.saturating_mul(4)
    }

    /// Appends the digit `nibble` to a path of fewer than 64 digits.
    pub(crate) fn join(mut self, nibble: u8) -> Self {
        let is_high = self.depth.is_multiple_of(2);
        self.prefix.0[usize::from(self.depth / 2)] |= if is_high { nibble << 4 } else { nibble };
        self.depth = self.depth.saturating_add(1);
        self
    }

    pub(crate) fn iter_nibbles(&self) -> impl Iterator<Item = u8> {
        (0..self.depth).map(|depth| get_nibble(&self.prefix, depth))
    }

    pub(crate) fn contains_hash(&self, key_hash: &Hash) -> bool {
        (0..self.depth).all(|depth| get_nibble(&self.prefix, depth) == get_nibble(key_hash, depth))
    }

    /// Tells whether `other` is this path or lies below it.
    pub fn contains(&self, other: &Self) -> bool {
        self.depth <= other.depth && self.contains_hash(&other.prefix)
    }
}

impl fmt::Display for Path {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let digits = self
            .iter_nibbles()
            .filter_map(|nibble| char::from_digit(nibble.into(), 16));
        std::iter::once('/')
            .chain(digits)
            .try_for_each(|character| formatter.write_char(character))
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
        let append_digit = |path: Self, digit: char| {
            let nibble = u8::try_from(digit.to_digit(16)?).ok()?;
            (path.depth < MAX_DEPTH).then(|| path.join(nibble))
        };
        text.strip_prefix('/')
            .and_then(|digits| digits.chars().try_fold(Self::ROOT, append_digit))
            .ok_or_else(|| InvalidPath(text.chars().take(80).collect()))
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
