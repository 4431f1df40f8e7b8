//! Checks that a block which a client has seen is on this node's branch.

use axum::http::StatusCode;
use meterchain_models::BlockReference;
use serde_json::json;

use crate::context::Context;
use crate::error::{ApiError, ApiResult};
use crate::final_head::FinalHead;

/// Checks `block` without a read. Returns false if that needs [`check_stored_block`].
pub fn check_cached_block(
    context: &Context,
    head: &FinalHead,
    block: BlockReference,
) -> ApiResult<bool> {
    let header = &head.chain_state.header;
    match context.find_block_reference(head, block.height) {
        Some(actual) if actual == block => Ok(true),
        None if block.height <= header.height || block.slot > header.slot => Ok(false),
        _ => Err(report_mismatch(head, block)),
    }
}

/// Checks `block`, whose height `head` has reached, against the history.
pub fn check_stored_block(
    context: &Context,
    head: &FinalHead,
    block: BlockReference,
) -> ApiResult<()> {
    let history = &context.services.history;
    let is_on_branch = if let Some(header) = history.read_header(block.height)? {
        BlockReference::from(&header) == block
    } else if let Some(child) = history.read_header(block.height + 1)? {
        child.parent_id == block.id
    } else {
        let subject = format!("height {}", block.height);
        return Err(ApiError::history_unavailable(
            &subject,
            context.get_first_height()?,
        ));
    };
    match is_on_branch {
        true => Ok(()),
        false => Err(report_mismatch(head, block)),
    }
}

/// A stale node answers `not_ready`, because its own branch can be the abandoned one.
fn report_mismatch(head: &FinalHead, block: BlockReference) -> ApiError {
    head.check_fresh().err().unwrap_or_else(|| {
        let message = format!(
            "block {} at height {} is not on this chain: a recovery has abandoned it, with its transactions; start again from the height at which the chain was resumed",
            block.id, block.height
        );
        ApiError::new(StatusCode::CONFLICT, "branch_abandoned", message)
            .with_details(json!({ "height": block.height }))
    })
}
