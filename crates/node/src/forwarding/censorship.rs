//! Detects a relay parent that relays blocks but drops its child's transactions.

use meterchain_mempool::{Lane, Mempool};
use meterchain_types::TransactionId;

use crate::progress::Progress;

/// The resend periods for which nothing of the light lane may reach a block.
const MAX_IGNORED_PERIODS: u32 = 6;
/// The same for the heavy lane, whose transactions can wait for a backoff and their holder's turn.
const MAX_IGNORED_HEAVY_PERIODS: u32 = 12;

/// Watches the transactions of one lane.
pub(super) struct CensorshipDetector {
    lane: Lane,
    oldest_id: Option<TransactionId>,
    included_count: u64,
    ignored_period_count: u32,
    /// The periods for which `oldest_id` has not changed, whatever else has reached a block.
    oldest_period_count: u32,
}

impl CensorshipDetector {
    pub fn new(lane: Lane) -> Self {
        Self {
            lane,
            oldest_id: None,
            included_count: 0,
            ignored_period_count: 0,
            oldest_period_count: 0,
        }
    }

    /// Ends a period with the contents of `mempool`. Returns whether the parent should be replaced.
    pub fn end_period(&mut self, mempool: &Mempool, progress: &Progress) -> bool {
        self.record_period(
            mempool.find_oldest_id(self.lane, |id| progress.head_history.contains(id)),
            mempool.get_lane_included_count(self.lane),
            progress.head_slot,
        )
    }

    /// Takes the lane's first pending transaction at the end of a resend period, how many of its
    /// transactions have become final so far, and the head's slot. Returns whether the parent should
    /// be replaced.
    fn record_period(
        &mut self,
        oldest_id: Option<TransactionId>,
        included_count: u64,
        head_slot: u64,
    ) -> bool {
        let is_ignored = included_count == self.included_count
            && (self.oldest_id.zip(oldest_id))
                .is_some_and(|(previous, id)| previous == id || previous.expiry_slot() < head_slot);
        self.ignored_period_count = if is_ignored {
            self.ignored_period_count + 1
        } else {
            0
        };
        self.oldest_period_count = match oldest_id.is_some() && oldest_id == self.oldest_id {
            true => self.oldest_period_count + 1,
            false => 0,
        };
        (self.oldest_id, self.included_count) = (oldest_id, included_count);
        let max_count = match self.lane {
            Lane::Light => MAX_IGNORED_PERIODS,
            _ => MAX_IGNORED_HEAVY_PERIODS,
        };
        // The interval doubles, so that transactions which no leader can include cost few changes.
        self.ignored_period_count.is_multiple_of(max_count)
            && (self.ignored_period_count / max_count).is_power_of_two()
            || self.oldest_period_count == 2 * max_count
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn find_detections<const N: usize>(periods: [(Option<u8>, u64); N]) -> Vec<usize> {
        let mut detector = CensorshipDetector::new(Lane::Light);
        let is_detection = |index: &usize| {
            let (id, included_count) = periods[*index];
            let id = id.map(|byte| TransactionId([byte; 32]));
            detector.record_period(id, included_count, 0)
        };
        (0..periods.len()).filter(is_detection).collect()
    }

    #[test]
    fn ignored_transaction_is_reported_at_doubling_intervals() {
        assert_eq!(find_detections([(Some(1), 0); 60]), [6, 12, 24, 48]);
    }

    #[test]
    fn transaction_that_others_overtake_for_long_is_reported_once() {
        let periods = std::array::from_fn(|index| (Some(1), index as u64));
        assert_eq!(find_detections::<60>(periods), [12]);
    }

    #[test]
    fn transactions_that_expire_one_after_another_are_reported() {
        for (lane, expected) in [(Lane::Light, 6), (Lane::Heavy, 12)] {
            let mut detector = CensorshipDetector::new(lane);
            let is_detection =
                |byte: &u8| detector.record_period(Some(TransactionId([*byte; 32])), 0, u64::MAX);
            assert_eq!((0..20).find(is_detection), Some(expected));
        }
    }

    #[test]
    fn empty_pool_and_progress_are_not_reported() {
        assert!(find_detections([(None, 0); 12]).is_empty());
        let changing_ids = std::array::from_fn(|index| (Some(index as u8 / 6), 0));
        assert!(find_detections::<12>(changing_ids).is_empty());
        let other_inclusions = std::array::from_fn(|index| (Some(1), index as u64 / 6));
        assert!(find_detections::<12>(other_inclusions).is_empty());
    }
}
