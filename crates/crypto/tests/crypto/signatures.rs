//! The batch verifier must agree with `verify_signature`, which is ed25519-zebra, on every input.

use std::collections::BTreeSet;

use curve25519_dalek::constants::EIGHT_TORSION;
use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::{EdwardsPoint, Scalar};
use meterchain_crypto::{
    SecretKey, SignatureBackend, TransactionVerifier, derive_devnet_key, sign_transaction,
    verify_authorization,
};
use meterchain_platform::WorkerPool;
use meterchain_types::{
    Authorization, Hash, Name, PublicKey, Signature, SignedTransaction, Transaction,
};
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use sha2::{Digest, Sha512};

const CHAIN_ID: Hash = Hash([7; 32]);

/// A transaction and whether it is valid.
type Case = (SignedTransaction, bool);

fn create_body(salt: u64) -> Transaction {
    Transaction {
        sender: Name::OPERATOR,
        contract: Name::SYSTEM,
        action: Name::SYSTEM,
        args: Vec::new(),
        max_cpu_us: 1,
        expiry_slot: 1,
        salt,
        options: Default::default(),
    }
}

fn create_valid(salt: u64) -> SignedTransaction {
    let key = derive_devnet_key(&format!("player{}", salt * salt % 301));
    sign_transaction(&CHAIN_ID, create_body(salt), &[&key])
}

fn assemble_transaction(
    body: Transaction,
    key: [u8; 32],
    commitment: [u8; 32],
    response: Scalar,
) -> SignedTransaction {
    let signature = Signature(
        [commitment, response.to_bytes()]
            .concat()
            .try_into()
            .unwrap(),
    );
    SignedTransaction::new(
        body,
        vec![Authorization::from_ed25519(PublicKey(key), signature)],
    )
}

fn modify_authorization(
    transaction: &SignedTransaction,
    index: usize,
    modify: impl FnOnce(&mut Authorization),
) -> SignedTransaction {
    let mut authorizations = transaction.authorizations().to_vec();
    modify(&mut authorizations[index]);
    SignedTransaction::new(transaction.body().clone(), authorizations)
}

fn create_verifiers() -> [TransactionVerifier; 4] {
    let inline = TransactionVerifier::new(CHAIN_ID, WorkerPool::inline());
    let parallel = TransactionVerifier::new(CHAIN_ID, WorkerPool::new(3).unwrap());
    [
        inline.with_backend_limit(SignatureBackend::Portable),
        inline.with_backend_limit(SignatureBackend::Avx2),
        inline,
        parallel,
    ]
}

/// Checks `cases` one by one, and in batches of each of `batch_sizes`.
fn assert_verdicts(cases: &[Case], batch_sizes: &[usize]) {
    for (index, (transaction, expected)) in cases.iter().enumerate() {
        let message = transaction.compute_signing_message(&CHAIN_ID);
        let authorizations = transaction.authorizations();
        let actual = !authorizations.is_empty()
            && authorizations
                .iter()
                .all(|authorization| verify_authorization(authorization, &message));
        assert_eq!(actual, *expected, "single verification of case {index}");
    }
    for verifier in create_verifiers() {
        for batch in batch_sizes.iter().flat_map(|size| cases.chunks(*size)) {
            let (transactions, expected): (Vec<_>, Vec<bool>) = batch
                .iter()
                .map(|(transaction, is_valid)| (transaction, *is_valid))
                .unzip();
            assert_eq!(
                verifier.verify(&transactions),
                expected,
                "batch of {}",
                batch.len()
            );
        }
    }
}

/// Checks `cases` by themselves and shuffled among valid transactions.
fn assert_verdicts_in_any_batch(mut cases: Vec<Case>) {
    assert_verdicts(&cases, &[1, 5, 64, usize::MAX]);
    cases.extend((0..600).map(|salt| (create_valid(salt), true)));
    cases.shuffle(&mut ChaCha8Rng::seed_from_u64(0));
    assert_verdicts(&cases, &[30, 150, usize::MAX]);
}

