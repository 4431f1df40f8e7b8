//! Verifies one signature in each lane by its own equation, so an invalid one costs no more.

use super::super::Claim;
use super::SimdBackend;
use super::digits::PaddedScalar;
use super::field::{Field, LaneMask, Token};
use super::point::{Addend, Point};

const WINDOW_BITS: usize = 4;
const MULTIPLE_COUNT: usize = (1 << (WINDOW_BITS - 1)) + 1;

/// A point times 0 to 8.
type Multiples<T> = [Addend<<T as Token>::Field>; MULTIPLE_COUNT];

/// Sets the verdict of each claim to whether R + k·A − s·B has small order.
pub(super) fn verify_claims<T: Token>(
    backend: &SimdBackend<T>,
    claims: &[Claim],
    verdicts: &mut [bool],
) {
    if claims.is_empty() {
        return;
    }
    let token = backend.token;
    let base_multiples = compute_multiples(
        token,
        &Addend::broadcast(token, &backend.base).negate_lanes(LaneMask::MAX),
    );
    for chunk in claims.chunks(T::Field::LANE_COUNT) {
        let [mut keys, mut commitments] = [base_multiples[0]; 2];
        let (mut challenges, mut responses) = (Vec::new(), Vec::new());
        for (lane, claim) in chunk.iter().enumerate() {
            keys.set_lane(lane, backend.get_key(claim.key_index));
            commitments.set_lane(lane, backend.get_commitment(claim.index));
            challenges.push(PaddedScalar::new(claim.challenge.as_bytes()));
            responses.push(PaddedScalar::new(&claim.response));
        }
        let key_multiples = compute_multiples(token, &keys);
        let mut sum = Point::identity(token);
        for position in (0..256).step_by(WINDOW_BITS).rev() {
            sum = sum
                .double(WINDOW_BITS)
                .add(&select_multiple(
                    token,
                    &key_multiples,
                    &challenges,
                    position,
                ))
                .add(&select_multiple(
                    token,
                    &base_multiples,
                    &responses,
                    position,
                ));
        }
        let valid_lanes = sum.add(&commitments).find_small_order_lanes();
        for (lane, claim) in chunk.iter().enumerate() {
            verdicts[claim.index] = valid_lanes >> lane & 1 == 1;
        }
    }
}

fn compute_multiples<T: Token>(token: T, point: &Addend<T::Field>) -> Multiples<T> {
    let (mut multiples, mut sum) = (
        [Addend::identity(token); MULTIPLE_COUNT],
        Point::identity(token),
    );
    for multiple in &mut multiples[1..] {
        sum = sum.add(point);
        *multiple = sum.to_addend();
    }
    multiples
}

/// Returns in each lane the multiple for the digit at `position` of that lane's scalar.
fn select_multiple<T: Token>(
    token: T,
    multiples: &Multiples<T>,
    scalars: &[PaddedScalar],
    position: usize,
) -> Addend<T::Field> {
    let (mut lanes_by_magnitude, mut negative_lanes) = ([0; MULTIPLE_COUNT], 0);
    for (lane, scalar) in scalars.iter().enumerate() {
        let (magnitude, is_negative) = scalar.get_digit(position, WINDOW_BITS);
        lanes_by_magnitude[magnitude] |= 1 << lane;
        negative_lanes |= LaneMask::from(is_negative) << lane;
    }
    token.run(
        #[inline(always)]
        || {
            let mut selected = multiples[0];
            for (lanes, multiple) in lanes_by_magnitude[1..].iter().zip(&multiples[1..]) {
                selected = selected.blend(*lanes, multiple);
            }
            selected.negate_lanes(negative_lanes)
        },
    )
}
