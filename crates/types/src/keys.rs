//! Public keys, signatures and seed proofs as bytes. The `crypto` crate checks them.

use crate::Hash;
use crate::byte_array::define_byte_array;

define_byte_array!(
    /// An Ed25519 public key, as a producer has. An account has a [`PlayerKey`](crate::PlayerKey).
    PublicKey, 32
);
define_byte_array!(
    /// An Ed25519 signature, verified under ZIP-215.
    Signature, 64
);
define_byte_array!(
    /// A producer's public VRF key.
    SeedKey, 32
);
define_byte_array!(
    /// A unique VRF output (32 bytes) followed by its proof (64 bytes).
    SeedProof, 96
);

impl SeedProof {
    /// Returns the block seed. It depends on the VRF output alone, because the proof is not unique.
    pub fn seed(&self) -> Hash {
        Hash::of_parts(&[b"meterchain/seed/v1", &self.0[..32]])
    }
}
