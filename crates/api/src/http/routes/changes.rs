//! What a recent block has written to the contracts' tables.

use axum::response::Response;
use borsh::BorshDeserialize;
use meterchain_models::{BlockChanges, RowChange};
use meterchain_types::Name;
use meterchain_types::state_key::{CONTRACT_PREFIX, ROW_PREFIX};

use crate::error::{ApiError, ApiResult};
use crate::http::extract::Path;
use crate::http::pinned_state::report_unavailable_state;
use crate::http::request_scope::RequestScope;

/// The rows that a block of the last ten minutes has written. The node waits up to 1 s for the block
#[utoipa::path(
    get,
    path = "/v1/blocks/{height}/changes",
    operation_id = "getBlockChanges",
    params(("height" = u64, Path, example = 1)),
    responses((status = OK, body = BlockChanges))
)]
pub async fn get_changes(scope: RequestScope, Path(height): Path<u64>) -> ApiResult<Response> {
    let scope = scope.wait_for_state(Some(height)).await?;
    (scope.read_json(move |scope| read_changes(scope, height))).await
}

fn read_changes(scope: &RequestScope, height: u64) -> ApiResult<BlockChanges> {
    let store = &scope.context.get_node_services()?.state_store;
    let Some(change_sets) = store.read_changes_at(height)? else {
        let first_height = (store.get_first_readable_height()).unwrap_or(scope.get_height());
        let message = format!(
            "this node keeps the changes of the blocks after height {first_height}, not of height {height}"
        );
        return Err(report_unavailable_state(message, first_height));
    };
    // Returns the name in each key with `prefix`, the rest of that key, and its last value.
    let iter_writes = |prefix: u8| {
        let writes = (change_sets.iter().rev())
            .flat_map(|changes| changes.get_indexes().map(|index| changes.get_write(index)));
        let mut writes = Vec::from_iter(writes.filter(|(key, _)| key.starts_with(&[prefix])));
        // The sort is stable, so the newest write of a key stays first.
        writes.sort_by_key(|(key, _)| *key);
        writes.dedup_by_key(|(key, _)| *key);
        writes.into_iter().map(|(key, value)| {
            let mut rest = &key[1..];
            let name = Name::deserialize(&mut rest).map_err(ApiError::internal)?;
            Ok((name, rest, value))
        })
    };
    let contracts = iter_writes(CONTRACT_PREFIX).map(|write| write.map(|(name, ..)| name));
    let rows = iter_writes(ROW_PREFIX).map(|write| {
        write.map(|(contract, key, value)| RowChange {
            contract,
            key_hex: const_hex::encode(key),
            value_hex: value.map(const_hex::encode),
        })
    });
    Ok(BlockChanges {
        height,
        contracts: contracts.collect::<ApiResult<_>>()?,
        rows: rows.collect::<ApiResult<_>>()?,
    })
}
