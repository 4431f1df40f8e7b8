//! Consecutive transactions of a block, as the builder and the replayer present them to the executor.

use std::ops::Range;

use meterchain_metering::{AbandonReason, Interruption, RunCost, RunKind, Watchdog};
use meterchain_platform::{DiskPolicy, replace_disk_policy};
use meterchain_types::{Account, SignedTransaction};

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
            Err(ExecutionError::Fault(fault)) => match replace_disk_policy(DiskPolicy::Wait) {
                DiskPolicy::Missed => Err(AbandonReason::PageMiss),
                _ => return Err(fault.into()),
            },
        };
        Ok(Self {
            result,
            cost: watchdog.measure_cost(),
        })
    }

    /// Applies `finish` to the run unless it was abandoned.
    pub fn try_map<T>(
        self,
        finish: impl FnOnce(TransactionRun) -> Result<T, BlockError>,
    ) -> Result<Attempt<T>, BlockError> {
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
    /// Whether its draws are still secret, so that no earlier transaction may learn of them.
    const HAS_SECRET_DRAWS: bool;
    /// What the caller needs from a run.
    type Output: Send;

    fn len(&self) -> usize;
    fn get_transaction(&self, index: usize) -> &SignedTransaction;
    fn get_recorded_fuel(&self, index: usize) -> Option<u64>;

    /// Reads what the runs and the commits of `indexes` need into the CPU cache.
    fn prefetch_inputs(&self, indexes: Range<usize>) {
        SignedTransaction::prefetch_all(indexes.map(|index| self.get_transaction(index)));
    }

    /// Returns the same transactions for runs of `kind`.
    fn with_kind(&self, kind: RunKind) -> Self;

    /// Does what remains for transaction `index` on the thread of its `run`. If `is_usage_provisional`,
    /// [`Self::set_scaled_usage`] follows.
    fn finish_run(
        &self,
        index: usize,
        run: TransactionRun,
        is_usage_provisional: bool,
    ) -> Result<Self::Output, BlockError>;

    /// Corrects the receipt of an early run. Returns false if the run must be repeated instead.
    fn set_scaled_usage(&self, index: usize, output: &mut Self::Output, scaled_usage: u128)
    -> bool;

    /// Returns how many disk reads a dry run of transaction `index` may start.
    fn get_read_limit(&self, _index: usize) -> u64 {
        u64::MAX
    }

    /// Returns what a run does at a page that is on disk, until its first draw.
    fn get_disk_policy(&self) -> DiskPolicy;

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
        replace_disk_policy(self.get_disk_policy());
        let result =
            (block.check_transaction(state, self.get_transaction(index))).and_then(|sender| {
                self.run_with_source(index, &block.get_environment(), state, sender, is_cancelled)
            });
        if replace_disk_policy(DiskPolicy::Wait) == DiskPolicy::Missed {
            return Ok(Attempt {
                result: Err(AbandonReason::PageMiss),
                cost: result.map_or(RunCost::default(), |attempt| attempt.cost),
            });
        }
        result
    }
}
