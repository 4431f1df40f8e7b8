//! Syncs blocks to disk, and reports a block as final only after that.

use std::sync::Arc;

use meterchain_chain::ChainState;
use meterchain_platform::report_progress;
use meterchain_storage::snapshot::StagedSnapshot;
use meterchain_storage::{HistoryStore, StateStore};
use meterchain_types::{Block, FinalBlock, LocalFault, get_encoded_length};
use tokio::sync::{mpsc, oneshot, watch};
use tracing::debug;

use crate::mailbox::{LedgerMailbox, LedgerMessage};
use crate::maintenance::{compute_checkpoint_backlog, limit_unstored_bytes};
use crate::recovery::restore_checkpoint;
use crate::resources::NodeListener;
use crate::stream::StreamFeedback;

pub(crate) enum Commit {
    /// A block whose body matches its header. This node votes to finalize it only once it is on disk.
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
    pub feedback: StreamFeedback,
    pub ledger: LedgerMailbox,
    pub listener: Arc<dyn NodeListener>,
    /// The input of the [`FinalBlockHandler`](crate::final_blocks::FinalBlockHandler).
    pub published_blocks: mpsc::Sender<(Block, ChainState)>,
    /// The height of the last block in `published_blocks`, or 0.
    pub published_height: u64,
    /// The last state that the handler has finished with.
    pub final_state: watch::Receiver<ChainState>,
}

impl Committer {
    pub async fn run(mut self, mut commits: mpsc::Receiver<Commit>) -> Result<(), LocalFault> {
        while let Some(commit) = commits.recv().await {
            self.apply_commit(commit).await?;
            report_progress();
        }
        Ok(())
    }

    async fn apply_commit(&mut self, commit: Commit) -> Result<(), LocalFault> {
        match commit {
            Commit::Candidate(block) => {
                let start_time = self.feedback.timers.get_uptime();
                (self.state_store.get_disk_operations())
                    .track_operation(|| self.history.store_candidate(&block))?;
                self.ledger.send(LedgerMessage::CandidateStored(block.id()));
                debug!(view = block.header.view, "stored a block");
                let elapsed = self.feedback.timers.get_uptime() - start_time;
                (self.feedback.capacity.lock().storage)
                    .record_stored_block(elapsed, || get_encoded_length(&block));
            }
            Commit::Final(blocks) => self.commit_final(blocks).await?,
            Commit::Snapshot { snapshot, reply } => {
                drop(reply.send(self.commit_snapshot(snapshot).await?))
            }
        }
        Ok(())
    }

    async fn commit_final(
        &mut self,
        blocks: Vec<(FinalBlock, ChainState)>,
    ) -> Result<(), LocalFault> {
        let (blocks, states): (Vec<_>, Vec<_>) = blocks.into_iter().unzip();
        (self.state_store.get_disk_operations())
            .track_operation(|| self.history.append_final(&blocks))?;
        for (final_block, state) in blocks.iter().zip(states) {
            self.publish_final(final_block, state).await;
            let backlog = compute_checkpoint_backlog(&self.state_store);
            (self.feedback.capacity.lock().storage).record_checkpoint_backlog(backlog);
            limit_unstored_bytes(&self.state_store)?;
            report_progress();
        }
        Ok(())
    }

    async fn commit_snapshot(
        &mut self,
        snapshot: StagedSnapshot,
    ) -> Result<ChainState, LocalFault> {
        // Whoever reads the final state must find its block, which the snapshot removes.
        self.wait_for_handler().await;
        let final_block = snapshot.block().clone();
        let state = snapshot.install(&self.history, &self.state_store)?;
        let state = restore_checkpoint(&self.history, (*final_block.block.header).clone(), state)?;
        self.publish_final(&final_block, state.clone()).await;
        self.wait_for_handler().await;
        Ok(state)
    }

    async fn wait_for_handler(&mut self) {
        let is_current = |state: &ChainState| state.header.height >= self.published_height;
        drop(self.final_state.wait_for(is_current).await);
    }

    async fn publish_final(&mut self, final_block: &FinalBlock, state: ChainState) {
        let block = &final_block.block;
        // The listener reads the block's writes from the store.
        self.state_store.finalize(&block.header, &state.state);
        self.listener.publish_final(final_block, &state);
        debug!(
            height = block.header.height,
            slot = block.header.slot,
            entry_count = block.entries.len(),
            "finalized a block"
        );
        self.published_height = block.header.height;
        // The handler ends only with the node.
        let _ = self.published_blocks.send((block.clone(), state)).await;
    }
}
