//! Delegated rights, bans and pauses.

use meterchain_state::StateReader;
use meterchain_testkit::Step::*;
use meterchain_testkit::{TestChain, derive_full_key, parse_name};
use meterchain_types::ErrorCode::{self, *};
use meterchain_types::SystemAction::{self, *};
use meterchain_types::{Role, Rules, Sponsorship, WINDOW_SLOTS, state_key};

use crate::support::*;

const SIGN_UP: Role = Role {
    can_create_accounts: true,
    can_recover: false,
    max_allowance_us: 9_000,
    can_ban: false,
    can_pause: false,
    actions_per_day: 100,
    can_raise_allowances: false,
};

fn set_role(chain: &mut TestChain, account: &str, role: Option<Role>) {
    let action = SetRole {
        account: parse_name(account),
        role,
    };
    assert_eq!(run_action(chain, "operator", &action), None);
}

fn run_action(chain: &mut TestChain, sender: &str, action: &SystemAction) -> Option<ErrorCode> {
    chain.run_system_action(sender, action).error_code
}

fn create_account(name: &str, allowance_us: u64) -> SystemAction {
    CreateAccount {
        name: parse_name(name),
        keys: vec![derive_full_key(name)],
        threshold: 1,
        allowance_us,
        used_us: 0,
    }
}

fn set_banned(account: &str, is_banned: bool) -> SystemAction {
    SetBanned {
        account: parse_name(account),
        is_banned,
    }
}

fn set_paused(contract: &str, is_paused: bool) -> SystemAction {
    SetPaused {
        contract: parse_name(contract),
        is_paused,
    }
}

#[test]
fn each_right_allows_only_its_action_until_it_is_revoked() {
    let account = parse_name("player1");
    let actions = [
        create_account("alice", 9_000),
        set_banned("player1", true),
        set_paused("arcade", true),
        create_account("bob", 9_001),
        SetRole {
            account: parse_name("player0"),
            role: Some(SIGN_UP),
        },
        SetAllowance {
            account,
            allowance_us: 1,
        },
        SetKeys {
            account,
            keys: vec![derive_full_key("player0")],
            threshold: 1,
        },
    ];
    for right_index in 0..3 {
        let mut chain = TestChain::default();
        let role = Role {
            can_create_accounts: right_index == 0,
            can_ban: right_index == 1,
            can_pause: right_index == 2,
            ..SIGN_UP
        };
        set_role(&mut chain, "player0", Some(role));
        for (index, action) in actions.iter().enumerate() {
            let expected = (index != right_index).then_some(Unauthorized);
            assert_eq!(
                run_action(&mut chain, "player0", action),
                expected,
                "{action:?}"
            );
        }
        set_role(&mut chain, "player0", None);
        assert_eq!(
            run_action(&mut chain, "player0", &actions[right_index]),
            Some(Unauthorized)
        );
    }
}

#[test]
fn role_has_a_daily_limit_on_its_successes() {
    let mut chain = TestChain::default();
    let role = Role {
        actions_per_day: 2,
        ..SIGN_UP
    };
    set_role(&mut chain, "player0", Some(role));
    for (name, expected) in [
        ("a", None),
        ("a", Some(AccountExists)),
        ("b", None),
        ("c", Some(RoleLimitExceeded)),
    ] {
        assert_eq!(
            run_action(&mut chain, "player0", &create_account(name, 0)),
            expected
        );
    }
    set_role(&mut chain, "player0", Some(role));
    assert_eq!(
        run_action(&mut chain, "player0", &create_account("c", 0)),
        Some(RoleLimitExceeded)
    );
    advance_slots(&mut chain, WINDOW_SLOTS / 2);
    for (name, expected) in [("c", None), ("d", Some(RoleLimitExceeded))] {
        assert_eq!(
            run_action(&mut chain, "player0", &create_account(name, 0)),
            expected
        );
    }
}

