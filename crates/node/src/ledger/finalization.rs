//! Turns certificates, and certified blocks from peers, into final blocks.

use meterchain_chain::{BlockError, BlockReplayer, ChainState};
use meterchain_types::{Block, Certificate, FinalBlock};

use super::tree::Verdict;
use super::{Ledger, LedgerStop};
use crate::committer::Commit;
use crate::evidence::Divergence;
use crate::signature_stage::VerifiedRange;
use crate::wire::Round;

/// A node with more unapplied certificates declines to lead and catches up by ranges.
const FAR_BEHIND_CERTIFICATE_COUNT: usize = 3;
const MAX_CERTIFICATE_COUNT: usize = 16;
/// A range's state changes can be hundreds of times its size, so it is committed in parts of this size.
const MAX_DIRTIED_BYTES_PER_COMMIT: usize = 24 << 20;

impl Ledger {
    pub(super) fn is_far_behind(&self) -> bool {
        self.certificates.len() > FAR_BEHIND_CERTIFICATE_COUNT
    }

    /// Keeps a verified certificate until its block has been replayed.
    pub(super) fn add_certificate(&mut self, certificate: Certificate) {
        self.certificates.insert(
            Round {
                epoch: certificate.epoch,
                view: certificate.view,
            },
            certificate,
        );
        if self.certificates.len() > MAX_CERTIFICATE_COUNT {
            self.certificates.pop_first();
        }
    }

    /// Finalizes every valid block that a certificate covers.
    pub(super) fn apply_certificates(&mut self) -> Result<(), LedgerStop> {
        for (round, certificate) in std::mem::take(&mut self.certificates) {
            let final_state = self.tree.final_state();
            if round <= Round::of_header(&final_state.header)
                || round.epoch < final_state.epoch.epoch
            {
                continue;
            }
            let mut blocks = Vec::new();
            for node in self.tree.walk_ancestry(&certificate.block_id) {
                match &node.verdict {
                    Verdict::Valid(state) => blocks.push((
                        FinalBlock {
                            block: node.block.clone(),
                            certificate: blocks.is_empty().then(|| certificate.clone()),
                        },
                        state.clone(),
                    )),
                    Verdict::Invalid(reason) => {
                        let parent = self.tree.get_state(&node.block.header.parent_id);
                        return Err(create_divergence(
                            &node.block,
                            parent.expect("a block with a verdict has a valid parent"),
                            Some(&certificate),
                            reason.clone(),
                        ));
                    }
                    Verdict::Pending => {}
                }
            }
            if self.tree.get_state(&certificate.block_id).is_none() {
                self.certificates.insert(round, certificate);
                continue;
            }
            blocks.reverse();
            self.services.network.publish_final(
                &blocks
                    .iter()
                    .map(|(block, _)| block.clone())
                    .collect::<Vec<_>>(),
            );
            self.finalize_blocks(blocks);
        }
        Ok(())
    }

    /// Replays and finalizes the blocks of `range` that are above the last final block.
    pub(super) async fn apply_range(&mut self, range: VerifiedRange) -> Result<(), LedgerStop> {
        let certificate = range
            .last()
            .and_then(|(final_block, _)| final_block.certificate.clone());
        let mut parent = self.tree.final_state().clone();
        let mut blocks = Vec::new();
        for (final_block, entries) in range {
            let header = &final_block.block.header;
            if header.parent_id != parent.header.id() {
                continue;
            }
            let result = self.tree.get_state(&header.id()).cloned().map_or_else(
                || {
                    let mut replayer =
                        BlockReplayer::new(&self.services.chain, &parent, header.context())?;
                    replayer.replay(&entries?)?;
                    replayer.finish(header)
                },
                Ok,
            );
            parent = result.map_err(|error| match error {
                BlockError::Fault(fault) => fault.into(),
                BlockError::Invalid(error) => create_divergence(
                    &final_block.block,
                    &parent,
                    certificate.as_ref(),
                    error.to_string(),
                ),
            })?;
            let is_certified = final_block.certificate.is_some();
            blocks.push((final_block, parent.clone()));
            let final_dirtied_bytes = self.tree.final_state().state.get_dirtied_bytes();
            if is_certified
                && parent.state.get_dirtied_bytes()
                    > final_dirtied_bytes + MAX_DIRTIED_BYTES_PER_COMMIT
            {
                self.finalize_blocks(std::mem::take(&mut blocks));
                self.send_commits().await;
            }
        }
        if !blocks.is_empty() {
            self.finalize_blocks(blocks);
        }
        Ok(())
    }

    /// Waits while the committer's queue is full.
    pub(super) async fn send_commits(&mut self) {
        for commit in std::mem::take(&mut self.commits) {
            // A committer that has stopped reports its own fault, which ends this task.
            let _ = self.services.committer.send(commit).await;
        }
    }

    fn finalize_blocks(&mut self, blocks: Vec<(FinalBlock, ChainState)>) {
        for (_, state) in &blocks {
            let abandoned_depth = self.tree.finalize(state.clone());
            if abandoned_depth > 0 {
                self.services.metrics.record_fork_switch(abandoned_depth);
            }
        }
        self.commits.push(Commit::Final(blocks));
    }
}

fn create_divergence(
    block: &Block,
    parent: &ChainState,
    certificate: Option<&Certificate>,
    reason: String,
) -> LedgerStop {
    let block = FinalBlock {
        block: block.clone(),
        certificate: certificate.cloned(),
    };
    LedgerStop::Diverged(Box::new(Divergence {
        block,
        parent: parent.clone(),
        reason,
    }))
}
