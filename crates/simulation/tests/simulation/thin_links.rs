//! Backlogs and large calls on links that have little bandwidth to spare, in simulated time.

use meterchain_simulation::{Fault, Scenario};
use rayon::prelude::*;

use crate::{assert_reached, run_checked};

#[test]
fn backlog_after_a_pause_drains_under_the_same_load() {
    let run_case = |(seed, delay_ms)| {
        let (duration_ms, kbit_per_second) = (22_000, 20_000);
        let mut scenario = Scenario {
            transfers_per_second: 1_500,
            ..Scenario::new(seed, 7, duration_ms)
        };
        scenario.add_fault(0, duration_ms, 0..7, Fault::FixedDelay { delay_ms });
        scenario.add_fault(0, duration_ms, 0..7, Fault::SlowLink { kbit_per_second });
        scenario.add_fault(6_000, 2_000, 0..3, Fault::Pause);
        let report = run_checked(&scenario);
        (
            report.get_count("chain.missed_slots"),
            report.get_latency_ms(50),
        )
    };
    let results: Vec<_> = [(1, 0), (2, 0), (1, 30), (2, 30)]
        .into_par_iter()
        .map(run_case)
        .collect();
    assert!(
        results
            .iter()
            .all(|(missed_count, median_ms)| *missed_count <= 12 && *median_ms <= 3_500),
        "{results:?}"
    );
}

/// Returns the slots that are missed while one producer gets three calls of 500,000 bytes.
fn count_slots_missed_for_large_calls(producer_count: usize, kbit_per_second: u64) -> u64 {
    let duration_ms = 24_000;
    let mut scenario = Scenario {
        transfers_per_second: 100,
        follower_count: 1,
        ..Scenario::new(1, producer_count, duration_ms)
    };
    scenario.add_fault(
        0,
        duration_ms,
        0..producer_count,
        Fault::SlowLink { kbit_per_second },
    );
    for start_ms in [6_100, 11_300, 16_000] {
        scenario.add_fault(
            start_ms,
            1,
            [0],
            Fault::LargeCall {
                byte_count: 500_000,
            },
        );
    }
    let report = run_checked(&scenario);
    assert_eq!(report.latencies_ms.len(), 2_100 + 3);
    report.get_count("chain.missed_slots")
}

/// Returns how often leaders stream a draw again, for five batches of `call_count` calls that emit
/// `byte_count` bytes after theirs.
fn count_repeated_draws(
    producer_count: usize,
    kbit_per_second: u64,
    call_count: u64,
    byte_count: usize,
) -> u64 {
    let duration_ms = 40_000;
    let mut scenario = Scenario::new(1, producer_count, duration_ms);
    let fault = Fault::SlowLink { kbit_per_second };
    scenario.add_fault(0, duration_ms, 0..producer_count, fault);
    for index in 0..5 * call_count {
        let fault = Fault::LargeReceipt { byte_count };
        scenario.add_fault(5_000 + index / call_count * 6_600, 1, [0], fault);
    }
    let report = run_checked(&scenario);
    assert_eq!(report.latencies_ms.len() as u64, 5 * call_count);
    assert_reached(&report, "chain.large_receipts", 1);
    report.get_count("node.streamed_large_receipts") - report.get_count("chain.large_receipts")
}

#[test]
fn large_receipt_keeps_its_draw_on_a_thin_link() {
    let cases = [(4, 3_000), (4, 10_000), (7, 10_000), (21, 10_000)];
    let count_case =
        |(count, kbit_per_second)| count_repeated_draws(count, kbit_per_second, 1, 248_000);
    let counts: Vec<_> = cases.into_par_iter().map(count_case).collect();
    assert_eq!(counts, [0; 4]);
}

#[test]
fn batch_of_smaller_receipts_keeps_its_draws_on_a_thin_link() {
    let cases = [(4, 20, 12_000), (4, 60, 4_000), (7, 20, 12_000)];
    let count_case = |(count, call_count, byte_count)| {
        count_repeated_draws(count, 10_000, call_count, byte_count)
    };
    let counts: Vec<_> = cases.into_par_iter().map(count_case).collect();
    assert_eq!(counts, [0; 3]);
}

#[test]
fn burst_of_ordinary_receipts_keeps_its_draws_at_50_mbit() {
    assert_eq!(count_repeated_draws(4, 50_000, 600, 1_900), 0);
}

#[test]
fn small_burst_of_ordinary_receipts_keeps_its_draws_at_3_mbit() {
    assert_eq!(count_repeated_draws(4, 3_000, 42, 1_900), 0);
}

#[test]
fn large_calls_travel_in_fragments_among_21_producers_at_50_mbit() {
    let missed_count = count_slots_missed_for_large_calls(21, 50_000);
    assert!(missed_count <= 3, "{missed_count} missed slots");
}

#[test]
fn large_calls_cost_no_slot_at_10_mbit() {
    assert_eq!(count_slots_missed_for_large_calls(7, 10_000), 0);
}

#[test]
fn large_calls_cost_no_slot_at_20_mbit() {
    assert_eq!(count_slots_missed_for_large_calls(7, 20_000), 0);
}

#[test]
fn backlog_drains_on_links_that_are_both_thin_and_long() {
    let mut scenario = Scenario::new(1, 7, 30_000);
    scenario.transfers_per_second = 1_000;
    for fault in [
        Fault::FixedDelay { delay_ms: 120 },
        Fault::SlowLink {
            kbit_per_second: 20_000,
        },
    ] {
        scenario.add_fault(0, scenario.duration_ms, 0..7, fault);
    }
    scenario.add_fault(8_000, 4_000, 0..3, Fault::Pause);
    let missed_count = run_checked(&scenario).get_count("chain.missed_slots");
    // The pause itself takes 8 slots.
    assert!(missed_count <= 14, "{missed_count} missed slots");
}

/// The three copies of its block take 7 s.
#[test]
#[should_panic(expected = "missed slots")]
fn known_issue_one_large_call_delays_only_its_own_block_at_2_mbit() {
    let mut scenario = Scenario {
        follower_count: 1,
        ..Scenario::new(1, 4, 60_000)
    };
    let link = Fault::SlowLink {
        kbit_per_second: 2_000,
    };
    scenario.add_fault(0, 60_000, 0..4, link);
    scenario.add_fault(
        5_000,
        1,
        [4],
        Fault::LargeCall {
            byte_count: 560_000,
        },
    );
    let missed_count = run_checked(&scenario).get_count("chain.missed_slots");
    assert!(missed_count <= 20, "{missed_count} missed slots");
}
