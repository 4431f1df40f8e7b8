//! After a stall, paces streams at a multiple of the rate that the links have recently delivered.
//!
//! A stall leaves a backlog, which would otherwise leave at once and delay the votes on a thin link.
//! Links cannot deliver more than their bandwidth, which bounds the queue on a slow one. On a fast
//! one each report raises the rate.

use std::collections::VecDeque;
use std::time::Duration;

use meterchain_types::timing::{LATE_VOTE_DELAY, MAX_LAG, SEAL_LAG, SLOT, STEP_LINK_TIME, Uptime};

use super::Step;

/// The stream's rate over the delivered one. A leader sends for only a part of its slot.
const PACING_GAIN: f64 = 2.0;
/// A smaller block counts as this large, so that a burst after light traffic starts at once.
const MIN_BLOCK_BYTES: u64 = 256 << 10;
/// Further missed slots do not lower the rate.
const MAX_SLOT_COUNT: u64 = 8;
/// A longer time between two blocks is a stall.
const STALL_TIME: Duration = SLOT.saturating_mul(2);
/// The blocks after a stall that are paced.
const PACED_BLOCK_COUNT: u64 = 64;
/// The shortest round trip of this many turns is taken to include no queue.
const ROUND_TRIP_COUNT: usize = 8;

/// What outlives a stream, and decides whether and at which rate the next one starts.
#[derive(Default)]
pub struct Pacing {
    recent_block: Option<RecentBlock>,
    remaining_block_count: u64,
    /// The quorum's round-trip times in this node's latest turns.
    round_trips: VecDeque<Duration>,
}

#[derive(Clone, Copy)]
struct RecentBlock {
    slot: u64,
    byte_count: u64,
    arrival_time: Uptime,
}

impl Pacing {
    /// Records that the block of `slot`, with an encoded size of `byte_count`, has reached this node.
    pub fn record_block(&mut self, slot: u64, byte_count: u64, arrival_time: Uptime) {
        self.remaining_block_count = match self.is_stalled(arrival_time) {
            true => PACED_BLOCK_COUNT,
            false => self.remaining_block_count.saturating_sub(1),
        };
        self.recent_block = Some(RecentBlock {
            slot,
            byte_count,
            arrival_time,
        });
    }

    pub(super) fn record_round_trip(&mut self, round_trip: Duration) {
        self.round_trips.push_front(round_trip);
        self.round_trips.truncate(ROUND_TRIP_COUNT);
    }

    fn is_stalled(&self, now: Uptime) -> bool {
        (self.recent_block).is_some_and(|block| now > block.arrival_time + STALL_TIME)
    }

    /// Returns whether streams and forwarding are paced. They never are for a very distant quorum,
    /// whose reports and credit come too late to raise the rate within a turn.
    pub fn is_active(&self, now: Uptime) -> bool {
        self.round_trips.iter().min() <= Some(&LATE_VOTE_DELAY)
            && (self.remaining_block_count > 0 || self.is_stalled(now))
    }

    /// Returns the bytes per second that the latest block proves for a stream in `slot`, or `None` if
    /// that is not paced. Missed slots lower the rate, until a stream fits the links. The parent of
    /// a draft is usually not stored yet, so the slot in between does not count.
    pub(super) fn compute_rate(&self, slot: u64, now: Uptime) -> Option<f64> {
        let block = self.recent_block.filter(|_| self.is_active(now))?;
        let slot_count = (slot.saturating_sub(block.slot + 1)).clamp(1, MAX_SLOT_COUNT);
        let elapsed = SLOT * slot_count as u32;
        Some(block.byte_count.max(MIN_BLOCK_BYTES) as f64 / elapsed.as_secs_f64())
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_blocks_after_a_stall_are_paced_unless_the_quorum_is_very_distant() {
        for (round_trip_ms, expected_count) in [(160, PACED_BLOCK_COUNT + 1), (320, 0)] {
            let mut pacing = Pacing::default();
            pacing.record_round_trip(Duration::from_millis(round_trip_ms));
            pacing.record_round_trip(Duration::from_millis(900));
            let paced_slots = (10..20).chain(24..200).filter(|slot| {
                let now = SLOT * *slot as u32;
                let is_paced = pacing.is_active(now);
                pacing.record_block(*slot, 1_000, now);
                is_paced
            });
            assert!(paced_slots.eq(24..24 + expected_count));
        }
    }
}
