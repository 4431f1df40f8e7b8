//! What a block records about the execution of one transaction.

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::encoding::{create_decode_error, read_extension};
use crate::{CallReceipt, Name};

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

impl Outcome {
    /// Returns the outcome of a transaction or a call that ended with `error_code`.
    pub fn from_error_code(error_code: Option<ErrorCode>) -> Self {
        match error_code {
            None => Self::Executed,
            Some(
                ErrorCode::AllowanceExceeded
                | ErrorCode::ArithmeticOverflow
                | ErrorCode::AbiMismatch,
            ) => Self::Rejected,
            Some(_) => Self::Failed,
        }
    }
}

/// Why a transaction failed or was rejected. The variant index is part of the block format.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, strum::IntoStaticStr,
)]
#[strum(serialize_all = "snake_case")]
pub enum ErrorCode {
    /// `max_cpu_us` exceeds the payer's available allowance, or the player's with its sponsor.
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
    /// The run took far more real time than its fuel stands for. The codes from here on need
    /// protocol version 2.
    TimeExceeded {
        /// The zero-based index of the checkpoint at which the producer stopped.
        checkpoint_index: u32,
    },
    /// The charge for bytes, cold keys and compilation passed `max_cpu_us`.
    ResourcesExceeded,
    /// The arguments were encoded for an ABI under which they meant something else.
    AbiMismatch,
    /// The contract is paused.
    ContractPaused,
    /// The sender has used its role as often as it may for now.
    RoleLimitExceeded,
    /// The producers, the parameters or the schedule have changed since the action was prepared.
    StaleEpochChange,
    /// `retry_call` or `cancel_call` names a call that is not owed, or `cancel_scheduled_call` one that
    /// is not pending. It needs protocol version 3.
    CallNotOwed,
    /// The account has changed since the action was prepared. It needs protocol version 4.
    StaleAccountChange,
    /// The account would have more than 32 keys, or 128 entries in their scopes. It needs protocol version 5.
    TooManyKeys,
    /// The reservation for a draw, or the modules of the calls after it, exceed the contract's draw
    /// limit. It needs protocol version 5.
    DrawLimitExceeded,
    /// A call other than the last of its transaction drew random bytes. It needs protocol version 5.
    DrawBeforeLastCall,
    /// A scheduled call drew random bytes. It needs protocol version 5.
    ScheduledDraw,
    /// A contract deferred a draw, but the producers have no draw keys. It needs protocol version 5.
    DrawKeysMissing,
    /// The settlement of a ticket read a clock, the height or a block's seed, or reserved fuel.
    ForbiddenInSettlement,
    /// A scheduled call deferred a draw shortly before its contract's upgrade. It needs protocol version 6.
    UpgradePending,
}

impl ErrorCode {
    /// Returns the code as the HTTP API spells it.
    pub fn as_str(&self) -> &'static str {
        self.into()
    }
}

/// A call after a draw that failed. Only its own effects were dropped.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FailedCall {
    /// Its zero-based index among the calls after the draw.
    pub index: u8,
    /// Why it failed.
    pub error_code: ErrorCode,
}

/// The result of a [`LeadingCall`](crate::LeadingCall) in a transaction that executed.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LeadingResult {
    /// The Borsh-encoded return value.
    pub return_value: Vec<u8>,
    /// The number of its events in [`Receipt::events`], where those of the leading calls come first.
    pub event_count: u16,
}

/// The agreed result of one transaction.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Receipt {
    /// `None` if the transaction executed.
    pub error_code: Option<ErrorCode>,
    /// The deterministic work count.
    pub fuel: u64,
    /// The final bill.
    pub cpu_us: u64,
    /// The payer's stored `scaled_usage` after the transaction.
    pub scaled_usage: u128,
    /// The input log.
    pub inputs: Vec<Input>,
    /// The Borsh-encoded return value of the last call.
    pub return_value: Vec<u8>,
    /// The emitted events.
    pub events: Vec<Event>,
    /// The charge for bytes, cold keys and compilation, which is the lowest bill. This field and the
    /// following are empty in protocol version 1.
    pub resource_us: u32,
    /// The distinct keys that the contracts accessed, except one that differs from the key
    /// accessed just before it only in its last byte.
    pub cold_key_count: u32,
    /// The calls after a draw that failed, in protocol version 2. See [`Self::iter_failed_calls`].
    pub failed_calls: Vec<FailedCall>,
    /// The calls after a draw, from protocol version 3 on. Their events are the last of `events`.
    pub calls: Vec<CallReceipt>,
    /// Whether the sponsor was charged `resource_us`, which exceeds the bill. It needs protocol version 5.
    pub has_overdraft: bool,
    /// One result for each call but the last, if the transaction executed.
    pub leading_results: Box<[LeadingResult]>,
    /// Which of several calls caused `error_code`. It is `None` if the transaction as a whole did.
    pub failed_call_index: Option<u8>,
}

/// Format 1 starts with the tag of `error_code`, so that byte holds the format too.
const HAS_ERROR: u8 = 1;
const HAS_EXTENSION: u8 = 2;
const HAS_CALLS: u8 = 4;
const HAS_OVERDRAFT: u8 = 8;
/// `failed_call_index` follows if there is an error, and otherwise `leading_results`.
const HAS_SEVERAL_CALLS: u8 = 16;

