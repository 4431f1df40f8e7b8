//! Pins every signed format, every state record and every hash derivation of
//! `docs/reference/protocol.md`.

use std::fmt::Debug;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use meterchain_metering::{compute_seed_input, derive_draw};
use meterchain_state::StateReader;
use meterchain_testkit::{
    TestChain, assert_golden, create_genesis, create_producer, derive_full_key, parse_name,
    sign_block,
};
use meterchain_types::*;

const PARAMETERS: Parameters = Parameters {
    min_fuel_per_us: 2_000,
    max_fuel_per_us: 32_000,
    min_transaction_cpu_us: 10,
    max_transaction_cpu_us: 200_000,
    fuel_per_slot: 480_000_000,
    max_block_bytes: 4 << 20,
    deployment_delay_slots: 10,
};
/// A module that defines one page of memory and nothing else.
const MODULE: &[u8] = b"\0asm\x01\0\0\0\x05\x03\x01\0\x01";

#[track_caller]
fn assert_encoding<T: BorshSerialize + BorshDeserialize + Debug + PartialEq>(
    name: &str,
    value: &T,
) {
    assert_golden(name, encode(value));
    assert_eq!(&decode::<T>(&encode(value)).unwrap(), value);
}

fn create_session_key() -> AccountKey {
    crate::support::create_session_key("session", "arcade", 4_000_000_000)
}

fn create_fixed_genesis() -> Genesis {
    let rows = vec![GenesisRow {
        key: b"key".to_vec(),
        value: b"value".to_vec(),
    }];
    let contracts = vec![GenesisContract {
        name: parse_name("arcade"),
        code: MODULE.to_vec(),
        rows,
    }];
    let mut genesis = Genesis {
        protocol_version: 1,
        parameters: PARAMETERS,
        contracts,
        ..create_genesis(4, 1)
    };
    genesis.accounts[0].keys.push(create_session_key());
    genesis.accounts[0].used_us = 7;
    genesis
}

#[test]
fn genesis_and_state_records_are_stable() {
    let genesis = create_fixed_genesis();
    let head = TestChain::new(&genesis).head;
    assert_encoding("genesis", &genesis);
    assert_golden("chain_id", genesis.compute_chain_id());
    assert_encoding("genesis_header", &head.header);
    let records = head.state.scan(&[], None, usize::MAX).unwrap();
    assert_encoding(
        "state_records",
        &Vec::from_iter(
            records
                .iter()
                .map(|(key, value)| (key.to_vec(), value.to_vec())),
        ),
    );
}

#[test]
fn transactions_blocks_and_certificates_are_stable() {
    let chain = TestChain::new(&create_fixed_genesis());
    let transaction = chain.sign_transaction(chain.create_transaction(
        "player0",
        "arcade",
        "raid",
        vec![1, 0, 0, 0],
    ));
    assert_encoding("signed_transaction", &transaction);
    assert_golden("transaction_id", transaction.id());

    let final_block = chain.clone().append_final_block(&[]);
    assert_encoding("final_block", &final_block);
    let header = final_block.block.header.header().clone();
    assert_golden(
        "seed_input",
        compute_seed_input(
            Rules::V1,
            &chain.chain.id(),
            &header.context(),
            header.incarnation,
            &chain.head.header.seed(),
        ),
    );
    let mut draw = vec![0; 40];
    derive_draw(&header.seed(), &transaction.id(), 1, &mut draw);
    assert_golden("second_draw", &draw);

    let events = vec![Event {
        contract: parse_name("arcade"),
        name: parse_name("jackpot"),
        data: vec![7],
    }];
    let receipt = Receipt {
        error_code: None,
        fuel: 1,
        cpu_us: 2,
        scaled_usage: 3,
        inputs: vec![Input::Time(4), Input::Cpu(5), Input::Random(draw)],
        return_value: vec![6],
        events,
        ..Receipt::default()
    };
    assert_encoding("receipt", &receipt);
    let header = BlockHeader {
        next_epoch: Some(Arc::clone(&chain.head.epoch)),
        ..header
    };
    assert_encoding(
        "block_with_every_field",
        &sign_block(
            &chain.chain,
            header,
            vec![BlockEntry {
                transaction,
                receipt: receipt.into(),
            }],
            &chain.get_leader_keys(),
        ),
    );
}

