//! Eight field elements in AVX-512 vectors, as five limbs in radix 2^51.

use super::avx512::*;
use super::field::{
    Bucket, Field, LIMB_COUNT, LIMB_MASK, LaneIndices, LaneMask, Limbs, MODULUS, Token, Unreduced,
};

/// Proof that the processor has AVX-512 IFMA.
#[derive(Clone, Copy)]
pub struct Ifma(());

/// The limbs are below 2^52, because IFMA multiplies only the low 52 bits of a lane.
#[derive(Clone, Copy)]
pub struct IfmaField([__m512i; LIMB_COUNT]);

/// The limbs of a product are below 267 × 2^52 < 2^60.1.
#[derive(Clone, Copy)]
pub struct IfmaUnreduced([__m512i; LIMB_COUNT]);

impl From<IfmaField> for IfmaUnreduced {
    #[inline(always)]
    fn from(field: IfmaField) -> Self {
        Self(field.0)
    }
}

#[inline(always)]
fn broadcast_word(word: u64) -> __m512i {
    bytemuck::must_cast([word; 8])
}

impl Token for Ifma {
    type Field = IfmaField;

    fn detect() -> Option<Self> {
        has_ifma().then_some(Self(()))
    }

    #[inline(always)]
    fn run<R>(self, function: impl FnOnce() -> R) -> R {
        // SAFETY: `self` exists, so `detect` succeeded.
        unsafe { run_with_ifma(function) }
    }

    #[inline(always)]
    fn broadcast(self, limbs: Limbs) -> IfmaField {
        let mut vectors = [broadcast_word(0); LIMB_COUNT];
        for (vector, limb) in vectors.iter_mut().zip(&limbs) {
            // SAFETY: `self` exists, so `detect` succeeded.
            *vector = unsafe { _mm512_set1_epi64(limb.cast_signed()) };
        }
        IfmaField(vectors)
    }
}

impl Unreduced for IfmaUnreduced {
    type Field = IfmaField;

    #[inline(always)]
    fn add(mut self, other: impl Into<Self>) -> Self {
        // SAFETY: an operand exists, so `Ifma::detect` succeeded.
        unsafe {
            for (limb, addend) in self.0.iter_mut().zip(&other.into().0) {
                *limb = _mm512_add_epi64(*limb, *addend);
                debug_assert_eq!(_mm512_cmplt_epu64_mask(*limb, *addend), 0, "limb overflow");
            }
            self
        }
    }

    #[inline(always)]
    fn negate(mut self) -> Self {
        for (limb, modulus_limb) in self.0.iter_mut().zip(&MODULUS) {
            let bias = broadcast_word(modulus_limb << 11);
            // SAFETY: an operand exists, so `Ifma::detect` succeeded.
            unsafe {
                debug_assert_eq!(_mm512_cmplt_epu64_mask(bias, *limb), 0, "limb underflow");
                *limb = _mm512_sub_epi64(bias, *limb);
            }
        }
        self
    }

    /// Carries all limbs in parallel, which leaves each below 2^51 + 19 × 2^13.
    #[inline(always)]
    fn reduce(self) -> IfmaField {
        // SAFETY: an operand exists, so `Ifma::detect` succeeded.
        unsafe {
            let mut limbs = self.0;
            for (index, limb) in limbs.iter_mut().enumerate() {
                let low = _mm512_and_si512(*limb, broadcast_word(LIMB_MASK));
                let carry = _mm512_srli_epi64::<51>(self.0[(index + LIMB_COUNT - 1) % LIMB_COUNT]);
                *limb = match index {
                    0 => _mm512_madd52lo_epu64(low, carry, broadcast_word(19)),
                    _ => _mm512_add_epi64(low, carry),
                };
            }
            IfmaField(limbs)
        }
    }
}

impl Ifma {
    /// Folds the ten columns of a product into five limbs, using 2^255 = 19.
    #[inline(always)]
    fn fold_columns(self, columns: &[__m512i; 2 * LIMB_COUNT]) -> IfmaUnreduced {
        // SAFETY: `self` exists, so `detect` succeeded.
        unsafe {
            let mut limbs = [broadcast_word(0); LIMB_COUNT];
            for (index, limb) in limbs.iter_mut().enumerate() {
                let high = columns[index + LIMB_COUNT];
                // A column is below 2^56, so rotations equal shifts. LLVM would merge shifts into a
                // multiplication, which competes with IFMA for the same execution units.
                let times_18 =
                    _mm512_add_epi64(_mm512_rol_epi64::<4>(high), _mm512_rol_epi64::<1>(high));
                *limb = _mm512_add_epi64(_mm512_add_epi64(columns[index], high), times_18);
            }
            IfmaUnreduced(limbs)
        }
    }

