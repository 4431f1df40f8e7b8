//! Builds a block: executes transactions and records their inputs.

mod scheduled_calls;
mod tickets;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use meterchain_crypto::ProducerKeys;
use meterchain_metering::{
    AbandonReason, InputSource, Interruption, Recorder, RecorderConfig, RunCost, RunKind,
    SharedDrawPrefix, TrialLimit, Watchdog,
};
use meterchain_platform::{Clocks, DiskPolicy};
use meterchain_types::{
    Account, Block, BlockContext, BlockEntry, EncodedReceipt, ErrorCode, LocalFault, Name, Outcome,
    ResourceCost, SeedProof, SignedTransaction, TransactionId,
};
use meterchain_vm::CodeUse;

use self::scheduled_calls::ScheduledRun;
use crate::abi_check::CheckedAbis;
use crate::batch::{Attempt, Batch};
use crate::execution::{
    Environment, ExecutionError, TransactionRun, check_policy, run_transaction,
};
use crate::executor::Executor;
use crate::lookahead::MAX_DRY_RUN_NS;
use crate::open_block::OpenBlock;
use crate::stopped_runs::StoppedRuns;
use crate::transaction_state::TransactionState;
use crate::{BlockError, Chain, ChainState, InvalidBlock};

/// The extra time of a run that repeats one that has drawn, so that noise does not abandon it.
const REPETITION_MARGIN_US: u64 = 8_000;
/// The time to hash and to store an ordinary write.
const ORDINARY_WRITE_NS: u64 = 4_000;

/// See [`BlockBuilder::cancel_runs_when`].
type ViewCheck = Arc<dyn Fn() -> bool + Send + Sync>;

/// A run that the block can include.
struct RecordedOutput {
    receipt: EncodedReceipt,
    required_cost: ResourceCost,
    code_uses: Vec<CodeUse>,
}

#[derive(Clone)]
struct RecordedBatch {
    transactions: Arc<[SignedTransaction]>,
    draw_prefixes: Arc<[SharedDrawPrefix]>,
    config: RecorderConfig,
    trial: TrialLimit,
    slow_contracts: Arc<BTreeSet<Name>>,
    are_limited_contracts_slow: bool,
    is_view_nullified: ViewCheck,
    native_code_transaction_ids: Arc<BTreeSet<TransactionId>>,
    checked_abis: CheckedAbis,
    stopped_runs: StoppedRuns,
    /// Present if the batch is the due scheduled call.
    scheduled_run: Option<ScheduledRun>,
    kind: RunKind,
}

impl Batch for RecordedBatch {
    const HAS_SECRET_DRAWS: bool = true;
    type Output = RecordedOutput;

    fn with_kind(&self, kind: RunKind) -> Self {
        let mut batch = Self {
            kind,
            ..self.clone()
        };
        match kind {
            RunKind::First | RunKind::Early => {}
            RunKind::Repeated => batch.trial.may_wait_for_disk = true,
            RunKind::Dry => {
                batch.config = self.config.without_seed();
                batch.trial.elapsed_us = self.trial.elapsed_us.min(MAX_DRY_RUN_NS / 1_000);
            }
        }
        batch
    }

    fn get_disk_policy(&self) -> DiskPolicy {
        match self.trial.may_wait_for_disk {
            true => DiskPolicy::Wait,
            false => DiskPolicy::Fail,
        }
    }

    fn len(&self) -> usize {
        self.transactions.len()
    }

    fn get_transaction(&self, index: usize) -> &SignedTransaction {
        &self.transactions[index]
    }

    fn get_recorded_fuel(&self, _: usize) -> Option<u64> {
        None
    }

    fn finish_run(
        &self,
        _: usize,
        run: TransactionRun,
        _: bool,
    ) -> Result<RecordedOutput, BlockError> {
        Ok(RecordedOutput {
            receipt: run.receipt.into(),
            required_cost: run.required_cost,
            code_uses: run.code_uses,
        })
    }

