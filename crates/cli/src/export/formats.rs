//! Converts downloaded rows to CSV or Parquet.

use std::fs::File;
use std::io::{BufWriter, Write};
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::{Context, bail};
use bytes::Bytes;
use meterchain_export::{ColumnType, replace_null_escapes};
use parquet::basic::{Compression, ConvertedType, Repetition, Type as PhysicalType};
use parquet::column::writer::{
    ColumnCloseResult, ColumnWriter, get_column_writer, get_typed_column_writer,
};
use parquet::data_type::{BoolType, ByteArrayType, DataType, Int64Type};
use parquet::file::properties::WriterProperties;
use parquet::file::writer::{SerializedFileWriter, SerializedPageWriter, TrackedWrite};
use parquet::schema::types::Type;
use rayon::prelude::*;
use serde_json::Value;

use super::spool::{Column, Spool};

/// A row group is held in memory.
const ROWS_PER_GROUP: usize = 65_536;
const MAX_GROUP_BYTES: usize = 32 << 20;

#[derive(Clone, Copy)]
pub enum Format {
    Csv,
    Parquet,
}

impl Format {
    pub fn from_path(path: &Path) -> anyhow::Result<Self> {
        let extension = path.extension().unwrap_or_default().to_ascii_lowercase();
        match extension.to_str() {
            Some("csv") => Ok(Self::Csv),
            Some("parquet") => Ok(Self::Parquet),
            _ => bail!(
                "expected --output to end in .csv or .parquet, got {}",
                path.display()
            ),
        }
    }

    /// Returns the number of rows.
    pub fn write_rows(self, spool: &Spool, file: &File) -> anyhow::Result<usize> {
        match self {
            Self::Csv => write_csv(spool, file),
            Self::Parquet => write_parquet(spool, file),
        }
    }
}

fn format_text(value: Value) -> Option<String> {
    match value {
        Value::Null => None,
        Value::String(text) => Some(text),
        value => Some(value.to_string()),
    }
}

/// Prefixes an apostrophe to `text` that a spreadsheet could evaluate or convert: all text that
/// starts with a sign, and all that has only the characters of numbers, dates and times.
fn protect_text(text: String) -> String {
    let is_formula = text.starts_with(['\t', '\r', '\n'])
        || (text.trim_start()).starts_with(['=', '+', '-', '@', '\'', '＝', '＋', '－', '＠']);
    let is_numeric = text.contains(|character: char| character.is_ascii_digit())
        && (text.chars()).all(|character| "0123456789eE+-.,:/%$() ".contains(character));
    match is_formula || is_numeric {
        true => format!("'{text}"),
        false => text,
    }
}

/// Returns `text` as a cell. Quotes tell it from a null, and keep a semicolon from starting a cell
/// where that is the separator. PostgreSQL cannot store the character U+0000, and `psql` ends the
/// data at a line `\.` even within quotes.
fn quote_text(text: String) -> String {
    let text = protect_text(text);
    if !text.contains(['\0', '\n', '"']) {
        return ["\"", &text, "\""].concat();
    }
    let text = text.replace('\0', "\u{fffd}");
    let protect_line = |(index, line): (usize, &str)| match index > 0
        && line.trim_start_matches('\'').trim_end_matches(['\r', '\n']) == "\\."
    {
        true => format!("'{line}"),
        false => line.to_owned(),
    };
    let text = String::from_iter(text.split_inclusive('\n').enumerate().map(protect_line));
    format!("\"{}\"", text.replace('"', "\"\""))
}

fn format_cell(column_type: ColumnType, value: Value) -> String {
    if let (ColumnType::Time, Some(time_us)) = (column_type, value.as_u64()) {
        let time = SystemTime::UNIX_EPOCH + Duration::from_micros(time_us);
        return humantime::format_rfc3339_millis(time).to_string();
    }
    match value {
        Value::Null => String::new(),
        // After an upgrade of the contract, a cell can have another type than its column.
        Value::String(text) if column_type != ColumnType::Text && is_integer(&text) => text,
        Value::String(text) => quote_text(text),
        Value::Number(_) | Value::Bool(_) => value.to_string(),
        Value::Array(_) | Value::Object(_) => quote_text(replace_null_escapes(&value.to_string())),
    }
}

fn is_integer(text: &str) -> bool {
    text.parse::<i128>().is_ok() || text.parse::<u128>().is_ok()
}

fn write_csv(spool: &Spool, file: &File) -> anyhow::Result<usize> {
    // The writer of the `csv` crate cannot quote an empty text and leave a null bare.
    let (mut writer, columns) = (BufWriter::with_capacity(1 << 20, file), spool.get_columns());
    let names = columns.iter().map(|column| quote_text(column.name.clone()));
    writeln!(writer, "{}", Vec::from_iter(names).join(","))?;
    let format_line = |row: Vec<Value>| {
        let cells =
            (columns.iter().zip(row)).map(|(column, value)| format_cell(column.column_type, value));
        Vec::from_iter(cells).join(",")
    };
    let mut row_count = 0;
    for line in spool.convert_rows(format_line)? {
        writeln!(writer, "{}", line?)?;
        row_count += 1;
    }
    writer.flush()?;
    Ok(row_count)
}

