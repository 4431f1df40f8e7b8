//! Checks that a block which a client has seen is on this node's branch.

use axum::http::StatusCode;
use meterchain_models::BlockReference;
use meterchain_types::{Lineage, Refusal};
use serde_json::json;

use crate::error::{ApiError, ApiResult};
use crate::queries::final_head::FinalHead;
use crate::queries::state_source::StateSource;

/// Checks the block that a client has seen at `height` in `incarnation`, by the recoveries alone.
pub fn check_incarnation(head: &FinalHead, incarnation: u32, height: u64) -> ApiResult<()> {
    let current = head.get_incarnation();
    if incarnation > current {
        let details = json!({ "incarnation": current, "min_height": height });
        return Err(ApiError::from(Refusal::NotReady {}).with_details(details));
    }
    let resume_height = find_resume_height(&head.lineage, incarnation);
    match incarnation < current && height > resume_height.unwrap_or(0) {
        true => Err(report_abandoned_block(head, height, resume_height)),
        false => Ok(()),
    }
}

/// Returns the last height at which an earlier `incarnation` has the block of `lineage`. That is
/// unknown if a later recovery has abandoned the whole incarnation.
fn find_resume_height(lineage: &Lineage, incarnation: u32) -> Option<u64> {
    let recoveries = lineage.list_recoveries();
    let numbers = std::iter::once(0).chain(recoveries.iter().map(|start| start.incarnation.number));
    (numbers.zip(recoveries))
        .find_map(|(number, end)| (number == incarnation).then_some(end.height))
}

/// Checks `block` without a read. Returns false if that needs [`check_stored_block`].
pub fn check_cached_block(
    source: &StateSource,
    head: &FinalHead,
    block: BlockReference,
) -> ApiResult<bool> {
    let header = &head.chain_state.header;
    match source.find_block_reference(head, block.height) {
        Some(actual) if actual == block => Ok(true),
        None if block.height <= header.height || block.slot > header.slot => Ok(false),
        _ => Err(report_mismatch(head, block)),
    }
}

/// Checks `block`, whose height `head` has reached, against the history.
pub fn check_stored_block(
    source: &StateSource,
    head: &FinalHead,
    block: BlockReference,
) -> ApiResult<()> {
    let is_on_branch = if let Some(header) = source.read_header(block.height)? {
        BlockReference::from(&*header) == block
    } else if let Some(child) = source.read_header(block.height + 1)? {
        child.parent_id == block.id
    } else {
        let subject = format!("height {}", block.height);
        return Err(ApiError::history_unavailable(
            &subject,
            source.get_first_height()?,
        ));
    };
    match is_on_branch {
        true => Ok(()),
        false => Err(report_mismatch(head, block)),
    }
}

/// A stale node answers `not_ready`, because its own branch can be the abandoned one.
pub fn report_mismatch(head: &FinalHead, block: BlockReference) -> ApiError {
    head.check_fresh().err().unwrap_or_else(|| {
        // After several recoveries, a block does not show which of them has abandoned it.
        let resume_height =
            find_resume_height(&head.lineage, 0).filter(|_| head.get_incarnation() == 1);
        report_abandoned_block(head, block.height, resume_height)
    })
}

fn report_abandoned_block(head: &FinalHead, height: u64, resume_height: Option<u64>) -> ApiError {
    let start = resume_height.map_or_else(
        || "from the height at which the chain was resumed".to_owned(),
        |height| format!("after height {height}"),
    );
    let message = format!(
        "a recovery has abandoned the block at height {height} that the request refers to, with its transactions; start again {start}"
    );
    ApiError::new(StatusCode::CONFLICT, "branch_abandoned", message).with_details(json!({
        "height": height,
        "incarnation": head.get_incarnation(),
        "resume_height": resume_height,
    }))
}
