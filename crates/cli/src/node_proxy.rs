//! Forwards requests and WebSockets to the nodes, so that a command's own routes share an origin
//! with the API.

use std::net::SocketAddr;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use axum::body::{Body, HttpBody, to_bytes};
use axum::extract::{ConnectInfo, Request};
use axum::http::header::AUTHORIZATION;
use axum::http::request::Parts;
use axum::http::{HeaderValue, StatusCode, Version};
use axum::response::{IntoResponse, Response};
use axum::routing::{MethodRouter, any};
use axum::serve::Listener;
use axum::{Json, Router};
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper::upgrade::OnUpgrade;
use hyper_rustls::{HttpsConnector, HttpsConnectorBuilder};
use hyper_util::client::legacy::Client;
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use meterchain_api::X_FORWARDED_FOR;
use meterchain_types::Hash;
use rustls::crypto::aws_lc_rs::default_provider;
use rustls::{ClientConfig, RootCertStore};
use rustls_platform_verifier::ConfigVerifierExt;
use serde_json::json;
use tokio::io::copy_bidirectional_with_sizes;
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{sleep, timeout};

use crate::options::Network;

const HEALTH_CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// For a health check, and for a new connection.
const NODE_TIMEOUT: Duration = Duration::from_secs(1);
/// A request leaves a node after this many unanswered health checks. It has no timeout of its own,
/// because it can wait for finality.
const FAILOVER_CHECK_COUNT: u32 = 2;
/// The same, if no other node answers.
const LAST_NODE_CHECK_COUNT: u32 = 15;
/// For a client's headers, including the idle time before them, and for its buffered body.
pub const REQUEST_TIMEOUT: Duration = Duration::from_secs(30);
/// A larger request body is not buffered, and so goes to only one node.
const MAX_REPEATABLE_BYTES: u64 = 64 << 10;
const SOCKET_BUFFER_BYTES: usize = 2 << 10;
const CHAIN_ID: &str = "meterchain-chain-id";
const ALLOW_STALE: &str = "meterchain-allow-stale";

struct Proxy {
    client: Client<HttpsConnector<HttpConnector>, Body>,
    chain_id: Hash,
    nodes: Vec<Upstream>,
}

struct Upstream {
    url: String,
    authorization: Option<HeaderValue>,
    is_ready: AtomicBool,
    /// How many health checks in a row got no answer.
    failed_check_count: AtomicU32,
}

impl Upstream {
    fn is_answering(&self) -> bool {
        self.failed_check_count.load(Ordering::Relaxed) == 0
    }

    async fn wait_for_failed_checks(&self, check_count: u32) {
        sleep(NODE_TIMEOUT).await;
        while self.failed_check_count.load(Ordering::Relaxed) < check_count {
            sleep(HEALTH_CHECK_INTERVAL).await;
        }
    }

    fn add_credentials(&self, mut request: Request) -> Request {
        if let Some(value) = &self.authorization {
            request.headers_mut().insert(AUTHORIZATION, value.clone());
        }
        request
    }
}

/// Returns a service that forwards each request to the first ready node of `network`. The server
/// must provide `ConnectInfo<SocketAddr>`.
pub async fn create_proxy(network: &Network) -> Result<MethodRouter> {
    let nodes = Vec::from_iter(network.client.nodes().iter().map(|node| Upstream {
        url: node.url().to_owned(),
        authorization: node.get_authorization(),
        failed_check_count: AtomicU32::new(0),
        is_ready: AtomicBool::new(node.url() == network.client.get_selected_node().url()),
    }));
    let proxy = Arc::new(Proxy::new(network.get_chain_id().await?, nodes)?);
    for index in 0..proxy.nodes.len() {
        tokio::spawn(check_health(Arc::downgrade(&proxy), index));
    }
    Ok(any(
        move |ConnectInfo(peer): ConnectInfo<SocketAddr>, request: Request| async move {
            (proxy.forward_request(peer, request).await)
                .map_err(|error| (StatusCode::BAD_GATEWAY, format!("{error:#}")))
        },
    ))
}

/// Serves `router` with `ConnectInfo<SocketAddr>`. Unlike `axum::serve`, it closes a connection that
/// sends no complete headers for `header_timeout`.
pub async fn serve_connections(
    mut listener: TcpListener,
    router: Router,
    header_timeout: Duration,
) {
    loop {
        let (mut stream, peer) = Listener::accept(&mut listener).await;
        set_nodelay(&mut stream);
        let router = TowerToHyperService::new(router.clone());
        let service = service_fn(move |mut request: Request<Incoming>| {
            request.extensions_mut().insert(ConnectInfo(peer));
            router.call(request)
        });
        let connection = http1::Builder::new()
            .timer(TokioTimer::new())
            .header_read_timeout(header_timeout)
            .serve_connection(TokioIo::new(stream), service);
        tokio::spawn(connection.with_upgrades());
    }
}

