//! A one-producer chain with a mempool.

use std::cell::Cell;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use meterchain_chain::{BlockBuilder, Chain, ChainState, RunReport, RunStatus};
use meterchain_crypto::{ProducerKeys, SecretKey, derive_devnet_key, sign_transaction};
use meterchain_leader::scheduler::{RemainingBudget, Scheduler};
use meterchain_leader::turn::SizeLimits;
use meterchain_mempool::{AdmissionResult, Cursor, Lane, Mempool, MempoolConfig, Origin};
use meterchain_platform::{Clocks, WorkerPool};
use meterchain_state::{State, get_disk_wait_count};
use meterchain_testkit::{create_genesis, create_steady_clocks, derive_producer_keys};
use meterchain_types::timing::STEP_TIME;
use meterchain_types::*;

pub const MAX_CPU_US: u64 = 1_000;
pub const PLAYER_COUNT: usize = 100;
/// The player whose allowance covers exactly three pending transactions.
pub const LIMITED_PLAYER: usize = PLAYER_COUNT - 1;

/// The contracts of this many players have the code of `probe`.
pub const COPY_COUNT: usize = 50;

const CONTRACT: &str = r#"(module
    (import "meterchain" "read_args" (func $read_args (param i32 i32) (result i32)))
    (import "meterchain" "abort_overflow" (func $abort_overflow))
    (import "meterchain" "reserve_fuel" (func $reserve_fuel (param i64)))
    (import "meterchain" "draw_random" (func $draw_random (param i32 i32)))
    (import "meterchain" "get_row" (func $get_row (param i32 i32 i32 i32) (result i32)))
    (import "meterchain" "set_row" (func $set_row (param i32 i32 i32 i32)))
    (memory (export "memory") 1)
    (func (export "play"))
    (func (export "trap") unreachable)
    (func $spin (param $count i32)
        (loop (br_if 0 (local.tee $count (i32.sub (local.get $count) (i32.const 1))))))
    (func (export "medium") (call $spin (i32.const 400000)))
    (func (export "heavy") (call $spin (i32.const 4000000)))
    (func (export "huge") (call $spin (i32.const 200000000)))
    (func (export "heavy_overflow") (call $spin (i32.const 4000000)) call $abort_overflow)
    (func (export "heavy_check")
        (call $spin (i32.const 4000000))
        (if (call $read_args (i32.const 0) (i32.const 0)) (then (call $abort_overflow))))
    (func $draw (param $fuel i64) (param $count i32)
        (call $reserve_fuel (local.get $fuel))
        (call $draw_random (i32.const 0) (i32.const 8))
        (call $spin (local.get $count)))
    (func (export "small_draw") (call $draw (i64.const 7000000) (i32.const 900000)))
    (func (export "limit_draw") (call $draw (i64.const 15900000) (i32.const 2200000)))
    (func (export "optional_draw")
        (if (call $read_args (i32.const 0) (i32.const 0)) (then (call $draw (i64.const 15900000) (i32.const 2200000)))))
    (func (export "large_draw") (call $draw (i64.const 63000000) (i32.const 8000000)))
    (func (export "huge_draw") (call $draw (i64.const 200000000) (i32.const 22000000)))
    (func (export "cheap_huge_draw") (call $draw (i64.const 200000000) (i32.const 1)))
    (func (export "endless") (loop (br 0)))
    (func (export "endless_draw") (call $draw (i64.const 1000) (i32.const 0)))
    (func (export "battle") (call $spin (i32.mul (i32.const 40000) (call $read_args (i32.const 0) (i32.const 0)))))
    (func (export "follow_rows")
        (drop (call $read_args (i32.const 0) (i32.const 8)))
        (loop
            (drop (call $get_row (i32.const 0) (i32.const 4) (i32.const 8) (i32.const 4000)))
            (i32.store (i32.const 0) (i32.load (i32.const 8)))
            (i32.store (i32.const 4) (i32.sub (i32.load (i32.const 4)) (i32.const 1)))
            (br_if 0 (i32.load (i32.const 4)))))
    (func (export "read_around_draw")
        (drop (call $read_args (i32.const 8) (i32.const 8)))
        (drop (call $get_row (i32.const 8) (i32.const 4) (i32.const 16) (i32.const 0)))
        (call $draw (i64.const 1000000) (i32.const 1))
        (drop (call $get_row (i32.const 12) (i32.const 4) (i32.const 16) (i32.const 0))))
    (func (export "read_scattered")
        (loop
            (drop (call $get_row (i32.const 0) (i32.const 4) (i32.const 8) (i32.const 0)))
            (i32.store (i32.const 0) (i32.add (i32.load (i32.const 0)) (i32.const 1)))
            (br_if 0 (i32.lt_u (i32.load (i32.const 0)) (i32.const 300)))))
    (func (export "write_large")
        (loop
            (call $set_row (i32.const 0) (i32.const 4) (i32.const 8) (i32.const 16384))
            (i32.store (i32.const 0) (i32.add (i32.load (i32.const 0)) (i32.const 1)))
            (br_if 0 (i32.lt_u (i32.load (i32.const 0)) (i32.const 20)))))
    (func (export "overflow") call $abort_overflow))"#;

