//! The seeds that contracts can read.

use std::collections::VecDeque;
use std::sync::Arc;

use meterchain_types::{Hash, SEED_HISTORY_LENGTH};

const CHUNK_LENGTH: usize = 128;

/// The seeds of consecutive heights. Branches share the full chunks.
#[derive(Clone, Default)]
pub(super) struct SeedHistory {
    /// The height of the next seed.
    end_height: u64,
    full_chunks: Arc<VecDeque<Arc<[Hash]>>>,
    tail: Arc<Vec<Hash>>,
}

impl SeedHistory {
    pub fn new(first_height: u64, seeds: &[Hash]) -> Self {
        let mut history = Self {
            end_height: first_height,
            ..Self::default()
        };
        seeds.iter().for_each(|seed| history.push(*seed));
        history
    }

    pub fn get(&self, height: u64) -> Option<Hash> {
        let age = self
            .end_height
            .checked_sub(height)?
            .checked_sub(1)
            .filter(|age| *age < SEED_HISTORY_LENGTH)?;
        let age = usize::try_from(age).ok()?;
        let seed = match age.checked_sub(self.tail.len()) {
            None => self.tail.iter().nth_back(age),
            Some(age) => self
                .full_chunks
                .iter()
                .nth_back(age / CHUNK_LENGTH)?
                .iter()
                .nth_back(age % CHUNK_LENGTH),
        };
        seed.copied()
    }

    pub fn iter(&self) -> impl Iterator<Item = Hash> {
        let chunks = self.full_chunks.iter().flat_map(|chunk| chunk.iter());
        chunks.chain(self.tail.iter()).copied()
    }

    pub fn push(&mut self, seed: Hash) {
        // A height is at most its slot, which R1 keeps below 2^46.
        self.end_height = self.end_height.saturating_add(1);
        Arc::make_mut(&mut self.tail).push(seed);
        if self.tail.len() == CHUNK_LENGTH {
            let chunks = Arc::make_mut(&mut self.full_chunks);
            let seed_count = chunks.len().saturating_mul(CHUNK_LENGTH);
            if u64::try_from(seed_count).is_ok_and(|seed_count| seed_count >= SEED_HISTORY_LENGTH) {
                chunks.pop_front();
            }
            chunks.push_back(std::mem::take(&mut self.tail).as_slice().into());
        }
    }
}
