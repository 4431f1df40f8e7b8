//! Contracts and their rows.

use meterchain_types::{Hash, Name, decimal};
use serde::{Deserialize, Serialize};
use serde_json::Value;
use utoipa::ToSchema;

use crate::{Proof, schema};

/// The response of `GET /v1/contracts/{name}`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ContractInfo {
    /// The contract's name.
    #[schema(value_type = schema::Name)]
    pub name: Name,
    /// The height that the answer was read at.
    pub height: u64,
    /// That block's slot.
    pub slot: u64,
    /// The active module. Null until the first deployment activates.
    #[schema(value_type = Option<schema::Hash>, required)]
    pub code_hash: Option<Hash>,
    /// The deployments, oldest first.
    pub versions: Vec<Deployment>,
    /// Whether its calls are refused. Its tables stay readable.
    pub is_paused: bool,
    /// The most fuel that it can reserve for a draw. Absent if it has no limit.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = schema::Decimal, required = false)]
    pub draw_limit_fuel: Option<String>,
    /// What counts against the quota.
    #[serde(with = "decimal")]
    #[schema(value_type = schema::Decimal)]
    pub storage_used_bytes: u64,
    /// The quota.
    #[serde(with = "decimal")]
    #[schema(value_type = schema::Decimal)]
    pub storage_quota_bytes: u64,
}

/// The response of `GET /v1/contracts`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ContractPage {
    /// The height that the page was read at.
    pub height: u64,
    /// The `cursor` of the next page. Null on the last page.
    #[schema(value_type = Option<schema::Name>, required)]
    pub next_cursor: Option<Name>,
    /// The contracts, ordered by the length of their names and then by name.
    pub contracts: Vec<ContractVersions>,
}

/// A contract in a list.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ContractVersions {
    /// The contract's name.
    #[schema(value_type = schema::Name)]
    pub name: Name,
    /// The deployments, oldest first.
    pub versions: Vec<Deployment>,
}

/// One version of a contract.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Deployment {
    /// The first slot in which it runs.
    pub activation_slot: u64,
    /// The hash of its module.
    #[schema(value_type = schema::Hash)]
    pub code_hash: Hash,
}

/// A table's row, decoded with the contract's ABI.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Row {
    /// The key. Null if `key_hex` is present.
    pub key: Value,
    /// The bytes of a key that does not match the ABI.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = schema::Hex, required = false)]
    pub key_hex: Option<String>,
    /// The value. Null if `value_hex` is present.
    pub value: Value,
    /// The bytes of a value that does not match the ABI.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = schema::Hex, required = false)]
    pub value_hex: Option<String>,
}

/// The response of `GET /v1/contracts/{name}/tables/{table}/rows/{key}`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct RowInfo {
    /// The row.
    #[serde(flatten)]
    pub row: Row,
    /// The height that the answer was read at.
    pub height: u64,
    /// Present with `proof=true`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub proof: Option<Proof>,
}

/// The response of `GET /v1/contracts/{name}/tables/{table}/rows`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct RowPage {
    /// The height that the page was read at. Pass it as `height` for the next page.
    pub height: u64,
    /// The `cursor` of the next page. Null on the last page.
    #[schema(value_type = Option<schema::Hex>, required)]
    pub next_cursor: Option<String>,
    /// The rows in key order.
    pub rows: Vec<Row>,
}

/// The response of `GET /v1/blocks/{height}/changes`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct BlockChanges {
    /// The block's height.
    pub height: u64,
    /// The contracts that the block has deployed, paused or resumed.
    #[schema(value_type = Vec<schema::Name>)]
    pub contracts: Vec<Name>,
    /// The rows that it has written or removed, each once, by contract and then in key order.
    pub rows: Vec<RowChange>,
}

/// The state of one row after a block that has written it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct RowChange {
    /// The contract that stores the row.
    #[schema(value_type = schema::Name)]
    pub contract: Name,
    /// The row key, which starts with the table's name.
    #[schema(value_type = schema::Hex)]
    pub key_hex: String,
    /// The stored value. Null if the row is absent.
    #[schema(value_type = Option<schema::Hex>, required)]
    pub value_hex: Option<String>,
}
