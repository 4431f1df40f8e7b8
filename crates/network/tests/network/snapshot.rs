//! The switch to a snapshot, and its transfer.

use std::ops::Range;
use std::time::Duration;

use commonware_runtime::{Clock, Supervisor};
use meterchain_network::SnapshotPolicy;
use meterchain_types::FinalBlock;

use crate::cluster::{Cluster, get_address, run_simulation};
use crate::scripted_peer::{BLOCK_FAULTS, Fault, start_scripted_peer};

/// Starts producers that have pruned the start of a chain of 300 blocks.
async fn add_pruned_producers(cluster: &mut Cluster, count: usize) {
    cluster.chain.lock().payload_bytes = 1 << 10;
    cluster.extend_chain(300);
    let archive_config = cluster.history_config.clone();
    cluster.history_config.segment_bytes = 32 << 10;
    cluster.history_config.retention_bytes = Some(64 << 10);
    cluster.seed_addresses = (0..count)
        .map(|index| get_address(index).to_string())
        .collect();
    cluster.add_producers(count).await;
    cluster.history_config = archive_config;
    for _ in 0..40 {
        cluster.extend_chain(cluster.get_height() + 30);
        for producer in &cluster.nodes {
            producer
                .host
                .history
                .maintain(cluster.get_height())
                .unwrap();
        }
    }
    assert!(cluster.nodes[0].host.history.get_first_height().unwrap() > Some(1));
}

fn has_installed_snapshot(cluster: &Cluster) -> bool {
    cluster
        .get_last_node()
        .host
        .state
        .lock()
        .installed_snapshot_height
        .is_some()
}

#[test]
fn follower_behind_every_history_takes_a_snapshot_from_several_peers() {
    run_simulation(async |mut cluster| {
        add_pruned_producers(&mut cluster, 3).await;
        cluster.add_followers(1).await;
        cluster.run_until(20, Cluster::is_converged).await;
        assert!(has_installed_snapshot(&cluster));
        assert!(
            cluster.nodes[..3]
                .iter()
                .all(|node| node.host.state.lock().served_part_count >= 10)
        );
        cluster.assert_stays_converged(30).await;
    });
}

#[test]
fn snapshot_completes_while_one_honest_peer_remains() {
    run_simulation(async |mut cluster| {
        add_pruned_producers(&mut cluster, 1).await;
        for fault in [
            Fault::CorruptSnapshot,
            Fault::TruncatedSnapshot,
            Fault::NoHandshake,
            Fault::Withhold,
        ] {
            let address = start_scripted_peer(&cluster, fault).await;
            cluster.seed_addresses.push(address);
        }
        cluster.add_followers(1).await;
        cluster.run_until(80, Cluster::is_converged).await;
        assert!(has_installed_snapshot(&cluster));
    });
}

#[test]
fn one_archive_peer_makes_a_snapshot_unnecessary() {
    run_simulation(async |mut cluster| {
        add_pruned_producers(&mut cluster, 3).await;
        cluster.limits.serving_bytes_per_second = 256 << 10;
        cluster.add_producers(1).await;
        cluster.run_slots(10).await;
        cluster.add_followers(1).await;
        cluster.run_until(60, Cluster::is_converged).await;
        assert!(!has_installed_snapshot(&cluster));
    });
}

#[test]
fn archive_node_never_takes_a_snapshot() {
    run_simulation(async |mut cluster| {
        add_pruned_producers(&mut cluster, 1).await;
        cluster.snapshot_policy = SnapshotPolicy::Never;
        cluster.add_followers(1).await;
        cluster.run_slots(60).await;
        assert_eq!(cluster.get_last_node().host.get_height(), 0);
    });
}

#[test]
fn new_node_prefers_a_snapshot_only_from_the_configured_height() {
    for (height, expects_snapshot) in [(50, false), (150, true)] {
        run_simulation(async |mut cluster| {
            cluster.snapshot_policy = SnapshotPolicy::Preferred { min_height: 100 };
            cluster.extend_chain(height);
            cluster.add_producers(1).await;
            cluster.add_followers(1).await;
            cluster.run_until(10, Cluster::is_converged).await;
            assert_eq!(has_installed_snapshot(&cluster), expects_snapshot);
        });
    }
}

