//! Bounds the validation of modules whose deployment is refused, for which nobody pays.

use std::collections::BTreeMap;

use ahash::HashMap;
use meterchain_chain::ChainState;
use meterchain_types::{Name, Refusal, SignedTransaction, TransactionId};
use parking_lot::Mutex;

/// The refused deployments that are validated for one sender in each period.
const MAX_REFUSAL_COUNT: usize = 4;
const PERIOD_SLOTS: u64 = 8;

/// Runs [`ChainState::check_deployment`] at most once for a refused id and limit, and at a limited rate.
#[derive(Default)]
pub(crate) struct DeploymentChecker(Mutex<Refusals>);

#[derive(Default)]
struct Refusals {
    /// The epoch whose rules gave each refusal. Anyone can resend a refused transaction, so a
    /// repetition must not count against its sender.
    by_copy: BTreeMap<(TransactionId, u64), (u64, Refusal)>,
    period: u64,
    sender_counts: HashMap<Name, usize>,
}

impl DeploymentChecker {
    /// Checks `transaction`, whose signatures must be valid, against `state`.
    pub fn check_transaction(
        &self,
        state: &ChainState,
        transaction: &SignedTransaction,
    ) -> Result<(), Refusal> {
        if !is_deployment(transaction) {
            return Ok(());
        }
        let (mut refusals, slot) = (self.0.lock(), state.header.slot);
        if slot / PERIOD_SLOTS > refusals.period {
            refusals.period = slot / PERIOD_SLOTS;
            refusals.sender_counts.clear();
            refusals
                .by_copy
                .retain(|(id, _), _| id.expiry_slot() >= slot);
        }
        let copy = (transaction.id(), transaction.max_cpu_us);
        if let Some((epoch, refusal)) = refusals.by_copy.get(&copy)
            && *epoch == state.epoch.epoch
        {
            return Err(refusal.clone());
        }
        if refusals.sender_counts.get(&transaction.sender) >= Some(&MAX_REFUSAL_COUNT) {
            return Err(Refusal::SenderThrottled {
                account: transaction.sender,
                contract: transaction.contract,
                action: transaction.action,
            });
        }
        state.check_deployment(transaction).inspect_err(|refusal| {
            *refusals
                .sender_counts
                .entry(transaction.sender)
                .or_default() += 1;
            (refusals.by_copy).insert(copy, (state.epoch.epoch, refusal.clone()));
        })
    }
}

pub(crate) fn is_deployment(transaction: &SignedTransaction) -> bool {
    transaction.contract == Name::SYSTEM && transaction.action.as_str() == "deploy"
}
