//! The switch to the latest protocol version. From version 1 it changes bills, receipts and the state root.

use meterchain_simulation::{DiskFault, Fault, Scenario};
use meterchain_types::{PROTOCOL_VERSION, Rules};
use rayon::prelude::*;

use crate::{assert_reached, run_checked};

fn create_scenario(genesis_rules: &'static Rules, seed: u64) -> Scenario {
    let mut scenario = Scenario {
        genesis_rules,
        follower_count: 2,
        ..Scenario::new(seed, 4, 16_000)
    };
    scenario.add_fault(6_000, 1, [], Fault::EpochChange);
    scenario
}

#[test]
fn upgrade_survives_restarts_before_during_and_after_the_switch() {
    let cases = [Rules::V1, Rules::V2, Rules::V3, Rules::V4]
        .into_par_iter()
        .flat_map(|rules| (0..12).into_par_iter().map(move |seed| (rules, seed)));
    cases.for_each(|(rules, seed)| {
        let mut scenario = create_scenario(rules, seed);
        let fault = [DiskFault::Kill, DiskFault::PowerLoss][seed as usize % 2];
        // Either one producer or the whole network.
        let machine_count = if seed % 4 < 2 { 1 } else { 6 };
        scenario.add_fault(
            5_500 + seed * 350,
            1_000,
            0..machine_count,
            Fault::Crash(fault),
        );
        let report = run_checked(&scenario);
        assert_reached(
            &report,
            &format!("chain.version_{}_blocks", rules.version),
            5,
        );
        assert_reached(
            &report,
            &format!("chain.version_{PROTOCOL_VERSION}_blocks"),
            5,
        );
    });
}

/// The follower installs a snapshot on either side of the switch, and a producer replays across it.
#[test]
fn empty_nodes_catch_up_across_the_switch() {
    [(1_000, 3_500), (1_000, 12_000), (4_000, 9_000)]
        .into_par_iter()
        .for_each(|(start_ms, duration_ms)| {
            let mut scenario = create_scenario(Rules::V1, 1);
            scenario.add_fault(start_ms, duration_ms, [4], Fault::Crash(DiskFault::Wipe));
            scenario.add_fault(4_000, 8_000, [0], Fault::Crash(DiskFault::Wipe));
            let report = run_checked(&scenario);
            assert_reached(&report, "node.installed_snapshots", 1);
            assert_reached(
                &report,
                &format!("chain.version_{PROTOCOL_VERSION}_blocks"),
                5,
            );
        });
}
