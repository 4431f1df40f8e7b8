//! A producer's signing key and the VRF that yields block seeds.

use std::sync::Arc;

use meterchain_types::{Hash, Producer, SeedKey, SeedProof};
use rand_chacha_03::{ChaCha20Rng, rand_core::SeedableRng};
use schnorrkel::context::attach_rng;
use schnorrkel::vrf::{VRFPreOut, VRFProof};
use schnorrkel::{ExpansionMode, Keypair, MiniSecretKey, signing_context};

use crate::SecretKey;

const INPUT_CONTEXT: &[u8] = b"meterchain/seed-input/v1";
const PROOF_CONTEXT: &[u8] = b"meterchain/seed-proof/v1";

/// The two secret keys of a producer, both derived from one seed.
#[derive(Clone)]
pub struct ProducerKeys {
    signing_key: Arc<SecretKey>,
    vrf_keypair: Arc<Keypair>,
}

impl ProducerKeys {
    /// Uses `seed` as the Ed25519 private key, and a hash of it as the VRF private key.
    pub fn from_seed(seed: [u8; 32]) -> Self {
        let vrf_seed = Hash::of_parts(&[b"meterchain/seed-key/v1", &seed]);
        let vrf_keypair = MiniSecretKey::from_bytes(&vrf_seed.0)
            .expect("any 32 bytes are a valid VRF private key")
            .expand_to_keypair(ExpansionMode::Uniform);
        Self {
            signing_key: Arc::new(SecretKey::from_seed(seed)),
            vrf_keypair: Arc::new(vrf_keypair),
        }
    }

    /// Returns the key that signs votes, chunks and headers.
    pub fn signing_key(&self) -> &SecretKey {
        &self.signing_key
    }

    /// Returns the public key that verifies this producer's seed proofs.
    pub fn seed_key(&self) -> SeedKey {
        SeedKey(self.vrf_keypair.public.to_bytes())
    }

    /// Returns the secret of [`Self::seed_key`], to which a dealer encrypts this producer's share.
    pub(crate) fn get_seed_scalar(&self) -> curve25519_dalek::Scalar {
        let secret = self.vrf_keypair.secret.to_bytes();
        curve25519_dalek::Scalar::from_bytes_mod_order(std::array::from_fn(|index| secret[index]))
    }

    /// Evaluates the VRF on `input`. The same input always gives the same bytes.
    pub fn prove_seed(&self, input: &Hash) -> SeedProof {
        // The nonce is a hash of the secret nonce key, the input and this generator's output, so a
        // constant generator gives a deterministic nonce as in Ed25519.
        let transcript = attach_rng(
            signing_context(PROOF_CONTEXT).bytes(&[]),
            ChaCha20Rng::from_seed([0; 32]),
        );
        let (output, proof, _) = self
            .vrf_keypair
            .vrf_sign_extra(signing_context(INPUT_CONTEXT).bytes(&input.0), transcript);
        let mut bytes = [0; 96];
        bytes[..32].copy_from_slice(output.as_output_bytes());
        bytes[32..].copy_from_slice(&proof.to_bytes());
        SeedProof(bytes)
    }
}

impl std::fmt::Debug for ProducerKeys {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter
            .debug_struct("ProducerKeys")
            .field("public_key", &self.signing_key.public_key())
            .field("seed_key", &self.seed_key())
            .finish_non_exhaustive()
    }
}

/// Returns whether `proof` holds the one VRF output of `seed_key` on `input`.
pub fn verify_seed_proof(seed_key: &SeedKey, input: &Hash, proof: &SeedProof) -> bool {
    let (output, proof) = proof.0.split_at(32);
    schnorrkel::PublicKey::from_bytes(&seed_key.0)
        .and_then(|key| {
            key.vrf_verify_extra(
                signing_context(INPUT_CONTEXT).bytes(&input.0),
                &VRFPreOut::from_bytes(output)?,
                &VRFProof::from_bytes(proof)?,
                signing_context(PROOF_CONTEXT).bytes(&[]),
            )
        })
        .is_ok()
}

/// Returns the publicly derivable keys of the devnet producer `name`.
pub fn derive_devnet_producer_keys(name: &str) -> ProducerKeys {
    ProducerKeys::from_seed(crate::derive_devnet_key(name).to_seed())
}

/// Returns whether both keys of `producer` encode curve points.
pub fn has_valid_keys(producer: &Producer) -> bool {
    ed25519_zebra::VerificationKey::try_from(producer.public_key.0).is_ok()
        && schnorrkel::PublicKey::from_bytes(&producer.seed_key.0).is_ok()
}
