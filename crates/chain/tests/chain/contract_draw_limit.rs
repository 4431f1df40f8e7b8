//! The draw limit of protocol version 5 bounds the work after a draw, and no outcome decides a refusal.

use meterchain_chain::records::read_draw_limit;
use meterchain_testkit::Step::{self, *};
use meterchain_testkit::{TestChain, compile_probe, parse_name};
use meterchain_types::*;
use meterchain_vm::{Compilation, DEFAULT_CACHE_BYTES, Engine};

use crate::support::*;

const DEFAULT_FUEL: u64 = 16_000_000;

fn set_limit(chain: &mut TestChain, sender: &str, contract: &str, fuel: u64) -> Option<ErrorCode> {
    let contract = parse_name(contract);
    let action = SystemAction::SetDrawLimit { contract, fuel };
    chain.run_system_action(sender, &action).error_code
}

fn get_limit(chain: &TestChain, contract: &str) -> Option<u64> {
    read_draw_limit(&chain.head.state, &parse_name(contract)).unwrap()
}

fn create_limited_chain() -> TestChain {
    let mut chain = TestChain::default();
    assert_eq!(
        set_limit(&mut chain, "operator", "probe", DEFAULT_FUEL),
        None
    );
    chain
}

/// Returns a chain on which `player0` to `player3` may deploy.
fn create_deployer_chain(rules: &Rules) -> TestChain {
    TestChain::with_genesis(|genesis| {
        genesis.protocol_version = rules.version;
        for account in &mut genesis.accounts {
            (account.can_deploy, account.storage_quota_bytes) = (true, 1 << 30);
        }
    })
}

fn deploy_probe(chain: &mut TestChain, contract: &str) {
    chain.next_slot += 200;
    let code = compile_probe();
    let receipt = chain.run_system_action(contract, &SystemAction::Deploy { code });
    assert_eq!(receipt.error_code, None);
}

/// Returns the receipt, which a validator and a simulation must confirm.
fn run_checked(chain: &TestChain, transaction: Transaction) -> Receipt {
    let transaction = Transaction {
        max_cpu_us: 200_000,
        ..transaction
    };
    let clocks = chain.clocks.clone();
    let simulation = (chain.chain).simulate(&chain.head, &transaction, clocks, Hash::ZERO);
    let (block, _) = chain.build_block(&[chain.sign_transaction(transaction)]);
    assert_eq!(get_verdict(chain, &block), Ok(()));
    let receipt = block.entries[0].receipt.clone();
    let simulated = simulation.unwrap().unwrap().receipt;
    assert_eq!(
        (simulated.error_code, &simulated.calls),
        (receipt.error_code, &receipt.calls)
    );
    receipt.into()
}

fn run_script(chain: &TestChain, script: &[Step]) -> Receipt {
    run_checked(chain, chain.create_script("player0", script))
}

#[test]
fn reservation_above_the_limit_fails_before_its_draw_and_is_billed() {
    let chain = create_limited_chain();
    let accepted = run_script(&chain, &[Reserve(DEFAULT_FUEL), Draw(1)]);
    assert_eq!((accepted.error_code, accepted.inputs.len()), (None, 1));
    let refused = run_script(&chain, &[Reserve(DEFAULT_FUEL + 1), Reserve(1), Draw(1)]);
    assert_eq!(refused.error_code, Some(ErrorCode::DrawLimitExceeded));
    assert!(refused.inputs.is_empty() && refused.charged_us() > 0);
}

#[test]
fn work_before_the_draw_does_not_count() {
    let script = [
        Loop(5_000_000),
        Reserve(DEFAULT_FUEL),
        Loop(5_000_000),
        Draw(1),
        Loop(1_500_000),
    ];
    assert_eq!(
        run_script(&create_limited_chain(), &script).error_code,
        None
    );
}

/// Reserves the default limit, draws, grows its memory to the maximum and reads `KEY_COUNT` cold keys.
const DEMANDING_GAME: &str = r#"(module
    (import "meterchain" "reserve_fuel" (func $reserve_fuel (param i64)))
    (import "meterchain" "draw_random" (func $draw_random (param i32 i32)))
    (import "meterchain" "get_row" (func $get_row (param i32 i32 i32 i32) (result i32)))
    (memory 1)
    (func (export "play")
        (call $reserve_fuel (i64.const 16000000))
        (call $draw_random (i32.const 8) (i32.const 1))
        (if (i32.eq (memory.grow (i32.const 31)) (i32.const -1)) (then unreachable))
        (loop
            (drop (call $get_row (i32.const 0) (i32.const 4) (i32.const 8) (i32.const 0)))
            (i32.store (i32.const 0) (i32.add (i32.load (i32.const 0)) (i32.const 1)))
            (br_if 0 (i32.lt_u (i32.load (i32.const 0)) (i32.const KEY_COUNT))))))"#;