    fn set_scaled_usage(&self, _: usize, output: &mut RecordedOutput, scaled_usage: u128) -> bool {
        output.receipt.scaled_usage = scaled_usage;
        true
    }

    fn run_with_source(
        &self,
        index: usize,
        environment: &Environment<'_>,
        state: &mut TransactionState<'_>,
        sender: Account,
        is_cancelled: &dyn Fn() -> bool,
    ) -> Result<Attempt, BlockError> {
        let transaction = &self.transactions[index];
        if transaction.is_scheduled() != self.scheduled_run.is_some() {
            let id = transaction.id();
            return Err(InvalidBlock::UnexpectedScheduledCall { id }.into());
        }
        let parameters = &environment.epoch.parameters;
        check_policy(environment.rules, parameters, transaction, &sender).map_err(|refusal| {
            InvalidBlock::InvalidTransaction {
                id: transaction.id(),
                refusal: refusal.into(),
            }
        })?;
        let mut source = Recorder::new(&self.config, transaction.id(), transaction.max_cpu_us);
        if let Some(terms) = &transaction.options.draw {
            source.use_ticket(terms);
        }
        let mut trial = self.trial;
        trial.assumes_slowest_code |= self.slow_contracts.contains(&transaction.contract);
        if self.kind != RunKind::Dry && source.share_prefix(&self.draw_prefixes[index]) {
            for limit_us in [&mut trial.elapsed_us, &mut trial.draw_elapsed_us] {
                *limit_us = limit_us.saturating_add(REPETITION_MARGIN_US);
            }
        }
        let mut watchdog = Watchdog::new(is_cancelled);
        watchdog.set_kind(self.kind, &*self.is_view_nullified);
        if let Some(run) = self.scheduled_run {
            watchdog.set_mandatory(run.limit_ns);
        }
        watchdog.set_limited_contracts_slow(self.are_limited_contracts_slow);
        let has_other_producers = environment.epoch.producers.len() > 1;
        if has_other_producers && !self.native_code_transaction_ids.contains(&transaction.id()) {
            watchdog.require_shared_code();
        }
        let parameters = &environment.epoch.parameters;
        let clock = &*self.config.get_clocks().cpu;
        match transaction.options.draw {
            // A settlement that every leader abandoned would block its contract's later ones.
            Some(_) if transaction.is_settlement() => watchdog.start_stopwatch(clock),
            // Not even a nullified view may leave a rejected settlement without its postponement.
            Some(_) => {
                watchdog.set_mandatory(u64::MAX);
                watchdog.start_stopwatch(clock);
            }
            None => watchdog.start_timer(clock, parameters, trial),
        }
        let mut source = watchdog.supervise_source(source);
        let check_ns =
            (self.checked_abis).estimate_check_ns(state, transaction, environment.slot)?;
        source.add_deferred_work(check_ns);
        let result = match (check_ns > 0).then(|| source.check_interruption()) {
            Some(Err(interruption)) => Err(ExecutionError::Input(interruption)),
            _ => run_transaction(environment, state, transaction, sender, source),
        };
        if let Err(ExecutionError::Input(Interruption::Abandoned(AbandonReason::RealTimeStop))) =
            result
        {
            self.stopped_runs.record_modules(&state.abandoned_code_uses);
        }
        Attempt::from_result(result, &watchdog, |error| match error {})
    }
}

/// What became of a transaction that the builder ran.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RunStatus {
    /// It is in the block.
    Included,
    /// It ran to its end, but the block has too little fuel or too few bytes left.
    DidNotFit,
    /// It is a rejection that does not fit in the rejections' share of the block. Later blocks skip
    /// it without a run, and report it with no cost, until one has room for it.
    RejectionShareExhausted,
    /// It breaks R2 on this branch, or would bill its sponsor for other debts, so it did not run.
    Invalid,
    /// It has no receipt and no effect. It can be offered to this block again.
    Abandoned(AbandonReason),
}

