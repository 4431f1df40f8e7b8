//! A contract that schedules calls of its only action, `fire`.

use borsh::BorshSerialize;
use meterchain_types::{
    Genesis, GenesisAccount, GenesisContract, SignedTransaction, Transaction, encode,
};

use crate::genesis::create_account;
use crate::{Step, TestChain, encode_script, parse_name};

/// The argument of `fire`. `timer.wat` dispatches on the variant index.
#[derive(Clone, Debug, BorshSerialize)]
pub enum TimerCommand {
    /// Reads the time.
    ReadTime,
    /// Schedules `command` under consecutive keys.
    Schedule {
        /// The first key.
        key: u64,
        /// The number of keys, at least 1.
        count: u32,
        /// The due slot.
        slot: u64,
        /// The argument of each call.
        command: Box<TimerCommand>,
    },
    /// Cancels the call with this key, and returns whether it was pending.
    Cancel(u64),
    /// Runs this encoded script in the contract `probe`.
    Script(Vec<u8>),
    /// Draws 8 bytes.
    Draw,
}

impl TimerCommand {
    /// Returns the command that runs `script` in the contract `probe`.
    pub fn from_script(script: &[Step]) -> Self {
        Self::Script(encode_script(script))
    }

    /// Returns the command that schedules this one for `slot`, under each of `keys`.
    #[must_use]
    pub fn schedule_at(self, slot: u64, keys: std::ops::Range<u64>) -> Self {
        Self::Schedule {
            key: keys.start,
            count: (keys.end - keys.start).try_into().unwrap(),
            slot,
            command: self.into(),
        }
    }
}

/// Adds the contract `name`, which runs [`TimerCommand`]s. It needs protocol version 5.
pub fn add_timer_contract(genesis: &mut Genesis, name: &str) {
    genesis.accounts.push(GenesisAccount {
        storage_quota_bytes: 1 << 40,
        can_deploy: true,
        ..create_account(name)
    });
    genesis.contracts.push(GenesisContract {
        name: parse_name(name),
        code: wat::parse_str(include_str!("timer.wat")).unwrap(),
        rows: Vec::new(),
    });
}

impl TestChain {
    /// Returns a transaction of `sender` that runs `command` in `contract`, with the highest limit.
    pub fn sign_timer_command(
        &self,
        sender: &str,
        contract: &str,
        command: &TimerCommand,
    ) -> SignedTransaction {
        self.sign_transaction(Transaction {
            max_cpu_us: self.head.epoch.parameters.max_transaction_cpu_us,
            ..self.create_transaction(sender, contract, "fire", encode(command))
        })
    }
}
