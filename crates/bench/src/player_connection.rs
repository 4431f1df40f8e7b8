//! One player's WebSocket, which stays with one node until that fails, as a game's client does.

use std::collections::HashMap;
use std::pin::pin;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use futures::future::OptionFuture;
use meterchain_client::{
    ClientError, ReceiptSummary, Socket, TransactionResult, TransactionStatus,
};
use meterchain_crypto::SecretKey;
use meterchain_models::{
    ClientMessage, SubscribeRequest, SubscribeRowsRequest, compute_authentication_message,
};
use meterchain_types::{Authorization, Name, SignedTransaction, TransactionId, encode};
use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot};

use crate::feeds::FeedRecorder;
use crate::liveness::Liveness;
use crate::node_message::{MessageKind, NodeMessage, PlayerReceipt};
use crate::rows::{RowPosition, RowRecorder, RowTemplate};
use crate::targets::{Rotation, Target, Targets};

/// The mean pause after the first connection that fails or ends early. Each further one doubles it.
pub(crate) const RECONNECT_DELAY: Duration = Duration::from_millis(100);
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_RECONNECT_DELAY: Duration = Duration::from_secs(3);
/// A connection that has lasted this long is replaced at once.
const MIN_STABLE_DURATION: Duration = Duration::from_secs(5);

type Reply = oneshot::Sender<TransactionResult<ReceiptSummary>>;
/// It is boxed because each connection's channel allocates room for 32.
pub(crate) type Submission = Box<(SignedTransaction, Reply)>;

/// What the connections share.
pub(crate) struct Shared {
    pub targets: Arc<Targets>,
    pub rotation: Rotation,
    pub resend_timeout: Option<Duration>,
    pub feeds: Arc<Mutex<FeedRecorder>>,
    pub row_templates: Vec<RowTemplate>,
    pub rows: Mutex<RowRecorder>,
    pub reconnection_count: AtomicU64,
    /// The first error with which a node has ended a subscription for good.
    pub subscription_error: OnceLock<String>,
}

pub(crate) struct Connection {
    shared: Arc<Shared>,
    submissions: mpsc::UnboundedReceiver<Submission>,
    pending: HashMap<TransactionId, (Instant, Reply)>,
    /// The topic and the next height of each subscription, by its number.
    feeds: Vec<(Name, Option<u64>)>,
    /// The positions of the row subscriptions, whose numbers follow those of the feeds.
    rows: Vec<Option<RowPosition>>,
    player: Player,
    seen_height: u64,
}

/// The account that a connection authenticates as, and whose rows it follows.
pub(crate) struct Player {
    pub account: Name,
    pub key: SecretKey,
    /// Whether its rows are compared with reads after the run.
    pub is_checked: bool,
}

impl Connection {
    pub fn new(
        shared: Arc<Shared>,
        submissions: mpsc::UnboundedReceiver<Submission>,
        player: Player,
        topics: impl Iterator<Item = Name>,
    ) -> Self {
        Self {
            rows: vec![None; shared.row_templates.len()],
            player,
            shared,
            submissions,
            pending: HashMap::new(),
            feeds: topics.map(|topic| (topic, None)).collect(),
            seen_height: 0,
        }
    }

