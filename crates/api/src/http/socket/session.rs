//! The state of one socket, and the loop that serves it.

use std::convert::Infallible;
use std::io::Write;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::FutureExt;
use hyper::upgrade::OnUpgrade;
use meterchain_models::{
    ClientMessage, ReceiptDetail, ServerMessage, SocketStatus, SubscribeRequest,
    SubscribeRowsRequest, SubscriptionPosition, TransactionStatus,
};
use meterchain_types::{Refusal, SignedTransaction, decode};
use serde::Deserialize;
use tokio::task::yield_now;
use tokio::time::{Instant, sleep_until, timeout};
use tokio_tungstenite::tungstenite::Message;

use super::authenticator::Authenticator;
use super::channel::{Channel, SessionEnd, SessionResult};
use super::replies::Replies;
use super::requests::Requests;
use super::row_subscriptions::RowSubscriptions;
use crate::caller::Caller;
use crate::config::MAX_BATCH_SIZE;
use crate::delivery::Inbox;
use crate::error::{ApiError, ApiResult};
use crate::feeds::submission::{
    MinHeights, admit_transactions, check_submissions_allowed, may_be_decided, record_refusal,
};
use crate::feeds::subscription::{ResumePosition, Step, Subscription, check_height_range};
use crate::feeds::transaction_tracker::{RESULT_BYTES, TransactionTracker, create_refused_result};
use crate::http::dispatch::Dispatcher;
use crate::http::request_body::parse_json_object;
use crate::limits::Resource;

/// Below the 60 s after which nginx closes a silent connection by default.
const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(45);
const MAX_SUBSCRIPTION_COUNT: usize = 64;
/// The socket is not read beyond this many bytes before the session answers.
const MAX_BATCH_BYTES: usize = 64 << 10;
/// How long a socket beyond the node's limit has to win its admission.
const ADMISSION_TIMEOUT: Duration = Duration::from_secs(2);

struct Session {
    caller: Caller,
    channel: Channel,
    tracker: TransactionTracker,
    authenticator: Authenticator,
    requests: Requests,
    replies: Arc<Replies>,
    subscriptions: Vec<NumberedSubscription>,
    rows: RowSubscriptions,
    /// The delivered height at which every subscription was last caught up.
    caught_up_height: Option<u64>,
    /// The highest height that the client has required.
    required_height: u64,
    /// The highest height that the client has been sent.
    sent_height: u64,
    last_write_time: Instant,
    /// The `protocol_version` and `stale` of the last `status`.
    reported_status: Option<(u32, bool)>,
}

struct NumberedSubscription {
    number: u32,
    subscription: Subscription,
    /// When the client last learned its position.
    report_time: Instant,
}

/// Serves the connection that `upgrade` yields until either side closes it.
pub async fn serve_socket(
    caller: Caller,
    dispatcher: Arc<Dispatcher>,
    upgrade: OnUpgrade,
    detail: ReceiptDetail,
    min_height: u64,
) {
    let connection = caller.connection.clone();
    if let Some(mut session) = Box::pin(Session::open(
        caller, dispatcher, upgrade, detail, min_height,
    ))
    .await
    {
        let Err(end) = session.serve_messages().await;
        Box::pin(session.close_connection(end)).await;
    }
    // Queued jobs can outlive the socket, and must not cause evictions.
    connection.close();
}

impl Session {
    async fn open(
        caller: Caller,
        dispatcher: Arc<Dispatcher>,
        upgrade: OnUpgrade,
        detail: ReceiptDetail,
        min_height: u64,
    ) -> Option<Box<Self>> {
        let inbox = Arc::new(Inbox::for_socket());
        Some(Box::new(Self {
            replies: Arc::new(Replies::new(inbox.clone())),
            channel: Channel::open(upgrade.await.ok()?, &caller).await,
            tracker: TransactionTracker::new(caller.clone(), inbox, detail),
            caller,
            authenticator: Authenticator::new(),
            requests: Requests::new(dispatcher),
            caught_up_height: None,
            subscriptions: Vec::new(),
            rows: RowSubscriptions::default(),
            required_height: min_height,
            sent_height: 0,
            last_write_time: Instant::now(),
            reported_status: None,
        }))
    }

    fn close_connection(self: Box<Self>, end: SessionEnd) -> impl Future<Output = ()> {
        self.channel.close_connection(end)
    }

