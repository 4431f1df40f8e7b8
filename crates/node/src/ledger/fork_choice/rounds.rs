//! What consensus has decided about each round above the last final block.

use std::collections::BTreeMap;

use crate::wire::Round;

/// A round can have both a notarization and a nullification.
#[derive(Clone, Copy, Default)]
struct RoundStatus {
    /// Whether this node has told the engine to vote for the block.
    has_vote: bool,
    is_notarized: bool,
    is_nullified: bool,
}

#[derive(Default)]
pub(super) struct Rounds {
    entered: Round,
    statuses: BTreeMap<Round, RoundStatus>,
}

impl Rounds {
    pub fn get_entered(&self) -> Round {
        self.entered
    }

    pub fn record_entry(&mut self, round: Round) {
        self.entered = self.entered.max(round);
    }

    pub fn record_vote(&mut self, round: Round) {
        self.statuses.entry(round).or_default().has_vote = true;
    }

    /// Returns whether the block of `round` may still need a vote that this node has not cast.
    pub fn is_vote_pending(&self, round: Round) -> bool {
        (self.statuses.get(&round)).is_none_or(|status| !status.has_vote && !status.is_notarized)
    }

    pub fn record_notarization(&mut self, round: Round) {
        self.statuses.entry(round).or_default().is_notarized = true;
    }

    pub fn record_nullification(&mut self, round: Round) {
        self.statuses.entry(round).or_default().is_nullified = true;
    }

    /// Returns whether `round` was nullified and no notarization is known. No block can extend its
    /// block unless a notarization arrives later.
    pub fn is_skipped(&self, round: Round) -> bool {
        let status = self.statuses.get(&round);
        status.is_some_and(|status| status.is_nullified && !status.is_notarized)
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
