//! Snapshots of the final state, for backups and for comparing nodes.

use axum::extract::State;
use bytes::Bytes;
use serde::Deserialize;

use crate::api::Context;
use crate::error::{ApiError, ApiResult};
use crate::extract::{ApiState, Path, Query};

/// A request to [`Services::read_snapshot`](crate::Services::read_snapshot).
#[derive(Clone, Copy, Debug)]
pub enum SnapshotQuery {
    /// The manifest of a snapshot, which the node takes if it has none that fits.
    Manifest {
        /// The lowest acceptable height. By default any recent snapshot fits.
        min_height: Option<u64>,
    },
    /// A part of a snapshot whose manifest was requested recently.
    Part {
        /// The height of the snapshot.
        height: u64,
        /// The index of the part.
        index: u32,
    },
}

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
