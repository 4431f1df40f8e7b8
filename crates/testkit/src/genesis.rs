//! The genesis of test chains. Every key derives from its owner's name, as on a devnet.

use meterchain_abi::Abi;
use meterchain_crypto::derive_devnet_key;
pub use meterchain_crypto::derive_devnet_producer_keys as derive_producer_keys;
use meterchain_types::{
    AccountKey, Genesis, GenesisAccount, GenesisContract, GenesisRow, Name, PROTOCOL_VERSION,
    Parameters, Producer, Version,
};
use serde_json::json;

use crate::compile_probe;

/// The built `arcade` contract.
pub const ARCADE_CODE: &[u8] = include_bytes!("../../../contracts/arcade/arcade.wasm");
/// The slot of the genesis block: 2027-01-01 00:00 UTC.
pub const GENESIS_SLOT: u64 = 3_597_523_200;
/// The allowance of every account but `operator`.
pub const DEFAULT_ALLOWANCE_US: u64 = 100_000_000_000;
/// The `arcade` balance of every player.
pub const DEFAULT_BALANCE: u64 = 1_000_000_000;

/// Parses a name that is known to be valid.
pub fn parse_name(text: &str) -> Name {
    text.parse().unwrap()
}

/// Returns the producer `name`.
pub fn create_producer(name: &str) -> Producer {
    let keys = derive_producer_keys(name);
    Producer {
        name: parse_name(name),
        public_key: keys.signing_key().public_key(),
        seed_key: keys.seed_key(),
    }
}

/// Returns the full key that derives from `key_name`.
pub fn derive_full_key(key_name: &str) -> AccountKey {
    AccountKey::full(derive_devnet_key(key_name).public_key())
}

/// Returns a genesis with producers `p0…`, accounts `player0…` (first in the list) and `operator`,
/// and the contracts `arcade`, `probe` and `callee`. The last two interpret [`Step`](crate::Step)s.
pub fn create_genesis(producer_count: usize, player_count: usize) -> Genesis {
    let players: Vec<String> = (0..player_count)
        .map(|index| format!("player{index}"))
        .collect();
    let abi = Abi::from_wasm(ARCADE_CODE).unwrap();
    let balances = players.iter().map(|player| {
        let (key, value) = abi
            .encode_row("balances", &json!(player), &json!(DEFAULT_BALANCE))
            .unwrap();
        GenesisRow { key, value }
    });
    let contracts = [
        ("arcade", ARCADE_CODE.to_vec(), balances.collect()),
        ("probe", compile_probe(), Vec::new()),
        ("callee", compile_probe(), Vec::new()),
    ];
    let owners = contracts.iter().map(|(name, ..)| GenesisAccount {
        storage_quota_bytes: 1 << 40,
        can_deploy: true,
        ..create_account(name)
    });
    let operator = GenesisAccount {
        allowance_us: u64::MAX,
        ..create_account("operator")
    };
    Genesis {
        source: None,
        draw_keys: None,
        version: Version,
        protocol_version: PROTOCOL_VERSION,
        is_devnet: true,
        slot: GENESIS_SLOT,
        producers: (0..producer_count)
            .map(|index| create_producer(&format!("p{index}")))
            .collect(),
        parameters: Parameters::for_capacity(6_000),
        accounts: players
            .iter()
            .map(|player| create_account(player))
            .chain([operator])
            .chain(owners)
            .collect(),
        contracts: contracts
            .map(|(name, code, rows)| GenesisContract {
                name: parse_name(name),
                code,
                rows,
            })
            .into(),
    }
}

/// Adds `count` contracts without actions, whose names precede all others in the state.
pub fn add_empty_contracts(genesis: &mut Genesis, count: usize) {
    for name in (0..count).map(|index| index.to_string()) {
        genesis.accounts.push(GenesisAccount {
            storage_quota_bytes: 1_000,
            ..create_account(&name)
        });
        genesis.contracts.push(GenesisContract {
            name: parse_name(&name),
            code: wat::parse_str("(memory 1)").unwrap(),
            rows: Vec::new(),
        });
    }
}

/// Adds the contract `emitter`, whose `emit` draws and then emits 4,000 bytes for each byte of its arguments.
/// Its `emit_small` draws and then emits 1,900 bytes.
pub fn add_emitter_contract(genesis: &mut Genesis) {
    let text = r#"(module
        (import "meterchain" "read_args" (func $read_args (param i32 i32) (result i32)))
        (import "meterchain" "reserve_fuel" (func $reserve_fuel (param i64)))
        (import "meterchain" "draw_random" (func $draw_random (param i32 i32)))
        (import "meterchain" "emit_event" (func $emit_event (param i32 i32 i32 i32)))
        (memory 1)
        (data (i32.const 0) "lost")
        (func (export "emit_small")
            (call $reserve_fuel (i64.const 400000))
            (call $draw_random (i32.const 8) (i32.const 8))
            (call $emit_event (i32.const 0) (i32.const 4) (i32.const 8) (i32.const 1900)))
        (func (export "emit") (local $count i32)
            (local.set $count (call $read_args (i32.const 0) (i32.const 0)))
            (call $reserve_fuel (i64.const 10000000))
            (call $draw_random (i32.const 8) (i32.const 8))
            (loop
                (call $emit_event (i32.const 0) (i32.const 4) (i32.const 8) (i32.const 4000))
                (br_if 0 (local.tee $count (i32.sub (local.get $count) (i32.const 1)))))))"#;
    genesis.accounts.push(GenesisAccount {
        storage_quota_bytes: 10_000,
        ..create_account("emitter")
    });
    genesis.contracts.push(GenesisContract {
        name: parse_name("emitter"),
        code: wat::parse_str(text).unwrap(),
        rows: Vec::new(),
    });
}

pub(crate) fn create_account(name: &str) -> GenesisAccount {
    GenesisAccount {
        name: parse_name(name),
        keys: vec![derive_full_key(name)],
        threshold: 1,
        allowance_us: DEFAULT_ALLOWANCE_US,
        used_us: 0,
        storage_quota_bytes: 0,
        can_deploy: false,
    }
}
