//! Snapshots of the final state, for backups and for comparing nodes.

use axum::response::Response;
use serde::Deserialize;
use utoipa::IntoParams;

use super::openapi::Binary;
use crate::error::{ApiError, ApiResult};
use crate::extract::{Path, Query};
use crate::payload::{OCTET_STREAM, Payload};
use crate::request_scope::RequestScope;
use crate::services::SnapshotQuery;

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct ManifestOptions {
    /// At most 32 above the final height. By default a snapshot of the last minute fits.
    min_height: Option<u64>,
}

/// The manifest of a snapshot, which the node takes if it has none that fits. Only on the admin address
#[utoipa::path(
    get,
    path = "/v1/snapshots",
    operation_id = "getSnapshotManifest",
    params(ManifestOptions),
    responses((status = OK, body = inline(Binary), content_type = OCTET_STREAM))
)]
pub async fn get_manifest(
    scope: RequestScope,
    Query(ManifestOptions { min_height }): Query<ManifestOptions>,
) -> ApiResult<Response> {
    read_snapshot(scope, SnapshotQuery::Manifest { min_height }).await
}

/// A part of a snapshot that was requested in the last 90 seconds. Only on the admin address
#[utoipa::path(
    get,
    path = "/v1/snapshots/{height}/parts/{index}",
    operation_id = "getSnapshotPart",
    params(("height" = u64, Path), ("index" = u32, Path)),
    responses((status = OK, body = inline(Binary), content_type = OCTET_STREAM))
)]
pub async fn get_part(
    scope: RequestScope,
    Path((height, index)): Path<(u64, u32)>,
) -> ApiResult<Response> {
    read_snapshot(scope, SnapshotQuery::Part { height, index }).await
}

/// A node that is not ready answers too, because a snapshot names its block.
async fn read_snapshot(scope: RequestScope, query: SnapshotQuery) -> ApiResult<Response> {
    scope.check_admin_access()?;
    let RequestScope {
        context,
        connection,
        head,
    } = scope;
    drop(head);
    let bytes = (context.services.read_snapshot)(query).await;
    let bytes = bytes.map_err(|reason| ApiError::not_found(reason).into_retryable())?;
    Ok(Payload::new(OCTET_STREAM, bytes).into_response(&connection))
}
