//! Searches and feeds by topic are complete across deployments, or say what they lack.

use meterchain_types::{ContractRecord, SLOT_DURATION_US, SystemAction};
use serde_json::{Value, json};

use crate::server::{TestServer, get_error, run_test};
use crate::stream::read_blocks;

const HISTORY_PATH: &str = "/v1/history?topic=7";

/// Returns a module whose action `pay` emits `paid`, which has `event_bytes` sevens.
fn create_module(fields: Value, topics: &[&str], event_bytes: usize) -> Vec<u8> {
    let abi = json!({ "version": 1, "events": [{ "name": "paid", "fields": fields }] });
    let text = format!(
        r#"(module
            (import "meterchain" "emit_event" (func $emit (param i32 i32 i32 i32)))
            (memory (export "memory") 1)
            (data (i32.const 0) "paid{}")
            (func (export "pay")
                (call $emit (i32.const 0) (i32.const 4) (i32.const 4) (i32.const {event_bytes})))
            (@custom "meterchain.abi" {:?})
            (@custom "meterchain.topics" {:?}))"#,
        r"\07".repeat(event_bytes),
        abi.to_string(),
        json!({ "paid": topics }).to_string(),
    );
    wat::parse_str(text).unwrap()
}

fn create_payment_module(field_names: [&str; 2], topics: &[&str]) -> Vec<u8> {
    let fields = field_names.map(|name| json!({ "name": name, "type": "u8" }));
    create_module(json!(fields), topics, 2)
}

fn deploy_module(server: &mut TestServer, code: Vec<u8>) {
    let call = (server.chain).create_system_transaction("probe", &SystemAction::Deploy { code });
    let block = server.finalize_block(&[server.chain.sign_transaction(call)]);
    assert_eq!(block.block.entries[0].receipt.error_code, None);
    server.chain.next_slot += server.chain.head.epoch.parameters.deployment_delay_slots;
}

/// Returns the height and the time of the payments.
fn finalize_payments(server: &mut TestServer, payment_count: usize) -> (u64, u64) {
    let chain = &server.chain;
    let sign_payment =
        |_| chain.sign_transaction(chain.create_transaction("player0", "probe", "pay", Vec::new()));
    let block = server
        .finalize_block(&Vec::from_iter((0..payment_count).map(sign_payment)))
        .block;
    (block.header.height, block.header.slot * SLOT_DURATION_US)
}

fn deploy_and_pay(server: &mut TestServer, recipient_field: &str, topics: &[&str]) -> (u64, u64) {
    deploy_module(
        server,
        create_payment_module(["from", recipient_field], topics),
    );
    finalize_payments(server, 1)
}

async fn count_payments(server: &TestServer, query: &str) -> usize {
    let page = server.get_json(&format!("{HISTORY_PATH}&{query}")).await;
    page["transactions"].as_array().unwrap().len()
}

async fn check_range_is_refused(server: &TestServer, from_time_us: u64) {
    for path in [HISTORY_PATH, "/v1/accounts/player0/totals?topic=7"] {
        let request = server.build_get(&format!("{path}&from_time_us={from_time_us}"));
        assert_eq!(get_error(request).await, "410 history_unavailable");
    }
}

/// Checks that only the payment at `height` can be found, and that every answer says so.
async fn check_topics_start_at(server: &TestServer, height: u64) {
    check_range_is_refused(server, 0).await;
    assert_eq!(count_payments(server, "").await, 1);
    assert_eq!(server.get_json(HISTORY_PATH).await["first_height"], height);
    let open_stream = async |from_height: u64| {
        let path = format!("/v1/stream?topic=7&from_height={from_height}&to_height={height}");
        server.build_get(&path).send().await.unwrap()
    };
    let text = open_stream(1).await.text().await.unwrap();
    assert!(text.contains("history_unavailable") && !text.contains("event: block"));
    assert_eq!(read_blocks(open_stream(height).await).await.len(), 1);
}

