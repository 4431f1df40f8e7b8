//! Decides which range to request next, and orders the responses.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use meterchain_types::FinalBlock;

use super::serving::MAX_RESPONSE_BLOCKS;

const TARGET_RESPONSE_BYTES: u64 = 1 << 20;
const INITIAL_RANGE_LENGTH: u64 = 32;
/// How far requests may be ahead of the delivery, for each that may be in flight.
const WINDOW_BYTES_PER_REQUEST: u64 = 4 << 20;

/// The mean size and bill of a range's blocks.
#[derive(Clone, Copy, Debug)]
pub(super) struct BlockSize {
    pub byte_count: u64,
    pub billed_us: u64,
}

/// Verified consecutive blocks, the last of which has a certificate.
pub(super) struct FetchedRange {
    blocks: Vec<FinalBlock>,
    block_size: BlockSize,
}

impl FetchedRange {
    /// `blocks` must not be empty.
    pub(super) fn new(blocks: Vec<FinalBlock>, byte_count: usize) -> Self {
        let entries = blocks.iter().flat_map(|block| block.block.entries.iter());
        let billed_us = entries.fold(0_u64, |sum, entry| sum.saturating_add(entry.receipt.cpu_us));
        let block_size = BlockSize {
            byte_count: byte_count.div_ceil(blocks.len()) as u64,
            billed_us: billed_us.div_ceil(blocks.len() as u64),
        };
        Self { blocks, block_size }
    }

    fn estimate_bytes(&self) -> u64 {
        (self.block_size.byte_count).saturating_mul(self.blocks.len() as u64)
    }
}

/// The ranges that are fetched but not yet delivered.
pub(super) struct Schedule {
    /// Keyed by first and last height. Ranges can overlap.
    buffered: BTreeMap<(u64, u64), FetchedRange>,
    /// That of the latest response.
    block_size: Option<BlockSize>,
    window_bytes: u64,
}

impl Schedule {
    pub(super) fn new(max_request_count: usize) -> Self {
        Self {
            buffered: BTreeMap::new(),
            block_size: None,
            window_bytes: WINDOW_BYTES_PER_REQUEST.saturating_mul(max_request_count as u64),
        }
    }

    pub(super) fn get_block_size(&self) -> Option<BlockSize> {
        self.block_size
    }

    /// Buffers `range`, and sizes later requests by its blocks.
    pub(super) fn insert_range(&mut self, range: FetchedRange) {
        self.block_size = Some(range.block_size);
        self.buffer_range(range);
    }

    fn buffer_range(&mut self, range: FetchedRange) {
        if let (Some(first), Some(last)) = (range.blocks.first(), range.blocks.last()) {
            (self.buffered).insert((first.block.header.height, last.block.header.height), range);
        }
    }

    /// Removes and returns blocks that start at `next_height`, discarding older ones. They end with
    /// their range, or at the first certificate from the block number `block_count` on.
    pub(super) fn take_blocks(
        &mut self,
        next_height: u64,
        block_count: usize,
    ) -> Option<Vec<FinalBlock>> {
        loop {
            let entry =
                (self.buffered.first_entry()).filter(|entry| entry.key().0 <= next_height)?;
            let mut range = entry.remove();
            (range.blocks).retain(|block| block.block.header.height >= next_height);
            let end = ((1..).zip(&range.blocks))
                .find(|(count, block)| *count >= block_count && block.certificate.is_some())
                .map_or(range.blocks.len(), |(count, _)| count);
            let blocks = Vec::from_iter(range.blocks.drain(..end));
            self.buffer_range(range);
            if !blocks.is_empty() {
                return Some(blocks);
            }
        }
    }

    /// Returns the lowest range within `missing` and the window that is neither buffered nor in `requested`.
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
        // A response ends early if its blocks are large, so guessed offsets would leave the buffer full
        // of blocks that are needed last. The second limit is for blocks that have grown since.
        let (range_length, window_length) = match self.block_size {
            None => (INITIAL_RANGE_LENGTH, 1),
            Some(BlockSize { byte_count, .. }) => (
                (TARGET_RESPONSE_BYTES.div_ceil(byte_count)).min(MAX_RESPONSE_BLOCKS),
                self.window_bytes.div_ceil(byte_count).max(2),
            ),
        };
        let buffered_bytes: u64 = self
            .buffered
            .values()
            .map(FetchedRange::estimate_bytes)
            .sum();
        let has_room = first_height == next_height
            || (first_height < next_height.saturating_add(window_length)
                && buffered_bytes / 2 < self.window_bytes);
        let gap = first_height
            ..=last_height.min(first_height.saturating_add(range_length.saturating_sub(1)));
        (has_room && !gap.is_empty()).then_some(gap)
    }
}
