//! Calls after a draw. Each is a transaction of its own, which stays owed until it succeeds.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::byte_array::define_byte_array;
use crate::{ErrorCode, Name, Outcome, TransactionId, Version};

define_byte_array!(
    /// The id of the transaction that drew, then the call's zero-based index among its calls.
    CallId, 33
);

impl CallId {
    /// Returns the id of call `index` of the transaction `transaction_id`.
    pub fn new(transaction_id: TransactionId, index: u8) -> Self {
        let mut bytes = [index; 33];
        bytes[..32].copy_from_slice(&transaction_id.0);
        Self(bytes)
    }

    /// Returns the id of the transaction that drew.
    pub fn transaction_id(&self) -> TransactionId {
        TransactionId(std::array::from_fn(|index| self.0[index]))
    }

    /// Returns the call's index among that transaction's calls.
    pub fn index(&self) -> u8 {
        self.0[32]
    }
}

/// A call that a contract made after a draw.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct DeferredCall {
    /// The contract to call.
    pub contract: Name,
    /// The action to run.
    pub action: Name,
    /// The action's Borsh-encoded arguments.
    pub args: Vec<u8>,
}

/// The result of a call's first attempt, which runs right after the action that drew.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CallReceipt {
    /// The call.
    pub call: DeferredCall,
    /// `None` if it executed. Otherwise it wrote nothing and is owed.
    pub error_code: Option<ErrorCode>,
    /// Its part of [`Receipt::fuel`](crate::Receipt::fuel).
    pub fuel: u64,
    /// The number of its events in [`Receipt::events`](crate::Receipt::events).
    pub event_count: u16,
}

impl CallReceipt {
    /// Returns the outcome, which the error code determines.
    pub fn outcome(&self) -> Outcome {
        Outcome::from_error_code(self.error_code)
    }
}

/// The value under [`state_key::owed_call`](crate::state_key::owed_call).
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct OwedCall {
    /// The format version.
    pub version: Version<1>,
    /// The contract that drew. It is the caller of each attempt, and the record counts against its quota.
    pub debtor: Name,
    /// The sender of the transaction that drew, which `get_sender` returns in each attempt.
    pub sender: Name,
    /// The height of that transaction's block.
    pub height: u64,
    /// The call.
    pub call: DeferredCall,
    /// Why the first attempt failed.
    pub error_code: ErrorCode,
}
