//! Which parent a follower chooses, how fast it leaves a bad one, and the path of its transactions.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use commonware_runtime::Clock;
use meterchain_types::encode;

use crate::chain::create_transaction;
use crate::cluster::{Cluster, get_address, run_simulation};
use crate::link::LinkConditions;

const STEP: Duration = Duration::from_millis(10);

async fn add_producers_at(cluster: &mut Cluster, count: usize, round_trip_ms: u64) {
    cluster.link = Some(LinkConditions {
        round_trip: Duration::from_millis(round_trip_ms),
        ..LinkConditions::default()
    });
    cluster.add_producers(count).await;
}

fn get_parent_index(cluster: &Cluster, index: usize) -> Option<usize> {
    let name = cluster.nodes[index].get_status().parent_name?;
    name[1..].parse().ok()
}

/// Returns the index of the parent that node 4 has chosen among four producers.
async fn attach_follower(cluster: &mut Cluster) -> usize {
    add_producers_at(cluster, 4, 2).await;
    cluster.run_slots(8).await;
    cluster.add_followers(1).await;
    cluster.run_until(10, Cluster::is_converged).await;
    cluster.run_slots(4).await;
    get_parent_index(cluster, 4).unwrap()
}

#[test]
fn followers_spread_over_the_near_producers() {
    run_simulation(async |mut cluster| {
        for round_trip_ms in [160, 80, 2] {
            add_producers_at(&mut cluster, 7, round_trip_ms).await;
        }
        cluster.run_slots(30).await;
        cluster.add_followers(5).await;
        let list_parents = |cluster: &Cluster| -> BTreeSet<_> {
            (21..26)
                .map(|index| get_parent_index(cluster, index))
                .collect()
        };
        let is_near = |parent: &Option<usize>| parent.is_some_and(|index| index >= 14);
        let are_all_near = |cluster: &Cluster| list_parents(cluster).iter().all(is_near);
        cluster.run_until(24, are_all_near).await;
        let is_spread = |cluster: &Cluster| list_parents(cluster).len() == 5;
        cluster.run_until(120, is_spread).await;
        let parents = list_parents(&cluster);
        cluster.assert_stays_converged(60).await;
        assert!(
            are_all_near(&cluster) && list_parents(&cluster) == parents,
            "{parents:?}"
        );
    });
}

#[test]
fn followers_leave_distant_producers_when_the_near_ones_are_full() {
    run_simulation(async |mut cluster| {
        cluster.limits.producer_fan_out = 2;
        for round_trip_ms in [160, 80, 2] {
            add_producers_at(&mut cluster, 3, round_trip_ms).await;
        }
        cluster.run_slots(30).await;
        cluster.add_followers(30).await;
        // The distant producers have the lowest indexes.
        let are_all_near =
            |cluster: &Cluster| (9..39).all(|index| get_parent_index(cluster, index) >= Some(6));
        cluster.run_until(30, are_all_near).await;
        cluster.assert_stays_converged(10).await;
        assert!(are_all_near(&cluster));
    });
}

#[test]
fn frozen_or_killed_parent_costs_less_than_180_ms_and_no_streamed_block() {
    for is_killed in [false, true] {
        run_simulation(async |mut cluster| {
            let parent_index = attach_follower(&mut cluster).await;
            let delivery_count = cluster.nodes[4].host.state.lock().delivery_count;
            if is_killed {
                cluster.kill_node(parent_index);
            } else {
                cluster.nodes[parent_index].link.lock().is_frozen = true;
            }
            cluster.extend_chain(cluster.get_height() + 1);
            cluster.context.sleep(Duration::from_millis(180)).await;
            let new_index = get_parent_index(&cluster, 4);
            assert!(new_index.is_some_and(|index| index != parent_index));
            assert_eq!(cluster.nodes[4].host.get_height(), cluster.get_height());
            assert_eq!(
                cluster.nodes[4].host.state.lock().delivery_count,
                delivery_count
            );
        });
    }
}

/// The links need half a second for the stream that the producers keep.
#[test]
fn new_parent_repeats_only_the_stream_that_its_child_lacks_and_does_not_seem_distant_for_it() {
    const STREAM_BYTES: usize = 1 << 20;
    for (block_count_ahead, is_repeated) in [(0, false), (1, false), (2, true)] {
        run_simulation(async |mut cluster| {
            let parent_index = attach_follower(&mut cluster).await;
            let height = cluster.get_height();
            if block_count_ahead > 0 {
                (cluster.nodes[4].host.get_network()).record_streamed_block(height + 1);
            }
            let message = Bytes::from(encode(&cluster.chain.lock().get_range(1, u64::MAX)));
            for producer in &cluster.nodes[..4] {
                for _ in 0..STREAM_BYTES.div_ceil(message.len()) {
                    (producer.host.get_network())
                        .publish_stream(message.clone(), Some(height + block_count_ahead));
                }
                let mut link = producer.link.lock();
                (link.bytes_per_second, link.byte_count) = (Some(2 * STREAM_BYTES as u32), 0);
            }
            cluster.kill_node(parent_index);
            for _ in 0..100 {
                cluster.context.sleep(STEP).await;
                let delay = cluster.nodes[4].get_status().path_delay;
                assert!(delay < 2 * STEP, "path_delay of {delay:?}");
            }
            let new_index = get_parent_index(&cluster, 4).unwrap();
            let byte_count = cluster.nodes[new_index].link.lock().byte_count;
            assert_eq!(byte_count > STREAM_BYTES, is_repeated, "{byte_count} bytes");
        });
    }
}

