//! The backend for every processor, on curve25519-dalek.

use curve25519_dalek::constants::ED25519_BASEPOINT_POINT;
use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::traits::VartimeMultiscalarMul;
use curve25519_dalek::{EdwardsPoint, Scalar};

use super::key_cache::{BatchPoints, KeyCache};
use super::{Backend, Claim, Coefficients, Encoding};

pub(super) struct PortableBackend(BatchPoints<EdwardsPoint>);

impl PortableBackend {
    pub fn new(
        commitments: &[Encoding],
        keys: &[Encoding],
        key_cache: &KeyCache<EdwardsPoint>,
    ) -> Self {
        Self(key_cache.decode_batch(commitments, keys, |encodings| {
            encodings
                .iter()
                .map(|encoding| CompressedEdwardsY(*encoding).decompress())
                .collect()
        }))
    }
}

impl Backend for PortableBackend {
    type Point = EdwardsPoint;
    const MIN_COMBINATION_SIZE: usize = 3;

    fn is_decodable(&self, claim: &Claim) -> bool {
        self.0.commitments[claim.index].is_some() && self.0.keys[claim.key_index].is_some()
    }

    fn compute_combination(&self, claims: &[Claim]) -> EdwardsPoint {
        let coefficients = Coefficients::new(claims, self.0.keys.len());
        let (scalars, points): (Vec<_>, Vec<_>) = claims
            .iter()
            .map(|claim| (Scalar::from(claim.weight), self.0.commitments[claim.index]))
            .chain(
                coefficients
                    .keys
                    .iter()
                    .map(|(index, scalar)| (*scalar, self.0.keys[*index])),
            )
            .chain([(coefficients.base, Some(ED25519_BASEPOINT_POINT))])
            .unzip();
        EdwardsPoint::optional_multiscalar_mul(scalars, points).expect("every claim is decodable")
    }

    fn subtract_points(&self, left: &EdwardsPoint, right: &EdwardsPoint) -> EdwardsPoint {
        left - right
    }

    fn has_small_order(&self, point: &EdwardsPoint) -> bool {
        point.is_small_order()
    }

    fn verify_individually(&self, claims: &[Claim], verdicts: &mut [bool]) {
        for claim in claims {
            let points = self.0.commitments[claim.index].zip(self.0.keys[claim.key_index]);
            verdicts[claim.index] = points.is_some_and(|(commitment, key)| {
                let product = EdwardsPoint::vartime_double_scalar_mul_basepoint(
                    &claim.challenge,
                    &key,
                    &-Scalar::from_bytes_mod_order(claim.response),
                );
                (commitment + product).is_small_order()
            });
        }
    }
}
