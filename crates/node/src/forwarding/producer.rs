//! Sends a producer's pending transactions to the upcoming leaders.

use std::collections::BTreeMap;
use std::time::Duration;

use meterchain_consensus::Channel;
use meterchain_mempool::Mempool;
use meterchain_types::timing::{FORWARDING_LEAD, SLOT};
use meterchain_types::{Name, SignedTransaction, encode};
use tracing::debug;

use super::assignments::Assignments;
use super::offers::HeavyQuota;
use super::route::{Router, Turn};
use super::{
    BATCH_TRANSACTION_COUNT, FIRST_SLOT_MESSAGE_VERSION, MAX_BATCH_BYTES, OVERDUE_MESSAGE_VERSION,
};
use crate::peers::Mesh;
use crate::progress::Progress;
use crate::stream::StreamFeedback;
use crate::wire::{ForwardMessage, Round};

/// A producer whose median round trip is longer may be too late for its own turns.
const MAX_TIMELY_ROUND_TRIP: Duration = SLOT.saturating_sub(FORWARDING_LEAD);

pub(super) struct LeaderSender {
    mempool: Mempool,
    mesh: Mesh,
    feedback: StreamFeedback,
    router: Router,
    assignments: Assignments,
    heavy_quota: HeavyQuota,
    /// The open round at the last call.
    open_round: Round,
    median_round_trip: Duration,
    max_round_trip: Duration,
}

impl LeaderSender {
    pub fn new(mempool: Mempool, mesh: Mesh, feedback: StreamFeedback) -> Self {
        let admitted_count = *mempool.subscribe().borrow();
        Self {
            mempool,
            mesh,
            feedback,
            router: Router::default(),
            assignments: Assignments::new(admitted_count),
            heavy_quota: HeavyQuota::new(),
            open_round: Round::default(),
            median_round_trip: Duration::ZERO,
            max_round_trip: Duration::ZERO,
        }
    }

    /// Sends what is due at the time `wall_us`. Returns whether there was anything.
    pub fn send_pending(&mut self, progress: &Progress, own_name: Name, wall_us: u64) -> bool {
        let turns = self.list_turns(progress, own_name);
        let Some(route) = (self.router).select_route(&turns, progress.head_slot, wall_us) else {
            return false;
        };
        let (open_turn, new_turn) = (turns[0], turns[route.new_index]);
        if std::mem::replace(&mut self.open_round, open_turn.round) != open_turn.round {
            self.begin_round(progress);
            let views =
                [0, route.new_index, route.backlog_index].map(|index| turns[index].round.view);
            debug!(?views, ?self.median_round_trip, "changed the open, new and backlog turns");
        }
        // The turn after the route's last one stays expected, since round trips vary.
        let expected_count = turns
            .len()
            .min(route.new_index.max(route.backlog_index) + 2);
        (self.assignments).end_rounds(&self.mempool, progress, &turns[..expected_count]);

        // This node's own block selects from the whole pool.
        let (backlog_turn, mut has_sent) = (turns[route.backlog_index], false);
        while ![open_turn.leader, backlog_turn.leader].contains(&own_name)
            && let Some(batch) = self.assignments.take_backlog(
                &self.mempool,
                progress,
                backlog_turn.round,
                &mut self.heavy_quota,
            )
        {
            let version = progress.epoch.protocol_version;
            let (mut overdue_groups, mut others) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
            for selected in batch {
                let slot = selected.first_slot * u64::from(version >= FIRST_SLOT_MESSAGE_VERSION);
                match selected.is_overdue && version >= OVERDUE_MESSAGE_VERSION {
                    true => overdue_groups.entry(slot).or_default(),
                    false => &mut others,
                }
                .push(selected.transaction);
            }
            for (slot, transactions) in overdue_groups {
                self.send_transactions(backlog_turn, &transactions, Some(slot));
            }
            self.send_transactions(backlog_turn, &others, None);
            has_sent = true;
        }

        let rounds = [open_turn.round, new_turn.round];
        let transactions = self.assignments.take_new(&self.mempool, rounds);
        let next_turn = (route.new_index > 0).then_some(new_turn);
        for turn in [open_turn].into_iter().chain(next_turn) {
            if turn.leader != own_name {
                self.send_transactions(turn, &transactions, None);
                has_sent |= !transactions.is_empty();
            }
        }
        has_sent
    }

