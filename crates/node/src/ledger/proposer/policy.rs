//! Every choice that the validity rules leave to a leader, except which transactions it takes.

use std::time::Duration;

use meterchain_chain::{BlockUsage, ChainState};

use crate::timer::Uptime;

/// A leader that has not replayed the parent after this long declines its turn, which leaves the
/// next leader most of the slot.
pub(super) const PARENT_TIMEOUT: Duration = Duration::from_millis(100);
/// A leader whose clock is behind seals after this long, before the voters time out.
pub(super) const MAX_BUILD_TIME: Duration = Duration::from_millis(600);
/// Voters get a draft's chunks all at once and must catch up with the leader before the seal.
pub(super) const MAX_DRAFT_TIME: Duration = Duration::from_millis(100);

const INITIAL_INTERVAL: Duration = Duration::from_millis(15);
const MIN_INTERVAL: Duration = Duration::from_millis(8);
const MAX_INTERVAL: Duration = Duration::from_millis(80);
/// The batch size that the interval adapts to. It stays below a producer's initial credit.
const TARGET_TRANSACTION_COUNT: u32 = 320;
/// A step executes for at most this long. Voters that could start only after a whole slow batch
/// would time out, and so would those of every later leader with the same transactions.
const MAX_STEP_TIME: Duration = Duration::from_millis(25);

/// More than 2,000 `arcade` transactions make, so that a usual block is hashed once.
const INITIAL_UNHASHED_WRITE_COUNT: u64 = 6_144;
const MIN_UNHASHED_WRITE_COUNT: u64 = 1_024;
const TARGET_HASHING_TIME_US: u64 = 50_000;

/// About twice what the default state cache holds.
const LARGE_STATE_ENTRY_COUNT: usize = 3_000_000;
/// On a large state, a leader writes one distinct key for this much of `fuel_per_slot`. Each key then
/// costs a page on disk, which the price of a write does not cover. The limit does not grow after a
/// missed slot, because the larger block would miss the next one (`journal/large-state.md`).
const REFILL_FUEL_PER_KEY: u64 = 75_000;

/// Returns the number of distinct written keys at which a child of `parent` is full.
pub(crate) fn compute_key_limit(parent: &ChainState) -> u64 {
    match parent.state.get_summary().entry_count {
        ..LARGE_STATE_ENTRY_COUNT => u64::MAX,
        _ => parent.epoch.parameters.fuel_per_slot / REFILL_FUEL_PER_KEY,
    }
}

/// Paces and bounds the steps of one block.
pub(super) struct BuildPolicy {
    interval: Duration,
    max_unhashed_write_count: u64,
    initial_usage: BlockUsage,
    key_limit: u64,
}

impl BuildPolicy {
    pub fn new(initial_usage: BlockUsage, key_limit: u64) -> Self {
        Self {
            initial_usage,
            key_limit,
            interval: INITIAL_INTERVAL,
            max_unhashed_write_count: INITIAL_UNHASHED_WRITE_COUNT,
        }
    }

    pub fn is_block_full(&self, usage: BlockUsage) -> bool {
        usage.written_key_count >= self.key_limit
    }

    /// Returns the largest used fraction of any of the block's budgets.
    pub fn compute_used_share(&self, usage: BlockUsage) -> f64 {
        let divide = |part: u64, whole: u64| part as f64 / whole.max(1) as f64;
        let initial = self.initial_usage;
        let remaining_share = divide(usage.remaining_fuel, initial.remaining_fuel)
            .min(divide(usage.remaining_bytes, initial.remaining_bytes));
        (1.0 - remaining_share).max(divide(usage.written_key_count, self.key_limit))
    }

    /// Returns when a step that starts at `now` stops executing and streams what it has.
    pub fn get_step_deadline(&self, now: Uptime) -> Uptime {
        now + MAX_STEP_TIME
    }

    /// Returns the time from a step that took `transaction_count` transactions and left none until
    /// the next step.
    ///
    /// Every chunk costs each node a signature check, several thread wake-ups and cold caches, so
    /// chunks should be few. Only the last one delays finality, so steps shorten toward the seal.
    pub fn compute_interval(
        &mut self,
        transaction_count: usize,
        time_until_seal: Duration,
    ) -> Duration {
        let proportional =
            self.interval * TARGET_TRANSACTION_COUNT / transaction_count.max(1) as u32;
        self.interval = proportional
            .min(self.interval * 2)
            .min(time_until_seal * 2 / 5)
            .clamp(MIN_INTERVAL, MAX_INTERVAL);
        self.interval
    }

    /// Returns whether `write_count` unhashed writes are too many to leave for the seal.
    ///
    /// A write to a row on disk costs far more to hash than to execute. Hashing such writes during
    /// the slot makes the block smaller instead of late.
    pub fn is_root_due(&self, write_count: u64) -> bool {
        write_count > self.max_unhashed_write_count
    }

    pub fn record_hashing(&mut self, write_count: u64, elapsed: Duration) {
        let elapsed_us = elapsed.as_micros().max(1) as u64;
        self.max_unhashed_write_count =
            (write_count * TARGET_HASHING_TIME_US / elapsed_us).max(MIN_UNHASHED_WRITE_COUNT);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn collect_intervals(transactions_per_ms: u128) -> Vec<Duration> {
        let (mut policy, mut remaining) = (
            BuildPolicy::new(BlockUsage::default(), u64::MAX),
            Duration::from_millis(470),
        );
        let mut intervals = vec![INITIAL_INTERVAL];
        while !remaining.is_zero() {
            let transaction_count = intervals.last().unwrap().as_millis() * transactions_per_ms;
            let interval = policy
                .compute_interval(transaction_count as usize, remaining)
                .min(remaining);
            remaining -= interval;
            intervals.push(interval);
        }
        intervals
    }

    #[test]
    fn light_load_takes_few_steps_and_ends_with_a_short_one() {
        for transactions_per_ms in [0, 4] {
            let intervals = collect_intervals(transactions_per_ms);
            assert!(intervals.len() <= 14, "{intervals:?}");
            assert!(*intervals.last().unwrap() <= MIN_INTERVAL);
        }
    }

    #[test]
    fn heavy_load_keeps_batches_at_the_target_size() {
        assert!(
            collect_intervals(20)
                .iter()
                .all(|interval| interval.as_millis() * 20 <= TARGET_TRANSACTION_COUNT.into())
        );
    }

    #[test]
    fn the_limit_of_unhashed_writes_follows_the_cost_of_a_write() {
        let mut policy = BuildPolicy::new(BlockUsage::default(), u64::MAX);
        for (elapsed_ms, expected_limit) in [(8, 50_000), (200, 2_000), (100_000, 1_024)] {
            policy.record_hashing(8_000, Duration::from_millis(elapsed_ms));
            assert!(!policy.is_root_due(expected_limit));
            assert!(policy.is_root_due(expected_limit + 1));
        }
    }
}
