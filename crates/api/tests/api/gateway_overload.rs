//! What a gateway does while it, or its follower, is behind or fails to answer.

use std::time::Duration;

use meterchain_api::link::{Admission, Finding, FollowerMessage, Reply, Request};
use meterchain_api::{ApiError, SyncPhase};
use serde_json::json;
use tokio::sync::mpsc;

use crate::gateway_fixture::{run_on_each_protocol, wait_until};
use crate::gateways::{count_requests, sign_transfer};
use crate::server::{encode_batch, get_error};

const LONG_DELAY: Duration = Duration::from_secs(1);

#[test]
fn overloaded_gateway_refuses_sockets_then_reads_then_submissions_and_sends_its_receipts() {
    run_on_each_protocol(async |mut fixture| {
        let server = fixture.start_ready_gateway().await.server;
        let [accepted, refused] =
            ["player0", "player1"].map(|sender| sign_transfer(&fixture, sender));
        server.api.record_queue_delay(LONG_DELAY);
        let mut socket = server.open_socket("").await;

        server.api.record_queue_delay(LONG_DELAY);
        let error = server.try_open_socket("", &[]).await.err();
        assert_eq!(error.unwrap(), "503 overloaded");
        server.get_json("/v1/accounts/player0").await;

        server.api.record_queue_delay(LONG_DELAY);
        let read = server.build_get("/v1/accounts/player0");
        assert_eq!(get_error(read).await, "503 overloaded");
        socket.submit_transaction(&accepted).await;
        fixture.follower.wait_until_pending(&accepted).await;

        (0..100).for_each(|_| server.api.record_queue_delay(LONG_DELAY));
        socket.submit_transaction(&refused).await;
        let result = socket.receive_message("result").await;
        // It has not looked whether an earlier copy is final.
        assert_eq!(result["status"], "unknown");
        assert_eq!(result["error"]["code"], "overloaded");
        assert_eq!(result["error"]["details"]["retry_after_ms"], 1_000);
        let batch = encode_batch(std::slice::from_ref(&refused));
        let submission = server.build_post("/v1/transactions", batch);
        assert_eq!(get_error(submission).await, "503 overloaded");
        assert!(!fixture.follower.mempool.contains(&refused.id()));

        let path = format!("/v1/transactions/{}", accepted.id());
        assert_eq!(server.get_json(&path).await["status"], "pending");
        assert_eq!(server.get_json("/v1/status").await["ready"], true);
        fixture.follower.finalize_block(&[accepted]);
        assert_eq!(socket.receive_message("result").await["status"], "final");

        // However long the overload has lasted, one short delay ends the refusal of submissions.
        server.api.record_queue_delay(Duration::ZERO);
        socket.submit_transaction(&refused).await;
        fixture.follower.wait_until_pending(&refused).await;
    });
}

#[test]
fn sockets_get_receipts_and_a_recent_status_while_the_follower_lags() {
    run_on_each_protocol(async |mut fixture| {
        let server = fixture.start_ready_gateway().await.server;
        let mut socket = server.open_socket("").await;
        fixture.follower.set_phase(SyncPhase::Lagging);
        // A follower would close its sockets after 1 s without a certified block.
        wait_until(async || server.api.is_stale()).await;
        let start_age_ms = socket.get_status().await["age_ms"].as_u64().unwrap();
        wait_until(async || {
            socket.get_status().await["age_ms"].as_u64() > Some(start_age_ms + 1_200)
        })
        .await;

        let transaction = sign_transfer(&fixture, "player0");
        socket.submit_transaction(&transaction).await;
        fixture.follower.wait_until_pending(&transaction).await;
        fixture.follower.chain.next_slot += 20;
        let (block, _) = fixture.follower.certify_block(&[transaction]);
        assert_eq!(socket.receive_message("result").await["status"], "final");
        let (status, applied) = (
            socket.get_status().await,
            server.get_json("/v1/status").await,
        );
        assert_eq!(status["slot"], block.block.header.slot);
        assert_eq!(status["height"], applied["final_height"]);
        let get_age_ms = |status: &serde_json::Value| status["age_ms"].as_u64().unwrap();
        assert!(get_age_ms(&status) + 1_200 <= get_age_ms(&applied));
    });
}

