//! Decides which blocks are valid, which is the head and which are final.
//!
//! Its inputs are blocks, verdicts, consensus events and certificates, in any order.

mod awaited_blocks;
mod conflict;
mod finality;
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
use meterchain_types::{Block, Certificate, Hash, SignedHeader, get_encoded_length};

use self::conflict::FinalityClaim;
use self::query::{Answer, evaluate_query};
use self::rounds::Rounds;
use self::tree::{BlockTree, Verdict};
use crate::mailbox::{Query, QueryKind};
use crate::progress::Progress;
use crate::wire::Round;

pub(super) use self::awaited_blocks::ReplayTask;
pub(crate) use self::conflict::Conflict;
pub(super) use self::finality::{Finalization, HeaderReader, create_divergence};

/// This many ancestors of a new block can be awaiting their certificates on a healthy network.
const USUAL_PENDING_BLOCK_COUNT: usize = 2;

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
    /// The blocks that were stored before their verdicts since the last finalization.
    early_stored_count: usize,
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
            early_stored_count: 0,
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

    /// Records that a chunk or the seal of `round` has passed the signature checks and the ledger's queue.
    pub fn record_stream_event(&mut self, round: Round, is_seal: bool) {
        self.rounds.record_stream_event(round, is_seal);
    }

    /// Records whether that queue holds further events. Returns whether blocks were expected from it.
    pub fn set_stream_input(&mut self, has_input: bool) -> bool {
        let had_queued_blocks = self.rounds.list_queued_ids().next().is_some();
        self.rounds.has_stream_input = has_input;
        had_queued_blocks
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

    /// Returns whether to store `block` beside its replay, and if so counts it as sent to the committer.
    /// Its body must match its header, and [`Self::add_block`] must have got it.
    ///
    /// It can turn out to be invalid or skipped, so only a few are stored while nothing becomes final.
    pub fn try_store_early(&mut self, block: &Block) -> bool {
        if self.early_stored_count < USUAL_PENDING_BLOCK_COUNT
            && self.tree.get_state(&block.header.parent_id).is_some()
            && let Some(node) = self.tree.get_node_mut(&block.id())
            && Arc::ptr_eq(&node.block.entries, &block.entries)
            && matches!(node.verdict, Verdict::Pending)
            && !node.is_stored_early
        {
            node.is_stored_early = true;
            self.early_stored_count += 1;
            return true;
        }
        false
    }

    /// Returns whether the block can still become final and has not been sent to the committer.
    pub fn record_valid_block(&mut self, block: Block, state: ChainState) -> bool {
        let block_id = block.id();
        self.tree.insert(block, false);
        self.tree.get_node_mut(&block_id).is_some_and(|node| {
            node.verdict = Verdict::Valid(state);
            self.accepted_block_count += 1;
            if self.accepted_block_count > USUAL_PENDING_BLOCK_COUNT {
                self.accepted_bytes += get_encoded_length(&node.block);
            }
            !node.is_durable && !node.is_stored_early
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

    fn get_final_round(&self) -> Round {
        Round::of_header(&self.get_final_state().header)
    }
}
