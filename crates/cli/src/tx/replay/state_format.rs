//! Describes state entries in terms of accounts, tables and rows.

use std::collections::BTreeMap;

use meterchain_abi::Abi;
use meterchain_chain::records::{read_code, read_contract};
use meterchain_state::StateReader;
use meterchain_types::{Name, state_key};
use serde_json::Value;

use crate::state::difference::{decode_value, parse_key};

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
        let (kind, name, row_key) = parse_key(key).unwrap_or(("entry", hex::encode(key), &[]));
        match name.parse() {
            Ok(contract) if key.starts_with(&[state_key::ROW_PREFIX]) => {
                self.format_row(contract, row_key, value)
            }
            _ => (
                format!("{kind} {name}"),
                format_value(value, |bytes| decode_value(key, bytes)),
            ),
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

fn format_value(value: Option<&[u8]>, decode: impl FnOnce(&[u8]) -> Option<Value>) -> Value {
    value
        .map(|bytes| decode(bytes).unwrap_or_else(|| hex::encode(bytes).into()))
        .into()
}
