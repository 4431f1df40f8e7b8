//! The columns of receipts and events, and the cell that each has in a row.

use std::borrow::Cow;

use meterchain_types::get_block_time_us;
use serde::{Deserialize, Serialize};
use serde_json::Value;

use self::ColumnType::{Text, Time, Unsigned};

/// The type of an exported column.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum ColumnType {
    /// An unsigned integer of at most 64 bits.
    Unsigned,
    /// A signed integer of at most 64 bits.
    Signed,
    /// An integer of more than 64 bits, which is text in Parquet.
    WideInteger,
    /// True or false.
    Boolean,
    /// Microseconds since the Unix epoch.
    Time,
    /// A value that is no string is written as JSON.
    Text,
}

const RECEIPT_COLUMNS: &[(&str, ColumnType)] = &[
    ("height", Unsigned),
    ("time", Time),
    ("id", Text),
    ("sender", Text),
    ("contract", Text),
    ("action", Text),
    ("outcome", Text),
    ("error_code", Text),
    ("cpu_us", Unsigned),
    ("charged_us", Unsigned),
    ("fuel", Unsigned),
    ("args", Text),
    ("return_value", Text),
    ("sponsor", Text),
    ("failed_call_count", Unsigned),
    ("incarnation", Unsigned),
    ("call_index", Unsigned),
];

const EVENT_COLUMNS: &[(&str, ColumnType)] = &[
    ("height", Unsigned),
    ("time", Time),
    ("id", Text),
    ("sender", Text),
    ("contract", Text),
    ("name", Text),
    ("data", Text),
    ("sponsor", Text),
    ("event_index", Unsigned),
];

/// What a row describes.
#[derive(Clone, Copy)]
pub enum Subject {
    /// One call of a transaction.
    Receipts,
    /// One event.
    Events,
}

impl Subject {
    /// Returns the name and the type of each column.
    pub fn get_columns(self) -> &'static [(&'static str, ColumnType)] {
        match self {
            Self::Receipts => RECEIPT_COLUMNS,
            Self::Events => EVENT_COLUMNS,
        }
    }
}

/// One row of an export.
#[derive(Clone, Copy)]
pub struct Row<'a> {
    /// The transaction's receipt.
    pub receipt: &'a Value,
    /// `receipt` itself, one of its other calls or one of its events.
    pub item: &'a Value,
}

impl<'a> Row<'a> {
    /// Returns the value of the column `name`.
    pub fn get_cell(self, name: &str) -> Cow<'a, Value> {
        let Self { receipt, item } = self;
        // Bytes that do not match the ABI are in hex.
        let get_decoded = |hex_name| Cow::Borrowed(item.get(hex_name).unwrap_or(&item[name]));
        match name {
            "time" => Cow::Owned(receipt["slot"].as_u64().and_then(get_block_time_us).into()),
            "height" | "sender" | "sponsor" | "incarnation" => Cow::Borrowed(&receipt[name]),
            "id" | "outcome" | "error_code" => {
                Cow::Borrowed(item.get(name).unwrap_or_else(|| &receipt[name]))
            }
            "failed_call_count" => {
                Cow::Owned(item["failed_calls"].as_array().map_or(0, Vec::len).into())
            }
            "call_index" => Cow::Owned(
                (receipt.get("leading_calls"))
                    .and_then(|_| iter_calls(receipt).position(|call| std::ptr::eq(call, item)))
                    .into(),
            ),
            "event_index" => Cow::Owned(
                (receipt["events"].as_array())
                    .and_then(|events| events.element_offset(item))
                    .into(),
            ),
            // The transaction pays for its calls.
            "cpu_us" | "charged_us" => item.get(name).map_or(Cow::Owned(0.into()), Cow::Borrowed),
            "args" => get_decoded("args_hex"),
            "return_value" => get_decoded("return_value_hex"),
            "data" => get_decoded("data_hex"),
            _ => Cow::Borrowed(&item[name]),
        }
    }
}

/// Returns the calls of a receipt's transaction, in order. The last is the receipt itself.
pub fn iter_calls(receipt: &Value) -> impl Iterator<Item = &Value> {
    (receipt["leading_calls"].as_array().into_iter().flatten()).chain([receipt])
}

/// Replaces each escaped U+0000 in `json`, but not a `u0000` after an escaped backslash.
pub fn replace_null_escapes(json: &str) -> String {
    let parts = json
        .split(r"\\")
        .map(|part| part.replace(r"\u0000", "\u{fffd}"));
    Vec::from_iter(parts).join(r"\\")
}
