//! A one-producer chain with a mempool.

use std::cell::Cell;

use meterchain_chain::{BlockBuilder, Chain, ChainState};
use meterchain_crypto::{ProducerKeys, SecretKey, derive_devnet_key, sign_transaction};
use meterchain_mempool::{AdmissionResult, Cursor, Mempool, MempoolConfig, Origin};
use meterchain_platform::WorkerPool;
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
    (func (export "overflow") call $abort_overflow))"#;

pub fn get_player_name(player: usize) -> Name {
    format!("player{player}").parse().unwrap()
}

pub struct TestNode {
    pub chain: Chain,
    pub final_state: ChainState,
    pub mempool: Mempool,
    producer_keys: ProducerKeys,
    player_keys: Vec<SecretKey>,
    next_salt: Cell<u64>,
}

impl TestNode {
    /// `capacity` sizes the block budget in `arcade` transactions per second.
    pub fn new(config: MempoolConfig, capacity: u64) -> Self {
        let mut genesis = create_genesis(1, PLAYER_COUNT);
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

    pub fn build_block(
        &self,
        parent: &ChainState,
        slot_step: u64,
        transactions: &[SignedTransaction],
    ) -> (Block, ChainState) {
        let header = &parent.header;
        let context = BlockContext {
            epoch: 0,
            view: header.view + slot_step,
            parent_view: header.view,
            slot: header.slot + slot_step,
        };
        let mut builder = BlockBuilder::new(
            &self.chain,
            parent,
            context,
            &self.producer_keys,
            create_steady_clocks(0, 0),
        )
        .unwrap();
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
        self.finalize_block(self.build_block(&self.final_state, 1, &self.select_all()))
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
