//! The JSON error object and its HTTP status.

use std::time::{Duration, Instant};

use axum::Json;
use axum::http::{HeaderValue, StatusCode, header};
use axum::response::{IntoResponse, Response};
use meterchain_abi::AbiError;
use meterchain_models::{ErrorBody, ErrorResponse};
use meterchain_types::{LocalFault, Name, Refusal};
use parking_lot::Mutex;
use serde_json::{Value, json};

use crate::config::MAX_BATCH_SIZE;

/// A message can quote the request.
const MAX_MESSAGE_BYTES: usize = 1 << 10;
/// Clients can repeat a failing request at any rate, so its fault is logged at most this often.
const FAULT_LOG_INTERVAL: Duration = Duration::from_secs(10);
/// When a request may be repeated, unless the node has an estimate.
const DEFAULT_RETRY_DELAY: Duration = Duration::from_secs(1);
const RETRY_DELAY_KEY: &str = "retry_after_ms";
const ARCHIVE_ERROR_CODE: &str = "archive_unavailable";
const UPSTREAM_ERROR_CODE: &str = "follower_unavailable";

/// The failure of a whole request, or of one transaction in a batch.
#[derive(Clone, Debug, thiserror::Error)]
#[error("{body}")]
pub struct ApiError {
    /// The status of a response with this error.
    pub status: StatusCode,
    /// The JSON object.
    pub body: Box<ErrorBody>,
}

/// The outcome of a request.
pub type ApiResult<T> = Result<T, ApiError>;

#[expect(missing_docs, reason = "a constructor has the name of its error code")]
impl ApiError {
    pub fn new(status: StatusCode, code: &'static str, message: impl ToString) -> Self {
        let retryable = matches!(
            status,
            StatusCode::REQUEST_TIMEOUT
                | StatusCode::TOO_MANY_REQUESTS
                | StatusCode::SERVICE_UNAVAILABLE
        );
        let message = message.to_string();
        let body = ErrorBody {
            code: code.into(),
            message: match message.len() > MAX_MESSAGE_BYTES {
                true => format!(
                    "{}…",
                    &message[..message.floor_char_boundary(MAX_MESSAGE_BYTES)]
                ),
                false => message,
            },
            retryable,
            details: json!({}),
        };
        Self {
            status,
            body: Box::new(body),
        }
    }

    /// Restores the error of a search of the history from its `body`.
    pub fn from_search_failure(body: ErrorBody) -> Self {
        let status = match (body.code.as_str(), body.retryable) {
            ("internal_error", _) => StatusCode::INTERNAL_SERVER_ERROR,
            ("rate_limited", _) => StatusCode::TOO_MANY_REQUESTS,
            (_, true) => StatusCode::SERVICE_UNAVAILABLE,
            (_, false) => StatusCode::GONE,
        };
        let body = Box::new(body);
        Self { status, body }
    }

    pub fn with_details(mut self, details: Value) -> Self {
        self.body.details = details;
        self
    }

    /// Adds `delay` to the details, and to the response as `Retry-After`.
    pub fn with_retry_delay(mut self, delay: Duration) -> Self {
        self.body.details[RETRY_DELAY_KEY] = json!(delay.as_millis() as u64);
        self
    }

    pub fn into_retryable(mut self) -> Self {
        self.body.retryable = true;
        self
    }

    pub fn is_overloaded(&self) -> bool {
        self.body.code == "overloaded"
    }

    pub fn is_draining(&self) -> bool {
        self.body.code == "draining"
    }

    pub fn malformed(message: impl ToString) -> Self {
        Self::new(StatusCode::BAD_REQUEST, "malformed", message)
    }

    pub fn invalid_cursor() -> Self {
        Self::malformed("cursor: expected the `next_cursor` of a previous page")
    }

    pub fn not_found(message: impl ToString) -> Self {
        Self::new(StatusCode::NOT_FOUND, "not_found", message)
    }

    pub fn too_large(message: impl ToString) -> Self {
        Self::new(StatusCode::PAYLOAD_TOO_LARGE, "request_too_large", message)
    }

    pub fn batch_too_large(count: usize) -> Self {
        let message = format!("expected at most {MAX_BATCH_SIZE} transactions, got {count}");
        Self::new(StatusCode::BAD_REQUEST, "batch_too_large", message)
    }

    pub fn draining() -> Self {
        let message = "this node is shutting down; use another node";
        Self::new(StatusCode::SERVICE_UNAVAILABLE, "draining", message)
    }

    /// The request needs blocks or state that a gateway does not have.
    pub fn not_on_gateway() -> Self {
        let message = "this node is a gateway, which does not serve this request; use a follower";
        Self::new(StatusCode::FORBIDDEN, "not_on_gateway", message)
    }

