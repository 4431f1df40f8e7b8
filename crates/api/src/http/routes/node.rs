//! Routes that describe the node and its chain.

use axum::Json;
use axum::http::StatusCode;
use axum::response::Response;
use meterchain_chain::records::read_epoch;
use meterchain_models::{ChainInfo, ChainParameters, HeightRange, NodeStatus, Readiness};
use meterchain_state::StateReader;
use meterchain_storage::HistoryStore;
use meterchain_types::{
    MAX_LIFETIME_SLOTS, PRECISION, PROTOCOL_VERSION, SLOT_DURATION_US, WINDOW_SLOTS,
    compute_producers_hash, state_key,
};
use serde_json::json;

use crate::context::Context;
use crate::error::{ApiError, ApiResult};
use crate::http::request_scope::RequestScope;

/// The latest final block, its staleness and the mempool's size
#[utoipa::path(get, path = "/v1/status", operation_id = "getStatus", responses((status = OK, body = NodeStatus)))]
pub async fn get_status(
    RequestScope { context, head, .. }: RequestScope,
) -> ApiResult<Json<NodeStatus>> {
    let (services, header) = (context.get_node_services().ok(), &head.chain_state.header);
    let mempool = services.map(|services| services.mempool.get_status());
    let (freshness, upstream) = (head.get_freshness(), context.source.get_upstream());
    let first_height = context.source.get_first_height()?;
    let pending_count = (mempool.as_ref().map(|mempool| mempool.pending_count))
        .or(upstream.map(|upstream| upstream.count_pending_transactions()));
    Ok(Json(NodeStatus {
        ready: !freshness.stale
            && first_height <= get_required_height(&context)
            && !awaits_digest_calls(&context),
        stale: freshness.stale,
        age_ms: freshness.age_ms,
        chain_id: context.chain_id,
        incarnation: freshness.incarnation,
        protocol_version: freshness.protocol_version,
        first_height,
        earlier_ranges: list_earlier_ranges(&context, first_height),
        final_height: header.height,
        final_slot: header.slot,
        final_block_id: header.id(),
        state_root: header.state_root,
        pending_count: pending_count.unwrap_or(0) as u64,
        pending_bill_us: mempool.map_or(0, |mempool| mempool.pending_bill_us),
        producer_key: services.and_then(|services| services.producer_key),
        max_protocol_version: PROTOCOL_VERSION,
        skipped_producers: services.and_then(|services| (services.list_skipped_producers)()),
        reachable_peers: services.and_then(|services| (services.list_reachable_peers)()),
        followers: upstream.map(|upstream| upstream.list_followers()),
        has_diverged: head.get_health().has_diverged,
        version: env!("CARGO_PKG_VERSION").to_owned(),
    }))
}

fn list_earlier_ranges(context: &Context, first_height: u64) -> Vec<HeightRange> {
    let ranges = (context.source.get_history()).map(|history| history.list_earlier_heights());
    (ranges.into_iter().flatten())
        .filter(|heights| heights.start < first_height)
        .map(|heights| HeightRange {
            from_height: heights.start,
            to_height: heights.end.min(first_height) - 1,
        })
        .collect()
}

/// Returns the height from which the node must have every block to be ready.
fn get_required_height(context: &Context) -> u64 {
    (context.source.get_history()).map_or(u64::MAX, |history| history.get_required_height())
}

fn awaits_digest_calls(context: &Context) -> bool {
    (context.source.get_history()).is_ok_and(HistoryStore::awaits_digest_calls)
}

/// The chain id and the current producers and parameters
#[utoipa::path(get, path = "/v1/chain", operation_id = "getChain", responses((status = OK, body = ChainInfo)))]
pub async fn get_chain(scope: RequestScope) -> ApiResult<Response> {
    scope.read_json(describe_chain).await
}

fn describe_chain(RequestScope { context, head, .. }: &RequestScope) -> ApiResult<ChainInfo> {
    let epoch = &head.chain_state.epoch;
    let keys_key = state_key::draw_keys(&compute_producers_hash(&epoch.producers));
    Ok(ChainInfo {
        chain_id: context.chain_id,
        incarnation: head.get_incarnation(),
        protocol_version: epoch.protocol_version,
        epoch: epoch.epoch,
        producers: epoch.producers.clone(),
        parameters: ChainParameters {
            epoch: epoch.parameters.clone(),
            window_slots: WINDOW_SLOTS,
            precision: PRECISION,
            slot_duration_us: SLOT_DURATION_US,
            max_lifetime_slots: MAX_LIFETIME_SLOTS,
        },
        next_epoch: read_epoch(&head.chain_state.state, epoch.epoch + 1)?,
        has_draw_keys: head.chain_state.state.get(&keys_key)?.is_some(),
        is_devnet: context.is_devnet,
    })
}

/// 200 if the node has caught up, has the history that it keeps, and is neither stale nor shutting down, otherwise 503
#[utoipa::path(get, path = "/health/ready", operation_id = "getReadiness", responses((status = OK, body = Readiness)))]
pub async fn get_readiness(scope: RequestScope) -> ApiResult<Json<Readiness>> {
    scope.context.check_not_draining()?;
    scope.head.check_fresh()?;
    let first_height = scope.context.source.get_first_height()?;
    if first_height > get_required_height(&scope.context) {
        let message = format!(
            "this node keeps every block, and is still fetching those below first_height {first_height}"
        );
        return Err(
            ApiError::new(StatusCode::SERVICE_UNAVAILABLE, "not_ready", message)
                .with_details(json!({ "first_height": first_height })),
        );
    }
    if awaits_digest_calls(&scope.context) {
        let message =
            "this node is still fetching owed calls that its state holds only as a digest";
        return Err(ApiError::new(
            StatusCode::SERVICE_UNAVAILABLE,
            "not_ready",
            message,
        ));
    }
    Ok(Json(Readiness { ready: true }))
}
