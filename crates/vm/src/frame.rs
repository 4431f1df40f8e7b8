//! One contract on the call stack, and the host functions of `docs/reference/host-interface.md`.
//!
//! A host function checks limits and bounds before it charges by length, so an invalid length
//! cannot produce an arbitrarily large charge.

use std::ops::Range;

use bytes::Bytes;
use meterchain_types::{ErrorCode, Event, FuelCost, FuelSchedule, Hash, Name, ScheduledCallId};

use crate::limits::*;
use crate::session::Session;
use crate::{FuelScope, Halt, ScanDirection, debug_log, to_fault, to_usize};

/// The result for something absent, and the cursor length that starts a scan.
const ABSENT: i32 = -1;

/// A maximum length and the error code for exceeding it.
struct LengthLimit(usize, ErrorCode);

const ROW_KEY: LengthLimit = LengthLimit(MAX_ROW_KEY_BYTES, ErrorCode::RowLimitExceeded);
const ROW_VALUE: LengthLimit = LengthLimit(MAX_ROW_VALUE_BYTES, ErrorCode::RowLimitExceeded);
const DATA: LengthLimit = LengthLimit(MAX_DATA_BYTES, ErrorCode::DataLimitExceeded);
const ACCOUNT_NAME: LengthLimit = LengthLimit(Name::MAX_LENGTH, ErrorCode::DataLimitExceeded);
const EVENT_NAME: LengthLimit = LengthLimit(Name::MAX_LENGTH, ErrorCode::EventLimitExceeded);
const EVENT_DATA: LengthLimit = LengthLimit(MAX_EVENT_DATA_BYTES, ErrorCode::EventLimitExceeded);
const MEMORY: LengthLimit = LengthLimit(usize::MAX, ErrorCode::MemoryOutOfBounds);
const TICKET: LengthLimit = LengthLimit(MAX_TICKET_ARGUMENT_BYTES, ErrorCode::DataLimitExceeded);
const DRAW: LengthLimit = LengthLimit(MAX_DRAW_BYTES, ErrorCode::InputLimitExceeded);

impl LengthLimit {
    fn check_range(self, pointer: u32, length: u32) -> Result<Range<usize>, ErrorCode> {
        let Self(max_length, code) = self;
        if to_usize(length) > max_length {
            return Err(code);
        }
        Ok(to_range(pointer, to_usize(length)))
    }
}

fn to_range(pointer: u32, length: usize) -> Range<usize> {
    to_usize(pointer)..to_usize(pointer).saturating_add(length)
}

/// Bounds-checked access to a contract's memory.
pub(crate) struct GuestMemory<'a>(pub &'a mut [u8]);

impl<'a> GuestMemory<'a> {
    fn read_bytes(
        &self,
        pointer: u32,
        length: u32,
        limit: LengthLimit,
    ) -> Result<&[u8], ErrorCode> {
        self.0
            .get(limit.check_range(pointer, length)?)
            .ok_or(ErrorCode::MemoryOutOfBounds)
    }

    fn read_array<const N: usize>(&self, pointer: u32) -> Result<[u8; N], ErrorCode> {
        let bytes = self
            .0
            .get(to_usize(pointer)..)
            .and_then(<[u8]>::first_chunk);
        bytes.copied().ok_or(ErrorCode::MemoryOutOfBounds)
    }

    fn into_slice(self, range: Range<usize>) -> Result<&'a mut [u8], ErrorCode> {
        self.0.get_mut(range).ok_or(ErrorCode::MemoryOutOfBounds)
    }
}

pub(crate) struct Frame<'a, 'session> {
    pub session: &'a mut Session<'session>,
    contract: &'a Name,
    args: &'a [u8],
    return_value: Vec<u8>,
    call_result: Vec<u8>,
}

impl<'a, 'session> Frame<'a, 'session> {
    pub fn new(session: &'a mut Session<'session>, contract: &'a Name, args: &'a [u8]) -> Self {
        Self {
            session,
            contract,
            args,
            return_value: Vec::new(),
            call_result: Vec::new(),
        }
    }

    /// Runs `action` and returns its return value.
    pub fn run_action(mut self, action: &str) -> Result<Vec<u8>, Halt> {
        self.session
            .enter_fuel_scope(self.contract, FuelScope::Entry);
        let engine = self.session.engine;
        let loaded = engine.load_contract(self.session, self.contract)?;
        let module = &loaded.contract.module;
        let action_index = *(module.action_indices.get(action)).ok_or(ErrorCode::UnknownAction)?;
        self.session
            .charge_entry(self.contract, module.initial_pages)?;
        engine.run_action(loaded, action_index, &mut self)?;
        Ok(self.return_value)
    }

