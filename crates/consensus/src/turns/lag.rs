//! Notices that this producer lacks a block without which it cannot vote in later views.
//!
//! Its engine follows the certificates whether or not the node has replayed their blocks, so neither
//! its view nor its silence shows that to its peers.

use std::collections::VecDeque;

use meterchain_types::timing::{DISK_TIMEOUT, STATUS_INTERVAL};

/// A replay gets as long as a disk operation, since the slowest voters always trail the certificates.
const STATUS_COUNT: usize = (DISK_TIMEOUT.as_millis() / STATUS_INTERVAL.as_millis()) as usize;

#[derive(Default)]
pub(crate) struct LagDetector {
    /// The highest view whose block this node has replayed.
    replayed_view: u64,
    final_view: u64,
    /// The highest notarized view, unless it is nullified too.
    notarized_view: u64,
    /// The higher of the last two at each recent status, the oldest first.
    required_views: VecDeque<u64>,
}

impl LagDetector {
    pub fn record_replay(&mut self, view: u64) {
        self.replayed_view = self.replayed_view.max(view);
    }

    pub fn record_finalization(&mut self, view: u64) {
        self.final_view = self.final_view.max(view);
    }

    pub(super) fn record_notarization(&mut self, view: u64) {
        self.notarized_view = self.notarized_view.max(view);
    }

    pub(super) fn record_nullification(&mut self, view: u64) {
        if self.notarized_view == view {
            self.notarized_view = 0;
        }
    }

    /// Counts one status. Returns a view whose block has been required for [`STATUS_COUNT`] of them,
    /// and is not replayed.
    pub(super) fn poll_missing_view(&mut self) -> Option<u64> {
        let required_view = self.final_view.max(self.notarized_view);
        self.required_views.push_back(required_view);
        if self.required_views.len() <= STATUS_COUNT {
            return None;
        }
        let view = self.required_views.pop_front()?.min(required_view);
        (view > self.replayed_view).then_some(view)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn block_is_missing_after_a_second_until_it_is_replayed_or_nullified() {
        let endings = [
            LagDetector::record_replay,
            LagDetector::record_nullification,
        ];
        for end_lag in endings {
            let mut detector = LagDetector::default();
            detector.record_notarization(5);
            assert!((0..STATUS_COUNT).all(|_| detector.poll_missing_view().is_none()));
            assert_eq!(detector.poll_missing_view(), Some(5));
            end_lag(&mut detector, 5);
            assert_eq!(detector.poll_missing_view(), None);
        }
    }

    #[test]
    fn replay_that_trails_each_certificate_by_a_slot_is_no_lag() {
        let mut detector = LagDetector::default();
        for view in 1..10 {
            detector.record_finalization(view);
            assert!((0..STATUS_COUNT / 2).all(|_| detector.poll_missing_view().is_none()));
            detector.record_replay(view);
        }
    }
}