fn write_parquet(spool: &Spool, file: &File) -> anyhow::Result<usize> {
    let describe_column = |column: &Column| {
        let (physical_type, converted_type) = match column.column_type {
            ColumnType::Unsigned => (PhysicalType::INT64, ConvertedType::UINT_64),
            ColumnType::Signed => (PhysicalType::INT64, ConvertedType::INT_64),
            ColumnType::Time => (PhysicalType::INT64, ConvertedType::TIMESTAMP_MICROS),
            ColumnType::Boolean => (PhysicalType::BOOLEAN, ConvertedType::NONE),
            ColumnType::Text | ColumnType::WideInteger => {
                (PhysicalType::BYTE_ARRAY, ConvertedType::UTF8)
            }
        };
        Type::primitive_type_builder(&column.name, physical_type)
            .with_repetition(Repetition::OPTIONAL)
            .with_converted_type(converted_type)
            .build()
            .map(Arc::new)
    };
    let fields = spool.get_columns().iter().map(describe_column);
    let schema = Type::group_type_builder("row").with_fields(fields.collect::<Result<_, _>>()?);
    let properties = WriterProperties::builder().set_compression(Compression::SNAPPY);
    let mut writer =
        SerializedFileWriter::new(file, schema.build()?.into(), properties.build().into())?;
    // A parsed value takes many times the memory of its text.
    let rows = spool.convert_rows(|row| Vec::from_iter(row.into_iter().map(format_text)))?;
    let (mut rows, mut row_count) = (rows.peekable(), 0);
    while rows.peek().is_some() {
        let (mut group, mut byte_count) = (Vec::new(), 0);
        while group.len() < ROWS_PER_GROUP
            && byte_count < MAX_GROUP_BYTES
            && let Some(row) = rows.next()
        {
            let cells = row?;
            byte_count += cells.iter().flatten().map(String::len).sum::<usize>();
            group.push(cells);
        }
        let (schema, properties) = (writer.schema_descr(), writer.properties());
        let encode_column = |(index, column): (usize, &Column)| {
            let mut buffer = TrackedWrite::new(Vec::new());
            let pages = Box::new(SerializedPageWriter::new(&mut buffer));
            let writer = get_column_writer(schema.column(index), properties.clone(), pages);
            let cells = group.iter().map(|row| row[index].as_deref());
            let metadata = match column.column_type {
                ColumnType::Boolean => {
                    write_column::<BoolType>(writer, cells, |text| text.parse().ok())
                }
                ColumnType::Text | ColumnType::WideInteger => {
                    write_column::<ByteArrayType>(writer, cells, |text| Some(text.into()))
                }
                ColumnType::Signed | ColumnType::Time => {
                    write_column::<Int64Type>(writer, cells, |text| text.parse().ok())
                }
                // Parquet stores an unsigned integer in the same 64 bits.
                ColumnType::Unsigned => write_column::<Int64Type>(writer, cells, |text| {
                    text.parse().ok().map(u64::cast_signed)
                }),
            }
            .with_context(|| format!("cannot write the column {}", column.name))?;
            anyhow::Ok((Bytes::from(buffer.into_inner()?), metadata))
        };
        let chunks = spool
            .get_columns()
            .par_iter()
            .enumerate()
            .map(encode_column);
        let chunks = chunks.collect::<anyhow::Result<Vec<_>>>()?;
        let mut group_writer = writer.next_row_group()?;
        for (bytes, metadata) in chunks {
            group_writer.append_column(&bytes, metadata)?;
        }
        group_writer.close()?;
        row_count += group.len();
        group.into_par_iter().for_each(drop);
    }
    writer.close()?;
    Ok(row_count)
}

fn write_column<'a, T: DataType>(
    writer: ColumnWriter,
    cells: impl Iterator<Item = Option<&'a str>>,
    parse_cell: fn(&str) -> Option<T::T>,
) -> anyhow::Result<ColumnCloseResult> {
    let (mut values, mut definition_levels) = (Vec::new(), Vec::new());
    for cell in cells {
        definition_levels.push(cell.is_some().into());
        if let Some(text) = cell {
            values.push(parse_cell(text).with_context(|| format!("{text} has another type"))?);
        }
    }
    let mut writer = get_typed_column_writer::<T>(writer);
    writer.write_batch(&values, Some(&definition_levels), None)?;
    Ok(writer.close()?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn cells_tell_numbers_nulls_and_text_apart() {
        let max = u128::MAX.to_string();
        for (column_type, value, expected) in [
            (ColumnType::WideInteger, Value::from(&*max), &*max),
            (ColumnType::WideInteger, "-5".into(), "-5"),
            (ColumnType::Unsigned, Value::Null, ""),
            (ColumnType::Unsigned, "=1".into(), "\"'=1\""),
            (ColumnType::Text, Value::Null, ""),
            (ColumnType::Text, "".into(), "\"\""),
            (
                ColumnType::Text,
                vec!["\0\\u0000"].into(),
                "\"[\"\"\u{fffd}\\\\u0000\"\"]\"",
            ),
            (
                ColumnType::Text,
                "a\n\\.\r\n'\\.\nb".into(),
                "\"a\n'\\.\r\n''\\.\nb\"",
            ),
            (ColumnType::Text, "5".into(), "\"'5\""),
            (ColumnType::Text, "a\";\0".into(), "\"a\"\";\u{fffd}\""),
        ] {
            assert_eq!(format_cell(column_type, value), expected);
        }
    }

    #[test]
    fn text_that_a_spreadsheet_would_interpret_gets_an_apostrophe() {
        for text in [
            "=1+1", " =A1", "+x", "-x", "@SUM(A1)", "\tx", "007", "1e5", "1/2", "'x",
        ] {
            assert_eq!(protect_text(text.to_owned()), format!("'{text}"));
        }
        for text in ["", "player0", "e", "a=b", "00af", r#"{"name":"=1"}"#] {
            assert_eq!(protect_text(text.to_owned()), text);
        }
    }
}
