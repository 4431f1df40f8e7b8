//! The node's handle to the API.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use meterchain_chain::ChainState;
use meterchain_storage::TopicSource;
use meterchain_types::{Block, FinalBlock};
use tokio::net::TcpListener;

use crate::config::ApiConfig;
use crate::context::Context;
use crate::queries::topic_source::HeadTopics;
use crate::services::Services;

/// The HTTP interface of one node. Clones share it.
#[derive(Clone)]
pub struct Api(Arc<Context>);

impl Api {
    /// Creates an API that answers from `chain_state` and is not ready.
    pub fn new(config: ApiConfig, services: Services, chain_state: ChainState) -> Self {
        Self(Arc::new(Context::new(config, services, chain_state)))
    }

    /// Makes `block` and the state after it visible. The block must already be in the history.
    pub fn publish_final(&self, block: &FinalBlock, chain_state: &ChainState) {
        self.0.publish_final(block, chain_state);
    }

    /// Takes a block that is proven final and may not be applied yet. Sockets get its receipts at once.
    pub fn publish_certified(&self, block: &Block) {
        let applied_height = self.0.get_head().chain_state.header.height;
        (self.0.delivery).queue_certified_block(block, applied_height);
        self.0.wake_moderator.end_pause();
    }

    /// Returns the topics of the events up to the last published block. It keeps that state in memory.
    pub fn get_topic_source(&self) -> impl TopicSource + use<> {
        HeadTopics {
            context: self.0.clone(),
            head: self.0.get_head(),
        }
    }

    /// Sets whether the node has caught up and may answer from its state.
    pub fn set_ready(&self, is_ready: bool) {
        self.0.update_head(|head| {
            if is_ready && !head.has_caught_up {
                head.due_time = (self.0.arrivals.lock()).assume_max_delay(Instant::now());
            }
            head.has_caught_up = is_ready;
        });
    }

    /// Reports that the node applies no more blocks, because of a divergence or a conflict.
    pub fn report_divergence(&self) {
        (self.0).update_head(|head| (head.has_diverged, head.has_caught_up) = (true, false));
    }

    /// Restricts blocks and history to the admin address, because the node's branch may be abandoned.
    pub fn report_conflict(&self) {
        self.0
            .update_head(|head| (head.has_conflict, head.has_caught_up) = (true, false));
    }

    /// Sets whether peers have later blocks that the node cannot link to its own, which restricts
    /// stale answers as [`Self::report_conflict`] does.
    pub fn set_branch_unknown(&self, is_unknown: bool) {
        (self.0).update_head(|head| head.is_branch_unknown = is_unknown);
    }

    /// Sets the longest time that blocks take from the producers into this node's state, by its
    /// round trips and its lag. `None` means that it is unknown.
    pub fn set_max_delay(&self, max_delay: Option<Duration>) {
        self.0.arrivals.lock().max_delay = max_delay;
    }

    /// Sets whether the node is a producer without connections to a quorum, which makes it stale.
    pub fn set_isolated(&self, is_isolated: bool) {
        self.0.update_head(|head| head.is_isolated = is_isolated);
    }

    /// Sets whether the node is a follower whose source of blocks answers its pings.
    pub fn set_connected(&self, is_connected: bool) {
        self.0.is_connected.store(is_connected, Ordering::Relaxed);
    }

    /// Sets, once, the function that returns whether the node is a producer that is not cut off.
    pub fn set_mesh_check(&self, is_connected: Box<dyn Fn() -> bool + Send + Sync>) {
        self.0.mesh_check.get_or_init(|| is_connected);
    }

    /// Returns whether later final blocks may exist than the last published one.
    pub fn is_stale(&self) -> bool {
        self.0.get_head().is_stale()
    }

    /// Sets whether peers are several final blocks ahead, which makes the node stale.
    pub fn set_lagging(&self, is_lagging: bool) {
        self.0.update_head(|head| head.is_lagging = is_lagging);
    }

    /// Reads the TLS certificate and key again, which also happens every few seconds.
    pub fn reload_certificate(&self) {
        self.0.reload_signal.notify_one();
    }

    /// Stops accepting players, and returns once the connected ones have moved to other nodes. The
    /// node must keep applying blocks meanwhile.
    pub async fn drain_connections(&self) {
        crate::http::drain::drain_connections(&self.0).await;
    }

    /// Serves HTTP/1.1 and HTTP/2 on `listener` and on the admin address until the future is dropped. Fails only if the
    /// configuration is invalid.
    pub async fn serve(self, listener: TcpListener) -> io::Result<()> {
        crate::http::server::serve_connections(self.0, listener).await
    }
}
