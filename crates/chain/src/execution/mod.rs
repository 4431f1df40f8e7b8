//! The execution of one transaction, written once for every input source.
//!
//! It has two phases. *Running* the action yields uncommitted writes and a bill. *Settling*
//! applies the storage quota, charges the payer and creates the receipt. Many transactions share a
//! contract's storage counter or a sponsor's window, so a change to either is only recorded as a
//! [sum](crate::shared_sums).

mod allowance;
mod host;
mod key_index;
mod meter;
mod owed_call;
mod required_cost;
mod resources;
mod revocation;
mod scheduled_call;
mod settlement;
mod settlement_budget;
mod stop_guard;
mod system;
mod ticket;

use std::collections::BTreeMap;
use std::convert::Infallible;

use meterchain_metering::window::WindowOverflow;
use meterchain_metering::{FuelBand, InputSource};
use meterchain_state::{StateReader, WriteSet};
use meterchain_types::state_key::{ACCOUNT_PREFIX, with_name_key};
use meterchain_types::{
    Account, EpochConfig, ErrorCode, LocalFault, Name, Outcome, PasskeyPrice, Receipt,
    ResourceCost, Rules, ScheduledCallId, SignedTransaction, Transaction,
};
use meterchain_vm::{Call, CodeUse, Engine, Execution, Halt, Host, LogEntry, ResourceCharge};
use parking_lot::Mutex;

pub(crate) use self::allowance::{
    PayerWindows, check_policy, compute_available_us, compute_repayment_us,
    find_sponsored_unpaid_us, select_unpaid_us,
};
use self::host::TransactionHost;
use self::meter::Meter;
use self::required_cost::{compute_required_cost, describe_draw};
pub(crate) use self::resources::ResourceCounter;
pub(crate) use self::revocation::is_exempt_revocation;
use self::settlement::{Settlement, StorageDeltas};
pub(crate) use self::settlement_budget::has_allowance;
use self::settlement_budget::{SettlementBudget, charge_contract, get_postponed_charge_us};
use self::stop_guard::StopGuard;
pub(crate) use self::system::create_account;
pub(crate) use self::ticket::check_draw_entry;
use crate::RecentHistory;
use crate::abi_check::find_abi_mismatch;
use crate::block_state::{BlockState, BlockWrites};
use crate::shared_sums::AllowanceCheck;
use crate::transaction_state::TransactionState;

/// Runs contract calls. A tracer implements it by wrapping `host` and delegating to an [`Engine`].
pub trait ContractRunner: Sync {
    /// See [`Engine::call`].
    fn run_call(&self, host: &mut dyn Host, call: Call<'_>) -> Result<Execution, LocalFault>;

    /// Offers a profiler what [`Host::list_resource_charges`] gives once the receipt is complete.
    fn record_final_charges(&self, _list_charges: &dyn Fn() -> Vec<ResourceCharge>) {}
}

impl ContractRunner for Engine {
    fn run_call(&self, host: &mut dyn Host, call: Call<'_>) -> Result<Execution, LocalFault> {
        self.call(host, call)
    }
}

/// Keeps the messages of the calls that it passes on.
struct LoggingRunner<'a> {
    runner: &'a dyn ContractRunner,
    logs: Mutex<Vec<LogEntry>>,
}

impl ContractRunner for LoggingRunner<'_> {
    fn run_call(&self, host: &mut dyn Host, mut call: Call<'_>) -> Result<Execution, LocalFault> {
        call.collects_logs = true;
        let mut execution = self.runner.run_call(host, call)?;
        self.logs.lock().append(&mut execution.logs);
        Ok(execution)
    }

    fn record_final_charges(&self, list_charges: &dyn Fn() -> Vec<ResourceCharge>) {
        self.runner.record_final_charges(list_charges);
    }
}

/// Returns the fuel that `transaction` uses before its action runs.
pub fn compute_transaction_fuel(rules: &Rules, transaction: &SignedTransaction) -> u64 {
    let passkey_fuel = sum_passkey_prices(rules, transaction).fuel;
    let fuel = (rules.engine.fuel.transaction).compute_fuel(transaction.as_bytes().len());
    fuel.saturating_add(passkey_fuel)
}

