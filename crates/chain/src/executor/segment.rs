//! The committing thread's side of a [`Schedule`].

use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, Release, SeqCst};
use std::time::Duration;

use meterchain_platform::prefetch_value;

use super::graph::Planner;
use super::schedule::{POLL_COUNT, Schedule, TaskStatus, poll_briefly};
use super::{FinishedRun, GROUP_LENGTH};
use crate::batch::Batch;
use crate::open_block::{MAX_RUN_AHEAD, SharedBlock};
use crate::versioned_map::Position;

const MIN_RUN_AHEAD: usize = 64;
/// This much fuel of discarded runs takes one from the distance, and each used result adds one.
const WASTED_FUEL_PER_STEP: u64 = 100_000;
/// A segment ends once unusable results outnumber used ones by this much.
const MAX_EXCESS_FAILURES: usize = 64;
/// The committing thread cancels a later task after this long, since stale state can make it slow.
const MAX_HELP_NS: u64 = 1_000_000;
/// A worker that reaches no checkpoint in this time has probably been descheduled.
const HEARTBEAT_TIMEOUT_NS: u64 = 60_000;
/// About the time between two checkpoints. A longer run costs more to repeat, so it gets more time.
const NS_PER_HEARTBEAT: u64 = 8_000;
/// The committing thread polls for this long before it sleeps, since a virtual machine can take
/// milliseconds to wake it. It also sleeps for this long at a time.
const MAX_POLL_NS: u64 = 300_000;
/// The result that is this far ahead is read into the CPU cache.
const PREFETCH_DISTANCE: usize = 4;

/// Its methods take indexes of the batch. Dropping it discards every uncommitted result.
pub(super) struct Segment<B: Batch> {
    pub schedule: Arc<Schedule<B>>,
    planner: Planner,
    /// The first task that is not closed.
    turn_index: usize,
    /// Whether the writes of that task's result are still those that its successors have seen.
    is_result_used: bool,
    run_ahead: usize,
    failure_budget: usize,
    /// Set once no further task is admitted.
    admitted_count: Option<usize>,
    ready: Vec<usize>,
}

impl<B: Batch> Segment<B> {
    /// Starts up to `worker_count` workers on the graph of `planner`.
    pub fn start(
        block: &Arc<SharedBlock>,
        batch: &B,
        planner: Planner,
        first_position: Position,
        worker_count: usize,
        run_ahead: usize,
    ) -> Self {
        let mut segment = Self {
            schedule: Schedule::new(block, batch, &planner, first_position, worker_count).into(),
            planner,
            turn_index: 0,
            is_result_used: false,
            run_ahead,
            failure_budget: MAX_EXCESS_FAILURES,
            admitted_count: None,
            ready: Vec::new(),
        };
        segment.raise_admission_limit(MIN_RUN_AHEAD);
        (0..worker_count).for_each(|_| segment.schedule.spawn_worker());
        segment.raise_admission_limit(run_ahead);
        // The workers can have run out of tasks, and left, while this thread planned further ones.
        std::sync::atomic::fence(SeqCst);
        segment.schedule.spawn_worker();
        segment
    }

    /// Returns whether serial execution would be faster.
    pub fn has_failed(&self) -> bool {
        self.failure_budget == 0
    }

    pub fn get_contract_index(&self) -> u16 {
        self.schedule.graph.nodes[self.turn_index].contract_index
    }

    /// Starts no further group, and returns the index before which transactions can have started.
    pub fn stop_admission(&mut self) -> usize {
        let Schedule {
            next_index,
            task_count,
            ..
        } = &*self.schedule;
        let count = (self.admitted_count)
            .get_or_insert_with(|| next_index.swap(usize::MAX, SeqCst).min(*task_count));
        self.schedule.first_index.saturating_add(*count)
    }

    /// Leaves out the transactions before `batch_index`, and returns the result of that one if a
    /// thread has computed it.
    pub fn take_result(
        &mut self,
        batch_index: usize,
        is_cancelled: &dyn Fn() -> bool,
    ) -> Option<FinishedRun<B::Output>> {
        let index = batch_index.saturating_sub(self.schedule.first_index);
        while self.turn_index < index {
            if let Some(run) = self.take_task() {
                self.discard_result(&run);
            }
            self.close_task();
        }
        if let Some(task) = (self.schedule.tasks).get(index.saturating_add(PREFETCH_DISTANCE)) {
            prefetch_value(&**task);
        }
        while self.schedule.next_index.load(Relaxed) <= index
            && self.schedule.admit_group(&mut self.ready)
        {
            self.ready.retain(|ready_index| *ready_index > index);
            self.schedule.share_tasks(&mut self.ready);
        }
        self.wait_for_task(is_cancelled);
        let run = self.take_task();
        if run.is_none() {
            self.share_group();
        }
        run
    }

    /// Offers the rest of the current group to all threads. Its owner may have been descheduled.
    fn share_group(&mut self) {
        let start = self.turn_index.saturating_add(1);
        let end = (start.next_multiple_of(GROUP_LENGTH)).min(self.schedule.task_count);
        if self.turn_index < self.admitted_count.unwrap_or(usize::MAX) {
            self.schedule.admit_tasks(start..end, &mut self.ready);
            self.schedule.share_tasks(&mut self.ready);
        }
    }

    fn take_task(&mut self) -> Option<FinishedRun<B::Output>> {
        let task = &self.schedule.tasks[self.turn_index];
        let mut result = task.result.lock();
        self.is_result_used = result.is_some();
        if !self.is_result_used && task.status.swap(TaskStatus::AtTurn) == TaskStatus::Deferred {
            self.failure_budget = self.failure_budget.saturating_sub(1);
        }
        result.take()
    }

