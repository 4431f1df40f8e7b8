//! The calls that a contract makes after a draw.
//!
//! A callee that could fail the transaction could cancel a loss. These calls therefore run after the
//! action has returned, within its reservation, and a failure drops only the call's own effects.

use std::collections::BTreeSet;

use meterchain_types::{CallReceipt, DeferredCall, ErrorCode, FailedCall, Hash, Name};

use crate::frame::Frame;
use crate::limits::MAX_DEFERRED_ARGUMENT_BYTES;
use crate::session::Session;
use crate::{Halt, to_fault};

/// The action of `system`, which has no code, that stands for a call with an invalid name.
const INVALID_ACTION: &str = "invalid_name";

pub(crate) struct QueuedCall {
    contract: Name,
    action: String,
    args: Vec<u8>,
}

/// The modules that the calls after a draw have entered, and the bytes that they can still enter.
pub(crate) struct ModuleBudget {
    code_hashes: BTreeSet<Hash>,
    /// `None` once a module did not fit, so that no further one is read to learn its size.
    remaining_bytes: Option<usize>,
}

impl ModuleBudget {
    pub fn new(byte_count: usize) -> Self {
        Self {
            code_hashes: BTreeSet::new(),
            remaining_bytes: Some(byte_count),
        }
    }
}

impl Session<'_> {
    /// Fails if a call after a draw can enter no further module, and has not entered `code_hash`.
    pub fn check_module_budget(&self, code_hash: &Hash) -> Result<(), ErrorCode> {
        match &self.module_budget {
            Some(budget)
                if budget.remaining_bytes.is_none() && !budget.code_hashes.contains(code_hash) =>
            {
                Err(ErrorCode::DrawLimitExceeded)
            }
            _ => Ok(()),
        }
    }

    /// Counts a module of `byte_count` bytes before a call after a draw loads it.
    pub fn count_module(&mut self, code_hash: Hash, byte_count: usize) -> Result<(), ErrorCode> {
        if let Some(budget) = &mut self.module_budget
            && !budget.code_hashes.contains(&code_hash)
        {
            budget.remaining_bytes =
                (budget.remaining_bytes).and_then(|bytes| bytes.checked_sub(byte_count));
            (budget.code_hashes).extend(budget.remaining_bytes.map(|_| code_hash));
        }
        self.check_module_budget(&code_hash)
    }

    /// Adds a call that runs once the action has returned.
    pub fn queue_call(&mut self, contract: &[u8], action: &[u8], args: &[u8]) -> Result<(), Halt> {
        let contract = Name::from_bytes(contract).map_err(|_| ErrorCode::UnknownContract);
        let (contract, action) = if self.call.rules.has_isolated_draws {
            let queued_bytes = self.deferred_calls.iter().map(|call| call.args.len());
            if queued_bytes.fold(args.len(), usize::saturating_add) > MAX_DEFERRED_ARGUMENT_BYTES {
                return Err(ErrorCode::CallAfterDraw.into());
            }
            // A name can be the player's input, so an invalid one must fail only this call.
            match (contract, Name::from_bytes(action)) {
                (Ok(contract), Ok(action)) => (contract, action.as_str().to_owned()),
                _ => (Name::SYSTEM, INVALID_ACTION.to_owned()),
            }
        } else {
            let action = str::from_utf8(action).map_err(|_| ErrorCode::UnknownAction);
            (contract?, action?.to_owned())
        };
        self.deferred_calls.push(QueuedCall {
            contract,
            action,
            args: args.to_vec(),
        });
        Ok(())
    }

    /// Runs the deferred calls in order. An error is a failure of the whole transaction.
    pub fn run_deferred_calls(&mut self) -> Result<(), Halt> {
        let calls = std::mem::take(&mut self.deferred_calls);
        // A settlement's budget starts before its own module is entered, which must not count.
        if self.call.rules.has_sponsored_settlements
            && let Some((budget, limits)) =
                (self.module_budget.as_mut()).zip(self.call.rules.engine.draw_limits)
        {
            *budget = ModuleBudget::new(limits.module_bytes);
        }
        for (call, index) in calls.into_iter().zip(0..=u8::MAX) {
            self.host.begin_deferred_call()?;
            let (event_count, event_bytes) = (self.events.len(), self.event_bytes);
            let start_fuel = self.get_fuel();
            let result = self.run_deferred_call(&call);
            let error_code = match result.and_then(|()| self.host.commit_deferred_call()) {
                Ok(()) => None,
                Err(Halt::Outcome(error_code)) => {
                    self.host.revert_deferred_call();
                    self.events.truncate(event_count);
                    Some(error_code)
                }
                Err(fault @ Halt::Fault(_)) => return Err(fault),
            };
            if !self.call.rules.has_isolated_draws {
                (self.failed_calls)
                    .extend(error_code.map(|error_code| FailedCall { index, error_code }));
                continue;
            }
            if error_code.is_some() {
                self.event_bytes = event_bytes;
            }
            let added_event_count = self.events.len().abs_diff(event_count);
            self.call_receipts.push(CallReceipt {
                call: DeferredCall {
                    contract: call.contract,
                    action: call.action.parse().map_err(to_fault)?,
                    args: call.args,
                },
                error_code,
                fuel: self.get_fuel().abs_diff(start_fuel),
                event_count: added_event_count.try_into().map_err(to_fault)?,
            });
        }
        Ok(())
    }

    /// Runs a checkpoint before a deferred call enters a module, at any depth. The run can no longer
    /// be abandoned, so this is where a producer without the time for `load_ns` ends the call.
    pub fn check_deferred_entry(&mut self, code_hash: Hash, load_ns: u64) -> Result<(), Halt> {
        if !(self.has_drawn && self.call.rules.has_isolated_draws) {
            return Ok(());
        }
        if load_ns > 0 && self.expected_loads.insert(code_hash) {
            self.host.expect_load(load_ns);
        }
        self.host.check_meter(self.get_fuel())
    }

    fn run_deferred_call(&mut self, call: &QueuedCall) -> Result<(), Halt> {
        if call.contract == *self.call.contract {
            return Err(ErrorCode::ReentrantCall.into());
        }
        self.callers.clear();
        self.callers.push(*self.call.contract);
        self.run_within_reservation(|session| {
            Frame::new(session, &call.contract, &call.args)
                .run_action(&call.action)
                .map(drop)
        })
    }
}
