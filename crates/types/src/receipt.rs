//! What a block records about the execution of one transaction.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::Name;

/// One unpredictable value that the producer gave to a contract.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Input {
    /// Microseconds since the Unix epoch.
    Time(u64),
    /// Microseconds of CPU that the transaction had used.
    Cpu(u64),
    /// Bytes derived from the block's seed.
    Random(Vec<u8>),
}

/// A record that a contract emitted.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Event {
    /// The emitting contract.
    pub contract: Name,
    /// The event's name in that contract's ABI.
    pub name: Name,
    /// The Borsh-encoded fields.
    pub data: Vec<u8>,
}

/// The effect of a transaction on state.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    /// Contract writes are kept and the bill is charged.
    Executed,
    /// Contract writes are dropped and the bill is charged.
    Failed,
    /// Nothing is written and nothing is charged.
    Rejected,
}

/// Why a transaction failed or was rejected. The variant index is part of the block format.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, strum::IntoStaticStr,
)]
#[strum(serialize_all = "snake_case")]
pub enum ErrorCode {
    /// `max_cpu_us` exceeds the sender's available allowance.
    AllowanceExceeded,
    /// Arithmetic overflowed in the node or in the contract.
    ArithmeticOverflow,
    /// The meter passed `max_cpu_us`.
    CpuExceeded {
        /// The zero-based index of the checkpoint at which the producer stopped.
        checkpoint_index: u32,
    },
    /// `reserve_fuel` asked for more than `max_cpu_us` covers.
    ReservationExceeded,
    /// A contract aborted.
    Aborted {
        /// The contract that aborted.
        contract: Name,
        /// The contract-defined error number.
        code: u32,
    },
    /// A contract executed `unreachable`, which is how a panic ends.
    Unreachable,
    /// An instruction or a host call addressed bytes outside the contract's memory.
    MemoryOutOfBounds,
    /// An integer division or a conversion from floating point has no result.
    InvalidArithmetic,
    /// An indirect call has a missing target or the wrong type.
    InvalidIndirectCall,
    /// The function calls of the transaction exceed the stack limit.
    StackOverflow,
    /// Too many contracts are on the call stack.
    CallDepthExceeded,
    /// A contract called one that is already on the call stack.
    ReentrantCall,
    /// A contract drew random bytes before `reserve_fuel`.
    DrawWithoutReservation,
    /// A contract other than the top-level one drew random bytes.
    NestedDraw,
    /// A contract called another one after a draw.
    CallAfterDraw,
    /// `get_block_seed` named a height outside the readable range.
    SeedUnavailable,
    /// A row key or value is too long.
    RowLimitExceeded,
    /// A return value or the arguments of a nested call are too long.
    DataLimitExceeded,
    /// There are too many events, or one has an invalid name or too much data.
    EventLimitExceeded,
    /// The input log has too many entries, or a draw is too long.
    InputLimitExceeded,
    /// The contract's code and rows exceed its storage quota.
    QuotaExceeded,
    /// No code is active under the contract's name.
    UnknownContract,
    /// The contract has no such action.
    UnknownAction,
    /// The arguments do not decode or are out of range.
    InvalidArguments,
    /// The sender may not run this system action.
    Unauthorized,
    /// An account with this name exists.
    AccountExists,
    /// The system action names an account that does not exist.
    UnknownAccount,
    /// The deployed module fails validation.
    InvalidModule,
    /// The contract's previous deployment is too recent for this module's compile cost.
    DeploymentTooSoon,
}

impl ErrorCode {
    /// Returns the code as the HTTP API spells it.
    pub fn as_str(&self) -> &'static str {
        self.into()
    }
}

/// The agreed result of one transaction.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Receipt {
    /// `None` if the transaction executed.
    pub error_code: Option<ErrorCode>,
    /// The deterministic work count.
    pub fuel: u64,
    /// The final bill.
    pub cpu_us: u64,
    /// The sender's stored `scaled_usage` after the transaction.
    pub scaled_usage: u128,
    /// The input log.
    pub inputs: Vec<Input>,
    /// The Borsh-encoded return value.
    pub return_value: Vec<u8>,
    /// The emitted events.
    pub events: Vec<Event>,
}

impl Receipt {
    /// Returns the outcome, which the error code determines.
    pub fn outcome(&self) -> Outcome {
        match self.error_code {
            None => Outcome::Executed,
            Some(ErrorCode::AllowanceExceeded | ErrorCode::ArithmeticOverflow) => Outcome::Rejected,
            Some(_) => Outcome::Failed,
        }
    }

    /// Returns what entered the sender's usage window.
    pub fn charged_us(&self) -> u64 {
        if self.outcome() == Outcome::Rejected {
            0
        } else {
            self.cpu_us
        }
    }
}
