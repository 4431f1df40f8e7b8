//! Encodes receipts, events and a contract's rows as the tuples of their tables.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use meterchain_export::{CompleteReceipt, OriginPolicy, ReceiptConverter, Row, RowFilter, Subject};
use meterchain_models::RowChange;
use meterchain_types::Name;
use rayon::prelude::*;
use serde_json::Value;

use crate::cells::{Dialect, TupleWriter};
use crate::schema::{CellSource, EVENTS, RECEIPTS, Schema, TableId, TableLayout};

const ROWS_PER_JOB: usize = 1_024;

/// The new state of one row.
pub struct RowWrite {
    /// The row key after the table's name.
    pub id: Bytes,
    /// `None` if the row is absent.
    pub tuple: Option<Bytes>,
}

/// The writes of each table, in key order.
pub type RowWrites = BTreeMap<TableId, Vec<RowWrite>>;

/// Consecutive tuples of each table.
pub type HistoryTuples = BTreeMap<TableId, Vec<u8>>;

#[derive(Clone)]
pub struct Encoder {
    pub dialect: Dialect,
    pub schema: Arc<Schema>,
}

impl ReceiptConverter for Encoder {
    type Batch = HistoryTuples;

    /// Anyone can retry an old call, which must not stop a mirror of pruned nodes.
    fn get_origin_policy(&self, _settlement: &Value) -> OriginPolicy {
        OriginPolicy::Optional
    }

    fn convert(&self, receipts: &[CompleteReceipt]) -> anyhow::Result<HistoryTuples> {
        let (mut tuples, filter) = (HistoryTuples::new(), RowFilter::default());
        for receipt in receipts {
            let mut append_row = |layout: &TableLayout, row, row_index| {
                let output = tuples.entry(layout.id.clone()).or_default();
                self.encode_history_row(layout, row, [receipt.index, row_index], output)
            };
            let calls = filter.select_rows(Subject::Receipts, receipt);
            for (row_index, row) in calls.into_iter().enumerate() {
                append_row(&RECEIPTS, row, row_index)?;
            }
            for row in filter.select_rows(Subject::Events, receipt) {
                append_row(&EVENTS, row, 0)?;
                if let Some(layout) = self.find_event_layout(row.item) {
                    append_row(layout, row, 0)?;
                }
            }
        }
        Ok(tuples)
    }
}

impl Encoder {
    fn find_event_layout(&self, event: &Value) -> Option<&TableLayout> {
        let contract = event["contract"].as_str()?.parse().ok()?;
        self.schema.find_event(&contract, event["name"].as_str()?)
    }

    fn encode_history_row(
        &self,
        layout: &TableLayout,
        row: Row<'_>,
        [transaction_index, row_index]: [usize; 2],
        output: &mut Vec<u8>,
    ) -> anyhow::Result<()> {
        let mut writer = TupleWriter::new(self.dialect, output);
        for column in layout.get_value_columns() {
            let cell = match &column.source {
                CellSource::Builtin(name) => match name.trim_start_matches('_') {
                    "transaction_index" => Cow::Owned(transaction_index.into()),
                    "row_index" => Cow::Owned(row_index.into()),
                    name => row.get_cell(name),
                },
                CellSource::Field(name) => Cow::Borrowed(&row.item["data"][name]),
                _ => Cow::Borrowed(&row.item["data"]),
            };
            writer.append_value(&column.name, column.sql_type, &cell)?;
        }
        writer.finish_with_exact_values()
    }

    /// Encodes the sorted `changes`, which are of the state at `height`, on all cores. It skips the
    /// keys that belong to no table.
    pub fn encode_changes(&self, changes: &[RowChange], height: u64) -> anyhow::Result<RowWrites> {
        let encode_job = |changes: &[RowChange]| {
            let encoded = changes
                .iter()
                .map(|change| self.encode_change(change, height));
            encoded.filter_map(Result::transpose).collect()
        };
        let jobs = changes.par_chunks(ROWS_PER_JOB).map(encode_job);
        let jobs: Vec<Vec<_>> = jobs.collect::<anyhow::Result<_>>()?;
        let mut writes = RowWrites::new();
        for (table, write) in jobs.into_iter().flatten() {
            writes.entry(table.clone()).or_default().push(write);
        }
        Ok(writes)
    }

    fn encode_change(
        &self,
        change: &RowChange,
        height: u64,
    ) -> anyhow::Result<Option<(&TableId, RowWrite)>> {
        let row_key = const_hex::decode(&change.key_hex)?;
        let Some((table, layout)) = self.find_table(&change.contract, &row_key) else {
            return Ok(None);
        };
        let id_offset = table.name.len() + 1;
        let encode_tuple = |value_hex: &String| {
            let key = table.decode_key(&row_key).unwrap_or_default();
            let (value, undecoded) = match table.decode_value(&const_hex::decode(value_hex)?) {
                Ok(value) => (value, Value::Null),
                Err(_) => (Value::Null, value_hex.as_str().into()),
            };
            let (mut output, height) = (Vec::with_capacity(128), height.into());
            let mut writer = TupleWriter::new(self.dialect, &mut output);
            writer.append_bytes(&row_key[id_offset..]);
            for column in &layout.get_value_columns()[1..] {
                let cell = match &column.source {
                    CellSource::Builtin(name) if name == "_height" => &height,
                    CellSource::Builtin(_) => &undecoded,
                    CellSource::Key => &key,
                    CellSource::KeyPart(index) => &key[index],
                    CellSource::Value => &value,
                    CellSource::Field(name) => &value[name],
                };
                writer.append_value(&column.name, column.sql_type, cell)?;
            }
            writer.finish_with_exact_values()?;
            anyhow::Ok(Bytes::from(output))
        };
        let write = RowWrite {
            tuple: change.value_hex.as_ref().map(encode_tuple).transpose()?,
            id: Bytes::copy_from_slice(&row_key[id_offset..]),
        };
        Ok(Some((&layout.id, write)))
    }

    fn find_table(
        &self,
        contract: &Name,
        row_key: &[u8],
    ) -> Option<&(meterchain_abi::Table, TableLayout)> {
        let name = std::ffi::CStr::from_bytes_until_nul(row_key).ok()?;
        self.schema.find_rows(contract, name.to_str().ok()?)
    }
}
