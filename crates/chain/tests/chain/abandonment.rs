//! Runs that end without a receipt: the trial limit, the real-time stop and cancelled replays.

use std::cell::Cell;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use meterchain_chain::AbandonReason::*;
use meterchain_chain::RunStatus::*;
use meterchain_chain::{Chain, RunReport, RunStatus, TrialLimit};
use meterchain_metering::{
    Checkpoint, CheckpointKind, InputSource, Interruption, MeterValue, Recorder, RecorderConfig,
    TimeRange, TimeStop, Watchdog,
};
use meterchain_platform::{CpuClock, DelayKind, WorkerPool, observe_delays};
use meterchain_testkit::Step::{self, *};
use meterchain_testkit::{TestChain, create_steady_clocks};
use meterchain_types::{ErrorCode, Hash, Rules, Transaction};
use meterchain_vm::{Compilation, DEFAULT_CACHE_BYTES, Engine};

use crate::support::*;

/// A machine that uses no CPU time, and on which real time gains `step_ns` per reading.
struct WaitingClock {
    time_ns: AtomicU64,
    step_ns: u64,
}

impl CpuClock for WaitingClock {
    fn thread_cpu_ns(&self) -> u64 {
        0
    }

    fn monotonic_ns(&self) -> u64 {
        self.time_ns.fetch_add(self.step_ns, Ordering::Relaxed)
    }
}

fn create_chain(step_us: u64) -> TestChain {
    create_chain_with_rules(Rules::V1, step_us)
}

fn create_chain_with_rules(rules: &'static Rules, step_us: u64) -> TestChain {
    let mut chain = TestChain::with_rules(rules);
    chain.clocks.cpu = Arc::new(WaitingClock {
        time_ns: 0.into(),
        step_ns: step_us * 1_000,
    });
    chain
}

/// Builds and replays a block of `scripts`, and checks that it holds exactly the included ones.
fn run_batch(chain: &TestChain, trial: TrialLimit, scripts: &[&[Step]]) -> Vec<RunReport> {
    let transactions = Vec::from_iter(
        scripts
            .iter()
            .map(|steps| sign_script(chain, steps, 20_000)),
    );
    let mut builder = chain.start_block();
    let runs = (builder
        .execute_batch(&transactions, trial, |_| false)
        .unwrap())
    .runs;
    let (block, _) = builder.seal().unwrap();
    assert_eq!(get_verdict(chain, &block), Ok(()));
    let included = runs.iter().filter(|run| run.status == Included);
    assert_eq!(
        Vec::from_iter(included.map(|run| (transactions[run.index].id(), run.cost.fuel))),
        Vec::from_iter(
            (block.entries.iter()).map(|entry| (entry.transaction.id(), entry.receipt.fuel))
        )
    );
    runs
}

fn list_statuses(runs: &[RunReport]) -> Vec<RunStatus> {
    runs.iter().map(|run| run.status).collect()
}

#[test]
fn trial_fuel_abandons_long_runs_and_large_reservations() {
    let trial = TrialLimit {
        fuel: 1_000_000,
        ..TrialLimit::NONE
    };
    let scripts: [&[Step]; 4] = [
        &[SetRow(1), Loop(1_000_000)],
        &[Reserve(5_000_000), Draw(1)],
        &[CallNested(1), Loop(1_000_000)],
        &[GetRow(1)],
    ];
    let mut chain = create_chain(0);
    for worker_count in [0, 2] {
        chain.chain = Chain::new(chain.chain.id(), WorkerPool::new(2).unwrap())
            .with_speculation_workers(worker_count);
        let runs = run_batch(&chain, trial, &scripts.repeat(60));
        let abandoned = Abandoned(TrialFuel);
        assert_eq!(
            list_statuses(&runs),
            [abandoned, abandoned, abandoned, Included].repeat(60)
        );
        assert!((1_000_001..1_100_000).contains(&runs[0].cost.fuel));
        assert!(runs[1].cost.reserved_fuel > 5_000_000);
    }
}

#[test]
fn trial_time_counts_the_wait_for_each_state_access() {
    let trial = TrialLimit {
        elapsed_us: 2_500,
        ..TrialLimit::NONE
    };
    for step in [GetRow(1), SetRow(1), RemoveRow(1), GetNextKey(1)] {
        let runs = run_batch(&create_chain(1_000), trial, &[&[step; 3], &[step]]);
        assert_eq!(list_statuses(&runs), [Abandoned(TrialTime), Included]);
        assert!(runs[0].cost.elapsed_ns > 2_500_000);
    }
}

