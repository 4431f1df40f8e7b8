//! What an entry takes of the three things that a block has little of.

use crate::{BlockEntry, Receipt, SignedTransaction, get_encoded_length};

/// An amount of each scarce resource.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize)]
pub struct ResourceCost {
    /// Execution, in fuel.
    pub fuel: u64,
    /// Encoded bytes, which every node receives and stores.
    pub bytes: u64,
    /// Keys that can each take a disk read; see [`Receipt::cold_key_count`].
    pub cold_keys: u64,
}

fn to_u64(byte_count: usize) -> u64 {
    byte_count.try_into().unwrap_or(u64::MAX)
}

impl ResourceCost {
    /// Returns what is known before `transaction` runs: its bytes with an empty receipt.
    pub fn of_transaction(transaction: &SignedTransaction) -> Self {
        Self {
            bytes: to_u64(transaction.as_bytes().len()).saturating_add(Receipt::EMPTY_BYTES),
            ..Self::default()
        }
    }

    /// Returns what `entry` counts against its block's limits.
    pub fn of_entry(entry: &BlockEntry) -> Self {
        Self {
            fuel: entry.receipt.fuel,
            bytes: to_u64(get_encoded_length(entry)),
            cold_keys: entry.receipt.cold_key_count.into(),
        }
    }

    /// Returns what is left of each resource after `other`.
    #[must_use]
    pub fn saturating_sub(self, other: Self) -> Self {
        Self {
            fuel: self.fuel.saturating_sub(other.fuel),
            bytes: self.bytes.saturating_sub(other.bytes),
            cold_keys: self.cold_keys.saturating_sub(other.cold_keys),
        }
    }

    /// Returns the sum of each resource.
    #[must_use]
    pub fn saturating_add(self, other: Self) -> Self {
        Self {
            fuel: self.fuel.saturating_add(other.fuel),
            bytes: self.bytes.saturating_add(other.bytes),
            cold_keys: self.cold_keys.saturating_add(other.cold_keys),
        }
    }
}
