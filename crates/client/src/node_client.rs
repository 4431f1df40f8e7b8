//! Requests to one node.

use std::future::ready;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use bytes::Bytes;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use meterchain_abi::Abi;
use meterchain_models::SOCKET_PATH;
use meterchain_types::{FinalBlock, Name, SignedTransaction, decode};
use reqwest::RequestBuilder;
use reqwest::header::CONTENT_TYPE;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use sse_stream::SseByteStream;
use tokio::time::timeout;

use crate::consistency::{ChainView, Consistency};
use crate::node_url::{NodeUrl, RequestUrl};
use crate::prefetch::{reserve_bytes, wait_until_oldest};
use crate::{
    ATTEMPTS_PER_URL, ApiError, ClientError, HeaderPage, HeaderSummary, NodeStatus, Socket,
    TransactionResult,
};

/// The most transactions that one request may carry.
pub const MAX_BATCH_SIZE: usize = 1_000;
const MAX_PAGE_SIZE: u64 = 1_000;
const DEFAULT_TIMEOUT: Duration = Duration::from_secs(20);
const STATUS_TIMEOUT: Duration = Duration::from_secs(5);
const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);

/// The HTTP version of a connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Protocol {
    /// HTTP/1.1, with one connection per request in progress.
    Http1,
    /// HTTP/2, with all requests on one connection.
    Http2,
}

/// A client of one node. Clones share their connections.
#[derive(Clone, Debug)]
pub struct NodeClient {
    url: String,
    request_url: RequestUrl,
    http: reqwest::Client,
    timeout: Duration,
    view: Arc<ChainView>,
    consistency: Consistency,
}

impl NodeClient {
    /// Creates an HTTP/1.1 client for `url`, in which `http://` is optional.
    pub fn new(url: &str) -> Result<Self, ClientError> {
        Self::with_view(url, Arc::default())
    }

    pub(crate) fn with_view(url: &str, view: Arc<ChainView>) -> Result<Self, ClientError> {
        let NodeUrl {
            public: url,
            with_credentials: request_url,
        } = NodeUrl::parse(url)?;
        Ok(Self {
            http: create_http_client(&url, Protocol::Http1).map_err(|source| {
                ClientError::Transport {
                    url: url.clone(),
                    source,
                }
            })?,
            url,
            request_url,
            timeout: DEFAULT_TIMEOUT,
            view,
            consistency: Consistency::Unconstrained,
        })
    }

    pub(crate) fn with_consistency(&self, consistency: Consistency) -> Self {
        Self {
            consistency,
            ..self.clone()
        }
    }

    /// Returns a client of the same node that shares no connection with this one.
    pub fn with_new_connection(&self, protocol: Protocol) -> Self {
        Self {
            http: create_http_client(&self.url, protocol).unwrap_or_else(|_| self.http.clone()),
            ..self.clone()
        }
    }

    /// Returns a client whose requests fail after `timeout`.
    pub fn with_timeout(&self, timeout: Duration) -> Self {
        Self {
            timeout,
            ..self.clone()
        }
    }

    /// Returns the node's URL, without credentials and without a trailing slash.
    pub fn url(&self) -> &str {
        &self.url
    }

    /// Returns the `Authorization` header for the credentials in the node's URL, if it has any.
    pub fn get_authorization(&self) -> Option<reqwest::header::HeaderValue> {
        let request = self
            .http
            .get(self.request_url.join_path("/"))
            .build()
            .ok()?;
        request
            .headers()
            .get(reqwest::header::AUTHORIZATION)
            .cloned()
    }

    /// Returns the response body of `GET path`. The timeout applies to the headers and to each part of
    /// the body, so a download succeeds on any link that makes progress.
    pub async fn get_bytes(&self, path: &str) -> Result<Bytes, ClientError> {
        loop {
            match self.download_within_limit(path).await? {
                Some(body) => return Ok(body),
                None => wait_until_oldest().await,
            }
        }
    }

    /// Returns `None` if a [`Prefetcher`](crate::Prefetcher) has no room for the body.
    async fn download_within_limit(&self, path: &str) -> Result<Option<Bytes>, ClientError> {
        let report_timeout = |_| ClientError::Timeout {
            url: self.url.clone(),
            timeout: self.timeout,
        };
        let request = self.open_response(self.http.get(self.request_url.join_path(path)));
        let mut response = timeout(self.timeout, request)
            .await
            .map_err(report_timeout)??;
        let mut body = Vec::new();
        while let Some(chunk) = (timeout(self.timeout, response.chunk()).await)
            .map_err(report_timeout)?
            .map_err(|error| self.create_transport_error(error))?
        {
            if !reserve_bytes(body.len(), chunk.len()) {
                return Ok(None);
            }
            body.extend_from_slice(&chunk);
        }
        Ok(Some(body.into()))
    }

    /// Like [`Self::get_json`], with the timeout of [`Self::get_bytes`], for a large response.
    pub async fn download_json<T: DeserializeOwned>(&self, path: &str) -> Result<T, ClientError> {
        self.parse_json(&self.get_bytes(path).await?)
    }