#[test]
fn range_after_the_removal_of_a_topic_is_refused() {
    run_test(async |mut server| {
        let (_, time_us) = deploy_and_pay(&mut server, "to", &["from", "to"]);
        let (_, later_time_us) = deploy_and_pay(&mut server, "to", &["from"]);
        check_range_is_refused(&server, later_time_us).await;
        let query = format!("from_time_us=0&to_time_us={}", time_us + 1);
        assert_eq!(count_payments(&server, &query).await, 1);
    });
}

#[test]
fn search_and_feed_say_where_an_added_topic_starts() {
    run_test(async |mut server| {
        let (first_height, _) = deploy_and_pay(&mut server, "to", &[]);
        let block = server.get_json(&format!("/v1/blocks/{first_height}")).await;
        assert_eq!(block["transactions"][0]["events"][0]["topics"], json!([]));
        let (height, _) = deploy_and_pay(&mut server, "to", &["to"]);
        check_topics_start_at(&server, height).await;
        let page = server
            .get_json(&format!("{HISTORY_PATH}&contract=arcade"))
            .await;
        assert_eq!(page["first_height"], 0);
    });
}

#[test]
fn topics_start_at_the_oldest_deployment_that_the_state_keeps() {
    run_test(async |mut server| {
        deploy_and_pay(&mut server, "to", &["to"]);
        let (height, _) = deploy_and_pay(&mut server, "to", &["to"]);
        let code = create_payment_module(["from", "to"], &["to"]);
        (1..ContractRecord::MAX_VERSIONS).for_each(|_| deploy_module(&mut server, code.clone()));
        check_topics_start_at(&server, height).await;
    });
}

#[test]
fn renamed_topic_leaves_every_range_complete() {
    run_test(async |mut server| {
        deploy_and_pay(&mut server, "to", &["to"]);
        deploy_and_pay(&mut server, "recipient", &["recipient"]);
        assert_eq!(count_payments(&server, "from_time_us=0").await, 2);
        deploy_and_pay(&mut server, "payee", &[]);
        check_range_is_refused(&server, 0).await;
    });
}

#[test]
fn page_ends_before_its_values_would_become_hex_and_a_block_marks_them() {
    run_test(async |mut server| {
        let item_type = json!({ "struct": { "name": "Item", "fields": [{ "name": "n".repeat(32), "type": "u8" }] } });
        let items_type = json!({ "array": { "element": item_type, "length": 4_000 } });
        let fields =
            json!([{ "name": "to", "type": "u8" }, { "name": "items", "type": items_type }]);
        deploy_module(&mut server, create_module(fields, &["to"], 4_001));
        for _ in 0..5 {
            finalize_payments(&mut server, 50);
        }
        let (mut query, mut page_lengths) = (Some(String::new()), Vec::new());
        while let Some(cursor_query) = query {
            let page = server
                .get_json(&format!("{HISTORY_PATH}&limit=1000{cursor_query}"))
                .await;
            let receipts = page["transactions"].as_array().unwrap();
            assert!(
                receipts
                    .iter()
                    .all(|receipt| receipt["events"][0]["data"]["to"] == 7)
            );
            page_lengths.push(receipts.len());
            query = page["next_cursor"]
                .as_str()
                .map(|cursor| format!("&cursor={cursor}"));
        }
        assert_eq!((page_lengths.len(), page_lengths.iter().sum()), (2, 250));

        finalize_payments(&mut server, 250);
        let height = server.chain.head.header.height;
        let block = server
            .get_json(&format!("/v1/blocks/{height}?receipts=full"))
            .await;
        let receipts = block["transactions"].as_array().unwrap();
        for receipt in receipts {
            let is_hex = receipt["events"][0]["data_hex"].is_string();
            assert_eq!(receipt["is_truncated"] == true, is_hex);
        }
        assert_eq!(
            [0, 249].map(|index| receipts[index]["is_truncated"] == true),
            [false, true]
        );
    });
}

