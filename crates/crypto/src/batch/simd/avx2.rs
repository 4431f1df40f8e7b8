//! Four field elements in AVX2 vectors, as ten limbs of alternately 26 and 25 bits.

use std::arch::x86_64::*;

use super::field::{
    Bucket, Field, LIMB_COUNT, LaneIndices, LaneMask, Limbs, MODULUS, Token, Unreduced,
};

type Vectors = [__m256i; 2 * LIMB_COUNT];

/// Proof that the processor has AVX2.
#[derive(Clone, Copy)]
pub struct Avx2(());

/// The limbs are below 2^26, so 38 times a limb fits the multiplier's 32 bits.
#[derive(Clone, Copy)]
pub struct Avx2Field(Vectors);

/// The even limbs of a product are below 267 × 2^52, and the odd ones below 154 × 2^52.
#[derive(Clone, Copy)]
pub struct Avx2Unreduced(Vectors);

impl From<Avx2Field> for Avx2Unreduced {
    #[inline(always)]
    fn from(field: Avx2Field) -> Self {
        Self(field.0)
    }
}

#[inline(always)]
fn broadcast_word(word: u64) -> __m256i {
    bytemuck::must_cast([word; 4])
}

/// Repeats `$body` for each value of `$index`. LLVM does not unroll loops of this size by itself.
macro_rules! unroll {
    ($index:ident in limbs, $body:block) => {
        unroll!($index in [0, 1, 2, 3, 4, 5, 6, 7, 8, 9], $body)
    };
    ($index:ident in [$($value:literal),*], $body:block) => {
        $({
            let $index: usize = $value;
            $body
        })*
    };
}

/// Multiplies the low 32 bits of each lane. `_mm256_mul_epu32` becomes a masked 64-bit product in
/// LLVM, which can lose the masks and then emit three multiplications.
#[inline]
#[target_feature(enable = "avx2")]
fn multiply_words(left: __m256i, right: __m256i) -> __m256i {
    let product;
    // SAFETY: the instruction is part of AVX2 and touches only its three registers.
    unsafe {
        std::arch::asm!("vpmuludq {}, {}, {}", lateout(ymm_reg) product, in(ymm_reg) left, in(ymm_reg) right,
            options(pure, nomem, nostack, preserves_flags));
    }
    product
}

impl Token for Avx2 {
    type Field = Avx2Field;

    fn detect() -> Option<Self> {
        is_x86_feature_detected!("avx2").then_some(Self(()))
    }

    #[inline(always)]
    fn run<R>(self, function: impl FnOnce() -> R) -> R {
        #[target_feature(enable = "avx2")]
        fn run_with_avx2<R>(function: impl FnOnce() -> R) -> R {
            function()
        }
        // SAFETY: `self` exists, so `detect` succeeded.
        unsafe { run_with_avx2(function) }
    }

    #[inline(always)]
    fn broadcast(self, limbs: Limbs) -> Avx2Field {
        let mut pairs = [[broadcast_word(0); 2]; LIMB_COUNT];
        for (pair, limb) in pairs.iter_mut().zip(&limbs) {
            // SAFETY: `self` exists, so `detect` succeeded.
            *pair = self.split_limb(unsafe { _mm256_set1_epi64x(limb.cast_signed()) });
        }
        Avx2Field(bytemuck::must_cast(pairs))
    }
}

impl Avx2 {
    /// The portable backend is faster for fewer signatures, because its doublings are cheaper.
    pub const MIN_BATCH_SIZE: usize = 28;

    /// Splits a limb in radix 2^51 into two.
    #[inline(always)]
    fn split_limb(self, limb: __m256i) -> [__m256i; 2] {
        // SAFETY: `self` exists, so `detect` succeeded.
        unsafe {
            [
                _mm256_and_si256(limb, broadcast_word((1 << 26) - 1)),
                _mm256_srli_epi64::<26>(limb),
            ]
        }
    }