    /// Returns the parsed response of `GET path`.
    pub async fn get_json<T: DeserializeOwned>(&self, path: &str) -> Result<T, ClientError> {
        let request = self.http.get(self.request_url.join_path(path));
        self.parse_json(&self.send_request(request).await?)
    }

    /// Sends the JSON text `body` and returns the parsed response.
    pub async fn post_json<T: DeserializeOwned>(
        &self,
        path: &str,
        body: Bytes,
    ) -> Result<T, ClientError> {
        let request = self
            .http
            .post(self.request_url.join_path(path))
            .header(CONTENT_TYPE, "application/json")
            .body(body);
        self.parse_json(&self.send_request(request).await?)
    }

    /// Returns the node's readiness and latest final block.
    pub async fn get_status(&self) -> Result<NodeStatus, ClientError> {
        self.with_timeout(self.timeout.min(STATUS_TIMEOUT))
            .get_json("/v1/status")
            .await
    }

    /// Returns the node's status. Fails if its client has another chain.
    pub async fn identify_chain(&self) -> Result<NodeStatus, ClientError> {
        let status = self.get_status().await?;
        if self.view.get_chain_id().is_some() {
            self.view.check_chain_id(&self.url, status.chain_id)?;
        }
        Ok(status)
    }

    /// Returns the ABI of the active version of `contract`.
    pub async fn get_abi(&self, contract: Name) -> Result<Abi, ClientError> {
        Abi::from_json(
            self.get_bytes(&format!("/v1/contracts/{contract}/abi"))
                .await?,
        )
        .map_err(|error| self.create_response_error(error))
    }

    /// Returns the final block at `height` with its certificate, both unverified.
    pub async fn get_final_block(&self, height: u64) -> Result<FinalBlock, ClientError> {
        // A final block does not change, so a stale node serves it as well as any other.
        let node = self.with_consistency(match self.consistency {
            Consistency::Fresh => Consistency::Monotonic,
            consistency => consistency,
        });
        decode(&node.get_bytes(&format!("/v1/blocks/{height}/raw")).await?)
            .map_err(|error| self.create_response_error(error))
    }

    /// Returns the headers of the part of `heights` that the node stores.
    pub async fn list_headers(
        &self,
        heights: RangeInclusive<u64>,
    ) -> Result<Vec<HeaderSummary>, ClientError> {
        let stored: HeaderPage = self.get_json("/v1/blocks?limit=1").await?;
        let last_height = stored.final_height.min(*heights.end());
        let mut headers = Vec::new();
        for height in (stored.first_height.max(*heights.start())..=last_height)
            .step_by(MAX_PAGE_SIZE as usize)
        {
            let limit = (last_height - height).min(MAX_PAGE_SIZE - 1) + 1;
            let path = format!("/v1/blocks?from_height={height}&limit={limit}");
            let mut attempts = 1..ATTEMPTS_PER_URL;
            let page: HeaderPage = loop {
                match self.get_json(&path).await {
                    Err(error) if error.is_data_unavailable() && attempts.next().is_some() => {}
                    result => break result?,
                }
            };
            if !page
                .blocks
                .iter()
                .map(|header| header.height)
                .eq(height..=height + (limit - 1))
            {
                return Err(self.create_response_error(format!(
                    "expected {limit} consecutive headers from height {height}"
                )));
            }
            headers.extend(page.blocks);
        }
        Ok(headers)
    }

    /// Submits `transactions` once, with a `query` such as `wait=final`, and returns a result for each.
    pub async fn submit_batch<R: DeserializeOwned>(
        &self,
        transactions: &[&SignedTransaction],
        query: &str,
    ) -> Result<Vec<TransactionResult<R>>, ClientError> {
        #[derive(Deserialize)]
        struct Response<R> {
            results: Vec<TransactionResult<R>>,
        }
        let Response { results } = self
            .with_consistency(match self.consistency {
                Consistency::Unconstrained => Consistency::Submission,
                consistency => consistency,
            })
            .post_json(
                &format!("/v1/transactions?{query}"),
                encode_batch(transactions),
            )
            .await?;
        if results.len() != transactions.len() {
            return Err(self.create_response_error(format!(
                "expected {} results, got {}",
                transactions.len(),
                results.len()
            )));
        }
        Ok(results)
    }

    /// Yields the headers at `heights` as the node makes them final. The stream has no timeout.
    pub async fn stream_headers(
        &self,
        heights: RangeInclusive<u64>,
    ) -> Result<impl Stream<Item = Result<HeaderSummary, ClientError>>, ClientError> {
        let (from_height, to_height) = heights.into_inner();
        let query = format!("from_height={from_height}&to_height={to_height}&receipts=none");
        let response = self
            .open_response(
                self.http
                    .get(self.request_url.join_path(&format!("/v1/stream?{query}"))),
            )
            .await?;
        let chunks = stream::unfold(response, async |mut response| {
            Some((response.chunk().await.transpose()?, response))
        });
        let events = SseByteStream::new(chunks).try_filter_map(|event| {
            let message = event.event.zip(event.data);
            ready(Ok(message.filter(|(name, _)| name != "status")))
        });
        Ok(events.map(|event| match event {
            Ok((name, data)) if name == "block" => self.parse_json(data.as_bytes()),
            Ok((_, data)) => Err(self.create_response_error(data)),
            Err(error) => Err(self.create_response_error(error)),
        }))
    }