#[test]
fn no_use_of_an_accepted_reservation_fails() {
    // Up to the default limit, the pages of the keys take most of the fuel.
    for (limit, key_count) in [(DEFAULT_FUEL, 108), (DEFAULT_FUEL + 1, 1_400)] {
        let mut chain = TestChain::default();
        assert_eq!(set_limit(&mut chain, "operator", "probe", limit), None);
        let module = DEMANDING_GAME.replace("KEY_COUNT", &key_count.to_string());
        deploy_module(&mut chain, "probe", &module);
        chain.append_block(&[]);
        let transaction = chain.create_transaction("player0", "probe", "play", Vec::new());
        let receipt = run_checked(&chain, transaction);
        assert_eq!(
            (receipt.error_code, receipt.cold_key_count),
            (None, key_count)
        );
        assert!(receipt.fuel > DEFAULT_FUEL - 1_000_000, "{}", receipt.fuel);
    }
}

#[test]
fn action_that_outgrows_its_reservation_ends_at_the_limit() {
    let chain = create_limited_chain();
    let small_overrun = run_script(&chain, &[Reserve(1_000), Draw(1), Loop(1_000_000)]);
    assert_eq!(small_overrun.error_code, None);
    // A callee's reservation must not raise the limit.
    let script = [
        &create_call(&[Reserve(300_000_000)])[..],
        &[Reserve(1_000), Draw(1), Loop(u64::MAX)],
    ];
    let receipt = run_script(&chain, &script.concat());
    assert_eq!(receipt.error_code, Some(ErrorCode::ReservationExceeded));
    assert!((DEFAULT_FUEL..DEFAULT_FUEL + 800_000).contains(&receipt.fuel));
}

#[test]
fn only_a_first_deployment_under_version_5_sets_the_default_limit() {
    for (rules, expected) in [(Rules::V4, None), (Rules::V5, Some(DEFAULT_FUEL))] {
        let mut chain = create_deployer_chain(rules);
        for contract in ["player0", "probe"] {
            deploy_probe(&mut chain, contract);
        }
        let limits = ["player0", "probe"].map(|contract| get_limit(&chain, contract));
        assert_eq!(limits, [expected, None]);
    }
}

#[test]
fn only_the_operator_sets_a_limit_and_deployments_keep_it() {
    let mut chain = create_deployer_chain(Rules::V5);
    for (sender, contract, expected) in [
        ("player0", "player0", Some(ErrorCode::Unauthorized)),
        ("operator", "nobody", Some(ErrorCode::UnknownAccount)),
        ("operator", "player0", None),
    ] {
        assert_eq!(set_limit(&mut chain, sender, contract, 99), expected);
    }
    deploy_probe(&mut chain, "player0");
    deploy_probe(&mut chain, "player0");
    assert_eq!(get_limit(&chain, "player0"), Some(99));
    assert_eq!(
        set_limit(
            &mut TestChain::with_rules(Rules::V4),
            "operator",
            "probe",
            99
        ),
        Some(ErrorCode::UnknownAction)
    );
}

#[test]
fn longest_battle_runs_until_the_operator_sets_a_lower_limit() {
    let mut chain = TestChain::with_rules(Rules::V5);
    let play = |chain: &TestChain| {
        let args = encode(&(parse_name("player1"), 20_000_u32));
        let transaction = chain.create_transaction("player0", "arcade", "battle", args);
        run_checked(chain, transaction).error_code
    };
    assert_eq!(play(&chain), None);
    for (fuel, expected) in [
        (DEFAULT_FUEL, Some(ErrorCode::DrawLimitExceeded)),
        (320_300_000, None),
    ] {
        set_limit(&mut chain, "operator", "arcade", fuel);
        assert_eq!(play(&chain), expected);
    }
}

