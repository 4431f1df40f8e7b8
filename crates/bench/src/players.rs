//! The players' WebSockets.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use anyhow::{bail, ensure};
use meterchain_client::{Client, NodeClient, ReceiptSummary, TransactionResult};
use meterchain_crypto::{SecretKey, derive_devnet_key};
use meterchain_types::{Name, SignedTransaction};
use serde_json::Value;
use tokio::sync::{Semaphore, mpsc, oneshot};
use tokio::task::JoinSet;

use crate::feeds::{DeliverySamples, follow_finality};
use crate::player_connection::{Connection, Player, Shared, Submission};
use crate::rows::{RowTemplate, read_row_value};
use crate::targets::{Rotation, Targets};

/// The most subscriptions that a node accepts on one connection.
const MAX_SUBSCRIPTION_COUNT: usize = 64;
/// About this many connections have their last rows compared with reads.
const CHECKED_CONNECTION_COUNT: usize = 200;
/// How many connections are opened at a time before a run. Reconnections have no limit.
const OPENING_CONCURRENCY: usize = 256;
const OPENING_TIMEOUT: Duration = Duration::from_secs(60);
/// How long after the last receipt a feed may still deliver its event.
const DELIVERY_TIMEOUT: Duration = Duration::from_secs(5);
const DELIVERY_POLL_INTERVAL: Duration = Duration::from_millis(50);

/// How players connect.
#[derive(Clone, Default)]
pub struct PlayerConfig {
    /// The number of WebSockets. The accounts take them in turn.
    pub connection_count: usize,
    /// Whether each account follows the events that have its name as a topic.
    pub has_feeds: bool,
    /// The rows that each connection follows, for its first account.
    pub rows: Vec<RowTemplate>,
    /// Further nodes whose first report of a block starts the clock of its deliveries.
    pub finality_nodes: Vec<NodeClient>,
}

pub(crate) struct PlayerSamples {
    pub feed: Option<DeliverySamples>,
    pub rows: Option<DeliverySamples>,
    pub reconnection_count: u64,
}

pub(crate) struct Players {
    shared: Arc<Shared>,
    has_feeds: bool,
    queues: HashMap<Name, mpsc::UnboundedSender<Submission>>,
    _connections: JoinSet<()>,
}

impl Players {
    /// Returns once every connection of `accounts` is open.
    pub async fn connect(
        config: PlayerConfig,
        accounts: &[Name],
        key_seeds: &BTreeMap<Name, [u8; 32]>,
        targets: Arc<Targets>,
        resend_timeout: Option<Duration>,
    ) -> anyhow::Result<Self> {
        let count = config.connection_count.min(accounts.len());
        let max_feed_count = MAX_SUBSCRIPTION_COUNT
            .saturating_sub(config.rows.len())
            .max(1);
        ensure!(
            !config.has_feeds || accounts.len() <= count * max_feed_count,
            "the feeds of {} accounts need at least {} connections, got {count}",
            accounts.len(),
            accounts.len().div_ceil(max_feed_count)
        );
        let shared = Arc::new(Shared {
            targets,
            rotation: Rotation::default(),
            resend_timeout,
            feeds: Arc::default(),
            row_templates: config.rows,
            rows: Default::default(),
            reconnection_count: 0.into(),
            subscription_error: Default::default(),
        });
        let (mut queues, mut connections) = (HashMap::new(), JoinSet::new());
        let openings = Arc::new(Semaphore::new(OPENING_CONCURRENCY));
        let open_all = async {
            for index in 0..count {
                let (queue, submissions) = mpsc::unbounded_channel();
                let names = accounts[index..].iter().step_by(count).copied();
                queues.extend(names.clone().map(|name| (name, queue.clone())));
                let account = accounts[index];
                let key = match key_seeds.get(&account) {
                    Some(seed) => SecretKey::from_seed(*seed),
                    None => derive_devnet_key(account.as_str()),
                };
                // The busiest accounts are the first.
                let is_checked = index < CHECKED_CONNECTION_COUNT;
                let connection = Connection::new(
                    shared.clone(),
                    submissions,
                    Player {
                        account,
                        key,
                        is_checked,
                    },
                    names.filter(|_| config.has_feeds),
                );
                connections.spawn(connection.run(openings.clone().acquire_owned().await?));
            }
            (openings.acquire_many(OPENING_CONCURRENCY as u32).await).map(drop)
        };
        ensure!(
            tokio::time::timeout(OPENING_TIMEOUT, open_all)
                .await
                .is_ok(),
            "opened only {} of {count} WebSockets in {OPENING_TIMEOUT:?}; check the nodes' logs and the open-file limit",
            connections.len() + openings.available_permits() - OPENING_CONCURRENCY
        );
        for node in config.finality_nodes {
            connections.spawn(follow_finality(node, shared.feeds.clone()));
        }
        Ok(Self {
            shared,
            has_feeds: config.has_feeds,
            queues,
            _connections: connections,
        })
    }