    /// Runs the function `name` of the host interface; returns its result and the updated counter.
    #[inline]
    pub fn call_host<R>(
        &mut self,
        name: &'static str,
        memory: GuestMemory<'_>,
        counter: i64,
        function: impl FnOnce(&mut Self, GuestMemory<'_>) -> Result<R, Halt>,
    ) -> Result<(R, i64), Halt> {
        self.session.set_counter(counter)?;
        self.session
            .enter_fuel_scope(self.contract, FuelScope::HostFunction(name));
        self.session.charge_fuel(self.session.prices.host_call)?;
        let result = function(self, memory)?;
        self.session
            .enter_fuel_scope(self.contract, FuelScope::Code);
        Ok((result, self.session.get_counter()?))
    }

    fn charge_cost(&mut self, cost: FuelCost, unit_count: usize) -> Result<(), Halt> {
        self.session.charge_fuel(cost.compute_fuel(unit_count))
    }

    fn charge_write(&mut self, key: &[u8], value_len: usize) -> Result<(), Halt> {
        self.session.charge_row_path(self.contract, key)?;
        let (prices, key_len) = (self.session.prices, key.len());
        let excess_len = key_len.saturating_sub(FuelSchedule::SHORT_KEY_BYTES);
        let fuel = prices
            .write_row
            .compute_fuel(key_len.saturating_add(value_len));
        (self.session)
            .charge_fuel(fuel.saturating_add(prices.write_long_key.compute_fuel(excess_len)))
    }

    fn replace_scheduled_call(
        &mut self,
        action: &[u8],
        key: u64,
        call: Option<(u64, &[u8])>,
    ) -> Result<bool, Halt> {
        let id = ScheduledCallId {
            contract: *self.contract,
            action: Name::from_bytes(action).map_err(|_| ErrorCode::UnknownAction)?,
            key,
        };
        // The writes are the record, and the previous and the new position in the queue.
        for value_len in [call.map_or(0, |(_, args)| args.len()), 0, 0] {
            self.session.charge_whole_path()?;
            self.charge_cost(self.session.prices.write_row, value_len)?;
        }
        self.session.host.replace_scheduled_call(&id, call)
    }

    /// Its price and outcome do not depend on whether the message is kept.
    fn log_message(&mut self, memory: GuestMemory<'_>, range: Range<usize>, is_panic: bool) {
        if self.session.call.collects_logs {
            let message = memory.0.get(range).unwrap_or(b"<outside memory>");
            debug_log::append_entry(&mut self.session.logs, *self.contract, message, is_panic);
        }
    }

    /// Copies at most `capacity` bytes of `value` to `output` and returns the length of `value`.
    fn write_output(
        &mut self,
        memory: GuestMemory<'_>,
        output: u32,
        capacity: u32,
        value: &[u8],
    ) -> Result<i32, Halt> {
        let length = value.len().min(to_usize(capacity));
        let destination = memory.into_slice(to_range(output, length))?;
        self.charge_cost(self.session.prices.copy, length)?;
        destination.copy_from_slice(&value[..length]);
        Ok(value.len().try_into().map_err(to_fault)?)
    }
}

#[expect(
    clippy::too_many_arguments,
    reason = "the parameters mirror the WebAssembly signatures"
)]
impl Frame<'_, '_> {
    pub fn read_args(
        &mut self,
        memory: GuestMemory<'_>,
        output: u32,
        capacity: u32,
    ) -> Result<i32, Halt> {
        self.write_output(memory, output, capacity, self.args)
    }

    pub fn set_return_value(
        &mut self,
        memory: GuestMemory<'_>,
        value: u32,
        value_len: u32,
    ) -> Result<(), Halt> {
        let value = memory.read_bytes(value, value_len, DATA)?;
        self.charge_cost(self.session.prices.return_value, value.len())?;
        value.clone_into(&mut self.return_value);
        Ok(())
    }

    pub fn get_sender(
        &mut self,
        memory: GuestMemory<'_>,
        output: u32,
        capacity: u32,
    ) -> Result<i32, Halt> {
        let sender = self.session.call.sender;
        self.write_output(memory, output, capacity, sender.as_bytes())
    }

    pub fn get_caller(
        &mut self,
        memory: GuestMemory<'_>,
        output: u32,
        capacity: u32,
    ) -> Result<i32, Halt> {
        match self.session.get_caller() {
            Some(caller) => self.write_output(memory, output, capacity, caller.as_bytes()),
            None => Ok(ABSENT),
        }
    }

