//! Keeps the transactions of lost blocks from running again under rules without incarnations.
//!
//! Only their expiry can do that, and it counts in the abandoned branch's slots, not in real time.

use std::time::Duration;

use anyhow::ensure;
use meterchain_platform::{SystemClock, WallClock};
use meterchain_types::{MAX_LIFETIME_SLOTS, SLOT_DURATION_US, get_slot};

use crate::time::format_slot_time;

/// How far the producers' clocks may be ahead of this machine's without counting as stepped.
const MAX_CLOCK_DIFFERENCE_SLOTS: u64 = 4;

/// What is known about the slots of the branch that a recovery abandons.
pub struct AbandonedSlots {
    /// The slot of the block that the recovery continues.
    pub kept_slot: u64,
    /// The slot of the last final block, if the operator has stated it.
    pub stated_slot: Option<u64>,
    /// The slot of the archive's last abandoned block. Later blocks can have become final.
    pub archived_slot: Option<u64>,
}

impl AbandonedSlots {
    /// Returns once this machine's clock has passed the expiry of every lost transaction.
    pub fn wait_for_expiry(&self) -> anyhow::Result<()> {
        let read_slot = || get_slot(SystemClock.now_us());
        let expiry_slot = self.find_last_expiry_slot(read_slot())?;
        let Some(expiry_slot) = expiry_slot.filter(|slot| read_slot() <= *slot) else {
            return Ok(());
        };
        tracing::warn!(
            "before protocol version 5, a transaction of a lost block can run again until it expires; waiting until {}, when the last one has; see --last-slot",
            format_slot_time(expiry_slot.saturating_add(1))
        );
        while read_slot() <= expiry_slot {
            std::thread::sleep(Duration::from_micros(SLOT_DURATION_US));
        }
        Ok(())
    }

    /// Returns `None` if no block is lost. Without a statement, the branch can have run until now.
    fn find_last_expiry_slot(&self, current_slot: u64) -> anyhow::Result<Option<u64>> {
        let known_slot = self.archived_slot.unwrap_or(0).max(self.kept_slot);
        let last_slot = match self.stated_slot {
            Some(slot) if slot <= self.kept_slot => return Ok(None),
            Some(slot) => slot.max(known_slot),
            None => {
                ensure!(
                    known_slot <= current_slot + MAX_CLOCK_DIFFERENCE_SLOTS,
                    "the chain has reached slot {known_slot} at {}, which is ahead of this machine's clock, so that clock cannot tell when the lost transactions expire; pass the chain's last final_slot as --last-slot",
                    format_slot_time(known_slot)
                );
                current_slot + MAX_CLOCK_DIFFERENCE_SLOTS
            }
        };
        Ok(Some(last_slot.saturating_add(MAX_LIFETIME_SLOTS)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn wait_counts_from_the_last_slot_of_the_abandoned_branch() {
        for (stated_slot, archived_slot, expected) in [
            (
                None,
                None,
                Ok(Some(1_000 + MAX_CLOCK_DIFFERENCE_SLOTS + 600)),
            ),
            (
                None,
                Some(900),
                Ok(Some(1_000 + MAX_CLOCK_DIFFERENCE_SLOTS + 600)),
            ),
            (None, Some(8_000), Err(())),
            (Some(200), None, Ok(Some(800))),
            (Some(8_100), Some(8_000), Ok(Some(8_700))),
            (Some(200), Some(8_000), Ok(Some(8_600))),
            (Some(100), None, Ok(None)),
            (Some(0), Some(8_000), Ok(None)),
        ] {
            let slots = AbandonedSlots {
                kept_slot: 100,
                stated_slot,
                archived_slot,
            };
            let actual = slots.find_last_expiry_slot(1_000).map_err(drop);
            assert_eq!(
                actual, expected,
                "stated_slot={stated_slot:?} archived_slot={archived_slot:?}"
            );
        }
    }
}
