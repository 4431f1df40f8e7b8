//! The messages between [`TestChain`](super::TestChain) and `meterchain contract harness`.
//!
//! A frame is a `u32` length and a Borsh value. The harness starts by sending [`VERSION`]. Each
//! request is a [`RequestKind`] frame and a payload frame, and gets one frame in response.

#![allow(
    missing_docs,
    reason = "these types are internal to the SDK and the binary"
)]

use std::io::{self, Read, Write};
use std::string::String;
use std::vec;
use std::vec::Vec;

use super::{Bill, EmittedEvent, FailedCall, Outcome, SigningKey};
use crate::{Data, Name};

/// Changes whenever an existing message does.
pub const VERSION: u32 = 2;

/// The environment variable with the path of the `meterchain` binary.
pub const BINARY_VARIABLE: &str = "METERCHAIN_TEST_BINARY";
/// The environment variable with the path of the module under test.
pub const MODULE_VARIABLE: &str = "METERCHAIN_TEST_MODULE";
/// The environment variable with the name of the contract under test.
pub const CONTRACT_VARIABLE: &str = "METERCHAIN_TEST_CONTRACT";

#[derive(Data)]
pub enum RequestKind {
    /// [`Deployment`]; the response is the validation error, an `Option<String>`.
    Deploy,
    /// [`Row`] without a value; the response is an `Option<Vec<u8>>`.
    GetRow,
    /// [`Row`]; the response is `()`.
    SetRow,
    /// [`Transaction`]; the response is an [`Execution`].
    Execute,
    /// [`Name`]; the response is `()`.
    CreateAccount,
    /// `()`; the response is the [`Diagnostics`] of the latest transaction.
    GetDiagnostics,
    /// [`DrawLimit`]; the response is `()`.
    SetDrawLimit,
    /// [`Blocks`]; the response is a `Vec` of [`ScheduledExecution`].
    RunScheduledCalls,
    /// [`ScheduledCallId`]; the response is the due slot, an `Option<u64>`.
    GetDueSlot,
    /// [`Pause`]; the response is `()`.
    SetPaused,
    /// [`Envelope`], which applies to the next `Execute`; the response is `()`.
    SetEnvelope,
    /// `()`; the response is the `failed_call_index` of the latest transaction, an `Option<u8>`.
    GetFailedCallIndex,
    /// [`Settlement`]; the response is the action and its [`Execution`], if there is a ticket.
    SettleTicket,
    /// The file's path, a `String`; the response is a [`LoadResult`].
    LoadSnapshot,
    /// `()`; the response is the [`Bill`] of the latest transaction.
    GetBill,
    /// `()`; the response is the contract behind each `abort_code` since the previous such request, a
    /// `Vec<Name>`.
    TakeAbortingContracts,
}

#[derive(Data)]
pub struct Position {
    pub height: u64,
    pub time_us: u64,
}

#[derive(Data)]
pub enum LoadResult {
    /// The block after the snapshot's.
    Loaded(Position),
    Failed(String),
}

#[derive(Data)]
pub struct Deployment {
    pub contract: Name,
    pub code: Vec<u8>,
}

#[derive(Data)]
pub struct DrawLimit {
    pub contract: Name,
    pub fuel: u64,
}

#[derive(Data)]
pub struct Pause {
    pub contract: Name,
    pub is_paused: bool,
}

/// The `count` blocks after the one at `height` and `time_us`.
#[derive(Data)]
pub struct Blocks {
    pub height: u64,
    pub time_us: u64,
    pub seed: u64,
    pub count: u64,
}

#[derive(Data)]
pub struct ScheduledCallId {
    pub contract: Name,
    pub action: Name,
    pub key: u64,
}

#[derive(Data)]
pub struct ScheduledExecution {
    pub id: ScheduledCallId,
    pub height: u64,
    pub execution: Execution,
    pub diagnostics: Diagnostics,
    pub bill: Bill,
}

#[derive(Data)]
pub struct Row {
    pub contract: Name,
    pub key: Vec<u8>,
    pub value: Vec<u8>,
}

#[derive(Data, Default)]
pub struct Script {
    pub times_us: Vec<u64>,
    pub cpu_readings_us: Vec<u64>,
    pub random_bytes: Vec<u8>,
}

#[derive(Data)]
pub struct Transaction {
    pub sender: Name,
    pub contract: Name,
    pub action: String,
    pub args: Vec<u8>,
    pub max_cpu_us: Option<u64>,
    pub height: u64,
    pub time_us: u64,
    /// Determines the block seeds and the draws that are not scripted.
    pub seed: u64,
    pub script: Script,
}

#[derive(Data, Clone)]
pub struct LeadingCall {
    pub contract: Name,
    pub action: String,
    pub args: Vec<u8>,
}

#[derive(Data, Clone, Default)]
pub struct Envelope {
    pub leading_calls: Vec<LeadingCall>,
    pub key: SigningKey,
    pub sponsored_calls: Option<Vec<String>>,
}

/// `return_value` is the concatenation of those of all calls, which encodes their tuple.
#[derive(Data)]
pub struct Settlement {
    pub contract: Name,
    pub height: u64,
    pub time_us: u64,
    pub seed: u64,
    pub script: Script,
}

#[derive(Data)]
pub struct Execution {
    pub outcome: Outcome,
    pub error_code: Option<String>,
    pub abort_code: Option<u32>,
    pub abort_name: Option<String>,
    pub fuel: u64,
    pub return_value: Vec<u8>,
    pub events: Vec<EmittedEvent>,
    pub warnings: Vec<String>,
}

#[derive(Data, Default)]
pub struct Diagnostics {
    pub logs: Vec<String>,
    pub failed_calls: Vec<FailedCall>,
}

pub fn write_frame(writer: &mut impl Write, value: &impl Data) -> io::Result<()> {
    writer.write_all(&value.to_bytes().to_bytes())?;
    writer.flush()
}

pub fn read_frame<T: Data>(reader: &mut impl Read) -> io::Result<T> {
    let mut length = [0; 4];
    reader.read_exact(&mut length)?;
    let mut bytes = vec![0; u32::from_le_bytes(length) as usize];
    reader.read_exact(&mut bytes)?;
    T::from_bytes(&bytes).ok_or_else(|| io::ErrorKind::InvalidData.into())
}
