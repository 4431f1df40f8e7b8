//! Reads the queues. Each contract has its own, in the order of due slot, action and key.

use meterchain_metering::window::compute_usage;
use meterchain_state::StateReader;
use meterchain_types::{
    LocalFault, Name, SCHEDULE_QUEUE_PREFIX, ScheduledCall, ScheduledCallId, encode,
};

use crate::records::{decode_record, read_account, read_active_deployment};

/// Why the due calls of a contract do not run. They stay in its queue.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WaitReason {
    /// The contract is paused.
    ContractPaused,
    /// Its account is banned.
    AccountBanned,
    /// Its account has less available than the `max_cpu_us` of a scheduled call.
    AllowanceExceeded,
}

impl WaitReason {
    /// Returns the reason as the HTTP API spells it.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::ContractPaused => "contract_paused",
            Self::AccountBanned => "account_banned",
            Self::AllowanceExceeded => "allowance_exceeded",
        }
    }
}

/// Returns why `contract` cannot run a call with `max_cpu_us` at `slot`, if it cannot.
pub fn find_wait_reason(
    state: &impl StateReader,
    contract: &Name,
    max_cpu_us: u64,
    slot: u64,
) -> Result<Option<WaitReason>, LocalFault> {
    if read_active_deployment(state, contract, slot)?.is_some_and(|code| code.is_paused) {
        return Ok(Some(WaitReason::ContractPaused));
    }
    let account = read_account(state, contract)?.unwrap_or_default();
    if account.is_banned {
        return Ok(Some(WaitReason::AccountBanned));
    }
    let available_us = compute_usage(&account.window, slot).map_or(0, |usage| usage.available_us);
    Ok((available_us < max_cpu_us).then_some(WaitReason::AllowanceExceeded))
}

/// Returns the call `id` if it is pending.
pub fn read_scheduled_call(
    state: &impl StateReader,
    id: &ScheduledCallId,
) -> Result<Option<ScheduledCall>, LocalFault> {
    let key = id.to_record_key();
    state.visit_value(&key, |value| {
        value.map(|value| decode_record(&key, value)).transpose()
    })?
}

/// Returns the first `limit` calls of `contract` that follow `cursor`, an id with its due slot.
pub fn list_scheduled_calls(
    state: &impl StateReader,
    contract: &Name,
    cursor: Option<(ScheduledCallId, u64)>,
    limit: usize,
) -> Result<Vec<(ScheduledCallId, ScheduledCall)>, LocalFault> {
    let read_call = |(id, _)| match read_scheduled_call(state, &id)? {
        Some(call) => Ok((id, call)),
        None => Err(LocalFault::Corruption(format!(
            "the state lacks the record of the queued call {id:?}"
        ))),
    };
    let positions = scan_queue(state, contract, cursor, limit)?;
    positions.into_iter().map(read_call).collect()
}

/// Like [`list_scheduled_calls`], but returns only the ids with their due slots.
pub(super) fn scan_queue(
    state: &impl StateReader,
    contract: &Name,
    cursor: Option<(ScheduledCallId, u64)>,
    limit: usize,
) -> Result<Vec<(ScheduledCallId, u64)>, LocalFault> {
    let cursor = cursor.map(|(id, due_slot)| id.to_queue_key(due_slot));
    let prefix = encode(&(SCHEDULE_QUEUE_PREFIX, contract));
    let rows = state.scan(&prefix, cursor.as_deref(), limit)?;
    rows.iter().map(|(key, _)| decode_queue_key(key)).collect()
}

/// Returns the first call of each contract's queue, with its due slot.
pub fn list_first_calls(
    state: &impl StateReader,
) -> Result<Vec<(ScheduledCallId, u64)>, LocalFault> {
    let (mut calls, mut cursor) = (Vec::new(), None::<Vec<u8>>);
    while let Some((key, _)) = (state.scan(&[SCHEDULE_QUEUE_PREFIX], cursor.as_deref(), 1)?).pop() {
        let (id, _) = *calls.push_mut(decode_queue_key(&key)?);
        // The length of an action's name, which follows the 8 bytes of the slot, is below 255.
        cursor = Some(encode(&(SCHEDULE_QUEUE_PREFIX, id.contract, [u8::MAX; 9])));
    }
    Ok(calls)
}

fn decode_queue_key(key: &[u8]) -> Result<(ScheduledCallId, u64), LocalFault> {
    ScheduledCallId::from_queue_key(key).ok_or_else(|| {
        LocalFault::Corruption(format!("queue key {} does not decode", key.escape_ascii()))
    })
}
