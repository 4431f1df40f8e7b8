//! Applies a transaction's outcome: what is kept, what is dropped and what is charged.

use std::collections::BTreeMap;

use meterchain_metering::window::add_charge;
use meterchain_types::state_key::{ACCOUNT_PREFIX, with_name_key};
use meterchain_types::{Account, ErrorCode, LocalFault, Name, Outcome, Receipt, state_key};
use meterchain_vm::Halt;

use crate::records::{
    decode_record, read_account, read_sponsored_usage, read_storage_quota, read_storage_usage,
};
use crate::transaction_state::TransactionState;

/// The changes in the bytes that count against each contract's quota.
#[derive(Default)]
pub(super) struct StorageDeltas {
    pub total: BTreeMap<Name, i64>,
    /// `total` at the first draw. The quotas then apply only to this, which no draw has influenced.
    before_draw: Option<BTreeMap<Name, i64>>,
}

impl StorageDeltas {
    pub fn has_drawn(&self) -> bool {
        self.before_draw.is_some()
    }

    pub fn record_draw(&mut self) {
        self.before_draw.get_or_insert_with(|| self.total.clone());
    }

    /// Checks the quotas as of the first draw, if there was one. `drawer` is the contract that drew.
    pub fn check_before_draw(
        &self,
        state: &TransactionState<'_>,
        drawer: &Name,
    ) -> Result<(), Halt> {
        let Some(deltas) = &self.before_draw else {
            return Ok(());
        };
        // A contract can pass its quota after a draw, and then makes no further draws.
        check_quota(state, drawer, deltas.get(drawer).copied().unwrap_or(0))?;
        (deltas
            .iter()
            .filter(|(contract, delta)| **delta > 0 && *contract != drawer))
        .try_for_each(|(contract, delta)| check_quota(state, contract, *delta).map(drop))
    }

    fn apply_to(&self, state: &mut TransactionState<'_>, top_contract: &Name) -> Result<(), Halt> {
        self.check_before_draw(state, top_contract)?;
        for (contract, &delta) in self.total.iter().filter(|(_, delta)| **delta != 0) {
            // A contract that is over its quota can still run actions that do not increase its usage.
            let usage_bytes = if delta > 0 && self.before_draw.is_none() {
                check_quota(state, contract, delta)?
            } else {
                compute_usage_bytes(state, contract, delta)?
            };
            state.write_record(&state_key::storage_usage(contract), &usage_bytes)?;
        }
        Ok(())
    }
}

/// What settling a transaction needs besides its receipt and its state.
pub(super) struct Settlement {
    pub slot: u64,
    pub sender_name: Name,
    pub sender: Account,
    pub sponsor_name: Option<Name>,
    /// What the sponsor's earlier bills left unpaid, under rules that keep it apart from the sender's.
    pub sponsored_unpaid_us: Option<u64>,
    /// Whether the payer is charged at once for the resources that the bill does not cover.
    pub allows_overdraft: bool,
    pub contract: Name,
    pub storage_deltas: StorageDeltas,
}

impl Settlement {
    /// Returns whether it depends on a record that many senders change.
    pub fn has_shared_record(&self) -> bool {
        let StorageDeltas { total, before_draw } = &self.storage_deltas;
        self.sponsor_name.is_some() || !total.is_empty() || before_draw.is_some()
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
            None => self.storage_deltas.apply_to(state, &self.contract),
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
        receipt.has_overdraft =
            self.allows_overdraft && u64::from(receipt.resource_us) > receipt.cpu_us;
        let charged_us = receipt.charged_us();
        let charge = |window| add_charge(&window, self.slot, charged_us).map_err(ErrorCode::from);
        let compute_unpaid_us = |previous_us: u64| {
            (previous_us.saturating_add(receipt.resource_us.into())).saturating_sub(charged_us)
        };
        let mut sender = self.sender;
        let mut payer_window = sender.window;
        with_name_key(ACCOUNT_PREFIX, &self.sender_name, |key| {
            // A system action can have changed the sender's own account.
            if let Some(Some(value)) = state.find_write(key) {
                sender = decode_record(key, value)?;
            }
            let previous_unpaid_us = sender.unpaid_us;
            if self.sponsored_unpaid_us.is_none() {
                sender.unpaid_us = compute_unpaid_us(previous_unpaid_us);
            }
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
            if let Some(previous_us) = self.sponsored_unpaid_us {
                let create_key = || state_key::sponsored_unpaid(sponsor_name, &self.sender_name);
                match compute_unpaid_us(previous_us) {
                    unpaid_us if unpaid_us == previous_us => {}
                    0 => state.remove_value(&create_key())?,
                    unpaid_us => state.write_record(&create_key(), &unpaid_us)?,
                }
            }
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
            receipt.has_overdraft = false;
            state.discard_writes();
        }
        Err(Halt::Fault(fault)) => return Err(fault),
    }
    Ok(())
}

fn compute_usage_bytes(
    state: &TransactionState<'_>,
    contract: &Name,
    delta: i64,
) -> Result<u64, Halt> {
    let usage_bytes = read_storage_usage(state, contract)?.checked_add_signed(delta);
    Ok(usage_bytes.ok_or(ErrorCode::ArithmeticOverflow)?)
}

/// Returns the storage usage of `contract` after `delta`, unless that exceeds its quota.
pub(super) fn check_quota(
    state: &TransactionState<'_>,
    contract: &Name,
    delta: i64,
) -> Result<u64, Halt> {
    let usage_bytes = compute_usage_bytes(state, contract, delta)?;
    if read_storage_quota(state, contract)?.is_none_or(|quota_bytes| usage_bytes > quota_bytes) {
        return Err(ErrorCode::QuotaExceeded.into());
    }
    Ok(usage_bytes)
}
