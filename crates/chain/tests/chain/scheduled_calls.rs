//! The calls that contracts schedule for themselves, and rule R13.

use std::collections::BTreeSet;
use std::ops::Range;

use meterchain_chain::execution::{Environment, execute_transaction};
use meterchain_chain::records::read_storage_usage;
use meterchain_chain::scheduled::{WaitReason, find_wait_reason, list_scheduled_calls};
use meterchain_chain::{Chain, ChainState, RunStatus, TrialLimit};
use meterchain_metering::{Replayer, TimeRange};
use meterchain_platform::WorkerPool;
use meterchain_testkit::Step::*;
use meterchain_testkit::TimerCommand::{self, Cancel};
use meterchain_testkit::{TestChain, add_timer_contract, parse_name, rebuild_block};
use meterchain_types::{
    Account, Block, BlockEntry, ErrorCode, Genesis, Input, Name, Receipt, Rules, ScheduledCall,
    ScheduledCallFailure, SignedTransaction, SystemAction, Transaction, decode, encode,
    get_block_time_us,
};
use meterchain_vm::Engine;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::support::*;

const READ_TIME: TimerCommand = TimerCommand::ReadTime;
const MAX_CPU_US: u64 = 20_000;

fn create_chain_with(edit: impl FnOnce(&mut Genesis)) -> TestChain {
    TestChain::with_genesis(|genesis| {
        add_timer_contract(genesis, "other");
        add_timer_contract(genesis, "timer");
        edit(genesis);
    })
}

fn create_chain() -> TestChain {
    create_chain_with(|_| ())
}

fn run_command(chain: &mut TestChain, contract: &str, command: &TimerCommand) -> Receipt {
    let block = chain.append_block(&[chain.sign_timer_command("player0", contract, command)]);
    block.entries.last().unwrap().receipt.clone().into()
}

/// Schedules `command` in `timer` under `keys`, for the next block.
fn schedule_calls(chain: &mut TestChain, command: TimerCommand, keys: Range<u64>) {
    let receipt = run_command(chain, "timer", &command.schedule_at(0, keys));
    assert_eq!(receipt.error_code, None);
}

fn list_pending(chain: &TestChain, contract: &str) -> Vec<(u64, ScheduledCall)> {
    let calls = list_scheduled_calls(&chain.head.state, &parse_name(contract), None, usize::MAX);
    Vec::from_iter(calls.unwrap().into_iter().map(|(id, call)| (id.key, call)))
}

fn list_keys(block: &Block) -> Vec<u64> {
    let calls = (block.entries.iter()).filter(|entry| entry.transaction.is_scheduled());
    calls.map(|entry| entry.transaction.salt).collect()
}

fn read_usage_bytes(chain: &TestChain) -> u64 {
    read_storage_usage(&chain.head.state, &parse_name("timer")).unwrap()
}

/// Builds a block whose leader has no time for any scheduled call that it may leave out.
fn build_minimal_block(chain: &TestChain, transactions: &[SignedTransaction]) -> Block {
    let mut builder = chain.start_block();
    builder.execute(transactions).unwrap();
    builder.seal().unwrap().0
}

fn check_rebuilt_entries(
    chain: &TestChain,
    block: &Block,
    edit: impl FnOnce(&mut Vec<BlockEntry>),
) -> Verdict {
    check_edited(chain, block, |header, entries| {
        edit(entries);
        rebuild_block(&chain.head, header, entries);
    })
}

fn set_paused(chain: &mut TestChain, contract: &str, is_paused: bool) {
    let action = SystemAction::SetPaused {
        contract: parse_name(contract),
        is_paused,
    };
    let transaction = chain.create_system_transaction("operator", &action);
    let block = chain.append_block(&[chain.sign_transaction(transaction)]);
    assert_eq!(block.entries.last().unwrap().receipt.error_code, None);
}

