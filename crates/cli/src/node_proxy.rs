//! Forwards HTTP requests to a node, so that a command's own routes share an origin with the API.

use anyhow::{Context, Result};
use axum::body::Body;
use axum::extract::Request;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use axum::routing::{MethodRouter, any};
use hyper_util::client::legacy::{Client, connect::HttpConnector};
use hyper_util::rt::TokioExecutor;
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
    let client = Client::builder(TokioExecutor::new()).build(connector);
    Ok(any(move |request: Request| async move {
        forward_request(&client, &node_url, request)
            .await
            .map_err(|error| (StatusCode::BAD_GATEWAY, format!("{error:#}")))
    }))
}

pub fn set_nodelay(stream: &mut TcpStream) {
    if let Err(error) = stream.set_nodelay(true) {
        tracing::debug!("cannot set TCP_NODELAY: {error}");
    }
}

async fn forward_request(
    client: &Client<HttpConnector, Body>,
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
