//! Detects a relay parent that relays blocks but drops its child's transactions.

use meterchain_types::TransactionId;

/// The resend periods for which nothing may reach a block while blocks have room.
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
    ///
    /// Waiting is normal under a backlog, when `has_spare_fuel` is false, and for a heavy transaction.
    pub fn record_period(
        &mut self,
        oldest_id: Option<TransactionId>,
        included_count: u64,
        has_spare_fuel: bool,
    ) -> bool {
        let is_ignored = has_spare_fuel
            && oldest_id.is_some()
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

    fn find_detections(periods: [(Option<u8>, u64, bool); 12]) -> Vec<usize> {
        let mut detector = CensorshipDetector::default();
        let is_detection = |index: &usize| {
            let (id, included_count, has_spare_fuel) = periods[*index];
            let id = id.map(|byte| TransactionId([byte; 32]));
            detector.record_period(id, included_count, has_spare_fuel)
        };
        (0..periods.len()).filter(is_detection).collect()
    }

    #[test]
    fn ignored_transaction_is_reported_once() {
        assert_eq!(find_detections([(Some(1), 0, true); 12]), [6]);
    }

    #[test]
    fn backlog_empty_pool_and_progress_are_not_reported() {
        assert!(find_detections([(Some(1), 0, false); 12]).is_empty());
        assert!(find_detections([(None, 0, true); 12]).is_empty());
        let changing_ids = std::array::from_fn(|index| (Some(index as u8 / 6), 0, true));
        assert!(find_detections(changing_ids).is_empty());
        let other_inclusions = std::array::from_fn(|index| (Some(1), index as u64 / 6, true));
        assert!(find_detections(other_inclusions).is_empty());
    }
}
