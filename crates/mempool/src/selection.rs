//! The order in which pending transactions are offered to a block or to a leader.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, HashMap};

use meterchain_types::{Name, SignedTransaction, TransactionId};

use crate::entries::Entries;
use crate::throttle::Throttle;

/// The number of transactions that a sender contributes to each round-robin pass.
const QUANTUM: usize = 4;

/// One traversal of the mempool. It returns each entry at most once, later arrivals included.
#[derive(Default)]
pub struct Cursor {
    next_sequence: u64,
    sender_counts: HashMap<Name, usize>,
    /// The pass and sequence number of the visited entries that are not in the first pass.
    deferred: BinaryHeap<Reverse<(usize, u64)>>,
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
            && let Some((sequence, transaction)) = unvisited.next()
        {
            self.next_sequence = sequence + 1;
            if skip(&transaction.id()) {
                continue;
            }
            match self.assign_pass(transaction, throttle) {
                Some(0) => selected.push(transaction.clone()),
                Some(pass) => self.deferred.push(Reverse((pass, *sequence))),
                None => {}
            }
        }
        while selected.len() < limit
            && let Some(Reverse((_, sequence))) = self.deferred.pop()
        {
            selected.extend(
                entries
                    .by_sequence()
                    .get(&sequence)
                    .filter(|transaction| !skip(&transaction.id()))
                    .cloned(),
            );
        }
        selected
    }

    /// Returns the pass of `transaction`, or `None` if it must wait for a later cursor.
    fn assign_pass(
        &mut self,
        transaction: &SignedTransaction,
        throttle: &Throttle,
    ) -> Option<usize> {
        if let Some(fuel) = throttle.get_throttled_fuel(transaction) {
            let has_budget = self.throttled_fuel < throttle.get_selection_fuel();
            self.throttled_fuel = self.throttled_fuel.saturating_add(fuel);
            return has_budget.then_some(usize::MAX);
        }
        let count = self.sender_counts.entry(transaction.sender).or_default();
        let pass = *count / QUANTUM;
        *count += 1;
        Some(pass)
    }
}
