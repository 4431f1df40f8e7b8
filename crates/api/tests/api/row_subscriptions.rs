//! Row subscriptions give the rows at one height, and then exactly each block's changes.

use futures::StreamExt;
use meterchain_api::ApiConfig;
use serde_json::json;

use crate::incarnations::recover_chain;
use crate::row_client::{Rows, create_table, encode_key};
use crate::row_model::RowModel;
use crate::server::{TestServer, create_config, run_test, run_with_config};

#[test]
fn subscribers_get_each_change_once_across_reconnections() {
    for seed in 0..3 {
        run_test(async |mut server| {
            server.prepare_scores();
            let mut model = RowModel::new(seed);
            for round in 0..80 {
                // So many writes make the unlimited queries catch up on the read threads.
                model.finalize_block(&mut server, if round % 11 == 0 { 1_100 } else { 0 });
                if round % 13 == 0 {
                    server.state_store.checkpoint().unwrap();
                }
                model.step_watchers(&server, true).await;
            }
        });
    }
}

#[test]
fn subscriber_that_is_too_slow_or_too_far_behind_gets_a_snapshot() {
    run_test(async |mut server| {
        server.prepare_scores();
        let create_rows = |value| Rows::from_iter((0..1_000).map(|number| ((0, number), value)));
        let mut socket = server.subscribe_rows(json!({})).await;
        let mut reader = server.subscribe_rows(json!({})).await;
        let (mut rows, mut reader_rows) = (Rows::new(), Rows::new());
        let (first_height, _) = socket.receive_rows(&mut rows).await;
        reader.receive_rows(&mut reader_rows).await;
        // The socket buffers hold a fraction of these 20 MB.
        for value in 1..=400 {
            let height = server
                .finalize_scores(create_rows(value).into_keys().map(|key| (key, Some(value))));
            assert_eq!(reader.receive_rows(&mut reader_rows).await, (height, false));
        }
        let (mut height, mut snapshot_count) = (first_height, 0);
        while height < first_height + 400 {
            let (next_height, is_snapshot) = socket.receive_rows(&mut rows).await;
            assert!(next_height == height + 1 || (is_snapshot && next_height > height));
            assert_eq!(rows, create_rows((next_height - first_height) as u32));
            (height, snapshot_count) = (next_height, snapshot_count + u32::from(is_snapshot));
        }
        assert!(snapshot_count > 0);

        let request = json!({ "key": [0, 5], "after_height": first_height, "incarnation": 0 });
        let mut socket = server.subscribe_rows(request).await;
        assert_eq!(socket.receive_rows(&mut rows).await, (height, true));
        assert_eq!(rows, [((0, 5), 400)].into());
    });
}

#[test]
fn node_that_is_behind_the_client_sends_nothing_older() {
    run_test(async |mut server| {
        server.prepare_scores();
        let height = server.finalize_scores([((0, 0), Some(1))]);
        let request = json!({ "after_height": height + 2, "incarnation": 0 });
        let mut resumed = server.subscribe_rows(request).await;
        let mut new = server.open_socket("").await;
        new.send_json(json!({ "type": "set_min_height", "height": height + 3 }))
            .await;
        new.request_rows(1, json!({})).await;
        new.receive_message("subscribed").await;
        let mut current = server.subscribe_rows(json!({})).await;
        let mut rows = Rows::new();
        current.receive_rows(&mut rows).await;
        for value in [2, 3] {
            server.finalize_scores([((0, 0), Some(value))]);
            current.receive_rows(&mut rows).await;
        }
        server.finalize_scores([]);
        assert_eq!(new.receive_rows(&mut rows).await, (height + 3, true));
        server.finalize_scores([((0, 0), Some(4))]);
        assert_eq!(resumed.receive_rows(&mut rows).await, (height + 4, false));
    });
}

