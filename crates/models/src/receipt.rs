//! Receipts.

use meterchain_types::{Name, Outcome, TransactionId};
use serde::{Deserialize, Serialize};
use serde::{Deserializer, de};
use serde_json::Value;
use serde_json::value::{RawValue, to_raw_value};
use utoipa::ToSchema;

use crate::{CallReceipt, schema};

/// The `receipts` query parameter.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ReceiptDetail {
    /// Every field.
    #[default]
    Full,
    /// Only the height, the outcome and the bill.
    Brief,
    /// No receipt.
    None,
}

/// A receipt in the form that the `receipts` parameter selects.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(untagged)]
pub enum SelectedReceipt {
    /// With `receipts=full`.
    Full(Box<Receipt>),
    /// With `receipts=brief`.
    Brief(BriefReceipt),
}

/// The outcome and the bill of a final transaction.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct BriefReceipt {
    /// Present in a block.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = schema::Hash, required = false)]
    pub id: Option<TransactionId>,
    /// The height of the transaction's block.
    pub height: u64,
    /// The effect on the state.
    #[schema(value_type = schema::Outcome)]
    pub outcome: Outcome,
    /// Null if the transaction executed.
    #[schema(required)]
    pub error_code: Option<String>,
    /// The bill.
    pub cpu_us: u64,
    /// What entered the usage window; 0 for a rejection.
    pub charged_us: u64,
    /// How many of its calls after a draw did not execute. Absent if there is none.
    #[serde(default, skip_serializing_if = "is_zero")]
    #[schema(required = false)]
    pub failed_call_count: usize,
    /// Present with `events=matching`: its events that match the subscription's filter.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub events: Option<Vec<Event>>,
}

fn is_zero(count: &usize) -> bool {
    *count == 0
}

/// A final transaction, decoded with the ABI that was active in its slot.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Receipt {
    /// The transaction's id.
    #[schema(value_type = schema::Hash)]
    pub id: TransactionId,
    /// The height of its block.
    pub height: u64,
    /// The effect on the state.
    #[schema(value_type = schema::Outcome)]
    pub outcome: Outcome,
    /// Null if the transaction executed.
    #[schema(required)]
    pub error_code: Option<String>,
    /// The bill.
    pub cpu_us: u64,
    /// What entered the usage window; 0 for a rejection.
    pub charged_us: u64,
    /// The slot of its block.
    pub slot: u64,
    /// The account that sent it.
    #[schema(value_type = schema::Name)]
    pub sender: Name,
    /// The account that paid in place of the sender.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = schema::Name, required = false)]
    pub sponsor: Option<Name>,
    /// Present if the contract scheduled this call: its key. The sender is then `system`, and the
    /// sponsor is the contract.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = String, required = false, pattern = "^[0-9]+$")]
    pub scheduled_key: Option<String>,
    /// The incarnation that the transaction names, in format 3.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub incarnation: Option<u32>,
    /// Present if the chain made this entry, to settle a ticket or to record a seed.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub draw: Option<DrawInfo>,
    /// The called contract. With `leading_calls`, this, `action`, `args` and `return_value` describe the last call.
    #[schema(value_type = schema::Name)]
    pub contract: Name,
    /// The called action.
    #[schema(value_type = schema::Name)]
    pub action: Name,
    /// The sender's limit on the bill.
    pub max_cpu_us: u64,
    /// The deterministic work count.
    pub fuel: u64,
    /// The charge for bytes, cold keys and compilation, which is the lowest bill. 0 in protocol version 1.
    pub resource_us: u32,
    /// The keys that count as disk reads. 0 in protocol version 1.
    pub cold_key_count: u32,
    /// The arguments. Null if `args_hex` is present.
    #[schema(value_type = Value, required)]
    pub args: Option<JsonText>,
    /// The bytes of arguments that do not match the ABI.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = schema::Hex, required = false)]
    pub args_hex: Option<String>,
    /// The return value. Null if there is none, or if `return_value_hex` is present.
    #[schema(value_type = Value, required)]
    pub return_value: Option<JsonText>,
    /// The bytes of a return value that does not match the ABI.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = schema::Hex, required = false)]
    pub return_value_hex: Option<String>,
    /// Present for `aborted` and `cpu_exceeded`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub error_details: Option<ErrorDetails>,
    /// What the contract read from the producer, in order.
    pub inputs: Vec<RecordedInput>,
    /// The emitted events.
    pub events: Vec<Event>,
    /// The calls after a draw that failed. Absent if there is none.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub failed_calls: Vec<FailedCall>,
    /// Every call after a draw, from protocol version 3 on. Absent if there is none.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub calls: Vec<CallReceipt>,
    /// The calls that precede the last one. Absent if the transaction has one call.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub leading_calls: Vec<LeadingCall>,
    /// Which of several calls caused `error_code`: an index into `leading_calls`, or their number for
    /// the last call. Absent if the transaction as a whole did.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub failed_call_index: Option<u8>,
    /// Present if values are in hex because their response has reached its limit of decoded bytes.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_truncated: bool,
}