pub fn get_player_name(player: usize) -> Name {
    format!("player{player}").parse().unwrap()
}

/// The time from the start of a block until its seal is due.
pub const BUILD_TIME: Duration = Duration::from_millis(470);

/// What happened while a block was built. Times count from its start.
#[derive(Default)]
pub struct Turn {
    pub runs: Vec<RunReport>,
    /// How often the leader waited for the disk before the seal.
    pub disk_wait_count: u64,
    /// The sum of the runs.
    pub busy_time: Duration,
    /// When the leader sealed.
    pub leader_time: Duration,
    /// When a voter of the same speed had replayed the last batch.
    pub voter_time: Duration,
}

pub struct TestNode {
    pub chain: Chain,
    pub final_state: ChainState,
    pub mempool: Mempool,
    pub clocks: Clocks,
    /// How long before the seal [`Self::produce_block_with`] submits its transactions.
    pub arrival_ms: u64,
    /// When the leader can start a block, from the previous seal.
    pub start_time: Duration,
    /// When the parent becomes final, from the start of a block.
    pub parent_finality_time: Duration,
    /// The simulated time.
    pub time_ns: Arc<AtomicU64>,
    producer_keys: ProducerKeys,
    player_keys: Vec<SecretKey>,
    next_salt: Cell<u64>,
}

impl TestNode {
    /// `capacity` sizes the block budget in `arcade` transactions per second.
    pub fn new(config: MempoolConfig, capacity: u64) -> Self {
        Self::with_rules(config, capacity, Rules::LATEST)
    }

    pub fn with_rules(config: MempoolConfig, capacity: u64, rules: &Rules) -> Self {
        Self::with_genesis(config, |genesis| {
            genesis.protocol_version = rules.version;
            genesis.parameters = Parameters::for_capacity(capacity);
        })
    }

    pub fn with_genesis(config: MempoolConfig, modify: impl FnOnce(&mut Genesis)) -> Self {
        let mut genesis = create_genesis(1, PLAYER_COUNT);
        genesis.parameters = Parameters::default();
        genesis.accounts[LIMITED_PLAYER].allowance_us = 3 * MAX_CPU_US;
        let names = (0..COPY_COUNT).map(|index| format!("player{index}"));
        let create_contract = |name: String| GenesisContract {
            name: name.parse().unwrap(),
            code: wat::parse_str(CONTRACT).unwrap(),
            rows: Vec::new(),
        };
        genesis.contracts = names.chain(["probe".into()]).map(create_contract).collect();
        for account in &mut genesis.accounts {
            account.storage_quota_bytes = 1 << 40;
        }
        modify(&mut genesis);
        let chain = Chain::new(genesis.compute_chain_id(), WorkerPool::inline());
        let (_, final_state) = chain.create_genesis(&genesis, State::empty()).unwrap();
        Self {
            mempool: Mempool::new(config, final_state.clone()),
            chain,
            final_state,
            clocks: create_steady_clocks(0, 0),
            arrival_ms: 20,
            start_time: Duration::ZERO,
            parent_finality_time: Duration::ZERO,
            time_ns: Arc::default(),
            producer_keys: derive_producer_keys("p0"),
            player_keys: (0..PLAYER_COUNT)
                .map(|player| derive_devnet_key(get_player_name(player).as_str()))
                .collect(),
            next_salt: Cell::new(0),
        }
    }

    pub fn with_defaults() -> Self {
        Self::new(MempoolConfig::default(), 200)
    }

    pub fn sign_call(&self, player: usize, action: &str) -> SignedTransaction {
        self.sign_modified(player, |body| body.action = action.parse().unwrap())
    }

    pub fn sign_calls(
        &self,
        players: impl IntoIterator<Item = usize>,
        action: &str,
    ) -> Vec<SignedTransaction> {
        players
            .into_iter()
            .map(|player| self.sign_call(player, action))
            .collect()
    }

