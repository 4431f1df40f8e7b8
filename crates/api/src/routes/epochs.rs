//! Epochs and the liveness of their producers.

use axum::Json;
use meterchain_chain::records::read_epoch;
use meterchain_types::EpochConfig;
use serde_json::{Value, json};

use crate::error::{ApiError, ApiResult};
use crate::extract::Path;
use crate::request_scope::RequestScope;

/// A producer is live if it made a block in this many rotations' worth of final blocks.
const LIVENESS_ROTATION_COUNT: u64 = 2;

pub async fn get_epoch(
    scope: RequestScope,
    Path(epoch): Path<u64>,
) -> ApiResult<Json<EpochConfig>> {
    let read = move |scope: &RequestScope| {
        read_epoch(&scope.head.chain_state.state, epoch)?.ok_or_else(|| {
            ApiError::not_found(format!("epoch {epoch} is not scheduled")).into_retryable()
        })
    };
    scope.run_read(read).await.map(Json)
}

pub async fn list_producers(scope: RequestScope) -> ApiResult<Json<Value>> {
    scope.run_read(describe_producers).await.map(Json)
}

/// Counts blocks instead of slots, so that a halt of the chain blames no producer.
fn describe_producers(scope: &RequestScope) -> ApiResult<Value> {
    let (head, height) = (&scope.head.chain_state, scope.get_height());
    let block_count = LIVENESS_ROTATION_COUNT * head.epoch.producers.len() as u64;
    let mut headers = Vec::new();
    for height in (1..=height).rev().take(block_count as usize) {
        headers.extend(scope.context.services.history.read_header(height)?);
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
        json!({
            "name": producer.name,
            "last_height": last_header.map(|header| header.height),
            "is_live": (had_turns || (is_conclusive && last_header.is_some()))
                .then_some(last_header.is_some()),
        })
    });
    Ok(json!({
        "height": height,
        "epoch": head.epoch.epoch,
        "producers": producers.collect::<Value>(),
    }))
}