    async fn serve_messages(&mut self) -> SessionResult<Infallible> {
        let connection = self.caller.connection.clone();
        let mut heartbeat = pin!(sleep_until(self.get_heartbeat_time()));
        let mut status_change = pin!(connection.status_signal.notified());
        self.queue_changed_status()?;
        if !connection.is_admitted_socket() {
            Box::pin(self.wait_for_admission()).await?;
        }
        loop {
            (self.authenticator).recheck_if_due(&self.caller, &self.replies);
            let has_backlog = self.send_final_blocks().await?;
            // A cancelled wait for a bulk turn would lose its position in the queue.
            if self.tracker.is_blocked() {
                let _ = self.tracker.wait_for_progress().await;
                continue;
            }
            let accepts_input = self.accepts_input();
            tokio::select! {
                biased;
                // A lookup that finds its queue full is repeated.
                _ = self.tracker.wait_for_progress() => {}
                () = &mut status_change => {
                    status_change.set(connection.status_signal.notified());
                    self.queue_changed_status()?;
                }
                message = self.channel.receive_message(), if accepts_input => self.handle_messages(message?)?,
                () = &mut heartbeat => {
                    if self.get_heartbeat_time() <= Instant::now() {
                        self.queue_status()?;
                        self.last_write_time = Instant::now();
                    }
                    heartbeat.as_mut().reset(self.get_heartbeat_time());
                }
                () = yield_now(), if has_backlog => {}
            }
        }
    }

    /// Fails unless the first message authenticates an account that replaces another socket.
    async fn wait_for_admission(&mut self) -> SessionResult {
        let authenticate = async {
            self.channel.flush_output().await?;
            if let Message::Text(text) = self.channel.receive_message().await?
                && let Ok(ClientMessage::Authenticate { .. }) = serde_json::from_str(&text)
            {
                self.handle_text(text.as_bytes())?;
            }
            while self.authenticator.is_checking() {
                self.tracker.inbox.signal.notified().await;
            }
            SessionResult::Ok(())
        };
        (timeout(ADMISSION_TIMEOUT, authenticate).await).unwrap_or(Ok(()))?;
        match self.caller.connection.is_admitted_socket() {
            true => Ok(()),
            false => Err(self
                .caller
                .context
                .connections
                .create_socket_limit_error()
                .into()),
        }
    }

    /// At an address that is over its rate, the next message is charged to the account being checked.
    fn accepts_input(&self) -> bool {
        !(self.requests.is_full()
            || self.authenticator.is_checking()
                && self.caller.context.rates.is_contended(self.caller.client))
    }

    fn get_heartbeat_time(&self) -> Instant {
        let report_times = self.subscriptions.iter().map(|entry| entry.report_time);
        (report_times.chain(self.rows.iter_report_times())).fold(self.last_write_time, Instant::min)
            + HEARTBEAT_INTERVAL
    }

    /// Sends the decided results and one block of each subscription. Returns whether more can be
    /// sent without a signal.
    async fn send_final_blocks(&mut self) -> SessionResult<bool> {
        while let Some(decision) = self.tracker.take_decision() {
            self.sent_height = self.sent_height.max(decision.height);
            (self.channel).queue_message(&ServerMessage::Result(decision.result))?;
            self.channel.flush_full_output().await?;
        }
        let refusals = std::mem::take(&mut *self.tracker.inbox.refusals.lock());
        for (result, _lease) in refusals {
            if (result.id).is_some_and(|id| self.tracker.withdraw_transaction(id)) {
                self.channel.queue_message(&ServerMessage::Result(result))?;
            }
        }
        for (text, _lease) in self.replies.take_messages() {
            self.channel.queue_text(text, true)?;
        }
        let marked_height = self.tracker.inbox.marked_height.load(Ordering::Relaxed);
        let can_continue =
            self.caught_up_height < Some(marked_height) && self.send_subscribed_blocks().await?;
        let (caller, inbox) = (&self.caller, &self.tracker.inbox);
        let has_row_backlog = (self.rows)
            .send_messages(caller, inbox, &mut self.channel, &mut self.sent_height)
            .await?;
        if self.channel.has_output() {
            self.last_write_time = Instant::now();
            self.channel.flush_output().await?;
        }
        Ok(can_continue || has_row_backlog)
    }

