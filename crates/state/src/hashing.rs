//! The hash functions of the Merkle tree, and access to the bits of a key hash.

use meterchain_types::Hash;

/// The hash of a subtree without entries.
pub(crate) const EMPTY_HASH: Hash = Hash([0; 32]);

const LEAF_TAG: u8 = 0;
const INNER_TAG: u8 = 1;

pub(crate) fn hash_leaf(key_hash: &Hash, value_hash: &Hash) -> Hash {
    let mut preimage = [LEAF_TAG; 65];
    preimage[1..33].copy_from_slice(&key_hash.0);
    preimage[33..].copy_from_slice(&value_hash.0);
    Hash::of_bytes(&preimage)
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
    let mut preimage = [INNER_TAG; 66];
    preimage[1] = bit_index;
    preimage[2..34].copy_from_slice(&left.0);
    preimage[34..].copy_from_slice(&right.0);
    Hash::of_bytes(&preimage)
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
