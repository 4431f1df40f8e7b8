//! Runs the transactions of a [`Graph`] before their turn, on any thread.
//!
//! A task starts once its predecessors have finished, and publishes its writes as versions that only
//! later positions see. Nothing here decides a result: the committing thread validates each task at
//! its turn, and runs it itself if there is no valid result. A lost wakeup therefore costs only time.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Acquire, Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU8, AtomicU64, AtomicUsize};

use crossbeam_utils::CachePadded;
use crossbeam_utils::atomic::AtomicCell;
use meterchain_metering::{AbandonReason, RunKind};
use parking_lot::{Condvar, Mutex};

use super::graph::{Graph, Planner};
use super::part_list::{PART_LENGTH, PartList};
use super::ready_set::ReadySet;
use super::{FinishedRun, GROUP_LENGTH, preload_group};
use crate::batch::Batch;
use crate::block_state::BlockState;
use crate::key_prediction::KeyPredictor;
use crate::open_block::SharedBlock;
use crate::transaction_state::{EarlyRun, EarlyStop, Heartbeat, TransactionState};
use crate::versioned_map::{Position, Reader};

/// A worker shares its other tasks before one of this much fuel, about 25 µs.
const MIN_HEAVY_FUEL: u64 = 300_000;
/// A task whose result has been stale this often runs only at its turn.
const MAX_STALE_COUNT: u8 = 3;
/// How often a thread polls before it sleeps. That takes about as long as waking a thread.
pub(super) const POLL_COUNT: u32 = 400;
/// Further idle workers return to the pool at once.
const MAX_POLLING_WORKERS: usize = 2;
/// A discarded run counts this much fuel in addition to its own.
const WASTED_RUN_FUEL: u64 = 400_000;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[repr(u8)]
pub(super) enum TaskStatus {
    /// No thread has admitted its group.
    #[default]
    Unadmitted,
    Waiting,
    Running,
    /// It has a result, whose writes are published.
    Finished,
    /// It can run only at its turn.
    Deferred,
    /// The committing thread has taken it.
    AtTurn,
    /// It has been committed or left out.
    Closed,
}

pub(super) struct Task<O> {
    /// It leaves `Running` and `Finished` only while `result` is locked.
    pub status: AtomicCell<TaskStatus>,
    stale_count: AtomicU8,
    /// Whether it calls another contract, and so may see no uncommitted write.
    is_isolated: AtomicBool,
    pub heartbeat: Heartbeat,
    pub has_stopped: Condvar,
    pub result: Mutex<Option<FinishedRun<O>>>,
}

/// The tasks are indexed from 0, like the nodes of `graph`.
pub(super) struct Schedule<B: Batch> {
    pub block: Arc<SharedBlock>,
    pub batch: B,
    predictor: Arc<KeyPredictor>,
    pub graph: Arc<Graph>,
    /// The index in `batch` of task 0.
    pub first_index: usize,
    first_position: Position,
    pub task_count: usize,
    pub tasks: PartList<CachePadded<Task<B::Output>>>,
    pub ready: ReadySet,
    /// The first task that is not admitted, or `usize::MAX` once no further one will be.
    pub next_index: CachePadded<AtomicUsize>,
    /// Workers admit no group from this index on. The groups before it have their tasks.
    pub admission_limit: CachePadded<AtomicUsize>,
    /// The number of closed tasks.
    pub closed_count: CachePadded<AtomicUsize>,
    /// Whether a task can wait for a commit.
    pub has_isolated_tasks: AtomicBool,
    pub is_closed: AtomicBool,
    /// The fuel of the discarded runs since the committing thread last took it.
    pub wasted_fuel: CachePadded<AtomicU64>,
    max_worker_count: usize,
    workers: CachePadded<WorkerCounts>,
}

#[derive(Default)]
struct WorkerCounts {
    total_count: AtomicUsize,
    /// Those that poll for a task or have not started yet.
    idle_count: AtomicUsize,
}

