//! The rows of contracts' tables.

use axum::http::StatusCode;
use axum::response::Response;
use meterchain_abi::{Index, Table};
use meterchain_models::{Row, RowInfo, RowPage, schema};
use meterchain_state::{ScanOrder, StateReader};
use meterchain_types::{Name, state_key};
use serde::Deserialize;
use serde_json::{Value, json};
use utoipa::IntoParams;

use super::proof::create_proof;
use crate::error::{ApiError, ApiResult};
use crate::http::extract::{PageLimit, Path, Query};
use crate::http::pinned_state::{PinnedState, read_pinned};
use crate::http::request_scope::RequestScope;
use crate::queries::indexes::{is_index_complete, report_incomplete_index};

/// A page ends early once its stored values exceed this size.
const MAX_PAGE_BYTES: usize = crate::link::MAX_SCAN_BYTES;

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct RowOptions {
    /// Read the state after this block, which must be one of the last ten minutes.
    height: Option<u64>,
    /// Include a Merkle proof against the state root.
    proof: Option<bool>,
}

/// One row. For an absent row, the error's details hold the proof
#[utoipa::path(
    get,
    path = "/v1/contracts/{name}/tables/{table}/rows/{key}",
    operation_id = "getRow",
    params(
        ("name" = schema::Name, Path, example = "arcade"),
        ("table" = String, Path, example = "balances"),
        ("key" = String, Path, example = "player0", description = "The key parts, separated by commas or as a JSON array."),
        RowOptions
    ),
    responses((status = OK, body = RowInfo))
)]
pub async fn get_row(
    scope: RequestScope,
    Path((contract, table_name, key)): Path<(Name, String, String)>,
    Query(options): Query<RowOptions>,
) -> ApiResult<Response> {
    let scope = scope.wait_for_state(options.height).await?;
    let read = move |scope: &RequestScope| {
        let (head, pinned) = (&scope.head.chain_state, scope.pin_state(options.height)?);
        let abi = scope
            .context
            .source
            .abis
            .load_active_abi(&head.state, contract, pinned.slot)?;
        let table = abi.get_table(&table_name)?;
        refuse_incomplete_index(scope, &pinned, contract, abi.find_index(&table_name))?;
        let row_key = table.encode_key(&table.parse_key_parts(&key).into())?;
        let state_key = state_key::row(&contract, &row_key);
        let proof = (options.proof == Some(true))
            .then(|| create_proof(head, &pinned, &state_key))
            .transpose()?;
        let height = pinned.height;
        let Some(value) = read_pinned!(scope, pinned, |state| state.get(&state_key))? else {
            let mut details = json!({ "height": height });
            if let Some(proof) = proof {
                details["proof"] = json!(proof);
            }
            let message = format!("table {table_name} has no row {key}");
            return Err(
                ApiError::new(StatusCode::NOT_FOUND, "unknown_row", message).with_details(details)
            );
        };
        Ok(RowInfo {
            row: describe_row(table, &row_key, &value),
            height,
            proof,
        })
    };
    scope.read_json(read).await
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct RowRange {
    /// Read the state after this block, which must be one of the last ten minutes.
    height: Option<u64>,
    /// The leading key parts, separated by commas or as a JSON array.
    prefix: Option<String>,
    /// The `next_cursor` of the previous page.
    #[param(value_type = Option<schema::Hex>)]
    cursor: Option<String>,
    /// List the rows from the greatest key down.
    reverse: Option<bool>,
    /// Give every row as `key_hex` and `value_hex`, without decoding it.
    raw: Option<bool>,
    #[serde(default)]
    #[param(value_type = Option<u32>, minimum = 1, maximum = 1000)]
    limit: PageLimit,
}

/// Rows in key order
#[utoipa::path(
    get,
    path = "/v1/contracts/{name}/tables/{table}/rows",
    operation_id = "listRows",
    params(("name" = schema::Name, Path, example = "arcade"), ("table" = String, Path, example = "balances"), RowRange),
    responses((status = OK, body = RowPage))
)]
pub async fn list_rows(
    scope: RequestScope,
    Path((contract, table_name)): Path<(Name, String)>,
    Query(range): Query<RowRange>,
) -> ApiResult<Response> {
    let cursor = (range.cursor.as_ref().filter(|text| !text.is_empty())).map(hex::decode);
    let cursor = cursor.transpose().map_err(|_| ApiError::invalid_cursor())?;
    let scope = scope.wait_for_state(range.height).await?;
    let read = move |scope: &RequestScope| {
        let pinned = scope.pin_state(range.height)?;
        let abi = (scope.context.source.abis).load_active_abi(
            &scope.head.chain_state.state,
            contract,
            pinned.slot,
        )?;
        let table = abi.get_table(&table_name)?;
        refuse_incomplete_index(scope, &pinned, contract, abi.find_index(&table_name))?;
        let prefix_parts = table.parse_key_parts(range.prefix.as_deref().unwrap_or_default());
        let prefix = state_key::row(&contract, &table.encode_key_prefix(&prefix_parts)?);
        // A client that does not hash a key would continue at an arbitrary row.
        let is_unhashed = |key: &[u8]| table.is_hashed() && table.decode_key(key).is_err();
        let is_raw = range.raw == Some(true);
        if !is_raw && cursor.as_deref().is_some_and(is_unhashed) {
            return Err(ApiError::invalid_cursor());
        }
        let after = cursor.map(|row_key| state_key::row(&contract, &row_key));
        if after.as_ref().is_some_and(|key| !key.starts_with(&prefix)) {
            return Err(ApiError::invalid_cursor());
        }
        let order = match range.reverse {
            Some(true) => ScanOrder::Descending,
            _ => ScanOrder::Ascending,
        };
        // One entry more than the limit shows whether another page follows.
        let entries = read_pinned!(scope, pinned, |state| state.scan_page(
            order,
            &prefix,
            after.as_deref(),
            range.limit.0 + 1
        ))?;

        let row_key_offset = state_key::row(&contract, &[]).len();
        let (mut rows, mut page_bytes, mut next_cursor) = (Vec::new(), 0, None);
        for (state_key, value) in &entries {
            let row_key = &state_key[row_key_offset..];
            rows.push(match is_raw {
                true => describe_raw_row(row_key, value),
                false => describe_row(table, row_key, value),
            });
            page_bytes += value.len() + table.count_default_bytes();
            if rows.len() == range.limit.0 || page_bytes > MAX_PAGE_BYTES {
                next_cursor = (rows.len() < entries.len()).then(|| hex::encode(row_key));
                break;
            }
        }
        Ok(RowPage {
            height: pinned.height,
            next_cursor,
            rows,
        })
    };
    scope.read_json(read).await
}

fn refuse_incomplete_index(
    scope: &RequestScope,
    pinned: &PinnedState,
    contract: Name,
    index: Option<&Index>,
) -> ApiResult<()> {
    match (
        index,
        read_pinned!(scope, pinned, |state| is_index_complete(
            state, contract, index
        ))?,
    ) {
        (Some(index), false) => Err(report_incomplete_index(contract, &index.name)),
        _ => Ok(()),
    }
}

fn describe_raw_row(row_key: &[u8], value: &[u8]) -> Row {
    Row {
        key: Value::Null,
        key_hex: Some(const_hex::encode(row_key)),
        value: Value::Null,
        value_hex: Some(const_hex::encode(value)),
    }
}

fn describe_row(table: &Table, row_key: &[u8], value: &[u8]) -> Row {
    let (decoded_key, decoded_value) = (table.decode_key(row_key), table.decode_value(value));
    Row {
        key_hex: decoded_key.is_err().then(|| hex::encode(row_key)),
        key: decoded_key.unwrap_or_default(),
        value_hex: decoded_value.is_err().then(|| hex::encode(value)),
        value: decoded_value.unwrap_or_default(),
    }
}
