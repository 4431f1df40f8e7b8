//! What every request goes through before and after its route.

use std::net::IpAddr;
use std::sync::Arc;

use axum::body::{Body, HttpBody, to_bytes};
use axum::http::{Method, Request, header};
use axum::response::{IntoResponse, Response};
use axum::{BoxError, Router};
use meterchain_models::{Freshness, SOCKET_PATH};
use tower::ServiceExt;

use crate::caller::Caller;
use crate::context::Context;
use crate::error::{ApiError, ApiResult};
use crate::http::consistency::{Requirements, parse_requirements, wait_for_head, write_headers};
use crate::http::request_body::{ChunkSource, REQUEST_OVERHEAD_BYTES, RequestBody, discard_body};
use crate::http::request_scope::{RequestScope, ResponseFreshness};
use crate::http::routes::{TRANSACTIONS_PATH, answer_submission};
use crate::limits::{Connection, Lease, Resource, Work};
use crate::queries::final_head::FinalHead;
use crate::trusted_proxies::find_client_address;

/// The most that an HTTP/2 client can send before the node reads it.
pub const MAX_UNREAD_BYTES: u32 = 256 << 10;
/// A larger successful response is a static file, or counts against the memory limit by itself.
const MAX_UNLEASED_RESPONSE_BYTES: usize = 16 << 10;

/// Answers the requests of one connection.
pub struct Dispatcher {
    pub context: Arc<Context>,
    pub connection: Arc<Connection>,
    pub peer: IpAddr,
    pub router: Router,
}

impl Dispatcher {
    pub async fn dispatch_request(
        self: Arc<Self>,
        request: Request<impl ChunkSource<Error: Into<BoxError>>>,
    ) -> Response {
        let lease = self
            .connection
            .acquire_lease(Resource::Bytes, REQUEST_OVERHEAD_BYTES);
        let client = self.identify_client(&request);
        let requirements = self.check_request(&request, client);
        let is_submission =
            request.method() == Method::POST && request.uri().path() == TRANSACTIONS_PATH;
        let (mut response, freshness) = if is_submission
            && let Ok(Requirements {
                min_height,
                allows_stale,
            }) = requirements
            && (min_height == 0
                || min_height <= self.context.source.get_head().chain_state.header.height)
        {
            // Nearly all requests are these. The router would double their memory and their cost.
            let (uri, body) = (request.uri().clone(), request.into_body());
            let caller = Caller {
                context: self.context.clone(),
                connection: self.connection.clone(),
                client,
                allows_stale,
            };
            let answer = async {
                let body = RequestBody::receive(&self.context, &self.connection, body).await?;
                // A wait counts the request's memory itself.
                drop(lease);
                answer_submission(caller, uri, body).await
            };
            match answer.await {
                Ok(response) => (response, None),
                Err(error) => {
                    let lease =
                        (self.connection).acquire_lease(Resource::Bytes, REQUEST_OVERHEAD_BYTES);
                    (
                        Box::pin(lease_response(error.into_response(), lease)).await,
                        None,
                    )
                }
            }
        } else {
            Box::pin(self.route_request(request.map(Body::new), client, requirements, lease)).await
        };
        let freshness = (response.extensions_mut().remove().or(freshness))
            .unwrap_or_else(|| self.context.source.get_head().get_freshness());
        write_headers(&self.context, freshness, response.headers_mut());
        response
    }

    fn identify_client(&self, request: &Request<impl ChunkSource>) -> IpAddr {
        let proxies = &self.context.config.trusted_proxies;
        if !self.connection.is_from_proxy {
            return self.peer;
        }
        if self.connection.is_socket() {
            return self.connection.get_client();
        }
        let client = find_client_address(proxies, self.peer, request.headers());
        self.connection.set_client(client);
        client
    }

