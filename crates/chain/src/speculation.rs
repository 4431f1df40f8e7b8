//! Optimistic parallel execution, with results identical to serial order.
//!
//! The calling thread always commits a batch in order. Meanwhile, idle workers run later
//! transactions on the block's current state and note what they read. The calling thread takes such
//! a result only if no transaction has since written any of those keys, and otherwise runs the
//! transaction itself. Thread timing can therefore change the speed but never a verdict.
//!
//! A light transaction is attempted once, shortly before its turn. A heavy one has priority, starts
//! earlier, and is restarted by a worker when a commit invalidates it.
//! `journal/decisions/execution/parallel-execution.md` has the measurements.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::{Relaxed, Release};

use ahash::RandomState;
use crossbeam_utils::CachePadded;
use indexmap::IndexMap;
use meterchain_metering::{AbandonReason, RunKind};
use parking_lot::Mutex;

use crate::batch::{Attempt, Batch};
use crate::open_block::SharedBlock;
use crate::transaction_state::{Heartbeat, PendingWrites, ReadSet, TransactionState};

/// A transaction that uses this much fuel, about 25 µs, is heavy.
pub(crate) const MIN_HEAVY_FUEL: u64 = 300_000;
/// A batch runs in parallel if it uses this much fuel, which is about 1 ms.
const MIN_PARALLEL_FUEL: u64 = 12_000_000;
/// How many transactions early a light one starts. A longer distance causes more conflicts.
const LIGHT_LOOKAHEAD: usize = 24;
/// How many of the next heavy transactions may start.
const HEAVY_LOOKAHEAD: usize = 8;
/// How many of them may restart. A later one would probably be invalidated again.
const RESTART_LOOKAHEAD: usize = 4;
/// A batch gets one worker for this much mean fuel. More would only wait for the calling thread.
const FUEL_PER_WORKER: u64 = 30_000;
/// How often an idle worker polls for a task before it returns to the pool. It outlasts a heavy
/// action, because waking a worker costs the calling thread a system call.
const IDLE_POLL_COUNT: u32 = 5_000;
/// A worker that reaches no checkpoint within this many polls has probably been descheduled.
const HEARTBEAT_POLL_COUNT: u32 = 3_000;
/// The calling thread cancels a light task after this long, since stale state can make it slow.
const MAX_LIGHT_TASK_NS: u64 = 1_000_000;
/// Speculation ends for a batch once conflicts outnumber successes by this much.
const MAX_EXCESS_CONFLICTS: usize = 16;

/// A worker's run of one transaction.
pub(crate) struct SpeculativeResult {
    pub attempt: Attempt,
    pub writes: PendingWrites,
    reads: ReadSet,
}

#[derive(Default)]
#[expect(
    clippy::large_enum_variant,
    reason = "freeing another thread's box costs cache misses"
)]
enum TaskStatus {
    #[default]
    Unclaimed,
    Finished(SpeculativeResult),
    /// The run failed after it had read a value that has since changed.
    Invalidated,
    /// The run scanned, failed or was cancelled. The calling thread meets an error again if it is real.
    Unusable,
    /// The calling thread has reached the task.
    Closed,
}