#[test]
fn only_an_upgrade_that_changes_the_table_gives_a_snapshot() {
    run_test(async |mut server| {
        server.prepare_scores();
        server.finalize_scores([((0, 0), Some(u32::MAX))]);
        let (mut socket, mut rows) = (server.subscribe_rows(json!({})).await, Rows::new());
        socket.receive_rows(&mut rows).await;
        let other_table = create_table("other", "u8");
        server.deploy_tables(
            &[create_table("scores", "u32"), other_table.clone()],
            json!({}),
        );
        let old_height = server.finalize_scores([((0, 1), Some(1))]);
        assert_eq!(socket.receive_rows(&mut rows).await, (old_height, false));

        let height = server.deploy_tables(&[create_table("scores", "i32")], json!({}));
        let request = json!({ "limit": 9, "after_height": old_height, "incarnation": 0 });
        for socket in [&mut socket, &mut server.subscribe_rows(request).await] {
            let update = socket.receive_message("rows").await;
            assert_eq!(
                [&update["height"], &update["is_snapshot"]],
                [&json!(height), &json!(true)]
            );
            assert_eq!(
                update["rows"][0],
                json!({ "id": "0000000000", "key": [0, 0], "value": -1 })
            );
        }
        server.write_rows([(encode_key("scores", (0, 1)), Some(vec![7]))]);
        server.finalize_block(&[]);
        let row = json!({ "id": "0000000001", "key": [0, 1], "value": null, "value_hex": "07" });
        assert_eq!(socket.receive_message("rows").await["rows"], json!([row]));

        server.deploy_tables(&[other_table], json!({}));
        assert_eq!(
            socket.receive_message("unsubscribed").await["error"]["code"],
            "not_found"
        );
    });
}

#[test]
fn index_is_paused_while_it_is_built() {
    run_test(async |mut server| {
        let api = server.clone();
        check_index_pause(&mut server, &api).await;
    });
}

/// `api` is `server` or a gateway of it.
pub async fn check_index_pause(server: &mut TestServer, api: &TestServer) {
    server.prepare_scores();
    let deploy_index = |server: &mut TestServer, identity: &str| {
        let index = json!({
            "name": "ranks", "table": "scores", "identity": identity, "action": "build", "is_listed": true,
        });
        let tables = [create_table("ranks", "unit"), create_table("scores", "u32")];
        server.deploy_tables(&tables, json!({ "indexes": [index] }))
    };
    let add_entry = |server: &mut TestServer, number, progress: String| {
        server.write_rows([
            (encode_key("ranks", (0, number)), Some(Vec::new())),
            (b".index\0scores\0ranks\0".into(), Some(progress.into())),
        ]);
        server.finalize_scores([((0, number), Some(0))])
    };
    let [first, second] = ["a", "b"].map(|letter| letter.repeat(16));
    api.wait_for_height(deploy_index(server, &first)).await;
    let query = json!({ "table": "ranks", "limit": 2, "reverse": true });
    let mut socket = api.subscribe_rows(query.clone()).await;
    assert_eq!(socket.receive_message("rows").await["rows"], json!([]));
    add_entry(server, 1, format!("{first}\0"));
    assert_eq!(socket.receive_message("rows").await["is_snapshot"], false);

    api.wait_for_height(deploy_index(server, &second)).await;
    let mut late_socket = api.subscribe_rows(query).await;
    for socket in [&mut socket, &mut late_socket] {
        let pause = socket.receive_message("rows_paused").await;
        assert_eq!(pause["error"]["code"], "index_incomplete");
        assert_eq!(socket.get_status().await["subscriptions"], json!([]));
    }
    add_entry(server, 2, format!("{second}\x01"));
    let height = add_entry(server, 3, format!("{second}\0"));
    for socket in [&mut socket, &mut late_socket] {
        let update = socket.receive_message("rows").await;
        let keys = [0, 1].map(|index| &update["rows"][index]["key"]);
        let actual = json!([update["height"], update["is_snapshot"], keys]);
        assert_eq!(actual, json!([height, true, [[0, 2], [0, 3]]]));
    }
}

