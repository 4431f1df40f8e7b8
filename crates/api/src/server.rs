//! Accepts connections and closes idle ones.

use std::convert::Infallible;
use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use axum::Router;
use axum::response::IntoResponse;
use hyper::Request;
use hyper::body::Incoming;
use hyper::service::service_fn;
use hyper_util::rt::{TokioExecutor, TokioIo};
use hyper_util::server::conn::auto::Builder;
use socket2::SockRef;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Semaphore;
use tokio::task::JoinSet;
use tokio::time::{interval, sleep, timeout};
use tower::{Layer, ServiceExt};
use tower_http::cors::CorsLayer;

use crate::client_limits::ConnectionPermit;
use crate::connection::Connection;
use crate::consistency::write_headers;
use crate::context::Context;
use crate::error::ApiError;
use crate::routes::{create_cors_layer, create_router, dispatch_request};

/// A connection is closed after one to two such periods without a complete request.
const IDLE_TIMEOUT: Duration = Duration::from_secs(120);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
const REFUSAL_TIMEOUT: Duration = Duration::from_secs(5);
/// Beyond this many excess connections, further ones are closed without a response.
const MAX_REFUSING_CONNECTIONS: usize = 64;
const MAX_HTTP2_STREAMS: u32 = 1_024;
const MAX_HTTP1_BUFFER_BYTES: usize = 64 << 10;
/// With an MTU near 64 KiB, a client's receive window can shrink below one segment. Linux then sends
/// nothing until the client's requests pause for 200 ms (`journal/backlog-order.md`).
const MAX_SEGMENT_BYTES: u32 = 16 << 10;

pub async fn serve_connections(context: Arc<Context>, listener: TcpListener) -> io::Result<()> {
    let router = create_router(context.clone());
    let cors = create_cors_layer(&context.config.cors_origins)?;
    if let Err(error) = SockRef::from(&listener).set_tcp_mss(MAX_SEGMENT_BYTES) {
        tracing::debug!(%error, "cannot limit the segment size of the API's sockets");
    }
    let refusal_slots = Arc::new(Semaphore::new(MAX_REFUSING_CONNECTIONS));
    let mut tasks = JoinSet::new();
    let mut cleanup_timer = interval(IDLE_TIMEOUT);
    loop {
        let accepted = tokio::select! {
            accepted = listener.accept() => accepted,
            Some(_) = tasks.join_next() => continue,
            _ = cleanup_timer.tick() => {
                context.client_limits.remove_idle_clients();
                continue;
            }
        };
        let (socket, address) = match accepted {
            Ok(accepted) => accepted,
            Err(error) => {
                tracing::warn!(%error, "cannot accept an API connection");
                sleep(ACCEPT_RETRY_DELAY).await;
                continue;
            }
        };
        match context.client_limits.admit_connection(address.ip()) {
            Ok(permit) => {
                tasks.spawn(serve_connection(
                    socket,
                    context.clone(),
                    permit,
                    router.clone(),
                    cors.clone(),
                ));
            }
            Err(error) => {
                if let Ok(slot) = refusal_slots.clone().try_acquire_owned() {
                    let context = context.clone();
                    tasks.spawn(async move {
                        refuse_connection(socket, &context, error).await;
                        drop(slot);
                    });
                }
            }
        }
    }
}

fn configure_socket(socket: &TcpStream) -> io::Result<()> {
    socket.set_nodelay(true)?;
    // Closes the connection of a client that stops reading its response.
    #[cfg(target_os = "linux")]
    SockRef::from(socket).set_tcp_user_timeout(Some(IDLE_TIMEOUT))?;
    Ok(())
}

async fn serve_connection(
    socket: TcpStream,
    context: Arc<Context>,
    permit: ConnectionPermit,
    router: Router,
    cors: Option<CorsLayer>,
) {
    if let Err(error) = configure_socket(&socket) {
        tracing::debug!(%error, "cannot set the options of an API socket");
    }
    let connection = Arc::new(Connection {
        permit,
        was_active: AtomicBool::new(false),
        last_refusal: Default::default(),
    });
    let service = service_fn(|request: Request<Incoming>| {
        connection.was_active.store(true, Ordering::Relaxed);
        let (context, connection, router) = (context.clone(), connection.clone(), router.clone());
        let dispatch = tower::service_fn(move |request| {
            let response =
                dispatch_request(context.clone(), connection.clone(), router.clone(), request);
            async { Ok::<_, Infallible>(response.await) }
        });
        tower::util::option_layer(cors.as_ref())
            .layer(dispatch)
            .oneshot(request)
    });
    let mut builder = Builder::new(TokioExecutor::new());
    builder.http1().max_buf_size(MAX_HTTP1_BUFFER_BYTES);
    builder.http2().max_concurrent_streams(MAX_HTTP2_STREAMS);
    let mut serving = pin!(builder.serve_connection(TokioIo::new(socket), service));
    while timeout(IDLE_TIMEOUT, &mut serving).await.is_err() {
        let has_open_request = Arc::strong_count(&connection) > 1;
        if !connection
            .was_active
            .swap(has_open_request, Ordering::Relaxed)
        {
            break;
        }
    }
}

/// Answers the first request with `error` and closes the connection.
async fn refuse_connection(socket: TcpStream, context: &Context, error: ApiError) {
    let service = service_fn(|_| {
        let mut response = error.clone().into_response();
        write_headers(
            context,
            context.get_head().get_freshness(),
            response.headers_mut(),
        );
        std::future::ready(Ok::<_, Infallible>(response))
    });
    let mut builder = Builder::new(TokioExecutor::new());
    builder.http1().keep_alive(false);
    timeout(
        REFUSAL_TIMEOUT,
        builder.serve_connection(TokioIo::new(socket), service),
    )
    .await
    .ok();
}
