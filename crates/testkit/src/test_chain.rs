//! A chain in memory, with all producers' and accounts' keys at hand.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use meterchain_chain::{BlockBuilder, BlockError, Chain, ChainState};
use meterchain_crypto::{ProducerKeys, create_certificate, derive_devnet_key, sign_transaction};
use meterchain_platform::{Clocks, WorkerPool};
use meterchain_state::State;
use meterchain_types::{
    Account, Block, BlockContext, FinalBlock, Genesis, Incarnation, Lineage, Receipt, Recovery,
    Rules, SignedTransaction, SystemAction, Transaction, TransactionOptions,
};

use crate::{
    Step, create_genesis, create_steady_clocks, derive_producer_keys, encode_script, parse_name,
};

/// One branch of a chain. A clone is a fork.
#[derive(Clone)]
pub struct TestChain {
    /// The chain.
    pub chain: Chain,
    /// The chain state after the branch's latest block.
    pub head: ChainState,
    /// The slot of the next block. Raise it to miss slots.
    pub next_slot: u64,
    /// The producers' clocks. By default they stand still, which makes blocks reproducible: each
    /// time is the earliest and each bill the lowest that the rules allow.
    pub clocks: Clocks,
    next_salt: Arc<AtomicU64>,
}

impl Default for TestChain {
    /// Returns a chain with 4 producers and 8 players.
    fn default() -> Self {
        Self::with_genesis(|_| ())
    }
}

impl TestChain {
    /// Starts the chain of `genesis`, whose keys must derive from names as in [`create_genesis`].
    pub fn new(genesis: &Genesis) -> Self {
        let chain = Chain::new(genesis.compute_chain_id(), WorkerPool::inline())
            .with_scheduling_clock(create_steady_clocks(0, 0).cpu);
        let (_, head) = chain.create_genesis(genesis, State::empty()).unwrap();
        Self {
            chain,
            head,
            next_slot: genesis.slot + 1,
            clocks: create_steady_clocks(0, 0),
            next_salt: Arc::default(),
        }
    }

    /// Starts the default chain after `edit` has changed its genesis.
    pub fn with_genesis(edit: impl FnOnce(&mut Genesis)) -> Self {
        let mut genesis = create_genesis(4, 8);
        edit(&mut genesis);
        Self::new(&genesis)
    }

    /// Starts the default chain under `rules`.
    pub fn with_rules(rules: &Rules) -> Self {
        Self::with_genesis(|genesis| genesis.protocol_version = rules.version)
    }

    /// Returns a transaction with a fresh salt, `max_cpu_us` 5,000 and a lifetime of 60 s.
    pub fn create_transaction(
        &self,
        sender: &str,
        contract: &str,
        action: &str,
        args: Vec<u8>,
    ) -> Transaction {
        let incarnation = self.chain.get_next_incarnation(&self.head).ok();
        Transaction {
            sender: parse_name(sender),
            contract: parse_name(contract),
            action: parse_name(action),
            args,
            max_cpu_us: 5_000,
            expiry_slot: self.next_slot + 120,
            salt: self.next_salt.fetch_add(1, Ordering::Relaxed),
            options: TransactionOptions {
                incarnation: incarnation
                    .map(|next| next.number)
                    .filter(|number| *number > 0),
                ..Default::default()
            },
        }
    }

    /// Continues after the head as `chain resume` would, in the incarnation `number`. `lineage` is
    /// that of the head's branch, and the result is the new one.
    pub fn resume_chain(&mut self, lineage: &Lineage, number: u32) -> Lineage {
        let recovery = Recovery::new(Incarnation { number, salt: 0 }, &self.head.header);
        let lineage = (lineage.append_recovery(recovery)).expect("`number` is the highest");
        self.chain = self.chain.clone().with_lineage(lineage.clone());
        lineage
    }

    /// Returns a transaction that runs `script` in the probe contract.
    pub fn create_script(&self, sender: &str, script: &[Step]) -> Transaction {
        self.create_transaction(sender, "probe", "run", encode_script(script))
    }

    /// Returns a transaction that runs a system action with the highest valid `max_cpu_us`.
    pub fn create_system_transaction(&self, sender: &str, action: &SystemAction) -> Transaction {
        let max_cpu_us = self.head.epoch.parameters.max_transaction_cpu_us;
        Transaction {
            max_cpu_us,
            ..self.create_transaction(
                sender,
                "system",
                action.name().as_str(),
                action.encode_args(),
            )
        }
    }

