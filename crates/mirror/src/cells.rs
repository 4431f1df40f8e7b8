//! The SQL types, and rows in the tuple format of PostgreSQL's binary `COPY`.
//!
//! A tuple is a 16-bit number of cells, and each cell is a 32-bit length, or -1 for null, and its
//! bytes. SQLite's rows have the same framing, with text for wide integers and times.

use std::io::Write;
use std::time::{Duration, SystemTime};

use anyhow::Context;
use meterchain_abi::Type;
use meterchain_export::replace_null_escapes;
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};

/// PostgreSQL counts time from the year 2000.
const POSTGRES_EPOCH_US: i64 = 946_684_800_000_000;
const JSONB_VERSION: u8 = 1;
const NUMERIC_BASE: u128 = 10_000;
const NUMERIC_NEGATIVE: u16 = 0x4000;
const NULL_LENGTH: i32 = -1;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Dialect {
    Postgres,
    Sqlite,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SqlType {
    Boolean,
    /// It fits an `i64`.
    Integer,
    /// A `u64`, `u128` or `i128`.
    WideInteger,
    /// Microseconds since the Unix epoch.
    Time,
    /// A value that is no string is written as JSON.
    Text,
    Json,
    Bytes,
}

impl From<&Type> for SqlType {
    fn from(value_type: &Type) -> Self {
        match value_type {
            Type::Bool => Self::Boolean,
            Type::U8 | Type::U16 | Type::U32 => Self::Integer,
            Type::I8 | Type::I16 | Type::I32 | Type::I64 => Self::Integer,
            Type::U64 | Type::U128 | Type::I128 => Self::WideInteger,
            Type::Option(inner) => Self::from(&**inner),
            Type::List(element) | Type::Array { element, .. } if **element == Type::U8 => {
                Self::Text
            }
            Type::List(_) | Type::Array { .. } | Type::Struct { .. } | Type::Tuple(_) => Self::Json,
            // An enum keeps its type when an upgrade appends a variant with data.
            Type::String | Type::Name | Type::Enum { .. } | Type::Unit => Self::Text,
        }
    }
}

impl Dialect {
    pub fn get_type_name(self, sql_type: SqlType) -> &'static str {
        let (postgres, sqlite) = match sql_type {
            SqlType::Boolean => ("boolean", "INTEGER"),
            SqlType::Integer => ("bigint", "INTEGER"),
            // With a numeric type, SQLite would round the text of a large integer to a float.
            SqlType::WideInteger => ("numeric(39)", ""),
            SqlType::Time => ("timestamptz", "TEXT"),
            SqlType::Text => ("text", "TEXT"),
            SqlType::Json => ("jsonb", "TEXT"),
            SqlType::Bytes => ("bytea", "BLOB"),
        };
        match self {
            Self::Postgres => postgres,
            Self::Sqlite => sqlite,
        }
    }

    pub fn format_bytes(self, bytes: &[u8]) -> String {
        let hex = const_hex::encode(bytes);
        match self {
            Self::Postgres => format!("decode('{hex}', 'hex')"),
            Self::Sqlite => format!("x'{hex}'"),
        }
    }
}

/// Appends one tuple to a buffer.
pub struct TupleWriter<'a> {
    dialect: Dialect,
    output: &'a mut Vec<u8>,
    start: usize,
    cell_count: i16,
    /// The values of the cells in which U+0000 was replaced.
    exact_values: Map<String, Value>,
}

impl<'a> TupleWriter<'a> {
    pub fn new(dialect: Dialect, output: &'a mut Vec<u8>) -> Self {
        let start = output.len();
        output.extend([0; 2]);
        Self {
            dialect,
            output,
            start,
            cell_count: 0,
            exact_values: Map::new(),
        }
    }

    pub fn append_bytes(&mut self, bytes: &[u8]) {
        self.cell_count += 1;
        self.output.extend((bytes.len() as i32).to_be_bytes());
        self.output.extend_from_slice(bytes);
    }

    /// Appends `value`, which has the API's JSON form, as the column `name`.
    pub fn append_value(
        &mut self,
        name: &str,
        sql_type: SqlType,
        value: &Value,
    ) -> anyhow::Result<()> {
        self.cell_count += 1;
        self.output.extend(NULL_LENGTH.to_be_bytes());
        if value.is_null() {
            return Ok(());
        }
        let start = self.output.len();
        let is_exact = (write_cell(self.dialect, sql_type, value, self.output))
            .with_context(|| format!("column {name}: expected {sql_type:?}, got {value}"))?;
        if !is_exact {
            self.exact_values.insert(name.to_owned(), value.clone());
        }
        let length = i32::try_from(self.output.len() - start)?;
        self.output[start - 4..start].copy_from_slice(&length.to_be_bytes());
        Ok(())
    }

