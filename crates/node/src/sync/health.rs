//! Decides whether a node keeps up with the chain and reaches its producers.
//!
//! Time is counted in blocks, so that neither a pause nor a halted chain changes a verdict.

use std::time::Duration;

use meterchain_network::SyncStatus;

/// A node whose lag stays small while the chain grows by this many blocks keeps up.
const STEADY_BLOCK_COUNT: u64 = 6;
/// A producer is isolated once it has applied this many blocks without connections to a quorum.
const ISOLATED_BLOCK_COUNT: u64 = 6;
/// A shorter round trip to a quorum is ordinary distance, and must not affect the choice of parents.
const MIN_REPORTED_DELAY: Duration = Duration::from_secs(1);
/// What an isolated producer reports, since it cannot tell how late its blocks are.
const ISOLATED_DELAY: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct LagTracker {
    /// The peers' height since which the node has not been behind.
    steady_start_height: Option<u64>,
    pub is_lagging: bool,
}

impl LagTracker {
    /// Returns whether the node keeps up. One that needs more than a slot to replay and store a
    /// block can do so without ever having the newest one.
    pub fn record_status(&mut self, status: SyncStatus, peer_height: u64) -> bool {
        if status >= SyncStatus::Behind {
            (self.is_lagging, self.steady_start_height) = (true, None);
            return false;
        }
        // A height of 0 means that no peer has answered yet.
        self.steady_start_height.take_if(|height| *height == 0);
        let start_height = *self.steady_start_height.get_or_insert(peer_height);
        let keeps_up =
            status == SyncStatus::Current || peer_height >= start_height + STEADY_BLOCK_COUNT;
        self.is_lagging &= !keeps_up;
        keeps_up
    }
}

/// A producer gets final blocks over the relay too, but sends transactions only over the mesh.
#[derive(Default)]
pub(super) struct IsolationTracker {
    /// The node's height when it lost the quorum.
    start_height: Option<u64>,
}

impl IsolationTracker {
    /// Returns whether the node is isolated.
    pub fn record_status(&mut self, lacks_quorum: bool, height: u64) -> bool {
        self.start_height = lacks_quorum.then(|| self.start_height.unwrap_or(height));
        (self.start_height)
            .is_some_and(|start_height| height >= start_height + ISOLATED_BLOCK_COUNT)
    }
}

/// Returns the delay that a producer with `round_trip` to a quorum reports to its followers.
pub(super) fn select_reported_delay(round_trip: Option<Duration>, is_isolated: bool) -> Duration {
    match round_trip {
        _ if is_isolated => ISOLATED_DELAY,
        Some(delay) if delay >= MIN_REPORTED_DELAY => delay,
        _ => Duration::ZERO,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn producer_reports_only_an_unusual_delay() {
        let delays_ms = [
            (Some(300), false),
            (Some(8_000), false),
            (None, false),
            (None, true),
        ]
        .map(|(delay_ms, is_isolated)| {
            select_reported_delay(delay_ms.map(Duration::from_millis), is_isolated).as_millis()
        });
        assert_eq!(delays_ms, [0, 8_000, 0, 60_000]);
    }

    #[test]
    fn lag_ends_at_the_newest_block_or_once_it_has_stayed_small() {
        let is_lagging_after = |lags: &[u64]| {
            let mut tracker = LagTracker::default();
            for (peer_height, lag) in (100..).zip(lags) {
                tracker.record_status(SyncStatus::from_lag(*lag), peer_height);
            }
            tracker.is_lagging
        };
        assert!(!is_lagging_after(&[3]));
        assert!(!is_lagging_after(&[6, 0, 3]));
        assert!(is_lagging_after(&[6, 3, 2, 1, 2, 1, 2]));
        assert!(!is_lagging_after(&[6, 3, 2, 1, 2, 1, 2, 1]));
        assert!(is_lagging_after(&[6, 3, 2, 1, 4, 1, 2, 1]));
    }

    #[test]
    fn producer_is_isolated_only_while_the_chain_advances_without_it() {
        let mut tracker = IsolationTracker::default();
        let verdicts = [
            (true, 10),
            (true, 10),
            (true, 15),
            (true, 16),
            (false, 17),
            (true, 18),
        ]
        .map(|(lacks_quorum, height)| tracker.record_status(lacks_quorum, height));
        assert_eq!(verdicts, [false, false, false, true, false, false]);
    }
}