const LIGHT_LIMIT: TrialLimit = TrialLimit {
    fuel: 20_000_000,
    elapsed_us: 2_500,
    draw_elapsed_us: 64_000,
    may_wait_for_disk: true,
    has_cpu_limit: false,
};

#[test]
fn trial_limit_cancels_no_draw() {
    let scripts: [&[Step]; 3] = [
        &[Reserve(4_500_000), Draw(1), Loop(300_000), SetRow(1)],
        &[Reserve(1_000), Draw(1), Loop(300_000)],
        &[Reserve(1_000), Draw(1), Reserve(30_000_000)],
    ];
    for rules in Rules::ALL {
        let runs = run_batch(&create_chain_with_rules(rules, 400), LIGHT_LIMIT, &scripts);
        assert_eq!(list_statuses(&runs), [Included; 3]);
        assert!(runs[0].cost.elapsed_ns > 2_500_000);
    }
}

#[test]
fn run_draws_only_if_the_allowance_for_its_reservation_fits() {
    for (rules, max_fuel) in [(Rules::V1, 8), (Rules::V2, 8), (Rules::V3, 16)] {
        let scripts = [max_fuel - 1, max_fuel + 1].map(|fuel| [Reserve(fuel * 1_000_000), Draw(1)]);
        let chain = create_chain_with_rules(rules, 0);
        let runs = run_batch(&chain, LIGHT_LIMIT, &[&scripts[0], &scripts[1]]);
        assert_eq!(list_statuses(&runs), [Included, Abandoned(TrialTime)]);
        assert!(runs[0].cost.has_drawn && !runs[1].cost.has_drawn);
    }
}

#[test]
fn run_that_has_drawn_gets_a_receipt_within_its_limit_however_slow_it_is() {
    let draw = [Reserve(15_000_000), Draw(1)];
    let slow_call = [CallNested(1), Loop(u64::MAX)];
    let tails = [
        vec![Loop(u64::MAX)],
        slow_call.repeat(20),
        vec![GetRow(1); 200],
    ];
    for (step_us, tail) in [100, 500]
        .into_iter()
        .flat_map(|step| tails.clone().map(|tail| (step, tail)))
    {
        let chain = create_chain_with_rules(Rules::V3, step_us);
        let runs = run_batch(&chain, LIGHT_LIMIT, &[&[&draw[..], &tail].concat()]);
        assert_eq!(list_statuses(&runs), [Included], "{tail:?}");
        assert!(runs[0].cost.elapsed_ns < 80_000_000, "{tail:?}: {runs:?}");
    }
}

/// A machine on which the reading with the index `stall_index` follows a wait of one second.
struct StallingClock {
    read_count: AtomicU64,
    stall_index: u64,
}

impl CpuClock for StallingClock {
    fn thread_cpu_ns(&self) -> u64 {
        0
    }

    fn work_ns(&self) -> u64 {
        let has_stalled = self.read_count.fetch_add(1, Ordering::Relaxed) >= self.stall_index;
        u64::from(has_stalled) * 1_000_000_000
    }
}

#[test]
fn one_stall_never_fails_or_repeats_a_draw() {
    for (rules, stall_index) in Rules::ALL
        .into_iter()
        .flat_map(|rules| (1..20).map(move |index| (rules, index)))
    {
        let mut chain = TestChain::with_rules(rules);
        let read_count = 0.into();
        chain.clocks.cpu = Arc::new(StallingClock {
            read_count,
            stall_index,
        });
        let script = [
            Reserve(2_000_000),
            Draw(1),
            GetRow(1),
            Loop(100_000),
            SetRow(1),
        ];
        let transactions = [sign_script(&chain, &script, 20_000)];
        let mut builder = chain.start_block();
        let report = builder
            .execute_batch(&transactions, LIGHT_LIMIT, |_| false)
            .unwrap();
        let codes = Vec::from_iter(report.entries.iter().map(|entry| entry.receipt.error_code));
        let expected = vec![None; report.runs[0].cost.has_drawn.into()];
        assert_eq!(codes, expected, "{stall_index}");
    }
}

