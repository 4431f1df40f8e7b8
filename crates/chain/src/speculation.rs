//! Optimistic parallel execution, with results identical to serial order.
//!
//! The calling thread always executes a batch in order. Meanwhile, idle workers run the actions
//! of later transactions on the block's current state and note what they read. The calling thread
//! takes such a result only if no transaction has since written any of those keys, and otherwise
//! runs the action itself. Thread timing can therefore change the speed but never a verdict.
//! `journal/parallel-execution.md` has the measurements.

use std::cell::{Cell, RefCell};
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use indexmap::IndexMap;
use meterchain_metering::InputSource;
use meterchain_state::StateReader;
use meterchain_types::{LocalFault, SignedTransaction};
use parking_lot::Mutex;

use crate::block_state::BlockState;
use crate::execution::{ActionOutput, check_allowance, run_action};
use crate::open_block::SharedBlock;

/// A lighter action costs about as much to run as to hand to another core and back.
pub(crate) const MIN_HEAVY_FUEL: u64 = 300_000;
/// A batch runs in parallel if its heavy actions use this much fuel, which is about 2 ms.
const MIN_PARALLEL_FUEL: u64 = 25_000_000;
/// In a long batch, a worker is added for this many transactions that wait for one.
const BACKLOG_PER_WORKER: usize = 4;
/// How far workers run ahead of the calling thread. A longer distance causes more conflicts.
const MAX_LOOKAHEAD: usize = 32;
/// How often an idle worker polls for a task before it returns to the pool. It outlasts a heavy
/// action, because waking a worker costs the calling thread a system call.
const IDLE_POLL_COUNT: u64 = 5_000;
/// The fuel that executes in about the time of one poll.
const FUEL_PER_POLL: u64 = 200;
/// Speculation ends for a batch once conflicts outnumber successes by this much.
const MAX_EXCESS_CONFLICTS: usize = 16;

/// Consecutive transactions with their input sources.
pub(crate) trait Batch: Clone + Send + Sync + 'static {
    type Source<'a>: InputSource;

    fn len(&self) -> usize;
    fn get_transaction(&self, index: usize) -> &SignedTransaction;
    fn estimate_fuel(&self, index: usize) -> u64;
    fn create_source(&self, index: usize) -> Self::Source<'_>;
}

enum Task {
    Unclaimed,
    Running,
    Finished(Box<(ActionOutput, Vec<Read>)>),
    /// Left to the calling thread.
    Closed,
}

/// A key and the version that [`BlockState::read_versioned`] returned for it.
type Read = (Box<[u8]>, usize);

struct TrackingReader<'a> {
    state: &'a BlockState,
    reads: RefCell<Vec<Read>>,
    /// A scan also depends on keys that do not exist yet, so its result is never taken.
    has_scanned: Cell<bool>,
}

impl StateReader for TrackingReader<'_> {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>, LocalFault> {
        let (value, version) = self.state.read_versioned(key)?;
        self.reads.borrow_mut().push((key.into(), version));
        Ok(value)
    }

    fn scan(
        &self,
        _: &[u8],
        _: Option<&[u8]>,
        _: usize,
    ) -> Result<Vec<(Bytes, Bytes)>, LocalFault> {
        self.has_scanned.set(true);
        Ok(Vec::new())
    }
}

/// What the calling thread shares with its workers. The counters only guide scheduling.
struct Schedule<B> {
    block: Arc<SharedBlock>,
    batch: B,
    tasks: Vec<Mutex<Task>>,
    /// For each task, the `serial_index` from which it may start, and its own index; ascending.
    queue: Vec<(usize, usize)>,
    queue_position: AtomicUsize,
    /// The index of the transaction that the calling thread has reached.
    serial_index: AtomicUsize,
    worker_count: AtomicUsize,
}

impl<B: Batch> Schedule<B> {
    fn new(block: Arc<SharedBlock>, batch: B) -> Self {
        // A sender's transactions usually share rows, so each waits for the sender's previous one.
        let mut next_index_by_sender = IndexMap::with_capacity(batch.len());
        let mut queue: Vec<_> = (0..batch.len())
            .map(|index| {
                let after_previous = next_index_by_sender.insert(
                    batch.get_transaction(index).sender.as_bytes(),
                    index.saturating_add(1),
                );
                (
                    after_previous
                        .unwrap_or(0)
                        .max(index.saturating_sub(MAX_LOOKAHEAD)),
                    index,
                )
            })
            .filter(|(start_index, index)| start_index < index)
            .collect();
        queue.sort_unstable();
        let tasks = (0..batch.len())
            .map(|_| Mutex::new(Task::Unclaimed))
            .collect();
        Self {
            block,
            batch,
            tasks,
            queue,
            queue_position: 0.into(),
            serial_index: 0.into(),
            worker_count: 0.into(),
        }
    }

