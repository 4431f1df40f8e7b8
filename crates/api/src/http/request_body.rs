//! Receives request bodies within the memory limit.

use std::sync::Arc;
use std::time::Duration;

use axum::http::StatusCode;
use bytes::Bytes;
use http_body_util::BodyExt;
use hyper::body::Body;
use serde::Deserialize;
use tokio::time::timeout;

use crate::context::Context;
use crate::error::{ApiError, ApiResult};
use crate::limits::{Connection, Lease, Resource};

pub const BODY_TIMEOUT: Duration = Duration::from_secs(30);
const MAX_DISCARDED_BYTES: usize = 256 << 20;
/// The memory of a request in progress, without its body and its response.
pub const REQUEST_OVERHEAD_BYTES: usize = 2 << 10;
/// A body of up to this size is received even while the memory limit is overdrawn.
const SMALL_BODY_BYTES: usize = 4 << 10;

pub trait ChunkSource:
    Body<Data = Bytes, Error: std::fmt::Display + Send> + Send + Unpin + 'static
{
}

impl<T: Body<Data = Bytes, Error: std::fmt::Display + Send> + Send + Unpin + 'static> ChunkSource
    for T
{
}

/// A complete request body, which counts against `max_buffered_bytes` until it is dropped.
pub struct RequestBody {
    bytes: Vec<u8>,
    lease: Lease,
}

impl RequestBody {
    pub fn as_bytes(&self) -> &[u8] {
        &self.bytes
    }

    pub async fn receive(
        context: &Context,
        connection: &Arc<Connection>,
        mut source: impl ChunkSource,
    ) -> ApiResult<Self> {
        let mut body = Self {
            bytes: Vec::new(),
            lease: connection.acquire_lease(Resource::Bytes, 0),
        };
        let Ok(received) = timeout(BODY_TIMEOUT, body.read_chunks(context, &mut source)).await
        else {
            let message = format!("the request body did not arrive within {BODY_TIMEOUT:?}");
            return Err(ApiError::new(
                StatusCode::REQUEST_TIMEOUT,
                "request_timeout",
                message,
            ));
        };
        received.inspect_err(|_| discard_body(connection, source))?;
        Ok(body)
    }

    pub fn get_length(&self) -> usize {
        self.bytes.len()
    }

    pub fn parse_json<'a, T: Deserialize<'a>>(&'a self) -> ApiResult<T> {
        parse_json_object(&self.bytes, "request body")
    }

    async fn read_chunks(
        &mut self,
        context: &Context,
        source: &mut impl ChunkSource,
    ) -> ApiResult<()> {
        let max_bytes =
            (context.config.max_request_bytes).min(context.config.max_buffered_bytes as usize / 2);
        let check_length = |length: usize| match length > max_bytes {
            true => Err(ApiError::too_large(format!(
                "the request body exceeds {max_bytes} bytes"
            ))),
            false => Ok(()),
        };
        check_length(source.size_hint().lower().try_into().unwrap_or(usize::MAX))?;
        while let Some(frame) = source.frame().await {
            let frame = frame.map_err(|error| {
                ApiError::malformed(format!("incomplete request body: {error}"))
            })?;
            let chunk = frame.into_data().unwrap_or_default();
            let (length, capacity) = (self.bytes.len() + chunk.len(), self.bytes.capacity());
            check_length(length)?;
            if length > capacity {
                if length > SMALL_BODY_BYTES {
                    Box::pin(context.connections.wait_for_room(Resource::Bytes)).await;
                }
                let new_capacity = (2 * capacity).clamp(length, max_bytes);
                self.bytes.reserve_exact(new_capacity - self.bytes.len());
                self.lease.add_amount(new_capacity - capacity);
            }
            self.bytes.extend_from_slice(&chunk);
        }
        Ok(())
    }
}

/// Parses `text`, which errors call `subject`.
pub fn parse_json_object<'a, T: Deserialize<'a>>(text: &'a [u8], subject: &str) -> ApiResult<T> {
    // Serde would also read a struct from an array of its fields.
    if !text.trim_ascii_start().starts_with(b"{") {
        let message = format!("invalid {subject}: expected a JSON object");
        return Err(ApiError::malformed(message));
    }
    serde_json::from_slice(text)
        .map_err(|error| ApiError::malformed(format!("invalid {subject}: {error}")))
}

/// Reads the rest of a refused request in the background. Closing the connection instead would
/// give a client that is still sending a reset in place of the error.
pub fn discard_body(connection: &Arc<Connection>, mut source: impl ChunkSource) {
    if source.is_end_stream() {
        return;
    }
    let lease = connection.acquire_lease(Resource::Bytes, REQUEST_OVERHEAD_BYTES);
    tokio::spawn(timeout(BODY_TIMEOUT, async move {
        let mut discarded_bytes = 0;
        while discarded_bytes < MAX_DISCARDED_BYTES
            && let Some(Ok(frame)) = source.frame().await
        {
            discarded_bytes += frame.data_ref().map_or(0, Bytes::len);
        }
        drop(lease);
    }));
}
