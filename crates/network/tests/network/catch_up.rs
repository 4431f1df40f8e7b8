//! Catch-up by block ranges.

use std::time::Duration;

use commonware_runtime::Clock;

use crate::chain::TestChain;
use crate::cluster::{Cluster, get_address, run_simulation};
use crate::link::LinkConditions;
use crate::scripted_peer::{BLOCK_FAULTS, Fault, start_scripted_peer};

/// One honest peer, which at first is unreachable, among peers with every fault.
fn catch_up_among_faulty_peers(height: u64, max_slots: usize) {
    run_simulation(async |mut cluster| {
        cluster.extend_chain(height);
        cluster.add_producers(1).await;
        cluster.isolated_names.lock().insert("n0".to_owned());
        for fault in BLOCK_FAULTS {
            // This peer serves ranges correctly.
            if fault != Fault::CyclicPath {
                let address = start_scripted_peer(&cluster, fault).await;
                cluster.seed_addresses.push(address);
            }
        }
        cluster.add_followers(1).await;
        cluster.run_slots(60).await;
        assert!(cluster.get_last_node().host.get_height() < height / 2);
        cluster.isolated_names.lock().clear();
        cluster.run_until(max_slots, Cluster::is_converged).await;
        assert_eq!(
            cluster
                .get_last_node()
                .host
                .state
                .lock()
                .installed_snapshot_height,
            None
        );
    });
}

#[test]
fn catch_up_completes_while_one_honest_peer_remains() {
    catch_up_among_faulty_peers(5_000, 120);
}

#[test]
#[ignore = "slow: signs and verifies a day of blocks"]
fn catch_up_of_a_day_completes_while_one_honest_peer_remains() {
    catch_up_among_faulty_peers(172_800, 600);
}

#[test]
fn request_fetches_a_missing_block_at_once() {
    run_simulation(async |mut cluster| {
        cluster.add_producers(3).await;
        cluster.run_slots(10).await;
        cluster.isolated_names.lock().insert("n2".to_owned());
        cluster.extend_chain(cluster.get_height() + 1);
        cluster.isolated_names.lock().clear();
        cluster.nodes[2].host.get_network().request_catch_up();
        cluster.context.sleep(Duration::from_millis(20)).await;
        assert!(cluster.is_converged());
    });
}

#[test]
fn blocks_that_the_node_dropped_are_delivered_again() {
    run_simulation(async |mut cluster| {
        cluster.extend_chain(100);
        cluster.add_producers(1).await;
        cluster.add_followers(1).await;
        cluster.nodes[1].host.state.lock().dropped_delivery_count = u32::MAX;
        cluster.context.sleep(Duration::from_secs(2)).await;
        assert!(
            std::mem::take(&mut cluster.nodes[1].host.state.lock().dropped_delivery_count)
                < u32::MAX
        );
        cluster.context.sleep(Duration::from_secs(10)).await;
        assert!(cluster.is_converged());
    });
}

#[test]
fn published_block_above_a_gap_does_not_hide_the_gap() {
    run_simulation(async |mut cluster| {
        cluster.add_producers(2).await;
        cluster.isolated_names.lock().insert("n1".to_owned());
        cluster.extend_chain(2);
        cluster.isolated_names.lock().clear();
        let blocks = cluster.chain.lock().get_range(2, 2);
        cluster.nodes[1].host.get_network().publish_final(&blocks);
        cluster.context.sleep(Duration::from_millis(20)).await;
        assert!(cluster.is_converged());
    });
}

#[test]
fn producer_notices_its_lag_without_a_request() {
    run_simulation(async |mut cluster| {
        cluster.add_producers(2).await;
        cluster.isolated_names.lock().insert("n1".to_owned());
        cluster.run_slots(60).await;
        cluster.isolated_names.lock().clear();
        cluster.context.sleep(Duration::from_secs(10)).await;
        assert!(cluster.is_converged());
    });
}

/// Checks the progress of a follower that fetches 25 MiB at 1 MiB/s per peer.
async fn check_rate_limited_catch_up(mut cluster: Cluster, producer_count: usize) {
    cluster.limits.serving_bytes_per_second = 1 << 20;
    cluster.chain.lock().payload_bytes = 128 << 10;
    cluster.extend_chain(200 * producer_count as u64);
    cluster.chain.lock().payload_bytes = 0;
    cluster.seed_addresses = (0..producer_count)
        .map(|index| get_address(index).to_string())
        .collect();
    cluster.add_producers(producer_count).await;
    cluster.add_followers(1).await;
    cluster.context.sleep(Duration::from_secs(15)).await;

    let progress = cluster.get_last_node().get_status().sync.unwrap();
    assert_eq!(progress.target_height, cluster.get_height());
    let rate_per_peer = progress.blocks_per_second / producer_count as f64;
    assert!((6.5..9.5).contains(&rate_per_peer), "{progress:?}");
    let remaining_time = progress.remaining_time.unwrap();
    cluster.context.sleep(remaining_time.mul_f64(0.6)).await;
    assert!(!cluster.is_converged());
    cluster.context.sleep(remaining_time.mul_f64(0.8)).await;
    assert!(cluster.is_converged());
    assert_eq!(cluster.get_last_node().get_status().sync, None);
}

#[test]
fn serving_rate_is_limited_and_the_estimate_holds() {
    run_simulation(async |cluster| check_rate_limited_catch_up(cluster, 1).await);
}