#[test]
fn r2_banned_account_sends_nothing() {
    let mut chain = TestChain::default();
    let roll = chain.sign_roll("player1");
    let entry = chain.build_block(std::slice::from_ref(&roll)).0.entries[0].clone();
    assert_eq!(
        run_action(&mut chain, "operator", &set_banned("player1", true)),
        None
    );
    assert_eq!(
        chain
            .head
            .check_admission(&roll)
            .unwrap()
            .unwrap_err()
            .code(),
        "account_banned"
    );
    let (block, _) = chain.build_block(std::slice::from_ref(&roll));
    assert!(block.entries.is_empty());
    assert_eq!(
        check_edited(&chain, &block, |_, entries| entries.push(entry)),
        Err("R2")
    );

    assert_eq!(
        run_action(&mut chain, "operator", &set_banned("player1", false)),
        None
    );
    assert_eq!(
        chain.append_block(&[roll]).entries[0].receipt.error_code,
        None
    );
}

#[test]
fn nobody_bans_the_operator_and_only_it_bans_a_delegate() {
    let mut chain = TestChain::default();
    set_role(
        &mut chain,
        "player0",
        Some(Role {
            can_ban: true,
            ..SIGN_UP
        }),
    );
    set_role(&mut chain, "player1", Some(SIGN_UP));
    for (sender, account, expected) in [
        ("operator", "operator", Some(InvalidArguments)),
        ("player0", "operator", Some(InvalidArguments)),
        ("player0", "player1", Some(Unauthorized)),
        ("player0", "nobody", Some(UnknownAccount)),
        ("operator", "player1", None),
    ] {
        assert_eq!(
            run_action(&mut chain, sender, &set_banned(account, true)),
            expected
        );
    }
}

#[test]
fn paused_contract_runs_no_call_keeps_its_rows_and_can_be_upgraded() {
    let mut chain = TestChain::default();
    chain.run_script(&[CallNested(1), SetRow(1)]);
    assert_eq!(
        run_action(&mut chain, "operator", &set_paused("system", true)),
        Some(UnknownContract)
    );
    assert_eq!(
        run_action(&mut chain, "operator", &set_paused("callee", true)),
        None
    );
    let direct = chain.create_transaction("player0", "callee", "run", Vec::new());
    let admission = chain
        .head
        .check_admission(&chain.sign_transaction(direct.clone()));
    assert_eq!(admission.unwrap().unwrap_err().code(), "contract_paused");
    assert_eq!(
        chain.run_transaction(direct).error_code,
        Some(ContractPaused)
    );

    let code = meterchain_testkit::compile_probe();
    assert_eq!(run_action(&mut chain, "callee", &Deploy { code }), None);
    advance_slots(&mut chain, 20);
    assert_eq!(
        chain.run_script(&[CallNested(0)]).error_code,
        Some(ContractPaused)
    );
    let row_key = state_key::row(&parse_name("callee"), &[1]);
    assert!(chain.head.state.get(&row_key).unwrap().is_some());

    assert_eq!(
        run_action(&mut chain, "operator", &set_paused("callee", false)),
        None
    );
    assert_eq!(chain.run_script(&[CallNested(0)]).error_code, None);
}

const RECOVERY: Role = Role {
    can_create_accounts: false,
    can_recover: true,
    actions_per_day: 2,
    ..SIGN_UP
};

fn replace_keys(account: &str) -> SystemAction {
    SetKeys {
        account: parse_name(account),
        keys: vec![derive_full_key("new")],
        threshold: 1,
    }
}

#[test]
fn recovery_is_a_right_of_its_own_with_a_rate_limit() {
    let mut chain = TestChain::default();
    assert_eq!(
        run_action(&mut chain, "operator", &create_account("guest", 9_000)),
        None
    );
    let recover = |chain: &mut TestChain| run_action(chain, "player0", &replace_keys("guest"));
    set_role(&mut chain, "player0", Some(SIGN_UP));
    assert_eq!(recover(&mut chain), Some(Unauthorized));
    set_role(&mut chain, "player0", Some(RECOVERY));
    assert_eq!(
        run_action(&mut chain, "player0", &create_account("other", 1)),
        Some(Unauthorized)
    );
    assert_eq!(
        [(); 3].map(|()| recover(&mut chain)),
        [None, None, Some(RoleLimitExceeded)]
    );
    assert_eq!(chain.get_account("guest").keys, [derive_full_key("new")]);
    set_role(&mut chain, "player0", None);
    assert_eq!(recover(&mut chain), Some(Unauthorized));
}

