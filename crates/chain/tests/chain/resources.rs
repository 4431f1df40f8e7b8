//! The charges for bytes, cold keys and compilation, and the block's key limit.

use meterchain_testkit::Step::{self, *};
use meterchain_testkit::{ARCADE_CODE, TestChain};
use meterchain_types::{
    BlockEntry, ErrorCode, Parameters, Refusal, ResourceCost, Rules, SystemAction, Transaction,
};

use crate::support::*;

/// The figure that `docs/reference/billing.md` states: 32 ns for each byte.
const MAX_BYTES_PER_MS: u64 = 31_250;

/// Reads keys that differ in their first byte, so that none is a neighbour of another. The arguments
/// are the number of keys, then the number of 4,000-byte events, then the fuel to reserve.
const SCATTER_MODULE: &str = r#"(module
  (import "meterchain" "read_args" (func $read_args (param i32 i32) (result i32)))
  (import "meterchain" "get_row" (func $get_row (param i32 i32 i32 i32) (result i32)))
  (import "meterchain" "emit_event" (func $emit_event (param i32 i32 i32 i32)))
  (import "meterchain" "reserve_fuel" (func $reserve_fuel (param i64)))
  (memory 1)
  (data (i32.const 100) "log")
  (func (export "run")
    (drop (call $read_args (i32.const 0) (i32.const 16)))
    (if (i64.ne (i64.load (i32.const 8)) (i64.const 0))
      (then (call $reserve_fuel (i64.load (i32.const 8)))))
    (block $done (loop $next
      (br_if $done (i32.eqz (i32.load (i32.const 0))))
      (drop (call $get_row (i32.const 0) (i32.const 4) (i32.const 0) (i32.const 0)))
      (i32.store (i32.const 0) (i32.sub (i32.load (i32.const 0)) (i32.const 1)))
      (br $next)))
    (block $done (loop $next
      (br_if $done (i32.eqz (i32.load (i32.const 4))))
      (call $emit_event (i32.const 100) (i32.const 3) (i32.const 0) (i32.const 4000))
      (i32.store (i32.const 4) (i32.sub (i32.load (i32.const 4)) (i32.const 1)))
      (br $next)))))"#;

fn create_scatter_chain(parameters: Parameters) -> TestChain {
    create_scatter_chain_under(Rules::LATEST, parameters)
}

fn create_scatter_chain_under(rules: &Rules, parameters: Parameters) -> TestChain {
    TestChain::with_genesis(|genesis| {
        genesis.protocol_version = rules.version;
        genesis.parameters = parameters;
        genesis.contracts[2].code = wat::parse_str(SCATTER_MODULE).unwrap();
    })
}

fn create_scatter_call(chain: &TestChain, args: (u32, u32, u64), max_cpu_us: u64) -> Transaction {
    Transaction {
        max_cpu_us,
        ..chain.create_transaction("player0", "callee", "run", meterchain_types::encode(&args))
    }
}

fn run_entry(chain: &mut TestChain, transaction: Transaction) -> BlockEntry {
    let block = chain.append_block(&[chain.sign_transaction(transaction)]);
    block.entries[0].clone()
}

#[test]
fn every_charged_outcome_pays_for_the_bytes_of_its_entry() {
    let mut chain = TestChain::default();
    let scripts: [(&[Step], _); 5] = [
        (&[], None),
        (
            &[EmitEvent, ReadTime, ReadCpu, Reserve(100_000), Draw(256)],
            None,
        ),
        (&[Trap], Some("unreachable")),
        (&[ReadTime, Abort(1)], Some("aborted")),
        (&[Loop(u64::MAX)], Some("cpu_exceeded")),
    ];
    let rules = Rules::V2.resources.as_ref().unwrap();
    for (script, expected) in scripts {
        // The probe skips these steps at little cost.
        for padding_count in [0, 40, 5_000] {
            let script = [script, &vec![SkipIfBelow(0); padding_count]].concat();
            let transaction = Transaction {
                max_cpu_us: 12_000,
                ..chain.create_script("player0", &script)
            };
            let entry = run_entry(&mut chain, transaction);
            let (receipt, byte_count) = (&entry.receipt, ResourceCost::of_entry(&entry).bytes);
            assert_eq!(receipt.error_code.map(|code| code.as_str()), expected);
            assert_eq!(
                u64::from(receipt.resource_us),
                rules.bytes.compute_ns(byte_count).div_ceil(1_000)
            );
            assert!(byte_count * 1_000 <= receipt.charged_us() * MAX_BYTES_PER_MS);
        }
    }
}

