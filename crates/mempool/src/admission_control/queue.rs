//! The work of some pending calls, and the rate at which blocks take it. Both are in blocks.

use super::HORIZON_BLOCKS;

/// The measured rate is a peak that keeps this part in each block.
const RATE_DECAY: f64 = 0.75;
/// A queue has at least the assumed rate of one block until this many overloaded blocks have left some of it.
const SATURATION_BLOCKS: f64 = 2.0;
/// Leaders give overdue calls a third of a block. If they get less than this share, something other
/// than the capacity holds them back.
const MIN_OVERDUE_SHARE: f64 = 1.0 / 32.0;

/// Some calls of a queue.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Work {
    cost: f64,
    /// The overloaded blocks that the oldest call has waited for.
    age_blocks: f64,
}

impl Work {
    fn add_work(&mut self, other: Self) {
        self.cost += other.cost;
        self.age_blocks = self.age_blocks.max(other.age_blocks);
    }
}

/// How long a call has waited.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Wait {
    /// No block had a whole slot to take it.
    InTransit,
    Passed,
    Overdue,
}

/// What one block took from a queue and what it left, by [`Wait`].
#[derive(Clone, Copy, Default)]
pub(super) struct Sample {
    taken: [f64; 3],
    left: [Work; 3],
    /// Whether it shows the queue's rate even if it left nothing: calls were refused, or it came late.
    pub is_saturated: bool,
}

impl Sample {
    pub fn record_taken(&mut self, wait: Wait, cost: f64, is_late: bool) {
        self.is_saturated |= is_late;
        self.taken[wait as usize] += cost;
    }

    pub fn record_left(&mut self, wait: Wait, cost: f64, age_blocks: f64) {
        self.left[wait as usize].add_work(Work { cost, age_blocks });
    }

    /// Leaves out overdue calls that blocks do not drain, since they delay no other call.
    pub fn exclude_held_calls(mut self) -> Self {
        if self.taken[Wait::Overdue as usize] <= MIN_OVERDUE_SHARE * self.taken.iter().sum::<f64>()
        {
            self.left[Wait::Overdue as usize] = Work::default();
        }
        self
    }
}

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Queue {
    pending: Work,
    measured_rate: f64,
    /// The work before the last block, or zero if that was overloaded.
    previous_cost: f64,
    /// The overloaded blocks since one has left no call that it could have taken.
    saturated_blocks: f64,
}

impl Queue {
    /// Returns the queue without an assumed rate.
    pub fn saturate(self) -> Self {
        Self {
            saturated_blocks: SATURATION_BLOCKS,
            ..self
        }
    }

    pub fn add_cost(&mut self, cost: f64) {
        self.pending.cost += cost;
    }

    /// Returns the queue after the block of `sample`, which counts as `overload_weight` overloaded ones.
    pub fn apply_sample(&self, sample: &Sample, overload_weight: f64) -> Self {
        let mut pending = Work::default();
        sample.left.iter().for_each(|work| pending.add_work(*work));
        let has_leftover = sample.is_saturated
            || (sample.left[Wait::Passed as usize..].iter()).any(|work| work.cost > 0.0);
        let taken_cost = sample.taken.iter().sum();
        Self {
            pending,
            measured_rate: (self.measured_rate * RATE_DECAY).max(taken_cost),
            previous_cost: (pending.cost + taken_cost) * f64::from(overload_weight == 0.0),
            saturated_blocks: (self.saturated_blocks + overload_weight) * f64::from(has_leftover),
        }
    }

    /// Returns whether less has arrived since the last block than it took, and there is no overload.
    pub fn is_shrinking(&self) -> bool {
        self.pending.cost < self.previous_cost
    }

    pub fn get_rate(&self) -> f64 {
        (self.measured_rate).max(f64::from(self.saturated_blocks < SATURATION_BLOCKS))
    }

    /// Returns the blocks that take the pending work and `extra_cost`. It is infinite without a rate.
    pub fn count_drain_blocks(&self, extra_cost: f64) -> f64 {
        (self.pending.cost + extra_cost) / self.get_rate().max(f64::MIN_POSITIVE)
    }

    /// Returns the blocks of work with which the oldest call still meets the horizon, in whatever
    /// order leaders take them, once no more is admitted.
    pub fn count_free_blocks(&self) -> f64 {
        HORIZON_BLOCKS - self.pending.age_blocks
    }
}
