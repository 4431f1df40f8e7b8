//! The quick set of generated seeds, and scenarios with a fixed schedule. Every run checks the
//! promises by itself, so these tests assert that the intended paths were reached.

mod byzantine_producers;
mod capacity;
mod clock_steps;
mod degraded_producers;
mod draws;
mod faults;
mod followers;
mod generated;
mod history;
mod long_links;
mod lost_disks;
mod lost_regions;
mod overload;
mod progress;
mod protocol_upgrade;
mod regions;
mod scheduled_calls;
mod studio;
mod thin_links;
mod tickets;

use meterchain_simulation::{Report, Scenario, run_scenario};

/// Runs `scenario`, with the log events that `RUST_LOG` selects.
fn run_checked(scenario: &Scenario) -> Report {
    let log_filter = std::env::var("RUST_LOG")
        .map(|filter| filter.parse().unwrap())
        .unwrap_or_default();
    let report = run_scenario(scenario, log_filter)
        .unwrap_or_else(|error| panic!("seed {} failed: {error}", scenario.seed));
    println!("fingerprint {}", report.fingerprint);
    report
}

#[track_caller]
fn assert_reached(report: &Report, counter: &str, min_count: u64) {
    assert!(
        report.get_count(counter) >= min_count,
        "expected {counter} >= {min_count} in {:#?}",
        report.counters
    );
}
