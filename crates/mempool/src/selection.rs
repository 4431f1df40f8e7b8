//! The order in which pending transactions are offered to a block or to a leader.

use std::collections::VecDeque;

use meterchain_types::{SignedTransaction, TransactionId};

use crate::entries::{Entries, Entry};
use crate::outage::OutageBacklog;
use crate::throttle::Throttle;

/// The number of transactions that a sender contributes to each round-robin pass.
const QUANTUM: usize = 4;
/// One in this many selections takes the oldest entry of an outage's backlog, whatever its pass, so
/// that a busy sender's part drains while new transactions arrive (`journal/backlog-order.md`).
const OLDEST_FIRST_INTERVAL: usize = 4;
/// The pass of throttled transactions, which are selected last whatever their age.
const THROTTLED_PASS: usize = usize::MAX;

/// One traversal of the mempool. It returns each entry at most once, later arrivals included.
#[derive(Default)]
pub struct Cursor {
    next_sequence: u64,
    /// The visited entries by `sender_index`. A sender that reuses an index inherits its count.
    sender_counts: Vec<usize>,
    deferred: DeferredEntries,
    selected_count: usize,
    throttled_fuel: u64,
}

impl Cursor {
    pub(crate) fn select(
        &mut self,
        entries: &Entries,
        throttle: &Throttle,
        backlog: &OutageBacklog,
        limit: usize,
        skip: impl Fn(&TransactionId) -> bool,
    ) -> Vec<SignedTransaction> {
        let mut selected = Vec::new();
        let mut unvisited = entries.by_sequence().range(self.next_sequence..);
        while selected.len() < limit {
            let get_unskipped = |sequence| {
                let entry = entries.by_sequence().get(&sequence);
                entry.filter(|entry| !skip(&entry.id))
            };
            let entry = if self.selected_count.is_multiple_of(OLDEST_FIRST_INTERVAL)
                && let Some(sequence) = self.deferred.pop_oldest()
            {
                get_unskipped(sequence)
            } else if let Some((&sequence, entry)) = unvisited.next() {
                self.next_sequence = sequence + 1;
                let pass = self.assign_pass(entries, entry, throttle, &skip);
                if let Some(pass @ 1..) = pass {
                    let has_age_priority = backlog.contains(sequence)
                        && !backlog.is_excluded(entries.get_sender(entry));
                    self.deferred.push(sequence, pass, has_age_priority);
                }
                (pass == Some(0)).then_some(entry)
            } else if let Some(sequence) = self.deferred.pop_lowest_pass() {
                get_unskipped(sequence)
            } else {
                break;
            };
            if let Some(entry) = entry {
                selected.push(&entry.transaction);
                self.selected_count += 1;
            }
        }
        SignedTransaction::prefetch_all(selected.iter().copied());
        selected.into_iter().cloned().collect()
    }

    /// Returns the pass of `entry`, or `None` if it is skipped or must wait for a later cursor.
    fn assign_pass(
        &mut self,
        entries: &Entries,
        entry: &Entry,
        throttle: &Throttle,
        skip: impl Fn(&TransactionId) -> bool,
    ) -> Option<usize> {
        if !throttle.is_empty()
            && throttle.has_record(entries.get_sender(entry))
            && let Some(fuel) = throttle.get_throttled_fuel(&entry.transaction)
        {
            if skip(&entry.id) {
                return None;
            }
            let has_budget = self.throttled_fuel < throttle.get_selection_fuel();
            self.throttled_fuel = self.throttled_fuel.saturating_add(fuel);
            return has_budget.then_some(THROTTLED_PASS);
        }
        let count = get_or_extend(&mut self.sender_counts, entry.sender_index);
        let pass = *count / QUANTUM;
        // A later pass consults `skip` when its turn comes, which under a backlog it seldom does.
        if pass == 0 && skip(&entry.id) {
            return None;
        }
        *count += 1;
        Some(pass)
    }
}

/// The sequence numbers of the visited entries that are not in the first pass.
#[derive(Default)]
struct DeferredEntries {
    /// Two ascending queues per pass: the entries with priority by age, then the others.
    queues: Vec<VecDeque<u64>>,
    /// The queues at lower indexes are empty.
    lowest_index: usize,
    /// Those with priority by age and their queue indexes, including any already popped there.
    by_age: VecDeque<(u64, usize)>,
    throttled: VecDeque<u64>,
}

impl DeferredEntries {
    fn push(&mut self, sequence: u64, pass: usize, has_age_priority: bool) {
        if pass == THROTTLED_PASS {
            self.throttled.push_back(sequence);
        } else {
            let index = 2 * pass + usize::from(!has_age_priority);
            get_or_extend(&mut self.queues, index).push_back(sequence);
            self.lowest_index = self.lowest_index.min(index);
            if has_age_priority {
                self.by_age.push_back((sequence, index));
            }
        }
    }

    fn pop_oldest(&mut self) -> Option<u64> {
        loop {
            let (sequence, index) = self.by_age.pop_front()?;
            if self.queues[index].front() == Some(&sequence) {
                return self.queues[index].pop_front();
            }
        }
    }

    fn pop_lowest_pass(&mut self) -> Option<u64> {
        while let Some(queue) = self.queues.get_mut(self.lowest_index) {
            if let Some(sequence) = queue.pop_front() {
                return Some(sequence);
            }
            self.lowest_index += 1;
        }
        self.throttled.pop_front()
    }
}

fn get_or_extend<T: Default>(items: &mut Vec<T>, index: usize) -> &mut T {
    if items.len() <= index {
        items.resize_with(index + 1, T::default);
    }
    &mut items[index]
}
