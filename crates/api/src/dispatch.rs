//! What every request goes through before and after its route.

use std::sync::Arc;

use axum::Router;
use axum::body::{Body, HttpBody, to_bytes};
use axum::http::{Method, Request};
use axum::response::{IntoResponse, Response};
use hyper::body::Incoming;
use meterchain_models::Freshness;
use tower::ServiceExt;

use crate::certified_blocks::wait_for_receipt_state;
use crate::consistency::{check_requirements, wait_for_head, write_headers};
use crate::context::Context;
use crate::error::{ApiError, ApiResult};
use crate::final_head::FinalHead;
use crate::limits::{Connection, Lease, Resource};
use crate::request_body::{REQUEST_OVERHEAD_BYTES, RequestBody, discard_body};
use crate::request_scope::RequestScope;
use crate::routes::{TRANSACTIONS_PATH, answer_submission};

/// The most that an HTTP/2 client can send before the node reads it.
pub const MAX_UNREAD_BYTES: u32 = 256 << 10;
/// A larger successful response is a static file, or counts against the memory limit by itself.
const MAX_UNLEASED_RESPONSE_BYTES: usize = 16 << 10;

/// Answers the requests of one connection.
pub struct Dispatcher {
    pub context: Arc<Context>,
    pub connection: Arc<Connection>,
    pub router: Router,
}

impl Dispatcher {
    pub async fn dispatch_request(self: Arc<Self>, request: Request<Incoming>) -> Response {
        let lease = self
            .connection
            .acquire_lease(Resource::Bytes, REQUEST_OVERHEAD_BYTES);
        let min_height = (self
            .context
            .rates
            .charge_requests(self.connection.client, 1))
        .and_then(|()| check_requirements(&self.context, request.headers()));
        let is_submission =
            request.method() == Method::POST && request.uri().path() == TRANSACTIONS_PATH;
        let (mut response, freshness) = if is_submission && matches!(min_height, Ok(0)) {
            // Nearly all requests are these. The router would double their memory and their cost.
            let (uri, body) = (request.uri().clone(), request.into_body());
            let answer = async {
                let body = RequestBody::receive(&self.context, &self.connection, body).await?;
                answer_submission(&self.context, &self.connection, uri, body).await
            };
            match answer.await {
                Ok(response) => (response, None),
                Err(error) => (
                    Box::pin(lease_response(error.into_response(), lease)).await,
                    None,
                ),
            }
        } else {
            Box::pin(self.route_request(request, min_height, lease)).await
        };
        let freshness = freshness.unwrap_or_else(|| {
            // A receipt can be above the head. The order of these reads cannot miss its height.
            let receipt_height =
                (self.context.certified_blocks).get_receipt_height(self.connection.client);
            let mut freshness = self.context.get_head().get_freshness();
            freshness.height = freshness.height.max(receipt_height);
            freshness
        });
        write_headers(&self.context, freshness, response.headers_mut());
        response
    }

    /// Also returns the freshness of the head that the response was read from, if there is one.
    async fn route_request(
        &self,
        mut request: Request<Incoming>,
        min_height: ApiResult<u64>,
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
        let path = request.uri().path();
        let reads_state = path.starts_with("/v1/") && !path.starts_with(TRANSACTIONS_PATH);
        let (response, freshness) = match self
            .get_required_head(request.body(), min_height, reads_state)
            .await
        {
            Ok(head) => {
                // A transaction's status is read when its wait ends.
                let is_wait = request.uri().path().starts_with(TRANSACTIONS_PATH);
                let freshness = (!is_wait).then(|| head.get_freshness());
                let (context, connection) = (self.context.clone(), self.connection.clone());
                request.extensions_mut().insert(RequestScope {
                    context,
                    connection,
                    head,
                });
                let Ok(response) = self.router.clone().oneshot(request).await;
                (response, freshness)
            }
            Err(error) => {
                discard_body(&self.connection, request.into_body());
                (error.into_response(), None)
            }
        };
        (lease_response(response, lease).await, freshness)
    }

    async fn get_required_head(
        &self,
        body: &Incoming,
        min_height: ApiResult<u64>,
        reads_state: bool,
    ) -> ApiResult<Arc<FinalHead>> {
        let (min_height, client) = (min_height?, self.connection.client);
        let receipt_height = match reads_state {
            true => self.context.certified_blocks.get_receipt_height(client),
            false => 0,
        };
        // A client that names a height can move to another node, so it gets the shorter timeout.
        let needs_receipt_state = min_height == 0 && receipt_height > 0;
        let (head, min_height) = (self.context.get_head(), min_height.max(receipt_height));
        if head.chain_state.header.height >= min_height {
            return Ok(head);
        }
        drop(head);
        let unread_bytes = body
            .size_hint()
            .upper()
            .unwrap_or(u64::MAX)
            .min(MAX_UNREAD_BYTES.into());
        let _lease = self
            .connection
            .acquire_lease(Resource::Bytes, unread_bytes as usize);
        if needs_receipt_state {
            wait_for_receipt_state(&self.context, client).await;
        }
        wait_for_head(&self.context, min_height).await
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
