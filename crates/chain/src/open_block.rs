//! A block between its first transaction and its seal: the part that building and replay share.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use ahash::RandomState;
use indexmap::IndexSet;
use meterchain_metering::{TimeRange, compute_seed_input};
use meterchain_platform::Job;
use meterchain_state::{State, StateReader};
use meterchain_types::{
    Account, BlockContext, BlockEntry, BlockHeader, BodyHasher, Hash, Incarnation, LeaderSchedule,
    LocalFault, MissedTurns, Name, Producer, Rules, SeedProof, Signature, SignedHeader,
    SignedTransaction, SystemAction, TransactionId, encode, state_key,
};
use meterchain_vm::CodeUse;
use parking_lot::Mutex;

use crate::authorization::check_transaction;
use crate::block_state::{BlockState, BlockWrites};
use crate::budget::Budget;
use crate::commit_log::WriteCounts;
use crate::error::find_differing_field;
use crate::execution::Environment;
use crate::execution::{check_draw_entry, has_allowance};
use crate::history::sort_ids;
use crate::key_holders::backfill_key_index;
use crate::scheduled::DueCalls;
use crate::ticket_queue::TicketQueue;
use crate::versioned_map::{Position, Reader};
use crate::{BlockError, Chain, ChainState, InvalidBlock, records};

/// Workers start a transaction at most this far before its turn. Discarded runs shorten the
/// distance, which bounds the work that one wrong prediction invalidates.
pub(crate) const MAX_RUN_AHEAD: usize = 512;

/// Other threads have made the writes, so this many are read into the CPU cache together.
const PREFETCHED_WRITE_COUNT: usize = 64;

/// The key table has at least this capacity, because a full block can follow an empty one.
const MIN_EXPECTED_KEY_COUNT: usize = 2_048;

/// The part of an open block that workers read.
pub(crate) struct SharedBlock {
    pub chain: Chain,
    pub parent: ChainState,
    pub context: BlockContext,
    /// See [`BlockHeader::incarnation`].
    pub incarnation: Incarnation,
    pub rules: &'static Rules,
    pub writes: BlockWrites,
    /// How far before their turn workers start transactions.
    pub run_ahead: AtomicUsize,
    next_position: Mutex<Position>,
    height: u64,
}

impl SharedBlock {
    /// Returns the state after all committed transactions. No batch may be in progress.
    pub fn get_state(&self) -> BlockState<'_> {
        BlockState::new(&self.parent.state, &self.writes)
    }

    pub fn get_state_for(&self, reader: Reader) -> BlockState<'_> {
        BlockState {
            reader,
            ..self.get_state()
        }
    }

    /// Returns whether `contract` can pay for a retry of a ticket in `state`, which is that of a turn.
    pub fn has_allowance(
        &self,
        state: BlockState<'_>,
        contract: &Name,
    ) -> Result<bool, LocalFault> {
        self.writes.flush_sums();
        has_allowance(self.rules, &state, contract, self.context.slot)
    }

    /// Returns the first of `count` positions that follow all earlier ones.
    pub fn reserve_positions(&self, count: usize) -> Position {
        let mut position = self.next_position.lock();
        let end = position.add_offset(count);
        std::mem::replace(&mut position, end)
    }

    pub fn get_environment(&self) -> Environment<'_> {
        Environment {
            runner: &self.chain.engine,
            rules: self.rules,
            epoch: &self.parent.epoch,
            history: &self.parent.history,
            height: self.height,
            slot: self.context.slot,
        }
    }

    /// Checks R2, except for signatures and duplicates within the block. Returns the sender's account.
    pub fn check_transaction(
        &self,
        state: &impl StateReader,
        transaction: &SignedTransaction,
    ) -> Result<Account, BlockError> {
        let id = transaction.id();
        if self.parent.history.contains(&id) {
            return Err(InvalidBlock::DuplicateTransaction { id }.into());
        }
        // R13 takes the place of R2, and is checked at the call's turn.
        if transaction.is_scheduled() {
            return Ok(Account::default());
        }
        if transaction.options.draw.is_some() {
            return check_draw_entry(self.rules, state, transaction, self.context.slot);
        }
        let sender = records::read_account(state, &transaction.sender)?;
        check_transaction(
            transaction,
            sender,
            self.rules,
            &self.parent.epoch.parameters,
            self.context.slot,
            self.incarnation,
        )
        .map_err(|refusal| {
            InvalidBlock::InvalidTransaction {
                id,
                refusal: refusal.into(),
            }
            .into()
        })
    }
}