/// 50 MiB take 4 s at the paced rate.
#[test]
fn producer_with_distant_peers_paces_its_responses() {
    for has_distant_peers in [false, true] {
        run_simulation(async move |mut cluster| {
            cluster.chain.lock().payload_bytes = 256 << 10;
            cluster.extend_chain(200);
            cluster.chain.lock().payload_bytes = 0;
            cluster.add_producers(1).await;
            let local = &cluster.nodes[0].host.local;
            local.send_modify(|local| local.has_distant_peers = has_distant_peers);
            cluster.add_followers(1).await;
            cluster.context.sleep(Duration::from_secs(3)).await;
            assert_eq!(cluster.is_converged(), !has_distant_peers);
            cluster.context.sleep(Duration::from_secs(4)).await;
            assert!(cluster.is_converged());
        });
    }
}

#[test]
fn rates_of_several_peers_add_up() {
    run_simulation(async |cluster| check_rate_limited_catch_up(cluster, 3).await);
}

#[test]
fn catch_up_crosses_a_run_that_exceeds_the_frame_limit() {
    run_simulation(async |mut cluster| {
        cluster.limits.max_frame_bytes = 1 << 20;
        *cluster.chain.lock() = TestChain::new(1_000);
        cluster.chain.lock().payload_bytes = 500 << 10;
        (1..=150).for_each(|height| cluster.chain.lock().append_block(height == 150));
        cluster.chain.lock().payload_bytes = 0;
        cluster.add_producers(1).await;
        cluster.add_followers(1).await;
        cluster.run_until(60, Cluster::is_converged).await;
    });
}

/// The peer's 220 MiB of blocks have transactions of every leader, so it must have removed certificates.
#[test]
fn run_that_honest_leaders_cannot_have_made_is_not_read_to_its_end() {
    run_simulation(async |mut cluster| {
        *cluster.chain.lock() = TestChain::new(1_000);
        cluster.chain.lock().payload_bytes = 500 << 10;
        (1..=450).for_each(|height| cluster.chain.lock().append_block(height == 450));
        cluster.chain.lock().payload_bytes = 0;
        cluster.add_producers(1).await;
        cluster.add_followers(1).await;
        cluster.run_slots(60).await;
        assert_eq!(cluster.get_last_node().host.get_height(), 0);
    });
}

const ABSENT_BLOCK_COUNT: u64 = 120;
const ABSENT_BLOCK_BYTES: usize = 256 << 10;

/// Starts three distant producers and five followers, and returns once the followers have missed
/// [`ABSENT_BLOCK_COUNT`] blocks and can reach the producers again.
async fn reconnect_region(cluster: &mut Cluster) {
    cluster.link = Some(LinkConditions {
        round_trip: Duration::from_millis(80),
        ..LinkConditions::default()
    });
    cluster.add_producers(3).await;
    cluster.link = Some(LinkConditions::default());
    cluster.add_followers(5).await;
    cluster.run_slots(60).await;
    for follower in &cluster.nodes[3..] {
        cluster.isolated_names.lock().insert(follower.name.clone());
        follower.host.state.lock().block_replay_time = Duration::from_millis(50);
    }
    cluster.run_slots(20).await;
    cluster.chain.lock().payload_bytes = ABSENT_BLOCK_BYTES;
    cluster.extend_chain(cluster.get_height() + ABSENT_BLOCK_COUNT);
    cluster.chain.lock().payload_bytes = 0;
    cluster.run_slots(20).await;
    cluster.isolated_names.lock().clear();
}

/// Returns how many copies of the missed blocks the node with `index` has sent.
fn count_served_copies(cluster: &Cluster, index: usize) -> f64 {
    let copy_bytes = ABSENT_BLOCK_COUNT as usize * ABSENT_BLOCK_BYTES;
    cluster.nodes[index].link.lock().byte_count as f64 / copy_bytes as f64
}

/// The replay takes 16 slots, and four times as long on the slow follower.
#[test]
fn returning_region_fetches_each_block_once_and_waits_for_no_slow_member() {
    run_simulation(async |mut cluster| {
        reconnect_region(&mut cluster).await;
        cluster.nodes[3].host.state.lock().block_replay_time *= 4;
        let has_fast_followers = |cluster: &Cluster| {
            (cluster.nodes[4..].iter()).all(|node| node.host.get_height() == cluster.get_height())
        };
        cluster.run_until(28, has_fast_followers).await;
        cluster.run_until(120, Cluster::is_converged).await;
        let copy_count: f64 = (0..3)
            .map(|index| count_served_copies(&cluster, index))
            .sum();
        assert!(copy_count < 2.0, "{copy_count} copies");
    });
}

#[test]
fn returning_region_catches_up_although_members_freeze_and_die() {
    run_simulation(async |mut cluster| {
        reconnect_region(&mut cluster).await;
        cluster.run_slots(6).await;
        cluster.nodes[3].link.lock().is_frozen = true;
        cluster.run_slots(4).await;
        cluster.kill_node(4);
        cluster.run_until(24, Cluster::is_converged).await;
    });
}

#[test]
fn producer_that_reports_a_delay_serves_less_than_the_others() {
    run_simulation(async |mut cluster| {
        reconnect_region(&mut cluster).await;
        let local = &cluster.nodes[0].host.local;
        local.send_modify(|local| local.quorum_delay = Duration::from_millis(40));
        cluster.run_until(28, Cluster::is_converged).await;
        let copy_counts = [0, 1, 2].map(|index| count_served_copies(&cluster, index));
        assert!(copy_counts[0] < 0.15, "{copy_counts:?}");
    });
}
