//! A call after a draw is a transaction of its own, which stays owed until it succeeds.

use meterchain_chain::records::{
    OwedRecord, compute_code_bytes, list_owed_calls, read_cancellation_height, read_owed_bytes,
    read_owed_call, read_storage_usage, read_total_owed_bytes,
};
use meterchain_testkit::Step::{self, *};
use meterchain_testkit::{TestChain, compile_probe, derive_full_key, parse_name};
use meterchain_types::*;

use crate::support::*;

const DRAW: [Step; 2] = [Reserve(2_000_000), Draw(1)];

fn set_paused(chain: &mut TestChain, contract: &str, is_paused: bool) {
    let contract = parse_name(contract);
    let action = SystemAction::SetPaused {
        contract,
        is_paused,
    };
    assert_eq!(
        chain.run_system_action("operator", &action).error_code,
        None
    );
}

/// Returns the bytes that count against the quota of `probe`, and against the limit of `player0` there.
fn get_counted_bytes(chain: &TestChain) -> [u64; 2] {
    let (state, debtor) = (&chain.head.state, parse_name("probe"));
    let owed_bytes = read_owed_bytes(state, &debtor, &parse_name("player0"));
    [read_storage_usage(state, &debtor), owed_bytes].map(Result::unwrap)
}

fn get_storage_usage(chain: &TestChain) -> u64 {
    get_counted_bytes(chain).iter().sum()
}

/// Draws, calls `steps` in `callee`, and returns the id of that call with the receipt.
fn play_with_call(chain: &mut TestChain, steps: &[Step]) -> (CallId, Receipt) {
    let script = [&DRAW[..], &create_call(steps), &[SetRow(1)]].concat();
    let transaction = sign_script(chain, &script, 5_000);
    let id = CallId::new(transaction.id(), 0);
    let block = chain.append_block(&[transaction]);
    (id, block.entries[0].receipt.clone().into())
}

fn sign_retry(chain: &TestChain, sender: &str, id: CallId) -> SignedTransaction {
    chain.sign_transaction(Transaction {
        max_cpu_us: 5_000,
        ..chain.create_system_transaction(
            sender,
            &SystemAction::RetryCall {
                id,
                proof: Vec::new(),
            },
        )
    })
}

fn retry_call(chain: &mut TestChain, id: CallId) -> Receipt {
    let block = chain.append_block(&[sign_retry(chain, "player1", id)]);
    block.entries[0].receipt.clone().into()
}

#[test]
fn each_call_has_its_own_outcome_fuel_and_events() {
    let mut chain = TestChain::default();
    let calls = [
        create_call(&[SetRow(1), EmitEvent, EmitEvent]),
        create_call(&[RemoveRow(1), EmitEvent, Abort(7)]),
        create_call(&[SetRow(2), Overflow]),
        create_call(&[EmitEvent]),
    ];
    let receipt = chain.run_script(&[&DRAW[..], &calls.concat(), &[EmitEvent]].concat());
    let results = (receipt.iter_calls()).map(|(_, call, events)| (call.outcome(), events.len()));
    let expected = [
        (Outcome::Executed, 2),
        (Outcome::Failed, 0),
        (Outcome::Rejected, 0),
        (Outcome::Executed, 1),
    ];
    assert_eq!(Vec::from_iter(results), expected);
    assert_eq!((receipt.error_code, receipt.events.len()), (None, 4));
    assert!(
        receipt
            .calls
            .iter()
            .all(|call| (1..receipt.fuel).contains(&call.fuel))
    );
    assert_eq!(
        [1, 2].map(|key| has_row(&chain, "callee", key)),
        [true, false]
    );
    let owed_calls = list_owed_calls(&chain.head.state, None, 10).unwrap();
    assert_eq!(
        Vec::from_iter(owed_calls.iter().map(|(id, _)| id.index())),
        [1, 2]
    );
}

