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
