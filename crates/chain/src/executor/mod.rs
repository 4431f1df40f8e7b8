//! Executes a batch on several threads, with results identical to serial order.
//!
//! The calling thread commits the transactions in order. It divides them into segments, predicts the
//! [dependencies](graph) within each, and lets workers [run](schedule) them before their turn. It takes
//! such a result only if the [commit log](crate::commit_log) shows that it read what serial order
//! gives it, and otherwise runs the transaction itself. Predictions and thread timing can therefore
//! change the speed but never a verdict. `journal/decisions/execution/dependency-graph.md` has the
//! measurements.

mod graph;
mod part_list;
mod ready_set;
mod sampler;
mod schedule;
mod segment;
#[cfg(test)]
mod tests;

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use meterchain_metering::{AbandonReason, RunCost, RunKind};
use meterchain_types::{LocalFault, Receipt};

use self::graph::{Planner, is_one_chain};
use self::sampler::Sampler;
use self::segment::Segment;
use crate::BlockError;
use crate::batch::{Attempt, Batch};
use crate::block_state::BlockState;
use crate::commit_log::{Validation, WriteCounts};
use crate::key_prediction::KeyPredictor;
use crate::lookahead::{DryRun, Lookahead};
use crate::open_block::SharedBlock;
use crate::transaction_state::{Effects, TransactionState};
use crate::versioned_map::{Position, Reader};

/// The number of transactions that, with their keys, are read into the CPU cache together.
const GROUP_LENGTH: usize = 16;
/// The length of a segment as a multiple of the distance that workers run ahead. Workers are idle
/// between segments, but new predictions apply only to the next one.
const SEGMENT_FACTOR: usize = 16;
/// This many transactions at the start of a segment decide the number of its threads.
const SAMPLE_LENGTH: usize = 256;
/// After a segment has failed, this many transactions are executed serially. Each further failure
/// in a row doubles that.
const MIN_SERIAL_LENGTH: usize = 128;
/// A run with a page miss starts at most this many of its reads at once.
const MAX_STARTED_READ_COUNT: u64 = 32;

/// A run whose writes are published but not committed.
struct FinishedRun<O> {
    attempt: Attempt<O>,
    effects: Effects,
}

impl<O> FinishedRun<O> {
    fn publish(attempt: Attempt<O>, mut state: TransactionState<'_>, contract_index: u16) -> Self {
        if attempt.result.is_err() {
            state.discard_writes();
        }
        let effects = state.publish_writes(contract_index);
        Self { attempt, effects }
    }
}

/// Dropping it discards what has not been committed.
pub(crate) struct Executor<B: Batch> {
    block: Arc<SharedBlock>,
    batch: B,
    first_position: Position,
    sampler: Sampler,
    lookahead: Lookahead,
    /// `None` while execution is serial.
    segment: Option<Segment<B>>,
    /// The index at which the next segment is planned.
    segment_end: usize,
    /// The index up to which this thread has read the transactions, and in serial execution their keys.
    preloaded_end: usize,
    /// The index before which the transactions of a failed segment can have started.
    started_end: usize,
    serial_length: usize,
    may_start_segment: bool,
    /// The index and the effects of the latest output, until it is committed or left out.
    pending: Option<(usize, Effects)>,
}

impl<B: Batch> Executor<B> {
    pub fn new(block: &Arc<SharedBlock>, batch: B) -> Self {
        Self {
            first_position: block.reserve_positions(batch.len()),
            sampler: Sampler::new(&block.chain),
            lookahead: Lookahead::new(),
            segment: None,
            segment_end: 0,
            preloaded_end: 0,
            started_end: 0,
            serial_length: MIN_SERIAL_LENGTH,
            may_start_segment: block.chain.execution_thread_count > 1,
            pending: None,
            block: block.clone(),
            batch,
        }
    }

