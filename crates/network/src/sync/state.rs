//! How far the node has come, and the one definition of "behind".

/// A node that lacks this many final blocks is [`SyncStatus::Behind`].
const BEHIND_BLOCK_COUNT: u64 = 4;
/// A node that lacks this many final blocks is [`SyncStatus::FarBehind`].
const FAR_BEHIND_BLOCK_COUNT: u64 = 17;

/// The distance of a node from the highest block that is proven final. Later variants are further.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum SyncStatus {
    /// The node has every final block.
    #[default]
    Current,
    /// It lacks a few blocks, which may be in transit.
    Lagging,
    /// It catches up by ranges at once. It does not lead, accept a child or serve as a new parent.
    Behind,
    /// It also releases its children, does not judge its parent, and is served as bulk traffic.
    FarBehind,
}

impl SyncStatus {
    /// Returns the status of a node that lacks `block_count` final blocks.
    pub fn from_lag(block_count: u64) -> Self {
        match block_count {
            0 => Self::Current,
            1..BEHIND_BLOCK_COUNT => Self::Lagging,
            BEHIND_BLOCK_COUNT..FAR_BEHIND_BLOCK_COUNT => Self::Behind,
            FAR_BEHIND_BLOCK_COUNT.. => Self::FarBehind,
        }
    }

    /// Returns the status of a node that has the blocks up to `height`.
    pub fn from_heights(height: u64, certified_height: u64) -> Self {
        Self::from_lag(certified_height.saturating_sub(height))
    }
}

/// What the delivery task does about the next block.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum FetchDecision {
    /// No block is missing.
    Idle,
    /// The block may be in transit, so it is fetched only after a timeout.
    AwaitTransit,
    FetchNow,
}

/// The blocks that are on their way to the node. It performs no I/O.
#[derive(Debug, Default)]
pub(crate) struct SyncState {
    /// The highest height that was delivered to the node.
    delivered_height: u64,
    /// The highest height up to which the node has assembled the remaining blocks itself.
    published_height: u64,
    /// The highest height that the parent has supplied, or that was final when it became the parent.
    relayed_height: u64,
    is_catch_up_requested: bool,
}

impl SyncState {
    /// Returns the highest height up to which the node has applied or queued every block.
    pub(crate) fn get_queued_height(&self, applied_height: u64) -> u64 {
        (applied_height.max(self.delivered_height)).max(self.published_height)
    }

    pub(crate) fn get_relayed_height(&self) -> u64 {
        self.relayed_height
    }

    pub(crate) fn decide_fetch(&self, applied_height: u64, certified_height: u64) -> FetchDecision {
        let queued_height = self.get_queued_height(applied_height);
        // A node that lags by its processor asks for blocks that are already in its queues.
        let has_queued_all_relayed =
            applied_height < self.relayed_height && self.relayed_height <= self.delivered_height;
        // A parent sends blocks in order, so it will not fill a gap below its last one.
        if (self.is_catch_up_requested && !has_queued_all_relayed)
            || self.relayed_height > queued_height
        {
            return FetchDecision::FetchNow;
        }
        match SyncStatus::from_heights(queued_height, certified_height) {
            SyncStatus::Current => FetchDecision::Idle,
            SyncStatus::Lagging => FetchDecision::AwaitTransit,
            SyncStatus::Behind | SyncStatus::FarBehind => FetchDecision::FetchNow,
        }
    }

    /// Blocks above a gap do not count as queued, because the node cannot apply them.
    pub(crate) fn record_published(&mut self, applied_height: u64, first: u64, last: u64) {
        if first.saturating_sub(1) <= self.get_queued_height(applied_height) {
            self.published_height = self.published_height.max(last);
        }
    }

    pub(crate) fn record_delivered(&mut self, height: u64) {
        self.delivered_height = self.delivered_height.max(height);
    }

    pub(crate) fn record_relayed(&mut self, height: u64) {
        self.relayed_height = self.relayed_height.max(height);
    }

    /// Makes delivery resume after the last applied block.
    pub(crate) fn restart_delivery(&mut self) {
        (self.delivered_height, self.published_height) = (0, 0);
    }

    /// Makes delivery resume after the last applied or delivered block, without a timeout.
    pub(crate) fn request_catch_up(&mut self) {
        (self.published_height, self.is_catch_up_requested) = (0, true);
    }

    /// Returns whether a catch-up was requested since the last call.
    pub(crate) fn take_catch_up_request(&mut self) -> bool {
        std::mem::take(&mut self.is_catch_up_requested)
    }
}

#[cfg(test)]
mod tests {
    use super::FetchDecision::{AwaitTransit, FetchNow, Idle};
    use super::SyncStatus::{Behind, Current, FarBehind, Lagging};
    use super::*;

    #[test]
    fn lag_selects_the_status_and_the_fetch() {
        let heights = [5, 10, 11, 13, 14, 26, 27];
        assert_eq!(
            heights.map(|height| SyncStatus::from_heights(10, height)),
            [
                Current, Current, Lagging, Lagging, Behind, Behind, FarBehind
            ]
        );
        assert_eq!(
            heights.map(|height| SyncState::default().decide_fetch(10, height)),
            [
                Idle,
                Idle,
                AwaitTransit,
                AwaitTransit,
                FetchNow,
                FetchNow,
                FetchNow
            ]
        );
    }

    #[test]
    fn block_above_a_gap_is_not_queued_and_starts_a_fetch() {
        let mut state = SyncState::default();
        state.record_published(10, 11, 11);
        state.record_published(10, 13, 13);
        assert_eq!(state.get_queued_height(10), 11);
        assert_eq!(state.decide_fetch(10, 13), AwaitTransit);
        state.record_relayed(13);
        assert_eq!(state.decide_fetch(10, 13), FetchNow);
    }

    #[test]
    fn request_waits_until_the_delivered_blocks_of_the_parent_are_applied() {
        let mut state = SyncState::default();
        state.record_relayed(14);
        state.record_delivered(14);
        state.request_catch_up();
        assert_eq!(state.decide_fetch(10, 14), Idle);
        assert_eq!(state.decide_fetch(14, 14), FetchNow);
    }

    #[test]
    fn request_forgets_published_blocks_and_restart_forgets_delivered_ones_too() {
        let mut state = SyncState::default();
        state.record_delivered(12);
        state.record_published(10, 13, 14);
        state.request_catch_up();
        assert_eq!(state.get_queued_height(10), 12);
        assert_eq!(state.decide_fetch(10, 12), FetchNow);
        assert!(state.take_catch_up_request());
        assert_eq!(state.decide_fetch(10, 12), Idle);
        state.restart_delivery();
        assert_eq!(state.get_queued_height(10), 10);
    }
}