/// Returns the 38 encodings whose y is at least 2^255 − 19.
fn list_unreduced_encodings() -> Vec<[u8; 32]> {
    let encode = |low_byte, high_byte| {
        std::array::from_fn(|index| match index {
            0 => low_byte,
            31 => high_byte,
            _ => 0xff,
        })
    };
    (0xed..=0xff)
        .flat_map(|low_byte| [encode(low_byte, 0x7f), encode(low_byte, 0xff)])
        .collect()
}

fn list_small_order_encodings() -> BTreeSet<[u8; 32]> {
    let mut encodings = list_unreduced_encodings();
    for point in EIGHT_TORSION {
        let mut encoding = point.compress().0;
        encodings.push(encoding);
        encoding[31] ^= 0x80;
        encodings.push(encoding);
    }
    encodings
        .into_iter()
        .filter(|encoding| {
            CompressedEdwardsY(*encoding)
                .decompress()
                .is_some_and(|point| point.is_small_order())
        })
        .collect()
}

#[test]
fn the_public_key_matches_rfc_8032_test_1() {
    let seed: Hash = "9d61b19deffd5a60ba844af492ec2cc44449c5697b326919703bac031cae7f60"
        .parse()
        .unwrap();
    let key = SecretKey::from_seed(seed.0);
    assert_eq!(
        key.public_key().to_string(),
        "d75a980182b10ab7d54bfed3c964073a0ee172f3daa62325af021a68f707511a"
    );
    assert_eq!(key.to_seed(), seed.0);
}

#[test]
fn all_196_small_order_combinations_of_zip_215_are_valid() {
    let encodings = list_small_order_encodings();
    assert_eq!(encodings.len(), 14);
    for (response, expected) in [(Scalar::ZERO, true), (Scalar::ONE, false)] {
        let pairs = encodings
            .iter()
            .flat_map(|key| encodings.iter().map(|commitment| (*key, *commitment)));
        assert_verdicts_in_any_batch(
            pairs
                .map(|(key, commitment)| {
                    (
                        assemble_transaction(create_body(0), key, commitment, response),
                        expected,
                    )
                })
                .collect(),
        );
    }
}

#[test]
fn small_order_components_in_the_key_and_the_commitment_are_valid() {
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    let cases = (0..256).map(|index| {
        let [secret, nonce] = [(); 2].map(|()| Scalar::from_bytes_mod_order(rng.random()));
        let key = (EdwardsPoint::mul_base(&secret) + EIGHT_TORSION[index % 8])
            .compress()
            .0;
        let commitment = (EdwardsPoint::mul_base(&nonce) + EIGHT_TORSION[index / 8 % 8])
            .compress()
            .0;
        let body = create_body(index as u64);
        let digest =
            Sha512::digest([commitment, key, body.compute_signing_message(&CHAIN_ID).0].concat());
        let response = nonce + Scalar::from_bytes_mod_order_wide(&digest.into()) * secret;
        (assemble_transaction(body, key, commitment, response), true)
    });
    assert_verdicts_in_any_batch(cases.collect());
}

#[test]
fn extreme_responses_are_valid_only_in_canonical_form() {
    let identity = EIGHT_TORSION[0].compress().0;
    let patterns = [0x77, 0x7f, 0x80, 0x88, 0x99, 0xff].map(|byte| {
        Scalar::from_bytes_mod_order(std::array::from_fn(|index| {
            if index == 31 { byte & 0x0f } else { byte }
        }))
    });
    let mut cases = Vec::new();
    for response in patterns
        .into_iter()
        .chain([Scalar::ZERO, Scalar::ONE, -Scalar::ONE])
    {
        let canonical = assemble_transaction(
            create_body(0),
            identity,
            EdwardsPoint::mul_base(&response).compress().0,
            response,
        );
        let plus_group_order = modify_authorization(&canonical, 0, |authorization| {
            let mut carry = true;
            for (byte, addend) in authorization.signature.0[32..]
                .iter_mut()
                .zip((-Scalar::ONE).to_bytes())
            {
                (*byte, carry) = byte.carrying_add(addend, carry);
            }
        });
        cases.extend([(canonical, true), (plus_group_order, false)]);
    }
    assert_verdicts_in_any_batch(cases);
}

