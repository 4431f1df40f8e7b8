//! Version 1 keeps its rules, and a chain moves from it to version 2.

use meterchain_chain::MAX_ACCOUNT_KEYS;
use meterchain_chain::records::{ROW_OVERHEAD_BYTES, compute_code_bytes, read_epoch};
use meterchain_testkit::Step::*;
use meterchain_testkit::{Mix, TestChain, Workload, create_producer, parse_name};
use meterchain_types::*;

use crate::support::*;

fn create_change(
    chain: &TestChain,
    activation_height: u64,
    producers: Vec<Producer>,
) -> SystemAction {
    let epoch = &chain.head.epoch;
    let scheduled = read_epoch(&chain.head.state, epoch.epoch + 1).unwrap();
    SystemAction::ChangeEpoch {
        draw_keys: None,
        base: compute_epoch_base(
            epoch.protocol_version,
            &epoch.producers,
            &epoch.parameters,
            scheduled.as_ref(),
        ),
        activation_height,
        protocol_version: epoch.protocol_version,
        producers,
        parameters: epoch.parameters.clone(),
    }
}

/// The contract engine pins its own limits and prices.
#[test]
fn limits_of_version_1_are_stable() {
    assert_eq!(
        [
            MAX_TRANSACTION_BYTES,
            MAX_AUTHORIZATIONS,
            MAX_ACCOUNT_KEYS,
            MAX_PRODUCERS,
            ContractRecord::MAX_VERSIONS,
            Name::MAX_LENGTH
        ],
        [589_824, 16, 32, 128, 1_024, 32]
    );
    assert_eq!(
        [
            SLOT_DURATION_US,
            MAX_LIFETIME_SLOTS,
            WINDOW_SLOTS,
            PRECISION,
            MAX_BLOCK_BYTES,
            ROW_OVERHEAD_BYTES
        ],
        [500_000, 600, 172_800, 1_000, 64 << 20, 64]
    );
    assert_eq!(
        (SEED_HISTORY_LENGTH, compute_code_bytes(&[])),
        (172_800, 128)
    );

    // They decide whether an old `schedule_epoch` action succeeds.
    let base = serde_json::json!({
        "min_fuel_per_us": 2_000, "max_fuel_per_us": 32_000, "min_transaction_cpu_us": 10, "max_transaction_cpu_us": 200_000,
        "fuel_per_slot": 1_000_000_000, "max_block_bytes": 1 << 20, "deployment_delay_slots": 10,
    });
    for (name, minimum, maximum) in [
        ("max_fuel_per_us", 2_000, 32_000),
        ("min_transaction_cpu_us", 1, 200_000),
        ("max_transaction_cpu_us", 1_000, 500_000),
        ("fuel_per_slot", 400_000_000, 1_u64 << 44),
        ("max_block_bytes", 1 << 20, 64 << 20),
        ("deployment_delay_slots", 1, 172_800),
    ] {
        let validity = [minimum - 1, minimum, maximum, maximum + 1].map(|value| {
            let mut values = base.clone();
            values[name] = value.into();
            serde_json::from_value::<Parameters>(values)
                .unwrap()
                .validate()
                .is_ok()
        });
        assert_eq!(validity, [false, true, true, false], "{name}");
    }
}

#[test]
fn version_1_knows_nothing_of_version_2() {
    let mut chain = TestChain::with_rules(Rules::V1);
    let account = parse_name("player0");
    for action in [
        create_change(&chain, 0, chain.head.epoch.producers.clone()),
        SystemAction::SetRole {
            account,
            role: None,
        },
        SystemAction::SetBanned {
            account,
            is_banned: true,
        },
        SystemAction::SetPaused {
            contract: parse_name("arcade"),
            is_paused: true,
        },
        SystemAction::SetSponsorship { sponsorship: None },
    ] {
        let receipt = chain.run_system_action("operator", &action);
        assert_eq!(receipt.error_code, Some(ErrorCode::UnknownAction));
    }

    // The bill ignores the size, and a reservation needs its whole ceiling.
    let padded = Transaction {
        max_cpu_us: 10,
        ..chain.create_transaction("player0", "arcade", "roll", vec![0; 500_000])
    };
    assert_eq!(chain.run_transaction(padded).cpu_us, 10);
    let receipt = build_script_block(&chain, &[Reserve(300_000)], 150).entries[0]
        .receipt
        .clone();
    assert_eq!(receipt.error_code, Some(ErrorCode::ReservationExceeded));

    let block = build_script_block(&chain, &[SetRow(1)], 5_000);
    assert_eq!(encode(&block.entries[0].receipt)[0], 0);
    assert_eq!(
        check_edited(&chain, &block, |_, entries| entries[0]
            .receipt
            .resource_us = 1),
        Err("R10")
    );
    for options in [
        TransactionOptions {
            draw: None,
            sponsor: Some(account),
            abi_fingerprint: None,
            incarnation: None,
            leading_calls: Box::default(),
        },
        TransactionOptions {
            draw: None,
            sponsor: None,
            abi_fingerprint: Some(AbiFingerprint::ZERO),
            incarnation: None,
            leading_calls: Box::default(),
        },
    ] {
        let transaction = chain.sign_transaction(Transaction {
            options,
            ..block.entries[0].transaction.body().clone()
        });
        assert_eq!(
            chain
                .head
                .check_admission(&transaction)
                .unwrap()
                .unwrap_err()
                .code(),
            "malformed"
        );
        assert_eq!(
            check_edited(&chain, &block, |_, entries| entries[0].transaction =
                transaction),
            Err("R2")
        );
    }
}

