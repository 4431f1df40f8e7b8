//! Nothing that a player's contract or input uses up before a draw is missing after it.

use meterchain_chain::records::compute_code_bytes;
use meterchain_chain::{AbandonReason, RunStatus, TrialLimit};
use meterchain_metering::derive_draw;
use meterchain_testkit::Step::{self, *};
use meterchain_testkit::{TestChain, compile_probe, parse_name, rebuild_block};
use meterchain_types::*;

use crate::support::*;

const DRAW: [Step; 2] = [Reserve(500_000), Draw(1)];

fn has_drawn(receipt: &Receipt) -> bool {
    (receipt.inputs.iter()).any(|input| matches!(input, Input::Random(_)))
}

fn run_checked(chain: &TestChain, transaction: Transaction) -> Receipt {
    let (block, _) = chain.build_block(&[chain.sign_transaction(transaction)]);
    assert_eq!(get_verdict(chain, &block), Ok(()));
    block.entries[0].receipt.clone().into()
}

fn run_limited(chain: &TestChain, script: &[Step], max_cpu_us: u64) -> Receipt {
    run_checked(
        chain,
        Transaction {
            max_cpu_us,
            ..chain.create_script("player0", script)
        },
    )
}

/// Returns a chain whose producers bill at the ceiling, which the tightest limit needs to bind.
fn create_chain_at_ceiling(rules: &Rules) -> TestChain {
    TestChain::with_genesis(|genesis| {
        genesis.protocol_version = rules.version;
        genesis.parameters.max_fuel_per_us = genesis.parameters.min_fuel_per_us;
    })
}

/// Returns the receipt of `run` with the lowest `max_cpu_us` at which it draws.
fn run_with_tightest_limit(run: impl Fn(u64) -> Receipt) -> Receipt {
    let limits_us = Vec::from_iter(200..20_000);
    run(limits_us[limits_us.partition_point(|limit_us| !has_drawn(&run(*limit_us)))])
}

/// Returns callbacks that use up a limit, each with a step that needs it, and that step's error.
fn list_depleting_callbacks() -> [(Vec<Step>, Step, ErrorCode); 2] {
    [
        (
            create_call(&[EmitEvent; 128]).repeat(4),
            EmitEvent,
            ErrorCode::EventLimitExceeded,
        ),
        (
            create_call(&[ReadTime; 255]),
            ReadTime,
            ErrorCode::InputLimitExceeded,
        ),
    ]
}

#[test]
fn callee_uses_up_neither_events_nor_inputs() {
    for (callback, loss, _) in list_depleting_callbacks() {
        let script = [&callback[..], &DRAW, &[loss]].concat();
        let receipt = run_limited(&TestChain::default(), &script, 100_000);
        assert_eq!(receipt.error_code, None);
    }
}

#[test]
fn version_2_leader_omits_a_draw_whose_callee_has_used_up_a_limit() {
    let chain = TestChain::with_rules(Rules::V2);
    let get_status = |script: &[Step]| {
        let transactions = [sign_script(&chain, script, 100_000)];
        let mut builder = chain.start_block();
        let report = builder.execute_batch(&transactions, TrialLimit::NONE, |_| false);
        report.unwrap().runs[0].status
    };
    for (callback, loss, _) in list_depleting_callbacks() {
        let script = [&callback[..], &DRAW, &[loss]].concat();
        let omitted = RunStatus::Abandoned(AbandonReason::DepletedLimit);
        assert_eq!(get_status(&script), omitted);
        assert_eq!(get_status(&callback), RunStatus::Included);
    }
    let own_events = [&[EmitEvent; 500][..], &DRAW].concat();
    let callee_events = [&create_call(&[EmitEvent; 110]).repeat(4)[..], &DRAW].concat();
    for script in [own_events, callee_events] {
        assert_eq!(get_status(&script), RunStatus::Included);
    }
}

