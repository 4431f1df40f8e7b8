//! Snapshots of the final state, for backups and for comparing nodes.

use axum::response::Response;
use meterchain_archive::Archive;
use meterchain_storage::HistoryStore;
use meterchain_types::encode;
use serde::Deserialize;
use utoipa::IntoParams;

use super::openapi::Binary;
use crate::error::{ApiError, ApiResult};
use crate::http::extract::{Path, Query};
use crate::http::request_scope::RequestScope;
use crate::payload::{OCTET_STREAM, Payload};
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
        ..
    } = scope;
    drop(head);
    let bytes = (context.get_node_services()?.read_snapshot)(query).await;
    let bytes = bytes.map_err(|reason| ApiError::not_found(reason).into_retryable())?;
    Ok(Payload::new(OCTET_STREAM, bytes).into_response(&connection))
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct ArchivedManifestOptions {
    /// The highest acceptable height. By default the latest snapshot is returned.
    max_height: Option<u64>,
}

/// The manifest of the latest fitting snapshot in the node's archive. Only on the admin address
#[utoipa::path(
    get,
    path = "/v1/archive/snapshots",
    operation_id = "getArchivedSnapshotManifest",
    params(ArchivedManifestOptions),
    responses((status = OK, body = inline(Binary), content_type = OCTET_STREAM))
)]
pub async fn get_archived_manifest(
    scope: RequestScope,
    Query(options): Query<ArchivedManifestOptions>,
) -> ApiResult<Response> {
    read_archive(scope, move |history, _| {
        let snapshot = history.find_archived_snapshot(options.max_height.unwrap_or(u64::MAX))?;
        (snapshot.map(|(_, bytes)| bytes))
            .ok_or_else(|| ApiError::not_found("the archive has no such snapshot"))
    })
    .await
}

/// A part of a snapshot in the node's archive. Only on the admin address
#[utoipa::path(
    get,
    path = "/v1/archive/snapshots/{height}/parts/{index}",
    operation_id = "getArchivedSnapshotPart",
    params(("height" = u64, Path), ("index" = u32, Path)),
    responses((status = OK, body = inline(Binary), content_type = OCTET_STREAM))
)]
pub async fn get_archived_part(
    scope: RequestScope,
    Path((height, index)): Path<(u64, u32)>,
) -> ApiResult<Response> {
    read_archive(scope, move |_, archive| {
        Ok(archive.read_snapshot_object(height, Some(index))?)
    })
    .await
}

/// The signed recoveries on the node's branch, for a block file. A chain that was never resumed has none
#[utoipa::path(
    get,
    path = "/v1/lineage",
    operation_id = "getLineage",
    responses((status = OK, body = inline(Binary), content_type = OCTET_STREAM))
)]
pub async fn get_lineage(scope: RequestScope) -> ApiResult<Response> {
    let signed = (scope
        .context
        .get_node_services()?
        .history
        .get_signed_lineage())
    .ok_or_else(|| ApiError::not_found("the chain has not been resumed"))?;
    Ok(Payload::new(OCTET_STREAM, encode(&signed).into()).into_response(&scope.connection))
}

async fn read_archive(
    scope: RequestScope,
    read: impl FnOnce(&HistoryStore, &Archive) -> ApiResult<bytes::Bytes> + Send + 'static,
) -> ApiResult<Response> {
    scope.check_admin_access()?;
    let read = |scope: &RequestScope| {
        let history = &scope.context.get_node_services()?.history;
        let archive = history
            .get_archive()
            .ok_or_else(|| ApiError::not_found("this node has no archive"))?;
        Ok(Payload::new(OCTET_STREAM, read(history, archive)?))
    };
    scope.read_stored_payload(true, read).await
}