    /// Drops `opening` when the first connection is open.
    pub async fn run(mut self, opening: impl Send) {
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
            let open = async {
                self.start_session(target.open_socket(&query).await?, target)
                    .await
            };
            let socket = match Box::pin(tokio::time::timeout(HANDSHAKE_TIMEOUT, open)).await {
                Ok(Ok(_)) if target.is_cut_off() && shared.targets.has_better_target(target) => {
                    continue;
                }
                Ok(Ok(socket)) => socket,
                Ok(Err(ClientError::Api { error, .. }))
                    if !shared.targets.has_better_target(target) =>
                {
                    let delay_ms = error.details["retry_after_ms"].as_u64().unwrap_or(0);
                    delay = delay.max(Duration::from_millis(delay_ms));
                    continue;
                }
                _ => continue,
            };
            if opening.take().is_none() {
                shared.reconnection_count.fetch_add(1, Ordering::Relaxed);
            }
            let opened_at = Instant::now();
            let mut liveness = Liveness::new(failure_count, opened_at - handshake_start, opened_at);
            _ = self.exchange_messages(socket, target, &mut liveness).await;
            failure_count = liveness.failure_count + 1;
            self.pending.clear();
            if opened_at.elapsed() >= MIN_STABLE_DURATION {
                delay = Duration::ZERO;
            }
        }
    }

    /// Authenticates, and starts or resumes the subscriptions.
    async fn start_session(
        &self,
        mut socket: Socket,
        target: &Target,
    ) -> Result<Socket, ClientError> {
        let (status, Player { account, key, .. }) =
            (socket.receive_message::<NodeMessage>().await?, &self.player);
        target.record_status(Duration::from_millis(status.age_ms), status.is_connected);
        if let Some((chain_id, challenge)) = status.chain_id.zip(status.challenge) {
            let signature = key.sign(&compute_authentication_message(
                &chain_id, &challenge, *account,
            ));
            let authorization = STANDARD.encode(encode(&Authorization::from_ed25519(
                key.public_key(),
                signature,
            )));
            (socket.send_message(&ClientMessage::Authenticate {
                account: *account,
                authorization,
            }))
            .await?;
        }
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
        let rows = self.shared.row_templates.iter().zip(&self.rows);
        for (subscription, (template, position)) in (self.feeds.len() as u32..).zip(rows) {
            let request = SubscribeRowsRequest {
                after_height: position.map(|position| position.height),
                incarnation: position.map(|position| position.incarnation),
                ..template.create_request(subscription, *account)
            };
            (socket.send_message(&ClientMessage::SubscribeRows(Box::new(request)))).await?;
        }
        Ok(socket)
    }

    /// Returns when the connection should be replaced.
    async fn exchange_messages(
        &mut self,
        mut socket: Socket,
        target: &Target,
        liveness: &mut Liveness,
    ) -> Result<(), ClientError> {
        let mut resend_time = None;
        let mut probe_timer = pin!(tokio::time::sleep_until(liveness.get_deadline().into()));
        loop {
            if probe_timer.deadline() != liveness.get_deadline().into() {
                probe_timer.as_mut().reset(liveness.get_deadline().into());
            }
            let resend_timer = OptionFuture::from(resend_time.map(tokio::time::sleep_until));
            tokio::select! {
                biased;
                message = socket.receive_message() => if !self.handle_message(message?, target, liveness) {
                    return Ok(());
                },
                () = &mut probe_timer => match liveness.start_probe(Instant::now()) {
                    true => socket.send_message(&ClientMessage::GetStatus {}).await?,
                    false if self.keep_connection(target, liveness) => {}
                    false => return Ok(()),
                },
                Some(submission) = self.submissions.recv() => {
                    let (transaction, reply) = *submission;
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

    /// Returns whether the player stays with a late `target`. If all nodes are late, reconnecting
    /// only adds to their load.
    fn keep_connection(&self, target: &Target, liveness: &mut Liveness) -> bool {
        let stays = !self.shared.targets.has_better_target(target);
        if stays {
            liveness.keep_connection(Instant::now());
        }
        stays
    }

    /// Returns whether the node still serves this connection.
    fn handle_message(
        &mut self,
        message: NodeMessage,
        target: &Target,
        liveness: &mut Liveness,
    ) -> bool {
        let (now, subscription) = (Instant::now(), message.subscription);
        match message.kind {
            MessageKind::Result => {
                let stays = (message.error.as_ref()).is_none_or(|error| error.code != "not_ready")
                    || self.keep_connection(target, liveness);
                let pending = message.id.and_then(|id| self.pending.remove(&id));
                liveness.record_message(message.receipt.is_some(), !self.pending.is_empty(), now);
                let result = TransactionResult {
                    id: message.id,
                    status: message.status.unwrap_or(TransactionStatus::Unknown),
                    error: message.error,
                    receipt: message.receipt.map(|receipt| self.record_receipt(receipt)),
                };
                if let Some((_, reply)) = pending.filter(|_| stays) {
                    drop(reply.send(result));
                }
                return stays;
            }
            MessageKind::Status => {
                for position in message.subscriptions {
                    self.advance_feed(position.subscription, position.next_height);
                    let index = (position.subscription as usize).wrapping_sub(self.feeds.len());
                    if let Some(Some(row)) = self.rows.get_mut(index) {
                        row.height = row.height.max(position.next_height.saturating_sub(1));
                    }
                }
                let (age, is_waiting) = (
                    Duration::from_millis(message.age_ms),
                    !self.pending.is_empty(),
                );
                target.record_status(age, message.is_connected);
                return liveness.record_status(age, message.is_connected, is_waiting, now)
                    || self.keep_connection(target, liveness);
            }
            MessageKind::Subscribed => _ = self.advance_feed(subscription, message.next_height),
            MessageKind::Block => {
                let (Some(block), Some(&(topic, _))) =
                    (message.block, self.feeds.get(subscription as usize))
                else {
                    return false;
                };
                self.record_height(block.height);
                liveness.record_message(true, !self.pending.is_empty(), now);
                let is_new = self.advance_feed(subscription, block.height + 1);
                (self.shared.feeds.lock()).record_delivery(topic, block.height, is_new);
            }
            MessageKind::Rows => {
                liveness.record_message(!message.is_snapshot, !self.pending.is_empty(), now);
                return self.record_rows(message).is_some();
            }
            MessageKind::Unsubscribed | MessageKind::Closing => {
                if let Some(error) = message
                    .error
                    .filter(|error| !error.retryable && error.code != "branch_abandoned")
                {
                    self.shared.subscription_error.get_or_init(|| error.message);
                }
                return false;
            }
            MessageKind::Other => {}
        }
        true
    }

    /// Returns `None` if the connection has no such subscription.
    fn record_rows(&mut self, mut message: NodeMessage) -> Option<()> {
        let index = (message.subscription as usize).checked_sub(self.feeds.len())?;
        let position = RowPosition {
            height: message.height,
            incarnation: message.incarnation,
        };
        let previous = self.rows.get_mut(index)?.replace(position);
        self.seen_height = self.seen_height.max(message.height);
        let finality_time = self.shared.feeds.lock().record_finality(message.height);
        let (template, mut recorder) = (&self.shared.row_templates[index], self.shared.rows.lock());
        if let Some(previous) = previous {
            recorder.record_update((index, template), previous, &message, finality_time);
        }
        if self.player.is_checked && template.is_single_row() {
            let value = message.rows.pop().and_then(|row| row.value);
            (recorder.latest_values).insert(template.format_path(self.player.account), value);
        }
        Some(())
    }

    fn record_receipt(&mut self, receipt: PlayerReceipt) -> ReceiptSummary {
        self.record_height(receipt.height);
        if !self.feeds.is_empty() && receipt.has_sender_topic() {
            (self.shared.feeds.lock()).expect_delivery(receipt.sender, receipt.height);
        }
        receipt.into_summary()
    }

    fn record_height(&mut self, height: u64) {
        if height > self.seen_height {
            self.seen_height = height;
            self.shared.feeds.lock().record_finality(height);
        }
    }

    /// Returns whether `next_height` is later than the feed's.
    fn advance_feed(&mut self, subscription: u32, next_height: u64) -> bool {
        let next_height = Some(next_height);
        (self.feeds.get_mut(subscription as usize))
            .filter(|(_, height)| *height < next_height)
            .map(|(_, height)| *height = next_height)
            .is_some()
    }
}
