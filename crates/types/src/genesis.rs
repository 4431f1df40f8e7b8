//! The initial state of a chain, stored as JSON.

mod source;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

pub use self::source::GenesisSource;
use crate::{
    AccountKey, DrawKeys, EpochConfig, Hash, LocalFault, Name, Parameters, Producer, Rules,
    Version, decimal,
};

const CHAIN_ID_DOMAIN: &str = "meterchain/genesis/v1";

/// The content of a genesis file. It holds no network address. The parameters are the types of its two
/// kinds of lists, which need not be in memory while a file is read or written.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Genesis<Accounts = Vec<GenesisAccount>, Rows: Default = Vec<GenesisRow>> {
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
    pub accounts: Accounts,
    /// The contracts, active from `slot`.
    #[serde(default)]
    pub contracts: Vec<GenesisContract<Rows>>,
    /// The keys of deferred draws for `producers`. They need protocol version 5.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[borsh(skip)]
    pub draw_keys: Option<DrawKeys>,
    /// The file that holds the accounts and rows. With it, `accounts` has only the operator and
    /// `contracts` have no rows, so use [`Genesis::visit_items`].
    #[serde(skip)]
    #[borsh(skip)]
    pub source: Option<GenesisSource>,
}

/// An element of a genesis's lists.
#[derive(Clone, Copy)]
pub enum GenesisItem<'a> {
    /// An account.
    Account(&'a GenesisAccount),
    /// A row, with the index of its contract and its own index.
    Row(usize, usize, &'a GenesisRow),
}

impl Genesis {
    /// Returns the chain id, which does not depend on the JSON formatting.
    pub fn compute_chain_id(&self) -> Hash {
        (self.source.as_ref()).map_or_else(
            || match &self.draw_keys {
                Some(keys) => Hash::of_value(CHAIN_ID_DOMAIN, &(self, keys)),
                None => Hash::of_value(CHAIN_ID_DOMAIN, self),
            },
            |source| source.chain_id,
        )
    }

    /// Calls `visit` with all accounts and then with all rows, in order.
    pub fn visit_items<E: From<LocalFault>>(
        &self,
        mut visit: impl FnMut(GenesisItem<'_>) -> Result<(), E>,
    ) -> Result<(), E> {
        if let Some(source) = &self.source {
            return source.visit_items(visit);
        }
        (self.accounts.iter()).try_for_each(|account| visit(GenesisItem::Account(account)))?;
        for (contract_index, contract) in self.contracts.iter().enumerate() {
            for (index, row) in contract.rows.iter().enumerate() {
                visit(GenesisItem::Row(contract_index, index, row))?;
            }
        }
        Ok(())
    }

    /// Returns the names of all accounts, in order.
    pub fn list_account_names(&self) -> Result<Vec<Name>, LocalFault> {
        let mut names = Vec::new();
        self.visit_items(|item| {
            if let GenesisItem::Account(account) = item {
                names.push(account.name);
            }
            Ok(())
        })
        .map(|()| names)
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
pub struct GenesisContract<Rows: Default = Vec<GenesisRow>> {
    /// The account that owns the contract.
    pub name: Name,
    /// The WebAssembly module.
    #[serde(with = "hex")]
    pub code: Vec<u8>,
    /// The initial rows.
    #[serde(default)]
    pub rows: Rows,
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