#[test]
fn call_runs_once_at_its_slot_and_its_contract_pays() {
    let mut chain = create_chain();
    let (due_slot, initial_bytes) = (chain.next_slot + 3, read_usage_bytes(&chain));
    run_command(&mut chain, "timer", &READ_TIME.schedule_at(due_slot, 7..8));
    assert_eq!(read_usage_bytes(&chain), initial_bytes + 256 + 1);
    for _ in 0..2 {
        assert_eq!(chain.append_block(&[]).entries.len(), 0);
    }
    let player_usage = chain.get_account("player0").window;
    let block = chain.append_block(&[chain.sign_roll("player1")]);
    assert_eq!((block.header.slot, block.entries.len()), (due_slot, 2));
    let BlockEntry {
        transaction,
        receipt,
    } = &block.entries[0];
    assert_eq!(
        (transaction.sender, transaction.salt, &transaction.args),
        (Name::SYSTEM, 7, &encode(&READ_TIME))
    );
    let time_us = get_block_time_us(due_slot - 1).unwrap();
    assert_eq!(
        (receipt.error_code, &receipt.inputs[..]),
        (None, &[Input::Time(time_us)][..])
    );
    assert!(receipt.cpu_us > 0 && chain.head.history.contains(&transaction.id()));
    assert_eq!(get_usage(&chain, "timer").used_us, receipt.cpu_us);
    assert_eq!(chain.get_account("player0").window, player_usage);
    assert_eq!(decode::<Block>(&encode(&block)).unwrap(), block);
    assert_eq!(read_usage_bytes(&chain), initial_bytes);
    assert_eq!(list_pending(&chain, "timer"), []);
    assert_eq!(chain.append_block(&[]).entries.len(), 0);
}

#[test]
fn calls_run_in_the_order_of_their_slots_after_missed_ones() {
    let mut chain = create_chain();
    let slot = chain.next_slot;
    for (delay, keys) in [(30, 1..2), (10, 8..10), (20, 3..4), (101, 4..5)] {
        run_command(
            &mut chain,
            "timer",
            &READ_TIME.schedule_at(slot + delay, keys),
        );
    }
    chain.next_slot = slot + 100;
    assert_eq!(list_keys(&chain.append_block(&[])), [8, 9, 3, 1]);
}

#[test]
fn blocks_search_no_queue_before_the_earliest_due_slot_and_a_restored_state_finds_it() {
    let mut chain = create_chain();
    let slot = chain.next_slot;
    run_command(&mut chain, "other", &READ_TIME.schedule_at(slot + 20, 1..2));
    assert_eq!(chain.head.min_due_slot, slot + 20);
    run_command(&mut chain, "timer", &READ_TIME.schedule_at(slot + 10, 2..3));
    chain.append_block(&[]);
    assert_eq!(chain.head.min_due_slot, slot + 10);
    let ChainState {
        header,
        state,
        history,
        ..
    } = chain.head.clone();
    chain.head = ChainState::restore((*header).clone(), state, history).unwrap();
    for (delay, expected) in [(10, vec![2]), (19, vec![]), (20, vec![1]), (21, vec![])] {
        chain.next_slot = slot + delay;
        assert_eq!(list_keys(&chain.append_block(&[])), expected);
    }
    assert_eq!(chain.head.min_due_slot, u64::MAX);
}

#[test]
fn same_key_replaces_a_call_and_cancelling_frees_its_quota() {
    let mut chain = create_chain();
    let (slot, initial_bytes) = (chain.next_slot, read_usage_bytes(&chain));
    run_command(&mut chain, "timer", &READ_TIME.schedule_at(slot + 3, 1..3));
    run_command(&mut chain, "timer", &Cancel(9).schedule_at(slot + 50, 1..2));
    assert_eq!(read_usage_bytes(&chain), initial_bytes + 2 * 256 + 1 + 9);
    assert_eq!(
        run_command(&mut chain, "other", &Cancel(2)).return_value,
        [0]
    );
    assert_eq!(list_keys(&chain.append_block(&[])), [2]);
    for expected in [1, 0] {
        let receipt = run_command(&mut chain, "timer", &Cancel(1));
        assert_eq!(receipt.return_value, [expected]);
    }
    assert_eq!(read_usage_bytes(&chain), initial_bytes);
    chain.next_slot += 50;
    assert_eq!(chain.append_block(&[]).entries.len(), 0);
}

#[test]
fn scheduling_beyond_the_quota_or_the_size_limit_fails() {
    let mut chain = create_chain();
    let action = SystemAction::SetQuota {
        account: parse_name("timer"),
        storage_quota_bytes: read_usage_bytes(&chain) + 2 * 257,
    };
    chain.run_system_action("operator", &action);
    let large = TimerCommand::Script(vec![0; 16_380]);
    for (command, keys, expected) in [
        (READ_TIME, 0..3, Some(ErrorCode::QuotaExceeded)),
        (large, 0..1, Some(ErrorCode::DataLimitExceeded)),
        (READ_TIME, 0..2, None),
    ] {
        assert_eq!(list_pending(&chain, "timer"), []);
        let receipt = run_command(&mut chain, "timer", &command.schedule_at(u64::MAX, keys));
        assert_eq!(receipt.error_code, expected);
    }
    assert_eq!(chain.append_block(&[]).entries.len(), 0);
}

