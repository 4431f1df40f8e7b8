//! Which of a producer's pending transactions are on their way to which round.
//!
//! A transaction is *in flight* until the outcome of every round that got it is known. If it is not
//! on the branch then, it is part of the *backlog*. New transactions are sent without a limit, since
//! admission bounds them. Each round gets as much of the backlog as blocks have lately taken, and more.

use std::collections::{BTreeMap, HashSet, VecDeque};

use meterchain_mempool::{Mempool, Selected};
use meterchain_types::{SignedTransaction, TransactionId};

use super::offers::{HeavyQuota, Offers};
use super::route::Turn;
use crate::progress::{Progress, VIEW_WINDOW};
use crate::wire::Round;

/// The backlog that a round gets even if no block has taken any transaction lately.
const MIN_BACKLOG_COUNT: u64 = 512;
/// The number of blocks over which the peak of included transactions is taken.
const PEAK_BLOCK_COUNT: usize = 8;

/// What has been sent to one round.
#[derive(Default)]
struct Assignment {
    /// The pool's sequence number of the first new transaction.
    first_sequence: Option<u64>,
    backlog_ids: HashSet<TransactionId>,
}

pub(super) struct Assignments {
    /// The rounds whose outcome is not known.
    rounds: BTreeMap<Round, Assignment>,
    /// The pool's sequence number from which transactions are new.
    next_sequence: u64,
    /// A traversal of the backlog, which restarts whenever that can have grown.
    backlog: Offers,
    /// The round and the branch generation of the last head.
    head: Option<(Round, u64)>,
    /// How many of the pool's transactions were final at each of the last heads.
    included_counts: VecDeque<u64>,
    /// The size of the last backlog offer, if its block took all of it.
    drained_count: u64,
}

impl Assignments {
    /// Starts with the first `admitted_count` transactions of the pool as the backlog.
    pub fn new(admitted_count: u64) -> Self {
        Self {
            rounds: BTreeMap::new(),
            next_sequence: admitted_count,
            backlog: Offers::for_backlog(admitted_count),
            head: None,
            included_counts: VecDeque::new(),
            drained_count: 0,
        }
    }

    /// Ends the rounds whose outcome `progress` shows, and the future ones that are not among
    /// `expected_turns`. Their transactions join the backlog.
    pub fn end_rounds(&mut self, mempool: &Mempool, progress: &Progress, expected_turns: &[Turn]) {
        let head = (progress.head_round, progress.branch_generation);
        let mut has_changed = self.head.replace(head) != Some(head);
        if has_changed {
            self.included_counts
                .push_front(mempool.get_included_count());
            self.included_counts.truncate(PEAK_BLOCK_COUNT + 1);
        }
        // Earlier rounds can have a block that this node has not replayed yet.
        let open_round = expected_turns
            .first()
            .map_or(progress.open_round, |turn| turn.round);
        self.rounds.retain(|round, assignment| {
            let is_open = *round > progress.head_round
                && round.epoch >= progress.epoch.epoch
                && round.add_views(VIEW_WINDOW) >= open_round
                && !progress.skipped_rounds.contains(round)
                && (*round < open_round || expected_turns.iter().any(|turn| turn.round == *round));
            if !is_open {
                let ids = &assignment.backlog_ids;
                let is_drained = ids.iter().all(|id| progress.head_history.contains(id));
                self.drained_count = if is_drained { ids.len() as u64 } else { 0 };
                has_changed = true;
            }
            is_open
        });
        if has_changed {
            let first_sequences = self
                .rounds
                .values()
                .filter_map(|round| round.first_sequence);
            self.backlog = Offers::for_backlog(first_sequences.min().unwrap_or(self.next_sequence));
        }
    }

    /// Returns the light transactions that the pool has admitted since the last call, and assigns
    /// them to `rounds`.
    pub fn take_new(&mut self, mempool: &Mempool, rounds: [Round; 2]) -> Vec<SignedTransaction> {
        for round in rounds {
            let assignment = self.rounds.entry(round).or_default();
            assignment.first_sequence.get_or_insert(self.next_sequence);
        }
        mempool.list_arrivals(&mut self.next_sequence)
    }

    /// Returns the next batch of the backlog or of the other lanes, and assigns it to `round`.
    pub fn take_backlog(
        &mut self,
        mempool: &Mempool,
        progress: &Progress,
        round: Round,
        quota: &mut HeavyQuota,
    ) -> Option<Vec<Selected>> {
        let offered_count = self.rounds.entry(round).or_default().backlog_ids.len() as u64;
        let light_count = self.compute_backlog_limit().saturating_sub(offered_count);
        let batch = (self.backlog).select_batch(mempool, light_count as usize, quota, |id| {
            (self.rounds.values()).any(|assignment| assignment.backlog_ids.contains(id))
                || progress.excludes_transaction(id)
        })?;
        let ids = batch.iter().map(|selected| selected.transaction.id());
        self.rounds
            .entry(round)
            .or_default()
            .backlog_ids
            .extend(ids);
        Some(batch)
    }

