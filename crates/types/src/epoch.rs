//! The producers and parameters that govern a run of blocks.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{Name, PublicKey, SeedKey, Version};

/// The newest protocol version that this build implements.
pub const PROTOCOL_VERSION: u32 = 1;
/// The upper bound of [`Parameters::max_block_bytes`].
pub const MAX_BLOCK_BYTES: u64 = 64 << 20;

/// A voting node. Its name is independent of its keys and its address.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Producer {
    /// The name in block headers.
    pub name: Name,
    /// Signs votes, chunks and headers, and authenticates connections.
    pub public_key: PublicKey,
    /// Proves block seeds.
    pub seed_key: SeedKey,
}

/// The limits and rates that the operator can change between epochs.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Parameters {
    /// Sets the highest bill for an amount of fuel.
    pub min_fuel_per_us: u64,
    /// Sets the lowest bill for an amount of fuel.
    pub max_fuel_per_us: u64,
    /// The lowest valid `max_cpu_us`.
    pub min_transaction_cpu_us: u64,
    /// The highest valid `max_cpu_us`.
    pub max_transaction_cpu_us: u64,
    /// The fuel bucket's refill per slot. The bucket holds two refills.
    pub fuel_per_slot: u64,
    /// The maximum total size of a block's encoded entries.
    pub max_block_bytes: u64,
    /// The slots between a deployment and its activation.
    pub deployment_delay_slots: u64,
}

/// The configuration of one epoch.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct EpochConfig {
    /// The format version.
    pub version: Version<1>,
    /// The epoch number. Genesis starts epoch 0.
    pub epoch: u64,
    /// The height of the epoch's first block.
    pub activation_height: u64,
    /// The version of the rules.
    pub protocol_version: u32,
    /// The voters, in ascending order of `public_key`.
    pub producers: Vec<Producer>,
    /// The limits and rates.
    pub parameters: Parameters,
}

impl EpochConfig {
    /// Returns `producers[(epoch + view) mod n]`, or `None` if there is no producer.
    pub fn get_leader(&self, view: u64) -> Option<&Producer> {
        let producer_count = u128::try_from(self.producers.len()).ok()?;
        let index = u128::from(self.epoch)
            .checked_add(u128::from(view))?
            .checked_rem(producer_count)?;
        self.producers.get(usize::try_from(index).ok()?)
    }

    /// Returns the producer that signs with `public_key`.
    pub fn find_producer(&self, public_key: &PublicKey) -> Option<&Producer> {
        self.producers
            .iter()
            .find(|producer| producer.public_key == *public_key)
    }
}
