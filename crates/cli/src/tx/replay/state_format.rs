//! Describes state entries in terms of accounts, tables and rows.

use std::collections::BTreeMap;

use meterchain_abi::Abi;
use meterchain_chain::records::{read_code, read_contract};
use meterchain_state::StateReader;
use meterchain_types::{Account, Name, decode, state_key};
use serde_json::{Value, json};

/// Decodes entries with the ABIs that are active in one slot. Anything else is shown as hex.
pub struct EntryFormatter<'a, R> {
    state: &'a R,
    slot: u64,
    abis: BTreeMap<Name, Option<Abi>>,
}

impl<'a, R: StateReader> EntryFormatter<'a, R> {
    pub fn new(state: &'a R, slot: u64) -> Self {
        Self {
            state,
            slot,
            abis: BTreeMap::new(),
        }
    }

    /// Returns a label for the state key `key`, and `value` as JSON.
    pub fn format_entry(&mut self, key: &[u8], value: Option<&[u8]>) -> (String, Value) {
        match split_key(key) {
            Some((state_key::ROW_PREFIX, contract, row_key)) => {
                self.format_row(contract, row_key, value)
            }
            Some((state_key::ACCOUNT_PREFIX, name, _)) => (
                format!("account {name}"),
                format_value(value, format_account),
            ),
            Some((state_key::STORAGE_USAGE_PREFIX, name, _)) => (
                format!("storage bytes of {name}"),
                format_value(value, |bytes| {
                    Some(decode::<u64>(bytes).ok()?.to_string().into())
                }),
            ),
            _ => (hex::encode(key), format_value(value, |_| None)),
        }
    }

    pub fn format_row(
        &mut self,
        contract: Name,
        row_key: &[u8],
        value: Option<&[u8]>,
    ) -> (String, Value) {
        let abi = self
            .abis
            .entry(contract)
            .or_insert_with(|| load_abi(self.state, &contract, self.slot));
        let mut tables = abi.iter().flat_map(Abi::tables);
        match tables.find_map(|table| Some((table, table.decode_key(row_key).ok()?))) {
            Some((table, key)) => (
                format!("{contract}.{} {key}", table.name),
                format_value(value, |bytes| table.decode_value(bytes).ok()),
            ),
            None => (
                format!("{contract} {}", hex::encode(row_key)),
                format_value(value, |_| None),
            ),
        }
    }
}

fn load_abi(state: &impl StateReader, contract: &Name, slot: u64) -> Option<Abi> {
    let code_hash = read_contract(state, contract)
        .ok()??
        .get_active_version(slot)?
        .code_hash;
    Abi::from_wasm(&read_code(state, &code_hash).ok()?).ok()
}

fn split_key(key: &[u8]) -> Option<(u8, Name, &[u8])> {
    let ([prefix, name_length], rest) = key.split_first_chunk()?;
    let (name, rest) = rest.split_at_checked(usize::from(*name_length))?;
    Some((*prefix, Name::from_bytes(name).ok()?, rest))
}

fn format_value(value: Option<&[u8]>, decode: impl FnOnce(&[u8]) -> Option<Value>) -> Value {
    value
        .map(|bytes| decode(bytes).unwrap_or_else(|| hex::encode(bytes).into()))
        .into()
}

fn format_account(bytes: &[u8]) -> Option<Value> {
    let account: Account = decode(bytes).ok()?;
    Some(json!({
        "allowance_us": account.window.allowance_us.to_string(),
        "scaled_usage": account.window.scaled_usage.to_string(),
        "last_charged_slot": account.window.last_charged_slot,
        "storage_quota_bytes": account.storage_quota_bytes.to_string(),
        "can_deploy": account.can_deploy,
        "threshold": account.threshold,
        "keys": account.keys,
    }))
}
