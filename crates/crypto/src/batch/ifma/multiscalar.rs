//! Pippenger's multi-scalar multiplication, with one window of the scalars in each lane.
//!
//! One vector addition adds the same point to a bucket of each of eight consecutive windows. The
//! windows have separate buckets, so lanes never conflict.

use std::arch::x86_64::*;

use super::digits::{Digits, PaddedScalar};
use super::field::{LANE_COUNT, LIMB_COUNT};
use super::point::{Addend, DecodedPoint, Point};

const POINT_LIMB_COUNT: usize = 4 * LIMB_COUNT;
const BUCKET_VECTOR_COUNT: usize = POINT_LIMB_COUNT.div_ceil(LANE_COUNT);

/// The limbs of one point, contiguous, so that an access touches three cache lines.
type Bucket = [__m512i; BUCKET_VECTOR_COUNT];
/// The buckets of all lanes for one digit magnitude.
type BucketRow = [Bucket; LANE_COUNT];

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
#[target_feature(enable = "avx512ifma")]
pub fn sum_terms(short_terms: &[Term], long_terms: &[Term]) -> Point {
    let window_bits = choose_window_bits(short_terms.len(), long_terms.len());
    let group_bits = LANE_COUNT * window_bits;
    // The identity has y = z = 1.
    let mut identity = [0u64; BUCKET_VECTOR_COUNT * LANE_COUNT];
    identity[LIMB_COUNT] = 1;
    identity[2 * LIMB_COUNT] = 1;
    let identity_row: BucketRow = [bytemuck::cast(identity); LANE_COUNT];
    let mut rows = Vec::new();
    let mut total: Option<Point> = None;
    for group_start in (0..256).step_by(group_bits).rev() {
        // Row 0 absorbs the zero digits and is not part of the sum.
        rows.clear();
        rows.resize((1 << (window_bits - 1)) + 1, identity_row);
        let positions: [usize; LANE_COUNT] =
            std::array::from_fn(|lane| group_start + lane * window_bits);
        fill_buckets(
            &mut rows,
            long_terms,
            bytemuck::cast(positions),
            window_bits,
        );
        if group_start < 128 {
            fill_buckets(
                &mut rows,
                short_terms,
                bytemuck::cast(positions),
                window_bits,
            );
        }
        total = Some(add_buckets(
            total.map_or(Point::identity(), |total| total.double(group_bits)),
            &rows,
        ));
    }
    // Lane i has weight 2^(i × window_bits).
    let mut total = total.expect("there is at least one group");
    for distance in [1, 2, 4] {
        let indices: [usize; LANE_COUNT] = std::array::from_fn(|lane| lane + distance);
        total = total.add(
            &total
                .double(distance * window_bits)
                .to_addend()
                .permute(bytemuck::cast(indices)),
        );
    }
    total
}

/// Minimizes the number of vector additions.
fn choose_window_bits(short_count: usize, long_count: usize) -> usize {
    let count_additions = |window_bits: &usize| {
        let count_groups = |scalar_bits: usize| scalar_bits.div_ceil(LANE_COUNT * window_bits);
        count_groups(128) * short_count + count_groups(256) * (long_count + (1 << window_bits))
    };
    (4..=8)
        .min_by_key(count_additions)
        .expect("the range is not empty")
}

#[target_feature(enable = "avx512ifma")]
fn fill_buckets(rows: &mut [BucketRow], terms: &[Term], positions: __m512i, window_bits: usize) {
    for term in terms {
        let digits = Digits::recode(term.scalar.gather_bits(positions), window_bits);
        let row_indices = bytemuck::cast(digits.magnitudes);
        let addend = Addend::broadcast(term.point).negate_lanes(digits.negative_lanes);
        let sum = load_buckets(rows, row_indices).add_affine(&addend);
        store_buckets(rows, row_indices, &sum);
    }
}

/// Returns `total` plus the sum of i·`rows[i]`.
#[target_feature(enable = "avx512ifma")]
fn add_buckets(mut total: Point, rows: &[BucketRow]) -> Point {
    let mut suffix_sum = Addend::identity();
    for row_index in (1..rows.len()).rev() {
        suffix_sum = load_buckets(rows, [row_index; LANE_COUNT])
            .add(&suffix_sum)
            .to_addend();
        total = total.add(&suffix_sum);
    }
    total
}

#[inline]
#[target_feature(enable = "avx512ifma")]
fn load_buckets(rows: &[BucketRow], row_indices: [usize; LANE_COUNT]) -> Point {
    let mut limbs = [_mm512_setzero_si512(); POINT_LIMB_COUNT];
    for (part, chunk) in limbs.chunks_mut(LANE_COUNT).enumerate() {
        let mut matrix = [_mm512_setzero_si512(); LANE_COUNT];
        for (lane, vector) in matrix.iter_mut().enumerate() {
            *vector = rows[row_indices[lane]][lane][part];
        }
        chunk.copy_from_slice(&transpose_matrix(matrix)[..chunk.len()]);
    }
    bytemuck::cast(limbs)
}

#[inline]
#[target_feature(enable = "avx512ifma")]
fn store_buckets(rows: &mut [BucketRow], row_indices: [usize; LANE_COUNT], point: &Point) {
    let limbs: &[__m512i; POINT_LIMB_COUNT] = bytemuck::cast_ref(point);
    for (part, chunk) in limbs.chunks(LANE_COUNT).enumerate() {
        let mut matrix = [_mm512_setzero_si512(); LANE_COUNT];
        matrix[..chunk.len()].copy_from_slice(chunk);
        for (lane, vector) in transpose_matrix(matrix).iter().enumerate() {
            rows[row_indices[lane]][lane][part] = *vector;
        }
    }
}

/// Transposes an 8 × 8 matrix of words with three perfect shuffles.
#[inline]
#[target_feature(enable = "avx512ifma")]
fn transpose_matrix(mut matrix: [__m512i; LANE_COUNT]) -> [__m512i; LANE_COUNT] {
    let (low, high) = (
        _mm512_setr_epi64(0, 8, 1, 9, 2, 10, 3, 11),
        _mm512_setr_epi64(4, 12, 5, 13, 6, 14, 7, 15),
    );
    for _ in 0..3 {
        let input = matrix;
        for index in 0..4 {
            matrix[2 * index] = _mm512_permutex2var_epi64(input[index], low, input[index + 4]);
            matrix[2 * index + 1] = _mm512_permutex2var_epi64(input[index], high, input[index + 4]);
        }
    }
    matrix
}
