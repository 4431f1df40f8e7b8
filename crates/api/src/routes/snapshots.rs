//! Snapshots of the final state, for backups and for comparing nodes.

use axum::extract::State;
use bytes::Bytes;
use serde::Deserialize;

use crate::context::Context;
use crate::error::{ApiError, ApiResult};
use crate::extract::{ApiState, Path, Query};
use crate::services::SnapshotQuery;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ManifestOptions {
    min_height: Option<u64>,
}

pub async fn get_manifest(
    State(context): ApiState,
    Query(ManifestOptions { min_height }): Query<ManifestOptions>,
) -> ApiResult<Bytes> {
    read_snapshot(&context, SnapshotQuery::Manifest { min_height }).await
}

pub async fn get_part(
    State(context): ApiState,
    Path((height, index)): Path<(u64, u32)>,
) -> ApiResult<Bytes> {
    read_snapshot(&context, SnapshotQuery::Part { height, index }).await
}

/// A node that is not ready answers too, because a snapshot names its block.
async fn read_snapshot(context: &Context, query: SnapshotQuery) -> ApiResult<Bytes> {
    (context.services.read_snapshot)(query)
        .await
        .map_err(|reason| ApiError::not_found(reason).into_retryable())
}