#[derive(Default)]
struct Task {
    /// Locked during a run. No thread ever blocks on it.
    status: Mutex<TaskStatus>,
    heartbeat: Heartbeat,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct QueueEntry {
    /// The `serial_index` from which the task may start.
    start_index: usize,
    index: usize,
}

/// What the calling thread shares with its workers. The counters only guide scheduling.
struct Schedule<B> {
    block: Arc<SharedBlock>,
    batch: B,
    tasks: Vec<CachePadded<Task>>,
    /// In ascending order of `start_index`.
    light_queue: Vec<QueueEntry>,
    light_queue_position: CachePadded<AtomicUsize>,
    /// In ascending order of `index`.
    heavy_queue: Vec<QueueEntry>,
    /// The lowest `serial_index` at which `heavy_queue` can have a task to run.
    heavy_search_index: CachePadded<AtomicUsize>,
    /// The index of the transaction that the calling thread has reached.
    serial_index: CachePadded<AtomicUsize>,
    worker_count: AtomicUsize,
}

impl<B: Batch> Schedule<B> {
    fn new(block: Arc<SharedBlock>, batch: B) -> Self {
        // A transaction reads its sender's account, so it waits for the sender's previous one.
        let mut next_index_by_sender =
            IndexMap::with_capacity_and_hasher(batch.len(), RandomState::new());
        let (mut light_queue, mut heavy_queue) = (Vec::with_capacity(batch.len()), Vec::new());
        for index in 0..batch.len() {
            let sender = batch.get_transaction(index).sender.as_bytes();
            let mut start_index = next_index_by_sender
                .insert(sender, index.saturating_add(1))
                .unwrap_or(0);
            let queue = if batch.estimate_fuel(index) >= MIN_HEAVY_FUEL {
                &mut heavy_queue
            } else {
                start_index = start_index.max(index.saturating_sub(LIGHT_LOOKAHEAD));
                &mut light_queue
            };
            queue.extend((start_index < index).then_some(QueueEntry { start_index, index }));
        }
        light_queue.sort();
        Self {
            tasks: (0..batch.len()).map(|_| CachePadded::default()).collect(),
            block,
            batch,
            light_queue,
            light_queue_position: CachePadded::default(),
            heavy_queue,
            heavy_search_index: CachePadded::default(),
            serial_index: CachePadded::default(),
            worker_count: 0.into(),
        }
    }

    /// Returns once no task is ready, which frees the thread for other work.
    fn run_worker(&self) {
        let run_any_task = || self.run_heavy_task() || self.run_light_task(&|| false);
        while poll_briefly(IDLE_POLL_COUNT, || self.is_finished() || run_any_task())
            && !self.is_finished()
        {}
        self.worker_count.fetch_sub(1, Relaxed);
    }

    fn is_finished(&self) -> bool {
        self.serial_index.load(Relaxed) >= self.tasks.len()
    }

    /// Returns whether it ran a task.
    fn run_heavy_task(&self) -> bool {
        let serial_index = self.serial_index.load(Relaxed);
        if self.heavy_queue.is_empty() || serial_index < self.heavy_search_index.load(Relaxed) {
            return false;
        }
        let position = self
            .heavy_queue
            .partition_point(|entry| entry.index <= serial_index);
        let mut entries = self.heavy_queue[position..]
            .iter()
            .take(HEAVY_LOOKAHEAD)
            .enumerate();
        let has_run = entries.any(|(distance, entry)| {
            entry.start_index <= serial_index
                && self.run_task(entry.index, distance < RESTART_LOOKAHEAD, &|| false)
        });
        if !has_run {
            self.heavy_search_index
                .store(serial_index.saturating_add(1), Relaxed);
        }
        has_run
    }

    /// Returns whether it removed a task from the queue.
    fn run_light_task(&self, is_cancelled: &dyn Fn() -> bool) -> bool {
        let advance = |position: usize| {
            (self.light_queue.get(position)?.start_index <= self.serial_index.load(Relaxed))
                .then_some(position.saturating_add(1))
        };
        self.light_queue_position
            .fetch_update(Relaxed, Relaxed, advance)
            .map(|position| self.run_task(self.light_queue[position].index, false, is_cancelled))
            .is_ok()
    }

