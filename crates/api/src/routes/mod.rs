//! The routing table. `openapi.json` describes each route except the web pages.

mod accounts;
mod blocks;
mod contracts;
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
use axum::http::{HeaderName, HeaderValue, Method, StatusCode, Uri, header};
use axum::routing::{get, post};
use tower_http::cors::{AllowOrigin, CorsLayer};

use crate::context::Context;
use crate::error::ApiError;

const CORS_PREFLIGHT_LIFETIME: Duration = Duration::from_secs(3_600);

pub fn create_router(context: Arc<Context>) -> io::Result<Router> {
    let mut router = Router::new()
        .route("/v1/status", get(node::get_status))
        .route("/v1/chain", get(node::get_chain))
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
        });
    if !context.config.cors_origins.is_empty() {
        router = router.layer(create_cors_layer(&context.config.cors_origins)?);
    }
    Ok(router.with_state(context))
}

fn create_cors_layer(origins: &[String]) -> io::Result<CorsLayer> {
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
    Ok(CorsLayer::new()
        .allow_origin(allowed_origins)
        .allow_methods([Method::GET, Method::POST])
        .allow_headers([
            header::CONTENT_TYPE,
            HeaderName::from_static(stream::LAST_EVENT_ID),
        ])
        .max_age(CORS_PREFLIGHT_LIFETIME))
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
