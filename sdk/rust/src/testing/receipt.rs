//! The result of a test transaction.

use std::string::String;
use std::vec::Vec;

use super::Bill;
use super::projects::Projects;
use super::protocol::{Diagnostics, Execution};
use crate::{ContractError, Data, Event, Name};

/// Explains the error code `memory_out_of_bounds`.
pub const STACK_OVERFLOW_HINT: &str = "in safe Rust this is a stack overflow: the stack has 32 KiB, so put large values in a Vec and limit recursion";

/// The effect of a transaction on state.
#[derive(Data, Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// Its writes are kept.
    Executed,
    /// It aborted, trapped or exceeded a limit. Its writes are dropped.
    Failed,
    /// Arithmetic overflowed, or its key or its sponsor does not cover a call. Its writes are dropped.
    Rejected,
}

/// An event in its encoded form.
#[derive(Data, Clone, Debug, PartialEq, Eq)]
pub struct EmittedEvent {
    /// The emitting contract.
    pub contract: Name,
    /// See [`Event::NAME`].
    pub name: Name,
    /// The encoded fields.
    pub data: Vec<u8>,
}

/// A call after a draw that failed. The action itself stands.
#[derive(Data, Clone, Debug, PartialEq, Eq)]
pub struct FailedCall {
    /// Its zero-based index among the calls after the draw.
    pub index: u8,
    /// See [`Receipt::error_code`].
    pub error_code: String,
    /// See [`Receipt::abort_name`].
    pub abort_name: Option<String>,
}

/// The result of an action that returns `R`.
#[derive(Clone, Debug)]
#[must_use = "the transaction may have failed; call `unwrap` or check `outcome`"]
pub struct Receipt<R> {
    /// The effect on state.
    pub outcome: Outcome,
    /// The code that the HTTP API would report, such as `aborted` or `arithmetic_overflow`.
    pub error_code: Option<String>,
    /// The contract's error number, if it aborted.
    pub abort_code: Option<u32>,
    /// The name of `abort_code` in the ABI.
    pub abort_name: Option<String>,
    /// The contract that aborted.
    pub abort_contract: Option<Name>,
    /// Which call of [`send_calls`](super::TestChain::send_calls) caused the error, unless the whole transaction did.
    pub failed_call_index: Option<u8>,
    /// The fuel used, which is the same on a real chain.
    pub fuel: u64,
    /// The fuel and the resource charge by contract, table and resource.
    pub bill: Bill,
    /// The return value, if the transaction executed.
    pub return_value: Option<R>,
    /// The events of all contracts.
    pub events: Vec<EmittedEvent>,
    /// The ways in which this execution lets a player cancel a losing draw.
    pub warnings: Vec<String>,
    /// The calls after a draw that failed.
    pub failed_calls: Vec<FailedCall>,
    /// The messages of [`log!`](crate::log) and of a panic, from all contracts.
    pub logs: Vec<String>,
    pub(super) projects: Projects,
}

impl<R: Data> Receipt<R> {
    #[track_caller]
    pub(super) fn from_execution(
        execution: Execution,
        diagnostics: Diagnostics,
        bill: Bill,
        failed_call_index: Option<u8>,
    ) -> Self {
        let Execution {
            outcome,
            error_code,
            abort_code,
            abort_name,
            fuel,
            return_value,
            events,
            warnings,
        } = execution;
        let return_value = match outcome {
            Outcome::Executed => Some(
                R::from_bytes(&return_value)
                    .expect("the return value does not match the call's type"),
            ),
            _ => None,
        };
        Self {
            outcome,
            error_code,
            abort_code,
            abort_name,
            abort_contract: None,
            projects: Projects::default(),
            failed_call_index,
            fuel,
            bill,
            return_value,
            events,
            warnings,
            failed_calls: diagnostics.failed_calls,
            logs: diagnostics.logs,
        }
    }

    /// Returns the return value.
    ///
    /// # Panics
    /// If the transaction did not execute.
    #[track_caller]
    pub fn unwrap(self) -> R {
        let Some(return_value) = self.return_value else {
            let mut cause = self.abort_name.or(self.error_code).unwrap_or_default();
            if cause == "memory_out_of_bounds" {
                cause += &std::format!(" ({STACK_OVERFLOW_HINT})");
            }
            if let Some(message) = self.logs.last() {
                cause += &std::format!("; the last log message is: {message}");
            }
            panic!(
                "expected the outcome Executed, got {:?}: {cause}",
                self.outcome
            );
        };
        return_value
    }

    /// Returns whether a contract aborted with `error`. The same code in another project is another error.
    pub fn has_error(&self, error: impl ContractError) -> bool {
        self.abort_code == Some(error.get_code())
            && (self.abort_contract)
                .is_some_and(|contract| self.projects.can_belong_to(contract, error.get_project()))
    }

    /// Returns the events of type `E`, without those of the same name in another project.
    pub fn get_events<E: Event>(&self) -> Vec<E> {
        let events = self.events.iter().filter(|event| {
            event.name == E::NAME && self.projects.can_belong_to(event.contract, E::PROJECT)
        });
        events
            .map(|event| {
                E::from_bytes(&event.data).expect("the event's data does not match its type")
            })
            .collect()
    }
}
