//! Merkle proofs for accounts and rows.

use meterchain_models::Proof;
use meterchain_state::StateReader;
use serde_json::json;

use crate::error::{ApiError, ApiResult};
use crate::http::pinned_state::PinnedState;
use crate::queries::head_state::HeadState;

/// Proves the value of the state key `key`, or its absence, against the head's state root.
pub fn create_proof(head: &HeadState, pinned: &PinnedState, key: &[u8]) -> ApiResult<Proof> {
    let state = pinned.past.as_ref().unwrap_or(&head.state);
    let Some(path) = state.prove_key(key)?.filter(|_| pinned.past.is_none()) else {
        return Err(ApiError::malformed(format!(
            "proof: a node proves only its latest state, at height {}; omit `height`",
            head.header.height
        )));
    };
    Ok(Proof {
        block_id: head.header.id(),
        state_root: head.header.state_root,
        key: hex::encode(key),
        value: head.state.get(key)?.map(hex::encode),
        path: serde_json::from_value(json!(path)).map_err(ApiError::internal)?,
    })
}
