//! The second stage: joins the waiting blocks, and a part of the incomplete tables, into one transaction.
//!
//! A table is copied in key order, each part at the height of its transaction. Every block's
//! writes apply to the copied part too, so the table is exact once the copy reaches its end,
//! however long that takes.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Context;
use bytes::Bytes;
use meterchain_models::RowChange;
use tokio::sync::mpsc;
use tokio::sync::mpsc::error::TryRecvError;
use tokio::task::{block_in_place, spawn_blocking};

use crate::catalog::Catalog;
use crate::cells::Dialect;
use crate::cursor::Cursor;
use crate::database::{Operation, Transaction};
use crate::download::{EncodedBlock, QueuedBlock};
use crate::encoder::{Encoder, RowWrite};
use crate::schema::{Schema, TableId};
use crate::source::Source;

/// A transaction copies rows for this long, which delays the next blocks as much.
const COPY_DURATION: Duration = Duration::from_millis(500);
/// A transaction creates this many tables at most, and copies as many. PostgreSQL holds several locks
/// for each until the commit, and by default has room for a few thousand.
const MAX_TABLE_COUNT: usize = 100;

pub struct PlannedTransaction {
    pub transaction: Transaction,
    /// The cursor that it stores.
    pub cursor: Cursor,
    pub copied_row_count: usize,
}

pub struct Planner {
    source: Arc<Source>,
    catalog: Catalog,
    cursor: Cursor,
    /// It has the schema of the cursor's block, once `has_schema`.
    encoder: Encoder,
    has_schema: bool,
    /// The tables whose unique index has refused a row, perhaps because of an old one.
    conflicting_names: BTreeSet<String>,
}

impl Planner {
    pub fn new(
        source: Arc<Source>,
        dialect: Dialect,
        catalog: Catalog,
        cursor: Cursor,
        conflicting_names: BTreeSet<String>,
    ) -> Self {
        Self {
            source,
            catalog,
            cursor,
            encoder: Encoder {
                dialect,
                schema: Arc::default(),
            },
            has_schema: false,
            conflicting_names,
        }
    }

    /// Plans ahead of the commits, until a request fails or a channel closes.
    pub async fn plan_transactions(
        mut self,
        mut blocks: mpsc::UnboundedReceiver<QueuedBlock>,
        transactions: mpsc::Sender<PlannedTransaction>,
    ) -> anyhow::Result<()> {
        let (mut can_copy, mut queued) = (false, Vec::new());
        while let Ok(slot) = transactions.reserve().await {
            match blocks.try_recv() {
                Ok(block) => queued.push(block),
                Err(_) if !queued.is_empty() => {}
                Err(TryRecvError::Empty) if can_copy => {}
                Err(_) => match blocks.recv().await {
                    Some(block) => queued.push(block),
                    None => break,
                },
            }
            queued.extend(std::iter::from_fn(|| blocks.try_recv().ok()));
            let (previous_cursor, mut operations) = (self.cursor.clone(), Vec::new());
            let mut copied_row_count = 0;
            if block_in_place(|| self.add_first_blocks(&mut queued, &mut operations))? {
                (copied_row_count, can_copy) = self.copy_tables(&mut operations).await?;
            }
            self.catalog.save_changes(&mut operations)?;
            // Until its first schema is applied, the catalog of a new mirror lacks tables.
            self.cursor.is_complete = (self.has_schema || self.cursor.is_complete)
                && self.catalog.find_incomplete_table().is_none();
            if self.cursor != previous_cursor || !operations.is_empty() {
                slot.send(PlannedTransaction {
                    transaction: (self.cursor)
                        .advance_revision(self.encoder.dialect, operations)?,
                    cursor: self.cursor.clone(),
                    copied_row_count,
                });
            }
        }
        Ok(())
    }

    /// Takes the first blocks of `queued` that have one schema. Returns false if it has only created
    /// or altered some of their tables instead.
    fn add_first_blocks(
        &mut self,
        queued: &mut Vec<QueuedBlock>,
        operations: &mut Vec<Operation>,
    ) -> anyhow::Result<bool> {
        let Some(schema) = queued.first().map(|(block, _)| block.schema.clone()) else {
            return Ok(true);
        };
        let is_applied = self.has_schema && Arc::ptr_eq(&schema, &self.encoder.schema);
        if !is_applied
            && ((self.catalog).create_tables_ahead(&schema, MAX_TABLE_COUNT, operations)
                || self.catalog.alter_table_ahead(&schema, operations))
        {
            return Ok(false);
        }
        let count = (queued.iter())
            .take_while(|(block, _)| Arc::ptr_eq(&block.schema, &schema))
            .count();
        let mut blocks = Vec::from_iter(queued.drain(..count).map(|(block, _permit)| block));
        self.add_blocks(&mut blocks, operations)?;
        Ok(true)
    }