#[test]
fn no_callee_cancels_the_draw_and_every_failure_stays_owed() {
    let callee_quota = u64::from(compute_code_bytes(&compile_probe())) + 100;
    let base = TestChain::with_genesis(|genesis| {
        genesis.accounts.last_mut().unwrap().storage_quota_bytes = callee_quota;
    });
    let cases: [(&[Step], &str); 8] = [
        (&[Abort(1)], "aborted"),
        (&[Trap], "unreachable"),
        (&[Overflow], "arithmetic_overflow"),
        (&[Reserve(1 << 40), Loop(u64::MAX)], "reservation_exceeded"),
        (&[Draw(1)], "nested_draw"),
        (&[SetRow(3), GetNextKey(0)], "quota_exceeded"),
        (&[ReadSeed(u64::MAX)], "seed_unavailable"),
        (&[CallNested(0)], "reentrant_call"),
    ];
    for (steps, expected) in cases {
        let mut chain = base.clone();
        let (id, receipt) = play_with_call(&mut chain, &[&[SetRow(2), EmitEvent], steps].concat());
        assert_eq!(
            (receipt.error_code, receipt.events.len()),
            (None, 0),
            "{expected}"
        );
        assert!(has_row(&chain, "probe", 1) && !has_row(&chain, "callee", 2));
        let record = read_owed_call(&chain.head.state, &id).unwrap().unwrap();
        assert_eq!(record.error_code.as_str(), expected);

        let receipt = retry_call(&mut chain, id);
        assert!(receipt.error_code.is_some() && !has_row(&chain, "callee", 2));
        assert_eq!(
            read_owed_call(&chain.head.state, &id).unwrap(),
            Some(record)
        );
    }
}

#[test]
fn retry_that_overflows_is_rejected_and_writes_nothing() {
    let mut chain = TestChain::default();
    let (id, _) = play_with_call(&mut chain, &[SetRow(2), Overflow]);
    let root = chain.head.state.root();
    let receipt = retry_call(&mut chain, id);
    assert_eq!(receipt.error_code, Some(ErrorCode::ArithmeticOverflow));
    assert_eq!((receipt.charged_us(), chain.head.state.root()), (0, root));
}

#[test]
fn anyone_retries_and_the_call_runs_only_once() {
    let mut chain = TestChain::default();
    chain.run_script(&[SetRow(1)]);
    let usage_bytes = get_storage_usage(&chain);
    set_paused(&mut chain, "callee", true);
    let (id, receipt) = play_with_call(&mut chain, &[SetRow(2), EmitEvent]);
    assert_eq!(receipt.calls[0].error_code, Some(ErrorCode::ContractPaused));
    assert!(
        get_storage_usage(&chain) > usage_bytes + 100,
        "the record is counted"
    );
    assert_eq!(
        retry_call(&mut chain, id).error_code,
        Some(ErrorCode::ContractPaused)
    );

    set_paused(&mut chain, "callee", false);
    set_paused(&mut chain, "probe", true);
    assert_eq!(
        retry_call(&mut chain, id).error_code,
        Some(ErrorCode::ContractPaused)
    );
    set_paused(&mut chain, "probe", false);

    let retries = ["player1", "player2"].map(|sender| sign_retry(&chain, sender, id));
    let block = chain.append_block(&retries);
    let results =
        (block.entries.iter()).map(|entry| (entry.receipt.error_code, entry.receipt.events.len()));
    assert_eq!(
        Vec::from_iter(results),
        [(None, 1), (Some(ErrorCode::CallNotOwed), 0)]
    );
    assert!(has_row(&chain, "callee", 2));
    assert_eq!(get_storage_usage(&chain), usage_bytes);
}

#[test]
fn only_the_operator_cancels_a_call_which_frees_the_quota_and_never_runs() {
    let mut chain = TestChain::default();
    chain.run_script(&[SetRow(1)]);
    let usage_bytes = get_storage_usage(&chain);
    set_paused(&mut chain, "callee", true);
    let (id, _) = play_with_call(&mut chain, &[SetRow(2)]);
    set_paused(&mut chain, "callee", false);
    set_paused(&mut chain, "probe", true);
    let action = SystemAction::CancelCall { id };
    for (sender, expected) in [
        ("probe", Some(ErrorCode::Unauthorized)),
        ("player0", Some(ErrorCode::Unauthorized)),
        ("operator", None),
        ("operator", Some(ErrorCode::CallNotOwed)),
    ] {
        assert_eq!(
            chain.run_system_action(sender, &action).error_code,
            expected
        );
    }
    assert_eq!(
        read_cancellation_height(&chain.head.state, &id).unwrap(),
        Some(chain.head.header.height - 1)
    );
    assert_eq!(get_storage_usage(&chain), usage_bytes);
    set_paused(&mut chain, "probe", false);
    assert_eq!(
        retry_call(&mut chain, id).error_code,
        Some(ErrorCode::CallNotOwed)
    );
    assert!(!has_row(&chain, "callee", 2));

    let receipt = TestChain::with_rules(Rules::V2).run_system_action("operator", &action);
    assert_eq!(receipt.error_code, Some(ErrorCode::UnknownAction));
}

