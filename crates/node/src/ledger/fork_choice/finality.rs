//! Turns certificates into final blocks, and detects those that contradict the final chain.

use std::sync::Arc;

use meterchain_chain::ChainState;
use meterchain_network::BranchConflict;
use meterchain_network::message::CertifiedHeader;
use meterchain_types::{Block, Certificate, FinalBlock, LocalFault, SignedHeader};
use tracing::error;

use super::ForkChoice;
use super::conflict::{Conflict, FinalityClaim, excludes_block, find_header_through, get_round};
use super::tree::{TreeNode, Verdict};
use crate::evidence::Divergence;
use crate::ledger::LedgerStop;
use crate::wire::Round;

const MAX_CERTIFICATE_COUNT: usize = 16;

/// Reads a final header that is no longer in memory. It returns `None` for a pruned height.
pub(in crate::ledger) trait HeaderReader:
    Fn(u64) -> Result<Option<SignedHeader>, LocalFault>
{
}

impl<F: Fn(u64) -> Result<Option<SignedHeader>, LocalFault>> HeaderReader for F {}

/// Consecutive blocks that have become final. The last one has a certificate.
pub(in crate::ledger) struct Finalization {
    pub blocks: Vec<(FinalBlock, ChainState)>,
    /// The length of the longest valid branch that these blocks abandon, if there is one.
    pub abandoned_depths: Vec<usize>,
}

impl ForkChoice {
    /// Keeps a verified certificate until its block has been replayed.
    pub fn add_certificate(
        &mut self,
        certificate: Certificate,
        reader: impl HeaderReader,
    ) -> Result<(), LedgerStop> {
        let round = get_round(&certificate);
        let known_claim = if self.is_settled(round) {
            let final_height = self.get_final_state().header.height;
            find_header_through(round, final_height, |height| {
                self.read_final_header(height, &reader)
            })?
            .filter(|header| header.id() != certificate.block_id)
            .map(FinalityClaim::FinalHeader)
        } else {
            (self.certificates.iter())
                .find(|(other_round, other)| {
                    excludes_block(&certificate, **other_round, other.block_id)
                        || excludes_block(other, round, certificate.block_id)
                })
                .map(|(_, other)| FinalityClaim::Certificate(other.clone()))
        };
        if let Some(known) = known_claim {
            return self.report_conflict(
                round.epoch,
                known,
                FinalityClaim::Certificate(certificate),
            );
        }
        if !self.is_settled(round) {
            self.certificates.insert(round, certificate);
        }
        if self.certificates.len() > MAX_CERTIFICATE_COUNT {
            self.certificates.pop_first();
        }
        Ok(())
    }

    /// Returns whether the certified `header` is a child of `parent`, the last final block or a
    /// certified descendant. `certificate` is the header's own or that of a descendant.
    pub fn is_next_certified_block(
        &self,
        parent: &Arc<SignedHeader>,
        header: &Arc<SignedHeader>,
        certificate: Option<&Certificate>,
        reader: impl HeaderReader,
    ) -> Result<bool, LedgerStop> {
        if header.parent_id == parent.id() {
            return Ok(true);
        }
        // Slots increase along a chain, which reveals a conflict even at a height that is not stored.
        let is_out_of_order = header.height.cmp(&parent.height) != header.slot.cmp(&parent.slot);
        let known = if header.height == parent.height + 1 {
            Some(parent.clone())
        } else {
            (self.read_final_header(header.height, &reader)?)
                .or_else(|| is_out_of_order.then(|| parent.clone()))
                .filter(|known| known.id() != header.id())
        };
        if let Some(known) = known {
            let received = FinalityClaim::CertifiedHeader(header.clone(), certificate.cloned());
            self.report_conflict(header.epoch, FinalityClaim::FinalHeader(known), received)?;
        }
        Ok(false)
    }

    /// Stops the ledger for a conflict that a peer has proven, unless its epoch has ended.
    pub fn check_conflict(
        &self,
        BranchConflict { known, received }: BranchConflict,
        reader: impl HeaderReader,
    ) -> Result<(), LedgerStop> {
        let Some(known) = known else {
            let (parent, certificate) = (&self.get_final_state().header, &received.certificate);
            return (self.is_next_certified_block(
                parent,
                &received.header,
                Some(certificate),
                reader,
            ))
            .map(drop);
        };
        let create_claim = |certified: CertifiedHeader| {
            FinalityClaim::CertifiedHeader(certified.header, Some(certified.certificate))
        };
        self.report_conflict(
            received.header.epoch,
            create_claim(known),
            create_claim(received),
        )
    }

