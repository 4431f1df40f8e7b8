//! Refuses what blocks would not take within a few seconds.
//!
//! Nothing is refused until transactions are *late*: three to seven blocks have passed them over, fewer
//! the more the arrivals exceed what blocks usually take, and no missed slots explain the backlog. Their senders then get a *window*, a multiple of what recent blocks
//! took from them. If many senders are late, the whole pool gets one too, of
//! which a sender may fill less the more it has sent lately.

#[cfg(test)]
mod tests;

use std::time::Duration;

use ahash::HashMap;
use meterchain_types::timing::SLOT;
use meterchain_types::{Name, Refusal};

/// A transaction is overdue if the block this many slots after its first possible one lacks it.
const LATE_SLOT_COUNT: u64 = 2;
/// A sender may have this many blocks of service pending, besides those that are not final yet.
const SENDER_WINDOW_BLOCKS: u64 = 2;
/// The same for the pool, for a sender who has sent much and for one who has sent nothing.
const MIN_POOL_WINDOW_BLOCKS: f64 = 0.5;
const MAX_POOL_WINDOW_BLOCKS: f64 = 3.0;
/// The bounds of a sender's smallest window. The lower one lets a call pass another that is held back.
const MIN_SENDER_WINDOWS: (u64, u64) = (2, 8);
/// Within those bounds, the smallest windows together hold this many blocks.
const SHARED_WINDOW_BLOCKS: u64 = 4;
/// A smaller block counts as this many transactions, since it may only show a lack of traffic.
const MIN_BLOCK_COUNT: u64 = 16;
const MIN_POOL_WINDOW: u64 = 1_024;
/// With fewer late senders, their own windows bound the backlog.
const MIN_LATE_SENDER_COUNT: usize = 16;
/// Late transactions count as a backlog as far as this many blocks like the last one would take them.
const DRAIN_BLOCK_COUNT: usize = 32;
/// Dearer calls have a limited share of a block, so their backlog is no sign that blocks are full.
const MAX_CHEAP_CPU_US: u64 = 1_000;
/// Leaders give overdue transactions at least the inverse of this as their share.
const MAX_LATE_FACTOR: f64 = 3.0;
/// A sender's admissions count for one to two periods of this many slots.
const USAGE_PERIOD_SLOTS: u64 = 8;
/// A window ends after this many blocks without a sign of overload.
const WINDOW_LIFETIME_BLOCKS: u8 = 8;
/// The blocks that a new transaction may be expected to wait for before the pending ones are late.
const MAX_WAIT_BLOCKS: u64 = 7;
/// A missed slot explains a backlog of this many blocks, since the next ones are small and
/// players move between nodes.
const BLOCKS_PER_MISSED_SLOT: f64 = 2.0;
/// What remains of that allowance after each block while it is in use, and at other times.
const PAUSE_DECAYS: [f64; 2] = [63.0 / 64.0, 15.0 / 16.0];
/// The senders' windows end at once after this many blocks that had room for everything.
const SPARE_BLOCK_COUNT: u64 = 3;
const MAX_RETRY_DELAY: Duration = Duration::from_secs(5);

/// How much of a sender's or the pool's transactions recent blocks took.
#[derive(Clone, Copy, Default)]
struct Window {
    /// Follows an increase at once, and a decrease over several blocks.
    count_per_block: u64,
    remaining_blocks: u8,
}

impl Window {
    fn record_block(&mut self, included_count: u64, is_overloaded: bool) {
        self.count_per_block = included_count.max((included_count + 3 * self.count_per_block) / 4);
        self.remaining_blocks = match is_overloaded {
            true => WINDOW_LIFETIME_BLOCKS,
            false => self.remaining_blocks.saturating_sub(1),
        };
    }
}

/// Compares the arrivals with what blocks usually take. A few small blocks leave a backlog like a
/// flood does, but only a flood raises the arrivals.
#[derive(Default)]
struct Load {
    /// The first slot of the `arrival_count` transactions that are not in the mean yet.
    arrival_slot: u64,
    arrival_count: u64,
    /// Short means, so that a flood shows within two slots.
    arrivals_per_slot: f64,
    /// Long means, so that a few small blocks hardly lower it.
    inclusions_per_block: f64,
}

