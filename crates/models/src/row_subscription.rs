//! The messages of row subscriptions. `docs/reference/websocket.md` describes them.

use meterchain_types::Name;
use serde::{Deserialize, Serialize};
use serde_json::Value;
use utoipa::ToSchema;

use crate::{Row, schema};

/// The number, the query and the start of a row subscription.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SubscribeRowsRequest {
    /// A number that no other open subscription of the connection has.
    pub subscription: u32,
    /// The contract that has the table.
    #[schema(value_type = schema::Name)]
    pub contract: Name,
    /// The table or the index.
    pub table: String,
    /// Only the row with this key: an array of its parts, or the part itself if there is only one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Value, required = false)]
    pub key: Option<Value>,
    /// Only the rows with these leading key parts, in the same form.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Value, required = false)]
    pub prefix: Option<Value>,
    /// Only this many first rows. By default there is no limit, and more than 100,000 are an error.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub limit: Option<u32>,
    /// Whether `limit` counts from the greatest key. The default is false.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reverse: Option<bool>,
    /// The height at which the client has the query's rows. It then gets the changes since.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub after_height: Option<u64>,
    /// The incarnation in which it got them. It is required with `after_height`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub incarnation: Option<u32>,
}

impl SubscribeRowsRequest {
    /// Returns a request for all rows of `table`.
    pub fn for_table(subscription: u32, contract: Name, table: impl Into<String>) -> Self {
        Self {
            subscription,
            contract,
            table: table.into(),
            key: None,
            prefix: None,
            limit: None,
            reverse: None,
            after_height: None,
            incarnation: None,
        }
    }
}

/// All rows of a subscription after one final block, or that block's changes to them.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct RowUpdate {
    /// The subscription's number.
    pub subscription: u32,
    /// The height of the block.
    pub height: u64,
    /// The incarnation of the block's branch.
    pub incarnation: u32,
    /// Whether `rows` replaces all earlier rows.
    pub is_snapshot: bool,
    /// The new and the changed rows, in the order of their ids.
    pub rows: Vec<IdentifiedRow>,
    /// The ids of the rows that were deleted, or that have left the `limit`.
    #[schema(value_type = Vec<schema::Hex>)]
    pub removed: Vec<String>,
}

/// A row of a subscription.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct IdentifiedRow {
    /// The stored key after the table's name. Ids sort as text in the order of the table.
    #[schema(value_type = schema::Hex)]
    pub id: String,
    /// The row.
    #[serde(flatten)]
    pub row: Row,
}