    /// Signs calls with the highest valid `max_cpu_us`.
    pub fn sign_unlimited(
        &self,
        players: impl IntoIterator<Item = usize>,
        action: &str,
    ) -> Vec<SignedTransaction> {
        let sign_call = |player| {
            self.sign_modified(player, |body| {
                body.action = action.parse().unwrap();
                body.max_cpu_us = self.final_state.epoch.parameters.max_transaction_cpu_us;
            })
        };
        players.into_iter().map(sign_call).collect()
    }

    /// Signs a call of `play` with the key of `player`, after `modify` has changed it.
    pub fn sign_modified(
        &self,
        player: usize,
        modify: impl FnOnce(&mut Transaction),
    ) -> SignedTransaction {
        let mut body = Transaction {
            sender: get_player_name(player),
            contract: "probe".parse().unwrap(),
            action: "play".parse().unwrap(),
            args: Vec::new(),
            max_cpu_us: MAX_CPU_US,
            expiry_slot: self.final_state.header.slot + 120,
            salt: self.next_salt.replace(self.next_salt.get() + 1),
            options: Default::default(),
        };
        modify(&mut body);
        sign_transaction(&self.chain.id(), body, &[&self.player_keys[player]])
    }

    pub fn sign_system_action(
        &self,
        player: usize,
        action: &SystemAction,
        max_cpu_us: u64,
    ) -> SignedTransaction {
        self.sign_modified(player, |body| {
            (body.contract, body.action) = (Name::SYSTEM, action.name());
            (body.args, body.max_cpu_us) = (action.encode_args(), max_cpu_us);
        })
    }

    /// Finalizes a block in which only `action` of `sender` executes.
    pub fn execute_system_action(&mut self, sender: Name, action: SystemAction) {
        let call = self.sign_modified(0, |body| {
            (body.sender, body.contract) = (sender, Name::SYSTEM);
            (body.action, body.args) = (action.name(), action.encode_args());
        });
        let call = self.sign_copy(&call, sender.as_str());
        let block = self.finalize_block(self.build_block(&self.final_state, 1, &[call]));
        assert_eq!(block.entries[0].receipt.error_code, None);
    }

    /// Signs the body of `transaction` with the devnet key `key_name`.
    pub fn sign_copy(&self, transaction: &SignedTransaction, key_name: &str) -> SignedTransaction {
        let (body, key) = (transaction.body().clone(), derive_devnet_key(key_name));
        sign_transaction(&self.chain.id(), body, &[&key])
    }

    pub fn admit_from(
        &self,
        origin: Origin,
        transactions: &[SignedTransaction],
    ) -> Vec<AdmissionResult> {
        let batch: Vec<_> = transactions
            .iter()
            .map(|transaction| (transaction, origin))
            .collect();
        self.mempool.admit(&batch, self.chain.verifier())
    }

