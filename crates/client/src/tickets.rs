//! The settlements of deferred draws.

use meterchain_types::TransactionId;
use serde_json::Value;

use crate::{Client, ClientError, TransactionResult};

/// How long a node holds one request.
const WAIT_MS: u64 = 2_000;

/// Returns the ids of the tickets that the JSON `receipt` has committed.
pub fn list_ticket_ids(receipt: &Value) -> Vec<TransactionId> {
    let events = receipt["events"].as_array().into_iter().flatten();
    let tickets = events.filter(|event| event["contract"] == "system" && event["name"] == "ticket");
    Vec::from_iter(tickets.filter_map(|event| event["data"]["id"].as_str()?.parse().ok()))
}

impl Client {
    /// Returns the receipt of the settlement of the final ticket `id`, however long that takes.
    pub async fn wait_for_settlement(&self, mut id: TransactionId) -> Result<Value, ClientError> {
        loop {
            let path = format!("/v1/transactions/{id}?wait=final&timeout_ms={WAIT_MS}");
            let result: TransactionResult = (self)
                .request_with_retries(|node| node.get_json(&path))
                .await?;
            if let Some(receipt) = result.receipt {
                return Ok(receipt);
            }
            if result.status == crate::TransactionStatus::Expired {
                id = meterchain_types::Ticket::compute_next_id(id);
            }
        }
    }
}
