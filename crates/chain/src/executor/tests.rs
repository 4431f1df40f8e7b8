//! Drives a schedule from one thread, so that each order of runs is reproducible.

use std::sync::atomic::AtomicU64;

use meterchain_platform::{CpuClock, DiskPolicy, WorkerPool};
use meterchain_state::{State, StateReader};
use meterchain_testkit::{TestChain, create_genesis};
use meterchain_types::{Account, SignedTransaction};

use super::schedule::Schedule;
use super::schedule::TaskStatus::{self, *};
use super::*;
use crate::Chain;
use crate::execution::{Environment, TransactionRun};
use crate::open_block::MAX_RUN_AHEAD;
use crate::open_block::OpenBlock;

const CHECKPOINT_NS: u64 = 100_000;

#[derive(Clone, Copy)]
enum Action {
    /// Adds 1 to a counter that all transactions share.
    Increment,
    /// Only reads that counter.
    Read,
    /// Like `Increment`, after a call to another contract.
    CallAndIncrement,
    /// Runs for 100 ms of the batch's own clock.
    Stall,
}

/// Each output is the counter that its run read.
#[derive(Clone)]
struct CounterBatch {
    transactions: Vec<(SignedTransaction, Action)>,
    time_ns: Arc<AtomicU64>,
}

impl CpuClock for CounterBatch {
    fn thread_cpu_ns(&self) -> u64 {
        self.monotonic_ns()
    }

    fn monotonic_ns(&self) -> u64 {
        self.time_ns.load(Relaxed)
    }
}

impl Batch for CounterBatch {
    const HAS_SECRET_DRAWS: bool = true;
    type Output = u64;

    fn len(&self) -> usize {
        self.transactions.len()
    }

    fn get_transaction(&self, index: usize) -> &SignedTransaction {
        &self.transactions[index].0
    }

    fn get_recorded_fuel(&self, _: usize) -> Option<u64> {
        None
    }

    fn with_kind(&self, _: RunKind) -> Self {
        self.clone()
    }

    fn finish_run(&self, _: usize, run: TransactionRun, _: bool) -> Result<u64, BlockError> {
        Ok(run.receipt.fuel)
    }

    fn set_scaled_usage(&self, _: usize, _: &mut u64, _: u128) -> bool {
        true
    }

    fn get_disk_policy(&self) -> DiskPolicy {
        DiskPolicy::Wait
    }

    fn run_with_source(
        &self,
        index: usize,
        _: &Environment<'_>,
        state: &mut TransactionState<'_>,
        _: Account,
        is_cancelled: &dyn Fn() -> bool,
    ) -> Result<Attempt, BlockError> {
        let is_finished = match self.transactions[index].1 {
            Action::Increment | Action::Read => true,
            Action::CallAndIncrement => state.permit_contract_call(),
            Action::Stall => (0..1_000).all(|_| {
                self.time_ns.fetch_add(CHECKPOINT_NS, Relaxed);
                !is_cancelled()
            }),
        };
        let count = state.get(b"counter")?.map_or(0, |value| value[0]);
        if !matches!(self.transactions[index].1, Action::Read) {
            state.write_value(b"counter", &[count + 1])?;
        }
        let mut run = TransactionRun::default();
        run.receipt.fuel = count.into();
        Ok(Attempt {
            result: is_finished.then_some(run).ok_or(AbandonReason::Cancelled),
            cost: RunCost::default(),
        })
    }
}

/// Takes the sender, the contract and the action of each transaction. All are admitted, and none has run.
fn start_executor(
    calls: &[(&str, &str, Action)],
) -> (Executor<CounterBatch>, Arc<Schedule<CounterBatch>>) {
    let genesis = create_genesis(1, 4);
    let signer = TestChain::new(&genesis);
    let sign_call = |&(sender, contract, action)| {
        let transaction = signer.create_transaction(sender, contract, "run", Vec::new());
        (signer.sign_transaction(transaction), action)
    };
    let batch = CounterBatch {
        transactions: calls.iter().map(sign_call).collect(),
        time_ns: Arc::default(),
    };
    let chain = Chain::new(genesis.compute_chain_id(), WorkerPool::inline())
        .with_scheduling_clock(Arc::new(batch.clone()));
    let (_, head) = chain.create_genesis(&genesis, State::empty()).unwrap();
    let block = (OpenBlock::new(&chain, &head, signer.get_next_context()).unwrap()).shared;
    let (mut executor, predictor) = (Executor::new(&block, batch.clone()), Arc::default());
    let (planner, position) = (
        Planner::new(&predictor, 0..calls.len()),
        executor.first_position,
    );
    let segment = Segment::start(&block, &batch, planner, position, 0, MAX_RUN_AHEAD);
    let schedule = segment.schedule.clone();
    assert!(schedule.admit_group(&mut Vec::new()));
    (executor.segment, executor.segment_end) = (Some(segment), calls.len());
    (executor, schedule)
}

fn list_statuses(schedule: &Schedule<CounterBatch>) -> Vec<TaskStatus> {
    (schedule.tasks.iter().map(|task| task.status.load())).collect()
}

fn run_early(schedule: &Schedule<CounterBatch>, index: usize) -> Option<u64> {
    schedule.run_task(index, &|| false);
    let result = schedule.tasks[index].result.lock();
    result.as_ref()?.attempt.result.ok()
}

