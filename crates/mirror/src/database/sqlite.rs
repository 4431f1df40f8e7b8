//! SQLite. Every call blocks.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, ensure};
use rusqlite::types::ValueRef;
use rusqlite::{ErrorCode, TransactionBehavior};

use super::{GuardFailed, InsertFailed, Operation, SqlTable, Transaction, join_names};
use crate::cells::{SqlType, take_cells};

pub const NAMES_QUERY: &str = "SELECT lower(name) FROM sqlite_schema";
const BUSY_TIMEOUT: Duration = Duration::from_secs(10);
/// Readers do not block the mirror. A power loss can undo the last transactions, each with its cursor.
const SETTINGS: &str =
    "PRAGMA journal_mode = WAL; PRAGMA synchronous = NORMAL; PRAGMA cache_size = -65536";

pub struct Connection(rusqlite::Connection);

impl Connection {
    pub fn open(path: &Path) -> anyhow::Result<Self> {
        let connection = rusqlite::Connection::open(path)?;
        connection.busy_timeout(BUSY_TIMEOUT)?;
        connection.execute_batch(SETTINGS)?;
        Ok(Self(connection))
    }

    pub fn query_texts(&self, query: &str) -> anyhow::Result<Vec<String>> {
        let mut statement = self.0.prepare(query)?;
        let rows = statement.query_map([], |row| row.get(0))?;
        Ok(rows.collect::<Result<_, _>>()?)
    }

    pub fn commit(&mut self, Transaction { guard, operations }: Transaction) -> anyhow::Result<()> {
        let transaction = (self.0).transaction_with_behavior(TransactionBehavior::Immediate)?;
        if let Some(guard) = guard {
            ensure!(transaction.execute(&guard, [])? == 1, GuardFailed);
        }
        for operation in operations {
            match operation {
                Operation::Execute(statement) | Operation::AlterTable { statement, .. } => {
                    transaction.execute_batch(&statement)?
                }
                Operation::DeleteRows { table_name, ids } => {
                    let statement = format!(r#"DELETE FROM "{table_name}" WHERE _id = ?"#);
                    let mut statement = transaction.prepare(&statement)?;
                    for id in ids {
                        statement.execute([&id[..]])?;
                    }
                }
                Operation::Insert { table, tuples } => insert_tuples(&transaction, &table, &tuples)
                    .with_context(|| InsertFailed(table.name.clone()))?,
            }
        }
        Ok(transaction.commit()?)
    }
}

fn insert_tuples(
    connection: &rusqlite::Connection,
    table: &SqlTable,
    chunks: &[bytes::Bytes],
) -> anyhow::Result<()> {
    let mut statement = connection.prepare(&format!(
        r#"INSERT INTO "{}" ({}) VALUES ({})"#,
        table.name,
        join_names(&table.columns),
        vec!["?"; table.columns.len()].join(", ")
    ))?;
    for mut chunk in chunks.iter().map(|chunk| &chunk[..]) {
        while !chunk.is_empty() {
            for (index, cell) in take_cells(&mut chunk).enumerate() {
                let value = cell.map_or(Ok(ValueRef::Null), |cell| {
                    decode_cell(table.columns[index].1, cell)
                })?;
                statement.raw_bind_parameter(index + 1, value)?;
            }
            statement.raw_execute()?;
        }
    }
    Ok(())
}

fn decode_cell(sql_type: SqlType, cell: &[u8]) -> anyhow::Result<ValueRef<'_>> {
    Ok(match sql_type {
        SqlType::Boolean => ValueRef::Integer(cell[0].into()),
        SqlType::Integer => ValueRef::Integer(i64::from_be_bytes(cell.try_into()?)),
        SqlType::WideInteger => {
            (str::from_utf8(cell)?.parse()).map_or(ValueRef::Text(cell), ValueRef::Integer)
        }
        SqlType::Time | SqlType::Text | SqlType::Json => ValueRef::Text(cell),
        SqlType::Bytes => ValueRef::Blob(cell),
    })
}

/// Returns the table whose unique index has refused a row.
pub fn find_conflicting_table(error: &anyhow::Error) -> Option<&str> {
    let cause = error.downcast_ref::<rusqlite::Error>()?.sqlite_error()?;
    let InsertFailed(name) = error.downcast_ref()?;
    (cause.extended_code.get() == rusqlite::ffi::SQLITE_CONSTRAINT_UNIQUE).then_some(name)
}

/// A name can have been taken since the catalog was read.
pub fn is_busy(error: &rusqlite::Error) -> bool {
    matches!(
        error.sqlite_error_code(),
        Some(ErrorCode::DatabaseBusy | ErrorCode::DiskFull)
    ) || error.to_string().contains("already exists")
}
