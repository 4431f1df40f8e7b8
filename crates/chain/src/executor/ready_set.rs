//! The tasks that any thread may start.

use std::sync::atomic::Ordering::{AcqRel, Relaxed, SeqCst};
use std::sync::atomic::{AtomicU64, AtomicUsize};

use crossbeam_utils::CachePadded;

use crate::open_block::MAX_RUN_AHEAD;

const WORD_BITS: usize = 64;
/// The words that can have an open task.
const OPEN_WORD_COUNT: usize = MAX_RUN_AHEAD / WORD_BITS + 2;

/// A set of indexes that yields the lowest first, because the commit waits for it soonest.
pub(super) struct ReadySet {
    words: Box<[AtomicU64]>,
    first_open_word: CachePadded<AtomicUsize>,
}

impl ReadySet {
    pub fn new(capacity: usize) -> Self {
        let words = (0..capacity.div_ceil(WORD_BITS)).map(|_| AtomicU64::new(0));
        Self {
            words: words.collect(),
            first_open_word: CachePadded::default(),
        }
    }

    /// Shortens later searches, because the tasks before `index` are closed.
    pub fn skip_indexes_before(&self, index: usize) {
        if index.is_multiple_of(WORD_BITS) {
            self.first_open_word.store(index / WORD_BITS, Relaxed);
        }
    }

    fn iter_open_words(&self) -> impl Iterator<Item = (usize, &AtomicU64)> {
        let words = self.words.iter().enumerate();
        (words.skip(self.first_open_word.load(Relaxed))).take(OPEN_WORD_COUNT)
    }

    pub fn insert_all(&self, indexes: &[usize]) {
        for indexes in indexes.chunk_by(|left, right| left / WORD_BITS == right / WORD_BITS) {
            let mask = (indexes.iter()).fold(0, |mask, index| mask | 1 << (index % WORD_BITS));
            self.words[indexes[0] / WORD_BITS].fetch_or(mask, SeqCst);
        }
    }

    pub fn is_empty(&self) -> bool {
        (self.iter_open_words()).all(|(_, word)| word.load(Relaxed) == 0)
    }

    pub fn pop_first(&self) -> Option<usize> {
        self.iter_open_words().find_map(|(word_index, word)| {
            let clear_lowest = |bits: u64| Some(bits & bits.checked_sub(1)?);
            let bits = word.fetch_update(AcqRel, Relaxed, clear_lowest).ok()?;
            word_index
                .checked_mul(WORD_BITS)?
                .checked_add(bits.trailing_zeros().try_into().ok()?)
        })
    }
}