#[test]
fn retry_has_the_sender_and_the_caller_of_the_first_attempt() {
    let mut chain = TestChain::default();
    let callee = r#"(module
        (import "meterchain" "get_sender" (func $get_sender (param i32 i32) (result i32)))
        (import "meterchain" "get_caller" (func $get_caller (param i32 i32) (result i32)))
        (import "meterchain" "emit_event" (func $emit_event (param i32 i32 i32 i32)))
        (memory 1)
        (func (export "run")
            (call $emit_event (i32.const 0) (call $get_sender (i32.const 0) (i32.const 32))
                (i32.const 32) (call $get_caller (i32.const 32) (i32.const 32)))))"#;
    let (id, _) = play_with_call(&mut chain, &[Trap]);
    deploy_module(&mut chain, "callee", callee);
    let event = retry_call(&mut chain, id).events.remove(0);
    assert_eq!(
        (event.name.as_str(), &event.data[..]),
        ("player0", &b"probe"[..])
    );
}

#[test]
fn retry_has_the_limit_of_a_contract_call_and_needs_version_3() {
    let mut chain = TestChain::default();
    let retry = SystemAction::RetryCall {
        id: CallId::ZERO,
        proof: Vec::new(),
    };
    let transaction = chain.sign_transaction(Transaction {
        max_cpu_us: chain.head.epoch.parameters.max_transaction_cpu_us + 1,
        ..chain.create_system_transaction("player0", &retry)
    });
    let refusal = chain.head.check_admission(&transaction).unwrap();
    assert_eq!(refusal.unwrap_err().code(), "invalid_max_cpu");
    chain = TestChain::with_rules(Rules::V2);
    assert_eq!(
        retry_call(&mut chain, CallId::ZERO).error_code,
        Some(ErrorCode::UnknownAction)
    );
}

#[test]
fn producer_that_is_out_of_time_ends_only_the_calls() {
    let chain = create_slow_producer(&TestChain::default());
    let calls = [create_call(&[Loop(300_000)]), create_call(&[SetRow(2)])].concat();
    let script = [&[Reserve(4_000_000), Draw(1)][..], &calls, &[SetRow(1)]].concat();
    let block = build_script_block(&chain, &script, 5_000);
    let BlockEntry {
        transaction,
        receipt,
    } = &block.entries[0];
    let codes = receipt
        .iter_failed_calls()
        .map(|call| call.error_code.as_str());
    assert_eq!(Vec::from_iter(codes), ["time_exceeded"; 2]);
    assert_eq!((receipt.error_code, receipt.calls[1].fuel), (None, 0));

    let mut replica = TestChain::default();
    replica.apply_block(&block).unwrap();
    assert!(has_row(&replica, "probe", 1) && !has_row(&replica, "callee", 2));
    assert_eq!(
        retry_call(&mut replica, CallId::new(transaction.id(), 1)).error_code,
        None
    );
    assert!(has_row(&replica, "callee", 2));
}

#[test]
fn r10_covers_every_field_of_a_call() {
    let chain = TestChain::default();
    let script = [&DRAW[..], &create_call(&[EmitEvent]), &create_call(&[Trap])].concat();
    let block = build_script_block(&chain, &script, 5_000);
    let edits: [fn(&mut Vec<CallReceipt>); 7] = [
        |calls| drop(calls.pop()),
        |calls| calls[0].error_code = Some(ErrorCode::Unreachable),
        |calls| {
            calls[0].error_code = Some(ErrorCode::TimeExceeded {
                checkpoint_index: 9,
            })
        },
        |calls| calls[0].event_count = 0,
        |calls| calls[0].fuel += 1,
        |calls| calls[1].error_code = None,
        |calls| calls[1].call.args.clear(),
    ];
    assert_eq!(get_verdict(&chain, &block), Ok(()));
    for edit in edits {
        let verdict = check_edited(&chain, &block, |_, entries| {
            edit(&mut entries[0].receipt.calls)
        });
        assert_eq!(verdict, Err("R10"));
    }
}

