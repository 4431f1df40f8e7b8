//! When a leader executes, hashes and seals, and which limit bound its block.

use std::time::Duration;

use meterchain_chain::BlockUsage;
use meterchain_types::get_slot;
use meterchain_types::timing::{
    BULK_FORWARDING_PAUSE, FORWARDING_LEAD, FORWARDING_PAUSE, MAX_BUILD_TIME, MAX_LATE_BUILD_TIME,
    MAX_PAUSE, MIN_BUILD_TIME, Now, SEAL_LAG, SLOT, STEP_TIME, Uptime, get_time_until_slot,
};

use crate::capacity::{Capacity, StorageBudget};
use crate::cost::{FUEL_PER_NS, MAX_LIGHT_COST_NS};
use crate::scheduler::Scheduler;

/// More than 2,000 `arcade` transactions make, so that a usual block is not hashed early in its slot.
const MAX_UNHASHED_WRITE_COUNT: usize = 6_144;
/// That limit rises with the time until the seal, up to this factor half a slot before it. More writes
/// share more of their paths, so each takes less time.
const MAX_EARLY_HASHING_FACTOR: f64 = 4.0;
/// Fewer writes are not worth a chunk.
const MIN_UNHASHED_WRITE_COUNT: usize = 512;

/// The part of a block's budgets that is not available yet a slot before the seal.
const MAX_WITHHELD_SHARE: f64 = 0.75;
/// The fuel that only the step at the seal may use, up to a quarter of the budget. A light run that
/// overshoots the pace can take half of it, and the rest is for the last arrivals.
const SEAL_FUEL: u64 = 2 * MAX_LIGHT_COST_NS * FUEL_PER_NS;

/// The slot of a block, and the times of its steps and its seal.
#[derive(Clone, Copy, Debug)]
pub struct Schedule {
    /// The block's slot.
    pub slot: u64,
    /// When the next step is due.
    pub next_step_time: Uptime,
    /// No step starts at or after this time.
    pub seal_time: Uptime,
    start_time: Uptime,
}

impl Schedule {
    /// Schedules the child of a block in `parent_slot` for the next slot boundary. A leader that
    /// starts shortly after a slot without a block fills that slot, whose transactions would
    /// otherwise wait for a second one.
    pub fn new(parent_slot: u64, now: Now) -> Self {
        let slot = parent_slot.max(get_slot(now.wall_us)) + 1;
        let is_filling =
            slot > parent_slot + 1 && get_time_until_slot(slot, now.wall_us) > 2 * MIN_BUILD_TIME;
        Self::for_slot(slot - u64::from(is_filling), now)
    }

    /// Schedules a block in `slot`, which may have ended.
    pub fn for_slot(slot: u64, now: Now) -> Self {
        let build_time = get_time_until_slot(slot, now.wall_us).min(MAX_BUILD_TIME);
        Self {
            slot,
            next_step_time: now.uptime,
            seal_time: now.uptime + build_time.max(MIN_BUILD_TIME),
            start_time: now.uptime,
        }
    }

    /// Returns the time until which a backlog postpones the seal, if a quorum answers in `round_trip`.
    ///
    /// The voters are idle for one round trip between two blocks. Building for two keeps that to a
    /// quarter of their time, however late the block has begun.
    pub fn get_latest_seal_time(&self, round_trip: Duration) -> Uptime {
        let build_time = (2 * round_trip).clamp(MAX_LATE_BUILD_TIME, SLOT);
        self.seal_time.max(self.start_time + build_time)
    }

    /// Returns whether the seal is due within a step, and a backlog may postpone it.
    pub fn can_postpone_seal(&self, now: Uptime, round_trip: Duration) -> bool {
        self.get_latest_seal_time(round_trip).min(now + STEP_TIME) > self.seal_time
    }

    /// Makes room for one more step.
    pub fn postpone_seal(&mut self, now: Uptime, round_trip: Duration) {
        let latest_time = self.get_latest_seal_time(round_trip);
        self.seal_time = (now + STEP_TIME).clamp(self.seal_time, latest_time);
    }
}

/// What kept a block from being larger.
#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum BlockLimit {
    /// The leader ran out of transactions shortly before the seal.
    Traffic,
    /// The leader executed until the seal.
    Execution,
    /// The leader waited for a quorum to replay.
    Replay,
    /// The leader waited for the links to a quorum.
    Link,
    /// The rate at which the leader or a quorum stores blocks.
    BlockLog,
    /// The rate at which the leader or a quorum stores changed state.
    Checkpoints,
    /// The budget of the validity rules.
    Budget,
}

/// Returns the part of a block's budgets that is available `time_until_seal` before its seal.
fn compute_released_share(time_until_seal: Duration) -> f64 {
    1.0 - MAX_WITHHELD_SHARE * time_until_seal.div_duration_f64(SLOT).min(1.0)
}

/// The fractions of a block's fuel, bytes, written keys and cold keys that one kind of entry has taken.
#[derive(Clone, Copy, Default)]
pub struct UsedShares([f64; 4]);

