use meterchain_crypto::{ProducerKeys, verify_seed_proof};
use meterchain_types::{Hash, SeedKey, SeedProof};

#[test]
fn a_proof_is_deterministic_and_verifies_only_for_its_key_and_input() {
    let (keys, other_keys) = (
        ProducerKeys::from_seed([1; 32]),
        ProducerKeys::from_seed([2; 32]),
    );
    let (input, other_input) = (Hash([3; 32]), Hash([4; 32]));
    let proof = keys.prove_seed(&input);
    assert_eq!(proof, keys.prove_seed(&input));
    assert_ne!(proof.seed(), keys.prove_seed(&other_input).seed());
    assert!(verify_seed_proof(&keys.seed_key(), &input, &proof));
    assert!(!verify_seed_proof(&keys.seed_key(), &other_input, &proof));
    assert!(!verify_seed_proof(&other_keys.seed_key(), &input, &proof));
    assert!(!verify_seed_proof(&SeedKey::ZERO, &input, &SeedProof::ZERO));
}

#[test]
fn every_flipped_bit_invalidates_a_proof() {
    let keys = ProducerKeys::from_seed([1; 32]);
    let original = keys.prove_seed(&Hash::ZERO);
    for bit in 0..96 * 8 {
        let mut proof = original;
        proof.0[bit / 8] ^= 1 << (bit % 8);
        assert!(
            !verify_seed_proof(&keys.seed_key(), &Hash::ZERO, &proof),
            "bit {bit}"
        );
    }
}
