//! Applies a transaction's outcome: what is kept, what is dropped and what is charged.

use std::collections::BTreeMap;

use meterchain_metering::window::add_charge;
use meterchain_types::state_key::{ACCOUNT_PREFIX, with_name_key};
use meterchain_types::{Account, ErrorCode, LocalFault, Name, Outcome, Receipt, state_key};
use meterchain_vm::Halt;

use crate::records::{decode_record, read_account, read_storage_usage};
use crate::transaction_state::TransactionState;

/// What settling a transaction needs besides its receipt and its state.
pub(super) struct Settlement {
    pub slot: u64,
    pub sender_name: Name,
    pub sender: Account,
    /// The change in the bytes that count against each contract's quota.
    pub storage_deltas: BTreeMap<Name, i64>,
}

impl Settlement {
    pub fn apply_to(
        self,
        state: &mut TransactionState<'_>,
        receipt: &mut Receipt,
    ) -> Result<(), LocalFault> {
        let mut sender = self.sender;
        receipt.scaled_usage = sender.window.scaled_usage;
        let result = match receipt.error_code {
            Some(code) => Err(code.into()),
            None => apply_storage_deltas(state, &self.storage_deltas),
        };
        match result {
            Ok(()) => {}
            Err(Halt::Outcome(code)) => discard_effects(state, receipt, code),
            Err(Halt::Fault(fault)) => return Err(fault),
        }
        if receipt.outcome() == Outcome::Rejected {
            return Ok(());
        }

        with_name_key(ACCOUNT_PREFIX, &self.sender_name, |key| {
            // A system action can have changed the sender's own account.
            if let Some(Some(value)) = state.find_write(key) {
                sender = decode_record(key, value)?;
            }
            match add_charge(&sender.window, self.slot, receipt.cpu_us) {
                Ok(window) => {
                    receipt.scaled_usage = window.scaled_usage;
                    state.write_record(key, &Account { window, ..sender })?;
                }
                Err(overflow) => discard_effects(state, receipt, overflow.into()),
            }
            Ok(())
        })
    }
}

fn discard_effects(state: &mut TransactionState<'_>, receipt: &mut Receipt, code: ErrorCode) {
    receipt.error_code = Some(code);
    receipt.return_value.clear();
    receipt.events.clear();
    state.discard_writes();
}

/// A contract that is over its quota can still run actions that do not increase its usage.
fn apply_storage_deltas(
    state: &mut TransactionState<'_>,
    deltas: &BTreeMap<Name, i64>,
) -> Result<(), Halt> {
    for (contract, &delta) in deltas.iter().filter(|(_, delta)| **delta != 0) {
        let usage_bytes = read_storage_usage(state, contract)?
            .checked_add_signed(delta)
            .ok_or(ErrorCode::ArithmeticOverflow)?;
        if delta > 0
            && read_account(state, contract)?
                .is_none_or(|owner| usage_bytes > owner.storage_quota_bytes)
        {
            return Err(ErrorCode::QuotaExceeded.into());
        }
        state.write_record(&state_key::storage_usage(contract), &usage_bytes)?;
    }
    Ok(())
}