    /// Waits for a running task for as long as its worker progresses, and runs later tasks meanwhile.
    fn wait_for_task(&mut self, is_cancelled: &dyn Fn() -> bool) {
        let schedule = &self.schedule;
        let task = &schedule.tasks[self.turn_index];
        let is_running = || task.status.load() == TaskStatus::Running;
        if !is_running() {
            return;
        }
        let get_elapsed_ns = schedule.block.chain.start_stopwatch();
        let (mut heartbeat_count, mut heartbeat_ns) = (task.heartbeat.count.load(Relaxed), 0);
        while is_running() && !is_cancelled() {
            let (count, start_ns) = (task.heartbeat.count.load(Relaxed), get_elapsed_ns());
            let timeout_ns =
                (NS_PER_HEARTBEAT.saturating_mul(count.into())).max(HEARTBEAT_TIMEOUT_NS);
            if count != heartbeat_count {
                (heartbeat_count, heartbeat_ns) = (count, start_ns);
            } else if start_ns.saturating_sub(heartbeat_ns) > timeout_ns {
                return;
            }
            if let Some(index) = schedule.ready.pop_first() {
                let is_overdue = || get_elapsed_ns().saturating_sub(start_ns) > MAX_HELP_NS;
                if schedule.run_task(index, &is_overdue) {
                    self.ready.extend(schedule.iter_ready_successors(index));
                }
            } else if !schedule.admit_group(&mut self.ready)
                && !poll_briefly(POLL_COUNT, || !is_running() || schedule.has_work())
            {
                schedule.block.writes.flush_sums();
                task.heartbeat.needs_validation.store(true, Release);
                if start_ns > MAX_POLL_NS {
                    let mut result = task.result.lock();
                    if is_running() {
                        (task.has_stopped).wait_for(&mut result, Duration::from_nanos(MAX_POLL_NS));
                    }
                }
            }
            schedule.share_tasks(&mut self.ready);
        }
    }

    /// Withdraws the writes of the task whose turn it is.
    pub fn discard_result(&mut self, run: &FinishedRun<B::Output>) {
        self.schedule.record_waste(run.attempt.cost.fuel);
        self.failure_budget = self.failure_budget.saturating_sub(1);
        run.effects.discard(&self.schedule.block.writes.map);
        self.reset_successors();
    }

    /// Must follow the withdrawal of any writes of the task whose turn it is.
    pub fn reset_successors(&mut self) {
        self.is_result_used = false;
        (self.schedule.tasks[self.turn_index].status).store(TaskStatus::AtTurn);
        self.schedule.reset_stale_successors(self.turn_index);
    }

    /// Ends the current turn, after its writes have been committed or discarded.
    pub fn close_task(&mut self) {
        let (schedule, index) = (&self.schedule, self.turn_index);
        self.turn_index = index.saturating_add(1);
        schedule.closed_count.store(self.turn_index, Release);
        let has_isolated_tasks = schedule.has_isolated_tasks.load(Relaxed);
        schedule.tasks[index].status.store(TaskStatus::Closed);
        if !self.is_result_used || has_isolated_tasks {
            self.ready.extend(schedule.iter_ready_successors(index));
            schedule.share_tasks(&mut self.ready);
        }
        if self.is_result_used {
            self.run_ahead = self.run_ahead.saturating_add(1);
            self.failure_budget = (self.failure_budget.saturating_add(1)).min(MAX_RUN_AHEAD);
        }
        if self.turn_index.is_multiple_of(GROUP_LENGTH) {
            self.update_run_ahead();
            self.schedule.ready.skip_indexes_before(self.turn_index);
            self.raise_admission_limit(self.turn_index.saturating_add(self.run_ahead));
            if self.schedule.has_work() {
                self.schedule.request_worker();
            }
        }
    }

    /// Plans the tasks before `limit`, and lets workers start each part at once.
    fn raise_admission_limit(&mut self, limit: usize) {
        let schedule = &self.schedule;
        loop {
            // This precedes the admission of any task that follows a call of another contract.
            if B::HAS_SECRET_DRAWS && self.planner.has_several_contracts() {
                schedule.has_isolated_tasks.store(true, SeqCst);
            }
            let node_count = self.planner.count_nodes();
            (schedule.admission_limit).store(limit.min(node_count), Release);
            if node_count >= limit.min(schedule.task_count) {
                return;
            }
            // Workers follow a new edge at once, so its task must exist.
            schedule.add_tasks(node_count);
            self.planner.add_part(&schedule.batch);
        }
    }

    fn update_run_ahead(&mut self) {
        let step_count = self.schedule.wasted_fuel.swap(0, Relaxed) / WASTED_FUEL_PER_STEP;
        self.run_ahead = (self.run_ahead)
            .saturating_sub(step_count.try_into().unwrap_or(usize::MAX))
            .clamp(MIN_RUN_AHEAD, MAX_RUN_AHEAD);
    }
}

impl<B: Batch> Drop for Segment<B> {
    fn drop(&mut self) {
        self.schedule.is_closed.store(true, Relaxed);
        let end = self
            .stop_admission()
            .saturating_sub(self.schedule.first_index);
        for task in self.schedule.tasks.iter().take(end).skip(self.turn_index) {
            let mut result = task.result.lock();
            task.status.store(TaskStatus::Closed);
            if let Some(run) = result.take() {
                run.effects.discard(&self.schedule.block.writes.map);
            }
        }
        self.update_run_ahead();
        (self.schedule.block.run_ahead).store(self.run_ahead, Relaxed);
    }
}