    fn check_request(
        &self,
        request: &Request<impl ChunkSource>,
        client: IpAddr,
    ) -> ApiResult<Requirements> {
        let (path, charge) = (
            request.uri().path(),
            (self.context.rates).charge_requests(client, &self.connection.request_window, 1),
        );
        // A player whose address is over its rate needs a socket to authenticate.
        if !(path == SOCKET_PATH && request.headers().contains_key(header::UPGRADE)) {
            charge?;
        }
        if let Some(work) = classify_work(path).filter(|_| !self.connection.is_admin) {
            self.context.load_shedder.admit_work(work)?;
        }
        let mut requirements = parse_requirements(&self.context, request.headers())?;
        // A socket has a parameter of its own, because browsers cannot set its headers.
        requirements.allows_stale |= !path.starts_with("/v1/") || path == SOCKET_PATH;
        // Commands identify a node, and learn that it is not ready, from these paths.
        let is_chain_data =
            path.starts_with("/v1/") && !["/v1/status", "/v1/chain", SOCKET_PATH].contains(&path);
        if is_chain_data
            && !self.connection.is_admin
            && self.context.source.get_head().get_health().may_be_abandoned
        {
            requirements.allows_stale = false;
        }
        if !requirements.allows_stale {
            self.context.source.get_head().check_fresh()?;
        }
        Ok(requirements)
    }

    /// Also returns the freshness of the head that the response was read from, if there is one.
    async fn route_request(
        self: &Arc<Self>,
        mut request: Request<Body>,
        client: IpAddr,
        requirements: ApiResult<Requirements>,
        mut lease: Lease,
    ) -> (Response, Option<Freshness>) {
        let header_bytes: usize = (request.headers().iter())
            .map(|(name, value)| name.as_str().len() + value.len())
            .sum();
        let uri_bytes = request
            .uri()
            .path_and_query()
            .map_or(0, |text| text.as_str().len());
        lease.add_amount(header_bytes + uri_bytes);
        let (response, freshness) =
            match (self.create_scope(request.body().size_hint().upper(), client, requirements))
                .await
            {
                Ok(scope) => {
                    // A transaction's status is read when its wait ends.
                    let is_wait = request.uri().path().starts_with(TRANSACTIONS_PATH);
                    let freshness = scope.freshness.clone();
                    request.extensions_mut().insert(scope);
                    if request.uri().path() == SOCKET_PATH {
                        request.extensions_mut().insert(self.clone());
                    }
                    let Ok(response) = self.router.clone().oneshot(request).await;
                    (response, freshness.take_recorded().filter(|_| !is_wait))
                }
                Err(error) => {
                    discard_body(&self.connection, request.into_body());
                    (error.into_response(), None)
                }
            };
        (lease_response(response, lease).await, freshness)
    }

    async fn create_scope(
        &self,
        max_body_bytes: Option<u64>,
        client: IpAddr,
        requirements: ApiResult<Requirements>,
    ) -> ApiResult<RequestScope> {
        let requirements = requirements?;
        let head = self
            .get_required_head(max_body_bytes, requirements.min_height)
            .await?;
        let freshness = ResponseFreshness::new(requirements.allows_stale);
        freshness.record_head(&head)?;
        Ok(RequestScope {
            context: self.context.clone(),
            connection: self.connection.clone(),
            head,
            client,
            requirements,
            freshness,
        })
    }

    async fn get_required_head(
        &self,
        max_body_bytes: Option<u64>,
        min_height: u64,
    ) -> ApiResult<Arc<FinalHead>> {
        let head = self.context.source.get_head();
        if head.chain_state.header.height >= min_height {
            return Ok(head);
        }
        drop(head);
        let unread_bytes = max_body_bytes
            .unwrap_or(u64::MAX)
            .min(MAX_UNREAD_BYTES.into());
        let _lease = self
            .connection
            .acquire_lease(Resource::Bytes, unread_bytes as usize);
        wait_for_head(&self.context, min_height).await
    }
}

/// Returns `None` for health checks, and for the status of a transaction that may have been accepted.
fn classify_work(path: &str) -> Option<Work> {
    match path {
        SOCKET_PATH => Some(Work::Socket),
        TRANSACTIONS_PATH => Some(Work::Submission),
        "/v1/status" => None,
        _ if path.starts_with(TRANSACTIONS_PATH) => None,
        _ => path.starts_with("/v1/").then_some(Work::Read),
    }
}

/// Keeps `lease` until `response` has been sent, unless it is a stream.
async fn lease_response(response: Response, mut lease: Lease) -> Response {
    if response.body().size_hint().exact().is_none() {
        return response;
    }
    let (parts, body) = response.into_parts();
    match to_bytes(body, usize::MAX).await {
        Ok(bytes) => {
            lease.add_amount(match parts.status.is_success() {
                true => bytes.len().min(MAX_UNLEASED_RESPONSE_BYTES),
                false => bytes.len(),
            });
            Response::from_parts(parts, Body::from(lease.attach_to(bytes)))
        }
        Err(error) => ApiError::internal(error).into_response(),
    }
}
