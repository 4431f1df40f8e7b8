//! Tests the linear combination itself. Verdicts hide most of its faults, because a combination
//! that wrongly fails is followed by individual verification.

use curve25519_dalek::Scalar;
use meterchain_types::{Authorization, Hash};

use super::*;
use crate::derive_devnet_key;

const BATCH_SIZE: usize = 150;

fn create_valid_items() -> Vec<(Authorization, Hash)> {
    let create_item = |index: usize| {
        let key = derive_devnet_key(&format!("player{}", index * index % 61));
        let message = Hash::of_parts(&[&index.to_le_bytes()]);
        let authorization = Authorization::from_ed25519(key.public_key(), key.sign(&message));
        (authorization, message)
    };
    (0..BATCH_SIZE).map(create_item).collect()
}

fn parse_items(items: &[(Authorization, Hash)]) -> Batch {
    let borrowed: Vec<_> = items.iter().map(|item| (&item.0, item.1)).collect();
    Batch::parse(&borrowed)
}

fn add_to_response(authorization: &mut Authorization, addend: Scalar) {
    let response = authorization.signature.0.last_chunk_mut().unwrap();
    *response = (Scalar::from_bytes_mod_order(*response) + addend).to_bytes();
}

/// Returns, for each supported backend, the indices that are left to individual verification.
fn find_unproven_indices(batch: &Batch) -> Vec<Vec<usize>> {
    fn find_indices(backend: impl Backend, batch: &Batch) -> Vec<usize> {
        let claims = find_unproven_claims(&backend, &batch.claims);
        claims.iter().map(|claim| claim.index).collect()
    }
    #[cfg(target_arch = "x86_64")]
    fn find_with_simd<T: simd::Token>(batch: &Batch) -> Option<Vec<usize>> {
        let cache = KeyCache::default();
        let backend = simd::SimdBackend::new(T::detect()?, &batch.commitments, &batch.keys, &cache);
        Some(find_indices(backend, batch))
    }
    let portable = PortableBackend::new(&batch.commitments, &batch.keys, &KeyCache::default());
    let results = [
        Some(find_indices(portable, batch)),
        #[cfg(target_arch = "x86_64")]
        find_with_simd::<simd::Avx2>(batch),
        #[cfg(target_arch = "x86_64")]
        find_with_simd::<simd::Ifma>(batch),
        #[cfg(target_arch = "x86_64")]
        find_with_simd::<simd::EmulatedIfma>(batch),
    ];
    results.into_iter().flatten().collect()
}

#[test]
fn a_valid_batch_needs_no_individual_verification() {
    let items = create_valid_items();
    for size in 9..=BATCH_SIZE {
        for indices in find_unproven_indices(&parse_items(&items[..size])) {
            assert!(indices.is_empty(), "batch of {size}: {indices:?}");
        }
    }
}

#[test]
fn bisection_isolates_one_invalid_signature_at_every_index() {
    let valid_items = create_valid_items();
    for index in 0..BATCH_SIZE {
        let mut items = valid_items.clone();
        add_to_response(&mut items[index].0, Scalar::ONE);
        for indices in find_unproven_indices(&parse_items(&items)) {
            assert!(
                indices.contains(&index) && indices.len() <= BATCH_SIZE.div_ceil(8),
                "index {index}: {indices:?}"
            );
        }
    }
}

#[test]
fn every_weight_depends_on_every_part_of_every_claim() {
    let valid_items = create_valid_items();
    let original = parse_items(&valid_items);
    let modifications: [fn(&mut (Authorization, Hash)); 4] = [
        |item| item.0.public_key.id.0[0] ^= 1,
        |item| item.0.signature.0[0] ^= 1,
        |item| item.0.signature.0[32] ^= 1,
        |item| item.1.0[0] ^= 1,
    ];
    for index in 0..BATCH_SIZE {
        for modify_item in modifications {
            let mut items = valid_items.clone();
            modify_item(&mut items[index]);
            let mut used_bits = 0;
            for (claim, original) in parse_items(&items).claims.iter().zip(&original.claims) {
                assert_ne!(claim.weight, original.weight);
                used_bits |= claim.weight;
            }
            assert_eq!(used_bits, u128::MAX >> 1);
        }
    }
}

#[test]
fn errors_that_cancel_under_the_weights_of_the_valid_batch_are_detected() {
    let mut items = create_valid_items();
    let original = parse_items(&items).claims;
    add_to_response(&mut items[0].0, Scalar::from(original[1].weight));
    add_to_response(&mut items[1].0, -Scalar::from(original[0].weight));
    let mut forged = parse_items(&items);
    for indices in find_unproven_indices(&forged) {
        assert!(indices.starts_with(&[0, 1]), "{indices:?}");
    }

    // With predictable weights, the same forgery would be accepted.
    for (claim, original) in forged.claims.iter_mut().zip(&original) {
        claim.weight = original.weight;
    }
    assert!(find_unproven_indices(&forged).iter().all(Vec::is_empty));
}

#[test]
fn coefficients_are_exact_for_the_largest_weights_and_scalars() {
    let (weight, claim_count) = (u128::MAX >> 1, 100_000);
    let create_claim = |index| Claim {
        index,
        key_index: 1,
        response: (-Scalar::ONE).to_bytes(),
        challenge: -Scalar::ONE,
        weight,
    };
    let claims: Vec<_> = (0..claim_count).map(create_claim).collect();
    let coefficients = Coefficients::new(&claims, 3);
    let weight_sum = Scalar::from(weight) * Scalar::from(claim_count as u64);
    assert_eq!(coefficients.keys, [(1, -weight_sum)]);
    assert_eq!(coefficients.base, weight_sum);
}
