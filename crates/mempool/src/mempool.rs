//! The pool and the last final state, under one lock so that admission is atomic with finalization.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use meterchain_chain::ChainState;
use meterchain_crypto::TransactionVerifier;
use meterchain_leader::cost::{CostLedger, Lane};
use meterchain_leader::scheduler::Candidate;
use meterchain_types::{Block, LocalFault, Name, Refusal, SignedTransaction, TransactionId};
use parking_lot::{RwLock, RwLockWriteGuard};
use tokio::sync::watch;

use crate::deployments::{DeploymentChecker, is_deployment};
use crate::entries::Entries;
use crate::pending_bills::Allowances;
use crate::revalidation::{list_affected_entries, list_changed_accounts, revalidate_entries};
use crate::{Cursor, MempoolConfig, MempoolStatus, SelectionLimit};

/// Finalization releases the lock after this many removals, so that a leader can keep selecting.
const REMOVALS_PER_LOCK: usize = 512;
/// The pool has a backlog when more than this fraction of its entries is in use.
const BACKLOG_DIVISOR: usize = 4;

/// Who submitted a transaction.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Origin {
    /// A client of this node.
    Client,
    /// A client of this node, while the node's final block is not recent. The allowance is not
    /// checked, and any other refusal that depends on the state becomes [`Refusal::NotReady`].
    StaleClient,
    /// A follower that has already accepted it. It gets no refusal that a block can record as a
    /// receipt instead, because the follower's client waits for a final answer.
    Relay,
}

/// The answer to one submitted transaction.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum AdmissionResult {
    /// A transaction with this id is in the pool, or is kept beside it until its keys are valid again.
    Pending,
    /// A transaction with this id is in a final block.
    Final,
    /// The transaction was not added and left no pending bill.
    Refused(Refusal),
}

/// The pending transactions of this node. Clones share one pool.
#[derive(Clone)]
pub struct Mempool {
    pool: Arc<RwLock<Pool>>,
    admitted_count: watch::Sender<u64>,
    /// The height of `Pool::final_state`, for callers that must not wait for the lock.
    final_height: Arc<AtomicU64>,
    /// Held for writing while `pool` has transactions that its final state has already charged.
    /// Admission waits for it, so that it counts no bill twice. It is locked before `pool`.
    finalization: Arc<RwLock<()>>,
    deployments: Arc<DeploymentChecker>,
}

struct Pool {
    config: MempoolConfig,
    final_state: ChainState,
    entries: Entries,
    ledger: CostLedger,
    /// By lane.
    included_counts: [u64; Lane::ALL.len()],
}

/// What the final state permits a transaction.
#[derive(Clone, Copy, Default)]
struct StateLimits {
    /// What remains of the payer's allowance, unless the pending bills are not checked.
    payer_us: Option<u64>,
    /// What remains of the sender's limit with its sponsor.
    sponsored_us: u64,
    last_valid_slot: u64,
}

/// What the node stores under the id of a submitted transaction.
#[derive(Clone, Copy)]
enum StoredCopy {
    None,
    /// A valid copy, or one with the same body and keys.
    Equivalent,
    /// An invalid copy with another body or other keys.
    OtherInvalid,
}

impl StoredCopy {
    /// Returns whether the stored copy runs whenever the one that got `refusal` could.
    fn overrides_refusal(self, refusal: &Refusal) -> bool {
        match self {
            Self::None => false,
            Self::Equivalent => true,
            Self::OtherInvalid => matches!(refusal, Refusal::InvalidSignature {}),
        }
    }
}

/// The limits if a transaction has passed so far, or its answer.
type Check = Result<StateLimits, AdmissionResult>;

