//! Seeded blocks whose keys no predictor can guess give the same results on any number of threads.

use meterchain_chain::records::read_storage_usage;
use meterchain_chain::{Chain, RunStatus, TrialLimit};
use meterchain_platform::WorkerPool;
use meterchain_testkit::Step::{self, *};
use meterchain_testkit::{
    Mix, TestChain, Workload, compile_probe, create_genesis, derive_full_key, parse_name,
};
use meterchain_types::{
    Block, ErrorCode, Genesis, Parameters, Rules, SignedTransaction, Sponsorship, SystemAction,
    Transaction,
};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::support::*;

const PLAYER_COUNT: usize = 48;

/// Generates the traffic of one block.
struct Generator<'a> {
    chain: &'a TestChain,
    rng: ChaCha8Rng,
    workload: Workload,
    /// The share of transactions, in percent, that are not ordinary `arcade` calls.
    script_percent: u32,
    row_count: u8,
}

impl Generator<'_> {
    fn choose_player(&mut self) -> String {
        format!("player{}", self.rng.random_range(0..PLAYER_COUNT))
    }

    /// A row's value decides which of the following steps run, so a stale read changes the keys.
    fn create_steps(&mut self) -> Vec<Step> {
        let create_step = |_| match (
            self.rng.random_range(0..64),
            self.rng.random_range(0..self.row_count),
        ) {
            (0..20, key) => GetRow(key),
            (20..40, key) => SetRow(key),
            (40..48, key) => RemoveRow(key),
            (48..56, _) => SkipIfBelow(1),
            (56..61, _) => Loop(self.rng.random_range(0..20_000)),
            (61, key) => GetNextKey(key),
            (62, _) => Abort(1),
            _ => Overflow,
        };
        (0..4).map(create_step).collect()
    }

    fn create_script(&mut self) -> Transaction {
        let mut script = [vec![ReadTime, ReadCpu], self.create_steps()].concat();
        if self.rng.random_ratio(1, 5) {
            script.extend(create_call(&self.create_steps()));
        }
        if self.rng.random_ratio(1, 3) {
            script.extend([Reserve(3_000_000), Draw(1), SkipIfBelow(128)]);
            script.extend(self.create_steps());
            if self.rng.random_ratio(1, 4) {
                script.extend(create_call(&self.create_steps()));
            }
        }
        let sender = match self.rng.random_ratio(1, 40) {
            true => "probe".to_owned(),
            false => self.choose_player(),
        };
        self.chain.create_script(&sender, &script)
    }

    /// Returns an action that changes a limit, a sponsor, an account's keys or a contract.
    fn create_system_action(&mut self) -> Transaction {
        let owner = ["arcade", "probe", "callee"][self.rng.random_range(0..3)];
        let (account, player) = (parse_name(owner), self.choose_player());
        let (sender, action) = match self.rng.random_range(0..9) {
            0..3 => {
                let usage_bytes = read_storage_usage(&self.chain.head.state, &account).unwrap();
                let storage_quota_bytes = usage_bytes + self.rng.random_range(0..3_000);
                let action = SystemAction::SetQuota {
                    account,
                    storage_quota_bytes,
                };
                ("operator", action)
            }
            3..6 => {
                let used_us = get_usage(self.chain, owner).used_us;
                let action = SystemAction::SetAllowance {
                    account,
                    allowance_us: used_us + self.rng.random_range(5_000..10_000),
                };
                ("operator", action)
            }
            6 => {
                let key_name = ["other", &player][self.rng.random_range(0..2)];
                let action = SystemAction::SetKeys {
                    account: parse_name(&player),
                    keys: vec![derive_full_key(key_name)],
                    threshold: 1,
                };
                ("operator", action)
            }
            7 => (
                owner,
                create_offer(owner, self.rng.random_range(5_000..50_000)),
            ),
            _ => {
                let custom_section = [0, 2, 1, self.rng.random_range(b'a'..=b'z')];
                let code = [&compile_probe()[..], &custom_section].concat();
                ("callee", SystemAction::Deploy { code })
            }
        };
        Transaction {
            max_cpu_us: 5_000,
            ..self.chain.create_system_transaction(sender, &action)
        }
    }

    fn sign_transactions(&mut self, count: usize) -> Vec<SignedTransaction> {
        let (mut transactions, sponsored_percent) = (Vec::new(), self.rng.random_range(0..100));
        while transactions.len() < count {
            let mut transaction = match self.rng.random_range(0..100) {
                0..2 => self.create_system_action(),
                percent if percent < self.script_percent => self.create_script(),
                _ => self.workload.create_transaction(self.chain),
            };
            if self.rng.random_range(0..100) < sponsored_percent
                && self.chain.head.epoch.protocol_version > 1
                && transaction.contract.as_str() != "system"
            {
                transaction.options.sponsor = Some(transaction.contract);
            }
            let transaction = self.chain.sign_transaction(transaction);
            transactions.extend(self.rng.random_ratio(1, 50).then(|| transaction.clone()));
            transactions.push(transaction);
        }
        transactions
    }
}

