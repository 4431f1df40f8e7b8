//! Suggestions and warnings of `simulate`.

use meterchain_chain::Simulation;
use meterchain_testkit::Step::{self, *};
use meterchain_testkit::{TestChain, parse_name};
use meterchain_types::{ErrorCode, Hash, Refusal, Transaction, encode};

use crate::support::*;

fn simulate_transaction(
    chain: &TestChain,
    transaction: &Transaction,
    max_cpu_us: u64,
) -> Result<Simulation, Refusal> {
    chain
        .chain
        .simulate(
            &chain.head,
            &Transaction {
                max_cpu_us,
                ..transaction.clone()
            },
            chain.clocks.clone(),
            Hash::ZERO,
        )
        .unwrap()
}

/// Returns the most rounds that a battle can reserve for.
fn get_max_round_count(rules: &meterchain_types::Rules) -> u32 {
    match rules.engine.draw_limits.and_then(|limits| limits.ceiling) {
        Some(ceiling) => ((ceiling.fuel - 300_000) / 16_000) as u32,
        None => 20_000,
    }
}

#[test]
fn suggestion_covers_every_arcade_action_on_the_slowest_producer() {
    for rules in meterchain_types::Rules::ALL {
        check_arcade_suggestions(
            TestChain::with_rules(rules),
            get_max_round_count(rules),
            1_000_000,
        );
    }
}

#[test]
fn longest_battle_succeeds_on_the_slowest_producer_for_no_more_than_its_ceiling() {
    for rules in meterchain_types::Rules::ALL {
        let chain = TestChain::with_rules(rules);
        let args = encode(&(parse_name("player1"), get_max_round_count(rules)));
        let transaction = chain.create_transaction("player0", "arcade", "battle", args);
        let simulation = simulate_transaction(&chain, &transaction, 0).unwrap();
        let receipt = create_slow_producer(&chain).run_transaction(Transaction {
            max_cpu_us: simulation.suggested_max_cpu_us,
            ..transaction
        });
        assert_eq!(receipt.error_code, None);
        assert!(receipt.cpu_us <= get_band(&chain).compute_ceiling_us(receipt.fuel));
    }
}

/// The producer needs `step_us` for each reading of the CPU clock.
fn check_arcade_suggestions(chain: TestChain, round_count: u32, step_us: u64) {
    let other = parse_name("player1");
    for (action, args) in [
        ("roll", Vec::new()),
        ("transfer", encode(&(other, 1_u64))),
        ("raid", encode(&0_u32)),
        ("battle", encode(&(other, round_count))),
        ("open_pack", encode(&50_u32)),
    ] {
        let transaction = chain.create_transaction("player0", "arcade", action, args);
        let simulation = simulate_transaction(&chain, &transaction, 0).unwrap();
        assert_eq!(
            (simulation.receipt.error_code, simulation.warnings),
            (None, Vec::new()),
            "{action}"
        );
        let mut producer = chain.clone();
        producer.clocks = meterchain_testkit::create_steady_clocks(u64::MAX, step_us * 1_000);
        let receipt = producer.run_transaction(Transaction {
            max_cpu_us: simulation.suggested_max_cpu_us,
            ..transaction
        });
        assert_eq!(receipt.error_code, None, "{action}");
    }
}

#[test]
fn insufficient_limit_fails_and_still_gets_a_suggestion() {
    let mut chain = TestChain::default();
    let transaction = chain.create_script("player0", &[Reserve(1_000_000), Draw(1)]);
    let [limited, unlimited] =
        [100, 0].map(|max_cpu_us| simulate_transaction(&chain, &transaction, max_cpu_us).unwrap());
    assert_eq!(
        limited.receipt.error_code,
        Some(ErrorCode::ReservationExceeded)
    );
    assert_eq!(limited.suggested_max_cpu_us, unlimited.suggested_max_cpu_us);
    assert_eq!(
        chain.run_transaction(transaction).fuel,
        unlimited.receipt.fuel
    );
}

#[test]
fn cancellable_draws_and_low_allowances_are_flagged() {
    let chain = TestChain::with_genesis(|genesis| genesis.accounts[1].allowance_us = 1);
    let cases: [(_, &[Step], &[&str]); 4] = [
        ("player0", &[Reserve(100_000), Abort(1)], &[]),
        (
            "player0",
            &[Reserve(100_000), Draw(1), Abort(1)],
            &["failure_after_draw"],
        ),
        (
            "player0",
            &[Reserve(100_000), Draw(1), Loop(100_000)],
            &["reservation_overrun"],
        ),
        ("player1", &[], &["insufficient_allowance"]),
    ];
    for (sender, script, expected) in cases {
        let simulation =
            simulate_transaction(&chain, &chain.create_script(sender, script), 0).unwrap();
        assert_eq!(
            Vec::from_iter(simulation.warnings.iter().map(|warning| warning.code())),
            expected
        );
    }
}

#[test]
fn unknown_sender_and_invalid_limit_are_refused() {
    let chain = TestChain::default();
    for (sender, max_cpu_us, expected) in [
        ("nobody", 0, "unknown_account"),
        ("player0", u64::MAX, "invalid_max_cpu"),
    ] {
        assert_eq!(
            simulate_transaction(&chain, &chain.create_script(sender, &[]), max_cpu_us)
                .unwrap_err()
                .code(),
            expected
        );
    }
}

#[test]
fn time_is_that_of_a_block_built_now() {
    let mut chain = TestChain::default();
    let head_us = meterchain_types::get_block_time_us(chain.head.header.slot).unwrap();
    for (now_us, expected_us) in [(head_us + 1_234_567, head_us + 1_234_567), (0, head_us)] {
        chain.clocks = meterchain_testkit::create_steady_clocks(now_us, 0);
        let transaction = chain.create_script("player0", &[ReadTime]);
        let receipt = simulate_transaction(&chain, &transaction, 0)
            .unwrap()
            .receipt;
        assert_eq!(receipt.inputs, [meterchain_types::Input::Time(expected_us)]);
    }
}
