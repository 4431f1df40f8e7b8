//! The JSON schemas of the types that `meterchain-types` serializes.
#![expect(missing_docs, reason = "`meterchain-types` documents the fields")]

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// The name of an account, a contract, an action, an event or a producer.
#[derive(Serialize, Deserialize, ToSchema)]
#[schema(pattern = "^[a-z0-9][a-z0-9_.-]{0,31}$")]
pub struct Name(String);

/// 32 bytes in hex. Responses use lowercase.
#[derive(Serialize, Deserialize, ToSchema)]
#[schema(pattern = "^[0-9a-fA-F]{64}$")]
pub struct Hash(String);

/// The id of a call after a draw: its transaction's id, then its index as one byte.
#[derive(Serialize, Deserialize, ToSchema)]
#[schema(pattern = "^[0-9a-fA-F]{66}$")]
pub struct CallId(String);

/// A final block's `height`, `slot` and `id`, joined by hyphens.
#[derive(Serialize, Deserialize, ToSchema)]
#[schema(pattern = "^[0-9]{1,19}-[0-9]{1,19}-[0-9a-fA-F]{64}$")]
pub struct BlockReference(String);

/// Bytes in hex.
#[derive(Serialize, Deserialize, ToSchema)]
#[schema(pattern = "^([0-9a-fA-F]{2})*$")]
pub struct Hex(String);

/// An integer that can exceed 2^53.
#[derive(Serialize, Deserialize, ToSchema)]
#[schema(pattern = "^[0-9]+$")]
pub struct Decimal(String);

/// An integer, as a number or as a decimal string.
#[derive(Serialize, Deserialize, ToSchema)]
#[serde(untagged)]
pub enum Quantity {
    Number(u64),
    Text(Decimal),
}

/// The effect of a transaction on the state.
#[derive(Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    Executed,
    Failed,
    Rejected,
}

/// An Ed25519 key, or a passkey as a compressed P-256 point.
#[derive(Serialize, Deserialize, ToSchema)]
#[schema(pattern = "^(0[23])?[0-9a-fA-F]{64}$")]
pub struct PlayerKey(String);

/// `contract` for all of its actions, or `contract:action`.
#[derive(Serialize, Deserialize, ToSchema)]
#[schema(pattern = "^[a-z0-9][a-z0-9_.-]{0,31}(:[a-z0-9][a-z0-9_.-]{0,31})?$")]
pub struct ScopeEntry(String);

/// One of an account's keys.
#[derive(Serialize, Deserialize, ToSchema)]
pub struct AccountKey {
    pub public_key: PlayerKey,
    pub scope: KeyScope,
}

/// What a key may authorize.
#[derive(Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum KeyScope {
    Full,
    #[schema(title = "SessionKeyScope")]
    Session(Session),
}

/// Some calls, for a limited time.
#[derive(Serialize, Deserialize, ToSchema)]
pub struct Session {
    /// Present if the scope is one whole contract.
    #[schema(nullable = false)]
    pub contract: Option<Name>,
    /// Present for any other scope.
    #[schema(nullable = false)]
    pub calls: Option<Vec<ScopeEntry>>,
    pub expiry_slot: u64,
}

/// The operator's rights that another account may use.
#[derive(Serialize, Deserialize, ToSchema)]
pub struct Role {
    pub can_create_accounts: bool,
    pub can_recover: bool,
    /// Absent unless it is true.
    #[schema(nullable = false)]
    pub can_raise_allowances: Option<bool>,
    pub max_allowance_us: Decimal,
    pub can_ban: bool,
    pub can_pause: bool,
    pub actions_per_day: u32,
}

/// An account's offer to pay for other accounts' calls.
#[derive(Serialize, Deserialize, ToSchema)]
pub struct Sponsorship {
    /// Present if the scope is one whole contract.
    #[schema(nullable = false)]
    pub contract: Option<Name>,
    /// Present for any other scope.
    #[schema(nullable = false)]
    pub calls: Option<Vec<ScopeEntry>>,
    pub player_allowance_us: Decimal,
}

/// A voting node.
#[derive(Serialize, Deserialize, ToSchema)]
pub struct Producer {
    pub name: Name,
    pub public_key: Hash,
    pub seed_key: Hash,
}

/// The limits and rates that the operator can change between epochs.
#[derive(Serialize, Deserialize, ToSchema)]
pub struct Parameters {
    pub min_fuel_per_us: u64,
    pub max_fuel_per_us: u64,
    pub min_transaction_cpu_us: u64,
    pub max_transaction_cpu_us: u64,
    pub fuel_per_slot: u64,
    pub max_block_bytes: u64,
    pub deployment_delay_slots: u64,
}

/// The configuration of one epoch.
#[derive(Serialize, Deserialize, ToSchema)]
pub struct Epoch {
    pub version: u8,
    pub epoch: u64,
    pub activation_height: u64,
    pub protocol_version: u32,
    pub producers: Vec<Producer>,
    pub parameters: Parameters,
}
