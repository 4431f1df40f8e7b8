//! Keeps the calls after a draw that failed, until a `retry_call` action succeeds or the
//! operator cancels them.

use meterchain_metering::InputSource;
use meterchain_types::{
    CallId, CallReceipt, ErrorCode, OwedCall, SignedTransaction, Version, encode,
    get_encoded_length, state_key,
};
use meterchain_vm::{Call, Execution, Halt, Host};

use super::host::TransactionHost;
use crate::records::{
    compute_row_bytes, read_owed_bytes, read_owed_call, read_storage_quota, read_total_owed_bytes,
};

impl<S: InputSource> TransactionHost<'_, '_, S> {
    /// Stores each failed call of `transaction`.
    pub fn store_owed_calls(
        &mut self,
        transaction: &SignedTransaction,
        receipts: &[CallReceipt],
    ) -> Result<(), Halt> {
        for (receipt, index) in receipts.iter().zip(0..=u8::MAX) {
            let Some(error_code) = receipt.error_code else {
                continue;
            };
            let record = OwedCall {
                version: Version,
                debtor: transaction.contract,
                sender: transaction.sender,
                height: self.environment.height,
                call: receipt.call.clone(),
                error_code,
            };
            let key = state_key::owed_call(&CallId::new(transaction.id(), index));
            self.meter.record_cold_key();
            self.write_owed_call(&record, &key, Some(&encode(&record)))?;
        }
        Ok(())
    }

    /// Removes the owed call `id` and runs it. A failure discards the removal with the other writes.
    pub fn retry_call(&mut self, id: &CallId, initial_fuel: u64) -> Result<Execution, Halt> {
        self.meter.count_cold_key()?;
        let record = read_owed_call(self.state, id)?.ok_or(ErrorCode::CallNotOwed)?;
        // The call acts in the debtor's name, which a pause must prevent.
        self.find_code_hash(&record.debtor)?;
        if record.call.contract == record.debtor {
            return Err(ErrorCode::ReentrantCall.into());
        }
        self.write_owed_call(&record, &state_key::owed_call(id), None)?;
        let environment = self.environment;
        let call = Call {
            rules: environment.rules,
            sender: &record.sender,
            caller: Some(&record.debtor),
            contract: &record.call.contract,
            action: record.call.action.as_str(),
            args: &record.call.args,
            height: environment.height,
            slot: environment.slot,
            initial_fuel,
            collects_logs: false,
        };
        Ok(environment.runner.run_call(self, call)?)
    }

    /// Replaces the owed call `id` with a record that tells it from a paid one. No quota counts that.
    pub fn cancel_call(&mut self, id: &CallId) -> Result<(), Halt> {
        self.meter.count_cold_key()?;
        let record = read_owed_call(self.state, id)?.ok_or(ErrorCode::CallNotOwed)?;
        self.write_owed_call(&record, &state_key::owed_call(id), None)?;
        self.meter.count_cold_key()?;
        Ok((self.state).write_record(&state_key::cancelled_call(id), &self.environment.height)?)
    }

    /// Fails a first draw if the owed calls of its sender, or those of all senders, exceed their limit.
    pub fn check_owed_bytes(&self) -> Result<(), Halt> {
        let limits = self.environment.rules.owed_call_limits;
        let Some(limits) = limits.filter(|_| !self.storage_deltas.has_drawn()) else {
            return Ok(());
        };
        let total_bytes = read_total_owed_bytes(self.state, &self.contract)?;
        if total_bytes <= limits.sender_bytes {
            return Ok(());
        }
        let quota_bytes = read_storage_quota(self.state, &self.contract)?.unwrap_or(0);
        let debtor_limit = quota_bytes.max(limits.min_debtor_bytes);
        // Each account gets only one action's calls into the second half, so few cannot fill it.
        let sender_limit = if total_bytes > debtor_limit / 2 {
            0
        } else {
            limits.sender_bytes
        };
        if total_bytes > debtor_limit
            || read_owed_bytes(self.state, &self.contract, &self.sender)? > sender_limit
        {
            return Err(ErrorCode::QuotaExceeded.into());
        }
        Ok(())
    }

    fn write_owed_call(
        &mut self,
        record: &OwedCall,
        key: &[u8],
        value: Option<&[u8]>,
    ) -> Result<(), Halt> {
        let id = self.state.intern_key(key)?;
        if self.environment.rules.owed_call_limits.is_none() {
            return self.replace_counted_value(&record.debtor, id, key, value);
        }
        self.state.replace_value(id, value)?;
        let record_bytes = compute_row_bytes(key, get_encoded_length(record));
        let owed_bytes = read_owed_bytes(self.state, &record.debtor, &record.sender)?;
        let balance_bytes: i64 = record_bytes
            .and_then(|record_bytes| match value {
                Some(_) => owed_bytes.checked_add(record_bytes)?.try_into().ok(),
                None => owed_bytes.checked_signed_diff(record_bytes),
            })
            .ok_or(ErrorCode::ArithmeticOverflow)?;
        if balance_bytes < 0 {
            // The debtor's storage usage holds the bytes of the calls from earlier protocol versions.
            self.storage_deltas
                .total
                .insert(record.debtor, balance_bytes);
        }
        let sender_bytes = balance_bytes.max(0).unsigned_abs();
        let total_bytes = (read_total_owed_bytes(self.state, &record.debtor)?)
            .checked_add(sender_bytes)
            .and_then(|sum| sum.checked_sub(owed_bytes))
            .ok_or(ErrorCode::ArithmeticOverflow)?;
        for (key, byte_count) in [
            (
                state_key::owed_bytes(&record.debtor, &record.sender),
                sender_bytes,
            ),
            (state_key::total_owed_bytes(&record.debtor), total_bytes),
        ] {
            match byte_count {
                0 => self.state.remove_value(&key)?,
                _ => self.state.write_record(&key, &byte_count)?,
            }
        }
        Ok(())
    }
}
