//! The players' WebSockets. Each stays with one node until that fails, as a game's client does.

use std::collections::{BTreeMap, HashMap};
use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::ensure;
use futures::future::OptionFuture;
use meterchain_client::{ClientError, ReceiptSummary, Socket, TransactionResult};
use meterchain_models::{ClientMessage, SubscribeRequest, SubscriptionPosition};
use meterchain_types::{Name, SignedTransaction, TransactionId};
use parking_lot::Mutex;
use serde::Deserialize;
use tokio::sync::{Semaphore, mpsc, oneshot};
use tokio::task::JoinSet;

use crate::feeds::{FeedRecorder, FeedReport};
use crate::liveness::Liveness;
use crate::targets::{Rotation, Targets};

/// The most subscriptions that a node accepts on one connection.
const MAX_FEEDS_PER_CONNECTION: usize = 64;
/// How many connections are opened at a time before a run. Reconnections have no limit.
const OPENING_CONCURRENCY: usize = 256;
const OPENING_TIMEOUT: Duration = Duration::from_secs(60);
/// The mean pause after the first connection that fails or ends early. Each further one doubles it.
const RECONNECT_DELAY: Duration = Duration::from_millis(100);
const MAX_RECONNECT_DELAY: Duration = Duration::from_secs(3);
/// A connection that has lasted this long is replaced at once.
const MIN_STABLE_DURATION: Duration = Duration::from_secs(5);

/// How players connect.
#[derive(Clone, Copy)]
pub struct PlayerConfig {
    /// The number of WebSockets. The accounts take them in turn.
    pub connection_count: usize,
    /// Whether each account follows the events that have its name as a topic.
    pub has_feeds: bool,
}

type Reply = oneshot::Sender<TransactionResult<ReceiptSummary>>;

/// The parts of a node's messages that a run needs.
#[derive(Deserialize)]
#[serde(tag = "type", rename_all = "snake_case")]
enum NodeMessage {
    Result(Box<TransactionResult<ReceiptSummary>>),
    Status {
        age_ms: u64,
        is_connected: bool,
        subscriptions: Vec<SubscriptionPosition>,
    },
    Subscribed(SubscriptionPosition),
    Block {
        subscription: u32,
        block: FeedBlock,
    },
    Unsubscribed,
    Closing,
}

#[derive(Deserialize)]
struct FeedBlock {
    height: u64,
}

/// What the connections share.
struct Shared {
    targets: Arc<Targets>,
    rotation: Rotation,
    resend_timeout: Option<Duration>,
    feeds: Mutex<FeedRecorder>,
}

pub(crate) struct Players {
    shared: Arc<Shared>,
    has_feeds: bool,
    queues: BTreeMap<Name, mpsc::UnboundedSender<(SignedTransaction, Reply)>>,
    _connections: JoinSet<()>,
}

