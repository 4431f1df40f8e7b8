//! Distinguishes the backlog that an outage left from sustained overload.
//!
//! Selection cannot know what a transaction will cost, so priority by age would let one sender of
//! heavy transactions fill every block. It is therefore limited in scope, in time and by receipts.

use ahash::{HashMap, HashSet};
use meterchain_types::{Block, MAX_LIFETIME_SLOTS, Name};

/// Fewer consecutive missed slots are a leader failover, which the fuel bucket absorbs.
const MIN_MISSED_SLOTS: u64 = 4;
/// The priority lasts this many slots for each missed one.
const PRIORITY_SLOTS_PER_MISSED_SLOT: u64 = 2;
/// A sender that uses more than this fraction of the fuel in one block loses the priority.
const MAX_FUEL_DIVISOR: u64 = 3;

/// The entries that were pending when the last outage ended.
#[derive(Default)]
pub(crate) struct OutageBacklog {
    /// The entries have lower sequence numbers. It is 0 when there is no backlog.
    end_sequence: u64,
    end_slot: u64,
    excluded_senders: HashSet<Name>,
}

impl OutageBacklog {
    /// `missed_slot_count` slots precede `block`, and the next entry will get `next_sequence`.
    pub fn apply_final(&mut self, block: &Block, missed_slot_count: u64, next_sequence: u64) {
        let slot = block.header.slot;
        if missed_slot_count >= MIN_MISSED_SLOTS {
            let slot_count = missed_slot_count
                .saturating_mul(PRIORITY_SLOTS_PER_MISSED_SLOT)
                .min(MAX_LIFETIME_SLOTS);
            self.end_sequence = next_sequence;
            self.end_slot = self.end_slot.max(slot.saturating_add(slot_count));
        } else if slot >= self.end_slot || self.end_sequence == 0 {
            *self = Self::default();
        } else {
            self.exclude_dominant_senders(block);
        }
    }

    pub fn contains(&self, sequence: u64) -> bool {
        sequence < self.end_sequence
    }

    pub fn is_excluded(&self, sender: &Name) -> bool {
        self.excluded_senders.contains(sender)
    }

    fn exclude_dominant_senders(&mut self, block: &Block) {
        let mut fuel_by_sender = HashMap::<Name, u64>::default();
        for entry in block.entries.iter() {
            *fuel_by_sender.entry(entry.transaction.sender).or_default() += entry.receipt.fuel;
        }
        let max_fuel = fuel_by_sender.values().sum::<u64>() / MAX_FUEL_DIVISOR;
        fuel_by_sender.retain(|_, fuel| *fuel > max_fuel);
        self.excluded_senders.extend(fuel_by_sender.into_keys());
    }
}