    /// Returns whether a subscription that is not blocked has more to send.
    async fn send_subscribed_blocks(&mut self) -> SessionResult<bool> {
        let max_height = self.caller.context.delivery.get_height();
        let (mut has_backlog, mut can_continue, mut index) = (false, false, 0);
        while index < self.subscriptions.len() {
            let error = self.send_next_block(index, max_height).await?.err();
            let subscription = &mut self.subscriptions[index].subscription;
            if subscription.skip_unmarked_blocks(max_height) {
                has_backlog = true;
                can_continue |= !subscription.is_blocked();
            }
            if error.is_some() || subscription.has_ended() {
                let number = self.subscriptions.remove(index).number;
                self.queue_unsubscribed(number, error)?;
            } else {
                index += 1;
            }
        }
        self.caught_up_height = (!has_backlog).then_some(max_height);
        Ok(can_continue)
    }

    /// The inner error ends only the subscription.
    async fn send_next_block(
        &mut self,
        index: usize,
        max_height: u64,
    ) -> SessionResult<ApiResult<()>> {
        let entry = &mut self.subscriptions[index];
        let (number, subscription) = (entry.number, &mut entry.subscription);
        let write_prefix = |text: &mut Vec<u8>, _block| {
            let _ = write!(text, r#"{{"type":"block","subscription":{number},"block":"#);
        };
        let error = loop {
            match subscription.read_chunk(max_height, write_prefix) {
                Ok(Step::Chunk(mut chunk)) => {
                    chunk.text.extend(chunk.is_last.then_some(b'}'));
                    self.channel.queue_text(chunk.text, chunk.is_last)?;
                    self.sent_height = self.sent_height.max(chunk.height);
                    self.channel.flush_full_output().await?;
                    if chunk.is_last {
                        entry.report_time = Instant::now();
                        return Ok(Ok(()));
                    }
                }
                // No other message can be sent before this one is complete.
                Ok(Step::Blocked) if subscription.is_within_block() => {
                    self.channel.flush_output().await?;
                    Box::pin(subscription.wait_until_unblocked()).await?;
                }
                Ok(Step::Blocked | Step::CaughtUp) => return Ok(Ok(())),
                Err(error) => break error,
            }
        };
        match subscription.is_within_block() {
            true => Err(error.into()),
            false => Ok(Err(error)),
        }
    }

    /// Handles `message` and those that have arrived with it. Their transactions are one batch.
    fn handle_messages(&mut self, message: Message) -> SessionResult {
        let (mut next_message, mut transactions) = (Some(message), Vec::new());
        let (mut byte_count, mut message_count, mut outcome) = (0, 0, Ok(()));
        let mut uncharged_count = 0;
        while let Some(message) = next_message.take() {
            (byte_count, message_count) = (byte_count + message.len(), message_count + 1);
            match message {
                Message::Binary(bytes) => match decode(&bytes) {
                    Ok(transaction) => transactions.push(transaction),
                    Err(error) => {
                        let reason = error.to_string();
                        let refusal = Refusal::Malformed { reason };
                        let result = record_refusal(&self.caller.context, None, refusal);
                        self.channel.queue_message(&ServerMessage::Result(result))?;
                    }
                },
                Message::Text(text) => {
                    uncharged_count += usize::from(!self.handle_text(text.as_bytes())?)
                }
                // The library answers pings and closes.
                _ => {}
            }
            if byte_count < MAX_BATCH_BYTES
                && message_count < MAX_BATCH_SIZE
                && self.accepts_input()
            {
                match self.channel.receive_message().now_or_never().transpose() {
                    Ok(message) => next_message = message,
                    Err(end) => outcome = Err(end),
                }
            }
        }
        self.caller
            .charge_requests(message_count - transactions.len() - uncharged_count)?;
        (self.submit_transactions(transactions, byte_count)).and(outcome)
    }

    fn submit_transactions(
        &mut self,
        transactions: Vec<SignedTransaction>,
        byte_count: usize,
    ) -> SessionResult {
        if transactions.is_empty() {
            return Ok(());
        }
        let charge = self.caller.charge_requests(transactions.len());
        let allows_lookups = charge.is_ok();
        if let Err(error) = charge.and_then(|()| check_submissions_allowed(&self.caller)) {
            let head = self.caller.context.source.get_head();
            for id in transactions.iter().map(SignedTransaction::id) {
                let mut result = create_refused_result(Some(id), error.clone());
                if may_be_decided(&self.caller.context, &head.chain_state, &id) {
                    if allows_lookups {
                        self.tracker.watch_transaction(id, false);
                        continue;
                    }
                    result.status = TransactionStatus::Unknown;
                }
                self.channel.queue_message(&ServerMessage::Result(result))?;
            }
            return Ok(());
        }
        let system_call_height = self.caller.context.delivery.get_system_call_height();
        let min_heights = MinHeights {
            admission: (self.required_height).max(self.sent_height.min(system_call_height)),
            refusal: self.required_height.max(self.sent_height),
        };
        let (caller, amount) = (self.caller.clone(), transactions.len() * RESULT_BYTES);
        let lease = (caller.connection).acquire_lease(Resource::Bytes, byte_count + amount);
        for transaction in &transactions {
            self.tracker.watch_transaction(transaction.id(), true);
        }
        // Only a refusal wakes the session, whose memory has left the processor's cache by then.
        let inbox = self.tracker.inbox.clone();
        tokio::spawn(async move {
            let connection = &caller.connection;
            let results = tokio::select! {
                // A transaction that arrived together with the close is still handed to admission.
                biased;
                results = admit_transactions(&caller, transactions, min_heights) => results,
                () = connection.wait_until(|| connection.is_closing()) => return,
            };
            drop(lease);
            for result in
                (results.into_iter()).filter(|result| result.status == TransactionStatus::Refused)
            {
                let lease = connection.acquire_lease(Resource::Bytes, RESULT_BYTES);
                inbox.refusals.lock().push((result, lease));
                inbox.signal.notify_one();
            }
        });
        Ok(())
    }

    /// Returns whether the message remains to be charged.
    fn handle_text(&mut self, text: &[u8]) -> SessionResult<bool> {
        let outcome = match parse_json_object(text, "message") {
            Ok(ClientMessage::Authenticate {
                account,
                authorization,
            }) => {
                let is_repeated = self.authenticator.has_credential();
                let (replies, min_height) =
                    (&self.replies, self.required_height.max(self.sent_height));
                (self.authenticator).start_authentication(
                    &self.caller,
                    replies,
                    account,
                    &authorization,
                    min_height,
                )?;
                return Ok(is_repeated);
            }
            Ok(ClientMessage::Request(request)) => {
                self.requests.start_request(&self.replies, request)?;
                return Ok(false);
            }
            Ok(ClientMessage::Watch { ids }) => {
                if ids.len() > MAX_BATCH_SIZE {
                    return Err(ApiError::batch_too_large(ids.len()).into());
                }
                self.caller.charge_requests(ids.len().saturating_sub(1))?;
                (ids.into_iter()).for_each(|id| self.tracker.watch_transaction(id, false));
                Ok(())
            }
            Ok(ClientMessage::Subscribe(request)) => self.add_subscription(*request),
            Ok(ClientMessage::SubscribeRows(request)) => self.add_row_subscription(*request),
            Ok(ClientMessage::Unsubscribe { subscription }) => {
                if !self.has_subscription(subscription) {
                    return Ok(true);
                }
                (self.subscriptions).retain(|entry| entry.number != subscription);
                self.rows.remove_subscription(subscription);
                self.queue_unsubscribed(subscription, None)
            }
            Ok(ClientMessage::GetStatus {}) => self.queue_status(),
            Ok(ClientMessage::SetMinHeight { height }) => {
                self.required_height = self.required_height.max(height);
                Ok(())
            }
            // An invalid filter ends only its own subscription.
            Err(error) => match serde_json::from_slice(text) {
                Ok(MessageSummary::Subscribe { subscription })
                    if !self.has_subscription(subscription) =>
                {
                    self.queue_unsubscribed(subscription, Some(error))
                }
                _ => Err(error.into()),
            },
        };
        outcome.map(|()| true)
    }

    fn has_subscription(&self, number: u32) -> bool {
        (self.subscriptions.iter()).any(|entry| entry.number == number)
            || self.rows.has_subscription(number)
    }

    fn check_number_unused(&self, number: u32) -> ApiResult<()> {
        match self.has_subscription(number) {
            true => Err(ApiError::malformed(format!(
                "subscription {number} is already open"
            ))),
            false => Ok(()),
        }
    }

    fn check_subscription_count(&self) -> ApiResult<()> {
        match self.subscriptions.len() + self.rows.count_subscriptions() < MAX_SUBSCRIPTION_COUNT {
            true => Ok(()),
            false => Err(ApiError::rate_limited(format!(
                "the connection has reached its limit of {MAX_SUBSCRIPTION_COUNT} subscriptions"
            ))),
        }
    }

    fn add_row_subscription(&mut self, request: SubscribeRowsRequest) -> SessionResult {
        let position = SubscriptionPosition {
            subscription: request.subscription,
            next_height: (request.after_height).map_or(0, |height| height.saturating_add(1)),
            after: None,
        };
        self.check_number_unused(position.subscription)?;
        let (inbox, min_height) = (
            &self.tracker.inbox,
            self.required_height.max(self.sent_height),
        );
        let result = (self.check_subscription_count())
            .and_then(|()| (self.rows).add_subscription(&self.caller, inbox, request, min_height));
        match result {
            Ok(()) => (self.channel).queue_message(&ServerMessage::Subscribed(position)),
            Err(error) => self.queue_unsubscribed(position.subscription, Some(error)),
        }
    }

    fn add_subscription(&mut self, request: SubscribeRequest) -> SessionResult {
        let number = request.subscription;
        self.check_number_unused(number)?;
        let subscription = match self.start_subscription(request) {
            Ok(subscription) => subscription,
            Err(error) => return self.queue_unsubscribed(number, Some(error)),
        };
        let mut entry = NumberedSubscription {
            number,
            subscription,
            report_time: Instant::now(),
        };
        (self.channel).queue_message(&ServerMessage::Subscribed(entry.update_position()))?;
        // Nearly every socket has one subscription.
        self.subscriptions.reserve_exact(1);
        self.subscriptions.push(entry);
        self.caught_up_height = None;
        Ok(())
    }

    fn start_subscription(&self, request: SubscribeRequest) -> ApiResult<Subscription> {
        self.check_subscription_count()?;
        check_height_range(request.from_height, request.to_height)?;
        let (context, inbox) = (&self.caller.context, self.tracker.inbox.clone());
        let applied_height = context.source.get_head().chain_state.header.height;
        let latest_height = context.delivery.get_height().max(applied_height);
        Subscription::start(self.caller.clone(), inbox, request, latest_height)
    }

    fn queue_unsubscribed(&mut self, subscription: u32, error: Option<ApiError>) -> SessionResult {
        self.channel.queue_message(&ServerMessage::Unsubscribed {
            subscription,
            error: error.map(|error| *error.body),
        })
    }

    /// Fails if the client must move to another node.
    fn queue_changed_status(&mut self) -> SessionResult {
        self.caller.check_availability()?;
        let head = self.caller.context.source.get_head();
        let is_stale = self.caller.allows_stale && head.is_stale();
        match self.reported_status == Some((head.chain_state.epoch.protocol_version, is_stale)) {
            true => Ok(()),
            false => self.queue_status(),
        }
    }

    fn queue_status(&mut self) -> SessionResult {
        let context = &self.caller.context;
        let (max_height, head) = (context.delivery.get_height(), context.source.get_head());
        let (freshness, now) = (head.get_freshness(), Instant::now());
        if !self.caller.allows_stale && context.delivery.dismisses_sockets() {
            head.check_fresh()?;
        }
        let positions = self.subscriptions.iter_mut().map(|entry| {
            entry.subscription.skip_unmarked_blocks(max_height);
            entry.report_time = now;
            entry.update_position()
        });
        let positions = positions.chain(self.rows.report_positions(freshness.incarnation));
        let status = SocketStatus {
            challenge: (self.reported_status.is_none()).then_some(self.authenticator.challenge),
            chain_id: context.chain_id,
            protocol_version: head.chain_state.epoch.protocol_version,
            incarnation: freshness.incarnation,
            height: freshness.height,
            slot: head.chain_state.header.slot,
            age_ms: freshness.age_ms,
            stale: freshness.stale,
            is_connected: (head.report.is_connected)(),
            subscriptions: positions.collect(),
        };
        let is_stale = self.caller.allows_stale && status.stale;
        self.reported_status = Some((status.protocol_version, is_stale));
        self.sent_height = self.sent_height.max(status.height);
        self.channel.queue_message(&ServerMessage::Status(status))
    }
}

impl NumberedSubscription {
    fn update_position(&mut self) -> SubscriptionPosition {
        let ResumePosition { next_height, after } = self.subscription.update_resume_position();
        SubscriptionPosition {
            subscription: self.number,
            next_height,
            after,
        }
    }
}

/// What can be read from a message that has an invalid field.
#[derive(Deserialize)]
#[serde(tag = "type", rename_all = "snake_case")]
enum MessageSummary {
    #[serde(alias = "subscribe_rows")]
    Subscribe { subscription: u32 },
}