pub fn set_nodelay(stream: &mut TcpStream) {
    if let Err(error) = stream.set_nodelay(true) {
        tracing::debug!("cannot set TCP_NODELAY: {error}");
    }
}

async fn check_health(proxy: Weak<Proxy>, index: usize) {
    while let Some(proxy) = proxy.upgrade() {
        let node = &proxy.nodes[index];
        let check = async {
            let request = Request::get(format!("{}/health/ready", node.url))
                .header(CHAIN_ID, proxy.chain_id.to_string());
            let request = node.add_credentials(request.body(Body::empty())?);
            let response = proxy.client.request(request).await?;
            let status = response.status();
            to_bytes(Body::new(response.into_body()), usize::MAX).await?;
            anyhow::Ok(status == StatusCode::OK)
        };
        let (is_ready, failed_count) = match timeout(NODE_TIMEOUT, check).await {
            Ok(Ok(is_ready)) => (is_ready, 0),
            _ => (
                false,
                node.failed_check_count
                    .load(Ordering::Relaxed)
                    .saturating_add(1),
            ),
        };
        node.is_ready.store(is_ready, Ordering::Relaxed);
        node.failed_check_count
            .store(failed_count, Ordering::Relaxed);
        sleep(HEALTH_CHECK_INTERVAL).await;
    }
}

impl Proxy {
    fn new(chain_id: Hash, nodes: Vec<Upstream>) -> Result<Self> {
        let mut connector = HttpConnector::new();
        connector.set_nodelay(true);
        connector.set_connect_timeout(Some(NODE_TIMEOUT));
        connector.enforce_http(false);
        // Plain HTTP must work on a machine that has no root certificates.
        let tls_config = match nodes.iter().any(|node| node.url.starts_with("https:")) {
            true => ClientConfig::with_platform_verifier()
                .context("cannot load the system's root certificates")?,
            false => ClientConfig::builder_with_provider(Arc::new(default_provider()))
                .with_safe_default_protocol_versions()?
                .with_root_certificates(RootCertStore::empty())
                .with_no_client_auth(),
        };
        let connector = HttpsConnectorBuilder::new()
            .with_tls_config(tls_config)
            .https_or_http()
            .enable_http1()
            .wrap_connector(connector);
        Ok(Self {
            client: Client::builder(TokioExecutor::new()).build(connector),
            chain_id,
            nodes,
        })
    }

    /// Tries the ready nodes, and then the others, which may give a stale answer. It fails if a
    /// submission may have been admitted.
    async fn forward_request(&self, peer: SocketAddr, request: Request) -> Result<Response> {
        let (mut parts, body) = request.into_parts();
        let upgrade = parts.extensions.remove::<OnUpgrade>();
        let peer_text = HeaderValue::try_from(peer.ip().to_canonical().to_string())?;
        parts.headers.append(X_FORWARDED_FOR, peer_text);
        let chain_id = HeaderValue::try_from(self.chain_id.to_string())?;
        (parts.headers.entry(CHAIN_ID)).or_insert(chain_id);
        let bodies: Vec<Body> = match body.size_hint().upper() {
            Some(..=MAX_REPEATABLE_BYTES) => {
                let bytes = timeout(REQUEST_TIMEOUT, to_bytes(body, usize::MAX))
                    .await
                    .context("the request body did not arrive in time")??;
                Vec::from_iter(self.nodes.iter().map(|_| bytes.clone().into()))
            }
            _ => vec![body],
        };
        let (ready_nodes, mut other_nodes): (Vec<_>, Vec<_>) =
            (self.nodes.iter()).partition(|node| node.is_ready.load(Ordering::Relaxed));
        other_nodes.sort_by_cached_key(|node| !node.is_answering());
        let attempts = (ready_nodes.iter().map(|node| (node, false)))
            .chain(other_nodes.iter().map(|node| (node, true)));
        let mut last_response = None;
        for ((node, allows_stale), body) in attempts.zip(bodies) {
            let request = create_request(&parts, &node.url, allows_stale, body)?;
            let is_alternative = |other: &Upstream| other.url != node.url && other.is_answering();
            let check_count = match self.nodes.iter().any(is_alternative) {
                true => FAILOVER_CHECK_COUNT,
                false => LAST_NODE_CHECK_COUNT,
            };
            let result = tokio::select! {
                result = self.client.request(node.add_credentials(request)) => result,
                () = node.wait_for_failed_checks(check_count) => {
                    ensure!(!is_submission(&parts), "the node did not answer");
                    continue;
                }
            };
            match result {
                Ok(response) if is_node_unusable(&response, &parts) => {
                    last_response = Some(response.into_response());
                }
                Ok(mut response) => {
                    if response.status() == StatusCode::SWITCHING_PROTOCOLS {
                        let client = upgrade.context("the node upgraded an ordinary request")?;
                        tokio::spawn(connect_sockets(client, hyper::upgrade::on(&mut response)));
                    }
                    return Ok(response.into_response());
                }
                Err(error) if is_submission(&parts) && !error.is_connect() => {
                    return Err(error).context("the node did not answer");
                }
                Err(error) => tracing::debug!("cannot reach a node: {error}"),
            }
        }
        Ok(last_response.unwrap_or_else(|| {
            if !parts.uri.path().starts_with("/v1/") {
                let text = "No node is answering. Try again in a moment.";
                return (StatusCode::SERVICE_UNAVAILABLE, text).into_response();
            }
            let details = json!({ "is_unreachable": true });
            let message = "no node is reachable";
            let error =
                json!({ "code": "not_ready", "message": message, "retryable": true, "details": details });
            (StatusCode::SERVICE_UNAVAILABLE, Json(json!({ "error": error }))).into_response()
        }))
    }
}

