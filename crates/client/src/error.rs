//! Failures of a request.

use std::time::Duration;

use meterchain_types::Hash;

use crate::ApiError;

/// Why a request has no result.
#[derive(Debug, thiserror::Error)]
#[expect(
    missing_docs,
    reason = "the error messages document the variants and their fields"
)]
pub enum ClientError {
    #[error("invalid node URL {url:?}: expected http://HOST:PORT or https://HOST:PORT")]
    InvalidUrl { url: String },
    #[error("expected at least one node URL")]
    NoNodes,
    #[error("no response from {url}{}", suggest_remedy(source))]
    Transport { url: String, source: reqwest::Error },
    #[error("no response from {url}: timed out after {timeout:?} without data")]
    Timeout { url: String, timeout: Duration },
    #[error("{error}")]
    Api { status: u16, error: ApiError },
    #[error("unexpected response from {url}: {reason}")]
    InvalidResponse { url: String, reason: String },
    #[error("the proxy at {url} reaches no node: HTTP status {status}")]
    Gateway { url: String, status: u16 },
    #[error("{url} runs chain {actual}, expected chain {expected}")]
    WrongChain {
        url: String,
        expected: Hash,
        actual: Hash,
    },
    #[error("{url} is behind the chain, at height {height}")]
    Stale { url: String, height: u64 },
    #[error("{url} is in incarnation {actual}, but a recovery has started incarnation {expected}")]
    EarlierIncarnation {
        url: String,
        expected: u32,
        actual: u32,
    },
}

/// Returns what to do about a certificate that is not trusted, or nothing for another failure.
fn suggest_remedy(error: &reqwest::Error) -> &'static str {
    // The TLS library's error is wrapped in I/O errors, which do not report it as their source.
    match format!("{error:?}").contains("InvalidCertificate") {
        true => {
            " (name its certificate or authority in SSL_CERT_FILE; a self-signed certificate needs \
             the host in subjectAltName, and basicConstraints=CA:FALSE)"
        }
        false => "",
    }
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
                | Self::Timeout { .. }
                | Self::Gateway { .. }
                | Self::Stale { .. }
                | Self::EarlierIncarnation { .. }
                | Self::Api {
                    error: ApiError {
                        retryable: true,
                        ..
                    },
                    ..
                }
        )
    }

    /// Returns whether the node does not store the requested blocks or state.
    pub(crate) fn is_data_unavailable(&self) -> bool {
        matches!(
            self.code(),
            Some("history_unavailable" | "state_unavailable")
        )
    }

    /// Returns whether another node can give a different answer.
    pub fn is_node_specific(&self) -> bool {
        match self {
            Self::Api { status, error } => {
                *status >= 500
                    || error.retryable
                    || self.is_data_unavailable()
                    || error.code == "admin_only"
            }
            _ => true,
        }
    }

    /// Returns whether the failed submission certainly admitted no transaction. A 5xx status can be
    /// that of a proxy's second attempt, after another node has admitted the first.
    pub fn excludes_admission(&self) -> bool {
        match self {
            Self::Transport { source, .. } => source.is_connect(),
            // A node checks the minimum height before it reads the request's body.
            Self::Api { status, error } => *status < 500 || error.details["min_height"].is_u64(),
            Self::InvalidResponse { .. }
            | Self::Timeout { .. }
            | Self::Gateway { .. }
            | Self::EarlierIncarnation { .. } => false,
            _ => true,
        }
    }

    /// Keeps the first of the two errors that came from a node's answer, or else the later one.
    /// `history_unavailable` yields to the failure of a node that may have those blocks, because
    /// callers conclude from it that none has.
    pub(crate) fn keep_more_specific(&mut self, other: Self) {
        let is_pruned = |error: &Self| error.code() == Some("history_unavailable");
        let may_have_blocks = |error: &Self| {
            !is_pruned(error) && !matches!(error, Self::NoNodes | Self::WrongChain { .. })
        };
        let is_replaced = if is_pruned(self) {
            may_have_blocks(&other)
        } else if is_pruned(&other) {
            !may_have_blocks(self)
        } else {
            matches!(self, Self::NoNodes | Self::Transport { .. })
        };
        if is_replaced {
            *self = other;
        }
    }
}
