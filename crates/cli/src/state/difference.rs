//! Describes an entry that differs between two states.

use borsh::BorshDeserialize;
use bytes::Bytes;
use meterchain_types::{
    Account, AccountRevision, ChangeSlots, EpochConfig, Hash, MissedTurns, Name, decode, state_key,
};
use serde::Serialize;
use serde_json::{Value, json};

#[derive(Serialize)]
pub struct Difference {
    /// The state key, in hex.
    pub key: String,
    kind: &'static str,
    /// The account, the contract, the code hash or the epoch.
    name: String,
    /// The row's key within its contract, with unprintable bytes escaped.
    #[serde(skip_serializing_if = "String::is_empty")]
    row_key: String,
    /// `null` if the entry is absent.
    left: Value,
    right: Value,
}

impl Difference {
    pub fn new(key: &[u8], values: [Option<Bytes>; 2]) -> Self {
        let (kind, name, row_key) = parse_key(key).unwrap_or(("entry", hex::encode(key), &[]));
        let describe_value =
            |value: Bytes| decode_value(key, &value).unwrap_or_else(|| json!(hex::encode(value)));
        let [left, right] = values.map(|value| value.map_or(Value::Null, describe_value));
        Self {
            key: hex::encode(key),
            kind,
            name,
            row_key: row_key.escape_ascii().to_string(),
            left,
            right,
        }
    }
}

/// Splits a state key into the kind of entry, its name and, for a row, the contract's own key.
pub fn parse_key(key: &[u8]) -> Option<(&'static str, String, &[u8])> {
    let (&prefix, mut rest) = key.split_first()?;
    let kind = match prefix {
        state_key::ACCOUNT_PREFIX => "account",
        state_key::CONTRACT_PREFIX => "contract",
        state_key::ROW_PREFIX => "row",
        state_key::STORAGE_USAGE_PREFIX => "storage_usage",
        state_key::SPONSORED_USAGE_PREFIX => "sponsored_usage",
        state_key::SPONSORED_UNPAID_PREFIX => "sponsored_unpaid",
        state_key::OWED_BYTES_PREFIX => "owed_bytes",
        state_key::TOTAL_OWED_BYTES_PREFIX => "total_owed_bytes",
        state_key::ACCOUNT_REVISION_PREFIX => "account_revision",
        state_key::CHANGE_SLOTS_PREFIX => "change_slots",
        state_key::OWED_CALL_PREFIX => return Some(("owed_call", hex::encode(rest), &[])),
        state_key::CANCELLED_CALL_PREFIX => {
            return Some(("cancelled_call", hex::encode(rest), &[]));
        }
        state_key::DRAW_KEYS_PREFIX => return Some(("draw_keys", hex::encode(rest), &[])),
        state_key::TICKET_PREFIX => return Some(("tickets", hex::encode(rest), &[])),
        meterchain_types::SCHEDULED_CALL_PREFIX => "scheduled_call",
        meterchain_types::SCHEDULE_QUEUE_PREFIX => "schedule_queue",
        state_key::CODE_PREFIX => return Some(("code", hex::encode(rest), &[])),
        state_key::EPOCH_PREFIX => return Some(("epoch", format_epoch(rest)?, &[])),
        state_key::MISSED_TURNS_PREFIX => return Some(("missed_turns", format_epoch(rest)?, &[])),
        _ => return None,
    };
    let name = <Name as BorshDeserialize>::deserialize(&mut rest).ok()?;
    Some((kind, name.to_string(), rest))
}

fn format_epoch(bytes: &[u8]) -> Option<String> {
    Some(u64::from_be_bytes(bytes.try_into().ok()?).to_string())
}

/// Converts the value of one of the node's own records to JSON.
pub fn decode_value(key: &[u8], value: &[u8]) -> Option<Value> {
    Some(match *key.first()? {
        state_key::ACCOUNT_PREFIX => {
            let Account {
                window,
                storage_quota_bytes,
                can_deploy,
                threshold,
                keys,
                is_banned,
                unpaid_us,
                role,
                sponsorship,
            } = decode(value).ok()?;
            json!({
                "allowance_us": window.allowance_us.to_string(),
                "scaled_usage": window.scaled_usage.to_string(),
                "last_charged_slot": window.last_charged_slot,
                "storage_quota_bytes": storage_quota_bytes.to_string(),
                "can_deploy": can_deploy,
                "threshold": threshold,
                "keys": keys,
                "is_banned": is_banned,
                "unpaid_us": unpaid_us.to_string(),
                "role": role.as_ref().map(|grant| grant.role),
                "role_scaled_usage": role.map(|grant| grant.window.scaled_usage.to_string()),
                "sponsorship": sponsorship,
            })
        }
        state_key::CODE_PREFIX => {
            json!({ "byte_count": value.len(), "hash": Hash::of_bytes(value) })
        }
        state_key::STORAGE_USAGE_PREFIX
        | state_key::SPONSORED_UNPAID_PREFIX
        | state_key::OWED_BYTES_PREFIX
        | state_key::TOTAL_OWED_BYTES_PREFIX => {
            json!(decode::<u64>(value).ok()?.to_string())
        }
        state_key::ACCOUNT_REVISION_PREFIX => json!(decode::<AccountRevision>(value).ok()?),
        state_key::CHANGE_SLOTS_PREFIX => json!(decode::<ChangeSlots>(value).ok()?),
        state_key::MISSED_TURNS_PREFIX => json!(decode::<MissedTurns>(value).ok()?),
        state_key::EPOCH_PREFIX => json!(decode::<EpochConfig>(value).ok()?),
        _ => return None,
    })
}

/// Formats each difference as a title, followed by the differing fields of the left (`-`) and the
/// right (`+`) value.
pub fn format_differences(differences: &[Difference]) -> String {
    let mut text = String::new();
    for Difference {
        kind,
        name,
        row_key,
        left,
        right,
        ..
    } in differences
    {
        text += format!("{kind} {name} {row_key}").trim_end();
        for (sign, value, other) in [('-', left, right), ('+', right, left)] {
            let mut value = value.clone();
            if let Some(fields) = value.as_object_mut() {
                fields.retain(|field, value| other.get(field) != Some(value));
            }
            text += &format!(
                "\n  {sign} {}",
                if value.is_null() {
                    "absent".to_owned()
                } else {
                    value.to_string()
                }
            );
        }
        text += "\n";
    }
    text
}