    pub fn get_contract(
        &mut self,
        memory: GuestMemory<'_>,
        output: u32,
        capacity: u32,
    ) -> Result<i32, Halt> {
        self.write_output(memory, output, capacity, self.contract.as_bytes())
    }

    pub fn has_account(
        &mut self,
        memory: GuestMemory<'_>,
        name: u32,
        name_len: u32,
    ) -> Result<i32, Halt> {
        let name = memory.read_bytes(name, name_len, ACCOUNT_NAME)?;
        self.session.charge_fuel(self.session.prices.read_account)?;
        self.session.charge_whole_path()?;
        match Name::from_bytes(name) {
            Ok(name) => Ok(self.session.host.has_account(&name)?.into()),
            Err(_) => Ok(0),
        }
    }

    pub fn get_height(&mut self, _: GuestMemory<'_>) -> Result<u64, Halt> {
        self.session.refuse_in_settlement()?;
        Ok(self.session.call.height)
    }

    pub fn get_slot(&mut self, _: GuestMemory<'_>) -> Result<u64, Halt> {
        self.session.refuse_in_settlement()?;
        Ok(self.session.call.slot)
    }

    pub fn get_time_us(&mut self, _: GuestMemory<'_>) -> Result<u64, Halt> {
        self.session.refuse_in_settlement()?;
        self.session.count_input()?;
        self.session.charge_fuel(self.session.prices.read_time)?;
        self.session.host.read_time_us()
    }

    pub fn get_cpu_us(&mut self, _: GuestMemory<'_>) -> Result<u64, Halt> {
        self.session.refuse_in_settlement()?;
        self.session.count_input()?;
        self.session.charge_fuel(self.session.prices.read_cpu)?;
        self.session.host.read_cpu_us(self.session.get_fuel())
    }

    pub fn reserve_fuel(&mut self, memory: GuestMemory<'_>, fuel: u64) -> Result<(), Halt> {
        self.session.refuse_in_settlement()?;
        (self.session).reserve_fuel(fuel, memory.0.len() / PAGE_BYTES)
    }

    pub fn draw_random(
        &mut self,
        memory: GuestMemory<'_>,
        output: u32,
        length: u32,
    ) -> Result<(), Halt> {
        // A calling contract could inspect the result of a draw and abort after a loss.
        if !self.session.callers.is_empty() {
            return Err(ErrorCode::NestedDraw.into());
        }
        // So could a later call of the transaction.
        if self.session.is_in_leading_call() {
            return Err(ErrorCode::DrawBeforeLastCall.into());
        }
        // Without a reservation, a sender could choose a `max_cpu_us` that only a win fits in.
        if self.session.reserved_fuel.is_none() {
            return Err(ErrorCode::DrawWithoutReservation.into());
        }
        self.session.prepare_draw(memory.0.len() / PAGE_BYTES)?;
        let output = memory.into_slice(DRAW.check_range(output, length)?)?;
        self.session.count_input()?;
        self.charge_cost(self.session.prices.draw, output.len())?;
        self.session.has_drawn = true;
        self.session.host.draw_random(output)
    }

    pub fn defer_draw(
        &mut self,
        memory: GuestMemory<'_>,
        action: u32,
        action_len: u32,
        args: u32,
        args_len: u32,
        max_fuel: u64,
    ) -> Result<(), Halt> {
        let action = memory.read_bytes(action, action_len, DATA)?;
        let action = Name::from_bytes(action).map_err(|_| ErrorCode::UnknownAction)?;
        let args = memory.read_bytes(args, args_len, TICKET)?;
        (self.session).commit_ticket(*self.contract, action, args, max_fuel)
    }

    pub fn is_settlement(&mut self, _: GuestMemory<'_>) -> Result<i32, Halt> {
        Ok(self.session.is_settling_action().into())
    }

    pub fn get_block_seed(
        &mut self,
        memory: GuestMemory<'_>,
        height: u64,
        output: u32,
    ) -> Result<(), Halt> {
        self.session.refuse_in_settlement()?;
        self.session.charge_fuel(self.session.prices.read_seed)?;
        let seed = self
            .session
            .host
            .get_block_seed(height)
            .ok_or(ErrorCode::SeedUnavailable)?;
        self.write_output(memory, output, u32::MAX, &seed.0)
            .map(drop)
    }

