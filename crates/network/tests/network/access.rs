//! Who can connect, and what one peer can occupy.

use commonware_runtime::{Network, Sink, Stream};
use meterchain_network::AccessPolicy;
use meterchain_network::message::Message;

use crate::cluster::{Cluster, NETWORK_KEY, get_address, run_simulation};
use crate::scripted_peer::create_hello;

#[test]
fn only_nodes_with_the_network_key_join_or_learn_anything() {
    run_simulation(async |mut cluster| {
        cluster.access_policy = AccessPolicy::new(Some(NETWORK_KEY), false);
        cluster.add_producers(1).await;
        cluster.add_followers(1).await;
        for key in [None, Some([8; 32])] {
            cluster.access_policy = AccessPolicy::new(key, true);
            cluster.add_followers(1).await;
        }
        cluster.run_slots(20).await;
        assert_eq!(cluster.nodes[1].host.get_height(), cluster.get_height());
        for outsider in &cluster.nodes[2..] {
            assert_eq!(outsider.get_status(), Default::default());
        }
        let (mut sink, mut stream) = cluster.context.dial(get_address(0)).await.unwrap();
        let hello = Message::Hello(create_hello(String::new()));
        sink.send(hello.to_frame()).await.unwrap();
        assert!(stream.recv(1).await.is_err());
    });
}

#[test]
fn node_with_a_key_takes_no_plaintext_parent() {
    run_simulation(async |mut cluster| {
        cluster.access_policy = AccessPolicy::new(None, false);
        cluster.add_producers(1).await;
        cluster.access_policy = AccessPolicy::new(Some(NETWORK_KEY), false);
        cluster.add_followers(1).await;
        cluster.run_slots(10).await;
        assert_eq!(cluster.nodes[1].get_status(), Default::default());
    });
}

#[test]
fn neighbouring_stages_of_adopting_a_key_relay_to_each_other() {
    let (key, open) = (Some(NETWORK_KEY), (None, false));
    for stages in [
        [open, (key, true), (key, false)],
        [(key, false), (key, true), open],
    ] {
        run_simulation(async |mut cluster| {
            for (index, (key, allows_plaintext)) in stages.into_iter().enumerate() {
                cluster.access_policy = AccessPolicy::new(key, allows_plaintext);
                match index {
                    0 => cluster.add_producers(1).await,
                    _ => cluster.add_followers(1).await,
                }
                cluster.run_until(10, Cluster::is_converged).await;
            }
            cluster.assert_stays_converged(20).await;
        });
    }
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
            let (mut sink, stream) = cluster.context.dial(get_address(0)).await.unwrap();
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
