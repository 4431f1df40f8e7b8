//! Estimates how large a block this node's disk can keep up with.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use meterchain_types::MAX_BLOCK_BYTES;
use meterchain_types::timing::STORE_TIME;

/// The limits never fall below twice what 4,000 `arcade` transactions a second need. A disk that is
/// slow for such blocks is bound by its latency, which smaller ones would not help.
pub(super) const MIN_BYTE_COUNT: u64 = 1 << 20;
const MIN_KEY_COUNT: u64 = 6_144;
/// The limit on keys when checkpoints have just begun to fall behind.
const MAX_KEY_COUNT: u64 = 131_072;

/// The size at which a block is full. It is a leader's choice and no validity rule.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct StorageBudget {
    /// The bytes of the encoded entries.
    pub byte_count: u64,
    /// The distinct keys that the entries write.
    pub key_count: u64,
}

impl Default for StorageBudget {
    /// Returns no limit.
    fn default() -> Self {
        Self {
            byte_count: u64::MAX,
            key_count: u64::MAX,
        }
    }
}

impl StorageBudget {
    /// Returns the lower of each limit, but no less than its minimum, since `other` may be a lie.
    pub(super) fn intersect(self, other: Self) -> Self {
        Self {
            byte_count: self.byte_count.min(other.byte_count).max(MIN_BYTE_COUNT),
            key_count: self.key_count.min(other.key_count).max(MIN_KEY_COUNT),
        }
    }

    /// Returns the budget for a store that may take `slack` longer than [`STORE_TIME`]. The minimum
    /// is no rate of the disk, so it does not grow.
    pub(super) fn add_slack(self, slack: Duration) -> Self {
        let rated_count = self.byte_count.saturating_sub(MIN_BYTE_COUNT) as f64;
        let added_count = (rated_count * slack.div_duration_f64(STORE_TIME)) as u64;
        Self {
            byte_count: self.byte_count.saturating_add(added_count),
            ..self
        }
    }

    /// Adapts to a block that took `elapsed` to store. `count_bytes` returns its size.
    pub fn record_stored_block(&mut self, elapsed: Duration, count_bytes: impl FnOnce() -> usize) {
        let limit = self.byte_count.min(MAX_BLOCK_BYTES) as f64;
        let ratio = STORE_TIME.div_duration_f64(elapsed);
        // One slow sync of a small block says little about the disk's bandwidth.
        let adapted = match ratio {
            ..1.0 => (count_bytes() as f64 * ratio).max(limit / 4.0).min(limit),
            _ => limit * ratio.min(1.25),
        };
        self.byte_count = (adapted as u64).max(MIN_BYTE_COUNT);
    }

    /// Adapts to the state that waits for a checkpoint. `backlog` is 0 while checkpoints keep up, and
    /// 1 when replay has to wait for them.
    pub fn record_checkpoint_backlog(&mut self, backlog: f64) {
        let range = MIN_KEY_COUNT as f64 / MAX_KEY_COUNT as f64;
        self.key_count = match backlog {
            ..=0.0 => u64::MAX,
            _ => (MAX_KEY_COUNT as f64 * range.powf((1.5 * backlog).min(1.0))).round() as u64,
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the time to store each of 12 full blocks of at most 8 MB.
    fn store_blocks(budget: &mut StorageBudget, latency_ms: u64, bytes_per_ms: u64) -> [u64; 12] {
        std::array::from_fn(|_| {
            let byte_count = budget.byte_count.min(8_000_000);
            let elapsed_ms = latency_ms + byte_count / bytes_per_ms;
            budget.record_stored_block(Duration::from_millis(elapsed_ms), || byte_count as usize);
            elapsed_ms
        })
    }

    #[test]
    fn byte_limit_follows_the_disk() {
        let mut budget = StorageBudget::default();
        let times_ms = store_blocks(&mut budget, 5, 20_000);
        assert!(
            times_ms[3..].iter().all(|ms| (110..=130).contains(ms)),
            "{times_ms:?}"
        );
        store_blocks(&mut budget, 400, 1_000_000);
        assert_eq!(budget.byte_count, MIN_BYTE_COUNT);
        store_blocks(&mut budget, 1, 1_000_000);
        assert!(budget.byte_count > 8_000_000);
    }

    #[test]
    fn key_limit_reaches_its_minimum_before_replay_waits_for_a_checkpoint() {
        let limits = [0.0, 0.01, 0.3, 0.7].map(|backlog| {
            let mut budget = StorageBudget::default();
            budget.record_checkpoint_backlog(backlog);
            budget.key_count
        });
        assert!(limits.is_sorted_by(|left, right| left > right));
        assert_eq!([limits[0], limits[3]], [u64::MAX, MIN_KEY_COUNT]);
    }
}
