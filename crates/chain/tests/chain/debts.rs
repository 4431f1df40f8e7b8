//! What becomes of the resources that a bill does not cover.

use meterchain_testkit::Step::*;
use meterchain_testkit::{TestChain, parse_name};
use meterchain_types::{ErrorCode, Rules, SystemAction, Transaction, WINDOW_SLOTS};

use crate::support::*;

const ALLOWANCE_US: u64 = 2_000;

/// Returns a chain on which `player0` has [`ALLOWANCE_US`], and entering `callee` costs a tenth of it.
fn create_chain(rules: &Rules) -> TestChain {
    let mut chain = TestChain::with_rules(rules);
    let module = r#"(memory 1) (table 4096 4096 funcref) (func (export "run"))"#;
    deploy_module(&mut chain, "callee", module);
    let action = SystemAction::SetAllowance {
        account: parse_name("player0"),
        allowance_us: ALLOWANCE_US,
    };
    assert_eq!(
        chain.run_system_action("operator", &action).error_code,
        None
    );
    chain
}

/// Returns a draw whose bytes cost more than [`ALLOWANCE_US`], with a limit of a quarter of that.
fn create_underpaid_draw(chain: &TestChain) -> Transaction {
    let script = [&[Reserve(1_000_000)][..], &[Draw(256); 50]].concat();
    Transaction {
        max_cpu_us: ALLOWANCE_US / 4,
        ..chain.create_script("player0", &script)
    }
}

fn create_suggested_draw(chain: &TestChain) -> Transaction {
    let draw = chain.create_script("player0", &[Reserve(10_000), Draw(1)]);
    Transaction {
        max_cpu_us: suggest_limit(chain, &draw),
        ..draw
    }
}

#[test]
fn failed_calls_cost_at_most_one_allowance_and_one_call() {
    for rules in [Rules::V5, Rules::LATEST] {
        let mut chain = create_chain(rules);
        let sign_call = |chain: &TestChain| {
            chain.sign_transaction(Transaction {
                max_cpu_us: 20,
                ..chain.create_script("player0", &[CallNested(0)])
            })
        };
        let calls = Vec::from_iter((0..80).map(|_| sign_call(&chain)));
        let block = chain.append_block(&calls);
        let receipt = &block.entries[0].receipt;
        assert_eq!(receipt.error_code, Some(ErrorCode::ResourcesExceeded));
        let cost_us = get_usage(&chain, "player0").used_us + chain.get_account("player0").unpaid_us;
        assert!(
            cost_us <= ALLOWANCE_US + u64::from(receipt.resource_us),
            "version {}: {cost_us} us",
            rules.version
        );
        assert!(find_refusal(&chain, &sign_call(&chain)).is_some());
    }
}

#[test]
fn overdraft_of_a_sender_decays_like_its_usage() {
    let mut chain = create_chain(Rules::LATEST);
    let receipt = chain.run_transaction(create_underpaid_draw(&chain));
    assert_eq!((receipt.error_code, receipt.cpu_us), (None, 500));
    assert!(receipt.charged_us() > ALLOWANCE_US);
    assert_eq!(get_usage(&chain, "player0").used_us, receipt.charged_us());
    assert_eq!(chain.get_account("player0").unpaid_us, 0);

    advance_slots(&mut chain, WINDOW_SLOTS);
    let receipt = chain.run_transaction(create_suggested_draw(&chain));
    assert_eq!(receipt.error_code, None);
}

#[test]
fn suggested_limits_repay_a_debt_above_the_allowance_under_version_5() {
    let mut chain = create_chain(Rules::V5);
    chain.run_transaction(create_underpaid_draw(&chain));
    assert!(chain.get_account("player0").unpaid_us > ALLOWANCE_US);
    let error_codes = [(); 4].map(|()| {
        advance_slots(&mut chain, WINDOW_SLOTS);
        (chain.run_transaction(create_suggested_draw(&chain))).error_code
    });
    assert_eq!(error_codes[0], Some(ErrorCode::ReservationExceeded));
    assert_eq!(error_codes[3], None);
}

#[test]
fn debt_of_version_5_stops_no_draw_after_the_upgrade() {
    let mut chain = create_chain(Rules::V5);
    chain.run_transaction(create_underpaid_draw(&chain));
    switch_rules(&mut chain, Rules::LATEST);
    let receipt = chain.run_transaction(create_suggested_draw(&chain));
    assert_eq!(receipt.error_code, None);
    assert!(receipt.charged_us() < 100);
    assert_eq!(chain.get_account("player0").unpaid_us, 0);
}
