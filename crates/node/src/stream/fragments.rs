//! Divides a chunk into fragments, and joins the authenticated fragments of one stream into chunks.

use std::collections::BTreeMap;
use std::time::Duration;

use borsh::BorshDeserialize;
use meterchain_crypto::SecretKey;
use meterchain_transport::{decode_shards, encode_shards};
use meterchain_types::{Hash, Signature, encode};

use crate::timer::Uptime;
use crate::wire::{Chunk, Fragment};

/// After one of its fragments has arrived, a chunk is not requested for as long as it takes at this rate.
/// A relay on 10 Mbit/s sends more than the chunk's size.
const SLOWEST_BYTES_PER_SECOND: f64 = 800_000.0;
/// What a smaller fragment counts as, which bounds their number.
const MIN_COUNTED_BYTES: u64 = 8 << 10;

/// Returns how many recovery fragments may follow `count` original ones.
fn count_recovery_fragments(count: usize) -> usize {
    (count / 3).max(1)
}

/// Divides `chunk` into `total_count` fragments. If it `is_coded`, a quarter of them are for recovery.
pub(super) fn sign_fragments(
    chain_id: &Hash,
    chunk: &Chunk,
    total_count: usize,
    is_coded: bool,
    key: &SecretKey,
) -> Vec<Fragment> {
    let encoded = encode(chunk);
    let count = total_count - usize::from(is_coded) * (total_count / 4).max(1);
    let (shards, shard_bytes) = match is_coded {
        true => encode_shards(&encoded, count, count_recovery_fragments(count)),
        false => {
            let shard_bytes = encoded.len().div_ceil(count);
            (encoded, shard_bytes)
        }
    };
    let sign_shard = |(index, bytes): (u8, &[u8])| {
        let mut fragment = Fragment {
            position: chunk.position,
            chunk_index: chunk.index,
            index,
            count: count as u8,
            bytes: bytes.to_vec(),
            signature: Signature::ZERO,
        };
        fragment.signature = key.sign(&fragment.compute_digest(chain_id));
        fragment
    };
    (0..=u8::MAX)
        .zip(shards.chunks(shard_bytes))
        .take(total_count)
        .map(sign_shard)
        .collect()
}

pub(super) struct Fragments {
    chunks: BTreeMap<u32, PartialChunk>,
    remaining_bytes: u64,
}

#[derive(Default)]
struct PartialChunk {
    parts: BTreeMap<u8, Part>,
    repair_time: Uptime,
}

struct Part {
    /// Empty once the chunk is complete.
    bytes: Vec<u8>,
    is_relayed: bool,
}

impl Fragments {
    /// Accepts the chunks of a block of `max_block_bytes`, with their headers and recovery fragments.
    pub fn new(max_block_bytes: u64) -> Self {
        Self {
            chunks: BTreeMap::new(),
            remaining_bytes: max_block_bytes + max_block_bytes / 8 * 5,
        }
    }

    /// Returns whether `fragment` is new, or `is_routed` through this node and not relayed yet.
    pub fn needs_fragment(&self, fragment: &Fragment, is_routed: bool) -> bool {
        (self.chunks.get(&fragment.chunk_index))
            .and_then(|chunk| chunk.parts.get(&fragment.index))
            .map_or(count_bytes(fragment) <= self.remaining_bytes, |part| {
                is_routed && !part.is_relayed
            })
    }

    /// Adds a `fragment` that [`Self::needs_fragment`] has accepted. Returns the chunk that it completes.
    pub fn add_fragment(
        &mut self,
        fragment: Fragment,
        is_routed: bool,
        now: Uptime,
    ) -> Option<Chunk> {
        let chunk = self.chunks.entry(fragment.chunk_index).or_default();
        if let Some(part) = chunk.parts.get_mut(&fragment.index) {
            part.is_relayed |= is_routed;
            return None;
        }
        self.remaining_bytes = self.remaining_bytes.saturating_sub(count_bytes(&fragment));
        let count = usize::from(fragment.count);
        let chunk_bytes = (count * fragment.bytes.len()) as f64;
        chunk.repair_time = now + Duration::from_secs_f64(chunk_bytes / SLOWEST_BYTES_PER_SECOND);
        let is_needed = chunk.parts.len() < count;
        let bytes = if is_needed {
            fragment.bytes
        } else {
            Vec::new()
        };
        let is_relayed = is_routed;
        (chunk.parts).insert(fragment.index, Part { bytes, is_relayed });
        if chunk.parts.len() != count {
            return None;
        }
        let shards = (chunk.parts.iter_mut())
            .map(|(index, part)| (usize::from(*index), std::mem::take(&mut part.bytes)));
        let padded = decode_shards(shards.collect(), count, count_recovery_fragments(count))?;
        Chunk::deserialize(&mut padded.as_slice()).ok()
    }

