//! The account and contract records in state.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{Hash, Name, PublicKey, Version};

/// What a key may authorize.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum KeyScope {
    /// Any action, together with enough other full keys to reach the account's threshold.
    #[default]
    Full,
    /// The actions of one contract, for a limited time.
    Session {
        /// The only contract that the key may call.
        contract: Name,
        /// The last slot in which the key is valid.
        expiry_slot: u64,
    },
}

/// One of an account's keys.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct AccountKey {
    /// The signature scheme; 1 is Ed25519.
    #[serde(skip)]
    pub scheme: Version<1>,
    /// The key.
    pub public_key: PublicKey,
    /// What the key may authorize.
    #[serde(default)]
    pub scope: KeyScope,
}

impl AccountKey {
    /// Returns `public_key` as a full key.
    pub fn full(public_key: PublicKey) -> Self {
        Self {
            scheme: Version,
            public_key,
            scope: KeyScope::Full,
        }
    }
}

/// An account's stored CPU usage. The `metering` crate has the arithmetic.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct UsageWindow {
    /// The limit on decayed usage.
    pub allowance_us: u64,
    /// Usage at `last_charged_slot`, in microseconds times [`PRECISION`](crate::PRECISION).
    pub scaled_usage: u128,
    /// The slot of the latest charge.
    pub last_charged_slot: u64,
}

/// The value under [`state_key::account`](crate::state_key::account).
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Account {
    /// The format version.
    pub version: Version<1>,
    /// The CPU allowance and usage.
    pub window: UsageWindow,
    /// The limit on the size of the code and rows of the account's contract.
    pub storage_quota_bytes: u64,
    /// Whether the account may deploy a contract under its own name.
    pub can_deploy: bool,
    /// How many distinct full keys must sign.
    pub threshold: u8,
    /// The full and session keys.
    pub keys: Vec<AccountKey>,
}

/// One deployment of a contract.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ContractVersion {
    /// The first slot in which calls run this code.
    pub activation_slot: u64,
    /// The SHA-256 digest of the module, which holds the ABI too.
    pub code_hash: Hash,
}

impl ContractVersion {
    /// The length of the Borsh encoding.
    pub const ENCODED_BYTES: usize = size_of::<u64>() + size_of::<Hash>();
}

/// The value under [`state_key::contract`](crate::state_key::contract).
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ContractRecord {
    /// The format version.
    pub version: Version<1>,
    /// The slot of the latest `deploy` action, or 0 if there was none.
    pub latest_deployment_slot: u64,
    /// The latest deployments, oldest first, so that old receipts decode with their own ABI.
    pub versions: Vec<ContractVersion>,
}

impl ContractRecord {
    /// The maximum length of `versions`. A further deployment drops the oldest entry.
    pub const MAX_VERSIONS: usize = 1_024;

    /// Returns the deployment that runs in `slot`.
    pub fn get_active_version(&self, slot: u64) -> Option<&ContractVersion> {
        self.versions
            .iter()
            .rev()
            .find(|version| version.activation_slot <= slot)
    }
}
