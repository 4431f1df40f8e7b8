//! Key changes, sponsorships and deployments on branches that are abandoned, and across restarts.

use meterchain_simulation::{DiskFault, Fault, LosingPath, Scenario};

use crate::{assert_reached, run_checked};

fn create_scenario() -> Scenario {
    let mut scenario = Scenario {
        has_studio: true,
        follower_count: 1,
        ..Scenario::new(1, 4, 40_000)
    };
    for index in 0..6 {
        let machine_indexes = [0, 1 + index as usize % 3];
        scenario.add_fault(
            3_200 + index * 5_000,
            2_000,
            machine_indexes,
            Fault::Partition,
        );
    }
    // A partition without a quorum need not abandon a block.
    scenario.add_fault(31_200, 1_000, [], Fault::IsolatedLeader);
    scenario.add_fault(16_000, 6_000, [4], Fault::Crash(DiskFault::Wipe));
    scenario.add_fault(33_300, 1_000, 0..5, Fault::Crash(DiskFault::PowerLoss));
    scenario
}

#[test]
fn final_calls_see_only_final_keys_offers_and_code() {
    let report = run_checked(&create_scenario());
    for counter in [
        "fork_switch.depth_1",
        "node.installed_snapshots",
        "studio.calls_of_version_0",
        "studio.calls_of_version_1",
        "studio.deployments",
        "studio.key_changes",
        "studio.sponsored_calls",
        "studio.sponsorship_changes",
    ] {
        assert_reached(&report, counter, 1);
    }
}

/// Deployments use the process's code cache, and slow runs use threads.
#[test]
fn seed_reproduces_deployments_and_slow_runs() {
    let mut scenario = create_scenario();
    scenario.add_fault(0, 40_000, 0..5, Fault::SlowCode { ns_per_fuel: 30 });
    for start_ms in (3_000..36_000).step_by(1_100) {
        scenario.add_fault(
            start_ms,
            1,
            [0],
            Fault::Flip(LosingPath::with_fuel(7_000_000)),
        );
    }
    assert_eq!(run_checked(&scenario), run_checked(&scenario));
}