    pub fn upstream_unavailable(message: impl ToString) -> Self {
        Self::new(
            StatusCode::SERVICE_UNAVAILABLE,
            UPSTREAM_ERROR_CODE,
            message,
        )
    }

    pub fn is_upstream_unavailable(&self) -> bool {
        self.body.code == UPSTREAM_ERROR_CODE
    }

    pub fn rate_limited(message: impl ToString) -> Self {
        Self::new(StatusCode::TOO_MANY_REQUESTS, "rate_limited", message)
    }

    pub fn overloaded(message: impl ToString) -> Self {
        Self::new(StatusCode::SERVICE_UNAVAILABLE, "overloaded", message)
            .with_retry_delay(DEFAULT_RETRY_DELAY)
    }

    pub fn internal(message: impl ToString) -> Self {
        Self::new(StatusCode::INTERNAL_SERVER_ERROR, "internal_error", message).into_retryable()
    }

    pub fn unknown_contract(contract: Name) -> Self {
        Self::new(
            StatusCode::NOT_FOUND,
            "unknown_contract",
            format!("contract {contract} has no active code"),
        )
        .with_details(json!({ "contract": contract }))
    }

    pub fn history_unavailable(subject: &str, first_height: u64) -> Self {
        let message = format!(
            "this node's history starts at height {first_height} and does not cover {subject}; query an archive node"
        );
        Self::new(StatusCode::GONE, "history_unavailable", message)
            .with_details(json!({ "first_height": first_height }))
    }
}

impl From<Refusal> for ApiError {
    fn from(refusal: Refusal) -> Self {
        let status = match refusal {
            Refusal::UnknownAccount { .. } => StatusCode::NOT_FOUND,
            Refusal::NotReady {} => StatusCode::SERVICE_UNAVAILABLE,
            _ => StatusCode::BAD_REQUEST,
        };
        let mut error = Self::new(status, refusal.code(), &refusal).with_details(json!(refusal));
        error.body.retryable = refusal.is_retryable();
        error
    }
}

impl From<LocalFault> for ApiError {
    fn from(fault: LocalFault) -> Self {
        static LAST_ARCHIVE_LOG_TIME: Mutex<Option<Instant>> = Mutex::new(None);
        static LAST_LOG_TIME: Mutex<Option<Instant>> = Mutex::new(None);
        if let LocalFault::LostBlocks { next_height } = fault {
            return Self::new(StatusCode::GONE, "history_unavailable", fault)
                .with_details(json!({ "first_height": next_height }));
        }
        if let LocalFault::Upstream(message) = fault {
            return Self::upstream_unavailable(message);
        }
        // The fault can contain file paths, so it goes only to the log.
        if let LocalFault::Archive(_) = fault {
            if claim_log_line(&LAST_ARCHIVE_LOG_TIME) {
                tracing::warn!(%fault, "API requests for archived blocks fail");
            }
            let message = "the answer needs this node's archive, which is unavailable or not linked to its chain yet; retry, or use another node";
            return Self::new(StatusCode::SERVICE_UNAVAILABLE, ARCHIVE_ERROR_CODE, message);
        }
        if claim_log_line(&LAST_LOG_TIME) {
            tracing::error!(%fault, "an API request failed");
        }
        Self::internal("a local fault prevented the answer; the node's log has the cause")
    }
}

/// Returns whether [`FAULT_LOG_INTERVAL`] has passed since `last_time`, and if so sets that to now.
fn claim_log_line(last_time: &Mutex<Option<Instant>>) -> bool {
    let mut last_time = last_time.lock();
    last_time.take_if(|time| time.elapsed() >= FAULT_LOG_INTERVAL);
    let is_due = last_time.is_none();
    last_time.get_or_insert_with(Instant::now);
    is_due
}

impl From<AbiError> for ApiError {
    fn from(error: AbiError) -> Self {
        match error {
            AbiError::MissingSection | AbiError::InvalidAbi(_) | AbiError::UnknownItem { .. } => {
                Self::not_found(error)
            }
            AbiError::InvalidValue { .. } | AbiError::InvalidBytes(_) => Self::malformed(error),
        }
    }
}

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        let is_retryable = self.body.retryable;
        let retry_seconds = (self.body.details[RETRY_DELAY_KEY].as_u64())
            .map_or(DEFAULT_RETRY_DELAY.as_secs(), |delay_ms| {
                delay_ms.div_ceil(1_000)
            });
        let mut response = (self.status, Json(ErrorResponse { error: *self.body })).into_response();
        if is_retryable {
            response
                .headers_mut()
                .insert(header::RETRY_AFTER, HeaderValue::from(retry_seconds));
        }
        response
    }
}
