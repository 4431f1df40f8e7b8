//! Measures a pool's backlog in the blocks that the chain needs for it.
//!
//! Work is counted in fuel, because the fair order leaves the dearest calls behind.

use std::collections::VecDeque;

use super::{BlockSummary, DRAIN_BLOCK_COUNT};

const HISTORY_BLOCK_COUNT: usize = 16;
/// A larger block shows the capacity for this many blocks, also before it is usual.
const RECENT_BLOCK_COUNT: usize = 4;
/// This many of the longest intervals in the history count as pauses, not as the chain's pace.
const PAUSE_COUNT: usize = 3;
/// What remains of a deficit after each slot, so that a lasting loss is not excused for ever.
const DEFICIT_DECAY: f64 = 31.0 / 32.0;
/// What the backlog grows beyond this and one block for each slot counts one block later. A block that
/// becomes final late has an old slot, so only its child shows the pause.
const MAX_GROWTH_BLOCKS: u64 = 1;

/// What a final block has left.
#[derive(Debug)]
pub(super) struct Backlog {
    /// Its size in blocks, without the part that `deficit_blocks` explain.
    pub excess_blocks: f64,
    /// The usual blocks that missed slots and small blocks have lost, and larger ones have not made up.
    pub deficit_blocks: f64,
    /// Whether this block and its parent both took overdue transactions. Otherwise the backlog is
    /// too young to judge, or it waits for something other than room.
    pub is_queue: bool,
    /// The pool's part of the recent blocks.
    pub share: f64,
    /// The slots that a block usually takes.
    pub usual_slots: f64,
}

/// The fuel of the whole chain or of one pool in the last final blocks.
#[derive(Default)]
struct Throughput {
    /// The latest is first.
    fuels: VecDeque<f64>,
    deficit_blocks: f64,
}

impl Throughput {
    /// Takes the `fuel` of a block that is `slot_count` slots after its parent, where `usual_slots` are usual.
    fn record_block(&mut self, fuel: f64, slot_count: f64, usual_slots: f64) {
        let relative_size = match self.get_usual_fuel() {
            0.0 => 1.0,
            usual_fuel => fuel / usual_fuel,
        };
        self.deficit_blocks = (self.deficit_blocks * DEFICIT_DECAY.powf(slot_count)
            + slot_count / usual_slots
            - relative_size)
            .max(0.0);
        self.fuels.push_front(fuel);
        self.fuels.truncate(HISTORY_BLOCK_COUNT);
    }

    /// Returns the median, which follows a change only after half of the history.
    fn get_usual_fuel(&self) -> f64 {
        let mut fuels = Vec::from_iter(self.fuels.iter().copied());
        fuels.sort_by(f64::total_cmp);
        (fuels.into_iter().nth_back(HISTORY_BLOCK_COUNT / 2 - 1)).unwrap_or(0.0)
    }

    fn iter_recent_fuels(&self) -> impl Iterator<Item = f64> {
        self.fuels.iter().copied().take(RECENT_BLOCK_COUNT)
    }
}

#[derive(Default)]
pub(super) struct BacklogMeter {
    chain: Throughput,
    pool: Throughput,
    /// The slots that the last blocks have missed, the latest first.
    missed_counts: VecDeque<u64>,
    /// That of the pool's transactions in the last block that had any.
    mean_fuel: f64,
    was_draining: bool,
    pending_fuel: f64,
}

impl BacklogMeter {
    /// Takes `block`, which is `slot_count` slots after its parent, and has taken `drained_count`
    /// overdue transactions.
    pub fn measure_backlog(
        &mut self,
        block: &BlockSummary,
        drained_count: usize,
        slot_count: u64,
    ) -> Backlog {
        let usual_slots = self.record_interval(slot_count);
        let included_fuel = block.inclusions.iter().map(|entry| entry.fuel as f64).sum();
        self.chain
            .record_block(block.total_fuel as f64, slot_count as f64, usual_slots);
        self.pool
            .record_block(included_fuel, slot_count as f64, usual_slots);
        if !block.inclusions.is_empty() {
            self.mean_fuel = included_fuel / block.inclusions.len() as f64;
        }
        let get_fuel = |fuel: &Option<u32>| fuel.map_or(self.mean_fuel, f64::from);
        let timely_fuel: f64 = block.timely_fuels.iter().map(get_fuel).sum();
        let overdue_fuels = (block.overdue.iter()).map(|entry| get_fuel(&entry.expected_fuel));
        let overdue_fuel: f64 = overdue_fuels.sum();
        // What blocks do not drain, such as a call that is held back, is no reason to refuse others.
        let draining_count = DRAIN_BLOCK_COUNT * drained_count;
        let draining_share = (draining_count as f64 / block.overdue.len().max(1) as f64).min(1.0);
        let pending_fuel = timely_fuel + overdue_fuel * draining_share;

        // A small block that has left nothing has only lacked traffic.
        let max_deficit_blocks = (timely_fuel + overdue_fuel) / self.pool.get_usual_fuel().max(1.0);
        for throughput in [&mut self.chain, &mut self.pool] {
            throughput.deficit_blocks = throughput.deficit_blocks.min(max_deficit_blocks);
        }
        let deficit_blocks = self.chain.deficit_blocks.max(self.pool.deficit_blocks);
        let is_draining = draining_count >= block.inclusions.len().max(1);
        let share = self.pool.iter_recent_fuels().sum::<f64>()
            / self.chain.iter_recent_fuels().sum::<f64>().max(1.0);
        let capacity = self.estimate_capacity(share).max(1.0);
        let previous_fuel = std::mem::replace(&mut self.pending_fuel, pending_fuel);
        let max_fuel = previous_fuel + (slot_count + MAX_GROWTH_BLOCKS) as f64 * capacity;
        Backlog {
            share,
            usual_slots,
            excess_blocks: pending_fuel.min(max_fuel) / capacity - deficit_blocks,
            deficit_blocks,
            is_queue: std::mem::replace(&mut self.was_draining, is_draining) && is_draining,
        }
    }

    /// Takes the slots since the previous block, and returns the usual number. A chain that keeps
    /// missing slots will not make them up, so they are no deficit.
    fn record_interval(&mut self, slot_count: u64) -> f64 {
        self.missed_counts.push_front(slot_count.saturating_sub(1));
        self.missed_counts.truncate(HISTORY_BLOCK_COUNT);
        let mut counts = Vec::from_iter(self.missed_counts.iter().copied());
        counts.sort_unstable();
        let missed_count: u64 = counts.into_iter().rev().skip(PAUSE_COUNT).sum();
        1.0 + missed_count as f64 / (HISTORY_BLOCK_COUNT - PAUSE_COUNT) as f64
    }

    /// Returns the pool's fuel that a block is known to have room for. The pool's own peak would
    /// overstate that, since leaders differ in what they take from it, and its history would
    /// understate it after players have moved here. So its `share` of the chain's counts.
    fn estimate_capacity(&self, share: f64) -> f64 {
        let chain_fuel =
            (self.chain.iter_recent_fuels()).fold(self.chain.get_usual_fuel(), f64::max);
        (share * chain_fuel).max(self.pool.get_usual_fuel())
    }
}
