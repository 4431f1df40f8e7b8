use meterchain_types::{Input, SystemAction};
use serde_json::json;

use crate::server::{encode_batch, get_error, run_test, send_request};

#[test]
fn waiting_submission_returns_the_final_receipt_on_every_route() {
    run_test(async |mut server| {
        let batch = [server.chain.sign_roll("player0")];
        let path = format!("/v1/transactions/{}", batch[0].id());
        assert_eq!(server.get_json(&path).await["status"], "unknown");
        let submission = server.submit_batch("wait=final", &batch);
        server.wait_until_pending(&batch[0]).await;
        assert_eq!(server.get_json(&path).await["status"], "pending");
        assert_eq!(
            server.get_json("/v1/status").await["pending_bill_us"],
            "5000"
        );

        let block = server.finalize_block(&batch).block;
        let results = submission.await.unwrap();
        let receipt = &block.entries[0].receipt;
        let [
            Input::Time(time_us),
            Input::Random(bytes),
            Input::Cpu(cpu_us),
        ] = &receipt.inputs[..]
        else {
            panic!("unexpected inputs {:?}", receipt.inputs);
        };
        let value = 1 + u64::from_le_bytes(bytes[..].try_into().unwrap()) % 100;
        let jackpot =
            json!({ "contract": "arcade", "name": "jackpot", "data": { "player": "player0" } });
        let expected = json!({
            "id": batch[0].id(), "height": 1, "slot": block.header.slot, "sender": "player0",
            "contract": "arcade", "action": "roll", "args": {}, "max_cpu_us": 5000,
            "outcome": "executed", "error_code": null, "cpu_us": receipt.cpu_us,
            "charged_us": receipt.cpu_us, "fuel": receipt.fuel, "return_value": value,
            "resource_us": receipt.resource_us, "cold_key_count": 1,
            "inputs": [
                { "kind": "time", "value": time_us },
                { "kind": "random", "value": hex::encode(bytes) },
                { "kind": "cpu", "value": cpu_us },
            ],
            "events": Vec::from_iter((value == 100).then_some(jackpot)),
        });
        assert_eq!(
            results,
            json!([{ "id": batch[0].id(), "status": "final", "receipt": expected }])
        );
        assert_eq!(server.get_json(&path).await, results[0]);
        assert_eq!(server.submit_batch("", &batch).await.unwrap(), results);
        assert_eq!(
            server.get_json("/v1/blocks/1").await["transactions"],
            json!([expected])
        );

        // The answer stays `final` after the id has left the duplicate set.
        server.chain.next_slot += 1_000;
        server.finalize_block(&[]);
        assert_eq!(
            server.submit_batch("wait=final", &batch).await.unwrap(),
            results
        );
    });
}

#[test]
fn batch_results_keep_their_order() {
    run_test(async |server| {
        let chain = &server.chain;
        let wrongly_signed =
            chain.sign_with_keys(chain.sign_roll("player1").body().clone(), &["player2"]);
        let mut body = encode_batch(&[
            chain.sign_roll("nobody"),
            chain.sign_roll("player0"),
            wrongly_signed,
            chain.sign_roll("player7"),
        ]);
        body["transactions"]
            .as_array_mut()
            .unwrap()
            .splice(1..1, [json!("%"), json!("AAAA")]);
        let (_, response) = send_request(server.build_post("/v1/transactions", body)).await;
        let results = response["results"].as_array().unwrap();
        let codes: Vec<_> = results
            .iter()
            .map(|result| result.pointer("/error/code").unwrap_or(&result["status"]))
            .collect();
        assert_eq!(
            codes,
            [
                "unknown_account",
                "malformed",
                "malformed",
                "pending",
                "invalid_signature",
                "allowance_exceeded"
            ]
        );
        let retry_slot = chain.head.header.slot + 5_000;
        assert_eq!(
            results[5]["error"]["details"],
            json!({ "height": 0, "required_us": "5000", "available_us": "0", "retry_slot": retry_slot })
        );
    });
}

