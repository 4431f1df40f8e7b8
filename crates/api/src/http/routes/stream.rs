//! Final blocks as server-sent events.

use std::convert::Infallible;
use std::io::Write;
use std::str::FromStr;
use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::http::{HeaderMap, HeaderName, header};
use axum::response::IntoResponse;
use futures::stream;
use meterchain_models::{
    BlockReference, ErrorResponse, EventSelection, InvalidBlockReference, ReceiptDetail,
    SubscribeRequest, schema,
};
use meterchain_types::Name;
use serde::Deserialize;
use tokio::time::{Instant, sleep_until};
use utoipa::IntoParams;

use crate::caller::Caller;
use crate::delivery::Inbox;
use crate::error::{ApiError, ApiResult};
use crate::feeds::subscription::{ResumePosition, Step, Subscription, check_height_range};
use crate::http::consistency::parse_header;
use crate::http::extract::Query;
use crate::http::request_scope::RequestScope;
use crate::payload::append_json;

pub const LAST_EVENT_ID: HeaderName = HeaderName::from_static("last-event-id");
const STATUS_INTERVAL: Duration = Duration::from_secs(5);

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct StreamOptions {
    /// The default is the next final block.
    from_height: Option<u64>,
    /// Starts after this block, in place of `from_height`. If a recovery has abandoned it, the stream fails with `branch_abandoned`.
    #[param(value_type = Option<schema::BlockReference>)]
    after: Option<BlockReference>,
    /// The incarnation in which the client saw `after`, or the blocks before `from_height`.
    incarnation: Option<u32>,
    /// The stream ends after this block.
    to_height: Option<u64>,
    #[param(value_type = Option<schema::Name>)]
    sender: Option<Name>,
    /// The called contract, or one that emitted an event.
    #[param(value_type = Option<schema::Name>)]
    contract: Option<Name>,
    #[param(value_type = Option<schema::Name>)]
    action: Option<Name>,
    /// Only receipts with this event.
    #[param(value_type = Option<schema::Name>)]
    event: Option<Name>,
    /// Only receipts with an event that has this value in a topic field.
    topic: Option<String>,
    receipts: Option<ReceiptDetail>,
    /// Send brief receipts with only their matching events, in place of `receipts`.
    events: Option<EventSelection>,
    /// Omit the blocks that have no matching receipt.
    skip_empty: Option<bool>,
}

/// The block that a `Last-Event-ID` resumes after.
enum EventId {
    Block(BlockReference),
    Height(u64),
}

impl FromStr for EventId {
    type Err = InvalidBlockReference;

    fn from_str(text: &str) -> Result<Self, InvalidBlockReference> {
        (text.parse().map(Self::Height)).or_else(|_| text.parse().map(Self::Block))
    }
}

struct EventStream {
    caller: Caller,
    inbox: Arc<Inbox>,
    subscription: Subscription,
    /// When a `status` event is due.
    status_time: Instant,
    has_failed: bool,
}

/// One server-sent `block` event per final block, with the matching receipts
#[utoipa::path(
    get,
    path = "/v1/stream",
    operation_id = "streamBlocks",
    params(
        StreamOptions,
        ("Last-Event-ID" = Option<String>, Header, nullable = false, pattern = "^[0-9]{1,19}(-[0-9]{1,19}-[0-9a-fA-F]{64})?$", description = "Resume after the event with this id, or after this height. Overrides `from_height`, `after` and `incarnation`.")
    ),
    responses((status = OK, content(("text/event-stream"))))
)]
pub async fn stream_blocks(
    scope: RequestScope,
    Query(options): Query<StreamOptions>,
    headers: HeaderMap,
) -> ApiResult<impl IntoResponse> {
    let (from_height, after, incarnation) =
        match parse_header(&headers, &LAST_EVENT_ID, "an event id")? {
            Some(EventId::Block(block)) => (None, Some(block), None),
            Some(EventId::Height(height)) => (Some(height.saturating_add(1)), None, None),
            None => (options.from_height, options.after, options.incarnation),
        };
    check_height_range(options.from_height, options.to_height)?;
    let request = SubscribeRequest {
        subscription: 0,
        from_height,
        after,
        incarnation,
        to_height: options.to_height,
        sender: options.sender,
        contract: options.contract,
        action: options.action,
        event: options.event,
        topic: options.topic,
        receipts: options.receipts,
        events: options.events,
        skip_empty: options.skip_empty,
    };
    // Without a start of its own, a client needs an id to resume from before the first block.
    let status_delay = match (from_height, after) {
        (None, None) => Duration::ZERO,
        _ => STATUS_INTERVAL,
    };
    let (height, caller, inbox) = (scope.get_height(), scope.into_caller(), Arc::default());
    let events = EventStream {
        subscription: Subscription::start(caller.clone(), Arc::clone(&inbox), request, height)?,
        caller,
        inbox,
        status_time: Instant::now() + status_delay,
        has_failed: false,
    };
    let chunks = stream::unfold(events, async |mut events| {
        let chunk = events.create_chunk().await?;
        events.status_time = Instant::now() + STATUS_INTERVAL;
        let chunk = events.caller.connection.lease_buffer(chunk);
        Some((Ok::<_, Infallible>(chunk), events))
    });
    let headers = [
        (header::CONTENT_TYPE, "text/event-stream"),
        (header::CACHE_CONTROL, "no-cache"),
        // Otherwise nginx holds events back until its buffer is full.
        (HeaderName::from_static("x-accel-buffering"), "no"),
    ];
    Ok((headers, Body::from_stream(chunks)))
}