#[test]
fn inverted_and_future_ranges_are_refused() {
    run_test(async |server| {
        let future_time_us = (server.chain.next_slot + 7_200) * SLOT_DURATION_US;
        for route in ["history", "totals"] {
            for (query, expected) in [
                ("from_time_us=2&to_time_us=1", "400 malformed"),
                (&format!("from_time_us={future_time_us}"), "404 not_found"),
            ] {
                let request = server.build_get(&format!("/v1/accounts/player0/{route}?{query}"));
                assert_eq!(get_error(request).await, expected);
            }
        }
    });
}

/// Returns a module whose action `pay` emits `paid` for each byte of its arguments, and then `done`.
fn create_payout_module() -> Vec<u8> {
    let fields = json!([{ "name": "to", "type": "u8" }]);
    let events = ["done", "paid"].map(|name| json!({ "name": name, "fields": fields }));
    let text = format!(
        r#"(module
            (import "meterchain" "read_args" (func $read_args (param i32 i32) (result i32)))
            (import "meterchain" "emit_event" (func $emit (param i32 i32 i32 i32)))
            (memory (export "memory") 1)
            (data (i32.const 0) "paiddone")
            (func (export "pay") (local $count i32)
                (local.set $count (call $read_args (i32.const 8) (i32.const 512)))
                (loop
                    (call $emit (i32.const 0) (i32.const 4) (i32.add (local.get $count) (i32.const 7)) (i32.const 1))
                    (br_if 0 (local.tee $count (i32.sub (local.get $count) (i32.const 1)))))
                (call $emit (i32.const 4) (i32.const 4) (i32.const 8) (i32.const 1)))
            (@custom "meterchain.abi" {:?})
            (@custom "meterchain.topics" {:?}))"#,
        json!({ "version": 1, "events": events }).to_string(),
        json!({ "done": ["to"], "paid": ["to"] }).to_string(),
    );
    wat::parse_str(text).unwrap()
}

#[test]
fn feed_of_matching_events_has_exactly_those_of_the_full_receipts() {
    run_test(async |mut server| {
        deploy_module(&mut server, create_payout_module());
        let payouts =
            [vec![7, 1, 7], (0..=255).collect(), vec![7; 300], vec![2]].map(|recipients| {
                let mut call =
                    (server.chain).create_transaction("player0", "probe", "pay", recipients);
                call.max_cpu_us = 50_000;
                server.chain.sign_transaction(call)
            });
        let height = server.finalize_block(&payouts).block.header.height;
        let read_receipts = async |query: String| {
            let path = format!("/v1/stream?from_height={height}&to_height={height}&{query}");
            let mut blocks = read_blocks(server.build_get(&path).send().await.unwrap()).await;
            blocks[0]["transactions"].take().as_array().unwrap().clone()
        };
        for (filter, expected_counts) in [
            ("topic=7", vec![3, 1, 301]),
            ("topic=7&event=paid", vec![2, 1, 300]),
            ("event=done", vec![1; 4]),
            ("sender=player0", vec![4, 257, 301, 2]),
        ] {
            let mut expected = read_receipts(format!("{filter}&receipts=brief")).await;
            for (brief, mut full) in expected.iter_mut().zip(read_receipts(filter.into()).await) {
                brief["events"] = full["events"].take();
                brief["events"].as_array_mut().unwrap().retain(|event| {
                    (!filter.contains("topic") || event["topics"][0] == "7")
                        && (!filter.contains("event")
                            || filter.ends_with(event["name"].as_str().unwrap()))
                });
            }
            let counts = expected
                .iter()
                .map(|receipt| receipt["events"].as_array().unwrap().len());
            assert_eq!(Vec::from_iter(counts), expected_counts);
            assert_eq!(
                read_receipts(format!("{filter}&events=matching")).await,
                expected
            );
        }
        let request = server.build_get("/v1/stream?events=matching&receipts=full");
        assert_eq!(get_error(request).await, "400 malformed");
    });
}
