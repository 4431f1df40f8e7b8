//! The initial state of a chain, stored as JSON.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{AccountKey, EpochConfig, Hash, Name, Parameters, Producer, Rules, Version, decimal};

/// The content of a genesis file. It holds no network address.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Genesis {
    /// The format version.
    pub version: Version<1>,
    /// The protocol version of epoch 0.
    pub protocol_version: u32,
    /// Whether publicly derivable keys and fault controls are allowed.
    #[serde(default)]
    pub is_devnet: bool,
    /// The slot of the block at height 0.
    pub slot: u64,
    /// The producers of epoch 0. From protocol version 3 on, they lead in this order.
    pub producers: Vec<Producer>,
    /// The parameters of epoch 0.
    pub parameters: Parameters,
    /// The accounts, `operator` among them.
    pub accounts: Vec<GenesisAccount>,
    /// The contracts, active from `slot`.
    #[serde(default)]
    pub contracts: Vec<GenesisContract>,
}

impl Genesis {
    /// Returns the chain id, which does not depend on the JSON formatting.
    pub fn compute_chain_id(&self) -> Hash {
        Hash::of_value("meterchain/genesis/v1", self)
    }

    /// Returns the configuration of epoch 0.
    pub fn create_epoch_config(&self) -> EpochConfig {
        let mut producers = self.producers.clone();
        if Rules::find(self.protocol_version).is_some_and(|rules| !rules.keeps_producer_order) {
            producers.sort_by_key(|producer| producer.public_key);
        }
        EpochConfig {
            version: Version,
            epoch: 0,
            activation_height: 1,
            protocol_version: self.protocol_version,
            producers,
            parameters: self.parameters.clone(),
        }
    }
}

/// An account that exists at height 0.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GenesisAccount {
    /// The name.
    pub name: Name,
    /// The keys.
    pub keys: Vec<AccountKey>,
    /// How many full keys must sign.
    pub threshold: u8,
    /// The CPU allowance.
    #[serde(with = "decimal")]
    pub allowance_us: u64,
    /// Usage carried over from another chain, charged at the genesis slot.
    #[serde(default, with = "decimal", skip_serializing_if = "is_default")]
    pub used_us: u64,
    /// The storage quota.
    #[serde(default, with = "decimal", skip_serializing_if = "is_default")]
    pub storage_quota_bytes: u64,
    /// Whether the account may deploy.
    #[serde(default, skip_serializing_if = "is_default")]
    pub can_deploy: bool,
}

fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}

/// A contract that is deployed at height 0.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GenesisContract {
    /// The account that owns the contract.
    pub name: Name,
    /// The WebAssembly module.
    #[serde(with = "hex")]
    pub code: Vec<u8>,
    /// The initial rows.
    #[serde(default)]
    pub rows: Vec<GenesisRow>,
}

/// A contract row, with its key as the contract sees it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GenesisRow {
    /// The key.
    #[serde(with = "hex")]
    pub key: Vec<u8>,
    /// The value.
    #[serde(with = "hex")]
    pub value: Vec<u8>,
}
