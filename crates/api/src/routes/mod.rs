//! The routing table. `openapi.json` describes each route except the web pages.

mod accounts;
mod blocks;
mod contracts;
mod epochs;
mod node;
mod proof;
mod simulate;
mod snapshots;
mod stream;
mod transactions;
mod web;

use std::io;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::body::Body;
use axum::http::{HeaderValue, Method, Request, StatusCode, Uri, header};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use hyper::body::Incoming;
use tower::ServiceExt;
use tower_http::cors::{AllowOrigin, CorsLayer};

use crate::connection::Connection;
use crate::consistency::{
    AGE_MS, CHAIN_ID, HEIGHT, MIN_HEIGHT, STALE, check_requirements, wait_for_head, write_headers,
};
use crate::context::Context;
use crate::error::ApiError;
use crate::extract::discard_body;
use crate::request_scope::RequestScope;

const CORS_PREFLIGHT_LIFETIME: Duration = Duration::from_secs(3_600);

pub fn create_router(context: Arc<Context>) -> Router {
    Router::new()
        .route("/v1/status", get(node::get_status))
        .route("/v1/chain", get(node::get_chain))
        .route("/v1/epochs/{epoch}", get(epochs::get_epoch))
        .route("/v1/producers", get(epochs::list_producers))
        .route("/v1/transactions", post(transactions::submit_transactions))
        .route("/v1/transactions/{id}", get(transactions::get_transaction))
        .route("/v1/simulate", post(simulate::simulate_transaction))
        .route("/v1/blocks", get(blocks::list_headers))
        .route("/v1/blocks/{height}", get(blocks::get_block))
        .route("/v1/blocks/{height}/raw", get(blocks::get_raw_block))
        .route("/v1/snapshots", get(snapshots::get_manifest))
        .route(
            "/v1/snapshots/{height}/parts/{index}",
            get(snapshots::get_part),
        )
        .route("/v1/stream", get(stream::stream_blocks))
        .route("/v1/accounts/{name}", get(accounts::get_account))
        .route("/v1/accounts/{name}/history", get(accounts::list_history))
        .route("/v1/contracts/{name}", get(contracts::get_contract))
        .route("/v1/contracts/{name}/abi", get(contracts::get_abi))
        .route("/v1/contracts/{name}/code", get(contracts::get_code))
        .route(
            "/v1/contracts/{name}/tables/{table}/rows",
            get(contracts::list_rows),
        )
        .route(
            "/v1/contracts/{name}/tables/{table}/rows/{key}",
            get(contracts::get_row),
        )
        .route("/health/ready", get(node::get_readiness))
        .route("/metrics", get(node::get_metrics))
        .route("/openapi.json", get(node::get_openapi_document))
        .merge(web::create_router())
        .fallback(async |uri: Uri| {
            ApiError::not_found(format!(
                "no route matches {}; see /openapi.json",
                uri.path()
            ))
        })
        .method_not_allowed_fallback(async |method: Method, uri: Uri| {
            ApiError::new(
                StatusCode::METHOD_NOT_ALLOWED,
                "method_not_allowed",
                format!("{} does not accept {method}", uri.path()),
            )
        })
        .with_state(context)
}

pub async fn dispatch_request(
    context: Arc<Context>,
    connection: Arc<Connection>,
    router: Router,
    mut request: Request<Incoming>,
) -> Response {
    let min_height = (connection.permit.charge_requests(1))
        .and_then(|()| check_requirements(&context, request.headers()));
    let head = async { wait_for_head(&context, min_height?).await }.await;
    let (mut response, freshness) = match head {
        Ok(head) => {
            // A transaction's status is read when its wait ends.
            let is_wait = request.uri().path().starts_with("/v1/transactions");
            let freshness = (!is_wait).then(|| head.get_freshness());
            let context = context.clone();
            request.extensions_mut().insert(RequestScope {
                context,
                connection,
                head,
            });
            let Ok(response) = router.oneshot(request).await;
            (response, freshness)
        }
        Err(error) => {
            discard_body(Body::new(request.into_body()));
            (error.into_response(), None)
        }
    };
    let freshness = freshness.unwrap_or_else(|| context.get_head().get_freshness());
    write_headers(&context, freshness, response.headers_mut());
    response
}

pub fn create_cors_layer(origins: &[String]) -> io::Result<Option<CorsLayer>> {
    if origins.is_empty() {
        return Ok(None);
    }
    let allowed_origins = if origins.iter().any(|origin| origin == "*") {
        AllowOrigin::any()
    } else {
        AllowOrigin::list(
            origins
                .iter()
                .map(|origin| parse_origin(origin))
                .collect::<io::Result<Vec<_>>>()?,
        )
    };
    Ok(Some(
        CorsLayer::new()
            .allow_origin(allowed_origins)
            .allow_methods([Method::GET, Method::POST])
            .allow_headers([
                header::CONTENT_TYPE,
                stream::LAST_EVENT_ID,
                CHAIN_ID,
                MIN_HEIGHT,
            ])
            .expose_headers([CHAIN_ID, HEIGHT, STALE, AGE_MS, header::RETRY_AFTER])
            .max_age(CORS_PREFLIGHT_LIFETIME),
    ))
}

/// Converts `origin` to the form that browsers send: lowercase, without a trailing slash.
fn parse_origin(origin: &str) -> io::Result<HeaderValue> {
    let normalize = |uri: Uri| {
        format!("{}://{}", uri.scheme()?, uri.authority()?)
            .to_lowercase()
            .parse()
            .ok()
    };
    origin
        .parse()
        .ok()
        .filter(|uri: &Uri| uri.path() == "/")
        .and_then(normalize)
        .ok_or_else(|| {
            let message =
                format!("api.cors_origins: expected `*` or scheme://host[:port], got {origin:?}");
            io::Error::new(io::ErrorKind::InvalidInput, message)
        })
}