#[test]
fn transactions_signed_under_version_1_run_once_after_the_upgrade() {
    let genesis = TestChain::with_rules(Rules::V1);
    let mut chain = genesis.clone();
    let upgrade = SystemAction::ScheduleEpoch {
        activation_height: 4,
        protocol_version: Rules::V2.version,
        producers: chain.head.epoch.producers.clone(),
        parameters: chain.head.epoch.parameters.clone(),
    };
    let mut workload = Workload::new(Mix::Arcade, 8, 1);
    let transactions = Vec::from_iter((0..250).map(|_| {
        let transaction = workload.create_transaction(&chain);
        let max_cpu_us = suggest_limit(&chain, &transaction);
        chain.sign_transaction(Transaction {
            max_cpu_us,
            ..transaction
        })
    }));
    let mut blocks = vec![chain.append_block(&[
        chain.sign_transaction(chain.create_system_transaction("operator", &upgrade)),
    ])];
    for end_index in [50, 100, 150, 200, 250] {
        chain = create_slow_producer(&chain);
        let block = chain.append_block(&transactions[..end_index]);
        assert_eq!(block.entries.len(), 50);
        for entry in block.entries.iter() {
            let has_new_rules = block.header.height >= 4;
            assert_eq!(
                (entry.receipt.error_code, entry.receipt.resource_us > 0),
                (None, has_new_rules)
            );
        }
        blocks.push(block);
    }
    let mut replica = genesis;
    blocks
        .iter()
        .for_each(|block| replica.apply_block(block).unwrap());
    assert_eq!(replica.head.header, chain.head.header);
}

#[test]
fn epoch_change_fails_once_its_base_has_changed() {
    let mut chain = TestChain::default();
    let original = chain.head.epoch.producers.clone();
    let replaced = ["p0", "p1", "p2", "p9"].map(create_producer).to_vec();
    let prepared = create_change(&chain, 0, original.clone());
    let run_change = |chain: &mut TestChain, action: &SystemAction| {
        chain.run_system_action("operator", action).error_code
    };

    // A scheduled change counts, and so does an active one.
    let replacement = create_change(&chain, 4, replaced);
    assert_eq!(run_change(&mut chain, &replacement), None);
    assert_eq!(
        run_change(&mut chain, &prepared),
        Some(ErrorCode::StaleEpochChange)
    );
    let cancellation = create_change(&chain, 0, original.clone());
    assert_eq!(run_change(&mut chain.clone(), &cancellation), None);
    advance_slots(&mut chain, 1);
    assert_eq!(chain.head.epoch.epoch, 1);
    for action in [&prepared, &cancellation] {
        assert_eq!(
            run_change(&mut chain, action),
            Some(ErrorCode::StaleEpochChange)
        );
    }
    assert_ne!(chain.head.epoch.producers, original);
    let current = create_change(&chain, 0, original.clone());
    assert_eq!(
        chain.run_system_action("player0", &current).error_code,
        Some(ErrorCode::Unauthorized)
    );
    assert_eq!(
        (
            run_change(&mut chain, &current),
            &chain.head.epoch.producers
        ),
        (None, &original)
    );
}

#[test]
fn only_version_3_keeps_the_operators_order_of_producers() {
    for rules in [Rules::V2, Rules::V3] {
        let mut genesis = meterchain_testkit::create_genesis(4, 1);
        genesis.protocol_version = rules.version;
        genesis
            .producers
            .sort_by_key(|producer| std::cmp::Reverse(producer.public_key));
        let mut expected = genesis.producers.clone();
        if rules == Rules::V2 {
            expected.reverse();
        }
        let mut chain = TestChain::new(&genesis);
        assert_eq!(chain.head.epoch.producers, expected);
        let change = create_change(&chain, 0, genesis.producers);
        chain.run_system_action("operator", &change);
        let epoch = &chain.head.epoch;
        assert_eq!((epoch.epoch, &epoch.producers), (1, &expected));
        let voter =
            epoch.list_voters()[epoch.get_voter_index(epoch.get_regular_leader(0).unwrap())];
        assert_eq!(*voter, expected[1]);
    }
}
