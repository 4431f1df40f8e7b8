//! Refuses what blocks would not take within a few seconds.
//!
//! A queue is *overloaded* if it holds more than [`MAX_BACKLOG_SLOTS`] slots are known to have room
//! for, besides what missed slots and small blocks have left. Nothing is refused until then. The
//! senders of its overdue transactions then get a *window*, a multiple of what recent blocks took
//! from them. If they are many, the whole pool gets one too, of which a sender may fill less the
//! more it has sent lately. All ages are in final blocks, so no clock is read.

mod backlog_meter;
#[cfg(test)]
mod tests;

use std::time::Duration;

use ahash::HashMap;
use meterchain_types::timing::SLOT;
use meterchain_types::{Name, Refusal};

use self::backlog_meter::BacklogMeter;

/// A transaction is overdue if the block this many slots after its first possible one lacks it.
const OVERDUE_SLOT_COUNT: u64 = 2;
/// With the way to the leader and back, a longer backlog would wait for about five seconds.
const MAX_BACKLOG_SLOTS: f64 = 5.0;
/// A chain that keeps missing slots has nearly this many blocks pending although it has room.
const MIN_BACKLOG_BLOCKS: f64 = 3.0;
/// A sender may have this many blocks of service pending.
const SENDER_WINDOW_BLOCKS: u64 = 3;
/// The same for the pool, for a sender who has sent much and for one who has sent nothing.
const MIN_POOL_WINDOW_BLOCKS: f64 = 1.5;
const MAX_POOL_WINDOW_BLOCKS: f64 = 4.0;
/// The pool may also hold what is on its way through a block, up to this many blocks.
const MAX_TRANSIT_BLOCKS: u64 = 2;
/// The bounds of a sender's smallest window. The lower one lets a call pass another that is held back.
const MIN_SENDER_WINDOWS: (u64, u64) = (2, 8);
/// Within those bounds, the smallest windows together hold this many blocks.
const SHARED_WINDOW_BLOCKS: u64 = 4;
/// A smaller block counts as this many transactions, since it may only show a lack of traffic.
const MIN_BLOCK_COUNT: u64 = 16;
/// The same for the windows of all pools together, so that a group cannot close a quiet node.
const MIN_CHAIN_BLOCK_COUNT: f64 = 256.0;
/// With fewer overdue senders, their own windows bound the backlog.
const MIN_OVERDUE_SENDER_COUNT: usize = 16;
/// Overdue transactions count as a backlog as far as this many blocks like the last one would take them.
const DRAIN_BLOCK_COUNT: usize = 32;
/// Dearer calls have a limited share of a block, so their backlog is no sign that blocks are full.
pub(crate) const MAX_CHEAP_CPU_US: u64 = 1_000;
/// Overdue transactions are dearer than the rest, but have about the inverse of this share of a block's.
const MAX_OVERDUE_FACTOR: f64 = 3.0;
/// A sender's admissions count for one to two periods of this many slots.
const USAGE_PERIOD_SLOTS: u64 = 8;
/// A window ends after this many blocks without a sign of overload.
const WINDOW_LIFETIME_BLOCKS: u8 = 8;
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

/// An entry of the pool that a final block has included.
#[derive(Clone, Copy)]
pub(crate) struct Inclusion {
    pub sender: Name,
    pub sequence: u64,
    pub first_slot: u64,
    /// Its bill.
    pub cpu_us: u64,
    pub fuel: u64,
    /// Rejections have a limited share of a block too.
    pub is_rejected: bool,
}

/// A light entry that a final block has left in the pool.
#[derive(Clone, Copy)]
pub(crate) struct Leftover {
    pub sender: Name,
    pub first_slot: u64,
    /// The mean of its action at its admission, if that was known.
    pub expected_fuel: Option<u32>,
}

/// What a final block means for the pool.
pub(crate) struct BlockSummary<'a> {
    /// That of all its entries, also those of other nodes.
    pub total_fuel: u64,
    pub inclusions: &'a [Inclusion],
    /// The overdue leftovers, oldest first.
    pub overdue: &'a [Leftover],
    /// The [`Leftover::expected_fuel`] of the others.
    pub timely_fuels: &'a [Option<u32>],
    /// The leftovers that arrived after every inclusion, and so probably after the seal.
    pub transit_count: u64,
}

