//! Final blocks by height.

use axum::response::Response;
use meterchain_models::{Block, HeaderPage, ReceiptDetail};
use meterchain_storage::HistoryStore;
use meterchain_types::LocalFault;
use serde::Deserialize;
use utoipa::IntoParams;

use super::openapi::Binary;
use crate::error::ApiResult;
use crate::http::extract::{PageLimit, Path, Query};
use crate::http::request_scope::RequestScope;
use crate::payload::{JSON, OCTET_STREAM, Payload, append_json};
use crate::queries::receipts::{FinalEntry, ReceiptDecoder, summarize_block};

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
    let read = move |scope: &RequestScope| match options.receipts.unwrap_or_default() {
        ReceiptDetail::None => read_summary(scope, height),
        detail => read_receipts(scope, height, detail),
    };
    let reads_archive = scope.context.source.is_archived(height);
    scope.read_stored_payload(reads_archive, read).await
}

fn read_summary(
    RequestScope { context, head, .. }: &RequestScope,
    height: u64,
) -> ApiResult<Payload> {
    context
        .source
        .read_at_height(head, height, |history, height| {
            if let Some(block) = context.source.get_cached_block(height) {
                return Ok(Some(Payload::new(
                    JSON,
                    block.get_summary_text().to_vec().into(),
                )));
            }
            let stored = history
                .read_header(height)?
                .zip(history.read_block_totals(height)?);
            Ok(
                stored
                    .map(|(header, totals)| Payload::from_json(&summarize_block(&header, totals))),
            )
        })
}

/// Encodes one receipt at a time, so that a large block is never in memory as models.
fn read_receipts(
    RequestScope { context, head, .. }: &RequestScope,
    height: u64,
    detail: ReceiptDetail,
) -> ApiResult<Payload> {
    let indexed = context.source.load_block(head, height)?;
    let mut decoder = ReceiptDecoder::new(&context.source.abis, &head.chain_state);
    let mut text = indexed.get_summary_text().to_vec();
    text.pop();
    text.extend(br#","transactions":["#);
    for (index, entry) in indexed.block.entries.iter().enumerate() {
        text.extend((index > 0).then_some(b','));
        let entry = FinalEntry::new(&indexed.block, entry);
        append_json(&mut text, &decoder.select_block_receipt(entry, detail));
    }
    text.extend(b"]}");
    text.shrink_to_fit();
    Ok(Payload::new(JSON, text.into()))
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
    scope.check_raw_block_access()?;
    let is_admin = scope.check_admin_access().is_ok();
    let read = move |RequestScope { context, head, .. }: &RequestScope| {
        // The operator can also export the blocks whose branch is unproven.
        let unfiltered = &context.get_node_services()?.history;
        let bytes = context
            .source
            .read_at_height(head, height, |history, height| {
                if is_admin { unfiltered } else { history }.read_encoded_block(height)
            })?;
        Ok(Payload::new(OCTET_STREAM, bytes))
    };
    let reads_archive = scope.context.source.is_archived(height);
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
    let (first_height, final_height) =
        (scope.context.source.get_first_height()?, scope.get_height());
    let latest_page_start = (final_height + 1)
        .saturating_sub(range.limit.0 as u64)
        .max(first_height);
    let from_height = range.from_height.unwrap_or(latest_page_start);
    let reads_archive = scope.context.source.is_archived(from_height);
    let read = move |scope: &RequestScope| {
        let history = scope.context.source.get_history()?;
        let find_lost_end = |height| match history.read_header(height) {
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
            scope
                .context
                .source
                .read_at_height(&scope.head, height, HistoryStore::read_header)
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