    /// Transposes an 8 × 8 matrix of words with three perfect shuffles.
    #[inline(always)]
    fn transpose_matrix(self, mut matrix: [__m512i; 8]) -> [__m512i; 8] {
        let [low, high] = bytemuck::must_cast::<_, [__m512i; 2]>([
            [0u64, 8, 1, 9, 2, 10, 3, 11],
            [4, 12, 5, 13, 6, 14, 7, 15],
        ]);
        for _ in 0..3 {
            let input = matrix;
            for index in 0..4 {
                // SAFETY: `self` exists, so `detect` succeeded.
                unsafe {
                    matrix[2 * index] =
                        _mm512_permutex2var_epi64(input[index], low, input[index + 4]);
                    matrix[2 * index + 1] =
                        _mm512_permutex2var_epi64(input[index], high, input[index + 4]);
                }
            }
        }
        matrix
    }
}

/// Adds to `$sum` the low or high halves of the limb products `$left[$i] × $right[$j]`.
macro_rules! accumulate {
    ($instruction:ident, $sum:expr, $left:expr, $right:expr, [$(($i:literal, $j:literal)),*]) => {{
        let sum = $sum;
        $(let sum = $instruction(sum, $left.0[$i], $right.0[$j]);)*
        sum
    }};
}

impl Field for IfmaField {
    type Token = Ifma;
    type Unreduced = IfmaUnreduced;
    const LANE_COUNT: usize = 8;

    #[inline(always)]
    fn token(&self) -> Ifma {
        Ifma(())
    }

    #[inline]
    fn get_lane(&self, lane: usize) -> Limbs {
        let words: &[[u64; 8]; LIMB_COUNT] = bytemuck::cast_ref(&self.0);
        std::array::from_fn(|index| words[index][lane])
    }

    #[inline]
    fn set_lane(&mut self, lane: usize, limbs: Limbs) {
        let words: &mut [[u64; 8]; LIMB_COUNT] = bytemuck::cast_mut(&mut self.0);
        for (vector, limb) in words.iter_mut().zip(limbs) {
            vector[lane] = limb;
        }
    }

    #[inline(always)]
    fn blend(mut self, mask: LaneMask, other: &Self) -> Self {
        // SAFETY: an operand exists, so `Ifma::detect` succeeded.
        unsafe {
            for (limb, other_limb) in self.0.iter_mut().zip(&other.0) {
                *limb = _mm512_mask_blend_epi64(mask, *limb, *other_limb);
            }
            self
        }
    }

    /// Multiplies with 50 IFMA instructions. The high half of a limb product has weight 2^52,
    /// which is twice the weight of the next column.
    #[inline(always)]
    fn multiply(&self, other: &Self) -> IfmaUnreduced {
        macro_rules! column {
            (low: $low:tt, high: $high:tt) => {{
                let high =
                    accumulate!(_mm512_madd52hi_epu64, broadcast_word(0), self, other, $high);
                accumulate!(
                    _mm512_madd52lo_epu64,
                    _mm512_add_epi64(high, high),
                    self,
                    other,
                    $low
                )
            }};
        }
        // SAFETY: an operand exists, so `Ifma::detect` succeeded.
        unsafe {
            self.token().fold_columns(&[
                column!(low: [(0, 0)], high: []),
                column!(low: [(0, 1), (1, 0)], high: [(0, 0)]),
                column!(low: [(0, 2), (1, 1), (2, 0)], high: [(0, 1), (1, 0)]),
                column!(low: [(0, 3), (1, 2), (2, 1), (3, 0)], high: [(0, 2), (1, 1), (2, 0)]),
                column!(low: [(0, 4), (1, 3), (2, 2), (3, 1), (4, 0)],
                    high: [(0, 3), (1, 2), (2, 1), (3, 0)]),
                column!(low: [(1, 4), (2, 3), (3, 2), (4, 1)],
                    high: [(0, 4), (1, 3), (2, 2), (3, 1), (4, 0)]),
                column!(low: [(2, 4), (3, 3), (4, 2)], high: [(1, 4), (2, 3), (3, 2), (4, 1)]),
                column!(low: [(3, 4), (4, 3)], high: [(2, 4), (3, 3), (4, 2)]),
                column!(low: [(4, 4)], high: [(3, 4), (4, 3)]),
                column!(low: [], high: [(4, 4)]),
            ])
        }
    }

