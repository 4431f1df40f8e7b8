//! The handshake of the WebSocket API.

use std::sync::Arc;

use axum::Extension;
use axum::body::Body;
use axum::extract::Request;
use axum::http::{HeaderMap, StatusCode, header};
use axum::response::Response;
use meterchain_models::{ReceiptDetail, SOCKET_PATH, schema};
use meterchain_types::Hash;
use serde::Deserialize;
use tokio_tungstenite::tungstenite::handshake::server::create_response_with_body;
use utoipa::IntoParams;

use super::is_origin_allowed;
use crate::caller::Caller;
use crate::error::{ApiError, ApiResult};
use crate::http::consistency::{check_chain_id, wait_for_head};
use crate::http::dispatch::Dispatcher;
use crate::http::extract::Query;
use crate::http::request_scope::RequestScope;
use crate::http::socket::serve_socket;
use crate::queries::branch_check::check_incarnation;

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct SocketOptions {
    /// A node of another chain answers `wrong_chain`.
    #[param(value_type = Option<schema::Hash>)]
    chain_id: Option<Hash>,
    /// The highest final height that the client has seen. The node waits up to 1 s for it.
    min_height: Option<u64>,
    /// The incarnation in which it saw that height.
    incarnation: Option<u32>,
    receipts: Option<ReceiptDetail>,
    /// Accept and keep the connection while the node is stale.
    allow_stale: Option<bool>,
}

/// A WebSocket that carries transactions, `ClientMessage` and `ServerMessage`
#[utoipa::path(
    get,
    path = SOCKET_PATH,
    operation_id = "openSocket",
    params(SocketOptions),
    responses((
        status = SWITCHING_PROTOCOLS,
        description = "`docs/reference/websocket.md` describes the protocol."
    ))
)]
pub async fn open_socket(
    scope: RequestScope,
    Query(options): Query<SocketOptions>,
    Extension(dispatcher): Extension<Arc<Dispatcher>>,
    mut request: Request,
) -> ApiResult<Response> {
    let mut caller = scope.into_caller();
    caller.allows_stale = options.allow_stale.unwrap_or_default();
    let response = create_response_with_body(&request, Body::empty)
        .map_err(|error| ApiError::malformed(format!("expected a WebSocket handshake: {error}")))?;
    let context = &caller.context;
    check_origin(&caller, request.headers())?;
    check_chain_id(context, options.chain_id)?;
    context.check_not_draining()?;
    context.source.get_head().check_caught_up()?;
    caller.check_availability()?;
    let min_height = options.min_height.unwrap_or(0);
    if let Some(incarnation) = options.incarnation {
        check_incarnation(&context.source.get_head(), incarnation, min_height)?;
    }
    wait_for_head(context, min_height).await?;

    let connection = caller.connection.clone();
    connection.upgrade_to_socket()?;
    let (upgrade, detail) = (hyper::upgrade::on(&mut request), options.receipts);
    let session = serve_socket(
        caller,
        dispatcher,
        upgrade,
        detail.unwrap_or_default(),
        min_height,
    );
    connection.replace_task(tokio::spawn(session).abort_handle());
    Ok(response)
}

/// A browser lets any page open a WebSocket, so the node itself applies `cors_origins`.
fn check_origin(caller: &Caller, headers: &HeaderMap) -> ApiResult<()> {
    let Some(origin) = headers.get(header::ORIGIN) else {
        return Ok(());
    };
    let config = &caller.context.config;
    // A page cannot set this header, so it needs no trusted proxy.
    let has_tls = match headers.get("x-forwarded-proto") {
        Some(scheme) => scheme == "https" || scheme == "wss",
        None => config.tls_certificate_file.is_some() && !caller.connection.is_admin,
    };
    let authority = (origin.to_str().ok().and_then(|text| text.split_once("://")))
        .filter(|(scheme, _)| !has_tls || *scheme == "https")
        .map(|(_, authority)| authority);
    let host = (headers.get(header::HOST)).and_then(|value| value.to_str().ok());
    let is_same_origin =
        (authority.zip(host)).is_some_and(|(authority, host)| authority.eq_ignore_ascii_case(host));
    if is_same_origin || is_origin_allowed(&config.cors_origins, origin) {
        return Ok(());
    }
    Err(ApiError::new(
        StatusCode::FORBIDDEN,
        "origin_not_allowed",
        format!("origin {origin:?} is neither the request's own nor in api.cors_origins"),
    ))
}
