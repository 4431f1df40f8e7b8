//! PostgreSQL.

use std::pin::pin;
use std::time::Duration;

use anyhow::{Context, ensure};
use bytes::Bytes;
use futures::SinkExt;
use tokio::task::JoinSet;
use tokio::time::timeout;
use tokio_postgres::types::Type;
use tokio_postgres::{Client, Config, SimpleQueryMessage};
use tokio_postgres_rustls::MakeRustlsConnect;

use super::indexed_text::{LIMITS_QUERY, TextLimits};
use super::tls::create_tls_config;
use super::url::PostgresConfig;
use super::{GuardFailed, Operation, SqlTable, Transaction, join_names};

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
    SET LOCAL idle_in_transaction_session_timeout = '30s'";
/// A waiting `ALTER TABLE` holds up every later reader. It must outlast the default `deadlock_timeout`,
/// after which an autovacuum yields.
const LOCK_TIMEOUT_SETTING: &str = "SET LOCAL lock_timeout = '1200ms'";
/// Of two mirrors that start on an empty database, the second then finds the tables.
const CREATION_LOCK: &str = "SELECT pg_advisory_xact_lock(hashtext('meterchain_cursor'))";
/// The signature, no flags and no extension.
const COPY_HEADER: &[u8] = b"PGCOPY\n\xff\r\n\0\0\0\0\0\0\0\0\0";
const COPY_TRAILER: &[u8] = b"\xff\xff";

pub struct Connection {
    client: Client,
    /// As of the connection's start. A value that is too long for a later index fails it.
    text_limits: TextLimits,
    /// Dropping it closes the socket.
    _driver: JoinSet<Result<(), tokio_postgres::Error>>,
}

impl Connection {
    pub async fn open(config: &PostgresConfig) -> anyhow::Result<Self> {
        let tls = MakeRustlsConnect::new(create_tls_config(config)?);
        let mut result = Err(anyhow::anyhow!("expected a host"));
        // The library's timeout covers only the TCP handshake, so a hung server would hide the next.
        for host in &config.hosts {
            let limit = host.get_connect_timeout().copied().unwrap_or(Duration::MAX);
            let attempt = timeout(limit, Self::open_host(host, tls.clone())).await;
            result = attempt.context("the server does not answer").flatten();
            if result.is_ok() {
                break;
            }
        }
        result
    }

    async fn open_host(host: &Config, tls: MakeRustlsConnect) -> anyhow::Result<Self> {
        let (client, driver) = host.connect(tls).await.map_err(suggest_remedy)?;
        let encoding = driver.parameter("server_encoding").unwrap_or_default();
        ensure!(
            matches!(encoding, "UTF8" | "SQL_ASCII"),
            "the database has the encoding {encoding}, expected UTF8, which can hold any player's text"
        );
        let mut tasks = JoinSet::new();
        tasks.spawn(driver);
        let mut connection = Self {
            client,
            text_limits: TextLimits::default(),
            _driver: tasks,
        };
        connection.text_limits = TextLimits::parse(&connection.query_texts(LIMITS_QUERY).await?)?;
        Ok(connection)
    }

    pub async fn query_texts(&self, query: &str) -> anyhow::Result<Vec<String>> {
        let messages = self.client.simple_query(query).await?;
        let get_text = |message: &SimpleQueryMessage| match message {
            SimpleQueryMessage::Row(row) => row.get(0).map(str::to_owned),
            _ => None,
        };
        Ok(messages.iter().filter_map(get_text).collect())
    }

    pub async fn commit(
        &self,
        Transaction { guard, operations }: Transaction,
    ) -> anyhow::Result<()> {
        let client = &self.client;
        client.batch_execute(TRANSACTION_START).await?;
        match guard {
            Some(guard) => ensure!(client.execute_typed(&guard, &[]).await? == 1, GuardFailed),
            None => client.batch_execute(CREATION_LOCK).await?,
        }
        client.batch_execute(LOCK_TIMEOUT_SETTING).await?;
        for operation in operations {
            match operation {
                Operation::Execute(statement) => client.batch_execute(&statement).await?,
                Operation::DeleteRows { table_name, ids } => {
                    let statement = format!(r#"DELETE FROM "{table_name}" WHERE _id = ANY($1)"#);
                    let ids = Vec::from_iter(ids.iter().map(|id| &id[..]));
                    (client.execute_typed(&statement, &[(&ids, Type::BYTEA_ARRAY)])).await?;
                }
                Operation::Insert { table, mut tuples } => {
                    self.text_limits.shorten_tuples(&table, &mut tuples)?;
                    (self.copy_tuples(&table, tuples).await)
                        .with_context(|| format!("cannot insert into {}", table.name))?;
                }
            }
        }
        Ok(client.batch_execute("COMMIT").await?)
    }

    async fn copy_tuples(
        &self,
        table: &SqlTable,
        tuples: Vec<Bytes>,
    ) -> Result<(), tokio_postgres::Error> {
        let columns = join_names(&table.columns);
        let statement = format!(
            r#"COPY "{}" ({columns}) FROM STDIN (FORMAT binary)"#,
            table.name
        );
        let mut sink = pin!(self.client.copy_in(&statement).await?);
        let chunks = [COPY_HEADER.into()].into_iter().chain(tuples);
        for chunk in chunks.chain([COPY_TRAILER.into()]) {
            sink.feed(chunk).await?;
        }
        sink.finish().await.map(drop)
    }
}

fn suggest_remedy(error: tokio_postgres::Error) -> anyhow::Error {
    let error = anyhow::Error::from(error);
    match format!("{error:#}") {
        text if text.contains("TLS handshake") => error.context(
            "expected TLS with a trusted certificate for this host; name its authority in sslrootcert=FILE, or set sslmode=disable",
        ),
        text if text.contains("password missing") => error.context("expected a password in PGPASSWORD"),
        _ => error,
    }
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
