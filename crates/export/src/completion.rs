//! Completes downloaded receipts with what their response lacks.

use anyhow::Context;
use meterchain_client::{Client, NodeClient};
use serde_json::{Value, json};

/// A node of release 0.5.0 does not mark a truncated receipt. This is half of its limit of decoded bytes.
const MIN_TRUNCATED_BYTES: usize = 16 << 20;

/// Returns whether `receipt`, from a response of `response_bytes`, may have hex only because that was too large.
pub fn is_truncated(receipt: &Value, response_bytes: usize) -> bool {
    receipt["is_truncated"] == true
        || response_bytes >= MIN_TRUNCATED_BYTES && has_hex_field(receipt)
}

/// Replaces `receipt` with the one that has a response of its own.
pub async fn decode_receipt(client: &Client, receipt: &mut Value) -> anyhow::Result<()> {
    let mut decoded = download_receipt(client, &receipt["id"]).await?;
    decoded["matching_event_indexes"] = receipt["matching_event_indexes"].take();
    *receipt = decoded;
    Ok(())
}

/// `item` is a receipt, one of its calls or an event.
fn has_hex_field(item: &Value) -> bool {
    let mut children = ["leading_calls", "calls", "events"]
        .iter()
        .filter_map(|name| item[name].as_array())
        .flatten();
    ["args_hex", "return_value_hex", "data_hex"]
        .iter()
        .any(|name| item[name].is_string())
        || children.any(has_hex_field)
}

/// Returns whether `receipt` is of a retry that settled an owed call.
pub fn is_settlement(receipt: &Value) -> bool {
    receipt["contract"] == "system"
        && receipt["action"] == "retry_call"
        && receipt["outcome"] == "executed"
}

/// Moves the events of the settlement `receipt` to the receipt of the transaction that drew, and
/// returns that with the retry's block and id and with only this call.
pub async fn extract_settled_call(client: &Client, receipt: &mut Value) -> anyhow::Result<Value> {
    let call_id = receipt["args"]["id"].clone();
    let transaction_id = call_id.as_str().and_then(|id| id.get(..64));
    let mut origin = (download_receipt(client, &transaction_id.into()).await)
        .with_context(|| format!("cannot export the retried call {call_id}; add a node with the block of its first attempt to --url"))?;
    let mut calls = origin["calls"].as_array().into_iter().flatten();
    let mut call = (calls.find(|call| call["id"] == call_id).cloned())
        .with_context(|| format!("the receipt lacks the call {call_id}"))?;
    for name in ["outcome", "error_code", "fuel"] {
        call[name] = receipt[name].clone();
    }
    origin["calls"] = json!([call]);
    Ok(move_events(receipt, origin))
}

/// Returns `origin` with the block, the id and the events of the settlement `receipt`.
pub fn move_events(receipt: &mut Value, mut origin: Value) -> Value {
    for name in ["id", "height", "slot", "matching_event_indexes"] {
        origin[name] = receipt[name].clone();
    }
    origin["events"] = receipt["events"].take();
    origin
}

async fn download_receipt(client: &Client, id: &Value) -> anyhow::Result<Value> {
    let id = id
        .as_str()
        .with_context(|| format!("expected a transaction id, got {id}"))?;
    let path = format!("/v1/transactions/{id}");
    let get_receipt = async |node: &NodeClient| {
        let mut result: Value = node.get_json(&path).await?;
        match result["receipt"].take() {
            Value::Null if result["error"]["code"] == "history_unavailable" => {
                Err(node.create_history_error("it lacks the block of that transaction"))
            }
            Value::Null => Err(node.create_response_error("it lacks the receipt")),
            receipt => Ok(receipt),
        }
    };
    (client.request_with_retries(&get_receipt).await).with_context(|| {
        format!("no node provides the receipt of transaction {id}; the same command resumes")
    })
}