impl Mempool {
    /// Creates an empty pool on top of `final_state`.
    pub fn new(config: MempoolConfig, final_state: ChainState) -> Self {
        let ledger = CostLedger::new(&final_state.epoch);
        let final_height = Arc::new(final_state.header.height.into());
        let pool = Pool {
            config,
            final_state,
            entries: Entries::default(),
            ledger,
            included_counts: Default::default(),
        };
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
        let previous_state = std::mem::replace(&mut pool.final_state, state.clone());
        self.final_height
            .store(state.header.height, Ordering::Release);
        drop(pool);
        self.get_cost_ledger().apply_final(block, state);
        let outlived_ids = self.pool.read().entries.find_ids(|id| {
            id.expiry_slot() < block.header.slot || (height_step > 1 && state.history.contains(id))
        });
        self.remove_entries(&outlived_ids, false);
        let entries = block.entries.iter();
        let ids: Vec<_> = entries.map(|entry| entry.transaction.id()).collect();
        self.remove_entries(&ids, true);
        let is_known_change = height_step == 1
            && previous_state.epoch.epoch == state.epoch.epoch
            && previous_state.header.incarnation == state.header.incarnation;
        self.remove_invalid_entries(state, is_known_change.then_some(block));
        drop(finalization);
        self.update_lanes();
        // Freeing a state can take milliseconds, so it is done last and without the lock.
        drop(previous_state);
    }

    fn remove_entries(&self, ids: &[TransactionId], is_included: bool) {
        for ids in ids.chunks(REMOVALS_PER_LOCK) {
            let mut pool = self.pool.write();
            for id in ids {
                if let Some(lane) = pool.entries.remove(id) {
                    pool.included_counts[lane as usize] += u64::from(is_included);
                }
            }
            RwLockWriteGuard::unlock_fair(pool);
        }
    }

