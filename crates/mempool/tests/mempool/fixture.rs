//! A one-producer chain with a mempool.

use std::cell::Cell;
use std::time::Duration;

use meterchain_chain::{BlockBuilder, BlockUsage, Chain, ChainState};
use meterchain_crypto::{ProducerKeys, SecretKey, derive_devnet_key, sign_transaction};
use meterchain_leader::scheduler::{BlockRoom, Candidate, Scheduler};
use meterchain_mempool::{AdmissionResult, Cursor, Lane, Mempool, MempoolConfig, Origin};
use meterchain_platform::{Clocks, WorkerPool};
use meterchain_state::State;
use meterchain_testkit::{create_genesis, create_steady_clocks, derive_producer_keys};
use meterchain_types::*;

pub const MAX_CPU_US: u64 = 1_000;
pub const PLAYER_COUNT: usize = 100;
/// The player whose allowance covers exactly three pending transactions.
pub const LIMITED_PLAYER: usize = PLAYER_COUNT - 1;

const CONTRACT: &str = r#"(module
    (import "meterchain" "abort_overflow" (func $abort_overflow))
    (memory (export "memory") 1)
    (func (export "play"))
    (func (export "trap") unreachable)
    (func $spin (param $count i32)
        (loop (br_if 0 (local.tee $count (i32.sub (local.get $count) (i32.const 1))))))
    (func (export "medium") (call $spin (i32.const 400000)))
    (func (export "heavy") (call $spin (i32.const 2000000)))
    (func (export "huge") (call $spin (i32.const 9000000)))
    (func (export "heavy_overflow") (call $spin (i32.const 2000000)) call $abort_overflow)
    (func (export "overflow") call $abort_overflow))"#;

pub fn get_player_name(player: usize) -> Name {
    format!("player{player}").parse().unwrap()
}

pub struct TestNode {
    pub chain: Chain,
    pub final_state: ChainState,
    pub mempool: Mempool,
    pub clocks: Clocks,
    /// How long before the seal [`Self::produce_block_with`] submits its transactions.
    pub arrival_ms: u64,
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
        let mut genesis = create_genesis(1, PLAYER_COUNT);
        genesis.protocol_version = rules.version;
        genesis.parameters = Parameters::for_capacity(capacity);
        genesis.accounts[LIMITED_PLAYER].allowance_us = 3 * MAX_CPU_US;
        genesis.contracts = vec![GenesisContract {
            name: "probe".parse().unwrap(),
            code: wat::parse_str(CONTRACT).unwrap(),
            rows: Vec::new(),
        }];
        let chain = Chain::new(genesis.compute_chain_id(), WorkerPool::inline());
        let (_, final_state) = chain.create_genesis(&genesis, State::empty()).unwrap();
        Self {
            mempool: Mempool::new(config, final_state.clone()),
            chain,
            final_state,
            clocks: create_steady_clocks(0, 0),
            arrival_ms: 0,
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

    /// Builds the next block in steps as a leader does, and submits `late_arrivals` before one of
    /// them. Returns the final block and the fuel of all runs, abandoned ones included.
    pub fn produce_block_with(&mut self, late_arrivals: &[SignedTransaction]) -> (Block, u64) {
        let mut builder = self.start_block(&self.final_state, 1);
        let initial = builder.get_usage();
        let compute_share = |usage: BlockUsage| {
            1.0 - (usage.remaining_fuel as f64 / initial.remaining_fuel as f64)
                .min(usage.remaining_bytes as f64 / initial.remaining_bytes as f64)
        };
        let (mut scheduler, mut cursors) = (
            Scheduler::new(self.mempool.get_cost_ledger()),
            Lane::ALL.map(Cursor::new),
        );
        let mut run_fuel = 0;
        for milliseconds_until_seal in [450, 360, 270, 180, 90, 0] {
            if milliseconds_until_seal == self.arrival_ms {
                assert!(
                    self.submit_batch(late_arrivals)
                        .iter()
                        .all(|code| *code == "pending")
                );
            }
            for cursor in &mut cursors {
                let selected = self.mempool.select(cursor, usize::MAX, |_| false);
                scheduler.push_candidates(selected.into_iter().map(|transaction| Candidate {
                    transaction,
                    holder: Name::SYSTEM,
                    is_verified: true,
                }));
            }
            while !builder.is_full()
                && let usage = builder.get_usage()
                && let Some(batch) = scheduler.take_batch(&BlockRoom {
                    time_until_seal: Duration::from_millis(milliseconds_until_seal),
                    used_share: compute_share(usage),
                    remaining_fuel: usage.remaining_fuel,
                    remaining_bytes: usage.remaining_bytes,
                })
            {
                // A leader ends a step after 25 ms, which are about 30 abandoned trials.
                let mut run_count = 0;
                let should_stop = |_| {
                    run_count += 1;
                    run_count == 30
                };
                let time_until_seal = Duration::from_millis(milliseconds_until_seal);
                let executed = batch
                    .execute(&mut builder, time_until_seal, should_stop)
                    .unwrap();
                run_fuel += executed
                    .get_runs()
                    .iter()
                    .map(|run| run.cost.fuel)
                    .sum::<u64>();
                scheduler.settle_batch(executed, compute_share(builder.get_usage()));
            }
        }
        (self.finalize_block(builder.seal().unwrap()), run_fuel)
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