    /// `overdue_slot` is the first slot of `transactions` if they are overdue, or 0 to omit it.
    fn send_transactions(
        &self,
        turn: Turn,
        transactions: &[SignedTransaction],
        overdue_slot: Option<u64>,
    ) {
        for batch in split_batches(transactions) {
            let (round, transactions) = (turn.round, encode(&batch));
            let message = match overdue_slot {
                Some(0) => ForwardMessage::Overdue {
                    round,
                    transactions,
                },
                Some(first_slot) => ForwardMessage::OverdueSince {
                    round,
                    first_slot,
                    transactions,
                },
                None => ForwardMessage::Transactions {
                    round,
                    transactions,
                },
            };
            (self.mesh).send_message(Channel::Transactions, &[turn.leader], &message);
        }
    }

    /// Returns the open turn and the following ones, without those that are expected to be skipped.
    fn list_turns(&self, progress: &Progress, own_name: Name) -> Vec<Turn> {
        let (status, turn_count) = (&self.mesh.status, Router::count_turns(self.max_round_trip));
        // The engine leaves a view later than a prompt replay does, and earlier than a lagging one.
        let mut leaders = Vec::from_iter(
            (status.list_upcoming_leaders(turn_count + 1).into_iter())
                .map(|(epoch, view, leader)| (Round { epoch, view }, leader))
                .filter(|(round, _)| *round >= progress.open_round),
        );
        // Without a current engine, the schedule is all that is known.
        if leaders.is_empty() {
            leaders = Vec::from_iter((0..turn_count as u64).filter_map(|view_count| {
                let round = progress.open_round.add_views(view_count);
                Some((round, progress.schedule.get_leader(round.view)?.name))
            }));
        }
        let turns = leaders.into_iter().filter_map(|(round, leader)| {
            let round_trip = match leader == own_name {
                true => (self.median_round_trip <= MAX_TIMELY_ROUND_TRIP).then_some(Duration::ZERO),
                false => status
                    .get_round_trip(&leader)
                    .or(Some(self.median_round_trip)),
            }?;
            Some(Turn {
                round,
                leader,
                round_trip,
            })
        });
        turns.collect()
    }

    /// Refills the heavy quota and samples the round trips.
    fn begin_round(&mut self, progress: &Progress) {
        let link_bytes = self.feedback.measure_throughput().get_slot_bytes();
        (self.heavy_quota).refill(progress.epoch.producers.len(), link_bytes);
        let peers = self.mesh.list_peers(&progress.epoch);
        let mut round_trips =
            Vec::from_iter((peers.iter()).filter_map(|peer| self.mesh.status.get_round_trip(peer)));
        round_trips.sort_unstable();
        self.median_round_trip =
            (round_trips.get(round_trips.len() / 2).copied()).unwrap_or_default();
        self.max_round_trip = round_trips.last().copied().unwrap_or_default();
        self.mempool.set_path_delay(self.median_round_trip);
    }
}

/// Splits `transactions` into the contents of single messages.
fn split_batches(transactions: &[SignedTransaction]) -> impl Iterator<Item = &[SignedTransaction]> {
    let mut rest = transactions;
    std::iter::from_fn(move || {
        let mut byte_count = 0;
        let is_in_batch = |transaction: &&SignedTransaction| {
            let has_room = byte_count < MAX_BATCH_BYTES;
            byte_count += transaction.as_bytes().len();
            has_room
        };
        let count = (rest
            .iter()
            .take(BATCH_TRANSACTION_COUNT)
            .take_while(is_in_batch))
        .count();
        rest.split_off(..count).filter(|batch| !batch.is_empty())
    })
}
