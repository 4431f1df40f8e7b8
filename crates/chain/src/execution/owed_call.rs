//! Keeps the calls after a draw that failed, until a `retry_call` action succeeds or the
//! operator cancels them.

use meterchain_metering::InputSource;
use meterchain_types::{
    CallId, CallProof, CallReceipt, ErrorCode, Name, OwedCall, OwedCallDigest, OwedCallLimits,
    SignedTransaction, Version, decode, encode, get_encoded_length, state_key,
};
use meterchain_vm::{Call, Execution, Halt, Host};

use super::host::TransactionHost;
use crate::records::{
    OwedRecord, compute_row_bytes, read_owed_bytes, read_owed_call, read_owed_call_digest,
    read_storage_quota, read_total_owed_bytes,
};

impl<S: InputSource> TransactionHost<'_, '_, S> {
    /// Stores each failed call of `transaction`, or one digest of them.
    pub fn store_owed_calls(
        &mut self,
        transaction: &SignedTransaction,
        receipts: &[CallReceipt],
    ) -> Result<(), Halt> {
        let (debtor, sender) = (transaction.contract, transaction.sender);
        let height = self.environment.height;
        let (mut entries, mut owed_mask) = (Vec::new(), 0);
        for (receipt, index) in receipts.iter().zip(0..=u8::MAX) {
            let Some(error_code) = receipt.error_code else {
                continue;
            };
            let record = OwedCall {
                version: Version,
                debtor,
                sender,
                height,
                call: receipt.call.clone(),
                error_code,
            };
            let key = state_key::owed_call(&CallId::new(transaction.id(), index));
            entries.push((key, encode(&record)));
            owed_mask |= OwedCallDigest::get_bit(index);
        }
        let byte_count = (entries.iter())
            .map(|(key, value)| compute_row_bytes(key, value.len()).unwrap_or(u64::MAX))
            .fold(0, u64::saturating_add);
        if byte_count > 0 && !self.has_room(byte_count)? {
            // The ticket stays pending, and needs no block to be paid later, as a digest would.
            if transaction.is_sponsored_draw_entry() {
                return Err(ErrorCode::QuotaExceeded.into());
            }
            let digest = OwedCallDigest {
                version: Version,
                debtor,
                sender,
                height,
                calls_hash: CallProof::hash_calls(receipts),
                owed_mask,
            };
            entries = vec![(
                state_key::owed_call_digest(&transaction.id()),
                encode(&digest),
            )];
        }
        for (key, value) in entries {
            self.meter.record_cold_key();
            self.write_owed_record([debtor, sender], &key, value.len(), Some(&value))?;
        }
        Ok(())
    }

    /// Returns whether this transaction's owed calls of `byte_count` bytes are stored in full.
    fn has_room(&self, byte_count: u64) -> Result<bool, Halt> {
        let Some(
            limits @ OwedCallLimits {
                guaranteed_sender_bytes: Some(guaranteed_bytes),
                ..
            },
        ) = self.environment.rules.owed_call_limits
        else {
            return Ok(true);
        };
        let sender_bytes = read_owed_bytes(self.state, &self.contract, &self.sender)?;
        let total_bytes = read_total_owed_bytes(self.state, &self.contract)?;
        Ok(sender_bytes.saturating_add(byte_count) <= guaranteed_bytes
            || total_bytes.saturating_add(byte_count)
                <= self.read_debtor_limit(&self.contract, limits)?)
    }

    fn read_debtor_limit(&self, debtor: &Name, limits: OwedCallLimits) -> Result<u64, Halt> {
        let quota_bytes = read_storage_quota(&self.state.ignore_sums(), debtor)?.unwrap_or(0);
        Ok(quota_bytes.max(limits.min_debtor_bytes))
    }

    fn load_owed_record(&mut self, id: &CallId) -> Result<OwedRecord, Halt> {
        self.meter.count_cold_key()?;
        if let Some(call) = read_owed_call(self.state, id)? {
            return Ok(OwedRecord::Call(call));
        }
        // Its key is a prefix of the call's, so it is not another cold key.
        let digest = read_owed_call_digest(self.state, id)?.ok_or(ErrorCode::CallNotOwed)?;
        Ok(OwedRecord::Digest(digest))
    }

    fn remove_owed_call(&mut self, id: &CallId, record: &OwedRecord) -> Result<(), Halt> {
        let (key, value_length) = match record {
            OwedRecord::Call(call) => (state_key::owed_call(id), get_encoded_length(call)),
            OwedRecord::Digest(digest) => {
                let key = state_key::owed_call_digest(&id.transaction_id());
                let owed_mask = digest.owed_mask & !OwedCallDigest::get_bit(id.index());
                if owed_mask != 0 {
                    let digest = OwedCallDigest {
                        owed_mask,
                        ..*digest
                    };
                    return Ok(self.state.write_record(&key, &digest)?);
                }
                (key, get_encoded_length(digest))
            }
        };
        self.write_owed_record(
            [record.get_debtor(), record.get_sender()],
            &key,
            value_length,
            None,
        )
    }

