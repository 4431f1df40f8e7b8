//! Accepts connections on the API's own threads.

use std::convert::Infallible;
use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::response::IntoResponse;
use futures::FutureExt;
use hyper::service::service_fn;
use hyper_util::rt::{TokioExecutor, TokioIo};
use hyper_util::server::conn::auto::Builder;
use socket2::SockRef;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Semaphore;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use tower::{Layer, ServiceExt};
use tower_http::cors::CorsLayer;

use crate::context::Context;
use crate::delivery::deliver_blocks;
use crate::error::ApiError;
use crate::http::admin;
use crate::http::connection_task::{CoalescingSocket, RequestExecutor};
use crate::http::consistency::write_headers;
use crate::http::dispatch::{Dispatcher, MAX_UNREAD_BYTES};
use crate::http::io_threads::IoThreads;
use crate::http::routes::{create_cors_layer, create_router};
use crate::http::tls::TlsIdentity;
use crate::limits::{Connection, Peer, Resource};
use crate::rows::update_feeds;
use crate::trusted_proxies::{is_trusted, mask_interface_id};

/// A connection is closed after this long without a request, or without reading its response.
const IDLE_TIMEOUT: Duration = Duration::from_secs(120);
const CLEANUP_INTERVAL: Duration = Duration::from_secs(30);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
/// The kernel lowers it to `net.core.somaxconn`. Players reconnect all at once after an outage.
const ACCEPT_BACKLOG: i32 = 65_535;
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
const REFUSAL_TIMEOUT: Duration = Duration::from_secs(5);
/// Beyond this many excess connections, further ones are closed without a response.
const MAX_REFUSING_CONNECTIONS: usize = 64;
const MAX_HTTP2_STREAMS: u32 = 1_024;
/// Bounds a request's headers, and what a connection buffers in each direction beyond its leases.
const MAX_BUFFER_BYTES: u32 = 16 << 10;
/// Bounds the kernel's copy of a response that the client does not read.
#[cfg(target_os = "linux")]
const MAX_UNSENT_BYTES: u32 = 64 << 10;
/// With an MTU near 64 KiB, a client's receive window can shrink below one segment. Linux then sends
/// nothing until the client's requests pause for 200 ms (`journal/decisions/scheduling/backlog-order.md`).
const MAX_SEGMENT_BYTES: u32 = 16 << 10;

pub async fn serve_connections(context: Arc<Context>, listener: TcpListener) -> io::Result<()> {
    let server = Arc::new(Server {
        router: create_router(context.gateway.is_some()),
        cors: create_cors_layer(&context.config.cors_origins)?,
        context: context.clone(),
    });
    let tls = TlsIdentity::load(&context.config)?.map(Arc::new);
    let admin_listener = admin::bind_listener(&context, listener.local_addr()?.port())?;
    let listener = listener.into_std()?;
    let (_threads, handle) = IoThreads::start(&context)?;
    let register_listener = |listener: std::net::TcpListener| {
        let _guard = handle.enter();
        listener.set_nonblocking(true)?;
        TcpListener::from_std(listener)
    };
    let (mut tasks, handle) = (JoinSet::new(), &handle);
    let deliver = async |context: Arc<Context>| {
        deliver_blocks(&context.source, &context.delivery, &context.connections).await
    };
    tasks.spawn_on(deliver(context.clone()), handle);
    for _ in 0..context.config.get_io_thread_count() {
        let wake = async |context: Arc<Context>| {
            (context.delivery.wake_queue)
                .wake_inboxes(&context.wake_moderator)
                .await
        };
        tasks.spawn_on(wake(context.clone()), handle);
    }
    tasks.spawn_on(update_feeds(context.clone()), handle);
    if let Some(tls) = tls.clone() {
        let context = context.clone();
        tasks.spawn_on(
            async move { tls.reload_certificates(&context).await },
            handle,
        );
    }
    tasks.spawn_on(remove_idle_clients(context.clone()), handle);
    tasks.spawn_on(
        async move { context.connections.run_eviction().await },
        handle,
    );
    if let Some(listener) = admin_listener.map(register_listener).transpose()? {
        tracing::info!(admin_address = %listener.local_addr()?, "serving metrics and snapshots");
        tasks.spawn_on(
            server.clone().accept_connections(listener, true, None),
            handle,
        );
    }
    let mut is_draining = server.context.is_draining.subscribe();
    let accept = server.accept_connections(register_listener(listener)?, false, tls);
    let accept_until_drain = async move {
        // Without a listener, clients and proxies move on at once.
        tokio::select! {
            () = accept => {}
            _ = is_draining.wait_for(|is_draining| *is_draining) => {}
        }
        std::future::pending().await
    };
    tasks.spawn_on(accept_until_drain, handle);
    // The tasks end only by a panic.
    tasks.join_next().await.transpose()?;
    Ok(())
}

async fn remove_idle_clients(context: Arc<Context>) {
    loop {
        sleep(CLEANUP_INTERVAL).await;
        context.rates.remove_idle_clients();
        context.connections.close_idle_connections(IDLE_TIMEOUT);
    }
}

fn create_builder<E>(executor: E) -> Builder<E> {
    let mut builder = Builder::new(executor);
    // Without vectored writes, hyper would copy each response and end its lease.
    builder
        .http1()
        .max_buf_size(MAX_BUFFER_BYTES as usize)
        .writev(true);
    builder
        .http2()
        .max_concurrent_streams(MAX_HTTP2_STREAMS)
        .max_header_list_size(MAX_BUFFER_BYTES)
        .max_send_buf_size(MAX_BUFFER_BYTES as usize)
        .initial_connection_window_size(MAX_UNREAD_BYTES);
    builder
}

