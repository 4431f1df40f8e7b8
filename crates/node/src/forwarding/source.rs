//! Feeds a leader's scheduler from its mempool and its inbox, and answers the forwarding producers.

use std::collections::BTreeMap;

use meterchain_leader::scheduler::{Batch, BlockRoom, Candidate, ExecutedBatch, Scheduler};
use meterchain_mempool::{Cursor, Lane, Mempool};
use meterchain_types::{Name, SignedTransaction, TransactionId};
use tokio::sync::watch;

use super::{BATCH_TRANSACTION_COUNT, INITIAL_CREDIT, Inbox};
use crate::wire::{ForwardMessage, Round};

/// How many transactions of each lane one step takes from the mempool.
const LOCAL_COUNTS: [usize; Lane::ALL.len()] = [256, 16, 2];
/// How many more it takes whenever no light candidate is left.
const LOCAL_REFILL_COUNT: usize = 1_024;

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
    mempool: Mempool,
    /// How many transactions the mempool has admitted, now and at the last collection.
    admissions: watch::Receiver<u64>,
    collected_count: u64,
    inbox: Inbox,
    cursors: [Cursor; Lane::ALL.len()],
    scheduler: Scheduler,
    credits: BTreeMap<Name, Credit>,
}

impl TransactionSource {
    pub fn new(round: Round, own_name: Name, mempool: Mempool, inbox: Inbox) -> Self {
        Self {
            round,
            own_name,
            scheduler: Scheduler::new(mempool.get_cost_ledger()),
            admissions: mempool.subscribe(),
            collected_count: 0,
            mempool,
            inbox,
            cursors: Lane::ALL.map(Cursor::new),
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
        self.push_local(executed);
        self.scheduler.inherit_candidates(draft.scheduler);
        self.credits = draft.credits;
    }

    fn push_local(&mut self, transactions: impl IntoIterator<Item = SignedTransaction>) {
        let candidates = transactions.into_iter().map(|transaction| Candidate {
            transaction,
            holder: self.own_name,
            is_verified: true,
        });
        self.scheduler.push_candidates(candidates);
    }

    fn take_local(
        &mut self,
        lane: Lane,
        count: usize,
        is_on_branch: impl Fn(&TransactionId) -> bool,
    ) {
        let cursor = &mut self.cursors[lane as usize];
        let transactions = self.mempool.select(cursor, count, is_on_branch);
        self.push_local(transactions);
    }

    /// Queues the transactions that have arrived since the last call.
    pub fn collect_arrivals(
        &mut self,
        is_busy: bool,
        is_on_branch: impl Fn(&TransactionId) -> bool,
    ) {
        self.collected_count = *self.admissions.borrow();
        let builder_count = self.scheduler.get_queued_count(Lane::Light);
        for (lane, count) in Lane::ALL.into_iter().zip(LOCAL_COUNTS) {
            self.take_local(lane, count, &is_on_branch);
        }
        let forwarded = self
            .inbox
            .take_candidates(self.round, builder_count, is_busy);
        self.scheduler.push_candidates(forwarded);
    }

    /// Returns the number of light transactions that have arrived and not run.
    pub fn get_backlog_count(&self) -> usize {
        self.scheduler.get_queued_count(Lane::Light)
    }

    /// Returns whether many transactions wait to be collected.
    pub fn has_waiting_arrivals(&self) -> bool {
        self.inbox.has_backlog(self.round)
            || *self.admissions.borrow() >= self.collected_count + BATCH_TRANSACTION_COUNT as u64
    }

    /// Returns correctly signed transactions to run now, if there are any.
    pub fn take_batch(
        &mut self,
        room: &BlockRoom,
        is_on_branch: impl Fn(&TransactionId) -> bool,
    ) -> Option<Batch> {
        if self.scheduler.get_queued_count(Lane::Light) == 0 {
            self.take_local(Lane::Light, LOCAL_REFILL_COUNT, &is_on_branch);
        }
        let mut batch = self.scheduler.take_batch(room)?;
        batch.retain_candidates(|candidate| {
            candidate.is_verified || !is_on_branch(&candidate.transaction.id())
        });
        let unverified = batch
            .iter_candidates()
            .filter(|candidate| !candidate.is_verified);
        let mut verdicts = self.inbox.verify_candidates(unverified).into_iter();
        batch.retain_candidates(|candidate| {
            candidate.is_verified = candidate.is_verified || verdicts.next() == Some(true);
            candidate.is_verified
        });
        Some(batch)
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

    /// Drops what the block had no room for. The holders offer it to the next leader.
    pub fn close(self) {
        self.inbox.close_round(self.round);
    }
}
