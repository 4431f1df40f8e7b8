//! The state that all contracts of one transaction share.

use std::collections::BTreeSet;

use meterchain_types::{
    CallReceipt, ErrorCode, Event, FailedCall, FuelSchedule, Hash, LeadingResult, LocalFault, Name,
};

use crate::counter::{Counter, STACK_OVERFLOW_BIT};
use crate::deferred_call::{ModuleBudget, QueuedCall};
use crate::fuel::CHECKPOINT_INTERVAL;
use crate::limits::{MAX_INPUTS, MAX_TOTAL_EVENT_BYTES, WARM_CONTRACT_COUNT};
use crate::path_budget::PathBudget;
use crate::{Call, Engine, Execution, FuelScope, Halt, Host, LogEntry, to_fault, to_usize};

pub(crate) struct Session<'a> {
    pub engine: &'a Engine,
    pub host: &'a mut dyn Host,
    pub call: Call<'a>,
    /// The contracts that wait for a nested call, outermost first.
    pub callers: Vec<Name>,
    pub leading_results: Vec<LeadingResult>,
    pub prices: &'static FuelSchedule,
    /// The contracts that nested calls entered last, least recent first.
    pub recent_callees: Vec<Name>,
    pub events: Vec<Event>,
    /// The index of the first event that counts against the limits.
    pub first_event_index: usize,
    /// The data of the events that count against the limits.
    pub event_bytes: usize,
    pub logs: Vec<LogEntry>,
    pub has_drawn: bool,
    /// Whether the transaction settles a ticket.
    pub is_settlement: bool,
    /// See [`meterchain_types::Ticket::caller`].
    pub ticket_caller: Option<Name>,
    /// The modules for which [`Host::expect_load`] has been called.
    pub expected_loads: BTreeSet<Hash>,
    pub reserved_fuel: Option<u64>,
    /// The largest argument of the top-level contract's `reserve_fuel` calls.
    pub requested_fuel: u64,
    /// Whether a callee has run since the top-level contract first reserved.
    pub has_shared_reservation: bool,
    /// The part of `reserved_fuel` that pays for a page of memory after the draw.
    pub extension_fuel: u64,
    /// The pages that the top-level contract has added to its memory.
    pub grown_page_count: u64,
    /// Whether those outnumber the pages that it can still add.
    pub has_used_half_of_memory: bool,
    is_meter_paused: bool,
    is_profiled: bool,
    pub deferred_calls: Vec<QueuedCall>,
    pub call_receipts: Vec<CallReceipt>,
    pub failed_calls: Vec<FailedCall>,
    /// The total fuel above which the rest of the action, or a deferred call, fails.
    pub fuel_limit: u64,
    /// Present from the first draw of a contract with a draw limit.
    pub module_budget: Option<ModuleBudget>,
    /// Present from the first draw of a contract whose draw limit is at most the default.
    pub path_budget: Option<PathBudget>,
    pub remaining_input_count: usize,
    /// The inputs that other contracts than the top-level one have read.
    pub callee_input_count: usize,
    stack_units: i64,
    /// Total fuel when the host last had control.
    fuel: u64,
    /// The multiple of [`CHECKPOINT_INTERVAL`] above which the next checkpoint is due.
    checkpoint_fuel: u64,
}

impl<'a> Session<'a> {
    pub fn new(engine: &'a Engine, host: &'a mut dyn Host, call: Call<'a>) -> Self {
        Self {
            is_profiled: host.is_profiled(),
            engine,
            host,
            call,
            callers: Vec::from_iter(call.caller.copied()),
            leading_results: Vec::new(),
            prices: &call.rules.engine.fuel,
            recent_callees: Vec::new(),
            events: Vec::new(),
            first_event_index: 0,
            event_bytes: 0,
            logs: Vec::new(),
            has_drawn: false,
            is_settlement: false,
            ticket_caller: None,
            expected_loads: BTreeSet::new(),
            reserved_fuel: None,
            requested_fuel: 0,
            has_shared_reservation: false,
            extension_fuel: 0,
            grown_page_count: 0,
            has_used_half_of_memory: false,
            deferred_calls: Vec::new(),
            call_receipts: Vec::new(),
            failed_calls: Vec::new(),
            fuel_limit: u64::MAX,
            module_budget: None,
            path_budget: None,
            is_meter_paused: false,
            remaining_input_count: MAX_INPUTS,
            callee_input_count: 0,
            stack_units: 0,
            fuel: call.initial_fuel,
            checkpoint_fuel: CHECKPOINT_INTERVAL,
        }
    }

    pub fn get_fuel(&self) -> u64 {
        self.fuel
    }

    /// Tells a profiling host what uses the following fuel. Fuel above the limit is never charged.
    #[inline]
    pub fn enter_fuel_scope(&mut self, contract: &Name, scope: FuelScope) {
        if self.is_profiled {
            (self.host).enter_fuel_scope(contract, scope, self.fuel.min(self.fuel_limit));
        }
    }

