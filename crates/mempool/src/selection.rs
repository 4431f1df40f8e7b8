//! The order in which pending transactions are offered to a block or to a leader.

use std::collections::{BTreeMap, VecDeque};

use ahash::HashMap;
use meterchain_types::{Name, SignedTransaction, TransactionId};

use crate::entries::{Entries, Entry};
use crate::throttle::Throttle;

/// The number of transactions that a sender contributes to each round-robin pass.
const QUANTUM: usize = 4;

/// One traversal of the mempool. It returns each entry at most once, later arrivals included.
#[derive(Default)]
pub struct Cursor {
    next_sequence: u64,
    sender_counts: HashMap<Name, usize>,
    /// The sequence numbers of the visited entries that are not in the first pass, by pass.
    deferred: BTreeMap<usize, VecDeque<u64>>,
    throttled_fuel: u64,
}

impl Cursor {
    pub(crate) fn select(
        &mut self,
        entries: &Entries,
        throttle: &Throttle,
        limit: usize,
        skip: impl Fn(&TransactionId) -> bool,
    ) -> Vec<SignedTransaction> {
        let mut selected = Vec::new();
        let mut unvisited = entries.by_sequence().range(self.next_sequence..);
        while selected.len() < limit
            && let Some((sequence, entry)) = unvisited.next()
        {
            self.next_sequence = sequence + 1;
            match self.assign_pass(entry, throttle, &skip) {
                Some(0) => selected.push(&entry.transaction),
                Some(pass) => self.deferred.entry(pass).or_default().push_back(*sequence),
                None => {}
            }
        }
        while selected.len() < limit
            && let Some(sequence) = self.pop_deferred()
        {
            selected.extend(
                entries
                    .by_sequence()
                    .get(&sequence)
                    .filter(|entry| !skip(&entry.id))
                    .map(|entry| &entry.transaction),
            );
        }
        SignedTransaction::prefetch_all(selected.iter().copied());
        selected.into_iter().cloned().collect()
    }

    fn pop_deferred(&mut self) -> Option<u64> {
        let mut pass = self.deferred.first_entry()?;
        let sequence = pass.get_mut().pop_front();
        if pass.get().is_empty() {
            pass.remove();
        }
        sequence
    }

    /// Returns the pass of `entry`, or `None` if it is skipped or must wait for a later cursor.
    fn assign_pass(
        &mut self,
        entry: &Entry,
        throttle: &Throttle,
        skip: impl Fn(&TransactionId) -> bool,
    ) -> Option<usize> {
        if throttle.has_record(&entry.sender)
            && let Some(fuel) = throttle.get_throttled_fuel(&entry.transaction)
        {
            if skip(&entry.id) {
                return None;
            }
            let has_budget = self.throttled_fuel < throttle.get_selection_fuel();
            self.throttled_fuel = self.throttled_fuel.saturating_add(fuel);
            return has_budget.then_some(usize::MAX);
        }
        let count = self.sender_counts.entry(entry.sender).or_default();
        let pass = *count / QUANTUM;
        // A later pass consults `skip` when its turn comes, which under a backlog it seldom does.
        if pass == 0 && skip(&entry.id) {
            return None;
        }
        *count += 1;
        Some(pass)
    }
}
