//! Decides which blocks are valid, which is the head and which are final.
//!
//! Its inputs are blocks, verdicts, consensus events and certificates, in any order.

mod conflict;
mod query;
mod rounds;
#[cfg(test)]
mod tests;
mod tree;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use meterchain_chain::ChainState;
use meterchain_consensus::ViewContext;
use meterchain_network::BranchConflict;
use meterchain_network::message::CertifiedHeader;
use meterchain_types::{
    Block, Certificate, FinalBlock, Hash, LocalFault, SignedHeader, get_encoded_length,
};
use tracing::error;

pub(crate) use self::conflict::Conflict;
use self::conflict::{FinalityClaim, excludes_block, find_header_through, get_round};
use self::query::{Answer, evaluate_query};
use self::rounds::Rounds;
use self::tree::{BlockTree, TreeNode, Verdict};
use super::LedgerStop;
use crate::evidence::Divergence;
use crate::mailbox::{Query, QueryKind};
use crate::progress::Progress;
use crate::wire::Round;

const MAX_CERTIFICATE_COUNT: usize = 16;
/// This many ancestors of a new block can be awaiting their certificates on a healthy network.
const USUAL_PENDING_BLOCK_COUNT: usize = 2;

/// Reads a final header that is no longer in memory. It returns `None` for a pruned height.
pub(super) trait HeaderReader: Fn(u64) -> Result<Option<SignedHeader>, LocalFault> {}

impl<F: Fn(u64) -> Result<Option<SignedHeader>, LocalFault>> HeaderReader for F {}

/// Consecutive blocks that have become final. The last one has a certificate.
pub(super) struct Finalization {
    pub blocks: Vec<(FinalBlock, ChainState)>,
    /// The length of the longest valid branch that these blocks abandon, if there is one.
    pub abandoned_depths: Vec<usize>,
}

pub(super) struct ReplayTask {
    pub block: Block,
    pub parent: ChainState,
    /// The round with which the replay may be cancelled: the block's own, or that of a descendant.
    /// `None` if an honest producer has replayed the block and this node cannot continue without it.
    pub awaiting_round: Option<Round>,
}

/// What remains to do after [`ForkChoice::answer_queries`].
#[derive(Default)]
pub(super) struct QueryOutcome {
    /// The shortest time for which an open query waits on the clock alone.
    pub clock_delay: Option<Duration>,
    /// The round whose block has got a vote before its verdict.
    pub early_vote_round: Option<Round>,
}

pub(super) struct ForkChoice {
    tree: BlockTree,
    rounds: Rounds,
    /// The certificates whose blocks have no verdict yet.
    certificates: BTreeMap<Round, Certificate>,
    queries: Vec<Query>,
    /// The head in the latest [`Progress`].
    published_head_id: Hash,
    /// The blocks of any branch that were accepted since the last finalization.
    accepted_block_count: usize,
    /// Their size, without the first [`USUAL_PENDING_BLOCK_COUNT`].
    accepted_bytes: usize,
}

impl ForkChoice {
    /// `final_headers` ends with the header of `final_state`.
    pub fn new(final_state: ChainState, final_headers: Vec<Arc<SignedHeader>>) -> Self {
        Self {
            published_head_id: final_state.header.id(),
            tree: BlockTree::new(final_state, final_headers),
            rounds: Rounds::default(),
            certificates: BTreeMap::new(),
            queries: Vec::new(),
            accepted_block_count: 0,
            accepted_bytes: 0,
        }
    }

    /// Replaces all blocks with the state of an installed snapshot.
    pub fn reset_final_state(&mut self, state: ChainState) {
        self.tree = BlockTree::new(state.clone(), vec![state.header]);
    }

    pub fn record_entry(&mut self, round: Round) {
        self.rounds.record_entry(round);
    }

    pub fn record_notarization(&mut self, round: Round, block_id: Hash) {
        self.rounds.record_notarization(round, block_id);
    }

    pub fn record_nullification(&mut self, round: Round) {
        self.rounds.record_nullification(round);
    }

    /// Records that the stream which the authentic `header` seals has arrived whole.
    pub fn record_streamed_header(&mut self, header: Arc<SignedHeader>) {
        self.rounds.record_streamed_header(header);
    }

