//! Threshold BLS signatures (BLS12-381, signatures in G1), which seed deferred draws.
//!
//! A message has exactly one signature under a dealing, and only a quorum's shares yield it.

use std::num::NonZeroU32;

use commonware_codec::{Decode, DecodeExt, Encode};
use commonware_cryptography::bls12381::dkg::feldman_desmedt::deal_anonymous;
use commonware_cryptography::bls12381::primitives::group::{G1, G2, Private, Share};
use commonware_cryptography::bls12381::primitives::ops::{self, threshold};
use commonware_cryptography::bls12381::primitives::sharing::{Mode, ModeVersion, Sharing};
use commonware_cryptography::bls12381::primitives::variant::{MinSig, PartialSignature};
use commonware_parallel::Sequential;
use commonware_utils::iter::NonEmpty;
use commonware_utils::{N3f1, Participant};
use curve25519_dalek::ristretto::CompressedRistretto;
use curve25519_dalek::{RistrettoPoint, Scalar};
use meterchain_types::{
    Coefficient, DrawKeys, Hash, Producer, ThresholdSignature, compute_producers_hash,
};
use rand_chacha::ChaCha20Rng;
use rand_chacha::rand_core::{Rng, SeedableRng};

use crate::ProducerKeys;

const NAMESPACE: &[u8] = b"meterchain/ticket-signature/v1";

/// Deals keys to `producers` from the secret `entropy`, which the dealer must then discard. Returns
/// `None` if there is no producer or a seed key is invalid.
pub fn deal_draw_keys(producers: &[Producer], entropy: [u8; 32]) -> Option<DrawKeys> {
    let mut rng = ChaCha20Rng::from_seed(entropy);
    let count = NonZeroU32::new(producers.len().try_into().ok()?)?;
    let (sharing, shares) = deal_anonymous::<MinSig, N3f1>(&mut rng, Mode::NonZeroCounter, count);
    let mut wide_bytes = [0; 64];
    rng.fill_bytes(&mut wide_bytes);
    let ephemeral_secret = Scalar::from_bytes_mod_order_wide(&wide_bytes);
    let mut holders = Vec::from_iter(producers);
    holders.sort_by_key(|producer| producer.public_key);
    let encrypted_shares = (holders.iter().zip(shares)).map(|(holder, share)| {
        let shared_point = CompressedRistretto(holder.seed_key.0).decompress()? * ephemeral_secret;
        let plaintext = Hash(share.private.encode()[..].try_into().ok()?);
        Some(apply_keystream(plaintext, &shared_point, share.index))
    });
    // The encoding ends with the coefficients.
    let encoded = sharing.encode();
    let (_, coefficients) = encoded.as_rchunks();
    Some(DrawKeys {
        producers_hash: compute_producers_hash(producers),
        polynomial: coefficients.iter().copied().map(Coefficient).collect(),
        ephemeral_key: Hash(RistrettoPoint::mul_base(&ephemeral_secret).compress().0),
        encrypted_shares: encrypted_shares.collect::<Option<_>>()?,
    })
}

/// Returns the publicly derivable dealing of a devnet with `producers`.
pub fn deal_devnet_draw_keys(producers: &[Producer]) -> Option<DrawKeys> {
    deal_draw_keys(producers, compute_producers_hash(producers).0)
}

/// Hashed ElGamal. The polynomial authenticates the plaintext.
fn apply_keystream(text: Hash, shared_point: &RistrettoPoint, index: Participant) -> Hash {
    let input = (shared_point.compress().0, index.get());
    let keystream = Hash::of_value("meterchain/draw-share/v1", &input);
    Hash(std::array::from_fn(|offset| {
        text.0[offset] ^ keystream.0[offset]
    }))
}

/// Returns whether `signature` is the one signature of `message` under `keys`.
pub fn verify_threshold_signature(
    keys: &DrawKeys,
    message: &Hash,
    signature: &ThresholdSignature,
) -> bool {
    let public_key = (keys.polynomial.first()).and_then(|point| G2::decode(point.0.to_vec()).ok());
    (public_key.zip(G1::decode(signature.0.to_vec()).ok())).is_some_and(
        |(public_key, signature)| {
            ops::verify_message::<MinSig>(&public_key, NAMESPACE, &message.0, &signature).is_ok()
        },
    )
}