    /// A missed slot lowers neither term. The second one lets an idle chain's blocks grow before
    /// any is final.
    fn compute_backlog_limit(&self) -> u64 {
        let counts = &self.included_counts;
        let steps =
            (counts.iter().zip(counts.iter().skip(1))).map(|(later, earlier)| later - earlier);
        MIN_BACKLOG_COUNT + (2 * steps.max().unwrap_or(0)).max(4 * self.drained_count)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use meterchain_mempool::{MempoolConfig, Origin};
    use meterchain_testkit::TestChain;
    use meterchain_types::Name;

    use super::*;

    struct Holder {
        chain: TestChain,
        mempool: Mempool,
        assignments: Assignments,
    }

    fn create_round(view: u64) -> Round {
        Round::default().add_views(view)
    }

    impl Holder {
        fn new() -> Self {
            let chain = TestChain::default();
            Self {
                mempool: Mempool::new(MempoolConfig::default(), chain.head.clone()),
                chain,
                assignments: Assignments::new(0),
            }
        }

        /// Admits `count` transactions, and assigns them to `views`.
        fn send_new(&mut self, count: usize, views: [u64; 2]) -> Vec<SignedTransaction> {
            let calls = Vec::from_iter((0..count).map(|_| self.chain.sign_roll("player0")));
            let batch = Vec::from_iter(calls.iter().map(|call| (call, Origin::Relay)));
            self.mempool.admit(&batch, self.chain.chain.verifier());
            assert!(
                self.assignments
                    .take_new(&self.mempool, views.map(create_round))
                    == calls
            );
            calls
        }

        /// Returns the backlog for the last of `views`, which are the expected ones.
        fn send_backlog(&mut self, views: &[u64], skipped_views: &[u64]) -> Vec<SignedTransaction> {
            let mut progress = Progress::new(&self.chain.head, &self.chain.head);
            progress.skipped_rounds = skipped_views.iter().copied().map(create_round).collect();
            let turns = Vec::from_iter(views.iter().map(|view| Turn {
                round: create_round(*view),
                leader: Name::SYSTEM,
                round_trip: Duration::ZERO,
            }));
            self.assignments
                .end_rounds(&self.mempool, &progress, &turns);
            let (round, mut quota) = (turns[turns.len() - 1].round, HeavyQuota::new());
            let batches = std::iter::from_fn(|| {
                (self.assignments).take_backlog(&self.mempool, &progress, round, &mut quota)
            });
            batches
                .flatten()
                .map(|selected| selected.transaction)
                .collect()
        }
    }

    #[test]
    fn transaction_is_sent_again_only_when_all_of_its_rounds_have_ended_without_it() {
        let mut holder = Holder::new();
        let (early, late) = (holder.send_new(3, [1, 1]), holder.send_new(2, [1, 2]));
        assert_eq!(holder.send_backlog(&[3], &[]), []);
        holder.chain.append_block(&early[..2]);
        assert_eq!(holder.send_backlog(&[3], &[]), early[2..]);
        assert_eq!(holder.send_backlog(&[3, 4], &[2]), late);
    }

    #[test]
    fn round_that_is_no_longer_expected_returns_its_transactions() {
        let mut holder = Holder::new();
        let calls = holder.send_new(3, [9, 9]);
        assert_eq!(holder.send_backlog(&[1, 2], &[]), calls);
    }

    #[test]
    fn consecutive_leaders_get_consecutive_parts_of_a_backlog_which_grow_once_one_is_taken() {
        let mut holder = Holder::new();
        let (calls, part_size) = (holder.send_new(3_500, [9, 9]), MIN_BACKLOG_COUNT as usize);
        assert!(holder.send_backlog(&[1], &[]) == calls[..part_size]);
        assert!(holder.send_backlog(&[1, 2], &[]) == calls[part_size..2 * part_size]);
        holder.chain.append_block(&calls[..part_size]);
        assert!(holder.send_backlog(&[2], &[]) == calls[2 * part_size..6 * part_size]);
    }

    #[test]
    fn missed_slots_do_not_lower_the_backlog_that_a_leader_gets() {
        let mut holder = Holder::new();
        holder.send_backlog(&[1], &[]);
        let calls = holder.send_new(400, [1, 1]);
        let block = holder.chain.append_block(&calls);
        holder.mempool.apply_final(&block, &holder.chain.head);
        holder.send_backlog(&[2], &[]);
        holder.send_new(2_000, [2, 2]);
        for view in 3..9 {
            let backlog = holder.send_backlog(&[view], &[view - 1]);
            assert_eq!(backlog.len() as u64, MIN_BACKLOG_COUNT + 2 * 400);
        }
    }
}
