//! Syncs blocks to disk, and reports a block as final only after that.

use std::sync::Arc;

use meterchain_chain::{Chain, ChainState};
use meterchain_mempool::Mempool;
use meterchain_network::LocalStatus;
use meterchain_platform::{WallClock, report_progress};
use meterchain_storage::snapshot::StagedSnapshot;
use meterchain_storage::{HistoryStore, StateStore};
use meterchain_types::{Block, FinalBlock, LocalFault, get_encoded_length};
use tokio::sync::{mpsc, oneshot, watch};
use tracing::debug;

use crate::mailbox::{LedgerMailbox, LedgerMessage};
use crate::maintenance::{compute_checkpoint_backlog, limit_unstored_bytes};
use crate::metrics::NodeMetrics;
use crate::recovery::restore_checkpoint;
use crate::resources::NodeListener;
use crate::stream::StreamFeedback;

pub(crate) enum Commit {
    /// A valid block that this node may vote to finalize once it is on disk.
    Candidate(Block),
    /// Consecutive final blocks with their states. The last block has a certificate.
    Final(Vec<(FinalBlock, ChainState)>),
    /// A snapshot above the last final block. The reply is the state after its block.
    Snapshot {
        snapshot: StagedSnapshot,
        reply: oneshot::Sender<ChainState>,
    },
}

pub(crate) struct Committer {
    pub history: HistoryStore,
    pub state_store: StateStore,
    pub mempool: Mempool,
    pub feedback: StreamFeedback,
    pub ledger: LedgerMailbox,
    pub listener: Arc<dyn NodeListener>,
    pub metrics: Arc<NodeMetrics>,
    pub chain: Chain,
    pub wall_clock: Arc<dyn WallClock>,
    pub final_state: watch::Sender<ChainState>,
    pub local_status: watch::Receiver<LocalStatus>,
}

impl Committer {
    pub async fn run(self, mut commits: mpsc::Receiver<Commit>) -> Result<(), LocalFault> {
        while let Some(commit) = commits.recv().await {
            self.apply_commit(commit)?;
            report_progress();
        }
        Ok(())
    }

    fn apply_commit(&self, commit: Commit) -> Result<(), LocalFault> {
        match commit {
            Commit::Candidate(block) => {
                let start_time = self.feedback.timers.get_uptime();
                (self.state_store.get_disk_operations())
                    .track_operation(|| self.history.store_candidate(&block))?;
                self.ledger.send(LedgerMessage::CandidateStored(block.id()));
                let elapsed = self.feedback.timers.get_uptime() - start_time;
                let (slot, byte_count) = (block.header.slot, get_encoded_length(&block));
                let mut capacity = self.feedback.capacity.lock();
                capacity.storage.record_stored_block(elapsed, || byte_count);
                (capacity.pacing).record_block(slot, byte_count as u64, start_time);
            }
            Commit::Final(blocks) => self.commit_final(blocks)?,
            Commit::Snapshot { snapshot, reply } => {
                drop(reply.send(self.commit_snapshot(snapshot)?))
            }
        }
        Ok(())
    }

    fn commit_final(&self, blocks: Vec<(FinalBlock, ChainState)>) -> Result<(), LocalFault> {
        let (blocks, states): (Vec<_>, Vec<_>) = blocks.into_iter().unzip();
        (self.state_store.get_disk_operations())
            .track_operation(|| self.history.append_final(&blocks))?;
        for (final_block, state) in blocks.iter().zip(states) {
            self.publish_final(final_block, state);
            let backlog = compute_checkpoint_backlog(&self.state_store);
            (self.feedback.capacity.lock().storage).record_checkpoint_backlog(backlog);
            limit_unstored_bytes(&self.state_store)?;
            report_progress();
        }
        Ok(())
    }

    fn commit_snapshot(&self, snapshot: StagedSnapshot) -> Result<ChainState, LocalFault> {
        let final_block = snapshot.block().clone();
        let state = snapshot.install(&self.history, &self.state_store)?;
        let state = restore_checkpoint(&self.history, (*final_block.block.header).clone(), state)?;
        self.publish_final(&final_block, state.clone());
        Ok(state)
    }

    fn publish_final(&self, final_block: &FinalBlock, state: ChainState) {
        let block = &final_block.block;
        self.listener.publish_final(final_block, &state);
        self.mempool.apply_final(block, &state);
        self.state_store.finalize(&block.header, &state.state);
        let is_ready = self.local_status.borrow().is_ready;
        if is_ready {
            self.chain.finish_catch_up();
        }
        // A new node's catch-up would report the whole history as present traffic, latency and
        // missed slots. The slots that a snapshot skips were not missed.
        if is_ready && self.final_state.borrow().header.id() == block.header.parent_id {
            self.metrics.blocks.record_final_block(
                block,
                &self.final_state.borrow(),
                self.wall_clock.now_us(),
            );
        }
        debug!(
            height = block.header.height,
            slot = block.header.slot,
            entry_count = block.entries.len(),
            "finalized a block"
        );
        self.final_state.send_replace(state);
    }
}
