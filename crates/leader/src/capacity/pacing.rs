//! Paces a stream at a multiple of the rate that the links have recently delivered.
//!
//! Links cannot deliver more than their bandwidth, which bounds the queue on a slow one. On a fast
//! one each report raises the rate. Only a block's size and slot outlive a stream.

use std::time::Duration;

use super::Step;
use crate::timing::{MAX_LAG, SEAL_LAG, SLOT, STEP_LINK_TIME, Uptime};

/// The stream's rate over the delivered one. A leader sends for only a part of its slot.
const PACING_GAIN: f64 = 2.0;
/// A smaller block counts as this large, so that a burst after light traffic starts at once.
const MIN_BLOCK_BYTES: u64 = 256 << 10;
/// Further missed slots do not lower the rate.
const MAX_SLOT_COUNT: u64 = 8;

/// The latest block that has reached this node.
#[derive(Clone, Copy, Debug, Default)]
pub struct RecentBlock {
    /// Its slot.
    pub slot: u64,
    /// Its encoded size.
    pub byte_count: u64,
}

impl RecentBlock {
    /// Returns the bytes per second that it proves for a stream in `slot`. Missed slots lower the
    /// rate, until a stream fits the links. The parent of a draft is usually not stored yet, so the
    /// slot in between does not count.
    pub(super) fn compute_rate(self, slot: u64) -> f64 {
        let slot_count = slot
            .saturating_sub(self.slot)
            .saturating_sub(1)
            .clamp(1, MAX_SLOT_COUNT);
        self.byte_count.max(MIN_BLOCK_BYTES) as f64 / (slot_count as f64 * SLOT.as_secs_f64())
    }
}

/// What the link to one voter has delivered of the current stream.
#[derive(Default)]
pub(super) struct LinkPace {
    /// The steps that have arrived, and their bytes.
    pub step_count: usize,
    byte_count: u64,
    /// When the last of them did, less the time in transit that the request for reports had.
    arrival_time: Uptime,
    /// The highest rate so far or, with a queue, the latest one.
    bytes_per_second: f64,
    /// Whether the last of them waited in a queue. A longer route adds less to its time in transit.
    has_queue: bool,
}

impl LinkPace {
    /// Records that the first `step_count` steps, which end with `step`, had arrived at `arrival_time`.
    pub fn record_delivery(
        &mut self,
        step_count: usize,
        step: Step,
        publish_time: Uptime,
        arrival_time: Uptime,
    ) {
        // A traffic shaper lets a short burst pass at any rate.
        let elapsed = (arrival_time.saturating_sub(publish_time)).saturating_add(SEAL_LAG);
        let rate = step.byte_count as f64 / elapsed.as_secs_f64();
        let has_queue = arrival_time.saturating_sub(step.end_time.max(publish_time)) > MAX_LAG;
        *self = Self {
            step_count,
            byte_count: step.byte_count,
            arrival_time,
            bytes_per_second: if has_queue {
                rate
            } else {
                rate.max(self.bytes_per_second)
            },
            has_queue,
        };
    }

    /// Returns the size of the next step, or 0 if it would take the predicted queue past `max_lag`.
    /// `later_steps` have not been reported, and each has its send time.
    pub fn count_free_bytes(
        &self,
        recent_rate: f64,
        later_steps: impl Iterator<Item = (Uptime, Step)>,
        now: Uptime,
        max_lag: Duration,
    ) -> u64 {
        let rate = match self.has_queue {
            true => self.bytes_per_second,
            false => PACING_GAIN * recent_rate.max(self.bytes_per_second),
        };
        let (mut idle_time, mut byte_count) = (self.arrival_time.as_secs_f64(), self.byte_count);
        for (send_time, step) in later_steps {
            let step_bytes = step.byte_count.saturating_sub(byte_count);
            idle_time = idle_time.max(send_time.as_secs_f64()) + step_bytes as f64 / rate;
            byte_count = step.byte_count;
        }
        let lag = (idle_time - now.as_secs_f64()).max(0.0);
        match lag + STEP_LINK_TIME.as_secs_f64() > max_lag.as_secs_f64() {
            true => 0,
            false => (STEP_LINK_TIME.as_secs_f64() * rate) as u64,
        }
    }
}