    /// Appends the column `_exact`, and ends the tuple.
    pub fn finish_with_exact_values(mut self) -> anyhow::Result<()> {
        let values = Some(std::mem::take(&mut self.exact_values));
        let values = values.filter(|values| !values.is_empty());
        self.append_value("_exact", SqlType::Text, &values.into())?;
        self.finish();
        Ok(())
    }

    pub fn finish(self) {
        self.output[self.start..][..2].copy_from_slice(&self.cell_count.to_be_bytes());
    }
}

/// Returns whether the cell has exactly `value`, or `None` if `value` is of another type.
fn write_cell(
    dialect: Dialect,
    sql_type: SqlType,
    value: &Value,
    output: &mut Vec<u8>,
) -> Option<bool> {
    match (sql_type, dialect, value) {
        (SqlType::Boolean, ..) => output.push(value.as_bool()?.into()),
        (SqlType::Integer, _, Value::String(text)) => {
            output.extend(text.parse::<i64>().ok()?.to_be_bytes());
        }
        (SqlType::Integer, ..) => output.extend(value.as_i64()?.to_be_bytes()),
        (SqlType::WideInteger, Dialect::Postgres, _) => write_numeric(value.as_str()?, output)?,
        (SqlType::Time, Dialect::Postgres, _) => {
            output.extend((value.as_i64()? - POSTGRES_EPOCH_US).to_be_bytes());
        }
        (SqlType::Time, Dialect::Sqlite, _) => {
            let time = SystemTime::UNIX_EPOCH + Duration::from_micros(value.as_u64()?);
            write!(output, "{}", humantime::format_rfc3339_millis(time)).ok()?;
        }
        (SqlType::Text, Dialect::Postgres, Value::String(text)) if text.contains('\0') => {
            output.extend_from_slice(text.replace('\0', "\u{fffd}").as_bytes());
            return Some(false);
        }
        (SqlType::Text | SqlType::WideInteger, _, Value::String(text)) => {
            output.extend_from_slice(text.as_bytes());
        }
        (SqlType::Json, Dialect::Postgres, _) => return write_jsonb(value, output),
        (SqlType::Text | SqlType::Json, ..) => serde_json::to_writer(output, value).ok()?,
        (SqlType::WideInteger | SqlType::Bytes, ..) => return None,
    }
    Some(true)
}

fn write_jsonb(value: &Value, output: &mut Vec<u8>) -> Option<bool> {
    output.push(JSONB_VERSION);
    let start = output.len();
    serde_json::to_writer(&mut *output, value).ok()?;
    if !output[start..].contains(&b'\\') {
        return Some(true);
    }
    let json = String::from_utf8(output.split_off(start)).ok()?;
    let replaced = replace_null_escapes(&json);
    output.extend_from_slice(replaced.as_bytes());
    Some(replaced == json)
}

/// Writes the digit count, the weight of the first digit, the sign, the scale and the digits.
fn write_numeric(text: &str, output: &mut Vec<u8>) -> Option<()> {
    let (sign, digits) =
        (text.strip_prefix('-')).map_or((0, text), |rest| (NUMERIC_NEGATIVE, rest));
    let magnitude: u128 = digits.parse().ok()?;
    let weight = magnitude.checked_ilog10().unwrap_or(0) as u16 / 4;
    let digits = (0..=weight)
        .rev()
        .map(|exponent| (magnitude / NUMERIC_BASE.pow(exponent.into()) % NUMERIC_BASE) as u16);
    let words = [weight + 1, weight, sign, 0].into_iter().chain(digits);
    output.extend(words.flat_map(u16::to_be_bytes));
    Some(())
}

/// Removes the first tuple from `input`, and iterates over its cells.
pub fn take_cells<'a>(input: &mut &'a [u8]) -> impl Iterator<Item = Option<&'a [u8]>> {
    let count = bytes::Buf::get_i16(input);
    (0..count).map(|_| {
        let length = usize::try_from(bytes::Buf::get_i32(input)).ok()?;
        input.split_off(..length)
    })
}
