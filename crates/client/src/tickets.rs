//! The settlements of deferred draws.

use meterchain_models::{PendingTicket, TicketPage};
use meterchain_types::{Name, TransactionId};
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
    /// Returns the tickets of `contract` whose settlements have not executed yet.
    pub async fn list_pending_tickets(
        &self,
        contract: Name,
    ) -> Result<Vec<PendingTicket>, ClientError> {
        let (mut tickets, mut query) = (Vec::new(), String::new());
        loop {
            let path = format!("/v1/contracts/{contract}/tickets{query}");
            let page: TicketPage = self.get_json(&path).await?;
            tickets.extend(page.tickets);
            match page.next_cursor {
                Some(cursor) => query = format!("?cursor={cursor}"),
                None => return Ok(tickets),
            }
        }
    }

    /// Returns the receipt of the first attempt to settle the final ticket `id`, however long that takes.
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
