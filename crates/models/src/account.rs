//! Accounts and proofs.

use meterchain_types::{AccountKey, Hash, Name, PlayerKeyId, Role, Sponsorship, decimal};
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};
use utoipa::ToSchema;

use crate::{Receipt, schema};

/// The response of `GET /v1/accounts/{name}`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct AccountInfo {
    /// The account's name.
    #[schema(value_type = schema::Name)]
    pub name: Name,
    /// The height that the answer was read at.
    pub height: u64,
    /// That block's slot.
    pub slot: u64,
    /// The allowance and usage.
    pub cpu: CpuUsage,
    /// The full and session keys.
    #[schema(value_type = Vec<schema::AccountKey>)]
    pub keys: Vec<AccountKey>,
    /// How many full keys must sign.
    pub threshold: u8,
    /// Whether the account may deploy a contract.
    pub can_deploy: bool,
    /// The limit on the size of its contract's rows.
    #[serde(with = "decimal")]
    #[schema(value_type = schema::Decimal)]
    pub storage_quota_bytes: u64,
    /// Whether the account's transactions are refused.
    pub is_banned: bool,
    /// The resource charges that earlier bills could not cover, which the next bills collect.
    pub unpaid_us: u64,
    /// The number of actions since protocol version 4 that could take a full key or a right from the account.
    pub revocation_count: u64,
    /// How many of them were recoveries by another account.
    pub recovery_count: u64,
    /// The number of keys that were removed from it since protocol version 4.
    pub revoked_key_count: u64,
    /// The number of its deployments since protocol version 4.
    pub deployment_count: u64,
    /// The number of actions since protocol version 4 that paused or resumed its contract.
    pub pause_count: u64,
    /// The parts of `revocation_count` that concern its allowance, quota, right to deploy, role, ban and sponsorship.
    pub restriction_counts: [u64; 6],
    /// The latest 32 keys that were removed since protocol version 4, newest first.
    #[schema(value_type = Vec<schema::Hash>)]
    pub revoked_keys: Vec<PlayerKeyId>,
    /// The rights that the operator has delegated to the account.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub role: Option<RoleInfo>,
    /// The calls that the account pays for.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = schema::Sponsorship, required = false)]
    pub sponsorship: Option<Sponsorship>,
    /// With `sponsor`: the account's window with that sponsor. The sponsor's own window applies too.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub sponsored_cpu: Option<CpuUsage>,
    /// Present with `proof=true`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub proof: Option<Proof>,
}

/// An account's delegated rights.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct RoleInfo {
    /// The rights, as `set_role` takes them.
    #[schema(value_type = schema::Role)]
    pub rights: Role,
    /// How often the account can use them now.
    pub available_action_count: u64,
}

/// An account's usage window.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct CpuUsage {
    /// The limit on usage.
    #[serde(with = "decimal")]
    #[schema(value_type = schema::Decimal)]
    pub allowance_us: u64,
    /// The usage, decayed to the slot of the answer.
    #[serde(with = "decimal")]
    #[schema(value_type = schema::Decimal)]
    pub used_us: u64,
    /// The largest `max_cpu_us` that the account can send.
    #[serde(with = "decimal")]
    #[schema(value_type = schema::Decimal)]
    pub available_us: u64,
    /// The stored usage.
    #[serde(with = "decimal")]
    #[schema(value_type = schema::Decimal)]
    pub scaled_usage: u128,
    /// The slot to which `scaled_usage` refers.
    pub last_charged_slot: u64,
    /// The first slot in which `required_us` is available. Null if there is none, or without that parameter.
    #[schema(required)]
    pub retry_slot: Option<u64>,
}

/// The response of `GET /v1/accounts/{name}/history`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct AccountHistory {
    /// The account's name.
    #[schema(value_type = schema::Name)]
    pub name: Name,
    /// The final height at the first page.
    pub height: u64,
    /// The oldest block that the search covers. Another node may store earlier ones.
    pub first_height: u64,
    /// The `cursor` of the next page. Null on the last page.
    #[schema(required)]
    pub next_cursor: Option<String>,
    /// The transactions, newest first.
    pub transactions: Vec<HistoryEntry>,
}

/// The response of `GET /v1/history`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct TopicHistory {
    /// The final height at the first page.
    pub height: u64,
    /// The oldest block that the search covers. Another node may store earlier ones.
    pub first_height: u64,
    /// The `cursor` of the next page. Null on the last page.
    #[schema(required)]
    pub next_cursor: Option<String>,
    /// The transactions, newest first.
    pub transactions: Vec<HistoryEntry>,
}

