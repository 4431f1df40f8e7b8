//! Calls after a draw in protocol version 2: a callee can pay out, but cannot cancel the result.

use meterchain_chain::SimulationWarning;
use meterchain_chain::records::compute_code_bytes;
use meterchain_testkit::Step::{self, *};
use meterchain_testkit::{TestChain, compile_probe, parse_name};
use meterchain_types::{ErrorCode, FailedCall, Hash, Rules, SystemAction};

use crate::support::*;

const DRAW: [Step; 2] = [Reserve(2_000_000), Draw(1)];

#[test]
fn calls_run_in_order_after_the_action() {
    let mut chain = TestChain::with_rules(Rules::V2);
    let first = create_call(&[SetRow(1), SetRow(2), EmitEvent]);
    let second = create_call(&[RemoveRow(1), CallNested(0)]);
    let third = create_call(&[RemoveRow(2)]);
    let receipt = chain.run_script(&[&DRAW[..], &first, &second, &third, &[EmitEvent]].concat());
    let expected = FailedCall {
        index: 1,
        error_code: ErrorCode::ReentrantCall,
    };
    assert_eq!(
        (receipt.error_code, receipt.failed_calls),
        (None, vec![expected])
    );
    let emitters = Vec::from_iter(receipt.events.iter().map(|event| event.contract.as_str()));
    assert_eq!(emitters, ["probe", "callee"]);
    assert_eq!(
        [1, 2].map(|key| has_row(&chain, "callee", key)),
        [true, false]
    );

    let receipt = chain.run_script(&[&DRAW[..], &create_call(&[SetRow(3)]), &[Trap]].concat());
    assert_eq!(receipt.error_code, Some(ErrorCode::Unreachable));
    assert!(!has_row(&chain, "callee", 3));
}

#[test]
fn no_callee_and_no_limit_cancels_a_loss() {
    let callee_quota = u64::from(compute_code_bytes(&compile_probe())) + 100;
    let base = TestChain::with_genesis(|genesis| {
        genesis.protocol_version = Rules::V2.version;
        genesis.accounts.last_mut().unwrap().storage_quota_bytes = callee_quota;
    });
    let cases: [(&[Step], &str); 8] = [
        (&[Abort(1)], "aborted"),
        (&[Trap], "unreachable"),
        (&[Overflow], "arithmetic_overflow"),
        (&[Loop(u64::MAX)], "reservation_exceeded"),
        (&[Reserve(1 << 40)], "reservation_exceeded"),
        (&[Draw(1)], "nested_draw"),
        (&[SetRow(3), GetNextKey(0)], "quota_exceeded"),
        (&[ReadSeed(u64::MAX)], "seed_unavailable"),
    ];
    for (steps, expected) in cases {
        let call = create_call(&[&[SetRow(2), EmitEvent], steps].concat());
        let script = [&DRAW[..], &call, &[SetRow(1)]].concat();
        let mut draw_count = 0;
        for max_cpu_us in (840..900).chain([5_000]) {
            let mut chain = create_slow_producer(&base);
            let block = chain.append_block(&[sign_script(&chain, &script, max_cpu_us)]);
            let receipt = &block.entries[0].receipt;
            if receipt.inputs.is_empty() {
                assert_eq!(receipt.error_code, Some(ErrorCode::ReservationExceeded));
                continue;
            }
            draw_count += 1;
            assert_eq!(
                (receipt.error_code, receipt.events.len()),
                (None, 0),
                "{expected}"
            );
            let failures = receipt
                .failed_calls
                .iter()
                .map(|call| call.error_code.as_str());
            assert_eq!(Vec::from_iter(failures), [expected]);
            assert!(has_row(&chain, "probe", 1) && !has_row(&chain, "callee", 2));
        }
        assert!(
            (2..61).contains(&draw_count),
            "the limits cover the threshold"
        );
    }
}

#[test]
fn paused_callee_fails_only_its_call_and_simulation_warns() {
    let mut chain = TestChain::with_rules(Rules::V2);
    let pause = SystemAction::SetPaused {
        contract: parse_name("callee"),
        is_paused: true,
    };
    chain.run_system_action("operator", &pause);
    let transaction = chain.create_script("player0", &[&DRAW[..], &create_call(&[])].concat());
    let simulation =
        (chain.chain).simulate(&chain.head, &transaction, chain.clocks.clone(), Hash::ZERO);
    let simulation = simulation.unwrap().unwrap();
    let expected = SimulationWarning::DeferredCallFailed {
        index: 0,
        error_code: ErrorCode::ContractPaused,
    };
    assert_eq!(
        (simulation.receipt.error_code, simulation.warnings),
        (None, vec![expected])
    );
}

#[test]
fn callee_cannot_free_its_quota_only_after_a_win() {
    let mut chain = TestChain::with_genesis(|genesis| {
        genesis.protocol_version = Rules::V2.version;
        genesis.accounts.last_mut().unwrap().storage_quota_bytes =
            compute_code_bytes(&compile_probe()).into();
    });
    let (fill, free) = (create_call(&[SetRow(1)]), create_call(&[RemoveRow(1)]));
    for after_draw in [&free[..], &[]] {
        let receipt = chain.run_script(&[&fill[..], &DRAW, after_draw].concat());
        assert_eq!(receipt.error_code, Some(ErrorCode::QuotaExceeded));
    }
}

#[test]
fn an_action_pays_128_winners_and_no_more() {
    let mut chain = TestChain::with_rules(Rules::V2);
    for (call_count, expected) in [(128, None), (129, Some(ErrorCode::CallAfterDraw))] {
        let calls = (0..call_count).flat_map(|key| create_call(&[SetRow(key)]));
        let script = Vec::from_iter([Reserve(30_000_000), Draw(1)].into_iter().chain(calls));
        let block = chain.append_block(&[sign_script(&chain, &script, 20_000)]);
        let receipt = &block.entries[0].receipt;
        assert_eq!(
            (receipt.error_code, receipt.failed_calls.len()),
            (expected, 0)
        );
    }
    assert!(has_row(&chain, "callee", 127) && !has_row(&chain, "callee", 128));
}

#[test]
fn callee_that_passes_the_event_limit_fails_alone() {
    let calls = create_call(&[EmitEvent; 200]).repeat(3);
    let script = [&[Reserve(5_000_000), Draw(1)][..], &calls, &[EmitEvent]].concat();
    let block = build_script_block(&TestChain::with_rules(Rules::V2), &script, 20_000);
    let receipt = &block.entries[0].receipt;
    assert_eq!((receipt.error_code, receipt.events.len()), (None, 401));
    assert_eq!(
        receipt.failed_calls[0].error_code,
        ErrorCode::EventLimitExceeded
    );
}
