//! Several calls in one transaction have one outcome and one bill, and only the last may draw.

use meterchain_testkit::Step::{self, *};
use meterchain_testkit::{
    LossReaction, TestChain, add_lottery_contract, assert_golden, parse_name,
};
use meterchain_types::{
    AbiFingerprint, ErrorCode, LeadingResult, MAX_CALLS, Outcome, Receipt, Rules, SystemAction,
    Transaction, decode, encode, get_encoded_length,
};

use crate::support::*;

const RESERVED_DRAW: &[Step] = &[Reserve(300_000), Draw(1), SetRow(9)];

fn run_calls(chain: &mut TestChain, calls: &[(&str, &[Step])]) -> Receipt {
    chain.run_transaction(create_calls(chain, calls))
}

#[test]
fn each_call_sees_the_earlier_writes_and_has_its_own_result() {
    let mut chain = TestChain::default();
    let used_us = get_usage(&chain, "player0").used_us;
    let transaction = create_calls(
        &chain,
        &[
            ("probe", &[ReadTime, SetRow(1), EmitEvent, EmitEvent]),
            ("callee", &[SetRow(2)]),
            ("probe", &[GetRow(1), EmitEvent]),
        ],
    );
    let signed = chain.sign_transaction(transaction);
    let block = chain.append_block(std::slice::from_ref(&signed));
    let receipt = &block.entries[0].receipt;
    let [first, second] = &receipt.leading_results[..] else {
        panic!("expected 2 leading results in {receipt:?}");
    };
    assert_ne!(decode_checksum(receipt), 0);
    assert_eq!(first.return_value, receipt.return_value);
    assert_eq!(second.return_value, encode(&0_u64));
    assert_eq!(
        (first.event_count, second.event_count, receipt.events.len()),
        (2, 0, 3)
    );
    assert!(has_row(&chain, "probe", 1) && has_row(&chain, "callee", 2));
    assert_eq!(
        get_usage(&chain, "player0").used_us,
        used_us + receipt.cpu_us
    );
    let entry_bytes = get_encoded_length(&block.entries[0]) as u64;
    let charge_ns = entry_bytes * 32 + u64::from(receipt.cold_key_count) * 500;
    assert_eq!(u64::from(receipt.resource_us), charge_ns.div_ceil(1_000));
}

#[test]
fn failure_names_its_call_and_drops_every_write() {
    for (step, outcome) in [
        (Abort(7), Outcome::Failed),
        (Trap, Outcome::Failed),
        (Loop(u64::MAX), Outcome::Failed),
        (Overflow, Outcome::Rejected),
    ] {
        for index in 0..3 {
            let mut chain = TestChain::default();
            let mut calls = [
                ("probe", &[SetRow(1), EmitEvent][..]),
                ("callee", &[SetRow(1)]),
                ("probe", &[SetRow(2)]),
            ];
            let script = [SetRow(3), step];
            calls[index].1 = &script;
            let receipt = run_calls(&mut chain, &calls);
            assert_eq!(
                (receipt.outcome(), receipt.failed_call_index),
                (outcome, Some(index as u8)),
                "{step:?}"
            );
            assert!(receipt.leading_results.is_empty() && receipt.events.is_empty());
            assert!(
                (1..=3)
                    .all(|key| !has_row(&chain, "probe", key) && !has_row(&chain, "callee", key))
            );
        }
    }
}

#[test]
fn failure_of_a_single_call_or_of_the_whole_transaction_names_no_call() {
    let mut chain = TestChain::default();
    assert_eq!(
        run_calls(&mut chain, &[("probe", &[Abort(1)])]).failed_call_index,
        None
    );
    let action = SystemAction::SetQuota {
        account: parse_name("callee"),
        storage_quota_bytes: 0,
    };
    chain.run_system_action("operator", &action);
    let receipt = run_calls(
        &mut chain,
        &[("callee", &[SetRow(1)]), ("probe", &[SetRow(1)])],
    );
    assert_eq!(
        (receipt.error_code, receipt.failed_call_index),
        (Some(ErrorCode::QuotaExceeded), None)
    );
    assert!(receipt.leading_results.is_empty() && !has_row(&chain, "probe", 1));
}