#[test]
fn limit_below_the_charge_for_the_transaction_is_refused_and_invalid() {
    let chain = TestChain::default();
    let sign_with_limit = |max_cpu_us| {
        chain.sign_transaction(Transaction {
            max_cpu_us,
            ..chain.create_transaction("player0", "arcade", "roll", vec![0; 500_000])
        })
    };
    let Err(Refusal::InvalidMaxCpu { minimum_us, .. }) =
        chain.head.check_admission(&sign_with_limit(10)).unwrap()
    else {
        panic!("expected invalid_max_cpu");
    };
    assert_eq!(minimum_us, 124_829);
    assert!(
        chain
            .build_block(&[sign_with_limit(minimum_us - 1)])
            .0
            .entries
            .is_empty()
    );
    let (block, _) = chain.build_block(&[sign_with_limit(minimum_us)]);
    let receipt = &block.entries[0].receipt;
    // The bytes of the error are an overdraft.
    assert_eq!(
        (receipt.cpu_us, receipt.charged_us()),
        (minimum_us, minimum_us + 3)
    );
    let verdict = check_rebuilt(&chain, &block, |entry| {
        entry.transaction = sign_with_limit(minimum_us - 1);
        entry.receipt.cpu_us -= 1;
    });
    assert_eq!(verdict, Err("R2"));
}

#[test]
fn cold_keys_are_distinct_and_not_adjacent_and_do_not_depend_on_the_block() {
    let mut chain = TestChain::default();
    let mut count_keys = |script: &[Step]| chain.run_script(script).cold_key_count;
    assert_eq!(count_keys(&[]), 0);
    assert_eq!(count_keys(&[GetRow(1), SetRow(1), RemoveRow(1)]), 1);
    assert_eq!(
        count_keys(&[SetRow(1), SetRow(2), GetNextKey(0), GetRow(200)]),
        1
    );
    assert_eq!(
        count_keys(&[GetRow(1), CallNested(1), GetRow(1), GetRow(2), GetRow(1)]),
        3
    );
    assert_eq!(count_keys(&[GetNextKey(9), Abort(1)]), 1);

    let chain = create_scatter_chain(Parameters::for_capacity(6_000));
    let calls =
        [(); 2].map(|()| chain.sign_transaction(create_scatter_call(&chain, (108, 0, 0), 5_000)));
    for entry in chain.build_block(&calls).0.entries.iter() {
        let receipt = &entry.receipt;
        // 8 us for the bytes, 4 for the first 8 keys and 20 for each further one.
        assert_eq!((receipt.cold_key_count, receipt.cpu_us), (108, 2_012));
    }
}

#[test]
fn run_stops_once_its_resources_pass_the_limit() {
    let mut chain = create_scatter_chain(Parameters::for_capacity(6_000));
    for (args, expected_key_count) in [((100_000, 0, 0), 58), ((0, 2, 0), 0)] {
        let receipt = chain.run_transaction(create_scatter_call(&chain, args, 1_000));
        assert_eq!(
            (
                receipt.error_code,
                receipt.cpu_us,
                receipt.cold_key_count,
                receipt.events
            ),
            (
                Some(ErrorCode::ResourcesExceeded),
                1_000,
                expected_key_count,
                Vec::new()
            )
        );
    }
}

#[test]
fn resources_within_a_reservation_never_fail_and_are_collected_later() {
    // From version 6 on they are an overdraft, which `debts` tests.
    let mut chain = create_scatter_chain_under(Rules::V5, Parameters::for_capacity(6_000));
    let heavy = chain.run_transaction(create_scatter_call(&chain, (10, 2, 350_000), 60));
    assert_eq!((heavy.error_code, heavy.cpu_us), (None, 60));
    let unpaid_us = chain.get_account("player0").unpaid_us;
    assert_eq!(unpaid_us, u64::from(heavy.resource_us) - 60);

    // The same call cannot be repeated at that price, and its failure pays off a part.
    let repeated = chain.run_transaction(create_scatter_call(&chain, (10, 2, 350_000), 60));
    assert_eq!(
        (repeated.error_code, repeated.cpu_us),
        (Some(ErrorCode::ReservationExceeded), 60)
    );

    let roll = chain.create_transaction("player0", "arcade", "roll", Vec::new());
    let max_cpu_us = suggest_limit(&chain, &roll);
    let light = chain.run_transaction(Transaction { max_cpu_us, ..roll });
    assert_eq!(
        (light.error_code, chain.get_account("player0").unpaid_us),
        (None, 0)
    );
    let receipts = [heavy, repeated, light];
    assert_eq!(
        receipts.iter().map(|receipt| receipt.cpu_us).sum::<u64>(),
        receipts
            .iter()
            .map(|receipt| u64::from(receipt.resource_us))
            .sum::<u64>()
    );
}

