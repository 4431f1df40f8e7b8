//! Keys, Ed25519 signatures under ZIP-215, passkeys, seed proofs and finality certificates.

mod batch;
mod certificate;
mod finality;
mod passkey;
mod producer_keys;
mod signing;
mod threshold;
mod verifier;

pub use batch::SignatureBackend;
pub use certificate::{
    CertificateError, create_certificate, get_namespace, get_quorum, get_vote_namespace,
    sign_certificate, verify_certificate,
};
pub use finality::{HeaderError, verify_header};
pub use passkey::is_valid_passkey;
pub use producer_keys::{
    ProducerKeys, derive_devnet_producer_keys, has_valid_keys, verify_seed_proof,
};
pub use signing::{
    SecretKey, derive_devnet_key, sign_transaction, verify_authorization, verify_signature,
};
pub use threshold::{
    RecoveryError, ThresholdScheme, ThresholdSigner, deal_devnet_draw_keys, deal_draw_keys,
    verify_threshold_signature,
};
pub use verifier::TransactionVerifier;
