//! Arithmetic modulo p = 2^255 − 19 on eight independent values, one in each 64-bit lane.
//!
//! A value is five limbs in radix 2^51. IFMA multiplies only the low 52 bits of a lane, so the
//! types separate values that may be multiplied ([`Field`]) from those that need a carry pass
//! first ([`Unreduced`]).

use std::arch::x86_64::*;

/// The number of values in one vector.
pub const LANE_COUNT: usize = 8;
/// The number of limbs in one value.
pub const LIMB_COUNT: usize = 5;
/// One bit for each lane.
pub type LaneMask = u8;
/// The limbs of one value, least significant first.
pub type Limbs = [u64; LIMB_COUNT];

const LIMB_MASK: u64 = (1 << 51) - 1;
const MODULUS: Limbs = [LIMB_MASK - 18, LIMB_MASK, LIMB_MASK, LIMB_MASK, LIMB_MASK];

/// Eight values whose limbs are below 2^52.
#[derive(Clone, Copy, bytemuck::Pod, bytemuck::Zeroable)]
#[repr(transparent)]
pub struct Field(pub [__m512i; LIMB_COUNT]);

/// Eight values with 64-bit limbs. The limbs of a product are below 267 × 2^52 < 2^60.1.
#[derive(Clone, Copy)]
pub struct Unreduced([__m512i; LIMB_COUNT]);

impl From<Field> for Unreduced {
    #[inline]
    fn from(field: Field) -> Self {
        Self(field.0)
    }
}

#[inline]
#[target_feature(enable = "avx512ifma")]
fn broadcast_word(word: u64) -> __m512i {
    _mm512_set1_epi64(word.cast_signed())
}

/// Splits the low 255 bits of a little-endian integer into limbs.
pub fn decode_limbs(bytes: &[u8; 32]) -> Limbs {
    let words: [u64; 4] = bytemuck::cast(*bytes);
    [
        words[0] & LIMB_MASK,
        (words[0] >> 51 | words[1] << 13) & LIMB_MASK,
        (words[1] >> 38 | words[2] << 26) & LIMB_MASK,
        (words[2] >> 25 | words[3] << 39) & LIMB_MASK,
        words[3] >> 12 & LIMB_MASK,
    ]
}

impl Unreduced {
    /// Adds limb by limb. The sums must be below 2^64.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn add(mut self, other: impl Into<Self>) -> Self {
        for (limb, addend) in self.0.iter_mut().zip(&other.into().0) {
            *limb = _mm512_add_epi64(*limb, *addend);
            debug_assert_eq!(_mm512_cmplt_epu64_mask(*limb, *addend), 0, "limb overflow");
        }
        self
    }

    /// Adds 2^11 × p and subtracts `other`, which may be a sum of up to three products.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn subtract(self, other: impl Into<Self>) -> Self {
        let mut negation = other.into();
        for (limb, modulus_limb) in negation.0.iter_mut().zip(&MODULUS) {
            let bias = broadcast_word(modulus_limb << 11);
            debug_assert_eq!(_mm512_cmplt_epu64_mask(bias, *limb), 0, "limb underflow");
            *limb = _mm512_sub_epi64(bias, *limb);
        }
        self.add(negation)
    }

    /// Carries all limbs in parallel, which leaves each below 2^51 + 19 × 2^13.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn reduce(self) -> Field {
        let mut limbs = self.0;
        for (index, limb) in limbs.iter_mut().enumerate() {
            let low = _mm512_and_si512(*limb, broadcast_word(LIMB_MASK));
            let carry = _mm512_srli_epi64::<51>(self.0[(index + LIMB_COUNT - 1) % LIMB_COUNT]);
            *limb = match index {
                0 => _mm512_madd52lo_epu64(low, carry, broadcast_word(19)),
                _ => _mm512_add_epi64(low, carry),
            };
        }
        Field(limbs)
    }

    /// Returns the unique representation of each value in `0..p`.
    #[target_feature(enable = "avx512ifma")]
    pub fn canonicalize(self) -> Field {
        let mut limbs = self.reduce().0;
        // A reduced value is below 2p, so the carry out of value + 19 is 1 exactly if value ≥ p.
        let mut carry = broadcast_word(19);
        for limb in &limbs {
            carry = _mm512_srli_epi64::<51>(_mm512_add_epi64(*limb, carry));
        }
        carry = _mm512_madd52lo_epu64(broadcast_word(0), carry, broadcast_word(19));
        for limb in &mut limbs {
            let sum = _mm512_add_epi64(*limb, carry);
            carry = _mm512_srli_epi64::<51>(sum);
            *limb = _mm512_and_si512(sum, broadcast_word(LIMB_MASK));
        }
        Field(limbs)
    }

    /// Returns the lanes whose value is 0 modulo p.
    #[target_feature(enable = "avx512ifma")]
    pub fn find_zero_lanes(self) -> LaneMask {
        let mut mask = LaneMask::MAX;
        for limb in self.canonicalize().0 {
            mask &= _mm512_testn_epi64_mask(limb, limb);
        }
        mask
    }

    /// Folds the ten columns of a product into five limbs, using 2^255 = 19.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    fn fold_columns(columns: &[__m512i; 2 * LIMB_COUNT]) -> Self {
        let mut limbs = [broadcast_word(0); LIMB_COUNT];
        for (index, limb) in limbs.iter_mut().enumerate() {
            let high = columns[index + LIMB_COUNT];
            // A column is below 2^56, so rotations equal shifts. LLVM would merge shifts into a
            // multiplication, which competes with IFMA for the same execution units.
            let times_18 =
                _mm512_add_epi64(_mm512_rol_epi64::<4>(high), _mm512_rol_epi64::<1>(high));
            *limb = _mm512_add_epi64(_mm512_add_epi64(columns[index], high), times_18);
        }
        Self(limbs)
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