/// The node is stale, overloaded, shutting down or on another chain, and has admitted nothing.
fn is_node_unusable(response: &Response<Incoming>, request: &Parts) -> bool {
    match response.status() {
        // The request's own chain answers `branch_abandoned` with this status.
        StatusCode::CONFLICT => {
            let [actual_id, expected_id] = [response.headers(), &request.headers].map(|headers| {
                headers
                    .get(CHAIN_ID)
                    .map(|id| id.as_bytes().to_ascii_lowercase())
            });
            actual_id != expected_id
        }
        status => status == StatusCode::SERVICE_UNAVAILABLE,
    }
}

/// One that was sent is not repeated: another node's refusal would tell the client that nothing was admitted.
fn is_submission(parts: &Parts) -> bool {
    parts.uri.path() == "/v1/transactions"
}

fn create_request(
    parts: &Parts,
    node_url: &str,
    allows_stale: bool,
    body: Body,
) -> Result<Request> {
    let target = parts.uri.path_and_query().map(|path| path.as_str());
    let target = target.filter(|path| path.starts_with('/'));
    let mut request = Request::builder()
        .method(&parts.method)
        .version(Version::HTTP_11)
        .uri(format!("{node_url}{}", target.unwrap_or("/")))
        .body(body)?;
    *request.headers_mut() = parts.headers.clone();
    if allows_stale {
        (request.headers_mut().entry(ALLOW_STALE)).or_insert(HeaderValue::from_static("true"));
    }
    Ok(request)
}

async fn connect_sockets(client: OnUpgrade, node: OnUpgrade) -> Result<()> {
    let (client, node) = tokio::try_join!(client, node)?;
    let (client, node) = (&mut TokioIo::new(client), &mut TokioIo::new(node));
    copy_bidirectional_with_sizes(client, node, SOCKET_BUFFER_BYTES, SOCKET_BUFFER_BYTES).await?;
    Ok(())
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;

    #[tokio::test]
    async fn only_another_chains_conflict_goes_to_a_stale_node() {
        let chain_id = Hash([1; 32]);
        for (node_chain_id, expected_status) in [
            (chain_id, StatusCode::CONFLICT),
            (Hash([2; 32]), StatusCode::OK),
        ] {
            let mut nodes = Vec::new();
            for status in [StatusCode::CONFLICT, StatusCode::OK] {
                let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
                nodes.push(Upstream {
                    url: format!("http://{}", listener.local_addr().unwrap()),
                    authorization: None,
                    is_ready: AtomicBool::new(status == StatusCode::CONFLICT),
                    failed_check_count: AtomicU32::new(0),
                });
                let response = (status, [(CHAIN_ID, node_chain_id.to_string())]);
                let router = Router::new().fallback(response);
                tokio::spawn(serve_connections(listener, router, REQUEST_TIMEOUT));
            }
            let proxy = Proxy::new(chain_id, nodes).unwrap();
            let request = Request::get("/v1/stream").body(Body::empty()).unwrap();
            let response = proxy.forward_request(([127, 0, 0, 1], 1).into(), request);
            assert_eq!(response.await.unwrap().status(), expected_status);
        }
    }

    #[tokio::test]
    async fn connection_without_complete_headers_is_closed() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        tokio::spawn(serve_connections(
            listener,
            Router::new(),
            Duration::from_millis(100),
        ));
        for request in ["", "GET /sign-up HTTP/1.1\r\n"] {
            let mut stream = TcpStream::connect(address).await.unwrap();
            let wait_for_close = async {
                stream.write_all(request.as_bytes()).await?;
                stream.read_to_end(&mut Vec::new()).await
            };
            assert!(
                timeout(Duration::from_secs(60), wait_for_close)
                    .await
                    .is_ok()
            );
        }
    }
}
