//! The order in which pending transactions are offered to a leader or to a relay parent.

use std::collections::VecDeque;

use ahash::HashSet;
use meterchain_leader::cost::{Costs, Lane, MIN_RECORDED_NS};
use meterchain_leader::fair_queue::{Estimate, FairQueue};
use meterchain_types::{SignedTransaction, TransactionId};

use crate::entries::Entry;
use crate::pool::Pool;

/// An expensive entry is returned after at most this many others. Cheap ones would otherwise use
/// all of an offer, and keep expensive ones from their share of its block.
const MAX_CHEAP_RUN_LENGTH: usize = 8;

/// The most that one selection returns.
#[derive(Clone, Copy, Debug)]
pub struct SelectionLimit {
    /// The number of transactions.
    pub count: usize,
    /// Selection ends with the transaction that reaches this encoded size.
    pub bytes: usize,
}

impl From<usize> for SelectionLimit {
    fn from(count: usize) -> Self {
        Self {
            count,
            bytes: usize::MAX,
        }
    }
}

/// A pending transaction that a [`Cursor`] has returned.
pub struct Selected {
    /// The transaction.
    pub transaction: SignedTransaction,
    /// Whether so many blocks have passed it over that its age should count before its sender's usage.
    pub is_overdue: bool,
    /// The first slot whose block could have held it.
    pub first_slot: u64,
}

/// One traversal of a lane. It returns each entry at most once, later arrivals included, and gives
/// each sender an equal share by estimated cost. Every second entry is the oldest overdue one.
pub struct Cursor {
    lane: Lane,
    keeps_arrival_order: bool,
    next_sequence: u64,
    end_sequence: u64,
    /// The entries that are visited and not yet returned.
    queue: FairQueue<Position>,
    /// The expensive ones among them in the light lane.
    expensive_queue: FairQueue<Position>,
    /// The overdue ones among them in the light lane, oldest first.
    overdue_queue: VecDeque<Position>,
    is_overdue_due: bool,
    /// The entries that are in several of those queues, and that none has returned.
    shared_sequences: HashSet<u64>,
    /// The entries that were returned since the last expensive one.
    cheap_run_length: usize,
    /// The entries that [`Self::reset_usage`] has taken out of the queues.
    requeued_sequences: Vec<u64>,
}

#[derive(Clone, Copy)]
struct Position {
    sequence: u64,
    is_expensive: bool,
    is_overdue: bool,
}

impl Position {
    fn is_shared(self) -> bool {
        self.is_expensive || self.is_overdue
    }
}

impl Default for Cursor {
    fn default() -> Self {
        Self::new(Lane::Light)
    }
}

impl Cursor {
    /// Starts a traversal of `lane`.
    pub fn new(lane: Lane) -> Self {
        Self {
            lane,
            keeps_arrival_order: false,
            next_sequence: 0,
            end_sequence: u64::MAX,
            queue: FairQueue::default(),
            expensive_queue: FairQueue::default(),
            overdue_queue: VecDeque::new(),
            is_overdue_due: false,
            shared_sequences: HashSet::default(),
            cheap_run_length: 0,
            requeued_sequences: Vec::new(),
        }
    }

    /// Restricts the traversal to the first `admitted_count` transactions that the pool admitted.
    pub fn limit_to_first(self, admitted_count: u64) -> Self {
        Self {
            end_sequence: admitted_count,
            ..self
        }
    }

    /// Makes a selection that has room for all remaining entries return them in the order of arrival,
    /// at a fraction of the cost.
    pub fn keep_arrival_order(self) -> Self {
        Self {
            keeps_arrival_order: true,
            ..self
        }
    }

    /// Forgets what each sender has been given. A traversal that spans many blocks must do so, or
    /// regular senders would wait behind every new one.
    pub fn reset_usage(&mut self) {
        let shared_sequences = std::mem::take(&mut self.shared_sequences);
        let positions = std::mem::take(&mut self.queue)
            .into_values()
            .filter(|position| {
                !position.is_shared() || shared_sequences.contains(&position.sequence)
            });
        self.requeued_sequences
            .extend(positions.map(|position| position.sequence));
        self.requeued_sequences.sort_unstable();
        self.expensive_queue = FairQueue::default();
        self.overdue_queue.clear();
    }

