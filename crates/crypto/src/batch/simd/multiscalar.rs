//! Pippenger's multi-scalar multiplication, with one window of the scalars in each lane.
//!
//! One vector addition adds the same point to a bucket of each of several consecutive windows. The
//! windows have separate buckets, so lanes never conflict.

use super::digits::PaddedScalar;
use super::field::{Bucket, Field, LIMB_COUNT, LaneMask, MAX_LANE_COUNT, Token};
use super::point::{Addend, DecodedPoint, Point};

/// A scalar times a point.
pub struct Term<'a> {
    scalar: PaddedScalar,
    point: &'a DecodedPoint,
}

impl<'a> Term<'a> {
    #[inline]
    pub fn new(scalar: &[u8], point: &'a DecodedPoint) -> Self {
        Self {
            scalar: PaddedScalar::new(scalar),
            point,
        }
    }
}

/// Returns the sum of all terms in lane 0. The scalars of `short_terms` must be below 2^127, and
/// those of `long_terms` below 2^255.
pub fn sum_terms<T: Token>(token: T, short_terms: &[Term], long_terms: &[Term]) -> Point<T::Field> {
    let lane_count = T::Field::LANE_COUNT;
    let window_bits = choose_window_bits(lane_count, short_terms.len(), long_terms.len());
    let group_bits = lane_count * window_bits;
    let mut table = BucketTable {
        token,
        window_bits,
        buckets: Vec::new(),
    };
    let mut total = Point::identity(token);
    for group_start in (0..256).step_by(group_bits).rev() {
        table.reset_buckets();
        table.add_terms(long_terms, group_start);
        if group_start < 128 {
            table.add_terms(short_terms, group_start);
        }
        table.accumulate_into(&mut total);
        if group_start > 0 {
            total = total.double(group_bits);
        }
    }
    // Lane i has weight 2^(i × window_bits).
    for distance in (0..lane_count.ilog2()).map(|step| 1 << step) {
        total = total.add(
            &total
                .double(distance * window_bits)
                .shift_lanes(distance)
                .to_addend(),
        );
    }
    total
}

/// Minimizes the number of vector additions.
fn choose_window_bits(lane_count: usize, short_count: usize, long_count: usize) -> usize {
    let count_additions = |window_bits: &usize| {
        let count_groups = |scalar_bits: usize| scalar_bits.div_ceil(lane_count * window_bits);
        count_groups(128) * short_count + count_groups(256) * (long_count + (1 << window_bits))
    };
    (3..=8)
        .min_by_key(count_additions)
        .expect("the range is not empty")
}

/// One bucket for each digit magnitude and lane. Magnitude 0 has buckets that are never summed.
struct BucketTable<T> {
    token: T,
    window_bits: usize,
    buckets: Vec<Bucket>,
}

impl<T: Token> BucketTable<T> {
    fn get_magnitude_count(&self) -> usize {
        (1 << (self.window_bits - 1)) + 1
    }

    fn reset_buckets(&mut self) {
        // The identity has y = z = 1.
        let identity = Bucket(std::array::from_fn(|index| {
            u64::from(index == LIMB_COUNT || index == 2 * LIMB_COUNT)
        }));
        self.buckets.clear();
        self.buckets
            .resize(self.get_magnitude_count() * T::Field::LANE_COUNT, identity);
    }

    /// Adds each term to the buckets of its digits in the windows that start at bit `group_start`.
    fn add_terms(&mut self, terms: &[Term], group_start: usize) {
        let (token, window_bits, buckets) = (self.token, self.window_bits, &mut self.buckets[..]);
        token.run(
            #[inline(always)]
            move || {
                for term in terms {
                    let (mut indices, mut negative_lanes) = ([0; MAX_LANE_COUNT], 0);
                    for (lane, index) in indices[..T::Field::LANE_COUNT].iter_mut().enumerate() {
                        let (magnitude, is_negative) = term
                            .scalar
                            .get_digit(group_start + lane * window_bits, window_bits);
                        *index = magnitude * T::Field::LANE_COUNT + lane;
                        negative_lanes |= LaneMask::from(is_negative) << lane;
                    }
                    let addend = Addend::broadcast(token, term.point).negate_lanes(negative_lanes);
                    let [x, y, z, t] = T::Field::load_buckets(token, buckets, &indices);
                    let Point { x, y, z, t } = Point { x, y, z, t }.add_affine(&addend);
                    T::Field::store_buckets([x, y, z, t], buckets, &indices);
                }
            },
        );
    }

    /// Adds each bucket, times its magnitude, to `total`.
    fn accumulate_into(&self, total: &mut Point<T::Field>) {
        self.token.run(
            #[inline(always)]
            || {
                let mut suffix_sum = Addend::identity(self.token);
                for magnitude in (1..self.get_magnitude_count()).rev() {
                    let indices =
                        std::array::from_fn(|lane| magnitude * T::Field::LANE_COUNT + lane);
                    let [x, y, z, t] = T::Field::load_buckets(self.token, &self.buckets, &indices);
                    suffix_sum = Point { x, y, z, t }.add(&suffix_sum).to_addend();
                    *total = total.add(&suffix_sum);
                }
            },
        );
    }
}
