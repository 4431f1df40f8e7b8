//! What a row subscription selects, and the state keys and the JSON that this has under one ABI.

use std::sync::Arc;

use axum::http::StatusCode;
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use meterchain_abi::{Abi, Table};
use meterchain_models::SubscribeRowsRequest;
use meterchain_state::{ScanOrder, StateReader};
use meterchain_types::{Name, state_key};
use serde_json::{Value, json};

use super::window::SCAN_PAGE_ROW_COUNT;
use crate::error::{ApiError, ApiResult};
use crate::payload::append_json;
use crate::queries::indexes::is_index_complete;

/// The most rows of one query.
pub const MAX_ROW_COUNT: usize = 100_000;
/// The most bytes of their keys and JSON.
pub const MAX_ROW_BYTES: usize = 32 << 20;
/// Above the JSON of any key that fits in a row.
const MAX_KEY_TEXT_BYTES: usize = 2 << 10;

/// Subscriptions with equal queries share one feed.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct RowQuery {
    pub(super) contract: Name,
    pub(super) table: String,
    /// A JSON array. Its bytes depend on the ABI, which can change during a subscription.
    key_parts: String,
    is_whole_key: bool,
    limit: Option<u32>,
    is_reversed: bool,
}

impl RowQuery {
    pub(super) fn from_request(request: SubscribeRowsRequest) -> ApiResult<Self> {
        if request.key.is_some() && request.prefix.is_some() {
            return Err(ApiError::malformed(
                "expected only one of `key` and `prefix`",
            ));
        }
        if let Some(limit) = request
            .limit
            .filter(|limit| !(1..=MAX_ROW_COUNT).contains(&(*limit as usize)))
        {
            let message = format!("limit: expected 1 to {MAX_ROW_COUNT}, got {limit}");
            return Err(ApiError::malformed(message));
        }
        let is_whole_key = request.key.is_some();
        let key_parts = match request.key.or(request.prefix) {
            Some(parts @ Value::Array(_)) => parts.to_string(),
            Some(part) => format!("[{part}]"),
            None => "[]".to_owned(),
        };
        let byte_count = request.table.len() + key_parts.len();
        if byte_count > MAX_KEY_TEXT_BYTES {
            return Err(ApiError::malformed(format!(
                "table and key: expected at most {MAX_KEY_TEXT_BYTES} bytes, got {byte_count}"
            )));
        }
        Ok(Self {
            contract: request.contract,
            table: request.table,
            key_parts,
            is_whole_key,
            limit: request.limit,
            // Without a limit, both orders select the same rows.
            is_reversed: request.limit.and(request.reverse).unwrap_or_default(),
        })
    }
}

/// The definition of a table or an index at one height.
#[derive(Clone)]
pub struct TableLayout {
    abi: Arc<Abi>,
    table_index: usize,
    /// False for an index that lacks rows.
    pub is_complete: bool,
}

impl TableLayout {
    pub fn read(
        abi: Arc<Abi>,
        state: &impl StateReader,
        contract: Name,
        table_name: &str,
    ) -> ApiResult<Self> {
        let table_index = abi.tables().element_offset(abi.get_table(table_name)?);
        Ok(Self {
            table_index: table_index.expect("the table is one of the ABI's"),
            is_complete: is_index_complete(state, contract, abi.find_index(table_name))?,
            abi,
        })
    }

    fn get_table(&self) -> &Table {
        &self.abi.tables()[self.table_index]
    }

    pub fn get_index(&self) -> Option<&meterchain_abi::Index> {
        self.abi.find_index(&self.get_table().name)
    }
}

/// An upgrade that keeps a table's definition does not affect its subscriptions.
impl PartialEq for TableLayout {
    fn eq(&self, other: &Self) -> bool {
        (self.is_complete, self.get_table(), self.get_index())
            == (other.is_complete, other.get_table(), other.get_index())
    }
}

/// The rows of a query under one layout: the first `limit` state keys with `prefix`.
pub struct Selection {
    pub layout: TableLayout,
    pub prefix: Bytes,
    pub order: ScanOrder,
    pub limit: usize,
    /// Where a row's id starts in its state key.
    id_offset: usize,
    /// Where the contract's own key starts in it.
    row_key_offset: usize,
}

impl Selection {
    pub fn new(query: &RowQuery, layout: TableLayout) -> ApiResult<Self> {
        let parts: Vec<Value> =
            serde_json::from_str(&query.key_parts).map_err(ApiError::malformed)?;
        let row_prefix = match query.is_whole_key {
            true => layout.get_table().encode_key(&parts.into())?,
            false => layout.get_table().encode_key_prefix(&parts)?,
        };
        let prefix = state_key::row(&query.contract, &row_prefix);
        let row_key_offset = prefix.len() - row_prefix.len();
        Ok(Self {
            layout,
            prefix,
            order: match query.is_reversed {
                true => ScanOrder::Descending,
                false => ScanOrder::Ascending,
            },
            // One more row shows that there are too many.
            limit: query
                .limit
                .map_or(MAX_ROW_COUNT + 1, |limit| limit as usize),
            id_offset: row_key_offset + query.table.len() + 1,
            row_key_offset,
        })
    }

    /// Returns whether one scan reads all of its rows.
    pub fn fits_page(&self) -> bool {
        self.limit <= SCAN_PAGE_ROW_COUNT
    }

    /// Appends the JSON string that identifies the row with the state key `key`.
    pub fn write_id(&self, key: &[u8], output: &mut Vec<u8>) {
        append_json(output, &const_hex::encode(&key[self.id_offset..]));
    }

    /// Returns the JSON of an `IdentifiedRow`.
    pub fn encode_row(&self, key: &[u8], value: &[u8]) -> Box<[u8]> {
        let (table, row_key) = (self.layout.get_table(), &key[self.row_key_offset..]);
        let mut text = Vec::with_capacity(256);
        text.extend_from_slice(br#"{"id":"#);
        self.write_id(key, &mut text);
        text.extend_from_slice(br#","key":"#);
        match table.decode_key(row_key) {
            Ok(decoded) => append_json(&mut text, &decoded),
            Err(_) => append_undecoded(&mut text, "key_hex", row_key),
        }
        text.extend_from_slice(br#","value":"#);
        if table.write_value(value, &mut text).is_err() {
            append_undecoded(&mut text, "value_hex", value);
        }
        text.push(b'}');
        text[..].into()
    }
}

fn append_undecoded(text: &mut Vec<u8>, field: &str, bytes: &[u8]) {
    text.extend(format!(r#"null,"{field}":"{}""#, const_hex::encode(bytes)).bytes());
}

/// Fails if one query's rows exceed a limit.
pub fn check_row_limits(row_count: usize, byte_count: usize) -> ApiResult<()> {
    let exceeded = match (row_count > MAX_ROW_COUNT, byte_count > MAX_ROW_BYTES) {
        (true, _) => format!("{MAX_ROW_COUNT} rows"),
        (_, true) => format!("{MAX_ROW_BYTES} bytes"),
        _ => return Ok(()),
    };
    let message =
        format!("the query selects more than the limit of {exceeded}; set `prefix` or `limit`");
    let details = json!({ "max_row_count": MAX_ROW_COUNT, "max_bytes": MAX_ROW_BYTES });
    Err(ApiError::new(StatusCode::BAD_REQUEST, "too_many_rows", message).with_details(details))
}
