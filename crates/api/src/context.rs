//! The state that all requests share.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Instant;

use meterchain_chain::ChainState;
use meterchain_types::{FinalBlock, Refusal};
use tokio::sync::{Semaphore, broadcast, watch};

use crate::abi_cache::AbiCache;
use crate::blocking_pool::BlockingPool;
use crate::client_limits::ClientLimits;
use crate::config::ApiConfig;
use crate::error::ApiResult;
use crate::final_head::{FinalHead, IndexedBlock};
use crate::lookup_limiter::LookupLimiter;
use crate::refusal_budget::RefusalBudget;
use crate::services::Services;

const READ_QUEUE_LENGTH: usize = 4_096;
const SIMULATION_QUEUE_LENGTH: usize = 256;
/// Lets a client resend a whole burst of 100,000 transactions.
const MAX_WAITING_RESUBMISSIONS: usize = 250_000;
/// A waiting request that falls further behind searches the history instead.
const BLOCK_CHANNEL_LENGTH: usize = 16;

pub(crate) struct Context {
    pub config: ApiConfig,
    pub services: Services,
    pub head: watch::Sender<Arc<FinalHead>>,
    pub final_blocks: broadcast::Sender<Arc<IndexedBlock>>,
    pub abis: AbiCache,
    pub reads: BlockingPool,
    pub simulations: BlockingPool,
    pub resubmissions: LookupLimiter,
    pub client_limits: Arc<ClientLimits>,
    pub refusal_budget: RefusalBudget,
    pub stream_slots: Arc<Semaphore>,
    pub body_bytes: Arc<Semaphore>,
    is_ready: AtomicBool,
    is_lagging: watch::Sender<bool>,
}

impl Context {
    pub fn new(config: ApiConfig, services: Services, chain_state: ChainState) -> Self {
        Self {
            head: watch::Sender::new(Arc::new(FinalHead {
                chain_state,
                block: None,
            })),
            final_blocks: broadcast::Sender::new(BLOCK_CHANNEL_LENGTH),
            abis: AbiCache::default(),
            reads: BlockingPool::new("read", config.read_threads, READ_QUEUE_LENGTH),
            simulations: BlockingPool::new(
                "simulation",
                config.simulation_threads,
                SIMULATION_QUEUE_LENGTH,
            ),
            resubmissions: LookupLimiter::new(MAX_WAITING_RESUBMISSIONS, config.read_threads + 1),
            client_limits: Arc::new(ClientLimits::new(&config)),
            refusal_budget: RefusalBudget::new(config.max_refusal_rate, Instant::now()),
            stream_slots: Arc::new(Semaphore::new(config.max_streams as usize)),
            body_bytes: Arc::new(Semaphore::new(config.max_buffered_bytes as usize)),
            is_ready: AtomicBool::new(false),
            is_lagging: watch::Sender::new(false),
            config,
            services,
        }
    }

    pub fn publish_final(&self, block: &FinalBlock, chain_state: &ChainState) {
        let block = Arc::new(IndexedBlock::new(block.block.clone()));
        // A request subscribes and then reads the head, so this order lets it miss no block.
        self.head.send_replace(Arc::new(FinalHead {
            chain_state: chain_state.clone(),
            block: Some(block.clone()),
        }));
        // Sending fails only when no request is waiting.
        self.final_blocks.send(block).ok();
    }

    pub fn set_ready(&self, is_ready: bool) {
        self.is_ready.store(is_ready, Ordering::Release);
    }

    pub fn set_lagging(&self, is_lagging: bool) {
        self.is_lagging.send_replace(is_lagging);
    }

    pub fn is_ready(&self) -> bool {
        self.is_ready.load(Ordering::Acquire)
    }

    /// Runs `wait`, but fails with `not_ready` if it has to wait while the node lags.
    pub async fn wait_unless_lagging(
        &self,
        wait: impl Future<Output = ApiResult<()>>,
    ) -> ApiResult<()> {
        let mut lag = self.is_lagging.subscribe();
        tokio::select! {
            biased;
            result = wait => result,
            _ = lag.wait_for(|is_lagging| *is_lagging) => Err(Refusal::NotReady {}.into()),
        }
    }

    pub fn get_head(&self) -> Arc<FinalHead> {
        self.head.borrow().clone()
    }

    /// Returns once the head is at `height` or above.
    pub async fn wait_for_height(&self, height: u64) {
        // `self` owns the sender, so the channel cannot close.
        self.head
            .subscribe()
            .wait_for(|head| head.chain_state.header.height >= height)
            .await
            .ok();
    }

    /// Returns the head, or `not_ready` if it may be stale.
    pub fn get_ready_head(&self) -> ApiResult<Arc<FinalHead>> {
        if !self.is_ready() {
            return Err(Refusal::NotReady {}.into());
        }
        Ok(self.get_head())
    }

    /// Runs `read` on a read thread with the latest final state of a ready node.
    pub async fn read_state<T: Send + 'static>(
        self: &Arc<Self>,
        read: impl FnOnce(&Self, &ChainState) -> ApiResult<T> + Send + 'static,
    ) -> ApiResult<T> {
        self.run_read(|context| read(context, &context.get_ready_head()?.chain_state))
            .await
    }

    /// Runs `read` on a read thread.
    pub async fn run_read<T: Send + 'static>(
        self: &Arc<Self>,
        read: impl FnOnce(&Self) -> ApiResult<T> + Send + 'static,
    ) -> ApiResult<T> {
        let context = self.clone();
        self.reads.run_job(move || read(&context)).await
    }
}
