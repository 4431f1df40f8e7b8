//! Booth recoding: a scalar as signed digits, each of which depends on its window and one bit below.

use std::arch::x86_64::*;

use super::field::LaneMask;

/// One digit in −2^(w−1)..=2^(w−1) for each lane.
#[derive(Clone, Copy)]
pub struct Digits {
    pub magnitudes: __m512i,
    pub negative_lanes: LaneMask,
}

impl Digits {
    /// Recodes the low `window_bits` + 1 bits of each lane, of which bit 0 is below the window.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn recode(bits: __m512i, window_bits: usize) -> Self {
        let radix = 1 << window_bits;
        let bits = _mm512_and_si512(bits, _mm512_set1_epi64(2 * radix - 1));
        let negative_lanes = _mm512_test_epi64_mask(bits, _mm512_set1_epi64(radix));
        let rounded = _mm512_srli_epi64::<1>(_mm512_add_epi64(bits, _mm512_set1_epi64(1)));
        let magnitudes =
            _mm512_mask_sub_epi64(rounded, negative_lanes, _mm512_set1_epi64(radix), rounded);
        Self {
            magnitudes,
            negative_lanes,
        }
    }
}

/// A little-endian scalar of up to 256 bits, with a zero word below it and three above.
#[derive(Clone, Copy)]
pub struct PaddedScalar([u8; 64]);

impl PaddedScalar {
    /// The index of the bit below the scalar's lowest.
    const FIRST_BIT: usize = 63;

    #[inline]
    pub fn new(bytes: &[u8]) -> Self {
        let mut padded = [0; 64];
        padded[8..8 + bytes.len()].copy_from_slice(bytes);
        Self(padded)
    }

    /// Returns at least 57 bits, starting one below `position`.
    #[inline]
    pub fn get_bits(&self, position: usize) -> u64 {
        let start = Self::FIRST_BIT + position;
        bytemuck::pod_read_unaligned::<u64>(&self.0[start / 8..][..8]) >> (start % 8)
    }

    /// Returns for each lane 64 bits, starting one below that lane of `positions`.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn gather_bits(&self, positions: __m512i) -> __m512i {
        let words = bytemuck::cast(self.0);
        let starts = _mm512_add_epi64(positions, _mm512_set1_epi64(Self::FIRST_BIT as i64));
        let (indices, shifts) = (
            _mm512_srli_epi64::<6>(starts),
            _mm512_and_si512(starts, _mm512_set1_epi64(63)),
        );
        let low = _mm512_permutexvar_epi64(indices, words);
        let high = _mm512_permutexvar_epi64(_mm512_add_epi64(indices, _mm512_set1_epi64(1)), words);
        let high_shifts = _mm512_sub_epi64(_mm512_set1_epi64(64), shifts);
        _mm512_or_si512(
            _mm512_srlv_epi64(low, shifts),
            _mm512_sllv_epi64(high, high_shifts),
        )
    }
}