    /// Signs `transaction` with the keys that derive from `key_names`.
    pub fn sign_with_keys(
        &self,
        transaction: Transaction,
        key_names: &[&str],
    ) -> SignedTransaction {
        let keys: Vec<_> = key_names.iter().copied().map(derive_devnet_key).collect();
        sign_transaction(&self.chain.id(), transaction, &Vec::from_iter(&keys))
    }

    /// Signs `transaction` with its sender's genesis key.
    pub fn sign_transaction(&self, transaction: Transaction) -> SignedTransaction {
        let sender = transaction.sender;
        self.sign_with_keys(transaction, &[sender.as_str()])
    }

    /// Returns a signed `arcade` roll.
    pub fn sign_roll(&self, sender: &str) -> SignedTransaction {
        self.sign_transaction(self.create_transaction(sender, "arcade", "roll", Vec::new()))
    }

    /// Returns the position of the next block.
    pub fn get_next_context(&self) -> BlockContext {
        let parent_view = self.head.get_next_parent_view();
        BlockContext {
            epoch: self.head.epoch.epoch,
            view: parent_view + 1,
            parent_view,
            slot: self.next_slot,
        }
    }

    /// Returns the keys of the next block's producer.
    pub fn get_leader_keys(&self) -> ProducerKeys {
        let leader = self.head.schedule.get_leader(self.get_next_context().view);
        derive_producer_keys(leader.unwrap().name.as_str())
    }

    /// Starts the next block.
    pub fn start_block(&self) -> BlockBuilder {
        BlockBuilder::new(
            &self.chain,
            &self.head,
            self.get_next_context(),
            &self.get_leader_keys(),
            self.clocks.clone(),
        )
        .unwrap()
    }

    /// Builds the next block without appending it.
    pub fn build_block(&self, transactions: &[SignedTransaction]) -> (Block, ChainState) {
        let mut builder = self.start_block();
        builder.execute_scheduled_calls(|_| false).unwrap();
        builder.execute(transactions).unwrap();
        builder.seal().unwrap()
    }

    /// Replays `block` and, if it is valid, makes it the head.
    pub fn apply_block(&mut self, block: &Block) -> Result<(), BlockError> {
        self.head = self.chain.apply_block(&self.head, block)?;
        self.next_slot = block.header.slot + 1;
        Ok(())
    }

    /// Builds the next block and appends it by replay, which checks it.
    pub fn append_block(&mut self, transactions: &[SignedTransaction]) -> Block {
        let (block, _) = self.build_block(transactions);
        self.apply_block(&block).expect("an honest block replays");
        block
    }

    /// Like [`Self::append_block`], and adds a quorum's finality certificate.
    pub fn append_final_block(&mut self, transactions: &[SignedTransaction]) -> FinalBlock {
        let producers: Vec<_> = self
            .head
            .epoch
            .producers
            .iter()
            .map(|producer| derive_producer_keys(producer.name.as_str()))
            .collect();
        let block = self.append_block(transactions);
        let certificate = create_certificate(&self.chain.id(), &block.header, &producers);
        FinalBlock {
            block,
            certificate: Some(certificate),
        }
    }

    /// Signs `transaction`, appends a block that holds it and returns its receipt.
    pub fn run_transaction(&mut self, transaction: Transaction) -> Receipt {
        let block = self.append_block(&[self.sign_transaction(transaction)]);
        block
            .entries
            .first()
            .expect("the builder includes the transaction")
            .receipt
            .clone()
            .into()
    }

    /// Runs `script` as `player0` in a block of its own.
    pub fn run_script(&mut self, script: &[Step]) -> Receipt {
        self.run_transaction(self.create_script("player0", script))
    }

    /// Runs a system action in a block of its own.
    pub fn run_system_action(&mut self, sender: &str, action: &SystemAction) -> Receipt {
        self.run_transaction(self.create_system_transaction(sender, action))
    }

    /// Returns the account `name` at the head.
    pub fn get_account(&self, name: &str) -> Account {
        self.head
            .get_account(&parse_name(name))
            .unwrap()
            .expect("the account exists")
    }
}
