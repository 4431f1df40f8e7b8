//! Account names.

use alloc::vec::Vec;
use core::fmt;

use crate::Data;
use crate::abi::Type;

/// The name of an account or a contract: 1 to 32 characters from `a-z`, `0-9`, `_`, `-` and `.`,
/// starting with a letter or a digit. A valid name does not imply that the account exists.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Name {
    /// ASCII text, padded with zero bytes.
    bytes: [u8; Self::MAX_LENGTH],
    length: u8,
}

impl Name {
    /// The maximum length in bytes.
    pub const MAX_LENGTH: usize = 32;

    /// Converts a literal to a name.
    ///
    /// # Panics
    /// If `text` is not a valid name. In a constant, that is a compile error.
    pub const fn new(text: &str) -> Self {
        Self::parse(text.as_bytes()).expect("`text` is not a valid account name")
    }

    /// Returns the name that `text` spells, or `None` if it is not a valid name.
    pub const fn parse(text: &[u8]) -> Option<Self> {
        if !matches!(text, [b'a'..=b'z' | b'0'..=b'9', ..]) || text.len() > Self::MAX_LENGTH {
            return None;
        }
        let mut name = Self {
            bytes: [0; Self::MAX_LENGTH],
            length: text.len() as u8,
        };
        let mut index = 0;
        while index < text.len() {
            if !matches!(text[index], b'a'..=b'z' | b'0'..=b'9' | b'_' | b'-' | b'.') {
                return None;
            }
            name.bytes[index] = text[index];
            index += 1;
        }
        Some(name)
    }

    /// Reads a name from a host function, which returns only valid names, or -1.
    #[inline]
    pub(crate) fn read_from_host(read: impl FnOnce(*mut u8, usize) -> isize) -> Option<Self> {
        let mut bytes = [0; Self::MAX_LENGTH];
        let length = u8::try_from(read(bytes.as_mut_ptr(), Self::MAX_LENGTH)).ok()?;
        Some(Self { bytes, length })
    }

    /// Returns the text.
    #[inline]
    pub fn as_str(&self) -> &str {
        // SAFETY: both constructors store only ASCII.
        unsafe { str::from_utf8_unchecked(&self.bytes[..usize::from(self.length)]) }
    }
}

impl Data for Name {
    const TYPE: Type = Type::Primitive("name");
    const HAS_CONTRACT_CODE: bool = false;

    fn encode(&self, output: &mut Vec<u8>) {
        output.push(self.length);
        output.extend_from_slice(self.as_str().as_bytes());
    }

    fn decode(input: &mut &[u8]) -> Option<Self> {
        let length = usize::from(u8::decode(input)?);
        Self::parse(input.split_off(..length)?)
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
