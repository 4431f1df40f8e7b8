//! Routes that describe the node and its chain.

use axum::Json;
use axum::http::header;
use axum::response::IntoResponse;
use meterchain_chain::records::read_epoch;
use meterchain_types::{MAX_LIFETIME_SLOTS, PRECISION, SLOT_DURATION_US, WINDOW_SLOTS};
use serde_json::{Value, json};

use crate::context::Context;
use crate::error::ApiResult;
use crate::extract::ApiState;

pub async fn get_status(context: ApiState) -> Json<Value> {
    // Read first, so that `ready` never accompanies an older head.
    let is_ready = context.is_ready();
    let head = context.get_head();
    let header = &head.chain_state.header;
    let mempool = context.services.mempool.get_status();
    Json(json!({
        "ready": is_ready,
        "final_height": header.height,
        "final_slot": header.slot,
        "final_block_id": header.id(),
        "state_root": header.state_root,
        "pending_count": mempool.pending_count,
        "pending_bill_us": mempool.pending_bill_us.to_string(),
        "version": env!("CARGO_PKG_VERSION"),
    }))
}

pub async fn get_chain(context: ApiState) -> ApiResult<Json<Value>> {
    context.run_read(describe_chain).await.map(Json)
}

fn describe_chain(context: &Context) -> ApiResult<Value> {
    let head = context.get_head();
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

pub async fn get_readiness(context: ApiState) -> ApiResult<Json<Value>> {
    context.get_ready_head()?;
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