#[test]
fn error_code_indexes_are_stable() {
    use ErrorCode::*;
    let codes = vec![
        AllowanceExceeded,
        ArithmeticOverflow,
        CpuExceeded {
            checkpoint_index: 1,
        },
        ReservationExceeded,
        Aborted {
            contract: parse_name("arcade"),
            code: 2,
        },
        Unreachable,
        MemoryOutOfBounds,
        InvalidArithmetic,
        InvalidIndirectCall,
        StackOverflow,
        CallDepthExceeded,
        ReentrantCall,
        DrawWithoutReservation,
        NestedDraw,
        CallAfterDraw,
        SeedUnavailable,
        RowLimitExceeded,
        DataLimitExceeded,
        EventLimitExceeded,
        InputLimitExceeded,
        QuotaExceeded,
        UnknownContract,
        UnknownAction,
        InvalidArguments,
        Unauthorized,
        AccountExists,
        UnknownAccount,
        InvalidModule,
        DeploymentTooSoon,
    ];
    assert_encoding("error_codes", &codes);
}

#[test]
fn system_action_arguments_are_stable() {
    use SystemAction::*;
    let (account, key) = (parse_name("alice"), derive_full_key("alice"));
    let actions = [
        CreateAccount {
            name: account,
            keys: vec![key.clone()],
            threshold: 1,
            allowance_us: 2,
            used_us: 3,
        },
        SetAllowance {
            account,
            allowance_us: 4,
        },
        SetQuota {
            account,
            storage_quota_bytes: 5,
        },
        SetDeployPermission {
            account,
            can_deploy: true,
        },
        SetKeys {
            account,
            keys: vec![key.clone()],
            threshold: 1,
        },
        AddKey {
            key: create_session_key(),
        },
        RemoveKey {
            public_key: key.public_key.id,
        },
        Deploy {
            code: MODULE.to_vec(),
        },
        ScheduleEpoch {
            activation_height: 6,
            protocol_version: 1,
            producers: vec![create_producer("p0")],
            parameters: PARAMETERS,
        },
    ];
    assert_encoding(
        "system_actions",
        &Vec::from_iter(
            actions
                .iter()
                .map(|action| (action.name(), action.encode_args())),
        ),
    );
    for action in actions {
        assert_eq!(
            SystemAction::from_json(action.name().as_str(), &action.to_json()).unwrap(),
            action
        );
        assert_eq!(
            SystemAction::decode(&action.name(), &action.encode_args()),
            Ok(action)
        );
    }
}

/// The receipts include the fuel at each trap, and must not depend on the build profile, the
/// engine's version or the backtrace settings.
#[test]
fn receipts_of_every_trap_are_stable() {
    let mut genesis = create_fixed_genesis();
    let code = wat::parse_str(include_str!("traps.wat")).unwrap();
    for name in ('a'..='i').map(|letter| parse_name(&letter.to_string())) {
        genesis.accounts.push(GenesisAccount {
            name,
            storage_quota_bytes: 1_000,
            ..genesis.accounts[0].clone()
        });
        genesis.contracts.push(GenesisContract {
            name,
            code: code.clone(),
            rows: Vec::new(),
        });
    }
    let mut chain = TestChain::new(&genesis);
    let cases = [
        ("unreachable", "", Some(ErrorCode::Unreachable)),
        ("load", "", Some(ErrorCode::MemoryOutOfBounds)),
        ("divide", "", Some(ErrorCode::InvalidArithmetic)),
        ("truncate", "", Some(ErrorCode::InvalidArithmetic)),
        ("call_null", "", Some(ErrorCode::InvalidIndirectCall)),
        ("recurse", "", Some(ErrorCode::StackOverflow)),
        ("forward", "ba", Some(ErrorCode::ReentrantCall)),
        ("forward", "bcdefghi", Some(ErrorCode::CallDepthExceeded)),
        ("return_nan", "", None),
    ];
    let receipts = cases.map(|(action, args, expected)| {
        let transaction = chain.create_transaction("player0", "a", action, args.into());
        let receipt = chain.run_transaction(transaction);
        assert_eq!(receipt.error_code, expected, "{action}");
        receipt
    });
    assert_encoding("trap_receipts", &receipts);
}