/// One run of a transaction.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RunReport {
    /// The transaction's index in the batch.
    pub index: usize,
    /// What became of it.
    pub status: RunStatus,
    /// The fuel and the real time that it used, possibly on another thread.
    pub cost: RunCost,
    /// That of its receipt, if it ran to its end.
    pub error_code: Option<ErrorCode>,
}

/// The result of [`BlockBuilder::execute_batch`].
#[derive(Debug)]
pub struct BatchReport<'block, 'batch> {
    /// The new entries.
    pub entries: &'block [BlockEntry],
    /// Every run, in order. A transaction that this block already holds has none.
    pub runs: Vec<RunReport>,
    /// The transactions that were not reached, unless the block is full.
    pub remaining: &'batch [SignedTransaction],
    /// What the block has used after these runs.
    pub usage: BlockUsage,
}

/// What a block in progress has used, and what the validity rules leave to it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct BlockUsage {
    /// The fuel left in the bucket.
    pub remaining_fuel: u64,
    /// The bytes left below `max_block_bytes`.
    pub remaining_bytes: u64,
    /// The cold keys after which the block takes no further entry.
    pub remaining_cold_keys: u64,
    /// The number of distinct keys written.
    pub written_key_count: u64,
    /// The number of writes since the last [`BlockBuilder::start_root`]. A deep or large write
    /// counts as the number of ordinary ones that take as long.
    pub unhashed_write_count: usize,
}

/// The leader's block in progress.
pub struct BlockBuilder {
    block: OpenBlock,
    keys: ProducerKeys,
    /// Secret until the seal, so that nobody who watches the entries can predict a draw.
    seed_proof: SeedProof,
    recorder_config: RecorderConfig,
    slow_contracts: Arc<BTreeSet<Name>>,
    are_limited_contracts_slow: bool,
    is_view_nullified: ViewCheck,
    /// The transactions that may use unshared native code; see [`crate::stopped_runs`].
    native_code_transaction_ids: Arc<BTreeSet<TransactionId>>,
    checked_abis: CheckedAbis,
    entries: Vec<BlockEntry>,
    /// Set while [`Self::execute_scheduled_calls`] runs a call.
    scheduled_run: Option<ScheduledRun>,
    is_full: bool,
    /// Whether the current batch holds the builder's own entries of format 4.
    accepts_draw_entries: bool,
    /// The most settlements in the next batch.
    settlement_batch_length: usize,
}

impl BlockBuilder {
    /// Starts the child of `parent` at `context`. `keys` must be those of the view's leader.
    pub fn new(
        chain: &Chain,
        parent: &ChainState,
        context: BlockContext,
        keys: &ProducerKeys,
        clocks: Clocks,
    ) -> Result<Self, LocalFault> {
        let block = OpenBlock::new(chain, parent, context).map_err(|error| match error {
            BlockError::Fault(fault) => fault,
            BlockError::Invalid(error) => LocalFault::Corruption(format!(
                "cannot build on block {}: {error}",
                parent.header.id()
            )),
        })?;
        // A leader has caught up, although its clock can have been ahead at the start.
        (chain.start_slot).fetch_min(context.slot, Relaxed);
        chain.finish_catch_up();
        let seed_proof = keys.prove_seed(&block.compute_seed_input());
        let recorder_config = RecorderConfig::new(
            clocks,
            &parent.epoch.parameters,
            block.time_range,
            seed_proof.seed(),
        );
        let rotation_slots = parent.epoch.producers.len().try_into().unwrap_or(u64::MAX);
        let native_code_transaction_ids =
            (chain.stopped_runs).list_circulated(context.slot, rotation_slots);
        Ok(Self {
            block,
            native_code_transaction_ids: Arc::new(native_code_transaction_ids),
            checked_abis: CheckedAbis::default(),
            keys: keys.clone(),
            seed_proof,
            recorder_config,
            entries: Vec::with_capacity(parent.history.latest_id_count),
            slow_contracts: Arc::default(),
            are_limited_contracts_slow: false,
            is_view_nullified: Arc::new(|| false),
            scheduled_run: None,
            is_full: false,
            accepts_draw_entries: false,
            settlement_batch_length: tickets::BATCH_LENGTH,
        })
    }