/// One sender's part of a [`BlockSummary`].
#[derive(Default)]
struct SenderSummary {
    included_count: u64,
    /// Those that were not overdue.
    timely_count: u64,
    overdue_count: u64,
    max_wait_slots: u64,
}

#[derive(Default)]
pub(crate) struct AdmissionControl {
    final_slot: u64,
    /// The slots from the last final block's parent to that block.
    elapsed_slots: u64,
    /// The extra slots that a transaction needs for its way to a leader.
    path_slots: u64,
    /// The same because blocks usually miss slots.
    pace_slots: u64,
    meter: BacklogMeter,
    senders: HashMap<Name, Window>,
    pool: Window,
    /// The transactions that count as one block in the pool's window.
    pool_block_count: u64,
    transit_count: u64,
    /// The admissions under the pool's window, in this period and the previous one.
    usage_counts: [HashMap<Name, u64>; 2],
    /// The overdue transactions after the last block, and what they count as in the pool's window.
    overdue_count: u64,
    overdue_weight: u64,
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

    pub fn set_path_delay(&mut self, round_trip: Duration) {
        self.path_slots = (round_trip * 3 / 2).div_duration_f64(SLOT) as u64;
    }

    /// Returns the first slot whose block can hold a transaction that arrives now.
    pub fn get_first_slot(&self) -> u64 {
        self.final_slot + 1
    }

    /// Returns whether a pending transaction with `first_slot` is overdue. Leaders give those a
    /// share in the order of arrival.
    pub fn is_overdue(&self, first_slot: u64) -> bool {
        first_slot + OVERDUE_SLOT_COUNT + self.path_slots + self.pace_slots <= self.final_slot
    }

    fn compute_sender_limit(&self, window: &Window) -> u64 {
        let block_count = SENDER_WINDOW_BLOCKS + self.path_slots;
        let shared_count = SHARED_WINDOW_BLOCKS * self.pool.count_per_block.max(MIN_BLOCK_COUNT);
        let min_limit = (shared_count / self.senders.len().max(1) as u64)
            .clamp(MIN_SENDER_WINDOWS.0, MIN_SENDER_WINDOWS.1);
        min_limit.max(window.count_per_block.saturating_mul(block_count))
    }