impl Load {
    fn advance_arrival_slot(&mut self, slot: u64) {
        if slot > self.arrival_slot {
            let slot_count = (slot - std::mem::replace(&mut self.arrival_slot, slot)) as f64;
            let count_per_slot = std::mem::take(&mut self.arrival_count) as f64 / slot_count;
            self.arrivals_per_slot = self.arrivals_per_slot.midpoint(count_per_slot);
        }
    }

    /// Takes a final block's count. Returns the age in blocks of the oldest transaction at which a
    /// new one would wait for [`MAX_WAIT_BLOCKS`].
    fn record_block(&mut self, included_count: f64) -> u64 {
        self.inclusions_per_block += (included_count - self.inclusions_per_block) / 16.0;
        let service = included_count.max(self.inclusions_per_block);
        let share = (service / self.arrivals_per_slot.max(1.0)).min(1.0);
        (MAX_WAIT_BLOCKS as f64 * share) as u64
    }
}

/// An entry of the pool that a final block has included.
#[derive(Clone, Copy)]
pub(crate) struct Inclusion {
    pub sender: Name,
    pub first_slot: u64,
    /// Its bill.
    pub cpu_us: u64,
}

#[derive(Default)]
pub(crate) struct AdmissionControl {
    final_slot: u64,
    /// The next slot by this node's clock.
    clock_slot: u64,
    /// The extra slots that a transaction needs for its way to a leader.
    path_slots: u64,
    /// The backlog that recent missed slots explain. Up to that size no transaction is late, since
    /// the fair order makes a busy sender wait for longer than the pause.
    pause_count: f64,
    /// The consecutive blocks that have left no transaction which had a whole slot to reach them.
    spare_block_count: u64,
    /// The pending transactions after the last block.
    pool_count: u64,
    load: Load,
    /// The slots between overdue and late.
    grace_slots: u64,
    senders: HashMap<Name, Window>,
    pool: Window,
    /// The admissions under the pool's window, in this period and the previous one.
    usage_counts: [HashMap<Name, u64>; 2],
    /// The late transactions after the last block, and what they count as in the pool's window.
    late_count: u64,
    late_weight: u64,
    /// How many more transactions may pass the pool's window before the next block.
    reserve_count: u64,
}

impl AdmissionControl {
    pub fn new(final_slot: u64) -> Self {
        Self {
            final_slot,
            ..Self::default()
        }
    }

    pub fn get_clock_slot(&self) -> u64 {
        self.clock_slot
    }

    pub fn set_clock_slot(&mut self, slot: u64) {
        self.clock_slot = slot;
        self.load.advance_arrival_slot(self.get_first_slot());
    }

    /// Counts a new entry of the pool, from a client or another node.
    pub fn record_arrival(&mut self) {
        self.load.arrival_count += 1;
    }

    pub fn set_path_delay(&mut self, round_trip: Duration) {
        self.path_slots = (round_trip * 3 / 2).div_duration_f64(SLOT) as u64;
    }

    /// Returns the first slot whose block can hold a transaction that arrives now.
    pub fn get_first_slot(&self) -> u64 {
        self.clock_slot.max(self.final_slot + 1)
    }

    /// Returns whether a pending transaction with `first_slot` is overdue: late, unless
    /// a pause explains its wait. Leaders give those a share in the order of arrival.
    pub fn is_overdue(&self, first_slot: u64) -> bool {
        first_slot + LATE_SLOT_COUNT + self.path_slots <= self.final_slot
    }

    /// Returns whether a transaction with `first_slot` is late if the last final block lacks it.
    pub fn is_late(&self, first_slot: u64) -> bool {
        self.pool_count as f64 >= self.pause_count && self.is_overdue(first_slot + self.grace_slots)
    }

    /// Returns the blocks that a pending transaction waits for on an idle chain.
    fn count_transit_blocks(&self) -> u64 {
        (self.get_first_slot() - self.final_slot).saturating_add(self.path_slots)
    }

    fn compute_sender_limit(&self, window: &Window) -> u64 {
        let block_count = SENDER_WINDOW_BLOCKS + self.count_transit_blocks();
        let shared_count = SHARED_WINDOW_BLOCKS * self.pool.count_per_block.max(MIN_BLOCK_COUNT);
        let min_limit = (shared_count / self.senders.len().max(1) as u64)
            .clamp(MIN_SENDER_WINDOWS.0, MIN_SENDER_WINDOWS.1);
        min_limit.max(window.count_per_block.saturating_mul(block_count))
    }

