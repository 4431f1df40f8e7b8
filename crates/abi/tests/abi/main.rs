//! Tests of ABI parsing and of the conversions between JSON and bytes.

mod compatibility;
mod composite_types;
mod keys;
mod parsing;
mod table_details;
mod topics;
mod values;

use meterchain_abi::{Abi, AbiError};
use serde_json::{Value, json};

/// Returns an ABI whose action `run` takes one argument, `value`.
fn create_abi(value_type: Value) -> Result<Abi, AbiError> {
    let action = json!({ "name": "run", "args": [{ "name": "value", "type": value_type }] });
    Abi::from_json(json!({ "version": 1, "actions": [action] }).to_string())
}