    /// Sends `transaction` on its sender's connection. Returns `None` if that ends before a result.
    pub async fn submit_transaction(
        &self,
        transaction: &SignedTransaction,
    ) -> Option<TransactionResult<ReceiptSummary>> {
        let (reply, result) = oneshot::channel();
        let queue = &self.queues[&transaction.sender];
        queue.send(Box::new((transaction.clone(), reply))).ok()?;
        result.await.ok()
    }

    /// Waits for the deliveries that the last receipts have announced.
    pub async fn collect_samples(&self, client: &Client) -> anyhow::Result<PlayerSamples> {
        if let Some(message) = self.shared.subscription_error.get() {
            bail!("a node refuses a subscription: {message}");
        }
        let deadline = Instant::now() + DELIVERY_TIMEOUT;
        let get_samples = || self.shared.feeds.lock().get_samples();
        let mut outdated_paths =
            Vec::from_iter(self.shared.rows.lock().latest_values.keys().cloned());
        loop {
            outdated_paths = self.select_outdated_rows(client, outdated_paths).await;
            if get_samples().gap_count == 0 && outdated_paths.is_empty()
                || Instant::now() >= deadline
            {
                break;
            }
            tokio::time::sleep(DELIVERY_POLL_INTERVAL).await;
        }
        let mut rows = self.shared.rows.lock().samples.clone();
        rows.gap_count += outdated_paths.len() as u64;
        Ok(PlayerSamples {
            feed: self.has_feeds.then(get_samples),
            rows: (!self.shared.row_templates.is_empty()).then_some(rows),
            reconnection_count: self.shared.reconnection_count.load(Ordering::Relaxed),
        })
    }

    /// Returns those of `paths` whose subscription has another value than a read.
    async fn select_outdated_rows(&self, client: &Client, paths: Vec<String>) -> Vec<String> {
        let get_value = |path: &str| -> Option<Value> {
            serde_json::from_str(
                self.shared
                    .rows
                    .lock()
                    .latest_values
                    .get(path)?
                    .as_ref()?
                    .get(),
            )
            .ok()
        };
        let check_row = async |path: String| {
            let (earlier_value, expected) =
                (get_value(&path), read_row_value(client, &path).await?);
            // Another generator's load can change the row during the read.
            (expected != earlier_value && expected != get_value(&path)).then_some(path)
        };
        let results = futures::future::join_all(paths.into_iter().map(check_row)).await;
        results.into_iter().flatten().collect()
    }
}

#[cfg(test)]
mod tests {
    use axum::Router;
    use axum::http::StatusCode;
    use meterchain_client::Protocol;

    use super::*;
    use crate::mock_node::start_mock_node;
    use crate::player_connection::RECONNECT_DELAY;

    #[tokio::test]
    async fn pause_grows_after_each_failed_handshake() {
        let (sender, mut handshakes) = mpsc::unbounded_channel();
        let router = Router::new().fallback(async move || {
            sender.send(()).unwrap();
            StatusCode::SERVICE_UNAVAILABLE
        });
        let node = start_mock_node(router).await;
        let (targets, _probes) = Targets::start(&[node], &[], Protocol::Http1);
        let config = PlayerConfig {
            connection_count: 1,
            ..PlayerConfig::default()
        };
        let (start_time, key_seeds) = (Instant::now(), BTreeMap::new());
        let count_handshakes = async {
            for _ in 0..7 {
                handshakes.recv().await;
            }
        };
        tokio::select! {
            _ = Players::connect(config, &[Name::OPERATOR], &key_seeds, targets, None) => panic!("expected more handshakes"),
            () = count_handshakes => assert!(start_time.elapsed() >= 30 * RECONNECT_DELAY),
        }
    }
}
