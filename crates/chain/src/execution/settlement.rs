//! Applies a transaction's outcome: what is kept, what is dropped and what is charged.

use std::collections::BTreeMap;

use meterchain_metering::window::add_charge;
use meterchain_state::{StateReader, WriteSet};
use meterchain_types::{Account, ErrorCode, LocalFault, Name, Outcome, state_key};
use meterchain_vm::Halt;

use super::{ActionOutput, TransactionOutput};
use crate::records::{decode_record, read_account, read_storage_usage, write_record};

pub(super) fn settle_transaction(
    state: &impl StateReader,
    slot: u64,
    sender_name: &Name,
    mut sender: Account,
    action: ActionOutput,
) -> Result<TransactionOutput, LocalFault> {
    let mut output = action.unsettled;
    output.receipt.scaled_usage = sender.window.scaled_usage;
    let result = match output.receipt.error_code {
        Some(code) => Err(code.into()),
        None => apply_storage_deltas(state, &action.storage_deltas, &mut output.writes),
    };
    match result {
        Ok(()) => {}
        Err(Halt::Outcome(code)) => discard_effects(&mut output, code),
        Err(Halt::Fault(fault)) => return Err(fault),
    }
    if output.receipt.outcome() == Outcome::Rejected {
        return Ok(output);
    }

    let key = state_key::account(sender_name);
    // A system action can have changed the sender's own account.
    if let Some(Some(value)) = output.writes.get(&key) {
        sender = decode_record(&key, value)?;
    }
    match add_charge(&sender.window, slot, output.receipt.cpu_us) {
        Ok(window) => {
            output.receipt.scaled_usage = window.scaled_usage;
            write_record(&mut output.writes, key, &Account { window, ..sender });
        }
        Err(overflow) => discard_effects(&mut output, overflow.into()),
    }
    Ok(output)
}

fn discard_effects(output: &mut TransactionOutput, code: ErrorCode) {
    output.receipt.error_code = Some(code);
    output.receipt.return_value.clear();
    output.receipt.events.clear();
    output.writes.clear();
}

/// A contract that is over its quota can still run actions that do not increase its usage.
fn apply_storage_deltas(
    state: &impl StateReader,
    deltas: &BTreeMap<Name, i64>,
    writes: &mut WriteSet,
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
        write_record(writes, state_key::storage_usage(contract), &usage_bytes);
    }
    Ok(())
}
