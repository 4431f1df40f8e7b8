//! Applies a transaction's outcome: what is kept, what is dropped and what is charged.

use std::collections::BTreeMap;

use meterchain_metering::window::add_charge;
use meterchain_types::state_key::{ACCOUNT_PREFIX, STORAGE_USAGE_PREFIX, with_name_key};
use meterchain_types::{Account, ErrorCode, LocalFault, Name, Outcome, Receipt, state_key};
use meterchain_vm::Halt;

use crate::records::{decode_record, read_account, read_sponsored_usage, read_storage_quota};
use crate::shared_sums::{QuotaCheck, SponsorCharge};
use crate::transaction_state::TransactionState;
use crate::versioned_map::KeyId;

/// The changes in the bytes that count against each contract's quota.
pub(super) struct StorageDeltas {
    pub total: BTreeMap<Name, i64>,
    /// `total` at the first draw. The quotas then apply only to this, which no draw has influenced.
    before_draw: Option<BTreeMap<Name, i64>>,
    /// Whether the transaction settles a ticket, whose commit has passed the quota check and paid.
    is_prepaid: bool,
}

impl StorageDeltas {
    pub fn new(is_prepaid: bool) -> Self {
        Self {
            total: BTreeMap::new(),
            before_draw: is_prepaid.then(BTreeMap::new),
            is_prepaid,
        }
    }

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
        let Some(deltas) = self.before_draw.as_ref().filter(|_| !self.is_prepaid) else {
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
            let usage_id = if delta > 0 && self.before_draw.is_none() {
                check_quota(state, contract, delta)?
            } else {
                check_usage(state, contract, delta, Some(u64::MAX))?
            };
            state.sums.get_mut().storage_deltas.push((usage_id, delta));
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
    /// Whether what earlier bills left unpaid is dropped.
    pub drops_unpaid: bool,
    pub contract: Name,
    pub storage_deltas: StorageDeltas,
}

impl Settlement {
    pub fn apply_to(
        self,
        state: &mut TransactionState<'_>,
        receipt: &mut Receipt,
    ) -> Result<(), LocalFault> {
        receipt.scaled_usage = match &self.sponsor_name {
            Some(name) => self.read_sponsor(state, name)?.unwrap_or_default().window,
            None => self.sender.window,
        }
        .scaled_usage;
        let result = match receipt.error_code {
            Some(code) => Err(code.into()),
            None => self.storage_deltas.apply_to(state, &self.contract),
        };
        discard_on_failure(result, state, receipt)?;
        if receipt.outcome() == Outcome::Rejected || self.storage_deltas.is_prepaid {
            return Ok(());
        }
        let result = self.charge_bill(state, receipt);
        discard_on_failure(result, state, receipt)
    }

    /// Returns the sponsor's account. Its charge becomes a sum, unless the transaction can write
    /// that account itself.
    fn read_sponsor(
        &self,
        state: &mut TransactionState<'_>,
        name: &Name,
    ) -> Result<Option<Account>, LocalFault> {
        with_name_key(ACCOUNT_PREFIX, name, |key| {
            if *name == self.sender_name || state.find_write(key).is_some() {
                return read_account(state, name);
            }
            state.sums.get_mut().sponsor_charge = Some(SponsorCharge {
                account_id: state.intern_key(key)?,
                charged_us: None,
            });
            read_account(&state.ignore_sums(), name)
        })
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
        let compute_unpaid_us = |previous_us: u64| match self.drops_unpaid {
            true => 0,
            false => {
                (previous_us.saturating_add(receipt.resource_us.into())).saturating_sub(charged_us)
            }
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
            let sponsor = match state.has_sponsor_sum() {
                true => read_account(&state.ignore_sums(), sponsor_name)?,
                false => read_account(state, sponsor_name)?,
            };
            let mut sponsor = sponsor.ok_or(ErrorCode::AllowanceExceeded)?;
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
            let charged_window = charge(sponsor.window);
            if charged_window.is_err() {
                // This outcome depends on the exact window.
                read_account(state, sponsor_name)?;
            }
            payer_window = charged_window?;
            sponsor.window = payer_window;
            match &mut state.sums.get_mut().sponsor_charge {
                Some(sum) => sum.charged_us = Some(charged_us),
                None => with_name_key(ACCOUNT_PREFIX, sponsor_name, |key| {
                    state.write_record(key, &sponsor)
                })?,
            }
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

/// Returns the key of the storage usage of `contract`, unless `delta` takes that above `quota_bytes`.
fn check_usage(
    state: &TransactionState<'_>,
    contract: &Name,
    delta: i64,
    quota_bytes: Option<u64>,
) -> Result<KeyId, Halt> {
    let usage_id = with_name_key(STORAGE_USAGE_PREFIX, contract, |key| state.intern_key(key))?;
    let check = QuotaCheck {
        usage_id,
        delta,
        quota_bytes,
    };
    let verdict = check.evaluate(state.read_storage_usage(usage_id)?);
    let checks = &mut state.sums.borrow_mut().quota_checks;
    if checks.last() != Some(&(check, verdict)) {
        checks.push((check, verdict));
    }
    Ok(verdict.map(|()| usage_id)?)
}

/// Like [`check_usage`], with the contract's quota.
pub(super) fn check_quota(
    state: &TransactionState<'_>,
    contract: &Name,
    delta: i64,
) -> Result<KeyId, Halt> {
    let quota_bytes = read_storage_quota(&state.ignore_sums(), contract)?;
    check_usage(state, contract, delta, quota_bytes)
}
