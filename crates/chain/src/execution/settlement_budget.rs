//! What a settlement of format 5 may use beyond its prepayment, and what its contract pays for that.
//!
//! The outcome is public, so a limit here can fail the wins alone. Such a ticket stays pending.

use meterchain_metering::FuelBand;
use meterchain_metering::window::{add_charge, compute_usage};
use meterchain_state::StateReader;
use meterchain_types::state_key::{ACCOUNT_PREFIX, with_name_key};
use meterchain_types::{
    DrawTerms, ErrorCode, LocalFault, Name, Outcome, Receipt, Rules, SignedTransaction,
    SystemAction, UsageWindow,
};
use meterchain_vm::Halt;

use super::settlement::{StorageDeltas, check_quota};
use super::{Environment, compute_transaction_fuel};
use crate::records::{read_account, read_draw_limit};
use crate::shared_sums::AllowanceCheck;
use crate::transaction_state::TransactionState;

/// Returns what failed attempts, retries and fuel beyond `max_fuel` leave of `window`: the allowance for the largest
/// deployment, which repairs them, or half of it if that is less.
fn compute_reserved_us(rules: &Rules, window: &UsageWindow) -> u64 {
    let deployment_us = (rules.resources.as_ref()).map_or(0, |rules| rules.system_extra_us);
    deployment_us.min(window.allowance_us / 2)
}

/// Returns whether the account of `contract` can pay for a retry at `slot`.
pub(crate) fn has_allowance(
    rules: &Rules,
    state: &impl StateReader,
    contract: &Name,
    slot: u64,
) -> Result<bool, LocalFault> {
    let window = read_account(state, contract)?.unwrap_or_default().window;
    let reserved_us = compute_reserved_us(rules, &window);
    Ok(compute_usage(&window, slot).is_ok_and(|usage| usage.available_us > reserved_us))
}

/// The limits of one attempt.
#[derive(Clone, Copy)]
pub(super) struct SettlementBudget {
    /// The fuel that the action and its calls can use.
    pub max_fuel: u64,
    /// The cost that the commit has covered.
    prepaid_us: u64,
    /// Whether the contract pays for the rest.
    has_allowance: bool,
    /// Whether it does so for a failed attempt too, which would otherwise use up the allowance for its repair.
    has_reserve: bool,
}

impl SettlementBudget {
    /// Returns `None` unless `transaction` is a settlement of format 5.
    pub fn read(
        environment: &Environment<'_>,
        state: &TransactionState<'_>,
        transaction: &SignedTransaction,
    ) -> Result<Option<Self>, LocalFault> {
        let (true, Some(terms)) = (
            transaction.is_settlement() && transaction.is_sponsored_draw_entry(),
            &transaction.options.draw,
        ) else {
            return Ok(None);
        };
        let (contract, parameters) = (&transaction.contract, &environment.epoch.parameters);
        let account = read_account(&state.ignore_sums(), contract)?.unwrap_or_default();
        let check = AllowanceCheck {
            account_id: with_name_key(ACCOUNT_PREFIX, contract, |key| state.intern_key(key))?,
            max_cpu_us: compute_reserved_us(environment.rules, &account.window).saturating_add(1),
        };
        let verdict = check.evaluate(&account.window, environment.slot);
        state.sums.borrow_mut().allowance_check = Some((check, verdict));
        let has_reserve = verdict == Some(true);
        // Below the reserve, the outcome depends on the exact window.
        let has_allowance = has_reserve || {
            let window = read_account(state, contract)?.unwrap_or_default().window;
            compute_usage(&window, environment.slot).is_ok_and(|usage| usage.available_us > 0)
        };
        let default_fuel = (environment.rules.engine.draw_limits).map(|limits| limits.default_fuel);
        let sponsored_fuel = (read_draw_limit(state, contract)?.or(default_fuel))
            .filter(|_| has_reserve)
            .unwrap_or(0);
        // One refill of the block's fuel covers this much, also after the capacity was lowered.
        let highest_fuel =
            (parameters.max_transaction_cpu_us).saturating_mul(parameters.min_fuel_per_us);
        Ok(Some(Self {
            max_fuel: terms.max_fuel.max(sponsored_fuel).min(highest_fuel),
            prepaid_us: compute_prepaid_us(environment, transaction, terms),
            has_allowance,
            has_reserve,
        }))
    }

