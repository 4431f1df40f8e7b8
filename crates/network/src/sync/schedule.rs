//! Decides which range to request next, and orders the responses.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use meterchain_types::FinalBlock;

use super::serving::MAX_RESPONSE_BLOCKS;

const TARGET_RESPONSE_BYTES: u64 = 1 << 20;
const INITIAL_RANGE_LENGTH: u64 = 32;
/// Above this, only the range that the node needs next is requested.
const MAX_BUFFERED_BYTES: usize = 8 << 20;

/// Verified consecutive blocks, the last of which has a certificate.
pub(super) struct FetchedRange {
    pub blocks: Vec<FinalBlock>,
    pub byte_count: usize,
}

/// The ranges that are fetched but not yet delivered.
pub(super) struct Schedule {
    /// Keyed by first and last height. Ranges can overlap.
    buffered: BTreeMap<(u64, u64), FetchedRange>,
    range_length: u64,
}

impl Schedule {
    pub(super) fn new() -> Self {
        Self {
            buffered: BTreeMap::new(),
            range_length: INITIAL_RANGE_LENGTH,
        }
    }

    /// Buffers `range`, and sizes later requests by its mean block size.
    pub(super) fn insert_range(&mut self, range: FetchedRange) {
        let (Some(first), Some(last)) = (range.blocks.first(), range.blocks.last()) else {
            return;
        };
        let block_bytes = range.byte_count.div_ceil(range.blocks.len()) as u64;
        self.range_length = TARGET_RESPONSE_BYTES
            .div_ceil(block_bytes)
            .min(MAX_RESPONSE_BLOCKS);
        self.buffered
            .insert((first.block.header.height, last.block.header.height), range);
    }

    /// Removes and returns blocks that start at `next_height`, discarding older ones.
    pub(super) fn take_blocks(&mut self, next_height: u64) -> Option<Vec<FinalBlock>> {
        loop {
            let entry = self
                .buffered
                .first_entry()
                .filter(|entry| entry.key().0 <= next_height)?;
            let mut blocks = entry.remove().blocks;
            blocks.retain(|block| block.block.header.height >= next_height);
            if !blocks.is_empty() {
                return Some(blocks);
            }
        }
    }

    /// Returns the lowest range within `missing` that is neither buffered nor in `requested`.
    pub(super) fn find_gap(
        &self,
        missing: RangeInclusive<u64>,
        requested: impl IntoIterator<Item = RangeInclusive<u64>>,
    ) -> Option<RangeInclusive<u64>> {
        let mut covered: Vec<(u64, u64)> = requested
            .into_iter()
            .map(RangeInclusive::into_inner)
            .collect();
        covered.extend(self.buffered.keys());
        covered.sort_unstable();
        let (mut first_height, mut last_height) = missing.into_inner();
        let next_height = first_height;
        for (covered_first, covered_last) in covered {
            if covered_first > first_height {
                last_height = last_height.min(covered_first.saturating_sub(1));
                break;
            }
            first_height = first_height.max(covered_last.saturating_add(1));
        }
        let buffered_bytes: usize = self.buffered.values().map(|range| range.byte_count).sum();
        let has_room = buffered_bytes < MAX_BUFFERED_BYTES || first_height == next_height;
        let gap = first_height
            ..=last_height.min(first_height.saturating_add(self.range_length.saturating_sub(1)));
        (has_room && !gap.is_empty()).then_some(gap)
    }
}