/// Its action `play` takes the number of calls to queue, and the length of their arguments.
const QUEUEING_GAME: &str = r#"(module
    (import "meterchain" "read_args" (func $read_args (param i32 i32) (result i32)))
    (import "meterchain" "reserve_fuel" (func $reserve_fuel (param i64)))
    (import "meterchain" "draw_random" (func $draw_random (param i32 i32)))
    (import "meterchain" "call_contract" (func $call (param i32 i32 i32 i32 i32 i32) (result i32)))
    (memory 1)
    (data (i32.const 100) "missing")
    (func (export "play") (local $count i32)
        (drop (call $read_args (i32.const 0) (i32.const 8)))
        (call $reserve_fuel (i64.const 30000000))
        (call $draw_random (i32.const 8) (i32.const 1))
        (loop $next
            (drop (call $call (i32.const 100) (i32.const 7) (i32.const 100) (i32.const 7)
                (i32.const 0) (i32.load (i32.const 4))))
            (local.set $count (i32.add (local.get $count) (i32.const 1)))
            (br_if $next (i32.lt_u (local.get $count) (i32.load (i32.const 0)))))))"#;

#[test]
fn an_action_queues_128_calls_with_64_kib_of_arguments() {
    let mut chain = TestChain::default();
    deploy_module(&mut chain, "probe", QUEUEING_GAME);
    for (call_count, byte_count, expected) in [(128_u32, 512_u32, 128), (129, 0, 0), (128, 513, 0)]
    {
        let args = encode(&(call_count, byte_count));
        let receipt = chain.clone().run_transaction(Transaction {
            max_cpu_us: 100_000,
            ..chain.create_transaction("player0", "probe", "play", args)
        });
        assert_eq!(
            receipt.error_code,
            (expected == 0).then_some(ErrorCode::CallAfterDraw)
        );
        assert_eq!(receipt.calls.len(), expected);
    }
}

#[test]
fn owed_calls_stop_only_the_draws_of_their_sender() {
    for (rules, expected) in [
        (Rules::V3, Some(ErrorCode::QuotaExceeded)),
        (Rules::V4, None),
    ] {
        let mut chain = TestChain::with_rules(rules);
        let quota = SystemAction::SetQuota {
            account: parse_name("probe"),
            storage_quota_bytes: get_storage_usage(&chain) + 10_000,
        };
        chain.run_system_action("operator", &quota);
        set_paused(&mut chain, "callee", true);
        let plays = [(); 20].map(|()| play_with_call(&mut chain, &[SkipIfBelow(0); 250]));
        assert_eq!(plays[19].1.error_code, Some(ErrorCode::QuotaExceeded));
        let receipt = chain.run_transaction(chain.create_script("player1", &DRAW));
        assert_eq!(receipt.error_code, expected);

        set_paused(&mut chain, "callee", false);
        assert_eq!(retry_call(&mut chain, plays[0].0).error_code, None);
        assert_eq!(chain.run_script(&DRAW).error_code, None);
    }
}

#[test]
fn calls_from_before_and_after_version_4_free_what_they_counted() {
    let mut chain = TestChain::with_rules(Rules::V3);
    chain.run_script(&[SetRow(1)]);
    let expected = get_counted_bytes(&chain);
    set_paused(&mut chain, "callee", true);
    let (old_id, _) = play_with_call(&mut chain, &[EmitEvent; 3]);
    switch_rules(&mut chain, Rules::V4);
    let (new_id, _) = play_with_call(&mut chain, &[EmitEvent]);
    assert!(get_counted_bytes(&chain)[1] > 0);
    set_paused(&mut chain, "callee", false);
    for ids in [[old_id, new_id], [new_id, old_id]] {
        let mut chain = chain.clone();
        assert_eq!(
            ids.map(|id| retry_call(&mut chain, id).error_code),
            [None; 2]
        );
        assert_eq!(get_counted_bytes(&chain), expected);
    }
}