    /// Returns the pool's window for a sender with `usage_count` recent admissions.
    fn compute_pool_limit(&self, usage_count: u64) -> u64 {
        let range = MAX_POOL_WINDOW_BLOCKS - MIN_POOL_WINDOW_BLOCKS;
        let block_count = self.count_transit_blocks() as f64
            + MIN_POOL_WINDOW_BLOCKS
            + range / (usage_count as f64 + 1.0).powi(2);
        let limit = MIN_POOL_WINDOW.max((self.pool.count_per_block as f64 * block_count) as u64);
        limit
            .saturating_add(self.late_count)
            .saturating_sub(self.late_weight)
    }

    fn get_usage_count(&self, sender: &Name) -> u64 {
        self.usage_counts
            .iter()
            .filter_map(|counts| counts.get(sender))
            .sum()
    }

    /// Returns how many of `pool_count` pending transactions must leave before one of `sender` may enter.
    fn count_pool_excess(&self, sender: &Name, pool_count: u64) -> u64 {
        match self.pool.remaining_blocks {
            0 => 0,
            _ => (pool_count + 1)
                .saturating_sub(self.compute_pool_limit(self.get_usage_count(sender))),
        }
    }

    /// The same for the `sender_count` transactions of `sender`.
    fn count_sender_excess(&self, sender: &Name, sender_count: u64) -> u64 {
        (self.senders.get(sender)).map_or(0, |window| {
            (sender_count + 1).saturating_sub(self.compute_sender_limit(window))
        })
    }

    /// Returns whether [`Self::check_admission`] can fail.
    pub fn has_windows(&self) -> bool {
        !self.senders.is_empty() || self.pool.remaining_blocks > 0
    }

    /// Checks a transaction of `sender`, who has `sender_count` of `pool_count` pending ones.
    pub fn check_admission(
        &self,
        sender: &Name,
        sender_count: u64,
        pool_count: u64,
    ) -> Result<(), Refusal> {
        if self.count_sender_excess(sender, sender_count) > 0 {
            return Err(Refusal::PendingLimit { account: *sender });
        }
        // Senders with nothing pending keep a part of a full window, so that no group can close it.
        let may_use_reserve =
            self.reserve_count > 0 && sender_count == 0 && self.get_usage_count(sender) == 0;
        match self.count_pool_excess(sender, pool_count) == 0 || may_use_reserve {
            true => Ok(()),
            false => Err(Refusal::MempoolFull {}),
        }
    }

    /// Records an admission that has passed [`Self::check_admission`] with these counts. A window
    /// lasts while it is filled.
    pub fn record_admission(&mut self, sender: Name, sender_count: u64, pool_count: u64) {
        if self.count_sender_excess(&sender, sender_count + 1) > 0 {
            (self.senders.entry(sender).or_default()).remaining_blocks = WINDOW_LIFETIME_BLOCKS;
        }
        if self.pool.remaining_blocks == 0 {
            return;
        }
        if pool_count + 1 >= self.compute_pool_limit(u64::MAX) {
            self.pool.remaining_blocks = WINDOW_LIFETIME_BLOCKS;
        }
        if self.count_pool_excess(&sender, pool_count) > 0 {
            self.reserve_count = self.reserve_count.saturating_sub(1);
        }
        *self.usage_counts[0].entry(sender).or_default() += 1;
    }

    /// Returns when blocks will have made room for a transaction of `sender`.
    pub fn compute_retry_delay(
        &self,
        sender: &Name,
        sender_count: u64,
        pool_count: u64,
    ) -> Duration {
        let sender_rate = self
            .senders
            .get(sender)
            .map_or(0, |window| window.count_per_block);
        let block_count = (self
            .count_sender_excess(sender, sender_count)
            .div_ceil(sender_rate.max(1)))
        .max(
            self.count_pool_excess(sender, pool_count)
                .div_ceil(self.pool.count_per_block.max(1)),
        );
        (SLOT.saturating_mul(block_count.try_into().unwrap_or(u32::MAX)))
            .clamp(SLOT, MAX_RETRY_DELAY)
    }