/// Leaders of the release 0.2.0 include such a draw.
#[test]
fn version_2_accepts_a_draw_that_a_callee_has_cancelled() {
    let chain = TestChain::with_rules(Rules::V2);
    for (callback, loss, error_code) in list_depleting_callbacks() {
        let transaction = sign_script(&chain, &[&callback[..], &DRAW, &[loss]].concat(), 100_000);
        let verdict = check_edited(&chain, &chain.build_block(&[]).0, |header, entries| {
            let mut draw = vec![0];
            derive_draw(&header.seed_proof.seed(), &transaction.id(), 0, &mut draw);
            let time = Input::Time(get_block_time_us(header.slot).unwrap());
            let time_count = callback
                .iter()
                .filter(|step| matches!(step, ReadTime))
                .count();
            let receipt = Receipt {
                inputs: [vec![time; time_count], vec![Input::Random(draw)]].concat(),
                ..Receipt::default()
            };
            entries.push(BlockEntry {
                transaction,
                receipt: receipt.into(),
            });
            rebuild_block(&chain.head, header, entries);
            let receipt = &mut entries[0].receipt;
            assert_eq!(receipt.error_code, Some(error_code));
            receipt.cpu_us = get_band(&chain)
                .compute_ceiling_us(receipt.fuel)
                .max(receipt.resource_us.into());
            rebuild_block(&chain.head, header, entries);
        });
        assert_eq!(verdict, Ok(()));
    }
}

#[test]
fn limits_start_anew_only_at_the_first_draw() {
    for (step, expected) in [
        (EmitEvent, ErrorCode::EventLimitExceeded),
        (ReadTime, ErrorCode::InputLimitExceeded),
    ] {
        let half = [&[step; 200][..], &[Draw(1)]].concat();
        let script = [&DRAW[..], &half.repeat(3)].concat();
        assert_eq!(
            run_limited(&TestChain::default(), &script, 100_000).error_code,
            Some(expected)
        );
    }
}

#[test]
fn tightest_limit_covers_the_loss_whatever_precedes_the_draw() {
    let many_keys = Vec::from_iter((0..60).flat_map(|key| [GetRow(key), GetNextKey(key)]));
    // Only the losing path reserves again, and needs none of it.
    assert_eq!(reserve_again_after_draw(Rules::V3), None);
    let chain = create_chain_at_ceiling(Rules::V3);
    let script = [
        &create_call(&many_keys)[..],
        &DRAW,
        &create_call(&[SetRow(1)]),
        &[SetRow(1)],
    ]
    .concat();
    let receipt = run_with_tightest_limit(|limit_us| run_limited(&chain, &script, limit_us));
    assert_eq!(
        (receipt.error_code, receipt.iter_failed_calls().count()),
        (None, 0)
    );
}

#[test]
fn tightest_limit_survives_a_callee_that_takes_the_whole_reservation() {
    let chain = create_chain_at_ceiling(Rules::V3);
    for steps in [
        &[Loop(u64::MAX)][..],
        &[Loop(40_000), Trap],
        &[Reserve(1 << 40), Loop(u64::MAX)],
    ] {
        let script = [&DRAW[..], &create_call(steps), &[SetRow(1)]].concat();
        let receipt = run_with_tightest_limit(|limit_us| run_limited(&chain, &script, limit_us));
        assert_eq!(
            (receipt.error_code, receipt.iter_failed_calls().count()),
            (None, 1)
        );
    }
}

/// Grows its memory by as many pages as the arguments have bytes, draws, and grows by one more.
const GROWING_GAME: &str = r#"(module
    (import "meterchain" "read_args" (func $read_args (param i32 i32) (result i32)))
    (import "meterchain" "reserve_fuel" (func $reserve_fuel (param i64)))
    (import "meterchain" "draw_random" (func $draw_random (param i32 i32)))
    (memory 1)
    (func (export "play")
        (drop (memory.grow (call $read_args (i32.const 0) (i32.const 0))))
        (call $reserve_fuel (i64.const 50000))
        (call $draw_random (i32.const 0) (i32.const 1))
        (if (i32.eq (memory.grow (i32.const 1)) (i32.const -1)) (then unreachable))))"#;

