//! Positions and caches when a recovery has given heights to other blocks.

use meterchain_api::SyncPhase;
use meterchain_chain::BlockBuilder;
use meterchain_testkit::{TestChain, derive_producer_keys};
use meterchain_types::{FinalBlock, Rules};
use serde_json::json;

use crate::gateway_fixture::run_gateway_test;
use crate::server::{TestServer, create_config, get_error, run_test, run_with_chain};
use crate::stream::read_blocks;

pub fn format_reference(block: &FinalBlock) -> String {
    let header = &block.block.header;
    format!("{}-{}-{}", header.height, header.slot, header.id())
}

fn append_rolls(chain: &mut TestChain, block_count: usize) -> Vec<FinalBlock> {
    let append_roll = |_| chain.append_final_block(&[chain.sign_roll("player0")]);
    (0..block_count).map(append_roll).collect()
}

/// A resumed chain skips views, so that it repeats no seed. The block has no certificate.
fn append_block_in_later_view(chain: &mut TestChain) -> FinalBlock {
    let mut context = chain.get_next_context();
    context.view += 1;
    let leader = chain.head.schedule.get_leader(context.view).unwrap();
    let (keys, clocks) = (
        derive_producer_keys(leader.name.as_str()),
        chain.clocks.clone(),
    );
    let builder = BlockBuilder::new(&chain.chain, &chain.head, context, &keys, clocks);
    let (block, _) = builder.unwrap().seal().unwrap();
    chain.apply_block(&block).unwrap();
    FinalBlock {
        block,
        certificate: None,
    }
}

/// Returns blocks on top of the head that the server never gets. Its next block has a later slot.
fn abandon_blocks(server: &mut TestServer, block_count: usize) -> Vec<FinalBlock> {
    let mut branch = server.chain.clone();
    let blocks = append_rolls(&mut branch, block_count);
    server.chain.next_slot = branch.next_slot;
    blocks
}

/// Returns the height of the first block after `block`, or the error code.
async fn resume_feed(server: &TestServer, block: &FinalBlock) -> String {
    let mut socket = server.open_socket("allow_stale=true").await;
    let after = format_reference(block);
    (socket.send_json(json!({ "type": "subscribe", "subscription": 1, "after": after }))).await;
    loop {
        let message = socket.receive_any_message().await;
        match message["type"].as_str().unwrap() {
            "subscribed" => assert_eq!(message["after"], after),
            "block" => return message["block"]["height"].to_string(),
            _ => return message["error"]["code"].as_str().unwrap().to_owned(),
        }
    }
}

/// Checks the id of a stream's first `status`, and that of the latest block, which has `height`.
async fn check_event_ids(server: &TestServer, height: u64, expected_id: &str) {
    for (query, event) in [("", "status"), (&format!("from_height={height}"), "block")] {
        let response = server
            .build_get(&format!("/v1/stream?{query}"))
            .send()
            .await;
        let chunk = response.unwrap().chunk().await.unwrap().unwrap();
        assert!(chunk.starts_with(format!("event: {event}\nid: {expected_id}\n").as_bytes()));
    }
}

#[test]
fn feed_resumes_only_after_a_block_of_the_live_branch() {
    run_test(async |mut server| {
        let common = server.finalize_block(&[]);
        let abandoned = abandon_blocks(&mut server, 5).pop().unwrap();
        let reference = format_reference(&abandoned);
        let mut early_socket = server.open_socket("").await;
        let fields = json!({ "after": reference, "sender": "player1", "skip_empty": true });
        assert_eq!(early_socket.start_subscription(1, fields).await, 7);
        let resume_stream = |server: &TestServer| {
            server
                .build_get("/v1/stream")
                .header("Last-Event-ID", &reference)
        };
        let early_stream = resume_stream(&server).send().await.unwrap();

        // The abandoned height is above the head, then cached, and then only stored.
        for block_count in [1, 10, 40] {
            server.finalize_empty_blocks(block_count);
            assert_eq!(resume_feed(&server, &abandoned).await, "branch_abandoned");
            assert_eq!(resume_feed(&server, &common).await, "2");
            let text = resume_stream(&server)
                .send()
                .await
                .unwrap()
                .text()
                .await
                .unwrap();
            assert!(text.contains("branch_abandoned") && !text.contains("event: block"));
        }
        let reply = early_socket.receive_message("unsubscribed").await;
        assert_eq!(reply["error"]["code"], "branch_abandoned");
        assert!(
            early_stream
                .text()
                .await
                .unwrap()
                .contains("branch_abandoned")
        );
        server.set_phase(SyncPhase::Lagging);
        assert_eq!(resume_feed(&server, &abandoned).await, "not_ready");
    });
}

