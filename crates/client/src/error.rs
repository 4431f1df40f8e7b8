//! Failures of a request.

use serde::{Deserialize, Serialize};

/// An error that a node reports for a request or for one transaction.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, thiserror::Error)]
#[error("{code}: {message}")]
pub struct ApiError {
    /// The stable identifier, such as `allowance_exceeded`.
    pub code: String,
    /// The explanation.
    pub message: String,
    /// Whether the same request can pass later.
    pub retryable: bool,
    /// The values that belong to `code`.
    #[serde(default)]
    pub details: serde_json::Value,
}

/// Why a request has no result.
#[derive(Debug, thiserror::Error)]
#[expect(
    missing_docs,
    reason = "the error messages document the variants and their fields"
)]
pub enum ClientError {
    #[error("invalid node URL {url:?}: expected http://HOST:PORT")]
    InvalidUrl { url: String },
    #[error("expected at least one node URL")]
    NoNodes,
    #[error("no response from {url}")]
    Transport { url: String, source: reqwest::Error },
    #[error("{error}")]
    Api { status: u16, error: ApiError },
    #[error("unexpected response from {url}: {reason}")]
    InvalidResponse { url: String, reason: String },
}

impl ClientError {
    /// Returns the API's error code, if a node answered with one.
    pub fn code(&self) -> Option<&str> {
        match self {
            Self::Api { error, .. } => Some(&error.code),
            _ => None,
        }
    }

    /// Returns whether the same node can give a different answer later.
    pub fn is_transient(&self) -> bool {
        matches!(
            self,
            Self::Transport { .. }
                | Self::Api {
                    error: ApiError {
                        retryable: true,
                        ..
                    },
                    ..
                }
        )
    }

    /// Returns whether another node can give a different answer.
    pub fn is_node_specific(&self) -> bool {
        match self {
            Self::Api { status, error } => {
                *status >= 500 || error.retryable || error.code == "history_unavailable"
            }
            _ => true,
        }
    }
}

impl ApiError {
    /// Returns whether the node refused a transaction because of its own load or lag, so that
    /// another node can hold the same transaction as pending.
    pub fn is_local_refusal(&self) -> bool {
        self.retryable && !matches!(self.code.as_str(), "allowance_exceeded" | "expiry_too_far")
    }
}
