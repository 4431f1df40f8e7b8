//! A player makes only a loss slow or large, in the hope that its view or its run is given up.

use meterchain_simulation::Fault::{self, *};
use meterchain_simulation::{LosingPath, Scenario};
use rayon::prelude::*;

use crate::{assert_reached, run_checked};

const FLIP_COUNT: u64 = 16;
const PLAIN_FLIP: Fault = Flip(LosingPath::NONE);

/// Returns a run in which all of 4 producers have `conditions`, and `calls` are sent together
/// [`FLIP_COUNT`] times, in different phases of a slot.
fn create_scenario(conditions: &[Fault], calls: &[Fault], interval_ms: u64) -> Scenario {
    let duration_ms = 3_000 + (FLIP_COUNT + 1) * interval_ms;
    let mut scenario = Scenario::new(1, 4, duration_ms);
    for fault in conditions {
        scenario.add_fault(0, duration_ms, 0..4, *fault);
    }
    for index in 0..FLIP_COUNT {
        for (call, offset_ms) in calls.iter().zip(0..) {
            let start_ms = 3_000 + index * (interval_ms + 29) + offset_ms;
            scenario.add_fault(start_ms, 1, [0], *call);
        }
    }
    scenario
}

/// Requires that each draw of a flip is final, and returns their number. Leaders may let the other
/// flips expire.
#[track_caller]
fn check_draws(scenario: &Scenario) -> u64 {
    let report = run_checked(scenario);
    let get_count = |name| report.get_count(&format!("draws.{name}"));
    let cancelled_counts = ["cancelled_losses", "cancelled_wins"].map(get_count);
    assert_eq!(
        cancelled_counts,
        [0, 0],
        "cancelled draws in {:#?}",
        report.counters
    );
    assert_reached(&report, "draws.final_losses", 1);
    get_count("final_losses") + get_count("final_wins")
}

#[test]
fn short_reads_cancel_no_draw() {
    let flip = Flip(LosingPath::with_reads(400));
    let scenario = create_scenario(&[SlowReads { read_us: 200 }], &[flip], 1_000);
    assert_eq!(check_draws(&scenario), FLIP_COUNT);
}

#[test]
fn slow_code_cancels_no_draw() {
    let flip = Flip(LosingPath::with_fuel(60_000_000));
    check_draws(&create_scenario(
        &[SlowCode { ns_per_fuel: 8 }],
        &[flip],
        2_000,
    ));
}

#[test]
fn slow_reads_cancel_no_draw() {
    let flip = Flip(LosingPath::with_reads(56));
    check_draws(&create_scenario(
        &[SlowReads { read_us: 50_000 }],
        &[flip],
        7_000,
    ));
}

/// 4% of a core.
const CPU_LIMIT: [Fault; 2] = [
    SlowCode { ns_per_fuel: 1 },
    CpuLimit {
        quota_ms: 4,
        period_ms: 100,
    },
];

#[test]
fn cpu_limit_cancels_no_draw() {
    let flip = Flip(LosingPath::with_fuel(25_000_000));
    check_draws(&create_scenario(&CPU_LIMIT, &[flip], 3_000));
}

#[test]
fn later_call_under_a_cpu_limit_cancels_no_draw() {
    let calls = [PLAIN_FLIP, Reaction(LosingPath::with_fuel(60_000_000))];
    check_draws(&create_scenario(&CPU_LIMIT, &calls, 3_000));
}

const THIN_LINK: Fault = SlowLink {
    kbit_per_second: 1_000,
};

#[test]
fn large_receipt_on_a_thin_link_cancels_no_draw() {
    let flip = Flip(LosingPath::with_events(240_000));
    check_draws(&create_scenario(
        &[THIN_LINK, Fault::BlockedDatagrams],
        &[flip],
        12_000,
    ));
}

#[test]
fn large_receipt_in_datagrams_cancels_no_draw() {
    let flip = Flip(LosingPath::with_events(240_000));
    check_draws(&create_scenario(&[THIN_LINK], &[flip], 12_000));
}

/// The datagrams for the one distant producer enter the uplink ahead of the TCP segments for the near ones.
fn check_draws_beside_a_distant_producer(kbit_per_second: u64, start_ms: u64, seed: u64) {
    let flip = Flip(LosingPath::with_events(240_000));
    let mut scenario = create_scenario(&[], &[flip], 12_000);
    let link = SlowLink { kbit_per_second };
    scenario.add_fault(start_ms, scenario.duration_ms - start_ms, 0..4, link);
    scenario.add_fault(0, scenario.duration_ms, [3], FixedDelay { delay_ms: 60 });
    check_draws(&Scenario { seed, ..scenario });
}

#[test]
fn large_receipt_for_a_distant_producer_cancels_no_draw() {
    check_draws_beside_a_distant_producer(3_000, 0, 1);
}

#[test]
fn large_receipt_for_a_distant_producer_cancels_no_draw_at_1_mbit() {
    (1..=8)
        .into_par_iter()
        .for_each(|seed| check_draws_beside_a_distant_producer(1_000, 0, seed));
}

/// The links slow down after their probes have passed. Few seeds fail, and which do depends on the order of all messages.
#[test]
#[should_panic(expected = "cancelled draws")]
fn known_issue_first_large_receipt_after_a_fall_to_1_mbit_cancels_no_draw() {
    (41..=200)
        .into_par_iter()
        .chain(1..=40)
        .panic_fuse()
        .for_each(|seed| check_draws_beside_a_distant_producer(1_000, 2_500, seed));
}