    #[inline(always)]
    fn transpose_matrix(self, rows: [__m256i; 4]) -> [__m256i; 4] {
        // SAFETY: `self` exists, so `detect` succeeded.
        unsafe {
            let even = [
                _mm256_unpacklo_epi64(rows[0], rows[1]),
                _mm256_unpacklo_epi64(rows[2], rows[3]),
            ];
            let odd = [
                _mm256_unpackhi_epi64(rows[0], rows[1]),
                _mm256_unpackhi_epi64(rows[2], rows[3]),
            ];
            [
                _mm256_permute2x128_si256::<0x20>(even[0], even[1]),
                _mm256_permute2x128_si256::<0x20>(odd[0], odd[1]),
                _mm256_permute2x128_si256::<0x31>(even[0], even[1]),
                _mm256_permute2x128_si256::<0x31>(odd[0], odd[1]),
            ]
        }
    }
}

impl Unreduced for Avx2Unreduced {
    type Field = Avx2Field;

    #[inline(always)]
    fn add(mut self, other: impl Into<Self>) -> Self {
        for (limb, addend) in self.0.iter_mut().zip(&other.into().0) {
            // SAFETY: an operand exists, so `Avx2::detect` succeeded.
            *limb = unsafe { _mm256_add_epi64(*limb, *addend) };
        }
        self
    }

    #[inline(always)]
    fn negate(mut self) -> Self {
        for (limb, modulus_limb) in self.0.iter_mut().zip(&Avx2(()).broadcast(MODULUS).0) {
            // SAFETY: an operand exists, so `Avx2::detect` succeeded.
            *limb = unsafe { _mm256_sub_epi64(_mm256_slli_epi64::<36>(*modulus_limb), *limb) };
        }
        self
    }

    /// Runs two carry chains side by side. They end in limbs 1 and 5, which stay below 2^25 + 2^18.
    #[inline(always)]
    fn reduce(self) -> Avx2Field {
        let mut limbs = self.0;
        // SAFETY: an operand exists, so `Avx2::detect` succeeded.
        unsafe {
            unroll!(index in [0, 4, 1, 5, 2, 6, 3, 7, 4, 8, 9, 0], {
                let bit_count = 26 - index as u64 % 2;
                let mut carry = _mm256_srlv_epi64(limbs[index], broadcast_word(bit_count));
                limbs[index] = _mm256_and_si256(limbs[index], broadcast_word((1 << bit_count) - 1));
                if index == 9 {
                    // 2^255 = 19, and this carry can exceed 32 bits.
                    let tripled = _mm256_add_epi64(_mm256_add_epi64(carry, carry), carry);
                    carry = _mm256_add_epi64(_mm256_slli_epi64::<4>(carry), tripled);
                }
                limbs[(index + 1) % 10] = _mm256_add_epi64(limbs[(index + 1) % 10], carry);
            });
        }
        Avx2Field(limbs)
    }
}

impl Avx2Field {
    /// Sums the 100 limb products, or for a square the 55 distinct ones. A product of two odd limbs
    /// counts twice, and one beyond the last column counts 19 times in a low column.
    #[inline(always)]
    fn sum_products<const IS_SQUARE: bool>(&self, other: &Self) -> Avx2Unreduced {
        let mut columns = [broadcast_word(0); 10];
        // SAFETY: an operand exists, so `Avx2::detect` succeeded.
        unsafe {
            unroll!(j in limbs, {
                let wrapped = multiply_words(other.0[j], broadcast_word(19));
                unroll!(i in limbs, {
                    if !IS_SQUARE || i <= j {
                        let shift = (i & j & 1) as u64 + u64::from(IS_SQUARE && i != j);
                        let left = _mm256_sllv_epi64(self.0[i], broadcast_word(shift));
                        let right = if i + j < 10 { other.0[j] } else { wrapped };
                        let column = &mut columns[(i + j) % 10];
                        *column = _mm256_add_epi64(*column, multiply_words(left, right));
                    }
                });
            });
        }
        Avx2Unreduced(columns)
    }
}

