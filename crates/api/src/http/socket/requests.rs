//! Answers HTTP requests that arrive on a socket, whose account's limits they then have.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use axum::body::{Body, HttpBody, to_bytes};
use axum::http::{Method, Request};
use axum::response::{IntoResponse, Response};
use meterchain_models::{ServerMessage, SocketRequest, SocketResponse};

use super::replies::Replies;
use crate::error::{ApiError, ApiResult};
use crate::http::dispatch::Dispatcher;

/// The socket is not read while this many are unanswered.
const MAX_OPEN_REQUEST_COUNT: usize = 64;

pub struct Requests {
    dispatcher: Arc<Dispatcher>,
    open_count: Arc<AtomicUsize>,
}

impl Requests {
    pub fn new(dispatcher: Arc<Dispatcher>) -> Self {
        Self {
            dispatcher,
            open_count: Arc::default(),
        }
    }

    /// The session is woken when this may have changed.
    pub fn is_full(&self) -> bool {
        self.open_count.load(Ordering::Acquire) >= MAX_OPEN_REQUEST_COUNT
    }

    /// Gives the response to `replies`. The dispatcher charges the request.
    pub fn start_request(&self, replies: &Arc<Replies>, message: SocketRequest) -> ApiResult<()> {
        let (dispatcher, open_count) = (self.dispatcher.clone(), self.open_count.clone());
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
            .body(Body::from(message.body.unwrap_or_default()))
            .ok()
            .filter(|_| message.path.starts_with("/v1/"))
            .ok_or_else(invalid_path)?;
        open_count.fetch_add(1, Ordering::Relaxed);
        let replies = replies.clone();
        tokio::spawn(async move {
            let connection = dispatcher.connection.clone();
            let answer = async {
                let response = dispatcher.dispatch_request(request).await;
                match convert_response(message.request, response).await {
                    Ok(response) => Ok(response),
                    Err(error) => convert_response(message.request, error.into_response()).await,
                }
            };
            tokio::select! {
                Ok(response) = answer => replies.push_message(&connection, &ServerMessage::Response(response)),
                () = connection.wait_until(|| connection.is_closing()) => {}
            }
            open_count.fetch_sub(1, Ordering::Release);
            replies.wake_session();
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
        headers: headers.collect(),
        body: String::from_utf8(bytes.into()).map_err(|_| create_error())?,
    })
}
