//! A gateway's row subscriptions give what a follower's do, from proofs.

use meterchain_api::link::{FollowerMessage, GatewayMessage, Request};
use meterchain_state::{MultiProof, StateRead};
use serde_json::json;

use crate::gateway_fixture::{Relay, run_on_each_protocol, wait_until};
use crate::row_client::Rows;
use crate::row_model::RowModel;
use crate::row_subscriptions::check_index_pause;

fn count_messages(relay: &Relay, is_counted: impl Fn(&GatewayMessage) -> bool) -> usize {
    relay
        .messages
        .lock()
        .iter()
        .filter(|message| is_counted(message))
        .count()
}

#[test]
fn subscribers_match_the_model_across_reconnections_and_a_failover() {
    // The standby has the state before 2 missed blocks, but not before 5.
    for (seed, missed_block_count) in [(0, 2), (1, 5)] {
        run_on_each_protocol(async |mut fixture| {
            fixture.follower.prepare_scores();
            let gateway = fixture.start_ready_gateway().await;
            gateway.enable_standby();
            // Its position shows when the gateway has a block's rows.
            let mut idle_socket = gateway.server.subscribe_rows(json!({ "prefix": 9 })).await;
            idle_socket.receive_message("rows").await;
            let mut model = RowModel::new(seed);
            for round in 0..60 {
                // The follower does not prove so many keys unasked.
                let is_large = round % 17 == 5;
                if is_large || (round == 30 && missed_block_count > 2) {
                    model.allow_snapshots();
                }
                if round == 30 {
                    gateway.relays[0].set_filter(|_| false);
                    for _ in 1..missed_block_count {
                        model.finalize_block(&mut fixture.follower, 0);
                    }
                }
                let height =
                    model.finalize_block(&mut fixture.follower, if is_large { 5_000 } else { 0 });
                wait_until(async || {
                    idle_socket.send_json(json!({ "type": "get_status" })).await;
                    let mut message = idle_socket.receive_any_message().await;
                    while message["type"] == "rows" && missed_block_count > 2 {
                        message = idle_socket.receive_any_message().await;
                    }
                    assert_eq!(message["type"], "status");
                    message["subscriptions"][0]["next_height"] == height + 1
                })
                .await;
                model.step_watchers(&gateway.server, false).await;
            }
            assert_eq!(gateway.get_follower(1).await["is_active"], true);
        });
    }
}

#[test]
fn equal_queries_share_one_watch_and_their_changes_need_no_request() {
    run_on_each_protocol(async |mut fixture| {
        fixture.follower.prepare_scores();
        (fixture.follower).finalize_scores((0..2_000).map(|number| ((0, number), Some(0))));
        let gateway = fixture.start_ready_gateway().await;
        let mut subscribers = Vec::new();
        for index in 0..9 {
            let queries = [json!({}), json!({ "key": [0, 1] }), json!({ "limit": 3 })];
            let mut socket = gateway
                .server
                .subscribe_rows(queries[index % 3].clone())
                .await;
            let mut rows = Rows::new();
            socket.receive_rows(&mut rows).await;
            assert_eq!(rows.len(), [2_000, 1, 3][index % 3]);
            subscribers.push((socket, rows));
        }
        let count_reads = || {
            count_messages(&gateway.relays[0], |message| {
                matches!(message, GatewayMessage::Call(_, Request::ReadState { .. }))
            })
        };
        let read_count = count_reads();
        let height = fixture
            .follower
            .finalize_scores([((0, 0), None), ((0, 1), Some(7))]);
        for (socket, rows) in &mut subscribers {
            assert_eq!(socket.receive_rows(rows).await, (height, false));
            assert_eq!(rows.first_key_value(), Some((&(0, 1), &7)));
        }
        assert_eq!(subscribers[2].1.last_key_value(), Some((&(0, 3), &0)));
        assert_eq!(count_reads(), read_count);
        let is_watch = |message: &GatewayMessage| matches!(message, GatewayMessage::WatchRows(..));
        assert_eq!(count_messages(&gateway.relays[0], is_watch), 3);
    });
}

#[test]
fn forged_rows_never_reach_a_subscriber() {
    run_on_each_protocol(async |mut fixture| {
        fixture.follower.prepare_scores();
        fixture.follower.finalize_scores([((0, 0), Some(1))]);
        let gateway = fixture.start_ready_gateway().await;
        let (mut socket, mut rows) = (gateway.server.subscribe_rows(json!({})).await, Rows::new());
        socket.receive_rows(&mut rows).await;

        let mut forger = fixture.follower.clone();
        forger.write_scores([((0, 0), Some(666))]);
        let whole_state = StateRead::Range {
            is_descending: false,
            prefix: Vec::new(),
            cursor: None,
            limit: u32::MAX,
        };
        let proof: MultiProof = forger.chain.head.state.prove_reads(&[whole_state]).unwrap();
        gateway.relays[0].set_filter(move |message| {
            if let FollowerMessage::Rows(rows) = message {
                rows.proof = proof.clone();
            }
            true
        });
        fixture.follower.finalize_scores([((0, 0), Some(2))]);
        gateway.wait_for_error("a proof does not match").await;
        gateway.enable_standby();
        fixture.follower.finalize_block(&[]);
        socket.receive_rows(&mut rows).await;
        assert_eq!(rows, [((0, 0), 2)].into());
    });
}

#[test]
fn index_is_paused_while_it_is_built() {
    run_on_each_protocol(async |mut fixture| {
        let gateway = fixture.start_ready_gateway().await;
        check_index_pause(&mut fixture.follower, &gateway.server).await;
        let mut socket = gateway
            .server
            .subscribe_rows(json!({ "table": "points" }))
            .await;
        assert_eq!(
            socket.receive_message("unsubscribed").await["error"]["code"],
            "not_found"
        );
    });
}

#[test]
fn blocks_that_become_final_together_keep_their_own_changes() {
    run_on_each_protocol(async |mut fixture| {
        fixture.follower.prepare_scores();
        let gateway = fixture.start_ready_gateway().await;
        let (mut socket, mut rows) = (gateway.server.subscribe_rows(json!({})).await, Rows::new());
        socket.receive_rows(&mut rows).await;
        let follower = &mut fixture.follower;
        for round in 0..10 {
            let blocks = [0, 1].map(|index| {
                follower.write_scores([((0, index), Some(round))]);
                let block = follower.chain.append_final_block(&[]);
                follower
                    .history
                    .append_final(std::slice::from_ref(&block))
                    .unwrap();
                follower
                    .state_store
                    .finalize(&block.block.header, &follower.chain.head.state);
                (block, follower.chain.head.clone())
            });
            (blocks.iter()).for_each(|(block, state)| follower.api.publish_final(block, state));
            for (block, _) in blocks {
                assert_eq!(
                    socket.receive_rows(&mut rows).await,
                    (block.block.header.height, false)
                );
            }
        }
    });
}