    fn push_entry(&mut self, sequence: u64, entry: &Entry, pool: &Pool, costs: &Costs) {
        let estimate = match self.lane {
            Lane::Light => Estimate {
                initial_ns: costs.get_sender_used_ns(&entry.sender),
                cost_ns: entry.light_cost_ns,
            },
            lane => costs.estimate_cost(&entry.transaction, lane),
        };
        let is_expensive =
            self.lane == Lane::Light && estimate.initial_ns + estimate.cost_ns >= MIN_RECORDED_NS;
        let position = Position {
            sequence,
            is_expensive,
            is_overdue: self.is_overdue(pool, entry),
        };
        self.queue.push(entry.sender, estimate, sequence, position);
        if is_expensive {
            (self.expensive_queue).push(entry.sender, estimate, sequence, position);
        }
        if position.is_overdue {
            self.overdue_queue.push_back(position);
        }
        if position.is_shared() {
            self.shared_sequences.insert(sequence);
        }
    }

    fn pop_position(&mut self) -> Option<Position> {
        loop {
            let is_expensive_due = self.cheap_run_length >= MAX_CHEAP_RUN_LENGTH;
            let position = (is_expensive_due
                .then(|| self.expensive_queue.pop())
                .flatten())
            .or_else(|| self.overdue_queue.pop_front_if(|_| self.is_overdue_due))
            .or_else(|| self.queue.pop())?;
            if position.is_shared() && !self.shared_sequences.remove(&position.sequence) {
                continue;
            }
            self.is_overdue_due = !self.is_overdue_due;
            self.cheap_run_length = match position.is_expensive {
                true => 0,
                false => self.cheap_run_length + 1,
            };
            return Some(position);
        }
    }

    pub(crate) fn select(
        &mut self,
        pool: &Pool,
        limit: SelectionLimit,
        skip: impl Fn(&TransactionId) -> bool,
    ) -> Vec<Selected> {
        let selected = (self.select_all(pool, limit, &skip))
            .unwrap_or_else(|| self.select_fairly(pool, limit, skip));
        SignedTransaction::prefetch_all(selected.iter().map(|entry| &entry.transaction));
        let create_selected = |entry: &Entry| Selected {
            transaction: entry.transaction.clone(),
            first_slot: entry.first_slot,
            is_overdue: self.is_overdue(pool, entry),
        };
        selected.into_iter().map(create_selected).collect()
    }

    fn is_overdue(&self, pool: &Pool, entry: &Entry) -> bool {
        self.lane == Lane::Light && pool.control.is_overdue(entry.first_slot)
    }

    /// Returns all remaining entries, if their order does not matter.
    fn select_all<'a>(
        &mut self,
        pool: &'a Pool,
        limit: SelectionLimit,
        skip: impl Fn(&TransactionId) -> bool,
    ) -> Option<Vec<&'a Entry>> {
        if !self.keeps_arrival_order
            || self.queue.get_item_count() + self.requeued_sequences.len() > 0
        {
            return None;
        }
        let (mut selected, mut byte_count) = (Vec::new(), 0);
        let entries = pool
            .entries
            .get_lane(self.lane)
            .range(self.next_sequence..self.end_sequence);
        for (sequence, entry) in entries.filter(|(_, entry)| !skip(&entry.id)) {
            if selected.is_empty() {
                self.next_sequence = *sequence;
            }
            if selected.len() >= limit.count || byte_count >= limit.bytes {
                return None;
            }
            byte_count += entry.byte_count;
            selected.push(entry);
        }
        self.next_sequence = self.end_sequence.min(pool.entries.get_next_sequence());
        Some(selected)
    }

    fn select_fairly<'a>(
        &mut self,
        pool: &'a Pool,
        limit: SelectionLimit,
        skip: impl Fn(&TransactionId) -> bool,
    ) -> Vec<&'a Entry> {
        let (lane, costs) = (pool.entries.get_lane(self.lane), pool.ledger.read_costs());
        for sequence in std::mem::take(&mut self.requeued_sequences) {
            if let Some(entry) = lane.get(&sequence) {
                self.push_entry(sequence, entry, pool, &costs);
            }
        }
        for (&sequence, entry) in lane.range(self.next_sequence..self.end_sequence) {
            self.next_sequence = sequence + 1;
            if !skip(&entry.id) {
                self.push_entry(sequence, entry, pool, &costs);
            }
        }
        drop(costs);
        let (mut selected, mut byte_count) = (Vec::new(), 0);
        while selected.len() < limit.count
            && byte_count < limit.bytes
            && let Some(position) = self.pop_position()
        {
            if let Some(entry) = lane
                .get(&position.sequence)
                .filter(|entry| !skip(&entry.id))
            {
                byte_count += entry.byte_count;
                selected.push(entry);
            }
        }
        selected
    }
}
