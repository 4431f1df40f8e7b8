//! Receipts from final blocks that a lagging follower has verified and not yet replayed.
//!
//! A certificate proves a block's receipts, so players need not wait for this node's replay. A
//! client that has seen a receipt must still find its effects, so its other requests then wait.

use std::collections::BTreeSet;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use ahash::HashMap;
use meterchain_types::{Block, Name};
use parking_lot::Mutex;
use tokio::sync::mpsc;
use tokio::time::{sleep, timeout};

use crate::block_cache::BlockCache;
use crate::context::Context;
use crate::indexed_block::IndexedBlock;
use crate::wake_pacing::wake_in_batches;

/// A node that keeps up replays and stores the next block within this time, and answers afterwards.
const REPLAY_TIMEOUT: Duration = Duration::from_millis(100);
/// The longest that a request waits for the state behind its client's receipts.
const STATE_TIMEOUT: Duration = Duration::from_secs(30);
const MEMPOOL_POLL_INTERVAL: Duration = Duration::from_millis(1);
const MAX_CACHED_BYTES: usize = 96 << 20;
const QUEUE_LENGTH: usize = 16;
/// A node that is further behind is catching up, and answers only from replayed blocks.
const MAX_LAG_BLOCK_COUNT: u64 = 240;

pub struct CertifiedBlocks {
    sender: mpsc::Sender<Block>,
    receiver: Mutex<Option<mpsc::Receiver<Block>>>,
    pub cache: BlockCache,
    /// The highest unreplayed height from which each client has had a receipt.
    receipt_heights: Mutex<HashMap<IpAddr, u64>>,
}

impl Default for CertifiedBlocks {
    fn default() -> Self {
        let (sender, receiver) = mpsc::channel(QUEUE_LENGTH);
        Self {
            sender,
            receiver: Mutex::new(Some(receiver)),
            cache: BlockCache::new(MAX_CACHED_BYTES),
            receipt_heights: Mutex::default(),
        }
    }
}

impl CertifiedBlocks {
    /// A block that the queue has no room for is answered from after its replay.
    pub fn queue_block(&self, block: Block) {
        let _ = self.sender.try_send(block);
    }

    pub fn record_receipt(&self, client: IpAddr, height: u64) {
        let mut heights = self.receipt_heights.lock();
        let highest = heights.entry(client).or_default();
        *highest = height.max(*highest);
    }

    /// Returns the height that the state must have for `client`, or 0.
    pub fn get_receipt_height(&self, client: IpAddr) -> u64 {
        (self.receipt_heights.lock().get(&client).copied()).unwrap_or(0)
    }

    /// Forgets what the replayed blocks up to `height` make unnecessary.
    pub fn remove_through(&self, height: u64) {
        (self.receipt_heights.lock()).retain(|_, receipt_height| *receipt_height > height);
        self.cache.remove_through(height);
    }
}

/// Waits until the state has the effects of every receipt that `client` has been sent, or times out.
pub async fn wait_for_receipt_state(context: &Context, client: IpAddr) {
    let height = context.certified_blocks.get_receipt_height(client);
    let waiting = async {
        context.wait_for_height(height).await;
        // The mempool gets each block just after the head does.
        while context.services.mempool.get_final_height() < height {
            sleep(MEMPOOL_POLL_INTERVAL).await;
        }
    };
    let _ = timeout(STATE_TIMEOUT, waiting).await;
}

/// Makes each queued block visible to the waiting requests, unless its replay comes first.
pub async fn release_certified_blocks(context: Arc<Context>) {
    let Some(mut blocks) = context.certified_blocks.receiver.lock().take() else {
        return;
    };
    let get_head_height = || context.get_head().chain_state.header.height;
    // The head's state has the ABIs for a block only if no block in between deploys a contract.
    let mut heights_without_deployment = BTreeSet::new();
    while let Some(block) = blocks.recv().await {
        let height = block.header.height;
        if height == get_head_height() + 1 {
            let _ = timeout(REPLAY_TIMEOUT, context.wait_for_height(height)).await;
        }
        let head_height = get_head_height();
        heights_without_deployment.retain(|height| *height > head_height);
        if !(head_height + 1..=head_height + MAX_LAG_BLOCK_COUNT).contains(&height)
            || has_deployment(&block)
            || !heights_without_deployment.insert(height)
            || heights_without_deployment.range(..=height).count() as u64 != height - head_height
        {
            continue;
        }
        let block = Arc::new(IndexedBlock::new(block));
        context.certified_blocks.cache.insert_block(block.clone());
        wake_in_batches(context.waiters.list_signals(&block.block)).await;
    }
}

fn has_deployment(block: &Block) -> bool {
    let mut transactions = block.entries.iter().map(|entry| &entry.transaction);
    transactions.any(|call| call.contract == Name::SYSTEM && call.action.as_str() == "deploy")
}
