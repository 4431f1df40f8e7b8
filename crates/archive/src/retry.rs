//! Repeats requests that failed for a temporary reason.

use std::io::{self, ErrorKind};
use std::time::Duration;

/// The kind of an error after which the same request is likely to succeed.
pub(super) const TRANSIENT_ERROR_KIND: ErrorKind = ErrorKind::ResourceBusy;
const RETRY_DELAYS_MS: [u64; 4] = [50, 200, 500, 1_000];

/// Repeats the idempotent `request` after each error of [`TRANSIENT_ERROR_KIND`].
pub(super) fn retry_request<T>(request: impl FnMut() -> io::Result<T>) -> io::Result<T> {
    retry_request_if(|error| error.kind() == TRANSIENT_ERROR_KIND, request)
}

/// Repeats the idempotent `request` after each error for which `is_retryable` holds.
pub(super) fn retry_request_if<T>(
    is_retryable: impl Fn(&io::Error) -> bool,
    mut request: impl FnMut() -> io::Result<T>,
) -> io::Result<T> {
    for delay_ms in RETRY_DELAYS_MS {
        match request() {
            Err(error) if is_retryable(&error) => {
                tracing::debug!(%error, delay_ms, "repeating a request to the archive");
                std::thread::sleep(Duration::from_millis(delay_ms));
            }
            result => return result,
        }
    }
    request()
}
