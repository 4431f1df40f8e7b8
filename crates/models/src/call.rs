//! Calls after a draw.

use meterchain_types::{CallId, Name, Outcome, TransactionId};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{ErrorDetails, Event, JsonText, schema};

/// A call after a draw, with the result of its first attempt.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct CallSummary {
    /// The call's id.
    #[schema(value_type = schema::CallId)]
    pub id: CallId,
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
    /// Null if the first attempt executed. Otherwise it wrote nothing, and the call became owed.
    #[schema(required)]
    pub error_code: Option<String>,
    /// Present for `aborted`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub error_details: Option<ErrorDetails>,
}

/// The receipt of a call's first attempt. It has no bill, because the transaction that drew pays.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct CallReceipt {
    /// The call and its error.
    #[serde(flatten)]
    pub call: CallSummary,
    /// The effect on the state.
    #[schema(value_type = schema::Outcome)]
    pub outcome: Outcome,
    /// Its part of the transaction's fuel.
    pub fuel: u64,
    /// Its events, which are among the transaction's too.
    pub events: Vec<Event>,
}

/// The status of a call after a draw.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct CallInfo {
    /// The call's id.
    #[schema(value_type = schema::CallId)]
    pub id: CallId,
    /// The transaction that drew.
    #[schema(value_type = schema::Hash)]
    pub transaction_id: TransactionId,
    /// The height of that transaction's block.
    pub height: u64,
    /// That transaction's sender.
    #[schema(value_type = schema::Name)]
    pub sender: Name,
    /// The contract that drew and made the call.
    #[schema(value_type = schema::Name)]
    pub debtor: Name,
    /// Whether the call has neither succeeded nor been cancelled.
    pub is_owed: bool,
    /// Whether the operator has cancelled the call, which then never takes effect.
    pub is_cancelled: bool,
    /// The first attempt. Null if the call is owed and this node does not have its block.
    #[schema(required)]
    pub receipt: Option<CallReceipt>,
    /// What `retry_call` needs after the id. Present if the state holds only a digest of the owed
    /// call, and this node has its block.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = schema::Hex, required = false)]
    pub proof: Option<String>,
}

/// A call after a draw that has not succeeded yet. Anyone can send `system.retry_call` for it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct OwedCall {
    /// The call, and why its first attempt failed.
    #[serde(flatten)]
    pub call: CallSummary,
    /// The height of the block of the transaction that drew.
    pub height: u64,
    /// That transaction's sender.
    #[schema(value_type = schema::Name)]
    pub sender: Name,
    /// The contract that drew and made the call.
    #[schema(value_type = schema::Name)]
    pub debtor: Name,
}

/// Owed calls in order of id. With a filter, a page can be short or empty and still have a cursor.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct OwedCallPage {
    /// The height of the state that was read.
    pub height: u64,
    /// The calls.
    pub calls: Vec<OwedCall>,
    /// Further owed calls, of which the state holds only a digest, and whose blocks this node has
    /// archived or pruned.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    #[schema(value_type = Vec<schema::CallId>, required = false)]
    pub undescribed_ids: Vec<CallId>,
    /// Null after the last page.
    #[schema(value_type = Option<schema::CallId>, required)]
    pub next_cursor: Option<CallId>,
}