    /// Adds `fuel` and runs an interval checkpoint if one is due.
    #[inline]
    pub fn charge_fuel(&mut self, fuel: u64) -> Result<(), Halt> {
        self.fuel = self
            .fuel
            .checked_add(fuel)
            .ok_or(ErrorCode::ArithmeticOverflow)?;
        if self.fuel > self.checkpoint_fuel {
            self.run_checkpoint()?;
        }
        Ok(())
    }

    #[cold]
    fn run_checkpoint(&mut self) -> Result<(), Halt> {
        if self.fuel > self.fuel_limit {
            return Err(ErrorCode::ReservationExceeded.into());
        }
        self.checkpoint_fuel = self
            .fuel
            .checked_next_multiple_of(CHECKPOINT_INTERVAL)
            .ok_or(ErrorCode::ArithmeticOverflow)?
            .min(self.fuel_limit);
        self.host.check_meter(self.fuel)
    }

    /// Calls `run` on an empty stack, and fails it at the reserved fuel. Neither the host nor the
    /// receipt sees a higher total, so `run` cannot make the producer stop the transaction.
    pub fn run_within_reservation(
        &mut self,
        run: impl FnOnce(&mut Self) -> Result<(), Halt>,
    ) -> Result<(), Halt> {
        self.fuel_limit = self.fuel_limit.min(self.reserved_fuel.unwrap_or(0));
        if self.fuel >= self.fuel_limit {
            return Err(ErrorCode::ReservationExceeded.into());
        }
        let time_rules = self.call.rules.engine.time;
        self.limit_fuel(time_rules.map_or(u64::MAX, |rules| rules.small_memory.deferred));
        self.stack_units = 0;
        let result = run(self);
        let has_overrun = self.fuel > self.fuel_limit;
        self.fuel = self.fuel.min(self.fuel_limit);
        result?;
        if has_overrun {
            return Err(ErrorCode::ReservationExceeded.into());
        }
        Ok(())
    }

    /// Returns the counter with which a contract starts or resumes.
    #[inline]
    pub fn get_counter(&self) -> Result<i64, ErrorCode> {
        let remaining_fuel = self
            .checkpoint_fuel
            .checked_signed_diff(self.fuel)
            .ok_or(ErrorCode::ArithmeticOverflow)?;
        Counter {
            remaining_fuel,
            stack_units: self.stack_units,
        }
        .to_bits()
    }

    /// Updates the totals from a contract's counter.
    #[inline]
    pub fn set_counter(&mut self, bits: i64) -> Result<(), ErrorCode> {
        let counter = Counter::from_bits(bits);
        self.stack_units = counter.stack_units;
        self.fuel = self
            .checkpoint_fuel
            .checked_sub_signed(counter.remaining_fuel)
            .ok_or(ErrorCode::ArithmeticOverflow)?;
        Ok(())
    }

    /// Called by instrumented code whose counter is negative or exceeds the stack limit, which is
    /// charged like a trap. `counter_bits` is not a number but the counter's bit pattern.
    pub fn check_counter(&mut self, counter_bits: f64) -> Result<i64, Halt> {
        let counter = counter_bits.to_bits().cast_signed();
        if counter & STACK_OVERFLOW_BIT != 0 {
            self.round_up_fuel();
            return Err(ErrorCode::StackOverflow.into());
        }
        self.set_counter(counter)?;
        self.charge_fuel(0)?;
        Ok(self.get_counter()?)
    }

    /// Returns the result of `memory.grow` and the counter. Unless the result is -1, the caller
    /// grows the memory. The instruction itself would report a failed allocation to the contract.
    pub fn charge_growth(
        &mut self,
        previous_pages: u64,
        maximum_pages: u64,
        page_count: u32,
        counter: i64,
    ) -> Result<(i32, i64), Halt> {
        if previous_pages.saturating_add(page_count.into()) > maximum_pages {
            return Ok((-1, counter));
        }
        self.set_counter(counter)?;
        if page_count > 0 {
            let fuel = self.prices.grow_memory.compute_fuel(to_usize(page_count));
            let total_pages = previous_pages.saturating_add(page_count.into());
            self.prepare_growth(page_count.into(), maximum_pages.abs_diff(total_pages));
            self.charge_fuel(fuel)?;
            self.record_memory_size(total_pages);
        }
        let previous_pages = i32::try_from(previous_pages).map_err(to_fault)?;
        Ok((previous_pages, self.get_counter()?))
    }

    /// Lets the rest of the transaction use at most `fuel` more.
    pub fn limit_fuel(&mut self, fuel: u64) {
        self.fuel_limit = self.fuel_limit.min(self.fuel.saturating_add(fuel));
        self.checkpoint_fuel = self.checkpoint_fuel.min(self.fuel_limit);
    }

    fn record_memory_size(&mut self, page_count: u64) {
        self.host.record_memory_size(page_count);
        if let Some(rules) = &self.call.rules.engine.time
            && page_count > rules.small_memory_pages
            && self.fuel_limit != u64::MAX
        {
            self.limit_fuel(rules.large_memory.deferred);
        }
    }

