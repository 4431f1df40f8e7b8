//! Decides which segments a checkpoint empties, by moving their live pages.
//!
//! Each stream is collected from its oldest segment on. Most pages of the young stream are replaced
//! before that, and the rest move to the old stream, which gains garbage much more slowly.

use meterchain_platform::report_progress;
use meterchain_state::{SegmentIds, StoredBytes, Stream};

use super::page_log::Segments;

/// The young stream holds twice the state's leaf pages, within these numbers of segments, and
/// takes at most a third of the disk space that would be spare without it.
const MIN_YOUNG_SEGMENTS: u64 = 2;
const MAX_YOUNG_SEGMENTS: u64 = 32;
/// A checkpoint collects at most this multiple of what the previous one wrote, or this many
/// segments if that is more.
const PACE_FACTOR: u64 = 3;
const MIN_PACE_SEGMENTS: u64 = 4;

pub(super) struct Collector<'a> {
    pub segments: &'a Segments,
    pub segment_bytes: u64,
    /// The segments below these hold no page of the stored state.
    pub oldest_segments: SegmentIds,
    pub head_segments: SegmentIds,
    pub live_bytes: StoredBytes,
    pub previous_checkpoint_bytes: u64,
    /// The free disk space above the reserve.
    pub spare_bytes: u64,
}

impl Collector<'_> {
    /// Returns the oldest segments that the next checkpoint may refer to, and reads the others ahead.
    pub fn select_min_segments(&self) -> SegmentIds {
        let [young, old] = Stream::ALL.map(|stream| self.select_min_segment(stream));
        SegmentIds { young, old }
    }

    fn get_max_bytes(&self, stream: Stream, stored_bytes: u64) -> u64 {
        let (live, min_bytes) = (self.live_bytes, MIN_YOUNG_SEGMENTS * self.segment_bytes);
        match stream {
            Stream::Young => {
                let max_bytes = (self.spare_bytes.saturating_add(stored_bytes) / 3)
                    .clamp(min_bytes, MAX_YOUNG_SEGMENTS * self.segment_bytes);
                2 * live.index_bytes + (2 * live.leaf_bytes).clamp(min_bytes, max_bytes)
            }
            // At most two thirds are live, so a byte of garbage costs at most two moved bytes.
            Stream::Old => live.leaf_bytes + live.leaf_bytes / 2 + min_bytes,
        }
    }

    fn select_min_segment(&self, stream: Stream) -> u32 {
        let mut min_segment_id = self.oldest_segments.get(stream);
        let mut lengths = self.segments.list_lengths(stream);
        lengths.retain(|(segment_id, _)| *segment_id >= min_segment_id);
        let total_bytes: u64 = lengths.iter().map(|(_, length)| length).sum();
        let pace_bytes = (PACE_FACTOR * self.previous_checkpoint_bytes)
            .max(MIN_PACE_SEGMENTS * self.segment_bytes);
        let mut excess_bytes =
            (total_bytes.saturating_sub(self.get_max_bytes(stream, total_bytes))).min(pace_bytes);
        for (segment_id, length) in lengths {
            if excess_bytes == 0 || segment_id == self.head_segments.get(stream) {
                break;
            }
            self.segments
                .preload_segment(stream, segment_id, report_progress);
            excess_bytes = excess_bytes.saturating_sub(length);
            min_segment_id = segment_id + 1;
        }
        min_segment_id
    }
}
