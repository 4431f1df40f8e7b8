//! The backend for x86-64 vector instructions, which are detected at run time with no compiler flag.
//!
//! Each lane of a vector holds an independent point. The curve code is generic over the field
//! arithmetic of `ifma` and `avx2`. All inputs are public, so nothing needs to run in constant time.

#[expect(
    unsafe_code,
    reason = "uses instructions that are detected at run time"
)]
mod avx2;
mod avx512;
mod decoding;
mod digits;
#[cfg(test)]
mod emulation;
mod field;
#[expect(
    unsafe_code,
    reason = "uses instructions that are detected at run time"
)]
mod ifma;
mod individual;
mod multiscalar;
mod point;
#[cfg(test)]
mod tests;

use std::sync::OnceLock;

use curve25519_dalek::constants::ED25519_BASEPOINT_COMPRESSED;

pub(super) use self::avx2::Avx2;
#[cfg(test)]
pub(super) use self::emulation::EmulatedIfma;
pub(super) use self::field::Token;
use self::field::{Field, LaneMask};
pub(super) use self::ifma::Ifma;
use self::multiscalar::Term;
pub(super) use self::point::DecodedPoint;
use self::point::Point;
use super::key_cache::{BatchPoints, KeyCache};
use super::{Backend, Claim, Coefficients, Encoding};

/// The decoded points of a batch.
pub(super) struct SimdBackend<T> {
    token: T,
    points: BatchPoints<DecodedPoint>,
    base: DecodedPoint,
}

impl<T: Token> SimdBackend<T> {
    pub fn new(
        token: T,
        commitments: &[Encoding],
        keys: &[Encoding],
        key_cache: &KeyCache<DecodedPoint>,
    ) -> Self {
        static BASE: OnceLock<DecodedPoint> = OnceLock::new();
        let decode_points = |encodings: &[Encoding]| decoding::decode_points(token, encodings);
        let base = *BASE.get_or_init(|| {
            decode_points(&[ED25519_BASEPOINT_COMPRESSED.0])[0].expect("B is on the curve")
        });
        Self {
            token,
            points: key_cache.decode_batch(commitments, keys, decode_points),
            base,
        }
    }

    fn get_commitment(&self, index: usize) -> &DecodedPoint {
        self.points.commitments[index]
            .as_ref()
            .expect("every claim is decodable")
    }

    fn get_key(&self, key_index: usize) -> &DecodedPoint {
        self.points.keys[key_index]
            .as_ref()
            .expect("every claim is decodable")
    }
}

impl<T: Token> Backend for SimdBackend<T> {
    /// The value is in lane 0.
    type Point = Point<T::Field>;
    const MIN_COMBINATION_SIZE: usize = T::Field::LANE_COUNT + 1;

    fn is_decodable(&self, claim: &Claim) -> bool {
        self.points.commitments[claim.index].is_some()
            && self.points.keys[claim.key_index].is_some()
    }

    fn compute_combination(&self, claims: &[Claim]) -> Self::Point {
        let coefficients = Coefficients::new(claims, self.points.keys.len());
        let short_terms: Vec<_> = claims
            .iter()
            .map(|claim| {
                Term::new(
                    &claim.weight.to_le_bytes(),
                    self.get_commitment(claim.index),
                )
            })
            .collect();
        let key_terms = coefficients
            .keys
            .iter()
            .map(|(index, scalar)| Term::new(scalar.as_bytes(), self.get_key(*index)));
        let long_terms: Vec<_> = key_terms
            .chain([Term::new(coefficients.base.as_bytes(), &self.base)])
            .collect();
        multiscalar::sum_terms(self.token, &short_terms, &long_terms)
    }

    fn subtract_points(&self, left: &Self::Point, right: &Self::Point) -> Self::Point {
        left.add(&right.to_addend().negate_lanes(LaneMask::MAX))
    }

    fn has_small_order(&self, point: &Self::Point) -> bool {
        point.find_small_order_lanes() & 1 == 1
    }

    fn verify_individually(&self, claims: &[Claim], verdicts: &mut [bool]) {
        individual::verify_claims(self, claims, verdicts);
    }
}
