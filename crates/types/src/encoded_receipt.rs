//! A receipt together with its encoding.

use std::fmt;
use std::io::{self, Read, Write};
use std::ops::{Deref, DerefMut};
use std::sync::{Arc, OnceLock};

use borsh::{BorshDeserialize, BorshSerialize};
use smallvec::SmallVec;

use crate::Receipt;
use crate::encoding::encode_inline;

/// An encoding of up to this size, which covers a usual game action, needs no allocation of its own.
const INLINE_ENCODING_BYTES: usize = 152;

/// A [`Receipt`] that is encoded once, on the thread that creates it. Hashing, sending and storing
/// it then only read those bytes. Clones share one allocation.
#[derive(Clone)]
pub struct EncodedReceipt(Arc<ReceiptParts>);

#[derive(Clone)]
struct ReceiptParts {
    /// Empty after a mutable borrow of `receipt`.
    encoded: OnceLock<SmallVec<[u8; INLINE_ENCODING_BYTES]>>,
    receipt: Receipt,
}

impl EncodedReceipt {
    /// Returns the canonical encoding.
    pub fn as_bytes(&self) -> &[u8] {
        (self.0.encoded).get_or_init(|| encode_inline(&self.0.receipt))
    }
}

impl From<Receipt> for EncodedReceipt {
    fn from(receipt: Receipt) -> Self {
        let encoded = encode_inline(&receipt).into();
        Self(Arc::new(ReceiptParts { encoded, receipt }))
    }
}

impl From<EncodedReceipt> for Receipt {
    fn from(receipt: EncodedReceipt) -> Self {
        Arc::unwrap_or_clone(receipt.0).receipt
    }
}

impl Deref for EncodedReceipt {
    type Target = Receipt;

    fn deref(&self) -> &Receipt {
        &self.0.receipt
    }
}

impl DerefMut for EncodedReceipt {
    fn deref_mut(&mut self) -> &mut Receipt {
        let parts = Arc::make_mut(&mut self.0);
        parts.encoded.take();
        &mut parts.receipt
    }
}

impl fmt::Debug for EncodedReceipt {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.receipt.fmt(formatter)
    }
}

impl PartialEq for EncodedReceipt {
    fn eq(&self, other: &Self) -> bool {
        self.as_bytes() == other.as_bytes()
    }
}

impl Eq for EncodedReceipt {}

impl PartialEq<Receipt> for EncodedReceipt {
    fn eq(&self, other: &Receipt) -> bool {
        self.0.receipt == *other
    }
}

impl PartialEq<EncodedReceipt> for Receipt {
    fn eq(&self, other: &EncodedReceipt) -> bool {
        other == self
    }
}

impl BorshSerialize for EncodedReceipt {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        writer.write_all(self.as_bytes())
    }
}

impl BorshDeserialize for EncodedReceipt {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        Receipt::deserialize_reader(reader).map(Self::from)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{decode, encode};

    #[test]
    fn encoding_follows_a_change_and_clones_keep_theirs() {
        for byte_count in [0, INLINE_ENCODING_BYTES] {
            let mut receipt = Receipt {
                return_value: vec![7; byte_count],
                ..Receipt::default()
            };
            let (original, original_bytes) =
                (EncodedReceipt::from(receipt.clone()), encode(&receipt));
            let mut changed = original.clone();
            (changed.cpu_us, receipt.cpu_us) = (9, 9);
            assert_eq!(encode(&changed), encode(&receipt));
            assert_eq!(original.as_bytes(), original_bytes);
            assert_eq!(decode::<EncodedReceipt>(&original_bytes).unwrap(), original);
        }
    }
}