    /// Squares with 30 IFMA instructions: a product of two different limbs (`cross`) occurs twice,
    /// so it is computed once and doubled.
    #[inline(always)]
    fn square(&self) -> IfmaUnreduced {
        macro_rules! column {
            (low: $low:tt, cross: $low_cross:tt; high: $high:tt, cross: $high_cross:tt) => {{
                let sum = accumulate!(
                    _mm512_madd52hi_epu64,
                    broadcast_word(0),
                    self,
                    self,
                    $high_cross
                );
                let sum = accumulate!(
                    _mm512_madd52hi_epu64,
                    _mm512_add_epi64(sum, sum),
                    self,
                    self,
                    $high
                );
                let sum = accumulate!(_mm512_madd52lo_epu64, sum, self, self, $low_cross);
                accumulate!(
                    _mm512_madd52lo_epu64,
                    _mm512_add_epi64(sum, sum),
                    self,
                    self,
                    $low
                )
            }};
        }
        // SAFETY: an operand exists, so `Ifma::detect` succeeded.
        unsafe {
            self.token().fold_columns(&[
                column!(low: [(0, 0)], cross: []; high: [], cross: []),
                column!(low: [], cross: [(0, 1)]; high: [(0, 0)], cross: []),
                column!(low: [(1, 1)], cross: [(0, 2)]; high: [], cross: [(0, 1)]),
                column!(low: [], cross: [(0, 3), (1, 2)]; high: [(1, 1)], cross: [(0, 2)]),
                column!(low: [(2, 2)], cross: [(0, 4), (1, 3)]; high: [], cross: [(0, 3), (1, 2)]),
                column!(low: [], cross: [(1, 4), (2, 3)]; high: [(2, 2)], cross: [(0, 4), (1, 3)]),
                column!(low: [(3, 3)], cross: [(2, 4)]; high: [], cross: [(1, 4), (2, 3)]),
                column!(low: [], cross: [(3, 4)]; high: [(3, 3)], cross: [(2, 4)]),
                column!(low: [(4, 4)], cross: []; high: [], cross: [(3, 4)]),
                column!(low: [], cross: []; high: [(4, 4)], cross: []),
            ])
        }
    }

    #[inline(always)]
    fn load_buckets(token: Ifma, buckets: &[Bucket], indices: &LaneIndices) -> [Self; 4] {
        let mut parts = [[broadcast_word(0); 8]; 3];
        for (lane, index) in indices.iter().enumerate() {
            [parts[0][lane], parts[1][lane], parts[2][lane]] =
                bytemuck::must_cast::<_, [__m512i; 3]>(buckets[*index]);
        }
        let parts = [
            token.transpose_matrix(parts[0]),
            token.transpose_matrix(parts[1]),
            token.transpose_matrix(parts[2]),
        ];
        let (coordinates, _) = parts.as_flattened().as_chunks();
        [
            Self(coordinates[0]),
            Self(coordinates[1]),
            Self(coordinates[2]),
            Self(coordinates[3]),
        ]
    }

    #[inline(always)]
    fn store_buckets([x, y, z, t]: [Self; 4], buckets: &mut [Bucket], indices: &LaneIndices) {
        let (token, mut parts) = (x.token(), [[broadcast_word(0); 8]; 3]);
        parts.as_flattened_mut()[..4 * LIMB_COUNT]
            .copy_from_slice([x.0, y.0, z.0, t.0].as_flattened());
        let parts = [
            token.transpose_matrix(parts[0]),
            token.transpose_matrix(parts[1]),
            token.transpose_matrix(parts[2]),
        ];
        for (lane, index) in indices.iter().enumerate() {
            buckets[*index] = bytemuck::must_cast([parts[0][lane], parts[1][lane], parts[2][lane]]);
        }
    }
}