    /// Returns `pending`, `final` or the refusal code for each transaction.
    pub fn submit_batch(&self, transactions: &[SignedTransaction]) -> Vec<&'static str> {
        get_codes(&self.admit_from(Origin::Client, transactions))
    }

    pub fn select_all(&self) -> Vec<SignedTransaction> {
        self.mempool
            .select(&mut Cursor::default(), usize::MAX, |_| false)
    }

    fn start_block(&self, parent: &ChainState, slot_step: u64) -> BlockBuilder {
        let header = &parent.header;
        let context = BlockContext {
            epoch: 0,
            view: header.view + slot_step,
            parent_view: header.view,
            slot: header.slot + slot_step,
        };
        BlockBuilder::new(
            &self.chain,
            parent,
            context,
            &self.producer_keys,
            self.clocks.clone(),
        )
        .unwrap()
    }

    pub fn build_block(
        &self,
        parent: &ChainState,
        slot_step: u64,
        transactions: &[SignedTransaction],
    ) -> (Block, ChainState) {
        let mut builder = self.start_block(parent, slot_step);
        builder.execute(transactions).unwrap();
        builder.seal().unwrap()
    }

    pub fn finalize_block(&mut self, (block, state): (Block, ChainState)) -> Block {
        self.mempool.apply_final(&block, &state);
        self.final_state = state;
        block
    }

    /// Fills the next block from the mempool and makes it final.
    pub fn produce_block(&mut self) -> Block {
        self.produce_block_with(&[]).0
    }

    /// Builds the next block as a leader does, in simulated time, and submits `late_arrivals` at
    /// [`Self::arrival_ms`]. A run takes its measured time, or 1 ns for 10 fuel if that is longer.
    pub fn produce_block_with(&mut self, late_arrivals: &[SignedTransaction]) -> (Block, Turn) {
        let mut builder = self.start_block(&self.final_state, 1);
        let mut limits = SizeLimits::new(builder.get_usage());
        let (mut scheduler, mut cursors) = (
            Scheduler::new(self.mempool.get_cost_ledger()),
            Lane::ALL.map(Cursor::new),
        );
        let (mut turn, mut late_arrivals) = (Turn::default(), Some(late_arrivals));
        turn.leader_time = self.start_time;
        let start_wait_count = get_disk_wait_count();
        let start_ns = self.final_state.header.height * SLOT_DURATION_US * 1_000;
        // A leader that is idle at the seal takes one more step.
        let mut end_time = BUILD_TIME + STEP_TIME / 2;
        while turn.leader_time < end_time || late_arrivals.is_some() {
            (self.time_ns).store(
                start_ns + turn.leader_time.as_nanos() as u64,
                Ordering::Relaxed,
            );
            let time_until_seal = BUILD_TIME.saturating_sub(turn.leader_time);
            if time_until_seal <= Duration::from_millis(self.arrival_ms)
                && let Some(transactions) = late_arrivals.take()
            {
                let codes = self.submit_batch(transactions);
                assert!(codes.iter().all(|code| *code == "pending"), "{codes:?}");
            }
            for cursor in &mut cursors {
                let selected = self.mempool.select(cursor, usize::MAX, |_| false);
                scheduler.push_candidates(
                    selected.into_iter().map(|transaction| {
                        self.mempool.create_candidate(transaction, Name::SYSTEM)
                    }),
                );
            }
            let usage = builder.get_usage();
            let room = RemainingBudget {
                time_until_seal,
                is_parent_final: turn.leader_time >= self.parent_finality_time,
                used_share: limits.compute_used_share(usage),
                remaining_fuel: usage.remaining_fuel,
                remaining_bytes: usage.remaining_bytes,
            };
            let is_ahead = |usage| limits.is_ahead_of_pace(usage, time_until_seal);
            let has_room = !builder.is_full() && !is_ahead(usage);
            let Some(batch) = has_room.then(|| scheduler.take_batch(&room)).flatten() else {
                if time_until_seal.is_zero() {
                    break;
                }
                turn.leader_time += Duration::from_millis(1);
                continue;
            };
            let executed = batch
                .execute(&mut builder, time_until_seal, is_ahead, || false)
                .unwrap();
            let mut replay_time = Duration::ZERO;
            for run in executed.iter_runs() {
                let time = Duration::from_nanos(run.cost.elapsed_ns.max(run.cost.fuel / 10));
                turn.leader_time += time;
                turn.busy_time += time;
                replay_time += time * u32::from(run.status == RunStatus::Included);
                turn.runs.push(*run);
            }
            turn.voter_time = turn.voter_time.max(turn.leader_time) + replay_time;
            scheduler.settle_batch(executed, limits.compute_used_share(builder.get_usage()));
            limits.reserve_fuel(&scheduler, self.final_state.epoch.parameters.fuel_per_slot);
            if !time_until_seal.is_zero() && turn.leader_time >= BUILD_TIME {
                end_time = BUILD_TIME;
            }
        }
        turn.disk_wait_count = get_disk_wait_count() - start_wait_count;
        (self.finalize_block(builder.seal().unwrap()), turn)
    }

    /// Submits `transactions`, and returns how many are in no block when the pool is empty again.
    pub fn count_expired(&mut self, transactions: &[SignedTransaction]) -> usize {
        self.submit_batch(transactions);
        let mut count = self.mempool.get_status().pending_count;
        while self.mempool.get_status().pending_count > 0 {
            count -= self.produce_block().entries.len();
        }
        count
    }

    /// Finalizes an empty block `slot_count` slots later.
    pub fn advance_slots(&mut self, slot_count: u64) {
        self.finalize_block(self.build_block(&self.final_state, slot_count, &[]));
    }
}

pub fn get_codes(results: &[AdmissionResult]) -> Vec<&'static str> {
    let get_code = |result: &AdmissionResult| match result {
        AdmissionResult::Pending => "pending",
        AdmissionResult::Final => "final",
        AdmissionResult::Refused(refusal) => refusal.code(),
    };
    results.iter().map(get_code).collect()
}

/// Returns a transaction with the same id, sender and key, and an invalid signature.
pub fn corrupt_signature(transaction: &SignedTransaction) -> SignedTransaction {
    let mut authorizations = transaction.authorizations().to_vec();
    authorizations[0].signature.0[32] ^= 1;
    SignedTransaction::new(transaction.body().clone(), authorizations)
}

pub fn submit_pending(node: &TestNode, transactions: &[SignedTransaction]) {
    assert_eq!(
        node.submit_batch(transactions),
        vec!["pending"; transactions.len()]
    );
}
