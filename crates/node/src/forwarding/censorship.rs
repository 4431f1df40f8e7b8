//! Detects a relay parent that relays blocks but drops its child's transactions.

use meterchain_types::TransactionId;

/// The resend periods for which one transaction may stay pending while blocks have room for it.
const MAX_IGNORED_PERIODS: u32 = 3;

#[derive(Default)]
pub(super) struct CensorshipDetector {
    oldest_id: Option<TransactionId>,
    ignored_period_count: u32,
}

impl CensorshipDetector {
    /// Takes the oldest pending transaction at the end of a resend period, and returns whether the
    /// parent should be replaced. Under a backlog, `has_spare_fuel` is false and waiting is normal.
    pub fn record_period(
        &mut self,
        oldest_id: Option<TransactionId>,
        has_spare_fuel: bool,
    ) -> bool {
        let is_ignored = has_spare_fuel && oldest_id.is_some() && oldest_id == self.oldest_id;
        self.ignored_period_count = if is_ignored {
            self.ignored_period_count + 1
        } else {
            0
        };
        self.oldest_id = oldest_id;
        // Once per transaction, so that one which no leader can include costs a single change.
        self.ignored_period_count == MAX_IGNORED_PERIODS
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn find_detections(periods: &[(Option<u8>, bool)]) -> Vec<usize> {
        let mut detector = CensorshipDetector::default();
        let is_detection = |index: &usize| {
            let (id, has_spare_fuel) = periods[*index];
            detector.record_period(id.map(|byte| TransactionId([byte; 32])), has_spare_fuel)
        };
        (0..periods.len()).filter(is_detection).collect()
    }

    #[test]
    fn ignored_transaction_is_reported_once() {
        assert_eq!(find_detections(&[(Some(1), true); 9]), [3]);
    }

    #[test]
    fn backlog_empty_pool_and_progress_are_not_reported() {
        assert!(find_detections(&[(Some(1), false); 9]).is_empty());
        assert!(find_detections(&[(None, true); 9]).is_empty());
        assert!(find_detections(&[1, 1, 1, 2, 2, 2].map(|id| (Some(id), true))).is_empty());
    }
}