#[test]
fn call_can_repeat_itself_and_cancel_or_replace_later_ones_of_its_block() {
    let mut chain = create_chain();
    let commands = [
        Cancel(1),
        READ_TIME,
        READ_TIME.schedule_at(0, 2..4),
        READ_TIME,
        READ_TIME,
    ];
    let transactions = Vec::from_iter((0..).zip(commands).map(|(key, command)| {
        chain.sign_timer_command("player0", "timer", &command.schedule_at(0, key..key + 1))
    }));
    chain.append_block(&transactions);
    assert_eq!(list_keys(&chain.append_block(&[])), [0, 2, 4]);
    assert_eq!(list_keys(&chain.append_block(&[])), [2, 3]);
    assert_eq!(list_pending(&chain, "timer"), []);
}

#[test]
fn failed_call_is_repeated_with_a_growing_delay_and_blocks_no_other() {
    let mut chain = create_chain();
    let (slot, initial_bytes) = (chain.next_slot + 3, read_usage_bytes(&chain));
    let write_row = TimerCommand::from_script(&[SetRow(1)]);
    run_command(&mut chain, "timer", &write_row.schedule_at(slot, 0..1));
    run_command(&mut chain, "timer", &READ_TIME.schedule_at(slot, 1..2));
    set_paused(&mut chain, "probe", true);
    let mut delays = Vec::new();
    for attempt_count in 1..=14 {
        let block = chain.append_block(&[]);
        assert_eq!(block.entries.len(), if attempt_count == 1 { 2 } else { 1 });
        let [(0, call)] = &list_pending(&chain, "timer")[..] else {
            panic!("the failed call is not the only pending one");
        };
        let failure = call.failure.unwrap();
        assert_eq!(
            (failure.attempt_count, failure.error_code),
            (attempt_count, ErrorCode::ContractPaused)
        );
        assert_eq!(failure.transaction_id, block.entries[0].transaction.id());
        delays.push(call.due_slot - block.header.slot);
        chain.next_slot = call.due_slot - 1;
        match attempt_count {
            14 => set_paused(&mut chain, "probe", false),
            _ => assert_eq!(chain.append_block(&[]).entries.len(), 0),
        }
    }
    assert_eq!(
        (&delays[..3], &delays[11..]),
        (&[2, 4, 8][..], &[4_096, 7_200, 7_200][..])
    );
    assert_eq!(chain.append_block(&[]).entries[0].receipt.error_code, None);
    assert!(has_row(&chain, "probe", 1));
    assert_eq!(read_usage_bytes(&chain), initial_bytes);
}

fn schedule_overflows(chain: &mut TestChain, keys: Range<u64>) {
    let command = TimerCommand::from_script(&[SetRow(1), Loop(10_000), Overflow]);
    schedule_calls(chain, command, keys);
}

#[test]
fn overflowing_call_writes_nothing() {
    let mut chain = create_chain();
    schedule_overflows(&mut chain, 0..1);
    let attempt = chain.build_block(&[]).0.entries[0].clone();
    let environment = Environment {
        runner: &Engine::shared(),
        rules: Rules::LATEST,
        epoch: &chain.head.epoch,
        history: &chain.head.history,
        height: chain.head.header.height + 1,
        slot: chain.next_slot,
    };
    let time_range = TimeRange::from_slot(chain.next_slot).unwrap();
    let source = Replayer::new(time_range, MAX_CPU_US, &attempt.receipt);
    let (state, sender) = (&chain.head.state, Account::default());
    let output = execute_transaction(&environment, state, &attempt.transaction, sender, source);
    let output = output.unwrap();
    assert_eq!(
        (output.receipt.error_code, output.writes.len()),
        (Some(ErrorCode::ArithmeticOverflow), 0)
    );
}

