//! Point decompression. As ZIP-215 requires, y may be unreduced and x = 0 may have either sign.

use super::super::Encoding;
use super::field::{
    Field, LaneMask, Limbs, Token, Unreduced, decode_limbs, raise_to_root_exponent,
};
use super::point::{CURVE_D, DecodedPoint, Point};

const SQRT_MINUS_ONE: Limbs = [
    1718705420411056,
    234908883556509,
    2233514472574048,
    2117202627021982,
    765476049583133,
];
/// The number of vectors whose exponentiations are interleaved.
const VECTOR_COUNT: usize = 2;

/// Returns the point of each encoding, or `None` if no point has its y.
pub fn decode_points<T: Token>(token: T, encodings: &[Encoding]) -> Vec<Option<DecodedPoint>> {
    let mut points = Vec::with_capacity(encodings.len());
    for chunk in encodings.chunks(VECTOR_COUNT * T::Field::LANE_COUNT) {
        if chunk.len() <= T::Field::LANE_COUNT {
            token.run(
                #[inline(always)]
                || decode_vectors::<T, 1>(token, chunk, &mut points),
            );
        } else {
            token.run(
                #[inline(always)]
                || decode_vectors::<T, VECTOR_COUNT>(token, chunk, &mut points),
            );
        }
    }
    points
}

/// Solves x² = u / v for u = y² − 1 and v = d·y² + 1. If there is a solution, it is
/// u·(u·v)^((p − 5) / 8), or that value times the square root of −1.
#[inline(always)]
fn decode_vectors<T: Token, const N: usize>(
    token: T,
    encodings: &[Encoding],
    points: &mut Vec<Option<DecodedPoint>>,
) {
    let one = token.broadcast_integer(1);
    let [mut y, mut u, mut v, mut products] = [[one; N]; 4];
    let mut sign_masks: [LaneMask; N] = [0; N];
    for (index, chunk) in encodings.chunks(T::Field::LANE_COUNT).enumerate() {
        for (lane, encoding) in chunk.iter().enumerate() {
            y[index].set_lane(lane, decode_limbs(encoding));
            sign_masks[index] |= encoding[31] >> 7 << lane;
        }
        let y_squared = y[index].square().reduce();
        u[index] = y_squared.subtract(one).reduce();
        v[index] = y_squared
            .multiply(&token.broadcast(CURVE_D))
            .add(one)
            .reduce();
        products[index] = u[index].multiply(&v[index]).reduce();
    }
    let powers = raise_to_root_exponent(&products);
    for (index, chunk) in encodings.chunks(T::Field::LANE_COUNT).enumerate() {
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
                .multiply(&token.broadcast(SQRT_MINUS_ONE))
                .reduce(),
        );
        let x = x.negate_lanes(x.find_lanes(|limbs| limbs[0] & 1 == 1) ^ sign_masks[index]);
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
