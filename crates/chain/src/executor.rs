//! Executes a batch in order, using the results of speculating workers where they are valid.

use std::sync::Arc;

use meterchain_metering::{AbandonReason, RunKind};
use meterchain_types::SignedTransaction;

use crate::BlockError;
use crate::batch::{Attempt, Batch};
use crate::execution::TransactionOutput;
use crate::lookahead::{DryRun, Lookahead};
use crate::open_block::SharedBlock;
use crate::speculation::Speculation;
use crate::transaction_state::{PendingWrites, TransactionState};

/// The number of transactions that, with their keys, are read into the CPU cache together.
const PREFETCH_LENGTH: usize = 32;

/// A run with a page miss starts at most this many of its reads at once.
const MAX_STARTED_READ_COUNT: u64 = 32;

pub(crate) struct Executor<B> {
    block: Arc<SharedBlock>,
    batch: B,
    speculation: Option<Speculation<B>>,
    lookahead: Lookahead,
}

impl<B: Batch> Executor<B> {
    /// With a `max_worker_count` of 0, execution is serial.
    pub fn new(block: &Arc<SharedBlock>, batch: B, max_worker_count: usize) -> Self {
        Self {
            speculation: Speculation::start(block, &batch, max_worker_count),
            lookahead: Lookahead::new(),
            block: block.clone(),
            batch,
        }
    }

    /// Returns the output of transaction `index` on the block's current state. All earlier
    /// transactions must have been appended or skipped. `is_cancelled` is polled during a long run.
    pub fn execute_transaction(
        &mut self,
        index: usize,
        is_cancelled: &dyn Fn() -> bool,
    ) -> Result<Attempt<TransactionOutput<PendingWrites>>, BlockError> {
        let Self {
            block,
            batch,
            speculation,
            lookahead,
        } = self;
        lookahead.start_reads(block, batch, index, is_cancelled);
        if index.is_multiple_of(PREFETCH_LENGTH) {
            prefetch_group(block, batch, index, speculation.is_none());
        }
        let mut state = TransactionState::new(block.get_state(), None);
        let mut result = speculation
            .as_mut()
            .and_then(|speculation| speculation.take_result(index, is_cancelled));
        if let Some(Ok(run)) = result.as_ref().map(|result| &result.attempt.result)
            && !run.is_sponsor_check_current(
                block.rules,
                &block.get_state(),
                batch.get_transaction(index),
                block.context.slot,
            )?
        {
            result = None;
        }
        let mut attempt = match result {
            Some(result) => {
                state.writes = result.writes;
                result.attempt
            }
            None => {
                let should_stop = || lookahead.is_run_stalled() || is_cancelled();
                let mut attempt = batch.check_and_run(index, block, &mut state, &should_stop)?;
                if lookahead.is_run_stalled()
                    && matches!(attempt.result, Err(AbandonReason::Cancelled))
                {
                    lookahead.start_reads(block, batch, index, is_cancelled);
                    let stalled = attempt.cost;
                    state = TransactionState::new(block.get_state(), None);
                    // A transaction's draws are equal in all its runs within one block.
                    let batch = batch.with_kind(match attempt.cost.has_drawn {
                        true => RunKind::Repeated,
                        false => RunKind::First,
                    });
                    attempt = batch.check_and_run(index, block, &mut state, is_cancelled)?;
                    attempt.cost.elapsed_ns =
                        attempt.cost.elapsed_ns.saturating_add(stalled.elapsed_ns);
                    attempt.cost.draw_ns = attempt.cost.draw_ns.saturating_add(stalled.draw_ns);
                }
                attempt
            }
        };
        if matches!(attempt.result, Err(AbandonReason::PageMiss)) {
            let dry_run = DryRun::new(block, batch);
            let cost = dry_run.run_transaction(index, MAX_STARTED_READ_COUNT, &|_| is_cancelled());
            attempt.cost.started_read_count = cost.started_read_count.max(1);
            attempt.cost.elapsed_ns = attempt.cost.elapsed_ns.saturating_add(cost.elapsed_ns);
        }
        if speculation.is_none() && attempt.result.is_ok() {
            let transaction = batch.get_transaction(index);
            state
                .visit_read_keys(|keys| block.key_predictor.lock().record_reads(transaction, keys));
        }
        Ok(attempt.try_map(|run| run.into_output(state))?)
    }
}

/// Reads the transactions from `index` on into the CPU cache. In a serial batch it does the same
/// for their keys; otherwise the workers read those.
fn prefetch_group(block: &SharedBlock, batch: &impl Batch, index: usize, is_serial: bool) {
    let indexes = (index..batch.len()).take(PREFETCH_LENGTH);
    let transactions = indexes.map(|index| batch.get_transaction(index));
    SignedTransaction::prefetch_all(transactions.clone());
    if is_serial {
        let predictor = block.key_predictor.lock();
        let mut keys = Vec::with_capacity(4 * PREFETCH_LENGTH);
        keys.extend(transactions.flat_map(|transaction| predictor.predict_keys(transaction)));
        block.writes.map.preload_keys(&keys, &block.parent.state);
    }
}