    pub fn get_row(
        &mut self,
        memory: GuestMemory<'_>,
        key: u32,
        key_len: u32,
        output: u32,
        capacity: u32,
    ) -> Result<i32, Halt> {
        let key = memory.read_bytes(key, key_len, ROW_KEY)?;
        self.session.charge_row_path(self.contract, key)?;
        let value = self.session.host.get_row(self.contract, key)?;
        let value_len = value.as_ref().map_or(0, |value| value.len());
        self.charge_cost(
            self.session.prices.read_row,
            key.len().saturating_add(value_len),
        )?;
        value.map_or(Ok(ABSENT), |value| {
            self.write_output(memory, output, capacity, &value)
        })
    }

    pub fn set_row(
        &mut self,
        memory: GuestMemory<'_>,
        key: u32,
        key_len: u32,
        value: u32,
        value_len: u32,
    ) -> Result<(), Halt> {
        let key = memory.read_bytes(key, key_len, ROW_KEY)?;
        let value = memory.read_bytes(value, value_len, ROW_VALUE)?;
        self.charge_write(key, value.len())?;
        self.session.host.set_row(self.contract, key, value)
    }

    pub fn remove_row(
        &mut self,
        memory: GuestMemory<'_>,
        key: u32,
        key_len: u32,
    ) -> Result<(), Halt> {
        let key = memory.read_bytes(key, key_len, ROW_KEY)?;
        self.charge_write(key, 0)?;
        self.session.host.remove_row(self.contract, key)
    }

    pub fn get_next_key(
        &mut self,
        memory: GuestMemory<'_>,
        prefix: u32,
        prefix_len: u32,
        after: u32,
        after_len: u32,
        output: u32,
        capacity: u32,
    ) -> Result<i32, Halt> {
        let key = self.find_key(
            &memory,
            ScanDirection::Next,
            prefix,
            prefix_len,
            after,
            after_len,
        )?;
        key.map_or(Ok(ABSENT), |key| {
            self.write_output(memory, output, capacity, &key)
        })
    }

    pub fn get_previous_key(
        &mut self,
        memory: GuestMemory<'_>,
        prefix: u32,
        prefix_len: u32,
        before: u32,
        before_len: u32,
        output: u32,
        capacity: u32,
    ) -> Result<i32, Halt> {
        let key = self.find_key(
            &memory,
            ScanDirection::Previous,
            prefix,
            prefix_len,
            before,
            before_len,
        )?;
        key.map_or(Ok(ABSENT), |key| {
            self.write_output(memory, output, capacity, &key)
        })
    }

    fn find_key(
        &mut self,
        memory: &GuestMemory<'_>,
        direction: ScanDirection,
        prefix: u32,
        prefix_len: u32,
        cursor: u32,
        cursor_len: u32,
    ) -> Result<Option<Bytes>, Halt> {
        let prefix = memory.read_bytes(prefix, prefix_len, ROW_KEY)?;
        let cursor = match cursor_len.cast_signed() {
            ABSENT => None,
            _ => Some(memory.read_bytes(cursor, cursor_len, ROW_KEY)?),
        };
        self.session.charge_fuel(self.session.prices.scan_row)?;
        // A scan walks to its start, and from there to the next key, which may be outside `prefix`.
        match cursor.filter(|cursor| cursor.starts_with(prefix)) {
            Some(cursor) => self.session.charge_row_path(self.contract, cursor)?,
            None => self.session.charge_whole_path()?,
        }
        self.session.charge_whole_path()?;
        let key = (self.session.host).find_key(self.contract, direction, prefix, cursor)?;
        if let Some(key) = &key {
            self.session.record_found_key(self.contract, key);
        }
        Ok(key)
    }

    pub fn emit_event(
        &mut self,
        memory: GuestMemory<'_>,
        name: u32,
        name_len: u32,
        data: u32,
        data_len: u32,
    ) -> Result<(), Halt> {
        self.session.check_event_count()?;
        let name = memory.read_bytes(name, name_len, EVENT_NAME)?;
        let name = Name::from_bytes(name).map_err(|_| ErrorCode::EventLimitExceeded)?;
        let data = memory.read_bytes(data, data_len, EVENT_DATA)?;
        self.session.charge_event(to_usize(name_len), data.len())?;
        self.session.events.push(Event {
            contract: *self.contract,
            name,
            data: data.to_vec(),
        });
        Ok(())
    }

    pub fn abort(&mut self, _: GuestMemory<'_>, code: u32) -> Result<(), Halt> {
        Err(ErrorCode::Aborted {
            contract: *self.contract,
            code,
        }
        .into())
    }

    pub fn abort_overflow(&mut self, _: GuestMemory<'_>) -> Result<(), Halt> {
        Err(ErrorCode::ArithmeticOverflow.into())
    }

