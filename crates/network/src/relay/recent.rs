//! The newest verified blocks, which are relayed whether or not the node has applied them.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use meterchain_types::{FinalBlock, get_encoded_length};

use crate::message::Message;

const MAX_SEGMENT_COUNT: usize = 16;
const MAX_TOTAL_BYTES: usize = 8 << 20;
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
pub(super) struct RecentSegments(BTreeMap<u64, Arc<Segment>>);

impl RecentSegments {
    /// Returns false if a segment with the same last height is present.
    pub(super) fn insert_segment(&mut self, segment: Arc<Segment>) -> bool {
        let last_height = segment.get_last_height();
        if self.0.contains_key(&last_height) {
            return false;
        }
        self.0.insert(last_height, segment);
        while self.0.len() > MAX_SEGMENT_COUNT
            || (self.0.len() > 1 && self.count_bytes() > MAX_TOTAL_BYTES)
        {
            self.0.pop_first();
        }
        true
    }

    /// Returns the consecutive blocks that start at `first_height`.
    pub(super) fn get_blocks(&self, first_height: u64) -> Vec<FinalBlock> {
        let mut blocks = Vec::new();
        for block in self
            .0
            .range(first_height..)
            .flat_map(|(_, segment)| &segment.blocks)
        {
            if block.block.header.height == first_height.saturating_add(blocks.len() as u64) {
                blocks.push(block.clone());
            }
        }
        blocks
    }

    /// Returns the frames of the segments that end above `height`.
    pub(super) fn get_frames_above(&self, height: u64) -> impl Iterator<Item = Bytes> {
        self.0
            .range(height.saturating_add(1)..)
            .map(|(_, segment)| segment.get_frame())
    }

    fn count_bytes(&self) -> usize {
        self.0.values().map(|segment| segment.byte_count).sum()
    }
}

/// The end of a producer's stream. A new child gets it first, so it joins in the middle of a block.
#[derive(Default)]
pub(super) struct RecentStream {
    /// Each message with the tick in which it was published.
    messages: VecDeque<(u64, Bytes)>,
    byte_count: usize,
}

impl RecentStream {
    pub(super) fn push_message(&mut self, tick: u64, message: Bytes) {
        self.byte_count = self.byte_count.saturating_add(message.len());
        self.messages.push_back((tick, message));
        self.remove_old_messages(tick);
    }

    pub(super) fn remove_old_messages(&mut self, tick: u64) {
        while let Some((_, message)) = self.messages.pop_front_if(|(message_tick, _)| {
            self.byte_count > MAX_TOTAL_BYTES
                || tick.saturating_sub(*message_tick) >= STREAM_TICK_COUNT
        }) {
            self.byte_count = self.byte_count.saturating_sub(message.len());
        }
    }

    pub(super) fn get_frames(&self) -> impl Iterator<Item = Bytes> {
        (self.messages.iter()).map(|(_, message)| Message::Stream(message.clone()).to_frame())
    }
}
