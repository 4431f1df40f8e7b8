//! Genesis files that cannot start a chain.

use meterchain_chain::Chain;
use meterchain_platform::WorkerPool;
use meterchain_state::State;
use meterchain_testkit::{create_genesis, parse_name};
use meterchain_types::{Genesis, Name, SeedKey};

#[track_caller]
fn assert_refused(expected_text: &str, edit: impl FnOnce(&mut Genesis)) {
    let mut genesis = create_genesis(2, 2);
    edit(&mut genesis);
    let chain = Chain::new(genesis.compute_chain_id(), WorkerPool::inline());
    let message = chain
        .create_genesis(&genesis, State::empty())
        .unwrap_err()
        .to_string();
    assert!(message.contains(expected_text), "{message}");
}

#[test]
fn invalid_accounts_and_contracts_are_named() {
    assert_refused("operator", |genesis| genesis.accounts[2].allowance_us -= 1);
    assert_refused("player0 twice", |genesis| {
        genesis.accounts[1].name = parse_name("player0")
    });
    assert_refused("reserved", |genesis| {
        genesis.accounts[1].name = Name::SYSTEM
    });
    assert_refused("player1: threshold 2", |genesis| {
        genesis.accounts[1].threshold = 2
    });
    assert_refused("nobody has no account", |genesis| {
        genesis.contracts[0].name = parse_name("nobody")
    });
    assert_refused("contract arcade:", |genesis| {
        genesis.contracts[0].code.truncate(100)
    });
    assert_refused("row 2", |genesis| {
        genesis.contracts[0].rows.extend_from_within(..1)
    });
    assert_refused("storage_quota_bytes 10", |genesis| {
        genesis.accounts[3].storage_quota_bytes = 10
    });
}

#[test]
fn invalid_producers_and_parameters_are_named() {
    assert_refused("0 producers", |genesis| genesis.producers.clear());
    assert_refused("shares", |genesis| {
        genesis.producers[1].public_key = genesis.producers[0].public_key
    });
    assert_refused("producer p1", |genesis| {
        genesis.producers[1].seed_key = SeedKey([0xff; 32])
    });
    assert_refused("min_fuel_per_us is 0", |genesis| {
        genesis.parameters.min_fuel_per_us = 0
    });
    assert_refused("max_fuel_per_us", |genesis| {
        genesis.parameters.max_fuel_per_us = 16 * genesis.parameters.min_fuel_per_us + 1
    });
    assert_refused("fuel_per_slot is 1", |genesis| {
        genesis.parameters.fuel_per_slot = 1
    });
    assert_refused("block time", |genesis| genesis.slot = u64::MAX);
    assert_refused("upgrade required", |genesis| genesis.protocol_version += 1);
}
