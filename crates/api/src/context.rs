//! The state that all requests share.

use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::http::HeaderValue;
use meterchain_chain::ChainState;
use meterchain_types::FinalBlock;
use parking_lot::Mutex;
use tokio::sync::{Semaphore, broadcast, watch};

use crate::abi_cache::AbiCache;
use crate::blocking_pool::BlockingPool;
use crate::client_limits::ClientLimits;
use crate::config::ApiConfig;
use crate::final_head::{FinalHead, IndexedBlock};
use crate::freshness::ArrivalEstimator;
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
    pub chain_id_text: HeaderValue,
    arrivals: Mutex<ArrivalEstimator>,
}

impl Context {
    pub fn new(config: ApiConfig, services: Services, chain_state: ChainState) -> Self {
        Self {
            head: watch::Sender::new(Arc::new(FinalHead {
                chain_state,
                block: None,
                has_caught_up: false,
                is_lagging: false,
                due_time: Instant::now(),
                max_age: Duration::from_millis(config.max_age_ms),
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
            chain_id_text: (services.chain.id().to_string().try_into())
                .expect("hex digits are a valid header value"),
            arrivals: Mutex::new(ArrivalEstimator::new(Instant::now())),
            config,
            services,
        }
    }

    pub fn publish_final(&self, block: &FinalBlock, chain_state: &ChainState) {
        let block = Arc::new(IndexedBlock::new(block.block.clone()));
        // A request subscribes and then reads the head, so this order lets it miss no block.
        self.update_head(|head| {
            let (slot, now) = (chain_state.header.slot, Instant::now());
            head.due_time = self
                .arrivals
                .lock()
                .estimate_due_time(slot, head.is_lagging, now);
            head.chain_state = chain_state.clone();
            head.block = Some(block.clone());
        });
        // Sending fails only when no request is waiting.
        self.final_blocks.send(block).ok();
    }

    pub fn update_head(&self, update: impl FnOnce(&mut FinalHead)) {
        // Freeing a state can take milliseconds, so the previous head outlives the channel's lock.
        let _previous_head = self.get_head();
        self.head.send_modify(|head| update(Arc::make_mut(head)));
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
}