#[test]
fn wait_spans_many_blocks_and_ends_at_expiry() {
    run_test(async |mut server| {
        let batch = ["player0", "player1", "player2"].map(|sender| server.chain.sign_roll(sender));
        let submission = server.submit_batch("wait=final&receipts=brief", &batch);
        server.wait_until_pending(&batch[2]).await;
        server.finalize_block(&batch[..1]);
        for _ in 0..40 {
            server.finalize_block(&[]);
        }
        // The expiry slot itself can still hold a transaction.
        server.chain.next_slot = batch[1].expiry_slot;
        server.finalize_block(&batch[1..2]);
        let path = format!("/v1/transactions/{}", batch[2].id());
        assert_ne!(server.get_json(&path).await["status"], "expired");
        server.finalize_block(&[]);

        let results = submission.await.unwrap();
        assert_eq!(results[0]["receipt"]["height"], 1);
        assert_eq!(results[1]["receipt"]["height"], 42);
        assert_eq!(results[1]["receipt"].as_object().unwrap().len(), 5);
        assert_eq!(
            results[2],
            json!({ "id": batch[2].id(), "status": "expired" })
        );
        assert_eq!(server.get_json(&path).await, results[2]);
        assert_eq!(
            server.submit_batch("", &batch[2..]).await.unwrap()[0],
            results[2]
        );
    });
}

#[test]
fn wait_ends_at_its_timeout() {
    run_test(async |server| {
        let submission = server.submit_batch(
            "wait=final&timeout_ms=10",
            &[server.chain.sign_roll("player0")],
        );
        assert_eq!(submission.await.unwrap()[0]["status"], "pending");
    });
}

#[test]
fn resubmission_is_final_before_the_mempool_sees_the_block() {
    run_test(async |mut server| {
        let batch = [server.chain.sign_roll("player0")];
        server.submit_batch("", &batch).await.unwrap();
        server.publish_block(&batch);
        assert_eq!(
            server.submit_batch("wait=final", &batch).await.unwrap()[0]["status"],
            "final"
        );
    });
}

#[test]
fn node_without_the_history_never_answers_expired() {
    run_test(async |mut server| {
        let batch = [server.chain.sign_roll("player0")];
        let blocks = [
            server.chain.append_final_block(&batch),
            server.chain.append_final_block(&[]),
        ];
        server.install_snapshot(&blocks);

        // Once within the lifetime, and once after it.
        for status in ["final", "unknown"] {
            for path in [
                &format!("/v1/transactions/{}", batch[0].id()),
                "/v1/blocks/1",
                "/v1/stream?from_height=1",
            ] {
                assert_eq!(
                    get_error(server.build_get(path)).await,
                    "410 history_unavailable"
                );
            }
            let results = server.submit_batch("wait=final", &batch).await.unwrap();
            assert_eq!(results[0]["error"]["code"], "history_unavailable");
            assert_eq!(results[0]["status"], status);
            let mut socket = server.open_socket("").await;
            socket.submit_transaction(&batch[0]).await;
            assert_eq!(socket.receive_message("result").await, results[0]);
            server.chain.next_slot += 1_000;
            server.finalize_block(&[]);
        }
    });
}

#[test]
fn receipt_names_the_limit_that_its_input_exceeds() {
    let chain = meterchain_testkit::TestChain::with_genesis(|genesis| {
        meterchain_testkit::add_timer_contract(genesis, "timer");
    });
    let config = crate::server::create_config();
    crate::server::run_with_chain(config, Default::default(), chain, async |mut server| {
        let command =
            meterchain_testkit::TimerCommand::Script(vec![0; 16_380]).schedule_at(0, 0..1);
        server.finalize_block(&[server
            .chain
            .sign_timer_command("player0", "timer", &command)]);
        let receipt = server.get_json("/v1/blocks/1").await["transactions"][0].take();
        assert_eq!(receipt["error_code"], "data_limit_exceeded");
        let limit = receipt["error_details"]["limit"].as_str().unwrap();
        assert!(
            limit.contains("scheduled call have at most 16384 bytes"),
            "{limit}"
        );
    });
}