#[test]
fn input_that_fills_the_memory_cancels_no_draw() {
    let mut chain = create_chain_at_ceiling(Rules::V3);
    deploy_module(&mut chain, "probe", GROWING_GAME);
    let play = |page_count: usize, max_cpu_us| {
        let transaction = chain.create_transaction("player0", "probe", "play", vec![0; page_count]);
        run_checked(
            &chain,
            Transaction {
                max_cpu_us,
                ..transaction
            },
        )
    };
    let receipt = run_with_tightest_limit(|limit_us| play(1, limit_us));
    assert_eq!(receipt.error_code, None);
    assert!(receipt.resource_us >= 250, "the page is paid for");
    for (page_count, expected) in [
        (15, None),
        (16, Some(ErrorCode::ReservationExceeded)),
        (31, Some(ErrorCode::ReservationExceeded)),
    ] {
        let receipt = play(page_count, 100_000);
        assert_eq!(
            (receipt.error_code, has_drawn(&receipt)),
            (expected, expected.is_none())
        );
    }
}

fn create_chain_with_full_quotas() -> TestChain {
    TestChain::with_genesis(|genesis| {
        for account in genesis.accounts.iter_mut().rev().take(2) {
            account.storage_quota_bytes = compute_code_bytes(&compile_probe()).into();
        }
    })
}

#[test]
fn full_quota_stops_wins_and_losses_alike() {
    let mut chain = create_chain_with_full_quotas();
    let loss = [&DRAW[..], &[SetRow(1)], &create_call(&[Trap])].concat();
    let receipt = chain.run_script(&loss);
    assert_eq!(
        (receipt.error_code, receipt.iter_failed_calls().count()),
        (None, 1)
    );
    assert!(has_row(&chain, "probe", 1));
    for script in [&DRAW[..], &loss, &[DRAW[0], DRAW[1], RemoveRow(1)]] {
        assert_eq!(
            chain.run_script(script).error_code,
            Some(ErrorCode::QuotaExceeded)
        );
    }
    assert_eq!(chain.run_script(&[RemoveRow(1)]).error_code, None);

    let (account, storage_quota_bytes) = (parse_name("probe"), 1 << 20);
    chain.run_system_action(
        "operator",
        &SystemAction::SetQuota {
            account,
            storage_quota_bytes,
        },
    );
    assert_eq!(chain.run_script(&loss).error_code, None);
}

#[test]
fn callee_cannot_free_its_quota_only_after_a_win() {
    let mut chain = create_chain_with_full_quotas();
    let (fill, free) = (create_call(&[SetRow(1)]), create_call(&[RemoveRow(1)]));
    for after_draw in [&free[..], &[]] {
        let receipt = chain.run_script(&[&fill[..], &DRAW, after_draw].concat());
        assert_eq!(receipt.error_code, Some(ErrorCode::QuotaExceeded));
    }
}

#[test]
fn invalid_name_from_the_player_fails_only_its_call() {
    let mut chain = TestChain::default();
    let game = r#"(module
        (import "meterchain" "read_args" (func $read_args (param i32 i32) (result i32)))
        (import "meterchain" "reserve_fuel" (func $reserve_fuel (param i64)))
        (import "meterchain" "draw_random" (func $draw_random (param i32 i32)))
        (import "meterchain" "call_contract" (func $call (param i32 i32 i32 i32 i32 i32) (result i32)))
        (memory 1)
        (data (i32.const 100) "run")
        (func (export "play")
            (call $reserve_fuel (i64.const 100000))
            (call $draw_random (i32.const 0) (i32.const 1))
            (drop (call $call (i32.const 0) (call $read_args (i32.const 0) (i32.const 64))
                (i32.const 100) (i32.const 3) (i32.const 0) (i32.const 0)))))"#;
    deploy_module(&mut chain, "probe", game);
    let receipt = run_checked(
        &chain,
        chain.create_transaction("player0", "probe", "play", b"No Name".into()),
    );
    assert_eq!(
        (receipt.error_code, receipt.calls[0].error_code),
        (None, Some(ErrorCode::UnknownContract))
    );
}