    /// Ends the current run and fills the block once `is_view_nullified` returns true. That cancels a
    /// draw, so it must be true only if the block can never be proposed. Each checkpoint polls it.
    pub fn cancel_runs_when(&mut self, is_view_nullified: ViewCheck) {
        self.is_view_nullified = is_view_nullified;
    }

    /// Sets [`TrialLimit::assumes_slowest_code`] for the following calls of `contracts`, and with
    /// `includes_limited` for those that have [`RunCost::has_default_draw_limit`].
    pub fn set_slow_contracts(&mut self, contracts: BTreeSet<Name>, includes_limited: bool) {
        self.are_limited_contracts_slow = includes_limited;
        self.slow_contracts = Arc::new(contracts);
    }

    /// Returns whether this block or its branch holds the transaction `id`.
    pub fn contains(&self, id: &TransactionId) -> bool {
        self.block.contains(id)
    }

    /// Returns whether a transaction did not fit, or the key limit is reached. The block then takes no
    /// more, and its unused fuel stays in the bucket, so small transactions cannot starve a large one.
    pub fn is_full(&self) -> bool {
        self.is_full
    }

    /// Returns the entries so far.
    pub fn get_entries(&self) -> &[BlockEntry] {
        &self.entries
    }

    /// Executes `transactions`, whose signatures the caller has checked, and returns the new
    /// entries. It skips those that break R2 on this branch, and stops when the block is full.
    pub fn execute(
        &mut self,
        transactions: &[SignedTransaction],
    ) -> Result<&[BlockEntry], LocalFault> {
        Ok((self.execute_batch(transactions, TrialLimit::NONE, |_| false)?).entries)
    }