#[test]
fn old_receipts_decode_with_their_own_abi_after_an_upgrade() {
    run_test(async |mut server| {
        let transfer = server.sign_arcade_call(
            "player0",
            "transfer",
            json!({ "to": "player1", "amount": u64::MAX }),
        );
        let undecodable = server
            .chain
            .create_transaction("player0", "arcade", "roll", vec![0xab]);
        server.finalize_block(&[transfer, server.chain.sign_transaction(undecodable)]);
        let block = server.get_json("/v1/blocks/1").await;
        let receipts = &block["transactions"];
        assert_eq!(
            receipts[0]["args"],
            json!({ "to": "player1", "amount": u64::MAX.to_string() })
        );
        assert_eq!(
            receipts[0]["error_details"],
            json!({ "contract": "arcade", "code": 1, "name": "insufficient_balance" })
        );
        assert_eq!(
            [&receipts[1]["args"], &receipts[1]["args_hex"]],
            [&json!(null), &json!("ab")]
        );

        let code = include_bytes!("../../../../contracts/counter/counter.wasm").to_vec();
        let deployment = server
            .chain
            .create_system_transaction("arcade", &SystemAction::Deploy { code });
        server.finalize_block(&[server.chain.sign_transaction(deployment)]);
        server.chain.next_slot += server.chain.head.epoch.parameters.deployment_delay_slots;
        let additions = [u64::MAX, 1].map(|amount| {
            let args = amount.to_le_bytes().to_vec();
            server.chain.sign_transaction(
                server
                    .chain
                    .create_transaction("player0", "arcade", "add", args),
            )
        });
        server.finalize_block(&additions);

        assert_eq!(server.get_json("/v1/blocks/1").await, block);
        let receipts = &server.get_json("/v1/blocks/3").await["transactions"];
        assert_eq!(receipts[0]["return_value"], u64::MAX.to_string());
        assert_eq!(
            receipts[0]["events"][0]["data"]["time_us"],
            receipts[0]["inputs"][0]["value"].to_string()
        );
        assert_eq!(
            [&receipts[1]["outcome"], &receipts[1]["error_code"]],
            ["rejected", "arithmetic_overflow"]
        );
        assert_eq!(
            server
                .get_json("/v1/contracts/arcade/tables/totals/rows/player0")
                .await["value"],
            u64::MAX.to_string()
        );
        let contract = server.get_json("/v1/contracts/arcade").await;
        assert_eq!(contract["code_hash"], contract["versions"][1]["code_hash"]);
    });
}

#[test]
fn simulation_stores_nothing_and_predicts_no_draw() {
    run_test(async |server| {
        let unsigned = json!({ "sender": "player0", "contract": "arcade", "action": "roll" });
        let signed = json!({ "transaction": encode_batch(&[server.chain.sign_roll("player0")])["transactions"][0] });
        let mut draws = Vec::new();
        for body in [&unsigned, &signed, &signed] {
            let (_, simulation) = send_request(server.build_post("/v1/simulate", body)).await;
            assert_eq!(simulation["outcome"], "executed", "{simulation}");
            assert!(simulation["suggested_max_cpu_us"].as_u64().unwrap() <= 5_000);
            draws.push(simulation["inputs"][1]["value"].clone());
        }
        assert_ne!(draws[1], draws[2]);
        assert_eq!(
            server
                .get_json("/v1/contracts/arcade/tables/players/rows")
                .await["rows"],
            json!([])
        );

        let body = json!({ "sender": "player7", "contract": "arcade", "action": "roll" });
        let (_, simulation) = send_request(server.build_post("/v1/simulate", body)).await;
        assert_eq!(simulation["warnings"][0]["code"], "insufficient_allowance");

        let body = json!({ "contract": "arcade", "action": "roll" });
        let (_, response) = send_request(server.build_post("/v1/simulate", body)).await;
        let message = response["error"]["message"].to_string();
        assert!(message.contains("arcade.roll is not a view"), "{response}");
    });
}
