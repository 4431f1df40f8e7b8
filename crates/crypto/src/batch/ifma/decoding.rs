//! Point decompression. As ZIP-215 requires, y may be unreduced and x = 0 may have either sign.

use super::super::Encoding;
use super::field::{Field, LANE_COUNT, LaneMask, Limbs, decode_limbs, raise_to_root_exponent};
use super::point::{CURVE_D, DecodedPoint, Point};

const SQRT_MINUS_ONE: Limbs = [
    1718705420411056,
    234908883556509,
    2233514472574048,
    2117202627021982,
    765476049583133,
];
/// The number of vectors whose exponentiations are interleaved.
const VECTOR_COUNT: usize = 3;

/// Returns the point of each encoding, or `None` if no point has its y.
#[target_feature(enable = "avx512ifma")]
pub fn decode_points(encodings: &[Encoding]) -> Vec<Option<DecodedPoint>> {
    let mut points = Vec::with_capacity(encodings.len());
    for chunk in encodings.chunks(VECTOR_COUNT * LANE_COUNT) {
        if chunk.len() <= LANE_COUNT {
            decode_vectors::<1>(chunk, &mut points);
        } else {
            decode_vectors::<VECTOR_COUNT>(chunk, &mut points);
        }
    }
    points
}

/// Solves x² = u / v for u = y² − 1 and v = d·y² + 1. If there is a solution, it is
/// u·(u·v)^((p − 5) / 8), or that value times the square root of −1.
#[target_feature(enable = "avx512ifma")]
fn decode_vectors<const N: usize>(encodings: &[Encoding], points: &mut Vec<Option<DecodedPoint>>) {
    let one = Field::from_integer(1);
    let [mut y, mut u, mut v, mut products] = [[one; N]; 4];
    let mut sign_masks: [LaneMask; N] = [0; N];
    for (index, chunk) in encodings.chunks(LANE_COUNT).enumerate() {
        for (lane, encoding) in chunk.iter().enumerate() {
            y[index].set_lane(lane, decode_limbs(encoding));
            sign_masks[index] |= encoding[31] >> 7 << lane;
        }
        let y_squared = y[index].square().reduce();
        u[index] = y_squared.subtract(one).reduce();
        v[index] = y_squared
            .multiply(&Field::broadcast(CURVE_D))
            .add(one)
            .reduce();
        products[index] = u[index].multiply(&v[index]).reduce();
    }
    let powers = raise_to_root_exponent(&products);
    for (index, chunk) in encodings.chunks(LANE_COUNT).enumerate() {
        let (y, u, v) = (y[index], u[index], v[index]);
        let candidate = u.multiply(&powers[index]).reduce();
        let check = candidate.square().reduce().multiply(&v);
        let (root_lanes, negated_lanes) = (
            check.subtract(u).find_zero_lanes(),
            check.add(u).find_zero_lanes(),
        );
        let x = candidate.blend(
            negated_lanes,
            &candidate
                .multiply(&Field::broadcast(SQRT_MINUS_ONE))
                .reduce(),
        );
        let x = x.negate_lanes(x.find_odd_lanes() ^ sign_masks[index]);
        let addend = Point {
            x,
            y,
            z: one,
            t: x.multiply(&y).reduce(),
        }
        .to_addend();
        for lane in 0..chunk.len() {
            points.push(
                ((root_lanes | negated_lanes) >> lane & 1 == 1).then_some(addend.get_lane(lane)),
            );
        }
    }
}