    /// Adds a block whose header is authentic, unless it is known or can no longer become final.
    pub fn add_block(&mut self, block: Block, is_durable: bool) -> Result<(), Box<Conflict>> {
        if !self.tree.can_extend(&block.header)
            && Round::of_header(&block.header) > self.get_final_round()
            && let Some(certificate) = (self.certificates.values())
                .find(|certificate| self.tree.find_root_id(certificate.block_id) == block.id())
        {
            let claim = FinalityClaim::CertifiedHeader(block.header, Some(certificate.clone()));
            return Err(self.create_conflict(claim));
        }
        self.tree.insert(block, is_durable);
        Ok(())
    }

    /// Removes a block whose body is not the one that its header commits to.
    pub fn remove_block(&mut self, block_id: &Hash) {
        self.tree.remove(block_id);
    }

    /// Returns whether the block can still become final and is not on disk yet.
    pub fn record_valid_block(&mut self, block: Block, state: ChainState) -> bool {
        let block_id = block.id();
        self.tree.insert(block, false);
        self.tree.get_node_mut(&block_id).is_some_and(|node| {
            node.verdict = Verdict::Valid(state);
            self.accepted_block_count += 1;
            if self.accepted_block_count > USUAL_PENDING_BLOCK_COUNT {
                self.accepted_bytes += get_encoded_length(&node.block);
            }
            !node.is_durable
        })
    }

    pub fn record_invalid_block(&mut self, block_id: &Hash, reason: String) {
        if let Some(node) = self.tree.get_node_mut(block_id) {
            node.verdict = Verdict::Invalid(reason);
        }
    }

    pub fn record_cancelled_replay(&mut self, block_id: &Hash) {
        if let Some(node) = self.tree.get_node_mut(block_id) {
            node.is_deferred = true;
        }
    }

    pub fn record_stored_block(&mut self, block_id: &Hash) {
        if let Some(node) = self.tree.get_node_mut(block_id) {
            node.is_durable = true;
        }
    }

