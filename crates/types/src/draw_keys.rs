//! The threshold keys that sign the seeds of deferred draws, as bytes. The `crypto` crate uses them.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::byte_array::define_byte_array;
use crate::{Hash, Producer};

define_byte_array!(
    /// A coefficient of the public polynomial: a compressed point of the group G2 of BLS12-381.
    Coefficient, 96
);
define_byte_array!(
    /// A BLS signature, or one producer's share of it: a compressed point of the group G1.
    ThresholdSignature, 48
);

impl ThresholdSignature {
    /// Returns the seed of the tickets that this signature settles.
    pub fn compute_seed(&self) -> Hash {
        Hash::of_parts(&[b"meterchain/ticket-seed/v1", &self.0])
    }
}

/// One dealing for one set of producers. It is public, and each producer's key decrypts its share.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DrawKeys {
    /// The result of [`compute_producers_hash`] for the producers that hold the shares.
    pub producers_hash: Hash,
    /// The public polynomial, with as many coefficients as a quorum has producers. The first one
    /// verifies a seed.
    pub polynomial: Vec<Coefficient>,
    /// The dealer's one-time Ristretto point, to which each producer applies its seed key.
    pub ephemeral_key: Hash,
    /// The shares, in ascending order of their producers' `public_key`.
    pub encrypted_shares: Vec<Hash>,
}

impl DrawKeys {
    /// Returns whether these keys were dealt to `producers`, with a quorum as the threshold.
    pub fn is_dealt_to(&self, producers: &[Producer]) -> bool {
        let fault_count = producers.len().saturating_sub(1) / 3;
        self.producers_hash == compute_producers_hash(producers)
            && self.encrypted_shares.len() == producers.len()
            && self.polynomial.len() == producers.len().saturating_sub(fault_count)
    }
}

/// Identifies the keys of `producers`, whatever their names and their order.
pub fn compute_producers_hash(producers: &[Producer]) -> Hash {
    let mut keys =
        Vec::from_iter((producers.iter()).map(|producer| (producer.public_key, producer.seed_key)));
    keys.sort_unstable();
    Hash::of_value("meterchain/producers/v1", &keys)
}
