//! Final blocks by height.

use bytes::Bytes;
use meterchain_storage::HistoryStore;
use meterchain_types::{Block, LocalFault};
use serde::Deserialize;
use serde_json::json;

use crate::context::Context;
use crate::error::{ApiError, ApiResult};
use crate::extract::{PageLimit, Path, Query};
use crate::final_head::FinalHead;
use crate::json::{
    JsonObject, JsonText, ReceiptDetail, TransactionFilter, write_block, write_header,
};
use crate::request_scope::RequestScope;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct BlockOptions {
    #[serde(default)]
    receipts: ReceiptDetail,
}

pub async fn get_block(
    scope: RequestScope,
    Path(height): Path<u64>,
    Query(options): Query<BlockOptions>,
) -> ApiResult<JsonText> {
    let read = move |scope: &RequestScope| {
        let block = load_block(&scope.context, &scope.head, height)?;
        let mut output = Vec::new();
        write_block(
            &scope.context,
            &mut output,
            &block,
            TransactionFilter::default(),
            options.receipts,
        );
        Ok(JsonText(output))
    };
    scope.run_read(read).await
}

pub async fn get_raw_block(scope: RequestScope, Path(height): Path<u64>) -> ApiResult<Bytes> {
    scope
        .run_read(move |scope| {
            read_at_height(
                &scope.context,
                &scope.head,
                height,
                HistoryStore::read_encoded_block,
            )
        })
        .await
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct HeaderRange {
    /// By default the range ends at the latest final block.
    from_height: Option<u64>,
    #[serde(default)]
    limit: PageLimit,
}

pub async fn list_headers(
    scope: RequestScope,
    Query(range): Query<HeaderRange>,
) -> ApiResult<JsonText> {
    let read = move |scope: &RequestScope| {
        let (context, final_height) = (&scope.context, scope.get_height());
        let first_height = context.services.history.get_first_height()?.unwrap_or(0);
        let latest_page_start = (final_height + 1)
            .saturating_sub(range.limit.0 as u64)
            .max(first_height);
        let heights =
            (range.from_height.unwrap_or(latest_page_start)..=final_height).take(range.limit.0);
        let headers = heights
            .map(|height| read_at_height(context, &scope.head, height, HistoryStore::read_header))
            .collect::<ApiResult<Vec<_>>>()?;
        let mut output = Vec::new();
        JsonObject::open(&mut output)
            .write_value("first_height", &first_height)
            .write_value("final_height", &final_height)
            .write_objects("blocks", &headers, write_header);
        Ok(JsonText(output))
    };
    scope.run_read(read).await
}

/// Returns the latest block from memory, and any other from the history.
pub fn load_block(context: &Context, head: &FinalHead, height: u64) -> ApiResult<Block> {
    match &head.block {
        Some(latest) if latest.block.header.height == height => Ok(latest.block.clone()),
        _ => Ok(read_at_height(context, head, height, HistoryStore::read_block)?.block),
    }
}

fn read_at_height<T>(
    context: &Context,
    head: &FinalHead,
    height: u64,
    read: impl FnOnce(&HistoryStore, u64) -> Result<Option<T>, LocalFault>,
) -> ApiResult<T> {
    let final_height = head.chain_state.header.height;
    if height > final_height {
        let error = ApiError::not_found(format!(
            "height {height} exceeds the final height {final_height}"
        ));
        return Err(error
            .with_details(json!({ "final_height": final_height }))
            .into_retryable());
    }
    let history = &context.services.history;
    match read(history, height)? {
        Some(value) => Ok(value),
        None => Err(ApiError::history_unavailable(
            &format!("height {height}"),
            history.get_first_height()?.unwrap_or(0),
        )),
    }
}