    /// Replaces each entry that is invalid after `state` with its spare copy, or removes it. Without
    /// `block`, any account may have changed.
    fn remove_invalid_entries(&self, state: &ChainState, block: Option<&Block>) {
        let deferred_senders = std::mem::take(&mut self.pool.write().entries.deferred_senders);
        let accounts = block.map(|block| &list_changed_accounts(block) | &deferred_senders);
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
                    Some((copy, _)) if pool.check_limits(copy, StateLimits::default()).is_err() => {
                        pool.entries.deferred_senders.insert(copy.sender);
                    }
                    Some((copy, slot)) => {
                        let spare_copy = pool.entries.get_spare_copy(id);
                        pool.entries.remove(id);
                        let limits = StateLimits {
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

    fn publish_admissions(&self, inserted_count: usize) {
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

    /// Returns whether `transaction` is a deployment whose sender has the right to deploy.
    pub fn is_permitted_deployment(&self, transaction: &SignedTransaction) -> bool {
        is_deployment(transaction) && {
            let state = self.pool.read().final_state.clone();
            matches!(state.get_account(&transaction.sender), Ok(Some(sender)) if sender.can_deploy)
        }
    }

    /// Returns `transaction`, which the pool of `holder` has, as a candidate for this node's block.
    pub fn create_candidate(&self, transaction: SignedTransaction, holder: Name) -> Candidate {
        Candidate {
            is_overdue: false,
            is_deployment: self.is_permitted_deployment(&transaction),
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
            let lane = pool.select_lane(&entry.transaction);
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

    pub(crate) fn has_backlog(&self) -> bool {
        let pool = self.pool.read();
        pool.entries.get_totals().pending_count > pool.config.max_transactions / BACKLOG_DIVISOR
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
        let pool = self.pool.read();
        cursor.select(&pool.entries, &pool.ledger.read_costs(), limit.into(), skip)
    }

    /// Admits `batch` on the calling thread, with no CPU budget, and returns the answers in order.
    /// Signatures are verified last, and without the lock.
    pub fn admit(
        &self,
        batch: &[(&SignedTransaction, Origin)],
        verifier: &TransactionVerifier,
    ) -> Vec<AdmissionResult> {
        self.admit_with(batch, |transactions| verifier.verify(transactions))
            .0
    }

    /// Returns the answers and the number of transactions that entered the pool.
    pub(crate) fn admit_with(
        &self,
        batch: &[(&SignedTransaction, Origin)],
        verify_signatures: impl FnOnce(&[&SignedTransaction]) -> Vec<bool>,
    ) -> (Vec<AdmissionResult>, usize) {
        SignedTransaction::prefetch_all(batch.iter().map(|(transaction, _)| *transaction));
        let pool = self.pool.read();
        let state = pool.final_state.clone();
        let (mut checks, stored_copies): (Vec<Check>, Vec<StoredCopy>) = (batch.iter())
            .map(|(transaction, _)| {
                let check = pool.check_not_pending(transaction);
                (
                    check.map(|()| StateLimits::default()),
                    pool.find_stored_copy(transaction),
                )
            })
            .unzip();
        drop(pool);
        refine_checks(&mut checks, batch, |transaction, origin, _| {
            check_against_state(&state, transaction, origin)
        });
        let mut unverified = Vec::new();
        {
            let _finalization = self.finalization.read();
            let pool = self.pool.read();
            refine_checks(&mut checks, batch, |transaction, _, limits| {
                pool.check_limits(transaction, limits)
                    .inspect(|_| unverified.push(transaction))
            });
        }
        let mut verdicts = verify_signatures(&unverified).into_iter();
        refine_checks(&mut checks, batch, |_, _, limits| match verdicts.next() {
            Some(true) => Ok(limits),
            _ => Err(AdmissionResult::Refused(Refusal::InvalidSignature {})),
        });
        refine_checks(&mut checks, batch, |transaction, origin, limits| {
            // The body of a pending transaction has passed.
            if is_deployment(transaction) && self.pool.read().entries.contains_body(transaction) {
                return Ok(limits);
            }
            match (
                self.deployments.check_transaction(&state, transaction),
                origin,
            ) {
                (Ok(()), _) => Ok(limits),
                (Err(_), Origin::StaleClient) => {
                    Err(AdmissionResult::Refused(Refusal::NotReady {}))
                }
                (Err(refusal), _) => Err(AdmissionResult::Refused(refusal)),
            }
        });
        let mut inserted_count = 0;
        if checks.iter().any(Check::is_ok) {
            let _finalization = self.finalization.read();
            let mut pool = self.pool.write();
            refine_checks(&mut checks, batch, |transaction, origin, mut limits| {
                pool.check_not_pending(transaction)?;
                if pool.final_state.header.height != state.header.height {
                    limits = check_against_state(&pool.final_state, transaction, origin)?;
                }
                pool.check_limits(transaction, limits)?;
                if pool.entries.contains(&transaction.id()) {
                    pool.entries.set_spare_copy(transaction);
                } else {
                    pool.insert_entry(transaction, limits);
                    inserted_count += 1;
                }
                Ok(limits)
            });
        }
        self.publish_admissions(inserted_count);
        let results = (checks.into_iter().zip(stored_copies)).map(|(check, copy)| match check {
            Err(AdmissionResult::Refused(refusal)) if copy.overrides_refusal(&refusal) => {
                AdmissionResult::Pending
            }
            Ok(_) => AdmissionResult::Pending,
            Err(result) => result,
        });
        (results.collect(), inserted_count)
    }

    /// Answers `refusal` for each of `transactions` that is neither pending nor final.
    pub(crate) fn refuse_unknown(
        &self,
        transactions: &[SignedTransaction],
        refusal: &Refusal,
    ) -> Vec<AdmissionResult> {
        let pool = self.pool.read();
        let get_result = |transaction| match (
            pool.find_stored_copy(transaction)
                .overrides_refusal(refusal),
            pool.final_state.history.contains(&transaction.id()),
        ) {
            (true, _) => AdmissionResult::Pending,
            (_, true) => AdmissionResult::Final,
            _ => AdmissionResult::Refused(refusal.clone()),
        };
        transactions.iter().map(get_result).collect()
    }
}

impl Pool {
    fn find_stored_copy(&self, transaction: &SignedTransaction) -> StoredCopy {
        let id = transaction.id();
        if !self.entries.is_pending(&id) {
            StoredCopy::None
        } else if self.entries.contains(&id) || self.entries.contains_copy(transaction) {
            StoredCopy::Equivalent
        } else {
            StoredCopy::OtherInvalid
        }
    }

    /// A copy that differs in what the id does not cover passes.
    fn check_not_pending(&self, transaction: &SignedTransaction) -> Result<(), AdmissionResult> {
        if self.entries.contains(&transaction.id()) && self.entries.contains_copy(transaction) {
            Err(AdmissionResult::Pending)
        } else {
            Ok(())
        }
    }

    fn insert_entry(&mut self, transaction: &SignedTransaction, limits: StateLimits) {
        let lane = self.select_lane(transaction);
        if lane == Lane::Uncharged {
            self.ledger.record_admission(transaction);
        }
        let estimate = (self.ledger.read_costs()).estimate_cost(transaction, Lane::Light);
        (self.entries).insert(
            transaction.clone(),
            lane,
            estimate.cost_ns,
            limits.last_valid_slot,
            limits.sponsored_us,
        );
    }

    fn select_lane(&self, transaction: &SignedTransaction) -> Lane {
        self.ledger.read_costs().select_lane(transaction)
    }

    fn check_limits(&self, transaction: &SignedTransaction, limits: StateLimits) -> Check {
        if self.entries.contains(&transaction.id()) {
            return Ok(limits);
        }
        // A pending body has passed this check once, so its block decides whether the allowance suffices.
        let payer_us = (limits.payer_us).filter(|_| !self.entries.contains_body(transaction));
        let allowances = payer_us.map(|payer_us| Allowances {
            payer_us,
            sponsored_us: limits.sponsored_us,
        });
        let lane = self.select_lane(transaction);
        self.ledger
            .read_costs()
            .check_admission(transaction)
            .map_err(AdmissionResult::Refused)?;
        self.entries
            .check_limits(&self.config, transaction, lane, allowances)
            .map_err(AdmissionResult::Refused)?;
        Ok(limits)
    }
}

/// Applies `next_check` to each transaction that has passed so far.
fn refine_checks<'a>(
    checks: &mut [Check],
    batch: &[(&'a SignedTransaction, Origin)],
    mut next_check: impl FnMut(&'a SignedTransaction, Origin, StateLimits) -> Check,
) {
    for (check, (transaction, origin)) in checks.iter_mut().zip(batch) {
        if let Ok(limits) = *check {
            *check = next_check(transaction, *origin, limits);
        }
    }
}

fn read_sponsored_us(
    state: &ChainState,
    transaction: &SignedTransaction,
) -> Result<u64, LocalFault> {
    match &transaction.options.sponsor {
        Some(sponsor) => state.get_sponsored_available_us(sponsor, &transaction.sender),
        None => Ok(u64::MAX),
    }
}

/// The checks whose answer depends only on the final block, and so is the same at every node.
fn check_against_state(
    state: &ChainState,
    transaction: &SignedTransaction,
    origin: Origin,
) -> Check {
    if state.history.contains(&transaction.id()) {
        return Err(AdmissionResult::Final);
    }
    let read_limits = || {
        let sender = state.get_account(&transaction.sender)?;
        let slot = sender.and_then(|sender| state.find_last_valid_slot(transaction, &sender));
        Ok((
            state.check_admission(transaction)?,
            read_sponsored_us(state, transaction)?,
            slot.unwrap_or(0),
        ))
    };
    let (verdict, sponsored_us, last_valid_slot) =
        read_limits().unwrap_or_else(|fault: LocalFault| {
            tracing::error!(%fault, "admission cannot read the final state");
            (Err(Refusal::NotReady {}), 0, 0)
        });
    let payer_us = match (verdict, origin) {
        (Ok(payer_us), Origin::Client) => Ok(Some(payer_us)),
        (Ok(_), _) => Ok(None),
        (Err(Refusal::AllowanceExceeded { .. }), Origin::Relay | Origin::StaleClient) => Ok(None),
        (
            Err(
                Refusal::ContractPaused { .. }
                | Refusal::AbiMismatch { .. }
                | Refusal::NotSponsored { .. },
            ),
            Origin::Relay,
        ) => Ok(None),
        // Later blocks cannot change these two. Any other `Malformed` depends on the protocol version.
        (Err(refusal @ Refusal::Expired { .. }), _) => Err(AdmissionResult::Refused(refusal)),
        (Err(refusal @ Refusal::Malformed { .. }), _) if transaction.check_limits().is_err() => {
            Err(AdmissionResult::Refused(refusal))
        }
        (Err(_), Origin::StaleClient) => Err(AdmissionResult::Refused(Refusal::NotReady {})),
        (Err(refusal), _) => Err(AdmissionResult::Refused(refusal)),
    }?;
    Ok(StateLimits {
        payer_us,
        sponsored_us,
        last_valid_slot,
    })
}
