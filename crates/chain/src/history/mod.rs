//! What replay needs from a branch's earlier blocks, besides the state.

mod id_set;
mod seeds;

use meterchain_types::{BlockHeader, Hash, LocalFault, SEED_HISTORY_LENGTH, TransactionId};

use self::id_set::IdSet;
pub(crate) use self::id_set::sort_ids;
use self::seeds::SeedHistory;

/// A branch's unexpired transaction ids and its latest seeds. Clones share their contents.
///
/// The default value is the history before genesis.
#[derive(Clone, Default)]
pub struct RecentHistory {
    ids: IdSet,
    seeds: SeedHistory,
    /// The number of ids in the latest block, or 0 after a restore. It only sizes buffers.
    pub(crate) latest_id_count: usize,
}

impl RecentHistory {
    /// Rebuilds the history as of the block with `header`.
    ///
    /// `seeds` are those of consecutive blocks up to that one, at least [`SEED_HISTORY_LENGTH`] or
    /// all since genesis. `ids` may be in any order and may include expired ones.
    pub fn restore(
        header: &BlockHeader,
        seeds: Vec<Hash>,
        ids: impl Iterator<Item = TransactionId>,
    ) -> Result<Self, LocalFault> {
        let first_height = u64::try_from(seeds.len()).ok().and_then(|seed_count| {
            let first_height = header.height.checked_add(1)?.checked_sub(seed_count)?;
            (first_height == 0 || seed_count >= SEED_HISTORY_LENGTH).then_some(first_height)
        });
        let Some(first_height) = first_height.filter(|_| seeds.last() == Some(&header.seed()))
        else {
            return Err(LocalFault::Corruption(format!(
                "the {} stored seeds are not the seed history of block {}",
                seeds.len(),
                header.height
            )));
        };
        let mut history = Self {
            ids: IdSet::default(),
            seeds: SeedHistory::new(first_height, &seeds),
            latest_id_count: 0,
        };
        history.ids.advance(
            header.slot,
            ids.filter(|id| id.expiry_slot() >= header.slot).collect(),
        );
        Ok(history)
    }

    /// Returns the seeds and the ids from which [`Self::restore`] rebuilds this history.
    pub fn list_contents(&self) -> (Vec<Hash>, Vec<TransactionId>) {
        (self.seeds.iter().collect(), self.ids.iter().collect())
    }

    /// Returns whether the branch holds the transaction `id`. An id is kept until a block's slot
    /// exceeds its expiry slot.
    pub fn contains(&self, id: &TransactionId) -> bool {
        self.ids.contains(id)
    }

    /// Returns the seed at `height`, if that is among the latest [`SEED_HISTORY_LENGTH`] heights.
    pub fn get_seed(&self, height: u64) -> Option<Hash> {
        self.seeds.get(height)
    }

    /// Adds the next block, which has `slot` and `seed` and holds the transactions `ids`.
    pub fn push_block(&mut self, slot: u64, seed: Hash, ids: Vec<TransactionId>) {
        self.latest_id_count = ids.len();
        self.ids.advance(slot, ids);
        self.seeds.push(seed);
    }
}