#[test]
fn positions_name_the_last_sent_or_skipped_block() {
    run_test(async |mut server| {
        let mut socket = server.open_socket("").await;
        (socket.start_subscription(1, json!({ "sender": "player1", "skip_empty": true }))).await;
        server.finalize_empty_blocks(2);
        let reference = format_reference(&server.finalize_block(&[]));
        while socket.get_status().await["subscriptions"][0]["next_height"] != 4 {}
        assert_eq!(
            socket.get_status().await["subscriptions"][0]["after"],
            reference
        );
        check_event_ids(&server, 3, &reference).await;
    });
}

#[test]
fn snapshot_of_another_branch_ends_feeds_and_empties_the_caches() {
    run_test(async |mut server| {
        let mut live_chain = server.chain.clone();
        let mut socket = server.open_socket("").await;
        (socket.start_subscription(1, json!({ "sender": "player0", "skip_empty": true }))).await;
        server.finalize_empty_blocks(40);
        while socket.get_status().await["subscriptions"][0]["next_height"] != 41 {}
        server.get_json("/v1/blocks/1").await;

        live_chain.next_slot = server.chain.next_slot;
        let mut blocks = vec![append_block_in_later_view(&mut live_chain)];
        blocks.extend(append_rolls(&mut live_chain, 41));
        server.chain = live_chain;
        server.install_snapshot(&blocks);
        for path in ["/v1/blocks/1", "/v1/blocks/40"] {
            assert_eq!(
                get_error(server.build_get(path)).await,
                "410 history_unavailable"
            );
        }
        // The feed checks its last block before it reads the next one.
        let error = socket.receive_message("unsubscribed").await["error"].take();
        assert!(
            error["message"]
                .as_str()
                .unwrap()
                .contains("does not cover height 40"),
            "{error}"
        );
        let path = format!(
            "/v1/stream?after={}&to_height=42",
            format_reference(&blocks[40])
        );
        let response = server.build_get(&path).send().await.unwrap();
        assert_eq!(read_blocks(response).await[0]["height"], 42);
    });
}

/// Returns the status of block 40 on a node that has 40 empty blocks and then imports a snapshot of
/// `gap_length` blocks later. Both branches use the same views, and so have the same seeds.
fn read_block_below_snapshot(rules: &'static Rules, is_replaced: bool, gap_length: usize) -> u16 {
    let mut status = 0;
    run_gateway_test(rules, async |mut fixture| {
        let mut replica = fixture.start_replica(1).await;
        let node = &mut replica.server;
        for _ in 1..40 {
            let block = node.finalize_block(&[]);
            match is_replaced {
                true => drop(
                    fixture
                        .follower
                        .finalize_block(&[fixture.follower.chain.sign_roll("player0")]),
                ),
                false => assert_eq!(
                    fixture.follower.finalize_block(&[]).block.id(),
                    block.block.id()
                ),
            }
        }
        fixture.follower.finalize_empty_blocks(gap_length);
        fixture.follower.finalize_block(&[]);
        node.import_snapshot(&fixture.follower);
        status = node
            .build_get("/v1/blocks/40")
            .send()
            .await
            .unwrap()
            .status()
            .as_u16();
    });
    status
}

#[test]
fn snapshot_of_a_branch_with_the_same_seeds_hides_the_earlier_blocks() {
    for rules in [Rules::V2, Rules::LATEST] {
        assert_eq!(read_block_below_snapshot(rules, true, 1), 410);
        assert_eq!(read_block_below_snapshot(rules, false, 1), 200);
    }
    // The snapshot's headers do not reach the node's last block.
    assert_eq!(read_block_below_snapshot(Rules::V2, true, 610), 410);
    assert_eq!(read_block_below_snapshot(Rules::LATEST, false, 610), 200);
}

