//! The `ifma` module on scalar instructions, so that its tests run on every x86-64 processor.

#![expect(unsafe_code, reason = "has the signatures of the real instructions")]
#![expect(clippy::duplicate_mod, reason = "compiles `ifma` a second time")]

#[path = "ifma.rs"]
mod ifma;

pub use self::ifma::Ifma as EmulatedIfma;
use super::field;

/// Each function follows the pseudocode of the Intel intrinsic with its name.
mod avx512 {
    pub use std::arch::x86_64::__m512i;

    use bytemuck::must_cast;

    const LOW_52_BITS: u64 = (1 << 52) - 1;

    fn get_lane(vector: __m512i, lane: usize) -> u64 {
        must_cast::<_, [u64; 8]>(vector)[lane]
    }

    fn from_lanes(compute_lane: impl Fn(usize) -> u64) -> __m512i {
        must_cast::<[u64; 8], _>(std::array::from_fn(compute_lane))
    }

    fn multiply_lane(left: __m512i, right: __m512i, lane: usize) -> u128 {
        u128::from(get_lane(left, lane) & LOW_52_BITS)
            * u128::from(get_lane(right, lane) & LOW_52_BITS)
    }

    pub fn has_ifma() -> bool {
        true
    }

    pub unsafe fn run_with_ifma<R>(function: impl FnOnce() -> R) -> R {
        function()
    }

    pub unsafe fn _mm512_set1_epi64(word: i64) -> __m512i {
        from_lanes(|_| word.cast_unsigned())
    }

    pub unsafe fn _mm512_add_epi64(left: __m512i, right: __m512i) -> __m512i {
        from_lanes(|lane| get_lane(left, lane).wrapping_add(get_lane(right, lane)))
    }

    pub unsafe fn _mm512_sub_epi64(left: __m512i, right: __m512i) -> __m512i {
        from_lanes(|lane| get_lane(left, lane).wrapping_sub(get_lane(right, lane)))
    }

    pub unsafe fn _mm512_and_si512(left: __m512i, right: __m512i) -> __m512i {
        from_lanes(|lane| get_lane(left, lane) & get_lane(right, lane))
    }

    pub unsafe fn _mm512_srli_epi64<const BITS: u32>(vector: __m512i) -> __m512i {
        from_lanes(|lane| get_lane(vector, lane) >> BITS)
    }

    pub unsafe fn _mm512_rol_epi64<const BITS: u32>(vector: __m512i) -> __m512i {
        from_lanes(|lane| get_lane(vector, lane).rotate_left(BITS))
    }

    pub unsafe fn _mm512_cmplt_epu64_mask(left: __m512i, right: __m512i) -> u8 {
        let get_bit = |lane| u8::from(get_lane(left, lane) < get_lane(right, lane)) << lane;
        (0..8).map(get_bit).sum()
    }

    pub unsafe fn _mm512_mask_blend_epi64(mask: u8, clear: __m512i, set: __m512i) -> __m512i {
        from_lanes(|lane| get_lane([clear, set][usize::from(mask >> lane & 1)], lane))
    }

    pub unsafe fn _mm512_permutex2var_epi64(
        low: __m512i,
        indices: __m512i,
        high: __m512i,
    ) -> __m512i {
        from_lanes(|lane| {
            let index = get_lane(indices, lane) as usize;
            get_lane([low, high][index >> 3 & 1], index & 7)
        })
    }

    #[inline(never)]
    pub unsafe fn _mm512_madd52lo_epu64(sum: __m512i, left: __m512i, right: __m512i) -> __m512i {
        let get_low_half = |lane| multiply_lane(left, right, lane) as u64 & LOW_52_BITS;
        from_lanes(|lane| get_lane(sum, lane).wrapping_add(get_low_half(lane)))
    }

    #[inline(never)]
    pub unsafe fn _mm512_madd52hi_epu64(sum: __m512i, left: __m512i, right: __m512i) -> __m512i {
        let get_high_half = |lane| (multiply_lane(left, right, lane) >> 52) as u64;
        from_lanes(|lane| get_lane(sum, lane).wrapping_add(get_high_half(lane)))
    }
}
