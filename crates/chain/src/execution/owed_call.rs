//! Keeps the calls after a draw that failed, until a `retry_call` action succeeds or the
//! operator cancels them.

use meterchain_metering::InputSource;
use meterchain_types::{
    CallId, CallReceipt, ErrorCode, OwedCall, SignedTransaction, Version, encode, state_key,
};
use meterchain_vm::{Call, Execution, Halt, Host};

use super::host::TransactionHost;
use crate::records::read_owed_call;

impl<S: InputSource> TransactionHost<'_, '_, S> {
    /// Stores each failed call of `transaction` at the expense of the contract that drew.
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

    fn write_owed_call(
        &mut self,
        record: &OwedCall,
        key: &[u8],
        value: Option<&[u8]>,
    ) -> Result<(), Halt> {
        let id = self.state.intern_key(key)?;
        self.replace_counted_value(&record.debtor, id, key, value)
    }
}
