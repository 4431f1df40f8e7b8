//! The state that all requests share.

use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use axum::http::HeaderValue;
use meterchain_chain::ChainState;
use meterchain_mempool::MempoolConfig;
use meterchain_types::{Hash, Lineage, TransactionId};
use tokio::runtime::Handle;
use tokio::sync::{Notify, Semaphore, watch};

use crate::config::ApiConfig;
use crate::delivery::{Delivery, Wakeups};
use crate::error::{ApiError, ApiResult};
use crate::http::gateway_routing::ResponseCache;
use crate::http::socket::SubmissionQueue;
use crate::limits::{
    ClientRateLimiter, ConnectionTable, FairPool, LoadShedder, RefusalBudget, WakeModerator,
};
use crate::link::RetainedStates;
use crate::queries::block_loader::BlockLoader;
use crate::queries::head_state::HeadState;
use crate::queries::state_source::{BlockOrigin, StateSource};
use crate::rows::RowHub;
use crate::services::Services;
use crate::upstream::{GatewayServices, RemoteHead};

const NODE_DESCRIPTOR_COUNT: u64 = 4_096;
const GATEWAY_DESCRIPTOR_COUNT: u64 = 512;
const READ_QUEUE_LENGTH: usize = 4_096;
const ARCHIVE_THREAD_COUNT: usize = 4;
const ARCHIVE_QUEUE_LENGTH: usize = 64;
const SIMULATION_QUEUE_LENGTH: usize = 1_024;
/// The number of tasks with bulk work that may be scheduled at once.
const MAX_BULK_TASK_COUNT: usize = 4;

pub(crate) struct Context {
    pub config: ApiConfig,
    /// `None` on a gateway.
    services: Option<Services>,
    /// Present only on a gateway.
    pub gateway: Option<GatewayServices>,
    /// A gateway's answers from its head.
    pub responses: ResponseCache,
    /// A follower's states for its gateways.
    pub retained_states: RetainedStates,
    pub chain_id: Hash,
    /// See [`Services::is_devnet`].
    pub is_devnet: bool,
    /// See [`Services::render_metrics`].
    pub render_metrics: Arc<dyn Fn() -> String + Send + Sync>,
    /// See [`Services::record_refusal`].
    pub record_refusal: Arc<dyn Fn(&str) + Send + Sync>,
    pub chain_id_text: HeaderValue,
    pub source: Arc<StateSource>,
    pub block_loader: BlockLoader,
    pub delivery: Delivery,
    pub rows: RowHub,
    pub wake_moderator: WakeModerator,
    bulk_permits: Semaphore,
    pub is_draining: watch::Sender<bool>,
    pub reload_signal: Notify,
    pub reads: FairPool,
    /// Reads that can wait for the archive, and so must not occupy the threads of `reads`.
    archive_reads: FairPool,
    pub simulations: FairPool,
    /// Simulations that have proven long, and so must not occupy the threads of `simulations`.
    pub long_simulations: FairPool,
    pub connections: Arc<ConnectionTable>,
    pub rates: ClientRateLimiter,
    pub socket_submissions: SubmissionQueue,
    pub refusal_budget: RefusalBudget,
    pub load_shedder: LoadShedder,
    /// Set once the I/O threads run.
    pub io_runtime: OnceLock<Handle>,
}

/// What [`Services`] and [`GatewayServices`] both have.
struct CommonServices {
    chain_id: Hash,
    origin: BlockOrigin,
    lineage: Lineage,
    max_pending_count: usize,
    /// The most file descriptors that are kept from clients, for storage and peers.
    reserved_descriptor_count: u64,
    read_boot_time: Arc<dyn Fn() -> Duration + Send + Sync>,
    render_metrics: Arc<dyn Fn() -> String + Send + Sync>,
    record_refusal: Arc<dyn Fn(&str) + Send + Sync>,
    is_devnet: bool,
}

impl Context {
    pub fn for_node(config: ApiConfig, services: Services, chain_state: ChainState) -> Self {
        let common = CommonServices {
            chain_id: services.chain.id(),
            reserved_descriptor_count: NODE_DESCRIPTOR_COUNT,
            origin: BlockOrigin::History(services.history.hide_unproven_blocks()),
            lineage: services.history.get_lineage(),
            max_pending_count: services.mempool.get_max_transaction_count(),
            read_boot_time: services.read_boot_time.clone(),
            render_metrics: services.render_metrics.clone(),
            record_refusal: services.record_refusal.clone(),
            is_devnet: services.is_devnet,
        };
        Self {
            services: Some(services),
            ..Self::new(config, common, chain_state.into())
        }
    }

