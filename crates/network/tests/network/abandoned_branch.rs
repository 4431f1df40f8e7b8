//! A pruned follower that missed a recovery returns with a longer, abandoned branch.

use std::sync::Arc;
use std::time::Duration;

use commonware_runtime::Clock;
use meterchain_network::SnapshotPolicy;
use parking_lot::Mutex;

use crate::chain::TestChain;
use crate::cluster::{Cluster, get_address, run_simulation};

const RESUME_HEIGHT: u64 = 700;
const ABANDONED_HEIGHT: u64 = 1_500;
/// With the first length the recovery undoes a change of epoch, and with the second it does not.
const EPOCH_LENGTHS: [u64; 2] = [1_000, 10_000];
const FOLLOWER_INDEX: usize = 2;

/// Starts two producers that resumed at `RESUME_HEIGHT` and are the seeds of every node, and a
/// pruned follower with `follower_seeds` at `ABANDONED_HEIGHT` of the abandoned branch.
async fn start_branches(cluster: &mut Cluster, epoch_length: u64, follower_seeds: Vec<String>) {
    let create_chain = || Arc::new(Mutex::new(TestChain::new(epoch_length)));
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
    let seeds = std::mem::replace(&mut cluster.seed_addresses, follower_seeds);
    cluster.add_followers(1).await;
    (cluster.history_config, cluster.seed_addresses) = (archive_config, seeds);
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

/// Starts both branches. The follower reaches no seed, so it offers its branch to every node, and it
/// is a seed of the nodes that are added afterwards.
async fn start_unaware_follower(cluster: &mut Cluster, epoch_length: u64) {
    let follower_seeds = vec![get_address(99).to_string()];
    start_branches(cluster, epoch_length, follower_seeds).await;
    (cluster.seed_addresses).push(get_address(FOLLOWER_INDEX).to_string());
    cluster.snapshot_policy = SnapshotPolicy::Preferred { min_height: 1_000 };
}

fn set_isolated(cluster: &Cluster, names: &[&str]) {
    *cluster.isolated_names.lock() = names.iter().map(|name| name.to_string()).collect();
}

fn has_conflict(cluster: &Cluster, index: usize) -> bool {
    let conflicts = cluster.nodes[index]
        .host
        .get_network()
        .subscribe_to_conflicts();
    conflicts.borrow().is_some()
}

#[track_caller]
fn assert_certificate_is_live(cluster: &Cluster) {
    let network = cluster.get_last_node().host.get_network();
    let certificate = network.get_highest_certificate().unwrap();
    let live_blocks = cluster.chain.lock().get_range(1, u64::MAX);
    assert!((live_blocks.iter()).any(|block| block.certificate.as_ref() == Some(&certificate)));
}

#[test]
fn follower_that_has_met_the_resumed_chain_offers_nothing_to_other_nodes() {
    for epoch_length in EPOCH_LENGTHS {
        run_simulation(async |mut cluster| {
            let seeds = cluster.seed_addresses.clone();
            start_branches(&mut cluster, epoch_length, seeds).await;
            assert!(
                cluster.get_last_node().get_status().superseded_height >= Some(ABANDONED_HEIGHT)
            );
            // A new producer has the whole live chain, as one that restarts with its disk does.
            cluster.add_producers(1).await;
            let network = cluster.get_last_node().host.get_network();
            (network.survey_peers(&cluster.context, Duration::from_secs(1))).await;
            assert_certificate_is_live(&cluster);
            assert!(!has_conflict(&cluster, 3));

            cluster.snapshot_policy = SnapshotPolicy::Preferred { min_height: 1_000 };
            cluster.add_followers(1).await;
            cluster.get_last_node().host.state.lock().replay_time = Duration::from_secs(1);
            cluster.run_slots(60).await;
            let host = &cluster.get_last_node().host;
            assert_eq!(host.state.lock().installed_snapshot_height, None);
            assert!(host.get_height() > RESUME_HEIGHT);
            assert!(!has_conflict(&cluster, 4));
        });
    }
}

#[test]
fn starting_producer_reports_an_abandoned_certificate_without_adopting_it() {
    for epoch_length in EPOCH_LENGTHS {
        run_simulation(async |mut cluster| {
            start_unaware_follower(&mut cluster, epoch_length).await;
            cluster.add_producers(1).await;
            let network = cluster.get_last_node().host.get_network();
            (network.survey_peers(&cluster.context, Duration::from_secs(1))).await;
            assert_certificate_is_live(&cluster);
            assert!(has_conflict(&cluster, 3));
        });
    }
}

#[test]
fn empty_node_that_meets_the_resumed_chain_first_ignores_the_abandoned_branch() {
    for epoch_length in EPOCH_LENGTHS {
        run_simulation(async |mut cluster| {
            start_unaware_follower(&mut cluster, epoch_length).await;
            set_isolated(&cluster, &["n2"]);
            cluster.add_followers(1).await;
            let host = &cluster.get_last_node().host;
            host.state.lock().replay_time = Duration::from_secs(600);
            cluster.run_slots(4).await;
            set_isolated(&cluster, &[]);
            (host
                .get_network()
                .survey_peers(&cluster.context, Duration::from_secs(1)))
            .await;
            cluster.run_slots(20).await;
            assert_certificate_is_live(&cluster);
            assert_eq!(host.state.lock().installed_snapshot_height, None);
            assert!(!has_conflict(&cluster, 3));
        });
    }
}

#[test]
fn empty_node_that_meets_the_abandoned_branch_first_installs_no_snapshot_and_reports_it() {
    for epoch_length in EPOCH_LENGTHS {
        run_simulation(async |mut cluster| {
            start_unaware_follower(&mut cluster, epoch_length).await;
            set_isolated(&cluster, &["n2", "n3"]);
            cluster.add_followers(1).await;
            let host = &cluster.get_last_node().host;
            host.state.lock().replay_time = Duration::from_secs(600);
            while host.get_network().get_highest_certificate().is_none() {
                cluster.context.sleep(Duration::from_micros(500)).await;
            }
            set_isolated(&cluster, &[]);
            cluster.run_slots(20).await;
            assert_eq!(host.state.lock().installed_snapshot_height, None);
            assert_eq!(host.get_network().get_highest_certificate(), None);
            assert!(has_conflict(&cluster, 3));
        });
    }
}

#[test]
fn empty_node_takes_no_abandoned_snapshot_once_the_resumed_chain_is_longer() {
    run_simulation(async |mut cluster| {
        start_unaware_follower(&mut cluster, EPOCH_LENGTHS[1]).await;
        cluster.nodes[FOLLOWER_INDEX].host.state.lock().replay_time = Duration::from_secs(600);
        cluster.extend_chain(ABANDONED_HEIGHT + 100);
        // The producers decline to serve a snapshot, so only the follower has one.
        cluster.nodes[0].host.state.lock().installed_snapshot_height = Some(0);
        cluster.nodes[1].host.state.lock().installed_snapshot_height = Some(0);
        cluster.add_followers(1).await;
        let host = &cluster.get_last_node().host;
        host.state.lock().replay_time = Duration::from_secs(600);
        cluster.run_slots(20).await;
        assert_eq!(host.state.lock().installed_snapshot_height, None);
    });
}

#[test]
fn later_slot_of_an_ended_epoch_affects_only_a_follower_that_has_the_peer_as_a_seed() {
    run_simulation(async |mut cluster| {
        start_unaware_follower(&mut cluster, EPOCH_LENGTHS[0]).await;
        // Seen from the follower's branch, the two producers sign with retired keys.
        cluster.chain = cluster.nodes[FOLLOWER_INDEX].host.chain.clone();
        cluster.add_producers(1).await;
        for index in [FOLLOWER_INDEX, 3] {
            let network = cluster.nodes[index].host.get_network();
            (network.survey_peers(&cluster.context, Duration::from_secs(1))).await;
            assert!(network.get_highest_certificate().is_some());
            assert!(!has_conflict(&cluster, index));
        }
    });
}
