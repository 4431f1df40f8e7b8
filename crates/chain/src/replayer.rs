//! Replays a block from its recorded inputs and checks it.

use std::ops::Range;

use meterchain_crypto::verify_signature;
use meterchain_metering::window::WindowOverflow;
use meterchain_metering::{InvalidReceipt, Replayer, RunKind, TimeRange, Watchdog};
use meterchain_platform::{DiskPolicy, prefetch_value};
use meterchain_state::{StateReader, WriteSet};
use meterchain_types::{
    Account, BlockContext, BlockEntry, ErrorCode, Incarnation, Input, LocalFault, Receipt,
    SignedHeader, SignedTransaction, TransactionId,
};
use meterchain_vm::CodeUse;

use crate::batch::{Attempt, Batch};
use crate::error::find_differing_field;
use crate::execution::{
    Environment, TransactionRun, check_allowance, read_available_us, run_with_allowance,
};
use crate::executor::Executor;
use crate::open_block::OpenBlock;
use crate::replay_observer::ReplayMeter;
use crate::seed_check::SeedCheck;
use crate::transaction_state::TransactionState;
use crate::{BlockError, Chain, ChainState, InvalidBlock, VerifiedEntries};

/// The reads of accounts, code and adjacent leaves, which are not among a receipt's cold keys.
const UNCOUNTED_READ_COUNT: u64 = 16;
/// Half the price of `get_row`, which can need a page of each of two trees.
const MIN_FUEL_PER_READ: u64 = 3_000;
/// Only a whole block, as in catch-up, has this many entries in one call.
const MIN_EARLY_ROOT_LENGTH: usize = 8_192;

#[derive(Clone)]
struct ReplayedBatch {
    entries: VerifiedEntries,
    time_range: TimeRange,
    meter: Option<ReplayMeter>,
    is_early: bool,
}

impl Batch for ReplayedBatch {
    const HAS_SECRET_DRAWS: bool = false;
    type Output = Vec<CodeUse>;

    fn len(&self) -> usize {
        self.entries.len()
    }

    fn get_transaction(&self, index: usize) -> &SignedTransaction {
        &self.entries[index].transaction
    }

    fn get_recorded_fuel(&self, index: usize) -> Option<u64> {
        Some(self.entries[index].receipt.fuel)
    }

    fn prefetch_inputs(&self, indexes: Range<usize>) {
        let entries = self.entries[indexes].iter();
        (entries.clone()).for_each(|entry| prefetch_value::<Receipt>(&entry.receipt));
        SignedTransaction::prefetch_all(entries.clone().map(|entry| &entry.transaction));
        for BlockEntry { receipt, .. } in entries {
            prefetch_value(receipt.as_bytes());
            prefetch_value(&receipt.inputs[..]);
        }
    }

    fn with_kind(&self, kind: RunKind) -> Self {
        Self {
            is_early: kind == RunKind::Early,
            ..self.clone()
        }
    }

    fn finish_run(
        &self,
        index: usize,
        mut run: TransactionRun,
        is_usage_provisional: bool,
    ) -> Result<Vec<CodeUse>, BlockError> {
        let entry = &self.entries[index];
        if is_usage_provisional {
            run.receipt.scaled_usage = entry.receipt.scaled_usage;
        }
        check_result(&entry.receipt, &run.receipt).map_err(|error| to_block_error(entry, error))?;
        Ok(run.code_uses)
    }

    fn set_scaled_usage(&self, index: usize, _: &mut Vec<CodeUse>, scaled_usage: u128) -> bool {
        self.entries[index].receipt.scaled_usage == scaled_usage
    }

    /// An early run only starts a disk read, which can then finish before the transaction's turn.
    fn get_disk_policy(&self) -> DiskPolicy {
        match self.is_early {
            true => DiskPolicy::Fail,
            false => DiskPolicy::Wait,
        }
    }