#[test]
fn late_refusal_reaches_the_socket_and_later_submissions_are_refused_until_then() {
    run_on_each_protocol(async |mut fixture| {
        let [first, later, finalized] =
            ["nobody", "noone", "player0"].map(|sender| sign_transfer(&fixture, sender));
        (fixture.follower).finalize_block(std::slice::from_ref(&finalized));
        // On version 5, a gateway knows every transaction of the blocks since its start.
        fixture.follower.finalize_block(&[]);
        let gateway = fixture.start_ready_gateway().await;
        let (reply_sender, mut held_replies) = mpsc::unbounded_channel();
        gateway.relays[0].set_filter(move |message| {
            !matches!(message, FollowerMessage::Reply(_, Ok(Reply::Admissions(_))))
                || reply_sender.send(message.clone()).is_err()
        });
        let mut socket = gateway.server.open_socket("").await;
        socket.submit_transaction(&first).await;
        let mut held_reply = held_replies.recv().await;
        drop(held_replies);
        wait_until(async || {
            socket.submit_transaction(&later).await;
            socket.receive_message("result").await["error"]["code"] == "overloaded"
        })
        .await;
        socket.submit_transaction(&finalized).await;
        assert_eq!(socket.receive_message("result").await["status"], "unknown");
        let resend = gateway
            .server
            .build_post("/v1/transactions", encode_batch(&[finalized]));
        assert_eq!(get_error(resend).await, "503 overloaded");

        // A block's rows arrive on the connection of the submission, and no socket needs them.
        gateway.relays[0].set_filter(move |message| {
            if let Some(reply) = held_reply.take_if(|_| matches!(message, FollowerMessage::Rows(_)))
            {
                *message = reply;
            }
            true
        });
        fixture.follower.finalize_block(&[]);
        let result = socket.receive_message("result").await;
        assert_eq!(result["id"], json!(first.id()));
        assert_eq!(result["error"]["code"], "unknown_account");
        socket.submit_transaction(&later).await;
        let result = socket.receive_message("result").await;
        assert_eq!(result["error"]["code"], "unknown_account");
    });
}

#[test]
fn successors_refusal_is_withheld_if_the_failed_follower_may_have_admitted_the_transaction() {
    run_on_each_protocol(async |mut fixture| {
        let gateway = fixture.start_ready_gateway().await;
        let transaction = sign_transfer(&fixture, "player0");
        let mut socket = gateway.server.open_socket("").await;
        gateway.relays[0].set_filter(|_| false);
        socket.submit_transaction(&transaction).await;
        fixture.follower.wait_until_pending(&transaction).await;

        gateway.relays[1].set_filter(|message| {
            if let FollowerMessage::Reply(_, Ok(Reply::Admissions(admissions))) = message {
                admissions.fill(Admission::Refused(ApiError::overloaded("planted").into()));
            }
            true
        });
        wait_until(async || !gateway.get_follower(1).await["name"].is_null()).await;
        fixture.follower.finalize_block(&[]);
        let is_submission = |request: &Request| matches!(request, Request::Submit(..));
        tokio::select! {
            () = wait_until(async || count_requests(&gateway.relays[1], is_submission) > 1) => {}
            message = socket.receive_any_message() => panic!("expected a resubmission, got {message}"),
        }
        fixture.follower.finalize_block(&[transaction]);
        assert_eq!(socket.receive_message("result").await["status"], "final");
    });
}

#[test]
fn status_is_pending_while_only_the_gateway_has_the_transaction_and_503_if_the_lookup_fails() {
    run_on_each_protocol(async |fixture| {
        let gateway = fixture.start_ready_gateway().await;
        let transaction = sign_transfer(&fixture, "player0");
        let path = format!("/v1/transactions/{}", transaction.id());
        let results = gateway.server.submit_batch("", &[transaction]);
        assert_eq!(results.await.unwrap()[0]["status"], "pending");
        let set_finding = |finding: Finding| {
            gateway.relays[0].set_filter(move |message| {
                if let FollowerMessage::Reply(_, Ok(Reply::Findings(findings, _))) = message {
                    findings.fill(finding.clone());
                }
                true
            });
        };
        set_finding(Finding::Undecided { is_pending: false });
        assert_eq!(gateway.server.get_json(&path).await["status"], "pending");
        set_finding(Finding::Failed(ApiError::overloaded("planted").into()));
        let lookup = gateway.server.build_get(&path);
        assert_eq!(get_error(lookup).await, "503 overloaded");
    });
}