    /// Returns whether the other fragments of the chunk `chunk_index` are still expected.
    pub fn is_arriving(&self, chunk_index: u32, now: Uptime) -> bool {
        (self.chunks.get(&chunk_index)).is_some_and(|chunk| now < chunk.repair_time)
    }
}

fn count_bytes(fragment: &Fragment) -> u64 {
    MIN_COUNTED_BYTES.max(fragment.bytes.len() as u64)
}

#[cfg(test)]
mod tests {
    use meterchain_crypto::derive_devnet_key;
    use meterchain_testkit::TestChain;

    use super::*;
    use crate::wire::{ChunkSigner, StreamPosition};

    fn create_fragments(count: usize, is_coded: bool) -> (Chunk, Vec<Fragment>) {
        let position = StreamPosition::of_header(&TestChain::default().head.header);
        let (mut signer, key) = (
            ChunkSigner::new(Hash::ZERO, position),
            derive_devnet_key("p0"),
        );
        let chunk = signer.sign_encoded(Vec::from_iter(0..=u8::MAX), &key);
        let fragments = sign_fragments(&Hash::ZERO, &chunk, count, is_coded, &key);
        (chunk, fragments)
    }

    #[test]
    fn reordered_copies_give_the_chunk_once_and_only_the_first_routed_one_is_relayed() {
        let ((chunk, signed), mut fragments) =
            (create_fragments(3, false), Fragments::new(1 << 20));
        let arrivals = [
            (2, false),
            (2, false),
            (0, true),
            (0, true),
            (1, false),
            (2, true),
            (2, true),
        ];
        let results = arrivals.map(|(index, is_routed)| {
            let fragment = signed[index].clone();
            (fragments.needs_fragment(&fragment, is_routed)).then(|| {
                (fragments.add_fragment(fragment, is_routed, Uptime::ZERO))
                    .is_some_and(|joined| encode(&joined) == encode(&chunk))
            })
        });
        assert_eq!(
            results,
            [
                Some(false),
                None,
                Some(false),
                None,
                Some(true),
                Some(false),
                None
            ]
        );
    }

    #[test]
    fn chunk_is_joined_once_whichever_fragments_come_last() {
        for (count, expected_total) in [(2, 3), (3, 4), (5, 6), (6, 7), (6, 8), (15, 20)] {
            let (chunk, mut signed) = create_fragments(expected_total, true);
            assert_eq!(signed.len(), expected_total);
            for _ in 0..signed.len() {
                signed.rotate_left(1);
                let mut fragments = Fragments::new(1 << 20);
                let joined = signed.iter().enumerate().filter_map(|(index, fragment)| {
                    let chunk = fragments.add_fragment(fragment.clone(), false, Uptime::ZERO)?;
                    Some((index, encode(&chunk)))
                });
                assert_eq!(Vec::from_iter(joined), [(count - 1, encode(&chunk))]);
            }
        }
    }

    #[test]
    fn incomplete_chunks_are_bounded_and_time_out() {
        let (_, signed) = create_fragments(3, false);
        let mut fragments = Fragments::new(8 * MIN_COUNTED_BYTES);
        let accepted_count = (0..100)
            .filter(|chunk_index| {
                let fragment = Fragment {
                    chunk_index: *chunk_index,
                    ..signed[0].clone()
                };
                fragments.needs_fragment(&fragment, true)
                    && fragments
                        .add_fragment(fragment, true, Uptime::ZERO)
                        .is_none()
            })
            .count();
        assert_eq!(accepted_count, 13);
        assert!(fragments.is_arriving(0, Duration::from_micros(200)));
        assert!(!fragments.is_arriving(0, Duration::from_micros(800)));
    }
}
