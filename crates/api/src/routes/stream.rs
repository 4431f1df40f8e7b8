//! Final blocks as server-sent events.
//!
//! Each subscriber reads at its own pace from the history, so a slow one needs no buffer and
//! misses no block.

use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::http::{HeaderMap, HeaderName, header};
use axum::response::IntoResponse;
use futures::{StreamExt, stream};
use meterchain_types::Name;
use serde::Deserialize;
use serde_json::json;
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::timeout;

use super::blocks::load_block;
use crate::connection::Connection;
use crate::consistency::parse_header;
use crate::context::Context;
use crate::error::{ApiError, ApiResult};
use crate::extract::Query;
use crate::json::{ReceiptDetail, TransactionFilter, write_block};
use crate::request_scope::RequestScope;

pub const LAST_EVENT_ID: HeaderName = HeaderName::from_static("last-event-id");
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(5);

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct StreamOptions {
    from_height: Option<u64>,
    to_height: Option<u64>,
    sender: Option<Name>,
    contract: Option<Name>,
    action: Option<Name>,
    event: Option<Name>,
    #[serde(default)]
    receipts: ReceiptDetail,
}

struct Subscription {
    context: Arc<Context>,
    /// `None` after an error.
    next_height: Option<u64>,
    last_height: u64,
    filter: TransactionFilter,
    detail: ReceiptDetail,
    _slot: OwnedSemaphorePermit,
    _connection: Arc<Connection>,
}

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
    let slot = context
        .stream_slots
        .clone()
        .try_acquire_owned()
        .map_err(|_| {
            ApiError::overloaded(format!(
                "the node has reached its limit of {} streams",
                context.config.max_streams
            ))
        })?;
    let first_height = context.services.history.get_first_height()?.unwrap_or(0);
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
    let subscription = Subscription {
        context,
        next_height: Some(start_height),
        last_height: options.to_height.unwrap_or(u64::MAX),
        filter: TransactionFilter {
            sender,
            contract,
            action,
            event,
        },
        detail: options.receipts,
        _slot: slot,
        _connection: connection,
    };
    let messages = stream::unfold(subscription, async |mut subscription| {
        Some((subscription.create_message().await?, subscription))
    });
    Ok((
        [
            (header::CONTENT_TYPE, "text/event-stream"),
            (header::CACHE_CONTROL, "no-cache"),
            // Otherwise nginx holds events back until its buffer is full.
            (HeaderName::from_static("x-accel-buffering"), "no"),
        ],
        Body::from_stream(messages.map(ApiResult::Ok)),
    ))
}

impl Subscription {
    async fn create_message(&mut self) -> Option<Vec<u8>> {
        let height = self
            .next_height
            .filter(|height| *height <= self.last_height)?;
        if timeout(KEEPALIVE_INTERVAL, self.context.wait_for_height(height))
            .await
            .is_err()
        {
            let status = json!(self.context.get_head().get_freshness());
            return Some(format!("event: status\ndata: {status}\n\n").into_bytes());
        }
        let (context, filter, detail) = (self.context.clone(), self.filter, self.detail);
        let render = move || {
            let mut message = format!("event: block\nid: {height}\ndata: ").into_bytes();
            write_block(
                &context,
                &mut message,
                &load_block(&context, &context.get_head(), height)?,
                filter,
                detail,
            );
            message.extend_from_slice(b"\n\n");
            Ok(message)
        };
        let message = self.context.reads.wait_and_run_job(render).await;
        self.next_height = message.is_ok().then_some(height + 1);
        Some(message.unwrap_or_else(|error| {
            format!("event: error\ndata: {}\n\n", json!({ "error": error })).into_bytes()
        }))
    }
}
