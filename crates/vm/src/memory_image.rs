//! The initial contents of a contract's memory.

use std::ops::Range;

use crate::to_usize;

/// Segments with a smaller gap between them are restored with one copy.
const MIN_GAP_BYTES: usize = 256;

/// Disjoint runs of data in ascending order. All other bytes are zero.
pub(crate) struct MemoryImage {
    runs: Vec<(usize, Vec<u8>)>,
}

impl MemoryImage {
    /// Applies validated `(offset, bytes)` segments in order, as instantiation does.
    pub fn new(segments: &[(u32, &[u8])]) -> Self {
        let to_range = |(offset, bytes): &(u32, &[u8])| {
            to_usize(*offset)..to_usize(*offset).saturating_add(bytes.len())
        };
        let mut ranges: Vec<Range<usize>> = segments.iter().map(to_range).collect();
        ranges.sort_by_key(|range| range.start);
        ranges.dedup_by(|next, run| {
            let is_near = next.start < run.end.saturating_add(MIN_GAP_BYTES);
            if is_near {
                run.end = run.end.max(next.end);
            }
            is_near
        });
        let mut runs = Vec::from_iter(ranges.iter().map(|run| (run.start, vec![0; run.len()])));
        for (offset, segment) in segments {
            let offset = to_usize(*offset);
            let index = runs
                .partition_point(|run| run.0 <= offset)
                .saturating_sub(1);
            let (start, bytes) = &mut runs[index];
            bytes[offset.saturating_sub(*start)..][..segment.len()].copy_from_slice(segment);
        }
        Self { runs }
    }

    pub fn get_size_bytes(&self) -> usize {
        let sizes = self.runs.iter().map(|(_, bytes)| bytes.len());
        sizes.fold(0, usize::saturating_add)
    }

    /// Overwrites every byte of `memory`, which has the module's initial size.
    pub fn restore_memory(&self, mut memory: &mut [u8]) {
        // Compilers put the stack just below the data, so this order leaves both in the L1 cache.
        for (offset, bytes) in self.runs.iter().rev() {
            let (prefix, rest) = memory.split_at_mut(*offset);
            let (data, gap) = rest.split_at_mut(bytes.len());
            gap.fill(0);
            data.copy_from_slice(bytes);
            memory = prefix;
        }
        memory.fill(0);
    }
}
