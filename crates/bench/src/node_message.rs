//! The parts of a node's WebSocket messages that a run needs.

use meterchain_client::{ApiError, ReceiptSummary, TransactionStatus};
use meterchain_models::SubscriptionPosition;
use meterchain_types::{Hash, Name, Outcome, TransactionId};
use serde::Deserialize;
use serde::de::IgnoredAny;
use serde_json::value::RawValue;

/// The fields of all types together, because a tagged enum would buffer each message.
#[derive(Default, Deserialize)]
#[serde(default)]
pub(crate) struct NodeMessage {
    #[serde(rename = "type")]
    pub kind: MessageKind,
    pub id: Option<TransactionId>,
    pub status: Option<TransactionStatus>,
    pub error: Option<ApiError>,
    pub receipt: Option<PlayerReceipt>,
    pub chain_id: Option<Hash>,
    pub challenge: Option<Hash>,
    pub age_ms: u64,
    pub is_connected: bool,
    pub subscriptions: Vec<SubscriptionPosition>,
    pub subscription: u32,
    pub next_height: u64,
    pub block: Option<FeedBlock>,
    pub height: u64,
    pub incarnation: u32,
    pub is_snapshot: bool,
    pub rows: Vec<RowValue>,
}

#[derive(Deserialize)]
pub(crate) struct RowValue {
    pub value: Option<Box<RawValue>>,
}

#[derive(Clone, Copy, Default, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum MessageKind {
    Result,
    Status,
    Subscribed,
    Block,
    Rows,
    Unsubscribed,
    Closing,
    #[default]
    #[serde(other)]
    Other,
}

#[derive(Deserialize)]
pub(crate) struct FeedBlock {
    pub height: u64,
}

#[derive(Deserialize)]
pub(crate) struct PlayerReceipt {
    id: TransactionId,
    pub height: u64,
    outcome: Outcome,
    error_code: Option<String>,
    cpu_us: u64,
    charged_us: u64,
    pub sender: Name,
    events: Vec<EventTopics>,
    #[serde(default)]
    failed_calls: Vec<IgnoredAny>,
}

#[derive(Deserialize)]
struct EventTopics {
    topics: Vec<String>,
}

impl PlayerReceipt {
    pub fn has_sender_topic(&self) -> bool {
        (self.events.iter().flat_map(|event| &event.topics))
            .any(|topic| topic == self.sender.as_str())
    }

    pub fn into_summary(self) -> ReceiptSummary {
        ReceiptSummary {
            id: Some(self.id),
            height: self.height,
            outcome: self.outcome,
            error_code: self.error_code,
            cpu_us: self.cpu_us,
            charged_us: self.charged_us,
            failed_call_count: self.failed_calls.len(),
            events: None,
        }
    }
}
