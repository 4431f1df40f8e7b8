//! The node's handle to the API.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use meterchain_chain::ChainState;
use meterchain_storage::TopicSource;
use meterchain_types::{FinalBlock, TransactionId};
use tokio::net::TcpListener;
use tokio::time::{Instant, sleep_until, timeout};

use crate::config::ApiConfig;
use crate::context::Context;
use crate::health::SyncReport;
use crate::limits::MAX_QUEUE_DELAY;
use crate::link::{ProvenBlock, ProvenRows, RowsRefusal};
use crate::queries::indexed_block::IndexedBlock;
use crate::queries::topic_source::HeadTopics;
use crate::services::Services;
use crate::upstream::{GatewayServices, RemoteHead};

const PROBE_INTERVAL: Duration = Duration::from_millis(20);

/// The HTTP interface of one node. Clones share it.
#[derive(Clone)]
pub struct Api(Arc<Context>);

impl Api {
    /// Creates an API that answers from `chain_state` and is not ready.
    pub fn new(config: ApiConfig, services: Services, chain_state: ChainState) -> Self {
        Self(Arc::new(Context::for_node(config, services, chain_state)))
    }

    /// Creates the API of a gateway, which is not ready.
    pub fn for_gateway(config: ApiConfig, services: GatewayServices, head: RemoteHead) -> Self {
        Self(Arc::new(Context::for_gateway(config, services, head)))
    }

    /// Makes `block` and the state after it visible. The block must already be in the history.
    pub fn publish_final(&self, block: &FinalBlock, chain_state: &ChainState) {
        let blocks = vec![IndexedBlock::from_final(block)];
        self.0.retained_states.offer_state(chain_state);
        (self.0.source).publish_final(blocks, chain_state.clone().into(), None);
        self.0.notify_head_change();
    }

    /// Frees the old blocks that exceed the cache. Call it after each [`Self::publish_final`], on a
    /// thread for which no client waits.
    pub fn release_blocks(&self) {
        let first_needed_height = self.0.delivery.get_first_needed_height();
        (self.0.source.recent_blocks).evict_blocks(first_needed_height);
    }

    /// Takes a block that is proven final and may not be applied yet. Sockets get its receipts at once.
    pub fn publish_certified(&self, block: &FinalBlock) {
        self.queue_certified_block(IndexedBlock::from_final(block));
    }

    /// Like [`Self::publish_certified`], on a gateway.
    pub fn publish_certified_part(&self, block: &ProvenBlock) {
        self.queue_certified_block(IndexedBlock::from_part(block));
    }

    /// Like [`Self::publish_final`], on a gateway. `blocks` lead to `head`, whose `age` and `report`
    /// are the follower's.
    pub fn publish_remote_head(
        &self,
        blocks: &[ProvenBlock],
        head: RemoteHead,
        age: Duration,
        report: SyncReport,
    ) {
        let blocks = blocks.iter().map(IndexedBlock::from_part).collect();
        (self.0.source).publish_final(blocks, head.into(), Some((age, report)));
        self.0.notify_head_change();
    }

    /// Verifies a follower's notices, whose block is published, and applies them to the row feeds.
    pub async fn publish_remote_rows(&self, rows: ProvenRows) -> Result<(), RowsRefusal> {
        crate::rows::accept_rows(&self.0, rows).await
    }

    /// Returns whether a client waits for the transaction `id`.
    pub fn is_watched(&self, id: &TransactionId) -> bool {
        self.0.delivery.is_watched(id)
    }

    fn queue_certified_block(&self, block: IndexedBlock) {
        let applied_height = self.0.source.get_head().chain_state.header.height;
        (self.0.delivery).queue_certified_block(block, applied_height);
        self.0.wake_moderator.end_pause();
    }

    /// Returns the topics of the events up to the last published block. It keeps that state in memory.
    pub fn get_topic_source(&self) -> impl TopicSource + use<> {
        HeadTopics {
            source: self.0.source.clone(),
            head: self.0.source.get_head(),
        }
    }

    /// Replaces what the API knows about the node's position.
    pub fn publish_sync_report(&self, report: SyncReport) {
        if self.0.source.publish_sync_report(report) {
            self.0.notify_head_change();
        }
    }

    /// Returns whether later final blocks may exist than the last published one.
    pub fn is_stale(&self) -> bool {
        self.0.source.get_head().is_stale()
    }

    /// Returns how long a task waits for the caller's thread and then for an I/O thread, as each
    /// receipt of a gateway does. It pauses first, and returns as soon as the task is late.
    pub async fn measure_queue_delay(&self) -> Duration {
        let start_time = Instant::now() + PROBE_INTERVAL;
        sleep_until(start_time).await;
        if let Some(runtime) = self.0.io_runtime.get() {
            let _ = timeout(MAX_QUEUE_DELAY, runtime.spawn(async {})).await;
        }
        start_time.elapsed()
    }

    /// Takes a result of [`Self::measure_queue_delay`]. While those stay long, the API refuses new
    /// sockets, then reads, and then submissions.
    pub fn record_queue_delay(&self, delay: Duration) {
        self.0.load_shedder.record_queue_delay(delay);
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