/// Returns the price of all passkey signatures of `transaction`.
fn sum_passkey_prices(rules: &Rules, transaction: &SignedTransaction) -> PasskeyPrice {
    let count = transaction.count_passkeys().try_into().unwrap_or(u64::MAX);
    let price = rules.passkeys.unwrap_or_default();
    PasskeyPrice {
        charge_us: price.charge_us.saturating_mul(count),
        fuel: price.fuel.saturating_mul(count),
    }
}

/// Returns [`Receipt::failed_call_index`] for a failure in call `index` of `transaction`.
fn to_failed_call_index(transaction: &Transaction, index: usize) -> Option<u8> {
    (index.try_into().ok()).filter(|_| transaction.call_count() > 1)
}

/// Returns whether `transaction` can loop, so that it has the limits of a contract call.
pub(crate) fn is_interruptible(rules: &Rules, transaction: &Transaction) -> bool {
    transaction.contract != Name::SYSTEM || rules.has_isolated_draws && transaction.runs_contract()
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
pub struct TransactionOutput {
    /// The receipt.
    pub receipt: Receipt,
    /// The changes to state, the charge to the sender included.
    pub writes: WriteSet,
    /// The highest total fuel that the top-level contract reserved.
    pub reserved_fuel: Option<u64>,
    /// What a block must have left for this transaction. It does not depend on what was drawn, so
    /// leaving out a transaction that does not fit cancels wins and losses alike.
    pub required_cost: ResourceCost,
    /// The contracts' debug messages. They are not collected while a block is built or replayed.
    pub logs: Vec<LogEntry>,
    /// The work on modules that not every node has compiled. It depends on the code cache.
    pub code_uses: Vec<CodeUse>,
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
#[derive(Default)]
pub(crate) struct TransactionRun {
    pub receipt: Receipt,
    reserved_fuel: Option<u64>,
    pub required_cost: ResourceCost,
    pub code_uses: Vec<CodeUse>,
}

/// Executes `transaction`, which has passed R2, on `state`. `sender` is its account in `state`.
pub fn execute_transaction<S: InputSource>(
    environment: &Environment<'_>,
    state: &impl StateReader,
    transaction: &SignedTransaction,
    sender: Account,
    source: S,
) -> Result<TransactionOutput, ExecutionError<S::Error>> {
    let windows = PayerWindows::read(environment.rules, state, transaction, &sender)?;
    let available_us = compute_available_us(windows, environment.slot);
    execute_with_allowance(
        environment,
        state,
        transaction,
        sender,
        available_us,
        source,
    )
}

/// Like [`execute_transaction`], as if the payer had `available_us`.
pub fn execute_with_allowance<S: InputSource>(
    environment: &Environment<'_>,
    state: &impl StateReader,
    transaction: &SignedTransaction,
    sender: Account,
    available_us: Result<u64, WindowOverflow>,
    source: S,
) -> Result<TransactionOutput, ExecutionError<S::Error>> {
    let runner = LoggingRunner {
        runner: environment.runner,
        logs: Mutex::default(),
    };
    let environment = &Environment {
        runner: &runner,
        ..*environment
    };
    let writes = BlockWrites::new(0);
    let block_state = BlockState::new(state, &writes);
    let mut state = TransactionState::new(block_state, None);
    let output = run_with_allowance(
        environment,
        &mut state,
        transaction,
        sender,
        available_us,
        source,
    )?;
    (writes.log.lock()).commit(block_state, environment.slot, &state.publish_writes(0))?;
    writes.flush_sums();
    Ok(TransactionOutput {
        receipt: output.receipt,
        writes: writes.to_write_set(),
        reserved_fuel: output.reserved_fuel,
        required_cost: output.required_cost,
        logs: runner.logs.into_inner(),
        code_uses: output.code_uses,
    })
}

/// Like [`execute_transaction`], but leaves the writes in `state`.
pub(crate) fn run_transaction<S: InputSource>(
    environment: &Environment<'_>,
    state: &mut TransactionState<'_>,
    transaction: &SignedTransaction,
    sender: Account,
    source: S,
) -> Result<TransactionRun, ExecutionError<S::Error>> {
    let available_us = read_available_us(environment, state, transaction, &sender)?;
    run_with_allowance(
        environment,
        state,
        transaction,
        sender,
        available_us,
        source,
    )
}

/// Returns what the payer has left. Only its comparison with `max_cpu_us` is validated.
pub(crate) fn read_available_us(
    environment: &Environment<'_>,
    state: &TransactionState<'_>,
    transaction: &SignedTransaction,
    sender: &Account,
) -> Result<Result<u64, WindowOverflow>, LocalFault> {
    let windows = PayerWindows::read(environment.rules, &state.ignore_sums(), transaction, sender)?;
    if let (Some(sponsor), Some(windows)) = (&transaction.options.sponsor, &windows) {
        let check = AllowanceCheck {
            account_id: with_name_key(ACCOUNT_PREFIX, sponsor, |key| state.intern_key(key))?,
            max_cpu_us: transaction.max_cpu_us,
        };
        let verdict = check.evaluate(&windows.payer, environment.slot);
        state.sums.borrow_mut().allowance_check = Some((check, verdict));
    }
    Ok(compute_available_us(windows, environment.slot))
}

/// Like [`run_transaction`], with the result of [`read_available_us`].
pub(crate) fn run_with_allowance<S: InputSource>(
    environment: &Environment<'_>,
    state: &mut TransactionState<'_>,
    transaction: &SignedTransaction,
    sender: Account,
    available_us: Result<u64, WindowOverflow>,
    source: S,
) -> Result<TransactionRun, ExecutionError<S::Error>> {
    let is_prepaid = transaction.options.draw.is_some();
    let mut storage_deltas = StorageDeltas::new(is_prepaid);
    let mut code_uses = Vec::new();
    let budget = SettlementBudget::read(environment, state, transaction)?;
    let sponsored_unpaid_us = find_sponsored_unpaid_us(environment.rules, state, transaction)?;
    let terms = BillingTerms {
        unpaid_us: select_unpaid_us(environment.rules, sponsored_unpaid_us, &sender),
        is_exempt: is_exempt_revocation(environment.rules, state, transaction, &sender)?,
        budget,
    };
    let verdict = match check_allowance(available_us, transaction) {
        Ok(()) => match find_abi_mismatch(state, transaction, environment.slot)? {
            Some((index, _)) => Err((
                ErrorCode::AbiMismatch,
                to_failed_call_index(transaction, index),
            )),
            None => Ok(()),
        },
        Err(code) => Err((code, None)),
    };
    let (mut receipt, reserved_fuel, required_cost) = match verdict {
        Ok(()) => run_action(
            environment,
            state,
            &mut storage_deltas,
            &mut code_uses,
            transaction,
            terms,
            source,
        )
        .inspect_err(|_| state.abandoned_code_uses = std::mem::take(&mut code_uses))?,
        Err((code, failed_call_index)) => {
            let receipt = Receipt {
                error_code: Some(code),
                failed_call_index,
                fuel: compute_transaction_fuel(environment.rules, transaction),
                inputs: source.into_inputs().map_err(ExecutionError::Input)?,
                ..Receipt::default()
            };
            let required_cost =
                compute_required_cost(environment.rules, transaction, &receipt, None);
            (receipt, None, required_cost)
        }
    };
    if let Some(budget) = budget {
        let contract = &transaction.contract;
        budget.apply_to(environment, state, contract, &storage_deltas, &mut receipt)?;
    } else if is_prepaid {
        receipt.resource_us = get_postponed_charge_us(transaction);
    }
    let settlement = Settlement {
        slot: environment.slot,
        sender_name: transaction.sender,
        sender,
        sponsor_name: transaction.options.sponsor,
        sponsored_unpaid_us,
        allows_overdraft: environment.rules.has_sender_overdrafts
            || environment.rules.has_sponsor_overdrafts && transaction.options.sponsor.is_some(),
        drops_unpaid: environment.rules.has_sender_overdrafts,
        contract: transaction.contract,
        storage_deltas,
    };
    settlement.apply_to(state, &mut receipt)?;
    if let Some(contract) = transaction.options.sponsor.filter(|_| is_prepaid) {
        charge_contract(state, &contract, environment.slot, &mut receipt)?;
    }
    // A rejection writes nothing, so the block's next entry postpones its call.
    if let (Outcome::Failed, Some(error_code)) = (receipt.outcome(), receipt.error_code)
        && let Some(id) = ScheduledCallId::of_transaction(transaction)
    {
        scheduled_call::postpone_call(environment, state, &id, transaction.id(), error_code)?;
    }
    Ok(TransactionRun {
        receipt,
        reserved_fuel,
        required_cost,
        code_uses,
    })
}

/// R9: "A transaction is `rejected: allowance_exceeded` exactly when `max_cpu_us` exceeds its
/// payer's available allowance, unless it is a revocation."
pub(crate) fn check_allowance(
    available_us: Result<u64, WindowOverflow>,
    transaction: &SignedTransaction,
) -> Result<(), ErrorCode> {
    if transaction.max_cpu_us > available_us? {
        return Err(ErrorCode::AllowanceExceeded);
    }
    Ok(())
}

/// What the sender's account decides about a run's bill.
struct BillingTerms {
    /// What the bill collects besides its own resources.
    unpaid_us: u64,
    /// Whether it is a revocation, which `max_cpu_us` must not fail.
    is_exempt: bool,
    /// Present in a settlement of format 5.
    budget: Option<SettlementBudget>,
}

/// Returns the unsettled receipt, the reserved fuel and the required cost.
fn run_action<S: InputSource>(
    environment: &Environment<'_>,
    state: &mut TransactionState<'_>,
    storage_deltas: &mut StorageDeltas,
    code_uses: &mut Vec<CodeUse>,
    transaction: &SignedTransaction,
    terms: BillingTerms,
    mut source: S,
) -> Result<(Receipt, Option<u64>, ResourceCost), ExecutionError<S::Error>> {
    let passkey_us = sum_passkey_prices(environment.rules, transaction).charge_us;
    source.add_deferred_work(passkey_us.saturating_mul(1_000));
    let call = Call {
        rules: environment.rules,
        sender: &transaction.sender,
        caller: (transaction.options.draw.as_ref()).and_then(|terms| terms.caller.as_ref()),
        leading_calls: &transaction.options.leading_calls,
        contract: &transaction.contract,
        action: transaction.action.as_str(),
        args: &transaction.args,
        height: environment.height,
        slot: environment.slot,
        initial_fuel: compute_transaction_fuel(environment.rules, transaction),
        collects_logs: false,
    };
    let is_system = transaction.contract == Name::SYSTEM;
    let stop_guard = StopGuard::new(&environment.rules.engine)
        .filter(|_| is_interruptible(environment.rules, transaction));
    let mut meter = Meter::start(
        source,
        FuelBand::new(&environment.epoch.parameters),
        transaction.max_cpu_us,
        ResourceCounter::new(environment.rules, transaction),
        terms.unpaid_us,
        stop_guard,
    );
    if terms.is_exempt {
        meter.cap_bill();
    }
    let settlement_fuel = (transaction.options.draw.as_ref()).map(|terms| terms.max_fuel);
    if let Some(max_fuel) = settlement_fuel {
        meter.begin_settlement(max_fuel);
    }
    if transaction.is_postponement() {
        meter.fix_bill();
    }
    let mut host = TransactionHost {
        transaction_id: transaction.id(),
        ticket_count: 0,
        settlement_fuel: terms
            .budget
            .map(|budget| budget.max_fuel)
            .or(settlement_fuel),
        environment,
        state,
        meter,
        contract: transaction.contract,
        sender: transaction.sender,
        storage_deltas,
        accessed_keys: Default::default(),
        entered_modules: Default::default(),
        code_uses,
        saved_storage_deltas: BTreeMap::new(),
    };
    let mut execution = if is_system {
        system::run_system_action(&mut host, transaction, call.initial_fuel)?
    } else if let Some(id) = ScheduledCallId::of_transaction(transaction) {
        host.run_scheduled_call(&id, call)?
    } else {
        environment.runner.run_call(&mut host, call)?
    };
    let failed_call_index = to_failed_call_index(transaction, execution.leading_results.len())
        .filter(|_| execution.result.is_err());
    match host.store_owed_calls(transaction, &execution.calls) {
        Ok(()) => {}
        Err(Halt::Outcome(code)) => {
            execution.result = Err(code);
            (execution.events, execution.calls) = Default::default();
        }
        Err(Halt::Fault(fault)) => return Err(fault.into()),
    }
    let reserved_fuel = execution.reserved_fuel;
    let draw = describe_draw(&execution, host.meter.renewed_fuel);
    let receipt = host
        .meter
        .into_receipt(execution, failed_call_index, environment)
        .map_err(ExecutionError::Input)?;
    let required_cost = compute_required_cost(environment.rules, transaction, &receipt, draw);
    Ok((receipt, reserved_fuel, required_cost))
}
