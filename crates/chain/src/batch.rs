//! Consecutive transactions of a block, as the builder and the replayer present them to the executor.

use meterchain_metering::{AbandonReason, Interruption, RunCost, Watchdog};
use meterchain_types::{Account, LocalFault, SignedTransaction};

use crate::BlockError;
use crate::execution::{Environment, ExecutionError, TransactionRun};
use crate::open_block::SharedBlock;
use crate::transaction_state::TransactionState;

/// One run of a transaction.
pub(crate) struct Attempt<T = TransactionRun> {
    pub result: Result<T, AbandonReason>,
    pub cost: RunCost,
}

impl Attempt {
    /// Separates abandonment from the failures of a run under `watchdog`.
    pub fn from_result<E>(
        result: Result<TransactionRun, ExecutionError<Interruption<E>>>,
        watchdog: &Watchdog<'_>,
        to_block_error: impl FnOnce(E) -> BlockError,
    ) -> Result<Self, BlockError> {
        let result = match result {
            Ok(run) => Ok(run),
            Err(ExecutionError::Input(Interruption::Abandoned(reason))) => Err(reason),
            Err(ExecutionError::Input(Interruption::Input(error))) => {
                return Err(to_block_error(error));
            }
            Err(ExecutionError::Fault(fault)) => return Err(fault.into()),
        };
        Ok(Self {
            result,
            cost: watchdog.measure_cost(),
        })
    }

    /// Applies `finish` to the run unless it was abandoned.
    pub fn try_map<T>(
        self,
        finish: impl FnOnce(TransactionRun) -> Result<T, LocalFault>,
    ) -> Result<Attempt<T>, LocalFault> {
        Ok(Attempt {
            result: match self.result {
                Ok(run) => Ok(finish(run)?),
                Err(reason) => Err(reason),
            },
            cost: self.cost,
        })
    }
}

/// Consecutive transactions with their input sources.
pub(crate) trait Batch: Clone + Send + Sync + 'static {
    fn len(&self) -> usize;
    fn get_transaction(&self, index: usize) -> &SignedTransaction;
    fn estimate_fuel(&self, index: usize) -> u64;

    /// Calls [`run_transaction`](crate::execution::run_transaction) with the source of `index`.
    fn run_with_source(
        &self,
        index: usize,
        environment: &Environment<'_>,
        state: &mut TransactionState<'_>,
        sender: Account,
        is_cancelled: &dyn Fn() -> bool,
    ) -> Result<Attempt, BlockError>;

    /// Checks and runs transaction `index`. The caller checks for a duplicate within the block.
    fn check_and_run(
        &self,
        index: usize,
        block: &SharedBlock,
        state: &mut TransactionState<'_>,
        is_cancelled: &dyn Fn() -> bool,
    ) -> Result<Attempt, BlockError> {
        let sender = block.check_transaction(state, self.get_transaction(index))?;
        self.run_with_source(index, &block.get_environment(), state, sender, is_cancelled)
    }
}
