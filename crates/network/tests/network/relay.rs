//! The shape of the relay tree, and its repair.

use std::time::Duration;

use commonware_runtime::{Clock, Sink};
use meterchain_network::message::Message;

use crate::chain::create_transaction;
use crate::cluster::{Cluster, NETWORK_KEY, SLOT, get_address, run_seed, run_simulation};
use crate::scripted_peer::{BLOCK_FAULTS, Fault, SCRIPTED_NAME, create_hello, start_scripted_peer};

/// Checks that every parent is one level above its child, which excludes cycles.
fn assert_bounded_tree(cluster: &Cluster, max_depth: usize) {
    for node in cluster.get_live_nodes() {
        let status = node.get_status();
        let depth = status.depth.unwrap();
        assert!(depth <= max_depth, "{} is at depth {depth}", node.name);
        if node.is_producer() {
            assert!(status.child_count <= cluster.limits.producer_fan_out);
        } else {
            assert!(status.child_count <= cluster.limits.follower_fan_out);
            let parent = cluster
                .get_live_nodes()
                .find(|parent| Some(&parent.name) == status.parent_name.as_ref());
            assert_eq!(parent.unwrap().get_status().depth, Some(depth - 1));
        }
    }
}

/// Builds a path of one producer and `follower_count` followers, in which node `i` has depth `i`.
async fn build_line(cluster: &mut Cluster, follower_count: usize) {
    cluster.limits.producer_fan_out = 1;
    cluster.limits.follower_fan_out = 1;
    cluster.add_producers(1).await;
    for depth in 1..=follower_count {
        cluster.add_followers(1).await;
        cluster.run_until(10, Cluster::is_converged).await;
        assert_eq!(cluster.nodes[depth].get_status().depth, Some(depth));
    }
}

#[test]
fn mass_join_forms_a_shallow_tree_that_survives_a_mass_failure() {
    const FOLLOWER_COUNT: usize = 400;
    run_simulation(async |mut cluster| {
        cluster.add_producers(21).await;
        cluster.run_slots(30).await;
        let initial_count = cluster.count_connections();
        cluster.add_followers(FOLLOWER_COUNT).await;
        cluster.run_until(30, Cluster::is_converged).await;
        let join_count = cluster.count_connections() - initial_count;
        assert!(join_count < 20 * FOLLOWER_COUNT, "{join_count} connections");
        assert_bounded_tree(&cluster, 4);
        assert!(
            cluster.nodes[..21]
                .iter()
                .all(|producer| producer.get_status().child_count == 4)
        );

        let initial_count = cluster.count_connections();
        cluster.assert_stays_converged(8).await;
        let steady_count = cluster.count_connections() - initial_count;
        assert!(
            steady_count < 2 * FOLLOWER_COUNT,
            "{steady_count} connections"
        );

        // This includes both seeds.
        for index in [1].into_iter().chain((0..cluster.nodes.len()).step_by(10)) {
            cluster.kill_node(index);
        }
        cluster.run_until(6, Cluster::is_converged).await;
        cluster.assert_stays_converged(3).await;
        assert_bounded_tree(&cluster, 6);
    });
}

#[test]
fn followers_that_start_first_find_a_seed_by_host_name() {
    run_simulation(async |mut cluster| {
        cluster.seed_addresses = vec![
            "no-port".to_owned(),
            format!("seed.test:{}", get_address(20).port()),
        ];
        cluster.add_followers(20).await;
        cluster.run_slots(40).await;
        assert!(
            cluster
                .nodes
                .iter()
                .all(|node| node.get_status().ready_height.is_none())
        );
        cluster
            .context
            .resolver_register("seed.test", Some(vec![get_address(20).ip()]));
        cluster.add_producers(1).await;
        cluster.run_until(20, Cluster::is_converged).await;
        cluster.assert_stays_converged(120).await;
        assert_bounded_tree(&cluster, 3);
    });
}

#[test]
fn faulty_parent_is_replaced() {
    let is_never_a_parent = |fault| matches!(fault, Fault::NoHandshake | Fault::InflatedHeight);
    for fault in BLOCK_FAULTS {
        println!("{fault:?}");
        run_simulation(async |mut cluster| {
            cluster.extend_chain(30);
            let address = start_scripted_peer(&cluster, fault).await;
            cluster.seed_addresses.push(address);
            cluster.add_followers(1).await;
            cluster.context.sleep(SLOT).await;
            let expected_parent = (!is_never_a_parent(fault)).then_some(SCRIPTED_NAME);
            assert_eq!(
                cluster.nodes[0].get_status().parent_name.as_deref(),
                expected_parent
            );

            cluster.add_producers(1).await;
            let max_slots = if fault == Fault::Delay { 60 } else { 16 };
            let has_honest_parent = |cluster: &Cluster| {
                cluster.nodes[0].get_status().parent_name.as_deref() == Some("n1")
            };
            cluster.run_until(max_slots, has_honest_parent).await;
            cluster.run_until(6, Cluster::is_converged).await;
            cluster.assert_stays_converged(20).await;
        });
    }
}

#[test]
fn slow_replay_does_not_delay_children() {
    run_simulation(async |mut cluster| {
        build_line(&mut cluster, 3).await;
        cluster.nodes[2].host.state.lock().replay_time = Duration::from_secs(60);
        let is_leaf_current =
            |cluster: &Cluster| cluster.nodes[3].host.get_height() == cluster.get_height();
        for _ in 0..12 {
            cluster.run_until(1, is_leaf_current).await;
        }
        assert_eq!(
            cluster.nodes[3].get_status().parent_name.as_deref(),
            Some("n2")
        );
        // Further behind, the node can no longer check its child's transactions.
        cluster
            .run_until(10, |cluster| cluster.nodes[2].get_status().child_count == 0)
            .await;

        cluster.nodes[2].host.state.lock().replay_time = Duration::ZERO;
        cluster.run_until(130, Cluster::is_converged).await;
    });
}

