//! One PostgreSQL server: its connections, and whether it still runs a transaction that has not answered.

use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use tokio_postgres::error::SqlState;
use tokio_postgres::{Client, Config, SimpleQueryMessage};
use tokio_postgres_rustls::MakeRustlsConnect;

/// Its connection has failed, although the socket is open.
#[derive(Debug, thiserror::Error)]
#[error("the database has stopped running the mirror's transaction")]
pub struct TransactionLost;

pub struct Server {
    /// It has one host.
    pub config: Config,
    pub tls: MakeRustlsConnect,
}

pub struct Backend {
    pub client: Client,
    response_timeout: Duration,
    /// Dropping it closes the socket.
    _driver: JoinSet<Result<(), tokio_postgres::Error>>,
}

impl Server {
    pub async fn connect(&self) -> anyhow::Result<Backend> {
        // The library's timeout covers only the TCP handshake, so a hung server would hide the next.
        let limit = (self.config.get_connect_timeout().copied()).unwrap_or(Duration::MAX);
        let attempt = timeout(limit, self.config.connect(self.tls.clone())).await;
        let (client, driver) =
            (attempt.context("the server does not answer")?).map_err(suggest_remedy)?;
        let encoding = driver.parameter("server_encoding").unwrap_or_default();
        ensure!(
            matches!(encoding, "UTF8" | "SQL_ASCII"),
            "the database has the encoding {encoding}, expected UTF8, which can hold any player's text"
        );
        let mut tasks = JoinSet::new();
        tasks.spawn(driver);
        Ok(Backend {
            client,
            response_timeout: self.get_response_timeout(),
            _driver: tasks,
        })
    }

    fn get_response_timeout(&self) -> Duration {
        (self.config.get_tcp_user_timeout().copied()).unwrap_or(Duration::MAX)
    }

    /// Returns once a new connection does not confirm that `transaction_id` is in progress. A statement
    /// may take any time, and the kernel of a frozen server still acknowledges keepalives.
    pub async fn wait_for_loss(&self, transaction_id: u64) -> anyhow::Error {
        let start_time = Instant::now();
        loop {
            sleep(self.get_response_timeout()).await;
            let query = format!("SELECT txid_status({transaction_id})");
            match async { self.connect().await?.query_texts(&query).await }.await {
                Ok(statuses) if statuses == ["in progress"] => {}
                Ok(_) => return TransactionLost.into(),
                // A full server has answered.
                Err(error) if get_sql_state(&error) == Some(&SqlState::TOO_MANY_CONNECTIONS) => {}
                Err(error) => return error.context(TransactionLost),
            }
            let seconds = start_time.elapsed().as_secs();
            tracing::warn!("the database has been running one transaction for {seconds} s");
        }
    }
}

impl Backend {
    /// Returns the first column of each row of `query`, which must be short.
    pub async fn query_texts(&self, query: &str) -> anyhow::Result<Vec<String>> {
        let response = timeout(self.response_timeout, self.client.simple_query(query)).await;
        let messages = response.context("the database does not answer")??;
        let get_text = |message: &SimpleQueryMessage| match message {
            SimpleQueryMessage::Row(row) => row.get(0).map(str::to_owned),
            _ => None,
        };
        Ok(messages.iter().filter_map(get_text).collect())
    }
}

pub fn get_sql_state(error: &anyhow::Error) -> Option<&SqlState> {
    error.downcast_ref::<tokio_postgres::Error>()?.code()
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