#[test]
fn recovery_replaces_the_rows_of_an_earlier_incarnation() {
    run_test(async |mut server| {
        server.prepare_scores();
        server.finalize_scores([((0, 0), Some(1))]);
        let mut open_socket = server.subscribe_rows(json!({})).await;
        open_socket.receive_message("rows").await;
        let (kept, abandoned) = recover_chain(&mut server, 7);
        let request = json!({ "after_height": abandoned.block.header.height, "incarnation": 0 });
        for socket in [&mut open_socket, &mut server.subscribe_rows(request).await] {
            let update = socket.receive_message("rows").await;
            let actual = json!([
                update["height"],
                update["incarnation"],
                update["is_snapshot"]
            ]);
            assert_eq!(actual, json!([kept.block.header.height + 1, 7, true]));
        }
        (open_socket.request_rows(2, json!({ "after_height": 1, "incarnation": 8 }))).await;
        let refusal = open_socket.receive_message("unsubscribed").await;
        assert_eq!(refusal["error"]["code"], "not_ready");
    });
}

#[test]
fn invalid_query_ends_only_its_subscription_and_names_the_cause() {
    run_test(async |mut server| {
        server.prepare_scores();
        server.finalize_scores((0..100_000).map(|number| ((0, number), Some(0))));
        let (mut whole_table, mut rows) = (server.subscribe_rows(json!({})).await, Rows::new());
        whole_table.receive_rows(&mut rows).await;
        assert_eq!(rows.len(), 100_000);
        server.finalize_scores([((1, 0), Some(0))]);
        let end = whole_table.receive_message("unsubscribed").await;
        assert_eq!(end["error"]["code"], "too_many_rows");

        let mut socket = server.open_socket("").await;
        for (fields, expected) in [
            (json!({}), "more than the limit of 100000 rows"),
            (json!({ "limit": 0 }), "limit: expected 1 to 100000, got 0"),
            (json!({ "contract": "nobody" }), "nobody has no active code"),
            (json!({ "table": "points" }), "points"),
            (json!({ "key": 1 }), "2 part(s)"),
            (json!({ "prefix": 256 }), "key[0]"),
            (json!({ "prefix": "x".repeat(3_000) }), "at most 2048 bytes"),
            (json!({ "key": [0, 0], "prefix": 0 }), "only one of"),
            (json!({ "after_height": 1 }), "needs `incarnation`"),
            (json!({ "topic": "1" }), "unknown field"),
        ] {
            socket.request_rows(1, fields).await;
            let mut reply = socket.receive_any_message().await;
            if reply["type"] == "subscribed" {
                reply = socket.receive_any_message().await;
            }
            assert_eq!(reply["type"], "unsubscribed");
            assert!(
                reply["error"]["message"]
                    .as_str()
                    .unwrap()
                    .contains(expected),
                "{reply}"
            );
        }
    });
}

#[test]
fn rows_count_against_the_memory_of_one_subscriber() {
    let config = ApiConfig {
        max_buffered_bytes: 5 << 20,
        ..create_config()
    };
    run_with_config(config, async |mut server| {
        server.prepare_scores();
        server.finalize_scores((0..100_000).map(|number| ((0, number), Some(0))));
        // Each has about 1 MiB.
        let (mut sockets, mut rows) = (Vec::new(), Rows::new());
        for _ in 0..10 {
            let socket = sockets.push_mut(server.subscribe_rows(json!({ "limit": 5_000 })).await);
            socket.receive_rows(&mut rows).await;
        }
        let mut whole_table = server.open_socket("").await;
        whole_table.request_rows(1, json!({})).await;
        while let Some(Ok(_)) = whole_table.stream.next().await {}
        let height = server.finalize_scores([((0, 0), Some(1))]);
        let last_socket = sockets.last_mut().unwrap();
        assert_eq!(last_socket.receive_rows(&mut rows).await, (height, false));
    });
}