    pub fn for_gateway(config: ApiConfig, services: GatewayServices, head: RemoteHead) -> Self {
        let common = CommonServices {
            chain_id: services.chain_id,
            reserved_descriptor_count: GATEWAY_DESCRIPTOR_COUNT,
            origin: BlockOrigin::Followers(services.upstream.clone()),
            lineage: services.lineage.clone(),
            max_pending_count: MempoolConfig::default().max_transactions,
            read_boot_time: services.read_boot_time.clone(),
            render_metrics: services.render_metrics.clone(),
            record_refusal: services.record_refusal.clone(),
            is_devnet: services.is_devnet,
        };
        let mut context = Self::new(config, common, head.into());
        // There is no replay to protect, and a starved read would hold up its followers' messages.
        context.reads.has_low_priority = false;
        context.gateway = Some(services);
        context
    }

    fn new(config: ApiConfig, common: CommonServices, chain_state: HeadState) -> Self {
        let chain_id_text = common.chain_id.to_string().try_into();
        Self {
            chain_id_text: chain_id_text.expect("hex digits are a valid header value"),
            delivery: Delivery::new(chain_state.header.height),
            rows: RowHub::default(),
            wake_moderator: WakeModerator::default(),
            source: Arc::new(StateSource::new(
                common.origin,
                common.lineage,
                chain_state,
                Duration::from_millis(config.max_age_ms),
                common.read_boot_time,
            )),
            block_loader: BlockLoader::default(),
            bulk_permits: Semaphore::new(MAX_BULK_TASK_COUNT),
            is_draining: watch::Sender::new(false),
            reload_signal: Notify::new(),
            reads: FairPool::new("read", config.get_read_thread_count(), READ_QUEUE_LENGTH),
            archive_reads: FairPool::new("archive", ARCHIVE_THREAD_COUNT, ARCHIVE_QUEUE_LENGTH),
            simulations: FairPool::new(
                "simulation",
                config.get_simulation_thread_count(),
                SIMULATION_QUEUE_LENGTH,
            ),
            long_simulations: FairPool::new(
                "long simulation",
                config.get_simulation_thread_count(),
                SIMULATION_QUEUE_LENGTH,
            ),
            connections: Arc::new(ConnectionTable::new(
                &config,
                common.max_pending_count,
                common.reserved_descriptor_count,
            )),
            socket_submissions: SubmissionQueue::default(),
            rates: ClientRateLimiter::new(config.max_rate_per_client),
            refusal_budget: RefusalBudget::new(config.max_refusal_rate, Instant::now()),
            load_shedder: LoadShedder::default(),
            io_runtime: OnceLock::new(),
            config,
            chain_id: common.chain_id,
            is_devnet: common.is_devnet,
            render_metrics: common.render_metrics,
            record_refusal: common.record_refusal,
            services: None,
            gateway: None,
            responses: ResponseCache::default(),
            retained_states: RetainedStates::default(),
        }
    }

    /// Returns the parts of a node that executes and stores the chain. It fails on a gateway.
    pub fn get_node_services(&self) -> ApiResult<&Services> {
        self.services.as_ref().ok_or_else(ApiError::not_on_gateway)
    }

    /// Returns the height of the latest block that is delivered or applied.
    pub fn get_latest_height(&self) -> u64 {
        let applied_height = self.source.get_head().chain_state.header.height;
        self.delivery.get_height().max(applied_height)
    }

    /// Wakes whatever waits for a block or for a change of health.
    pub fn notify_head_change(&self) {
        self.delivery.notify_head_change();
        self.wake_moderator.end_pause();
    }

    pub fn queue_wakeups(&self, wakeups: Wakeups) {
        self.delivery.wake_queue.push_wakeups(wakeups);
        self.wake_moderator.end_pause();
    }

    pub fn check_not_draining(&self) -> ApiResult<()> {
        match *self.is_draining.borrow() {
            true => Err(ApiError::draining()),
            false => Ok(()),
        }
    }

    /// Waits until the I/O threads have served everything else, in turn with the other callers. Any
    /// number of tasks with much work therefore delay a request by only a few steps.
    pub async fn wait_for_bulk_turn(&self) {
        let _permit = self.bulk_permits.acquire().await;
        tokio::task::yield_now().await;
    }

    pub fn select_read_pool(&self, reads_archive: bool) -> &FairPool {
        match reads_archive {
            true => &self.archive_reads,
            false => &self.reads,
        }
    }

    /// Returns the height of the delivered block above `applied_height` that has the transaction
    /// `id`. A socket may have reported it as final.
    pub fn find_certified_height(&self, id: &TransactionId, applied_height: u64) -> Option<u64> {
        let heights = applied_height + 1..=self.delivery.get_height();
        let block = self
            .source
            .recent_blocks
            .find_transaction_block(id, heights)?;
        Some(block.block.header.height)
    }
}
