//! The calls that contracts schedule for themselves, and the entries that run them.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use crate::{
    ErrorCode, Name, SystemAction, Transaction, TransactionId, TransactionOptions, Version, decode,
    encode,
};

/// The first byte of [`ScheduledCallId::to_record_key`].
pub const SCHEDULED_CALL_PREFIX: u8 = 17;
/// The first byte of [`ScheduledCallId::to_queue_key`].
pub const SCHEDULE_QUEUE_PREFIX: u8 = 18;

/// Identifies a pending call. Scheduling the same id again replaces the call.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ScheduledCallId {
    /// The contract that scheduled the call, runs it and pays for it.
    pub contract: Name,
    /// The action to run.
    pub action: Name,
    /// A number of the contract's choice.
    pub key: u64,
}

impl Transaction {
    /// Returns whether it attempts or postpones a scheduled call. Its sponsor, the contract, pays for
    /// either. Only a block can hold such a transaction, and it has no signature.
    pub fn is_scheduled(&self) -> bool {
        self.sender == Name::SYSTEM && self.options.incarnation.is_some()
    }

    /// Returns whether it is the result of [`Self::create_postponement`].
    pub fn is_postponement(&self) -> bool {
        self.is_scheduled() && self.contract == Name::SYSTEM
    }

    /// Returns the transaction that follows this attempt of a scheduled call if it was rejected, and so
    /// could neither move the call nor pay. Its bill is `attempt_cpu_us`.
    pub fn create_postponement(&self, attempt_id: TransactionId, attempt_cpu_us: u64) -> Self {
        let action = SystemAction::PostponeCall {
            contract: self.contract,
            action: self.action,
            key: self.salt,
            attempt_id,
        };
        Self {
            contract: Name::SYSTEM,
            action: action.name(),
            args: action.encode_args(),
            max_cpu_us: attempt_cpu_us,
            options: self.options.clone(),
            ..*self
        }
    }
}

impl ScheduledCallId {
    /// Returns the id of the call that `transaction` attempts, if it attempts one.
    pub fn of_transaction(transaction: &Transaction) -> Option<Self> {
        (transaction.is_scheduled() && !transaction.is_postponement()).then_some(Self {
            contract: transaction.contract,
            action: transaction.action,
            key: transaction.salt,
        })
    }

    /// Returns the state key of its [`ScheduledCall`].
    pub fn to_record_key(&self) -> Bytes {
        let key = self.key.to_be_bytes();
        encode(&(SCHEDULED_CALL_PREFIX, self.contract, self.action, key)).into()
    }

    /// Returns the state key, with an empty value, that orders the call within its contract's queue.
    pub fn to_queue_key(&self, due_slot: u64) -> Bytes {
        let position = (due_slot.to_be_bytes(), self.action, self.key.to_be_bytes());
        encode(&(SCHEDULE_QUEUE_PREFIX, self.contract, position)).into()
    }

    /// Returns the id and the due slot in a key from [`Self::to_queue_key`].
    pub fn from_queue_key(state_key: &[u8]) -> Option<(Self, u64)> {
        let (_, contract, due_slot, action, key): (u8, _, _, _, _) = decode(state_key).ok()?;
        let id = Self {
            contract,
            action,
            key: u64::from_be_bytes(key),
        };
        Some((id, u64::from_be_bytes(due_slot)))
    }

    /// Returns the transaction that runs the call with `args` in the block at `slot`. No account has
    /// the name of its sender, so no signed transaction can have its id.
    pub fn to_transaction(
        &self,
        args: Vec<u8>,
        max_cpu_us: u64,
        slot: u64,
        incarnation: u32,
    ) -> Transaction {
        Transaction {
            sender: Name::SYSTEM,
            contract: self.contract,
            action: self.action,
            args,
            max_cpu_us,
            expiry_slot: slot,
            salt: self.key,
            options: TransactionOptions {
                sponsor: Some(self.contract),
                incarnation: Some(incarnation),
                ..TransactionOptions::default()
            },
        }
    }
}

/// A call that has not taken effect yet.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ScheduledCall {
    /// The format version.
    pub version: Version<1>,
    /// The first slot whose block can run it.
    pub due_slot: u64,
    /// The action's Borsh-encoded arguments.
    pub args: Vec<u8>,
    /// `None` until an attempt fails.
    pub failure: Option<ScheduledCallFailure>,
}

/// The latest failed attempt of a [`ScheduledCall`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ScheduledCallFailure {
    /// The number of attempts so far.
    pub attempt_count: u32,
    /// The id of the attempt's receipt.
    pub transaction_id: TransactionId,
    /// Why it failed.
    pub error_code: ErrorCode,
}
