//! The pooled transactions, their pending bills and the capacity limits.

use std::collections::{BTreeMap, hash_map};

use ahash::HashMap;
use meterchain_types::{Name, Refusal, SignedTransaction, TransactionId};
use serde::{Deserialize, Serialize};
use slab::Slab;

/// The pool is nearly full when less than this fraction of it is free.
const NEARLY_FULL_DIVISOR: usize = 4;
/// In a nearly full pool, a sender may hold this fraction of the free space. The limit shrinks as
/// the pool fills, which leaves room for senders with few pending transactions.
const SENDER_SHARE_DIVISOR: usize = 16;

/// The capacity of the mempool.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, documented::DocumentedFields)]
#[serde(default, deny_unknown_fields)]
pub struct MempoolConfig {
    /// The maximum number of pending transactions.
    pub max_transactions: usize,
    /// The maximum total encoded size of the pending transactions.
    pub max_bytes: usize,
}

impl Default for MempoolConfig {
    fn default() -> Self {
        Self {
            max_transactions: 200_000,
            max_bytes: 64 << 20,
        }
    }
}

/// Totals over a set of pending transactions.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct MempoolStatus {
    /// The number of transactions.
    pub pending_count: usize,
    /// The sum of their encoded sizes.
    pub pending_bytes: usize,
    /// The sum of their `max_cpu_us`.
    pub pending_bill_us: u128,
}

impl MempoolStatus {
    fn add_transaction(&mut self, transaction: &SignedTransaction) {
        self.pending_count += 1;
        self.pending_bytes += transaction.as_bytes().len();
        self.pending_bill_us += u128::from(transaction.max_cpu_us);
    }

    fn subtract_transaction(&mut self, transaction: &SignedTransaction) {
        self.pending_count -= 1;
        self.pending_bytes -= transaction.as_bytes().len();
        self.pending_bill_us -= u128::from(transaction.max_cpu_us);
    }
}

/// A transaction with copies of the fields that selection reads, so that a scan follows no pointers.
pub(crate) struct Entry {
    pub id: TransactionId,
    /// A small number that no other sender with pending transactions has.
    pub sender_index: usize,
    pub transaction: SignedTransaction,
}

/// Transactions by id and by order of arrival. The totals change only together with an entry.
#[derive(Default)]
pub(crate) struct Entries {
    by_id: HashMap<TransactionId, u64>,
    by_sequence: BTreeMap<u64, Entry>,
    next_sequence: u64,
    totals: MempoolStatus,
    sender_indexes: HashMap<Name, usize>,
    sender_totals: Slab<(Name, MempoolStatus)>,
}

impl Entries {
    pub fn totals(&self) -> MempoolStatus {
        self.totals
    }

    pub fn next_sequence(&self) -> u64 {
        self.next_sequence
    }

    pub fn by_sequence(&self) -> &BTreeMap<u64, Entry> {
        &self.by_sequence
    }

    pub fn get_sender(&self, entry: &Entry) -> &Name {
        &self.sender_totals[entry.sender_index].0
    }

    pub fn contains(&self, id: &TransactionId) -> bool {
        self.by_id.contains_key(id)
    }

    pub fn get(&self, id: &TransactionId) -> Option<&SignedTransaction> {
        Some(&self.by_sequence.get(self.by_id.get(id)?)?.transaction)
    }

    /// Returns the transactions and the bytes that one sender may hold, each only if it is scarce.
    pub fn compute_sender_shares(&self, config: &MempoolConfig) -> (Option<usize>, Option<usize>) {
        let compute_share = |used: usize, capacity: usize| {
            let free = capacity - used;
            (free < capacity / NEARLY_FULL_DIVISOR).then_some(free / SENDER_SHARE_DIVISOR)
        };
        (
            compute_share(self.totals.pending_count, config.max_transactions),
            compute_share(self.totals.pending_bytes, config.max_bytes),
        )
    }

    /// Checks that `transaction` fits the pool, its sender's share and, if given, `available_us`.
    pub fn check_limits(
        &self,
        config: &MempoolConfig,
        transaction: &SignedTransaction,
        available_us: Option<u64>,
    ) -> Result<(), Refusal> {
        let free_count = config.max_transactions - self.totals.pending_count;
        let free_bytes = config.max_bytes - self.totals.pending_bytes;
        if free_count == 0 || free_bytes < transaction.as_bytes().len() {
            return Err(Refusal::MempoolFull {});
        }
        let sender = self
            .sender_indexes
            .get(&transaction.sender)
            .map(|index| self.sender_totals[*index].1)
            .unwrap_or_default();
        let (count_share, byte_share) = self.compute_sender_shares(config);
        let bill_us = sender.pending_bill_us + u128::from(transaction.max_cpu_us);
        if available_us.is_some_and(|available_us| bill_us > u128::from(available_us))
            || count_share.is_some_and(|share| sender.pending_count > share)
            || byte_share.is_some_and(|share| sender.pending_bytes > share)
        {
            return Err(Refusal::PendingLimit {
                account: transaction.sender,
            });
        }
        Ok(())
    }

    /// Adds `transaction`, which must have passed [`Self::check_limits`], unless its id is present.
    pub fn insert(&mut self, transaction: SignedTransaction) {
        if let hash_map::Entry::Vacant(entry) = self.by_id.entry(transaction.id()) {
            entry.insert(self.next_sequence);
            self.totals.add_transaction(&transaction);
            let sender = transaction.sender;
            let sender_index = *self
                .sender_indexes
                .entry(sender)
                .or_insert_with(|| self.sender_totals.insert((sender, Default::default())));
            self.sender_totals[sender_index]
                .1
                .add_transaction(&transaction);
            let entry = Entry {
                id: transaction.id(),
                sender_index,
                transaction,
            };
            self.by_sequence.insert(self.next_sequence, entry);
            self.next_sequence += 1;
        }
    }

    /// Removes the entry with the id `id`, if there is one, and releases its pending bill.
    pub fn remove(&mut self, id: &TransactionId) {
        let Some(Entry {
            sender_index,
            transaction,
            ..
        }) = self
            .by_id
            .remove(id)
            .and_then(|sequence| self.by_sequence.remove(&sequence))
        else {
            return;
        };
        self.totals.subtract_transaction(&transaction);
        let (sender, totals) = &mut self.sender_totals[sender_index];
        totals.subtract_transaction(&transaction);
        if totals.pending_count == 0 {
            self.sender_indexes.remove(sender);
            self.sender_totals.remove(sender_index);
        }
    }

    /// Returns the ids that match `predicate`, in an unspecified order.
    pub fn find_ids(&self, predicate: impl Fn(&TransactionId) -> bool) -> Vec<TransactionId> {
        self.by_id.keys().copied().filter(predicate).collect()
    }
}
