//! The inverted indexes of a block: which entries have each sender, topic, event, action or contract.

use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock};

use meterchain_abi::Abi;
use meterchain_types::{Block, LocalFault, Name};
use parking_lot::RwLock;

use crate::queries::abi_cache::AbiCache;
use crate::queries::head_state::HeadState;

/// About three minutes of topics at 4,000 events a second. An idle feed's position is 45 s old at most.
const MAX_CACHED_BYTES: usize = 8 << 20;
const CACHE_ENTRY_OVERHEAD_BYTES: usize = 1 << 10;

/// A field of a filter, from the most selective to the least.
#[derive(
    Clone,
    Copy,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    Debug,
    borsh::BorshSerialize,
    borsh::BorshDeserialize,
)]
#[expect(missing_docs, reason = "the variants are the fields of a subscription")]
pub enum FilterField {
    Topic,
    Sender,
    Event,
    Action,
    Contract,
}

impl FilterField {
    /// Every field, in that order.
    pub const ALL: [Self; 5] = [
        Self::Topic,
        Self::Sender,
        Self::Event,
        Self::Action,
        Self::Contract,
    ];
}

/// A field with the hash of a value. Hashes can collide, so an entry with the key is only a candidate.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct FilterKey {
    pub field: FilterField,
    hash: u32,
}

impl FilterKey {
    pub fn new(field: FilterField, value: &str) -> Self {
        static HASHER: LazyLock<ahash::RandomState> = LazyLock::new(ahash::RandomState::new);
        let hash = HASHER.hash_one(value) as u32;
        Self { field, hash }
    }
}

/// The index of one block by one field.
pub struct Postings {
    field: FilterField,
    /// Sorted, distinct pairs of a hash and an entry's index.
    pairs: Box<[(u32, u32)]>,
}

impl Postings {
    /// Fails if the ABI of an event cannot be read.
    pub fn build(
        abis: &AbiCache,
        state: &HeadState,
        block: &Block,
        field: FilterField,
    ) -> Result<Self, LocalFault> {
        let mut pairs = Vec::new();
        let mut previous_abi: Option<(Name, Option<Arc<Abi>>)> = None;
        for (entry, index) in block.entries.iter().zip(0..) {
            let mut add_value =
                |value: &str| pairs.push((FilterKey::new(field, value).hash, index));
            let calls = entry.transaction.iter_calls();
            match field {
                FilterField::Sender => add_value(entry.transaction.sender.as_str()),
                FilterField::Action => calls.for_each(|call| add_value(call.action.as_str())),
                FilterField::Contract => calls.for_each(|call| add_value(call.contract.as_str())),
                FilterField::Event | FilterField::Topic => {}
            }
            for event in &entry.receipt.events {
                match field {
                    FilterField::Event => add_value(event.name.as_str()),
                    FilterField::Contract => add_value(event.contract.as_str()),
                    FilterField::Topic => {
                        let (contract, slot) = (event.contract, block.header.slot);
                        let abi = match previous_abi.take_if(|(name, _)| *name == contract) {
                            Some((_, abi)) => abi,
                            None => abis.load_receipt_abi(state, contract, slot)?,
                        };
                        if let Some(abi) = &abi {
                            abi.visit_topics(event.name.as_str(), &event.data, &mut add_value);
                        }
                        previous_abi = Some((contract, abi));
                    }
                    FilterField::Sender | FilterField::Action => {}
                }
            }
        }
        pairs.sort_unstable();
        pairs.dedup();
        let pairs = pairs.into();
        Ok(Self { field, pairs })
    }

    pub fn iter_keys(&self) -> impl Iterator<Item = FilterKey> {
        (self.pairs.chunk_by(|left, right| left.0 == right.0)).map(|pairs| FilterKey {
            field: self.field,
            hash: pairs[0].0,
        })
    }

    /// Returns the ascending indexes, from `start_index` on, of the entries that have `key`.
    pub fn iter_indexes(
        &self,
        key: FilterKey,
        start_index: usize,
    ) -> impl ExactSizeIterator<Item = usize> {
        let start = (self.pairs).partition_point(|pair| *pair < (key.hash, start_index as u32));
        let count = self.pairs[start..].partition_point(|pair| pair.0 == key.hash);
        (self.pairs[start..][..count].iter()).map(|pair| pair.1 as usize)
    }

    fn estimate_bytes(&self) -> usize {
        size_of_val(&*self.pairs) + CACHE_ENTRY_OVERHEAD_BYTES
    }
}

/// Keeps the postings of the latest blocks for longer than the blocks, so that a resumed
/// subscription skips the blocks without its key and does not read them.
#[derive(Default)]
pub struct PostingsCache(RwLock<CachedPostings>);

#[derive(Default)]
struct CachedPostings {
    by_height: BTreeMap<(u64, FilterField), Arc<Postings>>,
    byte_count: usize,
}

impl PostingsCache {
    pub fn insert_postings(&self, height: u64, postings: Arc<Postings>) {
        let cache = &mut *self.0.write();
        cache.byte_count += postings.estimate_bytes();
        if let Some(replaced) = cache.by_height.insert((height, postings.field), postings) {
            cache.byte_count -= replaced.estimate_bytes();
        }
        while cache.byte_count > MAX_CACHED_BYTES
            && let Some((_, oldest)) = cache.by_height.pop_first()
        {
            cache.byte_count -= oldest.estimate_bytes();
        }
    }

    pub fn clear_postings(&self) {
        *self.0.write() = CachedPostings::default();
    }

    /// Returns whether the block at `height` is known to have no entry with `key`.
    pub fn lacks_key(&self, height: u64, key: FilterKey) -> bool {
        (self.0.read().by_height.get(&(height, key.field)))
            .is_some_and(|postings| postings.iter_indexes(key, 0).len() == 0)
    }
}
