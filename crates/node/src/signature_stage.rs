//! Verifies transaction signatures ahead of replay, on a thread of its own.

use std::sync::Arc;

use meterchain_chain::{BlockError, Chain, VerifiedEntries};
use meterchain_mempool::Mempool;
use meterchain_types::{BlockEntry, FinalBlock};
use tokio::sync::{mpsc, watch};

use crate::forwarding::Inbox;
use crate::progress::Progress;
use crate::stream::StreamEvent;
use crate::wire::Round;

/// Consecutive final blocks from a peer, each with the result of its signature checks.
pub(crate) type VerifiedRange = Vec<(FinalBlock, Result<VerifiedEntries, BlockError>)>;

pub(crate) struct SignatureStage {
    pub chain: Chain,
    pub mempool: Mempool,
    pub inbox: Inbox,
    pub progress: watch::Receiver<Progress>,
    pub stream_input: mpsc::Receiver<StreamEvent<Arc<Vec<BlockEntry>>>>,
    pub stream_output: mpsc::Sender<StreamEvent<VerifiedEntries>>,
    pub range_input: mpsc::Receiver<Vec<FinalBlock>>,
    pub range_output: mpsc::Sender<VerifiedRange>,
}

impl SignatureStage {
    /// Returns when the ledger has stopped.
    pub async fn run(mut self) -> Option<()> {
        loop {
            tokio::select! {
                biased;
                event = self.stream_input.recv() => {
                    if let Some(event) = self.verify_event(event?) {
                        self.stream_output.send(event).await.ok()?;
                    }
                }
                progress = self.inbox.wait_for_backlog(&self.progress) => self.inbox.prefetch_transactions(&progress),
                blocks = self.range_input.recv() => {
                    self.range_output.send(self.verify_range(blocks?)).await.ok()?;
                }
            }
        }
    }

    /// Drops entries with a bad signature: only the sealed block can get a verdict.
    fn verify_event(
        &self,
        event: StreamEvent<Arc<Vec<BlockEntry>>>,
    ) -> Option<StreamEvent<VerifiedEntries>> {
        Some(match event {
            StreamEvent::Entries { position, .. } if self.is_skipped(position.round()) => {
                return None;
            }
            StreamEvent::Entries {
                position,
                offset,
                entries,
            } => StreamEvent::Entries {
                position,
                offset,
                entries: self.verify_entries(entries).ok()?,
            },
            StreamEvent::Sealed(block) => StreamEvent::Sealed(block),
        })
    }

    fn is_skipped(&self, round: Round) -> bool {
        self.progress.borrow().skipped_rounds.contains(&round)
    }

    fn verify_range(&self, blocks: Vec<FinalBlock>) -> VerifiedRange {
        blocks
            .into_iter()
            .map(|final_block| {
                let entries = self.verify_entries(final_block.block.entries.clone());
                (final_block, entries)
            })
            .collect()
    }

    fn verify_entries(&self, entries: Arc<Vec<BlockEntry>>) -> Result<VerifiedEntries, BlockError> {
        self.chain
            .verify_signatures(entries, |transaction| self.mempool.is_verified(transaction))
    }
}