    pub fn add_query(&mut self, query: Query) {
        self.queries.push(query);
    }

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
        let abandoned_depths = (last_block.iter())
            .map(|(_, state)| self.tree.finalize(state.clone()))
            .filter(|depth| *depth > 0)
            .collect();
        Finalization {
            blocks,
            abandoned_depths,
        }
    }

    /// Answers the queries that can be answered. `stored_height` is the last final height on disk.
    pub fn answer_queries(&mut self, stored_height: Option<u64>, wall_us: u64) -> QueryOutcome {
        let mut outcome = QueryOutcome::default();
        for query in std::mem::take(&mut self.queries) {
            let header = (query.round()).and_then(|round| self.rounds.get_streamed_header(round));
            let answer = evaluate_query(&query, &self.tree, header, stored_height, wall_us);
            let is_early = matches!(answer, Answer::EarlyVote);
            match answer {
                _ if query.reply.is_closed() => {}
                Answer::Known(false) => drop(query.reply.send(false)),
                Answer::Known(true) | Answer::EarlyVote => {
                    if let QueryKind::Verify(view) = &query.question {
                        let round = Round::of_view(view);
                        self.rounds.record_vote(round, is_early);
                        outcome.early_vote_round = is_early.then_some(round);
                    }
                    let _ = query.reply.send(true);
                }
                Answer::AwaitingClock(delay) => {
                    outcome.clock_delay = Some(outcome.clock_delay.unwrap_or(delay).min(delay));
                    self.queries.push(query);
                }
                Answer::AwaitingData => self.queries.push(query),
            }
        }
        outcome
    }

    /// Returns the progress if it differs from `previous`, and drops what it makes irrelevant.
    pub fn update_progress(
        &mut self,
        previous: &Progress,
        is_far_behind: bool,
    ) -> Option<Progress> {
        let head = self.get_head();
        let (head_id, parent_id) = (head.header.id(), head.header.parent_id);
        let mut progress = Progress::new(self.get_final_state(), head);
        progress.open_round = progress.open_round.max(self.get_entered_round());
        progress.is_far_behind = is_far_behind;
        progress.skipped_rounds = (self.rounds.list_skipped())
            .skip_while(|round| *round > progress.open_round)
            .take_while(|round| progress.is_round_relevant(*round))
            .collect();
        let previous_head_id = std::mem::replace(&mut self.published_head_id, head_id);
        if (previous_head_id, previous.open_round, previous.final_round)
            == (head_id, progress.open_round, progress.final_round)
            && previous.is_far_behind == is_far_behind
            && previous.skipped_rounds == progress.skipped_rounds
        {
            return None;
        }
        let is_same_branch = [head_id, parent_id].contains(&previous_head_id);
        progress.branch_generation = previous.branch_generation + u64::from(!is_same_branch);
        // Otherwise the tree gains a block and its state in each view while nothing becomes final.
        self.tree.remove_leaves(|round| {
            !progress.is_round_relevant(round) && self.rounds.is_skipped(round)
        });
        self.rounds.remove_through(progress.final_round);
        Some(progress)
    }

    pub fn get_final_state(&self) -> &ChainState {
        self.tree.final_state()
    }

    /// Returns the state after the block that the next leader is expected to extend.
    pub fn get_head(&self) -> &ChainState {
        self.tree
            .get_head(|round| self.rounds.is_head_candidate(round))
    }

    /// Returns the state after the last final block or after a valid block above it.
    pub fn get_state(&self, block_id: &Hash) -> Option<&ChainState> {
        self.tree.get_state(block_id)
    }

    /// Returns whether `block_id` ends an unusually long run of blocks that are not final, and that
    /// have at least `min_bytes` together. The blocks of skipped views count by themselves, because they
    /// stay on disk until the next finalization.
    pub fn has_pending_bytes(&self, block_id: &Hash, min_bytes: usize) -> bool {
        let nodes = Vec::from_iter(self.tree.walk_ancestry(block_id));
        let lengths = nodes.iter().map(|node| get_encoded_length(&node.block));
        self.accepted_bytes >= min_bytes
            || (nodes.len() > USUAL_PENDING_BLOCK_COUNT && lengths.sum::<usize>() >= min_bytes)
    }

    pub fn get_entered_round(&self) -> Round {
        self.rounds.get_entered()
    }

    /// Returns whether the block of the current view may still need a vote that this node has not cast.
    pub fn is_vote_pending(&self) -> bool {
        self.rounds.is_vote_pending(self.get_entered_round())
    }

    /// Returns whether this node has voted for the block of `round` before its verdict.
    pub fn has_early_vote(&self, round: Round) -> bool {
        self.rounds.has_early_vote(round)
    }

    pub fn get_unapplied_certificate_count(&self) -> usize {
        self.certificates.len()
    }

    pub fn contains_block(&self, block_id: &Hash) -> bool {
        self.tree.get_node(block_id).is_some()
    }

    /// Returns the block `block_id` if its body has been compared with its header.
    pub fn get_checked_block(&self, block_id: &Hash) -> Option<&Block> {
        let node = self.tree.get_node(block_id)?;
        (node.is_durable || !matches!(node.verdict, Verdict::Pending)).then_some(&node.block)
    }

    /// Returns whether the parent ends the epoch of `view`. The anchor ended the previous epoch.
    pub fn is_parent_boundary(&self, view: &ViewContext) -> bool {
        let header = (self.tree.get_node(&view.parent_id))
            .map(|node| node.block.header.as_ref())
            .or_else(|| self.tree.get_final_header(&view.parent_id));
        view.parent_view != 0 && header.is_some_and(|header| header.next_epoch.is_some())
    }

    /// Returns, for each block that a query, a certificate or this node's `turn` waits for, the
    /// absent block that keeps it from a verdict.
    pub fn list_missing_blocks(&self, turn: Option<&ViewContext>) -> BTreeMap<Hash, Round> {
        self.list_awaited_blocks(turn)
            .filter_map(|(block_id, round)| self.tree.find_missing(block_id, round))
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

    fn get_final_round(&self) -> Round {
        Round::of_header(&self.get_final_state().header)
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

    fn create_conflict(&self, received: FinalityClaim) -> Box<Conflict> {
        let known = FinalityClaim::FinalHeader(self.get_final_state().header.clone());
        Conflict::new(known, received)
    }
}

pub(super) fn create_divergence(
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