fn commit_output(executor: &mut Executor<CounterBatch>, index: usize) -> u64 {
    let attempt = executor.execute_transaction(index, &|| false).unwrap();
    executor.commit_transaction(&Receipt::default()).unwrap();
    attempt.result.unwrap()
}

/// Otherwise a player's contract could reveal a draw to an earlier transaction.
#[test]
fn leader_shows_uncommitted_writes_only_to_calls_of_the_same_contract() {
    let (mut executor, schedule) = start_executor(&[
        ("player0", "game", Action::Increment),
        ("player1", "game", Action::Increment),
        ("player2", "other", Action::Increment),
        ("player3", "game", Action::CallAndIncrement),
    ]);
    let counts = [0, 1, 2, 3].map(|index| run_early(&schedule, index));
    assert_eq!(counts, [0, 1, 0, 0].map(Some));
    let counts = [0, 1, 2, 3].map(|index| commit_output(&mut executor, index));
    assert_eq!(counts, [0, 1, 2, 3]);
}

#[test]
fn successor_in_another_contract_becomes_ready_at_the_commit() {
    let (mut executor, schedule) = start_executor(&[
        ("player0", "game", Action::Increment),
        ("player0", "other", Action::Increment),
    ]);
    run_early(&schedule, 0);
    assert_eq!(schedule.iter_ready_successors(0).next(), None);
    commit_output(&mut executor, 0);
    assert_eq!(schedule.ready.pop_first(), Some(1));
    assert_eq!(run_early(&schedule, 1), Some(1));
}

#[test]
fn wrong_prediction_returns_the_dependent_tasks_to_the_workers() {
    let calls = ["player0", "player1", "player1", "player1"];
    let (mut executor, schedule) =
        start_executor(&calls.map(|sender| (sender, "game", Action::Increment)));
    let counts = [1, 2, 3].map(|index| run_early(&schedule, index));
    assert_eq!(counts, [0, 1, 2].map(Some));
    assert_eq!(
        [0, 1].map(|index| commit_output(&mut executor, index)),
        [0, 1]
    );
    assert_eq!(list_statuses(&schedule), [Closed, Closed, Waiting, Waiting]);
    assert_eq!(schedule.ready.pop_first(), Some(2));
    assert_eq!(
        [2, 3].map(|index| run_early(&schedule, index)),
        [2, 3].map(Some)
    );
}

#[test]
fn omitted_transactions_leave_no_write() {
    let (mut executor, schedule) = start_executor(&[("player0", "game", Action::Increment); 5]);
    (0..5).for_each(|index| assert!(run_early(&schedule, index).is_some()));
    // The first is skipped, the second does not fit, and the batch ends before the fourth.
    executor.execute_transaction(1, &|| false).unwrap();
    assert_eq!(commit_output(&mut executor, 2), 0);
    assert_eq!(
        [3, 4].map(|index| run_early(&schedule, index)),
        [1, 2].map(Some)
    );
    drop(executor);
    let value = schedule.block.get_state().get(b"counter").unwrap();
    assert_eq!(value.as_deref(), Some(&[1][..]));
}

#[test]
fn committing_thread_cancels_a_later_task_after_a_millisecond_and_replaces_a_silent_worker() {
    let (mut executor, schedule) = start_executor(&[
        ("player0", "game", Action::Increment),
        ("player1", "game", Action::Stall),
    ]);
    schedule.tasks[0].status.store(Running);
    schedule.ready.insert_all(&[1]);
    assert_eq!(commit_output(&mut executor, 0), 0);
    assert_eq!(list_statuses(&schedule), [Closed, Deferred]);
    assert_eq!(executor.batch.monotonic_ns(), 1_100_000);
}

#[test]
fn only_transactions_that_all_write_one_lock_are_one_chain() {
    let calls = ["player0", "player0", "player0", "player1"];
    let (executor, _) = start_executor(&calls.map(|sender| (sender, "game", Action::Increment)));
    let is_chain = |indexes| is_one_chain(&executor.batch, &KeyPredictor::default(), indexes);
    assert_eq!([0..3, 0..4].map(is_chain), [true, false]);
}

/// The second contract is beyond the part of the graph that exists at the start.
#[test]
fn call_that_is_planned_late_waits_for_its_predecessor_and_sees_no_uncommitted_write() {
    let mut calls = vec![("player0", "game", Action::Increment); MAX_RUN_AHEAD + 2];
    calls[1..MAX_RUN_AHEAD].fill(("player1", "game", Action::Read));
    calls[MAX_RUN_AHEAD - 1] = calls[0];
    calls[MAX_RUN_AHEAD + 1] = ("player2", "other", Action::Read);
    let (mut executor, schedule) = start_executor(&calls);
    assert!(schedule.tasks.get(MAX_RUN_AHEAD).is_none());
    (0..GROUP_LENGTH).for_each(|index| assert!(commit_output(&mut executor, index) <= 1));
    while schedule.admit_group(&mut Vec::new()) {}
    assert_eq!(run_early(&schedule, MAX_RUN_AHEAD - 1), Some(1));
    let successors = Vec::from_iter(schedule.iter_ready_successors(MAX_RUN_AHEAD - 1));
    assert_eq!(successors, [MAX_RUN_AHEAD]);
    let counts = [0, 1].map(|offset| run_early(&schedule, MAX_RUN_AHEAD + offset));
    assert_eq!(counts, [Some(2), Some(1)]);
}
