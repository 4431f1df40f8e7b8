//! The pool and the last final state, under one lock so that admission is atomic with finalization.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use ahash::HashSet;
use meterchain_chain::ChainState;
use meterchain_leader::cost::{CostLedger, Lane};
use meterchain_leader::scheduler::Candidate;
use meterchain_types::{Block, Name, Outcome, SignedTransaction, TransactionId};
use parking_lot::{RwLock, RwLockWriteGuard};
use tokio::sync::watch;

use crate::admission_control::Inclusion;
use crate::checks::read_sponsored_us;
use crate::deployments::DeploymentChecker;
use crate::entries::Entry;
use crate::pool::{Pool, StateLimits};
use crate::revalidation::{list_affected_entries, list_changed_accounts, revalidate_entries};
use crate::{Cursor, MempoolConfig, MempoolStatus, Selected, SelectionLimit};

/// Finalization releases the lock after this many removals, so that a leader can keep selecting.
const REMOVALS_PER_LOCK: usize = 512;

/// The pending transactions of this node. Clones share one pool.
#[derive(Clone)]
pub struct Mempool {
    pub(crate) pool: Arc<RwLock<Pool>>,
    admitted_count: watch::Sender<u64>,
    /// The height of `Pool::final_state`, for callers that must not wait for the lock.
    final_height: Arc<AtomicU64>,
    /// Held for writing while `pool` has transactions that its final state has already charged.
    /// Admission waits for it, so that it counts no bill twice. It is locked before `pool`.
    pub(crate) finalization: Arc<RwLock<()>>,
    pub(crate) deployments: Arc<DeploymentChecker>,
}

impl Mempool {
    /// Creates an empty pool on top of `final_state`.
    pub fn new(config: MempoolConfig, final_state: ChainState) -> Self {
        let final_height = Arc::new(final_state.header.height.into());
        let pool = Pool::new(config, final_state);
        Self {
            pool: Arc::new(RwLock::new(pool)),
            admitted_count: watch::Sender::new(0),
            final_height,
            finalization: Arc::default(),
            deployments: Arc::default(),
        }
    }

    /// Removes what the final `block` includes, has outlived or has invalidated; `state` is the state after it.
    /// Heights may be skipped, as after a snapshot. A block at or below the last height is ignored.
    pub fn apply_final(&self, block: &Block, state: &ChainState) {
        let entries = block.entries.iter();
        let ids: Vec<_> = entries.map(|entry| entry.transaction.id()).collect();
        let changed_accounts = list_changed_accounts(block, &self.pool.read().entries);
        let finalization = self.finalization.write();
        let mut pool = self.pool.write();
        let height_step = block
            .header
            .height
            .saturating_sub(pool.final_state.header.height);
        if height_step == 0 {
            return;
        }
        // The state is replaced first, so it refuses every id that leaves the pool below.
        let previous_state = pool.replace_state(state.clone());
        self.final_height
            .store(state.header.height, Ordering::Release);
        drop(pool);
        self.get_cost_ledger().apply_final(block, state);
        let outlived_ids = self.pool.read().entries.find_ids(|id| {
            id.expiry_slot() < block.header.slot || (height_step > 1 && state.history.contains(id))
        });
        self.remove_entries(&outlived_ids, false);
        let included_entries = self.remove_entries(&ids, true);
        let inclusions = Vec::from_iter(included_entries.iter().map(|(index, entry)| Inclusion {
            sender: entry.sender,
            sequence: entry.sequence,
            first_slot: entry.first_slot,
            cpu_us: block.entries[*index].receipt.cpu_us,
            fuel: block.entries[*index].receipt.fuel,
            is_rejected: block.entries[*index].receipt.outcome() == Outcome::Rejected,
        }));
        let total_fuel = block.entries.iter().map(|entry| entry.receipt.fuel).sum();
        let mut pool = self.pool.write();
        pool.action_fuels.record_entries(&block.entries);
        pool.update_windows(total_fuel, &inclusions);
        drop(pool);
        let is_known_change = height_step == 1
            && previous_state.epoch.epoch == state.epoch.epoch
            && previous_state.header.incarnation == state.header.incarnation;
        self.remove_invalid_entries(state, is_known_change.then_some(changed_accounts));
        drop(finalization);
        self.update_lanes();
        // Freeing a state can take milliseconds, so it is done last and without the lock.
        drop((previous_state, included_entries));
    }

