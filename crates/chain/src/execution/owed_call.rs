//! Keeps the calls after a draw that failed, until a `retry_call` action succeeds or the
//! operator cancels them.

use meterchain_metering::InputSource;
use meterchain_types::{
    CallId, CallReceipt, ErrorCode, OwedCall, SignedTransaction, Version, encode,
    get_encoded_length, state_key,
};
use meterchain_vm::{Call, Execution, Halt, Host};

use super::host::TransactionHost;
use crate::records::{compute_row_bytes, read_owed_bytes, read_owed_call};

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

    /// Fails a first draw of a sender whose owed calls have passed their limit.
    pub fn check_owed_bytes(&self) -> Result<(), Halt> {
        if let Some(max_bytes) = self.environment.rules.max_owed_bytes
            && !self.storage_deltas.has_drawn()
            && read_owed_bytes(self.state, &self.contract, &self.sender)? > max_bytes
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
        if self.environment.rules.max_owed_bytes.is_none() {
            return self.replace_counted_value(&record.debtor, id, key, value);
        }
        self.state.replace_value(id, value)?;
        let record_bytes = compute_row_bytes(key, get_encoded_length(record));
        let owed_bytes = read_owed_bytes(self.state, &record.debtor, &record.sender)?;
        let total_bytes = record_bytes
            .and_then(|record_bytes| match value {
                Some(_) => owed_bytes.checked_add(record_bytes)?.try_into().ok(),
                None => owed_bytes.checked_signed_diff(record_bytes),
            })
            .ok_or(ErrorCode::ArithmeticOverflow)?;
        let total_key = state_key::owed_bytes(&record.debtor, &record.sender);
        if total_bytes > 0 {
            return Ok((self.state).write_record(&total_key, &total_bytes.unsigned_abs())?);
        }
        // The debtor's storage usage holds the bytes of the calls from earlier protocol versions.
        self.storage_deltas.total.insert(record.debtor, total_bytes);
        Ok(self.state.remove_value(&total_key)?)
    }
}
