//! Who pays for a transaction, and how much that payer has left.

use meterchain_metering::window::{WindowOverflow, compute_usage};
use meterchain_state::StateReader;
use meterchain_types::{
    Account, LocalFault, Name, Parameters, Refusal, Rules, SignedTransaction, Sponsorship,
    SystemAction, Transaction, UsageWindow,
};

use super::is_exempt_revocation;
use crate::authorization::check_recovery_key;
use crate::records::{read_account, read_sponsored_unpaid_us, read_sponsored_usage};

/// About one bill. Refusing less would lock out a player who has no allowance.
const MAX_SPONSORED_UNPAID_US: u64 = 100;

/// The usage windows that a transaction is charged to.
pub(crate) struct PayerWindows {
    /// The sponsor's own window, or else the sender's.
    pub payer: UsageWindow,
    /// What the sponsor has paid for the sender.
    pub player: Option<UsageWindow>,
}

impl PayerWindows {
    /// Returns `None` if `transaction` names a sponsor that does not pay for it.
    pub fn read(
        rules: &Rules,
        state: &impl StateReader,
        transaction: &Transaction,
        sender: &Account,
    ) -> Result<Option<Self>, LocalFault> {
        let Some(sponsor_name) = transaction.options.sponsor else {
            let mut payer = sender.window;
            if is_exempt_revocation(rules, state, transaction, sender)? {
                payer.allowance_us = u64::MAX;
            }
            return Ok(Some(Self {
                payer,
                player: None,
            }));
        };
        Self::read_sponsored(rules, state, &sponsor_name, transaction)
    }

    pub fn read_sponsored(
        rules: &Rules,
        state: &impl StateReader,
        sponsor_name: &Name,
        transaction: &Transaction,
    ) -> Result<Option<Self>, LocalFault> {
        // A contract needs no offer to pay for its scheduled calls.
        if transaction.is_scheduled() {
            return Ok(read_account(state, sponsor_name)?.map(|contract| Self {
                payer: contract.window,
                player: None,
            }));
        }
        let Some(sponsor) = read_account(state, sponsor_name)?.filter(|sponsor| {
            !sponsor.is_banned
                && (sponsor.sponsorship.as_ref())
                    .is_some_and(|offer| is_covered(rules, offer, transaction))
        }) else {
            return Ok(None);
        };
        let player = read_sponsored_usage(state, sponsor_name, &sponsor, &transaction.sender)?;
        Ok(Some(Self {
            payer: sponsor.window,
            player: Some(player),
        }))
    }

    pub fn iter(&self) -> impl Iterator<Item = &UsageWindow> {
        std::iter::once(&self.payer).chain(&self.player)
    }

    /// Returns the lowest available allowance among the windows.
    pub fn compute_available_us(&self, slot: u64) -> Result<u64, WindowOverflow> {
        self.iter().try_fold(u64::MAX, |lowest_us, window| {
            Ok(lowest_us.min(compute_usage(window, slot)?.available_us))
        })
    }
}

/// Returns whether `offer` pays for `transaction`. A player without an allowance must be able to
/// start and end the session with which it calls the contracts.
fn is_covered(rules: &Rules, offer: &Sponsorship, transaction: &Transaction) -> bool {
    if offer.calls.find_excluded_call(transaction).is_none() {
        return true;
    }
    let may_change_session = rules.has_sponsored_sessions
        && transaction.contract == Name::SYSTEM
        && matches!(transaction.action.as_str(), "add_key" | "remove_key");
    may_change_session
        && match SystemAction::decode_under(rules, &transaction.action, &transaction.args) {
            Ok(SystemAction::AddKey { key }) => key.get_calls().is_some_and(|calls| {
                (calls.entries().iter()).any(|entry| offer.calls.names_contract(&entry.contract))
            }),
            action => action.is_ok(),
        }
}

/// Returns what R9 compares `max_cpu_us` with. It is 0 without `windows`.
pub(crate) fn compute_available_us(
    windows: Option<PayerWindows>,
    slot: u64,
) -> Result<u64, WindowOverflow> {
    windows.map_or(Ok(0), |windows| windows.compute_available_us(slot))
}

/// Returns what a sponsored `transaction` collects in place of its sender's `unpaid_us`, if `rules`
/// keep the two apart.
pub(crate) fn find_sponsored_unpaid_us(
    rules: &Rules,
    state: &impl StateReader,
    transaction: &Transaction,
) -> Result<Option<u64>, LocalFault> {
    (transaction
        .options
        .sponsor
        .filter(|_| rules.has_sponsored_unpaid))
    .map(|sponsor| read_sponsored_unpaid_us(state, &sponsor, &transaction.sender))
    .transpose()
}

/// Returns what the next bill of `sender` collects, given [`find_sponsored_unpaid_us`].
pub(crate) fn select_unpaid_us(
    rules: &Rules,
    sponsored_unpaid_us: Option<u64>,
    sender: &Account,
) -> u64 {
    match rules.has_sender_overdrafts {
        true => 0,
        false => sponsored_unpaid_us.unwrap_or(sender.unpaid_us),
    }
}

/// Returns the part of a large debt that one call of `sender` offers to repay. It leaves the other
/// half of the allowance for the call itself.
pub(crate) fn compute_repayment_us(parameters: &Parameters, sender: &Account) -> u64 {
    (sender.window.allowance_us / 2).min(parameters.max_transaction_cpu_us)
}

/// Refuses what the `rules` of an earlier version allow although it harms an account. This is the
/// policy of admission and of leaders, and no rule of validity.
pub(crate) fn check_policy(
    rules: &Rules,
    parameters: &Parameters,
    transaction: &SignedTransaction,
    sender: &Account,
) -> Result<(), Refusal> {
    check_sponsor_exposure(rules, transaction, sender)?;
    if !rules.restricts_recovery_keys {
        check_recovery_key(rules, transaction, sender)?;
    }
    // Calls with a low limit could otherwise add to a debt without using up the allowance.
    let unpaid_us = select_unpaid_us(rules, None, sender);
    let repayment_us = compute_repayment_us(parameters, sender);
    let is_own_call = transaction.options.sponsor.is_none() && transaction.options.draw.is_none();
    if unpaid_us > repayment_us
        && transaction.max_cpu_us < repayment_us
        && is_own_call
        && transaction.runs_contract()
    {
        let account = transaction.sender;
        return Err(Refusal::UnpaidCharges { account, unpaid_us });
    }
    Ok(())
}

/// Protects a sponsor from the sender's other debts under rules that would bill it for them.
fn check_sponsor_exposure(
    rules: &Rules,
    transaction: &Transaction,
    sender: &Account,
) -> Result<(), Refusal> {
    let has_other_payer = transaction.get_payer() != transaction.sender;
    if has_other_payer && !rules.has_sponsored_unpaid && sender.unpaid_us > MAX_SPONSORED_UNPAID_US
    {
        return Err(Refusal::UnpaidCharges {
            account: transaction.sender,
            unpaid_us: sender.unpaid_us,
        });
    }
    Ok(())
}
