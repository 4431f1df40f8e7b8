//! SHA-256 digests.

use borsh::BorshSerialize;
use sha2::{Digest, Sha256};

use crate::byte_array::define_byte_array;
use crate::encode;

define_byte_array!(
    /// A SHA-256 digest.
    #[derive(bytemuck::Pod, bytemuck::Zeroable)]
    #[repr(transparent)]
    Hash, 32
);

impl Hash {
    /// Returns the SHA-256 digest of the concatenation of `parts`.
    pub fn of_parts(parts: &[&[u8]]) -> Self {
        let mut hasher = Sha256::new();
        for part in parts {
            hasher.update(part);
        }
        Self(hasher.finalize().into())
    }

    /// Returns the SHA-256 digest of `bytes`.
    pub fn of_bytes(bytes: &[u8]) -> Self {
        Self::of_parts(&[bytes])
    }

    /// Returns the SHA-256 digest of `domain` followed by the Borsh encoding of `value`.
    pub fn of_value(domain: &str, value: &impl BorshSerialize) -> Self {
        Self::of_parts(&[domain.as_bytes(), &encode(value)])
    }
}