#[test]
fn followers_leave_a_producer_that_reports_a_delay_for_its_neighbours() {
    run_simulation(async |mut cluster| {
        for (count, round_trip_ms) in [(18, 160), (3, 2)] {
            add_producers_at(&mut cluster, count, round_trip_ms).await;
        }
        cluster.run_slots(30).await;
        cluster.add_followers(1).await;
        cluster.run_slots(200).await;
        for _ in 0..6 {
            let parent_index = get_parent_index(&cluster, 21).unwrap();
            let set_delay = |cluster: &Cluster, delay| {
                (cluster.nodes[parent_index].host.local)
                    .send_modify(|local| local.quorum_delay = delay);
            };
            set_delay(&cluster, 7 * STEP);
            let has_moved = |cluster: &Cluster| {
                get_parent_index(cluster, 21)
                    .is_some_and(|index| index >= 18 && index != parent_index)
            };
            cluster.run_until(10, has_moved).await;
            set_delay(&cluster, Duration::ZERO);
            cluster.run_slots(100).await;
        }
    });
}

#[test]
fn follower_tells_a_missed_slot_from_a_partition_within_180_ms() {
    run_simulation(async |mut cluster| {
        attach_follower(&mut cluster).await;
        cluster.context.sleep(Duration::from_millis(900)).await;
        assert!(cluster.nodes[4].get_status().is_connected());
        for producer in &cluster.nodes[..4] {
            producer.link.lock().is_frozen = true;
        }
        cluster.context.sleep(Duration::from_millis(180)).await;
        assert!(!cluster.nodes[4].get_status().is_connected());
    });
}

#[test]
fn followers_at_every_depth_learn_that_their_producer_is_cut_off() {
    run_simulation(async |mut cluster| {
        cluster.limits.producer_fan_out = 1;
        cluster.add_producers(1).await;
        cluster.add_followers(2).await;
        cluster.run_until(10, Cluster::is_converged).await;
        for is_cut_off in [false, true, false] {
            let local = &cluster.nodes[0].host.local;
            local.send_modify(|local| local.is_cut_off = Arc::new(move || is_cut_off));
            cluster.context.sleep(Duration::from_millis(150)).await;
            for follower in &cluster.nodes[1..] {
                assert_eq!(follower.get_status().is_connected(), !is_cut_off);
            }
        }
    });
}

#[test]
fn degraded_parent_is_left_within_seconds_and_not_chosen_again() {
    let degradations: [fn(&mut LinkConditions); 3] = [
        |link| link.round_trip = Duration::from_millis(400),
        |link| link.round_trip = Duration::from_millis(60),
        |link| link.bytes_per_second = Some(100_000),
    ];
    for degrade in degradations {
        run_simulation(async |mut cluster| {
            cluster.chain.lock().payload_bytes = 40 << 10;
            let parent_index = attach_follower(&mut cluster).await;
            degrade(&mut cluster.nodes[parent_index].link.lock());
            let has_left = |cluster: &Cluster| get_parent_index(cluster, 4) != Some(parent_index);
            cluster.run_until(6, has_left).await;
            cluster.assert_stays_converged(20).await;
            assert_eq!(cluster.nodes[4].get_status().parent_generation, 2);
        });
    }
}

#[test]
fn follower_keeps_its_only_producer_through_a_pause() {
    run_simulation(async |mut cluster| {
        add_producers_at(&mut cluster, 1, 2).await;
        cluster.add_followers(2).await;
        cluster.run_until(10, Cluster::is_converged).await;
        cluster.run_slots(20).await;
        cluster.nodes[0].link.lock().is_frozen = true;
        cluster.run_slots(2).await;
        cluster.nodes[0].link.lock().is_frozen = false;
        cluster.assert_stays_converged(4).await;
        for follower in &cluster.nodes[1..] {
            assert_eq!(follower.get_status().parent_generation, 1);
        }
    });
}

