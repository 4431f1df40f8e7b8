//! Finality certificates: a quorum's signatures on the Simplex finalize message.

use ed25519_zebra::batch;
use meterchain_types::{
    Certificate, EpochConfig, Hash, Incarnation, Signature, SignedHeader, Version, encode,
};
use rand_chacha::ChaCha20Rng;
use rand_chacha::rand_core::SeedableRng;

use crate::ProducerKeys;

/// The reason why a certificate proves nothing.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "the messages document the variants")]
pub enum CertificateError {
    #[error("certificate is for epoch {actual}, expected {expected}")]
    WrongEpoch { actual: u64, expected: u64 },
    #[error("certificate has {actual} signatures, expected at least {quorum}")]
    NoQuorum { actual: usize, quorum: usize },
    #[error("certificate signer indexes are not strictly ascending")]
    UnorderedSigners,
    #[error("certificate signer index {index} is not below the producer count {producer_count}")]
    UnknownSigner { index: u16, producer_count: usize },
    #[error("certificate has an invalid signature")]
    InvalidSignature,
}

/// Returns the number of votes that a certificate needs: `n - (n - 1) / 3`.
pub fn get_quorum(producer_count: usize) -> usize {
    (producer_count - producer_count.saturating_sub(1) / 3).max(1)
}

/// Returns the domain of the signatures for `purpose` in `incarnation` of the chain `chain_id`.
pub fn get_namespace(purpose: &[u8], chain_id: &Hash, incarnation: Incarnation) -> Vec<u8> {
    let suffix = (incarnation != Incarnation::default()).then(|| encode(&incarnation));
    [purpose, &chain_id.0, &suffix.unwrap_or_default()].concat()
}

/// Returns the domain of the consensus votes for blocks whose headers have `incarnation`.
pub fn get_vote_namespace(chain_id: &Hash, incarnation: Incarnation) -> Vec<u8> {
    get_namespace(b"meterchain/vote/v1", chain_id, incarnation)
}

/// Returns a quorum's certificate for `header`, given the keys of all `producers`.
pub fn create_certificate(
    chain_id: &Hash,
    header: &SignedHeader,
    producers: &[ProducerKeys],
) -> Certificate {
    let unsigned = Certificate {
        version: Version,
        epoch: header.epoch,
        view: header.view,
        parent_view: header.parent_view,
        block_id: header.id(),
        signatures: Vec::new(),
    };
    let mut voters = Vec::from_iter(producers);
    voters.sort_by_key(|keys| keys.signing_key().public_key());
    let signatures = (0..)
        .zip(&voters[..get_quorum(producers.len())])
        .map(|(index, keys)| {
            (
                index,
                sign_certificate(chain_id, header.incarnation, &unsigned, keys),
            )
        })
        .collect();
    Certificate {
        signatures,
        ..unsigned
    }
}

/// Returns the finalize vote of `keys` for the epoch, views and block of `certificate`.
/// Offline chain generators use it. A live producer votes only through the consensus engine.
pub fn sign_certificate(
    chain_id: &Hash,
    incarnation: Incarnation,
    certificate: &Certificate,
    keys: &ProducerKeys,
) -> Signature {
    let key = ed25519_zebra::SigningKey::from(keys.signing_key().to_seed());
    Signature(
        key.sign(&encode_finalize_message(chain_id, incarnation, certificate))
            .into(),
    )
}

/// Checks that a quorum of the producers of `epoch` signed `certificate`, for a block whose header
/// has `incarnation`.
pub fn verify_certificate(
    chain_id: &Hash,
    incarnation: Incarnation,
    epoch: &EpochConfig,
    certificate: &Certificate,
) -> Result<(), CertificateError> {
    if certificate.epoch != epoch.epoch {
        return Err(CertificateError::WrongEpoch {
            actual: certificate.epoch,
            expected: epoch.epoch,
        });
    }
    let signatures = &certificate.signatures;
    let producer_count = epoch.producers.len();
    let quorum = get_quorum(producer_count);
    if signatures.len() < quorum {
        return Err(CertificateError::NoQuorum {
            actual: signatures.len(),
            quorum,
        });
    }
    if !signatures.is_sorted_by(|left, right| left.0 < right.0) {
        return Err(CertificateError::UnorderedSigners);
    }
    let message = encode_finalize_message(chain_id, incarnation, certificate);
    let mut verifier = batch::Verifier::new();
    let voters = epoch.list_voters();
    for &(index, signature) in signatures {
        let producer = voters
            .get(usize::from(index))
            .ok_or(CertificateError::UnknownSigner {
                index,
                producer_count,
            })?;
        verifier.queue((producer.public_key.0.into(), signature.0.into(), &message));
    }
    // The batch coefficients depend on every input, so a forger cannot choose them.
    let seed = Hash::of_parts(&[&message, &encode(&epoch.producers), &encode(signatures)]);
    verifier
        .verify(ChaCha20Rng::from_seed(seed.0))
        .map_err(|_| CertificateError::InvalidSignature)
}

/// Returns the bytes that the engine signs. The consensus tests verify the engine's certificates
/// with this encoding.
fn encode_finalize_message(
    chain_id: &Hash,
    incarnation: Incarnation,
    certificate: &Certificate,
) -> Vec<u8> {
    let namespace = [
        get_vote_namespace(chain_id, incarnation).as_slice(),
        b"_FINALIZE",
    ]
    .concat();
    let encode_varint = |value: u64| {
        let mut bytes = Vec::new();
        leb128::write::unsigned(&mut bytes, value).expect("writing to memory cannot fail");
        bytes
    };
    [
        encode_varint(namespace.len() as u64),
        namespace,
        encode_varint(certificate.epoch),
        encode_varint(certificate.view),
        encode_varint(certificate.parent_view),
        certificate.block_id.0.to_vec(),
    ]
    .concat()
}
