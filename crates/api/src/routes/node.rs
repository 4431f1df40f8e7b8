//! Routes that describe the node and its chain.

use axum::Json;
use axum::http::header;
use axum::response::IntoResponse;
use meterchain_chain::records::read_epoch;
use meterchain_types::{
    MAX_LIFETIME_SLOTS, PRECISION, PROTOCOL_VERSION, Refusal, SLOT_DURATION_US, WINDOW_SLOTS,
};
use serde_json::{Value, json};

use crate::error::{ApiError, ApiResult};
use crate::extract::ApiState;
use crate::request_scope::RequestScope;

pub async fn get_status(scope: RequestScope) -> ApiResult<Json<Value>> {
    let (services, header) = (&scope.context.services, &scope.head.chain_state.header);
    let (freshness, mempool) = (scope.head.get_freshness(), services.mempool.get_status());
    Ok(Json(json!({
        "ready": !freshness.stale,
        "stale": freshness.stale,
        "age_ms": freshness.age_ms,
        "chain_id": services.chain.id(),
        "first_height": services.history.get_first_height()?.unwrap_or(0),
        "max_protocol_version": PROTOCOL_VERSION,
        "final_height": header.height,
        "final_slot": header.slot,
        "final_block_id": header.id(),
        "state_root": header.state_root,
        "pending_count": mempool.pending_count,
        "pending_bill_us": mempool.pending_bill_us.to_string(),
        "version": env!("CARGO_PKG_VERSION"),
    })))
}

pub async fn get_chain(scope: RequestScope) -> ApiResult<Json<Value>> {
    scope.run_read(describe_chain).await.map(Json)
}

fn describe_chain(RequestScope { context, head, .. }: &RequestScope) -> ApiResult<Value> {
    let epoch = &head.chain_state.epoch;
    let mut parameters = json!(epoch.parameters);
    parameters["window_slots"] = WINDOW_SLOTS.into();
    parameters["precision"] = PRECISION.into();
    parameters["slot_duration_us"] = SLOT_DURATION_US.into();
    parameters["max_lifetime_slots"] = MAX_LIFETIME_SLOTS.into();
    Ok(json!({
        "chain_id": context.services.chain.id(),
        "protocol_version": epoch.protocol_version,
        "epoch": epoch.epoch,
        "producers": epoch.producers,
        "parameters": parameters,
        "next_epoch": read_epoch(&head.chain_state.state, epoch.epoch + 1)?,
        "is_devnet": context.services.is_devnet,
    }))
}

pub async fn get_readiness(scope: RequestScope) -> ApiResult<Json<Value>> {
    let freshness = scope.head.get_freshness();
    if freshness.stale {
        return Err(ApiError::from(Refusal::NotReady {}).with_details(json!(freshness)));
    }
    Ok(Json(json!({ "ready": true })))
}

pub async fn get_metrics(context: ApiState) -> impl IntoResponse {
    (
        [(
            header::CONTENT_TYPE,
            "text/plain; version=0.0.4; charset=utf-8",
        )],
        (context.services.render_metrics)(),
    )
}

pub async fn get_openapi_document() -> impl IntoResponse {
    (
        [(header::CONTENT_TYPE, "application/json")],
        include_str!("../../openapi.json"),
    )
}