/// Returns a chain with 20 guests, and a game whose calls after a draw all fail.
fn create_queueing_game(rules: &Rules, storage_quota_bytes: u64) -> TestChain {
    let mut chain = TestChain::with_genesis(|genesis| {
        genesis.protocol_version = rules.version;
        let template = genesis.accounts[0].clone();
        genesis.accounts.extend((0..20).map(|index| GenesisAccount {
            name: parse_name(&format!("guest{index}")),
            keys: vec![derive_full_key(&format!("guest{index}"))],
            ..template.clone()
        }));
    });
    deploy_module(&mut chain, "probe", QUEUEING_GAME);
    let quota = SystemAction::SetQuota {
        account: parse_name("probe"),
        storage_quota_bytes,
    };
    chain.run_system_action("operator", &quota);
    chain
}

fn play_game(chain: &mut TestChain, sender: &str, args: &[u8]) -> Option<ErrorCode> {
    let transaction = Transaction {
        max_cpu_us: 100_000,
        ..chain.create_transaction(sender, "probe", "play", args.to_vec())
    };
    chain.run_transaction(transaction).error_code
}

fn get_total_owed_bytes(chain: &TestChain) -> u64 {
    read_total_owed_bytes(&chain.head.state, &parse_name("probe")).unwrap()
}

/// Returns a chain on which the guests have queued more than the game's limit.
fn create_full_game() -> TestChain {
    let mut chain = create_queueing_game(Rules::LATEST, 100_000);
    for index in 0..20 {
        let args = encode(&(128_u32, 512_u32));
        assert_eq!(play_game(&mut chain, &format!("guest{index}"), &args), None);
    }
    chain
}

#[test]
fn owed_calls_of_a_group_stop_no_other_player_and_stay_bounded() {
    let mut chain = create_full_game();
    assert!(get_total_owed_bytes(&chain) <= 1 << 20);
    let (small_args, large_args) = (encode(&(1_u32, 0_u32)), encode(&(1_u32, 2_000_u32)));
    // These fill the rest of the limit.
    for (sender, call_count) in [("player4", 64_u32), ("player5", 32), ("player6", 16)] {
        assert_eq!(
            play_game(&mut chain, sender, &encode(&(call_count, 512_u32))),
            None
        );
    }
    let free_bytes = (1 << 20) - get_total_owed_bytes(&chain);
    let args = encode(&(1_u32, u32::try_from(free_bytes).unwrap() - 200));
    assert_eq!(play_game(&mut chain, "player7", &args), None);
    for (sender, args, is_digest) in [
        ("player0", &small_args, false),
        ("player1", &small_args, false),
        ("player2", &large_args, true),
        ("player3", &small_args, false),
    ] {
        let total_bytes = get_total_owed_bytes(&chain);
        assert_eq!(play_game(&mut chain, sender, args), None);
        assert!((1..200).contains(&(get_total_owed_bytes(&chain) - total_bytes)));
        let (_, record) = (list_owed_calls(&chain.head.state, None, usize::MAX)
            .unwrap()
            .pop())
        .unwrap();
        assert_eq!(record.get_sender().as_str(), sender);
        assert_eq!(matches!(record, OwedRecord::Digest(_)), is_digest);
        // Each account adds to the full limit once.
        assert_eq!(
            play_game(&mut chain, sender, args),
            Some(ErrorCode::QuotaExceeded)
        );
    }
    assert!(get_total_owed_bytes(&chain) > 1 << 20);
}

