//! The server: connections, routes and sockets.

pub(crate) mod admin;
pub(crate) mod connection_task;
pub(crate) mod consistency;
pub(crate) mod dispatch;
pub(crate) mod drain;
pub(crate) mod extract;
pub(crate) mod gateway_routing;
pub(crate) mod io_threads;
pub(crate) mod pinned_state;
pub(crate) mod request_body;
pub(crate) mod request_scope;
pub(crate) mod routes;
pub(crate) mod server;
pub(crate) mod socket;
pub(crate) mod tls;
