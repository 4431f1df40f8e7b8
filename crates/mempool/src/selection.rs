//! The order in which pending transactions are offered to a leader or to a relay parent.

use ahash::HashSet;
use meterchain_leader::cost::{Costs, Lane, MIN_RECORDED_NS};
use meterchain_leader::fair_queue::{Estimate, FairQueue};
use meterchain_types::{SignedTransaction, TransactionId};

use crate::entries::{Entries, Entry};

/// An expensive entry is returned after at most this many others. Cheap ones would otherwise use
/// all of a leader's credit, and keep expensive ones from their share of its block.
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

/// One traversal of a lane. It returns each entry at most once, later arrivals included, and gives
/// each sender an equal share by estimated cost.
pub struct Cursor {
    lane: Lane,
    next_sequence: u64,
    end_sequence: u64,
    /// The entries that are visited and not yet returned.
    queue: FairQueue<Position>,
    /// The expensive ones among them in the light lane, which either queue can return.
    expensive_queue: FairQueue<Position>,
    expensive_sequences: HashSet<u64>,
    /// The entries that were returned since the last expensive one.
    cheap_run_length: usize,
    /// The entries that [`Self::reset_usage`] has taken out of the queues.
    requeued_sequences: Vec<u64>,
}

#[derive(Clone, Copy)]
struct Position {
    sequence: u64,
    is_expensive: bool,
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
            next_sequence: 0,
            end_sequence: u64::MAX,
            queue: FairQueue::default(),
            expensive_queue: FairQueue::default(),
            expensive_sequences: HashSet::default(),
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

    /// Forgets what each sender has been given. A traversal that spans many blocks must do so, or
    /// regular senders would wait behind every new one.
    pub fn reset_usage(&mut self) {
        let expensive_sequences = std::mem::take(&mut self.expensive_sequences);
        let positions = std::mem::take(&mut self.queue)
            .into_values()
            .filter(|position| {
                !position.is_expensive || expensive_sequences.contains(&position.sequence)
            });
        self.requeued_sequences
            .extend(positions.map(|position| position.sequence));
        self.requeued_sequences.sort_unstable();
        self.expensive_queue = FairQueue::default();
    }

    fn push_entry(&mut self, sequence: u64, entry: &Entry, costs: &Costs) {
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
        };
        self.queue.push(entry.sender, estimate, sequence, position);
        if is_expensive {
            self.expensive_queue
                .push(entry.sender, estimate, sequence, position);
            self.expensive_sequences.insert(sequence);
        }
    }

    fn pop_sequence(&mut self) -> Option<u64> {
        loop {
            let is_expensive_due = self.cheap_run_length >= MAX_CHEAP_RUN_LENGTH
                && !self.expensive_sequences.is_empty();
            let position = match is_expensive_due {
                true => self.expensive_queue.pop()?,
                false => self.queue.pop()?,
            };
            if !position.is_expensive {
                self.cheap_run_length += 1;
            } else if self.expensive_sequences.remove(&position.sequence) {
                self.cheap_run_length = 0;
            } else {
                continue;
            }
            return Some(position.sequence);
        }
    }

    pub(crate) fn select(
        &mut self,
        entries: &Entries,
        costs: &Costs,
        limit: SelectionLimit,
        skip: impl Fn(&TransactionId) -> bool,
    ) -> Vec<SignedTransaction> {
        let lane = entries.get_lane(self.lane);
        for sequence in std::mem::take(&mut self.requeued_sequences) {
            if let Some(entry) = lane.get(&sequence) {
                self.push_entry(sequence, entry, costs);
            }
        }
        for (&sequence, entry) in lane.range(self.next_sequence..self.end_sequence) {
            self.next_sequence = sequence + 1;
            if !skip(&entry.id) {
                self.push_entry(sequence, entry, costs);
            }
        }
        let (mut selected, mut byte_count) = (Vec::new(), 0);
        while selected.len() < limit.count
            && byte_count < limit.bytes
            && let Some(sequence) = self.pop_sequence()
        {
            if let Some(entry) = lane.get(&sequence).filter(|entry| !skip(&entry.id)) {
                byte_count += entry.byte_count;
                selected.push(&entry.transaction);
            }
        }
        SignedTransaction::prefetch_all(selected.iter().copied());
        selected.into_iter().cloned().collect()
    }
}
