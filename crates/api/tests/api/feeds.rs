//! Subscriptions on a socket.

use meterchain_types::SignedTransaction;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use serde_json::{Value, json};

use crate::server::{TestServer, run_test};
use crate::socket_client::SocketClient;

/// Returns raids of which exactly one emits `boss_defeated`, whose topic is `player`.
fn sign_raids(server: &TestServer, player: &str, boss: u32) -> Vec<SignedTransaction> {
    let sign_raid = |_| server.sign_arcade_call(player, "raid", json!({ "boss": boss }));
    (0..300).map(sign_raid).collect()
}

/// Returns the blocks of subscription 1 up to its end.
async fn receive_blocks(socket: &mut SocketClient) -> Vec<Value> {
    let mut blocks = Vec::new();
    loop {
        let mut message = socket.receive_any_message().await;
        if message["type"] != "block" {
            assert_eq!(
                message,
                json!({ "type": "unsubscribed", "subscription": 1 })
            );
            return blocks;
        }
        blocks.push(message["block"].take());
    }
}

fn list_heights(blocks: &[Value]) -> Vec<u64> {
    Vec::from_iter(blocks.iter().map(|block| block["height"].as_u64().unwrap()))
}

#[test]
fn topic_selects_the_same_receipts_live_resumed_and_as_a_stream() {
    run_test(async |mut server| {
        let filters = [
            (json!({ "topic": "player1" }), vec![3]),
            (
                json!({ "topic": "player0", "contract": "arcade", "event": "boss_defeated" }),
                vec![1],
            ),
            (json!({ "topic": "player0", "event": "jackpot" }), vec![]),
            (json!({ "topic": "player0", "contract": "probe" }), vec![]),
            (json!({ "topic": "player0", "sender": "player1" }), vec![]),
            (json!({ "topic": "player" }), vec![]),
        ];
        let subscribe = async |server: &TestServer, mut fields: Value| {
            (fields["from_height"], fields["to_height"]) = (json!(1), json!(4));
            fields["skip_empty"] = json!(true);
            let mut socket = server.open_socket("").await;
            assert_eq!(socket.start_subscription(1, fields).await, 1);
            socket
        };
        let mut sockets = Vec::new();
        for (fields, _) in &filters {
            sockets.push(subscribe(&server, fields.clone()).await);
        }
        for (boss, player) in [(1, "player0"), (2, "player1")] {
            server.finalize_block(&sign_raids(&server, player, boss));
            server.finalize_block(&[]);
        }
        let mut live_blocks = Vec::new();
        for (socket, (fields, expected_heights)) in sockets.iter_mut().zip(&filters) {
            let blocks = receive_blocks(socket).await;
            assert_eq!(list_heights(&blocks), *expected_heights, "{fields}");
            for block in &blocks {
                let [receipt] = &block["transactions"].as_array().unwrap()[..] else {
                    panic!("expected one receipt in {block}");
                };
                assert_eq!(receipt["events"][0]["data"]["player"], fields["topic"]);
            }
            live_blocks.push(blocks);
        }
        // The blocks leave the cache.
        (0..40).for_each(|_| drop(server.finalize_block(&[])));
        for ((fields, _), expected) in filters.iter().zip(&live_blocks) {
            let mut socket = subscribe(&server, fields.clone()).await;
            assert_eq!(receive_blocks(&mut socket).await, *expected);
        }
        let path = "/v1/stream?from_height=1&to_height=4&skip_empty=true&topic=player1";
        let response = server.build_get(path).send().await.unwrap();
        assert_eq!(crate::stream::read_blocks(response).await, live_blocks[0]);
    });
}

#[test]
fn large_blocks_arrive_whole_and_equal_their_route() {
    run_test(async |mut server| {
        let mut socket = server.open_socket("").await;
        assert_eq!(
            socket
                .start_subscription(1, json!({ "to_height": 2 }))
                .await,
            1
        );
        server.finalize_block(&sign_raids(&server, "player0", 1));
        server.finalize_block(&[]);
        let expected = [
            server.get_json("/v1/blocks/1").await,
            server.get_json("/v1/blocks/2").await,
        ];
        assert_eq!(receive_blocks(&mut socket).await, expected);
    });
}

