//! The hashes through which a header commits to its block's body.

use std::ops::Deref;
use std::sync::Arc;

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

/// Consecutive entries of a block, with the result of [`BodyHasher::add_entries`] if that created them.
#[derive(Clone, Debug)]
pub struct HashedEntries {
    entries: Arc<Vec<BlockEntry>>,
    /// The hasher before and after `entries`.
    hashers: Option<Arc<[BodyHasher; 2]>>,
}

impl From<Arc<Vec<BlockEntry>>> for HashedEntries {
    fn from(entries: Arc<Vec<BlockEntry>>) -> Self {
        Self {
            entries,
            hashers: None,
        }
    }
}

impl Deref for HashedEntries {
    type Target = Arc<Vec<BlockEntry>>;

    fn deref(&self) -> &Self::Target {
        &self.entries
    }
}

/// Computes [`BodyCommitments`] entry by entry, so that little work remains at the seal.
#[derive(Clone, Debug)]
pub struct BodyHasher {
    rules_version: u32,
    ids: Sha256,
    transactions: Sha256,
    receipts: ReceiptHasher,
}

#[derive(Clone, Debug)]
enum ReceiptHasher {
    Concatenation(Sha256),
    Tree(ReceiptTreeHasher),
}

impl BodyHasher {
    /// Returns the hasher of an empty block under `rules`.
    pub fn new(rules: &Rules) -> Self {
        Self {
            rules_version: rules.version,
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

    /// Adds the block's next `entries`, and returns them with the result, which another hasher can reuse.
    pub fn add_entries(&mut self, entries: Arc<Vec<BlockEntry>>) -> HashedEntries {
        let before = self.clone();
        entries.iter().for_each(|entry| self.update(entry));
        HashedEntries {
            entries,
            hashers: Some(Arc::new([before, self.clone()])),
        }
    }

    /// Adds `entries` without hashing them, if their hasher had the same rules and the same earlier
    /// entries. Otherwise it changes nothing and returns false.
    #[must_use]
    pub fn try_reuse_hashes(&mut self, entries: &HashedEntries) -> bool {
        let identify = |hasher: &Self| (hasher.rules_version, hasher.clone().finish());
        match entries.hashers.as_deref() {
            Some([before, after]) if identify(before) == identify(self) => {
                self.clone_from(after);
                true
            }
            _ => false,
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
