//! A list that many threads append to without writing to a shared cache line.

use std::cell::Cell;
use std::ops::Index;
use std::sync::OnceLock;

use crossbeam_utils::CachePadded;
use meterchain_platform::prefetch_value;
use thread_local::ThreadLocal;

/// The slots that a thread reserves at a time. Creating them also brings them into its cache.
const CHUNK_LENGTH: usize = 32;

/// Items never move. Their indexes have gaps, and depend on thread timing.
pub(crate) struct Arena<T> {
    chunks: CachePadded<boxcar::Vec<Box<[OnceLock<T>; CHUNK_LENGTH]>>>,
    /// Each thread's next slot, or a multiple of [`CHUNK_LENGTH`] if it has none left.
    next_indexes: ThreadLocal<CachePadded<Cell<usize>>>,
}

impl<T> Arena<T> {
    pub fn new() -> Self {
        Self {
            chunks: CachePadded::default(),
            next_indexes: ThreadLocal::new(),
        }
    }

    /// Returns a bound on the number of items, and on the indexes once no [`Self::push`] is in progress.
    pub fn count_slots(&self) -> usize {
        self.chunks.count().saturating_mul(CHUNK_LENGTH)
    }

    /// Returns the index of `item`.
    pub fn push(&self, item: T) -> usize {
        let next_index = self.next_indexes.get_or_default();
        let mut index = next_index.get();
        if index.is_multiple_of(CHUNK_LENGTH) {
            let chunk = Box::new([const { OnceLock::new() }; CHUNK_LENGTH]);
            index = self.chunks.push(chunk).saturating_mul(CHUNK_LENGTH);
        }
        next_index.set(index.saturating_add(1));
        self.get_slot(index).get_or_init(|| item);
        index
    }

    /// Starts loading the item at `index` into the CPU cache. Indexing would wait for it.
    pub fn prefetch_item(&self, index: usize) {
        prefetch_value(self.get_slot(index));
    }

    fn get_slot(&self, index: usize) -> &OnceLock<T> {
        &self.chunks[index / CHUNK_LENGTH][index % CHUNK_LENGTH]
    }
}

impl<T> Index<usize> for Arena<T> {
    type Output = T;

    fn index(&self, index: usize) -> &T {
        (self.get_slot(index).get()).expect("`push` has returned the index")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn concurrent_threads_read_back_their_items_from_two_arenas() {
        let arenas = [Arena::new(), Arena::new()];
        let push_items = |thread_index: usize| {
            Vec::from_iter((0..1_001).map(|number| arenas[number % 2].push((thread_index, number))))
        };
        let index_lists = std::thread::scope(|scope| {
            [0, 1, 2, 3]
                .map(|thread_index| scope.spawn(move || push_items(thread_index)))
                .map(|thread| thread.join().unwrap())
        });
        for (thread_index, indexes) in index_lists.into_iter().enumerate() {
            for (number, index) in indexes.into_iter().enumerate() {
                assert_eq!(arenas[number % 2][index], (thread_index, number));
                assert!(index < arenas[number % 2].count_slots());
            }
        }
        assert!(arenas[0].count_slots() <= 4 * (501 + CHUNK_LENGTH));
    }
}
