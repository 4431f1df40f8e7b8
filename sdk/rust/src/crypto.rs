//! Hashes and signatures. They need protocol version 2.

use crate::host;

/// Returns the SHA-256 digest of `input`.
pub fn compute_sha256(input: &[u8]) -> [u8; 32] {
    let mut digest = [0; 32];
    // SAFETY: `input` is a live slice, and the host writes exactly 32 bytes.
    unsafe { host::compute_sha256(input.as_ptr(), input.len(), digest.as_mut_ptr()) };
    digest
}

/// Returns whether `signature` is a valid Ed25519 signature of `message` under ZIP-215.
///
/// Anyone can sign for a `public_key` of small order, such as 32 zero bytes.
#[must_use]
pub fn verify_ed25519(public_key: &[u8; 32], signature: &[u8; 64], message: &[u8]) -> bool {
    // SAFETY: the three ranges are live, and the host reads 32 and 64 bytes from the first two.
    unsafe {
        host::verify_ed25519(
            public_key.as_ptr(),
            signature.as_ptr(),
            message.as_ptr(),
            message.len(),
        ) != 0
    }
}
