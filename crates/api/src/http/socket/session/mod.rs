//! The state of one socket, and the loop that serves it.

mod input;
mod subscriptions;

use std::convert::Infallible;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use hyper::upgrade::OnUpgrade;
use meterchain_models::{ClientMessage, ReceiptDetail, ServerMessage, SocketStatus};
use tokio::task::yield_now;
use tokio::time::{Instant, sleep_until, timeout};
use tokio_tungstenite::tungstenite::Message;

use self::subscriptions::NumberedSubscription;
use super::authenticator::Authenticator;
use super::channel::{Channel, SessionEnd, SessionResult};
use super::requests::Requests;
use super::row_subscriptions::RowSubscriptions;
use crate::caller::Caller;
use crate::delivery::Inbox;
use crate::feeds::transaction_tracker::TransactionTracker;
use crate::http::dispatch::Dispatcher;

/// Below the 60 s after which nginx closes a silent connection by default.
const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(45);
/// How long a socket beyond the node's limit has to win its admission.
const ADMISSION_TIMEOUT: Duration = Duration::from_secs(2);
/// A client that does not read its results is read until it is owed this many.
const MAX_UNREAD_RESULT_COUNT: usize = 8_192;

struct Session {
    caller: Caller,
    channel: Channel,
    tracker: TransactionTracker,
    authenticator: Authenticator,
    requests: Requests,
    subscriptions: Vec<NumberedSubscription>,
    rows: RowSubscriptions,
    /// The delivered height at which every subscription was last caught up.
    caught_up_height: Option<u64>,
    /// The highest height that the client has required.
    required_height: u64,
    /// The highest height that the client has been sent.
    sent_height: u64,
    /// How many more results are written while input is read. The results of that input must not keep
    /// the session from its other work.
    duplex_result_count: usize,
    last_write_time: Instant,
    /// The `protocol_version` and `stale` of the last `status`.
    reported_status: Option<(u32, bool)>,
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
            channel: Channel::new(upgrade.await.ok()?, caller.clone()),
            tracker: TransactionTracker::new(caller.clone(), inbox, detail),
            caller,
            authenticator: Authenticator::new(),
            requests: Requests::new(dispatcher),
            caught_up_height: None,
            subscriptions: Vec::new(),
            rows: RowSubscriptions::default(),
            required_height: min_height,
            sent_height: 0,
            duplex_result_count: 0,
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
            self.advance_authentication();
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
            self.duplex_result_count = self.tracker.count_watched();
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
                self.advance_authentication();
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

    fn advance_authentication(&mut self) {
        if let Some(message) =
            (self.authenticator).advance_checks(&self.caller, &self.tracker.inbox)
        {
            self.channel.queue_message(&message);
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
            (self.channel).queue_message(&ServerMessage::Result(decision.result));
            self.duplex_result_count = self.duplex_result_count.saturating_sub(1);
            // A busy client's next transactions must not miss a block because its receipts fill the link.
            while let Some(message) = {
                let has_room = self.tracker.count_watched() < MAX_UNREAD_RESULT_COUNT;
                let accepts_input =
                    has_room && self.duplex_result_count > 0 && self.accepts_input();
                self.channel.flush_or_receive(accepts_input).await?
            } {
                self.handle_messages(message)?;
            }
        }
        let refusals = std::mem::take(&mut *self.tracker.inbox.refusals.lock());
        for (result, _lease) in refusals {
            if (result.id).is_some_and(|id| self.tracker.withdraw_transaction(id)) {
                self.channel.queue_message(&ServerMessage::Result(result));
            }
        }
        self.requests.queue_responses(&mut self.channel);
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
        // A client leaves a node whose block is old, and receipts do not wait for the replay.
        let (slot, age) = context.source.find_delivered_slot(&head, max_height);
        let status = SocketStatus {
            challenge: (self.reported_status.is_none()).then_some(self.authenticator.challenge),
            chain_id: context.chain_id,
            protocol_version: head.chain_state.epoch.protocol_version,
            incarnation: freshness.incarnation,
            height: freshness.height,
            slot,
            age_ms: age.as_millis() as u64,
            stale: freshness.stale,
            is_connected: (head.report.is_connected)(),
            subscriptions: positions.collect(),
        };
        let is_stale = self.caller.allows_stale && status.stale;
        self.reported_status = Some((status.protocol_version, is_stale));
        self.sent_height = self.sent_height.max(status.height);
        self.channel.queue_message(&ServerMessage::Status(status));
        Ok(())
    }
}
