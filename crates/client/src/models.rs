//! The API's response bodies.

use meterchain_types::{
    AccountKey, EpochConfig, Hash, Name, Outcome, Parameters, Producer, PublicKey, TransactionId,
    decimal,
};
use serde::{Deserialize, Deserializer, Serialize};
use serde_json::Value;

use crate::ApiError;

/// The response of `GET /v1/status`. A node of the first release omits the optional fields.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeStatus {
    /// Whether the node has caught up and has a recent final block.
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
    /// The id of the node's chain.
    pub chain_id: Option<Hash>,
    /// The age of the latest final block.
    pub age_ms: Option<u64>,
    /// The public key that the node votes with, if it has one.
    pub producer_key: Option<PublicKey>,
    /// The newest protocol version that the node implements.
    pub max_protocol_version: Option<u32>,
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
    /// The epoch that the operator has scheduled.
    pub next_epoch: Option<EpochConfig>,
    /// Whether the chain allows publicly derivable keys.
    pub is_devnet: bool,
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
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, strum::Display)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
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

/// The response of `GET /v1/accounts/{name}`.
#[derive(Clone, Debug, Deserialize)]
pub struct AccountInfo {
    /// The height of the block that the answer comes from.
    pub height: u64,
    /// That block's slot.
    pub slot: u64,
    /// The allowance and usage.
    pub cpu: CpuUsage,
    /// The full and session keys.
    pub keys: Vec<AccountKey>,
    /// How many full keys must sign.
    pub threshold: u8,
    /// Whether the account may deploy a contract.
    pub can_deploy: bool,
    /// The limit on the size of its contract's rows.
    #[serde(with = "decimal")]
    pub storage_quota_bytes: u64,
}

/// An account's usage window, decayed to the slot of the answer.
#[derive(Clone, Debug, Deserialize)]
pub struct CpuUsage {
    /// The limit on usage.
    #[serde(with = "decimal")]
    pub allowance_us: u64,
    /// The usage.
    #[serde(with = "decimal")]
    pub used_us: u128,
    /// The largest `max_cpu_us` that the account can send.
    #[serde(with = "decimal")]
    pub available_us: u64,
    /// The first slot in which the request's `required_us` is available.
    pub retry_slot: Option<u64>,
}

/// The main fields of the response of `GET /v1/contracts/{name}`.
#[derive(Clone, Debug, Deserialize)]
pub struct ContractInfo {
    /// The slot of the block that the answer comes from.
    pub slot: u64,
    /// The latest deployments, oldest first. The last one can be pending.
    pub versions: Vec<Deployment>,
}

/// One deployment of a contract.
#[derive(Clone, Debug, Deserialize)]
pub struct Deployment {
    /// The first slot in which calls run this code.
    pub activation_slot: u64,
    /// The SHA-256 digest of the module.
    pub code_hash: Hash,
}
