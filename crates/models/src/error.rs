//! Errors.

use serde::{Deserialize, Serialize};
use serde_json::Value;
use std::borrow::Cow;
use utoipa::ToSchema;

/// The failure of a whole request, or of one transaction in a batch.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema, thiserror::Error)]
#[error("{code}: {message}")]
pub struct ErrorBody {
    /// The cause, for programs.
    #[schema(value_type = String)]
    pub code: Cow<'static, str>,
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