#[test]
fn transaction_format_3_is_stable() {
    let chain = TestChain::new(&create_fixed_genesis());
    let transaction = Transaction {
        sender: parse_name("player0"),
        contract: parse_name("arcade"),
        action: parse_name("raid"),
        args: vec![1, 0, 0, 0],
        max_cpu_us: 1_000,
        expiry_slot: 3_600_000_000,
        salt: 0x1122_3344_5566_7788,
        options: TransactionOptions {
            draw: None,
            sponsor: Some(parse_name("arcade")),
            abi_fingerprint: Some(AbiFingerprint([1, 2, 3, 4, 5, 6, 7, 8])),
            incarnation: Some(2),
            leading_calls: Box::default(),
        },
    };
    let signed = chain.sign_transaction(transaction.clone());
    assert_encoding("v5_signed_transaction", &signed);
    assert_golden("v5_transaction_id", signed.id().0);
    assert_eq!(transaction.compute_id(), signed.id());

    let call_count_offset = 1 + get_encoded_length(&transaction.sender);
    for (offset, value, expected) in [
        (0, 6, "unsupported format version 6, expected 1 to 5"),
        (
            call_count_offset,
            0,
            "transaction has 0 calls, expected 1 to 8",
        ),
        (
            call_count_offset,
            9,
            "transaction has 9 calls, expected 1 to 8",
        ),
    ] {
        let mut bytes = encode(&transaction);
        bytes[offset] = value;
        let error = decode::<Transaction>(&bytes).unwrap_err();
        assert_eq!(error.to_string(), expected);
    }
}

#[test]
fn changes_of_version_5_are_stable() {
    let (account, key) = (parse_name("alice"), create_session_key());
    let action = SystemAction::SetKeys {
        account,
        keys: vec![key],
        threshold: 1,
    };
    let mut slots = ChangeSlots::from_creation(1);
    slots.record_change(&action, Name::OPERATOR, &Account::default(), 2, 1);
    let entry = [&state_key::change_slots(&account)[..], &encode(&slots)];
    assert_golden("v5_change_slots", entry.concat());
    let base = Some(AccountBase::ObservedSlot(3));
    let request = SystemRequest { action, base };
    assert_golden("v5_set_keys", request.encode_args());
    assert_eq!(request.to_json()["observed_slot"], 3);
    assert_eq!(
        SystemRequest::from_json("set_keys", &request.to_json()).unwrap(),
        request
    );
    let receipt = Receipt {
        error_code: Some(ErrorCode::TooManyKeys),
        resource_us: 4,
        has_overdraft: true,
        ..Receipt::default()
    };
    assert_encoding("v5_overdraft_receipt", &receipt);
}

#[test]
fn digests_of_owed_calls_are_stable() {
    let name = parse_name("alice");
    let receipts = [1, 2].map(|argument| CallReceipt {
        call: DeferredCall {
            contract: name,
            action: parse_name("pay"),
            args: vec![argument],
        },
        error_code: None,
        fuel: 0,
        event_count: 0,
    });
    let digest = OwedCallDigest {
        version: Version,
        debtor: parse_name("arcade"),
        sender: name,
        height: 3,
        calls_hash: CallProof::hash_calls(&receipts),
        owed_mask: 2,
    };
    let id = CallId::new(TransactionId([4; 32]), 1);
    let entry = [
        &state_key::owed_call_digest(&id.transaction_id())[..],
        &encode(&digest),
    ];
    assert_golden("v5_owed_call_digest", entry.concat());
    let proof = encode(&CallProof::new(&receipts, 1).unwrap());
    assert_golden(
        "v5_retry_call",
        SystemAction::RetryCall { id, proof }.encode_args(),
    );
}