#[test]
fn producer_cannot_change_a_result_or_the_failed_call() {
    let chain = TestChain::default();
    for last_script in [&[][..], &[Abort(1)]] {
        let transaction = create_calls(&chain, &[("callee", &[EmitEvent]), ("probe", last_script)]);
        let (block, _) = chain.build_block(&[chain.sign_transaction(transaction)]);
        assert_eq!(get_verdict(&chain, &block), Ok(()));
        let verdict = check_edited(&chain, &block, |_, entries| {
            let receipt = &mut entries[0].receipt;
            match receipt.leading_results.first_mut() {
                Some(result) => result.return_value[0] ^= 1,
                None => receipt.failed_call_index = Some(0),
            }
        });
        assert_eq!(verdict, Err("R10"));
    }
}

#[test]
fn only_the_last_call_draws() {
    let mut chain = TestChain::default();
    for contract in ["probe", "callee"] {
        let receipt = run_calls(&mut chain, &[(contract, RESERVED_DRAW), ("probe", &[])]);
        assert_eq!(receipt.error_code, Some(ErrorCode::DrawBeforeLastCall));
        assert_eq!(
            (receipt.failed_call_index, receipt.inputs.len()),
            (Some(0), 0)
        );
    }
    let receipt = run_calls(
        &mut chain,
        &[("probe", &[Reserve(300_000)]), ("probe", &[Draw(1)])],
    );
    assert_eq!(receipt.error_code, Some(ErrorCode::DrawWithoutReservation));
    let receipt = run_calls(
        &mut chain,
        &[("callee", &[SetRow(1)]), ("probe", RESERVED_DRAW)],
    );
    assert_eq!((receipt.error_code, receipt.inputs.len()), (None, 1));
    assert!(has_row(&chain, "callee", 1) && has_row(&chain, "probe", 9));
}

#[test]
fn leading_calls_cannot_leave_only_enough_of_a_limit_for_a_win() {
    let max_events = Rules::LATEST.engine.max_events;
    let loss = [
        Reserve(2_000_000),
        Draw(1),
        EmitEvent,
        ReadTime,
        Loop(20_000),
    ];
    let chain = create_slow_producer(&TestChain::default());
    for leading_script in [
        vec![EmitEvent; max_events],
        vec![ReadTime; 256],
        vec![Loop(10_000), Reserve(1)],
    ] {
        let transaction = create_calls(&chain, &[("callee", &leading_script), ("probe", &loss)]);
        let mut draw_count = 0;
        for max_cpu_us in (100..20_000).step_by(250) {
            let signed = chain.sign_transaction(Transaction {
                max_cpu_us,
                ..transaction.clone()
            });
            for entry in chain.build_block(&[signed]).0.entries.iter() {
                let has_drawn = (entry.receipt.inputs.iter())
                    .any(|input| matches!(input, meterchain_types::Input::Random(_)));
                assert_eq!(
                    entry.receipt.error_code.is_none(),
                    has_drawn,
                    "{max_cpu_us}"
                );
                draw_count += usize::from(has_drawn);
            }
        }
        assert!(draw_count > 0, "{:?}", leading_script[0]);
    }
}

#[test]
fn tickets_of_leading_calls_are_settled_only_if_the_last_call_succeeds() {
    let mut chain = TestChain::with_genesis(|genesis| {
        add_lottery_contract(genesis, "lottery");
        add_lottery_contract(genesis, "other");
    });
    for (last_script, expected) in [
        (&[Draw(1)][..], &[][..]),
        (RESERVED_DRAW, &["lottery", "other"]),
    ] {
        let mut transaction = create_calls(
            &chain,
            &[("lottery", &[]), ("other", &[]), ("probe", last_script)],
        );
        for call in &mut transaction.options.leading_calls {
            (call.action, call.args) = (
                parse_name("commit"),
                LossReaction::Nothing.encode_args(400_000),
            );
        }
        chain.run_transaction(transaction);
        let block = chain.append_settling_block(&[]);
        let mut contracts = Vec::from_iter(
            (block.entries.iter())
                .filter(|entry| {
                    entry.transaction.action.as_str() == "settle"
                        && entry.receipt.error_code.is_none()
                })
                .map(|entry| entry.transaction.contract.as_str()),
        );
        contracts.sort_unstable();
        assert_eq!(contracts, expected);
    }
}