#[test]
fn producer_may_end_any_run_but_bills_only_the_ceiling_of_its_fuel() {
    let chain = TestChain::default();
    let script = [Reserve(1_000), Draw(1), Loop(300_000)];
    let block = build_script_block(&create_slow_producer(&chain), &script, 100_000);
    let receipt = &block.entries[0].receipt;
    assert!(matches!(
        receipt.error_code,
        Some(ErrorCode::TimeExceeded { .. })
    ));
    assert_eq!(
        receipt.cpu_us,
        get_band(&chain).compute_ceiling_us(receipt.fuel)
    );
    assert_eq!(get_verdict(&chain, &block), Ok(()));
    let verdict = check_rebuilt(&chain, &block, |entry| {
        entry.receipt.error_code = Some(ErrorCode::TimeExceeded {
            checkpoint_index: 0,
        });
        entry.receipt.cpu_us = 51;
    });
    assert_eq!(verdict, Ok(()), "the first checkpoint is not protected");
    let verdict = check_edited(&chain, &block, |_, entries| entries[0].receipt.cpu_us += 1);
    assert_eq!(verdict, Err("R10"));
}

#[test]
fn contracts_entered_before_the_draw_make_no_later_call_dearer() {
    let game = r#"(module
        (import "meterchain" "read_args" (func $read_args (param i32 i32) (result i32)))
        (import "meterchain" "reserve_fuel" (func $reserve_fuel (param i64)))
        (import "meterchain" "draw_random" (func $draw_random (param i32 i32)))
        (import "meterchain" "call_contract" (func $call (param i32 i32 i32 i32 i32 i32) (result i32)))
        (memory 1)
        (data (i32.const 100) "player0runcallee")
        (func (export "play") (local $count i32)
            (local.set $count (call $read_args (i32.const 0) (i32.const 0)))
            (loop $next
                (i32.store8 (i32.const 106) (i32.add (i32.const 48) (local.get $count)))
                (drop (call $call (i32.const 100) (i32.const 7) (i32.const 107) (i32.const 3) (i32.const 0) (i32.const 0)))
                (br_if $next (local.tee $count (i32.sub (local.get $count) (i32.const 1)))))
            (call $reserve_fuel (i64.const 100000))
            (call $draw_random (i32.const 0) (i32.const 1))
            (drop (call $call (i32.const 110) (i32.const 6) (i32.const 107) (i32.const 3) (i32.const 0) (i32.const 0)))))"#;
    let mut chain = TestChain::with_genesis(|genesis| {
        for account in &mut genesis.accounts {
            account.storage_quota_bytes = 1 << 20;
        }
        genesis
            .contracts
            .extend((1..8).map(|index| GenesisContract {
                name: parse_name(&format!("player{index}")),
                code: compile_probe(),
                rows: Vec::new(),
            }));
    });
    deploy_module(&mut chain, "probe", game);
    let [few, many] = [1, 7].map(|callee_count| {
        let transaction =
            chain.create_transaction("player0", "probe", "play", vec![0; callee_count]);
        run_checked(&chain, transaction).calls.remove(0)
    });
    assert_eq!((many.error_code, many.fuel), (None, few.fuel));
}

fn reserve_again_after_draw(rules: &'static Rules) -> Option<ErrorCode> {
    let chain = create_chain_at_ceiling(rules);
    let script = [&DRAW[..], &[Reserve(5_000_000), Loop(30_000)]].concat();
    run_with_tightest_limit(|limit_us| run_limited(&chain, &script, limit_us)).error_code
}

