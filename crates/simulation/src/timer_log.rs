//! Follows each scheduled call from the transaction that schedules it to its receipt.

use std::collections::BTreeMap;

use meterchain_types::{Block, decode};

/// The fields of a `TimerCommand::Schedule` of a command without fields.
type ScheduleArgs = (u8, u64, u32, u64, u8);

#[derive(Default)]
pub(crate) struct TimerLog {
    /// The due slot of each pending key. The client uses a key once.
    due_slots: BTreeMap<u64, u64>,
}

impl TimerLog {
    pub fn is_empty(&self) -> bool {
        self.due_slots.is_empty()
    }

    /// Returns how many calls the final `block` ran, and how many due ones it left out.
    pub fn apply_block(&mut self, block: &Block) -> (u64, u64) {
        let (slot, mut run_count) = (block.header.slot, 0);
        for entry in block.entries.iter() {
            let transaction = &entry.transaction;
            if transaction.is_scheduled() {
                let (key, due_slot) = (transaction.salt, self.due_slots.remove(&transaction.salt));
                assert!(
                    due_slot.is_some_and(|due_slot| due_slot <= slot)
                        && entry.receipt.error_code.is_none(),
                    "call {key}, due at {due_slot:?}, ran at slot {slot} with {:?}",
                    entry.receipt
                );
                run_count += 1;
            } else if transaction.contract.as_str() == "timer" && entry.receipt.error_code.is_none()
            {
                let (_, key, count, due_slot, _): ScheduleArgs = decode(&transaction.args).unwrap();
                let keys = key..key + u64::from(count);
                (self.due_slots).extend(keys.map(|key| (key, due_slot.max(slot + 1))));
            }
        }
        let late_count = self
            .due_slots
            .values()
            .filter(|due_slot| **due_slot <= slot)
            .count();
        (run_count, late_count as u64)
    }
}