    /// Removes the owed call `id` and runs it. A failure discards the removal with the other writes.
    pub fn retry_call(
        &mut self,
        id: &CallId,
        proof: &[u8],
        initial_fuel: u64,
    ) -> Result<Execution, Halt> {
        let record = self.load_owed_record(id)?;
        let (debtor, sender) = (record.get_debtor(), record.get_sender());
        let owed_call = match &record {
            OwedRecord::Call(record) => record.call.clone(),
            OwedRecord::Digest(digest) => (decode::<CallProof>(proof).ok())
                .and_then(|proof| proof.verify(digest.calls_hash, id.index()))
                .ok_or(ErrorCode::InvalidArguments)?,
        };
        // The call acts in the debtor's name, which a pause must prevent.
        self.find_code_hash(&debtor)?;
        if owed_call.contract == debtor {
            return Err(ErrorCode::ReentrantCall.into());
        }
        self.remove_owed_call(id, &record)?;
        let environment = self.environment;
        let call = Call {
            rules: environment.rules,
            sender: &sender,
            caller: Some(&debtor),
            leading_calls: &[],
            contract: &owed_call.contract,
            action: owed_call.action.as_str(),
            args: &owed_call.args,
            height: environment.height,
            slot: environment.slot,
            initial_fuel,
            collects_logs: false,
        };
        Ok(environment.runner.run_call(self, call)?)
    }

    /// Replaces the owed call `id` with a record that tells it from a paid one. No quota counts that.
    pub fn cancel_call(&mut self, id: &CallId) -> Result<(), Halt> {
        let record = self.load_owed_record(id)?;
        self.remove_owed_call(id, &record)?;
        self.meter.count_cold_key()?;
        Ok((self.state).write_record(&state_key::cancelled_call(id), &self.environment.height)?)
    }

    /// Fails a first draw if the owed calls of its sender, or those of all senders, exceed their limit.
    pub fn check_owed_bytes(&self, debtor: &Name) -> Result<(), Halt> {
        let limits = self.environment.rules.owed_call_limits;
        let Some(limits) = limits.filter(|_| !self.storage_deltas.has_drawn()) else {
            return Ok(());
        };
        let total_bytes = read_total_owed_bytes(self.state, debtor)?;
        if total_bytes <= limits.sender_bytes {
            return Ok(());
        }
        let debtor_limit = self.read_debtor_limit(debtor, limits)?;
        // Each account gets only one action's calls into the second half, so few cannot fill it.
        let sender_limit = if total_bytes > debtor_limit / 2 {
            0
        } else {
            limits.sender_bytes
        };
        if total_bytes > debtor_limit && limits.guaranteed_sender_bytes.is_none()
            || read_owed_bytes(self.state, debtor, &self.sender)? > sender_limit
        {
            return Err(ErrorCode::QuotaExceeded.into());
        }
        Ok(())
    }

    /// Adds or removes a record whose value has `value_length` bytes.
    fn write_owed_record(
        &mut self,
        [debtor, sender]: [Name; 2],
        key: &[u8],
        value_length: usize,
        value: Option<&[u8]>,
    ) -> Result<(), Halt> {
        let id = self.state.intern_key(key)?;
        if self.environment.rules.owed_call_limits.is_none() {
            return self.replace_counted_value(&debtor, id, key, value);
        }
        self.state.replace_value(id, value)?;
        let record_bytes = compute_row_bytes(key, value_length);
        let owed_bytes = read_owed_bytes(self.state, &debtor, &sender)?;
        let balance_bytes: i64 = record_bytes
            .and_then(|record_bytes| match value {
                Some(_) => owed_bytes.checked_add(record_bytes)?.try_into().ok(),
                None => owed_bytes.checked_signed_diff(record_bytes),
            })
            .ok_or(ErrorCode::ArithmeticOverflow)?;
        if balance_bytes < 0 {
            // The debtor's storage usage holds the bytes of the calls from earlier protocol versions.
            self.storage_deltas.total.insert(debtor, balance_bytes);
        }
        let sender_bytes = balance_bytes.max(0).unsigned_abs();
        let total_bytes = (read_total_owed_bytes(self.state, &debtor)?)
            .checked_add(sender_bytes)
            .and_then(|sum| sum.checked_sub(owed_bytes))
            .ok_or(ErrorCode::ArithmeticOverflow)?;
        for (key, byte_count) in [
            (state_key::owed_bytes(&debtor, &sender), sender_bytes),
            (state_key::total_owed_bytes(&debtor), total_bytes),
        ] {
            match byte_count {
                0 => self.state.remove_value(&key)?,
                _ => self.state.write_record(&key, &byte_count)?,
            }
        }
        Ok(())
    }
}
