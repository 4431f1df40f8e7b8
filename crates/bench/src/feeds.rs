//! Times the deliveries of the players' feeds.

use std::collections::BTreeMap;
use std::time::Instant;

use serde::Serialize;

use crate::Percentiles;

#[derive(Clone, Debug, Serialize)]
pub(crate) struct FeedReport {
    pub delivery_count: u64,
    /// Deliveries of a block that the feed had already passed.
    pub repeated_count: u64,
    pub delivery_ms: Percentiles,
}

#[derive(Default)]
pub(crate) struct FeedRecorder {
    /// When any connection first heard of each block.
    finality_times: BTreeMap<u64, Instant>,
    delays_us: Vec<u32>,
    repeated_count: u64,
}

impl FeedRecorder {
    pub fn record_finality(&mut self, height: u64) -> Instant {
        *(self.finality_times.entry(height)).or_insert_with(Instant::now)
    }

    pub fn record_delivery(&mut self, height: u64, is_new: bool) {
        let delay_us = self.record_finality(height).elapsed().as_micros();
        self.delays_us.push(delay_us.try_into().unwrap_or(u32::MAX));
        self.repeated_count += u64::from(!is_new);
    }

    pub fn summarize(&self) -> FeedReport {
        let delivery_count = self.delays_us.len() as u64;
        FeedReport {
            delivery_count,
            repeated_count: self.repeated_count,
            delivery_ms: Percentiles::compute(self.delays_us.clone(), delivery_count),
        }
    }
}