pub(crate) struct OpenBlock {
    pub shared: Arc<SharedBlock>,
    pub leader: Producer,
    /// The leaders after this block, unless it ends its epoch.
    schedule: LeaderSchedule,
    pub time_range: TimeRange,
    pub budget: Budget,
    pub tickets: TicketQueue,
    /// `None` once no scheduled call can follow.
    pub due_calls: Option<DueCalls>,
    /// See [`ChainState::min_due_slot`]. It also bounds the calls that this block postpones.
    parent_min_due_slot: u64,
    ids: IndexSet<TransactionId, RandomState>,
    /// Each yields a sorted part of the first `sorted_id_count` of `ids`.
    sort_jobs: Vec<Job<Vec<TransactionId>>>,
    sorted_id_count: usize,
    /// The caller of [`Self::append_entry`] updates it.
    pub hasher: BodyHasher,
    /// The parent's state under this block's rules.
    base_state: State,
    /// Yields the Merkle tree with the writes up to `folded_length` of the log, once there are any.
    fold_job: Option<Job<Result<State, LocalFault>>>,
    folded_length: usize,
    pub unhashed_write_count: usize,
    /// The number of distinct keys that the entries wrote.
    pub written_key_count: u64,
    /// The engine learns of them at the seal, because other nodes may not see a discarded block.
    code_uses: Vec<CodeUse>,
}

impl OpenBlock {
    /// R1: "Its slot is after its parent's, and its producer is the leader of its view." The
    /// producer is checked at the seal.
    pub fn new(
        chain: &Chain,
        parent: &ChainState,
        context: BlockContext,
    ) -> Result<Self, BlockError> {
        Self::in_incarnation(chain, parent, context, chain.get_next_incarnation(parent)?)
    }

    /// Like [`Self::new`], for a block whose header has `incarnation`.
    pub fn in_incarnation(
        chain: &Chain,
        parent: &ChainState,
        context: BlockContext,
        incarnation: Incarnation,
    ) -> Result<Self, BlockError> {
        // A height is at most its slot, which is below 2^46.
        let height = parent.header.height.saturating_add(1);
        let rules = parent.epoch.get_rules()?;
        let (slot, parent_slot) = (context.slot, parent.header.slot);
        let time_range = TimeRange::from_slot(slot)
            .filter(|_| slot > parent_slot)
            .ok_or(InvalidBlock::SlotOutOfOrder { slot, parent_slot })?;
        let expected = BlockContext {
            epoch: parent.epoch.epoch,
            parent_view: parent.get_next_parent_view(),
            ..context
        };
        let mismatch =
            find_differing_field!(context, expected, [epoch, parent_view]).or_else(|| {
                (context.view <= context.parent_view).then(|| {
                    (
                        "view",
                        context.view.to_string(),
                        format!("more than {}", context.parent_view),
                    )
                })
            });
        if let Some((field, recorded, expected)) = mismatch {
            return Err(InvalidBlock::WrongPosition {
                field,
                recorded,
                expected,
            }
            .into());
        }
        let leader = parent.schedule.get_leader(context.view).ok_or_else(|| {
            LocalFault::Corruption(format!("epoch {} has no producer", context.epoch))
        })?;
        let state = parent.state.with_commitment(rules.commitment)?;
        let (schedule, base_state) = match rules.has_substitutes {
            true => advance_schedule(chain, &parent.schedule, state, context)?,
            false => (parent.schedule.clone(), state),
        };
        let (due_calls, parent_min_due_slot) = match parent.min_due_slot <= slot {
            true => DueCalls::find(
                rules,
                &parent.epoch.parameters,
                (&parent.state, parent.header.seed()),
                slot,
                incarnation.number,
            )?,
            false => (None, parent.min_due_slot),
        };
        let expected_entry_count = parent.history.latest_id_count;
        Ok(Self {
            shared: Arc::new(SharedBlock {
                chain: chain.clone(),
                parent: parent.clone(),
                context,
                incarnation,
                rules,
                run_ahead: MAX_RUN_AHEAD.into(),
                next_position: Position::FIRST.into(),
                writes: BlockWrites::new(
                    chain
                        .latest_key_count
                        .load(Relaxed)
                        .max(MIN_EXPECTED_KEY_COUNT),
                ),
                height,
            }),
            leader: leader.clone(),
            schedule,
            time_range,
            budget: Budget::new(parent, rules, height, slot),
            due_calls,
            parent_min_due_slot,
            ids: IndexSet::with_capacity_and_hasher(expected_entry_count, RandomState::new()),
            sort_jobs: Vec::new(),
            sorted_id_count: 0,
            hasher: BodyHasher::new(rules),
            tickets: TicketQueue::new(parent, rules, slot),
            base_state,
            fold_job: None,
            folded_length: 0,
            unhashed_write_count: 0,
            written_key_count: 0,
            code_uses: Vec::new(),
        })
    }

