//! What the slots of last changes add to the promises of `account_bases`.

use meterchain_chain::MAX_ACCOUNT_KEYS;
use meterchain_testkit::{TestChain, derive_full_key, parse_name};
use meterchain_types::SystemAction::{self, *};
use meterchain_types::{ErrorCode, MAX_LIFETIME_SLOTS, Role, Rules};

use crate::account_bases::{STALE, prepare_change, prepare_with_digest};
use crate::support::{create_session_key, switch_rules};

fn add_session_key(name: &str, expiry_slot: u64) -> SystemAction {
    AddKey {
        key: create_session_key(name, "arcade", expiry_slot),
    }
}

fn set_allowance(name: &str, allowance_us: u64) -> SystemAction {
    let account = parse_name(name);
    SetAllowance {
        account,
        allowance_us,
    }
}

#[track_caller]
fn execute_action(chain: &mut TestChain, sender: &str, action: &SystemAction) {
    assert_eq!(chain.run_system_action(sender, action).error_code, None);
}

#[test]
fn pending_addition_is_stale_after_its_key_expired_and_was_dropped() {
    let mut chain = TestChain::default();
    let pending = prepare_change(&chain, "player0", &add_session_key("key", u64::MAX));
    execute_action(&mut chain, "player0", &add_session_key("key", 0));
    let renewal = prepare_change(&chain, "player0", &add_session_key("key", u64::MAX));
    execute_action(&mut chain, "player0", &add_session_key("other", u64::MAX));
    assert_eq!(chain.get_account("player0").keys.len(), 2);
    assert_eq!(chain.run_transaction(pending).error_code, STALE);
    assert_eq!(chain.run_transaction(renewal).error_code, None);
}

#[test]
fn removal_overrides_only_a_renewal_that_was_not_signed_after_it() {
    let mut chain = TestChain::default();
    execute_action(&mut chain, "player0", &add_session_key("key", u64::MAX - 1));
    let (renewal, public_key) = (
        add_session_key("key", u64::MAX),
        derive_full_key("key").public_key,
    );
    let earlier = prepare_change(&chain, "player0", &renewal);
    let removal = prepare_change(
        &chain,
        "player0",
        &RemoveKey {
            public_key: public_key.id,
        },
    );
    chain.append_block(&[]);
    let later = prepare_change(&chain, "player0", &renewal);
    for (renewal, expected) in [(earlier, None), (later, STALE)] {
        let mut chain = chain.clone();
        assert_eq!(chain.run_transaction(renewal).error_code, None);
        assert_eq!(chain.run_transaction(removal.clone()).error_code, expected);
    }
}

#[test]
fn change_is_stale_after_another_in_its_own_block() {
    let mut chain = TestChain::default();
    let changes = [1, 2].map(|allowance_us| {
        let action = set_allowance("player0", allowance_us);
        chain.sign_transaction(prepare_change(&chain, "operator", &action))
    });
    let block = chain.append_block(&changes);
    let error_codes = Vec::from_iter(block.entries.iter().map(|entry| entry.receipt.error_code));
    assert_eq!(error_codes, [None, STALE]);
    let next = prepare_change(&chain, "operator", &set_allowance("player0", 3));
    assert_eq!(chain.run_transaction(next).error_code, None);
}

#[test]
fn grant_follows_a_creation_by_the_operator_but_not_one_by_a_role() {
    let mut chain = TestChain::default();
    let role = Some(Role {
        can_create_accounts: true,
        max_allowance_us: u64::MAX,
        actions_per_day: 1,
        ..Role::default()
    });
    let account = parse_name("player1");
    execute_action(&mut chain, "operator", &SetRole { account, role });
    let creation = CreateAccount {
        name: parse_name("ann"),
        keys: vec![derive_full_key("ann")],
        threshold: 1,
        allowance_us: 1_000_000,
        used_us: 0,
    };
    let grant = prepare_change(&chain, "operator", &set_allowance("ann", u64::MAX));
    let session = prepare_change(&chain, "ann", &add_session_key("key", u64::MAX));
    for (creator, expected) in [("operator", None), ("player1", STALE)] {
        let mut chain = chain.clone();
        execute_action(&mut chain, creator, &creation);
        assert_eq!(chain.run_transaction(grant.clone()).error_code, expected);
        assert_eq!(chain.run_transaction(session.clone()).error_code, None);
    }
}

