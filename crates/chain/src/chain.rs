//! The resources that all blocks of one chain share.

use std::ops::Deref;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};

use ahash::RandomState;
use indexmap::IndexSet;
use meterchain_crypto::TransactionVerifier;
use meterchain_platform::{CpuClock, SystemClock, WallClock, WorkerPool};
use meterchain_state::StateReader;
use meterchain_types::{
    Block, BlockEntry, Hash, HashedEntries, Incarnation, Lineage, LocalFault, Name, Refusal,
    SignedTransaction, get_slot, state_key,
};
use meterchain_vm::{CodeUse, Engine, MAX_PREFETCH_BYTES, MAX_PREFETCH_COUNT};
use parking_lot::Mutex;

use crate::key_prediction::KeyPredictor;
use crate::omitted_rejections::OmittedRejections;
use crate::replay_observer::{ReplayMeter, ReplayObserver};
use crate::stopped_runs::{MAX_REQUESTED_MODULE_COUNT, StoppedRuns};
use crate::{BlockError, BlockReplayer, ChainState, InvalidBlock, records};

/// The chain id with the caches and threads that execution uses. It holds no chain state.
#[derive(Clone)]
pub struct Chain {
    pub(crate) id: Hash,
    /// `None` outside a node, where a final header states its own incarnation.
    pub(crate) lineage: Option<Lineage>,
    pub(crate) workers: WorkerPool,
    pub(crate) engine: Engine,
    pub(crate) execution_thread_count: usize,
    /// It only schedules runs, so it never reaches a verdict.
    pub(crate) key_predictor: Arc<Mutex<Arc<KeyPredictor>>>,
    pub(crate) omitted_rejections: OmittedRejections,
    pub(crate) stopped_runs: StoppedRuns,
    /// The slot until which this node, as a leader, leaves out the settlements of each contract.
    pub(crate) settlement_resume_slots: Arc<Mutex<std::collections::BTreeMap<Name, u64>>>,
    pub(crate) start_slot: Arc<AtomicU64>,
    /// Set until the node has caught up. It selects only the code to compile, so it reaches no verdict.
    catch_up_clock: Arc<Mutex<Option<Arc<dyn WallClock>>>>,
    /// The keys that the latest block accessed, which sizes the key table of the next.
    pub(crate) latest_key_count: Arc<AtomicUsize>,
    pub(crate) replay_meter: Option<ReplayMeter>,
    /// Limits the runs whose results no block needs, so it never reaches a verdict.
    pub(crate) scheduling_clock: Arc<dyn CpuClock>,
    verifier: TransactionVerifier,
}

/// Entries whose transaction signatures are valid.
#[derive(Clone, Debug)]
pub struct VerifiedEntries(pub(crate) HashedEntries);

impl Deref for VerifiedEntries {
    type Target = [BlockEntry];

    fn deref(&self) -> &[BlockEntry] {
        &self.0
    }
}

impl Chain {
    /// Returns the chain `chain_id`. No result depends on the size of `workers`.
    pub fn new(chain_id: Hash, workers: WorkerPool) -> Self {
        Self {
            id: chain_id,
            lineage: None,
            // Two cores are busy without parallel execution, which needs more CPU time. The calling
            // thread is one of these, so one thread of the pool stays free for other work.
            execution_thread_count: match workers.thread_count() {
                0..=2 => 1,
                thread_count => thread_count,
            },
            key_predictor: Arc::default(),
            verifier: TransactionVerifier::new(chain_id, workers.clone()),
            workers,
            engine: Engine::shared(),
            latest_key_count: Arc::default(),
            omitted_rejections: OmittedRejections::default(),
            stopped_runs: StoppedRuns::default(),
            settlement_resume_slots: Arc::default(),
            start_slot: Arc::default(),
            catch_up_clock: Arc::default(),
            replay_meter: None,
            scheduling_clock: Arc::new(SystemClock),
        }
    }

    /// Builds and accepts only blocks of the branch with `lineage`.
    #[must_use]
    pub fn with_lineage(self, lineage: Lineage) -> Self {
        let lineage = Some(lineage);
        Self { lineage, ..self }
    }

    /// Returns the `incarnation` in the header of the child of `parent`. Without a lineage, that
    /// is the parent's.
    pub fn get_next_incarnation(&self, parent: &ChainState) -> Result<Incarnation, LocalFault> {
        let incarnation = match &self.lineage {
            Some(lineage) => lineage.get_incarnation_at(parent.header.height.saturating_add(1)),
            None => parent.header.incarnation,
        };
        Ok(parent.epoch.get_rules()?.mask_incarnation(incarnation))
    }

