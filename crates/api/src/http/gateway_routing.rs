//! Decides which requests a gateway answers from verified data, and forwards the others.

use std::sync::Arc;

use ahash::HashMap;
use axum::body::to_bytes;
use axum::extract::{MatchedPath, Request};
use axum::http::{HeaderName, HeaderValue, StatusCode, header};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use meterchain_models::SOCKET_PATH;
use parking_lot::Mutex;
use serde_json::json;
use tokio::sync::OnceCell;

use crate::error::{ApiError, ApiResult};
use crate::http::consistency::wait_for_head;
use crate::http::request_body::RequestBody;
use crate::http::request_scope::RequestScope;
use crate::link::ForwardedRequest;
use crate::payload::{JSON, OCTET_STREAM, Payload};
use crate::upstream::GatewayServices;

/// `false` on a response that a gateway has passed on from a follower.
pub const VERIFIED: HeaderName = HeaderName::from_static("meterchain-verified");

const MAX_CACHED_BYTES: usize = 32 << 20;
const CACHE_ENTRY_OVERHEAD_BYTES: usize = 256;

enum Route {
    /// Its JSON depends only on the URI and the head's state.
    StateRead,
    Local,
    WholeBlock,
    Forwarded,
}

fn classify_route(path: &str, query: &str) -> Route {
    let mut parameters = query.split('&');
    match path {
        "/v1/chain"
        | "/v1/epochs/{epoch}"
        | "/v1/accounts/{name}"
        | "/v1/keys/{public_key}/accounts"
        | "/v1/contracts/{name}"
        | "/v1/contracts/{name}/abi"
        | "/v1/contracts/{name}/tables/{table}/rows"
        | "/v1/contracts/{name}/tables/{table}/rows/{key}" => {
            // A read of another height can replace the request's head.
            match parameters.any(|pair| pair.starts_with("height=") || pair.starts_with('%')) {
                true => Route::Local,
                false => Route::StateRead,
            }
        }
        "/v1/status" | "/v1/stream" | "/v1/contracts/{name}/code" | SOCKET_PATH => Route::Local,
        "/v1/blocks/{height}" if parameters.any(|pair| pair == "receipts=none") => Route::Forwarded,
        "/v1/blocks/{height}" | "/v1/blocks/{height}/raw" | "/v1/blocks/{height}/changes" => {
            Route::WholeBlock
        }
        _ => {
            let local_prefixes = ["/v1/transactions", "/v1/snapshots", "/v1/archive"];
            let is_local = local_prefixes.iter().any(|prefix| path.starts_with(prefix));
            match is_local || !path.starts_with("/v1/") {
                true => Route::Local,
                false => Route::Forwarded,
            }
        }
    }
}

/// The middleware of a gateway's routes.
pub async fn route_request(path: MatchedPath, request: Request, next: Next) -> ApiResult<Response> {
    let scope = request.extensions().get::<RequestScope>();
    let has_no_block = scope.is_some_and(|scope| scope.get_height() == 0);
    let context = (scope.map(|scope| scope.context.clone()))
        .ok_or_else(|| ApiError::internal("the request has no scope"))?;
    let Some(gateway) = &context.gateway else {
        return Ok(next.run(request).await);
    };
    // The status describes a block, and even that of the genesis needs its state.
    if path.as_str() == "/v1/status" && has_no_block {
        let details = json!({ "followers": gateway.upstream.list_followers() });
        let message = "this gateway has not verified a block yet; details.followers says why";
        return Err(
            ApiError::new(StatusCode::SERVICE_UNAVAILABLE, "not_ready", message)
                .with_details(details),
        );
    }
    match classify_route(path.as_str(), request.uri().query().unwrap_or_default()) {
        Route::StateRead => context.responses.share_response(request, next).await,
        Route::Local => Ok(next.run(request).await),
        Route::WholeBlock => Box::pin(forward_request(gateway, request, true)).await,
        Route::Forwarded => Box::pin(forward_request(gateway, request, false)).await,
    }
}

