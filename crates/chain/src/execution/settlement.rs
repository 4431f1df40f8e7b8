//! Applies a transaction's outcome: what is kept, what is dropped and what is charged.

use std::collections::BTreeMap;

use meterchain_metering::window::add_charge;
use meterchain_types::state_key::{ACCOUNT_PREFIX, with_name_key};
use meterchain_types::{Account, ErrorCode, LocalFault, Name, Outcome, Receipt, state_key};
use meterchain_vm::Halt;

use crate::records::{decode_record, read_account, read_sponsored_usage, read_storage_usage};
use crate::transaction_state::TransactionState;

/// What settling a transaction needs besides its receipt and its state.
pub(super) struct Settlement {
    pub slot: u64,
    pub sender_name: Name,
    pub sender: Account,
    pub sponsor_name: Option<Name>,
    /// The change in the bytes that count against each contract's quota.
    pub storage_deltas: BTreeMap<Name, i64>,
}

impl Settlement {
    /// Returns whether it changes a record that many senders share.
    pub fn has_shared_write(&self) -> bool {
        self.sponsor_name.is_some() || !self.storage_deltas.is_empty()
    }

    pub fn apply_to(
        self,
        state: &mut TransactionState<'_>,
        receipt: &mut Receipt,
    ) -> Result<(), LocalFault> {
        receipt.scaled_usage = match &self.sponsor_name {
            Some(name) => read_account(state, name)?.unwrap_or_default().window,
            None => self.sender.window,
        }
        .scaled_usage;
        let result = match receipt.error_code {
            Some(code) => Err(code.into()),
            None => apply_storage_deltas(state, &self.storage_deltas),
        };
        discard_on_failure(result, state, receipt)?;
        if receipt.outcome() == Outcome::Rejected {
            return Ok(());
        }
        let result = self.charge_bill(state, receipt);
        discard_on_failure(result, state, receipt)
    }

    fn charge_bill(
        self,
        state: &mut TransactionState<'_>,
        receipt: &mut Receipt,
    ) -> Result<(), Halt> {
        let charge =
            |window| add_charge(&window, self.slot, receipt.cpu_us).map_err(ErrorCode::from);
        let mut sender = self.sender;
        let mut payer_window = sender.window;
        with_name_key(ACCOUNT_PREFIX, &self.sender_name, |key| {
            // A system action can have changed the sender's own account.
            if let Some(Some(value)) = state.find_write(key) {
                sender = decode_record(key, value)?;
            }
            let previous_unpaid_us = sender.unpaid_us;
            sender.unpaid_us = previous_unpaid_us
                .saturating_add(receipt.resource_us.into())
                .saturating_sub(receipt.cpu_us);
            if self.sponsor_name.is_none() {
                payer_window = charge(sender.window)?;
                sender.window = payer_window;
            } else if sender.unpaid_us == previous_unpaid_us {
                return Ok(());
            }
            Ok::<_, Halt>(state.write_record(key, &sender)?)
        })?;
        if let Some(sponsor_name) = &self.sponsor_name {
            let mut sponsor =
                read_account(state, sponsor_name)?.ok_or(ErrorCode::AllowanceExceeded)?;
            let player_window =
                read_sponsored_usage(state, sponsor_name, &sponsor, &self.sender_name)?;
            let player_key = state_key::sponsored_usage(sponsor_name, &self.sender_name);
            state.write_record(&player_key, &charge(player_window)?)?;
            payer_window = charge(sponsor.window)?;
            sponsor.window = payer_window;
            with_name_key(ACCOUNT_PREFIX, sponsor_name, |key| {
                state.write_record(key, &sponsor)
            })?;
        }
        receipt.scaled_usage = payer_window.scaled_usage;
        Ok(())
    }
}

fn discard_on_failure(
    result: Result<(), Halt>,
    state: &mut TransactionState<'_>,
    receipt: &mut Receipt,
) -> Result<(), LocalFault> {
    match result {
        Ok(()) => {}
        Err(Halt::Outcome(code)) => {
            receipt.record_failure(code);
            state.discard_writes();
        }
        Err(Halt::Fault(fault)) => return Err(fault),
    }
    Ok(())
}

fn apply_storage_deltas(
    state: &mut TransactionState<'_>,
    deltas: &BTreeMap<Name, i64>,
) -> Result<(), Halt> {
    for (contract, &delta) in deltas.iter().filter(|(_, delta)| **delta != 0) {
        let usage_bytes = check_quota(state, contract, delta)?;
        state.write_record(&state_key::storage_usage(contract), &usage_bytes)?;
    }
    Ok(())
}

/// Returns the storage usage of `contract` after `delta`. A contract that is over its quota can
/// still run actions that do not increase its usage.
pub(super) fn check_quota(
    state: &TransactionState<'_>,
    contract: &Name,
    delta: i64,
) -> Result<u64, Halt> {
    let usage_bytes = read_storage_usage(state, contract)?
        .checked_add_signed(delta)
        .ok_or(ErrorCode::ArithmeticOverflow)?;
    if delta > 0
        && read_account(state, contract)?
            .is_none_or(|owner| usage_bytes > owner.storage_quota_bytes)
    {
        return Err(ErrorCode::QuotaExceeded.into());
    }
    Ok(usage_bytes)
}