    /// Limits execution to the calling thread and `thread_count - 1` threads of the pool.
    #[must_use]
    pub fn with_execution_threads(self, thread_count: usize) -> Self {
        Self {
            execution_thread_count: thread_count,
            ..self
        }
    }

    /// Returns the worker pool.
    pub fn get_workers(&self) -> &WorkerPool {
        &self.workers
    }

    /// Returns how many threads can execute one batch, the calling one included.
    pub fn get_execution_thread_count(&self) -> usize {
        self.execution_thread_count
    }

    /// Runs contracts on `engine` instead of the process-wide one.
    #[must_use]
    pub fn with_engine(self, engine: Engine) -> Self {
        Self { engine, ..self }
    }

    /// Makes calls before `start_slot` share no native code. Other producers can have replayed them
    /// before a restart, which has emptied their code caches.
    #[must_use]
    pub fn with_start_slot(self, start_slot: u64) -> Self {
        Self {
            start_slot: Arc::new(start_slot.into()),
            ..self
        }
    }

    /// Treats blocks that are ahead of `clock` like those before the start slot, until
    /// [`Self::finish_catch_up`]. The clock cannot tell whether they were made before the start.
    #[must_use]
    pub fn with_catch_up_clock(self, clock: Arc<dyn WallClock>) -> Self {
        Self {
            catch_up_clock: Arc::new(Some(clock).into()),
            ..self
        }
    }

    /// Records that all further blocks were made after the start.
    pub fn finish_catch_up(&self) {
        self.catch_up_clock.lock().take();
    }

    /// Returns whether the block of `slot` can have been made before this process started.
    pub(crate) fn is_before_start(&self, slot: u64) -> bool {
        // A block can arrive shortly before its time.
        let is_ahead =
            |clock: &Arc<dyn WallClock>| slot.saturating_sub(get_slot(clock.now_us())) > 1;
        slot < self.start_slot.load(Relaxed)
            || self.catch_up_clock.lock().as_ref().is_some_and(is_ahead)
    }

    /// Times dry and early runs with `scheduling_clock` instead of the system's.
    #[must_use]
    pub fn with_scheduling_clock(self, scheduling_clock: Arc<dyn CpuClock>) -> Self {
        Self {
            scheduling_clock,
            ..self
        }
    }

    /// Measures every replayed transaction with `clock`, and reports its cost to `observer`.
    #[must_use]
    pub fn with_replay_observer(
        self,
        clock: Arc<dyn CpuClock>,
        observer: Arc<dyn ReplayObserver>,
    ) -> Self {
        Self {
            replay_meter: Some(ReplayMeter { clock, observer }),
            ..self
        }
    }

    /// Returns a function that gives the nanoseconds of real time since this call.
    pub(crate) fn start_stopwatch(&self) -> impl Fn() -> u64 {
        let start_ns = self.scheduling_clock.monotonic_ns();
        move || (self.scheduling_clock.monotonic_ns()).saturating_sub(start_ns)
    }

    /// Returns the chain id.
    pub fn id(&self) -> Hash {
        self.id
    }

    /// Returns the activity of the background compiler.
    pub fn get_compilation_activity(&self) -> meterchain_platform::Activity {
        self.engine.get_compilation_activity()
    }

    /// Returns the verifier of transaction signatures.
    pub fn verifier(&self) -> &TransactionVerifier {
        &self.verifier
    }

    /// Returns a handle that verifies signatures on half as many threads, which leaves the other
    /// cores to execution.
    pub fn with_half_of_verifier_threads(&self) -> Self {
        Self {
            verifier: self.verifier.with_half_of_threads(),
            ..self.clone()
        }
    }

    /// Checks the signatures, the stateless part of R2. `is_verified` may return true only for a
    /// transaction whose exact bytes this node has already verified.
    pub fn verify_signatures(
        &self,
        entries: Arc<Vec<BlockEntry>>,
        is_verified: impl Fn(&SignedTransaction) -> bool,
    ) -> Result<VerifiedEntries, BlockError> {
        self.verify_hashed_entries(entries.into(), is_verified)
    }