#[test]
fn formats_of_version_2_are_stable() {
    let chain = TestChain::new(&create_fixed_genesis());
    let (account, contract) = (parse_name("alice"), parse_name("arcade"));
    let mut transaction = chain.create_transaction("player0", "arcade", "raid", vec![1, 0, 0, 0]);
    transaction.options = TransactionOptions {
        draw: None,
        sponsor: Some(contract),
        abi_fingerprint: Some(AbiFingerprint([1, 2, 3, 4, 5, 6, 7, 8])),
        incarnation: None,
        leading_calls: Box::default(),
    };
    assert_encoding(
        "v2_signed_transaction",
        &chain.sign_transaction(transaction),
    );

    let receipt = Receipt {
        fuel: 1,
        cpu_us: 2,
        scaled_usage: 3,
        resource_us: 4,
        cold_key_count: 5,
        ..Receipt::default()
    };
    assert_eq!(get_encoded_length(&receipt) as u64, Receipt::EMPTY_BYTES);
    let codes = [
        ErrorCode::TimeExceeded {
            checkpoint_index: 6,
        },
        ErrorCode::ResourcesExceeded,
        ErrorCode::AbiMismatch,
        ErrorCode::ContractPaused,
        ErrorCode::RoleLimitExceeded,
        ErrorCode::StaleEpochChange,
    ];
    assert_encoding("v2_error_codes", &codes);
    let failed_calls = vec![FailedCall {
        index: 7,
        error_code: ErrorCode::Unreachable,
    }];
    let receipts = [
        Receipt {
            failed_calls,
            ..receipt.clone()
        },
        Receipt {
            error_code: Some(codes[1]),
            ..receipt
        },
    ];
    assert_encoding("v2_receipts", &receipts);

    let role = Role {
        can_create_accounts: true,
        can_recover: false,
        max_allowance_us: 8,
        can_ban: false,
        can_pause: true,
        actions_per_day: 9,
        can_raise_allowances: false,
    };
    let sponsorship = Some(Sponsorship {
        calls: contract.into(),
        player_allowance_us: 10,
    });
    let record = chain.get_account("player0");
    let record = Account {
        is_banned: true,
        unpaid_us: 11,
        role: Some(Box::new(RoleGrant {
            role,
            window: record.window,
        })),
        sponsorship: sponsorship.clone(),
        ..record
    };
    assert_encoding("v2_account", &record);
    let versions = vec![ContractVersion {
        activation_slot: 12,
        code_hash: Hash::of_bytes(MODULE),
    }];
    assert_encoding(
        "v2_contract",
        &ContractRecord {
            latest_deployment_slot: 13,
            versions,
            is_paused: true,
        },
    );
    assert_golden(
        "v2_sponsored_usage_key",
        state_key::sponsored_usage(&contract, &account),
    );

    let producers = vec![create_producer("p0")];
    let actions = [
        SystemAction::ChangeEpoch {
            draw_keys: None,
            base: compute_epoch_base(2, &producers, &PARAMETERS, Some(&chain.head.epoch)),
            activation_height: 14,
            protocol_version: 2,
            producers,
            parameters: PARAMETERS,
        },
        SystemAction::SetRole {
            account,
            role: Some(role),
        },
        SystemAction::SetBanned {
            account,
            is_banned: true,
        },
        SystemAction::SetPaused {
            contract,
            is_paused: true,
        },
        SystemAction::SetSponsorship { sponsorship },
    ];
    assert_encoding(
        "v2_system_actions",
        &actions
            .each_ref()
            .map(|action| (action.name(), action.encode_args())),
    );
    for action in actions {
        let name = action.name();
        assert_eq!(
            SystemAction::from_json(name.as_str(), &action.to_json()).unwrap(),
            action
        );
        assert_eq!(
            SystemAction::decode(&name, &action.encode_args()),
            Ok(action)
        );
    }
}

/// A second encoding of one value would give one transaction two ids.
#[test]
fn format_2_without_a_new_field_does_not_decode() {
    let chain = TestChain::default();
    let extend =
        |bytes: Vec<u8>, zero_count: usize| [&[2], &bytes[1..], &vec![0; zero_count][..]].concat();
    let transaction = encode(&chain.create_script("player0", &[]));
    let errors = [
        decode::<Transaction>(&extend(transaction, 2)).unwrap_err(),
        decode::<Receipt>(&extend(encode(&Receipt::default()), 12)).unwrap_err(),
        decode::<Account>(&extend(encode(&Account::default()), 11)).unwrap_err(),
        decode::<ContractRecord>(&extend(encode(&ContractRecord::default()), 1)).unwrap_err(),
    ];
    for error in errors {
        assert!(
            error.to_string().contains("sets none of its fields"),
            "{error}"
        );
    }
}