    fn is_ready(&self, queue_position: usize) -> bool {
        self.queue
            .get(queue_position)
            .is_some_and(|(start_index, _)| *start_index <= self.serial_index.load(Relaxed))
    }

    /// Returns once no task is ready, which frees the thread for other work.
    fn run_worker(&self) {
        let advance = |position: usize| {
            self.is_ready(position)
                .then_some(position.saturating_add(1))
        };
        while let Some(position) = poll_briefly(IDLE_POLL_COUNT, || {
            match self.queue_position.fetch_update(Relaxed, Relaxed, advance) {
                Err(position) if position < self.queue.len() => None,
                Ok(position) | Err(position) => Some(position),
            }
        }) && let Some(&(_, index)) = self.queue.get(position)
        {
            let mut task = self.tasks[index].lock();
            if matches!(*task, Task::Unclaimed) {
                *task = Task::Running;
                drop(task);
                let result = self.run_task(index);
                *self.tasks[index].lock() = result.unwrap_or(Task::Closed);
            }
        }
        self.worker_count.fetch_sub(1, Relaxed);
    }

    /// Errors are dropped: the calling thread meets them again if they are real.
    fn run_task(&self, index: usize) -> Option<Task> {
        let (transaction, environment) = (
            self.batch.get_transaction(index),
            self.block.get_environment(),
        );

        let reader = TrackingReader {
            state: &self.block.state,
            reads: RefCell::default(),
            has_scanned: Cell::new(false),
        };
        let sender = self.block.check_transaction(&reader, transaction).ok()?;
        check_allowance(&sender, transaction, environment.slot).ok()?;
        // The calling thread repeats these checks, so the result does not depend on their reads.
        reader.reads.borrow_mut().clear();
        let action = run_action(
            &environment,
            &reader,
            transaction,
            self.batch.create_source(index),
        )
        .ok()?;
        (!reader.has_scanned.get())
            .then(|| Task::Finished(Box::new((action, reader.reads.into_inner()))))
    }
}

/// The calling thread's side of the speculation on one batch. Dropping it stops the workers.
pub(crate) struct Speculation<B> {
    schedule: Arc<Schedule<B>>,
    max_worker_count: usize,
    conflict_budget: usize,
}

impl<B: Batch> Speculation<B> {
    /// Returns `None` if the chain has no workers for speculation or `batch` has no work for them.
    pub fn start(block: &Arc<SharedBlock>, batch: &B) -> Option<Self> {
        let max_worker_count = block.chain.speculation_worker_count;
        let heavy_fuel = (0..batch.len())
            .map(|index| batch.estimate_fuel(index))
            .filter(|fuel| *fuel >= MIN_HEAVY_FUEL);
        (max_worker_count > 0 && heavy_fuel.fold(0, u64::saturating_add) >= MIN_PARALLEL_FUEL).then(
            || Self {
                schedule: Arc::new(Schedule::new(block.clone(), batch.clone())),
                max_worker_count,
                conflict_budget: MAX_EXCESS_CONFLICTS,
            },
        )
    }

    /// Returns the action output of transaction `index` on the block's current state, if a worker
    /// has computed it. All earlier transactions must have been appended or skipped.
    pub fn take_action(&mut self, index: usize) -> Option<ActionOutput> {
        if self.conflict_budget == 0 {
            return None;
        }
        self.schedule.serial_index.store(index, Relaxed);
        self.add_workers();
        // A worker may have been descheduled, so wait no longer than running the action takes.
        let task = poll_briefly(
            self.schedule.batch.estimate_fuel(index).max(MIN_HEAVY_FUEL) / FUEL_PER_POLL,
            || {
                let mut task = self.schedule.tasks[index].try_lock()?;
                (!matches!(*task, Task::Running))
                    .then(|| std::mem::replace(&mut *task, Task::Closed))
            },
        );
        let Task::Finished(result) = task? else {
            return None;
        };
        let (action, reads) = *result;
        let is_current = self.schedule.block.state.has_versions(&reads);
        self.conflict_budget =
            self.conflict_budget
                .saturating_add_signed(if is_current { 1 } else { -1 });
        is_current.then_some(action)
    }

    fn add_workers(&self) {
        let schedule = &self.schedule;
        let mut position = schedule.queue_position.load(Relaxed);
        for _ in schedule.worker_count.load(Relaxed)..self.max_worker_count {
            position =
                position.saturating_add((schedule.batch.len() / 16).clamp(1, BACKLOG_PER_WORKER));
            if !schedule.is_ready(position) {
                return;
            }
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

impl<B> Drop for Speculation<B> {
    fn drop(&mut self) {
        self.schedule.queue_position.store(usize::MAX, Relaxed);
    }
}

fn poll_briefly<T>(poll_count: u64, mut poll: impl FnMut() -> Option<T>) -> Option<T> {
    (0..poll_count).find_map(|_| {
        poll().or_else(|| {
            std::hint::spin_loop();
            None
        })
    })
}
