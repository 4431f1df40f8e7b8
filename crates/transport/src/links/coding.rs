//! Divides a message into shards that fit a datagram, and collects them.

use std::collections::BTreeMap;

use crate::erasure_code::{self, compute_shard_bytes, decode_shards};

/// With all headers, a shard fits in an IPv6 packet of 1,400 bytes, which passes through most tunnels.
pub(super) const MAX_SHARD_BYTES: usize = 1_280;
/// A message has one recovery shard, and another for every this many original ones.
const ORIGINALS_PER_RECOVERY_SHARD: usize = 8;

/// The shards of a message, which follow from its length alone.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Layout {
    message_bytes: usize,
    original_count: usize,
    recovery_count: usize,
    shard_bytes: usize,
}

impl Layout {
    pub fn new(message_bytes: usize) -> Self {
        let original_count = message_bytes.div_ceil(MAX_SHARD_BYTES).max(1);
        Self {
            message_bytes,
            original_count,
            recovery_count: 1 + original_count / ORIGINALS_PER_RECOVERY_SHARD,
            shard_bytes: compute_shard_bytes(message_bytes, original_count),
        }
    }
}

/// Returns the concatenated shards of `message`, the original ones first, and the size of each.
pub(super) fn encode_shards(message: &[u8]) -> (Vec<u8>, usize) {
    let layout = Layout::new(message.len());
    erasure_code::encode_shards(message, layout.original_count, layout.recovery_count)
}

/// The shards of one message that have arrived.
pub(super) struct ShardSet {
    layout: Layout,
    shards: BTreeMap<usize, Vec<u8>>,
}

impl ShardSet {
    pub fn new(layout: Layout) -> Self {
        let shards = BTreeMap::new();
        Self { layout, shards }
    }

    pub fn count_shards(&self) -> usize {
        self.shards.len()
    }

    /// Adds `shard` if it fits the layout, and returns whether the message can be decoded.
    pub fn insert_shard(&mut self, index: usize, shard: &[u8]) -> bool {
        let layout = self.layout;
        if index < layout.original_count + layout.recovery_count
            && shard.len() == layout.shard_bytes
        {
            self.shards.insert(index, shard.to_vec());
        }
        self.shards.len() >= layout.original_count
    }

    pub fn decode_message(self) -> Option<Vec<u8>> {
        let layout = self.layout;
        let mut message = decode_shards(self.shards, layout.original_count, layout.recovery_count)?;
        message.truncate(layout.message_bytes);
        Some(message)
    }
}

#[cfg(test)]
mod tests {
    use rand::seq::SliceRandom;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn any_shards_as_many_as_the_originals_restore_the_message() {
        let mut rng = rand::rngs::StdRng::seed_from_u64(1);
        for message_bytes in [
            0,
            1,
            2,
            1_279,
            1_280,
            1_281,
            8_960,
            10_241,
            100_001,
            512 << 10,
        ] {
            let mut message = vec![0; message_bytes];
            rng.fill_bytes(&mut message);
            let (shards, shard_bytes) = encode_shards(&message);
            assert!(shard_bytes <= MAX_SHARD_BYTES);
            let mut shards = Vec::from_iter(shards.chunks(shard_bytes).enumerate());
            for _ in 0..8 {
                shards.shuffle(&mut rng);
                let layout = Layout::new(message_bytes);
                let mut set = ShardSet::new(layout);
                assert!(!set.insert_shard(shards.len(), shards[0].1));
                assert!(!set.insert_shard(0, &shards[0].1[1..]));
                let last_position =
                    (shards.iter()).position(|(index, shard)| set.insert_shard(*index, shard));
                assert_eq!(last_position, Some(layout.original_count - 1));
                assert!(set.decode_message().as_ref() == Some(&message));
            }
        }
    }
}
