//! Selects the transactions of a subscription.

use meterchain_types::{LocalFault, Name};
use smallvec::SmallVec;

use crate::queries::event_topics::EventIndexes;
use crate::queries::indexed_block::IndexedBlock;
use crate::queries::postings::{FilterField, FilterKey, Postings};
use crate::queries::state_source::StateSource;

/// This many candidates are checked without asking whether another field has fewer.
const MAX_FEW_CANDIDATES: usize = 16;

/// Selects the transactions that match every field that is set.
pub struct TransactionFilter {
    pub sender: Option<Name>,
    /// A called contract, or one that emitted an event. With `event` or `topic`, the emitting one.
    pub contract: Option<Name>,
    pub action: Option<Name>,
    pub event: Option<Name>,
    pub topic: Option<String>,
}

impl TransactionFilter {
    /// Returns the fields that are set, the most selective first.
    pub fn iter_values(&self) -> impl Iterator<Item = (FilterField, &str)> {
        let get_value = |field| match field {
            FilterField::Topic => self.topic.as_deref(),
            FilterField::Sender => self.sender.as_ref().map(Name::as_str),
            FilterField::Event => self.event.as_ref().map(Name::as_str),
            FilterField::Action => self.action.as_ref().map(Name::as_str),
            FilterField::Contract => self.contract.as_ref().map(Name::as_str),
        };
        (FilterField::ALL.into_iter()).filter_map(move |field| Some((field, get_value(field)?)))
    }

    /// Returns the keys that every matching entry has, the most selective first.
    pub fn list_keys(&self) -> SmallVec<[FilterKey; 5]> {
        (self
            .iter_values()
            .map(|(field, value)| FilterKey::new(field, value)))
        .collect()
    }

    /// Returns the first index from `start_index` on whose entry matches.
    pub fn find_match(
        &self,
        source: &StateSource,
        block: &IndexedBlock,
        start_index: usize,
    ) -> Result<Option<usize>, LocalFault> {
        let mut shortest: Option<(usize, &Postings, FilterKey)> = None;
        for key in self.list_keys() {
            let postings = source.get_postings(block, key.field)?;
            let count = postings.iter_indexes(key, start_index).len();
            if shortest.is_none_or(|(shortest_count, ..)| count < shortest_count) {
                shortest = Some((count, postings, key));
            }
            if count <= MAX_FEW_CANDIDATES {
                break;
            }
        }
        let Some((_, postings, key)) = shortest else {
            return Ok((start_index < block.block.entries.len()).then_some(start_index));
        };
        for index in postings.iter_indexes(key, start_index) {
            if self.matches_entry(source, block, index)? {
                return Ok(Some(index));
            }
        }
        Ok(None)
    }

    fn matches_entry(
        &self,
        source: &StateSource,
        block: &IndexedBlock,
        index: usize,
    ) -> Result<bool, LocalFault> {
        let matches =
            |expected: Option<Name>, actual: Name| expected.is_none_or(|name| name == actual);
        let entry = &block.block.entries[index];
        let mut calls =
            (entry.transaction.iter_calls()).filter(|call| matches(self.action, *call.action));
        if !matches(self.sender, entry.transaction.sender) || calls.clone().next().is_none() {
            return Ok(false);
        }
        if self.event.is_none()
            && self.topic.is_none()
            && calls.any(|call| matches(self.contract, *call.contract))
        {
            return Ok(true);
        }
        Ok(self.iter_events(source, block, index)?.next().is_some())
    }

    /// Returns the indexes of the matching events of the entry at `index`.
    pub fn iter_events(
        &self,
        source: &StateSource,
        block: &IndexedBlock,
        index: usize,
    ) -> Result<impl Iterator<Item = usize>, LocalFault> {
        let events = &block.block.entries[index].receipt.events;
        let (all_indexes, topic_indexes) = match &self.topic {
            Some(topic) => (
                0..0,
                (block.event_topics).find_events(
                    &source.abis,
                    &source.get_head().chain_state,
                    &block.block,
                    index,
                    topic,
                )?,
            ),
            None => (0..events.len(), EventIndexes::new()),
        };
        Ok(all_indexes.chain(topic_indexes).filter(|index| {
            self.contract
                .is_none_or(|name| name == events[*index].contract)
                && self.event.is_none_or(|name| name == events[*index].name)
        }))
    }
}