#[test]
fn real_time_stop_omits_a_run_that_would_outlast_the_slot() {
    // 2 ms per checkpoint is 20 ns per fuel, the speed of a chain of cache misses.
    let scripts: [&[Step]; 4] = [
        &[Loop(3_000_000)],
        &[CallNested(1), Loop(3_000_000)],
        &[Reserve(1_000), Draw(1), Loop(3_000_000)],
        &[Loop(100_000)],
    ];
    let runs = run_batch(&create_chain(2_000), TrialLimit::NONE, &scripts);
    let stopped = Abandoned(RealTimeStop);
    assert_eq!(list_statuses(&runs), [stopped, stopped, stopped, Included]);
    assert!(runs.iter().all(|run| run.cost.elapsed_ns
        < if run.cost.has_drawn {
            355_000_000
        } else {
            260_000_000
        }));
}

#[test]
fn cancelled_replay_gives_no_verdict_and_can_be_repeated() {
    let chain = create_chain(0);
    let transactions = [(); 8].map(|()| sign_script(&chain, &[Loop(500_000), SetRow(1)], 20_000));
    let (block, head) = chain.build_block(&transactions);
    for worker_count in [0, 2] {
        let validator = Chain::new(chain.chain.id(), WorkerPool::new(2).unwrap())
            .with_speculation_workers(worker_count);
        for max_poll_count in [0, 1, 5] {
            let poll_count = Cell::new(0);
            let is_cancelled = || poll_count.replace(poll_count.get() + 1) >= max_poll_count;
            let result = validator.apply_block_until(&chain.head, &block, &is_cancelled);
            assert!(result.unwrap().is_none());
            assert!(poll_count.get() <= max_poll_count + 3);
        }
        let result = validator.apply_block_until(&chain.head, &block, &|| false);
        assert_eq!(result.unwrap().unwrap().header.id(), head.header.id());
    }
}

#[test]
fn callee_after_a_draw_cannot_make_the_leader_abandon_the_run() {
    let trial = TrialLimit {
        fuel: 5_000_000,
        elapsed_us: 2_500,
        ..TrialLimit::NONE
    };
    let callees: [&[Step]; 3] = [
        &[Reserve(6_000_000)],
        &[Reserve(1_000), Loop(u64::MAX)],
        &[GetRow(1); 20],
    ];
    for callee in callees {
        let call = [Reserve(2_000_000), Draw(1), CallNested(callee.len() as u8)];
        for rules in [Rules::V2, Rules::V3] {
            let chain = create_chain_with_rules(rules, 400);
            let runs = run_batch(&chain, trial, &[&[&call, callee].concat()]);
            assert_eq!(list_statuses(&runs), [Included], "{callee:?}");
            assert!(runs[0].cost.has_drawn);
        }
    }
}

#[test]
fn protected_draw_is_abandoned_only_when_it_would_cost_the_view() {
    let limit = TrialLimit {
        elapsed_us: u64::MAX,
        ..LIGHT_LIMIT
    };
    let script = [Reserve(4_000_000), Draw(1), CallNested(1), Loop(u64::MAX)];
    for (step_us, expected) in [(2_500, Included), (4_000, Abandoned(RealTimeStop))] {
        let runs = run_batch(
            &create_chain_with_rules(Rules::V2, step_us),
            limit,
            &[&script],
        );
        assert_eq!(list_statuses(&runs), [expected]);
        assert!(
            (100_000_000..150_000_000).contains(&runs[0].cost.elapsed_ns),
            "{runs:?}"
        );
    }
}

/// The engine goes on after a failed deferred call, so a cancellation must outlast it.
#[test]
fn replay_that_is_cancelled_at_any_poll_gives_no_verdict() {
    let chain = create_chain_with_rules(Rules::V2, 0);
    let callee = [CallNested(3), GetRow(1), Loop(200_000), ReadCpu];
    let draw = [Reserve(20_000_000), Draw(1)];
    for script in [
        [&callee[..], &draw].concat(),
        [&draw[..], &callee].concat(),
        [&draw[..], &callee, &callee].concat(),
    ] {
        let slow_producer = create_slow_producer(&chain);
        let (block, _) = slow_producer.build_block(&[sign_script(&chain, &script, 20_000)]);
        let receipt = &block.entries[0].receipt;
        assert_eq!((receipt.error_code, receipt.failed_calls.len()), (None, 0));
        for max_poll_count in 0.. {
            let poll_count = Cell::new(0);
            let is_cancelled = || poll_count.replace(poll_count.get() + 1) >= max_poll_count;
            let result = (chain.chain).apply_block_until(&chain.head, &block, &is_cancelled);
            if result.unwrap().is_some() {
                assert!(max_poll_count > 10);
                break;
            }
        }
    }
}

