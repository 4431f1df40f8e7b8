//! Counts the blocks that took less than was offered.
//!
//! Admission measures ages and saturation with this clock. It stops during a pause, which no refusal
//! shortens, and while a backlog shrinks, which needs none.

/// The weight of the latest block in the averages.
const SMOOTHING_WEIGHT: f64 = 0.25;
/// A smaller block than usual is partly a pause, and counts as that fraction of a block, but at least this.
const MIN_BLOCK_WEIGHT: f64 = 0.25;
/// A block counts in proportion to the backlog's growth, and fully from this part of a usual block.
const FULL_EXCESS: f64 = 0.25;
/// Clients that back off empty the pool for a moment, which does not end an overload.
const REFUSAL_MEMORY_BLOCKS: u8 = 8;

/// Returns the blocks for which the last refusal counts, one block after `memory`.
pub(super) fn update_memory(memory: u8, has_refused: bool) -> u8 {
    memory
        .saturating_sub(1)
        .max(REFUSAL_MEMORY_BLOCKS * u8::from(has_refused))
}

#[derive(Default)]
pub(super) struct OverloadClock {
    /// The overloaded blocks so far.
    pub total_blocks: f64,
    /// What the last block has added to them.
    pub last_weight: f64,
    /// The blocks for which the last refusal still counts.
    pub refusal_memory: u8,
    /// The calls that have entered the pool since the last block.
    pub arrival_count: u64,
    /// The average of the arrivals in a slot, less the calls that a block takes.
    growth_count: f64,
    /// The average of the calls that a block takes.
    usual_count: f64,
}

impl OverloadClock {
    /// Takes a block that follows its parent by `slot_count`, and has `included_count` of the pool's calls.
    pub fn record_block(&mut self, slot_count: u64, included_count: u64, has_refused: bool) {
        let included_count = included_count as f64;
        let slot_arrivals =
            std::mem::take(&mut self.arrival_count) as f64 / slot_count.max(1) as f64;
        self.growth_count +=
            SMOOTHING_WEIGHT * (slot_arrivals - included_count - self.growth_count);
        let weight = ((included_count + 1.0) / (self.usual_count + 1.0))
            .powi(2)
            .clamp(MIN_BLOCK_WEIGHT, 1.0);
        self.usual_count += SMOOTHING_WEIGHT * weight * (included_count - self.usual_count);
        self.refusal_memory = update_memory(self.refusal_memory, has_refused);
        let excess = self.growth_count / (self.usual_count + 1.0) / FULL_EXCESS;
        self.last_weight =
            (weight * excess.clamp(0.0, 1.0)).max(f64::from(self.refusal_memory > 0));
        self.total_blocks += self.last_weight;
    }
}
