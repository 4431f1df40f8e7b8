//! The pooled transactions, their pending bills and the capacity limits.

use std::collections::BTreeMap;
use std::hint::black_box;

use ahash::{HashMap, HashSet};
use meterchain_types::{
    Authorization, Name, Refusal, SignedTransaction, Transaction, TransactionId, TransactionOptions,
};
use serde::{Deserialize, Serialize};

use crate::Lane;
use crate::pending_bills::{Allowances, PendingBills, SenderTotals};

/// The pool is nearly full when less than this fraction of it is free.
const NEARLY_FULL_DIVISOR: usize = 4;
/// In a nearly full pool, a sender may hold this fraction of the free space. The limit shrinks as
/// the pool fills, which leaves room for senders with few pending transactions.
const SENDER_SHARE_DIVISOR: usize = 16;
/// Admission fills at most this fraction of the pool with transactions outside the light lane.
/// Half of it is available to the heavy lane, whatever the uncharged lane holds.
const OTHER_LANES_DIVISOR: usize = 2;
/// The invalid transactions that are kept beside the pool have at most this fraction of its bytes.
const INVALIDATED_BYTES_DIVISOR: usize = 4;

/// The default capacity holds what a core finalizes in about five seconds.
const TRANSACTIONS_PER_CORE: usize = 100_000;
const BYTES_PER_CORE: usize = 32 << 20;
const MIN_SCALED_CORE_COUNT: usize = 2;
const MAX_SCALED_CORE_COUNT: usize = 16;

/// The capacity of the mempool.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, documented::DocumentedFields)]
#[serde(default, deny_unknown_fields)]
pub struct MempoolConfig {
    /// The maximum number of pending transactions. The default follows the number of cores.
    pub max_transactions: usize,
    /// The maximum total encoded size of the pending transactions. The default follows the number of cores.
    pub max_bytes: usize,
}

