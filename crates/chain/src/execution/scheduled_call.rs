//! Adds calls to their contract's queue, and takes them out of it.
//!
//! Both keys of a call contain its id, and its size is a [sum](crate::shared_sums), so transactions
//! that schedule different calls do not depend on each other.

use meterchain_metering::InputSource;
use meterchain_types::{
    ErrorCode, LocalFault, ScheduledCall, ScheduledCallFailure, ScheduledCallId, TransactionId,
    Version, encode,
};
use meterchain_vm::{Call, Execution, Halt};

use super::Environment;
use super::host::TransactionHost;
use super::stop_guard::StopGuard;
use crate::records::decode_record;
use crate::scheduled::read_scheduled_call;
use crate::transaction_state::TransactionState;

impl<S: InputSource> TransactionHost<'_, '_, S> {
    /// Replaces the call `id` with `call`, a due slot and arguments. Returns whether `id` was pending.
    pub fn write_scheduled_call(
        &mut self,
        id: &ScheduledCallId,
        call: Option<(u64, &[u8])>,
    ) -> Result<bool, Halt> {
        let rules = self.environment.rules.scheduled_calls.as_ref();
        let overhead_bytes = rules.ok_or(ErrorCode::Unreachable)?.overhead_bytes;
        let call = call.map(|(due_slot, args)| ScheduledCall {
            version: Version,
            due_slot: due_slot.max(self.environment.slot.saturating_add(1)),
            args: args.to_vec(),
            failure: None,
        });
        if let Some(call) = &call {
            (self.state.get_block_state().writes).record_due_slot(call.due_slot);
        }
        let record_key = id.to_record_key();
        let record_id = self.access_key(&record_key)?;
        let previous: Option<ScheduledCall> = (self.state.read_by_id(record_id)?)
            .map(|value| decode_record(&record_key, &value))
            .transpose()?;
        for (call, queue_value, sign) in [(&previous, None, -1), (&call, Some(&[][..]), 1)] {
            let Some(call) = call else {
                continue;
            };
            let queue_id = self.access_key(&id.to_queue_key(call.due_slot))?;
            self.count_write(queue_id, queue_value)?;
            self.state.replace_value(queue_id, queue_value)?;
            let total = self.storage_deltas.total.entry(id.contract).or_default();
            *total = (i64::try_from(call.args.len()).ok())
                .and_then(|length| length.checked_add_unsigned(overhead_bytes))
                .and_then(|byte_count| total.checked_add(byte_count.checked_mul(sign)?))
                .ok_or(ErrorCode::ArithmeticOverflow)?;
        }
        if previous.is_some() || call.is_some() {
            let value = call.as_ref().map(encode);
            self.count_write(record_id, value.as_deref())?;
            self.state.replace_value(record_id, value.as_deref())?;
        }
        Ok(previous.is_some())
    }

    /// Takes the call `id` out of its queue, so that it can schedule itself again, and runs it as `call`.
    pub fn run_scheduled_call(
        &mut self,
        id: &ScheduledCallId,
        call: Call<'_>,
    ) -> Result<Execution, LocalFault> {
        let environment = self.environment;
        let rules = environment.rules.scheduled_calls.as_ref();
        self.meter.stop_guard = rules.map(|rules| StopGuard::from_time_rules(&rules.time));
        self.meter.is_scheduled = true;
        match self.write_scheduled_call(id, None) {
            Ok(_) => environment.runner.run_call(self, call),
            Err(Halt::Outcome(code)) => {
                Ok(Execution::without_contract(Err(code), call.initial_fuel))
            }
            Err(Halt::Fault(fault)) => Err(fault),
        }
    }
}

/// Moves the call `id` to a later slot. The writes of the attempt `attempt_id`, which removed the call,
/// have been discarded.
pub(super) fn postpone_call(
    environment: &Environment<'_>,
    state: &mut TransactionState<'_>,
    id: &ScheduledCallId,
    attempt_id: TransactionId,
    error_code: ErrorCode,
) -> Result<(), LocalFault> {
    let Some(rules) = &environment.rules.scheduled_calls else {
        return Ok(());
    };
    // Only a run before its turn, or one in an invalid block, finds none.
    let Some(mut call) = read_scheduled_call(state, id)? else {
        return Ok(());
    };
    state.remove_value(&id.to_queue_key(call.due_slot))?;
    let attempt_count = (call.failure).map_or(1, |failure| failure.attempt_count.saturating_add(1));
    call.due_slot =
        (environment.slot).saturating_add(rules.compute_retry_delay_slots(attempt_count));
    call.failure = Some(ScheduledCallFailure {
        attempt_count,
        transaction_id: attempt_id,
        error_code,
    });
    state.write_value(&id.to_queue_key(call.due_slot), &[])?;
    state.write_record(&id.to_record_key(), &call)
}