impl<B: Batch> Schedule<B> {
    /// Returns a schedule with a task for each node that `planner` has so far.
    pub fn new(
        block: &Arc<SharedBlock>,
        batch: &B,
        planner: &Planner,
        first_position: Position,
        max_worker_count: usize,
    ) -> Self {
        let task_count = planner.indexes.len();
        let schedule = Self {
            block: block.clone(),
            batch: batch.with_kind(RunKind::Early),
            predictor: planner.predictor.clone(),
            graph: planner.graph.clone(),
            first_index: planner.indexes.start,
            first_position,
            task_count,
            tasks: PartList::new(task_count),
            ready: ReadySet::new(task_count),
            next_index: CachePadded::default(),
            admission_limit: CachePadded::default(),
            closed_count: CachePadded::default(),
            has_isolated_tasks: false.into(),
            is_closed: false.into(),
            wasted_fuel: CachePadded::default(),
            max_worker_count,
            workers: CachePadded::default(),
        };
        for first_index in (0..planner.count_nodes()).step_by(PART_LENGTH) {
            schedule.add_tasks(first_index);
        }
        schedule
    }

    /// Creates the tasks of the part that starts at `first_index`.
    pub fn add_tasks(&self, first_index: usize) {
        let create_task = |_| {
            CachePadded::new(Task {
                status: AtomicCell::default(),
                stale_count: 0.into(),
                is_isolated: false.into(),
                heartbeat: Heartbeat::default(),
                has_stopped: Condvar::new(),
                result: Mutex::new(None),
            })
        };
        let end = first_index.saturating_add(PART_LENGTH).min(self.task_count);
        (self.tasks).set_part(first_index, (first_index..end).map(create_task).collect());
    }

    pub fn get_position(&self, index: usize) -> Position {
        self.first_position.add_offset(index)
    }

