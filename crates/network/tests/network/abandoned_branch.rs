//! A pruned follower that missed a recovery returns with a longer, abandoned branch.

use std::sync::Arc;
use std::time::Duration;

use meterchain_network::SnapshotPolicy;
use parking_lot::Mutex;

use crate::chain::TestChain;
use crate::cluster::{Cluster, run_simulation};

const EPOCH_LENGTH: u64 = 1_000;
const RESUME_HEIGHT: u64 = 700;
const ABANDONED_HEIGHT: u64 = 1_500;

/// Starts two producers that resumed at `RESUME_HEIGHT` and are the seeds of every node, and a
/// pruned follower at `ABANDONED_HEIGHT` of the abandoned branch.
async fn start_both_branches(cluster: &mut Cluster) {
    let create_chain = || Arc::new(Mutex::new(TestChain::new(EPOCH_LENGTH)));
    cluster.chain = create_chain();
    cluster.extend_chain(RESUME_HEIGHT);
    cluster.chain.lock().slot_offset = ABANDONED_HEIGHT;
    cluster.extend_chain(RESUME_HEIGHT + 10);
    cluster.add_producers(2).await;
    cluster.run_slots(10).await;

    let live_chain = std::mem::replace(&mut cluster.chain, create_chain());
    let archive_config = cluster.history_config.clone();
    cluster.history_config.segment_bytes = 32 << 10;
    cluster.history_config.retention_bytes = Some(64 << 10);
    cluster.add_followers(1).await;
    cluster.history_config = archive_config;
    cluster.chain = live_chain;
    let host = &cluster.get_last_node().host;
    while host.get_height() < ABANDONED_HEIGHT {
        host.chain.lock().append_segment();
        let blocks = host.chain.lock().get_range(host.get_height() + 1, u64::MAX);
        host.get_network().publish_final(&blocks);
        host.apply_blocks(blocks);
        host.history.maintain(host.get_height()).unwrap();
    }
    assert!(host.history.get_first_height().unwrap() > Some(RESUME_HEIGHT));
    cluster.run_slots(10).await;
}

#[test]
#[should_panic(expected = "known issue: an empty node installs an abandoned snapshot")]
fn known_issue_empty_node_with_live_seeds_installs_no_abandoned_snapshot() {
    run_simulation(async |mut cluster| {
        start_both_branches(&mut cluster).await;
        cluster.snapshot_policy = SnapshotPolicy::Preferred { min_height: 1_000 };
        cluster.add_followers(1).await;
        let host = &cluster.get_last_node().host;
        host.state.lock().replay_time = Duration::from_secs(1);
        cluster.run_slots(60).await;
        let snapshot_height = host.state.lock().installed_snapshot_height;
        assert!(
            snapshot_height.is_none_or(|height| height <= cluster.get_height()),
            "known issue: an empty node installs an abandoned snapshot, at {snapshot_height:?}"
        );
    });
}

#[test]
#[should_panic(expected = "known issue: a producer rejoins with an abandoned certificate")]
fn known_issue_starting_producer_adopts_no_abandoned_certificate() {
    run_simulation(async |mut cluster| {
        start_both_branches(&mut cluster).await;
        // A new producer has the whole live chain, as one that restarts with its disk does.
        cluster.add_producers(1).await;
        let network = cluster.get_last_node().host.get_network();
        (network.survey_peers(&cluster.context, Duration::from_secs(1))).await;
        let certificate = network.get_highest_certificate().unwrap();
        let live_blocks = cluster.chain.lock().get_range(1, u64::MAX);
        assert!(
            (live_blocks.iter()).any(|block| block.certificate.as_ref() == Some(&certificate)),
            "known issue: a producer rejoins with an abandoned certificate"
        );
    });
}