    pub fn contains(&self, id: &TransactionId) -> bool {
        self.ids.contains(id) || self.shared.parent.history.contains(id)
    }

    pub fn compute_seed_input(&self) -> Hash {
        let SharedBlock {
            chain,
            context,
            incarnation,
            parent,
            rules,
            ..
        } = &*self.shared;
        compute_seed_input(
            rules,
            &chain.id,
            context,
            *incarnation,
            &parent.header.seed(),
        )
    }

    /// The part of R2 that [`SharedBlock::check_transaction`] leaves to the committing thread.
    pub fn check_duplicate(&self, id: TransactionId) -> Result<(), InvalidBlock> {
        if self.ids.contains(&id) {
            return Err(InvalidBlock::DuplicateTransaction { id });
        }
        Ok(())
    }

    pub fn append_entry(
        &mut self,
        entry: &BlockEntry,
        counts: WriteCounts,
        code_uses: Vec<CodeUse>,
    ) -> Result<(), LocalFault> {
        self.unhashed_write_count = self.unhashed_write_count.saturating_add(counts.write_count);
        self.written_key_count = self.written_key_count.saturating_add(counts.new_key_count);
        self.ids.insert(entry.transaction.id());
        self.code_uses.extend(code_uses);
        (self.code_uses).extend(find_deployment(self.shared.rules, entry));
        self.tickets.append_entry(entry)
    }

    /// Folds the writes so far into the Merkle tree on the worker pool, while execution goes on. It
    /// first waits for the previous call's work.
    pub fn start_root(&mut self) -> Result<(), LocalFault> {
        let fold_writes = self.prepare_fold()?;
        let workers = &self.shared.chain.workers;
        self.fold_job = Some(workers.spawn_job(fold_writes));
        // Sorting a large block's ids at the seal would take longer than hashing its last writes.
        let ids = Vec::from_iter(self.ids[self.sorted_id_count..].iter().copied());
        self.sorted_id_count = self.ids.len();
        self.sort_jobs
            .push(workers.spawn_job(move || sort_ids(ids)));
        Ok(())
    }

    /// Returns the work that folds the unhashed writes. The writes are chosen on the committing
    /// thread, so that no intermediate state depends on thread timing.
    fn prepare_fold(
        &mut self,
    ) -> Result<impl FnOnce() -> Result<State, LocalFault> + use<>, LocalFault> {
        let log = self.shared.writes.log.lock();
        let versions = Vec::from_iter(log.iter_latest_writes(self.folded_length));
        (self.folded_length, self.unhashed_write_count) = (log.len(), 0);
        drop(log);
        let state = match self.fold_job.take() {
            Some(job) => job.wait()?,
            None => self.base_state.clone(),
        };
        let shared = self.shared.clone();
        Ok(move || {
            let groups = versions.chunks(PREFETCHED_WRITE_COUNT);
            let writes = groups.flat_map(|group| shared.writes.map.get_writes(group));
            state.apply_entries(writes, &shared.chain.workers)
        })
    }