#[test]
fn contract_pays_for_postponing_each_overflowing_call_and_later_calls_run() {
    let mut chain = create_chain();
    schedule_overflows(&mut chain, 0..300);
    let mut fork = chain.clone();
    let block = chain.append_block(&[]);
    assert!(block.entries.len() == 600 && encode(&block).len() > 64 << 10);
    assert!(!has_row(&chain, "probe", 1));
    let mut attempt_us = 0;
    for ([attempt, postponement], (key, call)) in
        (block.entries.as_chunks().0.iter()).zip(list_pending(&chain, "timer"))
    {
        assert_eq!(attempt.receipt.charged_us(), 0);
        assert_eq!(
            (postponement.receipt.error_code, postponement.receipt.cpu_us),
            (None, attempt.receipt.cpu_us)
        );
        let expected = ScheduledCallFailure {
            attempt_count: 1,
            transaction_id: attempt.transaction.id(),
            error_code: ErrorCode::ArithmeticOverflow,
        };
        assert_eq!(
            (key, call.due_slot, call.failure),
            (
                attempt.transaction.salt,
                block.header.slot + 2,
                Some(expected)
            )
        );
        attempt_us += attempt.receipt.cpu_us;
    }
    assert_eq!(list_pending(&chain, "timer").len(), 300);
    assert!(attempt_us > 0 && get_usage(&chain, "timer").used_us >= attempt_us);

    // Leaders that run only the mandatory share also reach a call behind the overflowing ones.
    let command = READ_TIME.schedule_at(0, 300..301);
    let transactions = [fork.sign_timer_command("player0", "timer", &command)];
    fork.apply_block(&build_minimal_block(&fork, &transactions))
        .unwrap();
    assert!((0..300).any(|_| {
        let block = build_minimal_block(&fork, &[]);
        fork.apply_block(&block).unwrap();
        list_keys(&block).contains(&300)
    }));
}

/// Returns a chain whose blocks have 50 cold keys. Each call under `keys` uses all of them, and then
/// runs `last_step`.
fn create_chain_with_key_readers(
    rules: &Rules,
    last_step: meterchain_testkit::Step,
    keys: Range<u64>,
) -> TestChain {
    let mut chain = create_chain_with(|genesis| {
        genesis.protocol_version = rules.version;
        let parameters = &mut genesis.parameters;
        (parameters.min_fuel_per_us, parameters.max_fuel_per_us) = (100, 100);
        (parameters.fuel_per_slot, parameters.max_transaction_cpu_us) = (2_000_000, MAX_CPU_US);
    });
    let reads = (0..25).flat_map(|key| [GetRow(key), CallNested(1), GetRow(key)]);
    let script = Vec::from_iter(reads.chain([last_step]));
    schedule_calls(&mut chain, TimerCommand::from_script(&script), keys);
    chain
}

#[test]
fn postponement_fits_in_a_block_whose_cold_keys_its_attempt_has_used_up() {
    for rules in [Rules::V5, Rules::LATEST] {
        let mut chain = create_chain_with_key_readers(rules, Overflow, 0..1);
        let block = chain.append_block(&[]);
        let error_codes = block.entries.iter().map(|entry| entry.receipt.error_code);
        assert_eq!(
            Vec::from_iter(error_codes),
            [Some(ErrorCode::ArithmeticOverflow), None]
        );
        assert!(block.entries[0].receipt.cold_key_count >= 50);
    }
}

#[test]
fn scheduled_calls_that_use_all_cold_keys_leave_room_for_transactions() {
    for (rules, expected_count) in [(Rules::V5, 2), (Rules::LATEST, 6)] {
        let mut chain = create_chain_with_key_readers(rules, ReadTime, 0..20);
        let (mut included_count, mut executed_count) = (0, 0);
        for _ in 0..6 {
            let transaction = chain.sign_timer_command("player0", "other", &READ_TIME);
            for entry in chain.append_block(&[transaction]).entries.iter() {
                match entry.transaction.is_scheduled() {
                    true => executed_count += usize::from(entry.receipt.error_code.is_none()),
                    false => included_count += 1,
                }
            }
        }
        assert_eq!(included_count, expected_count, "version {}", rules.version);
        assert!(executed_count >= 4, "version {}", rules.version);
    }
}

