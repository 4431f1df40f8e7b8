//! Shortens text that a user's B-tree index could not hold, which would let any player stop the mirror.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde_json::{Map, Value};

use super::SqlTable;
use crate::cells::{Dialect, SqlType, TupleWriter, take_cells};

/// Each row is the JSON `[table, column, bytes]`. An entry holds 2,704 bytes, which its columns share.
pub const LIMITS_QUERY: &str = "
    SELECT json_build_array(tables.relname, attname, 2600 / max(indnatts))::text
    FROM pg_index
    JOIN pg_class tables ON tables.oid = indrelid
    JOIN pg_class indexes ON indexes.oid = indexrelid
    JOIN pg_am ON pg_am.oid = indexes.relam
    JOIN pg_attribute ON attrelid = indrelid AND attnum = ANY(indkey)
    WHERE amname = 'btree' AND NOT indisprimary AND atttypid = 'text'::regtype
        AND pg_table_is_visible(indrelid)
    GROUP BY tables.relname, attname";

/// The most bytes of each indexed text column, by table and column.
#[derive(Default)]
pub struct TextLimits(BTreeMap<(String, String), usize>);

impl TextLimits {
    pub fn parse(rows: &[String]) -> anyhow::Result<Self> {
        let mut limits = BTreeMap::new();
        for row in rows {
            let (table, column, max_bytes) = serde_json::from_str(row)?;
            limits.insert((table, column), max_bytes);
        }
        Ok(Self(limits))
    }

    /// Cuts each longer value in `chunks`, and keeps the original in the column `_exact`.
    pub fn shorten_tuples(&self, table: &SqlTable, chunks: &mut [Bytes]) -> anyhow::Result<()> {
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
                for ((cell, limit), (name, _)) in cells.into_iter().zip(&limits).zip(columns) {
                    match (cell, limit) {
                        (None, _) => writer.append_value(name, SqlType::Text, &Value::Null)?,
                        (Some(cell), Some(max_bytes)) if cell.len() > **max_bytes => {
                            let text = str::from_utf8(cell)?;
                            exact_values.entry(name).or_insert(text.into());
                            writer.append_bytes(&cell[..text.floor_char_boundary(**max_bytes)]);
                        }
                        (Some(cell), _) => writer.append_bytes(cell),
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
