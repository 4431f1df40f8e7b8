//! The address that serves metrics and snapshots, which players must not reach.

use std::io;
use std::net::{Ipv4Addr, SocketAddr, TcpListener};

use axum::http::StatusCode;

use crate::context::Context;
use crate::error::{ApiError, ApiResult};
use crate::http::request_scope::RequestScope;

/// The default admin port is the API's port plus this.
const DEFAULT_PORT_OFFSET: u16 = 1_000;

/// Returns the listener of the admin address, if the node has one.
pub fn bind_listener(context: &Context, api_port: u16) -> io::Result<Option<TcpListener>> {
    if let Some(address) = context.config.admin_address {
        return TcpListener::bind(address).map(Some).map_err(|error| {
            io::Error::other(format!(
                "cannot listen on api.admin_address {address}: {error}"
            ))
        });
    }
    if are_routes_public(context) {
        return Ok(None);
    }
    // A port that the operator did not choose must not keep an upgraded node from starting.
    let address = SocketAddr::from((
        Ipv4Addr::LOCALHOST,
        api_port.wrapping_add(DEFAULT_PORT_OFFSET),
    ));
    let listener = TcpListener::bind(address).inspect_err(|error| {
        tracing::warn!(%error, %address, "cannot serve metrics and snapshots; set api.admin_address");
    });
    Ok(listener.ok())
}

fn are_routes_public(context: &Context) -> bool {
    context
        .config
        .public_admin_routes
        .unwrap_or(context.is_devnet)
}

impl RequestScope {
    pub fn check_raw_block_access(&self) -> ApiResult<()> {
        let is_public = self.context.config.public_raw_blocks;
        if self.connection.is_admin || is_public.unwrap_or_else(|| are_routes_public(&self.context))
        {
            return Ok(());
        }
        let message = "raw blocks are served only on the node's api.admin_address, unless it sets api.public_raw_blocks";
        Err(ApiError::new(StatusCode::FORBIDDEN, "admin_only", message))
    }

    pub fn check_admin_access(&self) -> ApiResult<()> {
        if self.connection.is_admin || are_routes_public(&self.context) {
            return Ok(());
        }
        let message = format!(
            "metrics and snapshots are served only on the node's api.admin_address, by default on 127.0.0.1 at the API's port plus {DEFAULT_PORT_OFFSET}"
        );
        Err(ApiError::new(StatusCode::FORBIDDEN, "admin_only", message))
    }
}
