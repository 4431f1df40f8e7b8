//! Final blocks as server-sent events.
//!
//! A subscription is only a position in the chain. It copies its events in chunks from blocks that
//! all subscriptions share, so a slow one holds no block in memory and misses none.

use std::convert::Infallible;
use std::io::Write;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use axum::body::Body;
use axum::http::{HeaderMap, HeaderName, header};
use axum::response::IntoResponse;
use futures::stream;
use meterchain_models::{ErrorResponse, ReceiptDetail, schema};
use meterchain_types::Name;
use serde::Deserialize;
use tokio::time::{Instant, sleep, timeout_at};
use utoipa::IntoParams;

use super::blocks::load_block;
use crate::consistency::parse_header;
use crate::context::Context;
use crate::error::{ApiError, ApiResult};
use crate::extract::Query;
use crate::indexed_block::{IndexedBlock, TransactionFilter};
use crate::limits::{Connection, Flow, Lease, Resource};
use crate::payload::append_json;
use crate::receipts::ReceiptDecoder;
use crate::request_scope::RequestScope;
use crate::subscribers::Subscriber;

pub const LAST_EVENT_ID: HeaderName = HeaderName::from_static("last-event-id");
const STATUS_INTERVAL: Duration = Duration::from_secs(5);
const OVERLOAD_RETRY_DELAY: Duration = Duration::from_millis(200);
/// A chunk ends with the receipt that takes it beyond this size.
const CHUNK_BYTES: usize = 28 << 10;
/// A stream that has produced this much without waiting for a block waits for a bulk turn.
const MAX_BURST_BYTES: usize = 8 << 10;
/// What a skipped block counts towards that.
const SKIPPED_BLOCK_BYTES: usize = 64;

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct StreamOptions {
    /// The default is the next final block.
    from_height: Option<u64>,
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
    receipts: Option<ReceiptDetail>,
    /// Omit the blocks that have no matching receipt.
    skip_empty: Option<bool>,
}

struct Subscription {
    context: Arc<Context>,
    connection: Arc<Connection>,
    subscriber: Arc<Subscriber>,
    detail: ReceiptDetail,
    /// The height and the next entry of a block that has been sent in part.
    position: Option<(u64, usize)>,
    /// What has been produced since the last wait.
    burst_bytes: usize,
    has_failed: bool,
    _lease: Lease,
}

/// One server-sent `block` event per final block, with the matching receipts
#[utoipa::path(
    get,
    path = "/v1/stream",
    operation_id = "streamBlocks",
    params(
        StreamOptions,
        ("Last-Event-ID" = Option<u64>, Header, nullable = false, description = "Resume after this height. Overrides `from_height`.")
    ),
    responses((status = OK, content(("text/event-stream"))))
)]
pub async fn stream_blocks(
    RequestScope {
        context,
        connection,
        head,
    }: RequestScope,
    Query(options): Query<StreamOptions>,
    headers: HeaderMap,
) -> ApiResult<impl IntoResponse> {
    let last_event_id = parse_header::<u64>(&headers, &LAST_EVENT_ID, "a height")?;
    let start_height = match last_event_id
        .map(|height| height.saturating_add(1))
        .or(options.from_height)
    {
        Some(height) => height,
        None => {
            head.check_caught_up()?;
            head.chain_state.header.height + 1
        }
    };
    let first_height = context.get_first_height()?;
    if start_height < first_height {
        return Err(ApiError::history_unavailable(
            &format!("height {start_height}"),
            first_height,
        ));
    }
    let StreamOptions {
        sender,
        contract,
        action,
        event,
        ..
    } = options;
    let subscriber = Arc::new(Subscriber {
        filter: TransactionFilter {
            sender,
            contract,
            action,
            event,
        },
        should_skip_empty: options.skip_empty.unwrap_or_default(),
        next_height: start_height.into(),
        last_height: options.to_height.unwrap_or(u64::MAX),
        connection_id: connection.id,
        signal: Arc::default(),
    });
    context.subscribers.add_subscriber(&subscriber);
    let subscription = Subscription {
        _lease: connection.acquire_lease(Resource::Streams, 1),
        context,
        connection,
        subscriber,
        detail: options.receipts.unwrap_or_default(),
        position: None,
        burst_bytes: MAX_BURST_BYTES,
        has_failed: false,
    };
    let chunks = stream::unfold(subscription, async |mut subscription| {
        let chunk = subscription.create_chunk().await?;
        Some((
            Ok::<_, Infallible>(subscription.connection.lease_buffer(chunk)),
            subscription,
        ))
    });
    let headers = [
        (header::CONTENT_TYPE, "text/event-stream"),
        (header::CACHE_CONTROL, "no-cache"),
        // Otherwise nginx holds events back until its buffer is full.
        (HeaderName::from_static("x-accel-buffering"), "no"),
    ];
    Ok((headers, Body::from_stream(chunks)))
}