#[test]
fn r13_postponement_follows_exactly_a_rejected_attempt_and_has_its_bill() {
    let mut chain = create_chain();
    schedule_overflows(&mut chain, 0..100);
    let block = build_minimal_block(&chain, &[]);
    assert_eq!(get_verdict(&chain, &block), Ok(()));
    let edits: [fn(&mut Vec<BlockEntry>); 5] = [
        |entries| drop(entries.pop()),
        |entries| drop(entries.remove(0)),
        |entries| drop(entries.remove(1)),
        |entries| entries.swap(1, 2),
        |entries| {
            let mut body = entries[1].transaction.body().clone();
            body.max_cpu_us -= 1;
            entries[1].transaction = SignedTransaction::new(body, Vec::new());
        },
    ];
    for (index, edit) in edits.into_iter().enumerate() {
        let verdict = check_rebuilt_entries(&chain, &block, edit);
        assert_eq!(verdict, Err("R13"), "edit {index}");
    }
    let verdict = check_rebuilt_entries(&chain, &block, |entries| {
        let mut receipt: Receipt = entries[1].receipt.clone().into();
        receipt.cpu_us -= 1;
        entries[1].receipt = receipt.into();
    });
    assert_eq!(verdict, Err("R7"));
    let slow_block = create_slow_producer(&chain).build_block(&[]).0;
    assert_eq!(slow_block.entries[1].receipt.error_code, None);
    assert_eq!(get_verdict(&chain, &slow_block), Ok(()));

    let postponement = &block.entries[1].transaction;
    let action = SystemAction::decode(&postponement.action, &postponement.args).unwrap();
    let transaction = chain.sign_transaction(chain.create_system_transaction("operator", &action));
    let block = chain.append_block(&[transaction]);
    let receipt = &block.entries.last().unwrap().receipt;
    assert_eq!(receipt.error_code, Some(ErrorCode::Unauthorized));
}

#[test]
fn operator_or_the_contracts_account_cancels_a_pending_call() {
    let mut chain = create_chain();
    let (slot, initial_bytes) = (chain.next_slot + 20, read_usage_bytes(&chain));
    run_command(&mut chain, "timer", &READ_TIME.schedule_at(slot, 0..2));
    for (sender, key, expected) in [
        ("player0", 0, Some(ErrorCode::Unauthorized)),
        ("other", 0, Some(ErrorCode::Unauthorized)),
        ("operator", 0, None),
        ("operator", 0, Some(ErrorCode::CallNotOwed)),
        ("timer", 1, None),
    ] {
        let action = SystemAction::CancelScheduledCall {
            contract: parse_name("timer"),
            action: parse_name("fire"),
            key,
        };
        let receipt = chain.run_system_action(sender, &action);
        assert_eq!(receipt.error_code, expected, "{sender}");
    }
    assert_eq!(read_usage_bytes(&chain), initial_bytes);
    chain.next_slot = slot;
    assert_eq!(chain.append_block(&[]).entries.len(), 0);
}

#[test]
fn scheduled_call_cannot_draw() {
    let mut chain = create_chain();
    schedule_calls(&mut chain, TimerCommand::Draw, 0..1);
    let receipt = &chain.append_block(&[]).entries[0].receipt;
    assert_eq!(receipt.error_code, Some(ErrorCode::ScheduledDraw));
    assert_eq!(receipt.inputs, []);
}

#[test]
fn calls_wait_while_their_contract_is_paused_banned_or_out_of_allowance() {
    let (account, contract) = (parse_name("timer"), parse_name("timer"));
    let create_action = |reason, is_waiting| match reason {
        WaitReason::ContractPaused => SystemAction::SetPaused {
            contract,
            is_paused: is_waiting,
        },
        WaitReason::AccountBanned => SystemAction::SetBanned {
            account,
            is_banned: is_waiting,
        },
        WaitReason::AllowanceExceeded => SystemAction::SetAllowance {
            account,
            allowance_us: if is_waiting { MAX_CPU_US - 1 } else { 1 << 20 },
        },
    };
    for reason in [
        WaitReason::ContractPaused,
        WaitReason::AccountBanned,
        WaitReason::AllowanceExceeded,
    ] {
        let mut chain = create_chain();
        let slot = chain.next_slot + 3;
        run_command(&mut chain, "timer", &READ_TIME.schedule_at(slot, 0..2));
        run_command(&mut chain, "other", &READ_TIME.schedule_at(slot, 5..6));
        let unrestricted = {
            let mut fork = chain.clone();
            fork.append_block(&[]);
            fork.build_block(&[]).0
        };
        chain.run_system_action("operator", &create_action(reason, true));
        let found = find_wait_reason(&chain.head.state, &contract, MAX_CPU_US, slot);
        assert_eq!(found.unwrap(), Some(reason));
        let verdict = check_edited(&chain, &chain.build_block(&[]).0, |_, entries| {
            *entries = unrestricted.entries.to_vec();
        });
        assert_eq!(verdict, Err("R13"));
        assert_eq!(list_keys(&chain.append_block(&[])), [5]);
        chain.run_system_action("operator", &create_action(reason, false));
        assert_eq!(list_keys(&chain.append_block(&[])), [0, 1], "{reason:?}");
    }
}

