//! Deferred draws within one transaction. [`crate::ticket_queue`] keeps the tickets between blocks.

use meterchain_metering::InputSource;
use meterchain_state::StateReader;
use meterchain_types::{
    Account, ErrorCode, Name, Refusal, Rules, SignedTransaction, Ticket, TransactionId,
    compute_producers_hash, state_key,
};
use meterchain_vm::Halt;

use super::host::TransactionHost;
use super::settlement::check_quota;
use crate::failed_tickets::read_failed_bytes;
use crate::{BlockError, InvalidBlock, records};

/// No ticket is committed this close to an activation, so that the earlier ones are settled by their own code.
const UPGRADE_HOLD_SLOTS: u64 = 10;

impl<S: InputSource> TransactionHost<'_, '_, S> {
    /// Keeps the run out of its block if new code of `contract` is about to activate. That precedes any
    /// draw. A block must hold a scheduled call, so that fails instead, and is attempted again.
    fn check_pending_upgrade(&mut self, contract: &Name) -> Result<(), Halt> {
        let slot = self.environment.slot;
        let hold_slots = slot.saturating_add(1)..=slot.saturating_add(UPGRADE_HOLD_SLOTS);
        let latest = records::read_latest_versions(self.state, contract, 1)?.pop();
        if !latest.is_some_and(|version| hold_slots.contains(&version.activation_slot)) {
            return Ok(());
        }
        if self.meter.is_scheduled && self.environment.rules.has_sponsored_settlements {
            return Err(ErrorCode::UpgradePending.into());
        }
        Ok(self.meter.read_source(S::check_pending_upgrade)?)
    }

    /// Checks and charges now whatever could stop the settlement of `ticket`, and returns its id.
    pub(super) fn prepare_ticket(&mut self, ticket: &Ticket) -> Result<TransactionId, Halt> {
        let environment = self.environment;
        let producers_hash = compute_producers_hash(&environment.epoch.producers);
        let keys_id = (self.state).intern_key(&state_key::draw_keys(&producers_hash))?;
        if !self.state.ignore_sums().has_value(keys_id)? {
            return Err(ErrorCode::DrawKeysMissing.into());
        }
        // One refill of the block's fuel covers this much, so every settlement fits in some block.
        let parameters = &environment.epoch.parameters;
        let max_fuel =
            (parameters.max_transaction_cpu_us).saturating_mul(parameters.min_fuel_per_us);
        let draw_limit = records::read_draw_limit(self.state, &ticket.contract)?;
        if ticket.max_fuel > max_fuel.min(draw_limit.unwrap_or(u64::MAX)) {
            return Err(ErrorCode::DrawLimitExceeded.into());
        }
        // A settlement can pass both limits, as an action can after its draw.
        self.check_owed_bytes(&ticket.contract)?;
        // Failed tickets reserve room for what their retries will write.
        let failed_bytes = match environment.rules.has_sponsored_settlements {
            true => read_failed_bytes(self.state, &ticket.contract)?,
            false => 0,
        };
        check_quota(
            self.state,
            &ticket.contract,
            failed_bytes.try_into().unwrap_or(i64::MAX),
        )?;
        let byte_count = ticket.to_event().data.len();
        let entry_fuel = (environment.rules.engine.fuel.transaction).compute_fuel(byte_count);
        (self.meter).prepay_settlement(ticket.max_fuel.saturating_add(entry_fuel), byte_count)?;
        self.check_pending_upgrade(&ticket.contract)?;
        let index = self.ticket_count;
        self.ticket_count = index.saturating_add(1);
        Ok(Ticket::compute_id(
            &self.transaction_id,
            index,
            environment.slot,
        ))
    }
}

/// Takes the place of R2 for a `transaction` of format 4 or 5. Returns its sender's account, which may be
/// banned, and does not exist for `system`.
pub(crate) fn check_draw_entry(
    rules: &Rules,
    state: &impl StateReader,
    transaction: &SignedTransaction,
    slot: u64,
) -> Result<Account, BlockError> {
    let (id, contract) = (transaction.id(), transaction.contract);
    if !rules.has_deferred_draws {
        return Err(InvalidBlock::UnexpectedDrawEntry { id }.into());
    }
    // Running it now would fail it, and so let a pause cancel a win.
    if records::read_active_deployment(state, &contract, slot)?
        .is_some_and(|deployment| deployment.is_paused)
    {
        let refusal = Refusal::ContractPaused { contract }.into();
        return Err(InvalidBlock::InvalidTransaction { id, refusal }.into());
    }
    Ok(records::read_sender(state, transaction)?.unwrap_or_default())
}
