//! The ranges that this node's catch-up is fetching, which near peers can have before they are stored.

use std::collections::BTreeMap;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::watch;

#[derive(Default)]
struct SharedRange {
    /// The verified response, once it has arrived.
    frame: watch::Sender<Option<Bytes>>,
    /// Whether the node has asked a peer that stores the range, and so waits for no other catch-up.
    has_source: bool,
}

/// The ranges by their first height. The catch-up's window bounds their size.
#[derive(Default)]
pub(crate) struct SharedRanges(Mutex<BTreeMap<u64, SharedRange>>);

impl SharedRanges {
    pub(super) fn record_request(&self, first_height: u64, has_source: bool) {
        self.0.lock().entry(first_height).or_default().has_source |= has_source;
    }

    pub(super) fn has_source(&self, first_height: u64) -> bool {
        (self.0.lock().get(&first_height)).is_some_and(|range| range.has_source)
    }

    /// Passes the verified `frame` to the peers that wait for it.
    pub(super) fn record_response(&self, first_height: u64, frame: Bytes) {
        if let Some(range) = self.0.lock().get(&first_height) {
            range.frame.send_replace(Some(frame));
        }
    }

    /// Drops the ranges that start at or below `stored_height`, and the unanswered ones below `next_height`.
    pub(super) fn remove_ranges(&self, stored_height: u64, next_height: u64) {
        self.0.lock().retain(|height, range| {
            *height > stored_height && (*height >= next_height || range.frame.borrow().is_some())
        });
    }

    /// Returns the `Blocks` frame from `first_height`, or `None` if the node is not fetching it.
    ///
    /// Only a peer that `has_higher_id` waits while this node is still asking the region, so the waits
    /// form no cycle, and the node with the lowest id fetches for all that ask at once.
    pub(crate) async fn wait_for_frame(
        &self,
        first_height: u64,
        has_higher_id: bool,
    ) -> Option<Bytes> {
        let mut frame = (self.0.lock().get(&first_height))
            .filter(|range| has_higher_id || range.has_source || range.frame.borrow().is_some())
            .map(|range| range.frame.subscribe())?;
        frame.wait_for(Option::is_some).await.ok()?.clone()
    }
}
