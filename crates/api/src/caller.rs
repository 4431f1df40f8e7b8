//! Whom a request, a stream or a socket serves.

use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::sleep;

use crate::context::Context;
use crate::error::{ApiError, ApiResult};
use crate::limits::Connection;
use crate::queries::indexed_block::IndexedBlock;
use crate::queries::postings::FilterField;

/// Two slots, which covers the usual difference between two nodes.
pub const MIN_HEIGHT_TIMEOUT: Duration = Duration::from_secs(1);
/// How long a request that waits for finality keeps waiting on a draining connection.
pub const WAIT_GRACE_PERIOD: Duration = Duration::from_secs(1);
pub const OVERLOAD_RETRY_DELAY: Duration = Duration::from_millis(200);

#[derive(Clone)]
pub struct Caller {
    pub context: Arc<Context>,
    pub connection: Arc<Connection>,
    /// The player's address, which behind a trusted proxy is not that of the connection's peer.
    pub client: IpAddr,
    /// Whether a stale node serves the caller, instead of sending it to another node.
    pub allows_stale: bool,
}

impl Caller {
    pub fn charge_requests(&self, request_count: usize) -> ApiResult<()> {
        let window = &self.connection.request_window;
        (self.context.rates).charge_requests(self.client, window, request_count)
    }

    /// Runs a subscription's `read`, and retries while the queue is full. `height` is that of the
    /// block that it loads, if any.
    pub async fn run_subscription_read<T: Send + 'static>(
        &self,
        height: Option<u64>,
        read: impl Fn(&Self) -> ApiResult<T> + Clone + Send + 'static,
    ) -> ApiResult<T> {
        let flow = self
            .connection
            .create_flow(self.client, "stream", self.connection.id);
        loop {
            let (context, caller, read) = (&self.context, self.clone(), read.clone());
            let pool = context
                .select_read_pool(height.is_some_and(|height| context.source.is_archived(height)));
            match pool.run_job(flow, move || read(&caller)).await {
                Err(error) if error.is_overloaded() || error.is_upstream_unavailable() => {}
                result => return result,
            }
            sleep(OVERLOAD_RETRY_DELAY).await;
        }
    }

    /// Returns the delivered block at `height`, indexed by `field`. Concurrent calls share one read.
    pub async fn load_stored_block(
        &self,
        height: u64,
        field: Option<FilterField>,
    ) -> ApiResult<Arc<IndexedBlock>> {
        // A certified block that has left the cache is readable again once it is applied.
        self.context.source.wait_for_height(height).await;
        let read = move |Caller { context, .. }: &Caller| {
            let block = context.source.load_delivered_block(height)?;
            if let Some(field) = field {
                context.source.get_postings(&block, field)?;
            }
            Ok(block)
        };
        let load = || self.run_subscription_read(Some(height), read);
        self.context
            .block_loader
            .share_load(height, field, load)
            .await
    }

    /// Fails if the caller must move to another node.
    pub fn check_availability(&self) -> ApiResult<()> {
        if self.connection.is_draining() {
            return Err(ApiError::draining());
        }
        let keeps_socket =
            self.connection.is_socket() && !self.context.delivery.dismisses_sockets();
        let head = self.context.source.get_head();
        let hides_branch = head.get_health().may_be_abandoned && !self.connection.is_admin;
        match (self.allows_stale || keeps_socket) && !hides_branch {
            true => Ok(()),
            false => head.check_fresh(),
        }
    }

    /// Returns once [`Self::check_availability`] fails.
    pub async fn wait_until_unavailable(&self) {
        (self
            .connection
            .wait_until(|| self.check_availability().is_err()))
        .await;
    }
}
