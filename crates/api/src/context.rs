//! The state that all requests share.

use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::http::HeaderValue;
use meterchain_chain::ChainState;
use meterchain_models::BlockReference;
use meterchain_storage::HistoryStore;
use meterchain_types::{FinalBlock, LocalFault, TransactionId};
use parking_lot::Mutex;
use tokio::sync::{Notify, Semaphore, watch};

use crate::config::ApiConfig;
use crate::error::{ApiError, ApiResult};
use crate::feeds::block_loader::BlockLoader;
use crate::feeds::delivery::Delivery;
use crate::final_head::FinalHead;
use crate::health::{ArrivalEstimator, SyncPhase, SyncReport};
use crate::http::io_threads::WakeModerator;
use crate::limits::{ClientRateLimiter, ConnectionTable, FairPool, RefusalBudget};
use crate::queries::abi_cache::AbiCache;
use crate::queries::block_cache::BlockCache;
use crate::queries::indexed_block::IndexedBlock;
use crate::queries::postings::PostingsCache;
use crate::queries::topic_coverage::TopicCoverageCache;
use crate::services::Services;

/// About 130,000 transactions, which covers resends after 3 s at 40,000 a second. Without subscribers
/// they take half of this.
const MAX_RECENT_BLOCK_BYTES: usize = 144 << 20;
const MAX_STORED_BLOCK_BYTES: usize = 48 << 20;
const READ_QUEUE_LENGTH: usize = 4_096;
const ARCHIVE_THREAD_COUNT: usize = 4;
const ARCHIVE_QUEUE_LENGTH: usize = 64;
const SIMULATION_QUEUE_LENGTH: usize = 1_024;
/// The number of tasks with bulk work that may be scheduled at once.
const MAX_BULK_TASK_COUNT: usize = 4;

pub(crate) struct Context {
    pub config: ApiConfig,
    pub services: Services,
    pub chain_id_text: HeaderValue,
    head: watch::Sender<Arc<FinalHead>>,
    arrivals: Mutex<ArrivalEstimator>,
    /// The latest final blocks, including certified ones that are not applied yet.
    pub recent_blocks: BlockCache,
    /// Blocks that were read from the history.
    pub stored_blocks: BlockCache,
    pub block_loader: BlockLoader,
    pub postings: PostingsCache,
    pub abis: AbiCache,
    pub topic_coverage: TopicCoverageCache,
    pub delivery: Delivery,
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
    pub refusal_budget: RefusalBudget,
}

impl Context {
    pub fn new(config: ApiConfig, services: Services, chain_state: ChainState) -> Self {
        let chain_id_text = services.chain.id().to_string().try_into();
        Self {
            chain_id_text: chain_id_text.expect("hex digits are a valid header value"),
            delivery: Delivery::new(chain_state.header.height),
            wake_moderator: WakeModerator::default(),
            head: watch::Sender::new(Arc::new(FinalHead {
                chain_state,
                lineage: services.history.get_lineage(),
                report: SyncPhase::Starting.into(),
                generation: 0,
                due_time: (services.read_boot_time)(),
                read_boot_time: services.read_boot_time.clone(),
                max_age: Duration::from_millis(config.max_age_ms),
            })),
            arrivals: Mutex::default(),
            recent_blocks: BlockCache::new(MAX_RECENT_BLOCK_BYTES),
            stored_blocks: BlockCache::new(MAX_STORED_BLOCK_BYTES),
            block_loader: BlockLoader::default(),
            postings: PostingsCache::default(),
            abis: AbiCache::default(),
            topic_coverage: TopicCoverageCache::default(),
            bulk_permits: Semaphore::new(MAX_BULK_TASK_COUNT),
            is_draining: watch::Sender::new(false),
            reload_signal: Notify::new(),
            reads: FairPool::new("read", config.read_threads, READ_QUEUE_LENGTH),
            archive_reads: FairPool::new("archive", ARCHIVE_THREAD_COUNT, ARCHIVE_QUEUE_LENGTH),
            simulations: FairPool::new(
                "simulation",
                config.simulation_threads,
                SIMULATION_QUEUE_LENGTH,
            ),
            long_simulations: FairPool::new(
                "long simulation",
                config.simulation_threads,
                SIMULATION_QUEUE_LENGTH,
            ),
            connections: Arc::new(ConnectionTable::new(&config)),
            rates: ClientRateLimiter::new(config.max_rate_per_client),
            refusal_budget: RefusalBudget::new(config.max_refusal_rate, Instant::now()),
            config,
            services,
        }
    }

