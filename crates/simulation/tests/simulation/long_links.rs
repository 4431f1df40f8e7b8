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

#[test]
fn distant_producers_carry_the_peak_load_with_and_without_a_halt() {
    let cases = [(160, 0, 1_500), (160, 6_000, 11_000), (90, 6_000, 11_000)];
    cases
        .into_par_iter()
        .for_each(|(delay_ms, halt_ms, max_latency_ms)| {
            let duration_ms = 22_000;
            let mut scenario = Scenario {
                transfers_per_second: 4_000,
                ..Scenario::new(1, 4, duration_ms)
            };
            scenario.add_fault(0, duration_ms, 0..4, Fault::FixedDelay { delay_ms });
            if halt_ms > 0 {
                scenario.add_fault(6_000, halt_ms, 0..2, Fault::Pause);
            }
            let (latency_ms, _) = measure_run(&scenario);
            assert!(
                latency_ms <= max_latency_ms,
                "p99 of {latency_ms} ms with delay_ms={delay_ms}, halt_ms={halt_ms}"
            );
        });
}

#[test]
fn calls_that_a_delayed_producer_accepts_reach_a_block() {
    let cases = [
        (4, 600, 40),
        (4, 1_000, 40),
        (4, 2_000, 40),
        (7, 1_000, 40),
        (4, 1_500, 4_000),
    ];
    cases
        .into_par_iter()
        .for_each(|(producer_count, delay_ms, transfers_per_second)| {
            let duration_ms = 40_000;
            let mut scenario = Scenario {
                transfers_per_second,
                ..Scenario::new(1, producer_count, duration_ms)
            };
            scenario.add_fault(2_500, duration_ms, [0], Fault::FixedDelay { delay_ms });
            // The load goes to all machines only if a fault names each of them.
            scenario.add_fault(0, 1, 0..producer_count, Fault::PacketLoss { ppm: 0 });
            let (latency_ms, _) = measure_run(&scenario);
            assert!(
                latency_ms <= 8_000,
                "p99 of {latency_ms} ms with producer_count={producer_count}, delay_ms={delay_ms}"
            );
        });
}

/// Its replay takes longer than a slot, so it falls further behind with each block.
#[test]
fn calls_that_a_lagging_producer_accepts_reach_the_next_block() {
    let duration_ms = 16_000;
    let mut scenario = Scenario {
        transfers_per_second: 400,
        transaction_time_us: 300,
        ..Scenario::new(1, 7, duration_ms)
    };
    scenario.add_fault(2_500, duration_ms, [0], Fault::SlowCpu { factor: 10 });
    scenario.add_fault(0, 1, 0..7, Fault::PacketLoss { ppm: 0 });
    let latency_ms = run_checked(&scenario).get_window_latency_ms(8_000..duration_ms, 99);
    assert!(latency_ms <= 700, "p99 of {latency_ms} ms");
}

#[test]
fn calls_of_a_delayed_producer_reach_a_block_whichever_leader_is_down() {
    let measure_latency_ms = |dead_index| {
        let duration_ms = 40_000;
        let mut scenario = Scenario {
            transfers_per_second: 40,
            permanent_failures: [(dead_index, 0)].into(),
            ..Scenario::new(1, 7, duration_ms)
        };
        let delay_ms = 1_800;
        scenario.add_fault(2_500, duration_ms, [0], Fault::FixedDelay { delay_ms });
        scenario.add_fault(0, 1, 0..7, Fault::PacketLoss { ppm: 0 });
        run_checked(&scenario).get_latency_ms(100)
    };
    let latencies_ms: Vec<_> = (1..7).into_par_iter().map(measure_latency_ms).collect();
    assert!(
        latencies_ms.iter().all(|latency_ms| *latency_ms <= 15_000),
        "maximum latencies by dead_index: {latencies_ms:?}"
    );
}

/// The voters count a leader as unreachable while they have no connection to it, and a producer
/// requests blocks until it has caught up with their streams.
#[test]
fn distant_producer_regains_its_connections_and_the_streams_after_a_pause() {
    let run_pause = |index: usize, duration_ms| {
        let mut scenario = Scenario::new(1, 4, duration_ms);
        let delay_ms = 1_800;
        scenario.add_fault(2_500, duration_ms, [index], Fault::FixedDelay { delay_ms });
        scenario.add_fault(0, duration_ms, 0..4, Fault::BlockedDatagrams);
        scenario.add_fault(6_000, 5_000, [index], Fault::Pause);
        let report = run_checked(&scenario);
        ["skipped_turn.unreachable", "node.block_requests"].map(|name| report.get_count(name))
    };
    (0..4).into_par_iter().for_each(|index| {
        let counts = [50_000, 70_000].map(|duration_ms| run_pause(index, duration_ms));
        assert!(
            counts[0][0] > 0 && counts[0] == counts[1],
            "index={index}, counts={counts:?}"
        );
    });
}
