//! Adds recovery shards to a message, and restores it from as many shards as it had original ones.

use std::collections::BTreeMap;

/// Returns the size of each shard of a message of `message_bytes` in `original_count` of them.
pub(crate) fn compute_shard_bytes(message_bytes: usize, original_count: usize) -> usize {
    // The codec requires an even size above zero.
    (message_bytes.div_ceil(original_count).max(1)).next_multiple_of(2)
}

/// Returns the concatenated shards of `message`, the original ones first, and the size of each.
///
/// # Panics
/// Unless both counts are within 1 to 32,768.
pub fn encode_shards(
    message: &[u8],
    original_count: usize,
    recovery_count: usize,
) -> (Vec<u8>, usize) {
    let shard_bytes = compute_shard_bytes(message.len(), original_count);
    let mut shards = Vec::with_capacity((original_count + recovery_count) * shard_bytes);
    shards.extend_from_slice(message);
    shards.resize(original_count * shard_bytes, 0);
    if recovery_count == 1 {
        let parity = compute_parity(shards.chunks(shard_bytes));
        shards.extend(parity);
    } else {
        let originals = shards.chunks(shard_bytes);
        let recovery = reed_solomon_simd::encode(original_count, recovery_count, originals);
        for shard in recovery.expect("the counts are within the codec's limits") {
            shards.extend_from_slice(&shard);
        }
    }
    (shards, shard_bytes)
}

/// Returns the concatenated original shards, which end with padding, from `shards` by their index.
pub fn decode_shards(
    mut shards: BTreeMap<usize, Vec<u8>>,
    original_count: usize,
    recovery_count: usize,
) -> Option<Vec<u8>> {
    let recovery = shards.split_off(&original_count);
    if let Some(index) = (0..original_count).find(|index| !shards.contains_key(index)) {
        if recovery_count == 1 {
            let restored =
                compute_parity(shards.values().chain(recovery.values()).map(Vec::as_slice));
            shards.insert(index, restored);
        } else {
            let originals = shards.iter().map(|(index, shard)| (*index, shard));
            let recovery = (recovery.iter()).map(|(index, shard)| (index - original_count, shard));
            let restored =
                reed_solomon_simd::decode(original_count, recovery_count, originals, recovery);
            shards.extend(restored.ok()?);
        }
    }
    Some(Vec::from_iter(shards.into_values()).concat())
}

/// A single recovery shard is the XOR of the originals. Reed-Solomon decoding has a fixed cost, with
/// which a peer could occupy a core by sending small messages.
fn compute_parity<'a>(mut shards: impl Iterator<Item = &'a [u8]>) -> Vec<u8> {
    let mut parity = shards.next().unwrap_or_default().to_vec();
    for shard in shards {
        std::iter::zip(&mut parity, shard).for_each(|(sum, byte)| *sum ^= byte);
    }
    parity
}