#[test]
fn formats_of_version_3_are_stable() {
    let (debtor, sender) = (parse_name("duel"), parse_name("player0"));
    let id = CallId::new(TransactionId([5; 32]), 1);
    let call = DeferredCall {
        contract: parse_name("token"),
        action: parse_name("pay"),
        args: vec![1, 2],
    };
    let calls =
        [(None, 1), (Some(ErrorCode::ArithmeticOverflow), 0)].map(|(error_code, event_count)| {
            CallReceipt {
                call: call.clone(),
                error_code,
                fuel: 3,
                event_count,
            }
        });
    let event = Event {
        contract: call.contract,
        name: parse_name("paid"),
        data: vec![4],
    };
    let receipts = [
        Receipt {
            events: vec![event],
            resource_us: 6,
            calls: calls.into(),
            ..Receipt::default()
        },
        Receipt {
            error_code: Some(ErrorCode::CallNotOwed),
            ..Receipt::default()
        },
    ];
    assert_encoding("v3_receipts", &receipts);
    let record = OwedCall {
        version: Version,
        debtor,
        sender,
        height: 7,
        call,
        error_code: ErrorCode::ContractPaused,
    };
    assert_encoding("v3_owed_call", &record);
    let keys = [
        state_key::owed_call(&id),
        state_key::sponsored_unpaid(&debtor, &sender),
    ];
    assert_encoding("v3_state_keys", &keys.map(Vec::from));
    let action = SystemAction::CancelCall { id };
    assert_encoding(
        "v3_cancel_call",
        &(
            action.name(),
            action.encode_args(),
            Vec::from(state_key::cancelled_call(&id)),
        ),
    );
    let role = Some(Role {
        can_recover: true,
        max_allowance_us: 8,
        actions_per_day: 9,
        ..Role::default()
    });
    let actions = [
        SystemAction::RetryCall {
            id,
            proof: Vec::new(),
        },
        SystemAction::SetRole {
            account: sender,
            role,
        },
    ];
    assert_encoding(
        "v3_system_actions",
        &actions.map(|action| (action.name(), action.encode_args())),
    );

    let compute_input = |rules, view, slot| {
        let context = BlockContext {
            epoch: 1,
            view,
            parent_view: 10,
            slot,
        };
        compute_seed_input(
            rules,
            &Hash([1; 32]),
            &context,
            Default::default(),
            &Hash([2; 32]),
        )
    };
    assert_golden("v3_resumed_seed_input", compute_input(Rules::V3, 43, 11));
    assert_ne!(
        compute_input(Rules::V3, 43, 11),
        compute_input(Rules::V3, 43, 12)
    );
    assert_eq!(
        compute_input(Rules::V3, 42, 11),
        compute_input(Rules::V2, 42, 12)
    );
    assert_eq!(
        compute_input(Rules::V2, 43, 11),
        compute_input(Rules::V2, 43, 12)
    );
}

#[test]
fn formats_of_version_4_are_stable() {
    let (account, key) = (parse_name("alice"), derive_full_key("alice"));
    let action = SystemAction::SetKeys {
        account,
        keys: vec![key.clone()],
        threshold: 1,
    };
    let record = Account {
        threshold: 2,
        keys: vec![derive_full_key("bob"), key.clone()],
        ..Account::default()
    };
    let revision = AccountRevision {
        revocation_count: 5,
        recovery_count: 3,
        revoked_key_count: 2,
        deployment_count: 6,
        pause_count: 7,
        restriction_counts: [8, 9, 10, 11, 12, 13],
        revoked_keys: vec![key.public_key.id],
    };
    let entry = [
        &state_key::account_revision(&account)[..],
        &encode(&revision),
    ];
    assert_golden("v4_account_revision", entry.concat());
    assert_golden(
        "v4_recovery_base",
        action
            .compute_account_base(Name::OPERATOR, &record, &revision)
            .0,
    );
    let base = Some(AccountBase::Digest(
        action.compute_account_base(account, &record, &revision),
    ));
    assert_golden("v4_set_keys", SystemRequest { action, base }.encode_args());
    assert_golden(
        "v4_owed_bytes_key",
        state_key::owed_bytes(&parse_name("arcade"), &account),
    );
    assert_eq!(
        state_key::total_owed_bytes(&parse_name("arcade")),
        b"\x0d\x06arcade"[..]
    );
    assert_eq!(encode(&ErrorCode::StaleAccountChange), [36]);
}