    /// Returns the removed entries with their indexes in `ids`, so that they are freed without the lock.
    fn remove_entries(&self, ids: &[TransactionId], is_included: bool) -> Vec<(usize, Entry)> {
        let mut entries = Vec::new();
        for (chunk_index, ids) in ids.chunks(REMOVALS_PER_LOCK).enumerate() {
            let mut pool = self.pool.write();
            for (index, id) in (chunk_index * REMOVALS_PER_LOCK..).zip(ids) {
                if let Some((lane, entry)) = pool.entries.remove(id) {
                    pool.included_counts[lane as usize] += u64::from(is_included);
                    entries.push((index, entry));
                }
            }
            RwLockWriteGuard::unlock_fair(pool);
        }
        entries
    }

    /// Replaces each entry that is invalid after `state` with its spare copy, or removes it. Without
    /// `changed_accounts`, any account may have changed.
    fn remove_invalid_entries(&self, state: &ChainState, changed_accounts: Option<HashSet<Name>>) {
        let deferred_senders = std::mem::take(&mut self.pool.write().entries.deferred_senders);
        let accounts = changed_accounts.map(|accounts| &accounts | &deferred_senders);
        let entries = list_affected_entries(&self.pool.read().entries, state, accounts);
        let mut replaced_count = 0;
        for results in revalidate_entries(state, entries).chunks(REMOVALS_PER_LOCK) {
            let mut pool = self.pool.write();
            let config = pool.config.clone();
            for (id, valid_copy) in results {
                match valid_copy {
                    None => pool.entries.invalidate_entry(id, &config),
                    Some((copy, slot)) if pool.entries.get(id) == Some(copy) => {
                        pool.entries.set_last_valid_slot(id, *slot);
                    }
                    // An entry that is valid again needs room in the pool.
                    Some((copy, _))
                        if !pool.entries.contains(id)
                            && pool.check_limits(copy, StateLimits::default()).is_err() =>
                    {
                        pool.entries.deferred_senders.insert(copy.sender);
                    }
                    Some((copy, slot)) => {
                        let spare_copy = pool.entries.get_spare_copy(id);
                        pool.entries.remove(id);
                        let limits = StateLimits {
                            is_revocation: false,
                            payer_us: None,
                            sponsored_us: read_sponsored_us(state, copy).unwrap_or(u64::MAX),
                            last_valid_slot: *slot,
                        };
                        pool.insert_entry(copy, limits);
                        if let Some(spare_copy) = spare_copy.filter(|spare| spare != copy) {
                            pool.entries.set_spare_copy(&spare_copy);
                        }
                        replaced_count += 1;
                    }
                }
            }
            RwLockWriteGuard::unlock_fair(pool);
        }
        self.publish_admissions(replaced_count);
    }

    pub(crate) fn publish_admissions(&self, inserted_count: usize) {
        if inserted_count > 0 {
            self.admitted_count
                .send_modify(|count| *count += inserted_count as u64);
        }
    }

    /// Returns the height of the state that admission checks against.
    pub fn get_final_height(&self) -> u64 {
        self.final_height.load(Ordering::Acquire)
    }

    /// Returns how many pending transactions final blocks have included so far.
    pub fn get_included_count(&self) -> u64 {
        self.pool.read().included_counts.iter().sum()
    }

    /// Like [`Self::get_included_count`], for the transactions of `lane`.
    pub fn get_lane_included_count(&self, lane: Lane) -> u64 {
        self.pool.read().included_counts[lane as usize]
    }

    /// Returns `transaction`, which the pool of `holder` has, as a candidate for this node's block.
    pub fn create_candidate(&self, transaction: SignedTransaction, holder: Name) -> Candidate {
        Candidate {
            is_overdue: false,
            first_slot: 0,
            transaction,
            holder,
        }
    }

    /// Returns the oldest transaction of `lane` that `skip` does not match.
    pub fn find_oldest_id(
        &self,
        lane: Lane,
        skip: impl Fn(&TransactionId) -> bool,
    ) -> Option<TransactionId> {
        let pool = self.pool.read();
        let mut ids = pool.entries.get_lane(lane).values().map(|entry| entry.id);
        ids.find(|id| !skip(id))
    }

