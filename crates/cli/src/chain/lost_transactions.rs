//! Keeps the transactions of lost blocks from running again under rules without incarnations.
//!
//! Only their expiry can do that, and it counts in the abandoned branch's slots, not in real time.

use std::num::ParseIntError;
use std::str::FromStr;
use std::time::Duration;

use anyhow::{bail, ensure};
use meterchain_platform::{SystemClock, WallClock};
use meterchain_types::{MAX_LIFETIME_SLOTS, SLOT_DURATION_US, get_slot};

use crate::time::format_slot_time;

/// How far the producers' clocks may be ahead of this machine's without counting as stepped.
const MAX_CLOCK_DIFFERENCE_SLOTS: u64 = 4;

/// The operator's statement of where the abandoned branch ends.
#[derive(Clone, Copy, Debug)]
pub enum LastSlot {
    /// The slot of its last final block.
    Slot(u64),
    /// The producers' clocks were never ahead, so it can have run until now.
    Now,
}

impl FromStr for LastSlot {
    type Err = ParseIntError;

    fn from_str(text: &str) -> Result<Self, ParseIntError> {
        match text {
            "now" => Ok(Self::Now),
            _ => text.parse().map(Self::Slot),
        }
    }
}

/// What is known about the slots of the branch that a recovery abandons.
pub struct AbandonedSlots {
    /// The slot of the block that the recovery continues.
    pub kept_slot: u64,
    /// The value of `--last-slot`.
    pub stated_slot: Option<LastSlot>,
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

    /// Returns `None` if no block is lost.
    fn find_last_expiry_slot(&self, current_slot: u64) -> anyhow::Result<Option<u64>> {
        let known_slot = self.archived_slot.unwrap_or(0).max(self.kept_slot);
        let last_slot = match self.stated_slot {
            Some(LastSlot::Slot(0)) => return Ok(None),
            Some(LastSlot::Slot(slot)) if slot.max(known_slot) == self.kept_slot => {
                return Ok(None);
            }
            Some(LastSlot::Slot(slot)) => slot.max(known_slot),
            // No file or clock shows whether lost blocks were ahead of real time.
            None => bail!(
                "before protocol version 5, the transactions of lost blocks can run again until they expire; pass the chain's highest final_slot as --last-slot, or `--last-slot now` if the producers' clocks were never ahead"
            ),
            Some(LastSlot::Now) => {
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
        let expiry_from_now = Ok(Some(1_000 + MAX_CLOCK_DIFFERENCE_SLOTS + 600));
        for (statement, archived_slot, expected) in [
            (None, None, Err(())),
            (Some("now"), None, expiry_from_now),
            (Some("now"), Some(900), expiry_from_now),
            (Some("now"), Some(8_000), Err(())),
            (Some("200"), None, Ok(Some(800))),
            (Some("8100"), Some(8_000), Ok(Some(8_700))),
            (Some("200"), Some(8_000), Ok(Some(8_600))),
            (Some("100"), None, Ok(None)),
            (Some("100"), Some(100), Ok(None)),
            (Some("100"), Some(150), Ok(Some(750))),
            (Some("50"), Some(150), Ok(Some(750))),
            (Some("0"), Some(8_000), Ok(None)),
        ] {
            let stated_slot = statement.map(|text| text.parse().unwrap());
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
