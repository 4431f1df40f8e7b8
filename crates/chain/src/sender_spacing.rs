//! An order of a leader's batch in which parallel execution seldom waits.
//!
//! Fair selection puts the busiest senders' transactions together at the end of a batch, where each
//! depends on the one before (`journal/decisions/execution/parallel-execution.md`).

use std::hash::Hash;

use ahash::RandomState;
use indexmap::IndexMap;

/// 2^32 divided by the golden ratio. Its multiples are evenly distributed over the `u32` range.
const OFFSET_STEP: u32 = 0x9e37_79b9;

/// Returns a permutation of the indices of `senders` in which each sender's indices are ascending
/// and evenly spaced.
pub(crate) fn compute_spaced_order(senders: impl Iterator<Item = impl Hash + Eq>) -> Vec<usize> {
    let mut counts = IndexMap::with_capacity_and_hasher(senders.size_hint().0, RandomState::new());
    let mut next_offset = 0_u32;
    let ranks: Vec<_> = senders
        .map(|sender| {
            let entry = counts.entry(sender);
            let sender_index = entry.index();
            let (count, _) = entry.or_insert_with(|| {
                next_offset = next_offset.wrapping_add(OFFSET_STEP);
                (0_u64, next_offset)
            });
            (
                sender_index,
                std::mem::replace(count, count.saturating_add(1)),
            )
        })
        .collect();
    let mut order: Vec<_> = (0..ranks.len()).collect();
    order.sort_by_cached_key(|index| {
        let (sender_index, rank) = ranks[*index];
        let (count, offset) = counts[sender_index];
        (rank << u32::BITS | u64::from(offset)).checked_div(count)
    });
    order
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_busy_sender_keeps_its_order_and_is_evenly_spaced() {
        let mut order = compute_spaced_order((0..500).map(|index| index.min(450)));
        let busy: Vec<_> = (order.iter().enumerate())
            .filter(|(_, index)| **index >= 450)
            .collect();
        assert!(busy.is_sorted_by(|left, right| left.0 + 8 <= right.0 && left.1 < right.1));
        order.sort();
        assert!(order.into_iter().eq(0..500));
    }
}