impl Players {
    /// Returns once every connection of `accounts` is open.
    pub async fn connect(
        config: PlayerConfig,
        accounts: &[Name],
        targets: Arc<Targets>,
        resend_timeout: Option<Duration>,
    ) -> anyhow::Result<Self> {
        let count = config.connection_count.min(accounts.len());
        ensure!(
            !config.has_feeds || accounts.len() <= count * MAX_FEEDS_PER_CONNECTION,
            "the feeds of {} accounts need at least {} connections, got {count}",
            accounts.len(),
            accounts.len().div_ceil(MAX_FEEDS_PER_CONNECTION)
        );
        let shared = Arc::new(Shared {
            targets,
            rotation: Rotation::default(),
            resend_timeout,
            feeds: Mutex::default(),
        });
        let (mut queues, mut connections) = (BTreeMap::new(), JoinSet::new());
        let openings = Arc::new(Semaphore::new(OPENING_CONCURRENCY));
        let open_all = async {
            for index in 0..count {
                let (queue, submissions) = mpsc::unbounded_channel();
                let names = accounts[index..].iter().step_by(count).copied();
                queues.extend(names.clone().map(|name| (name, queue.clone())));
                let connection = Connection {
                    shared: shared.clone(),
                    submissions,
                    pending: HashMap::new(),
                    feeds: (names.filter(|_| config.has_feeds).map(|name| (name, None))).collect(),
                    seen_height: 0,
                };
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
        queue.send((transaction.clone(), reply)).ok()?;
        result.await.ok()
    }

    pub fn summarize_feeds(&self) -> Option<FeedReport> {
        (self.has_feeds).then(|| self.shared.feeds.lock().summarize())
    }
}

struct Connection {
    shared: Arc<Shared>,
    submissions: mpsc::UnboundedReceiver<(SignedTransaction, Reply)>,
    pending: HashMap<TransactionId, (Instant, Reply)>,
    /// The topic and the next height of each subscription, by its number.
    feeds: Vec<(Name, Option<u64>)>,
    seen_height: u64,
}

impl Connection {
    /// Drops `opening` when the first connection is open.
    async fn run(mut self, opening: impl Send) {
        let (shared, mut opening) = (self.shared.clone(), Some(opening));
        let (mut delay, mut incarnation) = (Duration::ZERO, 0);
        let (mut previous_target, mut failure_count) = (None, 0);
        loop {
            // Without the growing pause, the handshakes keep a node overloaded that has closed its sockets.
            tokio::time::sleep(delay.mul_f64(rand::random_range(0.5..1.5))).await;
            delay = (2 * delay).clamp(RECONNECT_DELAY, MAX_RECONNECT_DELAY);
            let target = (shared
                .targets
                .wait_for_other(&shared.rotation, previous_target))
            .await;
            previous_target = Some(target);
            let new_incarnation = shared.targets.branches.get_incarnation();
            if std::mem::replace(&mut incarnation, new_incarnation) != new_incarnation {
                self.seen_height = 0;
                (self.feeds.iter_mut()).for_each(|(_, next_height)| *next_height = None);
            }
            let query = format!("min_height={}", self.seen_height);
            let handshake_start = Instant::now();
            let Ok(socket) = target.open_socket(&query).await else {
                continue;
            };
            drop(opening.take());
            let opened_at = Instant::now();
            let mut liveness = Liveness::new(failure_count, opened_at - handshake_start, opened_at);
            _ = self.exchange_messages(socket, &mut liveness).await;
            failure_count = liveness.failure_count + 1;
            self.pending.clear();
            if opened_at.elapsed() >= MIN_STABLE_DURATION {
                delay = Duration::ZERO;
            }
        }
    }

    /// Returns when the connection should be replaced.
    async fn exchange_messages(
        &mut self,
        mut socket: Socket,
        liveness: &mut Liveness,
    ) -> Result<(), ClientError> {
        for (subscription, (topic, from_height)) in (0..).zip(&self.feeds) {
            let request = SubscribeRequest {
                subscription,
                from_height: *from_height,
                topic: Some(topic.to_string()),
                skip_empty: Some(true),
                ..SubscribeRequest::default()
            };
            (socket.send_message(&ClientMessage::Subscribe(Box::new(request)))).await?;
        }
        let mut resend_time = None;
        let mut probe_timer = pin!(tokio::time::sleep_until(liveness.get_deadline().into()));
        loop {
            if probe_timer.deadline() != liveness.get_deadline().into() {
                probe_timer.as_mut().reset(liveness.get_deadline().into());
            }
            let resend_timer = OptionFuture::from(resend_time.map(tokio::time::sleep_until));
            tokio::select! {
                biased;
                message = socket.receive_message() => if !self.handle_message(message?, liveness) {
                    return Ok(());
                },
                () = &mut probe_timer => match liveness.start_probe(Instant::now()) {
                    true => socket.send_message(&ClientMessage::GetStatus {}).await?,
                    false => return Ok(()),
                },
                Some((transaction, reply)) = self.submissions.recv() => {
                    self.pending.insert(transaction.id(), (Instant::now(), reply));
                    socket.submit_transaction(&transaction).await?;
                    liveness.record_request(Instant::now());
                    resend_time = resend_time.or_else(|| self.find_resend_time());
                }
                Some(()) = resend_timer => {
                    resend_time = self.find_resend_time();
                    if resend_time.is_some_and(|time| time <= Instant::now().into()) {
                        return Ok(());
                    }
                }
            }
        }
    }

    fn find_resend_time(&self) -> Option<tokio::time::Instant> {
        let timeout = self.shared.resend_timeout?;
        Some((self.pending.values().map(|(time, _)| *time).min()? + timeout).into())
    }

    /// Returns whether the node still serves this connection.
    fn handle_message(&mut self, message: NodeMessage, liveness: &mut Liveness) -> bool {
        let now = Instant::now();
        match message {
            NodeMessage::Result(result) => {
                if let Some(receipt) = &result.receipt {
                    self.record_height(receipt.height);
                }
                let is_ready =
                    (result.error.as_ref()).is_none_or(|error| error.code != "not_ready");
                let pending = result.id.and_then(|id| self.pending.remove(&id));
                liveness.record_message(result.receipt.is_some(), !self.pending.is_empty(), now);
                if let Some((_, reply)) = pending.filter(|_| is_ready) {
                    drop(reply.send(*result));
                }
                return is_ready;
            }
            NodeMessage::Status {
                age_ms,
                is_connected,
                subscriptions,
            } => {
                (subscriptions.into_iter()).for_each(|position| _ = self.advance_feed(position));
                let (age, is_waiting) = (Duration::from_millis(age_ms), !self.pending.is_empty());
                return liveness.record_status(age, is_connected, is_waiting, now);
            }
            NodeMessage::Subscribed(position) => _ = self.advance_feed(position),
            NodeMessage::Block {
                subscription,
                block: FeedBlock { height },
            } => {
                self.record_height(height);
                liveness.record_message(true, !self.pending.is_empty(), now);
                let is_new = self.advance_feed(SubscriptionPosition {
                    subscription,
                    next_height: height + 1,
                    after: None,
                });
                self.shared.feeds.lock().record_delivery(height, is_new);
            }
            NodeMessage::Unsubscribed | NodeMessage::Closing => return false,
        }
        true
    }

    fn record_height(&mut self, height: u64) {
        if height > self.seen_height {
            self.seen_height = height;
            self.shared.feeds.lock().record_finality(height);
        }
    }

    /// Returns whether `position` is later than the feed's.
    fn advance_feed(&mut self, position: SubscriptionPosition) -> bool {
        let next_height = Some(position.next_height);
        (self.feeds.get_mut(position.subscription as usize))
            .filter(|(_, height)| *height < next_height)
            .map(|(_, height)| *height = next_height)
            .is_some()
    }
}

#[cfg(test)]
mod tests {
    use axum::Router;
    use axum::http::StatusCode;
    use meterchain_client::Protocol;

    use super::*;
    use crate::mock_node::start_mock_node;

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
            has_feeds: false,
        };
        let start_time = Instant::now();
        let count_handshakes = async {
            for _ in 0..7 {
                handshakes.recv().await;
            }
        };
        tokio::select! {
            _ = Players::connect(config, &[Name::OPERATOR], targets, None) => panic!("expected more handshakes"),
            () = count_handshakes => assert!(start_time.elapsed() >= 30 * RECONNECT_DELAY),
        }
    }
}