#[test]
fn contract_runs_calls_only_until_its_allowance_ends_within_the_block() {
    let mut chain = create_chain_with(|genesis| {
        genesis.accounts.last_mut().unwrap().allowance_us = MAX_CPU_US + 100;
    });
    schedule_calls(&mut chain, READ_TIME, 0..100);
    let block = chain.append_block(&[]);
    let bill_us = block.entries[0].receipt.cpu_us;
    assert_eq!(block.entries.len() as u64, 100 / bill_us + 1);
    assert_eq!(chain.append_block(&[]).entries.len(), 0);
}

#[test]
fn call_runs_the_code_that_is_active_in_its_block() {
    let mut chain = create_chain();
    let slot = chain.next_slot + 2 + chain.head.epoch.parameters.deployment_delay_slots;
    run_command(&mut chain, "timer", &READ_TIME.schedule_at(slot, 0..1));
    deploy_module(&mut chain, "timer", "(module (memory 1))");
    let receipt = &chain.append_block(&[]).entries[0].receipt;
    assert_eq!(receipt.error_code, Some(ErrorCode::UnknownAction));
    assert_eq!(list_pending(&chain, "timer").len(), 1);
}

#[test]
fn r13_producer_cannot_skip_reorder_change_repeat_or_invent_a_call() {
    let mut chain = create_chain();
    let slot = chain.next_slot + 3;
    run_command(&mut chain, "timer", &READ_TIME.schedule_at(slot, 9..10));
    schedule_calls(&mut chain, READ_TIME, 0..3);
    let block = chain.build_block(&[chain.sign_roll("player1")]).0;
    assert_eq!((list_keys(&block), block.entries.len()), (vec![0, 1, 2], 4));
    assert_eq!(check_rebuilt_entries(&chain, &block, |_| ()), Ok(()));
    fn change_call(entry: &mut BlockEntry, edit: fn(&mut Transaction)) {
        let mut body = entry.transaction.body().clone();
        edit(&mut body);
        entry.transaction = SignedTransaction::new(body, Vec::new());
    }
    let edits: [fn(&mut Vec<BlockEntry>); 10] = [
        |entries| entries.clear(),
        |entries| entries.truncate(2),
        |entries| drop(entries.remove(0)),
        |entries| drop(entries.remove(2)),
        |entries| entries.swap(0, 1),
        |entries| entries.swap(2, 3),
        |entries| entries.insert(1, entries[0].clone()),
        |entries| change_call(&mut entries[0], |call| call.args = encode(&Cancel(1))),
        |entries| change_call(&mut entries[0], |call| call.max_cpu_us -= 1),
        |entries| {
            change_call(entries.insert_mut(3, entries[2].clone()), |call| {
                call.salt = 9
            })
        },
    ];
    for (index, edit) in edits.into_iter().enumerate() {
        let verdict = check_rebuilt_entries(&chain, &block, edit);
        assert_eq!(verdict, Err("R13"), "edit {index}");
    }
}

#[test]
fn r13_share_is_mandatory_and_further_calls_are_optional() {
    let mut chain = create_chain();
    schedule_calls(&mut chain, READ_TIME, 0..100);
    let (minimal, full) = (build_minimal_block(&chain, &[]), chain.build_block(&[]).0);
    let weigh_entries = |entries: &[BlockEntry]| {
        let weigh = |receipt: &Receipt| receipt.fuel + 64_000 * u64::from(receipt.cold_key_count);
        500_000
            + entries
                .iter()
                .map(|entry| weigh(&entry.receipt))
                .sum::<u64>()
    };
    let count = minimal.entries.len();
    assert!(weigh_entries(&minimal.entries[..count - 1]) < 4_000_000);
    assert!(weigh_entries(&minimal.entries) >= 4_000_000);
    for (length, expected) in [(count - 1, Err("R13")), (count, Ok(())), (99, Ok(()))] {
        let verdict = check_rebuilt_entries(&chain, &full, |entries| entries.truncate(length));
        assert_eq!(verdict, expected, "{length} calls");
    }
    // After a transaction, even the next call in order is invalid.
    let roll = chain.sign_roll("player1");
    let mut entries = build_minimal_block(&chain, &[roll]).entries.to_vec();
    entries.push(full.entries[count].clone());
    let verdict = check_rebuilt_entries(&chain, &full, |forged| *forged = entries);
    assert_eq!(verdict, Err("R13"));
}

