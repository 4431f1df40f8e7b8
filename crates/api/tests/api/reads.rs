use meterchain_api::SyncPhase;
use meterchain_mempool::MempoolConfig;
use meterchain_state::Proof;
use meterchain_testkit::{SoftwarePasskey, TestChain, create_genesis, derive_full_key};
use meterchain_types::{FinalBlock, Hash, Rules, SystemAction, decode, state_key};
use serde_json::{Value, json};

use crate::server::{TestServer, create_config, get_error, run_test, run_with_chain, send_request};

/// Follows `next_cursor` and returns the items of all pages.
async fn collect_pages(server: &TestServer, path: &str, field: &str) -> Vec<Value> {
    let (mut items, mut page) = (Vec::new(), server.get_json(path).await);
    loop {
        items.extend_from_slice(page[field].as_array().unwrap());
        let Some(cursor) = page["next_cursor"].as_str() else {
            return items;
        };
        page = server.get_json(&format!("{path}&cursor={cursor}")).await;
    }
}

fn verify_proof(proof: &Value, root: &Hash, key: &[u8]) -> bool {
    let value = proof["value"]
        .as_str()
        .map(|text| hex::decode(text).unwrap());
    serde_json::from_value::<Proof>(proof.clone())
        .unwrap()
        .verify(root, key, value.as_deref())
}

#[test]
fn usage_is_exact_and_decayed_to_the_final_slot() {
    run_test(async |mut server| {
        let genesis_slot = server.chain.head.header.slot;
        let cpu = &server.get_json("/v1/accounts/player6").await["cpu"];
        assert_eq!(
            [&cpu["scaled_usage"], &cpu["available_us"]],
            ["18446744073709551614000", "1"]
        );

        server.chain.next_slot = genesis_slot + 43_200;
        server.finalize_block(&[]);
        let expected = json!({
            "allowance_us": "172800", "used_us": "129600", "available_us": "43200",
            "scaled_usage": "172800000", "last_charged_slot": genesis_slot,
            "retry_slot": genesis_slot + 50_000,
        });
        assert_eq!(
            server
                .get_json("/v1/accounts/player7?required_us=50000")
                .await["cpu"],
            expected
        );
    });
}

#[test]
fn history_pages_report_the_usage_after_each_charge() {
    run_test(async |mut server| {
        let mut expected = Vec::new();
        for _ in 0..5 {
            let batch = ["player0", "player1"].map(|sender| server.chain.sign_roll(sender));
            server.finalize_block(&batch);
            let account = server.get_json("/v1/accounts/player0").await;
            expected.insert(0, json!([batch[0].id(), account["cpu"]["used_us"]]));
            server.chain.next_slot += 20_000;
        }
        let history = collect_pages(
            &server,
            "/v1/accounts/player0/history?limit=2",
            "transactions",
        )
        .await;
        let actual: Vec<_> = history
            .iter()
            .map(|item| json!([item["id"], item["used_us_after"]]))
            .collect();
        assert_eq!(actual, expected);
    });
}

#[test]
fn rows_are_paged_by_prefix_in_key_order() {
    run_test(async |mut server| {
        let batch = ["player0", "player1", "player2"]
            .map(|sender| server.sign_arcade_call(sender, "open_pack", json!({ "count": 12 })));
        server.finalize_block(&batch);
        let items = &server.get_json("/v1/blocks/1").await["transactions"][1]["return_value"];
        let create_row =
            |index: usize| json!({ "key": ["player1", index.to_string()], "value": items[index] });

        let path = "/v1/contracts/arcade/tables/items/rows";
        let rows = collect_pages(&server, &format!("{path}?prefix=player1&limit=4"), "rows").await;
        assert_eq!(rows, Vec::from_iter((0..12).map(create_row)));
        let reverse_path = format!("{path}?prefix=player1&limit=5&reverse=true");
        let rows = collect_pages(&server, &reverse_path, "rows").await;
        assert_eq!(rows, Vec::from_iter((0..12).rev().map(create_row)));
        assert_eq!(
            collect_pages(&server, &format!("{path}?limit=5"), "rows")
                .await
                .len(),
            36
        );
        assert_eq!(
            server.get_json(&format!("{path}/player1,11")).await["value"],
            items[11]
        );
    });
}

