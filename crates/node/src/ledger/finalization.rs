//! Advances the final block by certificates, certified ranges and snapshots.

use meterchain_chain::{BlockError, BlockReplayer};
use meterchain_platform::{NodeEvent, emit_event, report_progress};
use meterchain_storage::snapshot::StagedSnapshot;
use tokio::sync::oneshot;
use tracing::warn;

use super::fork_choice::{Finalization, create_divergence};
use super::{Ledger, LedgerStop};
use crate::committer::Commit;
use crate::signature_stage::VerifiedRange;

/// A range's state changes can be hundreds of times its size, so it is committed in parts of this size.
const MAX_DIRTIED_BYTES_PER_COMMIT: usize = 24 << 20;

impl Ledger {
    pub(super) async fn apply_certificates(&mut self) -> Result<(), LedgerStop> {
        loop {
            let reader = self.services.create_header_reader();
            let Some(finalization) = self.fork_choice.poll_finalization(reader)? else {
                return Ok(());
            };
            let blocks = finalization.blocks.iter().map(|(block, _)| block.clone());
            self.services.network.publish_final(&Vec::from_iter(blocks));
            self.commit_final_blocks(finalization).await;
        }
    }

    /// Replays and finalizes the blocks of `range` that are above the last final block.
    pub(super) async fn apply_range(&mut self, range: VerifiedRange) -> Result<(), LedgerStop> {
        let certificate = (range.last()).and_then(|(block, _)| block.certificate.clone());
        let mut parent = self.fork_choice.get_final_state().clone();
        let mut blocks = Vec::new();
        let mut range = range.into_iter().peekable();
        while let Some((final_block, entries)) = range.next() {
            let header = &final_block.block.header;
            let certificate = final_block.certificate.as_ref().or(certificate.as_ref());
            let reader = self.services.create_header_reader();
            if !(self.fork_choice).is_next_certified_block(
                &parent.header,
                header,
                certificate,
                reader,
            )? {
                continue;
            }
            let replay_block = || {
                emit_event(NodeEvent::TransactionsExecuted {
                    count: final_block.block.entries.len(),
                });
                let mut replayer =
                    BlockReplayer::new(&self.services.chain, &parent, header.context())?;
                replayer.replay(&entries?)?;
                replayer.finish(header)
            };
            let state = self.fork_choice.get_state(&header.id()).cloned();
            parent = (state.map_or_else(replay_block, Ok)).map_err(|error| match error {
                BlockError::Fault(fault) => fault.into(),
                BlockError::Invalid(error) => {
                    create_divergence(&final_block.block, &parent, certificate, error.to_string())
                }
            })?;
            report_progress();
            let final_dirtied_bytes = self.fork_choice.get_final_state().state.get_dirtied_bytes();
            let is_commit_due = range.peek().is_none()
                || final_block.certificate.is_some()
                    && parent.state.get_dirtied_bytes()
                        > final_dirtied_bytes + MAX_DIRTIED_BYTES_PER_COMMIT;
            blocks.push((final_block, parent.clone()));
            if is_commit_due {
                let blocks = std::mem::take(&mut blocks);
                let finalization = self.fork_choice.finalize_blocks(blocks);
                self.commit_final_blocks(finalization).await;
            }
        }
        Ok(())
    }

    /// Installs `snapshot` unless replay has reached its height meanwhile, or it contradicts the final block.
    pub(super) async fn install_snapshot(
        &mut self,
        snapshot: StagedSnapshot,
    ) -> Result<(), LedgerStop> {
        let (own, other) = (
            &self.fork_choice.get_final_state().header,
            &snapshot.block().block.header,
        );
        if other.height > own.height && other.slot <= own.slot {
            let (certificate, reader) = (
                snapshot.block().certificate.as_ref(),
                self.services.create_header_reader(),
            );
            (self.fork_choice).is_next_certified_block(own, other, certificate, reader)?;
        } else if other.height > own.height {
            let (reply, installed) = oneshot::channel();
            self.send_commit(Commit::Snapshot { snapshot, reply }).await;
            if let Ok(state) = installed.await {
                // The first call of an unreadable module meets the fault again, and stops the node.
                if let Err(fault) = self.services.chain.prepare_contracts(&state) {
                    warn!(%fault, "cannot compile the contracts of the snapshot");
                }
                self.fork_choice.reset_final_state(state);
            }
        }
        Ok(())
    }

    async fn commit_final_blocks(&mut self, finalization: Finalization) {
        for depth in finalization.abandoned_depths {
            self.services.metrics.record_fork_switch(depth);
        }
        self.send_commit(Commit::Final(finalization.blocks)).await;
    }
}