fn create_offer(contract: &str, player_allowance_us: u64) -> SystemAction {
    let sponsorship = Some(Sponsorship {
        calls: parse_name(contract).into(),
        player_allowance_us,
    });
    SystemAction::SetSponsorship { sponsorship }
}

/// Offers `transactions` in batches that end after `cut_length` runs, and offers the rest again.
fn build_in_batches(
    chain: &TestChain,
    mut transactions: &[SignedTransaction],
    cut_length: usize,
) -> (Block, Vec<RunStatus>) {
    let (mut builder, mut statuses) = (chain.start_block(), Vec::new());
    while !transactions.is_empty() {
        let mut checks = 1..cut_length;
        let report =
            builder.execute_batch(transactions, TrialLimit::NONE, |_| checks.next().is_none());
        let report = report.unwrap();
        statuses.extend(report.runs.iter().map(|run| run.status));
        transactions = report.remaining;
        builder.start_root().unwrap();
    }
    (builder.seal().unwrap().0, statuses)
}

/// `METERCHAIN_FUZZ_SEEDS` raises the number of chains.
#[test]
fn parallel_execution_equals_serial_execution_on_generated_blocks() {
    let seed_count =
        std::env::var("METERCHAIN_FUZZ_SEEDS").map_or(10, |text| text.parse().unwrap());
    let (workers, mut error_codes) = (WorkerPool::new(6).unwrap(), Vec::new());
    for (seed, rules) in (0..seed_count).zip(Rules::ALL.into_iter().cycle()) {
        let mut serial = TestChain::new(&Genesis {
            protocol_version: rules.version,
            ..create_genesis(4, PLAYER_COUNT)
        });
        for contract in ["arcade", "probe"] {
            serial.run_system_action(contract, &create_offer(contract, 1 << 30));
        }
        // It keeps its predictions, which each block's new traffic then contradicts.
        let parallel_chain = Chain::new(serial.chain.id(), workers.clone());
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        for block_index in 0..4 {
            let transactions = Generator {
                chain: &serial,
                workload: Workload::new(Mix::Arcade, PLAYER_COUNT, rng.random()),
                script_percent: [0, 10, 40, 100][rng.random_range(0..4)],
                row_count: [3, 30, 250][rng.random_range(0..3)],
                rng: ChaCha8Rng::seed_from_u64(rng.random()),
            }
            .sign_transactions(600);
            let mut parallel = serial.clone();
            parallel.chain =
                (parallel_chain.clone()).with_execution_threads(rng.random_range(2..8));
            let cut_length = rng.random_range(100..1_000);
            let expected = build_in_batches(&serial, &transactions, cut_length);
            assert!(
                build_in_batches(&parallel, &transactions, cut_length) == expected,
                "seed {seed}, block {block_index}"
            );
            assert_eq!(parallel.apply_block(&expected.0), Ok(()), "seed {seed}");
            serial.apply_block(&expected.0).unwrap();
            let receipts = expected.0.entries.iter().map(|entry| &entry.receipt);
            error_codes.extend(receipts.map(|receipt| receipt.error_code));
        }
    }
    for code in [
        None,
        Some(ErrorCode::QuotaExceeded),
        Some(ErrorCode::AllowanceExceeded),
        Some(ErrorCode::ArithmeticOverflow),
    ] {
        let count = error_codes.iter().filter(|known| **known == code).count();
        assert!(count >= 100, "{count} receipts have {code:?}");
    }
}

/// Its replay has several segments, and starts the state root while sums are pending.
#[test]
fn long_block_replays_in_parallel() {
    let mut chain = TestChain::new(&Genesis {
        parameters: Parameters::for_capacity(100_000),
        ..create_genesis(4, PLAYER_COUNT)
    });
    chain.run_system_action("arcade", &create_offer("arcade", 1 << 30));
    let mut workload = Workload::new(Mix::Arcade, PLAYER_COUNT, 1);
    let transactions = Vec::from_iter((0..9_000).map(|_| {
        let mut transaction = workload.create_transaction(&chain);
        transaction.options.sponsor = Some(transaction.contract);
        chain.sign_transaction(transaction)
    }));
    let (block, _) = chain.build_block(&transactions);
    assert_eq!(block.entries.len(), transactions.len());
    let validator = Chain::new(chain.chain.id(), WorkerPool::new(4).unwrap());
    validator.replay_block(&chain.head, &block, false).unwrap();
}
