//! The candidates that wait for a run.

use ahash::HashMap;
use meterchain_types::{Name, SignedTransaction};

use super::backlog::{BacklogTurn, Backlogs};
use super::batch::{Candidate, Item};
use super::{Queue, Share};
use crate::cost::{CostClass, Costs, Forecast, Lane};
use crate::fair_queue::{FairQueue, FlowId};

/// This many transactions fit in the first-level cache.
const PREFETCH_COUNT: usize = 32;

#[derive(Default)]
pub(super) struct Queues {
    /// By [`Queue`].
    pub items: [FairQueue<Item>; Queue::ALL.len()],
    /// Those of [`Queue::Proven`].
    pub backlogs: Backlogs,
    /// The candidates so far from each producer. Producers take turns among equal candidates.
    holder_counts: HashMap<Name, HolderCounts>,
    arrival_count: u64,
}

#[derive(Default)]
struct HolderCounts {
    total: u64,
    overdue: u64,
}

impl Queues {
    pub fn count_lane(&self, lane: Lane) -> usize {
        let queues = Queue::ALL.into_iter().zip(&self.items);
        (queues.filter(|(queue, _)| queue.get_lane() == lane))
            .map(|(_, items)| items.get_item_count())
            .sum()
    }

    pub fn into_items(self) -> impl Iterator<Item = Item> {
        (self.items.into_iter()).flat_map(|mut items| std::iter::from_fn(move || items.pop()))
    }

    /// Queues each of `candidates` in its lane. `is_parallel` says that several threads execute.
    pub fn push_candidates(
        &mut self,
        costs: &Costs,
        candidates: Vec<Candidate>,
        is_parallel: bool,
    ) {
        let mut candidates = candidates.into_iter();
        while !candidates.as_slice().is_empty() {
            let next = candidates.as_slice().iter().take(PREFETCH_COUNT);
            SignedTransaction::prefetch_all(next.map(|candidate| &candidate.transaction));
            for candidate in candidates.by_ref().take(PREFETCH_COUNT) {
                let (arrival_index, is_overdue) = (self.arrival_count, candidate.is_overdue);
                let lane = costs.select_lane(&candidate.transaction);
                if let Some((Queue::Proven, flow)) = self.push_candidate(costs, lane, candidate) {
                    let (items, overdue_index) = (
                        &self.items[Queue::Proven as usize],
                        is_overdue.then_some(arrival_index),
                    );
                    (self.backlogs).record_arrival(items, flow, overdue_index, is_parallel);
                }
            }
        }
    }

    /// Returns the position of `candidate`, unless it must wait for a later block.
    pub fn push_candidate(
        &mut self,
        costs: &Costs,
        lane: Lane,
        candidate: Candidate,
    ) -> Option<(Queue, FlowId)> {
        let forecast = costs.accounts.get_forecast(&candidate.transaction);
        let queue = match lane {
            Lane::Light if forecast.standing == CostClass::Proven => Queue::Proven,
            Lane::Light => Queue::Unproven,
            Lane::Heavy => Queue::Heavy,
            Lane::Uncharged => match Lane::classify_size(&candidate.transaction) {
                Lane::Light => Queue::Uncharged,
                _ => Queue::UnchargedHeavy,
            },
        };
        Some((
            queue,
            self.push_to_queue(costs, queue, forecast, candidate)?,
        ))
    }

    pub fn push_uncharged_heavy(&mut self, costs: &Costs, candidate: Candidate) {
        let forecast = costs.accounts.get_forecast(&candidate.transaction);
        self.push_to_queue(costs, Queue::UnchargedHeavy, forecast, candidate);
    }

    fn push_to_queue(
        &mut self,
        costs: &Costs,
        queue: Queue,
        forecast: Forecast,
        candidate: Candidate,
    ) -> Option<FlowId> {
        if costs.stall_debts.is_postponed(&candidate.transaction) {
            return None;
        }
        let estimate = forecast.estimate_cost(&candidate.transaction, queue.get_lane(), costs.slot);
        let items = &mut self.items[queue as usize];
        let flow = items.open_flow(candidate.transaction.sender, estimate.initial_ns);
        let counts = self.holder_counts.entry(candidate.holder).or_default();
        counts.total += 1;
        counts.overdue += u64::from(candidate.is_overdue);
        let (rank, overdue_rank) = (counts.total, counts.overdue);
        let item = Item {
            candidate,
            flow,
            arrival_index: self.arrival_count,
            overdue_rank,
            share: Share::Proven,
            estimate_ns: estimate.cost_ns,
            park_count: 0,
        };
        self.arrival_count += 1;
        items.push_to_flow(flow, estimate.cost_ns, rank, item);
        Some(flow)
    }

    /// Returns `items`, which have not run, to the front of their flows in `queue`.
    pub fn restore_items(&mut self, queue: Queue, items: impl DoubleEndedIterator<Item = Item>) {
        for item in items.rev() {
            self.items[queue as usize].restore_item(item.flow, item.estimate_ns, item);
        }
    }

    /// See [`Backlogs::start_turn`].
    pub fn start_backlog_turn(&self, thread_count: usize, has_excess_time: bool) -> BacklogTurn {
        let items = &self.items[Queue::Proven as usize];
        (self.backlogs).start_turn(items, thread_count, has_excess_time)
    }

    /// See [`BacklogTurn::take_items`].
    pub fn take_backlog(&mut self, turn: &mut BacklogTurn, fair_ns: u64) -> Vec<Item> {
        turn.take_items(&mut self.items[Queue::Proven as usize], fair_ns)
    }
}