#[test]
fn calls_after_a_draw_enter_a_limited_size_of_modules_and_the_rest_stays_owed() {
    let game = r#"(module
        (import "meterchain" "reserve_fuel" (func $reserve_fuel (param i64)))
        (import "meterchain" "draw_random" (func $draw_random (param i32 i32)))
        (import "meterchain" "call_contract" (func $call (param i32 i32 i32 i32 i32 i32) (result i32)))
        (memory 1)
        (data (i32.const 100) "runplayer0player1player2player3")
        (func $call_player (param $name i32)
            (drop (call $call (local.get $name) (i32.const 7) (i32.const 100) (i32.const 3) (i32.const 0) (i32.const 0))))
        (func (export "play")
            (call $reserve_fuel (i64.const 1000000))
            (call $draw_random (i32.const 0) (i32.const 1))
            (call $call_player (i32.const 103))
            (call $call_player (i32.const 110))
            (call $call_player (i32.const 117))
            (call $call_player (i32.const 103))))"#;
    let mut chain = TestChain::with_genesis(|genesis| {
        (genesis.accounts.iter_mut()).for_each(|account| account.storage_quota_bytes = 1 << 20);
        genesis.contracts.extend((0..3).map(|index| {
            let padding = index.to_string().repeat(300_000);
            let text = format!(
                r#"(module (memory 1) (func (export "run")) (@custom "padding" "{padding}"))"#
            );
            GenesisContract {
                name: parse_name(&format!("player{index}")),
                code: wat::parse_str(text).unwrap(),
                rows: Vec::new(),
            }
        }));
    });
    deploy_module(&mut chain, "probe", game);
    chain.append_block(&[]);
    let transaction = chain.create_transaction("player0", "probe", "play", Vec::new());
    let list_codes =
        |receipt: &Receipt| Vec::from_iter(receipt.calls.iter().map(|call| call.error_code));
    assert_eq!(
        list_codes(&run_checked(&chain, transaction.clone())),
        [None; 4]
    );

    set_limit(&mut chain, "operator", "probe", DEFAULT_FUEL);
    let transaction = chain.sign_transaction(Transaction {
        max_cpu_us: 200_000,
        ..transaction
    });
    let mut cold_validator = chain.clone();
    let block = chain.append_block(std::slice::from_ref(&transaction));
    let receipt = &block.entries[0].receipt;
    let refused = Some(ErrorCode::DrawLimitExceeded);
    assert_eq!(
        (receipt.error_code, list_codes(receipt)),
        (None, vec![None, None, refused, None])
    );
    let empty_engine = Engine::new(Compilation::Disabled, DEFAULT_CACHE_BYTES);
    cold_validator.chain = cold_validator.chain.with_engine(empty_engine);
    assert_eq!(get_verdict(&cold_validator, &block), Ok(()));
    let id = CallId::new(transaction.id(), 2);
    let retry = chain.run_system_action(
        "player0",
        &SystemAction::RetryCall {
            id,
            proof: Vec::new(),
        },
    );
    assert_eq!(retry.error_code, None);
}

#[test]
fn no_producer_may_end_an_action_within_its_reservation_after_its_draw() {
    for (rules, expected) in [(Rules::V4, Ok(())), (Rules::V5, Err("R7"))] {
        let chain = TestChain::with_rules(rules);
        let script = [Reserve(500_000), Draw(1), Loop(30_000)];
        let block = build_script_block(&chain, &script, 5_000);
        let verdict = check_rebuilt(&chain, &block, |entry| {
            entry.receipt.error_code = Some(ErrorCode::TimeExceeded {
                checkpoint_index: 0,
            });
            entry.receipt.cpu_us = 51;
        });
        assert_eq!(verdict, expected);
    }
}

#[test]
fn formats_match_the_protocol_reference() {
    let contract = parse_name("a");
    let action = SystemAction::SetDrawLimit { contract, fuel: 2 };
    assert_eq!(encode(&action), [16, 1, b'a', 2, 0, 0, 0, 0, 0, 0, 0]);
    assert_eq!(state_key::draw_limit(&contract)[..], [15, 1, b'a']);
    assert_eq!(encode(&ErrorCode::DrawLimitExceeded), [38]);
}

#[test]
fn no_contract_reserves_more_than_the_ceiling_whatever_its_limit() {
    let mut chain = TestChain::default();
    for limit in [None, Some(u64::MAX)] {
        if let Some(fuel) = limit {
            assert_eq!(set_limit(&mut chain, "operator", "probe", fuel), None);
        }
        let receipts =
            [256_000_000, 256_000_001].map(|fuel| run_script(&chain, &[Reserve(fuel), Draw(1)]));
        let expected = [None, Some(ErrorCode::DrawLimitExceeded)];
        assert_eq!(receipts.map(|receipt| receipt.error_code), expected);
    }
}

#[test]
fn pages_are_free_only_for_the_time_that_a_reservation_leaves_of_the_ceiling() {
    let chain = TestChain::default();
    // The first scan counts 32 pages and each other one 16, so these count 1,600.
    let measure_fuel = |reserved_fuel| {
        let script = [&[Reserve(reserved_fuel), Draw(1)][..], &[GetNextKey(2); 99]].concat();
        run_script(&chain, &script).fuel
    };
    let uncounted_fuel = measure_fuel(8_000_000);
    for (reserved_fuel, paid_count) in [(252_400_000, 0), (252_406_250, 1), (256_000_000, 576)] {
        assert_eq!(
            measure_fuel(reserved_fuel) - uncounted_fuel,
            paid_count * 12_000
        );
    }
}
