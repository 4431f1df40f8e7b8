//! Accounts, keys, deployments and epochs.

use meterchain_chain::{BlockError, BlockReplayer, ChainState, MAX_ACCOUNT_KEYS};
use meterchain_testkit::Step::*;
use meterchain_testkit::{
    ARCADE_CODE, TestChain, compile_probe, create_producer, derive_full_key, parse_name,
};
use meterchain_types::ErrorCode::*;
use meterchain_types::SystemAction::{self, *};
use meterchain_types::{LocalFault, Name, PROTOCOL_VERSION, Parameters};

use crate::support::*;

fn is_authorized(chain: &TestChain, sender: &str, contract: &str, key_names: &[&str]) -> bool {
    let transaction = chain.sign_with_keys(
        chain.create_transaction(sender, contract, "run", Vec::new()),
        key_names,
    );
    let is_admitted = chain.head.check_admission(&transaction).unwrap().is_ok();
    assert_eq!(
        chain.build_block(&[transaction]).0.entries.len(),
        usize::from(is_admitted)
    );
    is_admitted
}

fn create_account_action(name: &str, threshold: u8) -> SystemAction {
    CreateAccount {
        name: parse_name(name),
        keys: vec![derive_full_key(name)],
        threshold,
        allowance_us: 9_000,
        used_us: 1_000,
    }
}

fn create_epoch_action(
    activation_height: u64,
    protocol_version: u32,
    producers: &[&str],
) -> SystemAction {
    ScheduleEpoch {
        activation_height,
        protocol_version,
        producers: producers.iter().copied().map(create_producer).collect(),
        parameters: Parameters::for_capacity(200),
    }
}

#[test]
fn players_cannot_run_privileged_actions() {
    let mut chain = TestChain::default();
    let account = parse_name("player0");
    for action in [
        create_account_action("alice", 1),
        SetAllowance {
            account,
            allowance_us: 1,
        },
        SetQuota {
            account,
            storage_quota_bytes: 1,
        },
        SetDeployPermission {
            account,
            can_deploy: true,
        },
        SetKeys {
            account: parse_name("player1"),
            keys: vec![derive_full_key("player0")],
            threshold: 1,
        },
        Deploy {
            code: compile_probe(),
        },
        create_epoch_action(0, PROTOCOL_VERSION, &["p0"]),
    ] {
        assert_eq!(
            chain.run_system_action("player0", &action).error_code,
            Some(Unauthorized),
            "{}",
            action.name()
        );
    }
}

#[test]
fn invalid_arguments_fail_with_their_code() {
    let mut chain = TestChain::default();
    let set_keys = |key_count: usize, threshold| SetKeys {
        account: Name::OPERATOR,
        keys: (0..key_count)
            .map(|index| derive_full_key(&index.to_string()))
            .collect(),
        threshold,
    };
    for (action, expected) in [
        (create_account_action("player0", 1), AccountExists),
        (create_account_action("system", 1), AccountExists),
        (create_account_action("alice", 0), InvalidArguments),
        (
            SetAllowance {
                account: parse_name("nobody"),
                allowance_us: 1,
            },
            UnknownAccount,
        ),
        (
            SetAllowance {
                account: Name::OPERATOR,
                allowance_us: 1,
            },
            InvalidArguments,
        ),
        (set_keys(2, 3), InvalidArguments),
        (set_keys(17, 17), InvalidArguments),
        (set_keys(MAX_ACCOUNT_KEYS + 1, 1), TooManyKeys),
        (
            AddKey {
                key: derive_full_key("operator"),
            },
            InvalidArguments,
        ),
        (
            AddKey {
                key: create_session_key("session", "system", u64::MAX),
            },
            InvalidArguments,
        ),
        (
            RemoveKey {
                public_key: derive_full_key("operator").public_key.id,
            },
            InvalidArguments,
        ),
        (
            RemoveKey {
                public_key: derive_full_key("other").public_key.id,
            },
            InvalidArguments,
        ),
        (
            create_epoch_action(0, PROTOCOL_VERSION, &[]),
            InvalidArguments,
        ),
        (
            create_epoch_action(0, PROTOCOL_VERSION, &["p0", "p0"]),
            InvalidArguments,
        ),
        (
            create_epoch_action(0, PROTOCOL_VERSION - 1, &["p0"]),
            InvalidArguments,
        ),
    ] {
        assert_eq!(
            chain.run_system_action("operator", &action).error_code,
            Some(expected),
            "{action:?}"
        );
    }
}

