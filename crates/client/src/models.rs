//! The API's response bodies.

use meterchain_types::{Hash, Name, Outcome, Parameters, Producer, TransactionId};
use serde::{Deserialize, Deserializer, Serialize};
use serde_json::Value;

use crate::ApiError;

/// The response of `GET /v1/status`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeStatus {
    /// Whether the node has caught up since it started.
    pub ready: bool,
    /// The height of the latest final block.
    pub final_height: u64,
    /// Its slot.
    pub final_slot: u64,
    /// Its id.
    pub final_block_id: Hash,
    /// The state root after it.
    pub state_root: Hash,
    /// The number of transactions in the mempool.
    pub pending_count: u64,
}

/// The response of `GET /v1/chain`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ChainInfo {
    /// The id that signatures cover.
    pub chain_id: Hash,
    /// The version of the rules in force.
    pub protocol_version: u32,
    /// The epoch of the next block.
    pub epoch: u64,
    /// The epoch's producers.
    pub producers: Vec<Producer>,
    /// The epoch's parameters.
    #[serde(deserialize_with = "deserialize_parameters")]
    pub parameters: Parameters,
}

/// Skips the protocol constants that the API lists among the parameters.
fn deserialize_parameters<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Parameters, D::Error> {
    #[derive(Deserialize)]
    struct WithConstants {
        #[serde(flatten)]
        parameters: Parameters,
    }
    Ok(WithConstants::deserialize(deserializer)?.parameters)
}

/// A final block without its transactions.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HeaderSummary {
    /// The height.
    pub height: u64,
    /// The slot.
    pub slot: u64,
    /// The block id.
    pub id: Hash,
    /// The producer's name.
    pub producer: Name,
    /// The state root after the block.
    pub state_root: Hash,
}

/// The response of `GET /v1/blocks`.
#[derive(Clone, Debug, Deserialize)]
pub struct HeaderPage {
    /// The lowest height that the node stores.
    pub first_height: u64,
    /// The node's final height.
    pub final_height: u64,
    /// Consecutive headers.
    pub blocks: Vec<HeaderSummary>,
}

/// What a node knows about a transaction.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum TransactionStatus {
    /// The node has not seen it.
    Unknown,
    /// It is in the node's mempool.
    Pending,
    /// It is in a final block.
    Final,
    /// It is in no block and never will be.
    Expired,
    /// The node did not admit it.
    Refused,
}

/// The status of one submitted transaction, with a receipt of type `R`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TransactionResult<R = Value> {
    /// `None` if the bytes do not decode.
    pub id: Option<TransactionId>,
    /// The status.
    pub status: TransactionStatus,
    /// Present if it is refused.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub error: Option<ApiError>,
    /// Present if it is final.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub receipt: Option<R>,
}

/// The fields that brief and full receipts share.
#[derive(Clone, Debug, Deserialize)]
pub struct ReceiptSummary {
    /// The height of the transaction's block.
    pub height: u64,
    /// The outcome.
    pub outcome: Outcome,
    /// `None` on success.
    pub error_code: Option<String>,
    /// The bill.
    pub cpu_us: u64,
}

/// The main fields of the response of `POST /v1/simulate`.
#[derive(Clone, Debug, Deserialize)]
pub struct Simulation {
    /// The outcome.
    pub outcome: Outcome,
    /// `None` on success.
    pub error_code: Option<String>,
    /// A `max_cpu_us` with which no producer can fail the transaction as `cpu_exceeded`.
    pub suggested_max_cpu_us: u64,
}