    /// Returns false if the task needs no run or another thread holds it.
    fn run_task(&self, index: usize, may_restart: bool, is_cancelled: &dyn Fn() -> bool) -> bool {
        let (task, map) = (&self.tasks[index], &self.block.writes.map);
        let Some(mut status) = task.status.try_lock() else {
            return false;
        };
        let mut has_run = false;
        while index > self.serial_index.load(Relaxed)
            && match &*status {
                TaskStatus::Unclaimed => true,
                TaskStatus::Finished(result) => may_restart && !result.reads.is_current(map),
                TaskStatus::Invalidated => may_restart,
                TaskStatus::Unusable | TaskStatus::Closed => false,
            }
        {
            let mut state = TransactionState::new(self.block.get_state(), Some(&task.heartbeat));
            let is_obsolete = || index < self.serial_index.load(Relaxed) || is_cancelled();
            let attempt = (self.batch).check_and_run(index, &self.block, &mut state, &is_obsolete);
            *status = match (attempt, state.take_reads()) {
                (
                    Ok(Attempt {
                        result: Err(AbandonReason::Cancelled),
                        ..
                    }),
                    _,
                ) => TaskStatus::Unusable,
                (Ok(attempt), Some(reads)) => TaskStatus::Finished(SpeculativeResult {
                    attempt,
                    writes: state.writes,
                    reads,
                }),
                (Err(_), Some(reads)) if !reads.is_current(map) => TaskStatus::Invalidated,
                _ => TaskStatus::Unusable,
            };
            has_run = true;
        }
        has_run
    }

    /// Waits for a running task for as long as its worker progresses, and may run light tasks meanwhile.
    fn close_task(&self, index: usize, is_cancelled: &dyn Fn() -> bool) -> Option<TaskStatus> {
        let task = &self.tasks[index];
        task.heartbeat.needs_validation.store(true, Release);
        let run_light_task = || {
            let get_elapsed_ns = self.block.chain.start_stopwatch();
            self.run_light_task(&|| get_elapsed_ns() > MAX_LIGHT_TASK_NS || is_cancelled())
        };
        loop {
            if let Some(mut status) = task.status.try_lock() {
                return Some(std::mem::replace(&mut *status, TaskStatus::Closed));
            }
            let heartbeat = task.heartbeat.count.load(Relaxed);
            let has_progressed =
                || !task.status.is_locked() || task.heartbeat.count.load(Relaxed) != heartbeat;
            if is_cancelled()
                || (B::HAS_SECRET_DRAWS || !run_light_task())
                    && !poll_briefly(HEARTBEAT_POLL_COUNT, has_progressed)
            {
                return None;
            }
        }
    }
}

/// The calling thread's side of the speculation on one batch. Dropping it stops the workers.
pub(crate) struct Speculation<B> {
    schedule: Arc<Schedule<B>>,
    max_worker_count: usize,
    conflict_budget: usize,
}

impl<B: Batch> Speculation<B> {
    /// Returns `None` if `max_worker_count` is 0 or `batch` has too little work.
    pub fn start(block: &Arc<SharedBlock>, batch: &B, max_worker_count: usize) -> Option<Self> {
        if max_worker_count == 0 {
            return None;
        }
        let estimates = (0..batch.len()).map(|index| batch.estimate_fuel(index));
        let total_fuel = estimates.fold(0, u64::saturating_add);
        let mean_fuel = total_fuel.checked_div(batch.len().try_into().ok()?)?;
        let useful_worker_count = usize::try_from(mean_fuel / FUEL_PER_WORKER).ok()?;
        (total_fuel >= MIN_PARALLEL_FUEL).then(|| Self {
            schedule: Arc::new(Schedule::new(
                block.clone(),
                batch.with_kind(RunKind::Speculative),
            )),
            max_worker_count: useful_worker_count.clamp(1, max_worker_count),
            conflict_budget: MAX_EXCESS_CONFLICTS,
        })
    }

    /// Returns the result of transaction `index` on the block's current state, if a worker has
    /// computed it. All earlier transactions must have been appended or skipped.
    pub fn take_result(
        &mut self,
        index: usize,
        is_cancelled: &dyn Fn() -> bool,
    ) -> Option<SpeculativeResult> {
        if self.conflict_budget == 0 {
            self.stop_workers();
            return None;
        }
        self.schedule.serial_index.store(index, Relaxed);
        self.add_workers();
        match self.schedule.close_task(index, is_cancelled)? {
            TaskStatus::Unclaimed | TaskStatus::Closed => None,
            TaskStatus::Finished(result)
                if result.reads.is_current(&self.schedule.block.writes.map) =>
            {
                self.conflict_budget = self.conflict_budget.saturating_add(1);
                Some(result)
            }
            TaskStatus::Finished(_) | TaskStatus::Invalidated | TaskStatus::Unusable => {
                self.conflict_budget = self.conflict_budget.saturating_sub(1);
                None
            }
        }
    }

