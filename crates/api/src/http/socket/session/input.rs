//! What a session does with the client's messages.

use futures::FutureExt;
use meterchain_models::{ClientMessage, ServerMessage, TransactionStatus};
use meterchain_types::{Refusal, SignedTransaction, decode};
use serde::Deserialize;
use tokio_tungstenite::tungstenite::Message;

use super::Session;
use crate::config::MAX_BATCH_SIZE;
use crate::error::ApiError;
use crate::feeds::submission::{
    MinHeights, check_submissions_allowed, may_be_decided, record_refusal,
};
use crate::feeds::transaction_tracker::{RESULT_BYTES, create_refused_result};
use crate::http::request_body::parse_json_object;
use crate::http::socket::channel::SessionResult;
use crate::http::socket::submission_queue::{Submission, queue_submission};
use crate::limits::{Resource, Work};

/// The socket is not read beyond this many bytes before the session answers.
const MAX_BATCH_BYTES: usize = 64 << 10;

impl Session {
    /// Handles `message` and those that have arrived with it. Their transactions are one batch.
    pub(super) fn handle_messages(&mut self, message: Message) -> SessionResult {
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
                        self.channel.queue_message(&ServerMessage::Result(result));
                    }
                },
                Message::Text(text) => {
                    uncharged_count += usize::from(!self.handle_text(text.as_bytes())?)
                }
                // The channel answers pings.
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
        let context = &self.caller.context;
        let outcome = (charge.and_then(|()| context.load_shedder.admit_work(Work::Submission)))
            // A lookup would cost as much as the submission.
            .map_err(|error| (error, false))
            .and_then(|()| check_submissions_allowed(&self.caller).map_err(|error| (error, true)));
        if let Err((error, allows_lookups)) = outcome {
            let head = context.source.get_head();
            for id in transactions.iter().map(SignedTransaction::id) {
                let is_decided = may_be_decided(context, &head.chain_state, &id);
                if is_decided && allows_lookups {
                    self.tracker.watch_transaction(id, false);
                    continue;
                }
                let mut result = create_refused_result(Some(id), error.clone());
                // Only its follower could tell a gateway that no earlier copy is final.
                if is_decided || context.gateway.is_some() {
                    result.status = TransactionStatus::Unknown;
                }
                if context.gateway.is_some() && error.is_overloaded() {
                    (context.record_refusal)(&error.body.code);
                }
                self.channel.queue_message(&ServerMessage::Result(result));
            }
            return Ok(());
        }
        let system_call_height = self.caller.context.delivery.get_system_call_height();
        let min_heights = MinHeights {
            admission: (self.required_height).max(self.sent_height.min(system_call_height)),
            refusal: self.required_height.max(self.sent_height),
        };
        for transaction in &transactions {
            self.tracker.watch_transaction(transaction.id(), true);
        }
        let amount = byte_count + transactions.len() * RESULT_BYTES;
        let submission = Submission {
            transactions,
            byte_count,
            min_heights,
            inbox: self.tracker.inbox.clone(),
            lease: self
                .caller
                .connection
                .acquire_lease(Resource::Bytes, amount),
        };
        queue_submission(&self.caller.context, submission);
        Ok(())
    }

    /// Returns whether the message remains to be charged.
    pub(super) fn handle_text(&mut self, text: &[u8]) -> SessionResult<bool> {
        let outcome = match parse_json_object(text, "message") {
            Ok(ClientMessage::Authenticate {
                account,
                authorization,
            }) => {
                let is_repeated = self.authenticator.was_used;
                let (inbox, min_height) = (
                    &self.tracker.inbox,
                    self.required_height.max(self.sent_height),
                );
                (self.authenticator).start_authentication(
                    &self.caller,
                    inbox,
                    account,
                    &authorization,
                    min_height,
                )?;
                return Ok(is_repeated);
            }
            Ok(ClientMessage::Request(request)) => {
                let min_height = self.required_height.max(self.sent_height);
                (self.requests).start_request(&self.tracker.inbox, request, min_height)?;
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
                self.queue_unsubscribed(subscription, None);
                Ok(())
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
                    self.queue_unsubscribed(subscription, Some(error));
                    Ok(())
                }
                _ => Err(error.into()),
            },
        };
        outcome.map(|()| true)
    }
}

/// What can be read from a message that has an invalid field.
#[derive(Deserialize)]
#[serde(tag = "type", rename_all = "snake_case")]
enum MessageSummary {
    #[serde(alias = "subscribe_rows")]
    Subscribe { subscription: u32 },
}