fn export_signature(point: &G1) -> ThresholdSignature {
    let mut signature = ThresholdSignature::ZERO;
    signature.0.copy_from_slice(&point.encode());
    signature
}

/// One producer's secret share of a dealing.
#[derive(Clone)]
pub struct ThresholdSigner(Share);

impl ThresholdSigner {
    /// Returns this producer's share of the signature of `message`.
    pub fn sign_share(&self, message: &Hash) -> ThresholdSignature {
        export_signature(&threshold::sign_message::<MinSig>(&self.0, NAMESPACE, &message.0).value)
    }
}

/// Why shares yield no signature.
#[derive(Debug, PartialEq, Eq)]
pub enum RecoveryError {
    /// There are fewer shares than the threshold.
    TooFewShares,
    /// The shares with these indexes are invalid.
    InvalidShares(Vec<u32>),
}

/// A dealing with its polynomial decoded. A share's index is its producer's voter index.
pub struct ThresholdScheme {
    keys: DrawKeys,
    sharing: Sharing<MinSig>,
}

impl ThresholdScheme {
    /// Returns `None` if a coefficient of `keys` is not in the group.
    pub fn new(keys: DrawKeys) -> Option<Self> {
        let count = NonZeroU32::new(keys.encrypted_shares.len().try_into().ok()?)?;
        let coefficients = Vec::from_iter(keys.polynomial.iter().map(|point| point.0));
        let encoded = (Mode::NonZeroCounter, count.get(), coefficients).encode();
        let sharing = Sharing::decode_cfg(encoded, &(count, ModeVersion::v0())).ok()?;
        Some(Self { keys, sharing })
    }

    /// Returns the dealing.
    pub fn get_keys(&self) -> &DrawKeys {
        &self.keys
    }

    /// Returns the share at `index`, if `producer_keys` decrypt it to a point of the polynomial.
    pub fn decrypt_share(
        &self,
        index: u32,
        producer_keys: &ProducerKeys,
    ) -> Option<ThresholdSigner> {
        let (ciphertext, index) = (
            self.keys.encrypted_shares.get(index as usize)?,
            Participant::new(index),
        );
        let ephemeral_key = CompressedRistretto(self.keys.ephemeral_key.0).decompress()?;
        let shared_point = ephemeral_key * producer_keys.get_seed_scalar();
        let plaintext = apply_keystream(*ciphertext, &shared_point, index);
        let share = Share::new(index, Private::decode(plaintext.0.to_vec()).ok()?);
        (self.sharing.partial_public(index).ok()? == share.public::<MinSig>())
            .then_some(ThresholdSigner(share))
    }

    /// Combines `shares`, which have distinct indexes, into the signature of `message`. It checks
    /// the shares themselves only if the result does not verify.
    pub fn recover_signature(
        &self,
        message: &Hash,
        shares: &[(u32, ThresholdSignature)],
    ) -> Result<ThresholdSignature, RecoveryError> {
        let shares =
            (shares.get(..self.keys.polynomial.len())).ok_or(RecoveryError::TooFewShares)?;
        let (mut partials, mut invalid_indexes) = (Vec::new(), Vec::new());
        for (index, share) in shares {
            match G1::decode(share.0.to_vec()) {
                Ok(value) => partials.push(PartialSignature::<MinSig> {
                    index: Participant::new(*index),
                    value,
                }),
                Err(_) => invalid_indexes.push(*index),
            }
        }
        if let Ok(signature) = threshold::recover(&self.sharing, &partials, &Sequential)
            && ops::verify_message::<MinSig>(
                self.sharing.public(),
                NAMESPACE,
                &message.0,
                &signature,
            )
            .is_ok()
        {
            return Ok(export_signature(&signature));
        }
        // The coefficients of the batch depend on every share, so no sender can anticipate them.
        let mut rng = ChaCha20Rng::from_seed(
            Hash::of_value("meterchain/share-batch/v1", &(message, shares)).0,
        );
        if let Some(partials) = NonEmpty::try_new(partials.iter())
            && let Err(invalid) = threshold::batch_verify_same_message(
                &mut rng,
                &self.sharing,
                NAMESPACE,
                &message.0,
                partials,
                &Sequential,
            )
        {
            invalid_indexes.extend(invalid.iter().map(|partial| partial.index.get()));
        }
        invalid_indexes.sort_unstable();
        Err(RecoveryError::InvalidShares(invalid_indexes))
    }
}
