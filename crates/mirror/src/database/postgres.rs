//! PostgreSQL.

use std::collections::BTreeSet;
use std::pin::pin;
use std::time::Duration;

use anyhow::{Context, ensure};
use bytes::Bytes;
use futures::SinkExt;
use tokio::time::sleep;
use tokio_postgres::error::SqlState;
use tokio_postgres::types::Type;
use tokio_postgres_rustls::MakeRustlsConnect;

use super::indexed_text::{LIMITS_QUERY, REDUCTIONS, Reduction, TextLimits};
use super::server::{Backend, Server, get_sql_state};
use super::tls::create_tls_config;
use super::url::PostgresConfig;
use super::{GuardFailed, InsertFailed, Operation, SqlTable, Transaction, join_names};
use crate::cells::take_cells;

pub const NAMES_QUERY: &str = "
    WITH schema AS (SELECT oid FROM pg_namespace WHERE nspname = current_schema())
    SELECT relname::text FROM pg_class WHERE relnamespace IN (TABLE schema)
    UNION SELECT typname::text FROM pg_type WHERE typnamespace IN (TABLE schema)";
/// Every deletion is by the primary key, whatever the statistics of a growing table say. The other
/// settings unlock the cursor if this connection is cut off, which by default takes two hours.
const TRANSACTION_START: &str = "
    BEGIN ISOLATION LEVEL READ COMMITTED;
    SET LOCAL enable_seqscan = off;
    SET LOCAL enable_bitmapscan = off;
    SET LOCAL jit = off;
    SET LOCAL plan_cache_mode = force_generic_plan;
    SET LOCAL tcp_keepalives_idle = 15;
    SET LOCAL tcp_keepalives_interval = 5;
    SET LOCAL tcp_keepalives_count = 3;
    SET LOCAL idle_in_transaction_session_timeout = '30s';
    SELECT txid_current()";
/// A waiting `ALTER TABLE` holds up every later reader. It must outlast the default `deadlock_timeout`,
/// after which an autovacuum yields.
const FIRST_LOCK_TIMEOUT_MS: i32 = 1_200;
/// If long queries always overlap, only a timeout that outlasts them gets the lock.
const LOCK_TIMEOUT_FACTOR: i32 = 4;
const LOCK_POLL_INTERVAL: Duration = Duration::from_millis(250);
/// Of two mirrors that start on an empty database, the second then finds the tables.
const CREATION_LOCK: &str = "SELECT pg_advisory_xact_lock(hashtext('meterchain_cursor'))";
/// The signature, no flags and no extension.
const COPY_HEADER: &[u8] = b"PGCOPY\n\xff\r\n\0\0\0\0\0\0\0\0\0";
const COPY_TRAILER: &[u8] = b"\xff\xff";

pub struct Connection {
    server: Server,
    backend: Backend,
    /// As of the connection's start, or of the last tuple that an index has refused.
    text_limits: TextLimits,
}

/// What the earlier attempts of a transaction have shown.
#[derive(Clone, Copy)]
struct Attempt {
    lock_timeout_ms: i32,
    has_refused_tuple: bool,
}

impl Connection {
    pub async fn open(config: &PostgresConfig) -> anyhow::Result<Self> {
        let tls = MakeRustlsConnect::new(create_tls_config(config)?);
        let mut result = Err(anyhow::anyhow!("expected a host"));
        for host in &config.hosts {
            let (config, tls) = (host.clone(), tls.clone());
            result = Self::open_host(Server { config, tls }).await;
            if result.is_ok() {
                break;
            }
        }
        result
    }

    async fn open_host(server: Server) -> anyhow::Result<Self> {
        let backend = server.connect().await?;
        let text_limits = TextLimits::parse(&backend.query_texts(LIMITS_QUERY).await?)?;
        Ok(Self {
            server,
            backend,
            text_limits,
        })
    }

    pub async fn query_texts(&self, query: &str) -> anyhow::Result<Vec<String>> {
        self.backend.query_texts(query).await
    }

    pub async fn commit(&mut self, transaction: Transaction) -> anyhow::Result<()> {
        let mut attempt = Attempt {
            lock_timeout_ms: FIRST_LOCK_TIMEOUT_MS,
            has_refused_tuple: false,
        };
        let altered_names = BTreeSet::from_iter(transaction.list_altered_names());
        loop {
            let holders = self.list_lock_holders(&altered_names).await?;
            let transaction_id = self
                .query_texts(TRANSACTION_START)
                .await?
                .concat()
                .parse()?;
            let result = tokio::select! {
                result = self.run_transaction(&transaction, attempt) => result,
                error = self.server.wait_for_loss(transaction_id) => return Err(error),
            };
            let Err(error) = result else {
                return Ok(());
            };
            match get_sql_state(&error) {
                Some(&SqlState::LOCK_NOT_AVAILABLE) if !altered_names.is_empty() => {
                    self.query_texts("ROLLBACK").await?;
                    tracing::warn!("waiting for queries to end, to alter {altered_names:?}");
                    // Outside the lock's queue, so that the wait for a long query holds up no reader.
                    while !holders.is_disjoint(&self.list_lock_holders(&altered_names).await?) {
                        sleep(LOCK_POLL_INTERVAL).await;
                    }
                    attempt.lock_timeout_ms =
                        attempt.lock_timeout_ms.saturating_mul(LOCK_TIMEOUT_FACTOR);
                }
                Some(&SqlState::PROGRAM_LIMIT_EXCEEDED | &SqlState::UNIQUE_VIOLATION)
                    if !attempt.has_refused_tuple =>
                {
                    self.query_texts("ROLLBACK").await?;
                    self.text_limits = TextLimits::parse(&self.query_texts(LIMITS_QUERY).await?)?;
                    attempt.has_refused_tuple = true;
                }
                _ => return Err(error),
            }
        }
    }

