//! Runs that end without a receipt: the trial limit, the real-time stop and cancelled replays.

use std::cell::Cell;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use meterchain_chain::AbandonReason::*;
use meterchain_chain::RunStatus::*;
use meterchain_chain::{Chain, RunReport, RunStatus, TrialLimit};
use meterchain_metering::{
    Checkpoint, CheckpointKind, InputSource, Interruption, MeterValue, Recorder, RecorderConfig,
    TimeRange, TimeStop, Watchdog,
};
use meterchain_platform::{CpuClock, WorkerPool};
use meterchain_testkit::Step::{self, *};
use meterchain_testkit::TestChain;
use meterchain_types::{ErrorCode, Hash, Rules};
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

pub fn create_chain_with_rules(rules: &'static Rules, step_us: u64) -> TestChain {
    let mut chain = TestChain::with_rules(rules);
    chain.clocks.cpu = Arc::new(WaitingClock {
        time_ns: 0.into(),
        step_ns: step_us * 1_000,
    });
    chain
}

/// Builds and replays a block of `scripts`, and checks that it holds exactly the included ones.
pub fn run_batch(chain: &TestChain, trial: TrialLimit, scripts: &[&[Step]]) -> Vec<RunReport> {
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
            .with_execution_threads(worker_count + 1);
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

pub const LIGHT_LIMIT: TrialLimit = TrialLimit {
    fuel: 20_000_000,
    elapsed_us: 2_500,
    draw_elapsed_us: 64_000,
    may_wait_for_disk: true,
    ..TrialLimit::NONE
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
    for (assumes_slowest_code, max_fuel) in [(false, 16_000_000), (true, 2_000_000)] {
        let trial = TrialLimit {
            assumes_slowest_code,
            ..LIGHT_LIMIT
        };
        let scripts = [max_fuel - 100_000, max_fuel + 1].map(|fuel| [Reserve(fuel), Draw(1)]);
        for rules in Rules::ALL {
            let chain = create_chain_with_rules(rules, 0);
            let runs = run_batch(&chain, trial, &[&scripts[0], &scripts[1]]);
            assert_eq!(list_statuses(&runs), [Included, Abandoned(TrialTime)]);
            assert!(runs[0].cost.has_drawn && !runs[1].cost.has_drawn);
        }
    }
}

#[test]
fn limit_ends_the_calls_after_a_draw_and_an_action_beyond_its_reservation() {
    let slow_call = [CallNested(1), Loop(u64::MAX)];
    let scripts = [
        vec![Reserve(100_000), Draw(1), Loop(u64::MAX)],
        [&[Reserve(15_000_000), Draw(1)][..], &slow_call.repeat(20)].concat(),
    ];
    for (step_us, script) in [100, 500]
        .into_iter()
        .flat_map(|step| scripts.clone().map(|script| (step, script)))
    {
        let chain = create_chain_with_rules(Rules::V3, step_us);
        let runs = run_batch(&chain, LIGHT_LIMIT, &[&script]);
        assert_eq!(list_statuses(&runs), [Included], "{script:?}");
        assert!(runs[0].cost.elapsed_ns < 80_000_000, "{script:?}: {runs:?}");
    }
}

#[test]
fn real_time_stop_omits_a_run_that_would_outlast_the_slot() {
    // 2 ms per checkpoint is 20 ns per fuel, the speed of a chain of cache misses.
    let scripts: [&[Step]; 3] = [
        &[Loop(3_000_000)],
        &[CallNested(1), Loop(3_000_000)],
        &[Loop(100_000)],
    ];
    let runs = run_batch(&create_chain(2_000), TrialLimit::NONE, &scripts);
    let stopped = Abandoned(RealTimeStop);
    assert_eq!(list_statuses(&runs), [stopped, stopped, Included]);
    assert!(runs.iter().all(|run| run.cost.elapsed_ns < 260_000_000));
}

#[test]
fn cancelled_replay_gives_no_verdict_and_can_be_repeated() {
    let chain = create_chain(0);
    let transactions = [(); 8].map(|()| sign_script(&chain, &[Loop(500_000), SetRow(1)], 20_000));
    let (block, head) = chain.build_block(&transactions);
    for worker_count in [0, 2] {
        let validator = Chain::new(chain.chain.id(), WorkerPool::new(2).unwrap())
            .with_execution_threads(worker_count + 1);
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
        protects_draw: false,
    };
    for (is_running, expected) in [
        (false, Err(RealTimeStop)),
        (true, Ok(MeterValue::TimeExceeded)),
    ] {
        let mut watchdog = Watchdog::new(&|| false);
        watchdog.start_timer(&*clocks.cpu, parameters, TrialLimit::NONE);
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