impl Field {
    /// Copies one value into every lane.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn broadcast(limbs: Limbs) -> Self {
        let mut vectors = [broadcast_word(0); LIMB_COUNT];
        for (vector, limb) in vectors.iter_mut().zip(&limbs) {
            *vector = broadcast_word(*limb);
        }
        Self(vectors)
    }

    /// Copies an integer below 2^51 into every lane.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn from_integer(value: u64) -> Self {
        Self::broadcast([value, 0, 0, 0, 0])
    }

    #[inline]
    pub fn get_lane(&self, lane: usize) -> Limbs {
        let words: &[[u64; LANE_COUNT]; LIMB_COUNT] = bytemuck::cast_ref(&self.0);
        std::array::from_fn(|index| words[index][lane])
    }

    #[inline]
    pub fn set_lane(&mut self, lane: usize, limbs: Limbs) {
        let words: &mut [[u64; LANE_COUNT]; LIMB_COUNT] = bytemuck::cast_mut(&mut self.0);
        for (vector, limb) in words.iter_mut().zip(limbs) {
            vector[lane] = limb;
        }
    }

    /// Takes the lanes in `mask` from `other`.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn blend(mut self, mask: LaneMask, other: &Self) -> Self {
        for (limb, other_limb) in self.0.iter_mut().zip(&other.0) {
            *limb = _mm512_mask_blend_epi64(mask, *limb, *other_limb);
        }
        self
    }

    /// Gives lane `i` the value of lane `indices[i] mod 8`.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn permute(mut self, indices: __m512i) -> Self {
        for limb in &mut self.0 {
            *limb = _mm512_permutexvar_epi64(indices, *limb);
        }
        self
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn add(self, other: impl Into<Unreduced>) -> Unreduced {
        Unreduced::from(self).add(other)
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn subtract(self, other: impl Into<Unreduced>) -> Unreduced {
        Unreduced::from(self).subtract(other)
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn negate_lanes(self, mask: LaneMask) -> Self {
        self.blend(mask, &Self::from_integer(0).subtract(self).reduce())
    }

    /// Returns the lanes whose canonical value is odd.
    #[target_feature(enable = "avx512ifma")]
    pub fn find_odd_lanes(self) -> LaneMask {
        _mm512_test_epi64_mask(Unreduced::from(self).canonicalize().0[0], broadcast_word(1))
    }

    /// Multiplies with 50 IFMA instructions. The high half of a limb product has weight 2^52,
    /// which is twice the weight of the next column.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn multiply(&self, other: &Self) -> Unreduced {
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
        Unreduced::fold_columns(&[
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

    /// Squares with 30 IFMA instructions: a product of two different limbs (`cross`) occurs twice,
    /// so it is computed once and doubled.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn square(&self) -> Unreduced {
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
        Unreduced::fold_columns(&[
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

/// Raises each value to (p − 5) / 8 = 2^252 − 3. A squaring depends on the previous one, so `N`
/// vectors are interleaved to keep the multipliers busy.
#[target_feature(enable = "avx512ifma")]
pub fn raise_to_root_exponent<const N: usize>(base: &[Field; N]) -> [Field; N] {
    // `ones_k` is `base` to the power 2^k − 1.
    let ones_2 = square_and_multiply(base, 1, base);
    let ones_4 = square_and_multiply(&ones_2, 2, &ones_2);
    let ones_5 = square_and_multiply(&ones_4, 1, base);
    let ones_10 = square_and_multiply(&ones_5, 5, &ones_5);
    let ones_20 = square_and_multiply(&ones_10, 10, &ones_10);
    let ones_40 = square_and_multiply(&ones_20, 20, &ones_20);
    let ones_50 = square_and_multiply(&ones_40, 10, &ones_10);
    let ones_100 = square_and_multiply(&ones_50, 50, &ones_50);
    let ones_200 = square_and_multiply(&ones_100, 100, &ones_100);
    let ones_250 = square_and_multiply(&ones_200, 50, &ones_50);
    square_and_multiply(&ones_250, 2, base)
}

/// Returns `values[i]` to the power 2^`squaring_count`, times `factors[i]`.
#[inline(never)]
#[target_feature(enable = "avx512ifma")]
fn square_and_multiply<const N: usize>(
    values: &[Field; N],
    squaring_count: u32,
    factors: &[Field; N],
) -> [Field; N] {
    let mut values = *values;
    for _ in 0..squaring_count {
        for value in &mut values {
            *value = value.square().reduce();
        }
    }
    for (value, factor) in values.iter_mut().zip(factors) {
        *value = value.multiply(factor).reduce();
    }
    values
}
