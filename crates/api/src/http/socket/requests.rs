//! Answers HTTP requests that arrive on a socket, whose account's limits they then have.

use std::sync::Arc;

use axum::body::{Body, HttpBody, to_bytes};
use axum::http::{Method, Request};
use axum::response::{IntoResponse, Response};
use meterchain_models::{ResponseHeaders, ServerMessage, SocketRequest, SocketResponse};
use parking_lot::Mutex;

use super::channel::Channel;
use crate::delivery::Inbox;
use crate::error::{ApiError, ApiResult};
use crate::http::consistency::MIN_HEIGHT;
use crate::http::dispatch::Dispatcher;
use crate::limits::{Lease, Resource};
use crate::payload::append_json;

/// The socket is not read while this many are unanswered.
const MAX_OPEN_REQUEST_COUNT: usize = 64;

type Responses = Mutex<Vec<(Vec<u8>, Lease)>>;

pub struct Requests {
    dispatcher: Arc<Dispatcher>,
    open_count: usize,
    responses: Arc<Responses>,
}

impl Requests {
    pub fn new(dispatcher: Arc<Dispatcher>) -> Self {
        Self {
            dispatcher,
            open_count: 0,
            responses: Arc::default(),
        }
    }

    pub fn is_full(&self) -> bool {
        self.open_count >= MAX_OPEN_REQUEST_COUNT
    }

    pub fn queue_responses(&mut self, channel: &mut Channel) {
        if self.open_count > 0 {
            for (text, _lease) in std::mem::take(&mut *self.responses.lock()) {
                channel.queue_text(&text, true);
                self.open_count -= 1;
            }
        }
    }

    /// Signals `inbox` when the response can be queued. The dispatcher charges the request.
    pub fn start_request(
        &mut self,
        inbox: &Arc<Inbox>,
        message: SocketRequest,
        min_height: u64,
    ) -> ApiResult<()> {
        let (dispatcher, responses) = (self.dispatcher.clone(), self.responses.clone());
        // A page on another origin can open a socket there, but must read nothing else.
        if dispatcher.connection.is_admin {
            return Err(ApiError::malformed(
                "the admin address answers requests only over HTTP",
            ));
        }
        let invalid_path =
            || ApiError::malformed("path: expected a URL-encoded path that starts with /v1/");
        let method = match message.body {
            Some(_) => Method::POST,
            None => Method::GET,
        };
        let request = (Request::builder().method(method).uri(&message.path))
            .header(MIN_HEIGHT, min_height)
            .body(Body::from(message.body.unwrap_or_default()))
            .ok()
            .filter(|_| message.path.starts_with("/v1/"))
            .ok_or_else(invalid_path)?;
        self.open_count += 1;
        let inbox = inbox.clone();
        tokio::spawn(async move {
            let connection = dispatcher.connection.clone();
            let answer = async {
                let response = dispatcher.dispatch_request(request).await;
                match convert_response(message.request, response).await {
                    Ok(response) => Ok(response),
                    Err(error) => convert_response(message.request, error.into_response()).await,
                }
            };
            let response = tokio::select! {
                Ok(response) = answer => response,
                () = connection.wait_until(|| connection.is_closing()) => return,
            };
            let mut text = Vec::new();
            append_json(&mut text, &ServerMessage::Response(response));
            let lease = connection.acquire_lease(Resource::Bytes, text.capacity());
            responses.lock().push((text, lease));
            inbox.signal.notify_one();
        });
        Ok(())
    }
}

async fn convert_response(request: u32, response: Response) -> ApiResult<SocketResponse> {
    let (parts, body) = response.into_parts();
    let create_error = || ApiError::malformed("a stream or a binary response needs HTTP");
    let is_json =
        (parts.headers.get("content-type")).is_some_and(|value| value == crate::payload::JSON);
    if !is_json || body.size_hint().exact().is_none() {
        return Err(create_error());
    }
    let bytes = to_bytes(body, usize::MAX)
        .await
        .map_err(ApiError::internal)?;
    let headers = (parts.headers.iter())
        .filter_map(|(name, value)| Some((name.to_string(), value.to_str().ok()?.to_owned())));
    Ok(SocketResponse {
        request,
        status: parts.status.as_u16(),
        headers: ResponseHeaders(headers.collect()),
        body: String::from_utf8(bytes.into()).map_err(|_| create_error())?,
    })
}
