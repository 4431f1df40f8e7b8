//! An owner can always remove a key or redeem a recovery link, and a link can do nothing else.

use meterchain_testkit::{TestChain, derive_full_key, parse_name};
use meterchain_types::SystemAction::{self, *};
use meterchain_types::{
    AccountBase, AccountKey, ErrorCode, Refusal, Role, Rules, SignedTransaction, SystemRequest,
    Transaction,
};

use crate::support::*;

fn run_as_operator(chain: &mut TestChain, action: SystemAction) {
    assert_eq!(
        chain.run_system_action("operator", &action).error_code,
        None
    );
}

fn set_keys(account: &str, keys: &[AccountKey]) -> SystemAction {
    SetKeys {
        account: parse_name(account),
        keys: keys.to_vec(),
        threshold: 1,
    }
}

fn remove_key(key: &AccountKey) -> SystemAction {
    RemoveKey {
        public_key: key.public_key.id,
    }
}

fn create_link_key() -> AccountKey {
    AccountKey::recovery(derive_full_key("link").public_key, u64::MAX)
}

/// Returns a chain on which `player0` has `keys` and no allowance.
fn create_chain(rules: &Rules, keys: &[AccountKey]) -> TestChain {
    let mut chain = TestChain::with_rules(rules);
    run_as_operator(&mut chain, set_keys("player0", keys));
    let (account, allowance_us) = (parse_name("player0"), 0);
    run_as_operator(
        &mut chain,
        SetAllowance {
            account,
            allowance_us,
        },
    );
    chain
}

/// Signs `action` of `player0` with a limit below its cost.
fn sign_action(chain: &TestChain, action: &SystemAction, key_name: &str) -> SignedTransaction {
    let transaction = Transaction {
        max_cpu_us: 100,
        ..chain.create_system_transaction("player0", action)
    };
    chain.sign_with_keys(transaction, &[key_name])
}

/// Returns the outcome of `transaction` in a block, and checks that admission has predicted it.
fn run_signed(chain: &mut TestChain, transaction: SignedTransaction) -> Option<ErrorCode> {
    let refusal = find_refusal(chain, &transaction);
    let error_code = chain.append_block(&[transaction]).entries[0]
        .receipt
        .error_code;
    assert_eq!(refusal.is_some(), error_code.is_some(), "{refusal:?}");
    error_code
}

#[test]
fn revocation_needs_no_allowance_and_works_once() {
    let (owner, session) = (
        derive_full_key("owner"),
        create_session_key("session", "probe", u64::MAX),
    );
    let many_keys = Vec::from_iter((0..20).map(|index| derive_full_key(&format!("key{index}"))));
    for (keys, action, key_name) in [
        (
            vec![owner.clone(), session.clone()],
            remove_key(&session),
            "owner",
        ),
        (
            many_keys.clone(),
            set_keys("player0", &many_keys[..1]),
            "key0",
        ),
        (
            vec![create_link_key(), owner.clone()],
            set_keys("player0", std::slice::from_ref(&owner)),
            "owner",
        ),
        (
            vec![create_link_key()],
            set_keys("player0", &many_keys[..2]),
            "link",
        ),
    ] {
        for (rules, expected) in [
            (Rules::V5, Some(ErrorCode::AllowanceExceeded)),
            (Rules::LATEST, None),
        ] {
            let mut chain = create_chain(rules, &keys);
            let transaction = sign_action(&chain, &action, key_name);
            assert_eq!(run_signed(&mut chain, transaction), expected, "{action:?}");
            assert_eq!(get_usage(&chain, "player0").used_us > 0, expected.is_none());
            let repetition = sign_action(&chain, &action, key_name);
            assert!(find_refusal(&chain, &repetition).is_some(), "{action:?}");
        }
    }
}

#[test]
fn change_that_would_fail_or_adds_a_key_needs_an_allowance() {
    let (owner, other) = (derive_full_key("owner"), derive_full_key("other"));
    let session = create_session_key("session", "probe", u64::MAX);
    let mut chain = create_chain(Rules::LATEST, &[owner.clone(), session.clone()]);
    let stale_request = SystemRequest {
        action: set_keys("player0", std::slice::from_ref(&owner)),
        base: Some(AccountBase::ObservedSlot(0)),
    };
    let stale_transaction = Transaction {
        args: stale_request.encode_args(),
        ..chain.create_system_transaction("player0", &stale_request.action)
    };
    let mut transactions = vec![chain.sign_with_keys(stale_transaction, &["owner"])];
    transactions.extend(
        [
            remove_key(&owner),
            remove_key(&other),
            set_keys("player0", std::slice::from_ref(&other)),
            set_keys("player0", &[owner.clone(), session]),
            set_keys("player1", std::slice::from_ref(&owner)),
            AddKey { key: other },
        ]
        .map(|action| sign_action(&chain, &action, "owner")),
    );
    for transaction in transactions {
        assert_eq!(
            run_signed(&mut chain, transaction),
            Some(ErrorCode::AllowanceExceeded)
        );
    }
}

#[test]
fn link_of_a_role_holder_recovers_no_other_account() {
    for (rules, expected_verdict) in [(Rules::V5, Ok(())), (Rules::LATEST, Err("R2"))] {
        let mut chain = TestChain::with_rules(rules);
        let role = Some(Role {
            can_recover: true,
            max_allowance_us: u64::MAX,
            actions_per_day: 10,
            ..Role::default()
        });
        let account = parse_name("player0");
        run_as_operator(&mut chain, SetRole { account, role });
        run_as_operator(&mut chain, set_keys("player0", &[create_link_key()]));
        let keys = [derive_full_key("thief")];
        let theft = sign_action(&chain, &set_keys("player1", &keys), "link");
        let refusal = chain.head.check_admission(&theft).unwrap().unwrap_err();
        assert!(matches!(refusal, Refusal::Unauthorized { .. }), "{refusal}");
        assert!(
            chain
                .build_block(std::slice::from_ref(&theft))
                .0
                .entries
                .is_empty()
        );

        // A faulty producer includes it with the receipt of an equal change.
        let redemption = sign_action(&chain, &set_keys("player0", &keys), "link");
        let (block, _) = chain.build_block(&[redemption]);
        assert_eq!(block.entries[0].receipt.error_code, None);
        let verdict = check_rebuilt(&chain, &block, |entry| entry.transaction = theft);
        assert_eq!(
            verdict == Err("R2"),
            expected_verdict == Err("R2"),
            "{verdict:?}"
        );
    }
}

#[test]
fn suggested_limit_of_a_recovery_covers_keys_that_a_thief_adds_meanwhile() {
    let mut chain = TestChain::with_rules(Rules::V5);
    let recovery = chain.create_system_transaction(
        "operator",
        &set_keys("player0", &[derive_full_key("owner")]),
    );
    let max_cpu_us = suggest_limit(&chain, &recovery);
    let keys = Vec::from_iter((0..32).map(|index| derive_full_key(&format!("thief{index}"))));
    let receipt = chain.run_system_action("player0", &set_keys("player0", &keys));
    assert_eq!(receipt.error_code, None);
    let receipt = chain.run_transaction(Transaction {
        max_cpu_us,
        ..recovery
    });
    assert_eq!(receipt.error_code, None);
}
