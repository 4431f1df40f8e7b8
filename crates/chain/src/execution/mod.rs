//! The execution of one transaction, written once for every input source.
//!
//! It has two phases. *Running* the action yields uncommitted writes and a bill. *Settling*
//! applies the storage quota, charges the sender and creates the receipt. Many transactions share a
//! contract's storage counter, so one that changes it is settled only at its turn in the block.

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
    Account, EpochConfig, ErrorCode, LocalFault, Name, Receipt, Rules, SignedTransaction,
};
use meterchain_vm::fuel::compute_transaction_fuel;
use meterchain_vm::{Call, Engine, Execution, Host};

use self::host::TransactionHost;
use self::meter::Meter;
use self::settlement::Settlement;
pub(crate) use self::system::create_account;
use crate::RecentHistory;
use crate::block_state::{BlockState, BlockWrites};
use crate::transaction_state::{PendingWrites, TransactionState};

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
    /// The rules of the block's protocol version.
    pub rules: &'static Rules,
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
pub struct TransactionOutput<W = WriteSet> {
    /// The receipt.
    pub receipt: Receipt,
    /// The changes to state, the charge to the sender included.
    pub writes: W,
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

/// The result of [`run_transaction`], whose writes are in the [`TransactionState`].
pub(crate) struct TransactionRun {
    receipt: Receipt,
    reserved_fuel: Option<u64>,
    deferred_settlement: Option<Box<Settlement>>,
}

impl TransactionRun {
    /// Completes the transaction. `state` holds its writes over those of all earlier transactions.
    pub fn into_output(
        mut self,
        mut state: TransactionState<'_>,
    ) -> Result<TransactionOutput<PendingWrites>, LocalFault> {
        if let Some(settlement) = self.deferred_settlement {
            settlement.apply_to(&mut state, &mut self.receipt)?;
        }
        Ok(TransactionOutput {
            receipt: self.receipt,
            writes: state.writes,
            reserved_fuel: self.reserved_fuel,
        })
    }
}

/// Executes `transaction`, which has passed R2, on `state`. `sender` is its account in `state`.
pub fn execute_transaction<S: InputSource>(
    environment: &Environment<'_>,
    state: &impl StateReader,
    transaction: &SignedTransaction,
    sender: Account,
    source: S,
) -> Result<TransactionOutput, ExecutionError<S::Error>> {
    let writes = BlockWrites::new(0);
    let mut state = TransactionState::new(
        BlockState {
            parent: state,
            writes: &writes,
        },
        None,
    );
    let output = run_transaction(environment, &mut state, transaction, sender, source)?
        .into_output(state)?;
    output.writes.commit_to(&writes.map);
    Ok(TransactionOutput {
        receipt: output.receipt,
        writes: writes.to_write_set(),
        reserved_fuel: output.reserved_fuel,
    })
}

/// The part of [`execute_transaction`] that may run before the transaction's turn.
pub(crate) fn run_transaction<S: InputSource>(
    environment: &Environment<'_>,
    state: &mut TransactionState<'_>,
    transaction: &SignedTransaction,
    sender: Account,
    source: S,
) -> Result<TransactionRun, ExecutionError<S::Error>> {
    let mut storage_deltas = BTreeMap::new();
    let (mut receipt, reserved_fuel) = match check_allowance(&sender, transaction, environment.slot)
    {
        Ok(()) => run_action(environment, state, &mut storage_deltas, transaction, source)?,
        Err(code) => {
            let receipt = Receipt {
                error_code: Some(code),
                fuel: compute_transaction_fuel(transaction.as_bytes().len()),
                inputs: source.into_inputs().map_err(ExecutionError::Input)?,
                ..Receipt::default()
            };
            (receipt, None)
        }
    };
    let settlement = Settlement {
        slot: environment.slot,
        sender_name: transaction.sender,
        sender,
        storage_deltas,
    };
    let deferred_settlement = if settlement.storage_deltas.is_empty() {
        settlement.apply_to(state, &mut receipt)?;
        None
    } else {
        Some(Box::new(settlement))
    };
    Ok(TransactionRun {
        receipt,
        reserved_fuel,
        deferred_settlement,
    })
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

/// Returns the unsettled receipt and the reserved fuel.
fn run_action<S: InputSource>(
    environment: &Environment<'_>,
    state: &mut TransactionState<'_>,
    storage_deltas: &mut BTreeMap<Name, i64>,
    transaction: &SignedTransaction,
    source: S,
) -> Result<(Receipt, Option<u64>), ExecutionError<S::Error>> {
    let call = Call {
        rules: environment.rules,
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
        storage_deltas,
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
    Ok((receipt, reserved_fuel))
}
