//! What consensus has decided about each round above the last final block.

use std::collections::BTreeMap;
use std::sync::Arc;

use meterchain_types::{Hash, SignedHeader};

use crate::wire::Round;

/// A round can have both a notarization and a nullification.
#[derive(Default)]
struct RoundStatus {
    /// The header of a stream that has arrived whole. Its block joins the tree after the signature checks.
    streamed_header: Option<Arc<SignedHeader>>,
    /// Whether this node has told the engine to vote for the block.
    has_vote: bool,
    /// Whether it did so before the block had a verdict.
    is_vote_early: bool,
    notarized_id: Option<Hash>,
    is_nullified: bool,
}

#[derive(Default)]
pub(super) struct Rounds {
    entered: Round,
    statuses: BTreeMap<Round, RoundStatus>,
    /// The latest round whose stream has reached the ledger, and whether its seal has.
    stream_position: (Round, bool),
    /// Whether an event of a stream has just reached the ledger, or waits for it.
    pub has_stream_input: bool,
}

impl Rounds {
    pub fn get_entered(&self) -> Round {
        self.entered
    }

    pub fn record_entry(&mut self, round: Round) {
        self.entered = self.entered.max(round);
    }

    pub fn record_streamed_header(&mut self, header: Arc<SignedHeader>) {
        let status = self.statuses.entry(Round::of_header(&header)).or_default();
        status.streamed_header = Some(header);
    }

    pub fn get_streamed_header(&self, round: Round) -> Option<&SignedHeader> {
        self.statuses.get(&round)?.streamed_header.as_deref()
    }

    pub fn record_stream_event(&mut self, round: Round, is_seal: bool) {
        self.stream_position = self.stream_position.max((round, is_seal));
        self.has_stream_input = true;
    }

    /// Returns the blocks whose streams have arrived whole, and whose seals are still in this node's
    /// queues. A full queue drops seals, so only further input shows that one can still come.
    pub fn list_queued_ids(&self) -> impl Iterator<Item = Hash> {
        (self.statuses.range(self.stream_position.0..))
            .filter(|(round, _)| self.has_stream_input && self.stream_position < (**round, true))
            .filter_map(|(_, status)| Some(status.streamed_header.as_ref()?.id()))
    }

    pub fn record_vote(&mut self, round: Round, is_early: bool) {
        let status = self.statuses.entry(round).or_default();
        (status.has_vote, status.is_vote_early) = (true, is_early);
    }

    pub fn has_early_vote(&self, round: Round) -> bool {
        (self.statuses.get(&round)).is_some_and(|status| status.is_vote_early)
    }

    /// Returns whether the block of `round` may still need a vote that this node has not cast.
    pub fn is_vote_pending(&self, round: Round) -> bool {
        (self.statuses.get(&round))
            .is_none_or(|status| !status.has_vote && status.notarized_id.is_none())
    }

    pub fn record_notarization(&mut self, round: Round, block_id: Hash) {
        self.statuses.entry(round).or_default().notarized_id = Some(block_id);
    }

    /// Returns the latest notarized block, with its round, that no leader can skip without a
    /// nullification. The earlier ones are its ancestors.
    pub fn find_unskippable(&self) -> Option<(Hash, Round)> {
        (self.statuses.iter().rev())
            .filter(|(_, status)| !status.is_nullified)
            .find_map(|(round, status)| Some((status.notarized_id?, *round)))
    }

    pub fn record_nullification(&mut self, round: Round) {
        self.statuses.entry(round).or_default().is_nullified = true;
    }

    /// Returns whether `round` was nullified and no notarization is known. No block can extend its
    /// block unless a notarization arrives later.
    pub fn is_skipped(&self, round: Round) -> bool {
        let status = self.statuses.get(&round);
        status.is_some_and(|status| status.is_nullified && status.notarized_id.is_none())
    }

    /// Returns whether the next leader is expected to extend the block of `round`. A leader can
    /// stream a valid block before its view; that block must not redirect forwarding.
    pub fn is_head_candidate(&self, round: Round) -> bool {
        let status = self.statuses.get(&round);
        round <= self.entered && !status.is_some_and(|status| status.is_nullified)
    }

    /// Returns the skipped rounds, latest first.
    pub fn list_skipped(&self) -> impl Iterator<Item = Round> {
        let rounds = self.statuses.keys().rev().copied();
        rounds.filter(|round| self.is_skipped(*round))
    }

    pub fn remove_through(&mut self, final_round: Round) {
        self.statuses = self.statuses.split_off(&final_round.add_views(1));
    }
}