    /// `blocks` have one schema. Of several writes to a row, only the last reaches the database.
    fn add_blocks(
        &mut self,
        blocks: &mut [EncodedBlock],
        operations: &mut Vec<Operation>,
    ) -> anyhow::Result<()> {
        let schema = blocks[0].schema.clone();
        let is_new_schema = !self.has_schema || !Arc::ptr_eq(&schema, &self.encoder.schema);
        if is_new_schema {
            self.catalog.apply_schema(&schema, operations);
            (self.encoder.schema, self.has_schema) = (schema.clone(), true);
        }
        let mut tuples = BTreeMap::<TableId, Vec<Bytes>>::new();
        let mut writes = BTreeMap::<TableId, Vec<RowWrite>>::new();
        for block in blocks.iter_mut() {
            for (id, table_tuples) in block.history.drain(..).flatten() {
                tuples.entry(id).or_default().push(table_tuples.into());
            }
            if block.writes.is_none() {
                self.catalog.restart_copies();
            }
            (self.cursor.height, self.cursor.block) =
                (block.reference.height, Some(block.reference));
        }
        if is_new_schema || blocks.iter().any(|block| block.writes.is_none()) {
            (self.catalog).delete_old_rows(&self.conflicting_names, operations)?;
        }
        let newest_first = blocks.iter_mut().rev();
        for (id, table_writes) in newest_first
            .filter_map(|block| block.writes.take())
            .flatten()
        {
            writes.entry(id).or_default().extend(table_writes);
        }
        for layout in schema.iter_layouts() {
            if let Some(tuples) = tuples.remove(&layout.id) {
                let table = self.catalog.get_sql_table(layout);
                operations.push(Operation::Insert { table, tuples });
            }
            if let Some(mut writes) = writes.remove(&layout.id) {
                // The sort is stable, so the newest write of a row stays first.
                writes.sort_by(|left, right| left.id.cmp(&right.id));
                writes.dedup_by(|left, right| left.id == right.id);
                let table = self.catalog.get_sql_table(layout);
                let tuples = join_tuples(&writes);
                operations.push(Operation::DeleteRows {
                    table_name: table.name.clone(),
                    ids: Vec::from_iter(writes.into_iter().map(|write| write.id)),
                });
                operations.push(Operation::Insert { table, tuples });
            }
        }
        Ok(())
    }

    /// Returns the number of copied rows, and whether more can be copied at this height.
    async fn copy_tables(
        &mut self,
        operations: &mut Vec<Operation>,
    ) -> anyhow::Result<(usize, bool)> {
        let (deadline, height) = (Instant::now() + COPY_DURATION, self.cursor.height);
        let (mut row_count, mut table_count) = (0, 0);
        while let Some((id, start_hex)) = self.catalog.find_incomplete_table() {
            let TableId::Rows(contract, name) = &id else {
                anyhow::bail!("the catalog marks {id:?} as incomplete, but only rows are copied");
            };
            table_count += 1;
            if Instant::now() >= deadline || table_count > MAX_TABLE_COUNT {
                return Ok((row_count, true));
            }
            let (mut end_hex, mut pages) = (Some(start_hex.clone()), Vec::new());
            while let Some(cursor_hex) = &end_hex
                && (pages.is_empty() || Instant::now() < deadline)
            {
                let page = self
                    .source
                    .download_rows((*contract, name), cursor_hex, height);
                let Some(page) = page.await? else {
                    return Ok((row_count, false));
                };
                end_hex = page.next_cursor;
                row_count += page.rows.len();
                let changes = Vec::from_iter(page.rows.into_iter().map(|row| RowChange {
                    contract: *contract,
                    key_hex: row.key_hex.unwrap_or_default(),
                    value_hex: row.value_hex,
                }));
                let encoder = self.encoder.clone();
                pages.push(spawn_blocking(move || {
                    let writes = encoder.encode_changes(&changes, height)?.into_values();
                    anyhow::Ok(Vec::from_iter(
                        writes.flat_map(|writes| join_tuples(&writes)),
                    ))
                }));
            }
            let mut tuples = Vec::new();
            for page in pages {
                tuples.extend(page.await??);
            }
            let schema: &Schema = &self.encoder.schema;
            let (_, layout) = (schema.find_rows(contract, name))
                .with_context(|| format!("the schema lacks the incomplete table {id:?}"))?;
            let table = self.catalog.get_sql_table(layout);
            operations.extend([
                (self.catalog).delete_range(&id, &start_hex, end_hex.as_deref())?,
                Operation::Insert { table, tuples },
            ]);
            self.catalog.set_copied_key(&id, end_hex);
        }
        Ok((row_count, false))
    }
}

fn join_tuples(writes: &[RowWrite]) -> Vec<Bytes> {
    const ROWS_PER_CHUNK: usize = 1_024;
    let join_chunk = |writes: &[RowWrite]| {
        let tuples = writes.iter().filter_map(|write| write.tuple.as_deref());
        Bytes::from(Vec::from_iter(tuples).concat())
    };
    writes.chunks(ROWS_PER_CHUNK).map(join_chunk).collect()
}