    fn get_read_limit(&self, index: usize) -> u64 {
        let receipt = &self.entries[index].receipt;
        let key_count = match receipt.resource_us {
            // Rules without a resource charge count no keys.
            0 => receipt.fuel / MIN_FUEL_PER_READ,
            _ => receipt.cold_key_count.into(),
        };
        key_count.saturating_add(UNCOUNTED_READ_COUNT)
    }

    fn run_with_source(
        &self,
        index: usize,
        environment: &Environment<'_>,
        state: &mut TransactionState<'_>,
        sender: Account,
        is_cancelled: &dyn Fn() -> bool,
    ) -> Result<Attempt, BlockError> {
        let entry @ BlockEntry {
            transaction,
            receipt,
        } = &self.entries[index];
        let available_us = read_available_us(environment, state, transaction, &sender)?;
        check_recorded_allowance(entry, available_us)
            .map_err(|error| to_block_error(entry, error))?;
        let source = Replayer::new(self.time_range, transaction.max_cpu_us, receipt);
        let mut watchdog = Watchdog::new(is_cancelled);
        if self.is_early {
            watchdog.cancel_above_fuel(receipt.fuel);
        }
        if let Some(meter) = &self.meter {
            watchdog.start_stopwatch(&*meter.clock);
        }
        let source = watchdog.supervise_source(source);
        let result = run_with_allowance(
            environment,
            state,
            transaction,
            sender,
            available_us,
            source,
        );
        Attempt::from_result(result, &watchdog, |error| to_block_error(entry, error))
    }
}

fn to_block_error(entry: &BlockEntry, error: InvalidReceipt) -> BlockError {
    BlockError::from(InvalidBlock::InvalidReceipt {
        id: entry.transaction.id(),
        error: error.into(),
    })
}

/// Another producer's block in progress. It accepts the entries in chunks of any size, before
/// the header exists. After an error it must be dropped.
pub struct BlockReplayer {
    block: OpenBlock,
    /// Kept for R8, which needs the seed.
    chunks: Vec<VerifiedEntries>,
    /// The latest time that an entry has recorded.
    previous_time_us: u64,
}

impl BlockReplayer {
    /// Starts the child of `parent` at `context`.
    pub fn new(
        chain: &Chain,
        parent: &ChainState,
        context: BlockContext,
    ) -> Result<Self, BlockError> {
        Ok(Self {
            block: OpenBlock::new(chain, parent, context)?,
            chunks: Vec::new(),
            previous_time_us: 0,
        })
    }

    /// Starts the block with `header`, a child of `parent`. If `chain` has no lineage, the header may
    /// start an incarnation with a higher number.
    pub fn for_header(
        chain: &Chain,
        parent: &ChainState,
        header: &SignedHeader,
    ) -> Result<Self, BlockError> {
        let mut incarnation = chain.get_next_incarnation(parent)?;
        if chain.lineage.is_none() && header.incarnation.number > incarnation.number {
            incarnation = (parent.epoch.get_rules()?).mask_incarnation(header.incarnation);
        }
        check_incarnation(header, incarnation)?;
        Ok(Self {
            block: OpenBlock::in_incarnation(chain, parent, header.context(), incarnation)?,
            chunks: Vec::new(),
            previous_time_us: 0,
        })
    }

    /// Returns whether this block or its branch holds the transaction `id`.
    pub fn contains(&self, id: &TransactionId) -> bool {
        self.block.contains(id)
    }