#[test]
fn run_that_is_too_slow_is_failed_unless_it_waited_for_its_code() {
    let chain = create_chain(60_000);
    let (parameters, clocks) = (&chain.head.epoch.parameters, &chain.clocks);
    let time_range = TimeRange::from_slot(chain.head.header.slot).unwrap();
    let config = RecorderConfig::new(clocks.clone(), parameters, time_range, Hash::ZERO);
    let id = sign_script(&chain, &[], 20_000).id();
    let checkpoint = Checkpoint {
        kind: CheckpointKind::Interval,
        index: 0,
        fuel: 100_001,
        floor_us: 3,
        ceiling_us: 51,
        is_reserved: false,
        time_stop: TimeStop::MuchFuel,
    };
    for (is_running, expected) in [
        (false, Err(RealTimeStop)),
        (true, Ok(MeterValue::TimeExceeded)),
    ] {
        let mut watchdog = Watchdog::new(&|| false);
        watchdog.start_timer(&*clocks.cpu, Rules::V3, parameters, TrialLimit::NONE);
        let mut source = watchdog.supervise_source(Recorder::new(&config, id, 20_000));
        source.set_meter_running(is_running);
        let mut results = std::iter::repeat_with(|| source.run_checkpoint(checkpoint))
            .map(|result| result.map_err(|Interruption::Abandoned(reason)| reason));
        let result = results.find(|result| !matches!(result, Ok(MeterValue::Within(_))));
        assert_eq!(result, Some(expected));
    }
}

/// Returns a chain without native code, on which the contract at `index` has 900 large functions more.
fn create_interpreting_chain(index: usize) -> TestChain {
    let padding = format!("(func {})", "(loop)".repeat(60)).repeat(900);
    let probe = include_str!("../../../testkit/src/probe.wat").trim_end();
    let text = format!("{} {padding})", probe.strip_suffix(')').unwrap());
    let mut chain = TestChain::with_genesis(|genesis| {
        genesis.contracts[index].code = wat::parse_str(text).unwrap();
    });
    chain.chain =
        (chain.chain).with_engine(Engine::new(Compilation::Disabled, DEFAULT_CACHE_BYTES));
    chain
}

#[test]
fn call_after_a_draw_is_ended_before_a_callee_that_could_take_too_long_to_load() {
    let chain = create_interpreting_chain(2);
    let script = [Reserve(2_000_000), Draw(1), CallNested(1), SetRow(1)];
    let transaction = sign_script(&chain, &script, 20_000);
    // The second run has the time for the callee, and the third finds it in the cache.
    for (trial, is_ended) in [
        (LIGHT_LIMIT, true),
        (TrialLimit::NONE, false),
        (LIGHT_LIMIT, true),
    ] {
        let mut builder = chain.start_block();
        (builder.execute_batch(std::slice::from_ref(&transaction), trial, |_| false)).unwrap();
        let (block, _) = builder.seal().unwrap();
        let receipt = &block.entries[0].receipt;
        assert_eq!(receipt.error_code, None);
        let error_code = receipt
            .iter_failed_calls()
            .next()
            .map(|call| call.error_code);
        assert_eq!(
            matches!(error_code, Some(ErrorCode::TimeExceeded { .. })),
            is_ended
        );
        assert_eq!(get_verdict(&chain, &block), Ok(()));
    }
}

#[test]
fn game_draws_only_if_translating_its_own_code_fits() {
    let chain = create_interpreting_chain(1);
    for (trial, expected) in [
        (LIGHT_LIMIT, Abandoned(TrialTime)),
        (TrialLimit::NONE, Included),
    ] {
        let runs = run_batch(&chain, trial, &[&[Reserve(100_000), Draw(1)]]);
        assert_eq!(list_statuses(&runs), [expected]);
    }
}

