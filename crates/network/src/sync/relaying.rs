//! Relays blocks that did not come from the parent as whole segments.

use meterchain_types::FinalBlock;

use crate::SyncStatus;
use crate::relay::Segment;
use crate::shared::NetworkState;

/// Passes those of the verified `blocks` that are near the certified height to the children.
/// Children that lack older ones fetch them by range.
pub(crate) fn relay_newest_blocks(shared: &NetworkState, blocks: &[FinalBlock]) {
    if shared.local.borrow().is_producer {
        return;
    }
    let certified_height = shared.verifier.get_certified_height();
    for segment in blocks.split_inclusive(|block| block.certificate.is_some()) {
        if segment.last().is_some_and(|last| {
            let status = SyncStatus::from_heights(last.block.header.height, certified_height);
            last.certificate.is_some() && status < SyncStatus::FarBehind
        }) {
            let segment = Segment::new(segment.to_vec(), None);
            shared.tree.lock().relay_segment(segment);
        }
    }
}
