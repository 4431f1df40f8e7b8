//! How a session starts, serves and ends its subscriptions.

use std::io::Write;

use meterchain_models::{
    ServerMessage, SubscribeRequest, SubscribeRowsRequest, SubscriptionPosition,
};
use tokio::time::Instant;

use super::Session;
use crate::error::{ApiError, ApiResult};
use crate::feeds::subscription::{ResumePosition, Step, Subscription, check_height_range};
use crate::http::socket::channel::SessionResult;

const MAX_SUBSCRIPTION_COUNT: usize = 64;

pub struct NumberedSubscription {
    pub number: u32,
    pub subscription: Subscription,
    /// When the client last learned its position.
    pub report_time: Instant,
}

impl Session {
    /// Returns whether a subscription that is not blocked has more to send.
    pub(super) async fn send_subscribed_blocks(&mut self) -> SessionResult<bool> {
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
                self.queue_unsubscribed(number, error);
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
                    self.channel.queue_text(&chunk.text, chunk.is_last);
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

    pub(super) fn has_subscription(&self, number: u32) -> bool {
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

    pub(super) fn add_row_subscription(&mut self, request: SubscribeRowsRequest) -> SessionResult {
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
        Ok(())
    }

    pub(super) fn add_subscription(&mut self, request: SubscribeRequest) -> SessionResult {
        let number = request.subscription;
        self.check_number_unused(number)?;
        let subscription = match self.start_subscription(request) {
            Ok(subscription) => subscription,
            Err(error) => {
                self.queue_unsubscribed(number, Some(error));
                return Ok(());
            }
        };
        let mut entry = NumberedSubscription {
            number,
            subscription,
            report_time: Instant::now(),
        };
        (self.channel).queue_message(&ServerMessage::Subscribed(entry.update_position()));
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

    pub(super) fn queue_unsubscribed(&mut self, subscription: u32, error: Option<ApiError>) {
        self.channel.queue_message(&ServerMessage::Unsubscribed {
            subscription,
            error: error.map(|error| *error.body),
        })
    }
}

impl NumberedSubscription {
    pub fn update_position(&mut self) -> SubscriptionPosition {
        let ResumePosition { next_height, after } = self.subscription.update_resume_position();
        SubscriptionPosition {
            subscription: self.number,
            next_height,
            after,
        }
    }
}