#[test]
fn nobody_can_submit_a_scheduled_call() {
    let mut chain = create_chain();
    schedule_calls(&mut chain, READ_TIME, 0..100);
    let call = chain.build_block(&[]).0.entries[99].transaction.clone();
    let signed = chain.sign_with_keys(call.body().clone(), &["timer"]);
    for transaction in [call, signed] {
        assert!(chain.head.check_admission(&transaction).unwrap().is_err());
        let (mut builder, batch) = (chain.start_block(), [transaction]);
        let report = builder.execute_batch(&batch, TrialLimit::NONE, |_| false);
        assert_eq!(report.unwrap().runs[0].status, RunStatus::Invalid);
        assert_eq!(builder.into_transactions().count(), 0);
    }
    let unsigned = SignedTransaction::new(chain.sign_roll("player0").body().clone(), Vec::new());
    assert!(decode::<SignedTransaction>(&encode(&unsigned)).is_err());
}

#[test]
fn earlier_version_has_no_scheduled_calls() {
    let mut chain = create_chain();
    schedule_calls(&mut chain, READ_TIME, 0..1);
    let entry = chain.build_block(&[]).0.entries[0].clone();
    let mut earlier = TestChain::with_rules(Rules::V4);
    let block = earlier.build_block(&[]).0;
    assert!(check_edited(&earlier, &block, |_, entries| entries.push(entry)).is_err());
    let mut genesis = meterchain_testkit::create_genesis(1, 0);
    add_timer_contract(&mut genesis, "timer");
    let code = genesis.contracts.pop().unwrap().code;
    let receipt = earlier.run_system_action("probe", &SystemAction::Deploy { code });
    assert_eq!(receipt.error_code, Some(ErrorCode::InvalidModule));
}

#[test]
fn heavy_backlog_of_one_contract_delays_no_other() {
    let mut chain = create_chain();
    let (slot, heavy) = (
        chain.next_slot + 2,
        TimerCommand::from_script(&[Loop(1_000_000)]),
    );
    run_command(&mut chain, "timer", &heavy.schedule_at(slot, 0..1_000));
    run_command(&mut chain, "other", &READ_TIME.schedule_at(slot, 0..1_000));
    let count_calls = |block: &Block, contract: &str| {
        let calls = block.entries.iter();
        (calls.filter(|entry| entry.transaction.contract.as_str() == contract)).count()
    };
    let mut builder = chain.start_block();
    let mut remaining_count = 200;
    let should_stop = |_| {
        remaining_count -= 1;
        remaining_count == 0
    };
    assert!(builder.execute_scheduled_calls(should_stop).unwrap());
    let block = builder.seal().unwrap().0;
    assert!(count_calls(&block, "other") > 20 * count_calls(&block, "timer"));
    assert!(count_calls(&block, "timer") > 1);
    // One heavy call fills the mandatory share, so only the changing order serves the other contract.
    let mut served_count = 0;
    for _ in 0..40 {
        let block = build_minimal_block(&chain, &[]);
        assert_eq!(count_calls(&block, "timer"), 1);
        served_count += count_calls(&block, "other").min(1);
        chain.apply_block(&block).unwrap();
    }
    assert!((10..=30).contains(&served_count), "{served_count}");
}

#[test]
fn no_producer_can_fail_a_short_call_and_a_slow_one_still_builds_a_valid_block() {
    let mut chain = create_chain();
    schedule_calls(&mut chain, TimerCommand::from_script(&[Loop(60_000)]), 0..1);
    let block = create_slow_producer(&chain).build_block(&[]).0;
    assert_eq!(block.entries[0].receipt.error_code, None);
    assert!((300_000..1_000_000).contains(&block.entries[0].receipt.fuel));
    assert_eq!(get_verdict(&chain, &block), Ok(()));
    let checkpoint_index = 1;
    for code in [
        ErrorCode::TimeExceeded { checkpoint_index },
        ErrorCode::CpuExceeded { checkpoint_index },
    ] {
        let verdict = check_rebuilt(&chain, &block, |entry| {
            entry.receipt.error_code = Some(code)
        });
        assert_eq!(verdict, Err("R7"));
    }

    schedule_calls(
        &mut chain,
        TimerCommand::from_script(&[Loop(2_000_000)]),
        0..1,
    );
    let block = create_slow_producer(&chain).build_block(&[]).0;
    let error_code = block.entries[0].receipt.error_code;
    assert!(matches!(error_code, Some(ErrorCode::TimeExceeded { .. })));
    chain.apply_block(&block).unwrap();
    chain.next_slot += 1;
    assert_eq!(chain.append_block(&[]).entries[0].receipt.error_code, None);
}

