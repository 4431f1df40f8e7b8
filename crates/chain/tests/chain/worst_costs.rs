//! The worst finds of the example `search_worst_cost`: version 3 bills them, and version 2 does not.

use meterchain_testkit::{CostScenario, HostOperation, Mix, TestChain, Workload, create_genesis};
use meterchain_types::{ErrorCode, Receipt, ResourceCost, Rules, Transaction};
use meterchain_vm::{Compilation, DEFAULT_CACHE_BYTES, Engine};

/// Builds and replays one call of `scenario`, whose `max_cpu_us` is at most `limit_us`.
fn run_scenario(rules: &Rules, scenario: &CostScenario, limit_us: u64) -> Receipt {
    let mut chain = TestChain::new(&scenario.create_genesis(rules, 1));
    chain.chain =
        (chain.chain).with_engine(Engine::new(Compilation::Disabled, DEFAULT_CACHE_BYTES));
    let call = scenario.sign_call(&chain, 0);
    chain.run_transaction(Transaction {
        max_cpu_us: call.max_cpu_us.min(limit_us),
        ..Transaction::clone(&call)
    })
}

/// Checks that version 3 charges at least `expected_us` more, and stops a call that cannot pay.
#[track_caller]
fn assert_surcharge(scenario: &CostScenario, expected_us: u32) {
    let [old, new] = [Rules::V2, Rules::V3].map(|rules| run_scenario(rules, scenario, u64::MAX));
    assert_eq!((old.error_code, new.error_code), (None, None));
    assert_eq!(old.fuel, new.fuel);
    let surcharge_us = new.resource_us - old.resource_us;
    assert!(
        (expected_us..expected_us * 5 / 4).contains(&surcharge_us),
        "{surcharge_us}"
    );
    assert!(new.charged_us() >= new.resource_us.into());
    let stopped = run_scenario(Rules::V3, scenario, (new.resource_us / 2).into());
    assert_eq!(stopped.error_code, Some(ErrorCode::ResourcesExceeded));
}

#[test]
fn each_level_of_a_deep_path_is_charged_for_every_kind_of_access() {
    use HostOperation::*;
    for operation in [GetRow, SetRow, RemoveRow] {
        let scenario = CostScenario {
            operation,
            operation_count: 8,
            key_bytes: 96,
            stored_bytes: Some(8),
            sibling_count: 700,
            ..CostScenario::default()
        };
        assert_surcharge(&scenario, 8 * 600);
        let scan = CostScenario {
            operation: GetNextKey,
            ..scenario
        };
        assert!(run_scenario(Rules::V3, &scan, u64::MAX).resource_us >= 8 * 600);
    }
}

#[test]
fn absent_keys_that_follow_one_deep_path_pay_for_it_once() {
    let scenario = CostScenario {
        operation: HostOperation::SetRow,
        operation_count: 30,
        key_bytes: 96,
        sibling_count: 700,
        ..CostScenario::default()
    };
    let mut genesis = scenario.create_genesis(Rules::V3, 1);
    let rows = &mut genesis.contracts.last_mut().unwrap().rows;
    rows.retain(|row| row.key[0] == 0);
    let mut chain = TestChain::new(&genesis);
    let receipt = chain.run_transaction(Transaction::clone(&scenario.sign_call(&chain, 0)));
    assert_eq!(receipt.error_code, None);
    // 22 keys cost 20 µs each, and the path has about 690 nodes.
    assert!(
        (1_000..1_200).contains(&receipt.resource_us),
        "{}",
        receipt.resource_us
    );
}

#[test]
fn adjacent_keys_in_distinct_leaves_are_charged() {
    let scenario = CostScenario {
        operation_count: 250,
        has_adjacent_keys: true,
        stored_bytes: Some(8),
        sibling_count: 7,
        sibling_bytes: 1_000,
        ..CostScenario::default()
    };
    assert_surcharge(&scenario, 240 * 10);
}

#[test]
fn one_second_of_allowance_writes_at_most_32_megabytes_of_large_values() {
    let scenario = CostScenario {
        operation: HostOperation::SetRow,
        operation_count: 60,
        written_bytes: 16_384,
        has_adjacent_keys: true,
        ..CostScenario::default()
    };
    assert_surcharge(&scenario, 60 * 16_384 / 32);
}

#[test]
fn code_beyond_one_largest_module_is_charged() {
    let scenario = CostScenario {
        statement_count: 160,
        function_count: 300,
        callee_count: 7,
        ..CostScenario::default()
    };
    let excess_bytes = 8 * scenario.build_module().len() as u32 - (640 << 10);
    assert_surcharge(&scenario, excess_bytes / 4);
}

#[test]
fn module_that_is_slow_to_instantiate_is_charged() {
    let scenario = CostScenario {
        function_count: 3_900,
        element_count: 4_096,
        segment_count: 1_000,
        ..CostScenario::default()
    };
    assert_surcharge(&scenario, 7_900 / 20);
}

#[test]
fn arcade_pays_only_for_its_entries_and_cold_keys() {
    let mut chain = TestChain::new(&create_genesis(1, 200));
    let mut workload = Workload::new(Mix::Arcade, 200, 1);
    let prices = Rules::V2.resources.as_ref().unwrap();
    for _ in 0..4 {
        let calls = (0..200).map(|_| chain.sign_transaction(workload.create_transaction(&chain)));
        let block = chain.append_block(&Vec::from_iter(calls));
        assert_eq!(block.entries.len(), 200);
        for entry in block.entries.iter() {
            let cost = ResourceCost::of_entry(entry);
            let expected_ns =
                prices.bytes.compute_ns(cost.bytes) + prices.cold_keys.compute_ns(cost.cold_keys);
            assert_eq!(
                u64::from(entry.receipt.resource_us),
                expected_ns.div_ceil(1_000)
            );
        }
    }
}
