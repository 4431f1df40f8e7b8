//! The execution of one transaction, written once for every input source.
//!
//! It has two phases. *Running* the action yields uncommitted writes and a bill. *Settling*
//! applies the storage quota, charges the sender and creates the receipt. Only settling touches
//! the counters that many transactions share, so actions can run in parallel.

mod host;
mod meter;
mod settlement;
mod system;

use std::collections::BTreeMap;
use std::convert::Infallible;

use meterchain_metering::window::compute_usage;
use meterchain_metering::{FuelBand, InputSource};
use meterchain_state::{StateReader, WriteSet};
use meterchain_types::{
    Account, EpochConfig, ErrorCode, LocalFault, Name, Receipt, SignedTransaction,
};
use meterchain_vm::fuel::compute_transaction_fuel;
use meterchain_vm::{Call, Engine, Execution, Host};

use self::host::TransactionHost;
use self::meter::Meter;
use self::settlement::settle_transaction;
pub(crate) use self::system::create_account;
use crate::RecentHistory;

/// Runs contract calls. A tracer implements it by wrapping `host` and delegating to an [`Engine`].
pub trait ContractRunner: Sync {
    /// See [`Engine::call`].
    fn run_call(&self, host: &mut dyn Host, call: Call<'_>) -> Result<Execution, LocalFault>;
}

impl ContractRunner for Engine {
    fn run_call(&self, host: &mut dyn Host, call: Call<'_>) -> Result<Execution, LocalFault> {
        self.call(host, call)
    }
}

/// What is equal for all transactions of one block.
#[derive(Clone, Copy)]
pub struct Environment<'a> {
    /// The contract engine.
    pub runner: &'a dyn ContractRunner,
    /// The block's epoch.
    pub epoch: &'a EpochConfig,
    /// The history as of the block's parent.
    pub history: &'a RecentHistory,
    /// The block's height.
    pub height: u64,
    /// The block's slot.
    pub slot: u64,
}

/// The result of one transaction. Nothing has been written yet.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct TransactionOutput {
    /// The receipt.
    pub receipt: Receipt,
    /// The changes to state, the charge to the sender included.
    pub writes: WriteSet,
    /// The highest total fuel that the top-level contract reserved.
    pub reserved_fuel: Option<u64>,
}

/// Why a transaction has no receipt.
#[derive(Debug, thiserror::Error)]
pub enum ExecutionError<E> {
    /// The input source failed.
    #[error(transparent)]
    Input(E),
    /// This node failed.
    #[error(transparent)]
    Fault(#[from] LocalFault),
}

impl From<ExecutionError<Infallible>> for LocalFault {
    fn from(ExecutionError::Fault(fault): ExecutionError<Infallible>) -> Self {
        fault
    }
}

/// The result of an action, before settlement.
#[derive(Default)]
pub(crate) struct ActionOutput {
    pub unsettled: TransactionOutput,
    /// The change in the bytes that count against each contract's quota.
    storage_deltas: BTreeMap<Name, i64>,
}

/// Executes `transaction`, which has passed R2, on `state`. `sender` is its account in `state`.
pub fn execute_transaction<S: InputSource>(
    environment: &Environment<'_>,
    state: &impl StateReader,
    transaction: &SignedTransaction,
    sender: Account,
    source: S,
) -> Result<TransactionOutput, ExecutionError<S::Error>> {
    complete_transaction(environment, state, transaction, sender, source, None)
}

/// [`execute_transaction`], given the `action` output if [`run_action`] has already computed it.
pub(crate) fn complete_transaction<S: InputSource>(
    environment: &Environment<'_>,
    state: &impl StateReader,
    transaction: &SignedTransaction,
    sender: Account,
    source: S,
    action: Option<ActionOutput>,
) -> Result<TransactionOutput, ExecutionError<S::Error>> {
    let action = match check_allowance(&sender, transaction, environment.slot) {
        Ok(()) => action.map_or_else(|| run_action(environment, state, transaction, source), Ok)?,
        Err(code) => {
            let receipt = Receipt {
                error_code: Some(code),
                fuel: compute_transaction_fuel(transaction.as_bytes().len()),
                inputs: source.into_inputs().map_err(ExecutionError::Input)?,
                ..Receipt::default()
            };
            ActionOutput {
                unsettled: TransactionOutput {
                    receipt,
                    ..Default::default()
                },
                ..Default::default()
            }
        }
    };
    Ok(settle_transaction(
        state,
        environment.slot,
        &transaction.sender,
        sender,
        action,
    )?)
}

/// R9: "A transaction is `rejected: allowance_exceeded` exactly when `max_cpu_us` exceeds its
/// sender's available allowance."
pub(crate) fn check_allowance(
    sender: &Account,
    transaction: &SignedTransaction,
    slot: u64,
) -> Result<(), ErrorCode> {
    if transaction.max_cpu_us > compute_usage(&sender.window, slot)?.available_us {
        return Err(ErrorCode::AllowanceExceeded);
    }
    Ok(())
}

pub(crate) fn run_action<S: InputSource>(
    environment: &Environment<'_>,
    state: &impl StateReader,
    transaction: &SignedTransaction,
    source: S,
) -> Result<ActionOutput, ExecutionError<S::Error>> {
    let call = Call {
        sender: &transaction.sender,
        contract: &transaction.contract,
        action: transaction.action.as_str(),
        args: &transaction.args,
        height: environment.height,
        slot: environment.slot,
        initial_fuel: compute_transaction_fuel(transaction.as_bytes().len()),
    };
    let meter = Meter::start(
        source,
        FuelBand::new(&environment.epoch.parameters),
        transaction.max_cpu_us,
    );
    let mut host = TransactionHost {
        environment,
        state,
        meter,
        writes: WriteSet::new(),
        storage_deltas: BTreeMap::new(),
        latest_read: None,
        scan_index: None,
    };
    let execution = if transaction.contract == Name::SYSTEM {
        system::run_system_action(&mut host, transaction, call.initial_fuel)?
    } else {
        environment.runner.run_call(&mut host, call)?
    };
    let reserved_fuel = execution.reserved_fuel;
    let receipt = host
        .meter
        .into_receipt(execution)
        .map_err(ExecutionError::Input)?;
    Ok(ActionOutput {
        unsettled: TransactionOutput {
            receipt,
            writes: host.writes,
            reserved_fuel,
        },
        storage_deltas: host.storage_deltas,
    })
}
