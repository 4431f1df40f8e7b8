//! Each batch backend gives the verdicts of ed25519-zebra. A difference would split the chain.

#![no_main]

use std::sync::LazyLock;

use curve25519_dalek::constants::EIGHT_TORSION;
use curve25519_dalek::{EdwardsPoint, Scalar};
use libfuzzer_sys::arbitrary::{self, Arbitrary};
use meterchain_crypto::{SignatureBackend, TransactionVerifier, verify_authorization};
use meterchain_platform::WorkerPool;
use meterchain_types::{
    Authorization, Hash, Name, PublicKey, Signature, SignedTransaction, Transaction,
};
use sha2::{Digest, Sha512};

/// It lasts between inputs, so that its cache of decoded keys is covered too.
static VERIFIER: LazyLock<TransactionVerifier> =
    LazyLock::new(|| TransactionVerifier::new(Hash::ZERO, WorkerPool::inline()));

/// Random bytes are never a valid signature, so most points have a known logarithm.
#[derive(Arbitrary, Debug)]
enum PointInput {
    /// A multiple of the base point plus a point of small order.
    Multiple {
        factor: u8,
        torsion_index: u8,
    },
    /// A `y` within 128 of the field's modulus or of 0, which covers each non-canonical encoding.
    Boundary {
        offset: i8,
        is_negative: bool,
    },
    Encoding([u8; 32]),
}

impl PointInput {
    /// Returns the encoding, and the logarithm of its part of prime order if that is known.
    fn encode_point(&self) -> ([u8; 32], Scalar) {
        match *self {
            Self::Multiple {
                factor,
                torsion_index,
            } => {
                let logarithm = Scalar::from(factor) * Scalar::from_bytes_mod_order([0x5b; 32]);
                let torsion = EIGHT_TORSION[usize::from(torsion_index % 8)];
                (
                    (EdwardsPoint::mul_base(&logarithm) + torsion).compress().0,
                    logarithm,
                )
            }
            Self::Boundary {
                offset,
                is_negative,
            } => {
                let mut bytes = [if offset < 0 { 0xff } else { 0 }; 32];
                bytes[0] = offset.cast_unsigned();
                bytes[31] = bytes[31] & 0x7f | u8::from(is_negative) << 7;
                (bytes, Scalar::ZERO)
            }
            Self::Encoding(bytes) => (bytes, Scalar::ZERO),
        }
    }
}

#[derive(Arbitrary, Debug)]
struct SignatureInput {
    key: PointInput,
    commitment: PointInput,
    /// The index of a bit of `s` to flip.
    flipped_bit: Option<u8>,
}

fn create_transaction(salt: u64, input: &SignatureInput) -> SignedTransaction {
    let body = Transaction {
        sender: Name::OPERATOR,
        contract: Name::SYSTEM,
        action: Name::SYSTEM,
        args: Vec::new(),
        max_cpu_us: 1,
        expiry_slot: 1,
        salt,
        options: Default::default(),
    };
    let message = body.compute_signing_message(&Hash::ZERO);
    let ((key, secret), (commitment, nonce)) =
        (input.key.encode_point(), input.commitment.encode_point());
    let digest = Sha512::digest([commitment, key, message.0].as_flattened());
    let mut response =
        (nonce + Scalar::from_bytes_mod_order_wide(&digest.into()) * secret).to_bytes();
    if let Some(index) = input.flipped_bit {
        response[usize::from(index / 8)] ^= 1 << (index % 8);
    }
    let authorization = Authorization::from_ed25519(
        PublicKey(key),
        Signature([commitment, response].as_flattened().try_into().unwrap()),
    );
    SignedTransaction::new(body, vec![authorization])
}

libfuzzer_sys::fuzz_target!(|inputs: Vec<SignatureInput>| {
    let transactions = Vec::from_iter(
        (0..)
            .zip(&inputs)
            .map(|(salt, input)| create_transaction(salt, input)),
    );
    let is_valid = |transaction: &SignedTransaction| {
        let message = transaction.compute_signing_message(&Hash::ZERO);
        verify_authorization(&transaction.authorizations()[0], &message)
    };
    let expected = Vec::from_iter(transactions.iter().map(is_valid));
    for backend in [
        SignatureBackend::Portable,
        SignatureBackend::Avx2,
        SignatureBackend::Ifma,
    ] {
        let verifier = VERIFIER.with_backend_limit(backend);
        assert_eq!(
            verifier.verify(&Vec::from_iter(&transactions)),
            expected,
            "{backend:?}"
        );
    }
});