/// A machine that waits `wait_ms` for its disk before each reading from `first_wait_index` on.
struct SlowDiskClock {
    read_count: AtomicU64,
    first_wait_index: u64,
    wait_ms: u64,
}

impl CpuClock for SlowDiskClock {
    fn thread_cpu_ns(&self) -> u64 {
        0
    }

    fn work_ns(&self) -> u64 {
        self.read_count.fetch_add(1, Ordering::Relaxed);
        self.waited_ns()
    }

    fn waited_ns(&self) -> u64 {
        (self.read_count.load(Ordering::Relaxed)).saturating_sub(self.first_wait_index)
            * self.wait_ms
            * 1_000_000
    }
}

/// Returns the error code of a light run that waits `wait_count` times after its draw.
fn draw_on_slow_disk(rules: &'static Rules, wait_count: u64, wait_ms: u64) -> Option<ErrorCode> {
    let script = [
        &[Reserve(6_000_000), Draw(1)][..],
        &[GetRow(1); 600],
        &[Loop(20_000)],
    ]
    .concat();
    let run_script = |first_wait_index| {
        let mut chain = TestChain::with_rules(rules);
        let clock = Arc::new(SlowDiskClock {
            read_count: 0.into(),
            first_wait_index,
            wait_ms,
        });
        chain.clocks.cpu = clock.clone();
        let transactions = [sign_script(&chain, &script, 20_000)];
        let mut builder = chain.start_block();
        let report = builder.execute_batch(&transactions, LIGHT_LIMIT, |_| false);
        (
            report.unwrap().entries[0].receipt.error_code,
            clock.read_count.load(Ordering::Relaxed),
        )
    };
    let (_, read_count) = run_script(u64::MAX);
    run_script(read_count - wait_count).0
}

#[test]
fn slow_reads_do_not_cancel_a_draw() {
    for rules in Rules::ALL {
        for (wait_count, wait_ms) in [(8, 25), (30, 25), (10, 150), (500, 2)] {
            assert_eq!(draw_on_slow_disk(rules, wait_count, wait_ms), None);
        }
    }
}

#[test]
#[should_panic(expected = "known issue: seconds of reads cancel a draw")]
fn known_issue_reads_beyond_the_longest_extension_cancel_a_draw() {
    let codes = [(25, 150), (500, 5), (590, 2)]
        .map(|(wait_count, wait_ms)| draw_on_slow_disk(Rules::LATEST, wait_count, wait_ms));
    assert!(
        codes.contains(&None),
        "known issue: seconds of reads cancel a draw"
    );
}

#[test]
fn long_run_within_its_limit_reports_a_delay_only_after_a_draw() {
    let scripts: [&[Step]; 5] = [
        &[Reserve(20_000_000), Draw(1), Loop(500_000)],
        &[Reserve(200_000_000), Draw(1), Loop(100_000)],
        &[Reserve(200_000_000), Loop(500_000)],
        &[Reserve(20_000_000), Draw(1), Loop(100_000)],
        &[Reserve(200_000_000), Draw(1)],
    ];
    let results = scripts.map(|script| has_reported_delay(&[script], true));
    assert_eq!(results, [true, true, false, false, false]);
}

/// At 0.05 cores, 16 ms of a run take 320 ms. Voters end a view sooner if its leader is stopped and has
/// requested no extension.
#[test]
#[should_panic(expected = "known issue: a CPU limit can stop a draw that has no extension")]
fn known_issue_draw_with_a_smaller_reservation_extends_its_view_before_16_ms() {
    let has_reported = |fuel| has_reported_delay(&[&[Reserve(fuel), Draw(1), Loop(100_000)]], true);
    assert!(has_reported(100_000_000));
    assert!(
        has_reported(90_000_000),
        "known issue: a CPU limit can stop a draw that has no extension"
    );
}

/// An extension delays the skip of a failed leader, so a reservation alone must not cause one.
#[test]
fn short_draw_with_a_large_reservation_reports_a_delay_only_under_a_cpu_limit() {
    for (loop_count, has_cpu_limit, expected) in [
        (30_000, false, false),
        (30_000, true, true),
        (500_000, false, true),
    ] {
        let script = [Reserve(100_000_000), Draw(1), Loop(loop_count)];
        let has_reported = has_reported_delay_with_step(&[&script], has_cpu_limit, 200);
        assert_eq!(has_reported, expected, "{loop_count} {has_cpu_limit}");
    }
}

