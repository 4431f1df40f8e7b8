//! Final blocks as server-sent events.
//!
//! Each subscriber reads at its own pace from the history, so a slow one needs no buffer and
//! misses no block.

use std::sync::Arc;
use std::time::Duration;

use axum::Extension;
use axum::body::Body;
use axum::extract::State;
use axum::http::{HeaderMap, header};
use axum::response::IntoResponse;
use futures::{StreamExt, stream};
use meterchain_types::Name;
use serde::Deserialize;
use serde_json::json;
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::timeout;

use super::blocks::load_block;
use crate::connection::Connection;
use crate::context::Context;
use crate::error::{ApiError, ApiResult};
use crate::extract::{ApiState, Query};
use crate::json::{ReceiptDetail, TransactionFilter, write_block};

pub const LAST_EVENT_ID: &str = "last-event-id";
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
    State(context): ApiState,
    Extension(connection): Extension<Arc<Connection>>,
    Query(options): Query<StreamOptions>,
    headers: HeaderMap,
) -> ApiResult<impl IntoResponse> {
    let start_height = match parse_resume_height(&headers)?.or(options.from_height) {
        Some(height) => height,
        None => context.get_ready_head()?.chain_state.header.height + 1,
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
    let first_height = context
        .run_read(|context| Ok(context.services.history.get_first_height()?.unwrap_or(0)))
        .await?;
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
        ],
        Body::from_stream(messages.map(ApiResult::Ok)),
    ))
}

/// Returns the height after the one that a reconnecting `EventSource` has last received.
fn parse_resume_height(headers: &HeaderMap) -> ApiResult<Option<u64>> {
    let Some(value) = headers.get(LAST_EVENT_ID) else {
        return Ok(None);
    };
    let height: Option<u64> = value.to_str().ok().and_then(|text| text.parse().ok());
    let height = height.ok_or_else(|| {
        ApiError::malformed(format!("Last-Event-ID: expected a height, got {value:?}"))
    })?;
    Ok(Some(height.saturating_add(1)))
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
            return Some(b": keepalive\n\n".to_vec());
        }
        let (context, filter, detail) = (self.context.clone(), self.filter, self.detail);
        let render = move || {
            let mut message = format!("event: block\nid: {height}\ndata: ").into_bytes();
            write_block(
                &context,
                &mut message,
                &load_block(&context, height)?,
                filter,
                detail,
            )?;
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
