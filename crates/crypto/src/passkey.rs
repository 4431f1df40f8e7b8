//! WebAuthn assertions with ES256. The section numbers are those of Web Authentication Level 3.
//!
//! The chain knows no relying party, so it checks neither the origin nor the RP id: the
//! authenticator already uses a key only for the RP that created it. It ignores the signature
//! counter, because a transaction's id prevents a replay.

use aws_lc_rs::signature::{ECDSA_P256_SHA256_FIXED, ParsedPublicKey, UnparsedPublicKey};
use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use meterchain_types::{Assertion, Hash, PlayerKey, Signature};

/// The authenticator data (6.1) starts with the RP id's hash, the flags and a 4-byte counter.
const FLAGS_OFFSET: usize = 32;
const FIXED_DATA_BYTES: usize = 37;
const USER_PRESENT: u8 = 1;
const USER_VERIFIED: u8 = 1 << 2;
const BACKUP_ELIGIBLE: u8 = 1 << 3;
const BACKED_UP: u8 = 1 << 4;
const HAS_CREDENTIAL_DATA: u8 = 1 << 6;
const HAS_EXTENSIONS: u8 = 1 << 7;

/// Half of the group order, rounded down, in big-endian bytes.
const MAX_S: [u8; 32] = [
    0x7f, 0xff, 0xff, 0xff, 0x80, 0x00, 0x00, 0x00, 0x7f, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff,
    0xde, 0x73, 0x7d, 0x56, 0xd3, 0x8b, 0xcf, 0x42, 0x79, 0xdc, 0xe5, 0x61, 0x7e, 0x31, 0x92, 0xa8,
];

fn has_valid_flags(authenticator_data: &[u8]) -> bool {
    authenticator_data.len() >= FIXED_DATA_BYTES && {
        let has_flag = |flag: u8| authenticator_data[FLAGS_OFFSET] & flag != 0;
        has_flag(USER_PRESENT)
            && has_flag(USER_VERIFIED)
            && (has_flag(BACKUP_ELIGIBLE) || !has_flag(BACKED_UP))
            && !has_flag(HAS_CREDENTIAL_DATA)
            && has_flag(HAS_EXTENSIONS) == (authenticator_data.len() > FIXED_DATA_BYTES)
    }
}

/// Every client writes the type and the challenge first (5.8.1.1), so no JSON parser is needed.
fn has_challenge(client_data: &[u8], challenge: &Hash) -> bool {
    let challenge = BASE64_URL_SAFE_NO_PAD.encode(challenge.0);
    let prefix = format!(r#"{{"type":"webauthn.get","challenge":"{challenge}","origin":""#);
    client_data.starts_with(prefix.as_bytes())
}

/// Returns whether `public_key` is a passkey whose bytes are a point of P-256.
pub fn is_valid_passkey(public_key: &PlayerKey) -> bool {
    ParsedPublicKey::new(&ECDSA_P256_SHA256_FIXED, public_key.to_bytes()).is_ok()
}

/// Returns whether `public_key` has asserted the challenge `message` for a verified user (7.2).
pub(crate) fn verify_assertion(
    public_key: &PlayerKey,
    message: &Hash,
    signature: &Signature,
    assertion: &Assertion,
) -> bool {
    let client_data_hash = Hash::of_bytes(&assertion.client_data);
    let signed_bytes = [&assertion.authenticator_data[..], &client_data_hash.0].concat();
    has_valid_flags(&assertion.authenticator_data)
        && has_challenge(&assertion.client_data, message)
        // ECDSA also accepts the negated `s`, with which a relay could change a transaction's bytes.
        && signature.0[32..] <= MAX_S[..]
        && UnparsedPublicKey::new(&ECDSA_P256_SHA256_FIXED, public_key.to_bytes())
            .verify(&signed_bytes, &signature.0)
            .is_ok()
}