    fn add_workers(&self) {
        let schedule = &self.schedule;
        for _ in schedule.worker_count.load(Relaxed)..self.max_worker_count {
            schedule.worker_count.fetch_add(1, Relaxed);
            let worker = Arc::clone(schedule);
            schedule
                .block
                .chain
                .workers
                .spawn_optional(move || worker.run_worker());
        }
    }
}

impl<B> Speculation<B> {
    fn stop_workers(&self) {
        self.schedule
            .serial_index
            .store(self.schedule.tasks.len(), Relaxed);
    }
}

impl<B> Drop for Speculation<B> {
    fn drop(&mut self) {
        self.stop_workers();
    }
}

/// Returns whether `condition` became true within `poll_count` calls.
fn poll_briefly(poll_count: u32, mut condition: impl FnMut() -> bool) -> bool {
    (0..poll_count).any(|_| {
        condition() || {
            std::hint::spin_loop();
            false
        }
    })
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::AtomicU64;

    use meterchain_metering::RunCost;
    use meterchain_platform::{CpuClock, WorkerPool};
    use meterchain_state::State;
    use meterchain_testkit::{TestChain, create_genesis};
    use meterchain_types::{Account, SignedTransaction};

    use super::*;
    use crate::execution::Environment;
    use crate::open_block::OpenBlock;
    use crate::{BlockError, Chain};

    const SAFEPOINT_NS: u64 = 100_000;

    /// Transactions that are estimated as light, and run for 100 ms of the batch's own clock.
    #[derive(Clone)]
    struct SlowBatch {
        transactions: [SignedTransaction; 2],
        time_ns: Arc<AtomicU64>,
    }

    impl CpuClock for SlowBatch {
        fn thread_cpu_ns(&self) -> u64 {
            self.monotonic_ns()
        }

        fn monotonic_ns(&self) -> u64 {
            self.time_ns.load(Relaxed)
        }
    }

    impl Batch for SlowBatch {
        const HAS_SECRET_DRAWS: bool = false;

        fn len(&self) -> usize {
            self.transactions.len()
        }

        fn get_transaction(&self, index: usize) -> &SignedTransaction {
            &self.transactions[index]
        }

        fn estimate_fuel(&self, _: usize) -> u64 {
            0
        }

        fn run_with_source(
            &self,
            _: usize,
            _: &Environment<'_>,
            _: &mut TransactionState<'_>,
            _: Account,
            is_cancelled: &dyn Fn() -> bool,
        ) -> Result<Attempt, BlockError> {
            for _ in (0..1_000).take_while(|_| !is_cancelled()) {
                self.time_ns.fetch_add(SAFEPOINT_NS, Relaxed);
            }
            Ok(Attempt {
                result: Err(AbandonReason::Cancelled),
                cost: RunCost::default(),
            })
        }
    }

    #[test]
    fn committing_thread_cancels_its_light_task_after_a_millisecond() {
        let genesis = create_genesis(1, 2);
        let signer = TestChain::new(&genesis);
        let batch = SlowBatch {
            transactions: ["player0", "player1"].map(|sender| signer.sign_roll(sender)),
            time_ns: Arc::default(),
        };
        let chain = Chain::new(genesis.compute_chain_id(), WorkerPool::inline())
            .with_scheduling_clock(Arc::new(batch.clone()));
        let (_, head) = chain.create_genesis(&genesis, State::empty()).unwrap();
        let block = OpenBlock::new(&chain, &head, signer.get_next_context()).unwrap();
        let schedule = Schedule::new(block.shared, batch.clone());
        // A worker holds the first task until the committing thread has run the second.
        let _status = schedule.tasks[0].status.lock();
        assert!(
            schedule
                .close_task(0, &|| {
                    matches!(
                        schedule.tasks[1].status.try_lock().as_deref(),
                        Some(TaskStatus::Unusable)
                    )
                })
                .is_none()
        );
        assert_eq!(batch.monotonic_ns(), 1_100_000);
    }
}