impl Default for MempoolConfig {
    fn default() -> Self {
        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        let scale = core_count.clamp(MIN_SCALED_CORE_COUNT, MAX_SCALED_CORE_COUNT);
        Self {
            max_transactions: scale * TRANSACTIONS_PER_CORE,
            max_bytes: scale * BYTES_PER_CORE,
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
    pub sender: Name,
    /// The number of transactions that were admitted before it.
    pub sequence: u64,
    pub byte_count: usize,
    /// The estimate at admission.
    pub light_cost_ns: u64,
    /// The end of its session, or `u64::MAX` for full keys.
    pub last_valid_slot: u64,
    /// The slot after that of the last final block at its admission.
    pub first_slot: u64,
    /// The mean of its action at its admission, if that was known.
    pub expected_fuel: Option<u32>,
    pub transaction: SignedTransaction,
}

/// What a copy of a transaction does not share with the others of its id.
struct SpareCopy {
    max_cpu_us: u64,
    options: TransactionOptions,
    authorizations: Vec<Authorization>,
}

/// Transactions by id, and by lane and order of arrival. The totals change only together with an entry.
#[derive(Default)]
pub(crate) struct Entries {
    /// The index in `queues` and the sequence number.
    by_id: HashMap<TransactionId, (usize, u64)>,
    queues: [BTreeMap<u64, Entry>; Lane::ALL.len()],
    next_sequence: u64,
    totals: MempoolStatus,
    lane_totals: [MempoolStatus; Lane::ALL.len()],
    bills: PendingBills,
    /// The latest valid copy of an entry that has other keys, another limit or other options.
    spare_copies: HashMap<TransactionId, SpareCopy>,
    /// The unexpired transactions whose entries became invalid. They stay pending, since they run
    /// if the key is restored or the ban ends.
    invalidated: BTreeMap<TransactionId, SignedTransaction>,
    /// The size of the transactions in `invalidated`.
    invalidated_bytes: usize,
    /// The senders of those that are valid again, and for which the pool had no room.
    pub deferred_senders: HashSet<Name>,
}

/// The entries and bytes of some part of the pool.
#[derive(Clone, Copy)]
struct Space {
    used: [usize; 2],
    capacity: [usize; 2],
}

impl Space {
    fn get_free(&self, index: usize) -> usize {
        self.capacity[index].saturating_sub(self.used[index])
    }

    /// Returns how much one sender may hold, if the resource is scarce.
    fn compute_sender_share(&self, index: usize) -> Option<usize> {
        let free = self.get_free(index);
        (free < self.capacity[index] / NEARLY_FULL_DIVISOR).then_some(free / SENDER_SHARE_DIVISOR)
    }

    fn check_limits(
        &self,
        transaction: &SignedTransaction,
        sender: &SenderTotals,
    ) -> Result<(), Refusal> {
        if self.get_free(0) == 0 || self.get_free(1) < transaction.as_bytes().len() {
            return Err(Refusal::MempoolFull {});
        }
        let held = [sender.pending_count, sender.pending_bytes];
        let is_over_share = |index| {
            self.compute_sender_share(index)
                .is_some_and(|share| held[index] > share)
        };
        if is_over_share(0) || is_over_share(1) {
            return Err(Refusal::PendingLimit {
                account: transaction.sender,
            });
        }
        Ok(())
    }
}

impl Entries {
    pub fn get_totals(&self) -> MempoolStatus {
        self.totals
    }

    /// Returns the entries of `lane` by sequence number.
    pub fn get_lane(&self, lane: Lane) -> &BTreeMap<u64, Entry> {
        &self.queues[lane as usize]
    }

    /// Reads what inserting `transactions` looks up into the CPU cache. These misses overlap.
    pub fn prefetch_indexes<'a>(&self, transactions: impl Iterator<Item = &'a SignedTransaction>) {
        for transaction in transactions {
            black_box((
                self.contains(&transaction.id()),
                self.get_sender_count(&transaction.sender),
            ));
        }
    }

    /// Returns the sequence number of the next entry.
    pub fn get_next_sequence(&self) -> u64 {
        self.next_sequence
    }

    /// Returns the number of entries of `sender`.
    pub fn get_sender_count(&self, sender: &Name) -> u64 {
        self.bills.get_sender_totals(sender).pending_count as u64
    }

    pub fn contains(&self, id: &TransactionId) -> bool {
        self.by_id.contains_key(id)
    }

    /// Returns whether `id` has an entry, or is kept since that became invalid.
    pub fn is_pending(&self, id: &TransactionId) -> bool {
        self.contains(id) || self.invalidated.contains_key(id)
    }

    pub fn get_pending(&self, id: &TransactionId) -> Option<&SignedTransaction> {
        self.get(id).or_else(|| self.invalidated.get(id))
    }

    /// Returns whether a pending transaction has the body of `transaction`.
    pub fn contains_body(&self, transaction: &SignedTransaction) -> bool {
        (self.get_pending(&transaction.id()))
            .is_some_and(|entry| entry.body() == transaction.body())
    }

    /// Like [`Self::contains_body`], for a transaction whose id has no entry.
    pub fn contains_invalidated_body(&self, transaction: &SignedTransaction) -> bool {
        (self.invalidated.get(&transaction.id()))
            .is_some_and(|kept| kept.body() == transaction.body())
    }

    /// Returns whether a pending transaction or its spare copy has the body and the keys of `transaction`.
    pub fn contains_copy(&self, transaction: &SignedTransaction) -> bool {
        let is_equal =
            |max_cpu_us, options: &TransactionOptions, authorizations: &[Authorization]| {
                let get_key = |authorization: &Authorization| authorization.public_key;
                (max_cpu_us, options) == (transaction.max_cpu_us, &transaction.options)
                    && (authorizations.iter().map(get_key))
                        .eq(transaction.authorizations().iter().map(get_key))
            };
        self.get_pending(&transaction.id()).is_some_and(|entry| {
            is_equal(entry.max_cpu_us, &entry.options, entry.authorizations())
                || (self.spare_copies.get(&entry.id())).is_some_and(|spare| {
                    is_equal(spare.max_cpu_us, &spare.options, &spare.authorizations)
                })
        })
    }

    /// Keeps `transaction`, whose id must have an entry, in case that entry becomes invalid.
    pub fn set_spare_copy(&mut self, transaction: &SignedTransaction) {
        let spare = SpareCopy {
            max_cpu_us: transaction.max_cpu_us,
            options: transaction.options.clone(),
            authorizations: transaction.authorizations().to_vec(),
        };
        self.spare_copies.insert(transaction.id(), spare);
    }

    pub fn get_spare_copy(&self, id: &TransactionId) -> Option<SignedTransaction> {
        let spare = self.spare_copies.get(id)?;
        let body = Transaction {
            max_cpu_us: spare.max_cpu_us,
            options: spare.options.clone(),
            ..self.get_pending(id)?.body().clone()
        };
        Some(SignedTransaction::new(body, spare.authorizations.clone()))
    }

    /// Moves the entry `id`, if there is one, out of the pool. It is dropped if the kept transactions
    /// have reached their limits.
    pub fn invalidate_entry(&mut self, id: &TransactionId, config: &MempoolConfig) {
        let Some(transaction) = self.get(id).cloned() else {
            return;
        };
        let total_bytes = self.invalidated_bytes + transaction.as_bytes().len();
        let spare = self.spare_copies.remove_entry(id);
        self.remove(id);
        if total_bytes <= config.max_bytes / INVALIDATED_BYTES_DIVISOR
            && self.invalidated.len() < config.max_transactions
        {
            self.invalidated_bytes = total_bytes;
            self.invalidated.insert(*id, transaction);
            self.spare_copies.extend(spare);
        }
    }

    fn remove_invalidated(&mut self, id: &TransactionId) {
        if let Some(transaction) = self.invalidated.remove(id) {
            self.invalidated_bytes -= transaction.as_bytes().len();
            self.spare_copies.remove(id);
        }
    }

    /// Returns the kept transactions of the entries that became invalid.
    pub fn iter_invalidated(&self) -> impl Iterator<Item = &SignedTransaction> {
        self.invalidated.values()
    }

    pub fn set_last_valid_slot(&mut self, id: &TransactionId, slot: u64) {
        if let Some((queue_index, sequence)) = self.by_id.get(id)
            && let Some(entry) = self.queues[*queue_index].get_mut(sequence)
        {
            entry.last_valid_slot = slot;
        }
    }

    /// Returns all entries with their lanes.
    pub fn iter(&self) -> impl Iterator<Item = (Lane, &Entry)> {
        (Lane::ALL.into_iter())
            .flat_map(|lane| self.get_lane(lane).values().map(move |entry| (lane, entry)))
    }

    pub fn get(&self, id: &TransactionId) -> Option<&SignedTransaction> {
        let (queue_index, sequence) = self.by_id.get(id)?;
        Some(&self.queues[*queue_index].get(sequence)?.transaction)
    }

    fn get_space(&self, config: &MempoolConfig) -> Space {
        Space {
            used: [self.totals.pending_count, self.totals.pending_bytes],
            capacity: [config.max_transactions, config.max_bytes],
        }
    }

    pub fn is_nearly_full(&self, config: &MempoolConfig) -> bool {
        let space = self.get_space(config);
        space.compute_sender_share(0).is_some() || space.compute_sender_share(1).is_some()
    }

    /// Checks that `transaction` fits the pool, the part of it that `lane` may use, its sender's
    /// share and, if given, `allowances`.
    pub fn check_limits(
        &self,
        config: &MempoolConfig,
        transaction: &SignedTransaction,
        lane: Lane,
        allowances: Option<Allowances>,
    ) -> Result<(), Refusal> {
        let sender = self.bills.get_sender_totals(&transaction.sender);
        let space = self.get_space(config);
        space.check_limits(transaction, &sender)?;
        let capacity = space.capacity.map(|total| total / OTHER_LANES_DIVISOR);
        let [_, heavy, uncharged] =
            (self.lane_totals).map(|totals| [totals.pending_count, totals.pending_bytes]);
        // A throttle moves any number of entries to the uncharged lane, which drains slowly.
        let used = std::array::from_fn(|index| match lane {
            Lane::Heavy => heavy[index] + uncharged[index].min(capacity[index] / 2),
            _ => heavy[index] + uncharged[index],
        });
        let other_space = Space { used, capacity };
        if lane != Lane::Light && other_space.used[0] > 0 {
            other_space.check_limits(transaction, &sender)?;
        }
        allowances.map_or(Ok(()), |allowances| {
            self.bills.check_bill(transaction, allowances)
        })
    }

    /// Like [`Self::check_limits`] for a revocation, which needs no allowance. The sender's other
    /// transactions do not count, and it needs at most one for each key.
    pub fn check_revocation(
        &self,
        config: &MempoolConfig,
        transaction: &SignedTransaction,
    ) -> Result<(), Refusal> {
        let account = transaction.sender;
        if self.bills.get_sender_totals(&account).key_change_count
            >= meterchain_chain::MAX_ACCOUNT_KEYS
        {
            return Err(Refusal::PendingLimit { account });
        }
        (self.get_space(config)).check_limits(transaction, &SenderTotals::default())
    }

    /// Adds `entry`, which must have passed [`Self::check_limits`] and whose id must have none.
    pub fn insert(&mut self, entry: Entry, lane: Lane, sponsored_us: u64) {
        let transaction = &entry.transaction;
        self.remove_invalidated(&entry.id);
        self.totals.add_transaction(transaction);
        self.bills.add_bill(transaction, sponsored_us);
        self.link_entry(lane as usize, self.next_sequence, entry);
        self.next_sequence += 1;
    }

    /// Removes the entry with the id `id`, if there is one, and releases its pending bill. Returns
    /// it with its lane.
    pub fn remove(&mut self, id: &TransactionId) -> Option<(Lane, Entry)> {
        let Some((queue_index, _, entry)) = self.unlink_entry(id) else {
            self.remove_invalidated(id);
            return None;
        };
        let transaction = &entry.transaction;
        self.spare_copies.remove(id);
        self.totals.subtract_transaction(transaction);
        self.bills.release_bill(transaction);
        Some((Lane::ALL[queue_index], entry))
    }

    pub fn move_entry(&mut self, id: &TransactionId, lane: Lane) {
        if let Some((_, sequence, entry)) = self.unlink_entry(id) {
            self.link_entry(lane as usize, sequence, entry);
        }
    }

    fn link_entry(&mut self, queue_index: usize, sequence: u64, entry: Entry) {
        self.lane_totals[queue_index].add_transaction(&entry.transaction);
        self.by_id.insert(entry.id, (queue_index, sequence));
        self.queues[queue_index].insert(sequence, entry);
    }

    fn unlink_entry(&mut self, id: &TransactionId) -> Option<(usize, u64, Entry)> {
        let (queue_index, sequence) = self.by_id.remove(id)?;
        let entry = self.queues[queue_index].remove(&sequence)?;
        self.lane_totals[queue_index].subtract_transaction(&entry.transaction);
        Some((queue_index, sequence, entry))
    }

    /// Returns the pending ids that match `predicate`, in an unspecified order.
    pub fn find_ids(&self, predicate: impl Fn(&TransactionId) -> bool) -> Vec<TransactionId> {
        (self.by_id.keys().chain(self.invalidated.keys()))
            .copied()
            .filter(predicate)
            .collect()
    }
}
