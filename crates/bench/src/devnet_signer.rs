//! Signs with a devnet's keys at a fraction of the usual cost (`journal/decisions/tools/load-generator.md`).
//!
//! A thread's nonces are consecutive, so each costs one point addition instead of a multiplication. The
//! signatures are valid, all differ, and take as long to verify as any other. Two of them reveal
//! the secret key, so this type accepts only the keys that anyone can derive anyway.

use std::cell::RefCell;

use curve25519_dalek::constants::ED25519_BASEPOINT_POINT;
use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::scalar::clamp_integer;
use curve25519_dalek::{EdwardsPoint, Scalar};
use meterchain_crypto::derive_devnet_key;
use meterchain_types::{
    Authorization, Hash, Name, PublicKey, Signature, SignedTransaction, Transaction,
};
use sha2::{Digest, Sha512};

/// This many nonces share one field inversion.
const NONCE_BATCH_SIZE: usize = 256;

thread_local! {
    static NONCES: RefCell<Vec<(Scalar, CompressedEdwardsY)>> = const { RefCell::new(Vec::new()) };
}

pub(crate) struct DevnetSigner {
    secret_scalar: Scalar,
    public_key: PublicKey,
}

impl DevnetSigner {
    pub fn new(account: Name) -> Self {
        let key = derive_devnet_key(account.as_str());
        let expanded_seed = Sha512::digest(key.to_seed());
        let scalar_bytes = *expanded_seed.first_chunk().expect("SHA-512 has 64 bytes");
        let secret_scalar = Scalar::from_bytes_mod_order(clamp_integer(scalar_bytes));
        Self {
            secret_scalar,
            public_key: key.public_key(),
        }
    }

    pub fn sign_transaction(&self, chain_id: &Hash, body: Transaction) -> SignedTransaction {
        let (nonce, commitment) = NONCES.with_borrow_mut(|nonces| {
            if nonces.is_empty() {
                *nonces = generate_nonces();
            }
            nonces.pop().expect("NONCE_BATCH_SIZE is positive")
        });
        let challenge = Sha512::new()
            .chain_update(commitment.0)
            .chain_update(self.public_key.0)
            .chain_update(body.compute_signing_message(chain_id).0);
        let challenge = Scalar::from_bytes_mod_order_wide(&challenge.finalize().into());
        let mut signature = Signature::ZERO;
        signature.0[..32].copy_from_slice(&commitment.0);
        signature.0[32..].copy_from_slice((nonce + challenge * self.secret_scalar).as_bytes());
        let authorization = Authorization::from_ed25519(self.public_key, signature);
        SignedTransaction::new(body, vec![authorization])
    }
}

fn generate_nonces() -> Vec<(Scalar, CompressedEdwardsY)> {
    let first_nonce = Scalar::from_bytes_mod_order(rand::random());
    let first_pair = (first_nonce, EdwardsPoint::mul_base(&first_nonce));
    let (nonces, points): (Vec<_>, Vec<_>) =
        std::iter::successors(Some(first_pair), |(nonce, point)| {
            Some((nonce + Scalar::ONE, point + ED25519_BASEPOINT_POINT))
        })
        .take(NONCE_BATCH_SIZE)
        .unzip();
    Vec::from_iter((nonces.into_iter()).zip(EdwardsPoint::compress_batch_alloc(&points)))
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use meterchain_crypto::verify_signature;

    use super::*;

    #[test]
    fn signatures_are_valid_for_the_devnet_key_and_have_different_nonces() {
        let signer = DevnetSigner::new(Name::OPERATOR);
        let public_key = derive_devnet_key(Name::OPERATOR.as_str()).public_key();
        let body = Transaction {
            options: Default::default(),
            sender: Name::OPERATOR,
            contract: Name::SYSTEM,
            action: Name::SYSTEM,
            args: Vec::new(),
            max_cpu_us: 10,
            expiry_slot: 120,
            salt: 0,
        };
        let message = body.compute_signing_message(&Hash::ZERO);
        let mut commitments = BTreeSet::new();
        for _ in 0..=2 * NONCE_BATCH_SIZE {
            let signed = signer.sign_transaction(&Hash::ZERO, body.clone());
            let authorization = &signed.authorizations()[0];
            assert_eq!(authorization.public_key.to_ed25519().unwrap(), public_key);
            assert!(verify_signature(
                &public_key,
                &message,
                &authorization.signature
            ));
            assert!(commitments.insert(authorization.signature.0[..32].to_vec()));
        }
    }
}
