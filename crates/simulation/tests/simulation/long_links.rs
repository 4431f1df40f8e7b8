//! Finality over three regions with packet loss, in simulated time.

use meterchain_simulation::{Fault, Scenario};
use rayon::prelude::*;

use crate::run_checked;

const DURATION_MS: u64 = 14_000;
const REGIONS: Fault = Fault::Regions {
    round_trips_ms: [80, 120, 160],
};

/// Nine producers, whose quorum of seven needs all regions. The chunks are large enough to be relayed.
fn create_scenario(loss_ppm: u32) -> Scenario {
    let mut scenario = Scenario {
        transfers_per_second: 600,
        ..Scenario::new(1, 9, DURATION_MS)
    };
    scenario.add_fault(0, DURATION_MS, 0..9, REGIONS);
    scenario.add_fault(0, DURATION_MS, 0..9, Fault::PacketLoss { ppm: loss_ppm });
    scenario
}

/// Returns the 99th percentile of the latency and the number of missed slots.
fn measure_run(scenario: &Scenario) -> (u64, u64) {
    let report = run_checked(scenario);
    (
        report.get_latency_ms(99),
        report.get_count("chain.missed_slots"),
    )
}

#[test]
fn loss_of_two_percent_adds_no_latency_unless_datagrams_are_blocked() {
    let mut scenarios = [0, 20_000, 20_000].map(create_scenario);
    scenarios[2].add_fault(0, DURATION_MS, 0..9, Fault::BlockedDatagrams);
    let results: Vec<_> = scenarios.par_iter().map(measure_run).collect();
    let [lossless_ms, coded_ms, tcp_ms] = [0, 1, 2].map(|index| results[index].0);
    assert!(
        lossless_ms <= 850 && coded_ms <= lossless_ms + 10 && tcp_ms > coded_ms + 10,
        "{results:?}"
    );
    assert!(
        results.iter().all(|(_, missed_count)| *missed_count == 0),
        "{results:?}"
    );
}

#[test]
fn firewall_that_closes_under_load_costs_at_most_one_slot() {
    let mut scenario = create_scenario(1_000);
    scenario.add_fault(7_100, 3_000, 0..9, Fault::BlockedDatagrams);
    let (_, missed_count) = measure_run(&scenario);
    assert!(missed_count <= 1, "{missed_count} missed slots");
}

/// The frozen producer is a relay of the first region's leaders, or its region's entry point.
#[test]
fn frozen_producer_on_one_route_delays_no_chunk() {
    [1, 4].into_par_iter().for_each(|index| {
        let mut scenario = create_scenario(0);
        scenario.add_fault(6_100, 1_200, [index], Fault::Pause);
        let report = run_checked(&scenario);
        assert_eq!(
            report.get_count("node.repaired_chunks"),
            0,
            "machine {index}"
        );
    });
}

/// No two producers are near each other. The links carry a few copies of the load, but not one
/// from every producer to every other.
#[test]
fn scattered_producers_on_thin_links_miss_no_slot() {
    let mut scenario = Scenario {
        transfers_per_second: 1_000,
        ..Scenario::new(1, 9, DURATION_MS)
    };
    let kbit_per_second = 20_000;
    for fault in [
        Fault::FixedDelay { delay_ms: 30 },
        Fault::SlowLink { kbit_per_second },
    ] {
        scenario.add_fault(0, DURATION_MS, 0..9, fault);
    }
    let (latency_ms, missed_count) = measure_run(&scenario);
    assert!(
        latency_ms <= 1_000 && missed_count == 0,
        "{latency_ms} ms, {missed_count} missed slots"
    );
}