    /// Computes the state root and the header, which `sign` signs.
    pub fn seal(
        mut self,
        seed_proof: SeedProof,
        sign: impl FnOnce(&BlockHeader) -> Signature,
    ) -> Result<ChainState, LocalFault> {
        let fold_writes = self.prepare_fold()?;
        let (chain, slot) = (&self.shared.chain, self.shared.context.slot);
        let mut code_uses = std::mem::take(&mut self.code_uses);
        if chain.is_before_start(slot) {
            // Every node compiles a deployed module: at the deployment, or at a later start.
            code_uses.retain(|code_use| matches!(code_use, CodeUse::Prefetch { .. }));
        }
        (chain.engine).record_block_uses(self.shared.rules, slot, code_uses);
        let key_count = self.shared.writes.map.count_keys();
        (self.shared.chain.latest_key_count).store(key_count, Relaxed);
        let mut history = self.shared.parent.history.clone();
        let mut id_parts = Vec::from_iter(self.sort_jobs.drain(..).map(Job::wait));
        let last_ids = &self.ids[self.sorted_id_count..];
        let seed = seed_proof.seed();
        let workers = self.shared.chain.workers.clone();
        let (state, ()) = workers.join(fold_writes, || {
            id_parts.push(sort_ids(last_ids.iter().copied().collect()));
            history.push_block(slot, seed, id_parts.concat())
        });
        let mut state = state?;
        let SharedBlock {
            ref parent,
            context,
            height,
            ..
        } = *self.shared;
        let scheduled_epoch = records::read_epoch(&state, context.epoch.saturating_add(1))?;
        let mut next_epoch =
            scheduled_epoch.filter(|config| config.activation_height <= height.saturating_add(1));
        if self.shared.rules.has_deferred_draws {
            let writes = self.tickets.finish_block(&state, seed, &mut next_epoch)?;
            if !writes.is_empty() {
                state = state.apply(writes, &workers)?;
            }
        }
        if self.shared.rules.has_key_index {
            let writes = backfill_key_index(parent, &state)?;
            if !writes.is_empty() {
                state = state.apply(writes, &workers)?;
            }
        }
        let next_epoch = next_epoch.map(Arc::new);
        let header = BlockHeader {
            protocol_version: parent.epoch.protocol_version,
            epoch: context.epoch,
            view: context.view,
            parent_view: context.parent_view,
            height,
            slot: context.slot,
            parent_id: parent.header.id(),
            producer: self.leader.name,
            next_epoch: next_epoch.clone(),
            seed_proof,
            seeds_hash: BlockHeader::extend_seeds_hash(&parent.header.seeds_hash, &seed),
            fuel_bucket: self.budget.fuel,
            commitments: self.hasher.finish(),
            state_root: state.root(),
            incarnation: self.shared.incarnation,
        };
        let signature = sign(&header);
        let schedule = next_epoch.map_or(self.schedule, |epoch| {
            LeaderSchedule::new(epoch, MissedTurns::new())
        });
        let min_due_slot =
            (self.shared.writes.min_due_slot.load(Relaxed)).min(self.parent_min_due_slot);
        // Freeing the block's keys and values here would delay the seal or the vote.
        workers.spawn_optional(move || drop(self.shared));
        Ok(ChainState {
            header: Arc::new(SignedHeader::new(header, signature)),
            state,
            history,
            epoch: schedule.get_epoch().clone(),
            min_due_slot,
            schedule,
        })
    }
}

/// Returns the schedule after the block at `context`, and `state` with its record.
fn advance_schedule(
    chain: &Chain,
    parent_schedule: &LeaderSchedule,
    state: State,
    context: BlockContext,
) -> Result<(LeaderSchedule, State), LocalFault> {
    let schedule = parent_schedule.apply_block(context.parent_view, context.view);
    let turns = schedule.get_missed_turns();
    if turns == parent_schedule.get_missed_turns() {
        return Ok((schedule, state));
    }
    let (key, value) = (
        state_key::missed_turns(context.epoch),
        (!turns.is_empty()).then(|| encode(turns)),
    );
    let state = state.apply_entries([(&key[..], value.as_deref())], &chain.workers)?;
    Ok((schedule, state))
}

/// Returns the code that `entry` deploys, which the engine compiles before its activation.
fn find_deployment(rules: &Rules, entry: &BlockEntry) -> Option<CodeUse> {
    let transaction = &entry.transaction;
    if transaction.contract != Name::SYSTEM || entry.receipt.error_code.is_some() {
        return None;
    }
    match SystemAction::decode_under(rules, &transaction.action, &transaction.args) {
        Ok(SystemAction::Deploy { code }) => Some(CodeUse::Prefetch {
            code_hash: Hash::of_bytes(&code),
            code: code.into(),
        }),
        _ => None,
    }
}
