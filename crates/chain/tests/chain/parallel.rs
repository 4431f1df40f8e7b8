//! Parallel execution gives the blocks and the verdicts of serial execution.

use std::cell::Cell;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::thread::{self, ThreadId};

use meterchain_chain::records::compute_code_bytes;
use meterchain_chain::{Chain, TrialLimit};
use meterchain_platform::{CpuClock, WorkerPool};
use meterchain_testkit::Step::*;
use meterchain_testkit::{
    Forgery, Mix, TestChain, Workload, compile_probe, derive_full_key, forge_block, parse_name,
};
use meterchain_types::{Block, SignedTransaction, Sponsorship, SystemAction};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::support::*;

fn create_parallel_fork(chain: &TestChain) -> TestChain {
    let mut fork = chain.clone();
    fork.chain =
        Chain::new(chain.chain.id(), WorkerPool::new(4).unwrap()).with_execution_threads(5);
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

/// Returns `arcade` traffic with duplicates, and with operator actions that change which of the
/// later transactions are authorized, within their allowance or within the contract's quota.
fn sign_traffic_with_account_changes(chain: &TestChain, seed: u64) -> Vec<SignedTransaction> {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let mut workload = Workload::new(Mix::Arcade, 8, seed);
    let mut transactions = Vec::new();
    for _ in 0..400 {
        let account = parse_name(&format!("player{}", rng.random_range(0..8)));
        let is_permitted = rng.random_ratio(3, 4);
        let limit = if is_permitted { 1 << 40 } else { 0 };
        let action = match rng.random_range(0..20) {
            0 => Some(SystemAction::SetAllowance {
                account,
                allowance_us: limit,
            }),
            1 => Some(SystemAction::SetQuota {
                account: parse_name("arcade"),
                storage_quota_bytes: limit,
            }),
            2 => Some(SystemAction::SetKeys {
                account,
                keys: vec![derive_full_key(if is_permitted {
                    account.as_str()
                } else {
                    "other"
                })],
                threshold: 1,
            }),
            _ => None,
        };
        let transaction = chain.sign_transaction(match action {
            Some(action) => chain.create_system_transaction("operator", &action),
            None => workload.create_transaction(chain),
        });
        transactions.extend(rng.random_ratio(1, 20).then(|| transaction.clone()));
        transactions.push(transaction);
    }
    transactions
}

#[test]
fn account_changes_within_a_batch_invalidate_early_results() {
    let mut serial = TestChain::default();
    for seed in 0..30 {
        let transactions = sign_traffic_with_account_changes(&serial, seed);
        let mut parallel = create_parallel_fork(&serial);
        assert!(
            parallel.append_block(&transactions) == serial.append_block(&transactions),
            "seed {seed}"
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

/// Each transaction charges the sponsor and checks the quota for its draw. A recorded read of the
/// sponsor's account would void every result.
#[test]
fn builder_takes_results_from_workers_when_one_sponsor_pays_for_all() {
    let (mut chain, sponsor) = (
        create_parallel_fork(&TestChain::default()),
        parse_name("probe"),
    );
    let sponsorship = Some(Sponsorship {
        calls: sponsor.into(),
        player_allowance_us: u64::MAX,
    });
    chain.run_system_action("probe", &SystemAction::SetSponsorship { sponsorship });
    chain.clocks.cpu = Arc::new(SlowWorkerClock(thread::current().id()));
    let band = get_band(&chain);
    assert!((0..5_000).any(|_| {
        let transactions = Vec::from_iter((0..100).map(|index| {
            let mut transaction = chain.create_script(
                &format!("player{}", index % 8),
                &[Reserve(1_200_000), Draw(1), Loop(100_000)],
            );
            transaction.options.sponsor = Some(sponsor);
            chain.sign_transaction(transaction)
        }));
        let block = chain.append_block(&transactions);
        let worker_results = (block.entries.iter())
            .filter(|entry| entry.receipt.cpu_us == band.compute_ceiling_us(entry.receipt.fuel));
        // One result could also have survived by running between two commits.
        worker_results.count() >= 10
    }));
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

/// A worker cannot know a sponsor's usage, so only the committing thread compares it with the receipt.
#[test]
fn parallel_replayer_checks_the_usage_of_a_sponsor() {
    let (mut chain, contract) = (TestChain::default(), parse_name("probe"));
    let sponsorship = Some(Sponsorship {
        calls: contract.into(),
        player_allowance_us: u64::MAX,
    });
    chain.run_system_action("probe", &SystemAction::SetSponsorship { sponsorship });
    let transactions = Vec::from_iter((0..200).map(|index| {
        let mut transaction = chain.create_script(&format!("player{}", index % 8), &[Loop(50_000)]);
        transaction.options.sponsor = Some(contract);
        chain.sign_transaction(transaction)
    }));
    let ((block, _), parallel) = (
        chain.build_block(&transactions),
        create_parallel_fork(&chain),
    );
    for index in (100..200).step_by(10) {
        let verdict = check_edited(&parallel, &block, |_, entries| {
            entries[index].receipt.scaled_usage += 1;
        });
        assert_eq!(verdict, Err("R10"));
    }
}

/// Counts its readings.
#[derive(Default)]
struct CountingClock(AtomicUsize);

impl CpuClock for CountingClock {
    fn thread_cpu_ns(&self) -> u64 {
        self.0.fetch_add(1, Relaxed);
        0
    }
}

/// The time that a batch takes depends on its draws, so it must not decide which of them stand.
#[test]
fn deadline_drops_no_run_that_has_started() {
    let (mut chain, clock) = (
        create_parallel_fork(&TestChain::new(&meterchain_testkit::create_genesis(4, 200))),
        Arc::new(CountingClock::default()),
    );
    chain.clocks.cpu = clock.clone();
    let transactions = Vec::from_iter((0..2_000).map(|index| {
        let sender = format!("player{}", index % 200);
        chain.sign_transaction(chain.create_script(&sender, &[Reserve(100_000), Draw(1)]))
    }));
    // The first run also loads the contract.
    let [_, readings_per_run] = [(); 2].map(|()| {
        chain.build_block(&transactions[..1]);
        clock.0.swap(0, Relaxed)
    });
    let is_late = || {
        while clock.0.load(Relaxed) < 100 * readings_per_run {
            thread::yield_now();
        }
        true
    };
    let mut builder = chain.start_block();
    let report = builder.execute_within(&transactions, TrialLimit::NONE, |_, _| false, is_late);
    let entry_count = report.unwrap().entries.len();
    assert!((50..1_000).contains(&entry_count), "{entry_count} entries");
}
