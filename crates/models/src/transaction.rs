//! The status of submitted and simulated transactions.

use meterchain_types::TransactionId;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{ErrorBody, Receipt, SelectedReceipt, schema};

/// What a node knows about a transaction.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema, strum::Display)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum TransactionStatus {
    /// It is not in the node's mempool, and the node has not found it final or expired.
    Unknown,
    /// It is in the node's mempool.
    Pending,
    /// It is in a final block.
    Final,
    /// It is in no block and never will be.
    Expired,
    /// This request did not admit it.
    Refused,
}

/// The status of one transaction.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[schema(bound = "")]
pub struct TransactionResult<R = SelectedReceipt> {
    /// Null if the submitted bytes do not decode.
    #[schema(value_type = Option<schema::Hash>, required)]
    pub id: Option<TransactionId>,
    /// The status.
    pub status: TransactionStatus,
    /// Present if it is refused, or if the node cannot read its receipt or look up its outcome.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub error: Option<ErrorBody>,
    /// Present if it is final, except with `receipts=none`.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = SelectedReceipt, required = false)]
    pub receipt: Option<R>,
}

/// The response of `POST /v1/transactions`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct SubmissionResults {
    /// One result for each transaction, in request order.
    pub results: Vec<TransactionResult>,
}

/// The response of `POST /v1/simulate`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Simulation {
    /// The receipt that the action would have.
    #[serde(flatten)]
    pub receipt: Receipt,
    /// A `max_cpu_us` with which no producer can fail the transaction as `cpu_exceeded`.
    pub suggested_max_cpu_us: u64,
    /// Problems that the outcome alone does not show.
    pub warnings: Vec<SimulationWarning>,
    /// The contracts' debug and panic messages, which no block stores.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub logs: Vec<SimulationLog>,
}

/// A message that a contract wrote during a simulation.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct SimulationLog {
    /// The contract that wrote it.
    pub contract: String,
    /// Up to 1,024 bytes of the contract's own text.
    pub message: String,
    /// Whether the contract panicked with it.
    pub is_panic: bool,
}

/// A problem that a simulation found.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct SimulationWarning {
    /// The problem, for programs.
    pub code: String,
    /// The problem, for people.
    pub message: String,
}

impl std::ops::Deref for Simulation {
    type Target = Receipt;

    fn deref(&self) -> &Receipt {
        &self.receipt
    }
}
