//! The decoder, and a node's response to bad input.

use std::sync::LazyLock;

use bytes::Bytes;
use commonware_runtime::{Network, Sink};
use meterchain_network::message::{
    CertifiedHeader, Hello, LENGTH_BYTES, Message, PeerStatus, Position,
};
use meterchain_types::{Hash, encode};
use proptest::prelude::*;
use proptest::sample::Index;
use proptest::test_runner::RngSeed;

use crate::chain::{TestChain, create_transaction};
use crate::cluster::{Cluster, NETWORK_KEY, get_address, run_simulation};
use crate::scripted_peer::{create_hello, read_message};

static MESSAGES: LazyLock<Vec<Message>> = LazyLock::new(|| {
    let mut chain = TestChain::new(2);
    chain.append_segment();
    chain.append_segment();
    let certified = CertifiedHeader::from_block(&chain.blocks[2]);
    vec![
        Message::Blocks(chain.get_range(1, 2)),
        Message::Hello(create_hello("node.test:1".to_owned())),
        Message::Boundaries(certified.iter().cloned().collect()),
        Message::Status(Box::new(PeerStatus {
            certified,
            path: vec![1, 2],
            ..PeerStatus::default()
        })),
        Message::GetBlocks {
            first_height: 1,
            last_height: 2,
        },
        Message::SnapshotManifest {
            height: 1,
            manifest: Bytes::from_static(b"manifest"),
        },
        Message::ChildHeartbeat {
            vacancy_distance: Some(1),
        },
        Message::Pong {
            time_us: 1,
            position: Position {
                root_address: Some("node.test:1".to_owned()),
                ..Position::default()
            },
        },
        Message::Transactions(vec![create_transaction(1, 3)]),
        Message::GetDigestCalls(vec![create_transaction(1, 3).id()]),
    ]
});

#[test]
fn frames_round_trip() {
    for message in MESSAGES.iter() {
        assert_eq!(&Message::from_frame(&message.to_frame()).unwrap(), message);
    }
}

proptest! {
    #![proptest_config(ProptestConfig {
        cases: 20_000,
        rng_seed: RngSeed::Fixed(1),
        failure_persistence: None,
        ..ProptestConfig::default()
    })]

    /// A relay forwards the received bytes, so they must be the only encoding of their message.
    #[test]
    fn mutated_frame_is_refused_or_canonical(
        message: Index,
        mutations in prop::collection::vec(any::<(Index, u8)>(), 1..4),
        truncation: Option<Index>,
    ) {
        let mut frame = message.get(&MESSAGES).to_frame().to_vec();
        for (index, byte) in mutations {
            *index.get_mut(&mut frame) = byte;
        }
        frame.truncate(truncation.map_or(frame.len(), |index| index.index(frame.len())));
        if let Ok(decoded) = Message::from_frame(&frame) {
            prop_assert_eq!(&decoded.to_frame()[LENGTH_BYTES..], &frame[LENGTH_BYTES..]);
        }
    }
}

/// Returns node 0's response to `frame`, or `None` if it closes the connection.
async fn send_request(cluster: &Cluster, hello: Hello, frame: Bytes) -> Option<Message> {
    let (mut sink, mut stream) = cluster.connect_with_key(NETWORK_KEY).await?;
    sink.send(Message::Hello(hello).to_frame()).await.ok()?;
    assert!(matches!(
        read_message(&mut stream).await.ok()?,
        Message::Hello(_)
    ));
    assert!(matches!(
        read_message(&mut stream).await.ok()?,
        Message::Status(_)
    ));
    assert!(matches!(
        read_message(&mut stream).await.ok()?,
        Message::Pong { .. }
    ));
    sink.send(frame).await.ok()?;
    read_message(&mut stream).await.ok()
}

#[test]
fn server_bounds_ranges_and_closes_on_bad_requests() {
    run_simulation(async |mut cluster| {
        cluster.extend_chain(300);
        cluster.add_producers(1).await;
        let create_request = |first_height, last_height| {
            Message::GetBlocks {
                first_height,
                last_height,
            }
            .to_frame()
        };
        let create_response = |first_height, last_height| {
            Some(Message::Blocks(
                cluster.chain.lock().get_range(first_height, last_height),
            ))
        };
        let hello = create_hello(String::new());
        for (request, expected) in [
            // Block 7 has no certificate.
            (create_request(5, 7), create_response(5, 8)),
            (create_request(1, u64::MAX), create_response(1, 256)),
            (create_request(290, 400), create_response(290, 300)),
            (create_request(3, 0), create_response(3, 3)),
            (create_request(u64::MAX, u64::MAX), Some(Message::Declined)),
            (
                Message::GetBoundaries {
                    first_epoch: u64::MAX,
                }
                .to_frame(),
                Some(Message::Boundaries(Vec::new())),
            ),
            (Message::Declined.to_frame(), None),
            (encode(&u32::MAX).into(), None),
            (encode(&0_u32).into(), None),
        ] {
            assert!(
                send_request(&cluster, hello.clone(), request.clone()).await == expected,
                "{request:?}"
            );
        }
        let other_chain = Hello {
            chain_id: Hash([8; 32]),
            ..hello
        };
        assert_eq!(
            send_request(&cluster, other_chain, create_request(1, 1)).await,
            None
        );
    });
}

#[test]
fn connections_above_the_limit_are_closed_until_idle_ones_time_out() {
    run_simulation(async |mut cluster| {
        cluster.limits.max_inbound_connections = 2;
        cluster.add_producers(1).await;
        let _idle_connections = [
            cluster.context.dial(get_address(0)).await.unwrap(),
            cluster.context.dial(get_address(0)).await.unwrap(),
        ];
        let request = Message::GetBoundaries { first_epoch: 0 }.to_frame();
        assert_eq!(
            send_request(&cluster, create_hello(String::new()), request.clone()).await,
            None
        );
        cluster.run_slots(4).await;
        assert!(
            send_request(&cluster, create_hello(String::new()), request)
                .await
                .is_some()
        );
    });
}

#[test]
fn block_response_ends_before_a_new_protocol_version() {
    run_simulation(async |mut cluster| {
        cluster.extend_chain(30);
        cluster.chain.lock().next_protocol_version += 1;
        cluster.extend_chain(60);
        cluster.add_producers(1).await;
        let request = Message::GetBlocks {
            first_height: 1,
            last_height: 60,
        };
        let response =
            send_request(&cluster, create_hello(String::new()), request.to_frame()).await;
        let Some(Message::Blocks(blocks)) = response else {
            panic!("expected blocks, got {response:?}");
        };
        assert_eq!(blocks.len(), 50);
    });
}
