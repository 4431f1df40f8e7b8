//! What one request is answered from.

use std::sync::Arc;

use axum::extract::FromRequestParts;
use axum::http::request::Parts;
use meterchain_chain::ChainState;

use crate::connection::Connection;
use crate::context::Context;
use crate::error::{ApiError, ApiResult};
use crate::final_head::FinalHead;

/// The node, the client's connection, and the head that the response's headers describe. A request
/// that waits must drop it, because the head keeps a state in memory.
#[derive(Clone)]
pub struct RequestScope {
    pub context: Arc<Context>,
    pub connection: Arc<Connection>,
    pub head: Arc<FinalHead>,
}

impl RequestScope {
    pub fn get_height(&self) -> u64 {
        self.head.chain_state.header.height
    }

    /// Runs `read` on a read thread with the head's state, if the node has caught up since its start.
    pub async fn read_state<T: Send + 'static>(
        self,
        read: impl FnOnce(&Context, &ChainState) -> ApiResult<T> + Send + 'static,
    ) -> ApiResult<T> {
        self.head.check_caught_up()?;
        self.run_read(|scope| read(&scope.context, &scope.head.chain_state))
            .await
    }

    /// Runs `read` on a read thread.
    pub async fn run_read<T: Send + 'static>(
        self,
        read: impl FnOnce(&Self) -> ApiResult<T> + Send + 'static,
    ) -> ApiResult<T> {
        let context = self.context.clone();
        context.reads.run_job(move || read(&self)).await
    }
}

impl<S: Sync> FromRequestParts<S> for RequestScope {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, _state: &S) -> ApiResult<Self> {
        let scope = parts.extensions.remove();
        scope.ok_or_else(|| ApiError::internal("the request has no scope"))
    }
}