#[test]
fn endless_call_ends_at_the_same_fuel_on_any_clock_and_fits_the_smallest_block() {
    let mut chain = create_chain_with(|genesis| {
        genesis.parameters = meterchain_types::Parameters::for_capacity(1);
    });
    schedule_calls(
        &mut chain,
        TimerCommand::from_script(&[Loop(u64::MAX)]),
        0..2,
    );
    let max_cpu_us = chain.head.epoch.parameters.max_transaction_cpu_us;
    let block = chain.append_block(&[chain.sign_roll("player1")]);
    let receipt = &block.entries[0].receipt;
    assert!(matches!(
        receipt.error_code,
        Some(ErrorCode::CpuExceeded { .. })
    ));
    assert_eq!(receipt.fuel / 100_000, max_cpu_us * 2_000 / 100_000);
    assert_eq!((list_keys(&block), block.entries.len()), (vec![0], 2));
    assert_eq!(list_keys(&chain.append_block(&[])), [1]);
}

#[test]
fn nullified_view_does_not_leave_a_block_without_its_share() {
    let mut chain = create_chain();
    schedule_calls(&mut chain, TimerCommand::from_script(&[Loop(60_000)]), 0..2);
    let mut builder = chain.start_block();
    builder.cancel_runs_when(std::sync::Arc::new(|| true));
    let block = builder.seal().unwrap().0;
    assert_eq!(
        (list_keys(&block), get_verdict(&chain, &block)),
        (vec![0, 1], Ok(()))
    );
}

#[test]
fn backlog_leaves_three_quarters_of_each_block_and_runs_each_call_once() {
    let mut chain = create_chain();
    let slot = chain.next_slot + 10;
    for start in (0..6_000).step_by(2_000) {
        run_command(
            &mut chain,
            "timer",
            &READ_TIME.schedule_at(slot, start..start + 2_000),
        );
    }
    chain.next_slot = slot;
    let key_limit = chain.head.epoch.parameters.fuel_per_slot.div_ceil(40_000);
    let mut keys = Vec::new();
    while keys.len() < 6_000 {
        let block = chain.append_block(&[chain.sign_roll("player1")]);
        let (roll, calls) = block.entries.split_last().unwrap();
        assert!(!roll.transaction.is_scheduled() && !calls.is_empty());
        let key_count: u32 = calls[1..]
            .iter()
            .map(|call| call.receipt.cold_key_count)
            .sum();
        assert!(u64::from(key_count) <= key_limit / 4);
        keys.extend(list_keys(&block));
    }
    assert!(keys.into_iter().eq(0..6_000) && chain.next_slot > slot + 1);
}

#[test]
fn parallel_execution_equals_serial_with_random_commands() {
    let (mut serial, mut rng) = (create_chain(), ChaCha8Rng::seed_from_u64(1));
    let mut ids = BTreeSet::new();
    for _ in 0..30 {
        let mut parallel = serial.clone();
        parallel.chain =
            Chain::new(serial.chain.id(), WorkerPool::new(4).unwrap()).with_execution_threads(5);
        let transactions = Vec::from_iter((0..100).map(|_| {
            let mut generate_key = || rng.random_range(0..150);
            let (key, other_key) = (generate_key(), generate_key());
            let command = match rng.random_range(0..7) {
                0 => Cancel(other_key),
                1 => READ_TIME.schedule_at(0, other_key..other_key + 2),
                2 => TimerCommand::from_script(&[Abort(1)]),
                3 => TimerCommand::from_script(&[SetRow(key as u8), Overflow]),
                _ => TimerCommand::from_script(&[
                    GetRow(key as u8),
                    Loop(20_000),
                    SetRow(other_key as u8),
                ]),
            };
            let slot = serial.next_slot + rng.random_range(0..4);
            serial.sign_timer_command(
                &format!("player{}", rng.random_range(0..8)),
                ["timer", "other"][rng.random_range(0..2)],
                &command.schedule_at(slot, key..key + 1),
            )
        }));
        let block = serial.append_block(&transactions);
        assert_eq!(parallel.append_block(&transactions), block);
        assert!(
            block
                .entries
                .iter()
                .all(|entry| ids.insert(entry.transaction.id()))
        );
    }
    assert!(ids.len() > 4_500, "{}", ids.len());
}
