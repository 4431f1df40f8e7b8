//! Shortens values that a user's index could not hold, which would let any player stop the mirror.

use std::collections::BTreeMap;

use bytes::Bytes;
use meterchain_types::Hash;
use serde_json::{Map, Value};

use super::SqlTable;
use crate::cells::{Dialect, SqlType, TupleWriter, take_cells};

/// Each row is the JSON `[table, column, bytes, is_unique]` of a column that an index reads. `bytes` is
/// null unless a B-tree has the text itself. Its entry holds 2,704 bytes, which its columns share.
pub const LIMITS_QUERY: &str = "
    SELECT json_build_array(
        tables.relname,
        attname,
        2600 / max(indnatts)
            FILTER (WHERE amname = 'btree' AND attnum = ANY(indkey) AND atttypid = 'text'::regtype),
        bool_or(indisunique)
    )::text
    FROM pg_index
    JOIN pg_class tables ON tables.oid = indrelid
    JOIN pg_class indexes ON indexes.oid = indexrelid
    JOIN pg_am ON pg_am.oid = indexes.relam
    JOIN pg_attribute ON attrelid = indrelid AND (attnum = ANY(indkey) OR attnum IN (
        SELECT refobjsubid FROM pg_depend
        WHERE classid = 'pg_class'::regclass AND objid = indexrelid AND refobjid = indrelid))
    WHERE NOT indisprimary AND atttypid IN ('text'::regtype, 'jsonb'::regtype)
        AND pg_table_is_visible(indrelid)
    GROUP BY tables.relname, attname";

/// It precedes the digest of a cut text, and it replaces U+0000.
const MARKER: char = char::REPLACEMENT_CHARACTER;

/// The limits of all indexed columns of a tuple.
#[derive(Clone, Copy)]
pub struct Reduction {
    /// For a text, and for each string within JSON.
    max_text_bytes: usize,
    /// Longer JSON becomes null.
    max_json_bytes: usize,
}

/// The size of an expression is unknown, so a tuple gets the first of these with which its indexes accept it.
pub const REDUCTIONS: [Option<Reduction>; 4] = {
    const fn create_reduction(max_text_bytes: usize, max_json_bytes: usize) -> Option<Reduction> {
        Some(Reduction {
            max_text_bytes,
            max_json_bytes,
        })
    }
    [
        None,
        create_reduction(1_024, usize::MAX),
        create_reduction(128, usize::MAX),
        create_reduction(128, 128),
    ]
};

struct ColumnLimit {
    max_bytes: usize,
    is_unique: bool,
}

/// The limit of each indexed column of text or JSON, by table and column.
#[derive(Default)]
pub struct TextLimits(BTreeMap<(String, String), ColumnLimit>);

impl TextLimits {
    pub fn parse(rows: &[String]) -> anyhow::Result<Self> {
        let mut limits = BTreeMap::new();
        for row in rows {
            let (table, column, max_bytes, is_unique): (_, _, Option<usize>, _) =
                serde_json::from_str(row)?;
            let limit = ColumnLimit {
                max_bytes: max_bytes.unwrap_or(usize::MAX),
                is_unique,
            };
            limits.insert((table, column), limit);
        }
        Ok(Self(limits))
    }

    /// Cuts each longer value in `chunks`, and keeps the original in the column `_exact`.
    pub fn shorten_tuples(
        &self,
        table: &SqlTable,
        chunks: &mut [Bytes],
        reduction: Option<Reduction>,
    ) -> anyhow::Result<()> {
        let Some(((last_name, _), columns)) = table.columns.split_last() else {
            return Ok(());
        };
        let get_limit =
            |(name, _): &(String, SqlType)| self.0.get(&(table.name.clone(), name.clone()));
        let limits = Vec::from_iter(columns.iter().map(get_limit));
        if last_name != "_exact" || limits.iter().all(Option::is_none) {
            return Ok(());
        }
        for chunk in chunks {
            let (mut input, mut output) = (&chunk[..], Vec::with_capacity(chunk.len()));
            while !input.is_empty() {
                let mut cells = Vec::from_iter(take_cells(&mut input));
                let exact_text = cells.pop().flatten().unwrap_or(b"{}");
                let mut exact_values: Map<String, Value> = serde_json::from_slice(exact_text)?;
                let mut writer = TupleWriter::new(Dialect::Postgres, &mut output);
                for ((cell, limit), (name, sql_type)) in cells.into_iter().zip(&limits).zip(columns)
                {
                    let Some(cell) = cell else {
                        writer.append_value(name, *sql_type, &Value::Null)?;
                        continue;
                    };
                    let exact_value = exact_values.get(name);
                    let change = match (limit, sql_type, reduction) {
                        (Some(limit), SqlType::Text, _) => {
                            shorten_text(cell, exact_value, limit, reduction)?
                        }
                        (Some(_), SqlType::Json, Some(reduction)) => shorten_json(cell, reduction)?,
                        _ => None,
                    };
                    match change {
                        Some([original, shortened]) => {
                            exact_values.entry(name).or_insert(original);
                            writer.append_value(name, *sql_type, &shortened)?;
                        }
                        None => writer.append_bytes(cell),
                    }
                }
                let exact_values = Some(exact_values).filter(|values| !values.is_empty());
                writer.append_value("_exact", SqlType::Text, &exact_values.into())?;
                writer.finish();
            }
            *chunk = output.into();
        }
        Ok(())
    }
}

/// Returns the value of `cell` and its replacement, if it needs one.
fn shorten_text(
    cell: &[u8],
    exact_value: Option<&Value>,
    limit: &ColumnLimit,
    reduction: Option<Reduction>,
) -> anyhow::Result<Option<[Value; 2]>> {
    let text = str::from_utf8(cell)?;
    let max_bytes = reduction.map_or(usize::MAX, |reduction| reduction.max_text_bytes);
    let max_bytes = max_bytes.min(limit.max_bytes);
    // Every changed text has the marker, so a player could otherwise choose a text that equals one.
    let is_ambiguous = limit.is_unique && text.contains(MARKER);
    let original = exact_value.and_then(Value::as_str).unwrap_or(text);
    Ok((text.len() > max_bytes || is_ambiguous)
        .then(|| [text.into(), cut_text(text, original, max_bytes).into()]))
}

/// Like [`shorten_text`], for a cell of `jsonb`, whose first byte is its version.
fn shorten_json(cell: &[u8], reduction: Reduction) -> anyhow::Result<Option<[Value; 2]>> {
    let original: Value = serde_json::from_slice(&cell[1..])?;
    let mut shortened = original.clone();
    cut_strings(&mut shortened, reduction.max_text_bytes);
    if shortened.to_string().len() > reduction.max_json_bytes {
        shortened = Value::Null;
    }
    Ok((shortened != original).then_some([original, shortened]))
}

fn cut_strings(value: &mut Value, max_bytes: usize) {
    match value {
        Value::String(text) if text.len() > max_bytes => *text = cut_text(text, text, max_bytes),
        Value::Array(items) => (items.iter_mut()).for_each(|item| cut_strings(item, max_bytes)),
        Value::Object(items) => (items.values_mut()).for_each(|item| cut_strings(item, max_bytes)),
        _ => {}
    }
}

/// Returns the start of `text` and the digest of `original`, so that different values stay different.
fn cut_text(text: &str, original: &str, max_bytes: usize) -> String {
    let suffix = format!("{MARKER}{}", Hash::of_bytes(original.as_bytes()));
    let length = text.floor_char_boundary(max_bytes.saturating_sub(suffix.len()));
    [&text[..length], &suffix].concat()
}