#[test]
fn invalid_subscription_fails_alone() {
    run_test(async |mut server| {
        let mut socket = server.open_socket("").await;
        socket.start_subscription(1, json!({})).await;
        for mut fields in [
            json!({ "sender": "Not A Name" }),
            json!({ "topics": "player0" }),
            json!({ "topic": "x".repeat(129) }),
            json!({ "from_height": 2, "to_height": 1 }),
        ] {
            (fields["type"], fields["subscription"]) = (json!("subscribe"), json!(2));
            socket.send_json(fields).await;
            let reply = socket.receive_message("unsubscribed").await;
            assert_eq!(reply["subscription"], 2);
            assert_eq!(reply["error"]["code"], "malformed");
        }
        server.finalize_block(&[]);
        assert_eq!(socket.receive_message("block").await["subscription"], 1);
        (socket.send_json(json!({ "type": "unsubscribe", "subscription": 1 }))).await;
        socket.receive_message("unsubscribed").await;
        server.finalize_block(&[]);
        assert_eq!(socket.get_status().await["subscriptions"], json!([]));
    });
}

/// A player who reconnects at random, with the position that the protocol has given it.
struct Player {
    name: String,
    socket: Option<SocketClient>,
    next_height: u64,
    heights: Vec<u64>,
}

impl Player {
    async fn reconnect(&mut self, server: &TestServer) {
        let socket = self.socket.insert(server.open_socket("").await);
        let fields =
            json!({ "sender": self.name, "skip_empty": true, "from_height": self.next_height });
        socket.start_subscription(1, fields).await;
    }

    /// Reads up to the reply to `get_status`.
    async fn read_messages(&mut self) {
        let socket = self.socket.as_mut().unwrap();
        socket.send_json(json!({ "type": "get_status" })).await;
        loop {
            let message = socket.receive_any_message().await;
            let Some(height) = message["block"]["height"].as_u64() else {
                self.next_height = message["subscriptions"][0]["next_height"].as_u64().unwrap();
                return;
            };
            self.heights.push(height);
        }
    }
}

#[test]
fn feeds_have_no_gap_or_repeat_across_reconnects_and_certified_blocks() {
    run_test(async |mut server| {
        let mut random = StdRng::seed_from_u64(22);
        let mut players = Vec::from_iter((0..6).map(|index| Player {
            name: format!("player{index}"),
            socket: None,
            next_height: 1,
            heights: Vec::new(),
        }));
        for player in &mut players {
            player.reconnect(&server).await;
        }
        let (mut expected, mut unapplied) = (vec![Vec::new(); players.len()], Vec::new());
        for height in 1..=150 {
            let senders = (0..players.len()).filter(|index| random.random_ratio(1, 2 << index));
            let batch = Vec::from_iter(senders.map(|index| {
                expected[index].push(height);
                server.chain.sign_roll(&players[index].name)
            }));
            // Some certificates are lost, and the state is sometimes far behind.
            unapplied.push(match random.random_ratio(9, 10) {
                true => server.certify_block(&batch),
                false => (
                    server.chain.append_final_block(&batch),
                    server.chain.head.clone(),
                ),
            });
            if height == 150 || (!(60..100).contains(&height) && random.random_ratio(1, 2)) {
                (unapplied.drain(..)).for_each(|block| server.apply_block(&block));
            }
            for player in &mut players {
                match random.random_range(0..10) {
                    0 => player.reconnect(&server).await,
                    1 | 2 => player.read_messages().await,
                    _ => {}
                }
            }
        }
        for (player, expected) in players.iter_mut().zip(expected) {
            while player.next_height <= 150 {
                player.read_messages().await;
            }
            assert_eq!(player.heights, expected, "{}", player.name);
        }
    });
}
