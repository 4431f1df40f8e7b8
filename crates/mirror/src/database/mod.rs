//! The statements that a mirror runs, on either database.

mod indexed_text;
mod postgres;
mod server;
mod sqlite;
mod tls;
mod url;

use std::collections::BTreeSet;

use anyhow::Context;
use bytes::Bytes;
use serde_json::Value;
use tokio::task::block_in_place;

pub use self::url::DatabaseUrl;
use self::url::Location;
use crate::cells::{Dialect, SqlType, TupleWriter};

/// A table and some of its columns. No name needs an escape within double quotes.
pub struct SqlTable {
    pub name: String,
    pub columns: Vec<(String, SqlType)>,
}

impl SqlTable {
    pub fn from_static(name: &str, columns: &[(&str, SqlType)]) -> Self {
        let columns = (columns.iter()).map(|(name, sql_type)| ((*name).to_owned(), *sql_type));
        Self {
            name: name.to_owned(),
            columns: columns.collect(),
        }
    }

    /// Returns the statement that creates it. The primary key `key_name` is the leading columns.
    pub fn create(&self, dialect: Dialect, key_column_count: usize, key_name: &str) -> Operation {
        let define = |(name, sql_type): &(String, SqlType)| {
            format!(r#""{name}" {}"#, dialect.get_type_name(*sql_type))
        };
        Operation::Execute(format!(
            r#"CREATE TABLE "{}" ({}, CONSTRAINT "{key_name}" PRIMARY KEY ({})){}"#,
            self.name,
            Vec::from_iter(self.columns.iter().map(define)).join(", "),
            join_names(&self.columns[..key_column_count]),
            if dialect == Dialect::Sqlite {
                " WITHOUT ROWID"
            } else {
                ""
            }
        ))
    }

    /// Returns the operation that inserts `rows`, which have a member for each column.
    pub fn insert_objects(self, dialect: Dialect, rows: &[Value]) -> anyhow::Result<Operation> {
        let mut tuples = Vec::new();
        for row in rows {
            let mut writer = TupleWriter::new(dialect, &mut tuples);
            for (name, sql_type) in &self.columns {
                writer.append_value(name, *sql_type, &row[name])?;
            }
            writer.finish();
        }
        Ok(Operation::Insert {
            table: self,
            tuples: vec![tuples.into()],
        })
    }
}

fn join_names(columns: &[(String, SqlType)]) -> String {
    Vec::from_iter(columns.iter().map(|(name, _)| format!(r#""{name}""#))).join(", ")
}

pub enum Operation {
    Execute(String),
    /// A statement that waits for all readers of its table.
    AlterTable {
        table_name: String,
        statement: String,
    },
    /// Deletes the rows with these values of `_id`.
    DeleteRows {
        table_name: String,
        ids: Vec<Bytes>,
    },
    /// Each element of `tuples` has whole tuples.
    Insert {
        table: SqlTable,
        tuples: Vec<Bytes>,
    },
}

pub struct Transaction {
    /// It runs first, and must affect one row. Only the transaction that creates a mirror has none.
    pub guard: Option<String>,
    pub operations: Vec<Operation>,
}

impl Transaction {
    fn list_altered_names(&self) -> impl Iterator<Item = &str> {
        (self.operations.iter()).filter_map(|operation| match operation {
            Operation::AlterTable { table_name, .. } => Some(table_name.as_str()),
            _ => None,
        })
    }
}

#[derive(Debug, thiserror::Error)]
#[error("another mirror writes to this database")]
pub struct GuardFailed;

/// The context of an error, with the name of the table.
#[derive(Debug, thiserror::Error)]
#[error("cannot insert into {0}")]
struct InsertFailed(String);

/// A connection. After a failure it must be dropped, which ends its transaction.
pub enum Database {
    Postgres(Box<postgres::Connection>),
    Sqlite(sqlite::Connection),
}

impl Database {
    pub async fn connect(url: &DatabaseUrl) -> anyhow::Result<Self> {
        match &url.0 {
            Location::Postgres(config) => (postgres::Connection::open(config).await)
                .map(|connection| Self::Postgres(connection.into())),
            Location::Sqlite(path) => {
                block_in_place(|| sqlite::Connection::open(path)).map(Self::Sqlite)
            }
        }
        .with_context(|| format!("cannot open {url}"))
    }

    pub fn get_dialect(&self) -> Dialect {
        match self {
            Self::Postgres(_) => Dialect::Postgres,
            Self::Sqlite(_) => Dialect::Sqlite,
        }
    }

    /// Returns the one text column of each row of `query`.
    pub async fn query_texts(&self, query: &str) -> anyhow::Result<Vec<String>> {
        match self {
            Self::Postgres(connection) => connection.query_texts(query).await,
            Self::Sqlite(connection) => block_in_place(|| connection.query_texts(query)),
        }
    }

    /// Returns the names that a new table or index cannot have.
    pub async fn list_names(&self) -> anyhow::Result<BTreeSet<String>> {
        let query = match self {
            Self::Postgres(_) => postgres::NAMES_QUERY,
            Self::Sqlite(_) => sqlite::NAMES_QUERY,
        };
        Ok(BTreeSet::from_iter(self.query_texts(query).await?))
    }

    pub async fn commit(&mut self, transaction: Transaction) -> anyhow::Result<()> {
        match self {
            Self::Postgres(connection) => connection.commit(transaction).await,
            Self::Sqlite(connection) => block_in_place(|| connection.commit(transaction)),
        }
    }

    /// Returns whether the database has refused a request for a reason that can pass.
    pub fn is_busy(error: &anyhow::Error) -> bool {
        error.downcast_ref().is_some_and(postgres::is_busy)
            || error.downcast_ref().is_some_and(sqlite::is_busy)
    }

    /// Returns the table in which a row conflicts with another under a user's index.
    pub fn find_conflicting_table(error: &anyhow::Error) -> Option<&str> {
        postgres::find_conflicting_table(error).or_else(|| sqlite::find_conflicting_table(error))
    }

    /// Returns whether the connection has failed without an answer of the database.
    pub fn is_unreachable(error: &anyhow::Error) -> bool {
        (error.downcast_ref()).is_some_and(|error: &tokio_postgres::Error| error.code().is_none())
            || error.is::<tokio::time::error::Elapsed>()
            || error.is::<server::TransactionLost>()
    }
}
