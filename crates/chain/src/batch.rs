//! Consecutive transactions of a block, as the builder and the replayer present them to the executor.

use meterchain_types::{Account, SignedTransaction};

use crate::BlockError;
use crate::execution::{Environment, TransactionRun};
use crate::open_block::SharedBlock;
use crate::transaction_state::TransactionState;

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
    ) -> Result<TransactionRun, BlockError>;

    /// Checks and runs transaction `index`. The caller checks for a duplicate within the block.
    fn check_and_run(
        &self,
        index: usize,
        block: &SharedBlock,
        state: &mut TransactionState<'_>,
    ) -> Result<TransactionRun, BlockError> {
        let sender = block.check_transaction(state, self.get_transaction(index))?;
        self.run_with_source(index, &block.get_environment(), state, sender)
    }
}
