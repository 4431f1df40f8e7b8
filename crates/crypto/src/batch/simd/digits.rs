//! Booth recoding: a scalar as signed digits, each of which depends on its window and one bit below.

/// A little-endian scalar of up to 256 bits, with a zero byte below it and several above.
#[derive(Clone, Copy)]
pub struct PaddedScalar([u8; 48]);

impl PaddedScalar {
    #[inline]
    pub fn new(bytes: &[u8]) -> Self {
        let mut padded = [0; 48];
        padded[1..=bytes.len()].copy_from_slice(bytes);
        Self(padded)
    }

    /// Returns the digit whose window starts at bit `position`, as a magnitude of at most
    /// 2^(`window_bits` − 1) and whether it is negative.
    #[inline]
    pub fn get_digit(&self, position: usize, window_bits: usize) -> (usize, bool) {
        let (start, radix) = (position + 7, 1 << window_bits);
        let word = bytemuck::pod_read_unaligned::<u32>(&self.0[start / 8..][..4]) as usize;
        let bits = word >> (start % 8) & (2 * radix - 1);
        let rounded = bits.div_ceil(2);
        (rounded.min(radix - rounded), bits >= radix)
    }
}