    pub fn publish_final(&self, block: &FinalBlock, chain_state: &ChainState) {
        let is_child = block.block.header.parent_id == self.get_head().chain_state.header.id();
        if !is_child {
            self.recent_blocks.clear_blocks();
            self.stored_blocks.clear_blocks();
            self.postings.clear_postings();
            self.abis.clear_slots();
        }
        // Whoever sees the new head then finds its block.
        self.recent_blocks.insert_block(&block.block);
        let lineage = self.services.history.get_lineage();
        self.update_head(|head| {
            head.lineage = lineage;
            let (slot, now) = (chain_state.header.slot, (head.read_boot_time)());
            head.due_time = self.arrivals.lock().estimate_due_time(slot, now);
            head.generation += u64::from(!is_child);
            head.chain_state = chain_state.clone();
        });
    }

    pub fn publish_sync_report(&self, report: SyncReport) {
        self.arrivals.lock().max_delay = report.max_delay;
        let previous = self.get_head().report.clone();
        // Most reports change only `max_delay`, which must not wake the waiting requests.
        if (previous.phase, previous.is_branch_unknown) == (report.phase, report.is_branch_unknown)
        {
            return;
        }
        self.update_head(|head| {
            if report.phase.has_caught_up() && !previous.phase.has_caught_up() {
                head.due_time = (self.arrivals.lock()).assume_max_delay((head.read_boot_time)());
            }
            head.report = report;
        });
    }

    fn update_head(&self, update: impl FnOnce(&mut FinalHead)) {
        // Freeing a state can take milliseconds, so the previous head outlives the channel's lock.
        let _previous_head = self.get_head();
        self.head.send_modify(|head| update(Arc::make_mut(head)));
        self.delivery.notify_head_change();
        self.wake_moderator.end_pause();
    }

    pub fn get_head(&self) -> Arc<FinalHead> {
        self.head.borrow().clone()
    }

    /// Returns once the head is at `height` or above.
    pub async fn wait_for_height(&self, height: u64) {
        (self.wait_until_head(|head| head.chain_state.header.height >= height)).await;
    }

    pub async fn wait_until_head(&self, condition: impl Fn(&FinalHead) -> bool) {
        // `self` owns the sender, so the channel cannot close.
        let _ = self.head.subscribe().wait_for(|head| condition(head)).await;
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

    pub fn get_cached_block(&self, height: u64) -> Option<Arc<IndexedBlock>> {
        (self.recent_blocks.get_block(height)).or_else(|| self.stored_blocks.get_block(height))
    }

    /// Returns the block at `height` if it is that of `head` or is cached.
    pub fn find_block_reference(&self, head: &FinalHead, height: u64) -> Option<BlockReference> {
        match head.chain_state.header.height == height {
            true => Some((&*head.chain_state.header).into()),
            false => Some((&*self.get_cached_block(height)?.block.header).into()),
        }
    }

    pub fn select_read_pool(&self, reads_archive: bool) -> &FairPool {
        match reads_archive {
            true => &self.archive_reads,
            false => &self.reads,
        }
    }

    pub fn select_history(&self, reads_archive: bool) -> HistoryStore {
        match reads_archive {
            true => self.services.history.clone(),
            false => self.services.history.without_archive(),
        }
    }

    /// Returns the height of the delivered block above `applied_height` that has the transaction
    /// `id`. A socket may have reported it as final.
    pub fn find_certified_height(&self, id: &TransactionId, applied_height: u64) -> Option<u64> {
        let heights = applied_height + 1..=self.delivery.get_height();
        let block = self.recent_blocks.find_transaction_block(id, heights)?;
        Some(block.block.header.height)
    }

    pub fn is_archived(&self, height: u64) -> bool {
        self.services.history.is_only_in_archive(height)
    }

    /// Returns the height of the oldest stored block.
    pub fn get_first_height(&self) -> Result<u64, LocalFault> {
        Ok(self.services.history.get_first_height()?.unwrap_or(0))
    }
}
