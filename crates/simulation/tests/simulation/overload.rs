//! What nodes accept and refuse above the chain's capacity, and below it.

use meterchain_simulation::{Fault, Scenario, Topology};

use crate::run_checked;

/// A block has time for 560 calls. Four producers and a follower get equal parts of the load.
#[test]
fn calls_accepted_at_twice_the_capacity_are_final_within_5_s_whatever_the_clock_shows() {
    const DURATION_MS: u64 = 12_000;
    let mut scenario = Scenario {
        follower_count: 1,
        transfers_per_second: 2_240,
        transfer_bytes: 8,
        transaction_time_us: 800,
        ..Scenario::new(1, 4, DURATION_MS)
    };
    scenario.add_fault(0, DURATION_MS, 0..4, Fault::FixedDelay { delay_ms: 1 });
    scenario.add_fault(0, DURATION_MS, [4], Fault::ClockJump { offset_ms: 60_000 });
    let report = run_checked(&scenario);
    let latency_ms = report.get_latency_ms(100);
    assert!(latency_ms <= 5_000, "{latency_ms} ms");
    let counts = &report.entry_counts[8..24];
    assert!(counts.iter().all(|count| *count >= 504), "{counts:?}");
}

/// The quorum becomes slower than the load, both at its start and when a region is lost.
#[test]
fn slow_seconds_and_a_lost_region_refuse_nothing() {
    let mut scenario = Scenario {
        topology: Topology::create_four_regions(),
        transfers_per_second: 300,
        transfer_bytes: 8,
        transaction_time_us: 800,
        ..Scenario::new(1, 7, 26_000)
    };
    scenario.add_fault(3_000, 2_000, 2..5, Fault::SlowCpu { factor: 6 });
    scenario.cut_off_region(12_000, 8_000, 0);
    scenario.add_fault(12_000, 2_500, [2], Fault::Pause);
    scenario.add_fault(14_500, 3_000, 2..5, Fault::SlowCpu { factor: 6 });
    let report = run_checked(&scenario);
    let latency_ms = report.get_latency_ms(100);
    assert!(
        latency_ms > 3_000,
        "the faults have left no backlog: {latency_ms} ms"
    );
    // The load lasts for 23 s.
    assert_eq!(report.latencies_ms.len(), 23 * 300);
}