#[test]
fn each_call_has_its_own_fingerprint_and_pause() {
    let mut chain = TestChain::default();
    let mut transaction = create_calls(&chain, &[("callee", &[]), ("arcade", &[]), ("probe", &[])]);
    transaction.options.leading_calls[1].action = parse_name("roll");
    transaction.options.leading_calls[1].abi_fingerprint = Some(AbiFingerprint([7; 8]));
    let refusal = find_refusal(&chain, &chain.sign_transaction(transaction.clone()));
    assert!(refusal.unwrap().contains("arguments of arcade.roll"));
    let receipt = chain.run_transaction(transaction);
    assert_eq!(
        (receipt.error_code, receipt.failed_call_index),
        (Some(ErrorCode::AbiMismatch), Some(1))
    );

    let action = SystemAction::SetPaused {
        contract: parse_name("callee"),
        is_paused: true,
    };
    chain.run_system_action("operator", &action);
    let transaction = create_calls(&chain, &[("callee", &[]), ("probe", &[])]);
    let refusal = find_refusal(&chain, &chain.sign_transaction(transaction.clone()));
    assert_eq!(refusal.unwrap(), "contract callee is paused");
    let receipt = chain.run_transaction(transaction);
    assert_eq!(
        (receipt.error_code, receipt.failed_call_index),
        (Some(ErrorCode::ContractPaused), Some(0))
    );
}

#[test]
fn refusal_names_the_limit_on_calls() {
    let chain = TestChain::default();
    let refuse_calls = |chain: &TestChain, calls: &[(&str, &[Step])]| {
        find_refusal(chain, &chain.sign_transaction(create_calls(chain, calls))).unwrap_or_default()
    };
    assert_eq!(refuse_calls(&chain, &[("probe", &[][..]); MAX_CALLS]), "");
    assert!(
        refuse_calls(&chain, &[("probe", &[][..]); MAX_CALLS + 1])
            .ends_with("9 calls, expected 1 to 8")
    );
    for calls in [
        [("system", &[][..]), ("probe", &[])],
        [("probe", &[]), ("system", &[])],
    ] {
        assert!(
            refuse_calls(&chain, &calls)
                .ends_with("system.run must be the only call of its transaction")
        );
    }
    let refusal = refuse_calls(&TestChain::with_rules(Rules::V4), &[("probe", &[][..]); 2]);
    assert!(refusal.contains("protocol version 4 has no"), "{refusal}");
}

#[test]
fn formats_of_several_calls_are_stable() {
    let chain = TestChain::default();
    let mut transaction = Transaction {
        expiry_slot: 3_600_000_000,
        salt: 5,
        ..create_calls(
            &chain,
            &[
                ("callee", &[SetRow(1)]),
                ("callee", &[]),
                ("probe", &[EmitEvent]),
            ],
        )
    };
    let id = transaction.compute_id();
    transaction.options.leading_calls[1].abi_fingerprint = Some(AbiFingerprint([1; 8]));
    transaction.options.abi_fingerprint = Some(AbiFingerprint([2; 8]));
    assert_eq!(transaction.compute_id(), id);
    assert_golden("v5_several_calls", encode(&transaction));
    assert_golden("v5_several_calls_id", id.0);
    assert_eq!(
        decode::<Transaction>(&encode(&transaction)).unwrap(),
        transaction
    );
    transaction.options.leading_calls[0].args[1] = 2;
    assert_ne!(transaction.compute_id(), id);

    let result = LeadingResult {
        return_value: vec![7],
        event_count: 2,
    };
    let receipts = [
        Receipt {
            leading_results: [result].into(),
            ..Receipt::default()
        },
        Receipt {
            error_code: Some(ErrorCode::DrawBeforeLastCall),
            failed_call_index: Some(1),
            ..Receipt::default()
        },
    ];
    assert_golden("v5_several_calls_receipts", encode(&receipts));
    assert_eq!(
        decode::<[Receipt; 2]>(&encode(&receipts)).unwrap(),
        receipts
    );
}
