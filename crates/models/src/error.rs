//! Errors.

use serde::{Deserialize, Serialize};
use serde_json::Value;
use utoipa::ToSchema;

/// The failure of a whole request, or of one transaction in a batch.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema, thiserror::Error)]
#[error("{code}: {message}")]
pub struct ErrorBody {
    /// The cause, for programs.
    pub code: String,
    /// The cause, for people.
    pub message: String,
    /// Whether the same request can pass later.
    pub retryable: bool,
    /// Values that depend on `code`.
    #[schema(value_type = std::collections::BTreeMap<String,Value>)]
    pub details: Value,
}

/// The body of every response with a status of 400 or above.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ErrorResponse {
    /// The cause.
    pub error: ErrorBody,
}

impl ErrorBody {
    /// Returns whether the node refused a transaction that can be in a final block all the same.
    pub fn leaves_outcome_unknown(&self) -> bool {
        matches!(self.code.as_str(), "expired" | "history_unavailable")
    }

    /// Returns whether no copy of the refused bytes can become final, whichever node holds one.
    pub fn excludes_execution(&self) -> bool {
        self.code == "wrong_incarnation" && !self.retryable
    }

    /// Returns whether the node refused a transaction because of its own load or lag, so that
    /// another node can hold the same transaction as pending.
    pub fn is_local_refusal(&self) -> bool {
        self.retryable && !matches!(self.code.as_str(), "allowance_exceeded" | "expiry_too_far")
    }
}
