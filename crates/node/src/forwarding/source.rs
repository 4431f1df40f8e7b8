//! Feeds a leader's scheduler from its inbox.

use meterchain_leader::cost::{CostLedger, Lane};
use meterchain_leader::scheduler::{ExecutedBatch, Scheduler};
use meterchain_types::{Name, SignedTransaction};

use super::Inbox;
use crate::wire::Round;

/// The local and the forwarded transactions for one round's block.
pub(crate) struct TransactionSource {
    round: Round,
    own_name: Name,
    pub inbox: Inbox,
    pub scheduler: Scheduler,
}

impl TransactionSource {
    pub fn new(round: Round, own_name: Name, costs: CostLedger, inbox: Inbox) -> Self {
        Self {
            round,
            own_name,
            inbox,
            scheduler: Scheduler::new(costs),
        }
    }

    /// Takes over from a discarded draft of the same round, since producers offer each transaction
    /// only once per round.
    pub fn inherit_transactions(
        &mut self,
        draft: Self,
        executed: impl Iterator<Item = SignedTransaction>,
    ) {
        let holder = self.own_name;
        (self.scheduler).push_candidates(
            executed.map(|transaction| self.inbox.create_candidate(transaction, holder)),
        );
        self.scheduler.inherit_candidates(draft.scheduler);
    }

    /// Queues the transactions that have arrived since the last call. Returns whether there were any.
    pub fn collect_arrivals(&mut self) -> bool {
        let candidates = self.inbox.take_candidates(self.get_backlog_count());
        let has_arrivals = !candidates.is_empty();
        self.scheduler.push_candidates(candidates);
        has_arrivals
    }

    /// Returns the number of light transactions that have been collected and not run.
    pub fn get_backlog_count(&self) -> usize {
        self.scheduler.get_queued_count(Lane::Light)
    }

    /// Takes the builder's report on `batch`, and the block's used share afterwards.
    pub fn settle_batch(&mut self, batch: ExecutedBatch, used_share: f64) {
        self.scheduler.settle_batch(batch, used_share);
    }

    /// See [`Inbox::grant_credit`].
    pub fn answer_holders(&self) {
        self.inbox.grant_credit(self.round);
    }
}