#[test]
fn recovery_reaches_only_plain_players() {
    check_recovery_targets(Rules::V3);
    check_recovery_targets(Rules::V4);
}

fn check_recovery_targets(rules: &'static Rules) {
    let mut chain = TestChain::with_rules(rules);
    let unlimited = Role {
        max_allowance_us: u64::MAX,
        ..RECOVERY
    };
    set_role(&mut chain, "player0", Some(unlimited));
    set_role(&mut chain, "player1", Some(RECOVERY));
    let sponsorship = Some(Sponsorship {
        calls: parse_name("arcade").into(),
        player_allowance_us: 1,
    });
    assert_eq!(
        run_action(&mut chain, "player2", &SetSponsorship { sponsorship }),
        None
    );
    for (account, can_deploy) in [("player3", true), ("arcade", false)] {
        let account = parse_name(account);
        assert_eq!(
            run_action(
                &mut chain,
                "operator",
                &SetDeployPermission {
                    account,
                    can_deploy
                }
            ),
            None
        );
    }
    for account in ["operator", "player1", "player2", "player3", "arcade"] {
        assert_eq!(
            run_action(&mut chain, "player0", &replace_keys(account)),
            Some(Unauthorized),
            "{account}"
        );
    }
    // This player's allowance is above the limit of only one of the roles.
    assert_eq!(
        run_action(&mut chain, "player1", &replace_keys("player4")),
        Some(Unauthorized)
    );
    assert_eq!(
        run_action(&mut chain, "player0", &replace_keys("player4")),
        None
    );
}

#[test]
fn version_2_has_no_recovery_right() {
    let action = SetRole {
        account: parse_name("player0"),
        role: Some(RECOVERY),
    };
    let mut chain = TestChain::with_rules(Rules::V2);
    assert_eq!(
        run_action(&mut chain, "operator", &action),
        Some(InvalidArguments)
    );
}

#[test]
fn recovery_ends_a_sponsorship_from_version_4_on() {
    let sponsorship = Some(Sponsorship {
        calls: parse_name("arcade").into(),
        player_allowance_us: 1,
    });
    for (rules, sender, expected) in [
        (Rules::V3, "operator", sponsorship.clone()),
        (Rules::V4, "player1", sponsorship.clone()),
        (Rules::V4, "operator", None),
    ] {
        let mut chain = TestChain::with_rules(rules);
        for (sender, action) in [
            (
                "player1",
                SetSponsorship {
                    sponsorship: sponsorship.clone(),
                },
            ),
            (sender, replace_keys("player1")),
        ] {
            assert_eq!(run_action(&mut chain, sender, &action), None);
        }
        assert_eq!(chain.get_account("player1").sponsorship, expected);
    }
}

#[test]
fn role_raises_the_allowances_of_players_within_its_limit() {
    let role = Role {
        can_create_accounts: false,
        can_raise_allowances: true,
        actions_per_day: 2,
        ..SIGN_UP
    };
    let mut chain = TestChain::default();
    set_role(&mut chain, "player0", Some(role));
    for name in ["ann", "support"] {
        run_action(&mut chain, "operator", &create_account(name, 5_000));
    }
    set_role(&mut chain, "support", Some(role));
    for (account, allowance_us, expected) in [
        ("ann", 9_001, Some(Unauthorized)),
        ("ann", 4_999, Some(Unauthorized)),
        ("support", 9_000, Some(Unauthorized)),
        ("operator", 9_000, Some(Unauthorized)),
        ("ann", 6_000, None),
        ("ann", 9_000, None),
        ("ann", 9_000, Some(RoleLimitExceeded)),
    ] {
        let action = SetAllowance {
            account: parse_name(account),
            allowance_us,
        };
        assert_eq!(
            run_action(&mut chain, "player0", &action),
            expected,
            "{action:?}"
        );
    }
    assert_eq!(chain.get_account("ann").window.allowance_us, 9_000);

    let action = SetRole {
        account: parse_name("player0"),
        role: Some(role),
    };
    let mut chain = TestChain::with_rules(Rules::V4);
    assert_eq!(
        run_action(&mut chain, "operator", &action),
        Some(InvalidArguments)
    );
}
