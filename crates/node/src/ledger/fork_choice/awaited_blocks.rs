//! Selects the blocks to fetch and to replay: those that a query, a certificate or a turn waits for.

use std::collections::BTreeMap;

use meterchain_chain::ChainState;
use meterchain_consensus::ViewContext;
use meterchain_types::{Block, Hash};

use super::ForkChoice;
use crate::mailbox::QueryKind;
use crate::wire::Round;

pub(in crate::ledger) struct ReplayTask {
    pub block: Block,
    pub parent: ChainState,
    /// The round with which the replay may be cancelled: the block's own, or that of a descendant.
    /// `None` if an honest producer has replayed the block and this node cannot continue without it.
    pub awaiting_round: Option<Round>,
}

impl ForkChoice {
    /// Returns, for each block that a query, a certificate or this node's `turn` waits for, the
    /// absent block that keeps it from a verdict. One that only waits in this node's queues is not
    /// missing, since a fetched copy would be verified and replayed from its start again.
    pub fn list_missing_blocks(&self, turn: Option<&ViewContext>) -> BTreeMap<Hash, Round> {
        self.list_awaited_blocks(turn)
            .filter_map(|(block_id, round)| self.tree.find_missing(block_id, round))
            .filter(|(block_id, _)| self.rounds.list_queued_ids().all(|id| id != *block_id))
            .collect()
    }

    /// Returns whether `round` is too far ahead of this producer's view to replay its block.
    pub fn is_early(&self, round: Round) -> bool {
        let entered_round = self.get_entered_round();
        // A node that does not vote enters no view.
        entered_round > self.get_final_round() && round > entered_round.add_views(1)
    }

    /// Returns the earliest block worth replaying whose parent is valid.
    pub fn find_replay_task(&self, turn: Option<&ViewContext>) -> Option<ReplayTask> {
        let tasks = self.tree.list_replayable().filter_map(|(node, parent)| {
            let (block_id, round) = (node.block.id(), Round::of_header(&node.block.header));
            let is_descendant = |id: &Hash| {
                (self.tree.walk_ancestry(id)).any(|ancestor| ancestor.block.id() == block_id)
            };
            let is_speculative =
                !(node.is_deferred || self.rounds.is_skipped(round) || self.is_early(round));
            let awaiting_round = match self.list_endorsed_ids(turn).any(|id| is_descendant(&id)) {
                true => None,
                false => Some(
                    (self.list_open_blocks())
                        .filter_map(|(id, round)| is_descendant(&id).then_some(round))
                        .max()
                        .or(is_speculative.then_some(round))?,
                ),
            };
            Some(ReplayTask {
                block: node.block.clone(),
                parent: parent.clone(),
                awaiting_round,
            })
        });
        tasks.min_by_key(|task| Round::of_header(&task.block.header))
    }

    /// Returns the awaited blocks that an honest producer has replayed. A notarization does not show that.
    fn list_endorsed_ids(&self, turn: Option<&ViewContext>) -> impl Iterator<Item = Hash> {
        let queried = (self.queries.iter()).filter_map(|query| match &query.question {
            QueryKind::Verify(view) => Some(view.parent_id),
            QueryKind::Certify(_) => None,
            QueryKind::IsEpochBoundary => Some(query.block_id),
        });
        let certified = (self.certificates.values()).map(|certificate| certificate.block_id);
        queried
            .chain(certified)
            .chain(turn.map(|view| view.parent_id))
    }

    /// Returns the blocks that wait for this node's vote in a view that has not ended or that no leader can skip, with its round.
    /// The engine does not ask about one whose parent has no verdict, which only its stream or its
    /// notarization shows.
    fn list_open_blocks(&self) -> impl Iterator<Item = (Hash, Round)> {
        let entered_round = self.get_entered_round();
        let queried = (self.queries.iter())
            .filter_map(|query| Some((query.block_id, query.round()?)))
            .filter(move |(_, round)| *round >= entered_round)
            .chain(self.find_unskippable_block());
        let streamed = self.rounds.get_streamed_header(entered_round);
        queried.chain(streamed.map(|header| (header.parent_id, entered_round)))
    }

    /// Returns the latest notarized block that neither a nullification nor a later certificate has passed.
    fn find_unskippable_block(&self) -> Option<(Hash, Round)> {
        let certified_round = self.certificates.keys().next_back().copied();
        (self.rounds.find_unskippable()).filter(|(_, round)| Some(*round) > certified_round)
    }

    fn list_awaited_blocks(
        &self,
        turn: Option<&ViewContext>,
    ) -> impl Iterator<Item = (Hash, Round)> {
        let entered_round = self.get_entered_round();
        let queried = (self.queries.iter())
            .map(move |query| (query.block_id, query.round().unwrap_or(entered_round)));
        let certified =
            (self.certificates.iter()).map(|(round, certificate)| (certificate.block_id, *round));
        let parent = turn.map(|view| {
            let round = Round {
                epoch: view.epoch,
                view: view.parent_view,
            };
            (view.parent_id, round)
        });
        (queried.chain(certified).chain(parent)).chain(self.find_unskippable_block())
    }
}
