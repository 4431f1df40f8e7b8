//! Decides whether a snapshot brings a producer to the certified height sooner than its replay.
//!
//! Both ways give the same state, so these estimates affect only the time.

use std::collections::VecDeque;

use meterchain_types::MAX_LIFETIME_SLOTS;

use super::fetcher::FETCH_TICK;
use super::range_request::CERTIFICATE_COST_BYTES;
use super::schedule::BlockSize;
use super::serving::PACED_BYTES_PER_SECOND;
use crate::SyncStatus;

/// The ticks over which the speed of the replay is measured.
const MIN_MEASURED_TICKS: usize = 2;
const MAX_MEASURED_TICKS: usize = 4;
/// A replay that ends within this many ticks is never given up.
const MIN_REMAINING_TICKS: u64 = 12;
/// The blocks that may be delivered and not applied, however slow the replay is.
const MIN_QUEUED_BLOCK_COUNT: u64 = 8;
/// An id has about this fraction of its transaction's bytes.
const ENTRY_BYTES_PER_ID_BYTE: u64 = 8;
/// A billed microsecond takes about as long to replay as this many bytes.
const BYTES_PER_BILLED_US: u64 = 2;

/// What a node has left to replay.
#[derive(Clone, Copy, Debug)]
pub(super) struct Backlog {
    pub applied_height: u64,
    pub certified_height: u64,
    pub block_size: BlockSize,
    /// The size of the node's own state, which stands for the snapshot's.
    pub state_bytes: u64,
    /// Whether the producers send snapshots at [`PACED_BYTES_PER_SECOND`].
    pub has_distant_peers: bool,
}

impl Backlog {
    /// Returns whether the blocks cost over twice as much as a snapshot, which only defers their download.
    pub(super) fn exceeds_snapshot(&self) -> bool {
        let (block_count, size) = (self.count_blocks(), self.block_size);
        let block_cost = (size
            .billed_us
            .saturating_mul(BYTES_PER_BILLED_US)
            .max(size.byte_count))
        .saturating_add(CERTIFICATE_COST_BYTES as u64);
        SyncStatus::from_lag(block_count) == SyncStatus::FarBehind
            && block_cost.saturating_mul(block_count) / 2 > self.estimate_snapshot_bytes()
    }

    fn estimate_snapshot_bytes(&self) -> u64 {
        let id_bytes = (self.block_size.byte_count / ENTRY_BYTES_PER_ID_BYTE)
            .saturating_mul(self.certified_height.min(MAX_LIFETIME_SLOTS));
        self.state_bytes.saturating_add(id_bytes)
    }

    /// Returns the ticks of a replay that is not worth giving up. Between regions that is twice the
    /// snapshot's transfer, which the replay of the blocks made meanwhile follows.
    fn count_tolerated_ticks(&self) -> u64 {
        let bytes_per_tick = PACED_BYTES_PER_SECOND as f64 * FETCH_TICK.as_secs_f64();
        let transfer_ticks = match self.has_distant_peers {
            true => self.estimate_snapshot_bytes() as f64 / bytes_per_tick,
            false => 0.0,
        };
        MIN_REMAINING_TICKS.max((2.0 * transfer_ticks) as u64)
    }

    fn count_blocks(&self) -> u64 {
        self.certified_height.saturating_sub(self.applied_height)
    }
}

/// The applied heights at the latest ticks in which the node had blocks to fetch or replay.
#[derive(Default)]
pub(super) struct ReplayMeter(VecDeque<u64>);

impl ReplayMeter {
    pub(super) fn record_tick(&mut self, applied_height: u64) {
        self.0.push_front(applied_height);
        self.0.truncate(MAX_MEASURED_TICKS + 1);
    }

    /// Returns how many blocks may wait for their replay. A snapshot would wait behind them.
    pub(super) fn get_queue_limit(&self, applied_height: u64) -> u64 {
        let earlier_height = self.0.get(1).or(self.0.front()).unwrap_or(&applied_height);
        (applied_height.saturating_sub(*earlier_height)).max(MIN_QUEUED_BLOCK_COUNT)
    }

    pub(super) fn prefers_snapshot(&self, backlog: &Backlog) -> bool {
        let (Some(newest), Some(oldest)) = (self.0.front(), self.0.back()) else {
            return false;
        };
        let tick_count = self.0.len().saturating_sub(1);
        // The queued blocks are applied together, so most of their replay can be done already.
        let block_count = (newest.saturating_sub(*oldest)).max(MIN_QUEUED_BLOCK_COUNT / 2);
        tick_count >= MIN_MEASURED_TICKS
            && backlog.exceeds_snapshot()
            && backlog.count_blocks().saturating_mul(tick_count as u64)
                > block_count.saturating_mul(backlog.count_tolerated_ticks())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A chain of 40,000 transactions a second with a million accounts.
    fn create_backlog(block_count: u64) -> Backlog {
        Backlog {
            applied_height: 10_000,
            certified_height: 10_000 + block_count,
            block_size: BlockSize {
                byte_count: 5 << 20,
                billed_us: 600_000,
            },
            state_bytes: 200 << 20,
            has_distant_peers: false,
        }
    }

    fn measure_replay(blocks_per_tick: u64, tick_count: u64) -> ReplayMeter {
        let mut meter = ReplayMeter::default();
        (0..=tick_count).for_each(|tick| meter.record_tick(tick * blocks_per_tick));
        meter
    }

    #[test]
    fn snapshot_replaces_only_a_replay_that_is_both_slow_and_larger() {
        for (block_count, blocks_per_tick, tick_count, expected) in [
            (120, 3, 4, false),
            (1_200, 3, 4, true),
            (1_200, 3, 1, false),
            (1_200, 0, 2, true),
            (1_200, 200, 4, false),
        ] {
            let actual = measure_replay(blocks_per_tick, tick_count)
                .prefers_snapshot(&create_backlog(block_count));
            assert_eq!(
                actual, expected,
                "{block_count} {blocks_per_tick} {tick_count}"
            );
        }
    }

    /// A young chain's snapshot has few ids. The first second of a catch-up applies almost nothing.
    #[test]
    fn region_replays_a_minute_of_blocks_and_takes_a_snapshot_after_three() {
        let choices = [130, 360].map(|block_count| {
            let backlog = Backlog {
                applied_height: 80,
                certified_height: 80 + block_count,
                has_distant_peers: true,
                ..create_backlog(0)
            };
            measure_replay(0, 4).prefers_snapshot(&backlog)
        });
        assert_eq!(choices, [false, true]);
    }

    #[test]
    fn small_blocks_of_long_calls_exceed_a_snapshot_unless_the_state_is_large() {
        let mut backlog = create_backlog(120);
        backlog.block_size.byte_count = 1 << 10;
        assert!(!backlog.exceeds_snapshot());
        backlog.state_bytes = 20 << 20;
        assert!(backlog.exceeds_snapshot());
    }
}