#[test]
fn call_of_a_digest_runs_once_and_only_with_its_own_proof() {
    let mut chain = create_full_game();
    let total_bytes = get_total_owed_bytes(&chain);
    let play = chain.sign_transaction(Transaction {
        max_cpu_us: 100_000,
        ..chain.create_transaction("player0", "probe", "play", encode(&(128_u32, 512_u32)))
    });
    let calls = chain.append_block(std::slice::from_ref(&play)).entries[0]
        .receipt
        .calls
        .clone();
    let get_id = |index| CallId::new(play.id(), index);
    let create_retry = |index, calls: &[CallReceipt]| SystemAction::RetryCall {
        id: get_id(index),
        proof: CallProof::new(calls, index).map_or(Vec::new(), |proof| encode(&proof)),
    };
    let run_retry =
        |chain: &mut TestChain, retry| chain.run_system_action("player1", &retry).error_code;
    assert_eq!(
        run_retry(&mut chain, create_retry(5, &calls)),
        Some(ErrorCode::UnknownContract)
    );

    let missing = SystemAction::CreateAccount {
        name: parse_name("missing"),
        keys: vec![derive_full_key("missing")],
        threshold: 1,
        allowance_us: u64::MAX,
        used_us: 0,
    };
    let account = parse_name("missing");
    for action in [
        missing,
        SystemAction::SetQuota {
            account,
            storage_quota_bytes: 1 << 20,
        },
        SystemAction::SetDeployPermission {
            account,
            can_deploy: true,
        },
    ] {
        assert_eq!(
            chain.run_system_action("operator", &action).error_code,
            None
        );
    }
    deploy_module(
        &mut chain,
        "missing",
        r#"(module (memory 1) (func (export "missing")))"#,
    );

    let mut forged_calls = calls.clone();
    forged_calls[5].call.args[0] ^= 1;
    // This proof has the forged call and the true hashes.
    let mut spliced = create_retry(5, &calls);
    if let SystemAction::RetryCall { proof, .. } = &mut spliced {
        let call = encode(&forged_calls[5].call);
        proof[..call.len()].copy_from_slice(&call);
    }
    for retry in [
        create_retry(5, &[]),
        create_retry(5, &forged_calls),
        spliced,
    ] {
        assert_eq!(
            run_retry(&mut chain, retry),
            Some(ErrorCode::InvalidArguments)
        );
    }
    assert_eq!(run_retry(&mut chain, create_retry(5, &calls)), None);
    for index in [5, 128, 255] {
        assert_eq!(
            run_retry(&mut chain, create_retry(index, &calls)),
            Some(ErrorCode::CallNotOwed)
        );
    }
    let page = list_owed_calls(&chain.head.state, Some(&get_id(3)), 2).unwrap();
    assert_eq!(
        Vec::from_iter(page.iter().map(|(id, _)| *id)),
        [4, 6].map(get_id)
    );

    let cancellations = (0..128).map(|index| {
        let action = SystemAction::CancelCall { id: get_id(index) };
        chain.sign_transaction(chain.create_system_transaction("operator", &action))
    });
    let block = chain.append_block(&Vec::from_iter(cancellations));
    let failures = block
        .entries
        .iter()
        .filter_map(|entry| entry.receipt.error_code);
    assert_eq!(Vec::from_iter(failures), [ErrorCode::CallNotOwed]);
    assert_eq!(
        (get_counted_bytes(&chain)[1], get_total_owed_bytes(&chain)),
        (0, total_bytes)
    );
}

#[test]
fn version_4_accepts_no_proof() {
    let retry = SystemAction::RetryCall {
        id: CallId::ZERO,
        proof: vec![0],
    };
    let receipt = TestChain::with_rules(Rules::V4).run_system_action("player0", &retry);
    assert_eq!(receipt.error_code, Some(ErrorCode::InvalidArguments));
}

#[test]
fn owed_calls_of_all_senders_stay_within_the_debtors_limit_under_version_4() {
    // One action with `large_args` takes its sender above 32 KiB.
    let (small_args, large_args) = (encode(&(1_u32, 0_u32)), encode(&(128_u32, 512_u32)));
    for (quota_bytes, limit_bytes) in [(100_000, 1 << 20), (3 << 19, 3 << 19)] {
        let mut chain = create_queueing_game(Rules::V4, quota_bytes);
        assert_eq!(play_game(&mut chain, "player1", &small_args), None);
        assert_eq!(play_game(&mut chain, "player0", &large_args), None);
        let sender_bytes = get_counted_bytes(&chain)[1];
        let mut total_bytes = sender_bytes;
        for index in 0..20 {
            let codes = [
                play_game(&mut chain.clone(), "player1", &small_args),
                play_game(&mut chain, &format!("guest{index}"), &large_args),
            ];
            let expected = [limit_bytes / 2, limit_bytes]
                .map(|max_bytes| (total_bytes > max_bytes).then_some(ErrorCode::QuotaExceeded));
            assert_eq!(codes, expected, "{total_bytes} of {limit_bytes} bytes");
            total_bytes += if codes[1].is_none() { sender_bytes } else { 0 };
        }
        assert!(total_bytes > limit_bytes);
        for (id, _) in list_owed_calls(&chain.head.state, None, 129).unwrap() {
            chain.run_system_action("operator", &SystemAction::CancelCall { id });
        }
        assert_eq!(play_game(&mut chain, "player2", &small_args), None);
    }
}