    /// Fails the unsettled `receipt` if it passes the contract's allowance or storage quota, and leaves
    /// the contract's charge in its `resource_us`.
    pub fn apply_to(
        self,
        environment: &Environment<'_>,
        state: &TransactionState<'_>,
        contract: &Name,
        storage_deltas: &StorageDeltas,
        receipt: &mut Receipt,
    ) -> Result<(), LocalFault> {
        let resource_us = u64::from(receipt.resource_us);
        let cost_us = compute_fuel_us(environment, receipt.fuel).max(resource_us);
        let has_executed = receipt.error_code.is_none();
        if has_executed && !self.has_allowance && resource_us > self.prepaid_us {
            receipt.record_failure(ErrorCode::ResourcesExceeded);
        } else if has_executed
            && (storage_deltas.total.get(contract)).is_some_and(|delta| *delta > 0)
        {
            // As after an immediate draw, one action can pass the quota.
            match check_quota(state, contract, 0) {
                Ok(_) => {}
                Err(Halt::Outcome(code)) => receipt.record_failure(code),
                Err(Halt::Fault(fault)) => return Err(fault),
            }
        }
        let is_charged = self.has_reserve || self.has_allowance && receipt.error_code.is_none();
        receipt.resource_us = match is_charged {
            true => (cost_us.saturating_sub(self.prepaid_us).try_into()).unwrap_or(u32::MAX),
            false => 0,
        };
        Ok(())
    }
}

/// The price of `fuel` in a prepayment.
fn compute_fuel_us(environment: &Environment<'_>, fuel: u64) -> u64 {
    FuelBand::new(&environment.epoch.parameters).compute_reservation_us(fuel, fuel)
}

/// A prepayment covers a first attempt: its fuel, and its bytes and cold keys of the ordinary price.
fn compute_prepaid_us(
    environment: &Environment<'_>,
    transaction: &SignedTransaction,
    terms: &DrawTerms,
) -> u64 {
    let Some(rules) = (environment.rules.resources.as_ref()).filter(|_| terms.attempt_index == 0)
    else {
        return 0;
    };
    let ordinary_ns = [rules.bytes, rules.cold_keys]
        .map(|price| price.compute_ns(price.ordinary_count))
        .into_iter()
        .fold(0, u64::saturating_add);
    let entry_fuel = compute_transaction_fuel(environment.rules, transaction);
    compute_fuel_us(environment, terms.max_fuel.saturating_add(entry_fuel))
        .saturating_add(ordinary_ns.div_ceil(1_000))
}

/// Returns what the entry `transaction` of format 4 or 5 pays for a rejected attempt before it.
pub(super) fn get_postponed_charge_us(transaction: &SignedTransaction) -> u32 {
    match SystemAction::decode(&transaction.action, &transaction.args) {
        Ok(SystemAction::PostponeTicket { charge_us, .. }) if !transaction.is_settlement() => {
            charge_us
        }
        _ => 0,
    }
}

/// Charges the `resource_us` of the settled `receipt` to `contract`, even beyond its allowance.
pub(super) fn charge_contract(
    state: &mut TransactionState<'_>,
    contract: &Name,
    slot: u64,
    receipt: &mut Receipt,
) -> Result<(), LocalFault> {
    if receipt.resource_us == 0 || receipt.outcome() == Outcome::Rejected {
        return Ok(());
    }
    let account = match state.has_sponsor_sum() {
        true => read_account(&state.ignore_sums(), contract)?,
        false => read_account(state, contract)?,
    };
    let (mut account, charged_us) = (account.unwrap_or_default(), receipt.resource_us.into());
    let Ok(window) = add_charge(&account.window, slot, charged_us) else {
        // This outcome depends on the exact window.
        return read_account(state, contract).map(drop);
    };
    (account.window, receipt.scaled_usage) = (window, window.scaled_usage);
    receipt.has_overdraft = true;
    match &mut state.sums.get_mut().sponsor_charge {
        Some(sum) => sum.charged_us = Some(charged_us),
        None => with_name_key(ACCOUNT_PREFIX, contract, |key| {
            state.write_record(key, &account)
        })?,
    }
    Ok(())
}
