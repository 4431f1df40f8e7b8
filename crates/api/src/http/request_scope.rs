//! What one request is answered from.

use std::net::IpAddr;
use std::sync::Arc;

use axum::extract::FromRequestParts;
use axum::http::request::Parts;
use axum::response::Response;
use meterchain_models::Freshness;
use parking_lot::Mutex;
use serde::Serialize;

use crate::caller::Caller;
use crate::context::Context;
use crate::error::{ApiError, ApiResult};
use crate::http::consistency::Requirements;
use crate::limits::Connection;
use crate::payload::Payload;
use crate::queries::final_head::FinalHead;

/// The node, the client's connection, and the head that the response's headers describe. A request
/// that waits must drop it, because the head keeps a state in memory.
#[derive(Clone)]
pub struct RequestScope {
    pub context: Arc<Context>,
    pub connection: Arc<Connection>,
    pub head: Arc<FinalHead>,
    /// See [`Caller::client`].
    pub client: IpAddr,
    pub requirements: Requirements,
    pub freshness: ResponseFreshness,
}

/// The freshness in a response's headers. A route that reads from a later head records that one.
#[derive(Clone)]
pub struct ResponseFreshness {
    allows_stale: bool,
    recorded: Arc<Mutex<Option<Freshness>>>,
}

impl ResponseFreshness {
    pub fn new(allows_stale: bool) -> Self {
        Self {
            allows_stale,
            recorded: Arc::default(),
        }
    }

    /// Fails if `head` is stale and the request does not allow that.
    pub fn record_head(&self, head: &FinalHead) -> ApiResult<()> {
        let freshness = head.check_freshness(self.allows_stale);
        *self.recorded.lock() = freshness.as_ref().ok().cloned();
        freshness.map(drop)
    }

    /// Names the block of a follower's answer in place of that of the recorded head.
    pub fn record_position(&self, height: u64, slot: u64) {
        if let Some(freshness) = &mut *self.recorded.lock() {
            (freshness.height, freshness.slot) = (height, slot);
        }
    }

    pub fn take_recorded(&self) -> Option<Freshness> {
        self.recorded.lock().take()
    }
}

impl RequestScope {
    /// Drops the head.
    pub fn into_caller(self) -> Caller {
        Caller {
            context: self.context,
            connection: self.connection,
            client: self.client,
            allows_stale: self.requirements.allows_stale,
        }
    }

    pub fn get_height(&self) -> u64 {
        self.head.chain_state.header.height
    }

    /// Answers with the JSON of what `read` returns on a read thread.
    pub async fn read_json<T: Serialize>(
        self,
        read: impl FnOnce(&Self) -> ApiResult<T> + Send + 'static,
    ) -> ApiResult<Response> {
        self.read_payload(|scope| Ok(Payload::from_json(&read(scope)?)))
            .await
    }

    /// Answers with what `read` returns on a read thread.
    pub async fn read_payload(
        self,
        read: impl FnOnce(&Self) -> ApiResult<Payload> + Send + 'static,
    ) -> ApiResult<Response> {
        self.read_stored_payload(false, read).await
    }

    /// Like [`Self::read_payload`], but on an archive thread if `reads_archive`.
    pub async fn read_stored_payload(
        self,
        reads_archive: bool,
        read: impl FnOnce(&Self) -> ApiResult<Payload> + Send + 'static,
    ) -> ApiResult<Response> {
        self.run_read(reads_archive, |scope| {
            Ok(read(scope)?.into_response(&scope.connection))
        })
        .await
    }

    pub async fn run_read<T: Send + 'static, Read>(
        self,
        reads_archive: bool,
        read: Read,
    ) -> ApiResult<T>
    where
        Read: FnOnce(&Self) -> ApiResult<T> + Send + 'static,
    {
        // Each route has its own closure type, and so is one kind of work.
        let kind = std::any::TypeId::of::<Read>();
        let flow = self
            .connection
            .create_flow(self.client, kind, self.connection.id);
        let context = self.context.clone();
        let job = move || {
            self.connection.block_for_room()?;
            read(&self)
        };
        context
            .select_read_pool(reads_archive)
            .run_job(flow, job)
            .await
    }
}

impl<S: Sync> FromRequestParts<S> for RequestScope {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, _state: &S) -> ApiResult<Self> {
        let scope = parts.extensions.remove();
        scope.ok_or_else(|| ApiError::internal("the request has no scope"))
    }
}
