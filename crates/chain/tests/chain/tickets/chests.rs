//! A game whose versions differ in what a settlement needs, and in how it fails.

use meterchain_state::StateReader;
use meterchain_testkit::{TestChain, add_lottery_contract, parse_name};
use meterchain_types::{Genesis, Rules, SignedTransaction, SystemAction, decode, state_key};

pub const ABORT: &str = "(call $abort (i32.const 2))";
pub const OVERFLOW: &str = "(call $abort_overflow)";
pub const INDEX_INCOMPLETE: &str = "(call $abort (i32.const 4000000007))";
/// Several times the `max_fuel` of a ticket.
pub const LONG_LOOP: &str = "(call $spin (i32.const 200000))";
pub const ENDLESS_LOOP: &str = "(loop (br 0))";
/// Reads 24 cold keys within `max_fuel`, and aborts.
pub const READS_AND_ABORT: &str = "(loop
    (i32.store (i32.const 200) (local.tee $length (i32.add (i32.load (i32.const 200)) (i32.const 1))))
    (drop (call $get_row (i32.const 200) (i32.const 4) (i32.const 32) (i32.const 8)))
    (br_if 0 (i32.lt_u (local.get $length) (i32.const 24))))
  (call $abort (i32.const 2))";
pub const LARGE_EVENT: &str =
    "(call $emit_event (i32.const 0) (i32.const 4) (i32.const 1024) (i32.const 4000))";
pub const LARGE_ROW: &str =
    "(call $set_row (i32.const 40) (i32.const 8) (i32.const 1024) (i32.const 4000))";
pub const CALL_OTHER: &str = "(drop (call $call_contract (i32.const 13) (i32.const 5) (i32.const 18) (i32.const 4) (i32.const 0) (i32.const 0)))";

/// One version of `chests.wat`.
#[derive(Clone, Copy, Debug, Default)]
pub struct Chests {
    /// What a settlement does after a win.
    pub on_win: &'static str,
    pub wins_always: bool,
    /// What a commit passes, and the least that a settlement accepts.
    pub argument_bytes: usize,
    pub padding_bytes: usize,
}

impl Chests {
    /// Returns the version whose every settlement runs `on_win`.
    pub fn from_action(on_win: &'static str) -> Self {
        Self {
            on_win,
            wins_always: true,
            ..Self::default()
        }
    }

    fn compile(self) -> Vec<u8> {
        let source = include_str!("chests.wat")
            .replace("ON_WIN", self.on_win)
            .replace("WIN_BOUND", if self.wins_always { "256" } else { "128" })
            .replace("ARGUMENT_BYTES", &self.argument_bytes.to_string())
            .replace(
                "MEMORY_PAGES",
                &(1 + (self.padding_bytes + 1_024) / 65_536).to_string(),
            )
            .replace("PADDING", &"x".repeat(self.padding_bytes));
        wat::parse_str(source).unwrap()
    }

    /// Returns a chain on which this version is both `chests` and `other`.
    pub fn create_chain(self, rules: &Rules) -> TestChain {
        self.create_chain_with(|genesis| genesis.protocol_version = rules.version)
    }

    pub fn create_chain_with(self, edit: impl FnOnce(&mut Genesis)) -> TestChain {
        TestChain::with_genesis(|genesis| {
            for name in ["chests", "other"] {
                add_lottery_contract(genesis, name);
                genesis.contracts.last_mut().unwrap().code = self.compile();
                let account = genesis.accounts.last_mut().unwrap();
                (account.can_deploy, account.keys) =
                    (true, vec![meterchain_testkit::derive_full_key(name)]);
            }
            edit(genesis);
        })
    }

    pub fn sign_deployment(self, chain: &TestChain) -> SignedTransaction {
        let code = self.compile();
        let mut body = chain.create_system_transaction("chests", &SystemAction::Deploy { code });
        body.max_cpu_us = 100_000;
        chain.sign_transaction(body)
    }
}

pub fn sign_purchases(chain: &TestChain, count: usize) -> Vec<SignedTransaction> {
    let create_call = |index| {
        chain.create_transaction(&format!("player{}", index % 8), "chests", "buy", Vec::new())
    };
    Vec::from_iter((0..count).map(|index| chain.sign_transaction(create_call(index))))
}

/// Returns the number of stakes that `chests` has taken, and the number that it has paid.
pub fn count_stakes(chain: &TestChain) -> [u64; 2] {
    [b"b", b"o"].map(|key| {
        let row = (chain.head.state).get(&state_key::row(&parse_name("chests"), key));
        row.unwrap().map_or(0, |value| decode(&value).unwrap())
    })
}