#[test]
fn account_and_key_changes_apply_to_the_next_transaction_of_the_block() {
    let mut chain = TestChain::default();
    let sign_action =
        |action| chain.sign_transaction(chain.create_system_transaction("operator", &action));
    let recovery = SetKeys {
        account: parse_name("alice"),
        keys: vec![derive_full_key("new")],
        threshold: 1,
    };
    let transactions = [
        chain.sign_roll("alice"),
        sign_action(create_account_action("alice", 1)),
        chain.sign_roll("alice"),
        sign_action(recovery),
        chain.sign_roll("alice"),
        chain.sign_with_keys(chain.create_script("alice", &[]), &["new"]),
    ];
    let entries = chain.append_block(&transactions).entries;
    assert_eq!(
        Vec::from_iter(entries.iter().map(|entry| entry.transaction.id())),
        [1, 2, 3, 5].map(|index| transactions[index].id())
    );
    assert_eq!(
        get_usage(&chain, "alice").used_us,
        1_000 + entries[1].receipt.cpu_us + entries[3].receipt.cpu_us
    );
}

#[test]
fn operator_needs_its_threshold_of_distinct_keys() {
    let mut chain = TestChain::default();
    let receipt = chain.run_system_action(
        "operator",
        &SetKeys {
            account: Name::OPERATOR,
            keys: ["a", "b", "c"].map(derive_full_key).into(),
            threshold: 2,
        },
    );
    assert_eq!(get_usage(&chain, "operator").used_us, receipt.cpu_us);
    let cases: [(&[&str], bool); 6] = [
        (&["c", "a"], true),
        (&["a", "b", "c"], true),
        (&["a"], false),
        (&["a", "a"], false),
        (&["a", "operator"], false),
        (&["a", "b", "other"], false),
    ];
    for (key_names, expected) in cases {
        assert_eq!(
            is_authorized(&chain, "operator", "system", key_names),
            expected,
            "{key_names:?}"
        );
    }
}

#[test]
fn session_key_is_confined_to_one_contract_until_it_expires_or_is_removed() {
    let mut chain = TestChain::default();
    let key = create_session_key("session", "arcade", chain.next_slot + 2);
    chain.run_system_action("player0", &AddKey { key: key.clone() });
    for (contract, expected) in [("arcade", true), ("probe", false), ("system", false)] {
        assert_eq!(
            is_authorized(&chain, "player0", contract, &["session"]),
            expected
        );
    }
    let mut revoked = chain.clone();
    revoked.run_system_action(
        "player0",
        &RemoveKey {
            public_key: key.public_key.id,
        },
    );
    assert!(!is_authorized(&revoked, "player0", "arcade", &["session"]));
    for expected in [true, false] {
        chain.append_block(&[]);
        assert_eq!(
            is_authorized(&chain, "player0", "arcade", &["session"]),
            expected
        );
    }
}

#[test]
fn expired_session_keys_do_not_fill_the_key_list() {
    let mut chain = TestChain::default();
    for index in 0..2 * MAX_ACCOUNT_KEYS {
        let key = create_session_key(&index.to_string(), "arcade", chain.next_slot + 1);
        assert_eq!(
            chain
                .run_system_action("player0", &AddKey { key })
                .error_code,
            None
        );
    }
    assert_eq!(chain.get_account("player0").keys.len(), 3);
}