/// Writes an event up to its data.
fn write_event_start(text: &mut Vec<u8>, name: &str, position: ResumePosition) {
    let _ = writeln!(text, "event: {name}");
    if let Some(block) = position.after {
        let _ = writeln!(text, "id: {block}");
    } else if let Some(height) = position.next_height.checked_sub(1) {
        let _ = writeln!(text, "id: {height}");
    }
    text.extend_from_slice(b"data: ");
}

impl EventStream {
    /// Returns the next part of the stream, or `None` at its end.
    async fn create_chunk(&mut self) -> Option<Vec<u8>> {
        let write_prefix = |text: &mut Vec<u8>, block: BlockReference| {
            write_event_start(text, "block", block.into());
        };
        while !self.has_failed && !self.subscription.has_ended() {
            // No event is ahead of the applied state, so the client's next request finds its effects.
            let delivered_height = self.caller.context.delivery.get_height();
            let applied_height = self
                .caller
                .context
                .source
                .get_head()
                .chain_state
                .header
                .height;
            let max_height = delivered_height.min(applied_height);
            if !self.subscription.is_within_block() {
                self.caller.check_availability().ok()?;
                if Instant::now() >= self.status_time {
                    return Some(self.create_status_event(max_height));
                }
            }
            match self.subscription.read_chunk(max_height, write_prefix) {
                Ok(Step::Chunk(mut chunk)) => {
                    if chunk.is_last {
                        chunk.text.extend_from_slice(b"\n\n");
                    }
                    return Some(chunk.text);
                }
                Ok(Step::Blocked) if self.subscription.is_within_block() => {
                    if let Err(error) = Box::pin(self.subscription.wait_until_unblocked()).await {
                        return Some(self.create_error_event(error));
                    }
                }
                Ok(Step::CaughtUp) if self.subscription.has_ended() => {}
                Ok(Step::Blocked | Step::CaughtUp) => {
                    tokio::select! {
                        biased;
                        () = self.inbox.signal.notified() => {}
                        () = self.caller.context.source.wait_for_height(applied_height + 1),
                            if applied_height < delivered_height => {}
                        () = sleep_until(self.status_time) => {}
                        () = self.caller.wait_until_unavailable() => {}
                    }
                }
                Err(error) => return Some(self.create_error_event(error)),
            }
        }
        None
    }

    /// Its id makes a client that reconnects resume after the skipped blocks.
    fn create_status_event(&mut self, max_height: u64) -> Vec<u8> {
        self.subscription.skip_unmarked_blocks(max_height);
        let (mut event, position) = (Vec::new(), self.subscription.update_resume_position());
        write_event_start(&mut event, "status", position);
        append_json(
            &mut event,
            &self.caller.context.source.get_head().get_freshness(),
        );
        event.extend_from_slice(b"\n\n");
        event
    }

    /// Ends the stream. Within an event there is no message, so that clients discard the part.
    fn create_error_event(&mut self, error: ApiError) -> Vec<u8> {
        self.has_failed = true;
        let mut event = Vec::new();
        if !self.subscription.is_within_block() {
            event.extend_from_slice(b"event: error\ndata: ");
            append_json(&mut event, &ErrorResponse { error: *error.body });
            event.extend_from_slice(b"\n\n");
        }
        event
    }
}
