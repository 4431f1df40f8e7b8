//! Four regions, and the loss of one, in simulated time.

use meterchain_simulation::{Fault, Scenario, Topology};

use crate::run_checked;

/// Each region has a quarter of the producers, so the quorum of nine is any three regions.
#[test]
fn chain_continues_while_a_region_is_cut_off_and_after_it_returns() {
    let mut scenario = Scenario {
        topology: Topology::create_four_regions(),
        transfers_per_second: 40,
        ..Scenario::new(1, 13, 20_000)
    };
    assert_eq!(scenario.list_region_machines(1), [4, 5, 6]);
    scenario.cut_off_region(6_000, 8_000, 1);
    let report = run_checked(&scenario);
    let latencies_ms =
        [3_000..5_000, 6_000..14_000].map(|window_ms| report.get_window_latency_ms(window_ms, 100));
    assert!(
        (500..1_000).contains(&latencies_ms[0]) && latencies_ms[1] < 5_000,
        "{latencies_ms:?}"
    );
}

/// Each call stands for 100 transactions of 10 µs, so the load is 40,000 a second. The quorum spans the
/// longest link, and is idle for its round trip between two blocks.
#[test]
fn backlog_of_a_pause_drains_while_a_region_is_lost() {
    let mut scenario = Scenario {
        topology: Topology::create_four_regions(),
        transfers_per_second: 400,
        transfer_bytes: 100,
        transaction_time_us: 1_000,
        ..Scenario::new(1, 13, 30_000)
    };
    scenario.cut_off_region(4_000, 26_000, 1);
    scenario.add_fault(16_000, 3_000, [0, 7], Fault::Pause);
    let latency_ms = run_checked(&scenario).get_window_latency_ms(23_000..29_000, 99);
    assert!(latency_ms <= 1_500, "{latency_ms} ms");
}

/// Replay takes 70% of the time, and the quorum's round trip 44%. They must overlap.
#[test]
fn voters_replay_during_the_round_trips_of_a_distant_quorum() {
    let mut scenario = Scenario {
        topology: Topology::create_four_regions(),
        transfers_per_second: 400,
        transfer_bytes: 100,
        transaction_time_us: 1_750,
        ..Scenario::new(1, 13, 30_000)
    };
    scenario.cut_off_region(2_000, 28_000, 1);
    let latency_ms = run_checked(&scenario).get_window_latency_ms(22_000..28_000, 99);
    assert!(latency_ms <= 2_000, "{latency_ms} ms");
}

/// The load takes 72% of each producer's time.
#[test]
#[should_panic(expected = "known issue: a late chain stays late")]
fn known_issue_loaded_chain_is_on_time_again_ten_seconds_after_a_short_pause() {
    let mut scenario = Scenario {
        topology: Topology::create_four_regions(),
        transfers_per_second: 400,
        transfer_bytes: 300,
        transaction_time_us: 1_800,
        ..Scenario::new(1, 7, 24_000)
    };
    let control_ms = run_checked(&scenario).get_window_latency_ms(18_000..22_000, 99);
    scenario.add_fault(8_000, 600, [0, 2, 4, 6], Fault::Pause);
    let latency_ms = run_checked(&scenario).get_window_latency_ms(18_000..22_000, 99);
    assert!(
        latency_ms <= control_ms + 500,
        "known issue: a late chain stays late, with a p99 of {latency_ms} ms against {control_ms}"
    );
}
