//! The backend for processors with AVX-512 IFMA, detected at run time with no compiler flag.
//!
//! Every vector holds eight independent points. All inputs are public, so nothing here needs to run
//! in constant time. The only unsafe operation is calling code that needs the detected features.
#![expect(
    unsafe_code,
    reason = "calls functions compiled for features that are detected at run time"
)]

mod decoding;
mod digits;
mod field;
mod individual;
mod multiscalar;
mod point;
#[cfg(test)]
mod tests;

use std::sync::OnceLock;

use curve25519_dalek::constants::ED25519_BASEPOINT_COMPRESSED;

use self::multiscalar::Term;
pub(super) use self::point::DecodedPoint;
use self::point::Point;
use super::key_cache::{BatchPoints, KeyCache};
use super::{Backend, Claim, Coefficients, Encoding};

/// The decoded points of a batch. A value exists only if the processor has AVX-512 IFMA.
pub(super) struct IfmaBackend {
    points: BatchPoints<DecodedPoint>,
    base: DecodedPoint,
}

fn is_supported() -> bool {
    is_x86_feature_detected!("avx512f") && is_x86_feature_detected!("avx512ifma")
}

impl IfmaBackend {
    /// Returns `None` if the processor lacks the instructions.
    pub fn new(
        commitments: &[Encoding],
        keys: &[Encoding],
        key_cache: &KeyCache<DecodedPoint>,
    ) -> Option<Self> {
        static BASE: OnceLock<Option<DecodedPoint>> = OnceLock::new();
        if !is_supported() {
            return None;
        }
        // SAFETY: `is_supported` returned true.
        let decode_points = |encodings: &[Encoding]| unsafe { decoding::decode_points(encodings) };
        let base = (*BASE.get_or_init(|| decode_points(&[ED25519_BASEPOINT_COMPRESSED.0])[0]))?;
        Some(Self {
            points: key_cache.decode_batch(commitments, keys, decode_points),
            base,
        })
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

impl Backend for IfmaBackend {
    /// The value is in lane 0.
    type Point = Point;
    const MIN_COMBINATION_SIZE: usize = 9;

    fn is_decodable(&self, claim: &Claim) -> bool {
        self.points.commitments[claim.index].is_some()
            && self.points.keys[claim.key_index].is_some()
    }

    fn compute_combination(&self, claims: &[Claim]) -> Point {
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
        // SAFETY: `self` exists, so the processor has the features.
        unsafe { multiscalar::sum_terms(&short_terms, &long_terms) }
    }

    fn subtract_points(&self, left: &Point, right: &Point) -> Point {
        // SAFETY: `self` exists, so the processor has the features.
        unsafe { left.add(&right.to_addend().negate_lanes(u8::MAX)) }
    }

    fn has_small_order(&self, point: &Point) -> bool {
        // SAFETY: `self` exists, so the processor has the features.
        unsafe { point.find_small_order_lanes() & 1 == 1 }
    }

    fn verify_individually(&self, claims: &[Claim], verdicts: &mut [bool]) {
        for chunk in claims.chunks(field::LANE_COUNT) {
            // SAFETY: `self` exists, so the processor has the features.
            let valid_lanes = unsafe { individual::verify_lanes(self, chunk) };
            for (lane, claim) in chunk.iter().enumerate() {
                verdicts[claim.index] = valid_lanes >> lane & 1 == 1;
            }
        }
    }
}
