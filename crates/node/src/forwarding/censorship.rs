//! Detects a relay parent that relays blocks but drops its child's transactions.

use meterchain_types::TransactionId;

/// The resend periods for which nothing may reach a block.
const MAX_IGNORED_PERIODS: u32 = 6;

#[derive(Default)]
pub(super) struct CensorshipDetector {
    oldest_id: Option<TransactionId>,
    included_count: u64,
    ignored_period_count: u32,
}

impl CensorshipDetector {
    /// Takes the first pending transaction at the end of a resend period, and how many of the pool's
    /// transactions have become final so far. Returns whether the parent should be replaced.
    pub fn record_period(&mut self, oldest_id: Option<TransactionId>, included_count: u64) -> bool {
        let is_ignored = oldest_id.is_some()
            && (oldest_id, included_count) == (self.oldest_id, self.included_count);
        self.ignored_period_count = if is_ignored {
            self.ignored_period_count + 1
        } else {
            0
        };
        (self.oldest_id, self.included_count) = (oldest_id, included_count);
        // Once per transaction, so that one which no leader can include costs a single change.
        self.ignored_period_count == MAX_IGNORED_PERIODS
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn find_detections(periods: [(Option<u8>, u64); 12]) -> Vec<usize> {
        let mut detector = CensorshipDetector::default();
        let is_detection = |index: &usize| {
            let (id, included_count) = periods[*index];
            let id = id.map(|byte| TransactionId([byte; 32]));
            detector.record_period(id, included_count)
        };
        (0..periods.len()).filter(is_detection).collect()
    }

    #[test]
    fn ignored_transaction_is_reported_once() {
        assert_eq!(find_detections([(Some(1), 0); 12]), [6]);
    }

    #[test]
    fn empty_pool_and_progress_are_not_reported() {
        assert!(find_detections([(None, 0); 12]).is_empty());
        let changing_ids = std::array::from_fn(|index| (Some(index as u8 / 6), 0));
        assert!(find_detections(changing_ids).is_empty());
        let other_inclusions = std::array::from_fn(|index| (Some(1), index as u64 / 6));
        assert!(find_detections(other_inclusions).is_empty());
    }
}