#[test]
fn callee_between_the_reservation_and_the_draw_cancels_no_loss() {
    for (rules, callee_loop) in Rules::ALL
        .into_iter()
        .flat_map(|rules| [(rules, 40_000), (rules, 200_000)])
    {
        let mut slow_chain = TestChain::with_rules(rules);
        slow_chain.clocks = meterchain_testkit::create_steady_clocks(0, 100_000);
        let callback = create_call(&[Loop(callee_loop)]);
        let script = [&DRAW[..1], &callback, &[DRAW[1], Loop(30_000)]].concat();
        for chain in [create_chain_at_ceiling(rules), slow_chain] {
            let receipt = run_with_tightest_limit(|limit_us| {
                let block = chain
                    .clone()
                    .append_block(&[sign_script(&chain, &script, limit_us)]);
                // A leader can leave out the run before its draw.
                (block.entries.first())
                    .map_or_else(Receipt::default, |entry| entry.receipt.clone().into())
            });
            assert!(has_drawn(&receipt));
            assert_eq!(receipt.error_code, None, "version {}", rules.version);
        }
    }
}

/// Draws, and then writes 1,500 times each of the two keys of `KEY_BYTES` bytes at offsets 0 and 256.
const REWRITING_GAME: &str = r#"(module
    (import "meterchain" "reserve_fuel" (func $reserve_fuel (param i64)))
    (import "meterchain" "draw_random" (func $draw_random (param i32 i32)))
    (import "meterchain" "set_row" (func $set_row (param i32 i32 i32 i32)))
    (memory 1)
    (data (i32.const 200) "\ff")
    (data (i32.const 456) "\ff")
    (func (export "play") (local $count i32)
        (memory.fill (i32.const 0) (i32.const 1) (i32.const 200))
        (memory.fill (i32.const 256) (i32.const 2) (i32.const 200))
        (call $reserve_fuel (i64.const 35000000))
        (call $draw_random (i32.const 512) (i32.const 1))
        (loop
            (call $set_row (i32.const 0) (i32.const KEY_BYTES) (i32.const 512) (i32.const 1))
            (call $set_row (i32.const 256) (i32.const KEY_BYTES) (i32.const 512) (i32.const 1))
            (local.set $count (i32.add (local.get $count) (i32.const 1)))
            (br_if 0 (i32.lt_u (local.get $count) (i32.const 1500))))))"#;

#[test]
fn deep_paths_of_a_players_keys_cancel_no_loss() {
    // From version 5 on, only a long key has a deep path.
    for (rules, key_bytes) in [(Rules::V4, 1), (Rules::V5, 201)] {
        let [shallow_us, deep_us] = [0, 200].map(|row_count| {
            let chain = TestChain::with_genesis(|genesis| {
                let module = REWRITING_GAME.replace("KEY_BYTES", &key_bytes.to_string());
                genesis.protocol_version = rules.version;
                genesis.contracts[1].code = wat::parse_str(module).unwrap();
                genesis.contracts[1].rows =
                    [1, 2].map(|key| create_deep_rows(key, row_count)).concat();
            });
            let trial = TrialLimit {
                draw_elapsed_us: 110_000,
                ..TrialLimit::NONE
            };
            let transactions = [chain.sign_transaction(Transaction {
                max_cpu_us: 100_000,
                ..chain.create_transaction("player0", "probe", "play", Vec::new())
            })];
            let mut builder = chain.start_block();
            let report = builder
                .execute_batch(&transactions, trial, |_| false)
                .unwrap();
            assert_eq!(report.entries[0].receipt.error_code, None);
            assert!(report.runs[0].cost.deferred_ns < 1_000_000);
            report.entries[0].receipt.resource_us
        });
        assert!(
            deep_us > shallow_us + 100,
            "version {}: {deep_us} and {shallow_us} us",
            rules.version
        );
    }
}
