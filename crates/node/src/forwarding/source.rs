//! Feeds a leader's scheduler from its inbox, and grants credit to the forwarding producers.

use std::collections::BTreeMap;

use meterchain_leader::cost::{CostLedger, Lane};
use meterchain_leader::scheduler::{ExecutedBatch, Scheduler};
use meterchain_types::{Name, SignedTransaction};

use super::{INITIAL_CREDIT, Inbox};
use crate::wire::{ForwardMessage, Round};

/// The transactions of one producer in this round.
#[derive(Default)]
struct Credit {
    taken_count: u64,
    granted_limit: u64,
}

/// The local and the forwarded transactions for one round's block.
pub(crate) struct TransactionSource {
    round: Round,
    own_name: Name,
    pub inbox: Inbox,
    pub scheduler: Scheduler,
    credits: BTreeMap<Name, Credit>,
}

impl TransactionSource {
    pub fn new(round: Round, own_name: Name, costs: CostLedger, inbox: Inbox) -> Self {
        Self {
            round,
            own_name,
            inbox,
            scheduler: Scheduler::new(costs),
            credits: BTreeMap::new(),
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
        self.credits = draft.credits;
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
        for candidate in batch.iter_reached() {
            self.credits
                .entry(candidate.holder)
                .or_default()
                .taken_count += 1;
        }
        self.scheduler.settle_batch(batch, used_share);
    }

    /// Grants each producer two more transactions for each one that was taken.
    /// A backlog thus moves at the rate at which blocks absorb it.
    pub fn answer_holders(&mut self) {
        for (holder, credit) in &mut self.credits {
            let (round, limit) = (self.round, INITIAL_CREDIT + 2 * credit.taken_count);
            let granted_limit = credit.granted_limit.max(INITIAL_CREDIT);
            if *holder != self.own_name && limit >= granted_limit + granted_limit / 2 {
                credit.granted_limit = limit;
                let message = ForwardMessage::Credit { round, limit };
                self.inbox.send_reply(*holder, &message);
            }
        }
    }
}
