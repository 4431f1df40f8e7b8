//! Runs a command whose requests a test answers one at a time.

use std::sync::mpsc;

use axum::body::{Bytes, to_bytes};
use axum::extract::Request;
use axum::http::{StatusCode, request};
use axum::response::{IntoResponse, Response};
use serde_json::{Value, json};
use tokio::sync::oneshot;

use crate::support::{Completion, RUNTIME, Workspace};

pub enum Reply {
    /// The response of the node at this URL.
    Forward(String),
    Json(Value),
    /// A proxy's response without a body.
    Status(u16),
    /// A node's response with this status and error.
    Error(u16, Value),
    /// A node's 503 response with this error code.
    Unavailable(&'static str),
}

/// Runs `arguments` with a `--url` at which `select_reply` gets each request's path and query.
pub fn run_intercepted(
    workspace: &Workspace,
    arguments: &str,
    select_reply: impl FnMut(&str) -> Reply,
) -> Completion {
    intercept_requests(
        arguments,
        |arguments| workspace.run_command(arguments),
        select_reply,
    )
}

/// Like [`run_intercepted`], but `run_command` runs the extended `arguments`.
pub fn intercept_requests(
    arguments: &str,
    run_command: impl FnOnce(&str) -> Completion + Send,
    mut select_reply: impl FnMut(&str) -> Reply,
) -> Completion {
    let listener = RUNTIME
        .block_on(tokio::net::TcpListener::bind("127.0.0.1:0"))
        .unwrap();
    let arguments = format!("{arguments} --url {}", listener.local_addr().unwrap());
    let (sender, requests) = mpsc::channel();
    let exit_sender = sender.clone();
    let router = axum::Router::new().fallback(async move |request: Request| {
        let (parts, body) = request.into_parts();
        let (body, (reply, response)) = (
            to_bytes(body, usize::MAX).await.unwrap(),
            oneshot::channel(),
        );
        drop(sender.send(Some((parts, body, reply))));
        response.await.map_err(|_| StatusCode::BAD_GATEWAY)
    });
    RUNTIME.spawn(axum::serve(listener, router).into_future());
    std::thread::scope(|scope| {
        let command = scope.spawn(move || {
            let completion = run_command(&arguments);
            drop(exit_sender.send(None));
            completion
        });
        for (parts, body, reply) in requests.into_iter().map_while(|request| request) {
            drop(reply.send(match select_reply(&parts.uri.to_string()) {
                Reply::Forward(url) => RUNTIME.block_on(forward_request(&url, parts, body)),
                Reply::Json(value) => axum::Json(value).into_response(),
                Reply::Status(status) => StatusCode::from_u16(status).unwrap().into_response(),
                Reply::Error(status, error) => {
                    let status = StatusCode::from_u16(status).unwrap();
                    (status, axum::Json(json!({ "error": error }))).into_response()
                }
                Reply::Unavailable(code) => {
                    let error =
                        json!({ "code": code, "message": code, "retryable": true, "details": {} });
                    let body = axum::Json(json!({ "error": error }));
                    (StatusCode::SERVICE_UNAVAILABLE, body).into_response()
                }
            }));
        }
        command.join().unwrap()
    })
}

async fn forward_request(url: &str, parts: request::Parts, body: Bytes) -> Response {
    let client = reqwest::Client::builder()
        .no_proxy()
        .tls_certs_only([])
        .build()
        .unwrap();
    let request = client.request(parts.method, format!("{url}{}", parts.uri));
    let response = request
        .headers(parts.headers)
        .body(body)
        .send()
        .await
        .unwrap();
    (
        response.status(),
        response.headers().clone(),
        response.bytes().await.unwrap(),
    )
        .into_response()
}