#[test]
fn deployment_pays_for_compilation_even_if_it_fails() {
    let mut chain = TestChain::default();
    let deploy = |chain: &mut TestChain, sender, code: &[u8]| {
        let action = SystemAction::Deploy { code: code.into() };
        let transaction = chain.create_system_transaction(sender, &action);
        let max_cpu_us = suggest_limit(chain, &transaction);
        chain.run_transaction(Transaction {
            max_cpu_us,
            ..transaction
        })
    };
    let valid = deploy(&mut chain, "probe", ARCADE_CODE);
    let too_soon = deploy(&mut chain, "probe", ARCADE_CODE);
    let invalid = deploy(&mut chain, "callee", &vec![0; ARCADE_CODE.len()]);
    assert_eq!(
        [valid.error_code, too_soon.error_code, invalid.error_code],
        [
            None,
            Some(ErrorCode::DeploymentTooSoon),
            Some(ErrorCode::InvalidModule)
        ]
    );
    assert!(too_soon.cpu_us >= valid.cpu_us && valid.cpu_us > invalid.cpu_us);
    assert!(invalid.cpu_us > ARCADE_CODE.len() as u64);

    // The largest module costs more than `max_transaction_cpu_us`, and can still be sent.
    let largest = deploy(&mut chain, "callee", &vec![0; 512 << 10]);
    assert_eq!(largest.error_code, Some(ErrorCode::InvalidModule));
    assert!(largest.cpu_us > chain.head.epoch.parameters.max_transaction_cpu_us);
}

#[test]
fn r11_no_entry_follows_the_key_limit() {
    let chain = create_scatter_chain(Parameters::for_capacity(1));
    let rules = Rules::V2.resources.as_ref().unwrap();
    let key_limit = rules.compute_key_limit(&chain.head.epoch.parameters) as u32;
    for (first_count, expected) in [(key_limit - 101, Ok(())), (key_limit - 100, Err("R11"))] {
        let calls = [first_count, 100, 1]
            .map(|count| chain.sign_transaction(create_scatter_call(&chain, (count, 0, 0), 5_000)));
        let mut builder = chain.start_block();
        let entry_count = builder.execute(&calls).unwrap().len();
        assert_eq!(
            (entry_count, builder.is_full()),
            (2 + usize::from(expected.is_ok()), true)
        );
        assert_eq!(check_forced_block(&chain, &calls), expected);
    }
}

#[test]
fn fewer_than_ten_rolls_of_an_allowance_are_unusable() {
    for allowance_us in [150, 1_000] {
        let fast =
            TestChain::with_genesis(|genesis| genesis.accounts[0].allowance_us = allowance_us);
        for mut chain in [create_slow_producer(&fast), fast] {
            let mut bills_us = Vec::new();
            loop {
                let roll = chain.create_transaction("player0", "arcade", "roll", Vec::new());
                let max_cpu_us = suggest_limit(&chain, &roll);
                let roll = chain.sign_transaction(Transaction { max_cpu_us, ..roll });
                if chain.head.check_admission(&roll).unwrap().is_err() {
                    break;
                }
                let receipt = chain.append_block(&[roll]).entries[0].receipt.clone();
                assert_eq!(receipt.error_code, None);
                bills_us.push(receipt.cpu_us);
            }
            let usage = get_usage(&chain, "player0");
            assert!(usage.used_us <= allowance_us);
            assert!(
                usage.available_us < 10 * bills_us.iter().min().unwrap(),
                "{usage:?}"
            );
        }
    }
}