    /// Like [`Self::verify_signatures`]. A replay reuses the hashes that `entries` have.
    pub fn verify_hashed_entries(
        &self,
        entries: HashedEntries,
        is_verified: impl Fn(&SignedTransaction) -> bool,
    ) -> Result<VerifiedEntries, BlockError> {
        let unverified: Vec<_> = entries
            .iter()
            .map(|entry| &entry.transaction)
            .filter(|transaction| !transaction.is_unsigned() && !is_verified(transaction))
            .collect();
        match self
            .verifier
            .verify(&unverified)
            .iter()
            .position(|is_valid| !is_valid)
        {
            Some(index) => Err(InvalidBlock::InvalidTransaction {
                id: unverified[index].id(),
                refusal: Refusal::InvalidSignature {}.into(),
            }
            .into()),
            None => Ok(VerifiedEntries(entries)),
        }
    }

    /// Checks every rule for `block`, a child of `parent`, and returns the chain state after it.
    pub fn apply_block(
        &self,
        parent: &ChainState,
        block: &Block,
    ) -> Result<ChainState, BlockError> {
        self.replay_block(parent, block, true)
    }

    /// Like [`Self::apply_block`], but skips the transactions' signatures unless `checks_signatures`.
    /// The header commits to them, so a block that was verified before needs no second check.
    pub fn replay_block(
        &self,
        parent: &ChainState,
        block: &Block,
        checks_signatures: bool,
    ) -> Result<ChainState, BlockError> {
        let mut replayer = BlockReplayer::for_header(self, parent, &block.header)?;
        replayer.replay(&self.verify_signatures(block.entries.clone(), |_| !checks_signatures)?)?;
        replayer.finish(&block.header)
    }

    /// Like [`Self::apply_block`], but returns `None`, which is no verdict, once `is_cancelled` is
    /// true. See [`BlockReplayer::replay_until`].
    pub fn apply_block_until(
        &self,
        parent: &ChainState,
        block: &Block,
        is_cancelled: &dyn Fn() -> bool,
    ) -> Result<Option<ChainState>, BlockError> {
        let replayer = BlockReplayer::for_header(self, parent, &block.header)?;
        let entries = self.verify_signatures(block.entries.clone(), |_| false)?;
        let replayer = replayer.replay_until(&[entries], is_cancelled)?;
        (replayer.map(|replayer| replayer.finish(&block.header))).transpose()
    }

    /// Returns the modules without whose native code a call was too slow for this node's blocks since
    /// the previous request. Every producer must pass them to [`Self::share_modules`].
    pub fn take_requested_modules(&self) -> Vec<Hash> {
        self.stopped_runs.take_modules()
    }

    /// Compiles the deployed modules among `code_hashes`, as if the child of `head` had deployed them.
    pub fn share_modules(&self, head: &ChainState, code_hashes: &[Hash]) -> Result<(), LocalFault> {
        let mut code_uses = Vec::new();
        for &code_hash in code_hashes.iter().take(MAX_REQUESTED_MODULE_COUNT) {
            let code = head.state.get(&state_key::code(&code_hash))?;
            code_uses.extend(code.map(|code| CodeUse::Prefetch { code_hash, code }));
        }
        if let Ok(rules) = head.epoch.get_rules() {
            (self.engine).record_block_uses(rules, head.header.slot.saturating_add(1), code_uses);
        }
        Ok(())
    }

    /// Makes the engine compile the deployed modules, as many as its queue holds. A leader that has
    /// not restarted times its runs on their native code.
    pub fn prepare_contracts(&self, head: &ChainState) -> Result<(), LocalFault> {
        let Ok(rules) = head.epoch.get_rules() else {
            return Ok(());
        };
        let mut code_hashes = IndexSet::with_hasher(RandomState::new());
        for (_, record) in records::list_contracts(&head.state, MAX_PREFETCH_COUNT)? {
            let versions = [
                record.get_active_version(head.header.slot),
                record.versions.last(),
            ];
            code_hashes.extend(versions.iter().flatten().map(|version| version.code_hash));
        }
        let (mut modules, mut total_bytes) = (Vec::new(), 0_usize);
        for code_hash in code_hashes {
            let code = records::read_code(&head.state, &code_hash)?;
            total_bytes = total_bytes.saturating_add(code.len());
            if total_bytes > MAX_PREFETCH_BYTES {
                break;
            }
            modules.push((code_hash, code));
        }
        // The engine takes the latest hint first.
        for (code_hash, code) in modules.into_iter().rev() {
            self.engine.prefetch_code(rules, code_hash, code);
        }
        Ok(())
    }
}