#[test]
fn proofs_verify_against_the_state_root() {
    run_test(async |server| {
        let (root, arcade) = (
            server.chain.head.header.state_root,
            "arcade".parse().unwrap(),
        );
        let account = server.get_json("/v1/accounts/arcade?proof=true").await;
        assert!(verify_proof(
            &account["proof"],
            &root,
            &state_key::account(&arcade)
        ));

        let path = "/v1/contracts/arcade/tables/balances/rows";
        let row = server.get_json(&format!("{path}/player0?proof=true")).await;
        assert!(verify_proof(
            &row["proof"],
            &root,
            &state_key::row(&arcade, b"balances\0player0\0")
        ));
        assert!(!verify_proof(
            &row["proof"],
            &root,
            &state_key::row(&arcade, b"balances\0nobody\0")
        ));

        let (_, absent) =
            send_request(server.build_get(&format!("{path}/nobody?proof=true"))).await;
        assert!(verify_proof(
            &absent["error"]["details"]["proof"],
            &root,
            &state_key::row(&arcade, b"balances\0nobody\0")
        ));
    });
}

#[test]
fn block_routes_agree_with_the_chain() {
    run_test(async |mut server| {
        let blocks = [(); 3].map(|()| server.finalize_block(&[]));
        let raw = server
            .build_get("/v1/blocks/2/raw")
            .send()
            .await
            .unwrap()
            .bytes()
            .await
            .unwrap();
        assert_eq!(decode::<FinalBlock>(&raw).unwrap(), blocks[1]);
        let latest = server.get_json("/v1/blocks?limit=2").await;
        assert_eq!(latest, server.get_json("/v1/blocks?from_height=2").await);
        assert_eq!(
            latest["blocks"][1]["id"],
            server.get_json("/v1/status").await["final_block_id"]
        );
        assert_eq!(
            server.get_json("/v1/blocks/0").await["id"],
            json!(blocks[0].block.header.parent_id)
        );
        assert_eq!(
            server.get_json("/v1/chain").await["chain_id"],
            json!(server.chain.chain.id())
        );
    });
}

#[test]
fn node_that_is_not_ready_gives_no_stale_answer() {
    run_test(async |server| {
        server.set_phase(SyncPhase::Starting);
        for path in [
            "/health/ready",
            "/v1/accounts/player0",
            "/v1/accounts/player0/history",
            "/v1/contracts/arcade/abi",
            "/v1/contracts/arcade/tables/balances/rows",
            "/v1/contracts/arcade/tables/balances/rows/player0",
            &format!("/v1/transactions/{}", Hash::ZERO),
        ] {
            assert_eq!(
                get_error(server.build_get(path)).await,
                "503 not_ready",
                "{path}"
            );
        }
        for path in ["/v1/transactions", "/v1/simulate"] {
            assert_eq!(
                get_error(server.build_post(path, "{}")).await,
                "503 not_ready",
                "{path}"
            );
        }
        assert_eq!(server.get_json("/v1/status").await["ready"], false);
    });
}

