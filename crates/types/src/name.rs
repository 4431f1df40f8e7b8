//! Names of accounts, contracts, actions, events and producers.

use std::fmt;
use std::io::{self, Read, Write};
use std::str::FromStr;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::encoding::create_decode_error;

/// 1 to 32 characters from `a-z`, `0-9`, `_`, `-` and `.`, starting with a letter or a digit.
///
/// It is encoded as one length byte followed by the characters, and orders as its text does.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Name {
    bytes: [u8; Name::MAX_LENGTH],
    length: u8,
}

/// Text that is not a valid [`Name`].
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "invalid name {0:?}: expected 1 to 32 characters from a-z, 0-9, '_', '-' and '.', starting with a letter or a digit"
)]
pub struct InvalidName(pub String);

impl Name {
    /// The maximum length in bytes.
    pub const MAX_LENGTH: usize = 32;
    /// The contract name of the built-in system actions.
    pub const SYSTEM: Self = Self::from_literal(b"system", 6);
    /// The account that governs the chain.
    pub const OPERATOR: Self = Self::from_literal(b"operator", 8);

    const fn from_literal(text: &[u8], length: u8) -> Self {
        let mut bytes = [0; Self::MAX_LENGTH];
        bytes.split_at_mut(text.len()).0.copy_from_slice(text);
        Self { bytes, length }
    }

    /// Validates `text` as a name.
    pub fn from_bytes(text: &[u8]) -> Result<Self, InvalidName> {
        let is_valid = text.len() <= Self::MAX_LENGTH
            && text.first().is_some_and(u8::is_ascii_alphanumeric)
            && text
                .iter()
                .all(|byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'_' | b'-' | b'.'));
        match u8::try_from(text.len()) {
            Ok(length) if is_valid => Ok(Self::from_literal(text, length)),
            _ => Err(InvalidName(
                String::from_utf8_lossy(text.get(..64).unwrap_or(text)).into_owned(),
            )),
        }
    }

    /// Returns the characters.
    pub fn as_bytes(&self) -> &[u8] {
        &self.bytes[..usize::from(self.length)]
    }

    /// Returns the text.
    pub fn as_str(&self) -> &str {
        std::str::from_utf8(self.as_bytes()).expect("a name is ASCII")
    }
}

impl FromStr for Name {
    type Err = InvalidName;

    fn from_str(text: &str) -> Result<Self, InvalidName> {
        Self::from_bytes(text.as_bytes())
    }
}

impl fmt::Display for Name {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(self.as_str())
    }
}

impl fmt::Debug for Name {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Debug::fmt(self.as_str(), formatter)
    }
}

impl BorshSerialize for Name {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        writer.write_all(&[self.length])?;
        writer.write_all(self.as_bytes())
    }
}

impl BorshDeserialize for Name {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let length = u8::deserialize_reader(reader)?;
        let mut buffer = [0; Self::MAX_LENGTH];
        let text = buffer.get_mut(..usize::from(length)).ok_or_else(|| {
            create_decode_error(format!("name length {length} exceeds {}", Self::MAX_LENGTH))
        })?;
        reader.read_exact(text)?;
        Self::from_bytes(text).map_err(create_decode_error)
    }
}

impl serde::Serialize for Name {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(self.as_str())
    }
}

impl<'de> serde::Deserialize<'de> for Name {
    fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let text: String = serde::Deserialize::deserialize(deserializer)?;
        text.parse().map_err(serde::de::Error::custom)
    }
}