    /// Charges for entering `contract`, whose memory has `page_count` pages.
    pub fn charge_entry(&mut self, contract: &Name, page_count: u64) -> Result<(), Halt> {
        self.record_memory_size(page_count);
        let page_count = to_usize(page_count);
        let mut fuel = self.prices.instantiate.compute_fuel(page_count);
        if !self.is_in_last_action() {
            self.has_shared_reservation = self.reserved_fuel.is_some();
            self.recent_callees.retain(|callee| callee != contract);
            if self.recent_callees.len() >= WARM_CONTRACT_COUNT {
                self.recent_callees.remove(0);
                fuel = fuel.saturating_add(self.prices.instantiate_cold.compute_fuel(page_count));
            }
            self.recent_callees.push(*contract);
        }
        self.charge_fuel(fuel)
    }

    /// Precedes an access to the row `key` of `contract`.
    pub fn charge_row_path(&mut self, contract: &Name, key: &[u8]) -> Result<(), Halt> {
        self.charge_pages(|budget| budget.add_key(contract, key))
    }

    /// Precedes a walk to a key that the contract does not choose.
    pub fn charge_whole_path(&mut self) -> Result<(), Halt> {
        self.charge_pages(|budget| budget.prices.path_count)
    }

    /// Records the `key` that a scan has found, whose path [`Self::charge_whole_path`] has covered.
    pub fn record_found_key(&mut self, contract: &Name, key: &[u8]) {
        if let Some(budget) = &mut self.path_budget {
            budget.add_key(contract, key);
        }
    }

    fn charge_pages(&mut self, count: impl FnOnce(&mut PathBudget) -> u64) -> Result<(), Halt> {
        let Some(budget) = &mut self.path_budget else {
            return Ok(());
        };
        let page_count = count(budget);
        let fuel = budget.compute_fuel(page_count);
        self.charge_fuel(fuel)
    }

    /// Returns whether the meter was paused before.
    pub fn set_meter_paused(&mut self, is_paused: bool) -> bool {
        let was_paused = std::mem::replace(&mut self.is_meter_paused, is_paused);
        if was_paused != is_paused {
            self.host.set_meter_paused(is_paused);
        }
        was_paused
    }

    /// Charges up to the next checkpoint, for a trap that lost the contract's counter. No total
    /// that the host has seen is higher, because each one follows a charge.
    pub fn round_up_fuel(&mut self) {
        self.fuel = self.checkpoint_fuel;
    }

    /// Fails if the transaction can emit no further event.
    pub fn check_event_count(&self) -> Result<(), ErrorCode> {
        let event_count = self.events.len().abs_diff(self.first_event_index);
        match event_count < self.call.rules.engine.max_events {
            true => Ok(()),
            false => Err(ErrorCode::EventLimitExceeded),
        }
    }

    /// Counts and charges an event whose name has `name_len` bytes, and whose data has `data_len`.
    pub fn charge_event(&mut self, name_len: usize, data_len: usize) -> Result<(), Halt> {
        self.event_bytes = self.event_bytes.saturating_add(data_len);
        if self.event_bytes > MAX_TOTAL_EVENT_BYTES {
            return Err(ErrorCode::EventLimitExceeded.into());
        }
        self.charge_fuel((self.prices.emit_event).compute_fuel(name_len.saturating_add(data_len)))
    }

    /// Counts one entry of the input log.
    pub fn count_input(&mut self) -> Result<(), ErrorCode> {
        self.remaining_input_count = self
            .remaining_input_count
            .checked_sub(1)
            .ok_or(ErrorCode::InputLimitExceeded)?;
        self.callee_input_count =
            (self.callee_input_count).saturating_add((!self.callers.is_empty()).into());
        Ok(())
    }

    pub fn into_execution(self, result: Result<Vec<u8>, Halt>) -> Result<Execution, LocalFault> {
        let (result, (events, failed_calls, calls)) = match result {
            Ok(value) => (
                Ok(value),
                (self.events, self.failed_calls, self.call_receipts),
            ),
            Err(Halt::Outcome(code)) => (Err(code), Default::default()),
            Err(Halt::Fault(fault)) => return Err(fault),
        };
        Ok(Execution {
            result,
            leading_results: self.leading_results,
            // The charge that passed the limit bought no work, and could exceed any block's fuel.
            fuel: match self.is_settlement && self.call.rules.has_sponsored_settlements {
                true => self.fuel.min(self.fuel_limit),
                false => self.fuel,
            },
            events,
            failed_calls,
            calls,
            extension_fuel: self.extension_fuel,
            event_count_before_draw: self.first_event_index,
            logs: self.logs,
            has_drawn: self.has_drawn,
            reserved_fuel: (self.reserved_fuel).map(|fuel| fuel.abs_diff(self.extension_fuel)),
        })
    }
}
