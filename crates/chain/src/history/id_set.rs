//! The duplicate set: a persistent set of transaction ids.
//!
//! The ids of one expiry slot are a few immutable sorted runs, which branches share. A block adds
//! one run and merges runs of similar length, so an id is copied a logarithmic number of times,
//! and a slot expires without visiting its ids.

use std::sync::Arc;

use meterchain_types::TransactionId;
use rpds::RedBlackTreeMapSync;

/// No merge produces a longer run, which bounds the work that one block can cause.
const MAX_MERGED_LENGTH: usize = 1 << 17;
/// Gives each id at least 16 bits of Bloom filter.
const IDS_PER_FILTER_WORD: usize = 4;

#[derive(Clone, Default)]
pub(super) struct IdSet {
    runs_by_expiry_slot: RedBlackTreeMapSync<u64, Vec<Arc<Run>>>,
}

impl IdSet {
    pub fn contains(&self, id: &TransactionId) -> bool {
        self.runs_by_expiry_slot
            .get(&id.expiry_slot())
            .is_some_and(|runs| runs.iter().any(|run| run.contains(id)))
    }

    pub fn iter(&self) -> impl Iterator<Item = TransactionId> {
        let runs = self.runs_by_expiry_slot.values().flatten();
        runs.flat_map(|run| run.ids.iter().copied())
    }

    /// Adds `ids`, and removes the ids that expire before `slot`.
    pub fn advance(&mut self, slot: u64, mut ids: Vec<TransactionId>) {
        // A block's ids arrive as a few sorted parts, which the stable sort only merges.
        ids.sort_by_key(to_sort_key);
        for group in ids.chunk_by(|left, right| left.expiry_slot() == right.expiry_slot()) {
            self.insert_run(group[0].expiry_slot(), group.to_vec());
        }
        while let Some((&expiry_slot, _)) = self.runs_by_expiry_slot.first()
            && expiry_slot < slot
        {
            self.runs_by_expiry_slot.remove_mut(&expiry_slot);
        }
    }

    fn insert_run(&mut self, expiry_slot: u64, mut ids: Vec<TransactionId>) {
        let mut runs = self
            .runs_by_expiry_slot
            .get(&expiry_slot)
            .cloned()
            .unwrap_or_default();
        while let Some(run) = runs.pop_if(|run| {
            run.ids.len() / 2 < ids.len()
                && run.ids.len().saturating_add(ids.len()) <= MAX_MERGED_LENGTH
        }) {
            ids.extend_from_slice(&run.ids);
        }
        // The stable sort detects the sorted runs and only merges them.
        ids.sort_by_key(to_sort_key);
        runs.push(Arc::new(Run::new(ids)));
        self.runs_by_expiry_slot.insert_mut(expiry_slot, runs);
    }
}

/// Sorted ids with a Bloom filter, so that the usual lookup, a miss, reads one word.
struct Run {
    ids: Box<[TransactionId]>,
    /// The length is a power of two.
    filter: Box<[u64]>,
}

impl Run {
    fn new(ids: Vec<TransactionId>) -> Self {
        let mut filter = vec![0; ids.len().div_ceil(IDS_PER_FILTER_WORD).next_power_of_two()];
        for id in &ids {
            let (index, mask) = locate_filter_bits(id, filter.len());
            filter[index] |= mask;
        }
        Self {
            ids: ids.into(),
            filter: filter.into(),
        }
    }

    fn contains(&self, id: &TransactionId) -> bool {
        let (index, mask) = locate_filter_bits(id, self.filter.len());
        self.filter[index] & mask == mask
            && self
                .ids
                .binary_search_by_key(&to_sort_key(id), to_sort_key)
                .is_ok()
    }
}

/// Returns `ids` in the order of a run.
pub(crate) fn sort_ids(mut ids: Vec<TransactionId>) -> Vec<TransactionId> {
    ids.sort_unstable_by_key(to_sort_key);
    ids
}

/// Returns integers that sort like `id`, and compare without a call to `memcmp`.
fn to_sort_key(id: &TransactionId) -> (u128, u128) {
    let (halves, _) = id.0.as_chunks();
    (
        u128::from_be_bytes(halves[0]),
        u128::from_be_bytes(halves[1]),
    )
}

/// Returns a word index and a bit mask. An id ends in a digest, so it needs no further hashing.
fn locate_filter_bits(id: &TransactionId, word_count: usize) -> (usize, u64) {
    let index = id.0[24..28]
        .iter()
        .fold(0, |index, byte| index << 8 | usize::from(*byte));
    let mask = id.0[28..]
        .iter()
        .fold(0, |mask, byte| mask | 1_u64.rotate_left((*byte).into()));
    (index & word_count.saturating_sub(1), mask)
}
