//! What each outcome charges, and the window at the amounts where other chains' arithmetic failed.

use meterchain_testkit::Step::*;
use meterchain_testkit::{TestChain, create_steady_clocks, parse_name};
use meterchain_types::{ErrorCode, Outcome, Refusal, Rules, SystemAction, WINDOW_SLOTS, encode};

use crate::support::*;

#[test]
fn large_allowances_and_usage_are_exact() {
    for allowance_us in [
        1 << 32,
        53_375_995_583,
        53_375_995_584,
        106_751_991_167,
        106_751_991_168,
        106_752_000_000,
        (1 << 53) + 1,
        u64::MAX,
    ] {
        let mut chain = TestChain::with_genesis(|genesis| {
            (
                genesis.accounts[0].allowance_us,
                genesis.accounts[0].used_us,
            ) = (allowance_us, allowance_us)
        });
        assert_eq!(get_usage(&chain, "player0").available_us, 0);
        let mut expected = u128::from(allowance_us) * 1_000;
        for elapsed in [1, 1, 86_400, 172_799] {
            chain.next_slot = chain.head.header.slot + elapsed;
            let receipt = chain.run_script(&[SetRow(1)]);
            expected = expected * u128::from(172_800 - elapsed) / 172_800
                + u128::from(receipt.cpu_us) * 1_000;
            assert_eq!((receipt.error_code, receipt.scaled_usage), (None, expected));
            assert_eq!(chain.get_account("player0").window.scaled_usage, expected);
        }
    }
}

#[test]
fn block_of_rejections_keeps_the_parents_root() {
    let mut chain = TestChain::with_genesis(|genesis| {
        genesis.accounts[0].used_us = 1_000_000;
        (
            genesis.accounts[2].allowance_us,
            genesis.accounts[2].used_us,
        ) = (6_000, 2_000);
        genesis.contracts[0].rows[1].value = encode(&u64::MAX);
    });
    chain.next_slot += 1_000;
    let transfer = chain.create_transaction(
        "player0",
        "arcade",
        "transfer",
        encode(&(parse_name("player1"), 1_u64)),
    );
    let transactions = [
        chain.sign_transaction(transfer),
        sign_script(
            &chain,
            &[SetRow(1), EmitEvent, CallNested(2), SetRow(2), Overflow],
            5_000,
        ),
        chain.sign_roll("player2"),
    ];
    let parent_root = chain.head.state.root();
    let block = chain.append_block(&transactions);
    let results: Vec<_> = block
        .entries
        .iter()
        .map(|entry| {
            (
                entry.receipt.error_code.unwrap(),
                entry.receipt.cpu_us > 0,
                entry.receipt.charged_us(),
            )
        })
        .collect();
    assert_eq!(
        results,
        [
            (ErrorCode::ArithmeticOverflow, true, 0),
            (ErrorCode::ArithmeticOverflow, true, 0),
            (ErrorCode::AllowanceExceeded, false, 0)
        ]
    );
    assert_eq!(block.header.state_root, parent_root);
}

#[test]
fn failure_is_charged_and_drops_writes_and_events() {
    for step in [Abort(7), Trap, Loop(u64::MAX), Reserve(1 << 40), Draw(1)] {
        let mut chain = TestChain::default();
        let receipt = chain.run_script(&[ReadTime, SetRow(1), EmitEvent, step]);
        assert_eq!(
            (
                receipt.outcome(),
                receipt.events.len(),
                receipt.inputs.len()
            ),
            (Outcome::Failed, 0, 1),
            "{step:?}"
        );
        assert_eq!(get_usage(&chain, "player0").used_us, receipt.cpu_us);
        assert_eq!(decode_checksum(&chain.run_script(&[GetRow(1)])), 0);
    }
}

#[test]
fn cpu_exceeded_takes_precedence_at_exit() {
    let cases = [EmitEvent, Abort(1), Trap, ReadCpu].map(|step| (Rules::LATEST, step));
    for (rules, step) in cases.into_iter().chain([(Rules::V3, Overflow)]) {
        let chain = create_slow_producer(&TestChain::with_rules(rules));
        let block = chain
            .clone()
            .append_block(&[sign_script(&chain, &[step], 10)]);
        let receipt = &block.entries[0].receipt;
        assert_eq!(
            (receipt.error_code, receipt.charged_us()),
            (
                Some(ErrorCode::CpuExceeded {
                    checkpoint_index: 0
                }),
                10
            ),
            "{step:?}"
        );
        assert!(
            receipt.inputs.is_empty()
                && receipt.events.is_empty()
                && receipt.return_value.is_empty()
        );
    }
}

