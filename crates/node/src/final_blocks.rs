//! The work on a final block for which neither a client nor a vote waits.

use std::sync::Arc;

use meterchain_chain::{Chain, ChainState};
use meterchain_mempool::Mempool;
use meterchain_network::LocalStatus;
use meterchain_platform::WallClock;
use meterchain_types::Block;
use tokio::sync::{mpsc, watch};

use crate::metrics::NodeMetrics;
use crate::resources::NodeListener;

/// Takes each block that the committer has published. It holds the last references to earlier
/// blocks and states, so it is also the thread that frees them.
pub(crate) struct FinalBlockHandler {
    pub mempool: Mempool,
    pub listener: Arc<dyn NodeListener>,
    pub metrics: Arc<NodeMetrics>,
    pub chain: Chain,
    pub wall_clock: Arc<dyn WallClock>,
    pub final_state: watch::Sender<ChainState>,
    pub local_status: watch::Receiver<LocalStatus>,
}

impl FinalBlockHandler {
    pub async fn run(self, mut blocks: mpsc::Receiver<(Block, ChainState)>) {
        while let Some((block, state)) = blocks.recv().await {
            self.handle_block(&block, state);
        }
    }

    fn handle_block(&self, block: &Block, state: ChainState) {
        let now_us = self.wall_clock.now_us();
        self.mempool.apply_final(block, &state);
        let is_ready = self.local_status.borrow().is_ready;
        if is_ready {
            self.chain.finish_catch_up();
        }
        let previous_state = self.final_state.send_replace(state);
        // A new node's catch-up would report the whole history as present traffic, latency and
        // missed slots. The slots that a snapshot skips were not missed.
        if is_ready && previous_state.header.id() == block.header.parent_id {
            (self.metrics.blocks).record_final_block(block, &previous_state, now_us);
        }
        self.listener.release_blocks();
    }
}
