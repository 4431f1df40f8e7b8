//! The rate of a catch-up, and the estimate of its remaining time.

use std::collections::VecDeque;
use std::time::Duration;

use crate::SyncProgress;

/// The number of samples over which the rate is averaged.
const WINDOW_LENGTH: usize = 40;

/// Delivered and target heights, sampled at a fixed interval.
pub(super) struct ProgressEstimator {
    interval: Duration,
    samples: VecDeque<(u64, u64)>,
}

impl ProgressEstimator {
    pub(super) fn new(interval: Duration) -> Self {
        Self {
            interval,
            samples: VecDeque::new(),
        }
    }

    /// Adds a sample. The estimate allows for the growth of the chain.
    pub(super) fn record_sample(&mut self, height: u64, target_height: u64) -> SyncProgress {
        let (old_height, old_target) = self
            .samples
            .front()
            .copied()
            .unwrap_or((height, target_height));
        let elapsed_seconds = self.interval.as_secs_f64() * self.samples.len().max(1) as f64;
        self.samples.push_back((height, target_height));
        if self.samples.len() > WINDOW_LENGTH {
            self.samples.pop_front();
        }
        let distance = target_height.saturating_sub(height);
        let gained_blocks = old_target
            .saturating_sub(old_height)
            .saturating_sub(distance);
        let remaining_seconds = distance as f64 * elapsed_seconds / gained_blocks as f64;
        SyncProgress {
            height,
            target_height,
            blocks_per_second: height.saturating_sub(old_height) as f64 / elapsed_seconds,
            remaining_time: Duration::try_from_secs_f64(remaining_seconds).ok(),
        }
    }
}