#[test]
fn bill_is_the_measured_time_clamped_to_the_band() {
    let mut chain = TestChain::default();
    let (band, fuel) = (get_band(&chain), chain.run_script(&[Loop(50_000)]).fuel);
    let (floor_us, ceiling_us) = (band.compute_floor_us(fuel), band.compute_ceiling_us(fuel));
    for (measured_us, expected_us) in [
        (1, floor_us),
        (floor_us * 3, floor_us * 3),
        (40_000, ceiling_us),
    ] {
        chain.clocks = create_steady_clocks(0, measured_us * 1_000);
        assert_eq!(chain.run_script(&[Loop(50_000)]).cpu_us, expected_us);
    }
}

#[test]
fn account_in_several_roles_is_charged_once() {
    let mut chain = TestChain::default();
    let receipt =
        chain.run_transaction(chain.create_script("probe", &[SetRow(1), CallNested(1), SetRow(1)]));
    assert_eq!(
        (
            get_usage(&chain, "probe").used_us,
            get_usage(&chain, "callee").used_us
        ),
        (receipt.cpu_us, 0)
    );
}

#[test]
fn exhausted_account_refills_and_the_refusal_predicts_when() {
    let chain = TestChain::with_genesis(|genesis| {
        (
            genesis.accounts[0].allowance_us,
            genesis.accounts[0].used_us,
        ) = (12_000, 12_000)
    });
    for (hours, expected_us) in [(6, 3_000), (12, 6_000), (24, 12_000)] {
        let mut later = chain.clone();
        advance_slots(&mut later, hours * 7_200);
        assert_eq!(get_usage(&later, "player0").available_us, expected_us);
        assert_eq!(
            later
                .head
                .check_admission(&later.sign_roll("player0"))
                .unwrap()
                .ok(),
            Some(expected_us).filter(|us| *us >= 5_000)
        );
        assert_eq!(later.head.state.root(), chain.head.state.root());
    }
    let retry_slot = chain.head.header.slot + 72_000;
    let expected = Refusal::AllowanceExceeded {
        height: 0,
        required_us: 5_000,
        available_us: 0,
        retry_slot: Some(retry_slot),
    };
    assert_eq!(
        chain
            .head
            .check_admission(&chain.sign_roll("player0"))
            .unwrap(),
        Err(expected)
    );
    for (slot, expected) in [
        (retry_slot - 1, Outcome::Rejected),
        (retry_slot, Outcome::Executed),
    ] {
        let mut later = chain.clone();
        later.next_slot = slot;
        assert_eq!(later.run_script(&[]).outcome(), expected);
    }
}

#[test]
fn overdrawn_account_recovers_after_one_window() {
    let mut chain = TestChain::with_genesis(|genesis| genesis.accounts[0].used_us = 90_000_000_000);
    let (genesis_slot, stored_usage) = (
        chain.head.header.slot,
        chain.get_account("player0").window.scaled_usage,
    );
    chain.run_system_action(
        "operator",
        &SystemAction::SetAllowance {
            account: parse_name("player0"),
            allowance_us: 5_000,
        },
    );
    assert_eq!(
        chain.get_account("player0").window.scaled_usage,
        stored_usage
    );
    for (elapsed, expected) in [
        (WINDOW_SLOTS - 1, Outcome::Rejected),
        (WINDOW_SLOTS, Outcome::Executed),
        (10 * WINDOW_SLOTS, Outcome::Executed),
    ] {
        chain.next_slot = genesis_slot + elapsed;
        assert_eq!(chain.run_script(&[]).outcome(), expected);
    }
}

#[test]
fn limit_swept_across_the_cost_replays_at_every_microsecond() {
    let script = [
        Loop(2_000),
        ReadCpu,
        SkipIfBelow(8),
        SetRow(1),
        ReadCpu,
        SetRow(2),
    ];
    let mut outcomes = Vec::new();
    let mut chain = TestChain::default();
    chain.chain.prepare_contracts(&chain.head).unwrap();
    chain.clocks = create_steady_clocks(0, 8_000);
    for allowance_us in 9..40 {
        let mut fork = chain.clone();
        fork.run_system_action(
            "operator",
            &SystemAction::SetAllowance {
                account: parse_name("player0"),
                allowance_us,
            },
        );
        let block = fork.append_block(&[sign_script(&fork, &script, allowance_us.max(10))]);
        assert!(get_usage(&fork, "player0").used_us <= allowance_us);
        outcomes.push((block.entries[0].receipt.outcome(), allowance_us));
    }
    outcomes.dedup_by_key(|(outcome, _)| *outcome);
    assert_eq!(
        outcomes,
        [
            (Outcome::Rejected, 9),
            (Outcome::Failed, 10),
            (Outcome::Executed, 24)
        ]
    );
}
