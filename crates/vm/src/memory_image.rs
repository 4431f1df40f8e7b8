//! The initial contents of a contract's memory.

use std::ops::Range;

use crate::to_usize;

/// Segments with a smaller gap between them are restored with one copy.
const MIN_GAP_BYTES: usize = 256;

const HOST_PAGE_BYTES: usize = 4_096;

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

    /// Gives every byte of `memory`, which has the module's initial size, its initial value.
    ///
    /// Most of a memory is never written. The kernel maps all such pages to one page of zeros, so
    /// checking them is several times faster than clearing them, and leaves the L1 cache intact.
    pub fn restore_memory(&self, memory: &mut [u8], used_pages: &mut UsedPages) {
        let (pages, _) = memory.as_chunks_mut::<HOST_PAGE_BYTES>();
        used_pages.0.resize(pages.len(), false);
        for (page, is_used) in pages.iter_mut().zip(&mut used_pages.0) {
            *is_used = *is_used || !is_zero(page);
            if *is_used {
                page.fill(0);
            }
        }
        for (offset, bytes) in &self.runs {
            memory[*offset..][..bytes.len()].copy_from_slice(bytes);
        }
    }
}

/// For each host page of one instance, whether it has ever held anything but zeros. Such a page is
/// cleared without a check.
#[derive(Default)]
pub(crate) struct UsedPages(Vec<bool>);

#[inline(always)]
fn is_zero_inline(page: &[u8; HOST_PAGE_BYTES]) -> bool {
    let words = page.as_chunks().0.iter().copied().map(u64::from_ne_bytes);
    words.fold(0, std::ops::BitOr::bitor) == 0
}

fn is_zero(page: &[u8; HOST_PAGE_BYTES]) -> bool {
    #[cfg(target_arch = "x86_64")]
    {
        #[target_feature(enable = "avx512f")]
        fn is_zero_avx512(page: &[u8; HOST_PAGE_BYTES]) -> bool {
            is_zero_inline(page)
        }
        #[target_feature(enable = "avx2")]
        fn is_zero_avx2(page: &[u8; HOST_PAGE_BYTES]) -> bool {
            is_zero_inline(page)
        }
        #[expect(
            unsafe_code,
            reason = "uses instructions that are detected at run time"
        )]
        // SAFETY: Each function is called only if the processor has its instructions.
        unsafe {
            if is_x86_feature_detected!("avx512f") {
                return is_zero_avx512(page);
            }
            if is_x86_feature_detected!("avx2") {
                return is_zero_avx2(page);
            }
        }
    }
    is_zero_inline(page)
}