    /// Moves to the final block of `slot`, before which `pool_count` transactions were pending.
    /// `oldest_slot` is the first slot of the oldest.
    pub fn advance_slot(&mut self, slot: u64, pool_count: u64, oldest_slot: Option<u64>) {
        let is_in_use = !self.has_windows() && 4.0 * pool_count as f64 >= self.pause_count;
        self.pause_count *= PAUSE_DECAYS[usize::from(!is_in_use)];
        let wait_slots = slot.saturating_sub(oldest_slot.unwrap_or(slot));
        let missed_count = wait_slots.min(slot.saturating_sub(self.final_slot + 1));
        let count_per_slot =
            (self.pool.count_per_block as f64).max(pool_count as f64 / (wait_slots + 1) as f64);
        self.pause_count += BLOCKS_PER_MISSED_SLOT * missed_count as f64 * count_per_slot;
        if slot / USAGE_PERIOD_SLOTS != self.final_slot / USAGE_PERIOD_SLOTS {
            self.usage_counts[1] = std::mem::take(&mut self.usage_counts[0]);
        }
        self.final_slot = slot;
        self.load.advance_arrival_slot(self.get_first_slot());
    }

    /// Takes the same two values after that block, and how many transactions it included.
    /// [`Self::update_windows`] must follow.
    pub fn record_pool(
        &mut self,
        pool_count: u64,
        oldest_slot: Option<u64>,
        included_count: usize,
    ) {
        self.spare_block_count =
            match oldest_slot.is_some_and(|slot| slot + self.path_slots < self.final_slot) {
                true => 0,
                false => self.spare_block_count + 1,
            };
        if self.spare_block_count >= SPARE_BLOCK_COUNT {
            self.senders.clear();
        }
        self.pool_count = pool_count;
        let late_block_count = self.load.record_block(included_count as f64);
        // A window hides the arrivals that it refuses.
        self.grace_slots = match self.has_windows() {
            true => 0,
            false => late_block_count.saturating_sub(LATE_SLOT_COUNT + 1),
        };
    }

    /// Takes what the last final block included, and the sender of each late transaction that it left.
    pub fn update_windows(&mut self, inclusions: &[Inclusion], late_senders: &[Name]) {
        // For each sender with a window: whether it is late, and its included transactions.
        let mut records: HashMap<Name, (bool, u64)> =
            HashMap::from_iter(late_senders.iter().map(|sender| (*sender, (true, 0))));
        let late_sender_count = records.len();
        for sender in self.senders.keys() {
            records.entry(*sender).or_default();
        }
        for inclusion in inclusions {
            // Counting overdue ones would let a backlog sustain its own window.
            if let Some((_, included_count)) = records.get_mut(&inclusion.sender) {
                *included_count += u64::from(!self.is_overdue(inclusion.first_slot));
            }
        }
        for (sender, (is_late, included_count)) in records {
            (self.senders.entry(sender).or_default()).record_block(included_count, is_late);
        }
        self.senders.retain(|_, window| window.remaining_blocks > 0);

        let late_inclusions = inclusions.iter().filter(|inclusion| {
            inclusion.cpu_us < MAX_CHEAP_CPU_US && self.is_late(inclusion.first_slot)
        });
        let late_included_count = late_inclusions.count();
        // What blocks do not drain, such as a group's slow calls, is no reason to refuse others.
        // The rest counts more the smaller its share of a block is.
        let draining_count = DRAIN_BLOCK_COUNT * late_included_count;
        let factor = (inclusions.len() as f64 / late_included_count as f64).min(MAX_LATE_FACTOR);
        self.late_count = late_senders.len() as u64;
        self.late_weight = (late_senders.len().min(draining_count) as f64 * factor) as u64;
        let is_overloaded =
            late_sender_count >= MIN_LATE_SENDER_COUNT && draining_count >= inclusions.len().max(1);
        self.pool
            .record_block(inclusions.len() as u64, is_overloaded);
        self.reserve_count = (MIN_POOL_WINDOW / 4).max(self.pool.count_per_block / 4);
        if self.has_windows() {
            let pool_limit = (self.pool.remaining_blocks > 0).then(|| self.compute_pool_limit(0));
            tracing::debug!(
                included_count = inclusions.len(),
                late_included_count,
                self.pool_count,
                self.late_count,
                sender_window_count = self.senders.len(),
                ?pool_limit,
                "limited the admissions"
            );
        }
    }
}