#[test]
fn new_node_catches_up_although_every_follower_declines_a_snapshot() {
    run_simulation(async |mut cluster| {
        cluster.snapshot_policy = SnapshotPolicy::Preferred { min_height: 100 };
        cluster.limits.producer_fan_out = 20;
        cluster.extend_chain(150);
        cluster.add_producers(2).await;
        for _ in 0..20 {
            cluster.add_followers(1).await;
            cluster.run_until(40, Cluster::is_converged).await;
        }
    });
}

#[test]
fn slow_source_does_not_set_the_pace_of_a_snapshot() {
    run_simulation(async |mut cluster| {
        add_pruned_producers(&mut cluster, 3).await;
        cluster.nodes[1].host.state.lock().part_read_time = Duration::from_secs(4);
        cluster.add_followers(1).await;
        cluster.run_until(20, has_installed_snapshot).await;
        assert!(cluster.nodes[1].host.state.lock().served_part_count > 0);
    });
}

#[test]
fn producer_takes_a_snapshot_only_if_its_replay_is_slow() {
    for (block_time_ms, expects_snapshot) in [(1, false), (100, true)] {
        run_simulation(async |mut cluster| {
            cluster.snapshot_policy = SnapshotPolicy::WhenFaster {
                min_height: u64::MAX,
            };
            cluster.add_producers(2).await;
            cluster.isolated_names.lock().insert("n1".to_owned());
            cluster.extend_chain(1_000);
            cluster.nodes[1].host.state.lock().block_replay_time =
                Duration::from_millis(block_time_ms);
            cluster.isolated_names.lock().clear();
            cluster.nodes[1].host.get_network().request_catch_up();
            cluster.context.sleep(Duration::from_secs(3)).await;
            assert!(cluster.is_converged());
            assert_eq!(has_installed_snapshot(&cluster), expects_snapshot);
        });
    }
}

/// Returns the blocks that the last node gets for `heights`, and the first height that a peer offers.
async fn fetch_earlier_blocks(cluster: &Cluster, heights: Range<u64>) -> (Vec<FinalBlock>, u64) {
    let (sender, mut batches) = tokio::sync::mpsc::channel(1);
    let collect_blocks = async {
        let mut blocks = Vec::new();
        while let Some(batch) = batches.recv().await {
            blocks.extend(batch);
        }
        blocks
    };
    let network = cluster.get_last_node().host.get_network();
    network.record_genesis_epoch(cluster.chain.lock().genesis_epoch.clone());
    let context = cluster.context.child("backfill");
    let survey = network.survey_histories(&context, heights.clone()).await;
    let first_height = survey.list_ranges()[0].start;
    let fetching = network.fetch_earlier_blocks(context, survey, heights, sender);
    (futures::join!(collect_blocks, fetching).0, first_height)
}

#[test]
fn earlier_blocks_arrive_while_one_honest_peer_has_them() {
    run_simulation(async |mut cluster| {
        add_pruned_producers(&mut cluster, 1).await;
        cluster.add_followers(1).await;
        cluster.run_until(20, Cluster::is_converged).await;
        let first_height = cluster.nodes[0]
            .host
            .history
            .get_first_height()
            .unwrap()
            .unwrap();
        let (blocks, result) = fetch_earlier_blocks(&cluster, 1..100).await;
        assert_eq!((blocks, result), (Vec::new(), first_height));

        cluster.add_producers(1).await;
        cluster.seed_addresses.push(get_address(2).to_string());
        for fault in BLOCK_FAULTS {
            let address = start_scripted_peer(&cluster, fault).await;
            cluster.seed_addresses.push(address);
        }
        cluster.add_producers(1).await;
        let (blocks, result) = fetch_earlier_blocks(&cluster, 1..300).await;
        assert_eq!(result, 0);
        assert!(blocks[..299] == cluster.chain.lock().get_range(1, 299));
    });
}
