//! Parallel execution gives the blocks and the verdicts of serial execution.

use std::cell::Cell;
use std::sync::Arc;
use std::thread::{self, ThreadId};

use meterchain_chain::Chain;
use meterchain_chain::records::compute_code_bytes;
use meterchain_platform::{CpuClock, WorkerPool};
use meterchain_testkit::Step::*;
use meterchain_testkit::{Forgery, Mix, TestChain, Workload, compile_probe, forge_block};
use meterchain_types::{Block, SignedTransaction};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::support::*;

fn create_parallel_fork(chain: &TestChain) -> TestChain {
    let mut fork = chain.clone();
    fork.chain =
        Chain::new(chain.chain.id(), WorkerPool::new(4).unwrap()).with_speculation_workers(4);
    fork
}

/// Returns heavy scripts that read and write a few shared rows, before and after their loop.
fn sign_contending_scripts(chain: &TestChain, rng: &mut ChaCha8Rng) -> Vec<SignedTransaction> {
    let sign_next = |_| {
        let mut script =
            [(); 7].map(
                |()| match (rng.random_range(0..40), rng.random_range(0..24)) {
                    (0..20, key) => GetRow(key),
                    (20..32, key) => SetRow(key),
                    (32..37, key) => RemoveRow(key),
                    (37, key) => GetNextKey(key),
                    (38, _) => Abort(1),
                    _ => Overflow,
                },
            );
        (script[0], script[3]) = (ReadCpu, Loop(rng.random_range(60_000..200_000)));
        chain.sign_transaction(
            chain.create_script(&format!("player{}", rng.random_range(0..8)), &script),
        )
    };
    (0..100).map(sign_next).collect()
}

#[test]
fn parallel_builder_and_replayer_equal_the_serial_ones() {
    let code_bytes = compute_code_bytes(&compile_probe());
    let mut serial = TestChain::with_genesis(|genesis| {
        genesis.accounts[0].allowance_us = 8_000;
        genesis
            .accounts
            .iter_mut()
            .filter(|account| account.name.as_str() == "probe")
            .for_each(|probe| probe.storage_quota_bytes = u64::from(code_bytes) + 1_200);
    });
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    for _ in 0..40 {
        let (mut parallel, transactions) = (
            create_parallel_fork(&serial),
            sign_contending_scripts(&serial, &mut rng),
        );
        assert_eq!(
            parallel.append_block(&transactions),
            serial.append_block(&transactions)
        );
    }
}

/// Stands still on one thread, and gains a second per read on every other.
struct SlowWorkerClock(ThreadId);

impl CpuClock for SlowWorkerClock {
    fn thread_cpu_ns(&self) -> u64 {
        thread_local!(static TIME_NS: Cell<u64> = const { Cell::new(0) });
        TIME_NS.replace(TIME_NS.get() + 1_000_000_000 * u64::from(thread::current().id() != self.0))
    }
}

#[test]
fn builder_takes_results_from_workers() {
    let (mut chain, mut rng) = (
        create_parallel_fork(&TestChain::default()),
        ChaCha8Rng::seed_from_u64(2),
    );
    chain.clocks.cpu = Arc::new(SlowWorkerClock(thread::current().id()));
    let band = get_band(&chain);
    let has_worker_bill = |block: Block| {
        block
            .entries
            .iter()
            .any(|entry| entry.receipt.cpu_us == band.compute_ceiling_us(entry.receipt.fuel))
    };
    assert!(
        (0..5_000).any(|_| has_worker_bill(
            chain.append_block(&sign_contending_scripts(&chain, &mut rng))
        ))
    );
}

#[test]
fn parallel_replayer_reports_the_same_error() {
    let serial = TestChain::default();
    let mut workload = Workload::new(Mix::Battle, 8, 1);
    let transactions: Vec<_> = (0..40)
        .map(|_| serial.sign_transaction(workload.create_transaction(&serial)))
        .collect();
    let (block, _) = serial.build_block(&transactions);
    for &forgery in Forgery::ALL {
        if let Some(forged) = forge_block(
            &serial.chain,
            &serial.head,
            &block,
            &serial.get_leader_keys(),
            forgery,
        ) {
            let expected = serial.clone().apply_block(&forged).unwrap_err();
            assert_eq!(
                create_parallel_fork(&serial).apply_block(&forged),
                Err(expected)
            );
        }
    }
}