/// The response of `GET /v1/keys/{public_key}/accounts`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct KeyHolders {
    /// The final height.
    pub height: u64,
    /// The accounts that have the key as a full key. Any account can add a key without its owner's consent.
    #[schema(value_type = Vec<schema::Name>)]
    pub accounts: Vec<Name>,
    /// The `cursor` of the next page. Null on the last page.
    #[schema(value_type = Option<schema::Name>, required)]
    pub next_cursor: Option<Name>,
    /// With `proof=true`, the proof of each account's entry in the index.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub proofs: Vec<Proof>,
}

/// The response of `GET /v1/accounts/{name}/totals`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct AccountTotals {
    /// The account's name.
    #[schema(value_type = schema::Name)]
    pub name: Name,
    /// The final height at the first page.
    pub height: u64,
    /// The oldest block that the search covers. Another node may store earlier ones.
    pub first_height: u64,
    /// The `cursor` of the page that covers earlier transactions. Null on the last page.
    #[schema(required)]
    pub next_cursor: Option<String>,
    /// The totals of this page, ordered by contract, action and leading calls.
    pub totals: Vec<ActionTotal>,
}

/// The contract and the action of a call.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
pub struct CallName {
    /// The contract.
    #[schema(value_type = schema::Name)]
    pub contract: Name,
    /// The action.
    #[schema(value_type = schema::Name)]
    pub action: Name,
}

/// The totals of the transactions that an account sent or sponsored, and that call the same actions.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ActionTotal {
    /// The contract of the last call.
    #[schema(value_type = schema::Name)]
    pub contract: Name,
    /// The action of the last call.
    #[schema(value_type = schema::Name)]
    pub action: Name,
    /// The calls before the last, which share its bill. Absent for transactions with one call.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub leading_calls: Vec<CallName>,
    /// The number that executed.
    pub executed_count: u64,
    /// The number that failed, and were charged.
    pub failed_count: u64,
    /// The number that were rejected, and not charged.
    pub rejected_count: u64,
    /// The number of their calls after a draw that failed at the first attempt.
    pub failed_call_count: u64,
    /// The sum of the charges that the account paid, as their sender or as their sponsor.
    pub charged_us: u64,
    /// The sum of the charges that a sponsor paid for the account.
    pub sponsored_us: u64,
}

impl ActionTotal {
    /// Adds the counts and the charges of `other`.
    pub fn add_total(&mut self, other: &Self) {
        self.executed_count += other.executed_count;
        self.failed_count += other.failed_count;
        self.rejected_count += other.rejected_count;
        self.failed_call_count += other.failed_call_count;
        self.charged_us = self.charged_us.saturating_add(other.charged_us);
        self.sponsored_us = self.sponsored_us.saturating_add(other.sponsored_us);
    }
}

/// A receipt with the payer's usage after it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct HistoryEntry {
    /// The receipt.
    #[serde(flatten)]
    pub receipt: Receipt,
    /// The time of its block.
    pub time_us: u64,
    /// The payer's stored usage after the transaction.
    #[serde(with = "decimal")]
    #[schema(value_type = schema::Decimal)]
    pub scaled_usage_after: u128,
    /// That usage in microseconds. Null for a rejection, and unless the history's account paid.
    #[schema(value_type = Option<schema::Decimal>, required)]
    pub used_us_after: Option<String>,
    /// With the filter `topic`, the indexes of the `events` that match.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub matching_event_indexes: Vec<u32>,
}

/// A state key, its stored bytes and their Merkle path to a state root.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Proof {
    /// The block whose header has `state_root`.
    #[schema(value_type = schema::Hash)]
    pub block_id: Hash,
    /// The root that the path leads to.
    #[schema(value_type = schema::Hash)]
    pub state_root: Hash,
    /// The state key.
    #[schema(value_type = schema::Hex)]
    pub key: String,
    /// The stored bytes. Null in a proof of absence.
    #[schema(value_type = Option<schema::Hex>, required)]
    pub value: Option<String>,
    /// The fields of the path, which depend on the protocol version.
    #[serde(flatten)]
    #[schema(value_type = std::collections::BTreeMap<String,Value>)]
    pub path: Map<String, Value>,
}
