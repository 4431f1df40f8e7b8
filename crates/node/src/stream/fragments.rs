//! Joins the authenticated fragments of one stream into chunks.

use std::collections::BTreeMap;
use std::time::Duration;

use meterchain_types::decode;

use crate::timer::Uptime;
use crate::wire::{Chunk, Fragment};

/// A chunk is not requested again for this long after one of its fragments has arrived.
const ARRIVAL_TIMEOUT: Duration = Duration::from_millis(400);
/// What a smaller fragment counts as, which bounds their number.
const MIN_COUNTED_BYTES: u64 = 8 << 10;

pub(super) struct Fragments {
    chunks: BTreeMap<u32, PartialChunk>,
    remaining_bytes: u64,
}

#[derive(Default)]
struct PartialChunk {
    parts: BTreeMap<u8, Part>,
    arrival_time: Uptime,
}

struct Part {
    /// Empty once the chunk is complete.
    bytes: Vec<u8>,
    is_relayed: bool,
}

impl Fragments {
    /// Accepts the chunks of a block of `max_block_bytes`, with their headers.
    pub fn new(max_block_bytes: u64) -> Self {
        Self {
            chunks: BTreeMap::new(),
            remaining_bytes: max_block_bytes + max_block_bytes / 16,
        }
    }

    /// Returns whether `fragment` is new, or `is_from_leader` and not relayed yet.
    pub fn needs_fragment(&self, fragment: &Fragment, is_from_leader: bool) -> bool {
        (self.chunks.get(&fragment.chunk_index))
            .and_then(|chunk| chunk.parts.get(&fragment.index))
            .map_or(count_bytes(fragment) <= self.remaining_bytes, |part| {
                is_from_leader && !part.is_relayed
            })
    }

    /// Adds a `fragment` that [`Self::needs_fragment`] has accepted. Returns the chunk that it completes.
    pub fn add_fragment(
        &mut self,
        fragment: Fragment,
        is_from_leader: bool,
        now: Uptime,
    ) -> Option<Chunk> {
        let chunk = self.chunks.entry(fragment.chunk_index).or_default();
        if let Some(part) = chunk.parts.get_mut(&fragment.index) {
            part.is_relayed |= is_from_leader;
            return None;
        }
        self.remaining_bytes = self.remaining_bytes.saturating_sub(count_bytes(&fragment));
        let part = Part {
            bytes: fragment.bytes,
            is_relayed: is_from_leader,
        };
        chunk.parts.insert(fragment.index, part);
        chunk.arrival_time = now;
        if chunk.parts.len() != usize::from(fragment.count) {
            return None;
        }
        let parts = chunk
            .parts
            .values_mut()
            .map(|part| std::mem::take(&mut part.bytes));
        decode(&Vec::from_iter(parts).concat()).ok()
    }

    /// Returns whether the other fragments of the chunk `chunk_index` are still expected.
    pub fn is_arriving(&self, chunk_index: u32, now: Uptime) -> bool {
        (self.chunks.get(&chunk_index))
            .is_some_and(|chunk| now < chunk.arrival_time + ARRIVAL_TIMEOUT)
    }
}

fn count_bytes(fragment: &Fragment) -> u64 {
    MIN_COUNTED_BYTES.max(fragment.bytes.len() as u64)
}

#[cfg(test)]
mod tests {
    use meterchain_crypto::derive_devnet_key;
    use meterchain_testkit::TestChain;
    use meterchain_types::{Hash, encode};

    use super::*;
    use crate::wire::{ChunkSigner, StreamPosition};

    fn create_fragments() -> (Chunk, Vec<Fragment>) {
        let position = StreamPosition::of_header(&TestChain::default().head.header);
        let (mut signer, key) = (
            ChunkSigner::new(Hash::ZERO, position),
            derive_devnet_key("p0"),
        );
        let chunk = signer.sign_encoded(Vec::from_iter(0..=u8::MAX), &key);
        let fragments = signer.sign_fragments(&chunk, 3, &key);
        (chunk, fragments)
    }

    #[test]
    fn reordered_copies_give_the_chunk_once_and_only_the_leaders_first_is_relayed() {
        let ((chunk, signed), mut fragments) = (create_fragments(), Fragments::new(1 << 20));
        let arrivals = [
            (2, false),
            (2, false),
            (0, true),
            (0, true),
            (1, false),
            (2, true),
            (2, true),
        ];
        let results = arrivals.map(|(index, is_from_leader)| {
            let fragment = signed[index].clone();
            (fragments.needs_fragment(&fragment, is_from_leader)).then(|| {
                (fragments.add_fragment(fragment, is_from_leader, Uptime::ZERO))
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
    fn incomplete_chunks_are_bounded_and_time_out() {
        let (_, signed) = create_fragments();
        let mut fragments = Fragments::new(4 * MIN_COUNTED_BYTES);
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
        assert_eq!(accepted_count, 4);
        assert!(fragments.is_arriving(0, ARRIVAL_TIMEOUT / 2));
        assert!(!fragments.is_arriving(0, ARRIVAL_TIMEOUT));
    }
}
