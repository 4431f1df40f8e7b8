//! The state that a read's `height` parameter selects.

use axum::http::StatusCode;
use serde_json::json;

use crate::error::{ApiError, ApiResult};
use crate::http::consistency::wait_for_head;
use crate::http::request_scope::RequestScope;
use crate::queries::head_state::StateView;

/// The contents after one final block.
pub struct PinnedState {
    pub height: u64,
    pub slot: u64,
    /// `None` for the head's state.
    pub past: Option<StateView>,
}

/// Evaluates `$read` with `$state` bound to the `StateReader` that `$pinned` selects in `$scope`.
macro_rules! read_pinned {
    ($scope:expr, $pinned:expr, |$state:ident| $read:expr) => {
        match (&$pinned.past, &$scope.head.chain_state.state) {
            (Some($state), _) => $read,
            (None, $state) => $read,
        }
    };
}
pub(crate) use read_pinned;

impl RequestScope {
    /// Checks that the node may answer from its state, and waits briefly for a `height` above the head.
    pub async fn wait_for_state(mut self, height: Option<u64>) -> ApiResult<Self> {
        self.head.check_caught_up()?;
        if let Some(height) = height.filter(|height| *height > self.get_height()) {
            self.head = wait_for_head(&self.context, height).await?;
            self.freshness.record_head(&self.head)?;
        }
        Ok(self)
    }

    /// Returns the state at `height`, by default the head's. It may read the disk.
    pub fn pin_state(&self, height: Option<u64>) -> ApiResult<PinnedState> {
        let header = &self.head.chain_state.header;
        let Some(height) = height.filter(|height| *height != header.height) else {
            return Ok(PinnedState {
                height: header.height,
                slot: header.slot,
                past: None,
            });
        };
        let (past, first_height) = match self.context.source.get_upstream() {
            Some(upstream) => {
                let past = upstream.read_state(height)?;
                (
                    past.map(|past| (past.header.slot, StateView::Remote(past.state))),
                    None,
                )
            }
            None => {
                let services = self.context.get_node_services()?;
                let past = match services.state_store.read_state_at(height)? {
                    Some(past) => (services.history.read_header(height)?)
                        .map(|header| (header.slot, StateView::Past(past.into()))),
                    None => None,
                };
                (past, services.state_store.get_first_readable_height())
            }
        };
        if let Some((slot, past)) = past {
            return Ok(PinnedState {
                height,
                slot,
                past: Some(past),
            });
        }
        let first_height = first_height.unwrap_or(header.height);
        let message = format!(
            "this node keeps the state from height {first_height} on, not at height {height}; start again without `height`"
        );
        Err(report_unavailable_state(message, first_height))
    }
}

pub fn report_unavailable_state(message: String, first_height: u64) -> ApiError {
    ApiError::new(StatusCode::GONE, "state_unavailable", message)
        .with_details(json!({ "first_state_height": first_height }))
}
