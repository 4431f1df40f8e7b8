//! The hashes through which a header commits to its block's body.

use borsh::{BorshDeserialize, BorshSerialize};
use sha2::{Digest, Sha256};

use crate::{BlockEntry, Hash, TransactionId};

/// SHA-256 digests of three concatenations over a block's entries, in block order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BodyCommitments {
    /// Of the ids. A snapshot proves its duplicate set with it, without the block bodies.
    pub transaction_ids_hash: Hash,
    /// Of the encoded transactions, signatures included.
    pub transactions_hash: Hash,
    /// Of the encoded receipts, input logs included.
    pub receipts_hash: Hash,
}

impl BodyCommitments {
    /// Returns the commitments to `entries`.
    pub fn of_entries(entries: &[BlockEntry]) -> Self {
        let mut hasher = BodyHasher::default();
        entries.iter().for_each(|entry| hasher.update(entry));
        hasher.finish()
    }

    /// Returns the `transaction_ids_hash` of a block that holds `ids`.
    pub fn hash_transaction_ids(ids: &[TransactionId]) -> Hash {
        Hash(
            ids.iter()
                .fold(Sha256::new(), Sha256::chain_update)
                .finalize()
                .into(),
        )
    }
}

/// Computes [`BodyCommitments`] entry by entry, so that little work remains at the seal.
#[derive(Clone, Default)]
pub struct BodyHasher {
    ids: Sha256,
    transactions: Sha256,
    receipts: Sha256,
}

impl BodyHasher {
    /// Adds the block's next entry.
    pub fn update(&mut self, entry: &BlockEntry) {
        self.ids.update(entry.transaction.id());
        self.transactions.update(entry.transaction.as_bytes());
        self.receipts.update(entry.receipt.as_bytes());
    }

    /// Returns the commitments to the entries added so far.
    pub fn finish(self) -> BodyCommitments {
        BodyCommitments {
            transaction_ids_hash: Hash(self.ids.finalize().into()),
            transactions_hash: Hash(self.transactions.finalize().into()),
            receipts_hash: Hash(self.receipts.finalize().into()),
        }
    }
}
