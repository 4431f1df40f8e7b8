//! Calls after a draw. Each is a transaction of its own, which stays owed until it succeeds.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::byte_array::define_byte_array;
use crate::{ErrorCode, Hash, Name, Outcome, TransactionId, Version};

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

/// The value under [`state_key::owed_call_digest`](crate::state_key::owed_call_digest). It stands for
/// all owed calls of one transaction, where their debtor has no room for them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct OwedCallDigest {
    /// The format version.
    pub version: Version<1>,
    /// See [`OwedCall::debtor`].
    pub debtor: Name,
    /// See [`OwedCall::sender`].
    pub sender: Name,
    /// See [`OwedCall::height`].
    pub height: u64,
    /// The result of [`CallProof::hash_calls`].
    pub calls_hash: Hash,
    /// Bit `i` is set while call `i` is owed.
    pub owed_mask: u128,
}

impl OwedCallDigest {
    /// Returns the bit of call `index` in `owed_mask`, or 0 if no transaction has that many calls.
    pub fn get_bit(index: u8) -> u128 {
        1_u128.checked_shl(index.into()).unwrap_or(0)
    }

    /// Returns whether call `index` is owed.
    pub fn is_owed(&self, index: u8) -> bool {
        self.owed_mask & Self::get_bit(index) != 0
    }
}

/// What `retry_call` must supply for a call of an [`OwedCallDigest`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CallProof {
    call: DeferredCall,
    /// Of all calls of its transaction, in order.
    call_hashes: Vec<Hash>,
}

fn hash_call(call: &DeferredCall) -> Hash {
    Hash::of_value("meterchain/call/v1", call)
}

fn list_call_hashes(receipts: &[CallReceipt]) -> Vec<Hash> {
    Vec::from_iter(receipts.iter().map(|receipt| hash_call(&receipt.call)))
}

fn combine_call_hashes(call_hashes: &[Hash]) -> Hash {
    Hash::of_value("meterchain/calls/v1", &call_hashes)
}

impl CallProof {
    /// Returns the proof of call `index` among the calls of `receipts`, if there is one.
    pub fn new(receipts: &[CallReceipt], index: u8) -> Option<Self> {
        Some(Self {
            call: receipts.get(usize::from(index))?.call.clone(),
            call_hashes: list_call_hashes(receipts),
        })
    }

    /// Returns the hash that commits to the calls of `receipts`.
    pub fn hash_calls(receipts: &[CallReceipt]) -> Hash {
        combine_call_hashes(&list_call_hashes(receipts))
    }

    /// Returns the call if it is number `index` of those that `calls_hash` commits to.
    pub fn verify(self, calls_hash: Hash, index: u8) -> Option<DeferredCall> {
        let is_listed = self.call_hashes.get(usize::from(index)) == Some(&hash_call(&self.call));
        (is_listed && combine_call_hashes(&self.call_hashes) == calls_hash).then_some(self.call)
    }
}
