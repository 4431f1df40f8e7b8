//! The checks of admission. [`Mempool::check_batch`] does all that is slow, on any number of threads,
//! and [`Mempool::commit_batch`] then needs the pool's write lock only to insert.

use meterchain_chain::ChainState;
use meterchain_crypto::TransactionVerifier;
use meterchain_types::{LocalFault, Refusal, SignedTransaction, state_key};

use crate::Mempool;
use crate::deployments::is_deployment;
use crate::pool::{Pool, StateLimits};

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

/// The result of [`Mempool::check_batch`].
pub(crate) struct CheckedBatch {
    /// The height of the state that it was checked against.
    height: u64,
    checks: Vec<Check>,
    stored_copies: Vec<StoredCopy>,
}

impl Mempool {
    /// Admits `batch` on the calling thread, with no CPU budget, and returns the answers in order.
    pub fn admit(
        &self,
        batch: &[(&SignedTransaction, Origin)],
        verifier: &TransactionVerifier,
    ) -> Vec<AdmissionResult> {
        let checked = self.check_batch(batch, |transactions| verifier.verify(transactions));
        self.commit_batch(batch, checked).0
    }

    /// Runs the checks from the cheapest to the dearest, and changes nothing in the pool.
    pub(crate) fn check_batch(
        &self,
        batch: &[(&SignedTransaction, Origin)],
        verify_signatures: impl FnOnce(&[&SignedTransaction]) -> Vec<bool>,
    ) -> CheckedBatch {
        SignedTransaction::prefetch_all(batch.iter().map(|(transaction, _)| *transaction));
        let pool = self.pool.read();
        let state = pool.final_state.clone();
        let (mut checks, stored_copies): (Vec<Check>, Vec<StoredCopy>) = (batch.iter())
            .map(|(transaction, _)| check_not_pending(&pool, transaction))
            .unzip();
        drop(pool);
        prefetch_accounts(&state, batch, &checks);
        refine_checks(&mut checks, batch, |transaction, origin, _| {
            check_against_state(&state, transaction, origin)
        });
        let mut unverified = Vec::new();
        {
            let _finalization = self.finalization.read();
            let pool = self.pool.read();
            refine_checks(&mut checks, batch, |transaction, origin, limits| {
                if !pool.entries.contains(&transaction.id()) {
                    check_room(&pool, transaction, origin, limits)?;
                }
                unverified.push(transaction);
                Ok(limits)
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
        CheckedBatch {
            height: state.header.height,
            checks,
            stored_copies,
        }
    }

    /// Repeats the checks that other batches or a block can have changed, and inserts what passes.
    /// Returns the answers and the number of transactions that entered the pool.
    pub(crate) fn commit_batch(
        &self,
        batch: &[(&SignedTransaction, Origin)],
        checked: CheckedBatch,
    ) -> (Vec<AdmissionResult>, usize) {
        let (mut checks, mut inserted_count) = (checked.checks, 0);
        if checks.iter().any(Check::is_ok) {
            let passed = batch.iter().zip(&checks).filter(|(_, check)| check.is_ok());
            let transactions = passed.map(|((transaction, _), _)| *transaction);
            SignedTransaction::prefetch_all(transactions.clone());
            let _finalization = self.finalization.read();
            self.pool.read().entries.prefetch_indexes(transactions);
            let mut pool = self.pool.write();
            refine_checks(&mut checks, batch, |transaction, origin, mut limits| {
                let has_entry = pool.entries.contains(&transaction.id());
                if has_entry && pool.entries.contains_copy(transaction) {
                    return Err(AdmissionResult::Pending);
                }
                if pool.final_state.header.height != checked.height {
                    limits = check_against_state(&pool.final_state, transaction, origin)?;
                }
                if has_entry {
                    pool.entries.set_spare_copy(transaction);
                    return Ok(limits);
                }
                check_room(&pool, transaction, origin, limits)?;
                if origin != Origin::Relay {
                    pool.record_client_admission(transaction.sender);
                }
                pool.insert_entry(transaction, limits);
                inserted_count += 1;
                Ok(limits)
            });
        }
        self.publish_admissions(inserted_count);
        let results =
            (checks.into_iter().zip(checked.stored_copies)).map(|(check, copy)| match check {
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
            find_stored_copy(&pool, transaction).overrides_refusal(refusal),
            pool.final_state.history.contains(&transaction.id()),
        ) {
            (true, _) => AdmissionResult::Pending,
            (_, true) => AdmissionResult::Final,
            _ => AdmissionResult::Refused(refusal.clone()),
        };
        transactions.iter().map(get_result).collect()
    }
}

fn find_stored_copy(pool: &Pool, transaction: &SignedTransaction) -> StoredCopy {
    let id = transaction.id();
    if !pool.entries.is_pending(&id) {
        StoredCopy::None
    } else if pool.entries.contains(&id) || pool.entries.contains_copy(transaction) {
        StoredCopy::Equivalent
    } else {
        StoredCopy::OtherInvalid
    }
}

/// A copy of an entry passes if it differs in what the id does not cover.
fn check_not_pending(pool: &Pool, transaction: &SignedTransaction) -> (Check, StoredCopy) {
    let stored_copy = find_stored_copy(pool, transaction);
    let is_pending = matches!(stored_copy, StoredCopy::Equivalent)
        && pool.entries.contains(&transaction.id())
        && pool.entries.contains_copy(transaction);
    match is_pending {
        true => (Err(AdmissionResult::Pending), stored_copy),
        false => (Ok(StateLimits::default()), stored_copy),
    }
}

/// Checks that there is room for `transaction`, whose id has no entry. A follower has applied its
/// own windows, and its client is waiting for a receipt.
fn check_room(
    pool: &Pool,
    transaction: &SignedTransaction,
    origin: Origin,
    limits: StateLimits,
) -> Result<(), AdmissionResult> {
    if origin != Origin::Relay && !limits.is_revocation {
        (pool.check_windows(transaction)).map_err(AdmissionResult::Refused)?;
    }
    (pool.check_limits(transaction, limits)).map_err(AdmissionResult::Refused)
}

/// Brings the senders' accounts into the CPU cache. The misses of a batch of lookups overlap.
fn prefetch_accounts(state: &ChainState, batch: &[(&SignedTransaction, Origin)], checks: &[Check]) {
    let passed = batch.iter().zip(checks).filter(|(_, check)| check.is_ok());
    let keys =
        Vec::from_iter(passed.map(|((transaction, _), _)| state_key::account(&transaction.sender)));
    let keys = Vec::from_iter(keys.iter().map(|key| &key[..]));
    state.state.visit_resident_values(&keys, |_, _, _| {});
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

pub(crate) fn read_sponsored_us(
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
        let slot =
            (sender.as_ref()).and_then(|sender| state.find_last_valid_slot(transaction, sender));
        Ok((
            state.check_admission(transaction)?,
            read_sponsored_us(state, transaction)?,
            slot.unwrap_or(0),
            sender.map_or(Ok(false), |sender| {
                state.is_exempt_revocation(transaction, &sender)
            })?,
        ))
    };
    let (verdict, sponsored_us, last_valid_slot, is_revocation) =
        read_limits().unwrap_or_else(|fault: LocalFault| {
            tracing::error!(%fault, "admission cannot read the final state");
            (Err(Refusal::NotReady {}), 0, 0, false)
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
        is_revocation,
    })
}