#[test]
fn history_cursor_keeps_the_height_and_the_branch_of_the_first_page() {
    run_test(async |mut server| {
        server.finalize_block(&[server.chain.sign_roll("player0")]);
        let abandoned_blocks = abandon_blocks(&mut server, 3);
        let origin = server.finalize_block(&[server.chain.sign_roll("player0")]);
        let path = "/v1/accounts/player0/history?limit=1";
        let first_page = server.get_json(path).await;
        let next_path = format!(
            "{path}&cursor={}",
            first_page["next_cursor"].as_str().unwrap()
        );
        for block_count in [1, 40] {
            server.finalize_empty_blocks(block_count);
            let page = server.get_json(&next_path).await;
            assert_eq!(
                [&page["height"], &page["transactions"][0]["height"]],
                [2, 1]
            );
            for block in &abandoned_blocks {
                let path = next_path.replace(&format_reference(&origin), &format_reference(block));
                assert_eq!(
                    get_error(server.build_get(&path)).await,
                    "409 branch_abandoned"
                );
            }
        }
    });
}

#[test]
fn completed_range_is_checked_against_the_live_branch() {
    run_test(async |mut server| {
        let abandoned = abandon_blocks(&mut server, 1).remove(0);
        let live = server.finalize_block(&[]);
        server.finalize_empty_blocks(40);
        for (block, expected_code) in [(abandoned, json!("branch_abandoned")), (live, json!(null))]
        {
            let after = format_reference(&block);
            let mut socket = server.open_socket("").await;
            (socket.start_subscription(1, json!({ "after": after, "to_height": 1 }))).await;
            let reply = socket.receive_message("unsubscribed").await;
            assert_eq!(reply["error"]["code"], expected_code);
            let request = server.build_get(&format!("/v1/stream?after={after}&to_height=1"));
            let text = request.send().await.unwrap().text().await.unwrap();
            assert_eq!(text.contains("branch_abandoned"), !expected_code.is_null());
        }
    });
}

#[test]
fn event_ids_and_cursors_name_a_block_on_an_earlier_protocol_version() {
    let chain = TestChain::with_rules(Rules::V3);
    run_with_chain(
        create_config(),
        Default::default(),
        chain,
        async |mut server| {
            let batch = ["player0"; 2].map(|sender| server.chain.sign_roll(sender));
            let reference = format_reference(&server.finalize_block(&batch));
            check_event_ids(&server, 1, &reference).await;
            let path = "/v1/accounts/player0/history?limit=1";
            let page = server.get_json(path).await;
            let cursor = page["next_cursor"].as_str().unwrap();
            let position = cursor.strip_suffix(&format!("-{reference}")).unwrap();
            // Release 0.4.0 issues such a cursor below protocol version 4.
            let page = server.get_json(&format!("{path}&cursor={position}")).await;
            assert_eq!(page["transactions"].as_array().unwrap().len(), 1);
        },
    );
}

#[test]
fn certified_block_of_another_branch_joins_no_feed() {
    run_test(async |mut server| {
        let foreign = abandon_blocks(&mut server, 2).remove(1);
        let mut socket = server.open_socket("allow_stale=true").await;
        socket.start_subscription(1, json!({})).await;
        server.api.publish_certified(&foreign);
        for _ in 0..2 {
            let expected = server.finalize_block(&[]).block.header.id();
            let message = socket.receive_message("block").await;
            assert_eq!(message["block"]["id"], expected.to_string());
        }
    });
}

#[test]
fn conflict_closes_the_open_sockets_that_allow_stale_answers() {
    run_test(async |server| {
        server.set_phase(SyncPhase::Lagging);
        let mut socket = server.open_socket("allow_stale=true").await;
        server.set_phase(SyncPhase::Conflicted);
        assert_eq!(socket.receive_close().await, "1013 not_ready");
    });
}
