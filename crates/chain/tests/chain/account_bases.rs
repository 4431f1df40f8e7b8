//! A change of an account takes effect only on the state that its signer saw.

use meterchain_chain::records::read_account_revision;
use meterchain_testkit::{TestChain, compile_probe, derive_full_key, parse_name};
use meterchain_types::SystemAction::{self, *};
use meterchain_types::{
    AccountBase, AccountKey, CallId, ErrorCode, Hash, Role, Rules, Sponsorship, SystemRequest,
    Transaction,
};

use crate::support::create_session_key;

pub const STALE: Option<ErrorCode> = Some(ErrorCode::StaleAccountChange);

/// Runs each function with the digests of version 4, and with the slots of the latest version.
macro_rules! test_both_bases {
    ($($name:ident),* $(,)?) => {
        mod digest {
            $(#[test] fn $name() { super::$name(super::Rules::V4) })*
        }
        mod observed_slot {
            $(#[test] fn $name() { super::$name(super::Rules::LATEST) })*
        }
    };
}

test_both_bases!(
    new_key_stops_a_pending_grant_but_no_restriction,
    pending_change_reinstates_no_revoked_key,
    pending_change_reinstates_no_revoked_role,
    pending_grant_is_stale_after_its_repetition_was_revoked,
    thief_cannot_make_a_recovery_to_new_keys_stale,
    pending_recovery_reinstates_no_key_that_the_owner_has_added_and_revoked,
    removal_of_a_session_key_stops_no_grant_to_the_full_keys,
    only_a_deployment_or_a_pause_makes_a_change_of_a_contract_stale,
    no_order_of_two_changes_lets_a_pending_one_reinstate_a_removed_key,
    holder_cannot_make_a_reduction_of_its_role_stale,
    pending_restriction_is_stale_only_after_its_own_repetition_was_undone,
    pending_pause_is_stale_after_a_resumption,
    pending_end_of_a_sponsorship_is_stale_after_a_recovery,
    pending_session_key_survives_up_to_32_removals_of_other_session_keys,
    repeated_pause_is_stale_after_a_resumption,
    pending_removal_depends_only_on_its_own_key_while_revoked_keys_is_full,
);

/// Returns a change with the base of the head.
pub fn prepare_change(chain: &TestChain, sender: &str, action: &SystemAction) -> Transaction {
    match chain.head.epoch.get_rules().unwrap().has_change_slots {
        true => attach_base(
            chain,
            sender,
            action,
            AccountBase::ObservedSlot(chain.head.header.slot),
        ),
        false => prepare_with_digest(chain, sender, action),
    }
}

fn attach_base(
    chain: &TestChain,
    sender: &str,
    action: &SystemAction,
    base: AccountBase,
) -> Transaction {
    let request = SystemRequest {
        action: action.clone(),
        base: Some(base),
    };
    Transaction {
        args: request.encode_args(),
        ..chain.create_system_transaction(sender, action)
    }
}

pub fn prepare_with_digest(chain: &TestChain, sender: &str, action: &SystemAction) -> Transaction {
    let name = action.get_changed_account(parse_name(sender)).unwrap();
    let account = chain.get_account(name.as_str());
    let revision = read_account_revision(&chain.head.state, &name).unwrap();
    let digest = action.compute_account_base(parse_name(sender), &account, &revision);
    attach_base(chain, sender, action, AccountBase::Digest(digest))
}

/// Returns the action that gives `player0` its genesis key and `other_key`.
fn create_key_change(other_key: AccountKey) -> SystemAction {
    SetKeys {
        account: parse_name("player0"),
        keys: vec![derive_full_key("player0"), other_key],
        threshold: 1,
    }
}

/// Returns the error code of `pending` if `sender` runs `later` first.
fn run_overtaken(
    chain: &TestChain,
    pending: Transaction,
    sender: &str,
    later: &SystemAction,
) -> Option<ErrorCode> {
    assert_eq!(
        chain.clone().run_transaction(pending.clone()).error_code,
        None
    );
    let mut chain = chain.clone();
    assert_eq!(chain.run_system_action(sender, later).error_code, None);
    chain.run_transaction(pending).error_code
}

fn new_key_stops_a_pending_grant_but_no_restriction(rules: &Rules) {
    let (chain, account) = (TestChain::with_rules(rules), parse_name("player0"));
    for is_grant in [true, false] {
        let limit = if is_grant { u64::MAX } else { 0 };
        for action in [
            SetRole {
                account,
                role: is_grant.then(Role::default),
            },
            SetDeployPermission {
                account,
                can_deploy: is_grant,
            },
            SetAllowance {
                account,
                allowance_us: limit,
            },
            SetQuota {
                account,
                storage_quota_bytes: limit,
            },
            SetBanned {
                account,
                is_banned: !is_grant,
            },
        ] {
            let pending = prepare_change(&chain, "operator", &action);
            let later = create_key_change(derive_full_key("intruder"));
            let error_code = run_overtaken(&chain, pending, "player0", &later);
            assert_eq!(error_code, STALE.filter(|_| is_grant), "{action:?}");
        }
    }
}

fn pending_change_reinstates_no_revoked_key(rules: &Rules) {
    for key in [
        derive_full_key("lost"),
        create_session_key("lost", "arcade", u64::MAX),
    ] {
        let mut chain = TestChain::with_rules(rules);
        chain.run_system_action("player0", &AddKey { key: key.clone() });
        let pending = prepare_change(&chain, "operator", &create_key_change(key.clone()));
        let public_key = key.public_key;
        assert_eq!(
            run_overtaken(
                &chain,
                pending.clone(),
                "player0",
                &RemoveKey {
                    public_key: public_key.id
                }
            ),
            STALE
        );
        let key = create_session_key("unrelated", "arcade", u64::MAX);
        assert_eq!(
            run_overtaken(&chain, pending, "player0", &AddKey { key }),
            None
        );
    }
}

fn pending_change_reinstates_no_revoked_role(rules: &Rules) {
    let (mut chain, account) = (TestChain::with_rules(rules), parse_name("player0"));
    let [grant, revocation] = [Some(Role::default()), None].map(|role| SetRole { account, role });
    chain.run_system_action("operator", &grant);
    let pending = prepare_change(&chain, "operator", &grant);
    assert_eq!(
        run_overtaken(&chain, pending, "operator", &revocation),
        STALE
    );
}

fn pending_grant_is_stale_after_its_repetition_was_revoked(rules: &Rules) {
    let (mut chain, account) = (TestChain::with_rules(rules), parse_name("player0"));
    let record = chain.get_account("player0");
    let (key, session_key) = (
        derive_full_key("lost"),
        create_session_key("session", "arcade", u64::MAX),
    );
    let create_removal = |key: AccountKey| RemoveKey {
        public_key: key.public_key.id,
    };
    let offer = Sponsorship {
        calls: parse_name("arcade").into(),
        player_allowance_us: 1,
    };
    for (senders, [grant, revocation]) in [
        (
            ["operator", "player0"],
            [create_key_change(key.clone()), create_removal(key.clone())],
        ),
        (
            ["player0"; 2],
            [AddKey { key: key.clone() }, create_removal(key)],
        ),
        (
            ["player0"; 2],
            [
                AddKey {
                    key: session_key.clone(),
                },
                create_removal(session_key),
            ],
        ),
        (
            ["player0"; 2],
            [Some(offer), None].map(|sponsorship| SetSponsorship { sponsorship }),
        ),
        (
            ["operator"; 2],
            [Some(Role::default()), None].map(|role| SetRole { account, role }),
        ),
        (
            ["operator"; 2],
            [true, false].map(|can_deploy| SetDeployPermission {
                account,
                can_deploy,
            }),
        ),
        (
            ["operator"; 2],
            [u64::MAX, record.window.allowance_us].map(|allowance_us| SetAllowance {
                account,
                allowance_us,
            }),
        ),
    ] {
        let pending = prepare_change(&chain, senders[0], &grant);
        for (sender, action) in senders.into_iter().zip([&grant, &revocation]) {
            assert_eq!(chain.run_system_action(sender, action).error_code, None);
        }
        assert_eq!(
            chain.run_transaction(pending).error_code,
            STALE,
            "{grant:?}"
        );
    }
}

fn thief_cannot_make_a_recovery_to_new_keys_stale(rules: &Rules) {
    let (chain, key) = (TestChain::with_rules(rules), derive_full_key("new"));
    let recovery = SetKeys {
        account: parse_name("player0"),
        keys: vec![key.clone()],
        threshold: 1,
    };
    let pending = prepare_change(&chain, "operator", &recovery);
    for later in [derive_full_key("thief"), key].map(create_key_change) {
        assert_eq!(
            run_overtaken(&chain, pending.clone(), "player0", &later),
            None
        );
        assert_eq!(
            run_overtaken(&chain, pending.clone(), "operator", &later),
            STALE
        );
    }
}

fn pending_recovery_reinstates_no_key_that_the_owner_has_added_and_revoked(rules: &Rules) {
    let key = derive_full_key("leaked");
    let public_key = key.public_key;
    for revocation in [
        RemoveKey {
            public_key: public_key.id,
        },
        create_key_change(derive_full_key("safe")),
    ] {
        let mut chain = TestChain::with_rules(rules);
        let recovery = SetKeys {
            account: parse_name("player0"),
            keys: vec![key.clone()],
            threshold: 1,
        };
        let pending = prepare_change(&chain, "operator", &recovery);
        chain.run_system_action("player0", &AddKey { key: key.clone() });
        assert_eq!(
            run_overtaken(&chain, pending, "player0", &revocation),
            STALE
        );
    }
}

fn removal_of_a_session_key_stops_no_grant_to_the_full_keys(rules: &Rules) {
    let (mut chain, account) = (TestChain::with_rules(rules), parse_name("player0"));
    let key = create_session_key("session", "arcade", u64::MAX);
    chain.run_system_action("player0", &AddKey { key: key.clone() });
    let public_key = key.public_key;
    for (sender, grant) in [
        (
            "operator",
            SetAllowance {
                account,
                allowance_us: u64::MAX,
            },
        ),
        ("player0", create_key_change(derive_full_key("new"))),
    ] {
        let pending = prepare_change(&chain, sender, &grant);
        assert_eq!(
            run_overtaken(
                &chain,
                pending,
                "player0",
                &RemoveKey {
                    public_key: public_key.id
                }
            ),
            None
        );
    }
}

fn only_a_deployment_or_a_pause_makes_a_change_of_a_contract_stale(rules: &Rules) {
    let mut chain = TestChain::with_rules(rules);
    let [pause, resumption, unknown] =
        [("probe", true), ("probe", false), ("nobody", true)].map(|(name, is_paused)| SetPaused {
            contract: parse_name(name),
            is_paused,
        });
    let deployment = Deploy {
        code: compile_probe(),
    };
    let quota = SetQuota {
        account: parse_name("probe"),
        storage_quota_bytes: u64::MAX,
    };
    let actions = [
        ("operator", &pause),
        ("operator", &resumption),
        ("probe", &deployment),
        ("operator", &quota),
    ];
    for (sender, action) in actions {
        for (later_sender, later) in actions {
            let mut chain = chain.clone();
            let pending = prepare_change(&chain, sender, action);
            assert_eq!(
                chain.run_system_action(later_sender, later).error_code,
                None
            );
            let is_stale = match action {
                SetPaused { .. } => matches!(later, SetPaused { .. }),
                _ => action == later,
            };
            let error_code = chain.run_transaction(pending).error_code;
            assert_eq!(
                error_code,
                STALE.filter(|_| is_stale),
                "{action:?} after {later:?}"
            );
        }
    }
    let receipt = chain.run_system_action("operator", &unknown);
    assert_eq!(receipt.error_code, Some(ErrorCode::UnknownContract));
}

/// Returns the changes of `player0` that add or remove `key`, and one that concerns another key.
fn list_key_changes(key: AccountKey) -> Vec<(&'static str, SystemAction)> {
    let (public_key, other_key) = (key.public_key, derive_full_key("other"));
    vec![
        ("player0", AddKey { key: key.clone() }),
        ("player0", create_key_change(key.clone())),
        ("operator", create_key_change(key)),
        (
            "player0",
            RemoveKey {
                public_key: public_key.id,
            },
        ),
        ("player0", create_key_change(other_key.clone())),
        ("operator", create_key_change(other_key.clone())),
        ("player0", AddKey { key: other_key }),
    ]
}

fn no_order_of_two_changes_lets_a_pending_one_reinstate_a_removed_key(rules: &Rules) {
    let mut failures = Vec::new();
    for key in [
        derive_full_key("lost"),
        create_session_key("lost", "arcade", u64::MAX),
    ] {
        let has_key = |chain: &TestChain| chain.get_account("player0").keys.contains(&key);
        let (changes, mut base) = (list_key_changes(key.clone()), TestChain::with_rules(rules));
        for _ in 0..2 {
            for (first, second) in changes
                .iter()
                .flat_map(|first| changes.iter().map(move |second| (first, second)))
            {
                let mut chain = base.clone();
                chain.run_system_action(first.0, &first.1);
                let had_key = has_key(&base) || has_key(&chain);
                chain.run_system_action(second.0, &second.1);
                for (sender, action) in changes[..3].iter().filter(|_| had_key && !has_key(&chain))
                {
                    let mut chain = chain.clone();
                    chain.run_transaction(prepare_change(&base, sender, action));
                    if has_key(&chain) {
                        let steps = [first, second, &(*sender, action.clone())]
                            .map(|(sender, action)| (*sender, action.name()));
                        failures.push((key.scope.clone(), has_key(&base), steps));
                    }
                }
            }
            base.run_system_action("player0", &AddKey { key: key.clone() });
        }
    }
    assert_eq!(failures, []);
}

#[test]
fn version_3_stores_no_revision() {
    let mut chain = TestChain::with_rules(Rules::V3);
    let action = create_key_change(derive_full_key("other"));
    assert_eq!(
        chain.run_system_action("operator", &action).error_code,
        None
    );
    let revision = read_account_revision(&chain.head.state, &parse_name("player0"));
    assert_eq!(revision.unwrap(), Default::default());
}

#[test]
fn only_a_change_of_an_account_under_version_4_has_a_base() {
    let mut chain = TestChain::with_rules(Rules::V3);
    let action = create_key_change(derive_full_key("other"));
    let pending = prepare_with_digest(&chain, "operator", &action);
    let request = SystemRequest::decode(&pending.action, &pending.args).unwrap();
    assert_eq!(
        SystemRequest::from_json("set_keys", &request.to_json()).unwrap(),
        request
    );
    assert!(
        SystemRequest::decode(&pending.action, &pending.args[..pending.args.len() - 1]).is_err()
    );
    assert_eq!(
        chain.run_transaction(pending).error_code,
        Some(ErrorCode::InvalidArguments)
    );

    let request = SystemRequest {
        action: CancelCall { id: CallId::ZERO },
        base: Some(AccountBase::Digest(Hash::ZERO)),
    };
    assert!(SystemRequest::decode(&request.action.name(), &request.encode_args()).is_err());
    assert!(SystemRequest::from_json("cancel_call", &request.to_json()).is_err());
}

fn holder_cannot_make_a_reduction_of_its_role_stale(rules: &Rules) {
    let (mut chain, account) = (TestChain::with_rules(rules), parse_name("player0"));
    let create_change = |update: fn(&mut Role)| {
        let mut role = Role {
            can_ban: true,
            max_allowance_us: 10,
            actions_per_day: 50,
            ..Role::default()
        };
        update(&mut role);
        SetRole {
            account,
            role: Some(role),
        }
    };
    chain.run_system_action("operator", &create_change(|_| ()));
    for (action, expected) in [
        (create_change(|role| role.can_ban = false), None),
        (create_change(|role| role.actions_per_day = 49), None),
        (create_change(|role| role.max_allowance_us = 9), None),
        (create_change(|role| role.actions_per_day = 51), STALE),
        (create_change(|role| role.max_allowance_us = 11), STALE),
        (create_change(|role| role.can_pause = true), STALE),
        (create_change(|role| role.can_recover = true), STALE),
        (create_change(|role| role.can_create_accounts = true), STALE),
    ] {
        for later in [
            SetSponsorship { sponsorship: None },
            create_key_change(derive_full_key("other")),
        ] {
            // A digest shares one counter between the keys and all settings.
            let is_conflict = !rules.has_change_slots || matches!(later, SetKeys { .. });
            let expected = expected.filter(|_| is_conflict);
            let pending = prepare_change(&chain, "operator", &action);
            let error_code = run_overtaken(&chain, pending, "player0", &later);
            assert_eq!(error_code, expected, "{action:?} after {later:?}");
        }
    }
}

fn pending_restriction_is_stale_only_after_its_own_repetition_was_undone(rules: &Rules) {
    let (mut chain, account) = (TestChain::with_rules(rules), parse_name("player0"));
    let key = derive_full_key("second");
    let public_key = key.public_key;
    let offer = Sponsorship {
        calls: parse_name("arcade").into(),
        player_allowance_us: 1,
    };
    let changes = [
        (
            "operator",
            [1 << 30, 1 << 40].map(|allowance_us| SetAllowance {
                account,
                allowance_us,
            }),
        ),
        (
            "operator",
            [0, 1].map(|storage_quota_bytes| SetQuota {
                account,
                storage_quota_bytes,
            }),
        ),
        (
            "operator",
            [false, true].map(|can_deploy| SetDeployPermission {
                account,
                can_deploy,
            }),
        ),
        (
            "operator",
            [None, Some(Role::default())].map(|role| SetRole { account, role }),
        ),
        (
            "operator",
            [true, false].map(|is_banned| SetBanned { account, is_banned }),
        ),
        (
            "player0",
            [None, Some(offer)].map(|sponsorship| SetSponsorship { sponsorship }),
        ),
        (
            "player0",
            [
                RemoveKey {
                    public_key: public_key.id,
                },
                AddKey { key },
            ],
        ),
    ];
    for (sender, [_, grant]) in &changes {
        assert_eq!(chain.run_system_action(sender, grant).error_code, None);
    }
    for (sender, [restriction, _]) in &changes {
        for (later_sender, later) in &changes {
            let mut chain = chain.clone();
            let pending = prepare_change(&chain, sender, restriction);
            for action in later {
                assert_eq!(
                    chain.run_system_action(later_sender, action).error_code,
                    None
                );
            }
            assert_eq!(
                chain.run_transaction(pending).error_code,
                STALE.filter(|_| later[0] == *restriction),
                "{restriction:?} after {later:?}"
            );
        }
    }
}

fn pending_pause_is_stale_after_a_resumption(rules: &Rules) {
    let (mut chain, contract) = (TestChain::with_rules(rules), parse_name("probe"));
    let actions = [true, false].map(|is_paused| SetPaused {
        contract,
        is_paused,
    });
    let pending = prepare_change(&chain, "operator", &actions[0]);
    for action in &actions {
        assert_eq!(chain.run_system_action("operator", action).error_code, None);
    }
    assert_eq!(chain.run_transaction(pending).error_code, STALE);
}

fn pending_end_of_a_sponsorship_is_stale_after_a_recovery(rules: &Rules) {
    let mut chain = TestChain::with_rules(rules);
    let offer = Sponsorship {
        calls: parse_name("arcade").into(),
        player_allowance_us: 1,
    };
    let [start, end] = [Some(offer), None].map(|sponsorship| SetSponsorship { sponsorship });
    chain.run_system_action("player0", &start);
    let pending = prepare_change(&chain, "player0", &end);
    let recovery = create_key_change(derive_full_key("other"));
    chain.run_system_action("operator", &recovery);
    assert_eq!(chain.run_system_action("player0", &start).error_code, None);
    assert_eq!(chain.run_transaction(pending).error_code, STALE);
}

fn pending_session_key_survives_up_to_32_removals_of_other_session_keys(rules: &Rules) {
    let key = create_session_key("new", "arcade", u64::MAX);
    let add_and_remove = |chain: &mut TestChain, key: AccountKey| {
        let public_key = key.public_key;
        for action in [
            AddKey { key },
            RemoveKey {
                public_key: public_key.id,
            },
        ] {
            assert_eq!(chain.run_system_action("player0", &action).error_code, None);
        }
    };
    for action in [AddKey { key: key.clone() }, create_key_change(key.clone())] {
        for is_revoked in [false, true] {
            let mut chain = TestChain::with_rules(rules);
            // A removal before the signature does not count.
            add_and_remove(&mut chain, key.clone());
            let pending = Transaction {
                expiry_slot: chain.head.header.slot + 100,
                ..prepare_change(&chain, "player0", &action)
            };
            if is_revoked {
                add_and_remove(&mut chain, key.clone());
            }
            for removal_count in 1..=33 {
                let name = format!("old{removal_count}");
                add_and_remove(&mut chain, create_session_key(&name, "arcade", u64::MAX));
                assert_eq!(
                    chain.clone().run_transaction(pending.clone()).error_code,
                    STALE.filter(|_| is_revoked || removal_count > 32),
                    "{action:?} after {removal_count} removals, is_revoked {is_revoked}"
                );
            }
        }
    }
}

fn repeated_pause_is_stale_after_a_resumption(rules: &Rules) {
    let (mut chain, contract) = (TestChain::with_rules(rules), parse_name("probe"));
    let [pause, resumption] = [true, false].map(|is_paused| SetPaused {
        contract,
        is_paused,
    });
    chain.run_system_action("operator", &pause);
    let pending = prepare_change(&chain, "operator", &pause);
    assert_eq!(
        run_overtaken(&chain, pending, "operator", &resumption),
        STALE
    );
}

fn pending_removal_depends_only_on_its_own_key_while_revoked_keys_is_full(rules: &Rules) {
    let key = create_session_key("stored", "arcade", u64::MAX);
    let other_key = create_session_key("other", "arcade", u64::MAX);
    let remove_and_add = |chain: &mut TestChain, key: AccountKey| {
        let public_key = key.public_key;
        for action in [
            RemoveKey {
                public_key: public_key.id,
            },
            AddKey { key },
        ] {
            assert_eq!(chain.run_system_action("player0", &action).error_code, None);
        }
    };
    let mut chain = TestChain::with_rules(rules);
    for key in [key.clone(), other_key.clone()] {
        chain.run_system_action("player0", &AddKey { key });
    }
    remove_and_add(&mut chain, key.clone());
    for _ in 0..31 {
        remove_and_add(&mut chain, other_key.clone());
    }
    let public_key = key.public_key;
    let pending = prepare_change(
        &chain,
        "player0",
        &RemoveKey {
            public_key: public_key.id,
        },
    );
    for (later_key, expected) in [(other_key, None), (key.clone(), STALE)] {
        let mut chain = chain.clone();
        remove_and_add(&mut chain, later_key);
        assert_eq!(chain.run_transaction(pending.clone()).error_code, expected);
    }
    // One action can revoke several keys.
    let keys = vec![derive_full_key("player0"), key];
    for name in ["second", "third"] {
        let key = derive_full_key(name);
        chain.run_system_action("player0", &AddKey { key });
    }
    let later = SetKeys {
        account: parse_name("player0"),
        keys,
        threshold: 1,
    };
    assert_eq!(run_overtaken(&chain, pending, "player0", &later), None);
}
