//! Every choice that the validity rules leave to a leader, except which transactions it takes.

use std::collections::VecDeque;
use std::time::Duration;

use meterchain_chain::BlockUsage;

use crate::StorageBudget;
use crate::stream::StepAllowance;
use crate::timer::Uptime;

/// A leader that has not replayed the parent after this long declines its turn, which leaves the
/// next leader most of the slot.
pub(super) const PARENT_TIMEOUT: Duration = Duration::from_millis(100);
/// A leader whose clock is behind seals after this long, before the voters time out.
pub(super) const MAX_BUILD_TIME: Duration = Duration::from_millis(600);
/// After a skipped view, a leader needs this long to receive the waiting transactions.
pub(super) const MIN_RECOVERY_TIME: Duration = Duration::from_millis(50);
/// It then keeps building while they last, for up to this long in all.
pub(super) const MAX_RECOVERY_TIME: Duration = Duration::from_millis(220);
/// Voters get a draft's chunks all at once and must catch up with the leader before the seal.
pub(super) const MAX_DRAFT_TIME: Duration = Duration::from_millis(100);
/// How often a leader checks whether the quorum has caught up with its stream, or a backlog has formed.
pub(super) const POLL_INTERVAL: Duration = Duration::from_millis(2);

const INITIAL_INTERVAL: Duration = Duration::from_millis(15);
pub(super) const MIN_INTERVAL: Duration = Duration::from_millis(8);
const MAX_INTERVAL: Duration = Duration::from_millis(80);
/// The batch size that the interval adapts to. It stays below a producer's initial credit.
const TARGET_TRANSACTION_COUNT: u32 = 320;
/// A step executes for at most this long. Voters that could start only after a whole slow batch
/// would time out, and so would those of every later leader with the same transactions.
const MAX_STEP_TIME: Duration = Duration::from_millis(25);

/// Voters replay the last step after the seal, so steps under a backlog shorten to this.
const MIN_STEP_TIME: Duration = Duration::from_millis(4);

/// More than 2,000 `arcade` transactions make, so that a usual block is not hashed early in its slot.
const MAX_UNHASHED_WRITE_COUNT: u64 = 6_144;
/// Fewer writes are not worth a chunk.
const MIN_UNHASHED_WRITE_COUNT: u64 = 512;
/// The time before the seal in which the writes so far are hashed once more, to leave it few.
const FINAL_HASHING_LEAD: Duration = Duration::from_millis(40);
/// A leader that waits this long for the previous hashing halves its limit of unhashed writes.
const MAX_HASHING_WAIT: Duration = Duration::from_millis(20);

/// Where a step stops executing and streams what it has.
#[derive(Clone, Copy)]
pub(super) struct StepLimit {
    deadline: Uptime,
    remaining_bytes: u64,
}

impl StepLimit {
    pub fn is_reached(&self, now: Uptime, usage: BlockUsage) -> bool {
        now >= self.deadline || usage.remaining_bytes < self.remaining_bytes
    }
}

/// The sizes of the latest final blocks.
#[derive(Default)]
pub(crate) struct RecentBlockSizes(VecDeque<usize>);

impl RecentBlockSizes {
    const BLOCK_COUNT: usize = 21;

    pub fn record_block(&mut self, entry_count: usize) {
        self.0.truncate(Self::BLOCK_COUNT - 1);
        self.0.push_front(entry_count);
    }

    /// Returns whether a leader was too slow for the traffic: it left `backlog_count` transactions
    /// waiting, although most recent blocks held far more than its `entry_count`.
    ///
    /// Such a block is on time, so no voter objects, yet what it leaves out waits for a second slot.
    pub fn is_block_small(&self, entry_count: usize, backlog_count: usize) -> bool {
        let mut counts = Vec::from(self.0.clone());
        counts.sort_unstable();
        let typical_count = counts.get(counts.len() / 2).copied().unwrap_or(0);
        4 * entry_count < 3 * typical_count && 4 * backlog_count > typical_count
    }
}

/// Paces and bounds the steps of one block.
pub(super) struct BuildPolicy {
    interval: Duration,
    max_unhashed_write_count: u64,
    is_seal_near: bool,
    initial_usage: BlockUsage,
    storage: StorageBudget,
}

