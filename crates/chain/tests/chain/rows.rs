//! Rows across the layers of transaction, block and state, and the storage quota.

use std::collections::BTreeMap;

use meterchain_chain::records::{ROW_OVERHEAD_BYTES, compute_code_bytes, read_storage_usage};
use meterchain_testkit::Step::{self, *};
use meterchain_testkit::{TestChain, compile_probe, parse_name};
use meterchain_types::{ErrorCode, SystemAction};
use proptest::collection::vec;
use proptest::prelude::*;

use crate::support::*;

const ROW_BYTES: u64 = ROW_OVERHEAD_BYTES + 1 + 8;

fn get_code_bytes() -> u64 {
    compute_code_bytes(&compile_probe()).into()
}

fn generate_row_step() -> impl Strategy<Value = Step> {
    (0..4_usize, 0..8_u8)
        .prop_map(|(index, key)| [SetRow, GetRow, RemoveRow, GetNextKey][index](key))
}

fn run_model(rows: &mut BTreeMap<u8, u64>, script: &[Step]) -> u64 {
    let mut checksum = 0_u64;
    for step in script {
        let value = match *step {
            SetRow(key) => rows.insert(key, checksum).and(None),
            RemoveRow(key) => rows.remove(&key).and(None),
            GetRow(key) => Some(rows.get(&key).copied().unwrap_or(0)),
            GetNextKey(key) => Some(
                rows.range(key + 1..)
                    .next()
                    .map_or(0, |(key, _)| u64::from(*key)),
            ),
            _ => unreachable!("only row steps are generated"),
        };
        checksum = value.map_or(checksum, |value| {
            checksum.wrapping_mul(31).wrapping_add(value)
        });
    }
    checksum
}

fn compare_with_model(blocks: Vec<Vec<Vec<Step>>>) {
    let (mut chain, mut rows) = (TestChain::default(), BTreeMap::new());
    for scripts in blocks {
        let transactions: Vec<_> = scripts
            .iter()
            .map(|script| sign_script(&chain, script, 5_000))
            .collect();
        for (entry, script) in chain
            .append_block(&transactions)
            .entries
            .iter()
            .zip(&scripts)
        {
            assert_eq!(
                decode_checksum(&entry.receipt),
                run_model(&mut rows, script)
            );
        }
        assert_eq!(
            read_storage_usage(&chain.head.state, &parse_name("probe")),
            Ok(get_code_bytes() + rows.len() as u64 * ROW_BYTES)
        );
    }
}

proptest! {
    #![proptest_config(create_proptest_config())]

    #[test]
    fn rows_and_usage_equal_a_model(blocks in vec(vec(vec(generate_row_step(), 0..12), 0..5), 1..4)) {
        compare_with_model(blocks);
    }
}

#[test]
fn contracts_do_not_see_each_others_rows() {
    let mut chain = TestChain::default();
    assert_eq!(
        chain
            .run_script(&[CallNested(2), ReadTime, SetRow(1)])
            .error_code,
        None
    );
    assert_eq!(
        decode_checksum(&chain.run_script(&[
            GetRow(1),
            GetNextKey(0),
            SetRow(2),
            CallNested(1),
            GetNextKey(1)
        ])),
        0
    );
}

#[test]
fn quota_limits_growth_only() {
    let mut chain = TestChain::default();
    let cases: [(u64, &[Step], _); 5] = [
        (
            2 * ROW_BYTES - 1,
            &[SetRow(1), SetRow(2)],
            Some(ErrorCode::QuotaExceeded),
        ),
        (2 * ROW_BYTES, &[SetRow(1), SetRow(2)], None),
        (
            0,
            &[SetRow(1), SetRow(3), RemoveRow(2), CallNested(1), SetRow(4)],
            None,
        ),
        (0, &[RemoveRow(1)], None),
        (0, &[SetRow(1)], Some(ErrorCode::QuotaExceeded)),
    ];
    for (row_quota_bytes, script, expected) in cases {
        chain.run_system_action(
            "operator",
            &SystemAction::SetQuota {
                account: parse_name("probe"),
                storage_quota_bytes: get_code_bytes() + row_quota_bytes,
            },
        );
        assert_eq!(chain.run_script(script).error_code, expected, "{script:?}");
    }
}

#[test]
fn reverse_scan_sees_earlier_blocks_and_its_own_writes() {
    // Stores the argument as a key, and returns the keys that start with "k" in descending order.
    let text = r#"(module
        (import "meterchain" "read_args" (func $read_args (param i32 i32) (result i32)))
        (import "meterchain" "set_row" (func $set_row (param i32 i32 i32 i32)))
        (import "meterchain" "set_return_value" (func $set_return_value (param i32 i32)))
        (import "meterchain" "get_previous_key" (func $scan (param i32 i32 i32 i32 i32 i32) (result i32)))
        (memory 1) (data (i32.const 0) "k")
        (func (export "run") (local $length i32) (local $total i32)
          (call $set_row (i32.const 8) (call $read_args (i32.const 8) (i32.const 2)) (i32.const 0) (i32.const 1))
          (local.set $length (i32.const -1))
          (loop
            (local.set $length (call $scan (i32.const 0) (i32.const 1)
              (i32.add (local.get $total) (i32.const 14)) (local.get $length)
              (i32.add (local.get $total) (i32.const 16)) (i32.const 2)))
            (if (i32.lt_s (local.get $length) (i32.const 0))
              (then (return (call $set_return_value (i32.const 16) (local.get $total)))))
            (local.set $total (i32.add (local.get $total) (i32.const 2)))
            (br 0))))"#;
    let mut chain = TestChain::default();
    deploy_module(&mut chain, "probe", text);
    for (key, expected) in [
        ("k2", "k2"),
        ("z9", "k2"),
        ("k1", "k2k1"),
        ("a1", "k2k1"),
        ("k3", "k3k2k1"),
    ] {
        let transaction = chain.create_transaction("player0", "probe", "run", key.into());
        assert_eq!(
            chain.run_transaction(transaction).return_value,
            expected.as_bytes()
        );
    }
}
