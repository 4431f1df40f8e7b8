//! Request extractors whose rejections are the API's JSON errors.

use std::sync::Arc;
use std::time::Duration;

use axum::body::{Body, BodyDataStream, HttpBody};
use axum::extract::{FromRequest, FromRequestParts, Request};
use axum::http::StatusCode;
use axum::http::request::Parts;
use futures::StreamExt;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::timeout;

use crate::context::Context;
use crate::error::{ApiError, ApiResult};

const BODY_TIMEOUT: Duration = Duration::from_secs(30);
const MAX_DISCARDED_BYTES: usize = 256 << 20;

pub type ApiState = axum::extract::State<Arc<Context>>;

pub struct Path<T>(pub T);

impl<T: DeserializeOwned + Send, S: Send + Sync> FromRequestParts<S> for Path<T> {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> ApiResult<Self> {
        let path = axum::extract::Path::from_request_parts(parts, state).await;
        Ok(Self(
            path.map_err(|rejection| ApiError::malformed(rejection.body_text()))?
                .0,
        ))
    }
}

pub struct Query<T>(pub T);

impl<T: DeserializeOwned, S: Send + Sync> FromRequestParts<S> for Query<T> {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, _state: &S) -> ApiResult<Self> {
        let query = axum::extract::Query::try_from_uri(&parts.uri);
        Ok(Self(
            query
                .map_err(|rejection| ApiError::malformed(rejection.body_text()))?
                .0,
        ))
    }
}

/// The `limit` parameter of a paged request.
#[derive(Clone, Copy, Deserialize)]
#[serde(try_from = "usize")]
pub struct PageLimit(pub usize);

impl PageLimit {
    const MAXIMUM: usize = 1_000;
}

impl Default for PageLimit {
    fn default() -> Self {
        Self(100)
    }
}

impl TryFrom<usize> for PageLimit {
    type Error = String;

    fn try_from(limit: usize) -> Result<Self, String> {
        match limit {
            1..=Self::MAXIMUM => Ok(Self(limit)),
            _ => Err(format!("expected 1 to {}, got {limit}", Self::MAXIMUM)),
        }
    }
}

/// A complete request body, which counts against `max_buffered_bytes` until it is dropped.
pub struct RequestBody {
    bytes: Vec<u8>,
    permit: OwnedSemaphorePermit,
}

impl RequestBody {
    pub fn parse_json<'a, T: Deserialize<'a>>(&'a self) -> ApiResult<T> {
        // Serde would also read a struct from an array of its fields.
        if !self.bytes.trim_ascii_start().starts_with(b"{") {
            return Err(ApiError::malformed(
                "invalid request body: expected a JSON object",
            ));
        }
        serde_json::from_slice(&self.bytes)
            .map_err(|error| ApiError::malformed(format!("invalid request body: {error}")))
    }

    async fn receive(context: &Context, chunks: &mut BodyDataStream) -> ApiResult<Self> {
        let max_bytes = context.config.max_request_bytes;
        let check_length = |length: usize| match length > max_bytes {
            true => Err(ApiError::too_large(format!(
                "the request body exceeds {max_bytes} bytes"
            ))),
            false => Ok(()),
        };
        let reserve_bytes = |length: usize| {
            let permit = context
                .body_bytes
                .clone()
                .try_acquire_many_owned(length.try_into().unwrap_or(u32::MAX));
            permit.map_err(|_| {
                ApiError::overloaded("the request buffers are full; retry later or at another node")
            })
        };
        check_length(
            HttpBody::size_hint(chunks)
                .lower()
                .try_into()
                .unwrap_or(usize::MAX),
        )?;
        let mut body = Self {
            bytes: Vec::new(),
            permit: reserve_bytes(0)?,
        };
        while let Some(chunk) = chunks.next().await {
            let chunk = chunk.map_err(|error| {
                ApiError::malformed(format!("incomplete request body: {error}"))
            })?;
            check_length(body.bytes.len() + chunk.len())?;
            body.permit.merge(reserve_bytes(chunk.len())?);
            body.bytes.extend_from_slice(&chunk);
        }
        Ok(body)
    }
}

impl FromRequest<Arc<Context>> for RequestBody {
    type Rejection = ApiError;

    async fn from_request(request: Request, context: &Arc<Context>) -> ApiResult<Self> {
        let mut chunks = request.into_body().into_data_stream();
        let received = timeout(BODY_TIMEOUT, Self::receive(context, &mut chunks))
            .await
            .map_err(|_| {
                let message = format!("the request body did not arrive within {BODY_TIMEOUT:?}");
                ApiError::new(StatusCode::REQUEST_TIMEOUT, "request_timeout", message)
            })?;
        received.inspect_err(|_| discard_body(Body::new(chunks)))
    }
}

/// Reads the rest of a refused request in the background. Closing the connection instead would
/// give a client that is still sending a reset in place of the error.
pub fn discard_body(body: Body) {
    let mut chunks = body.into_data_stream();
    tokio::spawn(timeout(BODY_TIMEOUT, async move {
        let mut discarded_bytes = 0;
        while discarded_bytes < MAX_DISCARDED_BYTES
            && let Some(Ok(chunk)) = chunks.next().await
        {
            discarded_bytes += chunk.len();
        }
    }));
}
