//! Verification of many Ed25519 signatures under ZIP-215.
//!
//! A signature (R, s) by the key A with challenge k is valid if s is canonical, R and A decode, and
//! R + k·A − s·B has small order. A batch checks pseudorandom linear combinations of these points.
//! Each combination accepts an invalid signature with probability at most 2^-127.

mod coefficients;
mod key_cache;
mod portable;
#[cfg(target_arch = "x86_64")]
mod simd;
#[cfg(test)]
mod tests;

use std::collections::HashMap;

use curve25519_dalek::{EdwardsPoint, Scalar};
use meterchain_types::{Authorization, Hash};
use rand_chacha::ChaCha20Rng;
use rand_chacha::rand_core::{Rng, SeedableRng};
use sha2::{Digest, Sha256, Sha512};

use self::coefficients::Coefficients;
use self::key_cache::KeyCache;
use self::portable::PortableBackend;

/// The implementations of batch verification, slowest first. All give the same verdicts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum SignatureBackend {
    /// curve25519-dalek, on any processor.
    Portable,
    /// Four points at a time with AVX2.
    Avx2,
    /// Eight points at a time with AVX-512 IFMA.
    Ifma,
}

/// A compressed point.
type Encoding = [u8; 32];

/// The decoded keys of each backend.
#[derive(Default)]
pub(crate) struct KeyCaches {
    #[cfg(target_arch = "x86_64")]
    simd: KeyCache<simd::DecodedPoint>,
    portable: KeyCache<EdwardsPoint>,
}

/// One signature whose s is canonical.
struct Claim {
    /// The index of R among the batch's commitments.
    index: usize,
    /// The index of A among the batch's distinct keys.
    key_index: usize,
    response: [u8; 32],
    challenge: Scalar,
    /// The factor in the linear combination, below 2^127.
    weight: u128,
}

/// Curve arithmetic over the decoded commitments and keys of one batch.
trait Backend {
    type Point;
    /// Fewer claims than this are cheaper to verify individually.
    const MIN_COMBINATION_SIZE: usize;

    /// Returns whether R and A decode. The other methods take only such claims.
    fn is_decodable(&self, claim: &Claim) -> bool;
    /// Returns the sum of weight·(R + k·A − s·B) over `claims`.
    fn compute_combination(&self, claims: &[Claim]) -> Self::Point;
    fn subtract_points(&self, left: &Self::Point, right: &Self::Point) -> Self::Point;
    fn has_small_order(&self, point: &Self::Point) -> bool;
    /// Sets `verdicts[claim.index]` for each claim.
    fn verify_individually(&self, claims: &[Claim], verdicts: &mut [bool]);
}

/// Returns for each authorization whether its signature is valid for its message.
pub(crate) fn verify_batch(
    items: &[(&Authorization, Hash)],
    key_caches: &KeyCaches,
    limit: SignatureBackend,
) -> Vec<bool> {
    let batch = Batch::parse(items);
    // A single signature would leave all lanes but one idle.
    #[cfg(target_arch = "x86_64")]
    if items.len() > 1 {
        use simd::{Avx2, Ifma, SimdBackend, Token};
        if limit >= SignatureBackend::Ifma
            && let Some(token) = Ifma::detect()
        {
            let backend =
                SimdBackend::new(token, &batch.commitments, &batch.keys, &key_caches.simd);
            return batch.verify_claims(&backend);
        }
        if limit >= SignatureBackend::Avx2
            && items.len() >= Avx2::MIN_BATCH_SIZE
            && let Some(token) = Avx2::detect()
        {
            let backend =
                SimdBackend::new(token, &batch.commitments, &batch.keys, &key_caches.simd);
            return batch.verify_claims(&backend);
        }
    }
    #[cfg(not(target_arch = "x86_64"))]
    let _ = limit;
    let backend = PortableBackend::new(&batch.commitments, &batch.keys, &key_caches.portable);
    batch.verify_claims(&backend)
}

struct Batch {
    commitments: Vec<Encoding>,
    keys: Vec<Encoding>,
    claims: Vec<Claim>,
}

impl Batch {
    fn parse(items: &[(&Authorization, Hash)]) -> Self {
        let (mut commitments, mut keys, mut claims) =
            (Vec::new(), Vec::new(), Vec::with_capacity(items.len()));
        let mut key_indices = HashMap::with_capacity(items.len());
        let mut transcript = Sha256::new_with_prefix(b"meterchain/batch-weights/v1");
        for (index, (authorization, message)) in items.iter().enumerate() {
            let key = &authorization.public_key.id.0;
            let [commitment, response]: [[u8; 32]; 2] = bytemuck::cast(authorization.signature.0);
            commitments.push(commitment);
            // The group order exceeds 2^252, so the full comparison is rarely needed.
            if response[31] >= 0x10
                && Scalar::from_canonical_bytes(response)
                    .into_option()
                    .is_none()
            {
                continue;
            }
            let digest = Sha512::digest([commitment, *key, message.0].as_flattened());
            // The digest binds R, A and the message.
            transcript.update(&digest[..32]);
            transcript.update(response);
            let key_index = *key_indices.entry(key).or_insert_with(|| {
                keys.push(*key);
                keys.len() - 1
            });
            let challenge = Scalar::from_bytes_mod_order_wide(&digest.into());
            claims.push(Claim {
                index,
                key_index,
                response,
                challenge,
                weight: 0,
            });
        }
        // The weights are a hash of all claims, so a signer cannot predict them and no entropy is used.
        let mut rng = ChaCha20Rng::from_seed(transcript.finalize().into());
        for claim in &mut claims {
            claim.weight = u128::from(rng.next_u64() >> 1) << 64 | u128::from(rng.next_u64());
        }
        Self {
            commitments,
            keys,
            claims,
        }
    }

    fn verify_claims<B: Backend>(mut self, backend: &B) -> Vec<bool> {
        self.claims.retain(|claim| backend.is_decodable(claim));
        let mut verdicts = vec![false; self.commitments.len()];
        for claim in &self.claims {
            verdicts[claim.index] = true;
        }
        backend.verify_individually(find_unproven_claims(backend, &self.claims), &mut verdicts);
        verdicts
    }
}

/// Returns a part of `claims` outside which every claim is valid.
///
/// Bisection continues while only one half fails. The second half's combination is a difference of
/// known points, so all steps together cover fewer claims than the first combination.
fn find_unproven_claims<'a, B: Backend>(backend: &B, mut claims: &'a [Claim]) -> &'a [Claim] {
    if claims.len() < B::MIN_COMBINATION_SIZE {
        return claims;
    }
    let mut sum = backend.compute_combination(claims);
    if backend.has_small_order(&sum) {
        return &[];
    }
    while claims.len() >= 4 * B::MIN_COMBINATION_SIZE {
        let (left, right) = claims.split_at(claims.len() / 2);
        let left_sum = backend.compute_combination(left);
        let right_sum = backend.subtract_points(&sum, &left_sum);
        (claims, sum) = match (
            backend.has_small_order(&left_sum),
            backend.has_small_order(&right_sum),
        ) {
            (true, _) => (right, right_sum),
            (_, true) => (left, left_sum),
            _ => break,
        };
    }
    claims
}
