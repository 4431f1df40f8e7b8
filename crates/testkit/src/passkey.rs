//! A WebAuthn authenticator and client in software. It signs with another library than the one that verifies.

use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use meterchain_types::{
    Assertion, Authorization, Hash, PlayerKey, Signature, SignedTransaction, Transaction,
};
use p256::ecdsa::signature::Signer;
use p256::ecdsa::{self, SigningKey};

/// A passkey of the origin `https://game.example`, whose signatures are deterministic.
pub struct SoftwarePasskey(SigningKey);

impl SoftwarePasskey {
    /// Returns the passkey that derives from `name`.
    pub fn derive(name: &str) -> Self {
        Self(SigningKey::from_slice(&Hash::of_bytes(name.as_bytes()).0).unwrap())
    }

    /// Returns the key that verifies its assertions.
    pub fn public_key(&self) -> PlayerKey {
        PlayerKey::from_bytes(self.0.verifying_key().to_sec1_point(true).as_bytes()).unwrap()
    }

    /// Returns the assertion of `challenge` for a present and verified user, after `edit` has changed it.
    pub fn sign_edited(
        &self,
        challenge: &Hash,
        edit: impl FnOnce(&mut Assertion),
    ) -> Authorization {
        let challenge = BASE64_URL_SAFE_NO_PAD.encode(challenge.0);
        let mut assertion = Assertion {
            authenticator_data: [&Hash::of_bytes(b"game.example").0[..], &[0b101, 0, 0, 0, 0]].concat(),
            client_data: format!(
                r#"{{"type":"webauthn.get","challenge":"{challenge}","origin":"https://game.example","crossOrigin":false}}"#
            )
            .into_bytes(),
        };
        edit(&mut assertion);
        let client_data_hash = Hash::of_bytes(&assertion.client_data);
        let signature: ecdsa::Signature =
            (self.0).sign(&[&assertion.authenticator_data[..], &client_data_hash.0].concat());
        Authorization {
            public_key: self.public_key(),
            signature: Signature(signature.normalize_s().to_bytes().into()),
            assertion: Some(Box::new(assertion)),
        }
    }

    /// Signs `transaction` for the chain `chain_id`.
    pub fn sign_transaction(&self, chain_id: &Hash, transaction: Transaction) -> SignedTransaction {
        let authorization =
            self.sign_edited(&transaction.compute_signing_message(chain_id), |_| ());
        SignedTransaction::new(transaction, vec![authorization])
    }

    /// Returns the other signature that ECDSA accepts for the same message.
    pub fn negate_signature(signature: &Signature) -> Signature {
        let (r, s) = ecdsa::Signature::from_slice(&signature.0)
            .unwrap()
            .split_scalars();
        Signature(
            ecdsa::Signature::from_scalars(r, -s)
                .unwrap()
                .to_bytes()
                .into(),
        )
    }
}
