//! A contract that uses deferred draws, and the producers' part in them.

use meterchain_chain::{BlockBuilder, ChainState};
use meterchain_crypto::{ThresholdScheme, deal_devnet_draw_keys};
use meterchain_types::{
    Block, DrawKeys, EpochConfig, Genesis, GenesisAccount, GenesisContract, Hash,
    SignedTransaction, ThresholdSignature, Transaction, encode,
};

use crate::{TestChain, derive_producer_keys, parse_name};

/// What the action `settle` of the contract `lottery` does after a loss, which is a first random
/// byte from 128 on. It returns its 8 random bytes, and stores them as a row.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[expect(
    missing_docs,
    reason = "each variant names its instruction or host function"
)]
pub enum LossReaction {
    Nothing,
    Abort,
    Overflow,
    EndlessLoop,
    GetTime,
    GetCpu,
    GetSlot,
    GetHeight,
    GetBlockSeed,
    ReserveFuel,
    DeferDraw,
    CallMissingAction,
    /// A loop of about 8 million fuel.
    LongLoop,
}

impl LossReaction {
    /// Returns the arguments of `commit`, for a settlement with `max_fuel`.
    pub fn encode_args(self, max_fuel: u64) -> Vec<u8> {
        encode(&(max_fuel, self as u8))
    }
}

/// Adds the lottery as the contract `name`, and deals the draw keys.
pub fn add_lottery_contract(genesis: &mut Genesis, name: &str) {
    let name = parse_name(name);
    genesis.accounts.push(GenesisAccount {
        name,
        storage_quota_bytes: 1 << 30,
        ..genesis.accounts[1].clone()
    });
    genesis.contracts.push(GenesisContract {
        name,
        code: wat::parse_str(include_str!("lottery.wat")).unwrap(),
        rows: Vec::new(),
    });
    genesis.draw_keys = deal_devnet_draw_keys(&genesis.producers);
}

/// Returns the signature of `message` from the shares of all producers of `epoch`.
pub fn sign_with_quorum(keys: DrawKeys, epoch: &EpochConfig, message: &Hash) -> ThresholdSignature {
    let scheme = ThresholdScheme::new(keys).unwrap();
    let shares = Vec::from_iter((0..).zip(epoch.list_voters()).map(|(index, voter)| {
        let signer = scheme.decrypt_share(index, &derive_producer_keys(voter.name.as_str()));
        (index, signer.unwrap().sign_share(message))
    }));
    scheme.recover_signature(message, &shares).unwrap()
}

impl TestChain {
    /// Returns a signed `lottery.commit`.
    pub fn sign_commit(&self, sender: &str, reaction: LossReaction) -> SignedTransaction {
        self.sign_transaction(self.create_commit(sender, "commit", reaction.encode_args(400_000)))
    }

    /// Returns a call of `action` of the contract `lottery`.
    pub fn create_commit(&self, sender: &str, action: &str, args: Vec<u8>) -> Transaction {
        self.create_transaction(sender, "lottery", action, args)
    }

    /// Returns the height and the signature of each seed that the next block can record.
    pub fn sign_seed_requests(&self) -> Vec<(u64, ThresholdSignature)> {
        let (head, chain_id): (&ChainState, _) = (&self.head, self.chain.id());
        let requests = head.list_seed_requests(usize::MAX).unwrap();
        Vec::from_iter(requests.iter().map(|request| {
            let keys = head.get_draw_keys(&head.epoch).unwrap().unwrap();
            let message = request.compute_message(&chain_id);
            (
                request.height,
                sign_with_quorum(keys, &head.epoch, &message),
            )
        }))
    }

    /// Starts the next block with every seed and settlement that it can hold.
    pub fn start_settling_block(&self) -> BlockBuilder {
        let mut builder = self.start_block();
        for (height, signature) in self.sign_seed_requests() {
            assert!(builder.record_seed(height, signature).unwrap());
        }
        for contract in builder.list_ticket_contracts().unwrap() {
            while builder
                .settle_tickets(contract, |_| true, |_| false)
                .unwrap()
                > 0
            {}
        }
        builder
    }

    /// Appends the block of [`Self::start_settling_block`], with `transactions` at its end.
    pub fn append_settling_block(&mut self, transactions: &[SignedTransaction]) -> Block {
        let mut builder = self.start_settling_block();
        builder.execute(transactions).unwrap();
        let (block, _) = builder.seal().unwrap();
        self.apply_block(&block).expect("an honest block replays");
        block
    }
}
