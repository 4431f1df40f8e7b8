//! One player's WebSocket, which stays with one node until that fails, as a game's client does.

use std::collections::HashMap;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use futures::future::OptionFuture;
use meterchain_client::{
    ClientError, ReceiptSummary, Socket, TransactionResult, TransactionStatus,
};
use meterchain_models::{ClientMessage, SubscribeRequest};
use meterchain_types::{Name, SignedTransaction, TransactionId};
use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot};

use crate::feeds::FeedRecorder;
use crate::liveness::Liveness;
use crate::node_message::{MessageKind, NodeMessage, PlayerReceipt};
use crate::targets::{Rotation, Targets};

/// The mean pause after the first connection that fails or ends early. Each further one doubles it.
pub(crate) const RECONNECT_DELAY: Duration = Duration::from_millis(100);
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
    pub reconnection_count: AtomicU64,
}

pub(crate) struct Connection {
    shared: Arc<Shared>,
    submissions: mpsc::UnboundedReceiver<Submission>,
    pending: HashMap<TransactionId, (Instant, Reply)>,
    /// The topic and the next height of each subscription, by its number.
    feeds: Vec<(Name, Option<u64>)>,
    seen_height: u64,
}

impl Connection {
    pub fn new(
        shared: Arc<Shared>,
        submissions: mpsc::UnboundedReceiver<Submission>,
        topics: impl Iterator<Item = Name>,
    ) -> Self {
        Self {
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
            let Ok(socket) = Box::pin(target.open_socket(&query)).await else {
                continue;
            };
            if opening.take().is_none() {
                shared.reconnection_count.fetch_add(1, Ordering::Relaxed);
            }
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

    /// Returns whether the node still serves this connection.
    fn handle_message(&mut self, message: NodeMessage, liveness: &mut Liveness) -> bool {
        let (now, subscription) = (Instant::now(), message.subscription);
        match message.kind {
            MessageKind::Result => {
                let is_ready =
                    (message.error.as_ref()).is_none_or(|error| error.code != "not_ready");
                let pending = message.id.and_then(|id| self.pending.remove(&id));
                liveness.record_message(message.receipt.is_some(), !self.pending.is_empty(), now);
                let result = TransactionResult {
                    id: message.id,
                    status: message.status.unwrap_or(TransactionStatus::Unknown),
                    error: message.error,
                    receipt: message.receipt.map(|receipt| self.record_receipt(receipt)),
                };
                if let Some((_, reply)) = pending.filter(|_| is_ready) {
                    drop(reply.send(result));
                }
                return is_ready;
            }
            MessageKind::Status => {
                for position in message.subscriptions {
                    self.advance_feed(position.subscription, position.next_height);
                }
                let (age, is_waiting) = (
                    Duration::from_millis(message.age_ms),
                    !self.pending.is_empty(),
                );
                return liveness.record_status(age, message.is_connected, is_waiting, now);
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
            MessageKind::Unsubscribed | MessageKind::Closing => return false,
            MessageKind::Other => {}
        }
        true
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