    /// Returns the state at the turn of transaction `index`.
    pub fn get_state(&self, index: usize) -> BlockState<'_> {
        (self.block).get_state_for(Reader::at(self.first_position.add_offset(index)))
    }

    /// Starts no further transaction early, and returns the index before which some can have started.
    pub fn stop_early_runs(&mut self) -> usize {
        self.may_start_segment = false;
        (self.segment.as_mut().map_or(0, Segment::stop_admission)).max(self.started_end)
    }

    /// Returns the output of transaction `index` on the block's current state. Earlier transactions
    /// that have not been committed are left out. `is_cancelled` is polled during a long run.
    pub fn execute_transaction(
        &mut self,
        index: usize,
        is_cancelled: &dyn Fn() -> bool,
    ) -> Result<Attempt<B::Output>, BlockError> {
        self.discard_pending();
        (self.lookahead).start_reads(&self.block, &self.batch, index, is_cancelled);
        self.plan_segment(index);
        let FinishedRun {
            mut attempt,
            effects,
        } = match self.take_early_result(index, is_cancelled)? {
            Some(run) => run,
            None if self.segment.is_some() && is_cancelled() => {
                return Ok(Attempt {
                    result: Err(AbandonReason::Cancelled),
                    cost: RunCost::default(),
                });
            }
            None => self.run_at_turn(index, is_cancelled)?,
        };
        self.pending = Some((index, effects));
        if matches!(attempt.result, Err(AbandonReason::PageMiss)) {
            let dry_run = DryRun::new(&self.block, &self.batch);
            let cost = dry_run.run_transaction(index, MAX_STARTED_READ_COUNT, &|_| is_cancelled());
            attempt.cost.started_read_count = cost.started_read_count.max(1);
            attempt.cost.elapsed_ns = attempt.cost.elapsed_ns.saturating_add(cost.elapsed_ns);
        }
        Ok(attempt)
    }

    /// Accepts the writes of the latest output, which has `receipt`.
    pub fn commit_transaction(&mut self, receipt: &Receipt) -> Result<WriteCounts, LocalFault> {
        let (index, effects) = (self.pending.as_ref()).expect("an output precedes its commit");
        let (state, slot) = (self.get_state(*index), self.block.context.slot);
        let counts = (self.block.writes.log.lock()).commit(state, slot, effects)?;
        let transaction = self.batch.get_transaction(*index);
        self.sampler.record_run(transaction, receipt, effects);
        self.pending = None;
        self.segment.iter_mut().for_each(Segment::close_task);
        Ok(counts)
    }

    fn discard_pending(&mut self) {
        if let Some((_, effects)) = self.pending.take() {
            effects.discard(&self.block.writes.map);
            if let Some(segment) = &mut self.segment {
                if !effects.writes.is_empty() {
                    segment.reset_successors();
                }
                segment.close_task();
            }
        }
    }

    /// Decides how the transactions from `index` on are executed, unless that has been decided.
    fn plan_segment(&mut self, index: usize) {
        if let Some(mut segment) = self.segment.take_if(|segment| segment.has_failed()) {
            self.started_end = self.started_end.max(segment.stop_admission());
            self.segment_end = index.saturating_add(self.serial_length);
            self.serial_length = self.serial_length.saturating_mul(2);
        }
        if index >= self.segment_end {
            if self.segment.take().is_some() {
                self.serial_length = MIN_SERIAL_LENGTH;
            }
            self.sampler.update_predictor(&self.block);
            let run_ahead = self.block.run_ahead.load(Relaxed);
            let indexes = self.get_range(index, run_ahead.saturating_mul(SEGMENT_FACTOR));
            self.segment_end = indexes.end;
            if self.may_start_segment && indexes.len() > 1 {
                self.segment = self.start_segment(indexes, run_ahead);
            }
        }
        // The caller reads a transaction before it asks for its output.
        if index.saturating_add(1) >= self.preloaded_end {
            let indexes = self.get_range(index.max(self.preloaded_end), 2 * GROUP_LENGTH);
            self.preloaded_end = indexes.end;
            if self.segment.is_some() {
                return self.batch.prefetch_inputs(indexes);
            }
            preload_group(
                &self.block,
                &self.batch,
                self.sampler.get_predictor(),
                indexes,
            );
        }
    }

    fn get_range(&self, index: usize, max_length: usize) -> Range<usize> {
        index..index.saturating_add(max_length).min(self.batch.len())
    }

    fn start_segment(&mut self, indexes: Range<usize>, run_ahead: usize) -> Option<Segment<B>> {
        let (predictor, index) = (self.sampler.get_predictor(), indexes.start);
        if is_one_chain(&self.batch, predictor, indexes.clone()) {
            return None;
        }
        let mut planner = Planner::new(predictor, indexes);
        while planner.count_nodes() < SAMPLE_LENGTH && planner.add_part(&self.batch) {}
        let thread_count =
            (planner.estimate_thread_count()).min(self.block.chain.execution_thread_count);
        if thread_count <= 1 {
            self.segment_end = index.saturating_add(planner.count_nodes());
            return None;
        }
        let first_position = self.first_position.add_offset(index);
        let worker_count = thread_count.saturating_sub(1);
        Some(Segment::start(
            &self.block,
            &self.batch,
            planner,
            first_position,
            worker_count,
            run_ahead,
        ))
    }

    fn take_early_result(
        &mut self,
        index: usize,
        is_cancelled: &dyn Fn() -> bool,
    ) -> Result<Option<FinishedRun<B::Output>>, LocalFault> {
        let Some(segment) = &mut self.segment else {
            return Ok(None);
        };
        let Some(mut run) = segment.take_result(index, is_cancelled) else {
            return Ok(None);
        };
        let (state, slot) = (self.block.get_state(), self.block.context.slot);
        let validation = (self.block.writes.log.lock()).validate(state, slot, &run.effects)?;
        let is_valid = match (validation, &mut run.attempt.result) {
            (Validation::Stale, _) => false,
            (Validation::CurrentWithUsage(scaled_usage), Ok(output)) => {
                self.batch.set_scaled_usage(index, output, scaled_usage)
            }
            _ => true,
        };
        if !is_valid {
            segment.discard_result(&run);
        }
        Ok(is_valid.then_some(run))
    }

    fn run_at_turn(
        &mut self,
        index: usize,
        is_cancelled: &dyn Fn() -> bool,
    ) -> Result<FinishedRun<B::Output>, BlockError> {
        let (block, batch, lookahead) = (&*self.block, &self.batch, &mut self.lookahead);
        block.writes.flush_sums();
        let block_state = block.get_state_for(Reader::at(self.first_position.add_offset(index)));
        let mut state = TransactionState::new(block_state, None);
        let should_stop = || lookahead.is_run_stalled() || is_cancelled();
        let mut attempt = batch.check_and_run(index, block, &mut state, &should_stop)?;
        if lookahead.is_run_stalled() && matches!(attempt.result, Err(AbandonReason::Cancelled)) {
            lookahead.start_reads(block, batch, index, is_cancelled);
            let stalled = attempt.cost;
            state = TransactionState::new(block_state, None);
            // A transaction's draws are equal in all its runs within one block.
            let batch = batch.with_kind(match attempt.cost.has_drawn {
                true => RunKind::Repeated,
                false => RunKind::First,
            });
            attempt = batch.check_and_run(index, block, &mut state, is_cancelled)?;
            attempt.cost.elapsed_ns = attempt.cost.elapsed_ns.saturating_add(stalled.elapsed_ns);
            attempt.cost.draw_ns = attempt.cost.draw_ns.saturating_add(stalled.draw_ns);
        }
        let attempt = attempt.try_map(|run| batch.finish_run(index, run, false))?;
        let contract_index = self.segment.as_ref().map_or(0, Segment::get_contract_index);
        Ok(FinishedRun::publish(attempt, state, contract_index))
    }
}

impl<B: Batch> Drop for Executor<B> {
    fn drop(&mut self) {
        self.segment = None;
        self.discard_pending();
        self.block.writes.flush_sums();
        self.sampler.update_predictor(&self.block);
    }
}

/// Reads the transactions at `indexes`, and the keys that they will access, into the CPU cache.
fn preload_group(
    block: &SharedBlock,
    batch: &impl Batch,
    predictor: &KeyPredictor,
    indexes: Range<usize>,
) {
    let mut keys = Vec::with_capacity(indexes.len().saturating_mul(4));
    batch.prefetch_inputs(indexes.clone());
    let transactions = indexes.map(|index| batch.get_transaction(index));
    keys.extend(transactions.flat_map(|transaction| predictor.predict_keys(transaction)));
    block.writes.map.preload_keys(&keys, &block.parent.state);
}
