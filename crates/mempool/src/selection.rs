//! The order in which pending transactions are offered to a leader or to a relay parent.

use meterchain_leader::cost::{Costs, Lane};
use meterchain_leader::fair_queue::{Estimate, FairQueue};
use meterchain_types::{SignedTransaction, TransactionId};

use crate::entries::Entries;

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
    /// The sequence numbers of the entries that are visited and not yet returned.
    queue: FairQueue<u64>,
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
        }
    }

    /// Restricts the traversal to the first `admitted_count` transactions that the pool admitted.
    pub fn limit_to_first(self, admitted_count: u64) -> Self {
        Self {
            end_sequence: admitted_count,
            ..self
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
        for (&sequence, entry) in lane.range(self.next_sequence..self.end_sequence) {
            self.next_sequence = sequence + 1;
            if !skip(&entry.id) {
                let estimate = match self.lane {
                    Lane::Light => Estimate {
                        initial_ns: costs.get_sender_used_ns(&entry.sender),
                        cost_ns: entry.light_cost_ns,
                    },
                    lane => costs.estimate_cost(&entry.transaction, lane),
                };
                (self.queue).push(entry.sender, estimate, sequence, sequence);
            }
        }
        let (mut selected, mut byte_count) = (Vec::new(), 0);
        while selected.len() < limit.count
            && byte_count < limit.bytes
            && let Some(sequence) = self.queue.pop()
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