    /// Opens a WebSocket with `query`, such as `receipts=brief`.
    pub async fn open_socket(&self, query: &str) -> Result<Socket, ClientError> {
        let url = (self.request_url).join_path(&format!("{SOCKET_PATH}?{query}"));
        let request = Socket::add_upgrade_headers(self.http.get(url));
        let response = self.open_response(request.timeout(self.timeout)).await?;
        let stream =
            (response.upgrade().await).map_err(|error| self.create_transport_error(error))?;
        Ok(Socket::new(self.clone(), stream).await)
    }

    async fn send_request(&self, request: RequestBuilder) -> Result<Bytes, ClientError> {
        let response = self.open_response(request.timeout(self.timeout)).await?;
        response
            .bytes()
            .await
            .map_err(|error| self.create_transport_error(error))
    }

    /// Returns a response with a success status, before its body is read.
    async fn open_response(
        &self,
        request: RequestBuilder,
    ) -> Result<reqwest::Response, ClientError> {
        #[derive(Deserialize)]
        struct Failure {
            error: ApiError,
        }
        let convert_error = |error| self.create_transport_error(error);
        let (incarnation, repetition) = (self.view.get_branch().incarnation, request.try_clone());
        let send_request = async |request| {
            let request = self.view.add_headers(request, self.consistency);
            let response = request.send().await.map_err(convert_error)?;
            (self.view).check_headers(&self.url, response.headers(), self.consistency)?;
            Ok::<_, ClientError>(response)
        };
        let mut response = send_request(request).await?;
        // The node has refused a minimum height of an abandoned branch, which the view has now dropped.
        if response.status() == reqwest::StatusCode::CONFLICT
            && self.view.get_branch().incarnation > incarnation
            && let Some(request) = repetition
        {
            response = send_request(request).await?;
        }
        let status = response.status();
        if status.is_success() || status == reqwest::StatusCode::SWITCHING_PROTOCOLS {
            return Ok(response);
        }
        let body = response.bytes().await.map_err(convert_error)?;
        Err(match serde_json::from_slice(&body) {
            Ok(Failure { error }) => ClientError::Api {
                status: status.as_u16(),
                error,
            },
            Err(_) if (502..=504).contains(&status.as_u16()) => ClientError::Gateway {
                url: self.url.clone(),
                status: status.as_u16(),
            },
            Err(_) => self.create_response_error(format!("HTTP status {status}")),
        })
    }

    pub(crate) fn parse_json<T: DeserializeOwned>(&self, body: &[u8]) -> Result<T, ClientError> {
        serde_json::from_slice(body).map_err(|error| self.create_response_error(error))
    }

    fn create_transport_error(&self, source: reqwest::Error) -> ClientError {
        ClientError::Transport {
            url: self.url.clone(),
            source: source.without_url(),
        }
    }

    /// Returns the error for a page that lacks blocks, after which a client tries other nodes.
    pub fn create_history_error(&self, message: &str) -> ClientError {
        ClientError::Api {
            status: 410,
            error: ApiError {
                code: "history_unavailable".into(),
                message: format!("{}: {message}", self.url),
                retryable: false,
                details: Default::default(),
            },
        }
    }

    /// Returns the error for an unusable response, after which a client tries another node.
    pub fn create_response_error(&self, reason: impl ToString) -> ClientError {
        ClientError::InvalidResponse {
            url: self.url.clone(),
            reason: reason.to_string(),
        }
    }
}

/// For `https`, it trusts the system's certificates, or those of `SSL_CERT_FILE`.
fn create_http_client(url: &str, protocol: Protocol) -> reqwest::Result<reqwest::Client> {
    // Nodes are on the local network, which a proxy from the environment cannot reach.
    let builder = reqwest::Client::builder()
        .no_proxy()
        .connect_timeout(CONNECT_TIMEOUT)
        .redirect(reqwest::redirect::Policy::none());
    let builder = match protocol {
        Protocol::Http1 => builder.http1_only(),
        Protocol::Http2 => builder.http2_prior_knowledge(),
    };
    // Loading certificates takes milliseconds, and fails on a machine that has none.
    match url.starts_with("https:") {
        true => builder.build(),
        false => builder.tls_certs_only([]).build(),
    }
}

/// Returns `transaction` as the API takes it: base64 of the canonical encoding.
pub fn encode_transaction(transaction: &SignedTransaction) -> String {
    STANDARD.encode(transaction.as_bytes())
}

fn encode_batch(transactions: &[&SignedTransaction]) -> Bytes {
    #[derive(serde::Serialize)]
    struct Request {
        transactions: Vec<String>,
    }
    let request = Request {
        transactions: transactions
            .iter()
            .copied()
            .map(encode_transaction)
            .collect(),
    };
    serde_json::to_vec(&request)
        .expect("strings serialize as JSON")
        .into()
}
