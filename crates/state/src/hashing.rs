//! The hash functions of the Merkle tree, and access to the bits of a key hash.

use meterchain_types::Hash;
use sha2::block_api::compress256;

/// The hash of a subtree without entries.
pub(crate) const EMPTY_HASH: Hash = Hash([0; 32]);

const LEAF_TAG: u8 = 0;
const INNER_TAG: u8 = 1;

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

pub(crate) fn hash_leaf(key_hash: &Hash, value_hash: &Hash) -> Hash {
    hash_pair([LEAF_TAG], key_hash, value_hash)
}

/// Hashes two subtrees whose key hashes first differ at `bit_index`. If one of them is empty,
/// there is no inner node at that bit, and the result is the hash of the other.
pub(crate) fn hash_inner(bit_index: u8, left: &Hash, right: &Hash) -> Hash {
    if *left == EMPTY_HASH {
        return *right;
    }
    if *right == EMPTY_HASH {
        return *left;
    }
    hash_pair([INNER_TAG, bit_index], left, right)
}

/// Bit 0 is the most significant bit of the first byte.
pub(crate) fn is_bit_set(hash: &Hash, bit_index: u8) -> bool {
    hash.0[usize::from(bit_index / 8)] & (0x80 >> (bit_index % 8)) != 0
}

/// Returns the hexadecimal digit at `depth`, which must be below 64.
pub(crate) fn get_nibble(hash: &Hash, depth: u8) -> u8 {
    let byte = hash.0[usize::from(depth / 2)];
    if depth.is_multiple_of(2) {
        byte >> 4
    } else {
        byte & 0x0f
    }
}

/// Returns the first bit, from `start_bit`, at which two hashes differ.
pub(crate) fn find_first_difference(left: &Hash, right: &Hash, start_bit: u8) -> Option<u8> {
    (start_bit..=u8::MAX).find(|&index| is_bit_set(left, index) != is_bit_set(right, index))
}