impl Field for Avx2Field {
    type Token = Avx2;
    type Unreduced = Avx2Unreduced;
    const LANE_COUNT: usize = 4;

    #[inline(always)]
    fn token(&self) -> Avx2 {
        Avx2(())
    }

    #[inline]
    fn get_lane(&self, lane: usize) -> Limbs {
        let pairs: &[[[u64; 4]; 2]; LIMB_COUNT] = bytemuck::cast_ref(&self.0);
        pairs
            .each_ref()
            .map(|[low, high]| low[lane] | high[lane] << 26)
    }

    #[inline]
    fn set_lane(&mut self, lane: usize, limbs: Limbs) {
        let pairs: &mut [[[u64; 4]; 2]; LIMB_COUNT] = bytemuck::cast_mut(&mut self.0);
        for ([low, high], limb) in pairs.iter_mut().zip(limbs) {
            (low[lane], high[lane]) = (limb % (1 << 26), limb >> 26);
        }
    }

    #[inline(always)]
    fn blend(mut self, mask: LaneMask, other: &Self) -> Self {
        // SAFETY: an operand exists, so `Avx2::detect` succeeded.
        unsafe {
            let lane_bits = _mm256_setr_epi64x(1, 2, 4, 8);
            let selector = _mm256_cmpeq_epi64(
                _mm256_and_si256(_mm256_set1_epi64x(mask.into()), lane_bits),
                lane_bits,
            );
            for (limb, other_limb) in self.0.iter_mut().zip(&other.0) {
                *limb = _mm256_blendv_epi8(*limb, *other_limb, selector);
            }
        }
        self
    }

    #[inline(always)]
    fn multiply(&self, other: &Self) -> Avx2Unreduced {
        // Inlining every product makes a point addition 3,400 instructions long, and slower.
        #[inline(never)]
        #[target_feature(enable = "avx2")]
        fn multiply_fields(left: &Avx2Field, right: &Avx2Field) -> Avx2Unreduced {
            left.sum_products::<false>(right)
        }
        // SAFETY: an operand exists, so `Avx2::detect` succeeded.
        unsafe { multiply_fields(self, other) }
    }

    #[inline(always)]
    fn square(&self) -> Avx2Unreduced {
        self.sum_products::<true>(self)
    }

    #[inline(always)]
    fn load_buckets(token: Avx2, buckets: &[Bucket], indices: &LaneIndices) -> [Self; 4] {
        let buckets: &[[__m256i; 6]] = bytemuck::must_cast_slice(buckets);
        let mut pairs = [[[broadcast_word(0); 2]; 4]; LIMB_COUNT];
        unroll!(part in [0, 1, 2, 3, 4], {
            let rows = std::array::from_fn(|lane| buckets[indices[lane]][part]);
            for (pair, limb) in pairs[part].iter_mut().zip(&token.transpose_matrix(rows)) {
                *pair = token.split_limb(*limb);
            }
        });
        let [x, y, z, t] = bytemuck::must_cast::<_, [Vectors; 4]>(pairs);
        [Self(x), Self(y), Self(z), Self(t)]
    }

    #[inline(always)]
    fn store_buckets([x, y, z, t]: [Self; 4], buckets: &mut [Bucket], indices: &LaneIndices) {
        let buckets: &mut [[__m256i; 6]] = bytemuck::cast_slice_mut(buckets);
        let pairs: [[[__m256i; 2]; 4]; LIMB_COUNT] = bytemuck::must_cast([x.0, y.0, z.0, t.0]);
        unroll!(part in [0, 1, 2, 3, 4], {
            let mut limbs = [broadcast_word(0); 4];
            for (limb, [low, high]) in limbs.iter_mut().zip(&pairs[part]) {
                // SAFETY: an operand exists, so `Avx2::detect` succeeded.
                *limb = unsafe { _mm256_or_si256(*low, _mm256_slli_epi64::<26>(*high)) };
            }
            for (index, row) in indices.iter().zip(&x.token().transpose_matrix(limbs)) {
                buckets[*index][part] = *row;
            }
        });
    }
}