#[test]
fn deployment_activates_after_the_delay_without_a_write() {
    let mut chain = TestChain::default();
    chain.run_system_action(
        "operator",
        &SetQuota {
            account: parse_name("player1"),
            storage_quota_bytes: 1_000 + ARCADE_CODE.len() as u64,
        },
    );
    chain.run_system_action(
        "operator",
        &SetDeployPermission {
            account: parse_name("player1"),
            can_deploy: true,
        },
    );
    assert_eq!(
        chain
            .run_system_action(
                "player1",
                &Deploy {
                    code: b"\0asm".to_vec()
                }
            )
            .error_code,
        Some(InvalidModule)
    );
    assert_eq!(
        chain
            .run_system_action(
                "player1",
                &Deploy {
                    code: ARCADE_CODE.to_vec()
                }
            )
            .error_code,
        None
    );
    let (root, delay_slots) = (
        chain.head.state.root(),
        chain.head.epoch.parameters.deployment_delay_slots,
    );
    for elapsed in 1..=delay_slots {
        let receipt = chain.clone().run_transaction(chain.create_transaction(
            "player0",
            "player1",
            "roll",
            Vec::new(),
        ));
        assert_eq!(
            receipt.error_code,
            (elapsed < delay_slots).then_some(UnknownContract)
        );
        assert_eq!(chain.append_block(&[]).header.state_root, root);
    }
}

#[test]
fn upgrade_keeps_rows_and_replaces_a_pending_upgrade() {
    let mut chain = TestChain::default();
    let stored_value = decode_checksum(&chain.run_script(&[ReadTime, SetRow(1)]));
    chain.run_system_action(
        "probe",
        &Deploy {
            code: ARCADE_CODE.to_vec(),
        },
    );
    let delay_slots = chain.head.epoch.parameters.deployment_delay_slots;
    let mut upgraded = chain.clone();
    advance_slots(&mut upgraded, delay_slots);
    assert_eq!(upgraded.run_script(&[]).error_code, Some(UnknownAction));

    chain.run_system_action(
        "probe",
        &Deploy {
            code: compile_probe(),
        },
    );
    for _ in 0..=delay_slots {
        assert_eq!(
            decode_checksum(&chain.run_script(&[GetRow(1)])),
            stored_value
        );
    }
}

#[test]
fn epoch_starts_at_its_height_or_at_once_if_that_has_passed() {
    for (activation_height, expected_height) in [(0, 3), (3, 3), (6, 6)] {
        let mut chain = TestChain::default();
        chain.run_system_action(
            "operator",
            &create_epoch_action(4, PROTOCOL_VERSION, &["replaced"]),
        );
        chain.run_system_action(
            "operator",
            &create_epoch_action(activation_height, PROTOCOL_VERSION, &["p9"]),
        );
        let root = chain.head.state.root();
        for _ in 3..expected_height {
            assert_eq!(chain.head.header.next_epoch, None);
            chain.append_block(&[]);
        }
        let restored = ChainState::restore(
            (*chain.head.header).clone(),
            chain.head.state.clone(),
            chain.head.history.clone(),
        );
        assert_eq!(
            (chain.head.header.epoch, &chain.head.header.next_epoch),
            (0, &Some(restored.unwrap().epoch))
        );

        let header = chain.append_block(&[]).header;
        assert_eq!(
            (
                header.height,
                header.epoch,
                header.parent_view,
                header.producer.as_str()
            ),
            (expected_height, 1, 0, "p9")
        );
        assert_eq!(
            (header.state_root, header.fuel_bucket, &header.next_epoch),
            (
                root,
                Parameters::for_capacity(200).get_bucket_capacity(),
                &None
            )
        );
    }
}

#[test]
fn newer_protocol_version_stops_the_node_without_a_verdict() {
    let mut chain = TestChain::default();
    chain.run_system_action(
        "operator",
        &create_epoch_action(3, PROTOCOL_VERSION + 1, &["p0"]),
    );
    chain.append_block(&[]);
    let expected = LocalFault::UpgradeRequired {
        height: 3,
        required: PROTOCOL_VERSION + 1,
        supported: PROTOCOL_VERSION,
    };
    assert_eq!(
        BlockReplayer::new(&chain.chain, &chain.head, chain.get_next_context()).err(),
        Some(BlockError::Fault(expected))
    );
}
