//! The tasks that any thread may start.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{AcqRel, Relaxed, SeqCst};

const WORD_BITS: usize = 64;

/// A set of indexes that yields the lowest first, because the commit waits for it soonest.
pub(super) struct ReadySet(Box<[AtomicU64]>);

impl ReadySet {
    pub fn new(capacity: usize) -> Self {
        let words = (0..capacity.div_ceil(WORD_BITS)).map(|_| AtomicU64::new(0));
        Self(words.collect())
    }

    pub fn insert_all(&self, indexes: &[usize]) {
        for indexes in indexes.chunk_by(|left, right| left / WORD_BITS == right / WORD_BITS) {
            let mask = (indexes.iter()).fold(0, |mask, index| mask | 1 << (index % WORD_BITS));
            self.0[indexes[0] / WORD_BITS].fetch_or(mask, SeqCst);
        }
    }

    pub fn is_empty(&self) -> bool {
        self.0.iter().all(|word| word.load(Relaxed) == 0)
    }

    pub fn pop_first(&self) -> Option<usize> {
        (self.0.iter().zip((0_usize..).step_by(WORD_BITS))).find_map(|(word, first_index)| {
            let clear_lowest = |bits: u64| Some(bits & bits.checked_sub(1)?);
            let bits = word.fetch_update(AcqRel, Relaxed, clear_lowest).ok()?;
            first_index.checked_add(bits.trailing_zeros().try_into().ok()?)
        })
    }
}
