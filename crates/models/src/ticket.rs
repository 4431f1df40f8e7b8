//! The tickets of deferred draws that are not settled.

use meterchain_types::{Name, TransactionId};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{JsonText, ScheduledCallFailure, schema};

/// A ticket whose settlement has not executed yet.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct PendingTicket {
    /// The `id` in the event `system.ticket` that committed it.
    #[schema(value_type = schema::Hash)]
    pub id: TransactionId,
    /// The sender of the commit.
    #[schema(value_type = schema::Name)]
    pub sender: Name,
    /// The action that settles it.
    #[schema(value_type = schema::Name)]
    pub action: Name,
    /// The arguments under the active ABI. Null if `args_hex` is present.
    #[schema(value_type = Value, required)]
    pub args: Option<JsonText>,
    /// The bytes of arguments that do not match the ABI.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = schema::Hex, required = false)]
    pub args_hex: Option<String>,
    /// The fuel that the commit has paid for.
    #[schema(value_type = schema::Decimal)]
    pub max_fuel: String,
    /// The slot of the commit, or after a failure the first slot whose block can retry it.
    #[schema(value_type = schema::Decimal)]
    pub due_slot: String,
    /// Null until an attempt fails.
    #[schema(required)]
    pub failure: Option<ScheduledCallFailure>,
}

/// One contract's pending tickets: those without an attempt in commit order, then the failed ones.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct TicketPage {
    /// The height of the state that was read.
    pub height: u64,
    /// Up to 128 tickets. A page that is not the last can have fewer.
    pub tickets: Vec<PendingTicket>,
    /// Null after the last page.
    #[schema(value_type = Option<schema::Hex>, required)]
    pub next_cursor: Option<String>,
}