#[test]
fn undecodable_points_are_not_treated_as_the_identity() {
    let (identity, small_order) = (EIGHT_TORSION[0].compress().0, list_small_order_encodings());
    let cases = list_unreduced_encodings().into_iter().flat_map(|encoding| {
        [(encoding, identity), (identity, encoding)].map(|(key, commitment)| {
            (
                assemble_transaction(create_body(0), key, commitment, Scalar::ZERO),
                small_order.contains(&encoding),
            )
        })
    });
    assert_verdicts_in_any_batch(cases.collect());
}

fn flip_bit(transaction: &SignedTransaction, bit: usize) -> SignedTransaction {
    modify_authorization(transaction, 0, |authorization| {
        let mut bytes = authorization
            .public_key
            .id
            .0
            .iter_mut()
            .chain(&mut authorization.signature.0);
        *bytes.nth(bit / 8).unwrap() ^= 1 << (bit % 8);
    })
}

#[test]
fn every_flipped_bit_of_the_key_or_the_signature_is_invalid() {
    assert_verdicts_in_any_batch(
        (0..96 * 8)
            .map(|bit| (flip_bit(&create_valid(bit as u64), bit), false))
            .collect(),
    );
}

#[test]
fn errors_that_cancel_in_an_unweighted_sum_are_detected() {
    let cases = [Scalar::ONE, -Scalar::ONE].map(|error| {
        let transaction = modify_authorization(&create_valid(0), 0, |authorization| {
            let response = authorization.signature.0.last_chunk_mut().unwrap();
            *response = (Scalar::from_bytes_mod_order(*response) + error).to_bytes();
        });
        (transaction, false)
    });
    assert_verdicts_in_any_batch(cases.into());
}

#[test]
fn a_transaction_needs_every_signature_to_be_valid_for_this_chain() {
    let keys = ["a", "b", "c"].map(derive_devnet_key);
    let valid = sign_transaction(&CHAIN_ID, create_body(0), &keys.each_ref());
    let mut cases = vec![
        (SignedTransaction::new(create_body(0), Vec::new()), false),
        (
            sign_transaction(&Hash::ZERO, create_body(0), &keys.each_ref()),
            false,
        ),
    ];
    for index in 0..keys.len() {
        cases.push((
            modify_authorization(&valid, index, |authorization| {
                authorization.signature.0[40] ^= 1
            }),
            false,
        ));
        cases.push((valid.clone(), true));
    }
    assert_verdicts_in_any_batch(cases);
}

/// `SIGNATURE_TEST_ROUNDS` sets the number of batches, for a longer run.
#[test]
fn random_batches_with_few_invalid_signatures_agree_with_single_verification() {
    let round_count =
        std::env::var("SIGNATURE_TEST_ROUNDS").map_or(40, |text| text.parse().unwrap());
    let mut rng = ChaCha8Rng::seed_from_u64(2);
    for _ in 0..round_count {
        let size = 2_500f64.powf(rng.random()) as usize;
        let invalid_indices: Vec<_> = (0..rng.random_range(0..4))
            .map(|_| rng.random_range(0..size))
            .collect();
        let create_case = |index| match (
            create_valid(rng.random::<u32>().into()),
            invalid_indices.contains(&index),
        ) {
            (transaction, true) => (flip_bit(&transaction, rng.random_range(0..96 * 8)), false),
            (transaction, false) => (transaction, true),
        };
        assert_verdicts(&(0..size).map(create_case).collect::<Vec<_>>(), &[size]);
    }
}
