//! The calls that a contract makes after a draw.
//!
//! A callee that could fail the transaction could cancel a loss. These calls therefore run after the
//! action has returned, within its reservation, and a failure drops only the call's own effects.

use meterchain_types::{ErrorCode, FailedCall, Name};

use crate::Halt;
use crate::frame::Frame;
use crate::session::Session;

pub(crate) struct DeferredCall {
    pub contract: Name,
    pub action: String,
    pub args: Vec<u8>,
}

impl Session<'_> {
    /// Runs the deferred calls in order. An error is a failure of the whole transaction.
    pub fn run_deferred_calls(&mut self) -> Result<(), Halt> {
        for (call, index) in std::mem::take(&mut self.deferred_calls)
            .iter()
            .zip(0..=u8::MAX)
        {
            self.host.begin_deferred_call()?;
            let event_count = self.events.len();
            let result = self.run_deferred_call(call);
            match result.and_then(|()| self.host.commit_deferred_call()) {
                Ok(()) => {}
                Err(Halt::Outcome(error_code)) => {
                    self.host.revert_deferred_call();
                    self.events.truncate(event_count);
                    self.failed_calls.push(FailedCall { index, error_code });
                }
                Err(fault @ Halt::Fault(_)) => return Err(fault),
            }
        }
        Ok(())
    }

    fn run_deferred_call(&mut self, call: &DeferredCall) -> Result<(), Halt> {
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