impl UsedShares {
    /// Returns whether any of them is above half of what is available `time_until_seal` before the seal.
    pub fn is_above_half(self, time_until_seal: Duration) -> bool {
        (self.0.iter()).any(|share| *share > compute_released_share(time_until_seal) / 2.0)
    }
}

/// The size at which a block is full, besides the validity rules' budget.
pub struct SizeLimits {
    initial_usage: BlockUsage,
    storage: StorageBudget,
    /// The fuel that must stay in the bucket.
    reserved_fuel: u64,
}

impl SizeLimits {
    /// Starts without limits. `initial_usage` is that of the empty block.
    pub fn new(initial_usage: BlockUsage) -> Self {
        Self {
            initial_usage,
            storage: StorageBudget::default(),
            reserved_fuel: 0,
        }
    }

    /// Takes the limits from the latest reports.
    pub fn update(&mut self, capacity: &Capacity) {
        self.storage = capacity.get_storage_budget();
    }

    /// Withholds the fuel that `scheduler` saves for a heavy run.
    pub fn reserve_fuel(&mut self, scheduler: &Scheduler, fuel_per_slot: u64) {
        self.reserved_fuel =
            scheduler.get_reserved_fuel(self.initial_usage.remaining_fuel, fuel_per_slot);
    }

    /// Returns the limit that a block at `usage` has reached.
    pub fn find_reached(&self, usage: BlockUsage) -> Option<BlockLimit> {
        match usage.written_key_count >= self.storage.key_count {
            true => Some(BlockLimit::Checkpoints),
            false => (self.get_used_bytes(usage) >= self.storage.byte_count)
                .then_some(BlockLimit::BlockLog),
        }
    }

    /// Returns the largest used fraction of any of the block's budgets.
    pub fn compute_used_share(&self, usage: BlockUsage) -> f64 {
        self.list_used_shares(usage).into_iter().fold(0.0, f64::max)
    }

    /// Returns whether a block that holds only scheduled calls at `usage` takes another optional one. The
    /// rules give them a quarter of their own budgets, and this applies that to the disks' too.
    pub fn admits_scheduled_call(&self, usage: BlockUsage) -> bool {
        self.compute_used_share(usage) < 0.25
    }

    /// Returns `shares` with what the block has used between `start` and `end`.
    pub fn add_shares(&self, shares: UsedShares, start: BlockUsage, end: BlockUsage) -> UsedShares {
        let (start, end) = (self.list_used_shares(start), self.list_used_shares(end));
        UsedShares(std::array::from_fn(|index| {
            shares.0[index] + end[index] - start[index]
        }))
    }

    fn list_used_shares(&self, usage: BlockUsage) -> [f64; 4] {
        let divide = |part: u64, whole: u64| part as f64 / whole.max(1) as f64;
        let initial = self.initial_usage;
        let byte_limit = initial.remaining_bytes.min(self.storage.byte_count);
        let used_fuel = initial.remaining_fuel - usage.remaining_fuel;
        [
            divide(used_fuel, initial.remaining_fuel - self.reserved_fuel),
            divide(self.get_used_bytes(usage), byte_limit),
            divide(usage.written_key_count, self.storage.key_count),
            1.0 - divide(usage.remaining_cold_keys, initial.remaining_cold_keys),
        ]
    }

    /// Returns whether a block at `usage` must wait for more of its budgets. They are released until
    /// the seal, because a group can fill one in a fraction of the slot, and lock out later arrivals.
    pub fn is_ahead_of_pace(&self, usage: BlockUsage, time_until_seal: Duration) -> bool {
        let seal_fuel = SEAL_FUEL.min((self.initial_usage.remaining_fuel - self.reserved_fuel) / 4);
        self.compute_used_share(usage) > compute_released_share(time_until_seal)
            || !time_until_seal.is_zero() && usage.remaining_fuel < self.reserved_fuel + seal_fuel
    }

    /// Returns the encoded size of the entries of a block at `usage`.
    pub fn get_used_bytes(&self, usage: BlockUsage) -> u64 {
        self.initial_usage.remaining_bytes - usage.remaining_bytes
    }
}

/// Returns the pause after a step that left no backlog. A new backlog ends it early.
///
/// Every chunk costs each node a signature check, several thread wake-ups and cold caches, so
/// chunks should be few. Only the last one delays finality, so pauses shorten toward the seal.
pub fn compute_pause(time_until_seal: Duration) -> Duration {
    (time_until_seal * 2 / 5).clamp(STEP_TIME, MAX_PAUSE)
}

/// Returns the pause between two messages that forward transactions, at the time `wall_us`.
///
/// Each message costs its recipient a packet, several wake-ups and a small batch of signatures.
/// Only the last ones that reach a block affect latency.
pub fn compute_forwarding_pause(wall_us: u64) -> Duration {
    let time_until_seal = get_time_until_slot(get_slot(wall_us) + 1, wall_us);
    match time_until_seal > FORWARDING_LEAD + BULK_FORWARDING_PAUSE {
        true => BULK_FORWARDING_PAUSE,
        false => FORWARDING_PAUSE,
    }
}