#[test]
fn thief_cannot_make_a_recovery_stale_by_filling_the_list_of_keys() {
    let mut chain = TestChain::default();
    let recovery = SetKeys {
        account: parse_name("player0"),
        keys: vec![derive_full_key("new")],
        threshold: 1,
    };
    let pending = prepare_change(&chain, "operator", &recovery);
    for index in 0..2 * MAX_ACCOUNT_KEYS {
        execute_action(
            &mut chain,
            "player0",
            &add_session_key(&index.to_string(), 0),
        );
    }
    assert_eq!(chain.run_transaction(pending).error_code, None);
}

#[test]
fn digest_that_is_pending_across_the_upgrade_undoes_no_change_before_or_after_it() {
    let mut chain = TestChain::with_rules(Rules::V4);
    let players = ["player0", "player1", "player2"];
    let addition = add_session_key("key", u64::MAX);
    let pending = players.map(|player| prepare_with_digest(&chain, player, &addition));
    let add_and_remove = |chain: &mut TestChain, player| {
        let public_key = derive_full_key("key").public_key;
        execute_action(chain, player, &addition);
        execute_action(
            chain,
            player,
            &RemoveKey {
                public_key: public_key.id,
            },
        );
    };
    add_and_remove(&mut chain, "player0");
    switch_rules(&mut chain, Rules::LATEST);
    add_and_remove(&mut chain, "player1");
    let error_codes = pending.map(|change| chain.run_transaction(change).error_code);
    assert_eq!(error_codes, [STALE, STALE, None]);
}

#[test]
fn digest_undoes_no_change_from_before_its_lifetime() {
    let (account, contract) = (parse_name("player0"), parse_name("arcade"));
    let set_banned = |is_banned| SetBanned { account, is_banned };
    let set_paused = |is_paused| SetPaused {
        contract,
        is_paused,
    };
    for (restriction, release) in [
        (set_banned(true), set_banned(false)),
        (set_paused(true), set_paused(false)),
    ] {
        for (is_overtaken, expected) in [(false, None), (true, STALE)] {
            let mut chain = TestChain::with_rules(Rules::V4);
            execute_action(&mut chain, "operator", &restriction);
            let mut prepared = prepare_with_digest(&chain, "operator", &release);
            switch_rules(&mut chain, Rules::LATEST);
            if is_overtaken {
                execute_action(&mut chain, "operator", &release);
                execute_action(&mut chain, "operator", &restriction);
            }
            // As with `--valid-from`, the lifetime starts after those changes.
            prepared.expiry_slot = chain.head.header.slot + 1 + MAX_LIFETIME_SLOTS;
            let error_code = chain.run_transaction(prepared).error_code;
            assert_eq!(error_code, expected, "{release:?}");
        }
    }
}

#[test]
fn version_4_accepts_no_observed_slot() {
    let mut chain = TestChain::with_rules(Rules::V4);
    let mut change = chain.create_system_transaction("operator", &set_allowance("player0", 1));
    change.args.extend(chain.head.header.slot.to_le_bytes());
    let error_code = chain.run_transaction(change).error_code;
    assert_eq!(error_code, Some(ErrorCode::InvalidArguments));
}

#[test]
fn key_beyond_the_limit_has_its_own_error_code() {
    for (rules, expected) in [
        (Rules::V4, ErrorCode::InvalidArguments),
        (Rules::LATEST, ErrorCode::TooManyKeys),
    ] {
        let mut chain = TestChain::with_rules(rules);
        for index in 1..MAX_ACCOUNT_KEYS {
            execute_action(
                &mut chain,
                "player0",
                &add_session_key(&index.to_string(), u64::MAX),
            );
        }
        let receipt = chain.run_system_action("player0", &add_session_key("last", u64::MAX));
        assert_eq!(receipt.error_code, Some(expected));
    }
}