    /// Returns the pool's window for a sender with `usage_count` recent admissions.
    fn compute_pool_limit(&self, usage_count: u64) -> u64 {
        let range = MAX_POOL_WINDOW_BLOCKS - MIN_POOL_WINDOW_BLOCKS;
        let block_count = self.path_slots as f64
            + MIN_POOL_WINDOW_BLOCKS
            + range / (usage_count as f64 + 1.0).powi(2);
        let limit = (self.pool_block_count as f64 * block_count) as u64;
        limit
            .saturating_add(self.transit_count + self.overdue_count)
            .saturating_sub(self.overdue_weight)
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

    /// Moves to the final block of `slot`. [`Self::update_windows`] must follow.
    pub fn advance_slot(&mut self, slot: u64) {
        if slot / USAGE_PERIOD_SLOTS != self.final_slot / USAGE_PERIOD_SLOTS {
            self.usage_counts[1] = std::mem::take(&mut self.usage_counts[0]);
        }
        self.elapsed_slots = slot.saturating_sub(std::mem::replace(&mut self.final_slot, slot));
    }

    /// Returns a summary for each sender that has a window or an overdue transaction.
    fn summarize_senders(&self, block: &BlockSummary) -> HashMap<Name, SenderSummary> {
        let mut summaries = HashMap::<Name, SenderSummary>::default();
        for Leftover {
            sender, first_slot, ..
        } in block.overdue
        {
            let summary = summaries.entry(*sender).or_default();
            summary.overdue_count += 1;
            summary.max_wait_slots = summary.max_wait_slots.max(self.final_slot - first_slot);
        }
        for sender in self.senders.keys() {
            summaries.entry(*sender).or_default();
        }
        for inclusion in block.inclusions {
            if let Some(summary) = summaries.get_mut(&inclusion.sender) {
                summary.included_count += 1;
                summary.timely_count += u64::from(!self.is_overdue(inclusion.first_slot));
            }
        }
        summaries
    }

    /// Starts, resizes and ends the windows after the last final block.
    pub fn update_windows(&mut self, block: &BlockSummary) {
        let (included_count, overdue_count) = (block.inclusions.len(), block.overdue.len());
        let drained = Vec::from_iter(
            (block.inclusions.iter().copied())
                .filter(|entry| !entry.is_rejected && self.is_overdue(entry.first_slot)),
        );
        let backlog = (self.meter).measure_backlog(block, drained.len(), self.elapsed_slots);
        let max_blocks = (MAX_BACKLOG_SLOTS / backlog.usual_slots).max(MIN_BACKLOG_BLOCKS)
            + self.path_slots as f64;
        let is_overloaded = backlog.is_queue && backlog.excess_blocks > max_blocks;
        let excused_count = (backlog.deficit_blocks * self.pool.count_per_block as f64) as u64;

        let summaries = self.summarize_senders(block);
        let overdue_sender_count = (summaries.values())
            .filter(|summary| summary.overdue_count > 0)
            .count();
        // If the block has passed nobody over, many senders wait for slow links and not for room.
        let is_in_transit = block.transit_count
            >= (overdue_count + block.timely_fuels.len()) as u64
            && overdue_sender_count >= MIN_OVERDUE_SENDER_COUNT
            && !is_overloaded
            && self.pool.remaining_blocks == 0;
        if is_in_transit {
            self.senders.clear();
        }
        for (sender, summary) in summaries.into_iter().filter(|_| !is_in_transit) {
            let is_starved = summary.max_wait_slots as f64
                >= (max_blocks + backlog.deficit_blocks) * backlog.usual_slots
                && summary.overdue_count.saturating_sub(excused_count)
                    > MIN_SENDER_WINDOWS
                        .1
                        .max(max_blocks as u64 * summary.included_count);
            let has_window = self.senders.contains_key(&sender);
            let is_late = summary.overdue_count > 0
                && (is_overloaded || is_starved || has_window || self.pool.remaining_blocks > 0);
            if is_late || has_window {
                let window = self.senders.entry(sender).or_default();
                // Counting overdue ones in full would let a backlog sustain its own window.
                let count = (summary.timely_count).max(summary.included_count / 2);
                window.record_block(count, is_late);
            }
        }
        self.senders.retain(|_, window| window.remaining_blocks > 0);

        // An overdue transaction counts more the smaller their share of a block is.
        let cheap_count = (drained.iter())
            .filter(|entry| entry.cpu_us < MAX_CHEAP_CPU_US)
            .count();
        let factor = (included_count as f64 / cheap_count as f64).min(MAX_OVERDUE_FACTOR);
        let cheap_draining_count = DRAIN_BLOCK_COUNT * cheap_count;
        self.overdue_count = overdue_count as u64;
        self.overdue_weight = (overdue_count.min(cheap_draining_count) as f64 * factor) as u64;
        let is_pool_late = is_overloaded
            && overdue_sender_count >= MIN_OVERDUE_SENDER_COUNT
            && cheap_draining_count >= included_count;
        self.pool.record_block(included_count as u64, is_pool_late);
        let min_count = MIN_BLOCK_COUNT.max((MIN_CHAIN_BLOCK_COUNT * backlog.share) as u64);
        self.pool_block_count = self.pool.count_per_block.max(min_count);
        self.transit_count = (block.transit_count.min(block.timely_fuels.len() as u64))
            .min(MAX_TRANSIT_BLOCKS * self.pool_block_count);
        self.reserve_count = self.pool_block_count / 4;
        self.pace_slots = ((backlog.usual_slots - 1.0) * OVERDUE_SLOT_COUNT as f64) as u64;
        if overdue_count > 0 || self.has_windows() {
            let pool_limit = (self.pool.remaining_blocks > 0).then(|| self.compute_pool_limit(0));
            tracing::debug!(
                included_count,
                timely_count = block.timely_fuels.len(),
                overdue_count,
                drained_count = drained.len(),
                ?backlog,
                sender_window_count = self.senders.len(),
                ?pool_limit,
                "measured the backlog"
            );
        }
    }
}