    pub fn call_contract(
        &mut self,
        memory: GuestMemory<'_>,
        contract: u32,
        contract_len: u32,
        action: u32,
        action_len: u32,
        args: u32,
        args_len: u32,
    ) -> Result<i32, Halt> {
        // The callee could abort after a loss.
        let is_deferred = self.session.has_drawn && self.session.callers.is_empty();
        if is_deferred
            && self.session.deferred_calls.len() >= self.session.call.rules.max_deferred_calls
        {
            return Err(ErrorCode::CallAfterDraw.into());
        }
        let contract = memory.read_bytes(contract, contract_len, DATA)?;
        let action = memory.read_bytes(action, action_len, DATA)?;
        let args = memory.read_bytes(args, args_len, DATA)?;
        let byte_count = contract
            .len()
            .saturating_add(action.len())
            .saturating_add(args.len());
        self.charge_cost(self.session.prices.call_contract, byte_count)?;
        if is_deferred {
            self.session.queue_call(contract, action, args)?;
            self.call_result.clear();
            return Ok(0);
        }
        let contract = Name::from_bytes(contract).map_err(|_| ErrorCode::UnknownContract)?;
        let action = str::from_utf8(action).map_err(|_| ErrorCode::UnknownAction)?;
        self.session.callers.push(*self.contract);
        if self.session.callers.contains(&contract) {
            return Err(ErrorCode::ReentrantCall.into());
        }
        if self.session.callers.len() >= MAX_CALL_DEPTH {
            return Err(ErrorCode::CallDepthExceeded.into());
        }
        self.call_result = Frame::new(self.session, &contract, args).run_action(action)?;
        self.session.callers.pop();
        Ok(self.call_result.len().try_into().map_err(to_fault)?)
    }

    pub fn schedule_call(
        &mut self,
        memory: GuestMemory<'_>,
        action: u32,
        action_len: u32,
        key: u64,
        slot: u64,
        args: u32,
        args_len: u32,
    ) -> Result<(), Halt> {
        let action = memory.read_bytes(action, action_len, DATA)?;
        let args = memory.read_bytes(args, args_len, DATA)?;
        (self.replace_scheduled_call(action, key, Some((slot, args)))).map(drop)
    }

    pub fn cancel_scheduled_call(
        &mut self,
        memory: GuestMemory<'_>,
        action: u32,
        action_len: u32,
        key: u64,
    ) -> Result<i32, Halt> {
        let action = memory.read_bytes(action, action_len, DATA)?;
        Ok(self.replace_scheduled_call(action, key, None)?.into())
    }

    pub fn read_call_result(
        &mut self,
        memory: GuestMemory<'_>,
        output: u32,
        capacity: u32,
    ) -> Result<i32, Halt> {
        let call_result = std::mem::take(&mut self.call_result);
        let length = self.write_output(memory, output, capacity, &call_result);
        self.call_result = call_result;
        length
    }

    pub fn compute_sha256(
        &mut self,
        memory: GuestMemory<'_>,
        input: u32,
        input_len: u32,
        output: u32,
    ) -> Result<(), Halt> {
        let input = memory.read_bytes(input, input_len, MEMORY)?;
        self.charge_cost(self.session.prices.sha256, input.len())?;
        let digest = Hash::of_bytes(input);
        self.write_output(memory, output, u32::MAX, &digest.0)
            .map(drop)
    }

    pub fn verify_ed25519(
        &mut self,
        memory: GuestMemory<'_>,
        public_key: u32,
        signature: u32,
        message: u32,
        message_len: u32,
    ) -> Result<i32, Halt> {
        let public_key: [u8; 32] = memory.read_array(public_key)?;
        let signature: [u8; 64] = memory.read_array(signature)?;
        let message = memory.read_bytes(message, message_len, MEMORY)?;
        self.charge_cost(self.session.prices.ed25519, message.len())?;
        let result = ed25519_zebra::VerificationKey::try_from(public_key)
            .and_then(|key| key.verify(&signature.into(), message));
        Ok(result.is_ok().into())
    }

    pub fn debug_log(
        &mut self,
        memory: GuestMemory<'_>,
        message: u32,
        message_len: u32,
    ) -> Result<(), Halt> {
        self.log_message(memory, to_range(message, to_usize(message_len)), false);
        Ok(())
    }

    pub fn abort_panic(
        &mut self,
        memory: GuestMemory<'_>,
        message: u32,
        message_len: u32,
    ) -> Result<(), Halt> {
        self.log_message(memory, to_range(message, to_usize(message_len)), true);
        Err(ErrorCode::Unreachable.into())
    }
}