/// A call that precedes the last one of its transaction, whose outcome it shares.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct LeadingCall {
    /// The called contract.
    #[schema(value_type = schema::Name)]
    pub contract: Name,
    /// The called action.
    #[schema(value_type = schema::Name)]
    pub action: Name,
    /// The arguments. Null if `args_hex` is present.
    #[schema(value_type = Value, required)]
    pub args: Option<JsonText>,
    /// The bytes of arguments that do not match the ABI.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = schema::Hex, required = false)]
    pub args_hex: Option<String>,
    /// The return value. Null if there is none, or if `return_value_hex` is present.
    #[schema(value_type = Value, required)]
    pub return_value: Option<JsonText>,
    /// The bytes of a return value that does not match the ABI.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = schema::Hex, required = false)]
    pub return_value_hex: Option<String>,
    /// The number of its entries in the receipt's `events`, which are in the order of the calls.
    pub event_count: u16,
}

/// What determines the random bytes of a settlement.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct DrawInfo {
    /// The `id` in the event `system.ticket` that committed the ticket.
    #[schema(value_type = schema::Hash)]
    pub ticket_id: TransactionId,
    /// The hash of the producers' threshold signature for the block of that event.
    #[schema(value_type = schema::Hash)]
    pub seed: meterchain_types::Hash,
}

/// A call after a draw that failed. It wrote nothing, and from protocol version 3 on it stays owed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct FailedCall {
    /// Its zero-based index among the calls after the draw.
    pub index: u8,
    /// Why it failed.
    pub error_code: String,
    /// Present for `aborted`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub error_details: Option<ErrorDetails>,
}

/// Why a transaction failed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(untagged)]
pub enum ErrorDetails {
    /// For `aborted`.
    #[schema(title = "AbortDetails")]
    Aborted {
        /// The contract that aborted.
        #[schema(value_type = schema::Name)]
        contract: Name,
        /// The contract-defined error number.
        code: u32,
        /// The error's name in the ABI.
        #[schema(required)]
        name: Option<String>,
    },
    /// For `cpu_exceeded`.
    #[schema(title = "CpuExceededDetails")]
    CpuExceeded {
        /// The zero-based index of the checkpoint at which the producer stopped.
        checkpoint_index: u32,
    },
    /// For an error that a fixed limit causes.
    #[schema(title = "LimitDetails")]
    Limit {
        /// Names the limit and its value.
        limit: String,
    },
}

/// A value that the producer recorded.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(tag = "kind", content = "value", rename_all = "snake_case")]
pub enum RecordedInput {
    /// The time in microseconds since the Unix epoch.
    #[schema(title = "TimeInput")]
    Time(u64),
    /// The CPU time in microseconds.
    #[schema(title = "CpuInput")]
    Cpu(u64),
    /// Random bytes in hex.
    #[schema(title = "RandomInput")]
    Random(String),
}

/// An event that a contract emitted.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Event {
    /// The emitting contract.
    #[schema(value_type = schema::Name)]
    pub contract: Name,
    /// The event's name.
    #[schema(value_type = schema::Name)]
    pub name: Name,
    /// The fields. Null if `data_hex` is present.
    #[schema(value_type = Value, required)]
    pub data: Option<JsonText>,
    /// The bytes of fields that do not match the ABI.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = schema::Hex, required = false)]
    pub data_hex: Option<String>,
    /// The values of its topic fields, as the filter `topic` takes them.
    pub topics: Vec<String>,
}

/// A JSON value as text, which is how the ABI decoder writes it.
#[derive(Clone, Debug, Serialize)]
pub struct JsonText(pub Box<RawValue>);

impl PartialEq for JsonText {
    fn eq(&self, other: &Self) -> bool {
        self.0.get() == other.0.get()
    }
}

// `RawValue` itself cannot be read inside a flattened or untagged type.
impl<'de> Deserialize<'de> for JsonText {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        to_raw_value(&Value::deserialize(deserializer)?)
            .map(Self)
            .map_err(de::Error::custom)
    }
}