impl BorshSerialize for Receipt {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        let has_extension = (
            self.resource_us,
            self.cold_key_count,
            self.failed_calls.len(),
        ) != (0, 0, 0);
        let error_flag = self.error_code.map_or(0, |_| HAS_ERROR);
        let extension_flag = if has_extension { HAS_EXTENSION } else { 0 };
        let calls_flag = if self.calls.is_empty() { 0 } else { HAS_CALLS };
        let overdraft_flag = if self.has_overdraft { HAS_OVERDRAFT } else { 0 };
        let has_several_calls = match self.error_code {
            Some(_) => self.failed_call_index.is_some(),
            None => !self.leading_results.is_empty(),
        };
        let several_flag = if has_several_calls {
            HAS_SEVERAL_CALLS
        } else {
            0
        };
        (error_flag | extension_flag | calls_flag | overdraft_flag | several_flag)
            .serialize(writer)?;
        if let Some(error_code) = self.error_code {
            error_code.serialize(writer)?;
        }
        (self.fuel, self.cpu_us, self.scaled_usage).serialize(writer)?;
        (&self.inputs, &self.return_value, &self.events).serialize(writer)?;
        if has_extension {
            (self.resource_us, self.cold_key_count, &self.failed_calls).serialize(writer)?;
        }
        if !self.calls.is_empty() {
            self.calls.serialize(writer)?;
        }
        match self.error_code.and(self.failed_call_index) {
            Some(index) => index.serialize(writer),
            None if has_several_calls => self.leading_results.serialize(writer),
            None => Ok(()),
        }
    }
}

impl BorshDeserialize for Receipt {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let flags = u8::deserialize_reader(reader)?;
        if flags > HAS_ERROR | HAS_EXTENSION | HAS_CALLS | HAS_OVERDRAFT | HAS_SEVERAL_CALLS {
            return Err(create_decode_error(format!(
                "unsupported receipt flags {flags}"
            )));
        }
        let error_code = (flags & HAS_ERROR != 0)
            .then(|| ErrorCode::deserialize_reader(reader))
            .transpose()?;
        let (fuel, cpu_us, scaled_usage, inputs, return_value, events) =
            BorshDeserialize::deserialize_reader(reader)?;
        let (resource_us, cold_key_count, failed_calls) = match flags & HAS_EXTENSION {
            0 => Default::default(),
            _ => read_extension(reader)?,
        };
        let calls = match flags & HAS_CALLS {
            0 => Vec::new(),
            _ => read_extension(reader)?,
        };
        let (leading_results, failed_call_index) = match (flags & HAS_SEVERAL_CALLS, error_code) {
            (0, _) => Default::default(),
            (_, Some(_)) => (Box::default(), Some(u8::deserialize_reader(reader)?)),
            (_, None) => (read_extension(reader)?, None),
        };
        Ok(Self {
            error_code,
            fuel,
            cpu_us,
            scaled_usage,
            inputs,
            return_value,
            events,
            resource_us,
            cold_key_count,
            failed_calls,
            calls,
            has_overdraft: flags & HAS_OVERDRAFT != 0,
            leading_results,
            failed_call_index,
        })
    }
}

impl Receipt {
    /// The encoded length in format 2 of a receipt with no error, inputs or outputs.
    pub const EMPTY_BYTES: u64 = 57;

    /// Returns the outcome, which the error code determines.
    pub fn outcome(&self) -> Outcome {
        Outcome::from_error_code(self.error_code)
    }

    /// Returns the calls after a draw, each with its index and its events.
    pub fn iter_calls(&self) -> impl Iterator<Item = (u8, &CallReceipt, &[Event])> {
        let event_counts = self.calls.iter().map(|call| usize::from(call.event_count));
        let first_index = event_counts.fold(self.events.len(), usize::saturating_sub);
        let mut remaining = &self.events[first_index..];
        (self.calls.iter().zip(0..=u8::MAX)).map(move |(call, index)| {
            let events = remaining.split_off(..usize::from(call.event_count));
            (index, call, events.unwrap_or_default())
        })
    }

    /// Returns the calls after a draw that did not execute, under any protocol version.
    pub fn iter_failed_calls(&self) -> impl Iterator<Item = FailedCall> {
        let owed_calls = (self.calls.iter().zip(0..=u8::MAX)).filter_map(|(call, index)| {
            (call.error_code).map(|error_code| FailedCall { index, error_code })
        });
        self.failed_calls.iter().copied().chain(owed_calls)
    }

    /// Sets `error_code` and drops what only a success keeps. A new code is that of the whole transaction.
    pub fn record_failure(&mut self, error_code: ErrorCode) {
        if self.error_code.replace(error_code) != Some(error_code) {
            self.failed_call_index = None;
        }
        self.return_value.clear();
        self.events.clear();
        self.failed_calls.clear();
        self.calls.clear();
        self.leading_results = Box::default();
    }

    /// Returns what entered the payer's usage window.
    pub fn charged_us(&self) -> u64 {
        match self.outcome() {
            Outcome::Rejected => 0,
            _ if self.has_overdraft => self.resource_us.into(),
            _ => self.cpu_us,
        }
    }
}
