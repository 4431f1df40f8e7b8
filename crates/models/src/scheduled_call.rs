//! The calls that contracts have scheduled.

use meterchain_types::{Name, TransactionId};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{ErrorDetails, JsonText, schema};

/// A scheduled call that has not taken effect yet.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ScheduledCall {
    /// The action to run.
    #[schema(value_type = schema::Name)]
    pub action: Name,
    /// The number under which the contract scheduled that action.
    #[schema(value_type = schema::Decimal)]
    pub key: String,
    /// The first slot whose block can run it.
    #[schema(value_type = schema::Decimal)]
    pub due_slot: String,
    /// The arguments under the active ABI. Null if `args_hex` is present.
    #[schema(value_type = Value, required)]
    pub args: Option<JsonText>,
    /// The bytes of arguments that do not match the ABI.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = schema::Hex, required = false)]
    pub args_hex: Option<String>,
    /// Null until an attempt fails.
    #[schema(required)]
    pub failure: Option<ScheduledCallFailure>,
}

/// The latest failed attempt of a scheduled call or a ticket, which the chain will repeat.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ScheduledCallFailure {
    /// The number of attempts so far.
    pub attempt_count: u32,
    /// The id of the attempt's receipt.
    #[schema(value_type = schema::Hash)]
    pub transaction_id: TransactionId,
    /// Why it failed.
    pub error_code: String,
    /// Present for `aborted` and `cpu_exceeded`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub error_details: Option<ErrorDetails>,
}

/// One contract's scheduled calls, in the order in which they run.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ScheduledCallPage {
    /// The height of the state that was read.
    pub height: u64,
    /// The slot of that block.
    pub slot: u64,
    /// Why the contract's calls do not run when they are due: `contract_paused`, `account_banned` or
    /// `allowance_exceeded`. Null if they do.
    #[schema(required)]
    pub wait_reason: Option<String>,
    /// The calls.
    pub calls: Vec<ScheduledCall>,
    /// Null after the last page.
    #[schema(value_type = Option<schema::Hex>, required)]
    pub next_cursor: Option<String>,
}