    /// Returns the state that task `index` sees before its turn.
    ///
    /// A leader's run that sees the outcome of an uncommitted draw could reveal it to an earlier
    /// transaction, through the caches that it fills. Only the contract that drew is trusted with that.
    fn get_state(&self, index: usize) -> BlockState<'_> {
        let mut reader = Reader::at(self.get_position(index));
        if B::HAS_SECRET_DRAWS && self.has_isolated_tasks.load(Relaxed) {
            let closed_count = self.closed_count.load(Acquire).min(index);
            reader.committed_position = self.get_position(closed_count);
            let is_isolated = self.tasks[index].is_isolated.load(Relaxed);
            reader.contract_index = (!is_isolated).then(|| self.graph.nodes[index].contract_index);
        }
        self.block.get_state_for(reader)
    }

    fn is_ready(&self, index: usize) -> bool {
        let (task, node) = (&self.tasks[index], &self.graph.nodes[index]);
        let sees_result = |predecessor: usize| {
            !B::HAS_SECRET_DRAWS
                || !task.is_isolated.load(Relaxed)
                    && self.graph.nodes[predecessor].contract_index == node.contract_index
        };
        task.status.load() == TaskStatus::Waiting
            && (node.iter_predecessors()).all(|index| match self.tasks[index].status.load() {
                TaskStatus::Finished => sees_result(index),
                status => status == TaskStatus::Closed,
            })
    }

    pub fn iter_ready_successors(&self, index: usize) -> impl Iterator<Item = usize> {
        // Two predecessors that finish at once must not both miss the other's status.
        std::sync::atomic::fence(SeqCst);
        (self.graph.iter_successors(index)).filter(|index| self.is_ready(*index))
    }

    fn can_admit_at(&self, next_index: usize) -> bool {
        next_index < self.admission_limit.load(Acquire)
    }

    pub fn has_work(&self) -> bool {
        self.can_admit_at(self.next_index.load(Relaxed)) || !self.ready.is_empty()
    }

    /// Looks up the keys of the next group, and appends its ready tasks to `ready` in descending
    /// order. Returns false if no group may be admitted.
    pub fn admit_group(&self, ready: &mut Vec<usize>) -> bool {
        let advance =
            |index| (self.can_admit_at(index)).then(|| index.saturating_add(GROUP_LENGTH));
        let Ok(start) = self.next_index.fetch_update(SeqCst, Relaxed, advance) else {
            return false;
        };
        let indexes = start..start.saturating_add(GROUP_LENGTH).min(self.task_count);
        preload_group(
            &self.block,
            &self.batch,
            &self.predictor,
            self.to_batch_range(&indexes),
        );
        self.admit_tasks(indexes, ready);
        true
    }

    /// Appends the ready tasks among `indexes` to `ready`, in descending order.
    pub fn admit_tasks(&self, indexes: Range<usize>, ready: &mut Vec<usize>) {
        for task in indexes.clone().map(|index| &self.tasks[index]) {
            let _ = (task.status).compare_exchange(TaskStatus::Unadmitted, TaskStatus::Waiting);
        }
        std::sync::atomic::fence(SeqCst);
        ready.extend(indexes.rev().filter(|index| self.is_ready(*index)));
    }

    fn to_batch_range(&self, indexes: &Range<usize>) -> Range<usize> {
        self.first_index.saturating_add(indexes.start)..self.first_index.saturating_add(indexes.end)
    }

    /// Lets any thread start `indexes`.
    pub fn share_tasks(self: &Arc<Self>, indexes: &mut Vec<usize>) {
        if !indexes.is_empty() {
            self.ready.insert_all(indexes);
            indexes.clear();
            self.request_worker();
        }
    }

    /// Adds a worker unless one is idle. That one requests the next when it finds a task.
    pub fn request_worker(self: &Arc<Self>) {
        if self.workers.idle_count.load(SeqCst) == 0 {
            self.spawn_worker();
        }
    }

    pub fn spawn_worker(self: &Arc<Self>) {
        let increment =
            |count: usize| (count < self.max_worker_count).then(|| count.saturating_add(1));
        if (self
            .workers
            .total_count
            .fetch_update(Relaxed, Relaxed, increment))
        .is_ok()
        {
            self.workers.idle_count.fetch_add(1, SeqCst);
            let schedule = Arc::clone(self);
            (self.block.chain.workers).spawn_urgent(move || schedule.run_worker());
        }
    }

    /// Returns the thread to the pool once no task is ready.
    fn run_worker(self: &Arc<Self>) {
        let mut own_tasks = Vec::with_capacity(GROUP_LENGTH);
        loop {
            let is_closed = || self.is_closed.load(Relaxed);
            let poll_count = match self.workers.idle_count.load(Relaxed) > MAX_POLLING_WORKERS {
                true => 1,
                false => POLL_COUNT,
            };
            let has_work = poll_briefly(poll_count, || is_closed() || self.has_work());
            self.workers.idle_count.fetch_sub(1, SeqCst);
            if !has_work || is_closed() {
                self.workers.total_count.fetch_sub(1, Relaxed);
                // A thread that has added work since the poll can have counted on this worker.
                std::sync::atomic::fence(SeqCst);
                if !is_closed() && self.has_work() {
                    self.request_worker();
                }
                return;
            }
            let mut is_first = true;
            while let Some(index) = self.find_task(&mut own_tasks) {
                if std::mem::take(&mut is_first) && self.has_work() {
                    self.request_worker();
                }
                self.run_chain(index, &mut own_tasks);
            }
            self.workers.idle_count.fetch_add(1, SeqCst);
        }
    }

    fn find_task(&self, own_tasks: &mut Vec<usize>) -> Option<usize> {
        while !self.is_closed.load(Relaxed) {
            let index = self.ready.pop_first().or_else(|| own_tasks.pop());
            if index.is_some() || !self.admit_group(own_tasks) {
                return index;
            }
        }
        None
    }

    /// Runs task `index` and then its successors, whose inputs are in this core's cache.
    fn run_chain(self: &Arc<Self>, mut index: usize, own_tasks: &mut Vec<usize>) {
        for run_count in 0_usize.. {
            if run_count >= 2 || self.graph.nodes[index].fuel >= MIN_HEAVY_FUEL {
                self.share_tasks(own_tasks);
            }
            if !self.run_task(index, &|| false) {
                return;
            }
            // The earliest successor is the most likely to be on a long path.
            let mut successors = Vec::new();
            let earliest = self.iter_ready_successors(index).reduce(|later, earlier| {
                successors.push(later);
                earlier
            });
            let Some(successor) = earliest else {
                return;
            };
            self.share_tasks(&mut successors);
            index = successor;
        }
    }

    /// Runs task `index` unless another thread has taken it. Returns whether it has a result.
    pub fn run_task(&self, index: usize, is_cancelled: &dyn Fn() -> bool) -> bool {
        let task = &self.tasks[index];
        while (task
            .status
            .compare_exchange(TaskStatus::Waiting, TaskStatus::Running))
        .is_ok()
        {
            match self.run_early(index, is_cancelled) {
                TaskStatus::Waiting if self.is_ready(index) => {}
                status => return status == TaskStatus::Finished,
            }
        }
        false
    }

    /// Returns the task's new status.
    fn run_early(&self, index: usize, is_cancelled: &dyn Fn() -> bool) -> TaskStatus {
        let (task, batch_index) = (&self.tasks[index], self.first_index.saturating_add(index));
        let early_run = EarlyRun {
            heartbeat: &task.heartbeat,
            may_call_contracts: !B::HAS_SECRET_DRAWS || task.is_isolated.load(Relaxed),
            slot: self.block.context.slot,
        };
        let mut state = TransactionState::new(self.get_state(index), Some(early_run));
        let is_obsolete = || task.status.load() != TaskStatus::Running || is_cancelled();
        let attempt =
            (self.batch).check_and_run(batch_index, &self.block, &mut state, &is_obsolete);
        let fuel = attempt.as_ref().map_or(0, |attempt| attempt.cost.fuel);
        let stop = state.get_early_stop();
        // The committing thread meets an error again if it is real.
        let attempt = (attempt.ok()).filter(|attempt| match attempt.result {
            Err(AbandonReason::Cancelled) => false,
            Err(AbandonReason::PageMiss) => B::HAS_SECRET_DRAWS && stop.is_none(),
            _ => stop.is_none(),
        });
        let finish_run = |run| (self.batch).finish_run(batch_index, run, state.has_sponsor_sum());
        let attempt = attempt.and_then(|attempt| attempt.try_map(finish_run).ok());

        let has_current_reads = state.has_current_reads(self.get_state(index));

        let mut result = task.result.lock();
        if task.status.load() != TaskStatus::Running {
            return TaskStatus::Closed;
        }
        let status = if stop == Some(EarlyStop::ContractCall) {
            task.is_isolated.store(true, Relaxed);
            self.has_isolated_tasks.store(true, SeqCst);
            TaskStatus::Waiting
        } else if !has_current_reads {
            self.record_stale_run(index, fuel)
        } else if let Some(attempt) = attempt {
            let contract_index = self.graph.nodes[index].contract_index;
            *result = Some(FinishedRun::publish(attempt, state, contract_index));
            TaskStatus::Finished
        } else {
            self.record_waste(fuel);
            TaskStatus::Deferred
        };
        task.status.store(status);
        drop(result);
        task.has_stopped.notify_one();
        status
    }

    pub fn record_waste(&self, fuel: u64) {
        (self.wasted_fuel).fetch_add(fuel.saturating_add(WASTED_RUN_FUEL), Relaxed);
    }

    /// Returns the task's next status.
    fn record_stale_run(&self, index: usize, fuel: u64) -> TaskStatus {
        self.record_waste(fuel);
        match self.tasks[index]
            .stale_count
            .fetch_add(1, Relaxed)
            .saturating_add(1)
        {
            ..MAX_STALE_COUNT => TaskStatus::Waiting,
            _ => TaskStatus::Deferred,
        }
    }

    /// Discards the results that depend on the discarded writes of task `index`, so that they are
    /// repeated in parallel instead of one by one at their turns.
    pub fn reset_stale_successors(&self, index: usize) {
        let mut indexes = Vec::from_iter(self.graph.iter_successors(index));
        while let Some(index) = indexes.pop() {
            let (task, state) = (&self.tasks[index], self.get_state(index));
            let mut result = task.result.lock();
            if let Some(run) = result.take_if(|run| !run.effects.reads.is_current(state)) {
                run.effects.discard(&self.block.writes.map);
                (task.status).store(self.record_stale_run(index, run.attempt.cost.fuel));
                indexes.extend(self.graph.iter_successors(index));
            }
        }
    }
}

/// Returns whether `condition` became true within `poll_count` calls.
pub(super) fn poll_briefly(poll_count: u32, mut condition: impl FnMut() -> bool) -> bool {
    (0..poll_count).any(|_| {
        condition() || {
            std::hint::spin_loop();
            false
        }
    })
}
