//! Keeps large transactions from costing one view after another on thin links.
//!
//! An entry travels whole, so no limit on a block's size protects the votes that queue behind it.

/// Smaller transactions are never limited.
const MIN_LARGE_BYTES: u64 = 32 << 10;
/// A large transaction is blamed for a view that is lost within this many blocks of its transfer.
const MAX_BLAME_DISTANCE: u64 = 1;
/// The blocks without such transactions. The count doubles with each loss during the probation.
const MIN_BACKOFF_COUNT: u64 = 16;
const MAX_BACKOFF_COUNT: u64 = 128;
/// The blocks after a loss in which only their holders include such transactions, in their own turns.
const PROBATION_COUNT: u64 = 256;

/// The size limits that follow from views which were lost near a large transaction. Times count
/// notarized blocks.
#[derive(Default)]
pub struct LargeEntryLimit {
    block_count: u64,
    /// The time and the size of the latest large transaction.
    latest_transfer: Option<(u64, u64)>,
    latest_loss_time: Option<u64>,
    backoff: Option<Backoff>,
}

#[derive(Clone, Copy)]
struct Backoff {
    start_time: u64,
    block_count: u64,
    max_bytes: u64,
}

impl LargeEntryLimit {
    /// Records that this node has sent or received a transaction of `byte_count` bytes.
    pub fn record_transfer(&mut self, byte_count: u64) {
        if byte_count > MIN_LARGE_BYTES {
            self.latest_transfer = Some((self.block_count, byte_count));
            self.update_backoff();
        }
    }

    pub(super) fn record_lost_view(&mut self) {
        self.latest_loss_time = Some(self.block_count);
        self.update_backoff();
    }

    pub(super) fn record_notarization(&mut self) {
        self.block_count += 1;
        (self.backoff).take_if(|backoff| self.block_count >= backoff.start_time + PROBATION_COUNT);
    }

    /// Returns the size of the largest transaction that this node includes as a leader.
    pub fn get_max_included_bytes(&self) -> u64 {
        (self.backoff)
            .filter(|backoff| self.block_count < backoff.start_time + backoff.block_count)
            .map_or(u64::MAX, |backoff| backoff.max_bytes)
    }

    /// Returns the size of the largest transaction that this node forwards to a leader.
    pub fn get_max_forwarded_bytes(&self) -> u64 {
        self.backoff.map_or(u64::MAX, |backoff| backoff.max_bytes)
    }

    /// The transfer that caused a loss can end after it, so their order does not matter.
    fn update_backoff(&mut self) {
        if let Some(((time, byte_count), loss_time)) =
            self.latest_transfer.zip(self.latest_loss_time)
            && time.abs_diff(loss_time) <= MAX_BLAME_DISTANCE
            && byte_count <= self.get_max_included_bytes()
        {
            let block_count = self.backoff.map_or(0, |backoff| 2 * backoff.block_count);
            self.backoff = Some(Backoff {
                start_time: self.block_count,
                block_count: block_count.clamp(MIN_BACKOFF_COUNT, MAX_BACKOFF_COUNT),
                max_bytes: (byte_count / 2).clamp(MIN_LARGE_BYTES, self.get_max_forwarded_bytes()),
            });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    #[should_panic(
        expected = "known issue: one lost view keeps a deployment from the next leaders"
    )]
    fn known_issue_deployment_reaches_the_next_leaders_after_one_lost_view() {
        let mut limit = LargeEntryLimit::default();
        limit.record_transfer(250_000);
        limit.record_lost_view();
        // A command's transaction expires after this many slots.
        (0..120).for_each(|_| limit.record_notarization());
        assert!(
            limit.get_max_forwarded_bytes() >= 250_000,
            "known issue: one lost view keeps a deployment from the next leaders"
        );
    }

    #[test]
    fn backoff_doubles_with_each_loss_and_ends_after_the_probation() {
        let mut limit = LargeEntryLimit::default();
        let backoff_counts = [(); 5].map(|()| {
            limit.record_transfer(500_000);
            limit.record_lost_view();
            limit.record_lost_view();
            (1..).find(|_| {
                limit.record_notarization();
                limit.get_max_included_bytes() > 250_000
            })
        });
        assert_eq!(backoff_counts, [16, 32, 64, 128, 128].map(Some));
        assert_eq!(limit.get_max_forwarded_bytes(), 250_000);
        limit.record_lost_view();
        limit.record_transfer(MIN_LARGE_BYTES);
        (0..128).for_each(|_| limit.record_notarization());
        limit.record_transfer(500_000);
        assert_eq!(limit.get_max_forwarded_bytes(), u64::MAX);
    }
}
