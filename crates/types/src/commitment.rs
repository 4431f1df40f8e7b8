//! The hashes through which a header commits to its block's body.

use borsh::{BorshDeserialize, BorshSerialize};
use sha2::{Digest, Sha256};

use crate::receipt_tree::ReceiptTreeHasher;
use crate::{BlockEntry, Hash, Rules, TransactionId};

/// Three SHA-256 digests over a block's entries, in block order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BodyCommitments {
    /// Of the ids. A snapshot proves its duplicate set with it, without the block bodies.
    pub transaction_ids_hash: Hash,
    /// Of the encoded transactions, signatures included.
    pub transactions_hash: Hash,
    /// Of the encoded receipts, input logs included. With [`Rules::has_receipt_tree`], the root of a
    /// [`ReceiptTree`](crate::ReceiptTree).
    pub receipts_hash: Hash,
}

impl BodyCommitments {
    /// Returns the commitments to `entries`.
    pub fn of_entries(rules: &Rules, entries: &[BlockEntry]) -> Self {
        let mut hasher = BodyHasher::new(rules);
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
#[derive(Clone)]
pub struct BodyHasher {
    ids: Sha256,
    transactions: Sha256,
    receipts: ReceiptHasher,
}

#[derive(Clone)]
enum ReceiptHasher {
    Concatenation(Sha256),
    Tree(ReceiptTreeHasher),
}

impl BodyHasher {
    /// Returns the hasher of an empty block under `rules`.
    pub fn new(rules: &Rules) -> Self {
        Self {
            ids: Sha256::new(),
            transactions: Sha256::new(),
            receipts: match rules.has_receipt_tree {
                true => ReceiptHasher::Tree(ReceiptTreeHasher::new(rules)),
                false => ReceiptHasher::Concatenation(Sha256::new()),
            },
        }
    }

    /// Adds the block's next entry.
    pub fn update(&mut self, entry: &BlockEntry) {
        self.ids.update(entry.transaction.id());
        self.transactions.update(entry.transaction.as_bytes());
        match &mut self.receipts {
            ReceiptHasher::Concatenation(hasher) => hasher.update(entry.receipt.as_bytes()),
            ReceiptHasher::Tree(hasher) => hasher.add_entry(entry),
        }
    }

    /// Returns the commitments to the entries added so far.
    pub fn finish(self) -> BodyCommitments {
        BodyCommitments {
            transaction_ids_hash: Hash(self.ids.finalize().into()),
            transactions_hash: Hash(self.transactions.finalize().into()),
            receipts_hash: match self.receipts {
                ReceiptHasher::Concatenation(hasher) => Hash(hasher.finalize().into()),
                ReceiptHasher::Tree(hasher) => hasher.finish(),
            },
        }
    }
}
