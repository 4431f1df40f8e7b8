//! Finds the events of one entry that have a topic. A payout has hundreds, and a subscriber for each.

use std::sync::Arc;

use ahash::HashMap;
use meterchain_types::{Block, LocalFault};
use parking_lot::Mutex;
use smallvec::SmallVec;

use crate::queries::abi_cache::AbiCache;
use crate::queries::head_state::HeadState;

/// An entry with more events is indexed at its first search.
const MAX_SCANNED_EVENT_COUNT: usize = 8;

pub type EventIndexes = SmallVec<[usize; 2]>;
type IndexesByTopic = HashMap<Box<str>, EventIndexes>;

/// By the index of the entry in its block.
#[derive(Default)]
pub struct EventTopics(Mutex<HashMap<usize, Arc<IndexesByTopic>>>);

impl EventTopics {
    /// Returns the ascending indexes of the events with `topic` in the entry `entry_index` of `block`.
    pub fn find_events(
        &self,
        abis: &AbiCache,
        head: &HeadState,
        block: &Block,
        entry_index: usize,
        topic: &str,
    ) -> Result<EventIndexes, LocalFault> {
        let add_index = |indexes: &mut EventIndexes, index| {
            // Two fields of an event can have one value.
            indexes.extend((indexes.last() != Some(&index)).then_some(index));
        };
        if block.entries[entry_index].receipt.events.len() <= MAX_SCANNED_EVENT_COUNT {
            let mut indexes = EventIndexes::new();
            visit_topics(abis, head, block, entry_index, |value, index| {
                if value == topic {
                    add_index(&mut indexes, index);
                }
            })?;
            return Ok(indexes);
        }
        let cached = self.0.lock().get(&entry_index).cloned();
        let by_topic = match cached {
            Some(by_topic) => by_topic,
            None => {
                let mut by_topic = IndexesByTopic::default();
                visit_topics(abis, head, block, entry_index, |value, index| {
                    add_index(by_topic.entry(value.into()).or_default(), index);
                })?;
                (self.0.lock().entry(entry_index).or_insert(by_topic.into())).clone()
            }
        };
        Ok(by_topic.get(topic).cloned().unwrap_or_default())
    }
}

fn visit_topics(
    abis: &AbiCache,
    head: &HeadState,
    block: &Block,
    entry_index: usize,
    mut visit: impl FnMut(&str, usize),
) -> Result<(), LocalFault> {
    let slot = block.header.slot;
    for (index, event) in block.entries[entry_index].receipt.events.iter().enumerate() {
        if let Some(abi) = abis.load_receipt_abi(head, event.contract, slot)? {
            abi.visit_topics(event.name.as_str(), &event.data, |value| {
                visit(value, index)
            });
        }
    }
    Ok(())
}
