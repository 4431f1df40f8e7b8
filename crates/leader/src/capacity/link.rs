//! Limits blocks to what the links carry, once there is evidence that bandwidth is short.
//! [`super::pacing`] avoids most such evidence, and these limits cover links below its lowest rate.
//!
//! A stall or a faulty leader gives the same evidence, so a limit rises again within one turn as
//! the voters report what has reached them.

use std::time::Duration;

use meterchain_types::timing::{MAX_TRANSIT_GROWTH, SEAL_LAG, SLOT};

use super::LargeEntryLimit;

pub(super) const MIN_LINK_BYTES: u64 = 16 << 10;

/// The limit that follows from lost views. Every producer sees them, so one lost view teaches all.
pub struct SharedLinkLimit {
    byte_count: u64,
    /// The views that were lost since the last notarization.
    lost_count: u32,
    /// The limits on a single transaction.
    pub large_entries: LargeEntryLimit,
}

impl Default for SharedLinkLimit {
    fn default() -> Self {
        Self {
            byte_count: u64::MAX,
            lost_count: 0,
            large_entries: LargeEntryLimit::default(),
        }
    }
}

impl SharedLinkLimit {
    /// Returns the block size that the links are expected to carry in one slot.
    pub fn get_byte_count(&self) -> u64 {
        self.byte_count
    }

    /// Records a view whose leader was given time and failed. One such view is usually that leader's fault.
    pub fn record_lost_view(&mut self) {
        self.large_entries.record_lost_view();
        self.lost_count += 1;
        if self.lost_count > 1 {
            self.byte_count = (self.byte_count / 2).clamp(MIN_LINK_BYTES, 8 * MIN_LINK_BYTES);
        }
    }

    /// Records the size of a block that got a certificate of its own, which the links have carried.
    /// A producer that was cut off has seen lost views that say nothing about them.
    pub fn record_certified_block(&mut self, get_byte_count: impl FnOnce() -> u64) {
        if self.byte_count < u64::MAX {
            self.byte_count = self.byte_count.max(get_byte_count());
        }
    }

    /// Records a block that a quorum has received.
    pub fn record_notarization(&mut self) {
        self.large_entries.record_notarization();
        (self.byte_count, self.lost_count) =
            (self.byte_count.saturating_add(self.byte_count / 16), 0);
    }
}

/// The limit of the link to one voter.
pub(super) struct LinkLimit {
    /// What it carried in a slot when bytes last queued on it, raised with every stream since.
    queued_bytes: u64,
    /// What this stream has shown that it carries in a slot.
    proven_bytes: u64,
    /// What it has carried in a slot, if this stream's latest bytes queued on it.
    late_bytes: Option<u64>,
}

impl Default for LinkLimit {
    fn default() -> Self {
        Self {
            queued_bytes: u64::MAX,
            proven_bytes: 0,
            late_bytes: None,
        }
    }
}

impl LinkLimit {
    pub fn begin_stream(&mut self) {
        let raised_bytes =
            (self.queued_bytes.saturating_add(self.queued_bytes / 4)).max(self.proven_bytes);
        (self.queued_bytes, self.proven_bytes) =
            (self.late_bytes.take().unwrap_or(raised_bytes), 0);
    }

    /// Records that `byte_count` bytes had arrived `elapsed` after the first ones would have, and
    /// that the last of them took `transit_growth` longer than the request for reports.
    pub fn record_delivery(
        &mut self,
        byte_count: u64,
        elapsed: Duration,
        transit_growth: Duration,
    ) {
        let slot_bytes = (byte_count as f64 / elapsed.div_duration_f64(SLOT - SEAL_LAG)) as u64;
        self.late_bytes = (transit_growth > MAX_TRANSIT_GROWTH).then_some(slot_bytes);
        // A link without a queue has room to spare. A shaper lets a short burst pass at any rate.
        let slot_bytes = slot_bytes.saturating_mul(if transit_growth < SEAL_LAG { 2 } else { 1 });
        self.proven_bytes = self.proven_bytes.max(slot_bytes.min(4 * byte_count));
    }

    pub fn get_byte_count(&self, shared: &SharedLinkLimit) -> u64 {
        let expected_bytes = self
            .queued_bytes
            .min(shared.byte_count)
            .max(self.proven_bytes);
        self.late_bytes
            .unwrap_or(expected_bytes)
            .max(MIN_LINK_BYTES)
    }
}
