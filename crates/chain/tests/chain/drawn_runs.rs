//! No clock ends an action that has drawn and is within its reservation, under any protocol version.

use std::cell::Cell;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use meterchain_chain::{AbandonReason, RunStatus, TrialLimit};
use meterchain_metering::{InputSource, Recorder, RecorderConfig, RunKind, TimeRange, Watchdog};
use meterchain_platform::CpuClock;
use meterchain_testkit::Step::*;
use meterchain_testkit::{TestChain, create_steady_clocks};
use meterchain_types::{ErrorCode, Hash, Rules, Transaction};

use crate::abandonment::{LIGHT_LIMIT, create_chain_with_rules, run_batch};
use crate::support::*;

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
    let short_waits = [(8, 25), (30, 25), (10, 150), (500, 2)];
    let long_waits = [(25, 150), (500, 5), (590, 2), (400, 50), (11, 1_000)];
    for rules in Rules::ALL {
        for (wait_count, wait_ms) in short_waits.into_iter().chain(long_waits) {
            assert_eq!(draw_on_slow_disk(rules, wait_count, wait_ms), None);
        }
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
    let codes = [
        create_steady_clocks(0, 800_000),
        create_chain_with_rules(Rules::LATEST, 50).clocks,
    ]
    .map(|clocks| {
        chain.clocks = clocks;
        let mut builder = chain.start_block();
        let report = builder.execute_batch(&calls, LIGHT_LIMIT, |_| false);
        report.unwrap().entries[0].receipt.error_code
    });
    assert_eq!(codes, [None; 2]);
}

/// 2 ms for each checkpoint is the speed of cache misses, and 20 ms that on a tenth of a core.
#[test]
fn slow_code_does_not_cancel_a_draw() {
    let limit = TrialLimit {
        elapsed_us: u64::MAX,
        ..LIGHT_LIMIT
    };
    for (rules, step_us) in Rules::ALL
        .into_iter()
        .flat_map(|rules| [(rules, 2_000), (rules, 20_000)])
    {
        let ceiling = rules.engine.draw_limits.and_then(|limits| limits.ceiling);
        let max_fuel = ceiling.map_or(380_000_000, |ceiling| ceiling.fuel);
        for (fuel, trial) in [(4_000_000, limit), (max_fuel, TrialLimit::NONE)] {
            let script = [Reserve(fuel), Draw(1), Loop(fuel / 11), SetRow(1)];
            let work_clocks = create_chain_with_rules(rules, step_us / 10).clocks;
            for clocks in [create_steady_clocks(0, step_us * 1_000), work_clocks] {
                let mut chain = TestChain::with_rules(rules);
                chain.clocks = clocks;
                let (calls, mut builder) =
                    ([sign_script(&chain, &script, 200_000)], chain.start_block());
                let report = builder.execute_batch(&calls, trial, |_| false).unwrap();
                assert_eq!(report.entries[0].receipt.error_code, None, "{fuel}");
            }
        }
    }
}

/// Neither version lets a producer end this run, so its only way out would be to omit it.
#[test]
fn slow_run_that_the_rules_protect_is_not_abandoned_after_its_draw() {
    let call = [Reserve(4_000_000), Draw(1), CallNested(1), Loop(u64::MAX)];
    let overrun = [Reserve(1_000), Draw(1), Loop(3_000_000)];
    for (rules, script) in [(Rules::V2, &call[..]), (Rules::V1, &overrun)] {
        let chain = create_chain_with_rules(rules, 20_000);
        let runs = run_batch(&chain, TrialLimit::NONE, &[script]);
        assert_eq!(runs[0].status, RunStatus::Included);
        assert!(runs[0].cost.draw_ns > 700_000_000, "{runs:?}");
    }
}

/// Otherwise the speed of one outcome would decide whether its calls are paid at once.
#[test]
fn slow_action_leaves_its_calls_their_time() {
    let script = [
        &[Reserve(15_000_000), Draw(1), Loop(1_200_000)][..],
        &create_call(&[SetRow(1), Loop(20_000)]),
    ]
    .concat();
    let chain = create_chain_with_rules(Rules::LATEST, 600);
    let trial = TrialLimit {
        elapsed_us: u64::MAX,
        draw_elapsed_us: 70_000,
        ..LIGHT_LIMIT
    };
    let (calls, mut builder) = ([sign_script(&chain, &script, 20_000)], chain.start_block());
    let report = builder.execute_batch(&calls, trial, |_| false).unwrap();
    assert!(report.runs[0].cost.draw_ns > 70_000_000, "{report:?}");
    assert_eq!(report.entries[0].receipt.calls[0].error_code, None);
}

#[test]
fn nullified_view_ends_a_run_after_its_draw_and_closes_the_block() {
    let chain = create_chain_with_rules(Rules::LATEST, 2_000);
    let script = [Reserve(100_000_000), Draw(1), Loop(9_000_000)];
    let calls = [&script[..], &[]].map(|script| sign_script(&chain, script, 200_000));
    let (mut builder, poll_count) = (chain.start_block(), AtomicU64::new(0));
    builder.cancel_runs_when(Arc::new(move || {
        poll_count.fetch_add(1, Ordering::Relaxed) >= 100
    }));
    let report = builder.execute_batch(&calls, TrialLimit::NONE, |_| false);
    let [run] = report.unwrap().runs[..] else {
        panic!("the builder ran the second transaction");
    };
    assert_eq!(run.status, RunStatus::Abandoned(AbandonReason::Cancelled));
    assert!(run.cost.has_drawn && run.cost.fuel < 11_000_000, "{run:?}");
    assert!(builder.is_full() && builder.get_entries().is_empty());
}

/// A worker's run that nobody needs would otherwise occupy its thread, and no debt would count it.
#[test]
fn long_run_that_has_drawn_is_cancelled_only_on_a_worker() {
    let chain = create_chain_with_rules(Rules::LATEST, 20_000);
    let (parameters, clocks) = (&chain.head.epoch.parameters, &chain.clocks);
    let time_range = TimeRange::from_slot(chain.head.header.slot).unwrap();
    let config = RecorderConfig::new(clocks.clone(), parameters, time_range, Hash::ZERO);
    let id = sign_script(&chain, &[], 20_000).id();
    for (kind, expected) in [(RunKind::First, false), (RunKind::Early, true)] {
        let is_obsolete = Cell::new(false);
        let is_cancelled = || is_obsolete.get();
        let mut watchdog = Watchdog::new(&is_cancelled);
        watchdog.set_kind(kind, &|| false);
        watchdog.start_timer(&*clocks.cpu, parameters, TrialLimit::NONE);
        let mut source = watchdog.supervise_source(Recorder::new(&config, id, 20_000));
        source.draw_random(&mut [0]).unwrap();
        is_obsolete.set(true);
        assert_eq!(source.check_interruption().is_err(), expected);
    }
}