#[test]
fn burst_of_later_calls_on_a_thin_link_cancels_no_draw() {
    let link = SlowLink {
        kbit_per_second: 3_000,
    };
    let calls = [
        &[PLAIN_FLIP][..],
        &[Reaction(LosingPath::with_events(1_900)); 42],
    ]
    .concat();
    check_draws(&create_scenario(&[link], &calls, 3_000));
}

/// The block fills the voters' links, so that they can appear silent to each other.
#[test]
fn burst_between_regions_cancels_no_draw() {
    let conditions = [
        SlowLink {
            kbit_per_second: 100_000,
        },
        Regions {
            round_trips_ms: [80, 120, 160],
        },
    ];
    let calls = [
        &[PLAIN_FLIP][..],
        &[Reaction(LosingPath::with_events(40_000)); 100],
    ]
    .concat();
    check_draws(&create_scenario(&conditions, &calls, 2_500));
}

#[test]
fn large_receipt_on_thin_downlinks_cancels_no_draw() {
    let flip = Flip(LosingPath::with_events(240_000));
    let mut scenario = create_scenario(&[BlockedDatagrams], &[flip], 8_000);
    let link = SlowLink {
        kbit_per_second: 3_000,
    };
    scenario.add_fault(0, scenario.duration_ms, [0, 2], link);
    check_draws(&scenario);
}

/// Only the leader has the rows in memory, or only the voters do.
#[test]
fn slow_reads_of_some_producers_cancel_no_draw() {
    let flip = Flip(LosingPath::with_reads(300));
    let mut scenario = create_scenario(&[], &[flip], 4_000);
    scenario.add_fault(
        0,
        scenario.duration_ms,
        [0, 2],
        SlowReads { read_us: 4_000 },
    );
    check_draws(&scenario);
}

/// A loss would take 30 s on a slow machine. Machine 0 gets the calls, and is fast in the second case.
#[test]
fn producers_that_are_too_slow_for_a_reservation_do_not_draw() {
    [0, 1].into_par_iter().for_each(|first_slow_index| {
        let long_flip = Flip(LosingPath::with_fuel(15_000_000));
        let mut scenario = create_scenario(&[], &[PLAIN_FLIP, long_flip], 1_000);
        let slow_code = SlowCode { ns_per_fuel: 2_000 };
        scenario.add_fault(0, scenario.duration_ms, first_slow_index..4, slow_code);
        assert!(check_draws(&scenario) >= FLIP_COUNT);
    });
}

/// Requires that one flip with `fuel` draws exactly once in each of four runs, in which the processors
/// slow down to `ns_per_fuel` at `lead_ms` before it.
fn check_single_flips(fuel: u64, ns_per_fuel: u64, lead_ms: u64) {
    let duration_ms = 12_000 + 2 * fuel * ns_per_fuel / 1_000_000;
    let loss_counts = [5_000, 5_500, 6_000, 6_500].into_par_iter().map(|flip_ms| {
        let (mut scenario, start_ms) = (Scenario::new(1, 4, duration_ms), flip_ms - lead_ms);
        let slow_code = SlowCode { ns_per_fuel };
        scenario.add_fault(start_ms, duration_ms - start_ms, 0..4, slow_code);
        scenario.add_fault(flip_ms, 1, [0], Flip(LosingPath::with_fuel(fuel)));
        let report = run_checked(&scenario);
        let [cancelled_count, loss_count, win_count] =
            ["cancelled_losses", "final_losses", "final_wins"]
                .map(|name| report.get_count(&format!("draws.{name}")));
        assert_eq!((cancelled_count, loss_count + win_count), (0, 1));
        loss_count
    });
    assert!(loss_counts.sum::<u64>() > 0, "no flip lost");
}

/// The flip draws before any probe shows the slowdown, and its loss takes 24 s.
#[test]
fn slowdown_just_before_a_draw_cancels_no_loss() {
    check_single_flips(15_000_000, 1_600, 100);
}

/// The hosts lose 60% of the minimum hardware's time.
#[test]
fn loaded_producers_draw_for_the_largest_reservations() {
    check_single_flips(250_000_000, 80, 3_000);
}

/// The later call stops each producer for 0.96 s at a time, and only after a loss.
#[test]
fn long_pauses_of_throttled_producers_cancel_no_draw() {
    let cpu_limit = CpuLimit {
        quota_ms: 40,
        period_ms: 1_000,
    };
    let calls = [PLAIN_FLIP, Reaction(LosingPath::with_fuel(3_000_000))];
    let conditions = [SlowCode { ns_per_fuel: 32 }, cpu_limit];
    check_draws(&create_scenario(&conditions, &calls, 6_000));
}

/// Machine 0 has the rows in memory, and the others read them at the minimum disk's speed.
#[test]
#[should_panic(expected = "missed slots")]
fn known_issue_rows_that_only_the_leader_has_cached_cost_under_a_twentieth_of_the_slots() {
    let mut scenario = create_scenario(&[], &[PLAIN_FLIP], 2_000);
    for start_ms in (3_020..scenario.duration_ms).step_by(500) {
        scenario.add_fault(start_ms, 1, [0], Reaction(LosingPath::with_reads(8_000)));
    }
    let slow_reads = SlowReads { read_us: 200 };
    scenario.add_fault(0, scenario.duration_ms, 1..4, slow_reads);
    let missed_count = run_checked(&scenario).get_count("chain.missed_slots");
    assert!(
        missed_count <= scenario.duration_ms / 500 / 20,
        "{missed_count} missed slots"
    );
}