/// Decides when the writes so far are hashed in the background.
///
/// A write to a row on disk costs far more to hash than to execute. Hashing such writes during the
/// slot makes the block smaller instead of late.
pub struct HashingSchedule {
    max_write_count: usize,
    is_seal_near: bool,
}

impl Default for HashingSchedule {
    fn default() -> Self {
        Self {
            max_write_count: MAX_UNHASHED_WRITE_COUNT,
            is_seal_near: false,
        }
    }
}

impl HashingSchedule {
    /// Returns whether to hash `write_count` writes: when they are many, and once shortly before
    /// the seal, to leave it few.
    pub fn poll_hashing(&mut self, write_count: usize, time_until_seal: Duration) -> bool {
        let is_final =
            time_until_seal < SEAL_LAG && !std::mem::replace(&mut self.is_seal_near, true);
        let factor = (MAX_EARLY_HASHING_FACTOR * time_until_seal.div_duration_f64(SLOT / 2))
            .clamp(1.0, MAX_EARLY_HASHING_FACTOR);
        !time_until_seal.is_zero()
            && (write_count as f64 > self.max_write_count as f64 * factor
                || is_final && write_count > MIN_UNHASHED_WRITE_COUNT)
    }

    /// Takes the time for which the leader had to wait until the previous hashing had finished.
    pub fn record_wait(&mut self, elapsed: Duration) {
        if elapsed > SEAL_LAG / 2 {
            self.max_write_count = (self.max_write_count / 2).max(MIN_UNHASHED_WRITE_COUNT);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn light_load_takes_few_steps_and_ends_with_a_short_one() {
        let (mut remaining, mut pauses) = (Duration::from_millis(470), Vec::new());
        while !remaining.is_zero() {
            pauses.push(compute_pause(remaining).min(remaining));
            remaining -= *pauses.last().unwrap();
        }
        assert!(
            pauses.len() <= 12 && *pauses.last().unwrap() <= STEP_TIME,
            "{pauses:?}"
        );
    }

    #[test]
    fn forwarding_is_prompt_before_the_seal() {
        let pauses = [10, 310, 330, 499]
            .map(|ms| compute_forwarding_pause(7_000_000 + ms * 1_000).as_millis());
        assert_eq!(pauses, [32, 32, 3, 3]);
    }

    #[test]
    fn budget_of_bytes_is_released_until_the_seal() {
        let create_usage = |used_bytes: u64| BlockUsage {
            remaining_fuel: 1,
            remaining_bytes: 1_000_000 - used_bytes,
            remaining_cold_keys: 1,
            written_key_count: 0,
            unhashed_write_count: 0,
        };
        let limits = SizeLimits::new(create_usage(0));
        assert!(limits.is_ahead_of_pace(create_usage(500_000), SLOT));
        assert!(!limits.is_ahead_of_pace(create_usage(500_000), SLOT / 2));
    }

    /// Returns the limits of a block whose disks take 1,000 keys, and its usage after `key_count` of them.
    fn create_storage_limits() -> (SizeLimits, impl Fn(u64) -> BlockUsage) {
        let create_usage = |key_count| BlockUsage {
            remaining_fuel: 1 << 30,
            remaining_bytes: 1 << 30,
            remaining_cold_keys: 1 << 30,
            written_key_count: key_count,
            unhashed_write_count: 0,
        };
        let mut limits = SizeLimits::new(create_usage(0));
        limits.storage.key_count = 1_000;
        (limits, create_usage)
    }

    #[test]
    fn optional_scheduled_calls_get_a_quarter_of_the_storage_budget() {
        let (limits, create_usage) = create_storage_limits();
        assert!(limits.admits_scheduled_call(create_usage(249)));
        assert!(!limits.admits_scheduled_call(create_usage(250)));
    }

    #[test]
    fn one_kind_of_entry_gets_half_of_each_released_budget() {
        let (limits, create_usage) = create_storage_limits();
        let shares = limits.add_shares(UsedShares::default(), create_usage(300), create_usage(400));
        assert!(!shares.is_above_half(SLOT));
        let shares = limits.add_shares(shares, create_usage(500), create_usage(600));
        assert!(shares.is_above_half(SLOT) && !shares.is_above_half(SLOT / 2));
        let shares = limits.add_shares(shares, create_usage(600), create_usage(910));
        assert!(shares.is_above_half(Duration::ZERO));
    }

    #[test]
    fn writes_are_hashed_when_many_and_once_before_the_seal() {
        let mut schedule = HashingSchedule::default();
        let results = [
            (24_000, 400),
            (25_000, 400),
            (7_000, 200),
            (7_000, 60),
            (4_000, 35),
            (4_000, 20),
            (7_000, 0),
        ]
        .map(|(write_count, ms)| schedule.poll_hashing(write_count, Duration::from_millis(ms)));
        assert_eq!(results, [false, true, false, true, true, false, false]);
        schedule.record_wait(SEAL_LAG);
        assert!(schedule.poll_hashing(4_000, Duration::from_millis(10)));
    }
}