#[test]
fn invalid_requests_get_json_errors() {
    run_test(async |server| {
        for (path, expected) in [
            ("/v2", "404 not_found"),
            ("/v1/simulate", "405 method_not_allowed"),
            ("/v1/blocks/1", "404 not_found"),
            ("/v1/blocks/-1", "400 malformed"),
            ("/v1/blocks?limit=1001", "400 malformed"),
            ("/v1/transactions/abc", "400 malformed"),
            ("/v1/accounts/nobody", "404 unknown_account"),
            ("/v1/accounts/player0?prof=true", "400 malformed"),
            ("/v1/accounts/player0/history?cursor=x", "400 malformed"),
            ("/v1/accounts/player0/history?cursor=1-9", "503 not_ready"),
            ("/v1/accounts/player0/totals?cursor=2-0", "503 not_ready"),
            ("/v1/contracts/player0/abi", "404 unknown_contract"),
            ("/v1/contracts/arcade/tables/coins/rows", "404 not_found"),
            (
                "/v1/contracts/arcade/tables/items/rows/player0",
                "400 malformed",
            ),
            (
                "/v1/contracts/arcade/tables/items/rows/player0,0",
                "404 unknown_row",
            ),
        ] {
            assert_eq!(get_error(server.build_get(path)).await, expected, "{path}");
        }
        let deep_args = format!(r#"{{"args": {{"value": {}"#, "[".repeat(100_000));
        for body in ["", "[[]]", "{}", r#"{"transactions": [1]}"#, &deep_args] {
            for path in ["/v1/transactions", "/v1/simulate"] {
                assert_eq!(
                    get_error(server.build_post(path, body)).await,
                    "400 malformed"
                );
            }
        }
    });
}

#[test]
fn reads_and_scans_see_one_pinned_height() {
    run_test(async |mut server| {
        let paths = [
            "/v1/accounts/player0?",
            "/v1/contracts/arcade?",
            "/v1/contracts/arcade/tables/balances/rows?limit=3&",
            "/v1/contracts/arcade/tables/balances/rows/player0?",
        ];
        let args = json!({ "to": "player1", "amount": 5 });
        server.finalize_block(&[server.sign_arcade_call("player0", "transfer", args.clone())]);
        let mut expected = Vec::new();
        for path in paths {
            expected.push(server.get_json(path).await);
        }
        // The API receives a block before the state store does.
        server.publish_block(&[server.sign_arcade_call("player0", "transfer", args)]);
        for (path, expected) in paths.into_iter().zip(expected) {
            assert_eq!(server.get_json(&format!("{path}height=1")).await, expected);
            let latest = server.get_json(path).await;
            assert_ne!(latest, expected);
            assert_eq!(server.get_json(&format!("{path}height=2")).await, latest);
        }
        for (query, expected) in [
            ("height=3", "503 not_ready"),
            ("height=1&proof=true", "400 malformed"),
        ] {
            let request = server.build_get(&format!("/v1/accounts/player0?{query}"));
            assert_eq!(get_error(request).await, expected);
        }
        // The state store has never received the state at height 2.
        server.publish_block(&[]);
        let request = server.build_get("/v1/accounts/player0?height=2");
        assert_eq!(get_error(request).await, "410 state_unavailable");
    });
}

#[test]
fn key_lookup_is_refused_until_an_upgraded_chain_has_indexed_every_account() {
    let mut genesis = create_genesis(1, 1_500);
    genesis.protocol_version = Rules::V4.version;
    run_with_chain(
        create_config(),
        MempoolConfig::default(),
        TestChain::new(&genesis),
        async |mut server| {
            let epoch = server.chain.head.epoch.clone();
            let action = SystemAction::ScheduleEpoch {
                activation_height: 0,
                protocol_version: Rules::V5.version,
                producers: epoch.producers.clone(),
                parameters: epoch.parameters.clone(),
            };
            let upgrade = server.chain.create_system_transaction("operator", &action);
            server.finalize_block(&[server.chain.sign_transaction(upgrade)]);
            let [path, passkey_path] = [
                derive_full_key("player1499").public_key,
                SoftwarePasskey::derive("phone").public_key(),
            ]
            .map(|key| format!("/v1/keys/{key}/accounts"));
            for _ in 0..2 {
                assert_eq!(
                    get_error(server.build_get(&path)).await,
                    "409 index_incomplete"
                );
                assert_eq!(server.get_json(&passkey_path).await["accounts"], json!([]));
                server.finalize_empty_blocks(1);
            }
            assert_eq!(
                server.get_json(&path).await["accounts"],
                json!(["player1499"])
            );
        },
    );
}
