//! Recovery from a backlog on links that have little bandwidth to spare, in simulated time.

use meterchain_simulation::{Fault, Scenario};
use rayon::prelude::*;

use crate::run_checked;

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
