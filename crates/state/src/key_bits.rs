//! The bit string of a key: for each byte a 1 and then its 8 bits, followed by zeros without end.
//! These strings sort like the keys, and none is a prefix of another.

#![expect(
    clippy::arithmetic_side_effects,
    reason = "`MAX_KEY_BYTES` keeps bit indexes below 2^16"
)]

pub(crate) const BITS_PER_BYTE: u16 = 9;

#[inline]
pub(crate) fn is_bit_set(key: &[u8], bit_index: u16) -> bool {
    key.get(usize::from(bit_index / BITS_PER_BYTE))
        .is_some_and(|byte| {
            (0x100 | u16::from(*byte)) & (0x100 >> (bit_index % BITS_PER_BYTE)) != 0
        })
}

/// Returns the index of the 0 that ends `key`. A subtree that first branches after it lacks the key.
#[inline]
pub(crate) fn get_end_bit_index(key: &[u8]) -> u16 {
    u16::try_from(key.len()).map_or(u16::MAX, |length| length.saturating_mul(BITS_PER_BYTE))
}

/// Returns the index of the first bit at which two keys differ, or `u16::MAX` if they are equal.
/// One of them must have at most `MAX_KEY_BYTES`.
pub(crate) fn find_first_difference(left: &[u8], right: &[u8]) -> u16 {
    let words = left.as_chunks::<8>().0.iter().zip(right.as_chunks().0);
    let start = 8 * words.take_while(|(left, right)| left == right).count();
    let bytes = left[start..].iter().zip(&right[start..]);
    let common_length = start + bytes.take_while(|(left, right)| left == right).count();
    let offset = match (left.get(common_length), right.get(common_length)) {
        (None, None) => return u16::MAX,
        (Some(left), Some(right)) => 1 + (left ^ right).leading_zeros(),
        _ => 0,
    };
    let narrow = |value: Option<u16>| value.expect("`MAX_KEY_BYTES` bounds one of the keys");
    narrow(common_length.try_into().ok()) * BITS_PER_BYTE + narrow(offset.try_into().ok())
}

/// Converts the index of a bit of a key hash to the numbering of version 1, with 8 bits per byte.
pub(crate) fn to_hash_bit_index(bit_index: u16) -> u16 {
    (bit_index - bit_index / BITS_PER_BYTE).saturating_sub(1)
}

/// The inverse of [`to_hash_bit_index`].
pub(crate) fn from_hash_bit_index(hash_bit_index: u8) -> u16 {
    u16::from(hash_bit_index) + u16::from(hash_bit_index / 8) + 1
}
