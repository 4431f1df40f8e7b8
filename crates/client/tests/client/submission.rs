use meterchain_client::{ATTEMPTS_PER_URL, Client, TransactionResult, TransactionStatus};
use meterchain_types::{Authorization, KeyScheme, Name, SignedTransaction, Transaction};
use serde_json::{Value, json};

use crate::mock_node::{MockNode, Script, create_error};

async fn submit_with_results(results: &[&Value]) -> TransactionStatus {
    let submission_results = results.iter().copied().cloned().collect();
    let node = MockNode::start(Script {
        submission_results,
        ..Script::default()
    })
    .await;
    submit_transaction(&Client::new([&node.url]).unwrap())
        .await
        .status
}

async fn submit_transaction(client: &Client) -> TransactionResult {
    let body = Transaction {
        options: Default::default(),
        sender: Name::OPERATOR,
        contract: Name::SYSTEM,
        action: Name::SYSTEM,
        args: Vec::new(),
        max_cpu_us: 10,
        expiry_slot: client.get_current_slot() + 120,
        salt: 0,
    };
    let authorization = Authorization::create_placeholder(KeyScheme::Ed25519);
    let transactions = [SignedTransaction::new(body, vec![authorization])];
    client
        .submit_until_final::<Value>(&transactions)
        .await
        .unwrap()
        .remove(0)
}

fn create_refusal(code: &str) -> Value {
    json!({ "status": "refused", "error": create_error(code, false) })
}

#[tokio::test]
async fn refusal_is_reported_only_if_no_copy_can_have_been_admitted() {
    let (refused, executed) = (
        create_refusal("allowance_exceeded"),
        json!({ "status": "final" }),
    );
    assert_eq!(
        submit_with_results(&[&refused]).await,
        TransactionStatus::Refused
    );
    for first in [
        json!({ "status": "pending" }),
        json!({ "status": "unknown" }),
        json!({ "status": "unknown", "error": create_error("overloaded", true) }),
        Value::Null,
        create_refusal("expired"),
        create_refusal("history_unavailable"),
    ] {
        let status = submit_with_results(&[&first, &refused, &executed]).await;
        assert_eq!(status, TransactionStatus::Final, "after {first}");
    }
}

#[tokio::test]
async fn state_older_than_an_earlier_read_refuses_nothing() {
    let busy = json!({ "status": "refused", "error": create_error("mempool_full", true) });
    for (result, expected) in [
        (json!({ "status": "final" }), TransactionStatus::Final),
        (create_refusal("account_banned"), TransactionStatus::Refused),
    ] {
        let start_node = |height, results: Vec<Value>| {
            MockNode::start(Script {
                height,
                submission_results: results.into(),
                ..Script::default()
            })
        };
        let ahead = start_node(9, vec![busy.clone(), result]).await;
        let behind = start_node(8, vec![create_refusal("unknown_account")]).await;
        let client = Client::new([&ahead.url, &behind.url]).unwrap();
        client.select_node().await.unwrap();
        assert_eq!(submit_transaction(&client).await.status, expected);
    }
}

#[tokio::test]
async fn missing_receipt_is_requested_again_and_its_transaction_stays_final() {
    let [pruned, unapplied] = [("history_unavailable", false), ("not_ready", true)]
        .map(|(code, is_retryable)| json!({ "status": "final", "error": create_error(code, is_retryable) }));
    let complete = json!({ "status": "final", "receipt": { "height": 5 } });
    let unknown = json!({ "status": "unknown" });
    for (scripts, has_receipt) in [
        ([vec![&pruned], vec![&complete]], true),
        ([vec![&unapplied, &complete], vec![&Value::Null]], true),
        ([vec![&pruned, &complete], vec![&pruned]], true),
        (
            [&pruned, &unknown].map(|result| vec![result; ATTEMPTS_PER_URL]),
            false,
        ),
    ] {
        let mut nodes = Vec::new();
        for results in scripts {
            let script = Script {
                submission_results: results.into_iter().cloned().collect(),
                ..Script::default()
            };
            nodes.push(MockNode::start(script).await);
        }
        let client = Client::new(nodes.iter().map(|node| &node.url)).unwrap();
        let result = submit_transaction(&client).await;
        assert_eq!(result.status, TransactionStatus::Final);
        assert_eq!(result.receipt.is_some(), has_receipt);
    }
}

#[tokio::test]
async fn refusal_after_a_recovery_decides_an_admitted_transaction() {
    let (pending, executed) = (json!({ "status": "pending" }), json!({ "status": "final" }));
    for (is_node_behind, expected) in [
        (false, TransactionStatus::Refused),
        (true, TransactionStatus::Final),
    ] {
        let error = create_error("wrong_incarnation", is_node_behind);
        let refused = json!({ "status": "refused", "error": error });
        assert_eq!(
            submit_with_results(&[&pending, &refused, &executed]).await,
            expected
        );
    }
}

#[tokio::test]
async fn overloaded_node_gets_the_pause_that_it_asks_for() {
    let mut error = create_error("mempool_full", true);
    error["details"] = json!({ "retry_after_ms": 400 });
    let refused = json!({ "status": "refused", "error": error });
    let start_time = std::time::Instant::now();
    let status = submit_with_results(&[&refused, &refused, &json!({ "status": "final" })]).await;
    assert_eq!(status, TransactionStatus::Final);
    assert!(start_time.elapsed().as_millis() >= 400 + 800);
}
