//! Merkle proofs for accounts and rows.

use meterchain_chain::ChainState;
use meterchain_state::StateReader;
use serde_json::{Value, json};

use crate::error::ApiResult;

/// Proves the value of the state key `key`, or its absence, against the head's state root.
pub fn create_proof(head: &ChainState, key: &[u8]) -> ApiResult<Value> {
    let mut proof = json!(head.state.prove(key)?);
    proof["block_id"] = json!(head.header.id());
    proof["state_root"] = json!(head.header.state_root);
    proof["key"] = json!(hex::encode(key));
    proof["value"] = json!(head.state.get(key)?.map(hex::encode));
    Ok(proof)
}
