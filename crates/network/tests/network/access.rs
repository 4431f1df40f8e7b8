//! Who can connect, and what one peer can occupy.

use commonware_runtime::{Network, Sink, Stream};
use meterchain_network::message::Message;

use crate::cluster::{Cluster, NETWORK_KEY, get_address, run_simulation};
use crate::scripted_peer::{
    Fault, IS_LARGE_FRAME_ACCEPTED, create_hello, read_message, start_scripted_peer,
};

const NEW_KEY: [u8; 32] = [8; 32];

#[test]
fn only_nodes_with_the_network_key_join_or_learn_anything() {
    run_simulation(async |mut cluster| {
        cluster.add_producers(1).await;
        cluster.add_followers(1).await;
        cluster.network_keys = vec![NEW_KEY, [9; 32]];
        cluster.add_followers(1).await;
        cluster.run_slots(20).await;
        assert_eq!(cluster.nodes[1].host.get_height(), cluster.get_height());
        assert_eq!(cluster.nodes[2].get_status(), Default::default());
        let (mut sink, mut stream) = cluster.context.dial(get_address(0)).await.unwrap();
        let hello = Message::Hello(create_hello(String::new()));
        sink.send(hello.to_frame()).await.unwrap();
        assert!(stream.recv(1).await.is_err());
    });
}

#[test]
fn keys_rotate_node_by_node_while_every_block_arrives_in_its_slot() {
    run_simulation(async |mut cluster| {
        cluster.limits.producer_fan_out = 1;
        cluster.add_producers(2).await;
        cluster.add_followers(4).await;
        cluster.run_until(10, Cluster::is_converged).await;
        for keys in [&[NETWORK_KEY, NEW_KEY][..], &[NEW_KEY]] {
            for node in &cluster.nodes {
                assert!(cluster.connect_with_key([9; 32]).await.is_none());
                node.network_keys.replace_keys(keys);
                cluster.assert_stays_converged(3).await;
            }
        }
        assert!(cluster.connect_with_key(NETWORK_KEY).await.is_none());
    });
}

#[test]
fn removing_a_key_closes_its_connections_and_no_others() {
    run_simulation(async |mut cluster| {
        cluster.network_keys = vec![NETWORK_KEY, NEW_KEY];
        cluster.add_producers(1).await;
        for key in [NETWORK_KEY, NEW_KEY] {
            cluster.network_keys = vec![key];
            cluster.add_followers(1).await;
        }
        cluster.run_until(10, Cluster::is_converged).await;
        let (mut sink, mut stream) = cluster.connect_with_key(NETWORK_KEY).await.unwrap();
        let removal_height = cluster.get_height();
        cluster.nodes[0].network_keys.replace_keys(&[NEW_KEY]);

        let hello = Message::Hello(create_hello(String::new()));
        sink.send(hello.to_frame()).await.unwrap();
        assert!(read_message(&mut stream).await.is_err());
        cluster.run_slots(10).await;
        assert_eq!(cluster.nodes[1].host.get_height(), removal_height);
        assert_eq!(cluster.nodes[2].host.get_height(), cluster.get_height());
        assert_eq!(cluster.nodes[2].get_status().parent_generation, 1);
    });
}

#[test]
fn readers_that_stall_cannot_keep_a_follower_from_catching_up() {
    run_simulation(async |mut cluster| {
        cluster.limits.max_inbound_connections = 40;
        cluster.chain.lock().payload_bytes = 400 << 10;
        cluster.extend_chain(24);
        cluster.add_producers(1).await;
        let request = Message::GetBlocks {
            first_height: 1,
            last_height: 24,
        };
        let mut stalled_connections = Vec::new();
        for _ in 0..40 {
            let (mut sink, stream) = cluster.connect_with_key(NETWORK_KEY).await.unwrap();
            for message in [Message::Hello(create_hello(String::new())), request.clone()] {
                sink.send(message.to_frame()).await.unwrap();
            }
            stalled_connections.push((sink, stream));
        }
        cluster.chain.lock().payload_bytes = 0;
        cluster.add_followers(1).await;
        // All connections of the simulation come from one host, so the readers must stall first.
        cluster.run_until(16, Cluster::is_converged).await;
    });
}

#[test]
#[should_panic(expected = "known issue: a node buffers a large unverified response")]
fn known_issue_faulty_peer_fills_a_large_buffer() {
    run_simulation(async |cluster| follow_scripted_peer(cluster, Fault::LargeFrame).await);
    assert!(
        !IS_LARGE_FRAME_ACCEPTED.load(std::sync::atomic::Ordering::Relaxed),
        "known issue: a node buffers a large unverified response"
    );
}

#[test]
fn response_above_the_frame_limit_is_read_only_while_it_has_signed_blocks() {
    run_simulation(async |cluster| follow_scripted_peer(cluster, Fault::InvalidLongRun).await);
}

async fn follow_scripted_peer(mut cluster: Cluster, fault: Fault) {
    cluster.extend_chain(10);
    cluster.seed_addresses = vec![start_scripted_peer(&cluster, fault).await];
    cluster.add_followers(1).await;
    cluster.run_slots(20).await;
    let height = cluster.get_last_node().host.get_height();
    assert!(height == 0 || fault == Fault::LargeFrame);
}
