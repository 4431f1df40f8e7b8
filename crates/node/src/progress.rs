//! What the ledger tells the tasks around it.

use std::collections::BTreeSet;
use std::sync::Arc;

use meterchain_chain::{ChainState, RecentHistory};
use meterchain_types::{EpochConfig, LeaderSchedule, TransactionId};

use crate::wire::{Round, StreamPosition};

/// Streams are kept for this many views on either side of the current one.
pub(crate) const VIEW_WINDOW: u64 = 16;
/// A node that is more blocks behind a stream ignores it and fetches final blocks instead. It exceeds
/// the blocks that pass while a distant node fetches a range, or that node would never catch up.
const HEIGHT_WINDOW: u64 = 16;

#[derive(Clone)]
pub(crate) struct Progress {
    /// The epoch after the last final block.
    pub epoch: Arc<EpochConfig>,
    /// The leaders of the views after that block.
    pub schedule: LeaderSchedule,
    pub final_round: Round,
    /// The round whose leader builds the next block.
    pub open_round: Round,
    /// The height of the block that the open round is expected to extend.
    pub head_height: u64,
    /// The round of that block.
    pub head_round: Round,
    /// The transaction ids on that block's branch.
    pub head_history: RecentHistory,
    pub head_slot: u64,
    /// Increases whenever the head moves to a block that does not extend the previous head.
    pub branch_generation: u64,
    /// Whether the node lacks several blocks that are proven final.
    pub is_far_behind: bool,
    /// The relevant rounds that were nullified without a notarization. Their streams are dropped.
    pub skipped_rounds: BTreeSet<Round>,
}

impl Progress {
    /// Returns the progress of a node whose next block extends `head`.
    pub fn new(final_state: &ChainState, head: &ChainState) -> Self {
        let epoch_start = Round {
            epoch: final_state.epoch.epoch,
            view: 0,
        };
        Self {
            epoch: final_state.epoch.clone(),
            schedule: final_state.schedule.clone(),
            final_round: Round::of_header(&final_state.header),
            open_round: Round::of_header(&head.header).max(epoch_start).add_views(1),
            head_height: head.header.height,
            head_round: Round::of_header(&head.header),
            head_history: head.history.clone(),
            head_slot: head.header.slot,
            branch_generation: 0,
            is_far_behind: false,
            skipped_rounds: BTreeSet::new(),
        }
    }

    /// Returns whether the next block cannot hold the transaction `id`: it is on the branch or expired.
    pub fn excludes_transaction(&self, id: &TransactionId) -> bool {
        id.expiry_slot() <= self.head_slot || self.head_history.contains(id)
    }

    pub fn is_round_relevant(&self, round: Round) -> bool {
        round > self.final_round
            && round <= self.open_round.add_views(VIEW_WINDOW)
            && round.add_views(VIEW_WINDOW) >= self.open_round
    }

    pub fn is_position_relevant(&self, position: &StreamPosition) -> bool {
        self.is_round_relevant(position.round())
            && position.height <= self.head_height + HEIGHT_WINDOW
    }
}
