//! The name of one final block. A height is not one, because a recovery reuses heights.

use std::fmt;
use std::str::FromStr;

use meterchain_types::{Hash, SignedHeader};
use serde::{Deserialize, Serialize};

/// A final block, written `HEIGHT-SLOT-ID`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct BlockReference {
    /// The block's height.
    pub height: u64,
    /// Its slot. A chain that has passed it at a lower height does not contain the block.
    pub slot: u64,
    /// Its id.
    pub id: Hash,
}

/// Text that is not a [`BlockReference`].
#[derive(Clone, Copy, Debug, thiserror::Error)]
#[error("expected a block's HEIGHT-SLOT-ID")]
pub struct InvalidBlockReference;

impl From<&SignedHeader> for BlockReference {
    fn from(header: &SignedHeader) -> Self {
        Self {
            height: header.height,
            slot: header.slot,
            id: header.id(),
        }
    }
}

impl fmt::Display for BlockReference {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}-{}-{}", self.height, self.slot, self.id)
    }
}

impl FromStr for BlockReference {
    type Err = InvalidBlockReference;

    fn from_str(text: &str) -> Result<Self, InvalidBlockReference> {
        let mut parts = text.splitn(3, '-');
        let mut parse_parts = || {
            Some(Self {
                height: parts.next()?.parse().ok()?,
                slot: parts.next()?.parse().ok()?,
                id: parts.next()?.parse().ok()?,
            })
        };
        parse_parts().ok_or(InvalidBlockReference)
    }
}

impl TryFrom<String> for BlockReference {
    type Error = InvalidBlockReference;

    fn try_from(text: String) -> Result<Self, InvalidBlockReference> {
        text.parse()
    }
}

impl From<BlockReference> for String {
    fn from(reference: BlockReference) -> Self {
        reference.to_string()
    }
}