impl BuildPolicy {
    pub fn new(initial_usage: BlockUsage, storage: StorageBudget) -> Self {
        Self {
            initial_usage,
            storage,
            interval: INITIAL_INTERVAL,
            max_unhashed_write_count: MAX_UNHASHED_WRITE_COUNT,
            is_seal_near: false,
        }
    }

    pub fn is_block_full(&self, usage: BlockUsage) -> bool {
        usage.written_key_count >= self.storage.key_count
            || self.get_used_bytes(usage) >= self.storage.byte_count
    }

    /// Returns the largest used fraction of any of the block's budgets.
    pub fn compute_used_share(&self, usage: BlockUsage) -> f64 {
        let divide = |part: u64, whole: u64| part as f64 / whole.max(1) as f64;
        let initial = self.initial_usage;
        let byte_limit = initial.remaining_bytes.min(self.storage.byte_count);
        (1.0 - divide(usage.remaining_fuel, initial.remaining_fuel))
            .max(divide(self.get_used_bytes(usage), byte_limit))
            .max(divide(usage.written_key_count, self.storage.key_count))
    }

    fn get_used_bytes(&self, usage: BlockUsage) -> u64 {
        self.initial_usage.remaining_bytes - usage.remaining_bytes
    }

    /// Returns where a step that starts at `now`, with the block at `usage`, ends.
    pub fn plan_step(
        &self,
        now: Uptime,
        seal_time: Uptime,
        usage: BlockUsage,
        allowance: StepAllowance,
    ) -> StepLimit {
        let step_time = (seal_time.saturating_sub(now) / 3).clamp(MIN_STEP_TIME, MAX_STEP_TIME);
        StepLimit {
            deadline: now + allowance.time.min(step_time),
            remaining_bytes: usage.remaining_bytes.saturating_sub(allowance.byte_count),
        }
    }

    /// Keeps the next pause short, since a backlog can run out for a moment while more is in transit.
    pub fn record_backlog(&mut self) {
        self.interval = MIN_INTERVAL / 2;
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

    /// Returns whether to start hashing `write_count` unhashed writes in the background.
    ///
    /// A write to a row on disk costs far more to hash than to execute. Hashing such writes during
    /// the slot makes the block smaller instead of late.
    pub fn poll_hashing(&mut self, write_count: u64, time_until_seal: Duration) -> bool {
        let is_final = time_until_seal <= FINAL_HASHING_LEAD
            && !std::mem::replace(&mut self.is_seal_near, true);
        !time_until_seal.is_zero()
            && (write_count > self.max_unhashed_write_count
                || is_final && write_count > MIN_UNHASHED_WRITE_COUNT)
    }

    /// Takes the time for which the leader had to wait until the previous hashing had finished.
    pub fn record_hashing_wait(&mut self, elapsed: Duration) {
        if elapsed > MAX_HASHING_WAIT {
            self.max_unhashed_write_count =
                (self.max_unhashed_write_count / 2).max(MIN_UNHASHED_WRITE_COUNT);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn block_is_small_only_below_the_median_and_with_a_backlog() {
        let mut sizes = RecentBlockSizes::default();
        assert!(!sizes.is_block_small(0, 5_000));
        (0..21).for_each(|index| sizes.record_block(if index < 6 { 50_000 } else { 2_000 }));
        assert!(sizes.is_block_small(1_000, 1_000));
        assert!(!sizes.is_block_small(1_000, 20));
        assert!(!sizes.is_block_small(1_900, 50_000));
    }

    fn collect_intervals(transactions_per_ms: u128) -> Vec<Duration> {
        let (mut policy, mut remaining) = (
            BuildPolicy::new(BlockUsage::default(), StorageBudget::default()),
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
    fn writes_are_hashed_when_many_and_once_before_the_seal() {
        let mut policy = BuildPolicy::new(BlockUsage::default(), StorageBudget::default());
        let results = [
            (4_000, 300),
            (7_000, 200),
            (4_000, 35),
            (4_000, 20),
            (7_000, 0),
        ]
        .map(|(write_count, ms)| policy.poll_hashing(write_count, Duration::from_millis(ms)));
        assert_eq!(results, [false, true, true, false, false]);
        policy.record_hashing_wait(2 * MAX_HASHING_WAIT);
        assert!(policy.poll_hashing(4_000, Duration::from_millis(10)));
    }
}