async fn forward_request(
    gateway: &GatewayServices,
    request: Request,
    is_whole_block: bool,
) -> ApiResult<Response> {
    let (mut parts, body) = request.into_parts();
    let scope = (parts.extensions.remove::<RequestScope>())
        .ok_or_else(|| ApiError::internal("the request has no scope"))?;
    if is_whole_block {
        scope.check_raw_block_access().map_err(|mut error| {
            error.body.message = "a gateway serves whole blocks only if it sets api.public_raw_blocks; request receipts=none, or use a follower".to_owned();
            error
        })?;
    }
    scope.head.check_caught_up()?;
    let body = RequestBody::receive(&scope.context, &scope.connection, body).await?;
    let content_type = parts.headers.get(header::CONTENT_TYPE);
    let request = ForwardedRequest {
        client: scope.client,
        is_admin: is_whole_block,
        method: parts.method.to_string(),
        uri: (parts.uri.path_and_query()).map_or_else(String::new, ToString::to_string),
        content_type: content_type.and_then(|value| Some(value.to_str().ok()?.to_owned())),
        body: body.as_bytes().to_vec(),
        min_height: scope.get_height(),
        allows_stale: scope.requirements.allows_stale,
    };
    let answer = gateway.upstream.forward_request(request).await?;
    let create_error = || ApiError::upstream_unavailable("a follower sent a malformed response");
    if let Some((height, slot)) = answer.head {
        // Neither this answer nor the client's next one may go back in height.
        if height < scope.get_height() {
            return Err(create_error());
        }
        let head = wait_for_head(&scope.context, height).await?;
        scope.freshness.record_head(&head)?;
        scope.freshness.record_position(height, slot);
    }
    // A follower must not make the gateway's origin serve a page.
    let content_type = if answer.is_json { JSON } else { OCTET_STREAM };
    let payload = Payload::new(content_type, answer.body.into());
    let mut response = payload.into_response(&scope.connection);
    *response.status_mut() = StatusCode::from_u16(answer.status).map_err(|_| create_error())?;
    let headers = response.headers_mut();
    headers.insert(VERIFIED, HeaderValue::from_static("false"));
    headers.extend((answer.retry_after_seconds).map(|delay| (header::RETRY_AFTER, delay.into())));
    Ok(response)
}

type SharedResponse = Arc<OnceCell<(StatusCode, Option<HeaderValue>, Bytes)>>;

/// The responses from the latest head, by URI. Concurrent requests share one read.
#[derive(Default)]
pub struct ResponseCache(Mutex<CachedResponses>);

#[derive(Default)]
struct CachedResponses {
    height: u64,
    by_uri: HashMap<String, SharedResponse>,
    byte_count: usize,
}

impl ResponseCache {
    async fn share_response(&self, request: Request, next: Next) -> ApiResult<Response> {
        let scope = (request.extensions().get::<RequestScope>())
            .ok_or_else(|| ApiError::internal("the request has no scope"))?;
        let (height, connection) = (scope.get_height(), scope.connection.clone());
        let uri = request.uri().clone();
        let key = uri.path_and_query().map_or("", |text| text.as_str());
        let Some(shared) = self.join_response(height, key) else {
            return Ok(next.run(request).await);
        };
        let read = async || {
            let (parts, body) = Box::pin(next.run(request)).await.into_parts();
            let bytes = to_bytes(body, usize::MAX)
                .await
                .map_err(ApiError::internal)?;
            let cache = &mut *self.0.lock();
            cache.byte_count += bytes.len();
            if !matches!(parts.status, StatusCode::OK | StatusCode::NOT_FOUND) {
                cache.by_uri.remove(key);
            }
            let retry_delay = parts.headers.get(header::RETRY_AFTER).cloned();
            // The copy does not count against the first client's connection.
            Ok::<_, ApiError>((parts.status, retry_delay, Bytes::copy_from_slice(&bytes)))
        };
        let (status, retry_delay, bytes) = shared.get_or_try_init(read).await?.clone();
        let response = Payload::new(JSON, bytes).into_response(&connection);
        let retry_delay = retry_delay.map(|value| [(header::RETRY_AFTER, value)]);
        Ok((status, retry_delay, response).into_response())
    }

    /// Returns `None` for an earlier `height`, or if the cache is full.
    fn join_response(&self, height: u64, uri: &str) -> Option<SharedResponse> {
        let mut cache = self.0.lock();
        let _previous = (height > cache.height).then(|| {
            let next = CachedResponses {
                height,
                ..CachedResponses::default()
            };
            std::mem::replace(&mut *cache, next)
        });
        if height < cache.height {
            return None;
        }
        if let Some(shared) = cache.by_uri.get(uri) {
            return Some(shared.clone());
        }
        cache.byte_count += uri.len() + CACHE_ENTRY_OVERHEAD_BYTES;
        (cache.byte_count <= MAX_CACHED_BYTES)
            .then(|| cache.by_uri.entry(uri.to_owned()).or_default().clone())
    }
}