#[test]
fn child_that_stops_reading_is_dropped_and_delays_no_sibling() {
    run_simulation(async |mut cluster| {
        cluster.limits.max_child_queue_bytes = 1 << 20;
        cluster.chain.lock().payload_bytes = 400 << 10;
        cluster.add_producers(1).await;
        cluster.add_followers(1).await;
        cluster.run_until(6, Cluster::is_converged).await;

        let (mut sink, _unread_stream) = cluster.connect_with_key(NETWORK_KEY).await.unwrap();
        for message in [
            Message::Hello(create_hello(String::new())),
            Message::Subscribe { height: 0 },
        ] {
            sink.send(message.to_frame()).await.unwrap();
        }
        cluster.assert_stays_converged(1).await;
        assert_eq!(cluster.nodes[0].get_status().child_count, 2);
        cluster.assert_stays_converged(6).await;
        assert_eq!(cluster.nodes[0].get_status().child_count, 1);
    });
}

#[test]
fn partition_creates_no_cycle_and_heals() {
    run_simulation(async |mut cluster| {
        cluster.limits.producer_fan_out = 2;
        cluster.limits.follower_fan_out = 3;
        cluster.add_producers(4).await;
        cluster.add_followers(60).await;
        cluster.run_until(40, Cluster::is_converged).await;

        let isolated: Vec<_> = cluster.nodes[4..].iter().step_by(2).collect();
        cluster
            .isolated_names
            .lock()
            .extend(isolated.iter().map(|node| node.name.clone()));
        let partition_height = cluster.get_height();
        cluster.run_until(16, Cluster::is_converged).await;
        cluster.assert_stays_converged(60).await;
        for node in isolated {
            assert_eq!(node.host.get_height(), partition_height);
            assert_eq!(node.get_status().parent_name, None);
        }

        cluster.isolated_names.lock().clear();
        cluster.run_until(20, Cluster::is_converged).await;
        assert_bounded_tree(&cluster, 7);
    });
}

#[test]
fn seed_reproduces_a_run() {
    let [first, second, other] = [1, 1, 2].map(|seed| {
        run_seed(seed, async |mut cluster| {
            cluster.add_producers(2).await;
            cluster.add_followers(12).await;
            cluster.run_slots(6).await;
            cluster.kill_node(2);
            cluster.run_slots(6).await;
        })
    });
    assert_eq!(first, second);
    assert_ne!(first, other);
}

#[test]
fn halted_chain_changes_no_parent() {
    run_simulation(async |mut cluster| {
        build_line(&mut cluster, 3).await;
        cluster.context.sleep(Duration::from_secs(120)).await;
        cluster.assert_stays_converged(2).await;
        assert!(
            cluster.nodes[1..]
                .iter()
                .all(|node| node.get_status().parent_generation == 1)
        );
    });
}

#[test]
fn deep_follower_moves_to_a_shallower_vacancy_without_missing_a_block() {
    run_simulation(async |mut cluster| {
        build_line(&mut cluster, 4).await;
        cluster.limits.follower_fan_out = 8;
        cluster.add_producers(1).await;
        cluster.seed_addresses = vec![get_address(5).to_string()];
        cluster.add_followers(1).await;
        cluster.run_until(10, Cluster::is_converged).await;
        cluster.assert_stays_converged(400).await;
        assert_bounded_tree(&cluster, 2);
    });
}

#[test]
fn role_changes_move_the_root() {
    run_simulation(async |mut cluster| {
        build_line(&mut cluster, 2).await;
        cluster.nodes[0]
            .host
            .local
            .send_modify(|local| local.is_producer = false);
        cluster.nodes[2]
            .host
            .local
            .send_modify(|local| local.is_producer = true);
        cluster.run_until(16, Cluster::is_converged).await;
        cluster.assert_stays_converged(4).await;
        assert_eq!(cluster.nodes[2].get_status().parent_name, None);
        assert_bounded_tree(&cluster, 2);
    });
}

#[test]
fn transactions_reach_the_producer_and_the_queue_is_bounded() {
    run_simulation(async |mut cluster| {
        cluster.limits.max_shortcut_count = 0;
        build_line(&mut cluster, 3).await;
        let network = cluster.nodes[3].host.get_network().clone();
        let transactions: Vec<_> = (0..30)
            .map(|salt| create_transaction(salt, 200 << 10))
            .collect();
        assert!(network.forward_transactions(&transactions));
        assert!(!network.forward_transactions(&transactions[..1]));
        cluster.run_slots(2).await;
        let received = cluster.nodes[0].host.state.lock().transactions.clone();
        assert_eq!(received.len(), transactions.len());
        assert!(transactions.iter().all(|sent| received.contains(sent)));

        cluster.kill_node(2);
        cluster.run_until(10, Cluster::is_converged).await;
        assert_eq!(cluster.nodes[3].get_status().parent_generation, 2);
        assert!(network.forward_transactions(&transactions[..1]));
        cluster.run_slots(1).await;
        assert_eq!(cluster.nodes[0].host.state.lock().transactions.len(), 31);
    });
}

#[test]
fn delay_of_a_producer_reaches_its_followers() {
    run_simulation(async |mut cluster| {
        build_line(&mut cluster, 2).await;
        for delay_seconds in [8, 0] {
            let delay = Duration::from_secs(delay_seconds);
            (cluster.nodes[0].host.local).send_modify(|local| local.quorum_delay = delay);
            cluster.run_slots(4).await;
            assert_eq!(
                cluster.nodes[2].get_status().path_delay.as_secs(),
                delay_seconds
            );
        }
    });
}