    /// Returns the environment of the block's transactions.
    pub fn get_environment(&self) -> Environment<'_> {
        self.block.shared.get_environment()
    }

    /// Returns the state on which the next entry runs.
    pub fn get_state(&self) -> impl StateReader {
        self.block.shared.get_state()
    }

    /// Returns what the entries so far have written.
    pub fn get_writes(&self) -> WriteSet {
        self.block.shared.writes.to_write_set()
    }

    /// Replays the block's next `entries`.
    pub fn replay(&mut self, entries: &VerifiedEntries) -> Result<(), BlockError> {
        self.replay_entries(entries, &|| false).map(drop)
    }

    /// Like [`Self::replay`], but returns `None`, which is no verdict, once `is_cancelled` is true.
    ///
    /// It is polled on the calling thread before each transaction, at each checkpoint and after
    /// each state access, so it should cost no more than reading a clock.
    pub fn replay_until(
        mut self,
        entries: &VerifiedEntries,
        is_cancelled: &dyn Fn() -> bool,
    ) -> Result<Option<Self>, BlockError> {
        Ok(self.replay_entries(entries, is_cancelled)?.then_some(self))
    }

    /// Returns false if the replay was cancelled.
    fn replay_entries(
        &mut self,
        entries: &VerifiedEntries,
        is_cancelled: &dyn Fn() -> bool,
    ) -> Result<bool, BlockError> {
        let batch = ReplayedBatch {
            entries: entries.clone(),
            time_range: self.block.time_range,
            meter: self.block.shared.chain.replay_meter.clone(),
            is_early: false,
        };
        let mut costs = Vec::with_capacity(entries.len());
        let mut executor = Executor::new(&self.block.shared, batch);
        // The next block cannot start before this one's root, because its bills depend on the shape of
        // the tree. The cores that the dependencies leave idle therefore hash most writes beforehand.
        let is_parallel = self.block.shared.chain.execution_thread_count > 1;
        let early_root_index = (is_parallel && entries.len() >= MIN_EARLY_ROOT_LENGTH)
            .then(|| entries.len().saturating_sub(entries.len() / 4));
        for (index, entry) in entries.iter().enumerate() {
            if early_root_index == Some(index) {
                self.block.start_root()?;
            }
            self.block.check_duplicate(entry.transaction.id())?;
            self.block.budget = self.block.budget.subtract_entry(entry)?;
            if is_cancelled() {
                return Ok(false);
            }
            let attempt = executor.execute_transaction(index, is_cancelled)?;
            costs.push(attempt.cost);
            let Ok(code_uses) = attempt.result else {
                // This run can be why the view was lost, and its sender pays nothing for it.
                if let Some(meter) = &self.block.shared.chain.replay_meter {
                    (meter.observer).record_runs(&entries[index..=index], &[attempt.cost]);
                }
                return Ok(false);
            };
            (self.check_time_order(&entry.receipt))
                .map_err(|error| to_block_error(entry, error))?;
            let counts = executor.commit_transaction(&entry.receipt)?;
            self.block.append_entry(entry, counts, code_uses);
        }
        if let Some(meter) = &self.block.shared.chain.replay_meter {
            meter.observer.record_runs(entries, &costs);
        }
        self.chunks.push(entries.clone());
        Ok(true)
    }

    /// R5: "Recorded time never decreases within a transaction, and from version 5 on within a block."
    fn check_time_order(&mut self, receipt: &Receipt) -> Result<(), InvalidReceipt> {
        if !self.block.shared.rules.has_ordered_times {
            return Ok(());
        }
        for input in &receipt.inputs {
            if let Input::Time(time_us) = *input {
                let previous_us = std::mem::replace(&mut self.previous_time_us, time_us);
                if time_us < previous_us {
                    return Err(InvalidReceipt::TimeDecreased {
                        time_us,
                        previous_us,
                    });
                }
            }
        }
        Ok(())
    }

    /// Hashes the writes so far in the background, so that [`Self::finish`] hashes only later ones.
    pub fn start_root(&mut self) -> Result<(), LocalFault> {
        self.block.start_root()
    }

    /// Checks `header` against the replayed entries and returns the chain state after the block.
    pub fn finish(self, header: &SignedHeader) -> Result<ChainState, BlockError> {
        self.check_producer(header)?;
        check_incarnation(header, self.block.shared.incarnation)?;
        let (block, chunks) = (self.block, self.chunks);
        let workers = block.shared.chain.workers.clone();
        let seed_check = SeedCheck {
            seed_key: block.leader.seed_key,
            seed_input: block.compute_seed_input(),
            seed_proof: header.seed_proof,
            producer: header.producer,
        };
        let job = (workers.clone()).spawn_job(move || {
            let result = seed_check.check_randomness(&chunks, &workers);
            workers.spawn_optional(move || drop(chunks));
            result
        });
        let head = block.seal(header.seed_proof, |_| *header.signature())?;
        job.wait()?;
        if let Some((field, recorded, expected)) = find_differing_field!(
            header,
            head.header,
            [
                protocol_version,
                epoch,
                view,
                parent_view,
                height,
                slot,
                parent_id
            ]
        ) {
            return Err(InvalidBlock::WrongPosition {
                field,
                recorded,
                expected,
            }
            .into());
        }
        // R12: "Its commitments and state root equal the replayed ones." The id covers every field.
        let mismatch = find_differing_field!(
            header,
            head.header,
            [commitments, state_root, fuel_bucket, seeds_hash, next_epoch]
        )
        .or_else(|| {
            (header.id() != head.header.id())
                .then(|| ("id", header.id().to_string(), head.header.id().to_string()))
        });
        match mismatch {
            Some((field, recorded, expected)) => Err(InvalidBlock::CommitmentMismatch {
                field,
                recorded,
                expected,
            }
            .into()),
            None => Ok(head),
        }
    }

    /// R1: "… its producer is the leader of its view."
    fn check_producer(&self, header: &SignedHeader) -> Result<(), InvalidBlock> {
        let (leader, message) = (
            &self.block.leader,
            header.compute_signing_message(&self.block.shared.chain.id),
        );
        if header.producer != leader.name
            || !verify_signature(&leader.public_key, &message, header.signature())
        {
            return Err(InvalidBlock::WrongProducer {
                view: header.view,
                producer: header.producer,
            });
        }
        Ok(())
    }
}

