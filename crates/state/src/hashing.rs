//! The hash functions of both Merkle trees.

use meterchain_types::{Commitment, Hash};
use sha2::block_api::compress256;

use crate::key_bits::to_hash_bit_index;

/// The hash of a tree without entries.
pub(crate) const EMPTY_HASH: Hash = Hash([0; 32]);

const HASHED_LEAF_TAG: u8 = 0;
const HASHED_INNER_TAG: u8 = 1;
const BUCKET_TAG: u8 = 2;
const INNER_TAG: u8 = 3;

/// FIPS 180-4, section 5.3.3.
const SHA256_INITIAL_STATE: [u32; 8] = [
    0x6a09e667, 0xbb67ae85, 0x3c6ef372, 0xa54ff53a, 0x510e527f, 0x9b05688c, 0x1f83d9ab, 0x5be0cd19,
];

/// Returns SHA-256 of `prefix ‖ left ‖ right`. The constant length makes the padding constant.
#[expect(
    clippy::arithmetic_side_effects,
    reason = "all operands are small constants"
)]
fn hash_pair<const PREFIX_BYTES: usize>(
    prefix: [u8; PREFIX_BYTES],
    left: &Hash,
    right: &Hash,
) -> Hash {
    let mut blocks = [[0; 64]; 2];
    let message = blocks.as_flattened_mut();
    message[..PREFIX_BYTES].copy_from_slice(&prefix);
    message[PREFIX_BYTES..][..32].copy_from_slice(&left.0);
    message[PREFIX_BYTES + 32..][..32].copy_from_slice(&right.0);
    message[PREFIX_BYTES + 64] = 0x80;
    let bit_count = ((PREFIX_BYTES + 64) * 8).to_be_bytes();
    message[128 - bit_count.len()..].copy_from_slice(&bit_count);
    let mut state = SHA256_INITIAL_STATE;
    compress256(&mut state, &blocks);
    bytemuck::cast(state.map(u32::to_be_bytes))
}

/// Hashes a leaf of the [`Commitment::Hashed`] tree.
pub(crate) fn hash_leaf(key_hash: &Hash, value_hash: &Hash) -> Hash {
    hash_pair([HASHED_LEAF_TAG], key_hash, value_hash)
}

/// Hashes a leaf of the [`Commitment::Ordered`] tree.
pub(crate) fn hash_bucket(records: &[u8]) -> Hash {
    Hash::of_parts(&[&[BUCKET_TAG], records])
}

/// Hashes two subtrees whose sort keys first differ at `bit_index`.
pub(crate) fn hash_inner(
    commitment: Commitment,
    bit_index: u16,
    left: &Hash,
    right: &Hash,
) -> Hash {
    match commitment {
        Commitment::Hashed => {
            let [index, _] = to_hash_bit_index(bit_index).to_le_bytes();
            hash_pair([HASHED_INNER_TAG, index], left, right)
        }
        Commitment::Ordered => {
            let [low, high] = bit_index.to_le_bytes();
            hash_pair([INNER_TAG, low, high], left, right)
        }
    }
}