    /// Moves the entries whose senders' throttling has begun or ended.
    fn update_lanes(&self) {
        let pool = self.pool.read();
        if !pool.ledger.read_costs().has_rejections()
            && pool.entries.get_lane(Lane::Uncharged).is_empty()
        {
            return;
        }
        let moves = Vec::from_iter(pool.entries.iter().filter_map(|(previous_lane, entry)| {
            let lane = pool.ledger.read_costs().select_lane(&entry.transaction);
            (lane != previous_lane).then_some((entry.id, lane))
        }));
        drop(pool);
        let mut pool = self.pool.write();
        for (id, lane) in &moves {
            pool.entries.move_entry(id, *lane);
        }
    }

    /// Returns the ledger from which the pool takes its lanes and its order.
    pub fn get_cost_ledger(&self) -> CostLedger {
        self.pool.read().ledger.clone()
    }

    /// Returns whether a transaction with the id `id` is pending.
    pub fn contains(&self, id: &TransactionId) -> bool {
        self.pool.read().entries.is_pending(id)
    }

    /// Returns whether the same bytes, keys and signatures included, passed admission.
    pub fn is_verified(&self, transaction: &SignedTransaction) -> bool {
        self.pool.read().entries.get(&transaction.id()) == Some(transaction)
    }

    /// Returns the copies that the pool keeps under `id`: at most the pending one and its spare.
    pub fn list_copies(&self, id: &TransactionId) -> Vec<SignedTransaction> {
        let entries = &self.pool.read().entries;
        let pending = entries.get_pending(id).cloned();
        pending
            .into_iter()
            .chain(entries.get_spare_copy(id))
            .collect()
    }

    /// Returns the totals over all pending transactions.
    pub fn get_status(&self) -> MempoolStatus {
        self.pool.read().entries.get_totals()
    }

    /// Returns the most transactions that can be pending.
    pub fn get_max_transaction_count(&self) -> usize {
        self.pool.read().config.max_transactions
    }

    /// Returns whether senders are limited to a share of the free space.
    pub fn is_nearly_full(&self) -> bool {
        let pool = self.pool.read();
        pool.entries.is_nearly_full(&pool.config)
    }

    /// Returns a receiver of the number of transactions admitted so far.
    pub fn subscribe(&self) -> watch::Receiver<u64> {
        self.admitted_count.subscribe()
    }

    /// Returns the next transactions of `cursor` that `skip` does not match, up to `limit`. It
    /// removes nothing. `skip` must not use the pool.
    pub fn select(
        &self,
        cursor: &mut Cursor,
        limit: impl Into<SelectionLimit>,
        skip: impl Fn(&TransactionId) -> bool,
    ) -> Vec<SignedTransaction> {
        let selection = self.select_with_overdue(cursor, limit, skip).into_iter();
        selection.map(|selected| selected.transaction).collect()
    }

    /// Like [`Self::select`], and tells which of them are overdue.
    pub fn select_with_overdue(
        &self,
        cursor: &mut Cursor,
        limit: impl Into<SelectionLimit>,
        skip: impl Fn(&TransactionId) -> bool,
    ) -> Vec<Selected> {
        cursor.select(&self.pool.read(), limit.into(), skip)
    }

    /// Returns the light transactions from `next_sequence` on, in the order of their admission, and
    /// advances it. A transaction's sequence number is the number of those admitted before it.
    pub fn list_arrivals(&self, next_sequence: &mut u64) -> Vec<SignedTransaction> {
        let entries = &self.pool.read().entries;
        let first_sequence = std::mem::replace(next_sequence, entries.get_next_sequence());
        let arrivals = entries.get_lane(Lane::Light).range(first_sequence..);
        arrivals
            .map(|(_, entry)| entry.transaction.clone())
            .collect()
    }

    /// Sets the round trip to a typical leader, which is no sign of overload.
    pub fn set_path_delay(&self, round_trip: Duration) {
        self.pool.write().control.set_path_delay(round_trip);
    }

    /// Returns when the pool is expected to have room for another transaction of `sender`.
    pub fn compute_retry_delay(&self, sender: &Name) -> Duration {
        let pool = self.pool.read();
        let sender_count = pool.entries.get_sender_count(sender);
        (pool.control).compute_retry_delay(sender, sender_count, pool.get_pending_count())
    }
}
