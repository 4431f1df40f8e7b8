//! The loss and return of a region whose producers lead one after another.

use meterchain_simulation::{Scenario, Topology};

use crate::{assert_reached, run_checked};

const CUT_OFF_MS: u64 = 5_000;
const RETURN_MS: u64 = 27_000;

/// Region 0 has `f` of the producers, so exactly a quorum remains.
#[test]
fn lost_region_costs_one_pause_and_its_return_none() {
    let mut scenario = Scenario {
        topology: Topology::create_four_regions(),
        transfers_per_second: 20,
        ..Scenario::new(1, 13, 48_000)
    };
    assert_eq!(scenario.list_region_machines(0), [0, 1, 2, 3]);
    scenario.cut_off_region(CUT_OFF_MS, RETURN_MS - CUT_OFF_MS, 0);
    let report = run_checked(&scenario);
    let pauses_ms = (report.producers.windows(2))
        .filter(|pair| pair[0].0 >= CUT_OFF_MS)
        .map(|pair| pair[1].0 - pair[0].0)
        .filter(|gap_ms| *gap_ms > 750);
    let pauses_ms = Vec::from_iter(pauses_ms);
    assert!(matches!(pauses_ms[..], [] | [..=1_500]), "{pauses_ms:?}");
    // Each of the 9 others has skipped each of the 4 leaders once.
    assert_reached(&report, "skipped_turn.unreachable", 9 * 3);
    assert!(
        report.get_count("skipped_turn.unreachable") <= 9 * 4,
        "{:?}",
        report.counters
    );
    let latency_ms = report.get_window_latency_ms(CUT_OFF_MS + 8_000..48_000, 99);
    assert!(latency_ms <= 1_000, "p99 of {latency_ms} ms");
    let blocks = report
        .producers
        .iter()
        .filter(|(time_ms, _)| *time_ms > RETURN_MS);
    assert!(
        blocks
            .into_iter()
            .any(|(_, producer)| producer.as_str() == "p0"),
        "{:?}",
        report.producers
    );
}
