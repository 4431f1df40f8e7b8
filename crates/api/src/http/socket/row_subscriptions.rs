//! The row subscriptions of one socket, and how their messages are written.

use std::io::Write;
use std::sync::Arc;
use std::time::Duration;

use meterchain_models::{ServerMessage, SubscribeRowsRequest, SubscriptionPosition};
use tokio::time::{Instant, timeout};

use super::channel::{Channel, SessionResult};
use crate::caller::Caller;
use crate::delivery::Inbox;
use crate::error::ApiResult;
use crate::limits::Resource;
use crate::rows::{RowMessage, RowSubscription, Update};

/// A longer update is copied in chunks of this size, each in a bulk turn.
const CHUNK_BYTES: usize = 32 << 10;
/// How often a stalled socket is charged for an update that other sockets have finished sending.
const LEASE_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct RowSubscriptions(Vec<NumberedSubscription>);

struct NumberedSubscription {
    number: u32,
    subscription: RowSubscription,
    /// When the client last learned its position.
    report_time: Instant,
}

impl RowSubscriptions {
    pub fn count_subscriptions(&self) -> usize {
        self.0.len()
    }

    pub fn has_subscription(&self, number: u32) -> bool {
        self.0.iter().any(|entry| entry.number == number)
    }

    pub fn add_subscription(
        &mut self,
        caller: &Caller,
        inbox: &Arc<Inbox>,
        request: SubscribeRowsRequest,
        min_height: u64,
    ) -> ApiResult<()> {
        let entry = NumberedSubscription {
            number: request.subscription,
            subscription: RowSubscription::start(caller, inbox, request, min_height)?,
            report_time: Instant::now(),
        };
        self.0.reserve_exact(1);
        self.0.push(entry);
        Ok(())
    }

    pub fn remove_subscription(&mut self, number: u32) {
        self.0.retain(|entry| entry.number != number);
    }

    pub fn iter_report_times(&self) -> impl Iterator<Item = Instant> {
        self.0.iter().map(|entry| entry.report_time)
    }

    /// Returns the positions of the subscriptions whose clients have rows of `incarnation`.
    pub fn report_positions(
        &mut self,
        incarnation: u32,
    ) -> impl Iterator<Item = SubscriptionPosition> {
        let now = Instant::now();
        self.0.iter_mut().filter_map(move |entry| {
            entry.report_time = now;
            Some(SubscriptionPosition {
                subscription: entry.number,
                next_height: entry
                    .subscription
                    .find_height(incarnation)?
                    .saturating_add(1),
                after: None,
            })
        })
    }

    /// Queues the messages that each subscription has, up to about a chunk, and raises `sent_height`
    /// to theirs. Returns whether more can be sent without a signal.
    pub async fn send_messages(
        &mut self,
        caller: &Caller,
        inbox: &Arc<Inbox>,
        channel: &mut Channel,
        sent_height: &mut u64,
    ) -> SessionResult<bool> {
        let (mut index, mut byte_count, mut has_backlog) = (0, 0, false);
        while let Some(entry) = self.0.get_mut(index) {
            let subscription = entry.number;
            match entry.subscription.take_message(caller, inbox) {
                Ok(Some(RowMessage::Rows(update))) => {
                    *sent_height = update.position.height.max(*sent_height);
                    byte_count += update.text.len();
                    match update.text.len() > CHUNK_BYTES {
                        true => {
                            Box::pin(send_chunks(caller, channel, subscription, update)).await?
                        }
                        false => {
                            let mut text = start_message(subscription, update.text.len(), &update);
                            text.extend_from_slice(&{ update }.text);
                            text.push(b'}');
                            channel.queue_text(&text, true);
                        }
                    }
                    entry.report_time = Instant::now();
                    channel.flush_full_output().await?;
                    if byte_count > CHUNK_BYTES {
                        (index, byte_count, has_backlog) = (index + 1, 0, true);
                    }
                }
                Ok(Some(RowMessage::Paused(error))) => {
                    let error = *error.body;
                    channel.queue_message(&ServerMessage::RowsPaused {
                        subscription,
                        error,
                    });
                }
                Ok(None) => (index, byte_count) = (index + 1, 0),
                Err(error) => {
                    self.0.remove(index);
                    let error = Some(*error.body);
                    channel.queue_message(&ServerMessage::Unsubscribed {
                        subscription,
                        error,
                    });
                }
            }
        }
        Ok(has_backlog)
    }
}

/// Returns the JSON that precedes `update.text`, with room for `byte_count` more.
fn start_message(subscription: u32, byte_count: usize, update: &Update) -> Vec<u8> {
    let mut text = Vec::with_capacity(128 + byte_count);
    let _ = write!(
        text,
        r#"{{"type":"rows","subscription":{subscription},"height":{},"incarnation":{},"is_snapshot":{},"#,
        update.position.height, update.position.incarnation, update.is_snapshot
    );
    text
}

async fn send_chunks(
    caller: &Caller,
    channel: &mut Channel,
    subscription: u32,
    update: Update,
) -> SessionResult {
    let mut lease = caller.connection.acquire_lease(Resource::Bytes, 0);
    channel.queue_text(&start_message(subscription, 0, &update), false);
    for chunk in update.text.chunks(CHUNK_BYTES) {
        caller.context.wait_for_bulk_turn().await;
        channel.queue_text(chunk, false);
        loop {
            lease.raise_amount(update.count_shared_bytes());
            if let Ok(result) = timeout(LEASE_INTERVAL, channel.flush_output()).await {
                break result?;
            }
        }
    }
    channel.queue_text(b"}", true);
    Ok(())
}
