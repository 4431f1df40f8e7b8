//! Final blocks by height.

use std::sync::Arc;

use axum::response::Response;
use meterchain_models::{Block, HeaderPage, ReceiptDetail};
use meterchain_storage::HistoryStore;
use meterchain_types::LocalFault;
use serde::Deserialize;
use serde_json::json;
use utoipa::IntoParams;

use super::openapi::Binary;
use crate::context::Context;
use crate::error::{ApiError, ApiResult};
use crate::final_head::FinalHead;
use crate::http::extract::{PageLimit, Path, Query};
use crate::http::request_scope::RequestScope;
use crate::payload::{OCTET_STREAM, Payload};
use crate::queries::indexed_block::IndexedBlock;
use crate::queries::receipts::{FinalEntry, ReceiptDecoder, describe_block};

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct BlockOptions {
    receipts: Option<ReceiptDetail>,
}

/// A final block
#[utoipa::path(
    get,
    path = "/v1/blocks/{height}",
    operation_id = "getBlock",
    params(("height" = u64, Path, example = 1), BlockOptions),
    responses((status = OK, body = Block))
)]
pub async fn get_block(
    scope: RequestScope,
    Path(height): Path<u64>,
    Query(options): Query<BlockOptions>,
) -> ApiResult<Response> {
    let read = move |RequestScope { context, head, .. }: &RequestScope| {
        let (block, detail) = (
            &load_block(context, head, height)?.block,
            options.receipts.unwrap_or_default(),
        );
        let mut decoder = ReceiptDecoder::new(&context.abis, &head.chain_state);
        let receipts = (block.entries.iter()).filter_map(|entry| {
            decoder.select_block_receipt(FinalEntry::new(block, entry), detail)
        });
        Ok(Payload::from_json(&describe_block(
            block,
            (detail != ReceiptDetail::None).then(|| receipts.collect()),
        )))
    };
    let reads_archive = scope.context.is_archived(height);
    scope.read_stored_payload(reads_archive, read).await
}

/// The canonical encoding of a final block and its certificate
#[utoipa::path(
    get,
    path = "/v1/blocks/{height}/raw",
    operation_id = "getRawBlock",
    params(("height" = u64, Path, example = 1)),
    responses((status = OK, body = inline(Binary), content_type = OCTET_STREAM))
)]
pub async fn get_raw_block(scope: RequestScope, Path(height): Path<u64>) -> ApiResult<Response> {
    let read = move |RequestScope { context, head, .. }: &RequestScope| {
        let bytes = read_at_height(context, head, height, HistoryStore::read_encoded_block)?;
        Ok(Payload::new(OCTET_STREAM, bytes))
    };
    let reads_archive = scope.context.is_archived(height);
    scope.read_stored_payload(reads_archive, read).await
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct HeaderRange {
    /// By default the page ends at the latest final block.
    from_height: Option<u64>,
    #[serde(default)]
    #[param(value_type = Option<u32>, minimum = 1, maximum = 1000)]
    limit: PageLimit,
}

/// Headers of final blocks, in ascending order
#[utoipa::path(
    get,
    path = "/v1/blocks",
    operation_id = "listHeaders",
    params(HeaderRange),
    responses((status = OK, body = HeaderPage))
)]
pub async fn list_headers(
    scope: RequestScope,
    Query(range): Query<HeaderRange>,
) -> ApiResult<Response> {
    let (first_height, final_height) = (scope.context.get_first_height()?, scope.get_height());
    let latest_page_start = (final_height + 1)
        .saturating_sub(range.limit.0 as u64)
        .max(first_height);
    let from_height = range.from_height.unwrap_or(latest_page_start);
    let reads_archive = scope.context.is_archived(from_height);
    let read = move |scope: &RequestScope| {
        let find_lost_end = |height| match scope.context.services.history.read_header(height) {
            Err(LocalFault::LostBlocks { next_height }) => Some(Ok(next_height)),
            result => result.err().map(Err),
        };
        // The latest page starts after lost blocks.
        let from_height = match range.from_height {
            None if reads_archive => ((from_height..=final_height).rev().find_map(find_lost_end))
                .unwrap_or(Ok(from_height))?,
            _ => from_height,
        };
        let heights = (from_height..=final_height).take(range.limit.0);
        let blocks = heights.map(|height| {
            read_at_height(
                &scope.context,
                &scope.head,
                height,
                HistoryStore::read_header,
            )
            .map(|header| (&header).into())
        });
        Ok(Payload::from_json(&HeaderPage {
            first_height,
            final_height,
            blocks: blocks.collect::<ApiResult<_>>()?,
        }))
    };
    scope.read_stored_payload(reads_archive, read).await
}

/// Returns the block at `height` from memory, or else from the history.
pub fn load_block(
    context: &Context,
    head: &FinalHead,
    height: u64,
) -> ApiResult<Arc<IndexedBlock>> {
    read_at_height(context, head, height, |history, height| {
        if let Some(block) = context.get_cached_block(height) {
            return Ok(Some(block));
        }
        let block = history.read_block(height)?;
        Ok(block.map(|block| context.stored_blocks.insert_block(&block.block)))
    })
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
    let describe_gap = |fault| match (history.find_archive_gap(height), &fault) {
        (gap, &LocalFault::LostBlocks { next_height }) => {
            ApiError::from(fault).with_details(json!({
                "first_height": next_height,
                "from_height": gap.map_or(height, |gap| gap.start),
                "to_height": next_height - 1,
            }))
        }
        (Some(gap), _) => ApiError::from(fault)
            .with_details(json!({ "from_height": gap.start, "to_height": gap.end - 1 })),
        (None, _) => ApiError::from(fault),
    };
    match read(history, height).map_err(describe_gap)? {
        Some(value) => Ok(value),
        None => Err(ApiError::history_unavailable(
            &format!("height {height}"),
            context.get_first_height()?,
        )),
    }
}
