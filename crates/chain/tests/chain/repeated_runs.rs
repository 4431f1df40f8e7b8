//! A leader discards a worker's result for reasons that can depend on the draw, such as a scan after a
//! loss. The second run must then reach the draw as the first one did.

use std::cell::Cell;
use std::sync::Arc;
use std::thread::{self, ThreadId};

use meterchain_chain::{Chain, TrialLimit};
use meterchain_platform::{CpuClock, WallClock, WorkerPool};
use meterchain_testkit::Step::{self, *};
use meterchain_testkit::TestChain;
use meterchain_types::{Input, Receipt, Transaction, get_block_time_us};

use crate::support::*;

/// A first byte of at least 128 is a loss, which scans.
const FLIP: [Step; 4] = [Reserve(200_000), Draw(1), SkipIfBelow(128), GetNextKey(0)];

/// Stands at 0 on the workers, and gains `step` per reading on the thread that created it.
struct CommitterClock {
    thread_id: ThreadId,
    step: u64,
}

impl CommitterClock {
    fn new(step: u64) -> Arc<Self> {
        let thread_id = thread::current().id();
        Arc::new(Self { thread_id, step })
    }
}

impl CpuClock for CommitterClock {
    fn thread_cpu_ns(&self) -> u64 {
        thread_local!(static TIME: Cell<u64> = const { Cell::new(0) });
        if thread::current().id() == self.thread_id {
            TIME.set(TIME.get().saturating_add(self.step));
        }
        TIME.get()
    }

    fn work_ns(&self) -> u64 {
        self.thread_cpu_ns()
    }
}

/// Is after every slot on the thread with this id, and before every slot on the workers.
struct CommitterWallClock(ThreadId);

impl WallClock for CommitterWallClock {
    fn now_us(&self) -> u64 {
        u64::MAX * u64::from(thread::current().id() == self.0)
    }
}

fn create_parallel_chain() -> TestChain {
    let mut chain = TestChain::default();
    chain.chain =
        Chain::new(chain.chain.id(), WorkerPool::new(4).unwrap()).with_execution_threads(5);
    chain
}

/// Yields the receipts of `script` in valid blocks whose batches are large enough for several threads.
fn generate_receipts(
    chain: &TestChain,
    script: &[Step],
    max_cpu_us: u64,
    trial: TrialLimit,
) -> impl Iterator<Item = Receipt> {
    (0..2_000).flat_map(move |_| {
        let transactions = Vec::from_iter((0..200).map(|index| {
            chain.sign_transaction(Transaction {
                max_cpu_us,
                ..chain.create_script(&format!("player{}", index % 8), script)
            })
        }));
        let mut builder = chain.start_block();
        (builder.execute_batch(&transactions, trial, |_| false)).unwrap();
        let (block, _) = builder.seal().unwrap();
        assert_eq!(get_verdict(chain, &block), Ok(()));
        Vec::from_iter(
            block
                .entries
                .iter()
                .map(|entry| Receipt::clone(&entry.receipt)),
        )
    })
}

/// In each caller, `prefix` reaches the draw on a worker, and would not on the committing thread.
fn check_fairness(chain: &TestChain, prefix: &[Step], max_cpu_us: u64, trial: TrialLimit) {
    let script = [prefix, &FLIP].concat();
    let losses = generate_receipts(chain, &script, max_cpu_us, trial)
        .filter(|receipt| receipt.error_code.is_none())
        .filter_map(|receipt| match receipt.inputs.last() {
            Some(Input::Random(bytes)) => Some(bytes[0] >= 128),
            _ => None,
        });
    let losses = Vec::from_iter(losses.take(100));
    let loss_count = losses.iter().filter(|is_loss| **is_loss).count();
    // A fair coin leaves this range with a probability of 10^-9.
    assert!(
        losses.len() == 100 && (20..=80).contains(&loss_count),
        "{loss_count} losses in {} flips",
        losses.len()
    );
}

/// Returns whether a worker took the first CPU reading, under a `CommitterClock` of 100 µs.
fn has_run_on_worker(receipt: &Receipt) -> bool {
    matches!(receipt.inputs[0], Input::Cpu(..10))
}

/// A win keeps the worker's result and a loss runs again. A time that differed between the two could
/// cancel the loss, or be below one that an earlier transaction has stored.
#[test]
fn time_depends_neither_on_the_thread_nor_on_a_repetition() {
    let mut chain = create_parallel_chain();
    chain.clocks.wall = Arc::new(CommitterWallClock(thread::current().id()));
    chain.clocks.cpu = CommitterClock::new(100_000);
    let time = Input::Time(get_block_time_us(chain.next_slot).unwrap());
    let script = [&[ReadCpu, ReadTime], &FLIP[..], &[ReadTime]].concat();
    let receipts = generate_receipts(&chain, &script, 1_000, TrialLimit::NONE)
        .inspect(|receipt| assert_eq!([&receipt.inputs[1], &receipt.inputs[3]], [&time; 2]));
    assert_eq!(receipts.filter(has_run_on_worker).take(100).count(), 100);
}

#[test]
fn cpu_reading_before_the_draw_cancels_no_loss() {
    let mut chain = create_parallel_chain();
    chain.clocks.cpu = CommitterClock::new(100_000);
    let prefix = create_call(&[ReadCpu, SkipIfBelow(10), Abort(1)]);
    check_fairness(&chain, &prefix, 1_000, TrialLimit::NONE);
}

/// The start of a reservation is checked below the ceiling, so the meter can pass `max_cpu_us` first.
#[test]
fn cpu_limit_before_the_draw_cancels_no_loss() {
    let mut chain = create_parallel_chain();
    chain.clocks.cpu = CommitterClock::new(100_000);
    check_fairness(&chain, &[Loop(10_000)], 49, TrialLimit::NONE);
}

#[test]
fn trial_limit_before_the_draw_cancels_no_loss() {
    let mut chain = create_parallel_chain();
    chain.clocks.cpu = CommitterClock::new(200_000);
    let trial = TrialLimit {
        elapsed_us: 100,
        ..TrialLimit::NONE
    };
    check_fairness(&chain, &[], 1_000, trial);
}

/// A player's callee could warm a cache after a loss, for an earlier transaction to measure.
#[test]
fn worker_runs_no_call_after_a_draw() {
    let mut chain = create_parallel_chain();
    chain.clocks.cpu = CommitterClock::new(100_000);
    let script = [
        &[ReadCpu, Reserve(2_000_000), Draw(1)][..],
        &create_call(&[Loop(50_000), ReadCpu]),
    ]
    .concat();
    let receipts = generate_receipts(&chain, &script, 5_000, TrialLimit::NONE);
    let call_inputs = receipts
        .filter(has_run_on_worker)
        .take(20)
        .map(|receipt| receipt.inputs[2].clone());
    // A worker's reading would be the band's floor, which is below 100 µs.
    assert_eq!(
        call_inputs
            .filter(|input| matches!(input, Input::Cpu(100..)))
            .count(),
        20
    );
}
