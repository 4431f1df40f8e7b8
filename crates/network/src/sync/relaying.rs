//! Relays blocks that did not come from the parent as whole segments.

use meterchain_types::FinalBlock;

use crate::relay::Segment;
use crate::shared::Shared;

/// Older blocks are not relayed; children that lack them fetch them by range.
const RELAYED_BLOCK_COUNT: u64 = 8;

/// Passes those of the verified `blocks` that are near the certified height to the children.
pub(crate) fn relay_newest_blocks(shared: &Shared, blocks: &[FinalBlock]) {
    if shared.local.borrow().is_producer {
        return;
    }
    let min_height = shared
        .verifier
        .get_certified_height()
        .saturating_sub(RELAYED_BLOCK_COUNT);
    for segment in blocks.split_inclusive(|block| block.certificate.is_some()) {
        if segment
            .last()
            .is_some_and(|last| last.certificate.is_some() && last.block.header.height > min_height)
        {
            let segment = Segment::new(segment.to_vec(), None);
            shared.tree.lock().relay_segment(segment);
        }
    }
}