    /// Returns the ids of the transactions that have locked one of the tables `names`.
    async fn list_lock_holders(&self, names: &BTreeSet<&str>) -> anyhow::Result<BTreeSet<String>> {
        if names.is_empty() {
            return Ok(BTreeSet::new());
        }
        let tables = Vec::from_iter(names.iter().map(|name| format!(r#"'"{name}"'::regclass"#)));
        let query = format!(
            "SELECT virtualtransaction FROM pg_locks JOIN pg_database ON oid = database
            WHERE datname = current_database() AND granted AND relation IN ({})",
            tables.join(", ")
        );
        Ok(BTreeSet::from_iter(self.query_texts(&query).await?))
    }

    /// Runs and commits `transaction`, which has begun.
    async fn run_transaction(
        &self,
        Transaction { guard, operations }: &Transaction,
        attempt: Attempt,
    ) -> anyhow::Result<()> {
        let client = &self.backend.client;
        match guard {
            Some(guard) => ensure!(client.execute_typed(guard, &[]).await? == 1, GuardFailed),
            None => client.batch_execute(CREATION_LOCK).await?,
        }
        let setting = format!("SET LOCAL lock_timeout = {}", attempt.lock_timeout_ms);
        client.batch_execute(&setting).await?;
        for operation in operations {
            match operation {
                Operation::Execute(statement) | Operation::AlterTable { statement, .. } => {
                    client.batch_execute(statement).await?
                }
                Operation::DeleteRows { table_name, ids } => {
                    let statement = format!(r#"DELETE FROM "{table_name}" WHERE _id = ANY($1)"#);
                    let ids = Vec::from_iter(ids.iter().map(|id| &id[..]));
                    (client.execute_typed(&statement, &[(&ids, Type::BYTEA_ARRAY)])).await?;
                }
                Operation::Insert { table, tuples } => match attempt.has_refused_tuple {
                    true => self.copy_with_reductions(table, tuples).await,
                    false => self.copy_tuples(table, tuples, None).await,
                }
                .with_context(|| InsertFailed(table.name.clone()))?,
            }
        }
        Ok(client.batch_execute("COMMIT").await?)
    }

    /// Finds the tuples that are too long for an index by bisection, and shortens only those.
    async fn copy_with_reductions(&self, table: &SqlTable, chunks: &[Bytes]) -> anyhow::Result<()> {
        let (client, mut tuples) = (&self.backend.client, Vec::new());
        for chunk in chunks {
            let mut input = &chunk[..];
            while !input.is_empty() {
                let start = chunk.len() - input.len();
                take_cells(&mut input).for_each(drop);
                tuples.push(chunk.slice(start..chunk.len() - input.len()));
            }
        }
        let mut parts = vec![(&tuples[..], 0)];
        while let Some((part, index)) = parts.pop() {
            client.batch_execute("SAVEPOINT part").await?;
            let Err(error) = self.copy_tuples(table, part, REDUCTIONS[index]).await else {
                client.batch_execute("RELEASE part").await?;
                continue;
            };
            if get_sql_state(&error) != Some(&SqlState::PROGRAM_LIMIT_EXCEEDED)
                || index + 1 == REDUCTIONS.len()
            {
                return Err(error);
            }
            (client.batch_execute("ROLLBACK TO part; RELEASE part")).await?;
            match part.split_at(part.len() / 2) {
                ([], _) => parts.push((part, index + 1)),
                (first, second) => parts.extend([(second, 0), (first, 0)]),
            }
        }
        Ok(())
    }

    async fn copy_tuples(
        &self,
        table: &SqlTable,
        tuples: &[Bytes],
        reduction: Option<Reduction>,
    ) -> anyhow::Result<()> {
        let mut tuples = tuples.to_vec();
        (self.text_limits).shorten_tuples(table, &mut tuples, reduction)?;
        let columns = join_names(&table.columns);
        let statement = format!(
            r#"COPY "{}" ({columns}) FROM STDIN (FORMAT binary)"#,
            table.name
        );
        let mut sink = pin!(self.backend.client.copy_in(&statement).await?);
        let chunks = [COPY_HEADER.into()].into_iter().chain(tuples);
        for chunk in chunks.chain([COPY_TRAILER.into()]) {
            sink.feed(chunk).await?;
        }
        Ok(sink.finish().await.map(drop)?)
    }
}

/// Returns the table that has refused a row because of another. A deferred constraint does so at the commit.
pub fn find_conflicting_table(error: &anyhow::Error) -> Option<&str> {
    let cause = error
        .downcast_ref::<tokio_postgres::Error>()?
        .as_db_error()?;
    let codes = [SqlState::UNIQUE_VIOLATION, SqlState::EXCLUSION_VIOLATION];
    cause.table().filter(|_| codes.contains(cause.code()))
}

/// True if the SQLSTATE names a state of the server that can pass.
pub fn is_busy(error: &tokio_postgres::Error) -> bool {
    const CODE_PREFIXES: [&str; 9] = [
        "08",    // Connection exceptions
        "25",    // A read-only standby, or the timeout of an idle transaction
        "40",    // Deadlocks
        "53",    // Insufficient resources
        "54000", // A value that is too long for a user's index
        "55P03", // A lock's timeout
        "57",    // Shutdowns, starts and cancelled statements
        "58",    // I/O errors
        "42P07", // A name that was taken since the catalog was read
    ];
    (error.code()).is_some_and(|state| {
        CODE_PREFIXES
            .iter()
            .any(|prefix| state.code().starts_with(prefix))
    })
}