    /// Like [`Self::execute`], but stops after a transaction if `should_stop` returns true. It abandons
    /// each run that passes `trial` and goes on with the next transaction, which can be of the same sender.
    ///
    /// A transaction's draws are equal in all its runs within one block, and all time readings
    /// within one call of this method are equal.
    pub fn execute_batch<'a>(
        &mut self,
        transactions: &'a [SignedTransaction],
        trial: TrialLimit,
        mut should_stop: impl FnMut(BlockUsage) -> bool,
    ) -> Result<BatchReport<'_, 'a>, LocalFault> {
        self.execute_within(transactions, trial, |usage, _| should_stop(usage), || false)
    }

    /// Like [`Self::execute_batch`], with two conditions that are checked between transactions.
    ///
    /// `is_limit_reached` gets the usage and the cost of the latest run, and ends the batch at once.
    /// It must read no clock, because real time also depends on the draws of later transactions, which
    /// run meanwhile. `is_late` may, and ends the batch after the last transaction that has started.
    pub fn execute_within<'a>(
        &mut self,
        transactions: &'a [SignedTransaction],
        trial: TrialLimit,
        mut is_limit_reached: impl FnMut(BlockUsage, RunCost) -> bool,
        mut is_late: impl FnMut() -> bool,
    ) -> Result<BatchReport<'_, 'a>, LocalFault> {
        self.finish_scheduled_calls()?;
        let mut runs: Vec<RunReport> = Vec::with_capacity(transactions.len());
        let first_index = self.entries.len();
        let mut remaining: &[_] = &[];
        self.recorder_config.sample_time();
        let batch = RecordedBatch {
            transactions: transactions.into(),
            draw_prefixes: transactions.iter().map(|_| Default::default()).collect(),
            config: self.recorder_config.clone(),
            trial,
            slow_contracts: Arc::clone(&self.slow_contracts),
            are_limited_contracts_slow: self.are_limited_contracts_slow,
            is_view_nullified: Arc::clone(&self.is_view_nullified),
            native_code_transaction_ids: Arc::clone(&self.native_code_transaction_ids),
            checked_abis: self.checked_abis.clone(),
            stopped_runs: self.block.shared.chain.stopped_runs.clone(),
            scheduled_run: self.scheduled_run,
            kind: RunKind::First,
        };
        let mut executor = Executor::new(&self.block.shared, batch);
        let mut end_index = None;
        for (index, transaction) in transactions.iter().enumerate() {
            // A rejected settlement ends its batch, and the next one is its postponement.
            let is_postponement_due = self.block.tickets.get_postponement().is_some();
            let is_mandatory = self.scheduled_run.is_some() || is_postponement_due && index == 0;
            if (self.is_full || is_postponement_due) && !is_mandatory {
                break;
            }
            let latest_cost = runs.last().map_or(RunCost::default(), |run| run.cost);
            let mut has_ended = || {
                end_index = end_index.or_else(|| is_late().then(|| executor.stop_early_runs()));
                end_index.is_some_and(|end_index| index >= end_index)
            };
            if index > 0 && (is_limit_reached(self.get_usage(), latest_cost) || has_ended()) {
                remaining = &transactions[index..];
                break;
            }
            if self.block.check_duplicate(transaction.id()).is_err() {
                continue;
            }
            if transaction.options.draw.is_some()
                && !self.is_next_draw_entry(transaction, executor.get_state(index))?
            {
                runs.push(RunReport {
                    index,
                    status: RunStatus::Invalid,
                    cost: RunCost::default(),
                    error_code: None,
                });
                continue;
            }
            if self.is_known_excess_rejection(transaction.id()) {
                runs.push(RunReport {
                    index,
                    status: RunStatus::RejectionShareExhausted,
                    cost: RunCost::default(),
                    error_code: None,
                });
                continue;
            }
            match executor.execute_transaction(index, &|| false) {
                Ok(Attempt { result, cost }) => {
                    self.is_full = matches!(result, Err(AbandonReason::Cancelled));
                    let error_code =
                        (result.as_ref().ok()).and_then(|output| output.receipt.error_code);
                    let status = match result {
                        Ok(output) => {
                            self.append_output(&mut executor, transaction, output, cost)?
                        }
                        Err(reason) => RunStatus::Abandoned(reason),
                    };
                    let shared = &self.block.shared;
                    if status == RunStatus::Included
                        && error_code != Some(ErrorCode::AllowanceExceeded)
                    {
                        (self.checked_abis).record_check(
                            &executor.get_state(index),
                            transaction,
                            shared.context.slot,
                        )?;
                    }
                    if status == RunStatus::Abandoned(AbandonReason::RealTimeStop) {
                        (shared.chain.stopped_runs).record_run(transaction, shared.context.slot);
                    }
                    runs.push(RunReport {
                        index,
                        status,
                        cost,
                        error_code,
                    });
                }
                Err(BlockError::Invalid(_)) => runs.push(RunReport {
                    index,
                    status: RunStatus::Invalid,
                    cost: RunCost::default(),
                    error_code: None,
                }),
                Err(BlockError::Fault(fault)) => return Err(fault),
            }
        }
        Ok(BatchReport {
            entries: &self.entries[first_index..],
            runs,
            remaining,
            usage: self.get_usage(),
        })
    }

    fn is_known_excess_rejection(&self, id: TransactionId) -> bool {
        (self.block.shared.chain.omitted_rejections.get_cost(&id)).is_some_and(|cost| {
            !(self.block.budget).admits_rejection(self.block.shared.rules, id, cost)
        })
    }

    /// Appends the transaction if it fits. Leaving it out cancels its draws, so the decision uses
    /// its reservation and the largest possible receipt, which do not depend on what was drawn.
    fn append_output(
        &mut self,
        executor: &mut Executor<RecordedBatch>,
        transaction: &SignedTransaction,
        output: RecordedOutput,
        run_cost: RunCost,
    ) -> Result<RunStatus, LocalFault> {
        let entry = BlockEntry {
            transaction: transaction.clone(),
            receipt: output.receipt,
        };
        let (id, budget) = (transaction.id(), self.block.budget);
        let required = match transaction.options.draw {
            Some(_) => tickets::compute_required_cost(&entry),
            None => output.required_cost,
        };
        if transaction.is_settlement() && self.hold_settlement(&entry, run_cost)? {
            return Ok(RunStatus::Abandoned(AbandonReason::Upgrade));
        }
        if transaction.is_settlement() && self.excludes_transactions(required) {
            return Ok(RunStatus::DidNotFit);
        }
        let is_paid = self.scheduled_run.is_some() || transaction.is_sponsored_draw_entry();
        if entry.receipt.outcome() == Outcome::Rejected && !is_paid {
            let (shared, cost) = (&self.block.shared, ResourceCost::of_entry(&entry));
            if !budget.admits_rejection(shared.rules, id, cost) {
                (shared.chain.omitted_rejections).record_cost(id, cost, shared.context.slot);
                return Ok(RunStatus::RejectionShareExhausted);
            }
        }
        let result = match self.scheduled_run {
            Some(run) if run.is_excessive(&entry, budget) => return Ok(RunStatus::DidNotFit),
            Some(_) => budget.subtract_entry(&entry),
            None if self.block.tickets.get_postponement().is_some() => {
                budget.subtract_entry(&entry)
            }
            None => {
                (budget.subtract_cost(id, required)).and_then(|_| budget.subtract_entry(&entry))
            }
        };
        match result {
            Ok(budget) => {
                self.block.budget = budget;
                let extra_count = usize::try_from(run_cost.deferred_ns / ORDINARY_WRITE_NS);
                self.block.unhashed_write_count = (self.block.unhashed_write_count)
                    .saturating_add(extra_count.unwrap_or(usize::MAX));
                let counts = executor.commit_transaction(&entry.receipt)?;
                self.block.append_entry(&entry, counts, output.code_uses)?;
                self.block.hasher.update(&entry);
                self.entries.push(entry);
                self.is_full = budget.cold_keys == 0;
                Ok(RunStatus::Included)
            }
            // A transaction that fits in no block must not close this one.
            Err(_) => {
                let parameters = &self.block.shared.parent.epoch.parameters;
                self.is_full = required.fuel <= parameters.get_bucket_capacity()
                    && required.bytes <= parameters.max_block_bytes;
                Ok(RunStatus::DidNotFit)
            }
        }
    }

    /// Returns what the entries so far have used.
    pub fn get_usage(&self) -> BlockUsage {
        BlockUsage {
            remaining_fuel: self.block.budget.fuel,
            remaining_bytes: self.block.budget.bytes,
            remaining_cold_keys: self.block.budget.cold_keys,
            written_key_count: self.block.written_key_count,
            unhashed_write_count: self.block.unhashed_write_count,
        }
    }

    /// Hashes the writes so far in the background, so that [`Self::seal`] hashes only later ones.
    pub fn start_root(&mut self) -> Result<(), LocalFault> {
        self.block.start_root()
    }

    /// Discards the block and returns its signed transactions in order.
    pub fn into_transactions(self) -> impl Iterator<Item = SignedTransaction> {
        let transactions = self.entries.into_iter().map(|entry| entry.transaction);
        transactions.filter(|transaction| !transaction.is_unsigned())
    }

    /// Computes the state root and signs the header.
    pub fn seal(mut self) -> Result<(Block, ChainState), LocalFault> {
        self.finish_scheduled_calls()?;
        let chain_id = self.block.shared.chain.id;
        let head = self.block.seal(self.seed_proof, |header| {
            self.keys
                .signing_key()
                .sign(&header.compute_signing_message(&chain_id))
        })?;
        Ok((
            Block {
                header: head.header.clone(),
                entries: Arc::new(self.entries),
            },
            head,
        ))
    }
}
