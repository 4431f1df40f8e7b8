//! Forwards HTTP requests to a node, so that a command's own routes share an origin with the API.

use anyhow::{Context, Result};
use axum::body::Body;
use axum::extract::Request;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use axum::routing::{MethodRouter, any};
use hyper_rustls::HttpsConnectorBuilder;
use hyper_util::client::legacy::Client;
use hyper_util::client::legacy::connect::{Connect, HttpConnector};
use hyper_util::rt::TokioExecutor;
use rustls::ClientConfig;
use rustls_platform_verifier::ConfigVerifierExt;
use tokio::net::TcpStream;

use crate::options::Network;

/// Returns a service that forwards each request to the selected node of `network`.
pub async fn create_proxy(network: &Network) -> Result<MethodRouter> {
    let node_url = network
        .client
        .request_any(|node| async { Ok(node.url().to_owned()) })
        .await?;
    let mut connector = HttpConnector::new();
    connector.set_nodelay(true);
    // Plain HTTP must work on a machine that has no root certificates.
    if !node_url.starts_with("https:") {
        return Ok(create_router(connector, node_url));
    }
    connector.enforce_http(false);
    let tls_config = ClientConfig::with_platform_verifier()
        .context("cannot load the system's root certificates")?;
    let connector = HttpsConnectorBuilder::new()
        .with_tls_config(tls_config)
        .https_only()
        .enable_http1()
        .wrap_connector(connector);
    Ok(create_router(connector, node_url))
}

fn create_router(
    connector: impl Connect + Clone + Send + Sync + 'static,
    node_url: String,
) -> MethodRouter {
    let client = Client::builder(TokioExecutor::new()).build(connector);
    any(move |request: Request| async move {
        forward_request(&client, &node_url, request)
            .await
            .map_err(|error| (StatusCode::BAD_GATEWAY, format!("{error:#}")))
    })
}

pub fn set_nodelay(stream: &mut TcpStream) {
    if let Err(error) = stream.set_nodelay(true) {
        tracing::debug!("cannot set TCP_NODELAY: {error}");
    }
}

async fn forward_request(
    client: &Client<impl Connect + Clone + Send + Sync + 'static, Body>,
    node_url: &str,
    mut request: Request,
) -> Result<Response> {
    let target = request.uri().path_and_query().map(|path| path.as_str());
    let target = target.filter(|path| path.starts_with('/'));
    *request.uri_mut() = format!("{node_url}{}", target.unwrap_or("/")).parse()?;
    let response = client.request(request).await;
    Ok(response
        .with_context(|| format!("cannot reach {node_url}"))?
        .into_response())
}
