//! The newest verified blocks, which are relayed whether or not the node has applied them.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use meterchain_types::{FinalBlock, get_encoded_length};

use crate::message::Message;

const MAX_SEGMENT_COUNT: usize = 16;
/// The limit on what a new child gets, and on the segments that the node has applied.
const MAX_TOTAL_BYTES: usize = 8 << 20;
/// The limit with those that it has yet to apply. Fetching them again would slow down a node that
/// already lags. It holds [`MAX_SEGMENT_COUNT`] blocks of 30,000 ordinary transactions.
const MAX_UNAPPLIED_BYTES: usize = 128 << 20;
/// A delivery ends with the segment that reaches this size, so that its stages overlap with the next.
const DELIVERY_BYTES: usize = 2 << 20;
/// The stream of at least two slots is kept, which covers every block that is not final yet.
const STREAM_TICK_COUNT: u64 = 3;

/// Verified consecutive blocks, the last of which has a certificate.
pub(crate) struct Segment {
    pub(super) blocks: Vec<FinalBlock>,
    frame: OnceLock<Bytes>,
    byte_count: usize,
}

impl Segment {
    /// `frame` is the encoding of `blocks`, if they arrived as one message.
    pub(crate) fn new(blocks: Vec<FinalBlock>, frame: Option<Bytes>) -> Self {
        Self {
            byte_count: frame
                .as_ref()
                .map_or_else(|| get_encoded_length(&blocks), Bytes::len),
            frame: frame.map(OnceLock::from).unwrap_or_default(),
            blocks,
        }
    }

    pub(crate) fn get_last_height(&self) -> u64 {
        self.blocks
            .last()
            .map_or(0, |last| last.block.header.height)
    }

    pub(super) fn get_frame(&self) -> Bytes {
        self.frame
            .get_or_init(|| Message::Blocks(self.blocks.clone()).to_frame())
            .clone()
    }
}

/// Segments by their last height. They can overlap, and there can be gaps between them.
#[derive(Default)]
pub(super) struct RecentSegments {
    by_height: BTreeMap<u64, Arc<Segment>>,
    applied_height: u64,
}

impl RecentSegments {
    /// Returns false if a segment with the same last height is present.
    pub(super) fn insert_segment(&mut self, segment: Arc<Segment>) -> bool {
        let last_height = segment.get_last_height();
        if self.by_height.contains_key(&last_height) {
            return false;
        }
        self.by_height.insert(last_height, segment);
        while self.by_height.len() > 1
            && let Some(oldest_height) = self.by_height.keys().next()
        {
            let max_bytes = match *oldest_height > self.applied_height {
                true => MAX_UNAPPLIED_BYTES,
                false => MAX_TOTAL_BYTES,
            };
            let segments = self.by_height.values();
            if segments.len() <= MAX_SEGMENT_COUNT
                && segments.map(|segment| segment.byte_count).sum::<usize>() <= max_bytes
            {
                break;
            }
            self.by_height.pop_first();
        }
        true
    }

    pub(super) fn record_applied_height(&mut self, height: u64) {
        self.applied_height = height;
    }

    /// Returns consecutive blocks that start at `first_height`.
    pub(super) fn get_blocks(&self, first_height: u64) -> Vec<FinalBlock> {
        let (mut blocks, mut byte_count) = (Vec::new(), 0_usize);
        for (_, segment) in self.by_height.range(first_height..) {
            for block in &segment.blocks {
                if block.block.header.height == first_height.saturating_add(blocks.len() as u64) {
                    blocks.push(block.clone());
                }
            }
            byte_count = byte_count.saturating_add(segment.byte_count);
            if !blocks.is_empty() && byte_count >= DELIVERY_BYTES {
                break;
            }
        }
        blocks
    }

    /// Returns the frames of the newest segments that end above `height`, oldest first.
    pub(super) fn get_frames_above(&self, height: u64) -> Vec<Bytes> {
        let (mut frames, mut byte_count) = (Vec::new(), 0_usize);
        for (_, segment) in self.by_height.range(height.saturating_add(1)..).rev() {
            byte_count = byte_count.saturating_add(segment.byte_count);
            if !frames.is_empty() && byte_count > MAX_TOTAL_BYTES {
                break;
            }
            frames.insert(0, segment.get_frame());
        }
        frames
    }
}

/// The end of a producer's stream. A new child gets it first, so it joins in the middle of a block.
#[derive(Default)]
pub(super) struct RecentStream {
    /// Each message with the tick in which it was published, and the height of its block unless it is a certificate.
    messages: VecDeque<(u64, Option<u64>, Bytes)>,
    byte_count: usize,
}

impl RecentStream {
    pub(super) fn push_message(&mut self, tick: u64, height: Option<u64>, message: Bytes) {
        self.byte_count = self.byte_count.saturating_add(message.len());
        self.messages.push_back((tick, height, message));
        self.remove_old_messages(tick);
    }

    pub(super) fn remove_old_messages(&mut self, tick: u64) {
        while let Some((.., message)) = self.messages.pop_front_if(|(message_tick, ..)| {
            self.byte_count > MAX_TOTAL_BYTES
                || tick.saturating_sub(*message_tick) >= STREAM_TICK_COUNT
        }) {
            self.byte_count = self.byte_count.saturating_sub(message.len());
        }
    }

    /// Omits the blocks up to `height`, behind which the live stream would wait.
    pub(super) fn get_frames_above(&self, height: u64) -> impl Iterator<Item = Bytes> {
        (self.messages.iter())
            .filter(move |(_, other, _)| other.is_none_or(|other| other > height))
            .map(|(.., message)| Message::Stream(message.clone()).to_frame())
    }
}

#[cfg(test)]
mod tests {
    use meterchain_testkit::TestChain;

    use super::*;

    #[test]
    fn large_segments_stay_until_they_are_applied_and_a_new_child_gets_only_the_newest() {
        let (mut chain, mut recent) = (TestChain::default(), RecentSegments::default());
        let mut insert_next_block = |recent: &mut RecentSegments| {
            let frame = Some(vec![0; 5 << 20].into());
            let segment = Segment::new(vec![chain.append_final_block(&[])], frame);
            assert!(recent.insert_segment(Arc::new(segment)));
        };
        let count_blocks =
            |recent: &RecentSegments| [1, 4, 5, 10].map(|height| recent.get_blocks(height).len());
        (0..10).for_each(|_| insert_next_block(&mut recent));
        assert_eq!(count_blocks(&recent), [1, 1, 1, 1]);
        assert_eq!(recent.get_frames_above(0).len(), 1);

        recent.record_applied_height(4);
        insert_next_block(&mut recent);
        assert_eq!(count_blocks(&recent), [0, 0, 1, 1]);
    }
}
