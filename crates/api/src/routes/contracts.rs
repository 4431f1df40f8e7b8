//! Contracts, their ABIs and their rows.

use std::sync::Arc;

use axum::Json;
use axum::http::{StatusCode, header};
use axum::response::IntoResponse;
use meterchain_abi::{Abi, Table};
use meterchain_chain::ChainState;
use meterchain_chain::records::{read_code, read_contract, read_storage_usage};
use meterchain_state::StateReader;
use meterchain_types::{Name, state_key};
use serde::Deserialize;
use serde_json::{Value, json};

use super::accounts::load_account;
use super::proof::create_proof;
use crate::abi_cache::find_active_code_hash;
use crate::context::Context;
use crate::error::{ApiError, ApiResult};
use crate::extract::{PageLimit, Path, Query};
use crate::request_scope::RequestScope;

/// A page ends early once its stored values exceed this size.
const MAX_PAGE_BYTES: usize = 256 << 10;

pub async fn get_contract(scope: RequestScope, Path(name): Path<Name>) -> ApiResult<Json<Value>> {
    scope
        .read_state(move |_, head| describe_contract(head, name))
        .await
        .map(Json)
}

fn describe_contract(head: &ChainState, name: Name) -> ApiResult<Value> {
    let record =
        read_contract(&head.state, &name)?.ok_or_else(|| ApiError::unknown_contract(name))?;
    let versions = record.versions.iter().map(|version| json!({ "activation_slot": version.activation_slot, "code_hash": version.code_hash }));
    Ok(json!({
        "name": name,
        "height": head.header.height,
        "slot": head.header.slot,
        "code_hash": record.get_active_version(head.header.slot).map(|version| version.code_hash),
        "versions": versions.collect::<Value>(),
        "storage_used_bytes": read_storage_usage(&head.state, &name)?.to_string(),
        "storage_quota_bytes": load_account(head, name)?.storage_quota_bytes.to_string(),
    }))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct VersionSelector {
    /// Selects the deployment that is active in this slot instead of the final slot.
    slot: Option<u64>,
}

pub async fn get_abi(
    scope: RequestScope,
    Path(name): Path<Name>,
    Query(version): Query<VersionSelector>,
) -> ApiResult<Json<Arc<Abi>>> {
    let read = move |context: &Context, head: &ChainState| {
        context
            .abis
            .load_active_abi(&head.state, name, version.slot.unwrap_or(head.header.slot))
    };
    scope.read_state(read).await.map(Json)
}

pub async fn get_code(
    scope: RequestScope,
    Path(name): Path<Name>,
    Query(version): Query<VersionSelector>,
) -> ApiResult<impl IntoResponse> {
    let read = move |_: &Context, head: &ChainState| {
        let code_hash =
            find_active_code_hash(&head.state, name, version.slot.unwrap_or(head.header.slot))?
                .ok_or_else(|| ApiError::unknown_contract(name))?;
        Ok(read_code(&head.state, &code_hash)?)
    };
    Ok((
        [(header::CONTENT_TYPE, "application/wasm")],
        scope.read_state(read).await?,
    ))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RowOptions {
    #[serde(default)]
    proof: bool,
}

pub async fn get_row(
    scope: RequestScope,
    Path((contract, table_name, key)): Path<(Name, String, String)>,
    Query(options): Query<RowOptions>,
) -> ApiResult<Json<Value>> {
    let read = move |context: &Context, head: &ChainState| {
        let abi = context
            .abis
            .load_active_abi(&head.state, contract, head.header.slot)?;
        let table = abi.get_table(&table_name)?;
        let row_key = table.encode_key(&table.parse_key_parts(&key).into())?;
        let state_key = state_key::row(&contract, &row_key);
        let value = head.state.get(&state_key)?;
        let mut response = value
            .as_ref()
            .map_or_else(|| json!({}), |value| describe_row(table, &row_key, value));
        response["height"] = head.header.height.into();
        if options.proof {
            response["proof"] = create_proof(head, &state_key)?;
        }
        match value {
            Some(_) => Ok(Json(response)),
            None => Err(ApiError::new(
                StatusCode::NOT_FOUND,
                "unknown_row",
                format!("table {table_name} has no row {key}"),
            )
            .with_details(response)),
        }
    };
    scope.read_state(read).await
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RowRange {
    /// The leading key parts.
    #[serde(default)]
    prefix: String,
    cursor: Option<String>,
    #[serde(default)]
    limit: PageLimit,
}

pub async fn list_rows(
    scope: RequestScope,
    Path((contract, table_name)): Path<(Name, String)>,
    Query(range): Query<RowRange>,
) -> ApiResult<Json<Value>> {
    let cursor = range.cursor.as_ref().map(hex::decode).transpose();
    let cursor = cursor.map_err(|_| ApiError::invalid_cursor())?;
    let read = move |context: &Context, head: &ChainState| {
        let abi = context
            .abis
            .load_active_abi(&head.state, contract, head.header.slot)?;
        let table = abi.get_table(&table_name)?;
        let prefix = state_key::row(
            &contract,
            &table.encode_key_prefix(&table.parse_key_parts(&range.prefix))?,
        );
        let after = cursor.map(|row_key| state_key::row(&contract, &row_key));
        // One entry more than the limit shows whether another page follows.
        let entries = head
            .state
            .scan(&prefix, after.as_deref(), range.limit.0 + 1)?;

        let row_key_offset = state_key::row(&contract, &[]).len();
        let (mut rows, mut page_bytes, mut next_cursor) = (Vec::new(), 0, None);
        for (state_key, value) in &entries {
            let row_key = &state_key[row_key_offset..];
            rows.push(describe_row(table, row_key, value));
            page_bytes += value.len();
            if rows.len() == range.limit.0 || page_bytes > MAX_PAGE_BYTES {
                next_cursor = (rows.len() < entries.len()).then(|| hex::encode(row_key));
                break;
            }
        }
        let mut response = json!({ "height": head.header.height, "next_cursor": next_cursor });
        response["rows"] = rows.into();
        Ok(Json(response))
    };
    scope.read_state(read).await
}

/// A key or a value that does not match the current ABI is `null`, with its bytes in hex beside it.
fn describe_row(table: &Table, row_key: &[u8], value: &[u8]) -> Value {
    let mut row = json!({});
    for (field, bytes, decoded) in [
        ("key", row_key, table.decode_key(row_key)),
        ("value", value, table.decode_value(value)),
    ] {
        if decoded.is_err() {
            row[format!("{field}_hex")] = hex::encode(bytes).into();
        }
        row[field] = decoded.unwrap_or_default();
    }
    row
}