impl Subscription {
    /// Returns the next part of the stream, or `None` at its end.
    async fn create_chunk(&mut self) -> Option<Vec<u8>> {
        let status_time = Instant::now() + STATUS_INTERVAL;
        loop {
            let next_height = self.subscriber.next_height.load(Ordering::Relaxed);
            let (height, start_index) = self.position.unwrap_or((next_height, 0));
            if self.has_failed || height > self.subscriber.last_height {
                return None;
            }
            let is_final = height <= self.context.get_head().chain_state.header.height;
            if !is_final {
                self.burst_bytes = 0;
                match timeout_at(status_time, self.subscriber.signal.notified()).await {
                    Ok(()) => continue,
                    Err(_) => return Some(self.create_status_event()),
                }
            }
            if self.burst_bytes >= MAX_BURST_BYTES {
                self.burst_bytes = 0;
                Box::pin(self.context.subscribers.wait_for_bulk_turn()).await;
                if self.position.is_none() && Instant::now() >= status_time {
                    return Some(self.create_status_event());
                }
            }
            let block = match self.context.get_cached_block(height) {
                Some(block) => Ok(block),
                None => Box::pin(self.read_block(height)).await,
            };
            // A chunk can be as large as one receipt. Nothing may be awaited before its lease.
            if self.context.connections.is_overdrawn(Resource::Bytes) {
                Box::pin(self.context.connections.wait_for_room(Resource::Bytes)).await;
            }
            let chunk = match block {
                Ok(block) => self.encode_chunk(&block, start_index),
                Err(error) => self.create_error_event(error),
            };
            self.burst_bytes += chunk.len().max(SKIPPED_BLOCK_BYTES);
            if !chunk.is_empty() {
                return Some(chunk);
            }
        }
    }

    async fn read_block(&self, height: u64) -> ApiResult<Arc<IndexedBlock>> {
        loop {
            let context = self.context.clone();
            let flow = Flow::new(self.connection.client, "stream", self.connection.id);
            let read = move || load_block(&context, &context.get_head(), height);
            let pool = (self.context).select_read_pool(self.context.is_archived(height));
            match pool.run_job(flow, read).await {
                Err(error) if error.is_overloaded() => sleep(OVERLOAD_RETRY_DELAY).await,
                result => return result,
            }
        }
    }

    /// Returns the part of the event of `block` from the entry at `start_index` on, and advances.
    fn encode_chunk(&mut self, block: &IndexedBlock, start_index: usize) -> Vec<u8> {
        let (height, filter) = (block.block.header.height, &self.subscriber.filter);
        let mut next_match = block.find_match(filter, start_index);
        let mut chunk = Vec::new();
        let is_first_chunk = self.position.take().is_none();
        if is_first_chunk {
            self.subscriber
                .next_height
                .fetch_max(height + 1, Ordering::Relaxed);
            if next_match.is_none() && self.subscriber.should_skip_empty {
                return chunk;
            }
            chunk.reserve(if next_match.is_some() { 1_280 } else { 512 });
            let _ = write!(chunk, "event: block\nid: {height}\ndata: ");
            chunk.extend_from_slice(block.get_summary_text());
            if self.detail == ReceiptDetail::None {
                chunk.extend_from_slice(b"\n\n");
                return chunk;
            }
            // Reopens the object.
            chunk.pop();
            chunk.extend_from_slice(br#","transactions":["#);
        }
        while let Some(index) = next_match {
            if chunk.len() > CHUNK_BYTES {
                self.position = Some((height, index));
                return chunk;
            }
            let head = self.context.get_head();
            let mut decoder = ReceiptDecoder::new(&self.context.abis, &head.chain_state);
            block.append_receipt(&mut chunk, index, self.detail, &mut decoder);
            next_match = block.find_match(filter, index + 1);
            chunk.extend(next_match.map(|_| b','));
        }
        chunk.extend_from_slice(b"]}\n\n");
        chunk
    }

    fn create_status_event(&self) -> Vec<u8> {
        let mut event = b"event: status\n".to_vec();
        // A client that reconnects then resumes after the skipped blocks.
        let next_height = self.subscriber.next_height.load(Ordering::Relaxed);
        if self.subscriber.should_skip_empty && next_height > 0 {
            let _ = writeln!(event, "id: {}", next_height - 1);
        }
        event.extend_from_slice(b"data: ");
        append_json(&mut event, &self.context.get_head().get_freshness());
        event.extend_from_slice(b"\n\n");
        event
    }

    /// Ends the stream. Within an event there is no message, so that clients discard the part.
    fn create_error_event(&mut self, error: ApiError) -> Vec<u8> {
        self.has_failed = true;
        let mut event = Vec::new();
        if self.position.is_none() {
            event.extend_from_slice(b"event: error\ndata: ");
            append_json(&mut event, &ErrorResponse { error: *error.body });
            event.extend_from_slice(b"\n\n");
        }
        event
    }
}

impl Drop for Subscription {
    fn drop(&mut self) {
        self.context.subscribers.remove_subscriber(&self.subscriber);
    }
}
