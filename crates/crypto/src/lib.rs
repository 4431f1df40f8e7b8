//! Keys, Ed25519 signatures under ZIP-215, seed proofs and finality certificates.

mod producer_keys;
mod signing;
mod verifier;

pub use producer_keys::{ProducerKeys, verify_seed_proof};
pub use signing::{SecretKey, derive_devnet_key, sign_transaction, verify_signature};
pub use verifier::TransactionVerifier;
