use meterchain_simulation::{Fault, Scenario};

use crate::{assert_reached, run_checked};

/// The run also requires that the follower catches up once its disk is fast again.
#[test]
fn follower_whose_replay_lags_stays_on_the_stream() {
    let mut scenario = Scenario {
        follower_count: 1,
        ..Scenario::new(1, 4, 40_000)
    };
    scenario.add_fault(4_000, 30_000, [4], Fault::SlowBlockLog { sync_ms: 30_000 });
    assert_reached(
        &run_checked(&scenario),
        "node.blocks_certified_far_ahead",
        30,
    );
}

#[test]
fn follower_that_replays_too_slowly_defers_its_packing() {
    let mut scenario = Scenario {
        follower_count: 1,
        transfers_per_second: 200,
        transaction_time_us: 500,
        ..Scenario::new(1, 4, 30_000)
    };
    scenario.add_fault(4_000, 20_000, [4], Fault::SlowCpu { factor: 11 });
    let report = run_checked(&scenario);
    assert_reached(&report, "packing.deferred_while_behind", 50);
    assert_eq!(report.get_count("packing.running_while_behind"), 0);
}