struct Server {
    context: Arc<Context>,
    router: Router,
    cors: Option<CorsLayer>,
}

impl Server {
    async fn accept_connections(
        self: Arc<Self>,
        listener: TcpListener,
        is_admin: bool,
        tls: Option<Arc<TlsIdentity>>,
    ) {
        if let Err(error) = configure_listener(&listener) {
            tracing::debug!(%error, "cannot set the options of the API's listener");
        }
        let connections = &self.context.connections;
        let refusal_slots = Arc::new(Semaphore::new(MAX_REFUSING_CONNECTIONS));
        loop {
            connections.wait_for_room(Resource::Connections).await;
            let (socket, address) = match listener.accept().await {
                Ok(accepted) => accepted,
                Err(error) => {
                    tracing::warn!(%error, "cannot accept an API connection");
                    sleep(ACCEPT_RETRY_DELAY).await;
                    continue;
                }
            };
            if let Err(error) = configure_socket(&socket) {
                tracing::debug!(%error, "cannot set the options of an API socket");
            }
            let address = address.ip().to_canonical();
            let peer = match is_trusted(&self.context.config.trusted_proxies, address) {
                _ if is_admin => Peer::Admin,
                true => Peer::Proxy(address),
                false => Peer::Client(mask_interface_id(address)),
            };
            match connections.admit_connection(peer) {
                Ok(connection) => {
                    let dispatcher = Arc::new(Dispatcher {
                        context: self.context.clone(),
                        connection: connection.clone(),
                        peer: connection.get_client(),
                        router: self.router.clone(),
                    });
                    let task = match tls.clone() {
                        Some(tls) => {
                            tokio::spawn(self.clone().serve_tls_connection(socket, tls, dispatcher))
                        }
                        None => tokio::spawn(self.clone().serve_connection(socket, dispatcher)),
                    };
                    connection.set_task(task.abort_handle());
                }
                // The refusal is not worth a handshake.
                Err(_) if tls.is_some() => {}
                Err(error) => {
                    if let Ok(slot) = refusal_slots.clone().try_acquire_owned() {
                        let refusal = self.clone().refuse_connection(socket, error);
                        tokio::spawn(timeout(REFUSAL_TIMEOUT, refusal).map(|_| drop(slot)));
                    }
                }
            }
        }
    }

    async fn serve_tls_connection(
        self: Arc<Self>,
        socket: TcpStream,
        tls: Arc<TlsIdentity>,
        dispatcher: Arc<Dispatcher>,
    ) {
        let handshake = tls.accept_connection(&self.context, socket);
        if let Ok(Ok(socket)) = timeout(HANDSHAKE_TIMEOUT, handshake).await {
            self.serve_connection(socket, dispatcher).await;
        }
    }

    async fn serve_connection(
        self: Arc<Self>,
        socket: impl AsyncRead + AsyncWrite + Send + Unpin + 'static,
        dispatcher: Arc<Dispatcher>,
    ) {
        // No page on another origin may read the admin address.
        let cors = self
            .cors
            .as_ref()
            .filter(|_| !dispatcher.connection.is_admin);
        let service = service_fn(|request| {
            let dispatcher = dispatcher.clone();
            let dispatch = tower::service_fn(move |request| {
                Box::pin(
                    dispatcher
                        .clone()
                        .dispatch_request(request)
                        .map(Ok::<_, Infallible>),
                )
            });
            match cors {
                Some(cors) => Box::pin(cors.layer(dispatch).oneshot(request)).left_future(),
                None => tower::Service::call(&mut { dispatch }, request).right_future(),
            }
        });
        let executor = RequestExecutor::default();
        let builder = create_builder(executor.clone());
        let socket = CoalescingSocket(TokioIo::new(socket));
        let connection: &Connection = &dispatcher.connection;
        let serve = async {
            let mut http = pin!(builder.serve_connection_with_upgrades(socket, service));
            tokio::select! {
                biased;
                _ = http.as_mut() => return,
                () = connection.wait_until(|| connection.is_draining()) => {}
            }
            http.as_mut().graceful_shutdown();
            let _ = http.await;
        };
        executor.run_connection(serve).await;
        // Queued jobs can outlive the socket, and must not cause evictions.
        if !connection.is_socket() {
            connection.close();
        }
    }

    /// Answers the first request with `error` and closes the connection.
    async fn refuse_connection(self: Arc<Self>, socket: TcpStream, error: ApiError) {
        let service = service_fn(|_| {
            let mut response = error.clone().into_response();
            write_headers(
                &self.context,
                self.context.source.get_head().get_freshness(),
                response.headers_mut(),
            );
            std::future::ready(Ok::<_, Infallible>(response))
        });
        let mut builder = create_builder(TokioExecutor::new());
        builder.http1().keep_alive(false);
        let _ = builder
            .serve_connection(TokioIo::new(socket), service)
            .await;
    }
}

fn configure_listener(listener: &TcpListener) -> io::Result<()> {
    let socket = SockRef::from(listener);
    socket.listen(ACCEPT_BACKLOG)?;
    socket.set_tcp_mss(MAX_SEGMENT_BYTES)
}

fn configure_socket(socket: &TcpStream) -> io::Result<()> {
    socket.set_nodelay(true)?;
    #[cfg(target_os = "linux")]
    {
        let socket = SockRef::from(socket);
        socket.set_tcp_user_timeout(Some(IDLE_TIMEOUT))?;
        socket.set_tcp_notsent_lowat(MAX_UNSENT_BYTES)?;
    }
    Ok(())
}
