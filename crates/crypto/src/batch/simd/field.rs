//! Arithmetic modulo p = 2^255 − 19 on several independent values, one in each vector lane.

/// The largest [`Field::LANE_COUNT`].
pub const MAX_LANE_COUNT: usize = 8;
/// The number of limbs in [`Limbs`].
pub const LIMB_COUNT: usize = 5;
pub const LIMB_MASK: u64 = (1 << 51) - 1;
pub const MODULUS: Limbs = [LIMB_MASK - 18, LIMB_MASK, LIMB_MASK, LIMB_MASK, LIMB_MASK];

/// One bit for each lane.
pub type LaneMask = u8;
/// One value in radix 2^51, least significant limb first. Each limb is below 2^52.
pub type Limbs = [u64; LIMB_COUNT];
/// One index for each lane.
pub type LaneIndices = [usize; MAX_LANE_COUNT];

/// One lane of four coordinates, five words each, in three cache lines. The first word of a
/// coordinate holds its lowest bits; the rest of the layout is the implementation's.
#[derive(Clone, Copy, bytemuck::Pod, bytemuck::Zeroable)]
#[repr(C, align(64))]
pub struct Bucket(pub [u64; 24]);

/// Proof that the processor has an instruction set.
pub trait Token: Copy {
    type Field: Field<Token = Self>;

    fn detect() -> Option<Self>;
    /// Calls `function` from code that is compiled for the instruction set. Only code that is
    /// inlined into it uses the instructions directly, hence `#[inline(always)]` throughout.
    fn run<R>(self, function: impl FnOnce() -> R) -> R;
    /// Copies one value into every lane. This is the only way to create a [`Field`].
    fn broadcast(self, limbs: Limbs) -> Self::Field;

    #[inline(always)]
    fn broadcast_integer(self, value: u64) -> Self::Field {
        self.broadcast([value, 0, 0, 0, 0])
    }
}

/// Values whose limbs are small enough to multiply.
pub trait Field: Copy {
    type Token: Token<Field = Self>;
    type Unreduced: Unreduced<Field = Self> + From<Self>;
    const LANE_COUNT: usize;

    fn token(&self) -> Self::Token;
    fn get_lane(&self, lane: usize) -> Limbs;
    fn set_lane(&mut self, lane: usize, limbs: Limbs);
    /// Takes the lanes in `mask` from `other`.
    fn blend(self, mask: LaneMask, other: &Self) -> Self;
    fn multiply(&self, other: &Self) -> Self::Unreduced;
    fn square(&self) -> Self::Unreduced;
    /// Loads lane `i` from `buckets[indices[i]]`.
    fn load_buckets(token: Self::Token, buckets: &[Bucket], indices: &LaneIndices) -> [Self; 4];
    /// Stores lane `i` in `buckets[indices[i]]`.
    fn store_buckets(coordinates: [Self; 4], buckets: &mut [Bucket], indices: &LaneIndices);

    #[inline(always)]
    fn add(self, other: Self) -> Self::Unreduced {
        Self::Unreduced::from(self).add(other)
    }

    #[inline(always)]
    fn subtract(self, other: Self) -> Self::Unreduced {
        Self::Unreduced::from(self).subtract(other)
    }

    #[inline(always)]
    fn negate_lanes(self, mask: LaneMask) -> Self {
        self.blend(
            mask,
            &self.token().broadcast_integer(0).subtract(self).reduce(),
        )
    }

    /// Returns the lanes whose canonical value satisfies `predicate`.
    fn find_lanes(&self, predicate: impl Fn(Limbs) -> bool) -> LaneMask {
        (0..Self::LANE_COUNT).fold(0, |mask, lane| {
            mask | LaneMask::from(predicate(canonicalize_limbs(self.get_lane(lane)))) << lane
        })
    }
}

/// Values with 64-bit limbs, which need a carry pass before they are multiplied.
///
/// The limbs have room for a sum of up to three products, minus one other such sum.
pub trait Unreduced: Copy {
    type Field: Field;

    fn add(self, other: impl Into<Self>) -> Self;
    /// Subtracts from a multiple of p whose limbs exceed those of any sum of three products.
    fn negate(self) -> Self;
    fn reduce(self) -> Self::Field;

    #[inline(always)]
    fn subtract(self, other: impl Into<Self>) -> Self {
        self.add(other.into().negate())
    }

    /// Returns the lanes whose value is 0 modulo p.
    #[inline(always)]
    fn find_zero_lanes(self) -> LaneMask {
        self.reduce().find_lanes(|limbs| limbs == [0; LIMB_COUNT])
    }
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

/// Returns the unique representation in `0..p` of a value below 2p, such as a result of `reduce`.
#[inline]
pub fn canonicalize_limbs(mut limbs: Limbs) -> Limbs {
    // The carry out of value + 19 is 1 exactly if value ≥ p.
    let mut carry = 19 * limbs.iter().fold(19, |carry, limb| (limb + carry) >> 51);
    for limb in &mut limbs {
        (*limb, carry) = ((*limb + carry) & LIMB_MASK, (*limb + carry) >> 51);
    }
    limbs
}

/// Raises each value to (p − 5) / 8 = 2^252 − 3. A squaring depends on the previous one, so `N`
/// vectors are interleaved to keep the multipliers busy.
pub fn raise_to_root_exponent<F: Field, const N: usize>(base: &[F; N]) -> [F; N] {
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
fn square_and_multiply<F: Field, const N: usize>(
    values: &[F; N],
    squaring_count: u32,
    factors: &[F; N],
) -> [F; N] {
    values[0].token().run(
        #[inline(always)]
        || {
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
        },
    )
}