#[test]
fn operator_can_correct_parameters_whatever_its_action_costs() {
    let mut chain = TestChain::with_genesis(|genesis| {
        let parameters = &mut genesis.parameters;
        (parameters.min_fuel_per_us, parameters.max_fuel_per_us) = (1_000_000, 1_000_000);
        (
            parameters.min_transaction_cpu_us,
            parameters.max_transaction_cpu_us,
        ) = (1, 2);
    });
    let action = SystemAction::ScheduleEpoch {
        activation_height: 0,
        protocol_version: Rules::LATEST.version,
        producers: chain.head.epoch.producers.clone(),
        parameters: Parameters::for_capacity(6_000),
    };
    let transaction = chain.create_system_transaction("operator", &action);
    let max_cpu_us = suggest_limit(&chain, &transaction);
    let receipt = chain.run_transaction(Transaction {
        max_cpu_us,
        ..transaction
    });
    assert_eq!((receipt.error_code, chain.head.epoch.epoch), (None, 1));
}

#[test]
fn deployment_that_cannot_pay_for_its_compilation_does_not_owe_it() {
    for (rules, expected_debt) in [(Rules::V3, true), (Rules::V4, false)] {
        let mut chain = TestChain::with_rules(rules);
        let receipt = chain.run_transaction(create_underpaid_deployment(&chain));
        assert_eq!(receipt.error_code, Some(ErrorCode::ResourcesExceeded));
        assert_eq!(chain.get_account("probe").unpaid_us > 0, expected_debt);
    }
}

#[test]
fn module_does_not_end_a_run_within_its_reservation() {
    for (rules, expected) in [
        (Rules::V3, Some(ErrorCode::ResourcesExceeded)),
        (Rules::V4, None),
    ] {
        let mut chain = TestChain::with_rules(rules);
        deploy_module(
            &mut chain,
            "callee",
            r#"(memory 1) (table 4096 4096 funcref) (func (export "run"))"#,
        );
        let receipt = chain.run_transaction(Transaction {
            max_cpu_us: 100,
            ..chain.create_script("player0", &[Reserve(300_000), CallNested(0)])
        });
        assert_eq!(receipt.error_code, expected);
        assert_eq!(
            chain.get_account("player0").unpaid_us + 100,
            u64::from(receipt.resource_us)
        );
    }
}

#[test]
fn lookup_pays_for_the_depth_that_longer_keys_add_only_before_version_5() {
    let [old_charges_us, charges_us] = [Rules::V4, Rules::V5].map(|rules| {
        [0, 200].map(|row_count| {
            let mut chain = TestChain::with_genesis(|genesis| {
                genesis.protocol_version = rules.version;
                genesis.contracts[1].rows = create_deep_rows(1, row_count);
            });
            chain.run_script(&[GetRow(1)]).resource_us
        })
    });
    assert!(
        old_charges_us[1] > old_charges_us[0] + 100,
        "{old_charges_us:?}"
    );
    assert_eq!(charges_us[1], charges_us[0]);
}

#[test]
#[should_panic(expected = "known issue: other keys raise a charge")]
fn known_issue_other_keys_do_not_raise_the_charge_for_a_long_key() {
    let text = r#"(module
        (import "meterchain" "get_row" (func $get_row (param i32 i32 i32 i32) (result i32)))
        (memory 1)
        (func (export "run")
            (memory.fill (i32.const 0) (i32.const 1) (i32.const 200))
            (drop (call $get_row (i32.const 0) (i32.const 200) (i32.const 256) (i32.const 0)))))"#;
    let charges_us = [0, 200].map(|row_count| {
        let mut chain = TestChain::with_genesis(|genesis| {
            genesis.contracts[1].code = wat::parse_str(text).unwrap();
            genesis.contracts[1].rows = create_deep_rows(1, row_count);
        });
        let receipt = chain.run_script(&[]);
        assert_eq!(receipt.error_code, None);
        receipt.resource_us
    });
    assert_eq!(
        charges_us[0], charges_us[1],
        "known issue: other keys raise a charge"
    );
}

/// Returns a deployment whose `max_cpu_us` covers its bytes, but not its compilation.
fn create_underpaid_deployment(chain: &TestChain) -> Transaction {
    let code = wat::parse_str(format!("(memory 1) {}", "(func)".repeat(2_000))).unwrap();
    Transaction {
        max_cpu_us: 20_000,
        ..chain.create_system_transaction("probe", &SystemAction::Deploy { code })
    }
}
