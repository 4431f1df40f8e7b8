//! Replays a block from its recorded inputs and checks it.

use meterchain_crypto::verify_signature;
use meterchain_metering::InvalidReceipt;
use meterchain_state::{StateReader, WriteSet};
use meterchain_types::{
    BlockContext, Incarnation, Input, LocalFault, Receipt, SignedHeader, TransactionId,
};

use crate::batch::Batch;
use crate::error::find_differing_field;
use crate::execution::Environment;
use crate::executor::Executor;
use crate::open_block::OpenBlock;
use crate::replayed_batch::{ReplayedBatch, to_block_error};
use crate::scheduled::DueCalls;
use crate::seed_check::SeedCheck;
use crate::{BlockError, Chain, ChainState, InvalidBlock, VerifiedEntries};

/// Only a whole block, as in catch-up, has this many entries in one call.
const MIN_EARLY_ROOT_LENGTH: usize = 8_192;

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
        self.replay_chunks(std::slice::from_ref(entries), &|| false)
            .map(drop)
    }

    /// Like [`Self::replay`] for consecutive `chunks`, whose transactions can then run in parallel. It
    /// returns `None`, which is no verdict, once `is_cancelled` is true.
    ///
    /// That is polled on the calling thread before each transaction, at each checkpoint and after
    /// each state access, so it should cost no more than reading a clock.
    pub fn replay_until(
        mut self,
        chunks: &[VerifiedEntries],
        is_cancelled: &dyn Fn() -> bool,
    ) -> Result<Option<Self>, BlockError> {
        Ok(self.replay_chunks(chunks, is_cancelled)?.then_some(self))
    }

    /// Returns false if the replay was cancelled.
    fn replay_chunks(
        &mut self,
        chunks: &[VerifiedEntries],
        is_cancelled: &dyn Fn() -> bool,
    ) -> Result<bool, BlockError> {
        let batch = ReplayedBatch::new(&self.block, chunks);
        let entry_count = batch.len();
        let mut costs = Vec::with_capacity(entry_count);
        let mut executor = Executor::new(&self.block.shared, batch);
        // The next block cannot start before this one's root, because its bills depend on the shape of
        // the tree. The cores that the dependencies leave idle therefore hash most writes beforehand.
        let is_parallel = self.block.shared.chain.execution_thread_count > 1;
        let early_root_index = (is_parallel && entry_count >= MIN_EARLY_ROOT_LENGTH)
            .then(|| entry_count.saturating_sub(entry_count / 4));
        let hashed_count: usize = (chunks.iter())
            .take_while(|chunk| self.block.hasher.try_reuse_hashes(&chunk.0))
            .map(|chunk| chunk.len())
            .sum();
        for (index, entry) in chunks.iter().flat_map(|chunk| chunk.iter()).enumerate() {
            if early_root_index == Some(index) {
                self.block.start_root()?;
            }
            if self.block.due_calls.is_some() || entry.transaction.is_scheduled() {
                self.block.shared.writes.flush_sums();
                let state = executor.get_state(index);
                DueCalls::check_entry(&mut self.block.due_calls, &state, Some(entry))?;
            }
            self.block.check_duplicate(entry.transaction.id())?;
            (self.block.tickets).check_postponement(Some(&entry.transaction))?;
            if entry.transaction.options.draw.is_some() {
                let (shared, transaction) = (&self.block.shared, &entry.transaction);
                (self.block.tickets).check_entry(&shared.chain.id, transaction, || {
                    shared.has_allowance(executor.get_state(index), &transaction.contract)
                })?;
            }
            self.block.budget = self.block.budget.subtract_entry(entry)?;
            if is_cancelled() {
                return Ok(false);
            }
            let attempt = executor.execute_transaction(index, is_cancelled)?;
            costs.push(attempt.cost);
            let Ok(code_uses) = attempt.result else {
                // This run can be why the view was lost, and its sender pays nothing for it.
                if let Some(meter) = &self.block.shared.chain.replay_meter {
                    (meter.observer).record_runs(std::slice::from_ref(entry), &[attempt.cost]);
                }
                return Ok(false);
            };
            (self.check_time_order(&entry.receipt))
                .map_err(|error| to_block_error(entry, error))?;
            let counts = executor.commit_transaction(&entry.receipt)?;
            self.block.append_entry(entry, counts, code_uses)?;
            if index >= hashed_count {
                self.block.hasher.update(entry);
            }
        }
        if let Some(meter) = &self.block.shared.chain.replay_meter {
            let mut costs = &costs[..];
            for chunk in chunks {
                let (chunk_costs, rest) = costs.split_at(chunk.len());
                meter.observer.record_runs(chunk, chunk_costs);
                costs = rest;
            }
        }
        self.chunks.extend_from_slice(chunks);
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
    pub fn finish(mut self, header: &SignedHeader) -> Result<ChainState, BlockError> {
        self.check_producer(header)?;
        check_incarnation(header, self.block.shared.incarnation)?;
        let state = self.block.shared.get_state();
        DueCalls::check_entry(&mut self.block.due_calls, &state, None)?;
        self.block.tickets.check_postponement(None)?;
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
