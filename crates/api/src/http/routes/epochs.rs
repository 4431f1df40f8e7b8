//! Epochs and the liveness of their producers.

use axum::response::Response;
use meterchain_chain::records::read_epoch;
use meterchain_models::{ProducerList, ProducerLiveness, schema};

use crate::error::{ApiError, ApiResult};
use crate::http::extract::Path;
use crate::http::request_scope::RequestScope;

/// A producer is live if it made a block in this many rotations' worth of final blocks.
const LIVENESS_ROTATION_COUNT: u64 = 2;

/// A past, current or scheduled epoch
#[utoipa::path(
    get,
    path = "/v1/epochs/{epoch}",
    operation_id = "getEpoch",
    params(("epoch" = u64, Path, example = 0)),
    responses((status = OK, body = schema::Epoch))
)]
pub async fn get_epoch(scope: RequestScope, Path(epoch): Path<u64>) -> ApiResult<Response> {
    let read = move |scope: &RequestScope| {
        read_epoch(&scope.head.chain_state.state, epoch)?.ok_or_else(|| {
            ApiError::not_found(format!("epoch {epoch} is not scheduled")).into_retryable()
        })
    };
    scope.read_json(read).await
}

/// Which producers have recently made a final block
#[utoipa::path(get, path = "/v1/producers", operation_id = "listProducers", responses((status = OK, body = ProducerList)))]
pub async fn list_producers(scope: RequestScope) -> ApiResult<Response> {
    scope.read_json(describe_producers).await
}

/// Counts blocks instead of slots, so that a halt of the chain blames no producer.
fn describe_producers(scope: &RequestScope) -> ApiResult<ProducerList> {
    let (head, height) = (&scope.head.chain_state, scope.get_height());
    let block_count = LIVENESS_ROTATION_COUNT * head.epoch.producers.len() as u64;
    let mut headers = Vec::new();
    for height in (1..=height).rev().take(block_count as usize) {
        headers.extend(scope.context.source.read_header(height)?);
    }
    let is_conclusive = headers.len() as u64 == block_count && !scope.head.get_freshness().stale;
    let oldest_epoch = match headers.last() {
        Some(header) if is_conclusive => read_epoch(&head.state, header.epoch)?,
        _ => None,
    };
    let producers = head.epoch.producers.iter().map(|producer| {
        let last_header = headers
            .iter()
            .find(|header| header.producer == producer.name);
        let had_turns = (oldest_epoch.as_ref())
            .is_some_and(|epoch| epoch.find_producer(&producer.public_key).is_some());
        ProducerLiveness {
            name: producer.name,
            last_height: last_header.map(|header| header.height),
            is_live: (had_turns || (is_conclusive && last_header.is_some()))
                .then_some(last_header.is_some()),
        }
    });
    Ok(ProducerList {
        height,
        epoch: head.epoch.epoch,
        producers: producers.collect(),
    })
}