    /// Finalizes the blocks of the earliest certificate whose block is valid.
    pub fn poll_finalization(
        &mut self,
        reader: impl HeaderReader,
    ) -> Result<Option<Finalization>, LedgerStop> {
        // A certificate that arrived early is compared with the blocks that became final since.
        while let Some(round) = self.certificates.keys().next().copied()
            && self.is_settled(round)
            && let Some(certificate) = self.certificates.remove(&round)
        {
            self.add_certificate(certificate, &reader)?;
        }
        for (round, certificate) in &self.certificates {
            self.check_ancestry(certificate)?;
            let mut blocks = Vec::new();
            for node in self.tree.walk_ancestry(&certificate.block_id) {
                let Verdict::Valid(state) = &node.verdict else {
                    break;
                };
                let final_block = FinalBlock {
                    block: node.block.clone(),
                    certificate: blocks.is_empty().then(|| certificate.clone()),
                };
                blocks.insert(0, (final_block, state.clone()));
            }
            if !blocks.is_empty() {
                let round = *round;
                self.certificates.remove(&round);
                return Ok(Some(self.finalize_blocks(blocks)));
            }
        }
        Ok(None)
    }

    /// Finalizes replayed `blocks`, of which the first is a child of the last final block.
    pub fn finalize_blocks(&mut self, blocks: Vec<(FinalBlock, ChainState)>) -> Finalization {
        // The search for abandoned branches walks the ancestry of every block, so it runs once.
        let (ancestors, last_block) = blocks.split_at(blocks.len().saturating_sub(1));
        for (_, state) in ancestors {
            self.tree.advance_final_block(state.clone());
        }
        (self.accepted_block_count, self.accepted_bytes) = (0, 0);
        self.early_stored_count = 0;
        let abandoned_depths = (last_block.iter())
            .map(|(_, state)| self.tree.finalize(state.clone()))
            .filter(|depth| *depth > 0)
            .collect();
        Finalization {
            blocks,
            abandoned_depths,
        }
    }

    /// Returns whether the final chain already determines which block, if any, `round` finalizes.
    fn is_settled(&self, round: Round) -> bool {
        round <= self.get_final_round() || round.epoch < self.get_final_state().epoch.epoch
    }

    fn read_final_header(
        &self,
        height: u64,
        reader: &impl HeaderReader,
    ) -> Result<Option<Arc<SignedHeader>>, LocalFault> {
        match self.tree.get_final_header_at(height) {
            Some(header) => Ok(Some(header.clone())),
            None => Ok(reader(height)?.map(Arc::new)),
        }
    }

    /// Checks that the known blocks that `certificate` covers are valid and can extend the final chain.
    fn check_ancestry(&self, certificate: &Certificate) -> Result<(), LedgerStop> {
        let final_id = self.get_final_state().header.id();
        if excludes_block(certificate, self.get_final_round(), final_id) {
            let claim = FinalityClaim::Certificate(certificate.clone());
            return Err(self.create_conflict(claim).into());
        }
        for TreeNode { block, verdict, .. } in self.tree.walk_ancestry(&certificate.block_id) {
            let parent_round = Round {
                epoch: block.header.epoch,
                view: block.header.parent_view,
            };
            if parent_round <= self.get_final_round() && block.header.parent_id != final_id {
                let claim =
                    FinalityClaim::CertifiedHeader(block.header.clone(), Some(certificate.clone()));
                return Err(self.create_conflict(claim).into());
            }
            if let Verdict::Invalid(reason) = verdict {
                let parent = self.get_state(&block.header.parent_id);
                return Err(create_divergence(
                    block,
                    parent.expect("a block with a verdict has a valid parent"),
                    Some(certificate),
                    reason.clone(),
                ));
            }
        }
        Ok(())
    }

    /// Stops the ledger, unless the voters of `epoch` have been replaced: their keys may have been
    /// retired because they leaked.
    fn report_conflict(
        &self,
        epoch: u64,
        known: FinalityClaim,
        received: FinalityClaim,
    ) -> Result<(), LedgerStop> {
        let conflict = Conflict::new(known, received);
        if epoch >= self.get_final_round().epoch {
            return Err(conflict.into());
        }
        error!("{conflict}; ignored because epoch {epoch} has ended");
        Ok(())
    }

    pub(super) fn create_conflict(&self, received: FinalityClaim) -> Box<Conflict> {
        let known = FinalityClaim::FinalHeader(self.get_final_state().header.clone());
        Conflict::new(known, received)
    }
}

pub(in crate::ledger) fn create_divergence(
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