#[test]
fn deep_follower_sends_to_its_root_and_follows_a_change_of_root() {
    run_simulation(async |mut cluster| {
        (
            cluster.limits.producer_fan_out,
            cluster.limits.follower_fan_out,
        ) = (1, 1);
        add_producers_at(&mut cluster, 1, 2).await;
        for _ in 0..3 {
            cluster.add_followers(1).await;
            cluster.run_until(10, Cluster::is_converged).await;
        }
        let network = cluster.nodes[3].host.get_network().clone();
        for salt in 0..10 {
            assert!(network.forward_transactions(&[create_transaction(salt, 10)]));
            cluster.run_slots(1).await;
        }
        assert_eq!(cluster.nodes[0].host.state.lock().transactions.len(), 10);
        assert_eq!(cluster.nodes[2].host.state.lock().relayed_count, 1);

        cluster.seed_addresses = vec![get_address(1).to_string()];
        add_producers_at(&mut cluster, 1, 2).await;
        cluster.run_slots(1).await;
        let generation = cluster.nodes[3].get_status().uplink_generation;
        cluster.nodes[0].link.lock().is_frozen = true;
        cluster.run_slots(1).await;
        assert!(cluster.nodes[3].get_status().uplink_generation > generation);
        assert!(network.forward_transactions(&[create_transaction(0, 10)]));
        cluster.run_slots(1).await;
        assert_eq!(cluster.nodes[4].host.state.lock().transactions.len(), 1);
    });
}

#[test]
fn slow_admission_keeps_the_backlog_at_the_child_and_changes_no_parent() {
    run_simulation(async |mut cluster| {
        let parent_index = attach_follower(&mut cluster).await;
        let parent_state = &cluster.nodes[parent_index].host.state;
        parent_state.lock().admission_time = Duration::from_secs(1);
        let batch = [create_transaction(0, 32 << 10)];
        let mut sent_count = 0;
        for _ in 0..400 {
            while cluster.nodes[4]
                .host
                .get_network()
                .forward_transactions(&batch)
            {
                sent_count += 1;
            }
            assert!(sent_count - parent_state.lock().transactions.len() <= 16);
            cluster.context.sleep(STEP).await;
        }
        assert!(sent_count >= 60, "{sent_count}");
        assert_eq!(cluster.nodes[4].get_status().parent_generation, 1);
    });
}

#[test]
fn follower_that_rejects_the_only_producer_moves_below_a_sibling() {
    run_simulation(async |mut cluster| {
        cluster.add_producers(1).await;
        cluster.add_followers(2).await;
        cluster.run_until(10, Cluster::is_converged).await;
        cluster.nodes[2]
            .host
            .get_network()
            .reject_uplink("it drops transactions");
        cluster
            .run_until(4, |cluster| get_parent_index(cluster, 2) == Some(1))
            .await;
        cluster.assert_stays_converged(4).await;
    });
}

#[test]
fn parent_that_answers_pings_but_finalizes_nothing_is_left_within_two_seconds() {
    run_simulation(async |mut cluster| {
        let parent_index = attach_follower(&mut cluster).await;
        cluster.nodes[parent_index].host.state.lock().is_stalled = true;
        cluster.run_slots(4).await;
        assert!(get_parent_index(&cluster, 4).is_some_and(|index| index != parent_index));
    });
}

#[test]
fn node_catches_up_and_attaches_over_a_round_trip_of_seconds() {
    for (round_trip_ms, slot_count) in [(600, 60), (1_800, 60), (4_000, 120)] {
        run_simulation(async |mut cluster| {
            cluster.extend_chain(10);
            add_producers_at(&mut cluster, 1, round_trip_ms).await;
            cluster.add_followers(1).await;
            cluster.run_slots(slot_count).await;
            let node = cluster.get_last_node();
            let height = node.host.get_height();
            assert!(
                height >= 40,
                "round_trip_ms={round_trip_ms} height={height}"
            );
            assert_eq!(node.get_status().parent_generation, 1);
        });
    }
}

#[test]
fn producer_notices_its_lag_over_a_round_trip_of_1800_ms() {
    run_simulation(async |mut cluster| {
        add_producers_at(&mut cluster, 2, 1_800).await;
        cluster.nodes[1].host.state.lock().is_stalled = true;
        cluster.run_slots(80).await;
        let height = cluster.nodes[1].host.get_height();
        assert!(height >= 40, "height={height}");
    });
}

/// A stopped peer refuses three connections before a distant one has answered the first.
#[test]
fn producer_notices_its_lag_over_a_round_trip_of_2200_ms_beside_a_stopped_peer() {
    run_simulation(async |mut cluster| {
        cluster.add_producers(1).await;
        add_producers_at(&mut cluster, 2, 2_200).await;
        cluster.run_slots(20).await;
        cluster.kill_node(0);
        cluster.nodes[2].host.state.lock().is_stalled = true;
        cluster.run_slots(80).await;
        let height = cluster.nodes[2].host.get_height();
        assert!(height >= 60, "height={height}");
    });
}
