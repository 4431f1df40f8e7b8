//! What a node has received and replayed of other leaders' recent streams.
//!
//! A leader's own turns are a rotation apart, and reports on one arrive a round trip late. Every
//! producer sees every stream, so these measurements are both fresh and available when a turn begins.

use std::cmp::Reverse;

use borsh::{BorshDeserialize, BorshSerialize};
use meterchain_types::timing::{MAX_LAG, SLOT};

use super::{ReplayRate, StreamMeter};

/// Older streams are forgotten.
const STREAM_COUNT: usize = 8;
/// Light traffic proves no rate. Until a stream overruns its slot, the links are taken to be the minimum
/// hardware's 100 Mbit/s, of which the leader and the relays need up to three times the stream's rate.
/// A larger machine is taken to have that for every [`THREADS_PER_ASSUMED_LINK`].
const ASSUMED_BYTES_PER_SECOND: u64 = 4_000_000;
const THREADS_PER_ASSUMED_LINK: u64 = 2;
/// A stalled leader's stream overruns too, and a report can be false.
const MIN_BYTES_PER_SECOND: u64 = 500_000;

/// A node's measurements on the latest streams.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Throughput {
    /// The highest rate at which any of them arrived, or the assumed one.
    pub(super) bytes_per_second: u64,
    /// The time from arrival through signature checks and replay, for the stream with the median
    /// speed. One pause or one slow block therefore changes nothing.
    pub(super) replay_rate: Option<ReplayRate>,
}

impl Throughput {
    /// Summarizes the latest of `meters`, which has at most one stream of each leader. The node has
    /// `thread_count` worker threads.
    pub fn measure<'a>(meters: impl Iterator<Item = &'a StreamMeter>, thread_count: usize) -> Self {
        let mut meters = Vec::from_iter(meters.filter(|meter| meter.get_peak_rate() > 0));
        meters.sort_by_key(|meter| Reverse(meter.request_time));
        meters.truncate(STREAM_COUNT);
        let mut rates = Vec::from_iter(meters.iter().map(|meter| meter.get_replay_rate()));
        rates.sort_by(|left, right| left.get_time_ratio().total_cmp(&right.get_time_ratio()));
        // Weighted by work, so that the first large block replaces what small ones have shown.
        let mut remaining_work = rates.iter().map(|rate| rate.billed_us as f64).sum::<f64>() / 2.0;
        let has_overrun = (meters.iter()).any(|meter| meter.get_arrival_span() > SLOT + MAX_LAG);
        let assumed_rate = if has_overrun {
            0
        } else {
            ASSUMED_BYTES_PER_SECOND * (thread_count as u64 / THREADS_PER_ASSUMED_LINK).max(1)
        };
        let peak_rates = meters.iter().map(|meter| meter.get_peak_rate());
        Self {
            bytes_per_second: peak_rates.fold(assumed_rate, u64::max),
            replay_rate: rates.into_iter().find(|rate| {
                remaining_work -= rate.billed_us as f64;
                remaining_work < 0.0
            }),
        }
    }

    /// Returns the bytes that the links are known to carry in one slot.
    pub fn get_slot_bytes(&self) -> u64 {
        (self.get_link_rate() * SLOT.as_secs_f64()) as u64
    }

    /// Returns the bytes per second that the links are known to carry.
    pub(super) fn get_link_rate(&self) -> f64 {
        self.bytes_per_second.max(MIN_BYTES_PER_SECOND) as f64
    }
}
