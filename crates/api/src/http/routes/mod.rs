//! The routing table, from which `openapi.json` is generated. It omits the web pages.

mod account_history;
mod accounts;
mod blocks;
mod calls;
mod changes;
mod contracts;
mod epochs;
mod history_cursor;
mod keys;
mod metrics;
mod node;
mod openapi;
mod parameters;
mod proof;
mod rows;
mod scheduled_calls;
mod simulate;
mod snapshots;
mod socket;
mod stream;
mod tickets;
mod transactions;
mod web;

use std::io;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use axum::Router;
use axum::http::{HeaderValue, Method, StatusCode, Uri, header};
use axum::middleware::{from_fn, from_fn_with_state};
use axum::routing::get;
use tower_http::cors::{AllowOrigin, CorsLayer};
use utoipa::OpenApi;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

pub use self::transactions::{TRANSACTIONS_PATH, answer_submission};
use crate::error::ApiError;
use crate::http::consistency::{
    AGE_MS, ALLOW_STALE, CHAIN_ID, EPOCH, HEIGHT, INCARNATION, MIN_HEIGHT, PROTOCOL_VERSION,
    REFUSAL_HEIGHT, SLOT, STALE,
};
use crate::http::gateway_routing::{VERIFIED, route_request};
use crate::link::{LINK_PATH, open_link};
use crate::payload::JSON;

const CORS_PREFLIGHT_LIFETIME: Duration = Duration::from_secs(3_600);

fn list_routes() -> OpenApiRouter {
    OpenApiRouter::with_openapi(openapi::BaseDocument::openapi())
        .routes(routes!(node::get_status))
        .routes(routes!(node::get_chain))
        .routes(routes!(node::get_readiness))
        .routes(routes!(metrics::get_metrics))
        .routes(routes!(epochs::get_epoch))
        .routes(routes!(epochs::list_producers))
        .routes(routes!(transactions::submit_transactions))
        .routes(routes!(transactions::get_transaction))
        .routes(routes!(calls::get_call))
        .routes(routes!(calls::list_owed))
        .routes(routes!(simulate::simulate_transaction))
        .routes(routes!(blocks::list_headers))
        .routes(routes!(blocks::get_block))
        .routes(routes!(blocks::get_raw_block))
        .routes(routes!(changes::get_changes))
        .routes(routes!(snapshots::get_lineage))
        .routes(routes!(snapshots::get_manifest))
        .routes(routes!(snapshots::get_part))
        .routes(routes!(snapshots::get_archived_manifest))
        .routes(routes!(snapshots::get_archived_part))
        .routes(routes!(socket::open_socket))
        .routes(routes!(stream::stream_blocks))
        .routes(routes!(accounts::get_account))
        .routes(routes!(keys::list_key_holders))
        .routes(routes!(account_history::list_history))
        .routes(routes!(account_history::get_totals))
        .routes(routes!(account_history::list_topic_history))
        .routes(routes!(contracts::list_contracts))
        .routes(routes!(contracts::get_contract))
        .routes(routes!(contracts::get_abi))
        .routes(routes!(contracts::get_code))
        .routes(routes!(scheduled_calls::list_calls))
        .routes(routes!(tickets::list_tickets))
        .routes(routes!(rows::list_rows))
        .routes(routes!(rows::get_row))
}

pub fn create_router(is_gateway: bool) -> Router {
    static DOCUMENT: LazyLock<String> =
        LazyLock::new(|| openapi::render_document(list_routes().into_openapi()));
    let (router, document) = list_routes().split_for_parts();
    let parameters = Arc::new(parameters::list_query_parameters(&document));
    let router = match is_gateway {
        true => router.route_layer(from_fn(route_request)),
        false => router,
    };
    router
        .route_layer(from_fn_with_state(
            parameters,
            parameters::refuse_unknown_parameters,
        ))
        .route(
            "/openapi.json",
            get(async || ([(header::CONTENT_TYPE, JSON)], DOCUMENT.as_str())),
        )
        .route(LINK_PATH, get(open_link))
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
}

/// Fails if an entry of `api.cors_origins` is invalid.
pub fn check_cors_origins(origins: &[String]) -> io::Result<()> {
    create_cors_layer(origins).map(drop)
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
                INCARNATION,
                ALLOW_STALE,
            ])
            .expose_headers([
                CHAIN_ID,
                HEIGHT,
                SLOT,
                EPOCH,
                INCARNATION,
                PROTOCOL_VERSION,
                REFUSAL_HEIGHT,
                STALE,
                AGE_MS,
                VERIFIED,
                header::RETRY_AFTER,
            ])
            .max_age(CORS_PREFLIGHT_LIFETIME),
    ))
}

/// Returns whether `origins`, which have the form of `api.cors_origins`, include `origin`.
fn is_origin_allowed(origins: &[String], origin: &HeaderValue) -> bool {
    (origins.iter())
        .any(|text| text == "*" || parse_origin(text).is_ok_and(|value| value == origin))
}

/// Converts `origin` to the form that browsers send: lowercase, without a default port or a
/// trailing slash.
fn parse_origin(origin: &str) -> io::Result<HeaderValue> {
    let normalize = |uri: Uri| {
        let text = format!("{}://{}", uri.scheme()?, uri.authority()?).to_lowercase();
        let without_port = match text.split_once(':')?.0 {
            "https" => text.strip_suffix(":443"),
            "http" => text.strip_suffix(":80"),
            _ => None,
        };
        without_port.unwrap_or(&text).parse().ok()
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
