//! Ed25519 keys and single signatures.

use ed25519_zebra::{SigningKey, VerificationKey};
use meterchain_types::{Authorization, Hash, PublicKey, Signature, SignedTransaction, Transaction};

use crate::passkey::verify_assertion;

/// An Ed25519 signing key. Its `Debug` output shows only the public key.
#[derive(Clone)]
pub struct SecretKey(SigningKey);

impl SecretKey {
    /// Expands an RFC 8032 private key.
    pub fn from_seed(seed: [u8; 32]) -> Self {
        Self(seed.into())
    }

    /// Returns the RFC 8032 private key.
    pub fn to_seed(&self) -> [u8; 32] {
        self.0.to_bytes()
    }

    /// Returns the key that verifies this key's signatures.
    pub fn public_key(&self) -> PublicKey {
        PublicKey(self.0.verification_key().into())
    }

    /// Signs `message` deterministically.
    pub fn sign(&self, message: &Hash) -> Signature {
        Signature(self.0.sign(&message.0).to_bytes())
    }
}

impl std::fmt::Debug for SecretKey {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter
            .debug_struct("SecretKey")
            .field("public_key", &self.public_key())
            .finish_non_exhaustive()
    }
}

/// Returns whether `signature` over `message` is valid for `public_key` under ZIP-215.
pub fn verify_signature(public_key: &PublicKey, message: &Hash, signature: &Signature) -> bool {
    VerificationKey::try_from(public_key.0)
        .and_then(|key| key.verify(&signature.0.into(), &message.0))
        .is_ok()
}

/// Returns whether `authorization` is valid for `message` under the scheme of its key.
pub fn verify_authorization(authorization: &Authorization, message: &Hash) -> bool {
    let (public_key, signature) = (&authorization.public_key, &authorization.signature);
    match (public_key.to_ed25519(), &authorization.assertion) {
        (Some(public_key), None) => verify_signature(&public_key, message, signature),
        (None, Some(assertion)) => verify_assertion(public_key, message, signature, assertion),
        _ => false,
    }
}

/// Signs `transaction` for the chain `chain_id` with each of `keys`.
pub fn sign_transaction(
    chain_id: &Hash,
    transaction: Transaction,
    keys: &[&SecretKey],
) -> SignedTransaction {
    let message = transaction.compute_signing_message(chain_id);
    let authorize =
        |key: &&SecretKey| Authorization::from_ed25519(key.public_key(), key.sign(&message));
    SignedTransaction::new(transaction, keys.iter().map(authorize).collect())
}

/// Returns the key of the account or producer `name` on a devnet. Anyone can derive it.
pub fn derive_devnet_key(name: &str) -> SecretKey {
    SecretKey::from_seed(Hash::of_parts(&[b"meterchain/devnet/", name.as_bytes()]).0)
}
