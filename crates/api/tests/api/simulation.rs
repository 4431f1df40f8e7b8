use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use meterchain_platform::{SystemClock, WallClock};
use meterchain_types::{Hash, MAX_TRANSACTION_BYTES, SignedTransaction, SystemAction};
use serde_json::{Value, json};

use crate::server::{encode_batch, get_error, run_test, send_request};

fn create_signed_request(transaction: SignedTransaction) -> Value {
    json!({ "transaction": encode_batch(&[transaction])["transactions"][0] })
}

#[test]
fn call_that_cannot_be_sent_is_refused() {
    run_test(async |mut server| {
        let ban = SystemAction::SetBanned {
            account: "player1".parse().unwrap(),
            is_banned: true,
        };
        let ban = server.chain.create_system_transaction("operator", &ban);
        server.finalize_block(&[server.chain.sign_transaction(ban)]);
        let (chain, slot) = (&server.chain, server.chain.head.header.slot);
        let create_roll = |field: &str, value: Value| {
            let mut body = json!({ "sender": "player0", "contract": "arcade", "action": "roll" });
            body[field] = value;
            body
        };
        let roll = chain.sign_roll("player0");
        let mut without_limit = roll.body().clone();
        without_limit.max_cpu_us = 0;
        let mut wrong_id = create_signed_request(roll.clone());
        wrong_id["id"] = json!(Hash::ZERO);
        let code = "00".repeat(MAX_TRANSACTION_BYTES);
        for (body, expected) in [
            (create_roll("sender", json!("player1")), "account_banned"),
            (create_roll("expiry_slot", json!(slot)), "expired"),
            (
                create_roll("expiry_slot", json!(slot + 100_000)),
                "expiry_too_far",
            ),
            (create_roll("max_cpu_us", json!(0)), "malformed"),
            (create_roll("height", json!(0)), "malformed"),
            (
                json!({ "sender": "arcade", "contract": "system", "action": "deploy", "args": { "code": code } }),
                "malformed",
            ),
            (wrong_id, "malformed"),
            (
                create_signed_request(chain.sign_transaction(without_limit)),
                "invalid_max_cpu",
            ),
            (
                create_signed_request(chain.sign_with_keys(roll.body().clone(), &["player2"])),
                "invalid_signature",
            ),
        ] {
            let error = get_error(server.build_post("/v1/simulate", body)).await;
            assert_eq!(error, format!("400 {expected}"));
        }
    });
}

#[test]
fn arguments_are_read_exactly() {
    run_test(async |server| {
        let simulate = async |args: &str| {
            let body = format!(
                r#"{{"sender": "player0", "contract": "arcade", "action": "transfer", "args": {args}}}"#
            );
            send_request(server.build_post("/v1/simulate", body))
                .await
                .1
        };
        let response = simulate(r#"{"to": "player1", "amount": 18446744073709551617}"#).await;
        let message = response["error"]["message"].to_string();
        assert!(message.contains("18446744073709551617"), "{message}");
        let response = simulate(r#"{"to": "player1", "amount": 1, "amount": 2}"#).await;
        let message = response["error"]["message"].to_string();
        assert!(message.contains("duplicate field"), "{message}");
    });
}

#[test]
fn light_simulation_overtakes_heavy_ones_under_any_sender_names() {
    const HEAVY_COUNT: usize = 60;
    run_test(async |server| {
        let simulate = |sender_index: usize, rounds: u32| {
            let (sender, args) = (
                format!("player{sender_index}"),
                json!({ "opponent": "player6", "rounds": rounds }),
            );
            let body =
                json!({ "sender": sender, "contract": "arcade", "action": "battle", "args": args });
            send_request(server.build_post("/v1/simulate", body))
        };
        assert_eq!(simulate(0, 1).await.1["outcome"], "executed");
        let finished_count = Arc::new(AtomicUsize::new(0));
        let heavy_tasks = Vec::from_iter((0..HEAVY_COUNT).map(|index| {
            let (request, finished_count) = (simulate(index % 6, 15_000), finished_count.clone());
            tokio::spawn(async move {
                let (_, simulation) = request.await;
                finished_count.fetch_add(1, Ordering::Relaxed);
                simulation
            })
        }));
        while finished_count.load(Ordering::Relaxed) == 0 {
            tokio::task::yield_now().await;
        }
        // It has the sender and the action of a sixth of the flood, so only its cost tells it apart.
        assert_eq!(simulate(0, 1).await.1["outcome"], "executed");
        let overtaking_count = HEAVY_COUNT - finished_count.load(Ordering::Relaxed);
        for task in heavy_tasks {
            assert_eq!(task.await.unwrap()["outcome"], "executed");
        }
        assert!(overtaking_count > HEAVY_COUNT / 2, "{overtaking_count}");
    });
}

#[test]
fn time_follows_the_clock_up_to_seconds_after_the_final_block() {
    run_test(async |mut server| {
        let block_time_us = server.finalize_block(&[]).block.header.slot * 500_000;
        let earliest_us = (SystemClock.now_us()).clamp(block_time_us, block_time_us + 2_000_000);
        let body = json!({ "sender": "player0", "contract": "arcade", "action": "roll" });
        let (_, simulation) = send_request(server.build_post("/v1/simulate", body)).await;
        let time_us = simulation["inputs"][0]["value"].as_u64().unwrap();
        let expected_us = earliest_us..block_time_us + 3_600_000_000;
        assert!(expected_us.contains(&time_us), "{simulation}");
        assert_eq!(simulation["slot"], time_us / 500_000 + 1);
    });
}
