//! Keeps a burst of datagrams from making this node appear silent.
//!
//! The uplink's queue is first in, first out, and outside this process. A status therefore waits behind
//! the datagrams for other peers. Keepalives are placed within the burst instead, so that no peer
//! goes without a byte for longer than [`KEEPALIVE_INTERVAL`] while the queue drains.

use std::time::Duration;

use super::count_ticks;

const KEEPALIVE_INTERVAL: Duration = Duration::from_millis(200);
/// What a link of 1 Mbit/s carries in that time.
const MIN_INTERVAL_BYTES: usize = 24 << 10;
/// The messages that are both sent and acknowledged in one period prove a rate of the uplink.
const PERIOD: Duration = Duration::from_secs(1);
const PERIOD_TICKS: u64 = count_ticks(PERIOD);

/// Counts the bytes between two rounds of keepalives.
#[derive(Default)]
pub(super) struct KeepaliveSchedule {
    /// The acknowledged bytes of the messages of the current period.
    acknowledged_bytes: usize,
    /// The most of any period, less an eighth for each period since.
    proven_bytes: usize,
    /// The bytes since the last keepalives.
    sent_bytes: usize,
}

impl KeepaliveSchedule {
    pub fn advance_tick(&mut self, tick: u64) {
        if tick.is_multiple_of(PERIOD_TICKS) {
            self.acknowledged_bytes = 0;
            self.proven_bytes -= self.proven_bytes / 8;
        }
    }

    /// Records that a message of `byte_count` bytes from `send_tick` is acknowledged at `tick`.
    pub fn record_acknowledgement(&mut self, byte_count: usize, send_tick: u64, tick: u64) {
        if send_tick / PERIOD_TICKS == tick / PERIOD_TICKS {
            self.acknowledged_bytes += byte_count;
            self.proven_bytes = self.proven_bytes.max(self.acknowledged_bytes);
        }
    }

    /// Records that `byte_count` bytes have entered the uplink. Returns whether keepalives must follow.
    pub fn poll_keepalives(&mut self, byte_count: usize) -> bool {
        let interval_bytes = self.proven_bytes as f64 * KEEPALIVE_INTERVAL.div_duration_f64(PERIOD);
        self.sent_bytes += byte_count;
        let is_due = self.sent_bytes >= MIN_INTERVAL_BYTES.max(interval_bytes as usize);
        if is_due {
            self.sent_bytes = 0;
        }
        is_due
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn count_keepalives_per_megabyte(schedule: &mut KeepaliveSchedule) -> usize {
        (0..1_024)
            .filter(|_| schedule.poll_keepalives(1 << 10))
            .count()
    }

    #[test]
    fn only_recent_and_timely_deliveries_make_keepalives_rarer() {
        let mut schedule = KeepaliveSchedule::default();
        schedule.record_acknowledgement(10 << 20, 0, PERIOD_TICKS);
        assert_eq!(count_keepalives_per_megabyte(&mut schedule), 42);
        schedule.record_acknowledgement(10 << 20, PERIOD_TICKS, PERIOD_TICKS + 5);
        assert_eq!(count_keepalives_per_megabyte(&mut schedule), 0);
        (0..60 * PERIOD_TICKS).for_each(|tick| schedule.advance_tick(tick));
        assert_eq!(count_keepalives_per_megabyte(&mut schedule), 43);
    }
}