/// The second call can read the draw's result, and run for long only after a loss.
#[test]
fn call_after_a_draw_of_its_block_reports_a_delay_under_a_cpu_limit() {
    let (draw, call): (&[Step], &[Step]) = (&[Reserve(1_000_000), Draw(1)], &[Loop(500_000)]);
    assert!(has_reported_delay(&[draw, call], true));
    assert!(!has_reported_delay(&[call, draw], true));
    assert!(!has_reported_delay(&[draw, call], false));
}

/// Runs `scripts`, which must succeed, in one block on a clock that advances by 1 ms at each reading.
/// Every reported delay must be a [`DelayKind::LongRun`].
fn has_reported_delay(scripts: &[&[Step]], has_cpu_limit: bool) -> bool {
    has_reported_delay_with_step(scripts, has_cpu_limit, 1_000)
}

fn has_reported_delay_with_step(scripts: &[&[Step]], has_cpu_limit: bool, step_us: u64) -> bool {
    let chain = create_chain_with_rules(Rules::LATEST, step_us);
    let has_reported = Rc::new(Cell::new(false));
    let flag = has_reported.clone();
    let calls = Vec::from_iter(
        scripts
            .iter()
            .map(|script| sign_script(&chain, script, 200_000)),
    );
    let mut builder = chain.start_block();
    let trial = TrialLimit {
        has_cpu_limit,
        ..TrialLimit::NONE
    };
    let report = observe_delays(
        move |kind| {
            assert_eq!(kind, DelayKind::LongRun);
            flag.set(true);
        },
        || builder.execute_batch(&calls, trial, |_| false),
    );
    let error_codes =
        Vec::from_iter((report.unwrap().entries.iter()).map(|entry| entry.receipt.error_code));
    assert_eq!(error_codes, vec![None; scripts.len()]);
    has_reported.get()
}

/// After a restart, each row's page must be decoded and hashed, although no read waits for the disk.
#[test]
fn cpu_time_of_cold_keys_does_not_cancel_a_draw() {
    let game = r#"(module
        (import "meterchain" "reserve_fuel" (func $reserve_fuel (param i64)))
        (import "meterchain" "draw_random" (func $draw_random (param i32 i32)))
        (import "meterchain" "get_row" (func $get_row (param i32 i32 i32 i32) (result i32)))
        (memory 1)
        (func (export "play")
            (call $reserve_fuel (i64.const 12000000))
            (call $draw_random (i32.const 8) (i32.const 1))
            (loop
                (drop (call $get_row (i32.const 0) (i32.const 4) (i32.const 8) (i32.const 0)))
                (i32.store (i32.const 0) (i32.add (i32.load (i32.const 0)) (i32.const 1)))
                (br_if 0 (i32.lt_u (i32.load (i32.const 0)) (i32.const 1500))))))"#;
    let mut chain = TestChain::default();
    deploy_module(&mut chain, "probe", game);
    let calls = [chain.sign_transaction(Transaction {
        max_cpu_us: 100_000,
        ..chain.create_transaction("player0", "probe", "play", Vec::new())
    })];
    // Both take 50 µs for each key: one on the meter's clock, and one on that of the time limit.
    let codes = [create_steady_clocks(0, 800_000), create_chain(50).clocks].map(|clocks| {
        chain.clocks = clocks;
        let mut builder = chain.start_block();
        let report = builder.execute_batch(&calls, LIGHT_LIMIT, |_| false);
        report.unwrap().entries[0].receipt.error_code
    });
    assert_eq!(codes, [None; 2]);
}

#[test]
fn reads_between_two_checkpoints_cannot_outlast_an_extended_view() {
    let mut chain = TestChain::default();
    chain.clocks.cpu = Arc::new(SlowDiskClock {
        read_count: 0.into(),
        first_wait_index: 7,
        wait_ms: 1_000,
    });
    let script = [&[Reserve(200_000), Draw(1)][..], &[GetRow(1); 11]].concat();
    let runs = run_batch(&chain, LIGHT_LIMIT, &[&script]);
    assert!(
        runs[0].cost.has_drawn && runs[0].cost.waited_ns <= 5_000_000_000,
        "{runs:?}"
    );
}