/// R1: "Its incarnation is that of its branch."
fn check_incarnation(header: &SignedHeader, expected: Incarnation) -> Result<(), InvalidBlock> {
    if header.incarnation != expected {
        return Err(InvalidBlock::WrongPosition {
            field: "incarnation",
            recorded: header.incarnation.to_string(),
            expected: expected.to_string(),
        });
    }
    Ok(())
}

/// R9, in both directions; [`check_allowance`] quotes the rule.
fn check_recorded_allowance(
    entry: &BlockEntry,
    available_us: Result<u64, WindowOverflow>,
) -> Result<(), InvalidReceipt> {
    const EXCEEDED: Option<ErrorCode> = Some(ErrorCode::AllowanceExceeded);
    let (recorded, expected) = (
        entry.receipt.error_code,
        check_allowance(available_us, &entry.transaction).err(),
    );
    if (recorded == EXCEEDED) == (expected == EXCEEDED) {
        return Ok(());
    }
    Err(InvalidReceipt::AllowanceMismatch {
        recorded,
        max_cpu_us: entry.transaction.max_cpu_us,
        available_us: available_us.unwrap_or(0),
    })
}

/// R10: "Each recorded outcome, error code, fuel count, return value and event equals the replayed one."
fn check_result(recorded: &Receipt, replayed: &Receipt) -> Result<(), InvalidReceipt> {
    match find_differing_field!(
        recorded,
        replayed,
        [
            error_code,
            fuel,
            cpu_us,
            return_value,
            events,
            scaled_usage,
            resource_us,
            cold_key_count,
            failed_calls,
            calls,
            has_overdraft
        ]
    ) {
        Some((field, recorded, replayed)) => Err(InvalidReceipt::ResultMismatch {
            field,
            recorded,
            replayed,
        }),
        None => Ok(()),
    }
}
